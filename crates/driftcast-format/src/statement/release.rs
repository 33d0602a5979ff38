//! A release: one version of one class, and the payloads from which it can be rebuilt.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Deref;

use super::fields::Fields;
use super::packed::packed;
use super::{
    Checked, Delivery, Head, Kind, Lineage, OpaClass, Place, Rank, Rollout, RolloutTerms, STAGED_STEP, SecretKey,
    Statement, StatementError, Trust, Unstamped, require,
};
use crate::payload::PayloadSpec;
use crate::{ClassName, MAX_BUNDLE_BYTES, MAX_SMALL_BUNDLE_BYTES, Timestamp, Version, encoding};

/// The ids of a release's fields. Both are critical.
const REPEATS: u32 = 1;
const RETIRES: u32 = 3;

/// What was decided for a class. It dereferences to how the bundle is delivered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReleaseBody {
    /// The class that it is for.
    pub class: ClassName,
    /// It rises with each release of the class, repeats included.
    pub version: Version,
    /// The newest urgent version that this one is or includes, or [`Version::NONE`].
    pub urgent: Version,
    /// When the decision was made, by the issuer's clock.
    pub issued: Timestamp,
    /// The bundle's length.
    pub len: u64,
    /// The bundle's hash.
    pub sha256: [u8; 32],
    /// Set if the release decides nothing, and only signs an earlier [`Self::decision`] again, as a rotation does.
    pub repeats: Option<Version>,
    /// The class ends: devices remove its bundle. The release's own bundle is empty.
    pub retires: bool,
    /// The decisions that it replaces.
    pub lineage: Lineage,
    /// Set if the class has had a bundle that Open Policy Agent can load.
    pub opa: Option<OpaClass>,
    /// How the bundle travels.
    pub delivery: Delivery,
    /// Another bundle that some devices activate in place of this one.
    pub rollout: Option<Box<Rollout>>,
}

impl Deref for ReleaseBody {
    type Target = Delivery;

    fn deref(&self) -> &Delivery {
        &self.delivery
    }
}

/// What a node reads from a head to decide whether a signature check is worth making. It is not verified.
#[derive(Clone, Copy, Debug)]
pub struct ReleaseLead<'a> {
    /// Not yet checked to be a class name.
    pub class: &'a str,
    /// As [`ReleaseBody::urgent`].
    pub urgent: Version,
}

/// Version, how far back the urgent version is, and class.
type Lead<'a> = (Version, Option<u64>, &'a str);
/// The version's counter less the issue time, the bundle's length and its hash.
pub(super) type Bundle = (i64, u64, [u8; 32]);

fn urgent_of(version: Version, back: Option<u64>) -> Option<Version> {
    back.map_or(Some(0), |back| version.0.checked_sub(back)).map(Version)
}

fn staged_version(general: Version) -> Version {
    Version(general.0.saturating_add(STAGED_STEP))
}

impl<'a> ReleaseLead<'a> {
    /// `None` if the head does not start as a release does.
    pub fn peek(head: &Head<'a>) -> Option<Self> {
        let (version, back, class): Lead<'_> = encoding::take(&mut &*head.chunk)?;
        Some(Self { class, urgent: urgent_of(version, back)? })
    }
}

impl ReleaseBody {
    /// The version with which the operator chose this content. Signing it again does not change that.
    pub fn decision(&self) -> Version {
        self.repeats.unwrap_or(self.version)
    }

    /// Whether the operator made this decision urgently, however often it has been signed since.
    pub fn is_urgent_decision(&self) -> bool {
        self.place().urgent() == self.place().id().version
    }

    /// When its urgent version was new, if it has one. A release that is signed again keeps its issue time, but not its
    /// counter.
    pub fn urgent_at(&self) -> Option<Timestamp> {
        let at = if self.lineage.gives_way { self.issued } else { Timestamp(self.urgent.counter()).min(self.issued) };
        (self.urgent != Version::NONE).then_some(at)
    }

