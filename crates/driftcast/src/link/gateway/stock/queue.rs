//! Decides whose ask one desk serves next, and who must wait. It has no I/O or clock, and knows nothing of symbols.
//!
//! Asks are served by self-clocked fair queueing, so a guest that asks for more than its share only delays itself.
//! A guest that is not drawing already is let in while asks pass the queue quickly. Otherwise it is told when to come
//! back, so those who have begun finish first. What is kept of a guest lasts seconds, and losing it costs nothing.

use std::collections::{BTreeMap, HashMap, VecDeque};

use driftcast_core::Uptime;
use driftcast_core::pace::Pacer;
use driftcast_core::wire::draw::Ask;

/// The shares of the four classes: long, brief, urgent and long, urgent and brief.
const WEIGHTS: [u64; 4] = [1, 2, 4, 16];
const PRESSING: usize = 3;
/// Nobody is let in while an ask of its class has waited this long. Guests' windows hold a longer queue than that, so they
/// grow into any room before a newcomer is given it.
const CLOSING_US: u64 = 10_000;
/// An ask that has waited this long is put off, before its guest takes it for lost.
const LATE_US: u64 = 250_000;
const LATE_CHECK_US: u64 = 50_000;
/// A long transfer counts for at most this much when it starts, which is what its window soon draws in a round trip.
const START_BYTES: u64 = 256_000;
/// Starts may be this far ahead of their rate.
const START_BURST_US: u64 = 100_000;
/// Guests are let in and called back as if a desk sent no faster than this, which is about what a core does.
const MOST_RATE_BPS: u64 = 16_000_000_000;
/// A guest that is put off comes back after at least this long, and at most: for what is ordinary, and what is urgent.
const LEAST_PAUSE_US: u64 = 100_000;
const LONGEST_PAUSE_US: [u64; 2] = [50_000_000, 8_000_000];
/// A guest's clock may run this much faster than the gateway's.
const EARLY_US: u64 = 50_000;
/// A guest that has been let in may draw half as much again as it said it lacked, plus the first of these, and at most the
/// second. It then waits its turn again, so one that never finishes keeps nobody out.
const TURN_BYTES: (u64, u64) = (32_000, 16_000_000);
/// It also loses its turn after this long without an ask: in a long transfer, and in a brief one.
const LINGER_US: [u64; 2] = [15_000_000, 3_000_000];
/// The most that one guest may have waiting, and the most asks that all may.
const BACKLOG_BYTES: u64 = 2_000_000;
const MAX_QUEUED: usize = 16_384;
/// A guest is told to wait this often in a row, and then ignored until its time.
const MAX_REFUSALS: u8 = 48;
const PRUNE_US: u64 = 1_000_000;

/// What the queue needs to know of an ask.
#[derive(Clone, Copy)]
pub struct Claim {
    /// A keyed hash of the guest's address.
    pub guest: u64,
    pub is_urgent: bool,
    /// What the answer takes on the wire, and what the guest says that it will lack afterwards.
    pub bytes: u64,
    pub later_bytes: u64,
}

/// Why an ask is not served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Its guest is told to wait for so many microseconds.
    Wait(u64),
    /// The same, because it has no turn. It need not ask for other payloads of that class either.
    Busy(u64),
    Ignore,
}

/// One guest's standing in one class.
#[derive(Clone, Copy, Default)]
struct Tab {
    /// The virtual time at which its last ask is served.
    finish: u64,
    /// When it loses its turn, or else when it may ask for one.
    until: Uptime,
    /// What is left of its turn.
    credit_bytes: u32,
    refusals: u8,
}

/// A virtual time, and a number that no other ask has.
type QueueKey = (u64, u64);

#[derive(Default)]
struct Gate {
    starts: Pacer,
    /// Spreads out the guests that are put off.
    recalls: Pacer,
    /// The asks of guests that had no other in the queue, oldest first.
    fresh: VecDeque<(Uptime, QueueKey)>,
}

