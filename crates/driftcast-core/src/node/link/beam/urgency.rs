//! How old a beam's releases and roots are, and what that makes each revocation worth beside the newest.
//!
//! Ages count up to the newest heartbeat, so that a schedule depends neither on this device's clock nor on any other date.

use super::unit::PROMISE_S;
use crate::Timestamp;
use crate::node::catalog::Catalog;
use crate::statement::{Release, Statement};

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
}

impl<'a> Urgency<'a> {
    pub fn new(catalog: &'a Catalog, releases: impl Iterator<Item = &'a Release>) -> Self {
        let ages = Self { catalog, newest_s: f64::INFINITY };
        let roots_s = ages.roots().map(|(_, age_s)| age_s).filter(|age_s| *age_s < URGENT_S);
        let newest_s = releases.map(|it| ages.urgent_age_s(it)).chain(roots_s).fold(f64::INFINITY, f64::min);
        Self { catalog, newest_s }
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

    /// Whether a revocation or root of this age is the newest, or within its promised time.
    pub fn is_pressing(&self, age_s: f64) -> bool {
        age_s < PROMISE_S || (age_s.is_finite() && age_s <= self.newest_s)
    }

    pub fn release_age_s(&self, release: &Release) -> f64 {
        self.signed_age_s(release, release.issued)
    }

    /// It is infinite if the release has no urgent version.
    pub fn urgent_age_s(&self, release: &Release) -> f64 {
        release.urgent_at().map_or(f64::INFINITY, |at| self.signed_age_s(release, at))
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