    /// Whether a device that has had `floor` may move to this release, by [`Place::may_follow`] and [`Self::keeps_urgent`].
    pub fn may_follow(&self, floor: &Self) -> bool {
        self.place().may_follow(&floor.place()) && self.keeps_urgent(floor.version.epoch(), floor.urgent)
    }

    /// Whether it reaches an `urgent` version that the keys of `epoch` named, or overrules it under a later root. That root
    /// is no leave to go back, if the signer says that it has not revoked those keys.
    pub fn keeps_urgent(&self, epoch: u32, urgent: Version) -> bool {
        let is_unrevoked = self.lineage.revoked_before.is_some_and(|before| epoch >= before);
        self.urgent >= urgent || (self.decision().epoch() > epoch && !is_unrevoked)
    }

    /// Whether its signer says that the keys of `epoch` were revoked.
    pub fn has_revoked(&self, epoch: u32) -> bool {
        self.lineage.revoked_before.is_some_and(|before| epoch < before.min(self.version.epoch()))
    }

    /// Whether `lower` is or includes an urgent decision of which this release's signer cannot have known.
    pub fn overlooks(&self, lower: &Self) -> bool {
        self.overlooks_version(lower.version, lower.urgent)
    }

    /// [`Self::overlooks`], for a release of which only the `version` and the `urgent` version are known. One of a revoked
    /// key does not count, or its thief could raise alarms for ever.
    pub fn overlooks_version(&self, version: Version, urgent: Version) -> bool {
        let goes_back_across_roots = version.epoch() < self.decision().epoch() && urgent > self.urgent;
        version < self.version
            && !self.has_revoked(version.epoch())
            && (goes_back_across_roots || self.place().overlooks(urgent))
    }

    /// The staged release of its rollout. It follows this one, and stands to all others as this one does.
    pub fn staged_body(&self) -> Option<Self> {
        let Rollout { len, sha256, delivery, .. } = self.rollout.as_deref()?.clone();
        let (version, repeats) = (staged_version(self.version), self.repeats.map(staged_version));
        let restates = self.lineage.restates.map(|(first, urgent)| (staged_version(first), urgent));
        let lineage = Lineage { restates, ..self.lineage.clone() };
        Some(Self { version, repeats, lineage, len, sha256, delivery, retires: false, rollout: None, ..self.clone() })
    }

    /// The highest version that the statement uses. The class's next release must be above it.
    pub fn top_version(&self) -> Version {
        if self.rollout.is_some() { staged_version(self.version) } else { self.version }
    }

    /// The release's own payloads, and then those that only its staged release has.
    pub fn all_payloads(&self) -> impl Iterator<Item = &PayloadSpec> {
        let staged = self.rollout.iter().flat_map(|rollout| rollout.delivery.payloads());
        self.payloads().chain(staged.filter(|spec| self.payloads().all(|own| own.id != spec.id)))
    }

    /// The part of `file` that should be its bundle. A list grows in place, so its file may have later bytes at its end.
    #[cfg(feature = "std")]
    pub fn within(&self, file: crate::Blob) -> crate::Blob {
        if self.is_list { file.slice(0..self.len) } else { file }
    }

    /// Whether a file of `len_bytes` may hold its bundle.
    pub fn fits(&self, len_bytes: u64) -> bool {
        len_bytes == self.len || (self.is_list && len_bytes > self.len)
    }

    /// Whether it travels only in the forms that a small device can undo. A list that has outgrown those keeps its mark.
    pub fn has_small_forms(&self) -> bool {
        self.is_small && self.secret.is_none() && self.len <= MAX_SMALL_BUNDLE_BYTES
    }

