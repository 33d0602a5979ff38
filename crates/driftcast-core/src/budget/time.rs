//! How much time has passed for a budget.
//!
//! Uptime tells that while the driver runs. Only the wall clock knows how long the machine was off, and it may be set long
//! after the start, so its forward steps count too: until it is trusted, and for two days in all. After a restart within
//! one boot, they count only as far as a time service or a signed date bears them out.

use super::{Saved, Start};
use crate::{Now, Uptime};

/// A wall clock that reads earlier than 2024 has never been set.
pub const EARLIEST_WALL_MS: i64 = 1_704_067_200_000;
/// The most time that steps of the wall clock are credited with, from one start to the next.
const MOST_STOPPED_MS: i64 = 2 * 86_400_000;

#[derive(Clone, Debug)]
pub struct Clocks {
    pub counted_to: Uptime,
    /// The wall-clock time that matches `counted_to`, if the clock has ever been set.
    pub wall_ms: Option<i64>,
    /// See [`Saved::behind_ms`].
    pub behind_ms: Option<i64>,
    pub boot_id: Option<u64>,
    /// How much of the time that the driver was stopped may still be credited, once the wall clock reveals it.
    stop_credit_ms: i64,
    /// Whether the machine ran all through the stop, and has a date. The wall clock's steps then need a witness.
    is_stop_timed: bool,
    /// How far such steps have moved `wall_ms` without one.
    pub unproven_ms: i64,
}

impl Clocks {
    /// Also returns the time stopped, as far as the uptime tells it.
    pub fn resume(saved: &Saved, Start { now, boot_id, .. }: Start) -> (Self, i64) {
        let is_same_boot = boot_id.is_some() && boot_id == saved.boot_id;
        let then_ms = saved.uptime_ms.filter(|_| is_same_boot);
        let stopped_ms = then_ms.map_or(0, |then_ms| (now.uptime.0 / 1_000).saturating_sub(then_ms) as i64);
        let [wall_ms, behind_ms] = [saved.wall_ms, saved.behind_ms].map(|ms| Some(ms?.saturating_add(stopped_ms)));
        let (stop_credit_ms, is_stop_timed) = (MOST_STOPPED_MS, is_same_boot && now.wall_ms >= EARLIEST_WALL_MS);
        let counted_to = now.uptime;
        (Self { counted_to, wall_ms, behind_ms, boot_id, stop_credit_ms, is_stop_timed, unproven_ms: 0 }, stopped_ms)
    }

    /// The time that the driver has run since the last call, and any more that it turns out to have been stopped.
    pub fn advance(&mut self, now: Now) -> (i64, i64) {
        let running_ms = now.uptime.since(self.counted_to) / 1_000;
        self.counted_to = self.counted_to + running_ms * 1_000;
        self.move_marks(running_ms as i64);
        (running_ms as i64, if now.wall_ms < EARLIEST_WALL_MS { 0 } else { self.take_step(now) })
    }

    fn take_step(&mut self, now: Now) -> i64 {
        let is_behind = self.wall_ms.is_some_and(|wall_ms| wall_ms.saturating_sub(now.wall_ms) > MOST_STOPPED_MS);
        let expected_ms = if is_behind { self.behind_ms } else { self.wall_ms };
        let step_ms = now.wall_ms.saturating_sub(expected_ms.unwrap_or(now.wall_ms)).clamp(0, self.stop_credit_ms);
        self.stop_credit_ms -= step_ms;
        self.move_marks(step_ms);
        let mut stopped_ms = if self.is_stop_timed { 0 } else { step_ms };
        self.unproven_ms += step_ms - stopped_ms;
        if now.wall_trusted {
            stopped_ms += self.witness(now.wall_ms);
            (self.wall_ms, self.behind_ms, self.stop_credit_ms, self.unproven_ms) = (Some(now.wall_ms), None, 0, 0);
        } else {
            // A clock that is behind must not earn the same time again when it is put right.
            let mark_ms = if is_behind { &mut self.behind_ms } else { &mut self.wall_ms };
            *mark_ms = Some(now.wall_ms).max(*mark_ms);
        }
        stopped_ms
    }

    /// Takes out as much of the unproven steps as lies before a date that has surely come.
    pub fn witness(&mut self, date_ms: i64) -> i64 {
        let proven_ms = self.unproven_ms - self.wall_ms.unwrap_or(0).saturating_sub(date_ms).clamp(0, self.unproven_ms);
        self.unproven_ms -= proven_ms;
        proven_ms
    }

    fn move_marks(&mut self, by_ms: i64) {
        self.wall_ms.iter_mut().chain(&mut self.behind_ms).for_each(|ms| *ms = ms.saturating_add(by_ms));
    }
}
