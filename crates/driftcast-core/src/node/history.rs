//! Superseded releases whose payloads are still worth their room.
//!
//! They hold log bytes and symbols that later payloads repeat, the checkpoints from which a mistake is undone, and what
//! a slow neighbour is in the middle of fetching. A few are [offered](crate::offers) to neighbours. None is activated
//! unless it first becomes its class's fallback.

use std::collections::BTreeSet;

use super::holding::{Holdings, held_in};
use super::library::{self, Index};
use crate::log::FORMER_CHECKPOINTS;
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::{Uptime, Version};

/// A listener on a slow link may hear a few symbols each of this many releases before it has enough.
const MAX_RELEASES: usize = 64;
/// A payload is *leased* while a neighbour is fetching it. This many of the oldest releases with such a payload are
/// kept whole, and this many of the newest.
const MAX_LEASED: usize = 2;

/// One class's former releases, newest first.
#[derive(Default)]
pub struct History {
    /// The catalog's releases when it was last looked at.
    current: Vec<Release>,
    former: Vec<Former>,
    /// The version that a neighbour has offered as a donor, and when. Its checkpoint may be fetched.
    pub donor: Option<(Version, Uptime)>,
    /// The latest position of a release that was followed by one with another [`crate::statement::Delivery::setting`].
    pub other_setting_at: Option<u64>,
}

struct Former {
    release: Release,
    /// Its held payloads that have something which no newer one has.
    kept: Vec<PayloadSpec>,
    /// How many whole checkpoints of newer former releases are kept. Room goes to the lowest depth first.
    depth: usize,
}

impl History {
    /// Adds a release that the store had at the start, or that has just been displaced.
    pub fn remember(&mut self, release: Release) {
        if self.releases().all(|known| *known != release) {
            self.former.push(Former { release, kept: Vec::new(), depth: 0 });
        }
    }

    pub fn releases(&self) -> impl Iterator<Item = &Release> {
        self.former.iter().map(|former| &former.release)
    }

    pub fn is_donor(&self, release: &Release) -> bool {
        self.donor.is_some_and(|(version, _)| version == release.version)
    }

    pub fn donors(&self) -> impl Iterator<Item = &Release> {
        self.releases().filter(|release| self.is_donor(release))
    }

    /// The payloads to keep if there is room, each with how many whole checkpoints are worth more than it.
    pub fn kept(&self) -> impl Iterator<Item = (usize, &PayloadSpec)> {
        self.former.iter().flat_map(|former| former.kept.iter().map(|spec| (former.depth, spec)))
    }

    /// Takes over the releases that the catalog has given up.
    pub fn follow(&mut self, current: Vec<Release>, newest: Option<&Release>) {
        let newest = newest.filter(|newest| !newest.lineage.is_superseded);
        let end = newest.map(|newest| newest.position());
        let mut releases = std::mem::replace(&mut self.current, current);
        releases.extend(self.former.drain(..).map(|former| former.release));
        // A log only grows, so a release that lies beyond the newest is of a log that the issuer has abandoned.
        // A halt goes back to before the staged steps, from which the next rollout may still lead on.
        let is_in_log = |release: &Release| end.is_none_or(|end| release.general_body().position() <= end);
        releases.retain(|release| !self.current.contains(release) && is_in_log(release));
        releases.sort_by_key(|release| std::cmp::Reverse(release.version));
        releases.dedup();
        let setting = newest.map(|newest| newest.setting());
        // The newest's capsule is made before it has displaced the active release.
        let held = self.current.iter().filter(|release| newest.is_some() && is_in_log(release));
        let others = held.chain(&releases).filter(|release| !release.is_staged() && Some(release.setting()) != setting);
        let other = others.max_by_key(|release| release.version);
        self.other_setting_at = self.other_setting_at.max(other.map(|release| release.tip()));
        self.former.extend(releases.into_iter().map(|release| Former { release, kept: Vec::new(), depth: 0 }));
    }

    /// Forgets the releases that no longer add anything. Those that are `offered` keep all their whole payloads, and the
    /// `earliest` of the newest's urgent version keeps at least its statement.
    pub fn prune(
        &mut self,
        offered: [Option<Version>; 3],
        earliest: Option<Version>,
        holdings: &Holdings,
        now: Uptime,
    ) {
        if self.former.is_empty() {
            return;
        }
        let releases = Vec::from_iter(self.former.drain(..).map(|former| former.release));
        let mut cover = Cover { holdings, index: Index::default(), seen: BTreeSet::new() };
        self.current.iter().for_each(|release| drop(cover.add(release)));
        let leased = leased(&releases, &cover, now);
        let is_held = held_in(holdings);
        let whole = |release: &Release| release.payloads().copied().filter(is_held).collect();
        let mut checkpoints = 0;
        for release in releases {
            let (mut kept, mut depth) = (cover.add(&release), checkpoints);
            let checkpoint = &release.checkpoint.payload;
            checkpoints += usize::from(kept.contains(checkpoint) && is_held(checkpoint));
            let is_earliest = earliest == Some(release.version);
            if leased.contains(&release) {
                (kept, depth) = (whole(&release), 0);
            } else if checkpoints > FORMER_CHECKPOINTS || self.former.len() >= MAX_RELEASES {
                self.former.extend(is_earliest.then_some(Former { release, kept: Vec::new(), depth }));
                continue;
            } else if offered.contains(&Some(release.version)) {
                kept = whole(&release);
            }
            let is_kept = !kept.is_empty() || is_earliest || self.is_donor(&release);
            self.former.extend(is_kept.then_some(Former { release, kept, depth }));
        }
    }
}

/// For each of a few payloads that have been asked for, the newest release that names it. They are the oldest, so that
/// a long transfer can end, and the newest, since the oldest may have been given up.
fn leased(releases: &[Release], current: &Cover<'_>, now: Uptime) -> Vec<Release> {
    let mut seen = current.seen.clone();
    let is_leased = |spec: &PayloadSpec| current.holdings.get(&spec.id).is_some_and(|held| held.leased_until > now);
    let mut has_lease = |release: &&Release| {
        let own: Vec<_> = release.payloads().filter(|spec| seen.insert(spec.id)).collect();
        own.into_iter().any(is_leased)
    };
    let all: Vec<_> = releases.iter().filter(|release| has_lease(release)).collect();
    all.iter().rev().take(MAX_LEASED).chain(all.iter().take(MAX_LEASED)).map(|release| (*release).clone()).collect()
}

/// The payloads that have been looked at so far.
struct Cover<'a> {
    holdings: &'a Holdings,
    index: Index,
    seen: BTreeSet<PayloadId>,
}

impl Cover<'_> {
    /// Returns the release's payloads of which something is held that was not covered before.
    fn add(&mut self, release: &Release) -> Vec<PayloadSpec> {
        let mut new = Vec::new();
        for (spec, contents) in library::contents(release).collect::<Vec<_>>().into_iter().rev() {
            let Some(holding) = self.holdings.get(&spec.id).filter(|_| self.seen.insert(spec.id)) else { continue };
            if self.index.find_all(&contents).is_some() {
                continue;
            }
            match holding.partial() {
                None => self.index.add(spec, &contents),
                Some(partial) if partial.touched == 0 => continue,
                Some(_) => {}
            }
            new.push(*spec);
        }
        new
    }
}
