//! The scenes that real nodes play, with their daemons' own links. There are fewer of them than a gateway holds, so its
//! rate is scaled down with their number. They have loss, and no added delay.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use driftcast_core::sha256;

use super::{BULK_CLASS, FIRST_HOST, Office, gateway_at, reaches, until_most_s};
use crate::million::site::{self, Cores};
use crate::support::crowd::{Board, Cab, Crew, Goal, RealTrucks};
use crate::support::noise;
use crate::{Sheet, Target};

/// The trucks of a full gateway.
const FULL_TRUCKS: usize = 250_000;
const THREADS: usize = 16;
const WAKING_US: u64 = 1_000_000;

struct Herd {
    board: Arc<Board>,
    is_awake: Arc<AtomicBool>,
    _crew: Crew,
}

impl Herd {
    /// The nodes have what the office began with, and are asleep.
    fn new(office: &Office, cores: &Cores, nodes: usize) -> Self {
        let (board, is_awake, mut crew) =
            (Arc::new(Board::default()), Arc::new(AtomicBool::new(false)), Crew::default());
        let peers = Vec::from_iter((0..office.gateways.len()).map(|it| format!("peer={}", gateway_at(it)))).join("&");
        let make = |share: usize| {
            let hosts = (nodes * share / THREADS..nodes * (share + 1) / THREADS).map(|it| FIRST_HOST + it as u32);
            let links = hosts.map(|host| format!("udp://{}:7400?{peers}", Ipv4Addr::from_bits(host)));
            RealTrucks::new(links, |now| Cab::holding(&office.origin.trust, &office.origin.parcel, now))
        };
        let groups: Vec<_> = std::thread::scope(|scope| {
            let makers = Vec::from_iter((0..THREADS).map(|share| scope.spawn(move || make(share))));
            makers.into_iter().map(|maker| maker.join().unwrap()).collect()
        });
        for mut group in groups {
            let (board, is_awake, mut was_awake) = (board.clone(), is_awake.clone(), false);
            let turn = move || {
                if !was_awake && is_awake.load(Relaxed) {
                    was_awake = true;
                    group.wake(WAKING_US);
                }
                !was_awake || group.turn(&board, |_, _| ())
            };
            site::on(cores.beside_servers(office.gateways.len()), || crew.hire("real", turn));
        }
        Self { board, is_awake, _crew: crew }
    }
}

/// All wake at once, three revocations behind in each of three classes.
///
/// With the rate scaled down, the gateway's threads wake as often as a full one's, for far fewer trucks. So the processor
/// time for each says more if the rate is not `is_scaled`.
pub fn measure_wake(sheet: &mut Sheet, cores: &Cores, nodes: usize, is_scaled: bool) {
    let rate_bps = 1_000_000_000 * if is_scaled { nodes } else { FULL_TRUCKS } / FULL_TRUCKS;
    let target = |goal, applies| if applies { Target::AtMost(goal) } else { Target::None };
    let mut office = Office::open(cores, &format!("{}kbit", rate_bps / 1_000), 1, 8);
    let herd = Herd::new(&office, cores, nodes);
    let rounds = [(); 3].map(|()| [0, 1, 2].map(|place| Goal::Holds(office.revoke(cores, place))));
    office.lists.iter().for_each(|(class, list)| office.gateways[0].0.wait_for(class, list));
    site::start_losing();
    let (began, cpu_s, sent_bytes) = (Instant::now(), office.cpu_s(), office.sent_bytes());
    herd.is_awake.store(true, Relaxed);
    reaches(|| rounds[2].iter().map(|goal| herd.board.count(*goal)).min().unwrap(), (99 * nodes).div_ceil(100));
    let most_s = rounds[2].iter().map(|goal| until_most_s(began, herd.board.times(*goal), nodes)).fold(0.0, f64::max);
    let cpu_s = office.cpu_s() - cpu_s;
    // The status file is up to a second old.
    std::thread::sleep(Duration::from_secs(1));
    let sent_bytes = office.sent_bytes() - sent_bytes;
    sheet.record("  99% have all", &[most_s], "s", Target::AtMost(16.0));
    let link_s = sent_bytes * 8.0 / rate_bps as f64;
    sheet.record("  against the link's time for what was sent", &[most_s / link_s], "times", target(1.25, is_scaled));
    sheet.record("  sent to each", &[sent_bytes / nodes as f64], "B", Target::None);
    sheet.record("  the gateway's CPU for each", &[cpu_s * 1e6 / nodes as f64], "µs", target(80.0, !is_scaled));
    let frames =
        [&herd.board.sent_frames, &herd.board.received_frames].map(|it| it.load(Relaxed) as f64 / nodes as f64);
    println!("    frames up and down: {:.1} and {:.1}", frames[0], frames[1]);
    office.record_faults(sheet, &herd.board.wrong, &herd.board.longest_lag_us);
}

/// One of the trucks' two gateways is lost for good during a large bundle, as a revocation comes. Each node keeps
/// several copies of what it fetches, so there are a tenth as many, and the bundle has 2 MB.
pub fn measure_lost(sheet: &mut Sheet, cores: &Cores, nodes: usize) {
    let (nodes, bundle) = (nodes / 10, noise(2_000_000, 7));
    let mut office = Office::open(cores, &format!("{}Mbit", nodes / 2), 2, 1);
    let herd = Herd::new(&office, cores, nodes);
    site::start_losing();
    herd.is_awake.store(true, Relaxed);
    assert!(reaches(|| herd.board.count(Goal::Admitted), nodes), "the trucks were not all let in");
    std::thread::sleep(Duration::from_secs(6));
    office.fleet.publish(BULK_CLASS, &bundle);
    reaches(|| office.sent_bytes() as usize, nodes * bundle.len() / 5);
    let (began, lost_bytes) = (Instant::now(), office.gateways[1].0.link_count("sent_bytes") as f64);
    office.gateways.truncate(1);
    let revocation = Goal::Holds(office.revoke(cores, 0));
    reaches(|| herd.board.count(revocation), nodes);
    sheet.record(
        "  a revocation: 99%",
        &[until_most_s(began, herd.board.times(revocation), nodes)],
        "s",
        Target::AtMost(10.0),
    );
    let goal = Goal::Holds(sha256(&bundle));
    reaches(|| herd.board.count(goal), nodes);
    sheet.record("  the bundle: 99%", &[until_most_s(began, herd.board.times(goal), nodes)], "s", Target::None);
    let times = (office.sent_bytes() + lost_bytes) / (nodes * bundle.len()) as f64;
    sheet.record("  bytes that both sent, with headers", &[times], "times", Target::AtMost(1.3));
    office.record_faults(sheet, &herd.board.wrong, &herd.board.longest_lag_us);
}
