//! One approver's part in a panel's signature: FROST's two rounds.
//!
//! Whoever sees a few signatures that used one nonce can work out the share. So a nonce exists only in a [`Vote`], which
//! cannot be copied or saved, and which signing consumes. No file holds it, so no restored backup can bring it back.

use std::collections::BTreeMap;

use frost_ed25519::round1::{self, SigningCommitments, SigningNonces};
use frost_ed25519::{Identifier, SigningPackage, round2};
use zeroize::Zeroizing;

use super::proposal::{Part, ReleaseProposal, Tally};
use super::share::{self, Share, identifier};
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
            proposal.tally.parts.retain(|_, part| part.signature.is_none());
        }
        let (nonces, commitments) = round1::commit(share.secret.signing_share(), &mut share::rng(entropy));
        Ok(Self {
            share,
            nonces: Zeroizing::new(nonces),
            message,
            part: Part { approval, commitments, signature: None },
        })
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

    /// Adds this approver's part of the signature. The last to do so joins the parts.
    pub fn sign(self, proposal: &mut ReleaseProposal) -> Result<SignedParts> {
        self.enter(proposal)?;
        let tally = &mut proposal.tally;
        let package = SigningPackage::new(commitments(tally), &self.message);
        let signature = Some(round2::sign(&package, &self.nonces, &self.share.secret)?);
        tally.parts.insert(self.part.approval.place, Part { signature, ..self.part });
        join_if_complete(tally, &self.message, &self.share)?;
        Ok(SignedParts(tally.clone()))
    }
}

impl SignedParts {
    /// Whether they are of use to this copy. A whole signature fits any, and a part only the commitments it was made for.
    pub fn fit(&self, proposal: &ReleaseProposal) -> bool {
        proposal.check_parts(&self.0).is_ok()
            && (self.0.signature.is_some() || commitments(&self.0) == commitments(&proposal.tally))
    }

    /// Adds those that fit and that the copy lacks, and returns whether there were any. It signs nothing.
    pub fn put_back(&self, proposal: &mut ReleaseProposal, share: &Share) -> Result<bool> {
        if proposal.approved().is_ok() || !self.fit(proposal) {
            return Ok(false);
        }
        if self.0.signature.is_some() {
            proposal.tally = self.0.clone();
            return proposal.approved().map(|_| true);
        }
        let (awaited, message) = (proposal.awaited(), proposal.release().message());
        for (part, kept) in proposal.tally.parts.values_mut().zip(self.0.parts.values()) {
            part.signature = part.signature.or(kept.signature);
        }
        join_if_complete(&mut proposal.tally, &message, share)?;
        Ok(proposal.approved().is_ok() || proposal.awaited() != awaited)
    }
}

fn commitments(tally: &Tally) -> BTreeMap<Identifier, SigningCommitments> {
    tally.parts.iter().map(|(place, part)| (identifier(*place), part.commitments)).collect()
}

fn join_if_complete(tally: &mut Tally, message: &[u8], share: &Share) -> Result<()> {
    let signed = tally.parts.iter().map(|(place, part)| Some((identifier(*place), part.signature?)));
    if let Some(all) = signed.collect::<Option<BTreeMap<_, _>>>() {
        let package = SigningPackage::new(commitments(tally), message);
        tally.signature = Some(frost_ed25519::aggregate(&package, &all, &share.public)?.serialize()?);
    }
    Ok(())
}
