//! A new decision replaces every side of a conflict, but only an operator's answer ends the alarm. Nobody may be watching
//! a routine job, and a plain revocation of keys only makes the last decision again.

use super::compaction::KEPT_SIDES;
use super::{History, Mark, Source};

impl History {
    /// Comes before `next` is logged. It `overrules` if the operator has vouched for it against all that older keys signed.
    pub fn prepare_for(&mut self, next: &Mark, overrules: bool) {
        if self.marks.keys().any(|known| known.id() == next.id()) {
            return;
        }
        let is_original = |known: &Mark| {
            known.rank.version.epoch() < next.id().version.epoch()
                && (known.rank.content, known.issued) == (next.rank.content, next.issued)
        };
        if next.is_urgent() && (overrules || !self.marks.keys().any(is_original)) {
            self.accepted.extend(std::mem::take(&mut self.bypassed).iter().map(Mark::id));
            return;
        }
        // A suspected theft has an alarm of its own, which ends with the key.
        let is_honest = |mark: &Mark| self.marks[mark] != Source::Stranger;
        let mut sides: Vec<_> = self.sides().into_iter().filter(|side| is_honest(side)).cloned().collect();
        if sides.len() > 1 {
            let winner = self.outcome(&is_honest).winner.map(|(winner, _)| winner.id());
            sides.retain(|side| Some(side.id()) != winner);
            self.note_bypassed(sides);
        }
    }

    pub fn note_bypassed(&mut self, losers: impl IntoIterator<Item = Mark>) {
        self.bypassed.extend(losers);
        self.bypassed.retain(|loser| !self.accepted.contains(&loser.id()));
        while self.bypassed.len() > KEPT_SIDES {
            self.bypassed.pop_last();
        }
    }
}
