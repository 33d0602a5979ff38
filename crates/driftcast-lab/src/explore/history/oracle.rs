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
use super::records::Records;
use super::rollouts::bundles_of;

/// Publications, by their place in the true order.
pub(super) type Known = BTreeSet<usize>;
/// For each class, a version that was active and the publication that it holds.
pub(super) type Held = BTreeMap<ClassName, (Version, usize)>;

/// Dates are in hundredths of a second, and clocks that are both right may differ by a second.
pub(super) const SLACK_MS: i64 = 1100;

/// A publication that the issuer acknowledged.
pub(super) struct Publication {
    /// The general release, if it has a rollout.
    pub release: Release,
    pub bundle: Bytes,
    pub at_ms: i64,
    /// The earlier ones of its class that it replaced: those that its issuer knew, and all that they replaced.
    pub outranks: Known,
    /// The latest moment, by the true clock or by its own date, at which the issuer called it the newest.
    pub confirmed_ms: i64,
    /// The earlier one that it makes anew, as a revocation of keys does.
    pub remakes: Option<usize>,
}

impl Publication {
    pub fn is_urgent(&self) -> bool {
        self.release.urgent == self.release.version
    }
}

#[derive(Default)]
pub(super) struct Oracle {
    pub publications: Vec<Publication>,
    /// Every release that a site has sent, including those that it signed again.
    signed: Vec<Release>,
    /// The epochs that began with a revocation of keys.
    pub revocations: BTreeSet<u32>,
    /// Those for which the operator chose to replace whatever was signed elsewhere.
    pub overrulings: BTreeSet<u32>,
    /// The thief's publications.
    pub forged: Known,
    /// Every bundle that was offered to an issuer, by its hash.
    pub bundles: BTreeMap<[u8; 32], Bytes>,
    /// The most that any signer's clock has been ahead, and so the most by which a schedule may be early.
    pub most_lead_ms: i64,
}

pub(super) fn require(holds: bool, kind: &str, detail: impl FnOnce() -> String) -> Result<()> {
    if holds { Ok(()) } else { Err(Failure { kind: kind.into(), detail: detail() }.into()) }
}

impl Oracle {
    pub fn publish(&mut self, release: Release, bundle: Bytes, at_ms: i64, known: &Known) -> Result<usize> {
        let is_real = [Version::NONE, release.version].contains(&release.urgent)
            || self.is_urgent(&release.class, release.urgent);
        require(is_real, "urgent", || {
            format!(
                "{} {} has the urgent version {}, which no urgent release has",
                release.class, release.version, release.urgent
            )
        })?;
        // It can name only what it has seen, as in a trust file that outlived its records.
        let is_named = |earlier: &Release| {
            let mut named = release.lineage.replaces.iter().flatten();
            named.any(|id| id.version == earlier.version && earlier.sha256.starts_with(&id.content))
        };
        let known =
            known | &(0..self.publications.len()).filter(|it| is_named(&self.publications[*it].release)).collect();
        let known = known.iter().filter(|place| self.publications[**place].release.class == release.class);
        let mut outranks = Known::new();
        for (place, Publication { release: earlier, outranks: before, .. }) in
            known.map(|it| (it, &self.publications[*it]))
        {
            outranks.extend(before.iter().chain([place]));
            let mut floors = [earlier].into_iter().chain(earlier.staged());
            require(floors.all(|floor| release.may_follow(floor)), "acknowledged", || {
                format!("{} {} was acknowledged, but loses to {}", release.class, release.version, earlier.version)
            })?;
        }
        let confirmed_ms = at_ms.max(release.issued.unix_ms());
        self.publications.push(Publication { release, bundle, at_ms, outranks, confirmed_ms, remakes: None });
        Ok(self.publications.len() - 1)
    }

