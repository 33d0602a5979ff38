//! One approver's part in a panel's signature: FROST's two rounds.
//!
//! Whoever sees a few signatures that used one nonce can work out the share. So a nonce exists only in a [`Vote`], which
//! cannot be copied or saved, and which signing consumes. No file holds it, so no restored backup can bring it back.

use frost_ed25519::round1::{self, SigningNonces};
use frost_ed25519::{SigningPackage, round2};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::proposal::ReleaseProposal;
use super::seal::Seal;
use super::share::{self, Share};
use super::tally::{Part, Tally};
use super::{ApprovalError, Result};
use crate::Entropy;
use crate::keys::Key;

/// An approver's decision for one release, until they have signed it.
pub struct Vote {
    share: Share,
    nonces: Zeroizing<SigningNonces>,
    /// What the approver was shown. Nothing else is ever signed, whatever file comes back.
    message: Vec<u8>,
    part: Part,
    /// It is fixed with the message, so a file that comes back cannot name other readers.
    seal: Seal,
    rng: ChaCha20Rng,
}

/// The approvals in a proposal, as an approver left them on signing. They hold no secret, so they can be kept, and put
/// back if another copy overwrites the file.
#[derive(Clone, Debug)]
pub struct SignedParts(pub(super) Tally);

/// How a vote stands in one copy of its proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It has been added, and the file must go on to another approver.
    Entered,
    /// It was there already, and others are still missing.
    Waiting,
    /// Enough approvers have entered theirs, so it can [sign](Vote::sign).
    Ready,
}

impl Vote {
    /// Approves a proposal. The caller has shown it to the holder of `key`, and passed it by their [`super::Diary`].
    ///
    /// A vote that they entered earlier has lost its nonce, so it is taken out, with the signatures that counted on it.
    pub fn new(proposal: &mut ReleaseProposal, key: &Key, share: Share, entropy: Entropy<'_>) -> Result<Self> {
        let (approval, message) = (proposal.release().approve(proposal.note(), key)?, proposal.release().message());
        if proposal.tally.parts.remove(&approval.place).is_some() {
            proposal.tally.parts.retain(|_, part| !part.is_signed());
        }
        let (seal, rng) = (proposal.seal(), share::rng(entropy));
        let (nonces, commitments) = round1::commit(share.secret.signing_share(), &mut share::rng(entropy));
        Ok(Self { share, nonces: Zeroizing::new(nonces), message, part: Part::new(approval, commitments), seal, rng })
    }

    /// Adds the vote to a copy of its proposal, unless it is there.
    pub fn enter(&self, proposal: &mut ReleaseProposal) -> Result<Progress> {
        proposal.release().check(proposal.note(), &self.part.approval)?;
        let (place, threshold) = (self.part.approval.place, usize::from(proposal.release().panel().threshold));
        let progress = match proposal.tally.parts.get(&place) {
            Some(part) if part.commitments != self.part.commitments => return Err(ApprovalError::OtherRun),
            Some(_) => Progress::Waiting,
            None if proposal.tally.parts.len() == threshold => return Err(ApprovalError::Full(proposal.awaited())),
            None => {
                proposal.tally.parts.insert(place, self.part.clone());
                Progress::Entered
            }
        };
        Ok(if proposal.tally.parts.len() == threshold { Progress::Ready } else { progress })
    }

    /// Adds this approver's part of the signature, sealed to the issuer.
    pub fn sign(mut self, proposal: &mut ReleaseProposal) -> Result<SignedParts> {
        self.enter(proposal)?;
        let package = SigningPackage::new(proposal.tally.commitments(), &self.message);
        let signature = round2::sign(&package, &self.nonces, &self.share.secret)?;
        self.part.sealed = Some(self.seal.close(signature, &mut self.rng));
        proposal.tally.parts.insert(self.part.approval.place, self.part);
        Ok(SignedParts(proposal.tally.clone()))
    }
}

impl SignedParts {
    /// Whether they are of use to this copy. A whole set fits any, and a part only the commitments it was made for.
    pub fn fit(&self, proposal: &ReleaseProposal) -> bool {
        proposal.check_parts(&self.0).is_ok()
            && (self.0.is_complete(proposal.release()) || self.0.commitments() == proposal.tally.commitments())
    }

    /// Adds those that fit and that the copy lacks, and returns whether there were any. It signs nothing.
    pub fn put_back(&self, proposal: &mut ReleaseProposal) -> Result<bool> {
        if proposal.approved().is_ok() || !self.fit(proposal) {
            return Ok(false);
        }
        if self.0.is_complete(proposal.release()) {
            proposal.tally = self.0.clone();
            return proposal.approved().map(|_| true);
        }
        let awaited = proposal.awaited();
        for (part, kept) in proposal.tally.parts.values_mut().zip(self.0.parts.values()) {
            if !part.is_signed() {
                part.clone_from(kept);
            }
        }
        Ok(proposal.approved().is_ok() || proposal.awaited() != awaited)
    }
}
