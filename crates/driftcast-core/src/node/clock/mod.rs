//! What time it is, on a device whose wall clock may be wrong, may step, and may stop while the power is off.
//!
//! Uptime never steps, so each source of time is kept as its offset from the uptime. There are three:
//!
//! - the wall clock as it reads now;
//! - the *kept* time: the wall clock when it was last believed, carried on by the uptime and across restarts;
//! - the *signed* time: a heartbeat's, carried on likewise. Any relay can delay a heartbeat, so it is a lower bound.
//!
//! The time is the latest of the three. A step back therefore changes nothing, and a step forward counts only while it
//! lasts. The time is unknown after a boot that nothing timed, while heartbeats show the clock to be slow, and after only
//! heartbeats have borne out a step back of days.
//!
//! That time leans late, so that no age is too low. Schedules need the opposite, which [`earliest`] gives.

mod earliest;
mod pace;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::earliest::{Earliest, Signed};
pub use self::pace::Pace;
use crate::{Boot, Now, Timestamp, Uptime};

/// Clocks that are both right may differ by this much.
pub const JITTER_MS: i64 = 1000;
/// Clocks that differ by more than this disagree.
pub const SKEW_MS: i64 = 60_000;
/// Without a hardware clock, a system resumes from the last time that it saved. That may be this much after the last
/// time that the node saved.
const RESUMED_MS: i64 = 3_600_000;
/// A difference this large is a wrong date, and neither drift nor delay.
const WILD_MS: i64 = 86_400_000;
/// A hardware clock counts whole seconds, so two readings of its lead may differ by this much although nothing moved.
const LEAD_JITTER_MS: i64 = 2 * JITTER_MS;
/// A hardware clock that has gained this much on the wall clock had no date, and has been given one.
const UNDATED_MS: i64 = 365 * WILD_MS;

/// How far the wall clock is trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ClockTrust {
    /// The system says that it follows a time source.
    Synchronised,
    /// It has run without a break since it was set, by the uptime or by a hardware clock.
    Kept,
    /// Nothing timed how long the device was off, or the clock went back by days and no time service has confirmed that.
    Unknown,
    /// Heartbeats are more than a minute ahead of it.
    Slow,
}

/// What has become of a step back that the hardware clock did not follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoneStep {
    #[default]
    None,
    /// The wall clock is behind the hardware clock.
    Lasting,
    /// A boot has undone it, unless the system set the hardware clock as it stopped. The kept time allows for that,
    /// and so may be ahead. The same goes for a boot that the hardware clock shows to have put the wall clock back.
    Undone,
}

/// A [`Clock`] on disk. The times are milliseconds since 1970, all at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedClock {
    pub boot: Option<u64>,
    pub uptime_ms: i64,
    pub wall_ms: i64,
    pub kept_ms: i64,
    pub is_timed: bool,
    /// The signed time, and the newest heartbeat's own.
    pub signed: Option<(i64, Timestamp)>,
    pub lone_step: LoneStep,
    pub is_set_back: bool,
    /// How much of the kept time boots have added in doubt.
    pub added_ms: i64,
    /// The latest time that a signed date or a time service has shown.
    pub proven_ms: Option<i64>,
    /// How far the hardware clock was ahead of the wall clock, if there was one.
    pub hardware_lead_ms: Option<i64>,
}

impl SavedClock {
    /// The record that was made last, or else `other`. Either may have come back from a backup. Across boots it is the
    /// one that knows the later time, so that a wrong choice makes no age too low.
    pub fn later(self, other: Self) -> Self {
        let is_same_boot = self.boot.is_some() && self.boot == other.boot;
        let reached_ms = |saved: &Self| saved.signed.map_or(saved.kept_ms, |signed| signed.0.max(saved.kept_ms));
        let is_later =
            if is_same_boot { self.uptime_ms > other.uptime_ms } else { reached_ms(&self) > reached_ms(&other) };
        if is_later { self } else { other }
    }

    /// Whether sums with these numbers are safe from overflow.
    pub fn is_sane(&self) -> bool {
        let times = [self.uptime_ms, self.wall_ms, self.kept_ms, self.added_ms, self.signed.unwrap_or_default().0];
        times.iter().chain(&self.proven_ms).chain(&self.hardware_lead_ms).all(Self::is_sane_ms)
    }

    pub fn is_sane_ms(ms: &i64) -> bool {
        ms.unsigned_abs() < 1 << 58
    }
}

