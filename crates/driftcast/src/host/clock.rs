//! The two clocks that the node is told of.

use std::fs;
use std::time::{SystemTime, UNIX_EPOCH};

use driftcast_core::node::{Config, Node, Profile};
use driftcast_core::storage::Recovered;
use driftcast_core::{Boot, Now, Uptime};
use rustix::time::{ClockId, clock_gettime};

use super::sys;

/// Asking the kernel about NTP is a system call, and the answer changes slowly.
const TRUST_CHECK_US: u64 = 1_000_000;
/// A wall clock that moves this far against the uptime has been stepped.
const STEP_MS: u64 = 100;
/// A hardware clock drifts, and may be set at any time. Reading one may take a slow bus.
const HARDWARE_CHECK_US: u64 = 60_000_000;

/// Reads this machine's clocks for a node.
#[derive(Default)]
pub struct Clock {
    wall_trusted: bool,
    next_trust_check: Uptime,
    next_hardware_check: Uptime,
    /// The wall clock less the uptime. It moves only when the wall clock is stepped.
    offset_ms: i64,
    /// That offset and each hardware clock's lead, when the node started.
    at_start: (i64, Vec<i64>),
    /// The offset when the node was last told of the hardware clocks.
    told_offset_ms: i64,
}

/// A hardware clock counts only if it has about the time, in UTC or any zone. One with no battery starts again from a
/// fixed date, and the system then resumes from the last time that it saved.
pub(crate) fn this_boot() -> Boot {
    let id = fs::read("/proc/sys/kernel/random/boot_id").ok().map(|text| driftcast_core::sha256(&text));
    let lead_ms = nearest_lead_ms().filter(|lead_ms| lead_ms.abs() < 86_400_000);
    Boot {
        id: id.and_then(|hash| hash.first_chunk().copied()).map(u64::from_le_bytes),
        has_hardware_clock: lead_ms.is_some(),
        hardware_lead_ms: lead_ms.unwrap_or(0),
    }
}

/// The time since the machine booted, with any that it has spent suspended.
pub fn uptime() -> Uptime {
    let boot = clock_gettime(ClockId::Boottime);
    Uptime(boot.tv_sec as u64 * 1_000_000 + boot.tv_nsec as u64 / 1_000)
}

fn nearest_lead_ms() -> Option<i64> {
    hardware_leads_ms().min_by_key(|lead_ms| lead_ms.unsigned_abs())
}

/// How far each hardware clock is ahead of the wall clock.
fn hardware_leads_ms() -> impl Iterator<Item = i64> {
    let seconds =
        |rtc: fs::DirEntry| fs::read_to_string(rtc.path().join("since_epoch")).ok()?.trim().parse::<i64>().ok();
    let clocks = fs::read_dir("/sys/class/rtc").into_iter().flatten().flatten();
    clocks.filter_map(seconds).map(|rtc_s| rtc_s.saturating_mul(1000).saturating_sub(wall_ms()))
}

/// The standard library asks the C library, so tests can move the wall clock with libfaketime.
fn wall_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

impl Clock {
    /// Starts a node on this machine's clocks.
    pub fn start_node(&mut self, config: Config, recovered: Recovered, seed: u64) -> Node {
        self.start_node_as(config.into(), recovered, seed)
    }

    /// As [`Self::start_node`], for a device that has a draw or groups.
    pub fn start_node_as(&mut self, config: Profile, recovered: Recovered, seed: u64) -> Node {
        let now = self.now();
        (self.at_start, self.told_offset_ms) = ((self.offset_ms, hardware_leads_ms().collect()), self.offset_ms);
        Node::restore_as(config, Recovered { boot: this_boot(), ..recovered }, seed, now)
    }

    /// Wakes the node. After a step of the wall clock, it says whether the hardware clock made that step too.
    pub fn wake(&mut self, node: &mut Node, now: Now) {
        let has_stepped =
            std::mem::replace(&mut self.told_offset_ms, self.offset_ms).abs_diff(self.offset_ms) > STEP_MS;
        if has_stepped || now.uptime >= self.next_hardware_check {
            self.tell_hardware_lead(node, now);
        }
        node.wake(now);
        if has_stepped {
            let (back_ms, leads_ms) = (self.at_start.0 - self.offset_ms, &self.at_start.1);
            let gains_ms =
                hardware_leads_ms().zip(leads_ms).map(|(lead_ms, first_ms)| lead_ms.saturating_sub(*first_ms));
            node.observe_hardware_clock(
                now,
                back_ms <= 0 || gains_ms.min().is_none_or(|gain_ms| gain_ms < back_ms / 2),
            );
        }
    }

    /// Tells the node how far the hardware clock is ahead, which is what the next boot is measured against.
    pub(crate) fn tell_hardware_lead(&mut self, node: &mut Node, now: Now) {
        self.next_hardware_check = now.uptime + HARDWARE_CHECK_US;
        nearest_lead_ms().inspect(|lead_ms| node.observe_hardware_lead(now, *lead_ms));
    }

    /// Both clocks. Uptime includes time spent suspended: a truck that slept for a week has week-old policy.
    pub fn now(&mut self) -> Now {
        let (uptime, wall_ms) = (uptime(), wall_ms());
        let offset_ms = wall_ms - (uptime.0 / 1_000) as i64;
        // Setting the clock by hand ends its synchronisation, so a step is never trusted on old news.
        let stepped = std::mem::replace(&mut self.offset_ms, offset_ms).abs_diff(offset_ms) > STEP_MS;
        if stepped || uptime >= self.next_trust_check {
            self.wall_trusted = sys::wall_clock_is_synchronised();
            self.next_trust_check = uptime + TRUST_CHECK_US;
        }
        Now { uptime, wall_ms, wall_trusted: self.wall_trusted }
    }
}
