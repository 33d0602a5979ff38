//! How far one guest has come, and when it is next due a push. It has no I/O and no clock.
//!
//! A guest has one push in flight at most. Each is made afresh from what the guest has shown, so a newer one replaces
//! the older ones and has their steps. See `journal/pushes-from-a-chronicle.md`.

use driftcast_core::Uptime;
use driftcast_core::node::{Chronicle, Reached, Traffic};

/// The seconds between the tries of a push. The late ones reach a guest that was in a tunnel, and end within its lease.
const GAPS_S: [u8; 11] = [1, 1, 2, 4, 8, 16, 32, 60, 60, 60, 60];
/// A routine push is tried only this often, and is then left to the guest's next keepalive.
const ROUTINE_TRIES: u8 = 5;
/// Later tries only call, since a guest that is still silent has probably gone, or has a path that drops large frames.
const FULL_TRIES: u8 = 3;
/// The gaps after so many tries are 16 s or longer.
const PROMPT_TRIES: u8 = 6;
/// A guest of a crowded gateway is pushed to no more often than this, so that a burst of releases goes in a few pushes.
const CROWDED_GAP_US: u64 = 1_000_000;
/// A crowd that is ahead has been to another gateway. This one waits so long for the same news before it calls them all.
const DOUBT_GAP_US: u64 = 4_000_000;
/// Each gap is rounded up to one part in this many of itself, so that many guests fall due together.
const GAP_PARTS: u64 = 16;
const TICK_US: u64 = 32_000;

/// What a guest is owed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Debt {
    /// The most pressing of the statements that it lacks, and the serial of the newest such.
    News(Traffic, u32),
    /// A call, since its digest names no state that is known.
    Call,
}

/// What sets the gaps between one guest's pushes.
#[derive(Clone, Copy)]
pub struct Pace {
    pub is_crowded: bool,
    pub round_trip_us: u64,
    /// Whether it has left so much unanswered that it gets only the late tries.
    pub is_spared: bool,
}

/// What has become of the last push.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Last {
    #[default]
    Nothing,
    RoutineSent,
    UrgentSent,
    RoutineAnswered,
    UrgentAnswered,
}

/// The default is that of a guest which has reached the state with the serial 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The low bits of the serials of what it has [`Reached`].
    all: u16,
    urgent: u16,
    /// The low bits of the serial of the news that `tries` counts for.
    offered: u8,
    tries: u8,
    last: Last,
    /// When the last push went. It wraps, which at worst delays a push by one gap.
    sent_tick: u16,
    is_doubted: bool,
    /// How often in a row an exchange has failed to bring it level.
    pub misses: u8,
    /// How much of the stocks it has been given since the last push, in leaves.
    pub served: u8,
}

impl Debt {
    pub fn traffic(self) -> Traffic {
        if let Self::News(traffic, _) = self { traffic } else { Traffic::Ordinary }
    }
}

impl Progress {
    /// Call it at least once for each new state, so that the low bits of a serial never wrap.
    pub fn reached(&mut self, newest: u32) -> Reached {
        let widen = |low: &mut u16| {
            let serial = widened(*low, newest);
            // Another desk may already have a later bulletin.
            *low = if serial < newest { serial as u16 } else { *low };
            serial
        };
        Reached { all: widen(&mut self.all), urgent: widen(&mut self.urgent) }
    }

    /// Whether it has all of the newest state, and needs no call.
    pub fn is_level(&self, newest: u32) -> bool {
        self.all == newest as u16 && !self.is_doubted
    }

    /// It has shown that it is in this state.
    pub fn place(&mut self, serial: u16) {
        (self.all, self.urgent, self.is_doubted) = (serial, serial, false);
    }

    /// It has been given what is urgent of this state.
    pub fn place_urgent(&mut self, serial: u16) {
        self.urgent = serial;
    }

    pub fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    /// Returns whether it was.
    pub fn set_doubted(&mut self, is_doubted: bool) -> bool {
        std::mem::replace(&mut self.is_doubted, is_doubted)
    }

