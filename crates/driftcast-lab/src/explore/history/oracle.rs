//! The truth about a history, and the checks that follow from it.
//!
//! A check is waived only where the machine had no means to know better. Those cases are the threat model's list of what
//! no design could promise.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use driftcast_core::node::ClassStatus;
use driftcast_core::statement::{Heartbeat, Release};
use driftcast_core::{Bytes, ClassName, Version, sha256};

use super::super::Failure;

/// Publications, by their place in the true order.
pub(super) type Known = BTreeSet<usize>;
/// For each class, a version that was active and the publication that it holds.
pub(super) type Held = BTreeMap<ClassName, (Version, usize)>;

/// Dates are in hundredths of a second, and clocks that are both right may differ by a second.
const SLACK_MS: i64 = 1100;

/// A publication that the issuer acknowledged.
pub(super) struct Publication {
    pub release: Release,
    pub bundle: Bytes,
    pub at_ms: i64,
    /// The earlier ones that the issuer was bound to outrank, since it knew of them or was told to win regardless.
    pub outranks: Known,
    pub was_told_to_win: bool,
    /// The latest moment, by the true clock or by its own date, at which the issuer called it the newest.
    pub confirmed_ms: i64,
}

#[derive(Default)]
pub(super) struct Oracle {
    pub publications: Vec<Publication>,
    /// What rotations have signed again.
    pub repeats: Vec<Release>,
}

pub(super) fn require(holds: bool, kind: &str, detail: impl FnOnce() -> String) -> Result<()> {
    if holds { Ok(()) } else { Err(Failure { kind: kind.into(), detail: detail() }.into()) }
}

impl Oracle {
    pub fn publish(&mut self, release: Release, bundle: Bytes, at_ms: i64, outranks: Known) -> Result<usize> {
        for earlier in outranks.iter().map(|place| &self.publications[*place].release) {
            require(earlier.class != release.class || release.may_follow(earlier), "acknowledged", || {
                format!("{} {} was acknowledged, but loses to {}", release.class, release.version, earlier.version)
            })?;
        }
        let confirmed_ms = at_ms.max(release.issued.unix_ms());
        self.publications.push(Publication { release, bundle, at_ms, outranks, was_told_to_win: false, confirmed_ms });
        Ok(self.publications.len() - 1)
    }

    /// The publication that a release makes or repeats.
    pub fn identify(&self, release: &Release) -> Option<usize> {
        let key = |release: &Release| (release.class.clone(), release.decision(), release.sha256);
        self.publications.iter().position(|publication| key(&publication.release) == key(release))
    }

    /// Checks a heartbeat of an issuer that has these publications in its records.
    pub fn confirm(&mut self, heartbeat: &Heartbeat, known: &Known, at_ms: i64) -> Result<()> {
        let signed = self.publications.iter().map(|publication| &publication.release).chain(&self.repeats);
        let is_listed = |it: &&Release| heartbeat.listing(it.class.id()).is_some_and(|listing| listing.names(it));
        for release in &signed.filter(is_listed).cloned().collect::<Vec<_>>() {
            let later = known.iter().map(|place| &self.publications[*place].release);
            let mut later = later.filter(|later| later.class == release.class && later.decision() > release.decision());
            require(later.next().is_none(), "confirmed", || {
                format!(
                    "a heartbeat confirms {} {}, which its issuer knows to be superseded",
                    release.class, release.version
                )
            })?;
            if let Some(place) = self.identify(release) {
                let confirmed_ms = &mut self.publications[place].confirmed_ms;
                *confirmed_ms = at_ms.max(heartbeat.time.unix_ms()).max(*confirmed_ms);
            }
        }
        Ok(())
    }

    /// Checks the bytes that a program would read against what the device says, and returns their publication.
    pub fn check_content(&self, name: &str, release: &Release, shown: Option<Bytes>) -> Result<usize> {
        let place = self
            .identify(release)
            .filter(|_| shown.map(|bytes| sha256(&bytes)) == (!release.retires).then_some(release.sha256));
        require(place.is_some(), "integrity", || format!("{name} shows other bytes than were published"))?;
        Ok(place.unwrap_or_default())
    }

    /// Checks a device's move from one version and publication to another.
    pub fn check_move(&self, name: &str, from: (Version, usize), to: (Version, usize)) -> Result<()> {
        require(to.0 > from.0 || to == from, "monotonic", || format!("{name} went from {from:?} to {to:?}"))?;
        let (had, has) = (&self.publications[from.1], &self.publications[to.1]);
        // A copy of the issuer that could not know of an earlier publication may have signed below it.
        let was_blind = !had.outranks.contains(&to.1) && has.release.version > had.release.version;
        require(to.1 >= from.1 || was_blind, "undone", || format!("{name} went back from {from:?} to {to:?}"))
    }

    /// Checks the ages of a device whose clock has been right at some time that it remembers.
    pub fn check_ages(
        &self,
        name: &str,
        status: &ClassStatus,
        place: usize,
        since_ms: i64,
        true_ms: i64,
    ) -> Result<()> {
        let publication = &self.publications[place];
        // A date in the future cannot be seen through once it has passed, but nothing is younger than its time here.
        let issued_ms = publication.at_ms.max(publication.release.issued.unix_ms().min(since_ms));
        for (age_s, then_ms) in [(status.age_s, issued_ms), (status.confirmed_age_s, publication.confirmed_ms)] {
            require(age_s.is_none_or(|age_s| (age_s * 1e3) as i64 + SLACK_MS >= true_ms - then_ms), "age", || {
                format!("{name} reports {age_s:?} s for {} ms", true_ms - then_ms)
            })?;
        }
        Ok(())
    }
}
