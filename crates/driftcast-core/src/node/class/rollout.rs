//! Whether a device may activate the staged release of its class's newest statement.
//!
//! See `journal/rollouts-in-the-planner.md`.

use super::Class;
use crate::node::Profile;
use crate::node::clock::{Clock, millis};
use crate::statement::Release;
use crate::{Timestamp, Uptime, Version};

/// A device goes straight from one staged bundle to the next, unless nothing of the next has come for this long.
const PATIENCE_US: u64 = 60_000_000;

/// Where a device stands in a rollout whose audience it is in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It waits for the date, for a later statement that is known to exist, or for the room to undo it.
    Waiting,
    /// The staged release is its best target, and the general one the next best.
    Eligible,
    /// It may not pass through the general release on its way to the staged one.
    SkipsGeneral,
}

/// By how many bytes a limit of the device's is too low.
#[derive(Clone, Copy)]
pub enum Shortfall {
    Room(u64),
    Memory(u64),
}

/// It names its release, so that it lapses as soon as another statement is the newest.
pub struct Verdict {
    staged: Release,
    standing: Standing,
    /// When the release was first judged, or last had a symbol.
    progress_at: Uptime,
}

/// What a verdict depends on, apart from the class.
pub struct Circumstances<'a> {
    pub config: &'a Profile,
    pub clock: &'a Clock,
    pub now: Uptime,
    /// Whether the device knows the highest version that it has had.
    pub has_floor: bool,
    /// Whether the staged bundle has failed the operator's check.
    pub is_rejected: bool,
    /// When the last symbol of the staged release came.
    pub progress_at: Uptime,
    /// The last time that the staged release's signer has given, if that is a delegate.
    pub delegates_time: Option<Timestamp>,
}

impl Circumstances<'_> {
    /// A delegate's time counts only for its own schedule, and only if the device's clock bears it out.
    fn has_reached(&self, date: Timestamp) -> bool {
        let is_borne_out = || self.clock.time_ms(millis(self.now)) >= Some(date.unix_ms());
        self.clock.has_reached(date, self.now) || (self.delegates_time >= Some(date) && is_borne_out())
    }
}

fn is_in_audience(release: &Release, config: &Profile) -> bool {
    release.rollout_terms().is_some_and(|terms| terms.audience.includes(config.draw, &config.groups))
}

impl Class {
    /// The staged release of the newest statement. Every device carries it, whether or not it may activate it.
    pub fn staged(&self) -> Option<&Release> {
        self.newest.as_ref()?.staged()
    }

    /// `None` unless there is a rollout, and the device is in its audience.
    pub fn standing(&self) -> Option<Standing> {
        self.verdict.as_ref().filter(|verdict| self.staged() == Some(&verdict.staged)).map(|verdict| verdict.standing)
    }

    /// The staged release, while the device is in its audience and may not activate it yet.
    pub fn scheduled(&self) -> Option<&Release> {
        self.staged().filter(|_| self.standing() == Some(Standing::Waiting))
    }

    /// The staged release, once the rollout's terms let the device activate it.
    pub fn due(&self) -> Option<&Release> {
        self.staged().filter(|_| self.standing().is_some_and(|standing| standing != Standing::Waiting))
    }

    /// The staged release, if its terms are met and it waits only for the room to undo it.
    pub fn overdue(&self, clock: &Clock, now: Uptime) -> Option<&Release> {
        let staged = self.scheduled().filter(|_| !self.is_superseded())?;
        staged.rollout_terms()?.not_before.is_none_or(|date| clock.has_reached(date, now)).then_some(staged)
    }

    /// The staged release, if the device will activate it but waits for the date or needs the general release first.
    pub fn fetched_early(&self) -> Option<&Release> {
        self.scheduled().or(self.due().filter(|due| due.version != self.next_version()))
    }

    /// Whether `release` is a target that has a full claim on room and links.
    pub fn is_sought(&self, release: &Release) -> bool {
        self.is_eligible(release) && self.fetched_early() != Some(release)
    }

