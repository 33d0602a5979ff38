//! All that a gateway keeps of one guest. It has no identity and no history.

use driftcast_core::node::{SUBSCRIPTION_US, Traffic};
use driftcast_core::wire::PeerState;
use driftcast_core::{MIN_MTU, Uptime};

use super::places::Key;
use super::progress::Progress;
use crate::link::cohorts::Cohort;
use crate::link::control::{self, Terms};
use crate::link::seal::Seal;

/// A metered guest that has left this much unanswered is *silent*. It may pay for what goes to a port that it has left.
pub const SILENT_BYTES: u16 = 3_000;
/// It is then called as promptly as any other for this many bytes more.
const PROMPT_CALL_BYTES: u16 = 1_000;
/// Any other guest is silent after this many times as much. Each release would send it all that it has missed again.
const UNMETERED_TIMES: usize = 8;
const MINUTE_US: u64 = 60_000_000;
/// The row of a guest whose keepalive is overdue is saved again after each silence of this length.
const SILENCE_STEP_US: u64 = 32_000_000;
/// A guest that has not stated its limits is called with the answers to this many polls, since a call may be lost.
const FIRST_CALLS: u8 = 3;

/// Whether a guest also has a link in the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seat {
    Idle,
    /// It needs one for this, and the pool has had no room.
    Waiting(Traffic),
    Linked,
}

/// A guest's subscription to a fountain's editions.
#[derive(Clone, Copy, Debug)]
pub struct Subscriber {
    /// The minute of its last renewal, which wraps.
    minute: u8,
    /// Whether it has yet to be sent the newest edition.
    pub is_owed: bool,
}

/// What a guest has shown of its path and its options. A restart keeps only these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Habits {
    /// The longest time until its next keepalive, or 0 if it has announced none.
    pub pause_s: u16,
    /// The largest frame that it wants, or that has been found to arrive.
    pub mtu: u16,
    /// Whether it wants heartbeats only when it asks.
    pub is_quiet: bool,
    /// Whether it pays for its bytes, or has yet to say.
    pub is_metered: bool,
    /// Whether its budget admits only what is urgent.
    pub holds_back: bool,
    pub seal: Seal,
    /// The leading zeros of its rate in bits a second, or 0 if it has stated none.
    pub slowness: u8,
    /// For how many steps it has been silent, or 0 until its keepalive is overdue.
    pub silent_steps: u8,
    /// How often it has been called to state its limits.
    pub calls: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub key: Key,
    pub habits: Habits,
    pub seat: Seat,
    pub cohort: Cohort,
    pub picks: Cohort,
    pub subscriber: Option<Subscriber>,
    /// It is negative if that was before the uptime began.
    heard_s: i32,
    /// The count that answers its polls.
    pub received_bytes: u32,
    /// In milliseconds, or 0 if it is unknown.
    round_trip_ms: u16,
    /// What pushes have cost since it was last heard, as a metered guest counts.
    unanswered_bytes: u16,
    pub progress: Progress,
    /// The serial of the last heartbeats that it was sent.
    pub heartbeats: u16,
    /// Whether its last link found that large frames vanish, which the next need not find again.
    pub is_narrowed: bool,
    pub is_saved: bool,
}

impl Default for Habits {
    fn default() -> Self {
        Self {
            pause_s: 0,
            mtu: u16::MAX,
            is_quiet: false,
            is_metered: true,
            holds_back: false,
            seal: Seal::None,
            slowness: 0,
            silent_steps: 0,
            calls: 0,
        }
    }
}

impl Habits {
    pub fn hear(&mut self, terms: Terms) {
        self.pause_s = (terms.pause_us / 1_000_000) as u16;
        (self.is_quiet, self.is_metered) = (terms.is_quiet, terms.is_metered);
    }

    /// Takes the frame size and the rate from a report. Only a greeting raises the size, which a link may have lowered.
    pub fn hear_limits(&mut self, state: &PeerState) {
        let mtu = u16::try_from(state.mtu).unwrap_or(u16::MAX).max(MIN_MTU as u16);
        self.mtu = if state.echo.is_none() { mtu } else { mtu.min(self.mtu) };
        self.slowness = slowness(state.rate_bps);
    }

    /// See [`control::Control::UsualEcho`]. What a report has stated stays.
    pub fn assume_usual_limits(&mut self) {
        if self.slowness == 0 {
            (self.mtu, self.slowness) = (self.mtu.min(control::USUAL_MTU as u16), slowness(control::USUAL_RATE_BPS));
        }
    }