/// The device's sources of time. `wall_ms`, `kept_ms` and `proven_ms` are offsets: add the uptime to get milliseconds
/// since 1970.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    boot: Boot,
    started: Uptime,
    is_synchronised: bool,
    wall_ms: i64,
    kept_ms: i64,
    /// False if the kept time has missed a spell with the power off, and so is only a lower bound.
    is_timed: bool,
    /// Whether the kept time has gone back by days on the word of heartbeats, which may be as late. That is enough to tell
    /// which statements are fresh, but gives no ages.
    is_set_back: bool,
    /// The signed time's offset, and the newest heartbeat's own time.
    signed: Option<(i64, Timestamp)>,
    /// The offset of the latest time that a signed date or a time service has shown. Unlike the signed time, no
    /// heartbeat lowers it.
    proven_ms: Option<i64>,
    pace: Pace,
    /// Whether the last heartbeat kept pace with an earlier one.
    has_kept_pace: bool,
    earliest: Earliest,
    lone_step: LoneStep,
    /// How much of the kept time's advance at this start may be owed to a step that the boot undid.
    doubted_ms: i64,
    /// The same, over all the starts since the wall clock was last believed.
    added_ms: i64,
    /// Set if nothing timed the boot before this start: how far behind the kept time was known to be until then.
    lag_before_gap_ms: Option<i64>,
}

pub fn millis(uptime: Uptime) -> i64 {
    (uptime.0 / 1000) as i64
}

/// Whether the wall clock has gone back by over a day, to before the proven time.
fn refutes(proven_ms: Option<i64>, kept_ms: i64, wall_ms: i64) -> bool {
    kept_ms > wall_ms + WILD_MS && proven_ms.is_some_and(|proven_ms| proven_ms > wall_ms + SKEW_MS)
}

impl Clock {
    /// With nothing saved, the wall clock is believed: whoever set the device up is taken to have set it.
    pub fn new(saved: Option<SavedClock>, boot: Boot, now: Now) -> Self {
        let (uptime_ms, started) = (millis(now.uptime), now.uptime);
        let wall_ms = now.wall_ms - uptime_ms;
        let (is_synchronised, is_timed) = (false, true);
        let (kept_ms, (signed, pace, lone_step, doubted_ms, lag_before_gap_ms)) = (wall_ms, Default::default());
        let mut clock = Self {
            boot,
            started,
            is_synchronised,
            wall_ms,
            kept_ms,
            is_timed,
            is_set_back: false,
            signed,
            proven_ms: None,
            pace,
            has_kept_pace: false,
            earliest: Earliest::default(),
            lone_step,
            doubted_ms,
            added_ms: 0,
            lag_before_gap_ms,
        };
        if let Some(saved) = saved {
            clock.resume(&saved, now);
        }
        clock.observe(now);
        clock
    }

    /// For a device that has run before and has lost what it saved. Its wall clock may only have resumed.
    pub fn forgotten(boot: Boot, now: Now) -> Self {
        let clock = Self::new(None, boot, now);
        Self { is_timed: clock.is_synchronised || !clock.is_lost_at_boot(), ..clock }
    }

    /// Carries the saved times on to this start, by the uptime within one boot and otherwise by the wall clock.
    fn resume(&mut self, saved: &SavedClock, now: Now) {
        let uptime_ms = millis(now.uptime);
        let is_known = self.boot.id.is_some() && saved.boot.is_some();
        let is_same_boot = is_known && self.boot.id == saved.boot && uptime_ms >= saved.uptime_ms;
        // A hardware clock may have missed a step forward that the wall clock made.
        let by_wall_ms = [saved.wall_ms, saved.kept_ms].map(|then_ms| now.wall_ms - then_ms + JITTER_MS);
        let by_wall_ms =
            by_wall_ms.into_iter().find(|passed_ms| *passed_ms >= 0).map(|passed_ms| passed_ms - JITTER_MS);
        let passed_ms = match () {
            () if is_same_boot => Some(uptime_ms - saved.uptime_ms),
            () if is_known && self.is_lost_at_boot() => None,
            () => by_wall_ms,
        };
        let shift_ms = passed_ms.unwrap_or(if is_known { uptime_ms } else { 0 }) - uptime_ms;
        self.kept_ms = saved.kept_ms + shift_ms;
        self.signed = saved.signed.map(|(signed_ms, time)| (signed_ms + shift_ms, time));
        // A hardware clock may leap ahead, so it carries only a proof that has already refuted a step.
        let is_carried = is_same_boot || refutes(saved.proven_ms, saved.kept_ms, saved.wall_ms);
        self.proven_ms = saved.proven_ms.map(|proven_ms| proven_ms + if is_carried { shift_ms } else { -uptime_ms });
        self.is_timed = saved.is_timed && passed_ms.is_some();
        let signed_lead_ms = saved.signed.filter(|_| !saved.is_timed).map_or(0, |signed| signed.0 - saved.kept_ms);
        self.lag_before_gap_ms = passed_ms.is_none().then_some(signed_lead_ms.max(0));
        (self.lone_step, self.is_set_back) = (saved.lone_step, saved.is_set_back);
        if saved.lone_step == LoneStep::Lasting && !is_same_boot {
            let is_undone = passed_ms.is_some() && now.wall_ms + JITTER_MS >= saved.kept_ms;
            self.lone_step = if is_undone { LoneStep::Undone } else { LoneStep::None };
            self.doubted_ms = if is_undone && !now.wall_trusted { (saved.kept_ms - saved.wall_ms).max(0) } else { 0 };
        }
        if !is_same_boot && passed_ms.is_some() {
            self.add_missed_time(saved, now);
        }
        self.added_ms = saved.added_ms + self.doubted_ms;
        // A wall clock that only resumed must not be taken for one that has been set.
        let lead_ms = (saved.wall_ms - saved.kept_ms).max(0);
        if passed_ms.is_none() && (0..lead_ms + RESUMED_MS).contains(&(self.wall_ms - self.kept_ms)) {
            self.kept_ms = self.wall_ms;
        }
    }