pub struct Queue<T> {
    /// A quarter more than the desk's share of the link's rate, so that it is never idle while guests wait.
    rate_bps: u64,
    most_tabs: usize,
    queued: BTreeMap<QueueKey, (Uptime, Claim, T)>,
    virtual_time: u64,
    numbers: u64,
    tabs: HashMap<u64, Tab>,
    gates: [Gate; WEIGHTS.len()],
    /// Spreads out the guests whose asks were late.
    retries: Pacer,
    checked_at: Uptime,
    pruned_at: Uptime,
    rng: fastrand::Rng,
}

impl Claim {
    fn is_brief(&self) -> bool {
        self.bytes + self.later_bytes <= 1_000 * u64::from(Ask::BRIEF_KB)
    }

    fn class(&self) -> usize {
        2 * usize::from(self.is_urgent) + usize::from(self.is_brief())
    }

    fn key(&self) -> u64 {
        self.guest ^ self.class() as u64
    }

    fn virtual_cost(&self) -> u64 {
        self.bytes * (WEIGHTS[PRESSING] / WEIGHTS[self.class()])
    }

    fn start_bytes(&self) -> usize {
        (self.bytes + self.later_bytes).min(START_BYTES) as usize
    }
}

impl<T> Queue<T> {
    pub fn new(rate_bps: u64, most_tabs: usize, seed: u64) -> Self {
        let (queued, virtual_time, numbers, tabs, gates, retries, checked_at, pruned_at) = Default::default();
        let (rate_bps, rng) = (rate_bps.min(MOST_RATE_BPS) / 4 * 5, fastrand::Rng::with_seed(seed));
        Self { rate_bps, most_tabs, queued, virtual_time, numbers, tabs, gates, retries, checked_at, pruned_at, rng }
    }

    /// Whether the guest has a turn, which it is given if there is room. Nobody is given one while the payload is not ready.
    pub fn admit(&mut self, now: Uptime, claim: Claim, is_ready: bool) -> Result<(), Refusal> {
        let has_room = self.tabs.len() < self.most_tabs;
        let mut tab = self.tabs.get(&claim.key()).copied().unwrap_or_default();
        let (gate, is_brief) = (&mut self.gates[claim.class()], claim.is_brief());
        while gate.fresh.pop_front_if(|(_, place)| !self.queued.contains_key(place)).is_some() {}
        let is_open = gate.fresh.front().is_none_or(|(since, _)| now.since(*since) < CLOSING_US)
            && gate.starts.free_at() <= now + START_BURST_US;
        let linger_until = now + LINGER_US[usize::from(is_brief)];
        let outcome = if tab.credit_bytes > 0 && now < tab.until && is_ready {
            tab.until = tab.until.max(linger_until);
            Ok(())
        } else if tab.credit_bytes == 0 && now + EARLY_US < tab.until {
            tab.refuse(Refusal::Busy(tab.until.since(now)))
        } else if is_open && is_ready && has_room {
            // A brief transfer's word is not taken, or liars could keep revocations waiting at no cost.
            gate.starts.spend(now, if is_brief { claim.bytes as usize } else { claim.start_bytes() }, self.rate_bps);
            let turn_bytes = ((claim.bytes + claim.later_bytes) / 2 * 3 + TURN_BYTES.0).min(TURN_BYTES.1);
            (tab.credit_bytes, tab.until, tab.refusals) = (turn_bytes as u32, linger_until, 0);
            Ok(())
        } else {
            let longest_us = LONGEST_PAUSE_US[usize::from(claim.is_urgent)];
            let pause_us =
                book(&mut gate.recalls, &mut self.rng, now, (claim.start_bytes(), self.rate_bps), longest_us);
            // The guest may have a turn for another payload.
            if is_ready {
                (tab.credit_bytes, tab.until, tab.refusals) = (0, now + pause_us, 0);
            }
            Err(if is_ready { Refusal::Busy(pause_us) } else { Refusal::Wait(pause_us) })
        };
        if has_room || self.tabs.contains_key(&claim.key()) {
            self.tabs.insert(claim.key(), tab);
        }
        outcome
    }

