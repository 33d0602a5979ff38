//! Holds a link to its configured rate, as a token bucket does.

use super::LinkConfig;
use crate::Uptime;

/// How much unused airtime is carried forward, so that a coarse timer does not cost throughput.
const CREDIT_US: u64 = 3000;

#[derive(Default)]
pub struct Pacer {
    /// In nanoseconds, since a frame on a fast link takes only a few microseconds.
    free_at_ns: u128,
}

impl Pacer {
    pub fn free_at(&self) -> Uptime {
        Uptime((self.free_at_ns / 1000) as u64)
    }

    pub fn sent(&mut self, config: &LinkConfig, now: Uptime, len: usize) {
        let airtime_ns = (len + config.frame_overhead) as u128 * 8_000_000_000 / u128::from(config.rate_bps);
        self.free_at_ns = self.free_at_ns.max(u128::from(now.0.saturating_sub(CREDIT_US)) * 1000) + airtime_ns;
    }
}
