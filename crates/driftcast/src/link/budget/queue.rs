//! Who probes next while a budget cannot pay for all: the one that has gone longest without.
//!
//! Otherwise whoever is asked first would take each byte as it comes in, and a dead peer could hide one that answers.

use driftcast_core::Uptime;

/// One that has been refused asks again after this long, and so keeps its place.
pub const ASK_GAP_US: u64 = 1_000_000;

#[derive(Default)]
pub struct ProbeQueue {
    first: Option<Waiter>,
}

struct Waiter {
    probed_at: Uptime,
    asked_at: Uptime,
}

impl ProbeQueue {
    /// Whether one that last `probed_at` that time may do so now.
    pub fn ask(&mut self, now: Uptime, probed_at: Uptime, can_pay: bool) -> bool {
        self.first.take_if(|first| now.since(first.asked_at) > 2 * ASK_GAP_US);
        if self.first.as_ref().is_some_and(|first| first.probed_at < probed_at) {
            return false;
        }
        self.first = (!can_pay).then_some(Waiter { probed_at, asked_at: now });
        can_pay
    }
}
