//! Bounds what hints, which nobody has signed, can draw from a spent budget: binary exponential backoff.

use crate::Uptime;
use crate::node::link::trickle::doubled;
use crate::node::link::tuning::{FIRST_RATIONED_US, LONGEST_SILENCE_US, Timing};

pub struct Ration {
    /// So many uses may follow each other with no pause.
    quick_uses: u8,
    longest_us: u64,
    uses: u8,
    free_at: Uptime,
    /// If it is not used by then, the pauses start from the first again.
    rested_at: Uptime,
}

impl Ration {
    pub fn new(quick_uses: u8, longest_us: u64) -> Self {
        Self { quick_uses, longest_us, uses: 0, free_at: Uptime(0), rested_at: Uptime(0) }
    }

    pub fn free_at(&self) -> Uptime {
        self.free_at
    }

    pub fn spend(&mut self, now: Uptime, timing: &Timing) {
        let uses = if now < self.rested_at { self.uses } else { 0 };
        let pause_us = uses.checked_sub(self.quick_uses).map_or(0, |times| pause_us(timing, times, self.longest_us));
        (self.uses, self.free_at) = (uses.saturating_add(1), now + pause_us);
        self.rested_at = self.free_at + pause_us.max(LONGEST_SILENCE_US);
    }

    /// Spends it if it is free, and says whether it was.
    pub fn grant(&mut self, now: Uptime, timing: &Timing) -> bool {
        (self.free_at <= now).then(|| self.spend(now, timing)).is_some()
    }

    /// Only something verified and new may call for it.
    pub fn reset(&mut self) {
        *self = Self::new(self.quick_uses, self.longest_us);
    }
}

/// The pause after something has been paid for from a spent budget, and `times` times before.
pub fn pause_us(timing: &Timing, times: u8, longest_us: u64) -> u64 {
    doubled(timing.answer_us().max(FIRST_RATIONED_US), times, longest_us)
}
