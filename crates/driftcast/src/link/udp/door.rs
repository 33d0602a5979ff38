//! How often strangers are answered, so that no flood of them can take the link's rate or budget, or another's turn.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::SocketAddr;

use driftcast_core::Uptime;
use driftcast_core::node::Traffic;
use driftcast_core::pace::Pacer;

use super::guests::host_of;
use super::polls::Reports;
use crate::link::Wiring;

const CHALLENGE_GAP_US: u64 = 200_000;
/// Challenges take at most one part in this many of the link's rate.
const CHALLENGE_RATE_DIVISOR: u64 = 20;
/// When a budget's upkeep runs low, an address's answers take at most one part in this many of its refill.
const UPKEEP_DIVISOR: u64 = 8;
/// It may still be answered this often, which leaves most of the ten minutes in which a revocation is promised.
const LONGEST_GAP_US: u64 = 200_000_000;
/// A host may be a carrier's NAT, so all its addresses together get the whole of that refill, and this part of the
/// budget at once.
const HOST_BURST_DIVISOR: u64 = 1_000;
const SLOTS: usize = 4_096;

/// Each has turns of its own, so that the guests behind a carrier's address cannot keep a newcomer out.
#[derive(Clone, Copy, Hash)]
enum Answer {
    Challenge,
    Report,
}

/// When each slot of keys may next be answered. A flood from one takes only its own slot's turns.
struct Turns {
    next_at: Vec<Uptime>,
    slots: RandomState,
}

impl Turns {
    fn new() -> Self {
        Self { next_at: vec![Uptime(0); SLOTS], slots: RandomState::new() }
    }

    fn next_at(&mut self, key: impl Hash) -> &mut Uptime {
        &mut self.next_at[self.slots.hash_one(key) as usize % SLOTS]
    }

    /// Turns come once in `gap_us`, and `burst` more may be taken ahead of their time.
    fn take(&mut self, now: Uptime, key: impl Hash, gap_us: u64, burst: u64) -> bool {
        let next = self.next_at(key);
        (now + burst * gap_us >= *next).then(|| *next = now.max(*next) + gap_us).is_some()
    }
}

pub struct Door {
    addresses: Turns,
    hosts: Turns,
    pacer: Pacer,
    reports: Reports,
}

impl Door {
    pub fn new() -> Self {
        // Trucks that lost their gateway together also come back together.
        Self { addresses: Turns::new(), hosts: Turns::new(), pacer: Pacer::by_the_second(), reports: Reports::new() }
    }

    pub fn may_challenge(&mut self, wiring: &Wiring, to: SocketAddr, wire_bytes: usize) -> bool {
        let now = wiring.now.uptime;
        let may = self.pacer.free_at() <= now
            && self.addresses.take(now, to, CHALLENGE_GAP_US, 0)
            && self.may_spend(wiring, to, Answer::Challenge, wire_bytes);
        if may {
            self.pacer.spend(now, wire_bytes, wiring.spec().rate_bps / CHALLENGE_RATE_DIVISOR);
        }
        may
    }

    /// Whether a peer's poll may be answered. The last of a budget's upkeep is for those who have yet to get in.
    pub fn may_answer(&mut self, wiring: &Wiring, to: SocketAddr, wire_bytes: usize, traffic: Traffic) -> bool {
        let is_scarce = wiring.meter().is_some_and(|meter| meter.is_upkeep_scarce());
        (traffic == Traffic::Urgent || (!is_scarce && self.may_spend(wiring, to, Answer::Report, wire_bytes)))
            && self.reports.take(wiring, wire_bytes)
    }

    /// Whether the budget can spare an answer that carries no urgent data forward.
    fn may_spend(&mut self, wiring: &Wiring, to: SocketAddr, answer: Answer, wire_bytes: usize) -> bool {
        let Some(meter) = wiring.meter().filter(|meter| meter.is_upkeep_low()) else { return true };
        let (now, interval_us) = (wiring.now.uptime, meter.upkeep_interval_us(wire_bytes));
        let burst = wiring.spec().budget_bytes_per_day.unwrap_or(0) / HOST_BURST_DIVISOR / wire_bytes as u64;
        let [address_gap_us, host_gap_us] = [UPKEEP_DIVISOR, 1].map(|times| (times * interval_us).min(LONGEST_GAP_US));
        now >= *self.addresses.next_at((to, answer))
            && self.hosts.take(now, (host_of(to), answer), host_gap_us, burst)
            && self.addresses.take(now, (to, answer), address_gap_us, 0)
    }
}
