//! The releases that this issuer's key signed and its log lacks. They are kept apart from the history, which drops old
//! marks. Only finding one in the log, or a root that drops its key, ends a suspicion.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_format::statement::{PublicKey, Release, Trust};
use driftcast_format::{ClassName, MAX_CLASSES, Timestamp, Version};
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::line::Record;
use super::rollout_report::{whole_digest, with_rollout};
use super::state::{Signed, State};
use super::stores::Stores;
use crate::history::{Digest, Mark, Source};

/// A thief can sign any number of releases, and the alarm has long been raised by then.
const MAX_SUSPECTS: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Suspicions {
    suspects: BTreeSet<Suspect>,
    /// When the directory was made. A delegate cannot know what its key signed before that.
    pub joined: Option<Timestamp>,
    /// Classes of which a release turned up after a restored issuer had published another class again. It is forgotten or
    /// a thief's, which only the operator can tell, so it is a conflict until the class is published.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub late_classes: BTreeSet<ClassName>,
    /// Classes that only a revoked key has been heard to sign. A device may hold one, or the thief may have made it up since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub leftovers: BTreeSet<ClassName>,
    /// The highest release of each of those whose key may only have been rotated. The class's next urgent release names it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub set_aside: BTreeMap<ClassName, Signed>,
    /// The epochs whose roots came from the fleet, and not from a trust file, which would say whether each was a revocation.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub overheard_roots: BTreeSet<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Suspect {
    class: ClassName,
    version: Version,
    content: Digest,
    #[serde(with = "hex")]
    key: [u8; 32],
}

impl Suspect {
    fn new(class: &ClassName, mark: &Mark, key: PublicKey) -> Self {
        Self { class: class.clone(), version: mark.rank.version, content: mark.rank.content, key: key.0 }
    }

    fn is_in<'a>(&self, mut records: impl Iterator<Item = &'a Record>) -> bool {
        // One that is known only by its mark has the digest of its general bundle.
        let has_content =
            |it: &Record| [it.digest(), with_rollout(it.digest(), it.rollout.as_ref())].contains(&self.content);
        records.any(|it| (it.version, &it.class) == (self.version, &self.class) && has_content(it))
    }
}

impl Suspicions {
    /// Returns whether the suspicion is new.
    pub fn raise(&mut self, release: &Release, key: PublicKey) -> bool {
        let suspect =
            Suspect { content: whole_digest(release), ..Suspect::new(&release.class, &Mark::from(&**release), key) };
        self.suspects.len() < MAX_SUSPECTS && self.suspects.insert(suspect)
    }

    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    pub fn note_leftover(&mut self, class: &ClassName) {
        self.leftovers.extend((self.leftovers.len() < MAX_CLASSES).then(|| class.clone()));
    }

    /// Keeps a release of a leftover class out of the history, where a class that a thief made up would raise an alarm.
    pub fn put_aside(&mut self, class: ClassName, release: Signed) {
        let rank = |it: &Signed| (it.0.head().version, it.0.to_bytes());
        if self.leftovers.contains(&class) && self.set_aside.get(&class).is_none_or(|held| rank(held) < rank(&release))
        {
            self.set_aside.insert(class, release);
        }
    }

    /// A thief can fill the list, and must not stop a retirement by that.
    pub fn may_be_leftover(&self, class: &ClassName) -> bool {
        self.leftovers.contains(class) || self.leftovers.len() >= MAX_CLASSES
    }

    /// The union. Returns whether the two differed, since one may then have ended a suspicion that the other still has.
    pub fn merge(&mut self, other: Self) -> bool {
        let differ = self.suspects != other.suspects;
        self.suspects.extend(other.suspects);
        self.late_classes.extend(other.late_classes);
        self.leftovers.extend(other.leftovers);
        other.set_aside.into_iter().for_each(|(class, release)| self.put_aside(class, release));
        self.overheard_roots.extend(other.overheard_roots);
        self.joined = self.joined.max(other.joined);
        differ
    }
}

/// Drops the suspicions that have ended.
pub(crate) fn review(state: &mut State, trust: &Trust, stores: &Stores) {
    state.suspicions.suspects = unexplained(state.suspicions.suspects.clone(), state, trust, stores).0;
}

/// The highest version under suspicion in each class. A release that may be in a page which cannot be read does not count yet.
pub(crate) fn suspected(Ledger { state, trust, .. }: &Ledger, stores: &Stores) -> BTreeMap<ClassName, Version> {
    // Earlier programs left only the marks.
    let marks = state.classes.iter().flat_map(|(class, it)| it.history.marks.iter().map(move |mark| (class, mark)));
    let marked = marks.filter_map(|(class, (mark, source))| {
        let is_suspect = *source == Source::Stranger && mark.rank.version.epoch() == trust.epoch();
        Some(Suspect::new(class, mark, trust.root().release_keys.first().filter(|_| is_suspect)?.key))
    });
    let suspects = state.suspicions.suspects.iter().cloned().chain(marked).collect();
    let (mut suspects, is_searched) = unexplained(suspects, state, trust, stores);
    suspects.retain(|it| is_searched || !state.history(&it.class).may_have_dropped(it.version));
    suspects.into_iter().map(|it| (it.class, it.version)).collect()
}

/// Also returns whether the whole log was searched. Its pages are read only for what its recent records do
/// not explain.
fn unexplained(
    mut suspects: BTreeSet<Suspect>,
    state: &State,
    trust: &Trust,
    stores: &Stores,
) -> (BTreeSet<Suspect>, bool) {
    let is_in_force = |key| trust.root().release_keys.iter().any(|listed| listed.key.0 == key);
    suspects.retain(|suspect| is_in_force(suspect.key) && !suspect.is_in(state.log.recent()));
    if suspects.is_empty() {
        return (suspects, true);
    }
    let (records, is_searched) = state.log.read_within_reach(stores);
    suspects.retain(|suspect| !suspect.is_in(records.iter()));
    (suspects, is_searched)
}
