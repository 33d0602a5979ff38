//! The recent releases, and what has been counted of each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::claim::{Claim, Digests, Gap};
use super::counts::{Counts, Coverage, Point, ReleaseCoverage, Stance};
use super::uptake::{self, Spot};
use crate::node::catalog::{Catalog, Class};
use crate::statement::Release;
use crate::wire::{Advert, Inventory, Uptake};
use crate::{ClassId, Uptime, Version};

/// This many releases are kept beside each class's newest, and its newest urgent one.
const MAX_SUPERSEDED: usize = 32;
/// This many retirements are kept, apart from those.
const MAX_RETIREMENTS: usize = 64;
/// A *run* of arrivals ends with a pause this long. One radio can pose as hundreds, so a run of more than [`MAX_RUN`]
/// counts only as its first, and one more each minute.
const RUN_PAUSE_US: u64 = 5_000_000;
const MAX_RUN: u32 = 12;
const THINNED_US: u64 = 60_000_000;

pub struct Ledger {
    run: Run,
    /// The nonces of the last few arrivals, which are random and last a minute. A radio forgets its neighbours in a fade,
    /// and by then it has brought them up to date.
    nonces: VecDeque<[u8; 2]>,
    began: Uptime,
    pub digests: Digests,
    /// Each class's are in the order of their versions.
    entries: Vec<Entry>,
}

#[derive(Default)]
struct Run {
    arrivals: u32,
    heard_at: Uptime,
    /// When it last had an arrival that stays counted however long it gets.
    sampled_at: Uptime,
}

struct Entry {
    /// Its age is the step in which the guests were last counted.
    counted: ReleaseCoverage,
    class: ClassId,
    decision: Version,
    /// Where a guest's gaps may have its uptake of the staged release, while that is the class's newest.
    spot: Option<Spot>,
    /// The serials of the first digest that had it, and of the first that had a later release.
    serials: (u32, u32),
    /// When the node heard of it, and its age then.
    heard_at: Uptime,
    heard_us: u64,
    /// How many points the passers-by had after the first arrival of the run, and the last of them.
    at_run_start: (usize, Option<Point>),
}

impl Entry {
    /// `last` is the entry before it in its class.
    fn new(release: &Release, last: Option<&Self>, serial: u32, heard_at: Uptime, time_ms: Option<i64>) -> Self {
        let age_ms = time_ms.and_then(|time_ms| u64::try_from(time_ms - release.issued.unix_ms()).ok());
        let heard_us = age_ms.unwrap_or(0).saturating_mul(1_000);
        let mut counted = ReleaseCoverage { is_undated: age_ms.is_none(), ..ReleaseCoverage::new(release) };
        // The urgent version of a halt may lie below its parent, which then shows that the halt brought it.
        counted.is_urgent |= last.is_some_and(|last| {
            let is_parent = matches!(release.lineage.replaces.as_deref(), Some([it]) if it.version == last.decision);
            is_parent && release.repeats.is_none() && last.counted.urgent < release.urgent
        });
        // A repeat has the date of the decision that it signs again, so its curve starts with that one's.
        let step_s = Point::step((heard_us / 1_000_000).try_into().unwrap_or(u32::MAX)).start;
        let repeated = last.filter(|last| last.decision == release.decision());
        counted.guests.extend(repeated.iter().flat_map(|it| &it.counted.guests).filter(|point| point.age_s < step_s));
        Self {
            counted,
            class: release.class.id(),
            decision: release.decision(),
            spot: None,
            serials: (serial, u32::MAX),
            heard_at,
            heard_us,
            at_run_start: (0, None),
        }
    }

    fn rank(&self) -> (u64, ClassId) {
        (self.counted.issued_unix_s, self.class)
    }

    fn age_s(&self, now: Uptime) -> u32 {
        (self.heard_us.saturating_add(now.since(self.heard_at)) / 1_000_000).try_into().unwrap_or(u32::MAX)
    }

    fn step_s(&self, now: Uptime) -> u32 {
        Point::step(self.age_s(now)).start
    }

    fn stance_of(&self, claim: &Claim) -> Stance {
        claim.stance(&self.counted, self.class, self.serials)
    }