    /// Where it stands in its class's history.
    pub fn place(&self) -> Place<'_, 32> {
        let content = (self.sha256, self.retires);
        let rank = Rank { version: self.version, decision: self.decision(), urgent: self.urgent, content };
        Place { rank, issued: self.issued, lineage: &self.lineage }
    }

    /// The body in the newest format.
    pub fn to_bytes(&self) -> Vec<u8> {
        let back = (self.urgent != Version::NONE).then(|| self.version.0.wrapping_sub(self.urgent.0));
        let lead: Lead<'_> = (self.version, back, self.class.as_str());
        let early = self.version.counter().wrapping_sub(self.issued.0) as i64;
        let (mut out, mut fields) = (encoding::encode(&(lead, (early, self.len, self.sha256))), Fields::default());
        self.delivery.write(&mut out, &mut fields);
        fields.put(REPEATS, self.repeats);
        fields.put(RETIRES, self.retires.then_some(()));
        self.lineage.write(self.decision(), &mut fields);
        self.opa.iter().for_each(|opa| opa.write(&mut fields));
        self.rollout.iter().for_each(|rollout| rollout.write(&mut fields));
        fields.write(&mut out);
        out
    }

    /// Reads a statement without checking who signed it, as for one that was verified before it was stored.
    pub fn unverified(statement: &Statement) -> Result<Self, StatementError> {
        Self::from_bytes(statement.head().format, &statement.body())
    }

    pub(super) fn valid(statement: &Statement) -> Result<Self, StatementError> {
        statement.head().expect_kind(Kind::Release)?;
        let body = Self::unverified(statement)?;
        body.validate().map(|()| body)
    }

    pub(super) fn from_bytes(format: u8, mut bytes: &[u8]) -> Result<Self, StatementError> {
        let ((version, back, class), (early, len, sha256)): (Lead<'_>, Bundle) =
            encoding::take(&mut bytes).ok_or(StatementError::Malformed)?;
        let (delivery, mut fields) = Delivery::read(format, bytes)?;
        let (repeats, retires) = (fields.take(REPEATS)?, fields.take::<()>(RETIRES)?.is_some());
        let lineage = Lineage::read(repeats.unwrap_or(version), &mut fields)?;
        let (opa, rollout) = (OpaClass::read(&mut fields)?, Rollout::read(&mut fields)?);
        fields.refuse_critical()?;
        let issued = Timestamp(version.counter().wrapping_sub(early as u64));
        let (class, urgent) = class.parse().ok().zip(urgent_of(version, back)).ok_or(StatementError::Malformed)?;
        Ok(Self { class, version, urgent, issued, len, sha256, repeats, retires, lineage, opa, delivery, rollout })
    }

    pub(super) fn validate(&self) -> Result<(), StatementError> {
        require(self.repeats.is_none_or(|repeated| repeated < self.version), "the release repeats a later version")?;
        require(self.urgent <= self.decision(), "the urgent version is newer than the release's decision")?;
        require(self.len <= MAX_BUNDLE_BYTES, "the bundle is over the limit of 100 MB")?;
        require(!self.retires || self.len == 0, "a release that retires its class has a bundle")?;
        if let Some(rollout) = &self.rollout {
            require(!self.is_urgent_decision(), "an urgent release is for everyone, and has no stage or date")?;
            let has_room = |version: Version| version.counter() <= Version::MAX_COUNTER - STAGED_STEP;
            require(
                has_room(self.version) && has_room(self.decision()),
                "the epoch has no version for a staged release",
            )?;
            rollout.validate()?;
        }
        self.delivery.validate()
    }
}

impl Unstamped {
    /// Signs a release under the newest root of `trust`, in pieces that fit frames of `mtu` bytes.
    pub fn release(body: &ReleaseBody, trust: &Trust, key: &dyn SecretKey, mtu: usize) -> Result<Self, StatementError> {
        body.validate()?;
        let mut keys = trust.root().release_keys.iter();
        let index = keys.position(|listed| listed.key == key.public() && listed.allows(&body.class));
        Self::sign(Kind::Release, &body.to_bytes(), trust.signer(key, index, body.version)?, mtu)
    }
}

/// A release that a key which may sign its class has signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Release {
    signed: Arc<Signed>,
    /// Set if this is the statement's general release, and it has a staged one.
    staged: Option<Arc<Release>>,
}

#[derive(Debug, PartialEq, Eq)]
struct Signed {
    body: ReleaseBody,
    statement: Statement,
    /// The packed statement's length, in full and abridged. It is kept because each shard of a flood is held against it.
    packed_bytes: [Option<usize>; 2],
    /// Set if this is the statement's staged release.
    general: Option<Arc<Signed>>,
}

