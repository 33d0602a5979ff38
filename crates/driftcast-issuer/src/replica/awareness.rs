//! Which revocations the signers of a delegated class have heard of. Each release hands that on to the next as a version
//! vector, so a signer can tell that its own was replaced unheard, however many releases it has missed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use driftcast_format::statement::{Awareness, PublicKey, Release, ReleaseKey, SignerId, Trust};
use driftcast_format::{ClassName, Version};

use super::ledger::Ledger;
use crate::history::Mark;

/// Each takes about six bytes of a release, which may be a revocation. A root lists no more keys than this, so only a
/// class whose delegates have been replaced has more signers. The longest silent then pass for unheard.
const MAX_SIGNERS: usize = 16;

/// What a new decision that `key` signs has heard of: all that the class's latest releases had, and those themselves.
pub(crate) fn of_next(ledger: &Ledger, class: &ClassName, key: PublicKey) -> Awareness {
    let (mut through, mut latest) = (Version::NONE, BTreeMap::new());
    for mark in ledger.state.history(class).live() {
        let Some(told) = ledger.release(class, &mark).map(|release| told_by(&ledger.trust, release)) else { continue };
        // A thief must not answer for revocations that are still to come.
        let bounded = |urgent: Version| urgent.min(mark.urgent());
        through = through.max(bounded(told.through));
        for (signer, urgent) in told.signers {
            let known = latest.entry(signer).or_insert(Version::NONE);
            *known = bounded(urgent).max(*known);
        }
    }
    let own = ledger.trust.root().release_keys.iter().find(|listed| listed.key == key).map(id);
    let mut signers: Vec<_> = latest.into_iter().filter(|(signer, _)| Some(*signer) != own).collect();
    signers.sort_by_key(|(_, urgent)| Reverse(*urgent));
    signers.truncate(MAX_SIGNERS);
    signers.retain(|(_, urgent)| *urgent > through);
    Awareness { through, signers }
}

/// Whether `later` shows no word of the revocation that `earlier` is or includes.
pub(crate) fn is_unaware(trust: &Trust, later: &Release, earlier: &Release) -> bool {
    let (signer, urgent) = (trust.signer_of(earlier).map(id), Mark::from(&**earlier).urgent());
    let covers = |(other, known): &(SignerId, Version)| *known == urgent || (Some(*other) == signer && *known > urgent);
    let told = told_by(trust, later);
    told.through < urgent && !told.signers.iter().any(covers)
}

/// A release's awareness, with the entry for its own signer that it leaves out. One that does not say what its signer had
/// heard is taken to have heard nothing: a needless conflict can be settled, and a hidden one undoes a revocation.
fn told_by(trust: &Trust, release: &Release) -> Awareness {
    let nothing = Awareness { through: Version::NONE, signers: Vec::new() };
    let mut told = release.lineage.awareness.clone().unwrap_or(nothing);
    told.signers.extend(trust.signer_of(release).map(|signer| (id(signer), Mark::from(&**release).urgent())));
    told
}

/// The issuer's successive keys are one signer.
fn id(listed: &ReleaseKey) -> SignerId {
    std::array::from_fn(|place| if listed.is_delegated() { listed.key.0[place] } else { 0 })
}
