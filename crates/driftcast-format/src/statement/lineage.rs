//! How the releases of one class relate: which may follow which on a device, and which decision replaced which.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::{KnownUrgent, StatementError};
use crate::{Timestamp, Version};

/// The ids of these fields. All are optional, since a device that skips them still never goes back in version.
/// Id 8 must stay unused, since stored releases have it with another meaning.
const REVOKED_BEFORE: u32 = 0;
const REPLACES: u32 = 2;
const RESTATES: u32 = 4;
const BLIND_SPOTS: u32 = 6;
const POSTDATED: u32 = 10;
const URGENT_ISSUED: u32 = 12;
const AWARENESS: u32 = 14;
const ATTESTED: u32 = 64;
const NONE_YET: u32 = 68;
const SUPERSEDED: u32 = 72;
const GIVES_WAY: u32 = 80;
const DECISIONS_HEARD: u32 = 82;
const FIRST_STAGED: u32 = 84;
const KNOWN_LATEST: u32 = 86;
const KNOWN_THROUGH: u32 = 88;
const VERSIONS_SKIPPED: u32 = 90;

/// All that a device compares when it chooses between two releases. `C` tells one bundle from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rank<C> {
    /// As [`super::ReleaseBody::version`].
    pub version: Version,
    /// As [`super::ReleaseBody::decision`].
    pub decision: Version,
    /// As [`super::ReleaseBody::urgent`].
    pub urgent: Version,
    /// Stands for the bundle.
    pub content: C,
}

impl<C: PartialEq> Rank<C> {
    /// Whether a device that has had `floor` may move to this release. Neither the version nor the decision may go
    /// back, and one decision has one outcome. Nor may the urgent version go back, except by a decision under a later
    /// root, since that is how an operator overrules a thief.
    pub fn may_follow(&self, floor: &Self) -> bool {
        let is_later = self.version > floor.version && self.decision > floor.decision;
        let is_same = self.decision == floor.decision && self.content == floor.content;
        let keeps_urgent = self.urgent >= floor.urgent || self.decision.epoch() > floor.version.epoch();
        (is_later || (is_same && self.version >= floor.version)) && keeps_urgent
    }
}

/// Names one of an operator's decisions, however often it has been signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DecisionId {
    /// The version with which it was first signed.
    pub version: Version,
    /// The start of its bundle's SHA-256, since two machines may have chosen the same version.
    pub content: [u8; 2],
}

/// Where a release stands in its class's history. Devices and the issuer judge by the same rules.
#[derive(Clone, Copy, Debug)]
pub struct Place<'a, const N: usize> {
    /// Its content is the start of the bundle's SHA-256, and whether the release retires its class.
    pub rank: Rank<([u8; N], bool)>,
    /// As [`super::ReleaseBody::issued`].
    pub issued: Timestamp,
    /// As [`super::ReleaseBody::lineage`].
    pub lineage: &'a Lineage,
}

impl<const N: usize> Place<'_, N> {
    /// The decision that the release makes, or signs again.
    pub fn id(&self) -> DecisionId {
        let version = self.restates().map_or(self.rank.decision, |(version, _)| version);
        DecisionId { version, content: core::array::from_fn(|place| self.rank.content.0[place]) }
    }

    /// The newest urgent version that the decision was or included when it was made.
    pub fn urgent(&self) -> Version {
        self.restates().map_or(self.rank.urgent, |(_, urgent)| urgent)
    }

    /// The lineage's `restates`, unless it names versions above the release's own. A thief could otherwise claim
    /// versions that no later decision would replace.
    fn restates(&self) -> Option<(Version, Version)> {
        self.lineage.restates.filter(|(version, urgent)| *version < self.rank.decision && *urgent <= self.rank.urgent)
    }

    /// [`Rank::may_follow`], except that signing a decision again does not put it above its own successors. Its signer
    /// may not have heard of them.
    pub fn may_follow(&self, floor: &Self) -> bool {
        self.rank.may_follow(&floor.rank) && (self.restates().is_none() || !floor.succeeds(self))
    }

    /// Whether a device takes this release for a descendant of `earlier`. A release names only its parents. A more
    /// distant descendant shows by including the same urgent version. If that version is not `earlier`'s own, it must
    /// also have a later date, with which it would win as a rival too. A wrong clock can make a conflict's loser look
    /// like that, so `earlier` names such a loser when it is signed again.
    pub fn succeeds(&self, earlier: &Self) -> bool {
        let is_heir = self.urgent() == earlier.urgent() && self.issued > earlier.issued && !earlier.names(self.id());
        self.includes(earlier) || (self.id().version > earlier.id().version && is_heir)
    }

    /// Whether it surely knew of `earlier`, whatever their dates: it names that, or has it for its urgent version.
    pub fn includes(&self, earlier: &Self) -> bool {
        let id = earlier.id();
        self.id().version > id.version && (self.names(id) || [self.urgent(), earlier.urgent()] == [id.version; 2])
    }

    fn names(&self, id: DecisionId) -> bool {
        self.lineage.replaces.iter().flatten().any(|named| *named == id)
    }

    /// Whether the signer cannot have known of a lower release that is or includes the `urgent` version.
    pub fn overlooks(&self, urgent: Version) -> bool {
        self.has_missed(urgent) && ![self.urgent(), self.rank.urgent].contains(&urgent)
    }

    /// Whether its signer knew of no other decision with the `urgent` version.
    pub fn has_missed(&self, urgent: Version) -> bool {
        self.unseen().any(|spot| spot.has(urgent))
            || self.lineage.known_urgent.as_ref().is_some_and(|known| known.lacks(self.urgent(), urgent))
    }

    /// The versions among which its signer knew of no urgent one, except perhaps [`Self::urgent`].
    pub fn unseen(&self) -> impl Iterator<Item = BlindSpot> {
        self.lineage.unseen(self.id().version)
    }
}

