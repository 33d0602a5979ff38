//! What the kernel says that a process has used.

use std::fs;
use std::time::{Duration, Instant};

use crate::support::Process;

fn field(process: &Process, file: &str, name: &str) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{}/{file}", process.id())).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

/// `None` once the process has exited.
pub fn peak_mb(process: &Process) -> Option<f64> {
    Some(field(process, "status", "VmHWM:")? * 1_024.0 / 1e6)
}

pub fn resident_mb(process: &Process) -> f64 {
    field(process, "status", "VmRSS:").unwrap() * 1_024.0 / 1e6
}

/// The part of [`resident_mb`] that is not the program's file or its libraries, and so cannot be reclaimed.
pub fn anonymous_mb(process: &Process) -> f64 {
    field(process, "status", "RssAnon:").unwrap() * 1_024.0 / 1e6
}

/// The larger of what it asked to write and what that made the kernel send to the disk.
pub fn written_bytes(process: &Process) -> f64 {
    field(process, "io", "wchar:").unwrap().max(field(process, "io", "write_bytes:").unwrap())
}

/// User and system time of all its threads. `/proc` has that only in ticks of 10 ms, which hide what a small change costs.
pub fn cpu_s(process: &Process) -> f64 {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(process.id() as i32)).unwrap();
    Duration::from(clock.now().unwrap()).as_secs_f64()
}

/// The percentage of one core that it uses while `work` runs.
pub fn cpu_percent(process: &Process, work: impl FnOnce()) -> f64 {
    let (before_s, started) = (cpu_s(process), Instant::now());
    work();
    100.0 * (cpu_s(process) - before_s) / started.elapsed().as_secs_f64()
}