    /// Adds the time off that the hardware clock counted, and the wall clock did not. The hardware clock may instead
    /// have been set while the node was stopped, so heartbeats can take that time away again.
    fn add_missed_time(&mut self, saved: &SavedClock, now: Now) {
        let Some(counted_ms) = self.counted_by_hardware_ms(saved, now).filter(|_| !now.wall_trusted) else { return };
        let reached_ms = saved.kept_ms + counted_ms - millis(now.uptime);
        if (LEAD_JITTER_MS..UNDATED_MS).contains(&(reached_ms - self.own_ms())) {
            let missed_ms = reached_ms + JITTER_MS - self.kept_ms;
            self.signed.iter_mut().for_each(|(signed_ms, _)| *signed_ms += missed_ms);
            self.kept_ms += missed_ms;
            self.doubted_ms += missed_ms;
            self.lone_step = LoneStep::Undone;
        }
    }

    /// How far the hardware clock has moved since `then`, to within a second.
    fn counted_by_hardware_ms(&self, then: &SavedClock, now: Now) -> Option<i64> {
        Some((now.wall_ms + self.hardware_lead_ms()?) - (then.wall_ms + then.hardware_lead_ms?))
    }

    fn hardware_lead_ms(&self) -> Option<i64> {
        self.boot.has_hardware_clock.then_some(self.boot.hardware_lead_ms).filter(SavedClock::is_sane_ms)
    }

    pub fn note_hardware_lead(&mut self, lead_ms: i64) {
        self.boot.hardware_lead_ms = lead_ms;
    }

    /// Whether the hardware clock's lead is surely not the same as at an earlier reading.
    pub fn has_lead_moved_from(&self, earlier_ms: i64) -> bool {
        self.hardware_lead_ms().is_some_and(|lead_ms| lead_ms.abs_diff(earlier_ms) >= LEAD_JITTER_MS as u64)
    }

    /// Reads the wall clock. Returns whether anything changed that is worth saving.
    pub fn observe(&mut self, now: Now) -> bool {
        let (before, wall_ms) = (*self, now.wall_ms - millis(now.uptime));
        (self.wall_ms, self.is_synchronised) = (wall_ms, now.wall_trusted);
        if now.wall_trusted {
            // A hardware clock that ran fast has carried the signed time too far as well.
            self.signed.iter_mut().for_each(|(signed_ms, _)| *signed_ms -= (self.kept_ms - wall_ms).max(0));
            self.proven_ms = Some(wall_ms);
            self.is_set_back = false;
            self.note_served(now);
            self.believe_wall();
        }
        self.differs_from(&before)
    }

    /// Notes whether the hardware clock has followed the wall clock's steps. Returns whether that is worth saving.
    pub fn observe_hardware(&mut self, has_followed: bool) -> bool {
        let before = self.lone_step;
        self.lone_step = match before {
            _ if !has_followed && self.kept_ms > self.wall_ms + JITTER_MS => LoneStep::Lasting,
            LoneStep::Lasting => LoneStep::None,
            other => other,
        };
        self.lone_step != before
    }

    fn believe_wall(&mut self) {
        (self.kept_ms, self.is_timed, self.lone_step) = (self.wall_ms, true, LoneStep::None);
        (self.doubted_ms, self.added_ms) = (0, 0);
    }

