//! How often strangers are answered, so that no flood of them can take the link's rate or budget, or another's turn.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::{IpAddr, SocketAddr};

use driftcast_core::Uptime;
use driftcast_core::node::Traffic;
use driftcast_core::pace::Pacer;

use super::guests::host_of;
use super::polls::Answers;
use crate::link::Wiring;

const CHALLENGE_GAP_US: u64 = 200_000;
/// Challenges take at most one part in this many of the link's rate.
const CHALLENGE_RATE_DIVISOR: u64 = 20;
/// When a budget's upkeep runs low, a host's answers take at most one part in this many of its refill.
const UPKEEP_DIVISOR: u64 = 8;
/// It may still be answered this often, which leaves most of the ten minutes in which a revocation is promised.
const LONGEST_GAP_US: u64 = 200_000_000;
const SLOTS: usize = 4_096;

/// Each has turns of its own, so that the guests behind a carrier's address cannot keep a newcomer out.
#[derive(Hash)]
enum Answer {
    Challenge,
    Report,
}

pub struct Door {
    /// When each slot of addresses or hosts may next be answered. A flood from one takes only its own slot's turns.
    next_answer: Vec<Uptime>,
    slots: RandomState,
    pacer: Pacer,
    answers: Answers,
}

impl Door {
    pub fn new() -> Self {
        // Trucks that lost their gateway together also come back together.
        let pacer = Pacer::by_the_second();
        Self { next_answer: vec![Uptime(0); SLOTS], slots: RandomState::new(), pacer, answers: Answers::new() }
    }

    pub fn may_challenge(&mut self, wiring: &Wiring, to: SocketAddr, wire_bytes: usize) -> bool {
        let now = wiring.now.uptime;
        let may = self.pacer.free_at() <= now
            && self.take_turn(now, to, CHALLENGE_GAP_US)
            && self.may_spend(wiring, (host_of(to), Answer::Challenge), wire_bytes);
        if may {
            self.pacer.spend(now, wire_bytes, wiring.spec().rate_bps / CHALLENGE_RATE_DIVISOR);
        }
        may
    }

    /// Whether a peer's poll may be answered. The last of a budget's upkeep is for those who have yet to get in.
    pub fn may_answer(&mut self, wiring: &Wiring, to: SocketAddr, wire_bytes: usize, traffic: Traffic) -> bool {
        let is_scarce = wiring.meter().is_some_and(|meter| meter.is_upkeep_scarce());
        (traffic == Traffic::Urgent
            || (!is_scarce && self.may_spend(wiring, (host_of(to), Answer::Report), wire_bytes)))
            && self.answers.take(wiring, wire_bytes)
    }

    /// Whether the budget can spare an answer that carries no urgent data forward.
    fn may_spend(&mut self, wiring: &Wiring, to: (IpAddr, Answer), wire_bytes: usize) -> bool {
        wiring.meter().filter(|meter| meter.is_upkeep_low()).is_none_or(|meter| {
            let gap_us = (UPKEEP_DIVISOR * meter.upkeep_interval_us(wire_bytes)).min(LONGEST_GAP_US);
            self.take_turn(wiring.now.uptime, to, gap_us)
        })
    }

    fn take_turn(&mut self, now: Uptime, key: impl Hash, gap_us: u64) -> bool {
        let next = &mut self.next_answer[self.slots.hash_one(key) as usize % SLOTS];
        (now >= *next).then(|| *next = now + gap_us).is_some()
    }
}
