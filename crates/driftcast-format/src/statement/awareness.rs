//! Which revocations and decisions the signers of a delegated class have heard of. Each release hands that on to the next
//! as version vectors, so anyone can tell that a release was replaced unheard, however many have followed.

use alloc::vec::Vec;

use super::{Awareness, Place, Release, ReleaseKey, SignerId, Trust};
use crate::Version;

/// What an [`Awareness`] counts.
#[derive(Clone, Copy, Debug)]
pub enum Subject {
    /// Urgent versions.
    Revocations,
    /// Decisions of any urgency.
    Decisions,
}

impl Subject {
    /// The version by which a release counts.
    pub fn version_of<const N: usize>(self, place: &Place<'_, N>) -> Version {
        match self {
            Self::Revocations => place.urgent(),
            Self::Decisions => place.id().version,
        }
    }

    /// What a release that does not say is taken to have heard. A needless conflict can be settled, and a hidden one
    /// undoes a revocation. But no routine release of an earlier program should raise an alarm.
    pub fn assumed<const N: usize>(self, place: &Place<'_, N>) -> Awareness {
        let through = match self {
            Self::Revocations => Version::NONE,
            Self::Decisions => place.id().version,
        };
        Awareness { through, signers: Vec::new() }
    }

    /// A release's awareness, with the entry for its own signer that it leaves out.
    pub fn told_by(self, trust: &Trust, release: &Release) -> Awareness {
        let stated = match self {
            Self::Revocations => &release.lineage.awareness,
            Self::Decisions => &release.lineage.decisions_heard,
        };
        let mut told = stated.clone().unwrap_or_else(|| self.assumed(&release.place()));
        told.signers.extend(trust.signer_of(release).map(|key| (key.signer_id(), self.version_of(&release.place()))));
        told
    }

    /// Whether `later` shows no word of `earlier`, or of the revocation that it is or includes. A revocation may have
    /// passed through several signers, and word of a later one from any of them covers it.
    pub fn is_unaware(self, trust: &Trust, later: &Release, earlier: &Release) -> bool {
        let (version, holders) = (self.version_of(&earlier.place()), self.told_by(trust, earlier).signers);
        let covers = |(signer, known): &(SignerId, Version)| {
            *known == version || (*known > version && holders.contains(&(*signer, version)))
        };
        let told = self.told_by(trust, later);
        told.through < version && !told.signers.iter().any(covers)
    }
}

impl ReleaseKey {
    /// Its name in an [`Awareness`]. The issuer's successive keys are one signer.
    pub fn signer_id(&self) -> SignerId {
        core::array::from_fn(|place| if self.is_delegated() { self.key.0[place] } else { 0 })
    }
}