    /// Whether to call it now, to learn its limits.
    pub fn take_call(&mut self) -> bool {
        let is_due = self.slowness == 0 && self.calls < FIRST_CALLS;
        self.calls += u8::from(is_due);
        is_due
    }

    /// Its rate, rounded down to a power of two.
    pub fn rate_bps(&self) -> u64 {
        (1u64 << 63).unbounded_shr(self.slowness.into())
    }

    /// Returns whether that has changed anything.
    pub fn note_silence(&mut self, silent_us: u64) -> bool {
        let is_overdue = silent_us > self.pause_us().max(control::USUAL_PAUSE_US) + SILENCE_STEP_US;
        let steps = if is_overdue { (silent_us / SILENCE_STEP_US).try_into().unwrap_or(u8::MAX) } else { 0 };
        let before = self.silent_steps;
        self.silent_steps = steps.max(before);
        steps > before
    }

    pub fn pause_us(&self) -> u64 {
        u64::from(self.pause_s) * 1_000_000
    }
}

impl Row {
    pub fn new(key: Key, habits: Habits, now: Uptime) -> Self {
        Self {
            key,
            habits,
            seat: Seat::Idle,
            cohort: Cohort::default(),
            picks: Cohort::default(),
            subscriber: None,
            heard_s: seconds(now) - i32::from(habits.silent_steps) * (SILENCE_STEP_US / 1_000_000) as i32,
            received_bytes: 0,
            round_trip_ms: 0,
            unanswered_bytes: 0,
            progress: Progress::default(),
            heartbeats: 0,
            is_narrowed: false,
            is_saved: false,
        }
    }

    pub fn note_heard(&mut self, now: Uptime) {
        (self.heard_s, self.unanswered_bytes, self.habits.silent_steps) = (seconds(now), 0, 0);
        // A row that is not heard lapses long before the minutes wrap.
        self.subscriber.take_if(|it| u64::from(minute(now).wrapping_sub(it.minute)) * MINUTE_US > SUBSCRIPTION_US);
    }

    /// Begins or renews its subscription.
    pub fn subscribe(&mut self, now: Uptime, lacks_edition: bool) {
        let is_owed = lacks_edition || self.subscriber.is_some_and(|it| it.is_owed);
        self.subscriber = Some(Subscriber { minute: minute(now), is_owed });
    }

    pub fn count_unanswered(&mut self, wire_bytes: usize) {
        let bytes = if self.habits.is_metered { wire_bytes } else { wire_bytes / UNMETERED_TIMES };
        self.unanswered_bytes = (usize::from(self.unanswered_bytes) + bytes).try_into().unwrap_or(u16::MAX);
    }

    /// Whether the desks send it heartbeats. A guest that has not sealed may be too old, or forged.
    pub fn is_served_unasked(&self) -> bool {
        self.seat != Seat::Linked && self.habits.seal.is_agreed()
    }

    /// Whether it is sent only calls, and is given no link, until it is heard again.
    pub fn is_silent(&self) -> bool {
        self.unanswered_bytes >= SILENT_BYTES
    }

    pub fn has_had_prompt_calls(&self) -> bool {
        self.unanswered_bytes >= SILENT_BYTES + PROMPT_CALL_BYTES
    }

    pub fn was_heard_this_second(&self, now: Uptime) -> bool {
        self.heard_s == seconds(now)
    }

    pub fn silent_us(&self, now: Uptime) -> u64 {
        u64::try_from(seconds(now) - self.heard_s).unwrap_or(0) * 1_000_000
    }

    pub fn has_lapsed(&self, now: Uptime) -> bool {
        self.silent_us(now) > control::lease_us(self.habits.pause_us())
    }

    pub fn round_trip_us(&self) -> Option<u64> {
        (self.round_trip_ms > 0).then_some(u64::from(self.round_trip_ms) * 1_000)
    }

    pub fn note_round_trip(&mut self, round_trip_us: u64) {
        self.round_trip_ms = u16::try_from(round_trip_us / 1_000).unwrap_or(u16::MAX).max(1);
    }
}

fn slowness(rate_bps: u64) -> u8 {
    rate_bps.leading_zeros().max(1) as u8
}

fn seconds(now: Uptime) -> i32 {
    (now.0 / 1_000_000) as i32
}

fn minute(now: Uptime) -> u8 {
    (now.0 / MINUTE_US) as u8
}
