//! The earliest that it can be. A scheduled release waits for this time, so that a fast clock cannot activate it.
//!
//! It has two sources: a time service, and the issuer's signed dates, which a relay can only delay. Both are carried on
//! by the uptime, and across a boot by a hardware clock. The device's own clock can hold a signed date back, and never
//! adds to it. See `journal/time-for-schedules.md`.

use serde::{Deserialize, Serialize};

use super::{Clock, JITTER_MS, SKEW_MS, SavedClock, millis};
use crate::{Now, Timestamp, Uptime};

/// A crystal may gain one part in this many, which is 8.6 s a day.
const DRIFT: i64 = 10_000;

/// The least time that has passed while a crystal counted this much.
fn least_ms(counted_ms: i64) -> i64 {
    counted_ms - counted_ms / DRIFT
}

/// What the sources have shown. In a [`Clock`] each time is an offset from [`least_ms`] of the uptime.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Earliest {
    /// The wall clock when it last followed a time service.
    pub served_ms: Option<i64>,
    pub signed: Option<Signed>,
    /// The latest time by the dates of releases and roots, which the heartbeat key cannot sign.
    pub issued_ms: Option<i64>,
    /// Whether a hardware clock has carried these times. Nothing shows whether it was set while the node was stopped.
    pub rests_on_hardware: bool,
}

/// What the dates that were signed under the newest root have shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// The last date that was heard.
    pub last_ms: i64,
    /// As much of that date as was believed.
    pub believed_ms: i64,
    /// The most that was believed of any date, so that an old parcel takes nothing away.
    pub highest_ms: i64,
}

impl Earliest {
    /// Leaves out each saved time with which a sum could overflow.
    pub fn sane(self) -> Self {
        let signed =
            self.signed.filter(|it| [it.last_ms, it.believed_ms, it.highest_ms].iter().all(SavedClock::is_sane_ms));
        let [served_ms, issued_ms] = [self.served_ms, self.issued_ms].map(|it| it.filter(SavedClock::is_sane_ms));
        Self { served_ms, signed, issued_ms, ..self }
    }

    fn shifted(self, by_ms: i64) -> Self {
        let signed = self.signed.map(|it| Signed {
            last_ms: it.last_ms + by_ms,
            believed_ms: it.believed_ms + by_ms,
            highest_ms: it.highest_ms + by_ms,
        });
        let [served_ms, issued_ms] = [self.served_ms, self.issued_ms].map(|time_ms| Some(time_ms? + by_ms));
        Self { served_ms, signed, issued_ms, ..self }
    }
}

impl Clock {
    /// A lower bound on the true time, in milliseconds since 1970, or `None` if nothing has given one.
    pub fn earliest_ms(&self, now: Uptime) -> Option<i64> {
        let uptime_ms = millis(now);
        if self.is_synchronised {
            return Some(self.wall_ms + uptime_ms);
        }
        let Earliest { served_ms, signed, .. } = self.earliest.shifted(least_ms(uptime_ms));
        // The issuer's clock may have been fast for a while. So an earlier date counts only as far as the last one or the
        // device's own clock bears it out.
        served_ms.max(signed.map(|it| it.highest_ms.min(it.believed_ms.max(self.kept_ms + uptime_ms))))
    }

    /// Whether `date` has surely come.
    pub fn has_reached(&self, date: Timestamp, now: Uptime) -> bool {
        self.earliest_ms(now) >= Some(date.unix_ms())
    }

    /// When [`Self::has_reached`] will be true, if the clock learns nothing more. That is `now` if it already is.
    pub fn reaches_at(&self, date: Timestamp, now: Uptime) -> Option<Uptime> {
        let left_ms = (date.unix_ms() - self.earliest_ms(now)?).max(0);
        let drift_ms = if self.is_synchronised || left_ms == 0 { 0 } else { left_ms / (DRIFT - 1) + 1 };
        Some(Uptime(now.0.saturating_add(((left_ms + drift_ms) as u64).saturating_mul(1000))))
    }

    /// Whether a restart from `earlier` would miss a date by a second or more, either way.
    pub fn has_moved_earliest(&self, earlier: &Self, now: Uptime) -> bool {
        let [own_ms, other_ms] = [self, earlier].map(|clock| clock.earliest_ms(now).unwrap_or(0));
        (own_ms - other_ms).abs() >= JITTER_MS
    }

    pub(super) fn note_served(&mut self, now: Now) {
        self.earliest.served_ms = Some(now.wall_ms - least_ms(millis(now.uptime)));
        // The service knows better than a date that is ahead of it.
        let served_ms = self.earliest.served_ms;
        self.earliest.signed.take_if(|signed| Some(signed.highest_ms) > served_ms);
        self.earliest.rests_on_hardware = false;
    }