impl Release {
    /// Whether a device whose floor is `bound` may activate this release. No later decision names a staged release, so
    /// whatever rules out its general release rules it out too.
    pub fn follows(&self, bound: &ReleaseBody) -> bool {
        self.may_follow(bound)
            && (!self.is_staged() || self.general_body().may_follow(bound) || bound.place().id() == self.place().id())
    }

    /// Reads a release, and checks that it is valid and that its key may sign its class.
    pub fn open(trust: &Trust, statement: &Checked) -> Result<Self, StatementError> {
        let body = ReleaseBody::valid(statement)?;
        let key = trust.root_at(body.version.epoch())?.release_keys.get(usize::from(statement.head().signer));
        if !key.is_some_and(|key| key.allows(&body.class)) {
            return Err(StatementError::KeyNotAllowed);
        }
        Ok(Self::of(body, statement))
    }

    pub(super) fn of(body: ReleaseBody, statement: &Statement) -> Self {
        let packed_bytes = [false, true].map(|is_abridged| Some(packed(&body, statement, is_abridged)?.len()));
        let sign = |body, general| Arc::new(Signed { body, statement: statement.clone(), packed_bytes, general });
        let signed = sign(body, None);
        let staged = signed.body.staged_body().map(|body| sign(body, Some(signed.clone())));
        Self { signed, staged: staged.map(|signed| Arc::new(Self { signed, staged: None })) }
    }

    /// The staged release that the same statement describes, if this is the general release of a rollout.
    pub fn staged(&self) -> Option<&Self> {
        self.staged.as_deref()
    }

    /// Whether this is the staged release of a rollout. Its version is then not that of its statement's head.
    pub fn is_staged(&self) -> bool {
        self.signed.general.is_some()
    }

    /// The release that the statement is to everyone outside its rollout. That is this one, unless this is staged.
    pub fn general(&self) -> Self {
        let general = |signed| Self { signed, staged: Some(Arc::new(self.clone())) };
        self.signed.general.clone().map_or_else(|| self.clone(), general)
    }

    /// The body of [`Self::general`].
    pub fn general_body(&self) -> &ReleaseBody {
        &self.signed.general.as_ref().unwrap_or(&self.signed).body
    }

    /// Whichever of the statement's releases has this version.
    pub fn at(&self, version: Version) -> Option<Self> {
        let general = self.general();
        general.staged().cloned().into_iter().chain([general]).find(|release| release.version == version)
    }

    /// The terms of the statement's rollout, whichever of its two releases this is.
    pub fn rollout_terms(&self) -> Option<&RolloutTerms> {
        self.general_body().rollout.as_ref().map(|rollout| &rollout.terms)
    }

    /// The length of what [`Self::pack`] gives, if it gives anything.
    #[doc(hidden)]
    pub fn packed_bytes(&self, is_abridged: bool) -> Option<usize> {
        self.signed.packed_bytes[usize::from(is_abridged)]
    }

    /// As it was signed, to be stored or passed on.
    pub fn statement(&self) -> &Statement {
        &self.signed.statement
    }

    /// Whether what follows this release up to `later` costs more than it does itself, and more than `cheap_bytes`.
    #[doc(hidden)]
    pub fn is_shorter_than(&self, later: &Self, cheap_bytes: u64) -> bool {
        let whole_bytes = |release: &Self| release.whole().map(|spec| spec.len).sum::<u64>();
        let later_bytes = later.offset_of(self.tip()).map_or(whole_bytes(later), |from| later.log_len() - from);
        // Only the asker knows how many steps it lacks.
        let own_bytes = if self.log_len() == 0 { whole_bytes(self) } else { 0 };
        let statement_bytes = self.statement().pieces().iter().map(|piece| piece.len() as u64).sum::<u64>();
        later_bytes > cheap_bytes.max(own_bytes + statement_bytes)
    }
}

impl Deref for Release {
    type Target = ReleaseBody;

    fn deref(&self) -> &ReleaseBody {
        &self.signed.body
    }
}
