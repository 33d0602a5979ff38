//! The state with its statements verified, and what follows from it for each class. Nothing here does I/O.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use driftcast_format::statement::{BlindSpot, Listing, Release, RootBody, Trust};
use driftcast_format::{ClassName, Version};
use serde::Serialize;

use super::state::{Entry, State};
use super::void;
use crate::history::{History, Mark, Outcome, Source};

/// How far the issuer's release of a class can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// It is what the class holds.
    Current,
    /// It ended the class.
    Ended,
    /// The newest release is from another listed key: a delegate's, or to a delegate the issuer's.
    Delegated,
    /// The issuer lacks the newest release that it signed, or its payloads: it was restored, rebuilt or damaged.
    Behind,
    /// Devices have a later or different release, which this issuer's key signed and its log does not list.
    Overtaken,
    /// The issuer was restored, rebuilt or copied since it last published the class, so a later release may exist.
    Unknown,
    /// It is signed, but is not sent until the spare can record it: the disk is full or failing.
    Unsent,
    /// A later root has replaced the key that signed it, so devices with that root refuse it.
    Retired,
}

pub(crate) struct Ledger {
    pub state: State,
    pub trust: Trust,
    pub classes: BTreeMap<ClassName, Verdict>,
    /// The newest versions that the spare has no room for. The rest of the ledger is without them.
    pub unsent: BTreeMap<ClassName, Version>,
}

/// How one class stands.
pub(crate) struct Verdict {
    pub outcome: Outcome,
    /// The winner's mark, or if no decision is trusted the highest.
    pub newest: (Mark, Source),
    /// The winner if it is in the log, or else the last release that is.
    pub own: Option<(Entry, Release)>,
    /// The statements that the roots bear out.
    verified: BTreeMap<Mark, Release>,
}

impl Ledger {
    /// A statement that does not verify, such as one under a twin root, is never sent, built on or signed again.
    pub fn new(state: State, trust: Trust) -> Self {
        let mut classes = BTreeMap::new();
        for (name, class) in &state.classes {
            let verify = |entry: &Entry| {
                let release = trust.verify_release(&entry.release.0).ok()?;
                (release.class == *name && Mark::from(&*release) == entry.mark).then(|| (entry.mark.clone(), release))
            };
            let verified = class.entries.iter().filter_map(verify).collect();
            let outcome = class.history.outcome(&|mark| is_trusted(&state, &trust, &verified, mark));
            let highest = class.history.marks.last_key_value().map(|(mark, source)| (mark.clone(), *source));
            let Some(newest) = outcome.winner.clone().or(highest) else { continue };
            let own = match &outcome.winner {
                Some((winner, Source::Log)) => Some(winner.clone()),
                _ => class.history.last_logged(),
            };
            let own = own.and_then(|own| Some((class.entry(&own)?.clone(), verified.get(&own)?.clone())));
            classes.insert(name.clone(), Verdict { outcome, newest, own, verified });
        }
        let mut ledger = Self { state, trust, classes, unsent: BTreeMap::new() };
        void::spent_names(&ledger).iter().for_each(|class| drop(ledger.classes.remove(class)));
        ledger
    }

    pub fn trusts(&self, class: &ClassName) -> impl Fn(&Mark) -> bool {
        let verified = self.classes.get(class).map(|verdict| &verdict.verified);
        move |mark| verified.is_some_and(|verified| is_trusted(&self.state, &self.trust, verified, mark))
    }

    /// The releases of a class whose statements the state has, and the roots bear out.
    pub fn verified(&self, class: &ClassName) -> impl Iterator<Item = &Release> {
        self.classes.get(class).into_iter().flat_map(|verdict| verdict.verified.values())
    }

    /// A release's statement, if it is one of those.
    pub fn release(&self, class: &ClassName, mark: &Mark) -> Option<&Release> {
        self.classes.get(class)?.verified.get(mark)
    }

    /// The blind spots that a release's statement gives.
    pub fn blind_spots(&self, class: &ClassName, mark: &Mark) -> &[BlindSpot] {
        self.release(class, mark).map_or(&[], |release| &release.lineage.blind_spots)
    }

