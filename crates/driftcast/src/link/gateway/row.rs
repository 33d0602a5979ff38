//! All that a gateway keeps of one guest. It has no identity and no history.

use driftcast_core::Uptime;
use driftcast_core::node::{SUBSCRIPTION_US, Traffic};
use serde::{Deserialize, Serialize};

use super::places::Key;
use crate::link::cohorts::Cohort;
use crate::link::control::{self, Terms};

/// A metered guest that has left this much unanswered is *silent*. It may pay for what goes to a port that it has left.
pub const SILENT_BYTES: u16 = 3_000;
/// It is then called as promptly as any other for this many bytes more.
const PROMPT_CALL_BYTES: u16 = 1_000;
const MINUTE_US: u64 = 60_000_000;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Habits {
    /// The longest time until its next keepalive, or 0 if it has announced none.
    pub pause_s: u16,
    /// The largest frame that it wants, or that has been found to arrive.
    pub mtu: u16,
    /// Whether it sends keepalives. An earlier release does not, and takes a push's frames only without their header.
    pub acknowledges: bool,
    /// Whether it wants heartbeats only when it asks.
    pub is_quiet: bool,
    pub is_metered: bool,
    /// Whether its budget admits only what is urgent.
    pub holds_back: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub key: Key,
    pub habits: Habits,
    pub seat: Seat,
    pub cohort: Cohort,
    pub subscriber: Option<Subscriber>,
    heard_s: u32,
    /// The count that answers its polls.
    pub received_bytes: u32,
    /// In milliseconds, or 0 if it is unknown.
    round_trip_ms: u16,
    /// What pushes have cost a metered guest since it was last heard.
    unanswered_bytes: u16,
    /// One bit for each push in progress, which is set once that need not be sent again.
    pub done: u16,
    /// The serial of the last heartbeats that it was sent.
    pub heartbeats: u16,
    /// How much of the stocks it has been given since the last push, in leaves.
    pub served: u8,
    /// How often since the last push it has seemed to need a link.
    pub misses: u8,
    /// Whether its last frame was a keepalive.
    pub has_just_kept_alive: bool,
    /// Whether its last link found that large frames vanish, which the next need not find again.
    pub is_narrowed: bool,
    pub is_saved: bool,
}

impl Default for Habits {
    fn default() -> Self {
        Self { pause_s: 0, mtu: u16::MAX, acknowledges: false, is_quiet: false, is_metered: false, holds_back: false }
    }
}

impl Habits {
    pub fn hear(&mut self, terms: Terms) {
        (self.pause_s, self.acknowledges, self.is_quiet) = ((terms.pause_us / 1_000_000) as u16, true, terms.is_quiet);
        self.is_metered = terms.is_metered;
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
            subscriber: None,
            heard_s: seconds(now),
            received_bytes: 0,
            round_trip_ms: 0,
            unanswered_bytes: 0,
            done: 0,
            heartbeats: 0,
            served: 0,
            misses: 0,
            has_just_kept_alive: false,
            is_narrowed: false,
            is_saved: false,
        }
    }

    /// Returns how many there had been.
    pub fn count_miss(&mut self) -> u8 {
        let before = self.misses;
        self.misses = before.saturating_add(1);
        before
    }

    pub fn note_heard(&mut self, now: Uptime) {
        (self.heard_s, self.unanswered_bytes) = (seconds(now), 0);
        // A row that is not heard lapses long before the minutes wrap.
        self.subscriber.take_if(|it| u64::from(minute(now).wrapping_sub(it.minute)) * MINUTE_US > SUBSCRIPTION_US);
    }

    /// Begins or renews its subscription.
    pub fn subscribe(&mut self, now: Uptime, lacks_edition: bool) {
        let is_owed = lacks_edition || self.subscriber.is_some_and(|it| it.is_owed);
        self.subscriber = Some(Subscriber { minute: minute(now), is_owed });
    }

    pub fn count_unanswered(&mut self, wire_bytes: usize) {
        if self.habits.is_metered {
            self.unanswered_bytes = (usize::from(self.unanswered_bytes) + wire_bytes).try_into().unwrap_or(u16::MAX);
        }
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

    pub fn has_lapsed(&self, now: Uptime) -> bool {
        u64::from(seconds(now).saturating_sub(self.heard_s)) * 1_000_000 > control::lease_us(self.habits.pause_us())
    }

    pub fn round_trip_us(&self) -> Option<u64> {
        (self.round_trip_ms > 0).then_some(u64::from(self.round_trip_ms) * 1_000)
    }

    pub fn note_round_trip(&mut self, round_trip_us: u64) {
        self.round_trip_ms = u16::try_from(round_trip_us / 1_000).unwrap_or(u16::MAX).max(1);
    }
}

fn seconds(now: Uptime) -> u32 {
    (now.0 / 1_000_000) as u32
}

fn minute(now: Uptime) -> u8 {
    (now.0 / MINUTE_US) as u8
}
