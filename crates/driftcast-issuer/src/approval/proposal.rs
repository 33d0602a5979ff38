//! A release on its way round the approvers, as one file that each can check offline.
//!
//! The proposer is not trusted. The roots vouch for themselves, since the signature covers the fleet's id, which is a hash
//! of the first. Both bundles are rebuilt from their payloads as on a device, and must match the signed hashes.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_format::payload::PayloadSpec;
use driftcast_format::statement::{
    Approval, MAX_SEGMENTS, PublicKey, Release, Statement, Trust, Unapproved, Unstamped,
};
use driftcast_format::{Bytes, Version, sha256};
use serde::{Deserialize, Serialize};

use super::armour::{self, decode, decode_extended, encode};
use super::seal::{Seal, submitters};
use super::share::identifier;
use super::tally::{Part, Tally};
use super::{ApprovalError, Result};
use crate::keys::{Key, StandIn};
use crate::replica::attestation::{LineKind, Note};
use crate::{IssuerError, build};

/// The limit on a proposal's file. It has room for two versions of the largest bundle, if neither can be compressed.
pub const MAX_PROPOSAL_FILE_BYTES: u64 = 400_000_000;
/// The limit on all of it but the payloads. It has room for thousands of roots.
const MAX_TERMS_BYTES: usize = 8_000_000;
const MAX_PAYLOADS: usize = 2 * (MAX_SEGMENTS + 1);
const LABEL: &str = "DRIFTCAST PROPOSAL";

/// A proposed release, whose claims have been checked as far as the file alone allows.
#[derive(Clone, Debug)]
pub struct ReleaseProposal {
    pub(crate) terms: Terms,
    pub(crate) payloads: Vec<Payload>,
    pub(super) tally: Tally,
    /// A key of the proposer's to which parts are sealed too.
    stand_in: Option<StandIn>,
    trust: Trust,
    release: Unapproved,
    bundle: Bytes,
    present: Option<Present>,
}

/// The release that a proposal replaces.
#[derive(Clone, Debug)]
pub struct Present {
    /// Its statement, which the fleet's keys have signed.
    pub release: Release,
    /// Its bundle, unless the issuer has lost that.
    pub bundle: Option<Bytes>,
}

/// What the proposer says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub roots: Vec<Statement>,
    pub mtu: usize,
    pub body: Vec<u8>,
    pub note: String,
    pub present: Option<Statement>,
    /// The issuer's restores that the release allows for. Only the issuer reads this and what follows.
    pub restores: BTreeSet<u64>,
    pub is_rollback: bool,
    pub patch_bytes: Option<u64>,
    pub memory: build::Memory,
}

/// A payload of the present release or of the proposed one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Payload {
    pub bytes: Bytes,
    /// Only a payload that the issuer has yet to save has one.
    pub merkle_cap: Option<Bytes>,
}

/// A proposal that enough approvers have signed.
pub struct Approved<'a> {
    pub(crate) proposal: &'a ReleaseProposal,
}

impl Approved<'_> {
    pub(crate) fn approvals(&self) -> Vec<Approval> {
        self.proposal.tally.parts.values().map(|it| it.approval.clone()).collect()
    }

    /// Completes the panel's signature. `opener` finds this machine's key among those that a part is sealed to.
    pub(crate) fn statement(
        &self,
        opener: impl Fn(&[PublicKey]) -> crate::Result<Option<Key>>,
    ) -> crate::Result<Unstamped> {
        let ReleaseProposal { terms, release, tally, .. } = self.proposal;
        let refusal = |cause| IssuerError::StaleRelease { class: release.class.clone(), cause };
        let changed = || refusal("it was changed after an approver signed it, or a part is wrong. Propose it again");
        let keyless = || {
            refusal(
                "its approvals are encrypted to keys that this machine cannot use: it is for another fleet, a rotation \
                 came between, or the release key is in a token that the proposer lacked. Propose it again here, or submit \
                 it where it was proposed, if the release key was used there",
            )
        };
        let (mut opened, mut last) = (BTreeMap::new(), None::<Key>);
        for (place, sealed) in tally.sealed() {
            let readers = Vec::from_iter(sealed.readers());
            let key = match last.take().filter(|key| readers.contains(&key.public())) {
                Some(key) => key,
                None => opener(&readers)?.ok_or_else(keyless)?,
            };
            opened.insert(identifier(place), sealed.open(last.insert(key), terms)?.ok_or_else(changed)?);
        }
        let signature = tally.join(release, &opened).map_err(|_| changed())?;
        Ok(release.signed(signature.as_array().ok_or_else(changed)?)?)
    }
}

/// Payloads by their hashes.
struct Carried(Vec<([u8; 32], Bytes)>);

impl build::Shelf for Carried {
    fn payload(&self, spec: &PayloadSpec) -> Option<Bytes> {
        self.0.iter().find(|(hash, _)| spec.matches(hash)).map(|(_, bytes)| bytes.clone())
    }

    fn bundle(&self, _: &[u8; 32]) -> Option<Bytes> {
        None
    }

    fn has_answered(&self) -> bool {
        true
    }
}