    /// The winner's statement, wherever it was signed.
    pub fn winner(&self, class: &ClassName) -> Option<&Release> {
        self.release(class, &self.classes.get(class)?.outcome.winner.as_ref()?.0)
    }

    /// The release that the next one is built on.
    pub fn own(&self, class: &ClassName) -> Option<&(Entry, Release)> {
        self.classes.get(class)?.own.as_ref()
    }

    /// The class's own release, if it is the winner. An issuer must not offer what it knows to be superseded.
    pub fn offered(&self, class: &ClassName) -> Option<&(Entry, Release)> {
        let winner = &self.classes.get(class)?.outcome.winner.as_ref()?.0;
        self.own(class).filter(|(entry, _)| entry.mark == *winner)
    }

    /// The [offered](Self::offered) release, if devices with the newest root take it.
    pub fn in_force(&self, class: &ClassName) -> Option<&Release> {
        self.offered(class).map(|(_, own)| own).filter(|own| self.trust.upholds(own))
    }

    /// Whether the class has no bundle, not even a staged one.
    pub fn is_ended(&self, class: &ClassName) -> bool {
        self.classes.get(class).is_none_or(|verdict| self.state.history(class).ends_class(&verdict.newest.0))
    }

    /// What is [offered](Self::offered) of each class.
    pub fn offers(&self) -> impl Iterator<Item = (&ClassName, &(Entry, Release))> {
        self.classes.keys().filter_map(|class| Some((class, self.offered(class)?)))
    }

    /// Whether a release may exist that is later than the class's own, although the history shows none: after a restore,
    /// in an epoch whose rotation this state has not seen, or from a delegate.
    pub fn may_be_superseded(&self, class: &ClassName, own: &Release) -> bool {
        let was_delegated = |epoch| self.trust.root_at(epoch).is_ok_and(|root| is_delegated(root, class));
        self.state.restores.may_lack_release(class)
            || (own.version.epoch()..self.trust.epoch()).any(was_delegated)
            || self.has_unseen_rotation_since(own)
    }

    /// Whether a later root was made apart from this state. A root does not say whether it revoked the keys before it.
    fn has_unseen_rotation_since(&self, own: &Release) -> bool {
        (own.version.epoch()..self.trust.epoch()).any(|epoch| !self.state.rotations.contains(&(epoch + 1)))
    }

    /// The [renewal](Self::renewal) that is due if every mark is true.
    pub fn claimed_renewal(&self, class: &ClassName) -> Option<Mark> {
        self.renewal(class, self.state.history(class))
    }

    /// The release by which the winner must be signed again, if devices would refuse it as it is. Only the `signed`
    /// history can put it above a rival.
    pub fn renewal(&self, class: &ClassName, signed: &History) -> Option<Mark> {
        let ((_, own), verdict) = (self.offered(class)?, &self.classes[class]);
        if !self.trust.upholds(own) && self.has_unseen_rotation_since(own) {
            // Its key may have been stolen, and the thief may have written it to the log.
            return None;
        }
        let trusts = self.trusts(class);
        let is_obstructed = verdict.outcome.obstacles.iter().any(&trusts);
        let is_contested = is_obstructed || verdict.outcome.losers.iter().any(&trusts);
        let is_carried = !self.trust.upholds(own) && (is_contested || !self.may_be_superseded(class, own));
        let lowest = Version::new(self.trust.epoch(), self.trust.root().issued.0);
        (is_obstructed || is_carried).then(|| self.state.history(class).renewal(&trusts, lowest, signed))?
    }

    pub fn standing(&self, class: &ClassName) -> Standing {
        match (self.classes.get(class).map(|verdict| verdict.newest.1), self.own(class)) {
            _ if self.unsent.contains_key(class) => Standing::Unsent,
            (Some(Source::Stranger), _) => Standing::Overtaken,
            (Some(Source::Colleague), _) if !self.is_silenced(class) => Standing::Delegated,
            (Some(Source::Log), Some((_, own))) if !self.trust.upholds(own) => Standing::Retired,
            (Some(Source::Log), Some(_)) if self.state.restores.may_lack_release(class) => Standing::Unknown,
            (Some(Source::Log), Some((_, own))) if own.retires && own.rollout.is_none() => Standing::Ended,
            (Some(Source::Log), Some(_)) => Standing::Current,
            _ => Standing::Behind,
        }
    }