/// The versions between two, among which a restored issuer knew of no urgent one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlindSpot {
    /// The decision that it made without knowing them.
    pub before: Version,
    /// The highest urgent version below that one which it knows, or [`Version::NONE`].
    pub after: Version,
}

impl BlindSpot {
    /// Whether `version` lies between the two.
    pub fn has(&self, version: Version) -> bool {
        self.after < version && version < self.before
    }
}

/// The start of a delegate's public key, or zeros for any key of the issuer's.
pub type SignerId = [u8; 2];

/// The urgent versions, or the decisions, that a decision or one that it includes was made knowing of.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Awareness {
    /// Any up to this one may have been known, whoever signed it.
    pub through: Version,
    /// The highest in each other signer's known releases, if that is above `through`.
    pub signers: Vec<(SignerId, Version)>,
}

/// What a release says of the issuer's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The latest decisions that were known when this one was made. Programs before this field give none. Any that is
    /// higher than this one is a rival that it was signed again to outrank, and that would pass for its heir.
    pub replaces: Option<Vec<DecisionId>>,
    /// Set if the release was signed again to outrank a rival: the version and the urgent version that it first had.
    pub restates: Option<(Version, Version)>,
    /// What this decision, or one that it includes, may have left out. Only the statement keeps them.
    #[serde(skip)]
    pub blind_spots: Vec<BlindSpot>,
    /// The keys of the epochs before this one were revoked, and later ones only replaced. So devices keep and report a later
    /// one's urgent release as they would one of the signer's own epoch. Only the statement keeps this.
    #[serde(skip)]
    pub revoked_before: Option<u32>,
    /// More distant ancestors that a wrong clock has dated after this decision. Only the statement keeps them.
    #[serde(skip)]
    pub postdated: Vec<DecisionId>,
    /// In a delegated class, which of the other signers' revocations the signer knew of. Only the statement keeps this.
    #[serde(skip)]
    pub awareness: Option<Awareness>,
    /// The same, for decisions of any urgency.
    #[serde(skip)]
    pub decisions_heard: Option<Awareness>,
    /// With a shared store, which of its machines' revocations the signer knew of. Only the statement keeps this.
    #[serde(skip)]
    pub known_urgent: Option<KnownUrgent>,
    /// When the urgent decision that this one includes was made, unless that is the earlier of its version's counter and
    /// this one's date. Only the statement keeps this.
    #[serde(skip)]
    pub urgent_issued: Option<Timestamp>,
    /// Its line of the issuer's log has a signature, so that line cannot be made to pass for an earlier program's. Only
    /// the statement keeps this.
    #[serde(skip)]
    pub is_attested: bool,
    /// It is a retirement only because the class has never had a bundle for everyone: a first rollout's general release,
    /// or its halt. Only the statement keeps this.
    #[serde(skip)]
    pub is_none_yet: bool,
    /// In such a retirement that follows another, when the first of them was issued. Only the statement keeps this.
    #[serde(skip)]
    pub first_staged: Option<Timestamp>,
    /// It was signed again only as a shortcut, together with a later decision. Only the statement keeps this.
    #[serde(skip)]
    pub is_superseded: bool,
    /// In such a shortcut, how many versions lie between its own and that later one. Only the statement keeps this.
    #[serde(skip)]
    pub versions_skipped: u8,
    /// The decision was made urgently, but has a low urgent version so that unheard revocations stand. Only 0.2.0 makes
    /// such a decision, and only the statement keeps this.
    #[serde(skip)]
    pub gives_way: bool,
}

impl Lineage {
    /// For a release of a class's first rollout that was `issued` then, the earliest that a device can have had a bundle.
    pub fn rollout_began(&self, issued: Timestamp) -> Timestamp {
        let parents = self.replaces.iter().flatten().map(|decision| Timestamp(decision.version.counter()));
        parents.chain(self.first_staged).fold(issued, Ord::min)
    }

    /// The urgent versions of which the signer cannot have known: those above every parent of the decision that was
    /// `first` signed with that version, and those in a blind spot.
    fn unseen(&self, first: Version) -> impl Iterator<Item = BlindSpot> {
        let highest = move |ids: &Vec<DecisionId>| ids.iter().map(|id| id.version).filter(|it| *it <= first).max();
        let above = move |ids| BlindSpot { after: highest(ids).unwrap_or(Version::NONE), before: Version(u64::MAX) };
        self.replaces.iter().map(above).chain(self.blind_spots.iter().copied())
    }

