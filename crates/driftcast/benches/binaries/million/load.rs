//! All the trucks of one measurement: daemons, real nodes and light trucks, which are numbered in that order.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use driftcast::link::picks::Picks;
use driftcast_core::parcel::Parcel;
use driftcast_core::sha256;

use super::convoy::{Convoy, Lane};
use super::mast::{Mast, TRUCK_PORT};
use super::office::{self, LISTS, Office};
use super::path::Path;
use super::scene::Plan;
use super::tally::Bundle;
use super::witness::Witness;
use crate::support::Process;
use crate::support::crowd::{Board, Cab, Crew, RealTrucks};

pub const DAEMONS: u32 = 20;
/// Of more than two gateways, one light truck in this many names two.
const TRUCKS_A_PAIR: usize = 4;
pub const LIGHT_THREADS: usize = 12;
/// Each real node takes about 5 ms to apply a patch.
const REAL_THREADS: usize = 16;
const MASTS: usize = 2;
pub const FIRST_HOST: u32 = Ipv4Addr::new(127, 1, 0, 1).to_bits();
/// The trucks of a wave all start within this time.
pub const ARRIVAL_US: u64 = 1_000_000;
const DAEMON_LOOK_GAP: Duration = Duration::from_millis(5);

/// Which truck is of which kind, wakes when, and takes what.
pub struct Roster {
    pub plan: Plan,
    /// How many waves are awake.
    pub waves: AtomicUsize,
}

impl Roster {
    pub fn first_light(&self) -> u32 {
        DAEMONS + self.plan.real_nodes
    }

    pub fn is_daemon(&self, truck: u32) -> bool {
        truck < DAEMONS
    }

    pub fn wave_of(&self, truck: u32) -> usize {
        Some(truck as usize % 20).filter(|wave| *wave <= self.plan.later_waves && truck >= DAEMONS).unwrap_or(0)
    }

    /// The numbers of the classes that a truck takes, unless that is all. Every truck takes the one after the bundles.
    pub fn classes_of(&self, truck: u32) -> Option<impl Iterator<Item = u16> + use<>> {
        let own = LISTS + (truck / 20).checked_rem(self.plan.bundles.into())? as u16;
        // Thousands of copies of a million ids would not fit in the memory.
        let first = u16::from(self.plan.has_lists && (DAEMONS..self.first_light()).contains(&truck));
        Some((first..LISTS).chain([own, LISTS + self.plan.bundles]))
    }

    pub fn picks(&self, truck: u32) -> Picks {
        let classes = self.classes_of(truck).into_iter().flatten().map(office::class);
        Picks::of(classes.flat_map(|class| [class.urgent_part(), Some(class)]).flatten().map(|class| class.id()))
    }

    /// The gateways that a truck starts with. One that has only one of several has a name with all their addresses.
    pub fn peers_of(&self, truck: u32) -> Vec<usize> {
        let (gateways, mut dice) = (self.plan.gateways, fastrand::Rng::with_seed(truck.into()));
        let has_pair = gateways <= 2 || truck < self.first_light() || dice.usize(..TRUCKS_A_PAIR) == 0;
        dice.choose_multiple(0..gateways, if has_pair { 2 } else { 1 })
    }
}

/// Where a daemon's API is.
pub fn daemon_at(truck: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_HOST + truck), TRUCK_PORT).into()
}

pub struct Load {
    pub roster: Arc<Roster>,
    pub path: Arc<Path>,
    /// Of the light trucks, and of the real nodes.
    pub boards: [Arc<Board>; 2],
    pub lanes: Vec<Lane>,
    _crew: Crew,
}

/// Cuts `trucks` addresses from `next` on into even shares.
pub fn deal(next: &mut u32, trucks: usize, shares: usize) -> Vec<Range<u32>> {
    let first = *next;
    *next += trucks as u32;
    let edge = |share| first + (trucks * share / shares) as u32;
    (0..shares).map(|share| edge(share)..edge(share + 1)).collect()
}