impl ReleaseProposal {
    pub(crate) fn new(terms: Terms, payloads: Vec<Payload>, stand_in: Option<StandIn>) -> Result<Self> {
        let trust = Trust::from_roots(terms.roots.clone())?;
        let is_vouched_for = |it: &StandIn| submitters(&trust).any(|key| it.is_for(key, trust.fleet()));
        require(
            stand_in.as_ref().is_none_or(is_vouched_for),
            "it asks for approvals under a key that is not the issuer's",
        )?;
        let release = Unapproved::new(&terms.body, &trust, terms.mtu)?;
        require(release.repeats.is_none() && release.lineage.restates.is_none(), "it passes for an earlier decision")?;
        require(release.rollout.is_none(), "it stages a second bundle, which approvers are not shown")?;
        require(terms.note.parse::<Note>().is_ok(), "its note is too long for the log")?;
        let carried = Carried(payloads.iter().map(|it| (sha256(&it.bytes), it.bytes.clone())).collect());
        let bundle = build::bundle_of(&release, &carried);
        let bundle = bundle.ok_or(ApprovalError::False("its payloads do not give the bundle that would be signed"))?;
        let present = terms.present.as_ref().map(|statement| trust.verify_release(statement)).transpose()?;
        if let Some(present) = &present {
            let is_named = release.lineage.replaces.iter().flatten().any(|id| *id >= present.place().id());
            let follows = present.class == release.class && release.may_follow(present);
            require(
                is_named && follows && release.urgent >= present.urgent,
                "it does not follow the version that it shows",
            )?;
        }
        let present = present.map(|release| Present { bundle: build::bundle_of(&release, &carried), release });
        Ok(Self { terms, payloads, tally: Tally::default(), stand_in, trust, release, bundle, present })
    }

    /// Reads and checks what [`Self::to_text`] wrote.
    pub fn from_text(text: &str) -> Result<Self> {
        let body = armour::unwrap(LABEL, text)?;
        let (head, payloads): (&[u8], [Option<Payload>; MAX_PAYLOADS]) = decode(&body)?;
        require(head.len() <= MAX_TERMS_BYTES, "it has over 8 MB besides its payloads")?;
        let ((terms, tally), rest): ((Terms, Tally), _) = decode_extended(head)?;
        let (stand_in, sealed) = rest.ok_or(ApprovalError::Unsealed)?;
        let proposal = Self::new(terms, payloads.into_iter().flatten().collect(), stand_in)?;
        let proposal = Self { tally: tally.with_sealed(sealed), ..proposal };
        proposal.check_parts(&proposal.tally)?;
        Ok(proposal)
    }

    pub(super) fn check_parts(&self, tally @ Tally { parts, .. }: &Tally) -> Result<()> {
        if tally.has_open_part() {
            return Err(ApprovalError::Unsealed);
        }
        require(parts.len() <= self.release.panel().threshold.into(), "it has more approvals than it needs")?;
        for (place, Part { approval, .. }) in parts {
            let is_right = approval.place == *place && self.release.check(self.note(), approval).is_ok();
            require(is_right, "an approval in it is of another release, or of another note")?;
        }
        Ok(())
    }

    /// The file's text.
    pub fn to_text(&self) -> String {
        let payloads: [_; MAX_PAYLOADS] = std::array::from_fn(|place| self.payloads.get(place));
        let head = encode(&(&self.terms, &self.tally, &self.stand_in, self.tally.sealed()));
        let body = encode(&(head, payloads));
        armour::wrap(LABEL, "To see what this proposes, run: driftcast approve THIS_FILE", &body)
    }

    pub(super) fn seal(&self) -> Seal {
        Seal::new(&self.terms, &self.trust, self.stand_in.as_ref())
    }

    /// The fleet's roots.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// What would be signed.
    pub fn release(&self) -> &Unapproved {
        &self.release
    }

    /// What devices would activate.
    pub fn bundle(&self) -> &Bytes {
        &self.bundle
    }

    /// What the file calls it. The panel's signature does not cover this, so the issuer checks it before the log repeats it.
    pub fn kind(&self) -> LineKind {
        if self.terms.is_rollback { LineKind::Rollback } else { LineKind::Publication }
    }

    /// The proposer's note for the log, which each approver signs too. It may be empty.
    pub fn note(&self) -> &str {
        &self.terms.note
    }

    /// `None` if the proposer knows of no release of the class.
    pub fn present(&self) -> Option<&Present> {
        self.present.as_ref()
    }

    /// Whether devices would treat it as a revocation, which may replace any other.
    pub fn is_urgent(&self) -> bool {
        self.release.urgent > self.present().map_or(Version::NONE, |present| present.release.urgent)
    }

    /// Whether the release itself says that its issuer may have forgotten a decision, as after a restore.
    pub fn is_blind(&self) -> bool {
        self.release.lineage.blind_spots.iter().any(|spot| spot.before == self.release.version)
    }

    /// The decisions that it replaces besides the [present](Self::present) one, as after a conflict.
    pub fn also_replaces(&self) -> Vec<Version> {
        let shown = self.present().map(|present| present.release.place().id());
        self.release.lineage.replaces.iter().flatten().filter(|id| Some(**id) != shown).map(|id| id.version).collect()
    }

    /// Whether the two differ at most in what approvers have added.
    pub fn is_like(&self, other: &Self) -> bool {
        self.terms == other.terms
    }

    /// The names of those who have approved it so far.
    pub fn approvers(&self) -> Vec<String> {
        self.release.panel().names(self.tally.parts.keys().copied())
    }

    /// Those of them to whom the file has yet to come back.
    pub fn awaited(&self) -> Vec<String> {
        let unsigned = self.tally.parts.iter().filter(|(_, part)| !part.is_signed());
        self.release.panel().names(unsigned.map(|(place, _)| *place))
    }

    /// Drops every approval, so that other approvers can sign.
    pub fn restart(&mut self) {
        self.tally = Tally::default();
    }

    /// It fails until enough approvers have signed.
    pub fn approved(&self) -> Result<Approved<'_>> {
        if !self.tally.is_complete(&self.release) {
            return Err(ApprovalError::NotApproved { have: self.tally.signed(), need: self.release.panel().threshold });
        }
        Ok(Approved { proposal: self })
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(ApprovalError::False(otherwise)) }
}
