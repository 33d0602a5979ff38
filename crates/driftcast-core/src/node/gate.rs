//! Rations signature checks, so that a stock of properly stamped forgeries costs a bounded share of the CPU.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use rustc_hash::FxHashSet;

use super::{LinkId, Refusals};
use crate::Uptime;

/// 250 checks a second: about 1% of a server's core.
const CHECK_US: u64 = 4000;
const BURST_CHECKS: u64 = 32;
const MAX_KNOWN_BAD: usize = 1024;

/// The unpredictable end of a head's stamp.
pub type Mark = [u8; 8];

#[derive(Default)]
pub struct Gate {
    /// When the checks made so far will have been paid for.
    paid_at: Uptime,
    /// For each link, one head drawn evenly from those that came since its last turn, and how many came.
    /// A flood on one link therefore cannot crowd out another.
    waiting: BTreeMap<LinkId, (Vec<u8>, u32)>,
    last_turn: LinkId,
    bad: FxHashSet<Mark>,
    bad_in_order: VecDeque<Mark>,
}

impl Gate {
    pub fn is_known_bad(&self, mark: &Mark) -> bool {
        self.bad.contains(mark)
    }

    pub fn remember_bad(&mut self, mark: Mark, refused: &mut Refusals) {
        if self.bad.insert(mark) {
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
        self.paid_at = self.paid_at.max(now) + checks * CHECK_US;
    }

    pub fn enter_draw(&mut self, link: LinkId, head: &[u8], rng: &mut Rng, refused: &mut Refusals) {
        let (drawn, count) = self.waiting.entry(link).or_default();
        refused.over_check_budget += u64::from(*count > 0);
        *count = count.saturating_add(1);
        if rng.u32(..*count) == 0 {
            head.clone_into(drawn);
        }
    }

    pub fn next_turn_at(&self) -> Option<Uptime> {
        (!self.waiting.is_empty()).then(|| self.opens_at())
    }

    /// The next head to check, if its turn has come.
    pub fn next_turn(&mut self, now: Uptime) -> Option<Vec<u8>> {
        self.next_turn_at().filter(|at| *at <= now)?;
        let mut links = self.waiting.keys().filter(|link| **link > self.last_turn).chain(self.waiting.keys());
        self.last_turn = *links.next()?;
        self.waiting.remove(&self.last_turn).map(|(head, _)| head)
    }

    fn opens_at(&self) -> Uptime {
        Uptime(self.paid_at.0.saturating_sub(BURST_CHECKS * CHECK_US))
    }
}
