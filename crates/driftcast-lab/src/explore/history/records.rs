//! What the oracle knows to be in an issuer's directory, floor or bucket, and which refusals follow from that.

use std::collections::BTreeSet;

use driftcast_core::{ClassName, Version};

use super::oracle::Known;

/// Every part only grows, as in the records themselves.
#[derive(Clone, Debug, Default)]
pub(super) struct Records {
    /// The publications that were made or heard here.
    pub known: Known,
    /// Those that were made here.
    pub logged: BTreeSet<(ClassName, Version)>,
    /// Those that the directory has lost, and the floor kept.
    pub lost: BTreeSet<(ClassName, Version)>,
    /// The epochs that a root made here has begun.
    pub rotations: BTreeSet<u32>,
    /// The true times of the mishaps after which the issuer may think that it has forgotten something.
    pub mishaps: BTreeSet<i64>,
    /// Those that a machine of the bucket must have noticed.
    pub noticed: BTreeSet<i64>,
    /// The mishaps that an urgent publication of a class has followed.
    reviews: BTreeSet<(ClassName, i64)>,
}

impl Records {
    pub fn merge(&mut self, other: &Self) {
        self.known.extend(&other.known);
        self.logged.extend(other.logged.iter().cloned());
        self.lost.extend(other.lost.iter().cloned());
        self.rotations.extend(&other.rotations);
        self.mishaps.extend(&other.mishaps);
        self.noticed.extend(&other.noticed);
        self.reviews.extend(other.reviews.iter().cloned());
    }

    pub fn review(&mut self, class: &ClassName, mishaps: &BTreeSet<i64>) {
        self.reviews.extend(mishaps.iter().map(|at_ms| (class.clone(), *at_ms)));
    }

    pub fn may_doubt(&self, class: &ClassName) -> bool {
        self.has_unreviewed(class, &self.mishaps)
    }

    /// Whether the directory has lost this publication, and none of its class has followed.
    pub fn is_last_and_lost(&self, class: &ClassName, version: Version) -> bool {
        self.logged
            .iter()
            .rfind(|(logged, _)| logged == class)
            .is_some_and(|last| last.1 == version && self.lost.contains(last))
    }

    pub fn must_doubt(&self, class: &ClassName) -> bool {
        self.has_unreviewed(class, &self.noticed)
    }

    fn has_unreviewed(&self, class: &ClassName, mishaps: &BTreeSet<i64>) -> bool {
        mishaps.iter().any(|at_ms| !self.reviews.contains(&(class.clone(), *at_ms)))
    }

    /// Whether a root from elsewhere ended the epoch, and the class has not been published here since.
    pub fn has_missed(&self, class: &ClassName, epoch: u32) -> bool {
        !self.rotations.contains(&(epoch + 1)) && !self.has_published_since(class, epoch + 1)
    }

    pub fn has_published_since(&self, class: &ClassName, epoch: u32) -> bool {
        self.logged.iter().any(|(logged, version)| logged == class && version.epoch() >= epoch)
    }
}
