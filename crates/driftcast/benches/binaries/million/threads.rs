//! Where a gateway's threads spend their time, by the kernel's counters.

use std::fs;

use crate::support::Process;

/// Seconds of all its threads together. They only rise.
#[derive(Clone, Copy, Default)]
pub struct Spent {
    pub computing_s: f64,
    /// That is mostly sending and receiving.
    pub kernel_s: f64,
    /// Ready to run, but without a core.
    pub queued_s: f64,
    /// The part of the first two that the node's one thread took.
    pub node_s: f64,
}

/// Each thread's number, the words of its `stat` after its name, and its `schedstat`.
fn threads(process: &Process) -> impl Iterator<Item = (String, Vec<String>, String)> {
    fs::read_dir(format!("/proc/{}/task", process.id())).unwrap().flatten().filter_map(|task| {
        let [stat, schedstat] = ["stat", "schedstat"].map(|name| fs::read_to_string(task.path().join(name)).ok());
        let words = stat?.rsplit_once(')')?.1.split_whitespace().map(String::from).collect();
        Some((task.file_name().into_string().ok()?, words, schedstat.unwrap_or_default()))
    })
}

impl Spent {
    pub fn of(process: &Process) -> Self {
        let (mut spent, ticks_per_s) = (Self::default(), rustix::param::clock_ticks_per_second() as f64);
        for (number, stat, schedstat) in threads(process) {
            let seconds = |place: usize| stat[place].parse::<f64>().unwrap() / ticks_per_s;
            spent.computing_s += seconds(11);
            spent.kernel_s += seconds(12);
            spent.queued_s += schedstat.split(' ').nth(1).map_or(0.0, |ns| ns.parse::<f64>().unwrap() / 1e9);
            spent.node_s += if number == process.id().to_string() { seconds(11) + seconds(12) } else { 0.0 };
        }
        spent
    }

    /// What has been spent since `before`, divided by `divisor`.
    pub fn since(self, before: Self, divisor: f64) -> Self {
        let since = |of: fn(Self) -> f64| (of(self) - of(before)).max(0.0) / divisor;
        Self {
            computing_s: since(|it| it.computing_s),
            kernel_s: since(|it| it.kernel_s),
            queued_s: since(|it| it.queued_s),
            node_s: since(|it| it.node_s),
        }
    }
}

/// The processor time of this process's threads that have this name.
pub fn own_cpu_s(name: &str) -> f64 {
    let spent_ns = |task: fs::DirEntry| {
        let [comm, schedstat] = ["comm", "schedstat"].map(|name| fs::read_to_string(task.path().join(name)).ok());
        comm.filter(|comm| comm.trim_end() == name).and(schedstat)?.split(' ').next()?.parse::<f64>().ok()
    };
    fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(spent_ns).sum::<f64>() / 1e9
}

/// Whether a thread is waiting for the disk just now.
pub fn is_on_disk(process: &Process) -> bool {
    threads(process).any(|(_, stat, _)| stat[0] == "D")
}