    /// Versions are written as their distance below the release's `decision`, which takes half of the bytes.
    pub(super) fn write(&self, decision: Version, fields: &mut Fields) {
        let back = |id: &DecisionId| (decision.0.wrapping_sub(id.version.0), id.content);
        let list = |ids: &Vec<_>| ids.iter().map(back).collect::<Vec<_>>();
        fields.put(REPLACES, self.replaces.as_ref().map(list));
        fields.put(RESTATES, self.restates);
        let span = |it: &BlindSpot| (decision.0.wrapping_sub(it.before.0), it.before.0.wrapping_sub(it.after.0));
        let spans: Vec<_> = self.blind_spots.iter().map(span).collect();
        fields.put(BLIND_SPOTS, Some(spans).filter(|spans| !spans.is_empty()));
        fields.put(REVOKED_BEFORE, self.revoked_before);
        fields.put(POSTDATED, Some(list(&self.postdated)).filter(|ids| !ids.is_empty()));
        let entry = |(signer, urgent): &(SignerId, Version)| (*signer, decision.0.wrapping_sub(urgent.0));
        let vector = |it: &Awareness| (it.through, it.signers.iter().map(entry).collect::<Vec<_>>());
        fields.put(AWARENESS, self.awareness.as_ref().map(vector));
        fields.put(DECISIONS_HEARD, self.decisions_heard.as_ref().map(vector));
        if let Some(KnownUrgent { through, latest }) = &self.known_urgent {
            fields.put(KNOWN_LATEST, Some(Vec::from_iter(latest.iter().map(|it| decision.0.wrapping_sub(it.0)))));
            fields.put(KNOWN_THROUGH, (*through != Version::NONE).then(|| decision.0.wrapping_sub(through.0)));
        }
        fields.put(URGENT_ISSUED, self.urgent_issued.map(|issued| decision.counter().wrapping_sub(issued.0)));
        fields.put(ATTESTED, self.is_attested.then_some(()));
        fields.put(NONE_YET, self.is_none_yet.then_some(()));
        fields.put(FIRST_STAGED, self.first_staged);
        fields.put(SUPERSEDED, self.is_superseded.then_some(()));
        fields.put(VERSIONS_SKIPPED, Some(self.versions_skipped).filter(|count| *count > 0));
        fields.put(GIVES_WAY, self.gives_way.then_some(()));
    }

    pub(super) fn read(decision: Version, fields: &mut Fields) -> Result<Self, StatementError> {
        let id = |(back, content)| DecisionId { version: Version(decision.0.wrapping_sub(back)), content };
        let replaces = fields.take::<Vec<_>>(REPLACES)?.map(|ids| ids.into_iter().map(id).collect());
        let spot = |(back, width)| {
            let before = Version(decision.0.wrapping_sub(back));
            BlindSpot { before, after: Version(before.0.wrapping_sub(width)) }
        };
        let blind_spots = fields.take::<Vec<_>>(BLIND_SPOTS)?.into_iter().flatten().map(spot).collect();
        let revoked_before = fields.take(REVOKED_BEFORE)?;
        let postdated = fields.take::<Vec<_>>(POSTDATED)?.into_iter().flatten().map(id).collect();
        let entry = |(signer, back)| (signer, Version(decision.0.wrapping_sub(back)));
        let vector =
            |(through, signers): (_, Vec<_>)| Awareness { through, signers: signers.into_iter().map(entry).collect() };
        let (restates, awareness) = (fields.take(RESTATES)?, fields.take(AWARENESS)?.map(vector));
        let decisions_heard = fields.take(DECISIONS_HEARD)?.map(vector);
        let below = |back: u64| Version(decision.0.wrapping_sub(back));
        let through = fields.take(KNOWN_THROUGH)?.map_or(Version::NONE, below);
        let known = |latest: Vec<_>| KnownUrgent { through, latest: latest.into_iter().map(below).collect() };
        let known_urgent = fields.take(KNOWN_LATEST)?.map(known);
        let urgent_issued = fields.take(URGENT_ISSUED)?.map(|back| Timestamp(decision.counter().wrapping_sub(back)));
        let is_attested = fields.take::<()>(ATTESTED)?.is_some();
        let is_none_yet = fields.take::<()>(NONE_YET)?.is_some();
        let first_staged = fields.take(FIRST_STAGED)?;
        let is_superseded = fields.take::<()>(SUPERSEDED)?.is_some();
        let versions_skipped = fields.take(VERSIONS_SKIPPED)?.unwrap_or_default();
        let gives_way = fields.take::<()>(GIVES_WAY)?.is_some();
        Ok(Self {
            replaces,
            restates,
            blind_spots,
            revoked_before,
            postdated,
            awareness,
            decisions_heard,
            known_urgent,
            urgent_issued,
            is_attested,
            is_none_yet,
            first_staged,
            is_superseded,
            versions_skipped,
            gives_way,
        })
    }
}