    /// Whether this issuer has taken the class back from the key that signed its newest release.
    fn is_silenced(&self, class: &ClassName) -> bool {
        let verdict = &self.classes[class];
        let is_dropped = verdict.verified.get(&verdict.newest.0).is_some_and(|newest| !self.trust.upholds(newest));
        is_dropped && self.state.rotations.contains(&self.trust.epoch())
    }

    /// Whether the class's newest known release is one that the newest root has left behind.
    pub fn is_lapsed(&self, class: &ClassName) -> bool {
        let Some(Verdict { newest: (newest, _), verified, .. }) = self.classes.get(class) else { return false };
        let root = self.trust.root();
        let is_another_keys =
            is_delegated(root, class) || root.panel_of(class).is_some() || self.standing(class) == Standing::Delegated;
        let is_void = verified.get(newest).is_some_and(|release| !self.trust.upholds(release));
        newest.rank.version.epoch() < self.trust.epoch() && (is_void || !is_another_keys)
    }

    /// A bound for each delegated class, by the latest that is known here: what this issuer last decided, of which the
    /// delegate may not have heard, or a delegate's release that has won since, whose own heartbeat a relay may hide.
    ///
    /// A heartbeat may not have room for all. Those come first of which no delegate can be relied on to tell.
    pub fn delegated_bounds(&self) -> impl Iterator<Item = Listing> {
        let delegated = self.classes.keys().filter(|class| is_delegated(self.trust.root(), class));
        let mut latest = Vec::from_iter(delegated.filter_map(|class| self.latest_known(class)));
        latest.sort_by_key(|(release, is_delegates)| {
            (*is_delegates, self.is_ended(&release.class), release.retires.then_some(Reverse(release.version)))
        });
        latest.into_iter().map(|(release, _)| match self.sure_release(&release.class) == Some(release) {
            true => Listing::at_least_own(release),
            false => Listing::at_least(release),
        })
    }

    /// The highest release of a class that a device must not be confirmed without, and whether a listed delegate signed
    /// it. One whose key was replaced counts too, since no rotation signs it again and it may be a revocation.
    fn latest_known(&self, class: &ClassName) -> Option<(&Release, bool)> {
        let (accepted, Verdict { outcome, own, verified, .. }) =
            (&self.state.history(class).accepted, self.classes.get(class)?);
        let winner = outcome.winner.as_ref().filter(|(_, source)| *source == Source::Colleague);
        let winner = winner.and_then(|(mark, _)| verified.get(mark)).map(|it| (it, self.trust.upholds(it)));
        let own = own.iter().filter(|(entry, own)| self.trust.upholds(own) || !accepted.contains(&entry.mark.id()));
        winner.into_iter().chain(own.map(|(_, own)| (own, false))).max_by_key(|(release, _)| release.version)
    }

    /// The release that a heartbeat may call the class's newest.
    pub fn vouched(&self, class: &ClassName) -> Option<&Release> {
        self.sure_release(class).filter(|_| !is_delegated(self.trust.root(), class))
    }

    /// The class's own release, if this issuer knows of no later one, can have forgotten none, and every device takes it.
    fn sure_release(&self, class: &ClassName) -> Option<&Release> {
        let is_sure = self.standing(class) == Standing::Current && self.classes[class].outcome.obstacles.is_empty();
        // Each side of a list's conflict lacks the other's changes.
        let is_whole = |release: &Release| !release.is_list || self.classes[class].outcome.rivals().is_empty();
        self.offered(class).map(|(_, release)| release).filter(|release| is_sure && is_whole(release))
    }
}

fn is_trusted(state: &State, trust: &Trust, verified: &BTreeMap<Mark, Release>, mark: &Mark) -> bool {
    state.revocations.last().is_none_or(|epoch| mark.rank.version.epoch() >= *epoch)
        || verified.get(mark).is_some_and(|it| trust.upholds(it))
}

/// Whether `class` has a delegate, who may have signed releases that are unknown here.
pub(crate) fn is_delegated(root: &RootBody, class: &ClassName) -> bool {
    root.release_keys.iter().any(|listed| listed.delegates(class))
}
