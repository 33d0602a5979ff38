//! Dropping old marks, so that a replica stays small. That ends no conflict, and forgets no unreviewed revocation.

use std::collections::BTreeSet;

use driftcast_format::Version;
use driftcast_format::statement::DecisionId;

use super::{History, Mark, Source};

/// A replica drops the marks of older decisions, whose lines stay in the log. The gap that this leaves hides them.
pub(super) const KEPT_LOGGED: usize = 64;
/// A thief can sign any number of releases, so those that were only heard have a smaller room of their own.
pub(super) const KEPT_HEARD: usize = 8;
/// A conflict may have a side for each key that a root can list. The next release must have room to name them all.
pub(super) const KEPT_SIDES: usize = 16;
/// To forget an answer costs at most a needless conflict, when a replica returns that has missed so many.
const KEPT_ANSWERS: usize = 64;

impl History {
    /// Drops the marks that are neither recent nor needed.
    pub fn compact(&mut self) {
        let heard = self.marks.iter().rev().filter(|(_, source)| **source != Source::Log).map(|(mark, _)| mark);
        let old: BTreeSet<_> = heard.skip(KEPT_HEARD).chain(self.logged().rev().skip(KEPT_LOGGED)).cloned().collect();
        if old.is_empty() {
            return;
        }
        let (dropped, sides) = (&old - &self.needed(), Vec::from_iter(self.sides().into_iter().map(Mark::id)));
        self.marks.retain(|mark, _| !dropped.contains(mark));
        self.staged.retain(|general, _| self.marks.contains_key(general));

        // A stray that was only heard may outlast the decision that replaced it. The gap must then hide it.
        let named: BTreeSet<_> = dropped.iter().flat_map(Mark::parents).collect();
        let kept = self.ids(|_, _| true);
        self.strays.retain(|id| kept.contains(id) || !sides.contains(id));
        let is_answered = |id: &DecisionId| !sides.contains(id) && (named.contains(id) || !kept.contains(id));
        self.note_answered(Vec::from_iter(self.strays.iter().copied().filter(is_answered)));

        let heads: BTreeSet<_> = self.heads().into_iter().map(Mark::id).collect();
        self.note_strays(sides.into_iter().filter(|side| kept.contains(side) && !heads.contains(side)));
    }

    /// The marks that stay however old they are.
    fn needed(&self) -> BTreeSet<Mark> {
        let live = self.live().into_iter().filter(|mark| self.marks[mark] == Source::Log);
        let winner = self.outcome(&|_| true).winner.map(|(mark, _)| mark);
        let heard = self.sides().into_iter().filter(|side| self.marks[*side] != Source::Log);
        let (suspects, others): (Vec<_>, Vec<_>) = heard.partition(|side| self.marks[*side] == Source::Stranger);
        let sides = suspects.into_iter().take(KEPT_HEARD).chain(others.into_iter().take(KEPT_SIDES));
        let unreviewed = self.unreviewed(&|_| true);
        let unreviewed = self.marks.keys().rfind(|mark| Some(mark.id().version) == unreviewed);
        sides.chain(unreviewed).cloned().chain(live).chain(winner).collect()
    }

    /// Lets a gap hide these decisions for good, since each has been replaced or its defeat accepted.
    pub fn note_answered(&mut self, ids: impl IntoIterator<Item = DecisionId>) {
        self.answered.extend(ids);
        self.strays.retain(|id| !self.answered.contains(id));
        while self.answered.len() > KEPT_ANSWERS {
            self.answered.pop_first();
        }
    }

    /// Whether a release with this version could have been logged, and its mark dropped since.
    pub fn may_have_dropped(&self, version: Version) -> bool {
        self.logged().rev().take(KEPT_LOGGED).last().is_some_and(|oldest| version < oldest.rank.version)
    }
}
