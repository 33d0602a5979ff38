//! Which revocations and decisions the signers of a delegated class have heard of. Each release hands that on to the next
//! as version vectors, so a signer can tell that its own was replaced unheard, however many releases it has missed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use driftcast_format::statement::{Awareness, PublicKey, Release, ReleaseKey, SignerId, Trust};
use driftcast_format::{ClassName, Version};

use super::ledger::Ledger;
use crate::history::Mark;

/// Each takes about six bytes of a release, which may be a revocation. A root lists no more keys than this, so only a
/// class whose delegates have been replaced has more signers. The longest silent then pass for unheard.
const MAX_SIGNERS: usize = 16;

/// What a vector counts.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    Revocations,
    Decisions,
}

impl Subject {
    fn version_of(self, mark: &Mark) -> Version {
        match self {
            Self::Revocations => mark.urgent(),
            Self::Decisions => mark.id().version,
        }
    }

    /// What a release that does not say is taken to have heard. A needless conflict can be settled, and a hidden one
    /// undoes a revocation. But no routine release of an earlier program should raise an alarm.
    fn assumed(self, mark: &Mark) -> Awareness {
        let through = match self {
            Self::Revocations => Version::NONE,
            Self::Decisions => mark.id().version,
        };
        Awareness { through, signers: Vec::new() }
    }
}

/// What a new decision that `key` signs has heard of: all that the class's latest releases had, and those themselves.
pub(crate) fn of_next(ledger: &Ledger, class: &ClassName, key: PublicKey, subject: Subject) -> Awareness {
    let (mut through, mut latest) = (Version::NONE, BTreeMap::new());
    for mark in ledger.state.history(class).live() {
        let told = ledger.release(class, &mark).map(|release| told_by(&ledger.trust, release, subject));
        let told = told.unwrap_or_else(|| subject.assumed(&mark));
        // A thief must not answer for revocations that are still to come.
        let bounded = |version: Version| version.min(subject.version_of(&mark));
        through = through.max(bounded(told.through));
        for (signer, version) in told.signers {
            let known = latest.entry(signer).or_insert(Version::NONE);
            *known = bounded(version).max(*known);
        }
    }
    let own = ledger.trust.root().release_keys.iter().find(|listed| listed.key == key).map(id);
    let mut signers: Vec<_> = latest.into_iter().filter(|(signer, _)| Some(*signer) != own).collect();
    signers.sort_by_key(|(_, version)| Reverse(*version));
    signers.truncate(MAX_SIGNERS);
    signers.retain(|(_, version)| *version > through);
    Awareness { through, signers }
}

/// Whether `later` shows no word of `earlier`, or of the revocation that it is or includes.
pub(crate) fn is_unaware(trust: &Trust, later: &Release, earlier: &Release, subject: Subject) -> bool {
    let (signer, version) = (trust.signer_of(earlier).map(id), subject.version_of(&Mark::from(&**earlier)));
    let covers =
        |(other, known): &(SignerId, Version)| *known == version || (Some(*other) == signer && *known > version);
    let told = told_by(trust, later, subject);
    told.through < version && !told.signers.iter().any(covers)
}

/// A release's awareness, with the entry for its own signer that it leaves out.
fn told_by(trust: &Trust, release: &Release, subject: Subject) -> Awareness {
    let mark = Mark::from(&**release);
    let stated = match subject {
        Subject::Revocations => &release.lineage.awareness,
        Subject::Decisions => &release.lineage.decisions_heard,
    };
    let mut told = stated.clone().unwrap_or_else(|| subject.assumed(&mark));
    told.signers.extend(trust.signer_of(release).map(|signer| (id(signer), subject.version_of(&mark))));
    told
}

/// The issuer's successive keys are one signer.
fn id(listed: &ReleaseKey) -> SignerId {
    std::array::from_fn(|place| if listed.is_delegated() { listed.key.0[place] } else { 0 })
}
