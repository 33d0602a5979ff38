//! What the timers of one link draw on: its timing, its group and its random numbers.

use fastrand::Rng;

use super::radio::equals::{Equals, FEW_SOURCES};
use super::radio::governor::{Backoff, Talk};
use super::radio::group::{Group, backoff_us};
use super::radio::labels::Labels;
use super::trickle::Limits;
use super::tuning::Timing;
use crate::Uptime;

/// Backoffs double this many times.
const MOST_DOUBLINGS: u8 = 3;

pub struct Timers {
    pub timing: Timing,
    pub rng: Rng,
    group: Group,
    pub equals: Equals,
    /// Whether what the device knows and holds came by another link, so that its neighbours here may well lack it.
    pub is_source: bool,
    /// Whether a shared link has room for answers that may not be needed. See the governor.
    pub is_quiet: bool,
    /// See [`Node::run_on_battery`](crate::node::Node::run_on_battery). It is set only on a shared link.
    pub is_on_battery: bool,
    /// The limits of a timer for something that a neighbour is waiting for.
    pub pressing: Limits,
    /// The limits of a timer for something that can wait.
    pub routine: Limits,
    pub labels: Labels,
    pub backoff: Backoff,
}

impl Timers {
    pub fn new(timing: Timing, rng: Rng) -> Self {
        Self {
            timing,
            rng,
            group: Group::default(),
            equals: Equals::default(),
            is_source: true,
            is_quiet: false,
            is_on_battery: false,
            pressing: timing.pressing(0),
            routine: timing.routine(0),
            labels: Labels::default(),
            backoff: Backoff::default(),
        }
    }

    pub fn set_timing(&mut self, timing: Timing) {
        (self.timing, self.pressing, self.routine) =
            (timing, timing.pressing(self.others()), timing.routine(self.others()));
        self.backoff.others = self.others();
    }

    pub fn limits(&self, is_pressing: bool) -> Limits {
        if is_pressing { self.pressing } else { self.routine }
    }

    pub fn others(&self) -> u32 {
        self.group.others()
    }

    /// Returns whether the neighbour seems to be new.
    pub fn hear_nonce(&mut self, now: Uptime, nonce: [u8; 2]) -> bool {
        let others = self.others();
        let is_new = self.group.hear(now, self.timing.longest_deadline_us(), nonce);
        if self.others() != others {
            self.set_timing(self.timing);
        }
        is_new
    }

    pub fn hear_equal(&mut self, now: Uptime, nonce: [u8; 2]) {
        self.equals.hear(now, self.timing.longest_deadline_us(), nonce);
    }

    pub fn forget_equals(&mut self) {
        self.equals = Equals::default();
    }

    pub fn forget_group(&mut self) {
        (self.group, self.equals, self.labels) = Default::default();
        self.is_source = true;
        self.set_timing(self.timing);
    }

    /// The wait before a question that any neighbour might also ask.
    pub fn backoff_us(&mut self, rounds: u8) -> u64 {
        self.backoff_among(self.others(), rounds)
    }

    /// The wait before an answer. Only those who can give it compete, so the one holder in a crowd need not wait long.
    /// It still allows for a few that have not been heard yet.
    pub fn answer_backoff_us(&mut self, rounds: u8) -> u64 {
        let is_last = self.is_on_battery && self.others() > 1;
        self.backoff_among(self.answerers(), rounds) + if is_last { self.timing.battery_wait_us() } else { 0 }
    }

    /// [`Self::answer_backoff_us`] for an answer that may have been given in vain before.
    pub fn reply_backoff_us(&mut self, now: Uptime, rounds: u8) -> u64 {
        self.answer_backoff_us(rounds) + self.backoff.delay_us(now, Talk::Answer, &self.timing, &mut self.rng)
    }

    /// [`Self::backoff_us`] for a request.
    pub fn request_backoff_us(&mut self, now: Uptime, rounds: u8) -> u64 {
        self.backoff_us(rounds) + self.backoff.delay_us(now, Talk::Question, &self.timing, &mut self.rng)
    }

    /// Whether this device has answers that few of its neighbours have.
    pub fn is_lone_source(&self) -> bool {
        self.is_source && (self.answerers() <= FEW_SOURCES || self.equals.are_idle())
    }

    /// How many neighbours may be able to give the answers that this device can.
    fn answerers(&self) -> u32 {
        // Made-up neighbours must not make the only source think that it is one of many.
        let unheard = self.others().isqrt().isqrt().min(FEW_SOURCES);
        if self.is_source { self.equals.claimed().max(unheard) } else { self.others() }
    }

    /// Neighbours that cannot hear each other cannot count each other either, so rounds after the first add a binary
    /// exponential backoff.
    fn backoff_among(&mut self, rivals: u32, rounds: u8) -> u64 {
        let spread_us = ((1 << rounds.min(MOST_DOUBLINGS)) - 1) * self.timing.slot_us / 2;
        backoff_us(rivals, &self.timing, &mut self.rng) + self.rng.u64(..=spread_us.min(self.pressing.max_us / 4))
    }
}
