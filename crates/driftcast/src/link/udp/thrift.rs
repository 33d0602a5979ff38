//! Keeps one way of looking for a gateway within a part of the budget, and delays it only once it has used that part.

use driftcast_core::Uptime;

/// The part is one in this many.
const BUDGET_DIVISOR: u64 = 10;
/// The part of so long a time may be spent at once.
const AHEAD_US: u64 = DAY_US / 4;
const DAY_US: u64 = 86_400_000_000;

#[derive(Default)]
pub struct Thrift {
    /// When all that has been spent will have been earned.
    even_at: Uptime,
}

impl Thrift {
    pub fn allows(&self, now: Uptime) -> bool {
        self.even_at <= now + AHEAD_US
    }

    /// What is spent without being allowed leaves no lasting debt.
    pub fn spend(&mut self, now: Uptime, bytes: usize, budget_bytes_per_day: Option<u64>) {
        let cost_us = budget_bytes_per_day.map_or(0, |budget| bytes as u64 * (BUDGET_DIVISOR * DAY_US / budget));
        self.even_at = self.even_at.clamp(now, now + AHEAD_US) + cost_us;
    }
}
