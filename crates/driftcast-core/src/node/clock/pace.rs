//! Whether heartbeats come as far apart as they are dated, which those of a stale neighbour do not.

use super::{JITTER_MS, SKEW_MS, millis};
use crate::{Timestamp, Uptime};

/// Two heartbeats must be heard this far apart to show that they keep pace with the uptime.
const PACE_MS: i64 = 5000;
/// Machines with different clocks may take turns with one key, so a heartbeat is compared with several before it.
const KEPT: usize = 4;

/// Recent heartbeats of one key, newest first: each one's offset from the uptime, and when it was heard.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace([Option<(i64, i64)>; KEPT]);

impl Pace {
    /// Takes a new heartbeat. Returns the offset of an earlier one with which it keeps pace, if there is one.
    pub fn hear(&mut self, now: Uptime, time: Timestamp) -> Option<i64> {
        let (now_ms, offset_ms) = (millis(now), time.unix_ms() - millis(now));
        let mut earlier = self.0.into_iter().flatten().map(|(it, at_ms)| (it, now_ms - at_ms, (offset_ms - it).abs()));
        if !earlier.clone().any(|(_, apart_ms, gap_ms)| apart_ms < PACE_MS && gap_ms <= JITTER_MS) {
            self.0.rotate_right(1);
            self.0[0] = Some((offset_ms, now_ms));
        }
        let paced = earlier.find(|(_, apart_ms, gap_ms)| *apart_ms >= PACE_MS && *gap_ms <= SKEW_MS.min(apart_ms / 4));
        paced.map(|(earlier_ms, ..)| earlier_ms)
    }
}