impl Load {
    /// Every truck starts with the office's parcel once its wave is woken.
    pub fn new(office: &Office, roster: Roster, path: Path, gateways: &[SocketAddr]) -> Self {
        let (roster, path, boards) = (Arc::new(roster), Arc::new(path), <[Arc<Board>; 2]>::default());
        let (mut crew, mut next) = (Crew::default(), FIRST_HOST + DAEMONS);
        let masts = [(); MASTS].map(|()| Mast::new(gateways, path.clone()));
        let (ports, parcel) = (masts.each_ref().map(Mast::port_numbers), Parcel::from_bytes(&office.parcel).unwrap());
        let link = |host: u32| {
            let peer = |gateway: &usize| format!("peer=127.0.0.1:{}", ports[host as usize % MASTS][*gateway]);
            let peers = Vec::from_iter(roster.peers_of(host - FIRST_HOST).iter().map(peer));
            format!("udp://{}:{TRUCK_PORT}?{}", Ipv4Addr::from_bits(host), peers.join("&"))
        };
        masts.into_iter().for_each(|mut mast| crew.hire("mast", move || mast.turn()));

        let make = |hosts: Range<u32>| {
            let mut classes = hosts.clone().map(|host| roster.classes_of(host - FIRST_HOST));
            RealTrucks::new(hosts.map(link), |now| {
                let mut cab = Cab::new(&office.trust, now);
                cab.sheds_background = true;
                if let Some(classes) = classes.next().flatten() {
                    cab.node.take_classes(now, Some(classes.map(office::class).collect()));
                    cab.node.relay_others(now, false);
                }
                cab.loaded(parcel.clone(), now)
            })
        };
        let shares = deal(&mut next, (roster.first_light() - DAEMONS) as usize, REAL_THREADS);
        let groups: Vec<_> = std::thread::scope(|scope| {
            let makers: Vec<_> = shares.iter().map(|hosts| scope.spawn(|| make(hosts.clone()))).collect();
            makers.into_iter().map(|maker| maker.join().unwrap()).collect()
        });
        for (mut group, hosts) in groups.into_iter().zip(shares) {
            let (board, roster, tally, mut waves) = (boards[1].clone(), roster.clone(), office.tally.clone(), 0);
            let truck = move |number: usize| hosts.start - FIRST_HOST + number as u32;
            crew.hire("real", move || {
                if waves < roster.waves.load(Relaxed) {
                    // Their patches can fill every core, and must not hold the light trucks up.
                    rustix::process::setpriority_process(Some(rustix::thread::gettid()), 10).unwrap();
                    group.wake_some(ARRIVAL_US, |number| roster.wave_of(truck(number)) == waves);
                    waves += 1;
                }
                group.turn(&board, |_, it| {
                    tally.note(
                        tally.bundle_at(&it.class, it.version, &it.sha256).map(|bundle| (truck(it.truck), bundle)),
                    );
                })
            });
        }

        let light = (roster.plan.trucks - roster.first_light()) as usize;
        let lanes: Vec<_> = deal(&mut next, light, roster.plan.light_threads).into_iter().map(Lane::new).collect();
        for lane in &lanes {
            let witness = Witness::new(&office.trust, office.archive.clone(), office.tally.clone(), &parcel);
            let mut convoy = Convoy::new(lane.clone(), gateways, path.clone(), roster.clone(), witness);
            let board = boards[0].clone();
            crew.hire("light", move || convoy.turn(&board));
        }
        hire_daemons(&mut crew, office, roster.clone(), (FIRST_HOST..FIRST_HOST + DAEMONS).map(link).collect());
        Self { roster, path, boards, lanes, _crew: crew }
    }

    /// The UDP ports of the light trucks and the real nodes.
    pub fn ports(&self) -> impl Iterator<Item = u16> {
        self.lanes.iter().flat_map(|lane| lane.ports.iter()).map(|port| port.number()).chain([TRUCK_PORT])
    }
}

/// Only their lists are scored. That is done here if those are ordinary files.
fn hire_daemons(crew: &mut Crew, office: &Office, roster: Arc<Roster>, links: Vec<String>) {
    let devices = Vec::from_iter((0..DAEMONS).map(|number| office.fleet.device(&format!("truck-{number}"))));
    let parcel = office.fleet.path("first.parcel");
    devices.iter().for_each(|device| _ = crate::support::succeeds(device.command("import").arg(&parcel)));
    let (tally, mut daemons, mut seen) = (office.tally.clone(), Vec::new(), [[None; LISTS as usize]; DAEMONS as usize]);
    crew.hire("daemons", move || {
        if daemons.is_empty() && roster.waves.load(Relaxed) > 0 {
            let spawn = |((device, link), truck): ((&crate::Device, &String), u32)| {
                let (api, log) = (format!("--api={}", daemon_at(truck)), device.data.with_added_extension("log"));
                Process::spawn(device.run_command(&[link]).arg(api), log)
            };
            daemons.extend(devices.iter().zip(&links).zip(0..).map(spawn));
        }
        for ((device, seen), truck) in devices.iter().zip(&mut seen).zip(0..).filter(|_| !roster.plan.has_lists) {
            for (seen, class) in seen.iter_mut().zip(0..) {
                let hash = device.active(office::class(class).as_str()).map(|bundle| sha256(&bundle));
                let bundle: Option<Bundle> = hash.filter(|_| *seen != hash).and_then(|hash| tally.bundle_of(&hash));
                tally.note(bundle.map(|bundle| (truck, bundle)));
                *seen = hash;
            }
        }
        std::thread::sleep(DAEMON_LOOK_GAP);
        false
    });
}
