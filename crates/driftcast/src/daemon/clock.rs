//! The two clocks that the node is told of.

use std::fs;
use std::time::{SystemTime, UNIX_EPOCH};

use driftcast_core::node::{Config, Node};
use driftcast_core::storage::Recovered;
use driftcast_core::{Boot, Now, Uptime};
use rustix::time::{ClockId, clock_gettime};

use super::sys;

/// Asking the kernel about NTP is a system call, and the answer changes slowly.
const TRUST_CHECK_US: u64 = 1_000_000;

/// Reads this machine's clocks for a node.
#[derive(Default)]
pub struct Clock {
    wall_trusted: bool,
    next_trust_check: Uptime,
    /// The wall clock less the uptime. It moves only when the wall clock is stepped.
    offset_ms: i64,
}

/// A hardware clock counts only if it has about the time, in UTC or any zone. One with no battery starts again from a
/// fixed date, and the system then resumes from the last time that it saved.
pub(super) fn this_boot() -> Boot {
    let id = fs::read("/proc/sys/kernel/random/boot_id").ok().map(|text| driftcast_core::sha256(&text));
    let number = |rtc: &fs::DirEntry, name| fs::read_to_string(rtc.path().join(name)).ok()?.trim().parse::<u64>().ok();
    let wall_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let has_the_time =
        |rtc: fs::DirEntry| number(&rtc, "since_epoch").is_some_and(|rtc_s| rtc_s.abs_diff(wall_s) < 86_400);
    Boot {
        id: id.and_then(|hash| hash.first_chunk().copied()).map(u64::from_le_bytes),
        has_hardware_clock: fs::read_dir("/sys/class/rtc").into_iter().flatten().flatten().any(has_the_time),
    }
}

impl Clock {
    /// Starts a node on this machine's clocks.
    pub fn start_node(&mut self, config: Config, recovered: Recovered, seed: u64) -> Node {
        Node::restore(config, Recovered { boot: this_boot(), ..recovered }, seed, self.now())
    }

    /// Uptime includes time spent suspended: a truck that slept for a week has week-old policy.
    pub fn now(&mut self) -> Now {
        // The standard library asks the C library, so tests can move the wall clock with libfaketime.
        let (boot, wall) = (clock_gettime(ClockId::Boottime), SystemTime::now());
        let uptime = Uptime(boot.tv_sec as u64 * 1_000_000 + boot.tv_nsec as u64 / 1_000);
        let wall_ms = wall.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
        let offset_ms = wall_ms - (uptime.0 / 1_000) as i64;
        // Setting the clock by hand ends its synchronisation, so a step is never trusted on old news.
        let stepped = std::mem::replace(&mut self.offset_ms, offset_ms).abs_diff(offset_ms) > 100;
        if stepped || uptime >= self.next_trust_check {
            self.wall_trusted = sys::wall_clock_is_synchronised();
            self.next_trust_check = uptime + TRUST_CHECK_US;
        }
        Now { uptime, wall_ms, wall_trusted: self.wall_trusted }
    }
}
