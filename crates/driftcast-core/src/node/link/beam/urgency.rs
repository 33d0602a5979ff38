//! How old a beam's releases and roots are, and what that makes each revocation worth beside the newest.
//!
//! Ages count up to the newest heartbeat, so that a schedule depends neither on this device's clock nor on any other date.

use super::unit::PROMISE_S;
use crate::node::catalog::Catalog;
use crate::statement::{Release, Statement};
use crate::{Timestamp, Version};

pub const HOUR_S: f64 = 3600.0;
/// A release is [news](super::unit::Lack::News) for this long.
pub const NEWS_S: f64 = 2.0 * HOUR_S;
/// For this long an urgent version or a root is urgent traffic, which may spend a budget's reserve.
pub const URGENT_S: f64 = 6.0 * HOUR_S;
/// The number of those who lack a revocation is taken to fall with the fourth power of its age plus this time.
const SPREAD_S: f64 = 0.5 * HOUR_S;
/// Revocations yield to what has no minimum share as the newest grows old, until after this time they have half of the
/// beam. Otherwise one revocation would hold up every large bundle for good.
const YIELD_S: f64 = 12.0 * HOUR_S;

pub struct Urgency<'a> {
    catalog: &'a Catalog,
    /// The age of the newest revocation or young root.
    newest_s: f64,
    /// The age of the one before that, as far as it is known.
    previous_s: f64,
}

impl<'a> Urgency<'a> {
    pub fn new(catalog: &'a Catalog, releases: impl Iterator<Item = &'a Release>) -> Self {
        let ages = Self { catalog, newest_s: f64::INFINITY, previous_s: f64::INFINITY };
        let roots_s = ages.roots().map(|(_, age_s)| age_s).filter(|age_s| *age_s < URGENT_S);
        // The release that a revocation replaced may have been one too.
        let with_parent = |it: &Release| {
            let age_s = ages.urgent_age_s(it);
            [age_s, age_s + if it.is_urgent_decision() { gap_s(it) } else { f64::INFINITY }]
        };
        let mut all_s = Vec::from_iter(releases.flat_map(with_parent).chain(roots_s));
        all_s.sort_by(f64::total_cmp);
        all_s.dedup();
        let [newest_s, previous_s] = [0, 1].map(|place| all_s.get(place).copied().unwrap_or(f64::INFINITY));
        Self { catalog, newest_s, previous_s }
    }

    /// The most of the beam that revocations take.
    pub fn most_share(&self) -> f64 {
        1.0 - (self.newest_s / YIELD_S).min(1.0) / 2.0
    }

    /// How many lack a revocation of this age for each who lacks the newest. That one stays ahead however old both are.
    pub fn weight(&self, age_s: f64) -> Option<f64> {
        age_s.is_finite().then(|| (1.0 + (age_s - self.newest_s) / (self.newest_s.min(URGENT_S) + SPREAD_S)).powi(-4))
    }

    /// How many lack any release of this age for each who lacks the newest revocation.
    pub fn lackers(&self, age_s: f64) -> f64 {
        ((self.newest_s + SPREAD_S) / (age_s + SPREAD_S)).powi(4)
    }

    /// Whether a revocation or a root is within its promised time.
    pub fn has_young_revocation(&self) -> bool {
        self.newest_s < PROMISE_S
    }

    /// Whether there is a young revocation that came ten minutes or more after the one before had ceased to be young. So
    /// this is false for at least half of the time.
    pub fn has_lone_revocation(&self) -> bool {
        self.has_young_revocation() && self.previous_s - self.newest_s >= 2.0 * PROMISE_S
    }

    /// Whether a revocation or root of this age is the newest, or within its promised time.
    pub fn is_pressing(&self, age_s: f64) -> bool {
        age_s < PROMISE_S || (age_s.is_finite() && age_s <= self.newest_s)
    }

    pub fn release_age_s(&self, release: &Release) -> f64 {
        self.signed_age_s(release, release.issued)
    }

    /// How long a release may be expected to stay the newest: as long as it has so far, or as the one before it did.
    pub fn lifetime_s(&self, release: &Release) -> f64 {
        self.release_age_s(release).max(gap_s(release))
    }

    /// It is infinite if the release has no urgent version.
    pub fn urgent_age_s(&self, release: &Release) -> f64 {
        release.urgent_at().map_or(f64::INFINITY, |at| self.signed_age_s(release, at))
    }

    /// The age of the newest revocation that a listener can read only with the key class.
    pub fn secret_age_s(&self) -> f64 {
        let newest = self.catalog.classes.values().flat_map(|class| &class.newest);
        newest.filter(|it| it.generation().is_some()).map(|it| self.urgent_age_s(it)).fold(f64::INFINITY, f64::min)
    }

    /// The roots after the first, oldest first, each with its age.
    pub fn roots(&self) -> impl Iterator<Item = (&'a Statement, f64)> {
        let trust = &self.catalog.trust;
        (2..).zip(&trust.roots()[1..]).map(move |(epoch, root)| {
            // A root is no younger than a later one, whatever its date says.
            let from_here = (epoch..=trust.epoch()).flat_map(|epoch| trust.root_at(epoch));
            (root, from_here.map(|root| self.age_s(root.issued)).fold(0.0, f64::max))
        })
    }

    fn age_s(&self, time: Timestamp) -> f64 {
        (self.catalog.signed_time().unix_ms() - time.unix_ms()).max(0) as f64 / 1e3
    }

    /// The age of one of a release's dates, by its signer's clock.
    fn signed_age_s(&self, release: &Release, time: Timestamp) -> f64 {
        (self.age_s(time) - self.catalog.delegates.lag_ms(release, &self.catalog.trust) as f64 / 1e3).max(0.0)
    }
}

/// How long before a release's decision the one that it replaces was made. It is infinite if the release names none.
fn gap_s(release: &Release) -> f64 {
    let time_ms = |version: Version| Timestamp(version.counter()).unix_ms();
    let parents = release.lineage.replaces.iter().flatten();
    let gaps_ms = parents.map(|parent| (time_ms(release.decision()) - time_ms(parent.version)).max(0));
    gaps_ms.min().map_or(f64::INFINITY, |gap_ms| gap_ms as f64 / 1e3)
}
