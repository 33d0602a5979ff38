//! Whether a peer answers, and when to try again one that does not. It has no I/O.
//!
//! A challenge is no answer, since it shows only that the peer has not let us in.

use driftcast_core::Uptime;

use super::handshake::{Handshake, Phase};

/// The pause between probes is half of the silence so far, within these bounds.
pub const PROBE_GAP_US: (u64, u64) = (1_000_000, 50_000_000);
/// A peer is doubted after two timeouts, but no sooner than a cellular modem takes to wake its radio.
const DOUBT_US: u64 = 2_000_000;
/// A peer that is doubted for this long is silent, and is sent only probes and urgent frames.
pub const SILENT_US: u64 = 10_000_000;
/// News of the network starts the pauses afresh at most this often, since some hosts have such news all day.
const RESTART_GAP_US: u64 = 60_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Answers {
    /// The first poll since the peer last answered.
    awaited_since: Option<Uptime>,
    pub handshake: Handshake,
    polled_at: Uptime,
    /// The pauses count the silence from here, if it began earlier.
    restarted_at: Option<Uptime>,
    is_hurried: bool,
    /// From 0 to 1. It is drawn for each poll, so that trucks which lost a gateway together do not return together.
    jitter: f64,
}

impl Answers {
    /// `awaited_since` carries on the silence of another address of the same name.
    pub fn new(awaited_since: Option<Uptime>) -> Self {
        Self {
            awaited_since,
            handshake: Handshake::NEW,
            polled_at: Uptime(0),
            restarted_at: None,
            is_hurried: false,
            jitter: 0.0,
        }
    }

    pub fn awaited_since(&self) -> Option<Uptime> {
        self.awaited_since
    }

    pub fn note_poll(&mut self, now: Uptime) {
        self.awaited_since.get_or_insert(now);
        (self.polled_at, self.is_hurried, self.jitter) = (now, false, fastrand::f64());
    }

    pub fn note_answer(&mut self) {
        (self.awaited_since, self.handshake.phase) = (None, Phase::LetIn);
    }

    /// Whether the peer has only just let this end in and still answers, so that a challenge is probably forged.
    pub fn has_just_let_in(&self, now: Uptime, timeout_us: u64) -> bool {
        !self.handshake.is_echoing() && now < self.handshake.next_echo + SILENT_US && !self.is_doubted(now, timeout_us)
    }

    /// Returns whether to echo the challenge.
    pub fn note_challenge(&mut self, now: Uptime) -> bool {
        let is_first = !self.handshake.is_echoing();
        let is_echoed = self.handshake.take_challenge(now, self.awaited_since.map_or(0, |since| now.since(since)));
        if is_first && is_echoed {
            self.restarted_at = Some(now);
        }
        is_echoed
    }

    /// The network may be back, so the next probe need not wait.
    pub fn hurry(&mut self, now: Uptime) {
        self.is_hurried = true;
        if self.restarted_at.is_none_or(|at| now.since(at) >= RESTART_GAP_US) {
            self.restarted_at = Some(now);
        }
    }

    /// Time that this host spent asleep is no silence of the peer's.
    pub fn skip_sleep(&mut self, now: Uptime, slept_us: u64) {
        self.awaited_since = self.awaited_since.map(|since| now.min(since + slept_us));
        self.restarted_at = Some(now);
    }

    /// Whether an answer is so late that another address is worth trying. `timeout_us` is the flow's.
    pub fn is_doubted(&self, now: Uptime, timeout_us: u64) -> bool {
        let is_late = |since: Uptime, usual_us: u64| now.since(since) >= DOUBT_US.max(2 * usual_us);
        match self.handshake.phase {
            Phase::Echoing { since, round_trip_us, .. } if !is_late(since, round_trip_us) => false,
            _ => self.awaited_since.is_some_and(|since| is_late(since, timeout_us)),
        }
    }

    pub fn is_silent(&self, now: Uptime, timeout_us: u64) -> bool {
        self.is_doubted(now, timeout_us) && self.awaited_since.is_some_and(|since| now.since(since) >= SILENT_US)
    }

    /// When to poll again, if polls have been unanswered `since` then. A budget may ask for a pause of `least_us`,
    /// which the first tries after news of the network need not keep.
    pub fn retry_at(&self, since: Uptime, timeout_us: u64, least_us: u64) -> Uptime {
        let silent_us = self.polled_at.since(self.restarted_at.map_or(since, |at| at.max(since)));
        let is_quick = self.is_hurried || self.restarted_at.is_some_and(|at| self.polled_at.since(at) < SILENT_US);
        let gap_us = probe_gap_us(if self.is_hurried { 0 } else { silent_us.max(timeout_us * 5 / 2) }, self.jitter);
        self.polled_at + if is_quick { gap_us } else { gap_us.max(least_us) }
    }
}

/// The pause after so long a silence. `jitter` is from 0 to 1, and takes up to a fifth off.
pub fn probe_gap_us(silent_us: u64, jitter: f64) -> u64 {
    let most_us = (silent_us / 2).clamp(PROBE_GAP_US.0, PROBE_GAP_US.1);
    most_us - (jitter * most_us as f64 / 5.0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const TIMEOUT_US: u64 = 200_000;

    /// The seconds at which a peer that never answers is polled. The network has news every `news_s`.
    fn probes(seconds: u64, news_s: Option<u64>) -> Vec<f64> {
        let (mut answers, mut times) = (Answers::new(None), vec![0.0]);
        answers.note_poll(Uptime(0));
        for now in (1..=seconds * 100).map(|tick| Uptime(tick * 10_000)) {
            if news_s.is_some_and(|news_s| now.0 % (news_s * SECOND) == 0) {
                answers.hurry(now);
            }
            if answers.retry_at(Uptime(0), TIMEOUT_US, 0) <= now {
                answers.note_poll(now);
                times.push(now.0 as f64 / 1e6);
            }
        }
        times
    }

    #[test]
    fn probes_slow_to_one_in_fifty_seconds_and_no_two_trucks_keep_step() {
        let times = probes(3_600, None);
        assert!(times[1] <= 1.01 && (80..=105).contains(&times.len()), "{times:?}");
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] <= 50.01), "{times:?}");
        assert_ne!(times, probes(3_600, None));
    }

    #[test]
    fn news_of_the_network_brings_a_probe_at_once_and_more_soon_after() {
        let after: Vec<_> = probes(1_010, Some(1_000)).into_iter().filter(|at| *at >= 1_000.0).collect();
        assert!(after[0] <= 1_001.0 && after.len() >= 5, "{after:?}");
        assert!(probes(3_600, Some(10)).len() < 1_000, "endless news costs little more than a probe each");
    }

    #[test]
    fn challenges_end_no_silence_and_draw_ever_fewer_echoes() {
        let mut answers = Answers::new(None);
        answers.note_poll(Uptime(0));
        let echoes = (1..=600).filter(|tick| answers.note_challenge(Uptime(tick * 100_000))).count();
        assert!(echoes <= 10, "{echoes}");
        assert!(answers.is_silent(Uptime(60 * SECOND), TIMEOUT_US));
        answers.note_answer();
        assert!(!answers.is_doubted(Uptime(60 * SECOND), TIMEOUT_US));
    }

    #[test]
    fn a_handshake_on_a_long_path_is_given_its_time() {
        let mut answers = Answers::new(None);
        answers.note_poll(Uptime(0));
        assert!(answers.note_challenge(Uptime(30 * SECOND)));
        assert!(!answers.is_doubted(Uptime(89 * SECOND), SECOND) && answers.is_doubted(Uptime(90 * SECOND), SECOND));
    }
}
