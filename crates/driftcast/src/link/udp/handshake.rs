//! How far a peer has let this end in. It has no I/O.
//!
//! This end polls, the peer challenges it, this end echoes the cookie, and the peer's next answer shows that it was let in.

use driftcast_core::Uptime;

const LONGEST_ROUND_TRIP_US: u64 = 90_000_000;
/// The first pause between echoes, which doubles while they draw only more challenges.
const ECHO_GAP_US: u64 = 100_000;

#[derive(Clone, Copy, Debug)]
pub enum Phase {
    /// The peer has neither challenged nor answered.
    Knocking,
    /// It has sent only challenges `since` then. The first cannot have taken longer than `round_trip_us`.
    Echoing { since: Uptime, round_trip_us: u64, gap_us: u64 },
    /// It has answered. It challenges again once it has forgotten this end.
    LetIn,
}

#[derive(Clone, Copy, Debug)]
pub struct Handshake {
    pub phase: Phase,
    /// No challenge is echoed before then.
    pub next_echo: Uptime,
}

impl Handshake {
    pub const NEW: Self = Self { phase: Phase::Knocking, next_echo: Uptime(0) };

    pub fn is_echoing(&self) -> bool {
        matches!(self.phase, Phase::Echoing { .. })
    }

    /// Notes a poll that a timer called for. The challenge that it draws is echoed, however many have been before.
    pub fn note_probe(&mut self, now: Uptime) {
        self.next_echo = self.next_echo.min(now);
    }

    /// Takes a challenge that has come `waited_us` after the first unanswered poll. Returns whether to echo it.
    pub fn take_challenge(&mut self, now: Uptime, waited_us: u64) -> bool {
        if now < self.next_echo {
            return false;
        }
        let (since, round_trip_us, gap_us) = match self.phase {
            Phase::Echoing { since, round_trip_us, gap_us } => (since, round_trip_us, 2 * gap_us),
            Phase::Knocking | Phase::LetIn => (now, waited_us.min(LONGEST_ROUND_TRIP_US), ECHO_GAP_US),
        };
        let gap_us = gap_us.min(LONGEST_ROUND_TRIP_US);
        (self.phase, self.next_echo) = (Phase::Echoing { since, round_trip_us, gap_us }, now + gap_us);
        true
    }

    /// Any poll since the last answer may have drawn the challenge, so this is the longest that it can have taken.
    pub fn round_trip_us(&self) -> Option<u64> {
        match self.phase {
            Phase::Echoing { round_trip_us: us @ 1.., .. } => Some(us),
            _ => None,
        }
    }
}
