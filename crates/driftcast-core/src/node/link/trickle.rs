//! Trickle (RFC 6206), with a deadline.
//!
//! A timer is *prompted* by a reason to send, and goes off after a backoff. Hearing a neighbour say the same
//! *suppresses* it. Either ends a round, and the pause between rounds doubles until something verified resets it.
//!
//! Both prompts and suppression can be forged. So each timer has a *deadline*, which counts from when it last went off
//! or was reset. After the deadline nothing suppresses it. The deadline doubles too, so a lack of progress lowers the
//! load.

use fastrand::Rng;

use super::tuning::ROUNDS_PER_DOUBLING;
use crate::Uptime;

/// Each deadline is shortened to a drawn part of its length, which is at least this.
const LEAST_JITTER: f64 = 0.125;
/// Steps of the golden ratio spread the draws evenly.
const DRAW_STEP: f64 = 0.618_033_988_75;

/// The bounds of a [`Trickle`], in microseconds. They may change between calls, as the link and the group do.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The first and the longest pause between rounds.
    pub min_us: u64,
    pub max_us: u64,
    /// The pause stays at the first for this many rounds.
    pub quick_rounds: u8,
    /// The first and the longest deadline.
    pub deadline_us: u64,
    pub max_deadline_us: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Trickle {
    due_at: Option<Uptime>,
    paused_until: Uptime,
    rounds: u8,
    deadline_from: Uptime,
    /// How often it has gone off at its deadline since it was reset.
    forced: u8,
    /// A number from 0 to 1 that shortens the deadline. It spreads the deadlines of neighbours that one frame has
    /// reset.
    draw: f64,
}

/// `first_us` after it has doubled so many `times`, up to `most_us`.
pub fn doubled(first_us: u64, times: u8, most_us: u64) -> u64 {
    first_us.saturating_mul(1 << times.min(32)).min(most_us)
}

impl Trickle {
    pub fn new(now: Uptime, rng: &mut Rng) -> Self {
        Self { due_at: None, paused_until: now, rounds: 0, deadline_from: now, forced: 0, draw: rng.f64() }
    }

    pub fn due_at(&self) -> Option<Uptime> {
        self.due_at
    }

    pub fn is_due(&self, now: Uptime) -> bool {
        self.due_at.is_some_and(|at| at <= now)
    }

    /// How many rounds have ended since it was reset.
    pub fn rounds(&self) -> u8 {
        self.rounds
    }

    /// From then on nothing suppresses it.
    pub fn deadline(&self, limits: Limits) -> Uptime {
        self.deadline_from + self.deadline_us(limits)
    }

    pub fn deadline_us(&self, limits: Limits) -> u64 {
        let jitter = LEAST_JITTER + (1.0 - LEAST_JITTER) * self.draw;
        (doubled(limits.deadline_us, self.forced, limits.max_deadline_us) as f64 * jitter) as u64
    }

    /// Whether it has gone off at its deadline a few times since it was reset, or has been relaxed.
    pub fn is_relaxed(&self) -> bool {
        self.forced >= 3
    }

    /// Goes straight to the longest deadline.
    pub fn relax(&mut self) {
        self.forced = u8::MAX;
    }

    /// Starts afresh. Only something verified, or this device's own doing, may call for it.
    pub fn reset(&mut self, now: Uptime) {
        *self = Self { due_at: None, paused_until: now, rounds: 0, deadline_from: now, forced: 0, ..*self };
    }

    /// Ends the pause and starts the doubling again. It never puts anything off, and leaves the deadline where it is.
    pub fn hurry(&mut self, now: Uptime, backoff_us: u64) {
        (self.rounds, self.paused_until) = (0, self.paused_until.min(now));
        self.due_at = self.due_at.map(|at| at.min(now + backoff_us));
    }

    /// Sets it to go off after the pause and a backoff, unless it is set already. The backoff is told the rounds so far.
    pub fn prompt(&mut self, now: Uptime, backoff_us: impl FnOnce(u8) -> u64) {
        self.due_at.get_or_insert_with(|| now.max(self.paused_until) + backoff_us(self.rounds));
    }

