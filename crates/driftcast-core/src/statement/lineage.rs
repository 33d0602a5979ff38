//! How the releases of one class relate: which may follow which on a device, and which decision replaced which.

use serde::{Deserialize, Serialize};

use super::StatementError;
use super::fields::Fields;
use crate::{Timestamp, Version};

/// The ids of these fields. Both are optional, since a device that skips them still never goes back in version.
const REPLACES: u32 = 2;
const RESTATES: u32 = 4;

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
        DecisionId { version, content: std::array::from_fn(|place| self.rank.content.0[place]) }
    }

    /// The newest urgent version that the decision was or included when it was made.
    pub fn urgent(&self) -> Version {
        self.restates().map_or(self.rank.urgent, |(_, urgent)| urgent)
    }

    /// A thief could claim versions that no later decision would replace.
    fn restates(&self) -> Option<(Version, Version)> {
        self.lineage.restates.filter(|(version, urgent)| *version < self.rank.decision && *urgent <= self.rank.urgent)
    }

    /// [`Rank::may_follow`], except that signing a decision again does not put it above its own successors. Its signer
    /// may not have heard of them.
    pub fn may_follow(&self, floor: &Self) -> bool {
        self.rank.may_follow(&floor.rank) && (self.restates().is_none() || !floor.succeeds(self))
    }

    /// Only parents are named. A more distant heir shows by including the same urgent version, and if that is not
    /// `earlier`'s own, by its later date, with which it would also win as a rival.
    fn succeeds(&self, earlier: &Self) -> bool {
        let id = earlier.id();
        let is_heir =
            self.urgent() == earlier.urgent() && (self.urgent() == id.version || self.issued > earlier.issued);
        self.id().version > id.version && (is_heir || self.lineage.replaces.iter().flatten().any(|named| *named == id))
    }

    /// Whether the signer cannot have known of a lower release that is or includes the `urgent` version.
    pub fn overlooks(&self, urgent: Version) -> bool {
        self.lineage.is_below(urgent) && ![self.urgent(), self.rank.urgent].contains(&urgent)
    }
}

/// What a release says of the issuer's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// The latest decisions that were known when this one was made. Programs before this field give none.
    pub replaces: Option<Vec<DecisionId>>,
    /// Set if the release was signed again to outrank a rival: the version and the urgent version that it first had.
    pub restates: Option<(Version, Version)>,
}

impl Lineage {
    /// Whether the signer cannot have known of the `urgent` version, which is above every decision that it names.
    fn is_below(&self, urgent: Version) -> bool {
        urgent != Version::NONE && self.replaces.as_ref().is_some_and(|ids| ids.iter().all(|id| id.version < urgent))
    }

    /// Versions are written as their distance below the release's `decision`, which takes half of the bytes.
    pub(super) fn write(&self, decision: Version, fields: &mut Fields) {
        let back = |id: &DecisionId| (decision.0.wrapping_sub(id.version.0), id.content);
        fields.put(REPLACES, self.replaces.as_ref().map(|ids| ids.iter().map(back).collect::<Vec<_>>()));
        fields.put(RESTATES, self.restates);
    }

    pub(super) fn read(decision: Version, fields: &mut Fields) -> Result<Self, StatementError> {
        let id = |(back, content)| DecisionId { version: Version(decision.0.wrapping_sub(back)), content };
        let replaces = fields.take::<Vec<_>>(REPLACES)?.map(|ids| ids.into_iter().map(id).collect());
        Ok(Self { replaces, restates: fields.take(RESTATES)? })
    }
}
