//! The times that the issuer found itself restored, rebuilt or copied, and what the operator has said since.
//!
//! After a restore the history may lack decisions and roots. So no heartbeat confirms a class, no rotation repeats it
//! and no routine publication replaces it, until the operator has published it urgently. Every set here only grows.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};

use driftcast_format::statement::ReleaseBody;
use driftcast_format::{ClassName, Version};
use serde::{Deserialize, Serialize};

use crate::history::Mark;

/// A spare that cannot be written is found lost at every read.
const MAX_UNANSWERED: usize = 8;

type Ids = BTreeSet<u64>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restores {
    pub found: Ids,
    /// The restores of which the operator has said that they lost nothing.
    pub resumed: Ids,
    /// The restores since which the relay has had a neighbour.
    pub heard: Ids,
    /// The restores that a rotation has followed.
    pub rotated: Ids,
    /// For each class, the restores that one of its publications has followed.
    pub published: BTreeMap<ClassName, Ids>,
    /// The latest epoch in which a restored issuer without a shared store has heard a heartbeat of one that has.
    #[serde(default)]
    pub shared_in: u32,
    /// The last decision of each class that the spare had, when the directory went back to before a revocation of it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub set_back: BTreeMap<ClassName, SetBack>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SetBack {
    pub decision: Version,
    /// Whether an older catalog came back. One that is only damaged or missing does not show that a backup did.
    pub has_older_catalog: bool,
}

/// An id need only differ from every other, and nothing that is left of the state can make it.
pub(crate) fn new_id() -> u64 {
    RandomState::new().hash_one(())
}

impl Restores {
    /// A restore that nothing has followed yet stands for the next one too.
    pub fn notice(&mut self) {
        self.notice_up_to(1, new_id());
    }

    /// As [`Self::notice`], where the earlier restore may have been answered unheard: by another machine, or since the
    /// backup was made. A `run` of the program that tries a write again finds the same restore again.
    pub fn notice_another(&mut self, run: u64) {
        self.notice_up_to(MAX_UNANSWERED, run);
    }

    fn notice_up_to(&mut self, max_unanswered: usize, first_id: u64) {
        let answers = || self.published.values().chain([&self.resumed, &self.heard, &self.rotated]);
        let is_unanswered = |id: &u64| !answers().any(|answered| answered.contains(id));
        if self.found.iter().copied().filter(is_unanswered).count() < max_unanswered {
            self.found.extend((0..).map(|step| first_id.wrapping_add(step)).find(is_unanswered));
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.found.extend(other.found);
        self.resumed.extend(other.resumed);
        self.heard.extend(other.heard);
        self.rotated.extend(other.rotated);
        self.shared_in = self.shared_in.max(other.shared_in);
        other.set_back.into_iter().for_each(|(class, set_back)| self.note_set_back(class, set_back));
        other.published.into_iter().for_each(|(class, ids)| self.published.entry(class).or_default().extend(ids));
    }

    pub fn note_set_back(&mut self, class: ClassName, set_back: SetBack) {
        let known = self.set_back.entry(class).or_default();
        *known = set_back.max(*known);
    }

    /// `new` only takes over a bundle of `old`, so it is no sign that a job's file has been brought up to date.
    pub fn carry_set_back(&mut self, old: &Mark, new: &ReleaseBody) {
        if let Some(&set_back) = self.set_back.get(&new.class).filter(|it| it.decision == old.id().version) {
            self.note_set_back(new.class.clone(), SetBack { decision: Mark::from(new).id().version, ..set_back });
        }
    }

    pub fn resume(&mut self) {
        self.resumed.clone_from(&self.found);
    }

    pub fn note_neighbour(&mut self) {
        self.heard.clone_from(&self.found);
    }

    pub fn note_rotation(&mut self) {
        self.rotated.clone_from(&self.found);
    }

    pub fn note_publication(&mut self, class: &ClassName) {
        if self.may_lack_release(class) {
            self.published.insert(class.clone(), self.found.clone());
        }
    }

    pub fn may_lack_anything(&self) -> bool {
        self.open().next().is_some()
    }

    pub fn may_lack_root(&self) -> bool {
        self.open().any(|id| !self.rotated.contains(id))
    }

    pub fn is_unheard(&self) -> bool {
        self.open().any(|id| !self.rotated.contains(id) && !self.heard.contains(id))
    }

    /// As [`Self::is_unheard`], for what a rotation does not answer for.
    pub fn lacks_neighbour(&self) -> bool {
        self.open().any(|id| !self.heard.contains(id))
    }

    /// Whether the class may have a release that is later than all in its history.
    pub fn may_lack_release(&self, class: &ClassName) -> bool {
        self.open().any(|id| self.published.get(class).is_none_or(|followed| !followed.contains(id)))
    }

    fn open(&self) -> impl Iterator<Item = &u64> {
        self.found.difference(&self.resumed)
    }
}
