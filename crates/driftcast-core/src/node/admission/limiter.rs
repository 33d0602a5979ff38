//! Rations signature checks, so that a stock of properly stamped forgeries costs a bounded share of the CPU.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use rustc_hash::FxHashMap;

use crate::Uptime;
use crate::node::{LinkId, Refusals};

/// One check is paid for in this time. That is 250 a second, or about 1% of a server's core.
const CHECK_US: u64 = 4000;
/// After a rest, this many checks may be made at once.
const BURST_CHECKS: u64 = 32;
/// This many heads that have failed are remembered, so that a repeat of one costs no check.
const MAX_KNOWN_BAD: usize = 1024;
/// A head's count is forgotten when up to twice this many others have come since it last did. In a flood of 13,000 a
/// second that takes over 4 s, which outlasts the gap between a slow beam's repeats.
const MAX_COUNTED: usize = 57_344;
/// All counts are forgotten when the ration has been idle for this long. A pause between a forger's bursts must not do.
const CALM_US: u64 = 60_000_000;
/// While links are waiting, the bench has one turn in this many.
const BENCH_TURNS: u64 = 8;

/// The last bytes of a head's stamp, by which tables know the head. A forger cannot choose them.
pub type Mark = [u8; 8];

/// What is wrong with a statement that has been checked.
#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    Signature,
    /// It is signed, but this device cannot take it.
    Body,
}

#[derive(Default)]
pub struct VerifyLimiter {
    /// When the checks made so far will have been paid for.
    paid_at: Uptime,
    /// One head for each link, so a flood on one link cannot crowd out another.
    waiting: BTreeMap<LinkId, Draw>,
    bench: Bench,
    /// How often each head has come without being checked, in this generation and the one before.
    counts: [FxHashMap<Mark, u16>; 2],
    last_turn: LinkId,
    turns: u64,
    bad: FxHashMap<Mark, Flaw>,
    bad_in_order: VecDeque<Mark>,
}

/// Of the heads that a link has brought since its last turn, the one that has come most often. A genuine head is
/// repeated until it is taken. A check uses up a head's count, so to stay ahead a forger must pay for every check with
/// as many repeats.
#[derive(Default)]
struct Draw {
    head: Vec<u8>,
    count: u16,
    /// How many have that count. One is drawn evenly, by reservoir sampling.
    ties: u32,
}

/// Heads that have come again and are still unchecked, so that a burst which is timed to win the draw does not cost a
/// genuine head its check. Each of 256 seats holds the one that has come most often, of those that a secret sends there.
#[derive(Default)]
struct Bench {
    secret: Option<u64>,
    seats: BTreeMap<u8, (u16, LinkId, Vec<u8>)>,
}

impl Bench {
    fn offer(&mut self, count: u16, link: LinkId, head: &[u8], mark: Mark, rng: &mut Rng) {
        let secret = *self.secret.get_or_insert_with(|| rng.u64(..) | 1);
        let seat = self.seats.entry(u64::from_be_bytes(mark).wrapping_mul(secret).to_be_bytes()[0]).or_default();
        if count > seat.0 {
            (seat.0, seat.1) = (count, link);
            head.clone_into(&mut seat.2);
        }
    }

    fn take(&mut self) -> Option<(LinkId, Vec<u8>)> {
        let place = *self.seats.iter().max_by_key(|(_, (count, ..))| *count)?.0;
        self.seats.remove(&place).map(|(_, link, head)| (link, head))
    }
}

impl VerifyLimiter {
    pub fn known_flaw(&self, mark: &Mark) -> Option<Flaw> {
        self.bad.get(mark).copied()
    }

    pub fn remember_bad(&mut self, mark: Mark, flaw: Flaw, refused: &mut Refusals) {
        self.counts.iter_mut().for_each(|counts| _ = counts.remove(&mark));
        if self.bad.insert(mark, flaw).is_none() {
            self.bad_in_order.push_back(mark);
        }
        if self.bad_in_order.len() > MAX_KNOWN_BAD
            && let Some(oldest) = self.bad_in_order.pop_front()
        {
            self.bad.remove(&oldest);
            refused.known_bad_evicted += 1;
        }
    }

    pub fn forget_bad(&mut self) {
        self.bad.clear();
        self.bad_in_order.clear();
    }

    /// Whether a head that has just come may be checked at once.
    pub fn is_open(&self, now: Uptime) -> bool {
        self.waiting.is_empty() && self.opens_at() <= now
    }

    pub fn charge(&mut self, now: Uptime, checks: u64) {
        if self.paid_at + CALM_US <= now {
            self.counts = Default::default();
        }
        self.paid_at = self.paid_at.max(now) + checks * CHECK_US;
    }

    pub fn enter_draw(&mut self, link: LinkId, head: &[u8], mark: Mark, rng: &mut Rng, refused: &mut Refusals) {
        if self.counts[0].len() >= MAX_COUNTED {
            self.counts.swap(0, 1);
            self.counts[0].clear();
        }
        let [counts, earlier] = &mut self.counts;
        let count = counts.entry(mark).or_insert_with(|| earlier.get(&mark).copied().unwrap_or(0));
        *count = count.saturating_add(1);
        if *count > 1 {
            self.bench.offer(*count, link, head, mark, rng);
        }
        let draw = self.waiting.entry(link).or_default();
        refused.over_check_budget += u64::from(draw.count > 0);
        if *count >= draw.count {
            (draw.ties, draw.count) = (if *count > draw.count { 1 } else { draw.ties.saturating_add(1) }, *count);
            if rng.u32(..draw.ties) == 0 {
                head.clone_into(&mut draw.head);
            }
        }
    }

    /// The bench alone never draws on the burst, which is kept for heads that are new.
    pub fn next_turn_at(&self) -> Option<Uptime> {
        let spare_at = (!self.bench.seats.is_empty()).then_some(self.paid_at);
        (!self.waiting.is_empty()).then(|| self.opens_at()).or(spare_at)
    }

    /// The next head to check and its link, if its turn has come.
    pub fn next_turn(&mut self, now: Uptime) -> Option<(LinkId, Vec<u8>)> {
        self.next_turn_at().filter(|at| *at <= now)?;
        self.turns += 1;
        if (self.waiting.is_empty() || self.turns.is_multiple_of(BENCH_TURNS))
            && let Some(turn) = self.bench.take()
        {
            return Some(turn);
        }
        let mut links = self.waiting.keys().filter(|link| **link > self.last_turn).chain(self.waiting.keys());
        self.last_turn = *links.next()?;
        self.waiting.remove(&self.last_turn).map(|draw| (self.last_turn, draw.head))
    }

    fn opens_at(&self) -> Uptime {
        self.paid_at.earlier_by(BURST_CHECKS * CHECK_US)
    }
}
