//! A device's two clocks, in terms of scenario time.

use driftcast_core::{Now, Timestamp, Uptime};

#[derive(Default)]
pub(super) struct Clocks {
    /// Uptime less scenario time. It is drawn at each start, so that no two devices' timers are in step by accident.
    pub uptime_lead_us: u64,
    pub origin_unix_ms: i64,
    pub wall_error_ms: i64,
}

impl Clocks {
    pub fn now(&self, now_us: u64) -> Now {
        let wall_ms = self.origin_unix_ms + (now_us / 1000) as i64 + self.wall_error_ms;
        // No device in a scenario has a time server, so none is told when its clock is right.
        Now { uptime: Uptime(now_us + self.uptime_lead_us), wall_ms, wall_trusted: false }
    }

    /// From when the wall clock reads `time`, unless it is stepped.
    pub fn reads_us(&self, time: Timestamp) -> u64 {
        (time.unix_ms() - self.origin_unix_ms - self.wall_error_ms).max(0) as u64 * 1000
    }

    pub fn scenario_us(&self, uptime: Uptime) -> u64 {
        uptime.0.saturating_sub(self.uptime_lead_us)
    }
}
