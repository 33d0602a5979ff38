//! Ages that may be unknown, and are never too low.
//!
//! A relay can hold a heartbeat back for as long as it likes, so nothing on the air can tell a device the time. Only a clock
//! that the caller trusts gives an age.

use driftcast_base::{Now, Timestamp, Uptime};

/// Clocks that differ by more than this disagree.
const SKEW_MS: i64 = 60_000;

/// A statement's date, and when it was first heard.
#[derive(Clone, Copy)]
pub struct Dated {
    pub date: Timestamp,
    pub heard: Uptime,
}

impl Dated {
    fn held_ms(self, now: Now) -> i64 {
        (now.uptime.since(self.heard) / 1000) as i64
    }

    /// In seconds, rounded up. The time is at least what the newest `heartbeat` says.
    pub fn age_s(self, now: Now, heartbeat: Option<Self>) -> Option<u64> {
        let signed_ms = heartbeat.map_or(0, |heartbeat| heartbeat.date.unix_ms() + heartbeat.held_ms(now));
        let is_time_known = now.wall_trusted && signed_ms - SKEW_MS <= now.wall_ms;
        let (age_ms, held_ms) = (now.wall_ms.max(signed_ms) - self.date.unix_ms(), self.held_ms(now));
        // A statement that came over a minute before its date is misdated.
        (is_time_known && age_ms >= held_ms - SKEW_MS).then(|| (age_ms.max(held_ms) as u64).div_ceil(1000))
    }
}
