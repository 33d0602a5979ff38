//! What a new release of a delegated class says that its signer has heard of the other signers' releases.

use std::cmp::Reverse;
use std::collections::BTreeMap;

pub(crate) use driftcast_format::statement::Subject;
use driftcast_format::statement::{Awareness, PublicKey, ReleaseKey};
use driftcast_format::{ClassName, Version};

use super::ledger::Ledger;

/// Each takes about six bytes of a release, which may be a revocation. A root lists no more keys than this, so only a
/// class whose delegates have been replaced has more signers. The longest silent then pass for unheard.
const MAX_SIGNERS: usize = 16;

/// What a new decision that `key` signs has heard of: all that the class's latest releases had, and those themselves.
pub(crate) fn of_next(ledger: &Ledger, class: &ClassName, key: PublicKey, subject: Subject) -> Awareness {
    let (mut through, mut latest) = (Version::NONE, BTreeMap::new());
    for mark in ledger.state.history(class).live() {
        let told = ledger.release(class, &mark).map(|release| subject.told_by(&ledger.trust, release));
        let told = told.unwrap_or_else(|| subject.assumed(&mark.place()));
        // A thief must not answer for revocations that are still to come.
        let bounded = |version: Version| version.min(subject.version_of(&mark.place()));
        through = through.max(bounded(told.through));
        for (signer, version) in told.signers {
            let known = latest.entry(signer).or_insert(Version::NONE);
            *known = bounded(version).max(*known);
        }
    }
    let own = ledger.trust.root().release_keys.iter().find(|listed| listed.key == key).map(ReleaseKey::signer_id);
    let mut signers: Vec<_> = latest.into_iter().filter(|(signer, _)| Some(*signer) != own).collect();
    signers.sort_by_key(|(_, version)| Reverse(*version));
    signers.truncate(MAX_SIGNERS);
    signers.retain(|(_, version)| *version > through);
    Awareness { through, signers }
}
