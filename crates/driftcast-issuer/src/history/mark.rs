//! What a history keeps of one release.

use driftcast_format::statement::{DecisionId, Lineage, Place, Rank, ReleaseBody};
use driftcast_format::{Timestamp, Version};
use serde::{Deserialize, Serialize};

/// The start of a bundle's SHA-256, and whether the release retires its class.
pub type Digest = ([u8; 8], bool);

/// A decision, with enough of its bundle's hash that no other can pass for it.
pub type Fingerprint = (Version, Digest);

/// The signed facts of a release, without its payloads. Marks are ordered by version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub rank: Rank<Digest>,
    pub issued: Timestamp,
    /// Where its patch log ends.
    pub position: u64,
    /// Without what only the statement keeps.
    pub lineage: Lineage,
}

impl From<&ReleaseBody> for Mark {
    fn from(body: &ReleaseBody) -> Self {
        let content = (std::array::from_fn(|place| body.sha256[place]), body.retires);
        let rank = Rank { version: body.version, decision: body.decision(), urgent: body.urgent, content };
        let lineage =
            Lineage { replaces: body.lineage.replaces.clone(), restates: body.lineage.restates, ..Lineage::default() };
        Self { rank, issued: body.issued, position: body.position(), lineage }
    }
}

impl Mark {
    pub fn place(&self) -> Place<'_, 8> {
        Place { rank: self.rank, issued: self.issued, lineage: &self.lineage }
    }

    pub fn id(&self) -> DecisionId {
        self.place().id()
    }

    pub fn urgent(&self) -> Version {
        self.place().urgent()
    }

    /// The decisions that it replaces. A higher one that it names is only a rival which it was signed again to outrank.
    pub fn parents(&self) -> impl Iterator<Item = &DecisionId> {
        self.lineage.replaces.iter().flatten().filter(|parent| parent.version < self.id().version)
    }

    /// Whether a device that has `floor` takes this release.
    pub fn may_follow(&self, floor: &Self) -> bool {
        self.place().may_follow(&floor.place())
    }

    /// Earlier formats kept only the version of some releases. Such a mark stands for any release with that version.
    pub fn is_hashless(&self) -> bool {
        self.rank.content.0 == [0; 8]
    }

    pub fn fingerprint(&self) -> Fingerprint {
        (self.id().version, self.rank.content)
    }

    pub fn is_urgent(&self) -> bool {
        self.urgent() == self.id().version
    }

    pub fn retires(&self) -> bool {
        self.rank.content.1
    }
}

/// How a release came into a history. Where two replicas differ, the first in this order counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Source {
    /// One of this issuer's machines signed it, and logged it.
    Log,
    /// It was heard, and another listed key signed it: a delegate's, or to a delegate the issuer's.
    Colleague,
    /// It was heard, and this issuer probably signed it before it was restored.
    Forgotten,
    /// It was heard, and this issuer's key signed it somewhere else: perhaps for a thief.
    Stranger,
}
