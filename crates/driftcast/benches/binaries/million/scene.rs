//! An issuer, its gateways and their trucks, and what it costs to bring those trucks to one goal.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::load::Load;
use super::office::{CLASS, ISSUER_AT, Office};
use super::site::{self, Cores};
use super::{most_of, until_most_s};
use crate::support::crowd::Goal;
use crate::support::{Device, Process};
use crate::usage;

const FIRST_PORT: u16 = 7402;
/// A round's cost includes this time after 99% have reached its goal, for the repeats and the answers.
const AFTERMATH: Duration = Duration::from_secs(3);
/// Long enough for two keepalives, which repair whatever a push has missed.
const PATIENCE: Duration = Duration::from_secs(110);

pub struct Scene<'a> {
    pub load: Load,
    /// The first is the one that is measured.
    pub gateways: Vec<(Device, Process)>,
    pub office: Office,
    pub cores: &'a Cores,
    /// How often a truck had not reached a goal when its round ended.
    pub left_behind: usize,
}

/// Totals that only rise.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub cpu_s: f64,
    /// Those that light trucks have sent and got, and the same for real nodes.
    pub frames: [u64; 4],
    /// Datagrams that found no room at the gateway's sockets, and at the trucks'.
    pub overflows: [u64; 2],
}

pub struct Round {
    /// Until 99% of all trucks had reached the goal.
    pub most_s: f64,
    pub spent: Counts,
}

pub fn gateway_at(number: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, FIRST_PORT + number as u16).into()
}

fn run_gateway(cores: &Cores, number: usize, device: &Device) -> Process {
    let links = [format!("udp://[::]:{}", gateway_at(number).port()), format!("udp://[::]:0?peer={ISSUER_AT}")];
    let log = device.data.with_added_extension("log");
    // With an API, the gateway counts its guests.
    let api = format!("--api={}", gateway_at(number));
    site::on(cores.of_server(number), || Process::spawn(device.run_command(&links).arg(api), log))
}

impl<'a> Scene<'a> {
    /// Returns once all trucks are level, with the round in which they were admitted.
    pub fn open(cores: &'a Cores, trucks: usize, gateways: usize) -> (Self, Round) {
        let office = site::on(cores.of_issuer(), Office::open);
        let start = |number| {
            let device = office.fleet.device(&format!("gateway-{number}"));
            let daemon = run_gateway(cores, number, &device);
            device.wait_for(CLASS, &office.list);
            (device, daemon)
        };
        let (addresses, gateways): (Vec<_>, _) =
            (0..gateways).map(|number| (gateway_at(number), start(number))).unzip();
        site::start_losing();
        let load = site::on(cores.beside_servers(addresses.len()), || Load::start(&office, trucks, &addresses));
        let mut scene = Self { load, gateways, office, cores, left_behind: 0 };
        let arrival = scene.finish_round(Goal::Admitted, scene.load.started, Counts::default());
        let [_, _, behind, daemons] = &scene.load.kinds;
        scene.left_behind += scene.wait_for(scene.office.newest(), behind.trucks + daemons.trucks, Instant::now());
        (scene, arrival)
    }

    /// Publishes a change, straight after `mishap`.
    pub fn publish(&mut self, flags: &[&str], mishap: impl FnOnce(&mut Self)) -> Round {
        let (mut before, gateway, started) = (self.counts(), self.gateways[0].1.id(), Instant::now());
        self.load.kinds[0].board.longest_lag_us.store(0, Relaxed);
        mishap(self);
        if self.gateways[0].1.id() != gateway {
            (before.cpu_s, before.overflows[0]) = (0.0, 0);
        }
        let goal = site::on(self.cores.of_issuer(), || self.office.publish(flags));
        self.load.change_shift();
        self.finish_round(goal, started, before)
    }

    /// `kill -9`, and a new start.
    pub fn restart_gateway(&mut self) {
        let (device, daemon) = self.gateways.remove(0);
        daemon.kill();
        let daemon = run_gateway(self.cores, 0, &device);
        self.gateways.insert(0, (device, daemon));
    }

