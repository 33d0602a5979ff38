//! What the issuer's state says of its lists: which batches of the log each signed file takes account of.

use std::collections::BTreeMap;

use driftcast_format::ClassName;
use serde::{Deserialize, Serialize};

use super::book::Tallies;
use crate::replica::state::State;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lists {
    /// By the class of a list's part, and the start of the file's hash. So it holds when that file is signed again.
    files: BTreeMap<(ClassName, [u8; 8]), Coverage>,
    known: BTreeMap<ClassName, Known>,
}

/// A base takes account of every batch, and an urgent part of the urgent ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    pub era: Era,
    pub additions: Tallies,
    /// These fall behind while the signer cannot be sure that it knows of every addition.
    pub removals: Tallies,
    /// Whether the file may list ids that the log does not, since nobody who could tell has compared the two.
    pub needs_check: bool,
}

/// A coverage counts only in the era in which it was noted. In the next, the whole file is compared with the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Era {
    /// The last revocation of keys. A thief may have had a hand in the files from before it.
    pub revoked_in: u32,
    /// As in [`Known`].
    pub resumes: u32,
}

/// All the batches that some signer of a list has had. A log that lacks one has lost it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Known {
    /// How often the operator has given up lost batches. The tallies start afresh each time.
    pub resumes: u32,
    pub tallies: Tallies,
}

impl Lists {
    pub fn is_empty(&self) -> bool {
        self.known.is_empty() && self.files.is_empty()
    }

    pub fn coverage(&self, part: &ClassName, sha256: &[u8; 32]) -> Option<&Coverage> {
        self.files.get(&(part.clone(), *sha256.first_chunk()?))
    }

    /// The list that a class is a part of, or once was.
    pub fn of_part(&self, part: &ClassName) -> Option<&ClassName> {
        self.known.get_key_value(part.list_of().as_ref().unwrap_or(part)).map(|(list, _)| list)
    }

    pub fn known(&self, list: &ClassName) -> Known {
        self.known.get(list).cloned().unwrap_or_default()
    }

    fn cover_file(&mut self, file: (ClassName, [u8; 8]), new: &Coverage) {
        let old = self.files.entry(file).or_insert_with(|| new.clone());
        if new.era > old.era {
            old.clone_from(new);
        } else if new.era == old.era {
            old.additions.merge(&new.additions);
            old.removals.merge(&new.removals);
            old.needs_check &= new.needs_check;
        }
    }

    pub fn learn(&mut self, list: &ClassName, new: &Known) {
        let old = self.known.entry(list.clone()).or_default();
        if new.resumes > old.resumes {
            old.clone_from(new);
        } else if new.resumes == old.resumes {
            old.tallies.merge(&new.tallies);
        }
    }
}

impl State {
    /// Notes what the file of a list's `part` covers, and what its signer had of the log.
    pub fn cover(&mut self, part: &ClassName, sha256: &[u8; 32], coverage: Option<&Coverage>, known: Option<&Known>) {
        let file = (part.clone(), std::array::from_fn(|place| sha256[place]));
        let files = coverage.map(|coverage| (file, coverage.clone())).into_iter().collect();
        let list = part.list_of().unwrap_or_else(|| part.clone());
        self.merge_lists(Lists { files, known: known.map(|known| (list, known.clone())).into_iter().collect() });
    }

    /// It keeps no file that nothing will be built on, and no forger's claim to a revocation that has not happened.
    pub fn merge_lists(&mut self, other: Lists) {
        other.files.into_iter().for_each(|(file, coverage)| self.lists.cover_file(file, &coverage));
        other.known.iter().for_each(|(list, known)| self.lists.learn(list, known));
        let (classes, epoch) = (&self.classes, self.roots.len() as u32);
        self.lists.files.retain(|(part, digest), coverage| {
            let mut entries = classes.get(part).into_iter().flat_map(|class| &class.entries);
            coverage.era.revoked_in <= epoch && entries.any(|entry| entry.mark.rank.content.0 == *digest)
        });
    }
}
