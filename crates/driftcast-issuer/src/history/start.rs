//! What the operator of a publication could have seen, and whether the class has changed since.

use driftcast_format::Version;
use driftcast_format::statement::DecisionId;
use serde::{Deserialize, Serialize};

use super::{History, Mark};

/// Only a command that is held up for more decisions than this must take every one for new.
const KEPT_ARRIVALS: usize = 8;

/// When a class's decisions came into one replica, in microseconds by that replica's clock.
///
/// A write may be held up for any time, so it cannot date itself. A decision is announced before or with its commit,
/// and dated afterwards, by whoever next finds it there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Arrivals {
    /// Oldest first, each with a time by which it was there.
    recent: Vec<(DecisionId, Option<u64>)>,
    /// Every other decision was there by this time.
    others_by_us: u64,
}

impl Arrivals {
    /// Announces the decisions of `next` that `held` lacks, and again each revocation that it had only overheard.
    pub fn announce(&mut self, held: &History, next: &History) {
        for id in next.logged().filter(|mark| held.has_only_overheard(mark)).map(Mark::id) {
            self.recent.retain(|(listed, _)| *listed != id);
            self.recent.push((id, None));
        }
        for id in next.marks.keys().map(Mark::id).filter(|id| !held.has(*id)) {
            if self.recent.iter().all(|(listed, _)| *listed != id) {
                self.recent.push((id, None));
            }
        }
    }

    /// Notes that the replica `held` these decisions by `now_us`. That also mends what a clock that was ahead has dated.
    pub fn date(&mut self, held: &History, now_us: u64) {
        for (_, by_us) in self.recent.iter_mut().filter(|(id, _)| held.has(*id)) {
            *by_us = Some(by_us.map_or(now_us, |by_us| by_us.min(now_us)));
        }
        let dropped = self.recent.drain(..self.recent.len().saturating_sub(KEPT_ARRIVALS));
        self.others_by_us =
            dropped.map(|(_, by_us)| by_us.unwrap_or(now_us)).fold(self.others_by_us, u64::max).min(now_us);
    }

    /// The time by which all of `held` was there, or `None` while some of it is not dated.
    pub fn all_by_us(&self, held: &History) -> Option<u64> {
        let mut dates = self.recent.iter().filter(|(id, _)| held.has(*id));
        dates.try_fold(self.others_by_us, |latest, (_, by_us)| Some(latest.max((*by_us)?)))
    }

    /// Whether the replica once took a decision that it now lacks. `kept` is a copy of what it held then.
    pub fn shows_loss(&self, kept: &History, held: &History) -> bool {
        kept.logged()
            .any(|mark| self.recent.iter().any(|(id, _)| *id == mark.id()) && !held.has(mark.id()) && !held.knows(mark))
    }

    /// What surely was there at `then_us`, of all that the replica has `held` since.
    pub fn held_at(&self, held: &History, then_us: u64) -> History {
        let by_us =
            |id| self.recent.iter().find(|(listed, _)| *listed == id).map_or(Some(self.others_by_us), |it| it.1);
        let mut then = held.clone();
        then.marks.retain(|mark, _| by_us(mark.id()).is_some_and(|by_us| by_us <= then_us));
        then
    }
}

impl History {
    fn has(&self, id: DecisionId) -> bool {
        self.marks.keys().any(|mark| mark.id() == id)
    }

    /// Whether it has the decision, and its log lacks the urgent one that this is or includes.
    pub fn has_only_overheard(&self, mark: &Mark) -> bool {
        mark.urgent() != Version::NONE
            && self.has(mark.id())
            && self.logged().all(|logged| logged.urgent() != mark.urgent())
    }

    /// A decision that a publication must not replace, because its operator had only `seen` the others. An urgent
    /// publication gives way only to another urgent one. A routine one also gives way to a revocation that has
    /// reached the log since, which its operator could not have read there.
    pub fn unseen<'a>(&'a self, seen: &Self, is_urgent: bool) -> Option<&'a Mark> {
        let is_seen = |mark: &Mark| seen.has(mark.id()) || seen.knows(mark);
        let brings_urgent = |mark: &Mark| {
            mark.is_urgent()
                || (mark.urgent() != Version::NONE && seen.marks.keys().all(|it| it.urgent() != mark.urgent()))
        };
        let unseen = self.marks.keys().rev().find(|mark| !is_seen(mark) && (!is_urgent || brings_urgent(mark)));
        unseen.or_else(|| self.logged().find(|mark| !is_urgent && seen.has_only_overheard(mark)))
    }
}