    /// Whether `release` is a staged one that has never been active here.
    pub fn is_only_carried(&self, release: &Release) -> bool {
        release.is_staged() && self.floor != Some(release.version)
    }

    /// Sets [`Work::unchanged_since`](super::Work::unchanged_since) for the release that is about to replace the active one.
    pub(super) fn note_unchanged(&mut self, next: &Release) {
        // A repair keeps its version, and a program may have read the damaged file under that one.
        if self.floor == Some(next.version) {
            let last = self.work.unchanged_since.unwrap_or_default().max(next.version);
            self.work.unchanged_since = Some(Version(last.0.saturating_add(1)));
            return;
        }
        let is_only_a_step = |active: &&Release| {
            (active.sha256, active.retires) == (next.sha256, next.retires)
                && active.rollout_terms().or(next.rollout_terms()).is_some()
        };
        self.work.unchanged_since = self
            .active
            .as_ref()
            .filter(is_only_a_step)
            .map(|active| self.work.unchanged_since.unwrap_or(active.version));
    }

    /// Works out the [standing](Self::standing). Returns when time alone may change it.
    pub fn judge_rollout(&mut self, given: &Circumstances<'_>) -> Option<Uptime> {
        let had_bundle = |staged: &Release| self.last_staged(staged).is_some_and(|last| last.sha256 == staged.sha256);
        let passed = self.candidates().filter(|general| {
            is_in_audience(general, given.config) && (!given.has_floor || general.staged().is_some_and(had_bundle))
        });
        self.maybe_passed = passed.map(|general| general.version).collect();
        let before = self.verdict.take();
        let staged =
            self.staged().filter(|it| self.takes && self.admits(it) && !self.work.broken.contains(&it.version))?;
        let since = before.filter(|before| before.staged == *staged).map_or(given.now, |before| before.progress_at);
        let progress_at = since.max(given.progress_at);
        let (standing, until) = self.standing_in(staged, progress_at, given)?;
        self.verdict = Some(Verdict { staged: staged.clone(), standing, progress_at });
        until
    }

    /// The staged release that the device runs, or ran until it lost the bundle, unless `next` brings it a revocation.
    fn last_staged(&self, next: &Release) -> Option<&Release> {
        self.shown().or(self.lost()).filter(|last| last.is_staged() && next.urgent <= last.general_body().decision())
    }

    fn standing_in(
        &self,
        staged: &Release,
        progress_at: Uptime,
        given: &Circumstances<'_>,
    ) -> Option<(Standing, Option<Uptime>)> {
        let (terms, &Circumstances { config, clock, now, .. }) = (staged.rollout_terms()?, given);
        let had = || self.bounds.iter().filter(|bound| bound.is_staged() && bound.sha256 == staged.sha256);
        // Only a new decision leads away from one that was active, so the terms are not tested twice.
        if !had().any(|bound| bound.place().id() == staged.place().id()) {
            if !is_in_audience(staged, config) {
                return None;
            }
            // A later statement may have ended the rollout. It may also be a widening, which must drop no device.
            if (self.is_superseded() || self.work.way_back.is_some()) && had().next().is_none() {
                return Some((Standing::Waiting, None));
            }
            let passed = had().filter_map(|bound| bound.rollout_terms()?.not_before).fold(staged.issued, Ord::max);
            if let Some(date) = terms.not_before.filter(|date| *date > passed && !given.has_reached(*date)) {
                return Some((Standing::Waiting, clock.reaches_at(date, now)));
            }
        }
        let patient_until = Some(progress_at + PATIENCE_US).filter(|until| *until > now && !given.is_rejected);
        Some(match self.last_staged(staged).filter(|_| self.shown().is_some() || !given.is_rejected) {
            Some(last) if last.sha256 == staged.sha256 => (Standing::SkipsGeneral, None),
            Some(_) if patient_until.is_some() => (Standing::SkipsGeneral, patient_until),
            // It may have had the staged release before it lost its floor, and the general one is below that.
            _ if !given.has_floor && !given.is_rejected => (Standing::SkipsGeneral, None),
            _ => (Standing::Eligible, None),
        })
    }
}