    /// Takes the date of a statement that had been heard by `now`. One that is far ahead of the kept time does not bear
    /// that out.
    pub fn hear_date(&mut self, now: Uptime, date: Timestamp) {
        let heard_ms = Some(date.unix_ms() - millis(now)).filter(|heard_ms| *heard_ms <= self.kept_ms + WILD_MS);
        self.proven_ms = self.proven_ms.max(heard_ms);
    }

    fn is_step_refuted(&self) -> bool {
        refutes(self.proven_ms, self.kept_ms, self.wall_ms)
    }

    /// Takes the time of a new heartbeat. Returns whether it is [fresh](Self::is_fresh), or shows that it is by keeping
    /// pace with an earlier one: a stale neighbour has only one heartbeat to give.
    ///
    /// A heartbeat can also make the device believe a wall clock that has stepped. One that agrees with a step forward
    /// is enough. A step back needs heartbeats that keep pace, and must be of over a day or have been undone by a boot.
    pub fn hear(&mut self, now: Uptime, time: Timestamp) -> bool {
        let heard_ms = time.unix_ms() - millis(now);
        let paced_ms = self.pace.hear(now, time);
        self.hear_date(now, time);
        let agrees = |offset_ms: i64| (offset_ms - heard_ms).abs() <= SKEW_MS;

        // A wall clock that has been set is believed for good once a heartbeat bears it out.
        let is_set_forward = self.wall_ms > self.kept_ms + if self.is_timed { 0 } else { SKEW_MS }
            && (self.wall_ms - heard_ms).abs() < (self.kept_ms - heard_ms).abs()
            && (agrees(self.wall_ms) || (self.is_timed && (0..WILD_MS).contains(&(self.wall_ms - heard_ms))));
        // Heartbeats can be replayed at their pace, so something else must show that the kept time is the wrong one.
        let is_doubted = self.lone_step == LoneStep::Undone && 2 * heard_ms < self.wall_ms + self.kept_ms;
        let is_ahead = self.kept_ms > self.wall_ms + if is_doubted { 0 } else { WILD_MS };
        let is_set_back = is_ahead && paced_ms.is_some() && agrees(self.wall_ms) && !self.is_step_refuted();
        if is_set_forward || is_set_back {
            // A clock that had stopped, and has been set since, owes nothing to its earlier steps.
            self.is_set_back &= self.is_timed;
            let (has_added, undoubted_ms) = (self.added_ms > 0, self.kept_ms - self.added_ms);
            let is_wild = undoubted_ms > self.wall_ms + WILD_MS;
            self.is_set_back |= is_wild;
            self.believe_wall();
            // Heartbeats may take away what boots have added, but bear out no smaller step back beside that.
            if is_set_back && !is_wild && has_added {
                self.kept_ms = self.kept_ms.max(undoubted_ms);
            }
        }

        self.witness_heartbeat(now, time, paced_ms.is_some());

        // A late heartbeat must not make a slow clock forget that it is slow. The earlier bound is given up only if the
        // issuer has set its own clock back, or something better bears the device's clock out.
        // A date that goes back by less than half of what would be given up may only be a second issuer's.
        let earlier_ms = self.signed.filter(|_| !self.is_synchronised).and_then(|(signed_ms, last)| {
            let back_ms = (last.unix_ms() - time.unix_ms()).max(0);
            (2 * back_ms < signed_ms - heard_ms).then_some(signed_ms - back_ms)
        });
        let earlier_ms = paced_ms.filter(|_| agrees(self.own_ms())).or(earlier_ms);
        self.signed = Some((earlier_ms.map_or(heard_ms, |earlier_ms| earlier_ms.max(heard_ms)), time));

        // A clock that nothing timed still gives the earliest that the node can have started, so heartbeats that agree
        // with it came after all that the device had. They say nothing of how late it is.
        let is_near = if self.is_timed { heard_ms - self.own_ms() <= WILD_MS } else { agrees(self.own_ms()) };
        let is_live = paced_ms.is_some() && is_near;
        self.is_fresh(time, millis(now)) || (is_live && self.is_after_start(time))
    }

    /// Whether a statement that is dated `time`, and was first heard at that uptime, was signed after the node started.
    /// One that came before its own date may be of any age.
    pub fn is_fresh(&self, time: Timestamp, heard_ms: i64) -> bool {
        self.is_timed && self.is_after_start(time) && time.unix_ms() <= self.own_ms() + heard_ms + JITTER_MS
    }