    /// When the next try is due. `None` if there have been enough.
    pub fn due_at(&mut self, now: Uptime, debt: Debt, pace: Pace) -> Option<Uptime> {
        self.hear_of(debt);
        if pace.is_spared {
            self.tries = self.tries.max(PROMPT_TRIES);
        }
        let most_tries = if debt.traffic() == Traffic::Urgent { GAPS_S.len() as u8 + 1 } else { ROUTINE_TRIES };
        if self.tries >= most_tries {
            return None;
        }
        let gap_us = match (self.last, self.tries.checked_sub(1)) {
            (Last::Nothing, _) => 0,
            (_, Some(tried)) => seconds_us(GAPS_S[usize::from(tried)]).max(answer_us(pace.round_trip_us)),
            (Last::RoutineSent | Last::RoutineAnswered, None) if debt.traffic() == Traffic::Urgent => 0,
            (Last::RoutineSent | Last::UrgentSent, None) => seconds_us(GAPS_S[0]),
            _ if !pace.is_crowded => 0,
            _ if debt == Debt::Call => DOUBT_GAP_US,
            _ => CROWDED_GAP_US,
        };
        Some(match gap_us {
            0 => now,
            _ => Uptime((self.sent_at(now).0 + gap_us).next_multiple_of(gap_us / GAP_PARTS)),
        })
    }

    /// Whether the next try has the push's frames. If not, it is a call. That comes sooner for a guest which has been
    /// heard and still lacks them.
    pub fn is_full(&self) -> bool {
        self.tries < FULL_TRIES.saturating_sub(self.misses).max(1)
    }

    /// Whether the last push may still be on its way, or its answer, and the guest lacks nothing more pressing.
    pub fn is_in_flight(&self, now: Uptime, traffic: Traffic, round_trip_us: u64) -> bool {
        let is_awaited = self.last == Last::UrgentSent || (self.last == Last::RoutineSent && traffic < Traffic::Urgent);
        is_awaited && now.since(self.sent_at(now)) < answer_us(round_trip_us)
    }

    /// The time since the last push, if there has been one.
    pub fn pushed_us(&self, now: Uptime) -> Option<u64> {
        (self.last != Last::Nothing).then(|| now.since(self.sent_at(now)))
    }

    pub fn note_sent(&mut self, now: Uptime, traffic: Traffic) {
        self.last = if traffic == Traffic::Urgent { Last::UrgentSent } else { Last::RoutineSent };
        (self.sent_tick, self.tries, self.served) = (tick(now) as u16, self.tries.saturating_add(1), 0);
    }

    /// The guest has spoken since the last push should have come, so the tries start afresh. Returns whether that push
    /// was unanswered until now.
    pub fn note_answered(&mut self) -> bool {
        let before = self.last;
        self.last = match before {
            Last::RoutineSent => Last::RoutineAnswered,
            Last::UrgentSent => Last::UrgentAnswered,
            same => same,
        };
        self.tries = 0;
        self.last != before
    }

    /// Lets the next push go at once.
    pub fn hurry(&mut self) {
        (self.last, self.tries) = (Last::Nothing, 0);
    }

    /// Whether this debt has been pushed already.
    pub fn has_tried(&self, debt: Debt) -> bool {
        matches!(debt, Debt::News(_, serial) if serial as u8 == self.offered) && self.tries > 0
    }

    pub fn count_miss(&mut self) {
        self.misses = self.misses.saturating_add(1);
    }

    fn hear_of(&mut self, debt: Debt) {
        if let Debt::News(_, serial) = debt
            && std::mem::replace(&mut self.offered, serial as u8) != serial as u8
        {
            self.tries = 0;
        }
    }

    fn sent_at(&self, now: Uptime) -> Uptime {
        let age_ticks = (tick(now) as u16).wrapping_sub(self.sent_tick);
        // Another desk's clock may have been read a moment later.
        let age_ticks = if age_ticks == u16::MAX { 0 } else { age_ticks };
        Uptime(tick(now).saturating_sub(age_ticks.into()) * TICK_US)
    }
}

/// The serial that has these low bits, within the states that are remembered.
pub fn widened(low: u16, newest: u32) -> u32 {
    let age = (newest as u16).wrapping_sub(low).cast_signed().max(0) as u32;
    newest.saturating_sub(age.min(Chronicle::STATES))
}

/// How long an answer may take. It is at least the first gap, in which a cellular radio can wake.
fn answer_us(round_trip_us: u64) -> u64 {
    seconds_us(GAPS_S[0]).max(round_trip_us * 3 / 2)
}

fn seconds_us(seconds: u8) -> u64 {
    u64::from(seconds) * 1_000_000
}

fn tick(now: Uptime) -> u64 {
    now.0.div_ceil(TICK_US)
}