    pub fn note_signed<'a>(&mut self, releases: impl Iterator<Item = &'a Release>) {
        let new: Vec<_> = releases.filter(|release| !self.signed.contains(release)).cloned().collect();
        self.signed.extend(new);
    }

    /// The publication that a release makes or repeats.
    pub fn identify(&self, release: &Release) -> Option<usize> {
        let first_version = |release: &Release| release.lineage.restates.map_or(release.decision(), |(first, _)| first);
        let key = |release: &Release| (release.class.clone(), first_version(release), release.sha256);
        let general = release.general();
        let alike = self.publications.iter().enumerate().filter(|(_, it)| key(&it.release) == key(&general));
        // The decisions of a rollout share a general bundle, so a restored issuer may give two of them one key.
        alike.min_by_key(|(_, it)| it.release.issued != general.issued).map(|(place, _)| place)
    }

    /// Whether a release of its class has a higher version.
    pub fn has_signed_above(&self, release: &Release) -> bool {
        self.all_signed().any(|it| it.class == release.class && it.version > release.version)
    }

    fn all_signed(&self) -> impl Iterator<Item = &Release> {
        self.publications.iter().map(|publication| &publication.release).chain(&self.signed)
    }

    /// Whether the class has an urgent publication with this version.
    pub fn is_urgent(&self, class: &ClassName, version: Version) -> bool {
        self.publications.iter().any(|it| it.is_urgent() && (&it.release.class, it.release.version) == (class, version))
    }

    /// Whether this version was signed, and an issuer with these records did not publish it.
    pub fn is_strange(&self, class: &ClassName, version: Version, records: &Records) -> bool {
        let bundles: BTreeSet<_> =
            self.all_signed().filter(|it| (&it.class, it.version) == (class, version)).map(|it| it.sha256).collect();
        bundles.len() > usize::from(records.logged.contains(&(class.clone(), version)))
    }

    /// Whether an issuer with these records knows of a class, and has never published it.
    pub fn is_only_heard(&self, class: &ClassName, records: &Records) -> bool {
        records.known.iter().any(|it| self.publications[*it].release.class == *class)
            && !records.has_published_since(class, 0)
    }

    /// Whether a publication is no news to one who has `seen` these.
    pub fn is_seen(&self, place: usize, seen: &Known) -> bool {
        seen.contains(&place)
            || self.is_superseded(place, seen)
            || self.publications[place].remakes.is_some_and(|original| self.is_seen(original, seen))
    }

    pub fn is_superseded(&self, place: usize, known: &Known) -> bool {
        known.iter().any(|later| self.publications[*later].outranks.contains(&place))
    }

    /// Checks a release that an issuer sends while it has these publications in its records. One that was sound when it
    /// was first sent stays so beside a successor whose key was revoked before it, since that may be a thief's.
    pub fn check_sent(&self, release: &Release, known: &Known) -> Result<()> {
        let is_void = |place: &usize| {
            let epoch = self.publications[*place].release.version.epoch();
            self.signed.contains(release)
                && self.revocations.iter().any(|revoked| epoch < *revoked && *revoked <= release.version.epoch())
        };
        let known = &known.iter().copied().filter(|place| !is_void(place)).collect();
        let place = self.identify(release).filter(|_| release.lineage.restates.is_some());
        require(!place.is_some_and(|place| self.is_superseded(place, known)), "undone", || {
            format!("{} {} signs again what its issuer knows to be superseded", release.class, release.version)
        })
    }

    /// Checks a heartbeat of an issuer that has these publications in its records.
    pub fn confirm(&mut self, heartbeat: &Heartbeat, known: &Known, at_ms: i64) -> Result<()> {
        let is_listed = |it: &&Release| heartbeat.listing(it.class.id()).is_some_and(|listing| listing.names(it));
        for place in self.all_signed().filter(is_listed).filter_map(|release| self.identify(release)).collect::<Known>()
        {
            let is_superseded = self.is_superseded(place, known);
            let Publication { release, confirmed_ms, .. } = &mut self.publications[place];
            require(!is_superseded, "confirmed", || {
                format!(
                    "a heartbeat confirms {} {}, which its issuer knows to be superseded",
                    release.class, release.version
                )
            })?;
            *confirmed_ms = at_ms.max(heartbeat.time.unix_ms()).max(*confirmed_ms);
        }
        Ok(())
    }

    /// Checks the bytes that a program would read against what the device says, and returns their publication.
    pub fn check_content(&self, name: &str, release: &Release, shown: Option<Bytes>) -> Result<usize> {
        let place = self
            .identify(release)
            .filter(|place| {
                release.retires || bundles_of(&self.publications[*place].release).any(|it| it == release.sha256)
            })
            .filter(|_| shown.map(|bytes| sha256(&bytes)) == (!release.retires).then_some(release.sha256));
        require(place.is_some(), "integrity", || format!("{name} shows other bytes than were published"))?;
        Ok(place.unwrap_or_default())
    }

    /// Whether a plain revocation of keys takes an urgent publication of the epoch before off a device, unknown to its
    /// issuer. Only the operator can tell whether that was a thief's.
    pub fn must_report(&self, from: (Version, usize), to: (Version, usize)) -> bool {
        let (left, taken) = (&self.publications[from.1], &self.publications[to.1]);
        let epoch = taken.release.version.epoch();
        taken.remakes.is_some()
            && !self.overrulings.contains(&epoch)
            && left.is_urgent()
            && left.release.version.epoch() + 1 == epoch
            && !taken.outranks.contains(&from.1)
    }

    /// Checks a device's move from one version and publication to another.
    pub fn check_move(
        &self,
        name: &str,
        from: (Version, usize),
        to: (Version, usize),
        release: &Release,
    ) -> Result<()> {
        require(to.0 > from.0 || to == from, "monotonic", || format!("{name} went from {from:?} to {to:?}"))?;
        let includes = |place: usize| &self.publications[place].outranks | &Known::from([place]);
        let (had, has) = (includes(from.1), includes(to.1));
        let is_urgent = |place: &usize| self.publications[*place].is_urgent();
        let is_rivalled = |lacked: &usize| has.difference(&includes(*lacked)).any(is_urgent);
        // The operator's own urgent one gives way to a revocation of keys only at the operator's word.
        let is_overruled = |lacked: &usize| {
            let epochs = if self.forged.contains(lacked) { &self.revocations } else { &self.overrulings };
            epochs.iter().any(|epoch| from.0.epoch() < *epoch && *epoch <= release.decision().epoch())
        };
        let is_answered = had.difference(&has).filter(|it| is_urgent(it)).all(|it| is_rivalled(it) || is_overruled(it));
        // A device knows its release's parents. It tells a more distant forebear that was signed again only by dates.
        let is_parent =
            self.publications[from.1].release.lineage.replaces.iter().flatten().any(|id| *id == release.place().id());
        let is_misdated = |it: &Publication| (it.release.issued.unix_ms() - it.at_ms).abs() > SLACK_MS;
        let may_be_misled =
            release.lineage.restates.is_some() && !is_parent && self.publications.iter().any(is_misdated);
        let is_earlier = to.1 != from.1 && had.contains(&to.1) && !may_be_misled;
        require(is_answered && !is_earlier, "undone", || format!("{name} went back from {from:?} to {to:?}"))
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