    /// As [`Self::is_fresh`], by a time that heartbeats may have set, and for a signer whose clock is not the issuer's.
    pub fn is_recent(&self, time: Timestamp, heard_ms: i64, keeps_pace: bool) -> bool {
        let lead_ms = time.unix_ms() - self.latest_ms() - heard_ms;
        self.is_after_start(time) && lead_ms <= if keeps_pace { WILD_MS } else { SKEW_MS }
    }

    /// Whether a date lies after the start of the node, as far as the clock can tell.
    pub fn is_after_start(&self, time: Timestamp) -> bool {
        time.unix_ms() > self.start_ms()
    }

    /// The time at which the node started, as far as the clock can tell.
    pub fn start_ms(&self) -> i64 {
        self.latest_ms() + millis(self.started)
    }

    /// Whether the wall clock stops when the power is off.
    pub fn is_lost_at_boot(&self) -> bool {
        self.boot.id.is_some() && !self.boot.has_hardware_clock
    }

    pub fn trust(&self) -> ClockTrust {
        match () {
            () if self.is_synchronised => ClockTrust::Synchronised,
            () if !self.is_timed || self.is_set_back => ClockTrust::Unknown,
            () if self.latest_ms() > self.own_ms() + SKEW_MS => ClockTrust::Slow,
            () => ClockTrust::Kept,
        }
    }

    /// The time at an uptime, which is negative before this boot, in milliseconds since 1970, unless it is unknown.
    pub fn time_ms(&self, uptime_ms: i64) -> Option<i64> {
        matches!(self.trust(), ClockTrust::Synchronised | ClockTrust::Kept).then(|| self.latest_ms() + uptime_ms)
    }

    /// The kept time less the uptime.
    pub fn kept_ms(&self) -> i64 {
        self.kept_ms
    }

    /// The uptime at which a statement dated `issued` was first heard, from the kept time that was saved for that.
    ///
    /// After a boot that nothing timed, the uptime will move once the clock is set. So a statement that came before its
    /// date is put where no such move can make it look rightly dated.
    pub fn heard_ms(&self, issued: Timestamp, heard: Timestamp) -> i64 {
        let is_misdated = |lag_ms: i64| issued.unix_ms() - SKEW_MS > heard.unix_ms() + lag_ms;
        let heard_ms = if self.lag_before_gap_ms.is_some_and(is_misdated) { 0 } else { heard.unix_ms() };
        heard_ms - (self.kept_ms - self.doubted_ms)
    }

    pub fn started(&self) -> Uptime {
        self.started
    }

    pub fn boot_id(&self) -> Option<u64> {
        self.boot.id
    }

    fn own_ms(&self) -> i64 {
        self.wall_ms.max(self.kept_ms)
    }

    /// Ages are differences from the issuer's dates, so its clock counts even against a synchronised one.
    fn latest_ms(&self) -> i64 {
        let is_wrong_date = |signed_ms: &i64| self.is_synchronised && signed_ms - self.wall_ms > WILD_MS;
        let signed_ms = self.signed.map(|signed| signed.0).filter(|signed_ms| !is_wrong_date(signed_ms));
        signed_ms.map_or(self.own_ms(), |signed_ms| signed_ms.max(self.own_ms()))
    }

    /// Whether a restart from `earlier` could tell too early a time, or none.
    pub fn differs_from(&self, earlier: &Self) -> bool {
        let moved_ms = (self.wall_ms - earlier.wall_ms).abs().max((self.kept_ms - earlier.kept_ms).abs());
        (self.trust(), self.lone_step) != (earlier.trust(), earlier.lone_step)
            || self.is_step_refuted() != earlier.is_step_refuted()
            || self.has_lead_moved_from(earlier.boot.hardware_lead_ms)
            || moved_ms.max(self.latest_ms() - earlier.latest_ms()) >= JITTER_MS
    }

    pub fn saved(&self, now: Uptime) -> SavedClock {
        let uptime_ms = millis(now);
        SavedClock {
            boot: self.boot.id,
            uptime_ms,
            wall_ms: self.wall_ms + uptime_ms,
            kept_ms: self.kept_ms + uptime_ms,
            is_timed: self.is_timed,
            signed: self.signed.map(|(signed_ms, time)| (signed_ms + uptime_ms, time)),
            lone_step: self.lone_step,
            is_set_back: self.is_set_back,
            added_ms: self.added_ms,
            proven_ms: self.proven_ms.map(|proven_ms| proven_ms + uptime_ms),
            hardware_lead_ms: self.hardware_lead_ms(),
        }
    }
}
