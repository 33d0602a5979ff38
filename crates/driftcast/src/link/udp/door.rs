//! How often strangers are answered, so that no flood of them can take the link's rate or budget, or another's turn.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::SocketAddr;

use driftcast_core::Uptime;
use driftcast_core::pace::Pacer;

use super::guests::host_of;
use crate::link::Wiring;

const CHALLENGE_GAP_US: u64 = 200_000;
/// Challenges take at most one part in this many of the link's rate.
const CHALLENGE_RATE_DIVISOR: u64 = 20;
/// When a budget's upkeep runs low, a host's answers take at most one part in this many of its refill.
const UPKEEP_DIVISOR: u64 = 8;
const SLOTS: usize = 4_096;

pub struct Door {
    /// When each slot of addresses or hosts may next be answered. A flood from one takes only its own slot's turns.
    next_answer: Vec<Uptime>,
    slots: RandomState,
    pacer: Pacer,
}

impl Door {
    pub fn new() -> Self {
        // Trucks that lost their gateway together also come back together.
        let pacer = Pacer::by_the_second();
        Self { next_answer: vec![Uptime(0); SLOTS], slots: RandomState::new(), pacer }
    }

    pub fn may_challenge(&mut self, wiring: &Wiring, to: SocketAddr, wire_bytes: usize) -> bool {
        let now = wiring.now.uptime;
        let may = self.pacer.free_at() <= now
            && self.take_turn(now, to, CHALLENGE_GAP_US)
            && self.may_spend(wiring, to, wire_bytes);
        if may {
            self.pacer.spend(now, wire_bytes, wiring.spec().rate_bps / CHALLENGE_RATE_DIVISOR);
        }
        may
    }

    /// Whether the budget can spare an answer that carries no urgent data forward.
    pub fn may_spend(&mut self, wiring: &Wiring, to: SocketAddr, wire_bytes: usize) -> bool {
        wiring.meter().filter(|meter| meter.is_upkeep_low()).is_none_or(|meter| {
            self.take_turn(wiring.now.uptime, host_of(to), UPKEEP_DIVISOR * meter.upkeep_interval_us(wire_bytes))
        })
    }

    fn take_turn(&mut self, now: Uptime, key: impl Hash, gap_us: u64) -> bool {
        let next = &mut self.next_answer[self.slots.hash_one(key) as usize % SLOTS];
        (now >= *next).then(|| *next = now + gap_us).is_some()
    }
}
