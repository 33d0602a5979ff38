//! What has gone wrong with payloads and bundles on this device, and when each may be tried again.

use std::collections::{BTreeMap, BTreeSet};

use super::routes::Route;
use crate::node::job::{Need, Origin};
use crate::node::library::Library;
use crate::node::timers::RETRY_US;
use crate::payload::PayloadId;
use crate::statement::Release;
use crate::{ClassId, ClassName, Uptime, Version, memory};

/// A file that cannot be read for this long is made or fetched again, as its sectors may be bad for good.
pub const UNREADABLE_LIMIT_US: u64 = 30_000_000;
/// A payload that made way on a full disk is not fetched again for this long.
const BARRED_US: u64 = 600_000_000;
/// A check may have failed for a passing reason, so a rejected bundle is tried again at doubling intervals.
const FIRST_RECHECK_US: u64 = 10_000_000;
const SLOWEST_RECHECK_US: u64 = 3_600_000_000;

#[derive(Default)]
pub struct Setbacks {
    unreadable: BTreeMap<PayloadId, Spell>,
    barred: BTreeMap<PayloadId, Bar>,
    rejections: BTreeMap<(ClassId, Version), Rejection>,
    /// The classes whose check has changed since their bundle was assembled.
    pub changed_checks: BTreeSet<ClassName>,
    /// What each way to a release has turned out to need, once its patches were read.
    needs: BTreeMap<(ClassId, Version, Origin), Need>,
    /// The releases whose jobs may have taken more memory than there is, since the program died in them.
    fatal: Vec<(ClassName, Version)>,
}

/// What holds for a payload that has made way on a full disk.
struct Bar {
    until: Uptime,
    was_for_urgent_work: bool,
    /// The payload may come back, but only borrows its room.
    is_lifted: bool,
}

/// A run of failed reads.
struct Spell {
    began: Uptime,
    last: Uptime,
}

pub struct Rejection {
    pub reason: String,
    pub retry_at: Uptime,
    pause_us: u64,
    /// Whether the device's key is what stands in the way, and no check.
    is_locked: bool,
}

impl Setbacks {
    pub fn new(fatal: Vec<(ClassName, Version)>) -> Self {
        Self { fatal, ..Self::default() }
    }

    /// Notes a failed read, and says whether it is time to give the file up.
    pub fn note_unreadable(&mut self, now: Uptime, id: PayloadId) -> bool {
        self.unreadable.retain(|_, spell| now.since(spell.last) < 3 * RETRY_US);
        let spell = self.unreadable.entry(id).or_insert(Spell { began: now, last: now });
        spell.last = now;
        now.since(spell.began) >= UNREADABLE_LIMIT_US
    }

    pub fn unreadable(&self) -> impl Iterator<Item = PayloadId> {
        self.unreadable.keys().copied()
    }

    pub fn note_readable(&mut self, id: PayloadId) {
        self.unreadable.remove(&id);
    }

    pub fn bar(&mut self, now: Uptime, id: PayloadId, was_for_urgent_work: bool) {
        self.barred.insert(id, Bar { until: now + BARRED_US, was_for_urgent_work, is_lifted: false });
    }

    pub fn has_bars(&self) -> bool {
        !self.barred.is_empty()
    }

    /// Lets a payload come back early, unless it made way for routine work and some is left.
    pub fn lift_bar(&mut self, id: PayloadId, is_routine_work_left: bool) {
        if let Some(bar) = self.barred.get_mut(&id) {
            bar.is_lifted |= bar.was_for_urgent_work || !is_routine_work_left;
        }
    }

    /// Whether a payload came back early, so that any of the device's own updates may take its room.
    pub fn borrows_room(&self, id: PayloadId) -> bool {
        self.barred.get(&id).is_some_and(|bar| bar.is_lifted)
    }

    /// Whether the plan should leave a payload alone unless the device itself needs it.
    pub fn is_barred(&self, id: PayloadId) -> bool {
        self.barred.get(&id).is_some_and(|bar| !bar.is_lifted)
    }

