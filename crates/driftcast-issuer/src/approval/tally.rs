//! What the approvers have added to a proposal, and the signature that comes of it.

use std::collections::BTreeMap;

use driftcast_format::statement::{Approval, Unapproved};
use frost_ed25519::keys::PublicKeyPackage;
use frost_ed25519::round1::SigningCommitments;
use frost_ed25519::round2::SignatureShare;
use frost_ed25519::{CheaterDetection, Identifier, SigningPackage, VerifyingKey};
use serde::{Deserialize, Serialize};

use super::Result;
use super::seal::Sealed;
use super::share::identifier;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    /// By the approvers' places. There are never more than the threshold.
    pub parts: BTreeMap<u8, Part>,
    /// There is none if a part is sealed.
    pub signature: Option<Vec<u8>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Part {
    pub approval: Approval,
    pub commitments: SigningCommitments,
    /// It can be made only once every signer has committed, and fits only those commitments.
    pub signature: Option<SignatureShare>,
    /// The same, for the issuer alone. Files have it after the tally, where earlier programs do not look.
    #[serde(skip)]
    pub sealed: Option<Sealed>,
}

pub(super) type SealedParts = BTreeMap<u8, Sealed>;

impl Part {
    pub fn is_signed(&self) -> bool {
        self.signature.is_some() || self.sealed.is_some()
    }
}

impl Tally {
    pub fn sealed(&self) -> SealedParts {
        self.parts.iter().filter_map(|(place, part)| Some((*place, part.sealed.clone()?))).collect()
    }

    pub fn with_sealed(mut self, mut sealed: SealedParts) -> Self {
        self.parts.iter_mut().for_each(|(place, part)| part.sealed = sealed.remove(place));
        self
    }

    pub fn signed(&self) -> usize {
        self.parts.values().filter(|part| part.is_signed()).count()
    }

    /// Whether the approvers have nothing more to add.
    pub fn is_complete(&self, release: &Unapproved) -> bool {
        self.signed() == usize::from(release.panel().threshold)
            && (self.signature.is_some() || self.parts.values().any(|part| part.sealed.is_some()))
    }

    pub fn commitments(&self) -> BTreeMap<Identifier, SigningCommitments> {
        self.parts.iter().map(|(place, part)| (identifier(*place), part.commitments)).collect()
    }

    /// Makes and checks the panel's signature, if every part is there and open.
    pub fn join(&mut self, release: &Unapproved) -> Result<()> {
        let open = self.parts.iter().map(|(place, part)| Some((identifier(*place), part.signature?)));
        if let Some(all) = open.collect::<Option<BTreeMap<_, _>>>() {
            let package = SigningPackage::new(self.commitments(), &release.message());
            // The issuer knows only the panel's key, which shows that a part is wrong, but not whose.
            let key = PublicKeyPackage::new(BTreeMap::new(), VerifyingKey::deserialize(&release.panel_key().0)?, None);
            let signature = frost_ed25519::aggregate_custom(&package, &all, &key, CheaterDetection::Disabled)?;
            self.signature = Some(signature.serialize()?);
        }
        Ok(())
    }
}