    /// Takes a date that the issuer signed, and that was first heard at this uptime.
    ///
    /// The issuer's clock may have leapt. So the date is believed no further than a second opinion, where there is one:
    /// the device's own clock unless the date before showed it to be wrong, or else heartbeats that kept pace.
    ///
    /// The heartbeat key may have been stolen. So heartbeats cannot overrule a clock that no release or root contradicts.
    pub fn witness(&mut self, heard_ms: i64, date: Timestamp) {
        let [last_ms, own_ms] = [date.unix_ms(), self.kept_ms + heard_ms].map(|time_ms| time_ms - least_ms(heard_ms));
        let before = self.earliest.signed;
        let before_ms = before.map(|before| before.last_ms);
        let paced_ms = before_ms.filter(|_| self.has_kept_pace);
        let is_wrong = before_ms > Some(own_ms + SKEW_MS) || paced_ms.is_some_and(|it| it < own_ms - SKEW_MS);
        let opinion_ms = if self.is_timed && !is_wrong { before_ms.max(Some(own_ms)) } else { paced_ms };
        let limit_ms =
            Some(own_ms + SKEW_MS).filter(|limit_ms| self.is_timed && self.earliest.issued_ms <= Some(*limit_ms));
        let believed_ms = opinion_ms.into_iter().chain(limit_ms).fold(last_ms, Ord::min);
        let highest_ms = before.map_or(believed_ms, |before| before.highest_ms.max(believed_ms));
        self.earliest.signed = Some(Signed { last_ms, believed_ms, highest_ms });
    }

    /// [`Self::witness`] for a release or a root. Most are old when they come, and those say nothing of the time.
    pub fn witness_if_later(&mut self, now: Uptime, date: Timestamp) {
        self.earliest.issued_ms = self.earliest.issued_ms.max(Some(date.unix_ms() - least_ms(millis(now))));
        if !self.has_reached(date, now) {
            self.witness(millis(now), date);
        }
    }

    /// [`Self::witness`] for a new heartbeat, which can also show that what was believed before is too late a time.
    pub(super) fn witness_heartbeat(&mut self, now: Uptime, time: Timestamp, keeps_pace: bool) {
        self.witness(millis(now), time);
        self.has_kept_pace = keeps_pace;
        let replaces_hardware = keeps_pace && std::mem::take(&mut self.earliest.rests_on_hardware);
        let is_set_back = self.signed.is_some_and(|(_, before)| time < before);
        self.earliest.served_ms.take_if(|_| replaces_hardware);
        if let Some(signed) = self.earliest.signed.as_mut().filter(|_| replaces_hardware || is_set_back) {
            signed.highest_ms = signed.believed_ms;
        }
    }

    /// Gives up the signed dates when a new root comes, since a thief may have signed them.
    pub fn forget_witnesses(&mut self) {
        (self.earliest.signed, self.earliest.issued_ms, self.has_kept_pace) = (None, None, false);
    }

    /// [`Self::witness`] for a stored heartbeat, when no [`Earliest`] tells more. The kept time has measured how long
    /// ago it was heard, which counts only if the uptime or a hardware clock did the measuring.
    pub fn witness_stored(&mut self, heard_ms: i64, date: Timestamp) {
        let is_of_this_boot = self.boot.id.is_some() && heard_ms >= 0;
        let is_by_hardware = !is_of_this_boot && self.is_timed && self.boot.has_hardware_clock;
        let started_ms = millis(self.started);
        let latest_ms = match () {
            () if is_of_this_boot => heard_ms,
            () if is_by_hardware => heard_ms + JITTER_MS + (-self.boot.hardware_lead_ms).max(0),
            () => started_ms,
        };
        // The notes round the moment down to a centisecond.
        self.witness((latest_ms + Timestamp(1).unix_ms()).min(started_ms), date);
        self.earliest.rests_on_hardware = is_by_hardware;
    }

    /// Its times are milliseconds since 1970, at the moment of the [`SavedClock`] beside it.
    pub fn saved_earliest(&self, now: Uptime) -> Earliest {
        self.earliest.shifted(least_ms(millis(now)))
    }

    /// Carries on what was saved at the moment of `then`.
    pub fn resume_earliest(&mut self, saved: Earliest, then: &SavedClock, now: Now) {
        let uptime_ms = millis(now.uptime);
        let (sure_ms, by_hardware_ms) = match self.boot.id.zip(then.boot) {
            Some((boot, earlier)) if boot == earlier && uptime_ms >= then.uptime_ms => (uptime_ms - then.uptime_ms, 0),
            boots => {
                // The files may have been moved to a machine that was already up, so the wall clock must bear its uptime out.
                let by_wall_ms = now.wall_ms - then.wall_ms.max(then.kept_ms);
                let by_hardware_ms = self.passed_by_hardware_ms(saved, then, now).unwrap_or(0);
                (boots.map_or(0, |_| by_wall_ms.clamp(0, uptime_ms)), by_hardware_ms)
            }
        };
        self.earliest = saved.shifted(least_ms(sure_ms.max(by_hardware_ms)) - least_ms(uptime_ms));
        self.earliest.rests_on_hardware |= by_hardware_ms > sure_ms;
        self.observe(now);
    }

    /// The least time that has passed since `then`, if a hardware clock ran meanwhile.
    fn passed_by_hardware_ms(&self, saved: Earliest, then: &SavedClock, now: Now) -> Option<i64> {
        let by_hardware_ms = self.counted_by_hardware_ms(then, now)?;
        // Clocks that were behind may have been set right since, so the time is carried no further than the wall clock.
        let known_ms = saved.served_ms.max(saved.signed.map(|signed| signed.highest_ms))?;
        let by_wall_ms = now.wall_ms - known_ms.max(then.wall_ms);
        // A hardware clock counts whole seconds.
        Some(by_hardware_ms.min(by_wall_ms) - JITTER_MS)
    }
}
