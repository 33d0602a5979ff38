//! All the trucks of one measurement: light ones, real nodes and real daemons.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use driftcast::daemon::Clock;
use driftcast_core::sha256;

use super::convoy::{Convoy, Lane};
use super::office::{CLASS, Office};
use super::witness::Witness;
use crate::support::Process;
use crate::support::crowd::{Board, Cab, Crew, Goal, RealTrucks};

const DAEMONS: usize = 20;
/// One truck in this many is a real node that is always connected.
const TRUCKS_A_REAL_NODE: usize = 100;
/// Further real nodes take turns to be connected, in so many shifts. So each comes back this many releases behind.
pub const SHIFTS: usize = 4;
const REAL_NODES_A_SLEEPER: usize = 20;
pub const LIGHT_THREADS: usize = 16;
/// Each real node takes about 5 ms to apply a patch.
const REAL_THREADS: usize = 16;
const THREADS_A_SHIFT: usize = 3;
pub const FIRST_HOST: u32 = Ipv4Addr::new(127, 1, 0, 1).to_bits();
/// With a fixed port, a link opens no spare socket while a gateway is silent.
const REAL_PORT: u16 = 7400;
/// The trucks all start within this time, after a pause in which the light ones are made.
const ARRIVAL_US: u64 = 1_000_000;
const PREPARATION_US: u64 = 1_000_000;
const DAEMON_LOOK_GAP: Duration = Duration::from_millis(5);

/// One kind of truck.
pub struct Kind {
    /// How many are connected at any time.
    pub trucks: usize,
    pub board: Arc<Board>,
}

pub struct Load {
    /// Light trucks, real nodes, real nodes that are behind, and daemons.
    pub kinds: [Kind; 4],
    pub lanes: Vec<Lane>,
    pub started: Instant,
    shift: Arc<AtomicUsize>,
    _crew: Crew,
    _daemons: Vec<Process>,
}

/// Cuts `trucks` addresses from `next` on into even shares.
pub fn deal(next: &mut u32, trucks: usize, shares: usize) -> Vec<Range<u32>> {
    let first = *next;
    *next += trucks as u32;
    let edge = |share| first + (trucks * share / shares) as u32;
    (0..shares).map(|share| edge(share)..edge(share + 1)).collect()
}

impl Load {
    /// Every truck names every gateway. The daemons are new, and the others start with what the issuer has exported.
    pub fn start(office: &Office, trucks: usize, gateways: &[SocketAddr]) -> Self {
        let real = trucks.div_ceil(TRUCKS_A_REAL_NODE);
        let sleepers = real.div_ceil(REAL_NODES_A_SLEEPER);
        let light = trucks.checked_sub(real + sleepers + DAEMONS).expect("too few trucks");
        let kinds = [light, real, sleepers, DAEMONS].map(|trucks| Kind { trucks, board: Arc::default() });
        let (mut crew, mut next, mut clock) = (Crew::default(), FIRST_HOST, Clock::default());
        let peers = gateways.iter().map(|gateway| format!("peer={gateway}")).collect::<Vec<_>>().join("&");

        let make = |hosts: Range<u32>, parcel| {
            let links = hosts.map(|host| format!("udp://{}:{REAL_PORT}?{peers}", Ipv4Addr::from_bits(host)));
            RealTrucks::new(links, |now| Cab::holding(&office.trust, parcel, now))
        };
        let level = deal(&mut next, real, REAL_THREADS).into_iter().map(|hosts| (hosts, &office.parcel, None));
        let behind = (0..SHIFTS)
            .flat_map(|shift| deal(&mut next, sleepers, THREADS_A_SHIFT).into_iter().map(move |hosts| (hosts, shift)));
        let groups = level.chain(behind.map(|(hosts, shift)| (hosts, &office.old_parcel, Some(shift))));
        let groups: Vec<_> = std::thread::scope(|scope| {
            let makers: Vec<_> =
                groups.map(|(hosts, parcel, shift)| (scope.spawn(|| make(hosts, parcel)), shift)).collect();
            makers.into_iter().map(|(maker, shift)| (maker.join().unwrap(), shift)).collect()
        });
        let devices: Vec<_> = (0..DAEMONS).map(|number| office.fleet.device(&format!("truck-{number}"))).collect();

        let (started, first) =
            (Instant::now() + Duration::from_micros(PREPARATION_US), clock.now().uptime + PREPARATION_US);
        let lanes: Vec<_> = deal(&mut next, light, LIGHT_THREADS).into_iter().map(Lane::new).collect();
        for lane in &lanes {
            let (witness, board) = (Witness::new(&office.trust, &office.parcel, clock.now()), kinds[0].board.clone());
            let mut convoy = Convoy::new(lane.clone(), gateways, witness, first..first + ARRIVAL_US);
            crew.hire("light", move || convoy.turn(&board));
        }
        std::thread::sleep(started.saturating_duration_since(Instant::now()));

        let shift = Arc::new(AtomicUsize::new(0));
        for (mut group, own_shift) in groups {
            let (board, shift, mut was_awake) =
                (kinds[1 + usize::from(own_shift.is_some())].board.clone(), shift.clone(), false);
            crew.hire("real", move || {
                let is_awake = own_shift.is_none_or(|own| shift.load(Relaxed) % SHIFTS == own);
                if !std::mem::replace(&mut was_awake, is_awake) && is_awake {
                    group.wake(ARRIVAL_US);
                }
                !is_awake || group.turn(&board, |_, _| ())
            });
        }

        let link = [format!("udp://[::]:0?{peers}")];
        let spawn = |device: &crate::Device| {
            Process::spawn(&mut device.run_command(&link), device.data.with_added_extension("log"))
        };
        let (daemons, board, mut seen) = (devices.iter().map(spawn).collect(), kinds[3].board.clone(), [None; DAEMONS]);
        crew.hire("daemons", move || {
            for (device, seen) in devices.iter().zip(&mut seen) {
                let Some(hash) = device.active(CLASS).map(|bundle| sha256(&bundle)) else { continue };
                match seen.replace(hash) {
                    None => board.note([Goal::Admitted, Goal::Holds(hash)]),
                    Some(before) => board.note((before != hash).then_some(Goal::Holds(hash))),
                }
            }
            std::thread::sleep(DAEMON_LOOK_GAP);
            false
        });
        Self { kinds, lanes, started, shift, _crew: crew, _daemons: daemons }
    }

    pub fn trucks(&self) -> usize {
        self.kinds.iter().map(|kind| kind.trucks).sum()
    }

    /// The UDP ports of the light trucks and the real nodes.
    pub fn ports(&self) -> impl Iterator<Item = u16> {
        let ports = self.lanes.iter().flat_map(|lane| lane.ports.iter());
        ports.map(|port| port.socket.local_addr().unwrap().port()).chain([REAL_PORT])
    }

    pub fn count(&self, goal: Goal) -> usize {
        self.kinds.iter().map(|kind| kind.board.count(goal)).sum()
    }

    /// One shift of real nodes loses its coverage, and the next comes back within a second.
    pub fn change_shift(&self) {
        self.shift.fetch_add(1, Relaxed);
    }
}