    fn stance_on(&self, advert: &Advert, page: &Inventory) -> Stance {
        let (known, gap) = (page.version_of(self.class), Gap::on_page(advert, page).find(|it| it.is_of(self.class)));
        match gap {
            _ if known < self.counted.version => Stance::Behind,
            Some(gap) => gap.stance(&self.counted, known == self.counted.version),
            None => Stance::Current,
        }
    }

    /// As [`Claim::uptake`]. Only a page shows it.
    fn uptake_on(&self, advert: &Advert) -> Option<Option<Uptake>> {
        let page = advert.inventory.as_ref().filter(|_| self.counted.staged.is_some())?;
        let place = page.newest.iter().position(|entry| *entry == (self.class, self.counted.version))?;
        Some(advert.stages.at(place as u32))
    }

    /// The guests' point just now, unless their counts are what they last were.
    fn guests(&self, now: Uptime, claims: &BTreeMap<Claim, u32>) -> Option<Point> {
        let add = |counts: Counts, (claim, guests): (&Claim, &u32)| {
            match claim.takes(self.class) {
                Some(true) => {}
                Some(false) => return counts,
                None => return counts.with(Stance::Unknown, *guests),
            }
            let counts = counts.with(self.stance_of(claim), *guests);
            let uptake = claim.uptake(&self.counted, self.class, self.spot, self.serials);
            uptake.map_or(counts, |it| counts.with_uptake(it, *guests))
        };
        let counts = devices(claims).fold(Counts::default(), add);
        let has_changed = self.counted.guests.last().is_none_or(|last| last.counts != counts);
        has_changed.then(|| Point { age_s: self.step_s(now), counts })
    }
}

impl Ledger {
    pub fn new(began: Uptime) -> Self {
        Self { run: Run::default(), nonces: VecDeque::new(), began, digests: Digests::default(), entries: Vec::new() }
    }

    /// Takes in the releases that are new. `time_ms` is the time, if the node knows it.
    pub fn follow(&mut self, catalog: &Catalog, digests: (u32, [u8; 4]), now: Uptime, time_ms: Option<i64>) {
        let Some(serial) = self.digests.add(digests.0, digests.1) else { return };
        for (id, class) in &catalog.classes {
            let Some(newest) = &class.newest else { continue };
            for release in class.known_releases().find(|it| it.version == newest.urgent).into_iter().chain([newest]) {
                let last = self.entries.iter_mut().rfind(|entry| entry.class == *id);
                if last.as_ref().is_none_or(|last| last.counted.version < release.version) {
                    let entry = Entry::new(release, last.as_deref(), serial, now, time_ms);
                    last.into_iter().for_each(|last| last.serials.1 = serial);
                    self.entries.push(entry);
                }
            }
        }
        let spots = uptake::spots(catalog);
        for entry in &mut self.entries {
            entry.spot = spots.get(&(entry.class, entry.counted.version)).copied();
        }
        let is_retirement = |entry: &Entry| entry.counted.retires && entry.serials.1 == u32::MAX;
        let retirements = self.entries.iter().filter(|entry| is_retirement(entry)).map(Entry::rank);
        let last_dropped = BTreeSet::from_iter(retirements).into_iter().nth_back(MAX_RETIREMENTS);
        let (mut with_urgent, mut superseded) = (BTreeSet::new(), 0);
        self.entries.reverse();
        self.entries.retain(|entry| {
            let is_newest = (entry.counted.is_urgent && with_urgent.insert(entry.class)) || entry.serials.1 == u32::MAX;
            let is_kept = (is_newest && is_live(catalog, entry.class))
                || (is_retirement(entry) && Some(entry.rank()) > last_dropped);
            superseded += usize::from(!is_kept);
            is_kept || superseded <= MAX_SUPERSEDED
        });
        self.entries.reverse();
    }

    /// Counts the first advert of a device that has come within range.
    pub fn count_passer(&mut self, now: Uptime, catalog: &Catalog, advert: &Advert) {
        if self.nonces.contains(&advert.nonce) {
            return;
        }
        self.nonces.truncate(MAX_RUN as usize);
        self.nonces.push_front(advert.nonce);
        if now.since(self.run.heard_at) >= RUN_PAUSE_US {
            self.run = Run { sampled_at: now, ..Run::default() };
        }
        (self.run.arrivals, self.run.heard_at) = (self.run.arrivals.saturating_add(1), now);
        if self.run.arrivals <= MAX_RUN {
            self.add_passer(now, catalog, advert);
        } else if self.run.arrivals == MAX_RUN + 1 {
            for Entry { counted, at_run_start: (points, last), .. } in &mut self.entries {
                counted.passers.splice(points.saturating_sub(1).., *last);
            }
        } else if now.since(self.run.sampled_at) >= THINNED_US {
            self.run.sampled_at = now;
            self.add_passer(now, catalog, advert);
        }
        for Entry { counted, at_run_start, .. } in self.entries.iter_mut().take_while(|_| self.run.arrivals == 1) {
            *at_run_start = (counted.passers.len(), counted.passers.last().copied());
        }
    }