    /// Queues the ask of a guest that has just been admitted.
    pub fn push(&mut self, now: Uptime, claim: Claim, errand: T) -> Result<(), Refusal> {
        let tab = self.tabs.get_mut(&claim.key()).ok_or(Refusal::Ignore)?;
        let backlog = tab.finish.saturating_sub(self.virtual_time);
        let is_full = self.queued.len() >= if backlog > 0 { MAX_QUEUED / 2 } else { MAX_QUEUED };
        if is_full || backlog > (Claim { bytes: BACKLOG_BYTES, is_urgent: false, ..claim }).virtual_cost() {
            return tab.refuse(Refusal::Wait(LATE_US));
        }
        tab.finish = self.virtual_time + backlog + claim.virtual_cost();
        tab.credit_bytes = tab.credit_bytes.saturating_sub(claim.bytes as u32);
        if tab.credit_bytes == 0 {
            tab.until = now;
        }
        (self.numbers, tab.refusals) = (self.numbers + 1, 0);
        let place = (tab.finish, self.numbers);
        self.gates[claim.class()].fresh.extend((backlog == 0).then_some((now, place)));
        self.queued.insert(place, (now, claim, errand));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    /// Whether the next ask is urgent.
    pub fn is_urgent_next(&self) -> bool {
        self.queued.values().next().is_some_and(|(_, claim, _)| claim.is_urgent)
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((finish, _), (.., errand)) = self.queued.pop_first()?;
        self.virtual_time = self.virtual_time.max(finish);
        Some(errand)
    }

    /// When [`Self::take_late`] is next worth calling.
    pub fn check_at(&self) -> Option<Uptime> {
        let prune_at = (!self.tabs.is_empty()).then_some(self.pruned_at + PRUNE_US);
        (!self.is_empty()).then_some(self.checked_at + LATE_CHECK_US).or(prune_at)
    }

    /// Takes out the asks that have waited too long, each with the pause for its guest, which keeps its turn.
    pub fn take_late(&mut self, now: Uptime) -> Vec<(T, u64)> {
        if now.since(self.pruned_at) >= PRUNE_US {
            self.pruned_at = now;
            self.tabs.retain(|_, tab| now < tab.until || (tab.finish > self.virtual_time && !self.queued.is_empty()));
            self.tabs.shrink_to(2 * self.tabs.len());
        }
        if now.since(self.checked_at) < LATE_CHECK_US {
            return Vec::new();
        }
        self.checked_at = now;
        let late = Vec::from_iter(self.queued.extract_if(.., |_, (since, ..)| now.since(*since) >= LATE_US));
        let put_off = |((finish, _), (_, claim, errand)): (QueueKey, (Uptime, Claim, T))| {
            let pause_us =
                book(&mut self.retries, &mut self.rng, now, (claim.bytes as usize, self.rate_bps), LINGER_US[1] / 2);
            // Only a guest's last asks give their place back, or its later ones would be served twice as often.
            if let Some(tab) = self.tabs.get_mut(&claim.key()).filter(|tab| tab.finish == finish) {
                tab.finish -= claim.virtual_cost();
                tab.credit_bytes += if tab.credit_bytes > 0 { claim.bytes as u32 } else { 0 };
            }
            (errand, pause_us)
        };
        late.into_iter().rev().map(put_off).collect()
    }
}

impl Tab {
    fn refuse(&mut self, refusal: Refusal) -> Result<(), Refusal> {
        self.refusals = self.refusals.saturating_add(1);
        Err(if self.refusals > MAX_REFUSALS { Refusal::Ignore } else { refusal })
    }
}

/// The pause until the next free place in a schedule, which is then taken. Once that is full, guests are spread at random
/// over its later half.
fn book(schedule: &mut Pacer, rng: &mut fastrand::Rng, now: Uptime, cost: (usize, u64), longest_us: u64) -> u64 {
    let pause_us = schedule.free_at().since(now) + rng.u64(LEAST_PAUSE_US..2 * LEAST_PAUSE_US);
    if pause_us > longest_us {
        return rng.u64(longest_us / 2..longest_us);
    }
    schedule.spend(now, cost.0, cost.1);
    pause_us
}
