//! Tells ages honestly with a wall clock that may be wrong or may step.
//!
//! An age may be overstated or unknown, never understated. So every step back is remembered, across restarts
//! too, and added to the clock until it steps forward again or the system vouches for it.

use serde::{Deserialize, Serialize};

use crate::{Now, Timestamp, Uptime};

/// Smaller differences between the two clocks are jitter.
const STEP_MS: i64 = 1000;
/// How far the clock may lag a signed time before it counts as wrong.
const SKEW_MS: i64 = 60_000;
/// A correction this large means that the clock was set wildly wrong, before or after, and nobody knows which.
const WILD_MS: i64 = 86_400_000;
/// A doubt that no margin covers.
const BOUNDLESS_MS: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedClock {
    behind_ms: i64,
    reached_ms: i64,
    /// Stored apart, and only if it is not zero, because the first release had no such field.
    #[serde(skip)]
    pub doubt_ms: u32,
}

impl SavedClock {
    /// Whether sums with these numbers are safe from overflow.
    pub fn is_sane(&self) -> bool {
        (0..1 << 60).contains(&self.behind_ms) && (0..1 << 60).contains(&self.reached_ms)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Uptime,
    /// The wall clock less the uptime, when last looked at.
    seen_offset_ms: i64,
    /// The most that the corrected clock has been ahead of the uptime, so that ages never shrink.
    offset_ms: i64,
    behind_ms: i64,
    /// What `behind_ms` would be without the wild steps, as far as this run knows.
    mildly_behind_ms: i64,
    /// How slow the clock may be, since only a heartbeat vouches for it. It is added to ages and to nothing else.
    doubt_ms: u32,
    /// Set if the clock went back while the node was not running: the time that it had reached before.
    lost_ms: Option<i64>,
}

fn millis(uptime: Uptime) -> i64 {
    (uptime.0 / 1000) as i64
}

impl Clock {
    pub fn new(saved: SavedClock, now: Now) -> Self {
        // It was set right, or else the device was off for longer than the step.
        let has_caught_up = saved.behind_ms > WILD_MS && now.wall_ms >= saved.reached_ms;
        let behind_ms = if now.wall_trusted || has_caught_up { 0 } else { saved.behind_ms };
        let went_back = !now.wall_trusted && now.wall_ms + behind_ms + STEP_MS < saved.reached_ms;
        let seen_offset_ms = now.wall_ms - millis(now.uptime);
        let (offset_ms, lost_ms) = (seen_offset_ms + behind_ms, went_back.then_some(saved.reached_ms));
        let mildly_behind_ms = if behind_ms > WILD_MS { 0 } else { behind_ms };
        let doubt_ms = if has_caught_up { BOUNDLESS_MS } else { saved.doubt_ms };
        let doubt_ms = if now.wall_trusted { 0 } else { doubt_ms };
        Self { started: now.uptime, seen_offset_ms, offset_ms, behind_ms, mildly_behind_ms, doubt_ms, lost_ms }
    }

    /// Returns whether anything changed that is worth saving.
    pub fn observe(&mut self, now: Now) -> bool {
        let offset_ms = now.wall_ms - millis(now.uptime);
        let step_ms = offset_ms - self.seen_offset_ms;
        let corrected = now.wall_trusted && (self.behind_ms > 0 || self.doubt_ms > 0 || self.lost_ms.is_some());
        if step_ms.abs() < STEP_MS && !corrected {
            return false;
        }
        if now.wall_trusted && (self.behind_ms - step_ms).max(self.behind_ms) > WILD_MS {
            *self = Self { started: self.started, ..Self::new(SavedClock::default(), now) };
        }
        self.seen_offset_ms = offset_ms;
        let after = |behind_ms: i64, step_ms: i64| if now.wall_trusted { 0 } else { (behind_ms - step_ms).max(0) };
        self.behind_ms = after(self.behind_ms, step_ms);
        self.mildly_behind_ms = after(self.mildly_behind_ms, if step_ms.abs() < WILD_MS { step_ms } else { 0 });
        self.doubt_ms = if now.wall_trusted { 0 } else { self.doubt_ms };
        self.offset_ms = self.offset_ms.max(offset_ms + self.behind_ms);
        self.lost_ms.take_if(|reached_ms| now.wall_trusted || (step_ms > 0 && now.wall_ms >= *reached_ms));
        true
    }

    /// A new heartbeat that agrees with the wall clock settles which side of a wild step was right.
    /// Returns whether anything changed.
    pub fn hear(&mut self, now: Now, signed: Timestamp) -> bool {
        let wild = self.behind_ms > WILD_MS || self.lost_ms.is_some_and(|reached| reached - now.wall_ms > WILD_MS);
        let agrees = (0..SKEW_MS).contains(&(now.wall_ms - signed.unix_ms()));
        let (settled, bounded) = (agrees && wild, agrees && self.doubt_ms == BOUNDLESS_MS);
        if bounded {
            self.doubt_ms = SKEW_MS as u32;
        }
        if settled {
            // A clock that is a little slow agrees with a heartbeat that is a little late.
            let doubt_ms = (i64::from(self.doubt_ms) + self.mildly_behind_ms).clamp(SKEW_MS, WILD_MS) as u32;
            *self = Self { started: self.started, ..Self::new(SavedClock { doubt_ms, ..SavedClock::default() }, now) };
        }
        settled || bounded
    }

    pub fn saved(&self, now: Uptime) -> SavedClock {
        let corrected_ms = self.seen_offset_ms + self.behind_ms + millis(now);
        let reached_ms = self.lost_ms.unwrap_or(0).max(corrected_ms);
        SavedClock { behind_ms: self.behind_ms, reached_ms, doubt_ms: self.doubt_ms }
    }

    /// The latest that it may be, which ages count up to. `signed` is the latest time that the issuer signed.
    pub fn latest_ms(&self, now: Uptime, signed: Timestamp) -> Option<i64> {
        let time_ms = self.time_ms(now, signed).filter(|_| self.doubt_ms != BOUNDLESS_MS)?;
        Some((time_ms + i64::from(self.doubt_ms)).max(signed.unix_ms()))
    }

    /// The time, or `None` if the clock is known to be wrong.
    fn time_ms(&self, now: Uptime, signed: Timestamp) -> Option<i64> {
        let time_ms = self.offset_ms + millis(now);
        (self.lost_ms.is_none() && self.behind_ms <= WILD_MS && time_ms + SKEW_MS >= signed.unix_ms())
            .then_some(time_ms)
    }

    /// When the node started, if the clock is not behind any signed time by more than jitter.
    pub fn started_ms(&self, now: Uptime, signed: Timestamp) -> Option<i64> {
        let believable = self.time_ms(now, signed)? + STEP_MS >= signed.unix_ms();
        believable.then_some(self.offset_ms + millis(self.started))
    }
}