    fn add_passer(&mut self, now: Uptime, catalog: &Catalog, advert: &Advert) {
        if advert.inventory.as_ref().is_some_and(|page| may_be_of_other_fleet(catalog, page)) {
            return;
        }
        let mut claim = Claim::default();
        claim.hear_advert(&self.digests, advert);
        for entry in &mut self.entries {
            let stance = match &advert.inventory {
                Some(page) if page.covers(entry.class) && !advert.skips(entry.class) => entry.stance_on(advert, page),
                Some(_) => continue,
                None => entry.stance_of(&claim),
            };
            let uptake = entry.uptake_on(advert);
            let (age_s, passers) = (entry.step_s(now), &mut entry.counted.passers);
            let before = passers.pop_if(|last| last.age_s == age_s).map(|last| last.counts);
            let counts = before.unwrap_or_default().with(stance, 1);
            passers.push(Point { age_s, counts: uptake.map_or(counts, |uptake| counts.with_uptake(uptake, 1)) });
        }
    }

    /// Counts the guests for each release whose age has reached a new step.
    pub fn count_guests(&mut self, now: Uptime, claims: &BTreeMap<Claim, u32>) {
        for entry in &mut self.entries {
            let step_s = entry.step_s(now);
            if std::mem::replace(&mut entry.counted.age_s, step_s) != step_s || entry.counted.guests.is_empty() {
                let point = entry.guests(now, claims);
                entry.counted.guests.extend(point);
            }
        }
    }

    pub fn coverage(
        &self,
        now: Uptime,
        time_ms: Option<i64>,
        catalog: &Catalog,
        claims: &BTreeMap<Claim, u32>,
    ) -> Coverage {
        let release = |entry: &Entry| {
            let mut release = ReleaseCoverage { age_s: entry.age_s(now), ..entry.counted.clone() };
            release.guests.extend(entry.guests(now, claims));
            release
        };
        let is_released = |entry: &&Entry| catalog.classes.get(&entry.class).is_some_and(|it| it.newest.is_some());
        let unreleased = catalog.classes.values().filter(|class| class.newest.is_none());
        Coverage {
            format: Coverage::FORMAT,
            run: None,
            fleet: catalog.trust.fleet().to_string(),
            counted_s: (now.since(self.began) / 1_000_000) as u32,
            counted_unix_s: time_ms.and_then(|time_ms| u64::try_from(time_ms / 1_000).ok()),
            guests: devices(claims).map(|(_, guests)| guests).sum(),
            releases: self.entries.iter().filter(is_released).map(release).collect(),
            epoch: catalog.trust.epoch(),
            unreleased: unreleased.map(|class| class.name.clone()).collect(),
        }
    }
}

fn devices(claims: &BTreeMap<Claim, u32>) -> impl Iterator<Item = (&Claim, &u32)> {
    claims.iter().filter(|(claim, _)| !claim.is_issuers)
}

fn is_live(catalog: &Catalog, class: ClassId) -> bool {
    catalog.classes.get(&class).is_some_and(Class::is_live)
}

/// An advert does not name its fleet. One that lists a release which is known here is of this fleet, and one that
/// lists only older versions counts as behind. One that lists an unheard-of newer version and nothing known is left out.
fn may_be_of_other_fleet(catalog: &Catalog, page: &Inventory) -> bool {
    let is_known = |(id, version): &(ClassId, Version)| {
        catalog.classes.get(id).is_some_and(|it| it.known_releases().any(|it| it.version == *version))
    };
    let before_epoch = Version::new(catalog.trust.epoch(), 0);
    let is_ahead = |(id, version): &(ClassId, Version)| {
        *version > catalog.classes.get(id).map_or(before_epoch, Class::newest_version)
    };
    page.newest.iter().any(is_ahead) && !page.newest.iter().any(is_known)
}