    /// Returns whether this is the release's first rejection.
    pub fn reject(&mut self, now: Uptime, release: &Release, reason: String) -> bool {
        let key = (release.class.id(), release.version);
        let earlier = self.rejections.get(&key).map(|earlier| earlier.pause_us);
        let pause_us = earlier.map_or(FIRST_RECHECK_US, |pause_us| (2 * pause_us).min(SLOWEST_RECHECK_US));
        self.rejections.insert(key, Rejection { reason, retry_at: now + pause_us, pause_us, is_locked: false });
        earlier.is_none()
    }

    /// Counts a release as rejected, since the device will not get the secret that it needs.
    pub fn lock(&mut self, release: &Release, reason: String) {
        let locked = Rejection { reason, retry_at: Uptime(u64::MAX), pause_us: 0, is_locked: true };
        self.rejections.entry((release.class.id(), release.version)).or_insert(locked);
    }

    pub fn unlock_all(&mut self) {
        self.rejections.retain(|_, rejection| !rejection.is_locked);
    }

    /// Makes each retry due, as after a first failure. The verdicts stand until new ones replace them.
    pub fn retry_rejections(&mut self) {
        for rejection in self.rejections.values_mut().filter(|it| !it.is_locked) {
            (rejection.retry_at, rejection.pause_us) = (Uptime(0), FIRST_RECHECK_US / 2);
        }
    }

    pub fn rejection(&self, release: &Release) -> Option<&Rejection> {
        self.rejections.get(&(release.class.id(), release.version))
    }

    pub fn is_rejected(&self, release: &(ClassId, Version)) -> bool {
        self.rejections.contains_key(release)
    }

    pub fn note_need(&mut self, release: &Release, origin: Origin, need: Need) {
        self.needs.insert((release.class.id(), release.version, origin), need);
    }

    /// The most memory that a job on `release` may use, on a device with this limit.
    pub fn job_limit_bytes(&self, release: &Release, limit_bytes: u64) -> u64 {
        let was_fatal =
            self.fatal.iter().any(|(class, version)| (class, *version) == (&release.class, release.version));
        memory::for_jobs(limit_bytes).min(if was_fatal { memory::SAFE_JOB_BYTES } else { u64::MAX })
    }

    /// What a route needs, as far as is known.
    pub fn need(&self, route: &Route, limit_bytes: u64) -> Need {
        let found = self.needs.get(&(route.release.class.id(), route.release.version, route.origin)).copied();
        found.unwrap_or_else(|| {
            route.recipe.least_need(route.release.len, self.job_limit_bytes(&route.release, limit_bytes))
        })
    }

    /// By how much a device's limit on memory is too low for a route.
    pub fn over_memory(&self, library: &Library<'_>, route: &Route, limit_bytes: u64) -> u64 {
        let job_limit_bytes = self.job_limit_bytes(&route.release, limit_bytes);
        let need_bytes = self.need(route, limit_bytes).memory_bytes.max(job_limit_bytes);
        let unfetched = route.payloads.iter().filter(|spec| !library.is_whole(spec));
        let fetching = unfetched.map(|spec| memory::limit_to_fetch(spec.len).saturating_sub(limit_bytes));
        fetching.fold(memory::limit_for(need_bytes) - memory::limit_for(job_limit_bytes), u64::max)
    }

    /// Forgets the releases that the device would no longer activate.
    pub fn retain_releases(&mut self, is_target: impl Fn(ClassId, Version) -> bool) {
        self.rejections.retain(|(class, version), _| is_target(*class, *version));
        self.needs.retain(|(class, version, _), _| is_target(*class, *version));
    }

    /// Lifts the bars that have run out, and returns when the plan should next be made for a bar or a recheck.
    pub fn next_change(&mut self, now: Uptime) -> Option<Uptime> {
        self.barred.retain(|_, bar| bar.until > now);
        let rechecks = self.rejections.values().filter(|it| !it.is_locked).map(|rejection| rejection.retry_at);
        rechecks.chain(self.barred.values().map(|bar| bar.until)).filter(|at| *at > now).min()
    }
}
