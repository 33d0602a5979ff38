//! The network and the cores on which a measurement runs.

use std::collections::BTreeMap;
use std::process::Command;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::rigs::Host;
use crate::support::succeeds;

const LOSS_PERCENT: u32 = 2;
const CORES_OF_A_SERVER: usize = 4;

/// Runs `work` in a network namespace that has only loopback. The threads and processes that it starts stay there.
pub fn apart<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let host = Host::new();
    host.ip("link set lo up mtu 1500");
    host.with_network(work)
}

/// From now on, the namespace loses packets at random, each way.
pub fn start_losing() {
    let rule = format!("numgen random mod 100 < {LOSS_PERCENT} drop");
    succeeds(
        Command::new("nft")
            .arg(format!("table ip loss {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")),
    );
}

/// How many datagrams the open sockets of each UDP port have dropped for lack of room.
pub fn overflows() -> BTreeMap<u16, u64> {
    let tables = ["udp", "udp6"].map(|name| std::fs::read_to_string(format!("/proc/thread-self/net/{name}")).unwrap());
    let mut overflows = BTreeMap::new();
    for line in tables.iter().flat_map(|table| table.lines().skip(1)) {
        let words: Vec<_> = line.split_whitespace().collect();
        let port = u16::from_str_radix(words[1].split_once(':').unwrap().1, 16).unwrap();
        *overflows.entry(port).or_default() += words.last().unwrap().parse::<u64>().unwrap();
    }
    overflows
}

pub struct Cores {
    /// For a gateway or a broker, and for a second gateway or a flood.
    pub servers: [Vec<usize>; 2],
    pub issuer: Vec<usize>,
    pub load: Vec<usize>,
}

impl Cores {
    /// With fewer than 16 cores, all but the first server share what that leaves.
    pub fn share_out() -> Self {
        let allowed = sched_getaffinity(None).unwrap();
        let mut load: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        assert!(load.len() > CORES_OF_A_SERVER, "this needs more than {CORES_OF_A_SERVER} cores");
        let first = load.drain(..CORES_OF_A_SERVER).collect();
        let has_enough = load.len() >= 3 * CORES_OF_A_SERVER;
        let [second, issuer] =
            [(); 2].map(|()| if has_enough { load.drain(..CORES_OF_A_SERVER).collect() } else { load.clone() });
        Self { servers: [first, second], issuer, load }
    }
}

/// The threads and processes that `start` starts run only on these cores.
pub fn on<T>(cores: &[usize], start: impl FnOnce() -> T) -> T {
    let (before, mut set) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(None, &set).unwrap();
    let started = start();
    sched_setaffinity(None, &before).unwrap();
    started
}