    /// Puts off a timer that is set, for a reason of this device's own.
    pub fn defer(&mut self, until: Uptime) {
        self.due_at = self.due_at.map(|at| at.max(until));
    }

    /// Ends the round without sending, unless the deadline has passed. Returns whether it did.
    pub fn suppress(&mut self, now: Uptime, limits: Limits) -> bool {
        let is_suppressed = self.due_at.is_some() && now < self.deadline(limits);
        if is_suppressed {
            // Many hints within one pause are one round.
            self.rounds = self.rounds.saturating_add(u8::from(self.paused_until <= now));
            self.end_round(now, limits);
        }
        is_suppressed
    }

    /// Ends the round without sending, whatever the deadline, which stays where it is. The caller must bound how often.
    pub fn skip(&mut self, now: Uptime, limits: Limits) {
        let deadline_from = std::mem::replace(&mut self.deadline_from, now);
        self.suppress(now, limits);
        self.deadline_from = deadline_from;
    }

    /// Ends the round by sending.
    pub fn fire(&mut self, now: Uptime, limits: Limits) {
        self.forced = self.forced.saturating_add(u8::from(now >= self.deadline(limits)));
        self.draw = (self.draw + DRAW_STEP).fract();
        (self.deadline_from, self.rounds) = (now, self.rounds.saturating_add(1));
        self.end_round(now, limits);
    }

    fn end_round(&mut self, now: Uptime, limits: Limits) {
        self.due_at = None;
        self.paused_until = now
            + doubled(
                limits.min_us,
                self.rounds.saturating_sub(limits.quick_rounds) / ROUNDS_PER_DOUBLING,
                limits.max_us,
            );
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::{any, prop, prop_assert, proptest};

    use super::*;

    const LIMITS: Limits = Limits { min_us: 30, max_us: 250, quick_rounds: 1, deadline_us: 400, max_deadline_us: 3000 };
    const BACKOFF_US: u64 = 100;

    /// Runs a timer whose owner always has a reason to send, while a liar suppresses it whenever `lies` says.
    fn sends(lies: &[bool], backoffs: &[u64], seed: u64) -> Vec<u64> {
        let (mut timer, mut backoffs, mut sent) =
            (Trickle::new(Uptime(0), &mut Rng::with_seed(seed)), backoffs.iter().cycle(), vec![0]);
        for (now, lie) in (0..20_000).map(Uptime).zip(lies.iter().cycle()) {
            if *lie {
                timer.suppress(now, LIMITS);
            }
            timer.prompt(now, |_| *backoffs.next().unwrap());
            if timer.is_due(now) {
                timer.fire(now, LIMITS);
                sent.push(now.0);
            }
        }
        sent
    }

    proptest! {
        #[test]
        fn no_hint_delays_a_send_past_its_deadline_or_hurries_it_before_its_pause(
            lies in prop::collection::vec(any::<bool>(), 1..300),
            backoffs in prop::collection::vec(0..=BACKOFF_US, 1..20),
            seed: u64,
        ) {
            let sent = sends(&lies, &backoffs, seed);
            let slack_us = LIMITS.max_us + BACKOFF_US + 1;
            prop_assert!(sent[1] <= LIMITS.deadline_us + slack_us);
            prop_assert!(sent[sent.len() - 1] + LIMITS.max_deadline_us + slack_us >= 20_000);
            for (round, pair) in (0u32..).zip(sent[1..].windows(2)) {
                prop_assert!(pair[1] - pair[0] <= LIMITS.max_deadline_us + slack_us);
                prop_assert!(pair[1] - pair[0] >= doubled(LIMITS.min_us, (round / u32::from(ROUNDS_PER_DOUBLING)).min(32) as u8, LIMITS.max_us));
            }
        }
    }

    #[test]
    fn a_timer_that_is_always_suppressed_sends_ever_less_often_down_to_its_longest_deadline() {
        let sent = sends(&[true], &[BACKOFF_US], 1);
        let gaps: Vec<u64> = sent.windows(2).map(|pair| pair[1] - pair[0]).collect();
        let late_mean = gaps[4..].iter().sum::<u64>() / gaps[4..].len() as u64;
        assert!(gaps[0] < 800 && late_mean >= LIMITS.max_deadline_us / 2, "{gaps:?}");
    }
}
