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
    /// The file's place for a whole signature. A file that has one is refused, since anybody could deliver it.
    open_signature: Option<Vec<u8>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Part {
    pub approval: Approval,
    pub commitments: SigningCommitments,
    /// As [`Tally::open_signature`], for this approver's part of it.
    open: Option<SignatureShare>,
    /// It can be made only once every signer has committed, and fits only those commitments. Files have it after the tally.
    #[serde(skip)]
    pub sealed: Option<Sealed>,
}

pub(super) type SealedParts = BTreeMap<u8, Sealed>;

impl Part {
    pub fn new(approval: Approval, commitments: SigningCommitments) -> Self {
        Self { approval, commitments, open: None, sealed: None }
    }

    pub fn is_signed(&self) -> bool {
        self.sealed.is_some()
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
    }

    pub fn has_open_part(&self) -> bool {
        self.open_signature.is_some() || self.parts.values().any(|part| part.open.is_some())
    }

    pub fn commitments(&self) -> BTreeMap<Identifier, SigningCommitments> {
        self.parts.iter().map(|(place, part)| (identifier(*place), part.commitments)).collect()
    }

    /// Makes and checks the panel's signature, from the `opened` parts.
    pub fn join(&self, release: &Unapproved, opened: &BTreeMap<Identifier, SignatureShare>) -> Result<Vec<u8>> {
        let package = SigningPackage::new(self.commitments(), &release.message());
        // The issuer knows only the panel's key, which shows that a part is wrong, but not whose.
        let key = PublicKeyPackage::new(BTreeMap::new(), VerifyingKey::deserialize(&release.panel_key().0)?, None);
        Ok(frost_ed25519::aggregate_custom(&package, opened, &key, CheaterDetection::Disabled)?.serialize()?)
    }
}
