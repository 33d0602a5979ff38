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

/// The cores that this process may use.
pub struct Cores {
    all: Vec<usize>,
    of_a_server: usize,
    /// How many of the last are left to the issuer.
    kept: usize,
}

impl Cores {
    pub fn allowed() -> Self {
        let allowed = sched_getaffinity(None).unwrap();
        let all: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        assert!(all.len() >= 3 * CORES_OF_A_SERVER, "this needs {} cores", 3 * CORES_OF_A_SERVER);
        Self { all, of_a_server: CORES_OF_A_SERVER, kept: 0 }
    }

    /// The same with so many for each server, and for an issuer that is busy all the time.
    pub fn with_busy_issuer(of_a_server: usize) -> Self {
        Self { of_a_server, kept: CORES_OF_A_SERVER, ..Self::allowed() }
    }

    /// Those of a gateway or a broker, on which nothing else runs.
    pub fn of_server(&self, number: usize) -> &[usize] {
        &self.beside_servers(number)[..self.of_a_server]
    }

    pub fn beside_servers(&self, servers: usize) -> &[usize] {
        &self.all[servers * self.of_a_server..self.all.len() - self.kept]
    }

    /// Unless the issuer is busy, the load may use them too, since it has little to do until the issuer has published.
    pub fn of_issuer(&self) -> &[usize] {
        &self.all[self.all.len() - CORES_OF_A_SERVER..]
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