    pub fn counts(&self) -> Counts {
        let ([light, real, ..], mut overflows) =
            (self.load.kinds.each_ref().map(|kind| &kind.board), site::overflows());
        let [at_gateway, _] = [0, 1].map(|number| overflows.remove(&gateway_at(number).port()).unwrap_or(0));
        Counts {
            cpu_s: usage::cpu_s(&self.gateways[0].1),
            frames: [&light.sent_frames, &light.received_frames, &real.sent_frames, &real.received_frames]
                .map(|it| it.load(Relaxed)),
            overflows: [at_gateway, self.load.ports().filter_map(|port| overflows.get(&port)).sum()],
        }
    }

    /// Forged bytes that reached a light truck, versions that went backward, and active bundles that were never published.
    pub fn wrong(&self) -> u64 {
        let is_wrong = |goal: &Goal| *goal != Goal::Admitted && !self.office.published.contains(goal);
        let boards = self.load.kinds.iter().map(|kind| &kind.board);
        boards.map(|board| board.wrong.load(Relaxed) + board.goals().into_iter().filter(is_wrong).count() as u64).sum()
    }

    /// Returns how many of `trucks` have still not reached the goal.
    fn wait_for(&self, goal: Goal, trucks: usize, started: Instant) -> usize {
        while self.load.count(goal) < trucks && started.elapsed() < PATIENCE {
            std::thread::sleep(Duration::from_millis(2));
        }
        trucks.saturating_sub(self.load.count(goal))
    }

    /// It prints what limited the round: how many cores the gateway kept busy from the first truck to 99% of them, and
    /// the longest that a thread of light trucks kept a frame waiting.
    fn finish_round(&mut self, goal: Goal, started: Instant, before: Counts) -> Round {
        let trucks = self.load.trucks();
        let [(first_s, first_cpu_s), (seen_s, most_cpu_s)] = [1, most_of(trucks)].map(|trucks| {
            self.wait_for(goal, trucks, started);
            (started.elapsed().as_secs_f64(), usage::cpu_s(&self.gateways[0].1))
        });
        let lag_s = self.load.kinds[0].board.longest_lag_us.load(Relaxed) as f64 / 1e6;
        std::thread::sleep(AFTERMATH);
        let spent = self.counts().since(before);
        self.left_behind += self.wait_for(goal, trucks, started);
        let times = self.load.kinds.each_ref().map(|kind| kind.board.times(goal));
        if self.load.count(goal) < trucks {
            println!(
                "    not reached, of each kind: {:?}",
                self.load.kinds.each_ref().map(|kind| kind.trucks.saturating_sub(kind.board.count(goal)))
            );
        }
        let most_s = until_most_s(started, times.concat(), trucks);
        let [light, real, behind, daemons] =
            std::array::from_fn(|kind| until_most_s(started, times[kind].clone(), self.load.kinds[kind].trucks));
        let (busy_cores, all_s) = (
            (most_cpu_s - first_cpu_s) / (seen_s - first_s),
            times.iter().flatten().max().map_or(0.0, |at| (*at - started).as_secs_f64()),
        );
        println!(
            "    first {first_s:.2}, light {light:.2}, real {real:.2}, behind {behind:.2}, daemons {daemons:.2}, last {all_s:.1} s; \
             {busy_cores:.1} cores; lag {lag_s:.2} s; {}",
            self.describe(&spent)
        );
        Round { most_s, spent }
    }

    pub fn describe(&self, spent: &Counts) -> String {
        let each = |place: usize| spent.frames[place] as f64 / self.load.kinds[place / 2].trucks as f64;
        let ([up, down, real_up, real_down], [gateway, trucks]) = (std::array::from_fn(each), spent.overflows);
        format!("frames up/down {up:.1}/{down:.1}, real {real_up:.1}/{real_down:.1}; overflows {gateway}/{trucks}")
    }
}

impl Counts {
    pub fn since(self, before: Self) -> Self {
        Self {
            cpu_s: self.cpu_s - before.cpu_s,
            frames: std::array::from_fn(|place| self.frames[place] - before.frames[place]),
            overflows: std::array::from_fn(|place| self.overflows[place] - before.overflows[place]),
        }
    }
}
