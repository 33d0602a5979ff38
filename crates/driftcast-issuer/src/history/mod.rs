//! The history of one class: a set of signed decisions that only grows, and what follows from it. Nothing here does I/O.
//!
//! The directory, the bucket and each machine's spare hold replicas, which [merge](History::merge) by union. The class
//! is a multi-value register: it holds the decisions that no other replaces. If there are several, they are in
//! conflict, and [`History::outcome`] says which wins.
//!
//! A [`Mark`] is what the history keeps of one release. Old marks are dropped, which leaves a *gap* in the ancestry. A
//! decision below a gap is taken for an ancestor, so the gap *hides* it, unless it is known to be a *stray*.

mod blind_spots;
mod bypassed;
mod compaction;
mod graph;
mod mark;
#[cfg(test)]
mod model_check;
mod staged;
mod start;
mod stripes;
#[cfg(test)]
mod tests;
mod undoing;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use driftcast_format::statement::{DecisionId, Lineage, Rank};
use driftcast_format::{Timestamp, Version};
use serde::{Deserialize, Serialize};

pub use self::blind_spots::Sight;
use self::graph::Graph;
pub use self::mark::{Digest, Fingerprint, Mark, Source};
pub use self::staged::Staged;
pub use self::start::Arrivals;
pub use self::stripes::{MachineId, Stripe, Stripes};
pub use self::undoing::Undone;

/// Each takes about five bytes of a release, which may be a revocation.
const MAX_POSTDATED: usize = 8;

/// Whether a release counts. After a revocation, those of the old keys do not.
pub type Trusts<'a> = &'a dyn Fn(&Mark) -> bool;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    /// Each known release, and how the issuer came to know it.
    pub marks: BTreeMap<Mark, Source>,
    /// The decisions whose defeat the operator has accepted.
    pub accepted: BTreeSet<DecisionId>,
    /// The decisions that a log or a blind spot shows to have been made apart from the rest. No gap hides them.
    pub strays: BTreeSet<DecisionId>,
    /// The former strays whose answer the marks no longer show. An older replica must not make strays of them again.
    /// They are stored as [`Self::staged`] is.
    #[serde(skip)]
    pub answered: BTreeSet<DecisionId>,
    /// The losers that a decision has replaced without answering for them. They are stored as [`Self::staged`] is.
    #[serde(skip)]
    pub bypassed: BTreeSet<Mark>,
    /// The [`Lineage::urgent_issued`] of those releases whose statements are kept. It is read from them, and not stored.
    #[serde(skip)]
    pub urgent_dates: BTreeMap<Mark, Timestamp>,
    /// The releases that have a rollout. They are stored beside the rest, whose packed form is older.
    #[serde(skip)]
    pub staged: BTreeMap<Mark, Staged>,
}

/// What a class holds, and what is in conflict with that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The winning decision's highest release, from the log if it is there. `None` if no decision is trusted.
    pub winner: Option<(Mark, Source)>,
    /// The decisions that the winner did not know of, until the operator accepts that they lost.
    pub losers: Vec<Mark>,
    /// The releases whose holders would refuse the winner.
    pub obstacles: Vec<Mark>,
}

impl Outcome {
    /// One release of each decision that is in conflict with the winner.
    pub fn rivals(&self) -> Vec<&Mark> {
        let rivals = self.obstacles.iter().chain(&self.losers).map(|mark| (mark.id(), mark));
        rivals.collect::<BTreeMap<_, _>>().into_values().collect()
    }
}

impl History {
    pub fn add(&mut self, mark: Mark, source: Source) {
        self.marks.entry(mark).and_modify(|known| *known = source.min(*known)).or_insert(source);
    }

    /// Adds all that `other` has. The order of merges does not matter.
    pub fn merge(&mut self, other: &Self) {
        other.marks.iter().for_each(|(mark, source)| self.add(mark.clone(), *source));
        self.accepted.extend(&other.accepted);
        self.strays.extend(&other.strays);
        self.note_answered(other.answered.iter().copied());
        self.note_bypassed(other.bypassed.iter().cloned());
        for (general, staged) in &other.staged {
            self.staged.entry(general.clone()).and_modify(|known| *known = *staged.max(known)).or_insert(*staged);
        }
    }

    /// Keeps any gap from hiding these decisions, unless they have been answered.
    pub fn note_strays(&mut self, ids: impl IntoIterator<Item = DecisionId>) {
        self.strays.extend(ids.into_iter().filter(|id| !self.answered.contains(id)));
    }

    /// Those of `decisions` that only a gap would hide, once `other` is merged in.
    pub fn hidden_by_gaps(&self, other: &Self, mut decisions: Vec<Mark>) -> Vec<Mark> {
        let mut union = self.clone();
        union.merge(other);
        decisions.retain(|mark| {
            let is_included = union.marks.keys().any(|it| it.id() != mark.id() && it.urgent() == mark.id().version);
            let mut apart = union.clone();
            apart.strays.insert(mark.id());
            !is_included && !union.heads().contains(&mark) && apart.heads().contains(&mark)
        });
        decisions
    }

    /// The decisions that no other replaces.
    pub fn heads(&self) -> Vec<&Mark> {
        self.graph().walk(|_| true).0
    }

    /// The decisions that no other replaces, among those whose source `counts`.
    pub fn heads_among(&self, counts: impl Fn(Source) -> bool) -> Vec<&Mark> {
        let counted = self.ids(|_, source| counts(source));
        self.graph().walk(|id| counted.contains(id)).0
    }

    /// The sides of a conflict that the operator has not settled, highest first. Empty if there is none.
    pub fn sides(&self) -> Vec<&Mark> {
        let mut sides = self.heads();
        sides.retain(|side| !self.accepted.contains(&side.id()));
        if sides.len() > 1 { sides } else { Vec::new() }
    }

    /// Gives up each hashless mark whose release is now known, which keeps the better of their sources.
    pub fn resolve_hashless(&mut self) {
        let hashless: Vec<_> = self.marks.keys().filter(|mark| mark.is_hashless()).cloned().collect();
        for stand_in in hashless {
            let is_meant = |mark: &&Mark| mark.rank.version == stand_in.rank.version && !mark.is_hashless();
            if let Some(meant) = self.marks.keys().find(is_meant).cloned()
                && let Some(source) = self.marks.remove(&stand_in)
            {
                self.add(meant, source);
            }
        }
    }

    /// The releases that may yet be sent, built on or outranked, so that their statements and files are needed.
    pub fn live(&self) -> BTreeSet<Mark> {
        let heads = [self.heads(), self.heads_among(|source| source == Source::Log)].concat();
        let highest_decision = self.marks.keys().max_by_key(|mark| mark.rank.decision);
        let highest = highest_decision.into_iter().chain(self.marks.keys().next_back());
        heads.into_iter().chain(highest).chain(self.heard_above_winner()).cloned().collect()
    }

    /// What was only heard, and is higher than a winner from the log. No shelf has the statements that show it to be apart.
    fn heard_above_winner(&self) -> impl Iterator<Item = &Mark> {
        let winner = self.outcome(&|_| true).winner.filter(|(_, source)| *source == Source::Log);
        let heard = self.marks.iter().filter(|(_, source)| **source != Source::Log).map(|(mark, _)| mark);
        heard.filter(move |mark| winner.as_ref().is_some_and(|(winner, _)| mark.id().version > winner.id().version))
    }

    /// Whether the release is in the set, or is of a decision that one in the set has replaced.
    pub fn knows(&self, mark: &Mark) -> bool {
        self.marks.contains_key(mark) || (self.is_outranked(mark) && self.graph().walk(|_| true).1.has(mark))
    }

    /// Whether only a gap makes an ancestor of a release, and each of the latest decisions above that gap `overlooks` it.
    pub fn hides_stray(&self, mark: &Mark, overlooks: impl Fn(&Mark) -> bool) -> bool {
        let graph = self.graph();
        let (heads, ancestry) = graph.walk(|_| true);
        let hides = |head: &&Mark| graph.walk(|id| *id == head.id()).1.has(mark);
        ancestry.has(mark) && !ancestry.names(mark) && heads.into_iter().filter(hides).all(overlooks)
    }

    /// Whether nobody but a suspected thief has signed any of it, and nothing of that is live.
    pub fn is_empty_or_ended_by_stranger(&self) -> bool {
        self.marks.values().all(|source| *source == Source::Stranger)
            && self.heads().into_iter().all(|head| self.ends_class(head))
    }

    fn is_outranked(&self, mark: &Mark) -> bool {
        self.marks.keys().any(|known| known.rank.may_follow(&mark.rank))
    }

    /// Whether a release that is not in the set was made knowing of every decision in it.
    pub fn is_replaced_by(&self, mark: &Mark) -> bool {
        let mut graph = self.graph();
        graph.marks.insert(mark.id(), mark);
        graph.walk(|_| true).0 == [mark]
    }

    /// Of the trusted decisions that no other replaces, the winner has the latest urgent decision that the others lack.
    /// If they include the same ones, it is the latest itself, but never one that carries on a rollout which another has
    /// ended.
    pub fn outcome(&self, trusts: Trusts<'_>) -> Outcome {
        let (graph, trusted) = (self.graph(), self.ids(|mark, _| trusts(mark)));
        let is_trusted = |id: &DecisionId| trusted.contains(id);
        let (mut heads, _) = graph.walk(is_trusted);
        if heads.len() > 1 {
            let all: Vec<_> = heads.iter().map(|head| (*head, graph.urgent_decisions(head, is_trusted))).collect();
            heads.sort_by_cached_key(|head| {
                // A side that loses by its urgent decisions has no say in which of the others wins.
                let urgent = graph.urgent_decisions(head, is_trusted);
                let equals: Vec<_> = all.iter().filter(|(_, other)| *other == urgent).map(|(side, _)| *side).collect();
                (urgent, !self.revives(&graph, head, &equals), head.issued, head.id())
            });
        }
        let winner = heads.pop().and_then(|head| {
            let releases = self.marks.iter().filter(|(mark, _)| mark.id() == head.id() && trusts(mark));
            releases.max_by_key(|(_, source)| **source == Source::Log)
        });
        let untrusted = graph.walk(|_| true).0.into_iter().filter(|head| !is_trusted(&head.id()));
        let losers =
            heads.into_iter().chain(untrusted).chain(&self.bypassed).filter(|head| !self.accepted.contains(&head.id()));
        let obstructs = |mark: &&Mark| {
            let is_repeat = |winner: &Mark| {
                mark.id() == winner.id()
                    && mark.rank.content == winner.rank.content
                    && !self.is_other_rollout(mark, winner)
            };
            winner.is_some_and(|(winner, _)| !is_repeat(winner) && !self.is_taken_after(winner, mark))
        };
        Outcome {
            losers: losers.cloned().collect(),
            obstacles: self.marks.keys().filter(obstructs).cloned().collect(),
            winner: winner.map(|(mark, source)| (mark.clone(), *source)),
        }
    }

    /// The release that would win if nothing had been heard or revoked. The next patch starts from it.
    pub fn last_logged(&self) -> Option<Mark> {
        let is_logged = |mark: &Mark| self.marks.get(mark) == Some(&Source::Log);
        self.outcome(&is_logged).winner.map(|(mark, _)| mark)
    }

    /// The epoch of the latest decision that is not suspected to be a thief's.
    pub fn last_decided_in(&self) -> Option<u32> {
        let decided = self.marks.iter().filter(|(_, source)| **source != Source::Stranger);
        decided.map(|(mark, _)| mark.id().version.epoch()).max()
    }

    /// Records that the operator accepts the outcome. It fails unless `version` won, and every device takes it.
    pub fn accept(&mut self, trusts: Trusts<'_>, version: Version) -> bool {
        let Outcome { winner, losers, obstacles } = self.outcome(trusts);
        let is_in_force = winner.is_some_and(|(mark, _)| [mark.id().version, mark.rank.version].contains(&version))
            && obstacles.is_empty();
        self.accepted.extend(losers.iter().map(Mark::id).filter(|_| is_in_force));
        is_in_force
    }

    /// The winner again, with a version of at least `lowest` in its epoch, and just above whatever stands in its way.
    /// `None` if it was only heard, since it may be a thief's, or if the `signed` history does not bear out that it won.
    pub fn renewal(&self, trusts: Trusts<'_>, lowest: Version, signed: &Self) -> Option<Mark> {
        let Outcome { winner: Some((winner, Source::Log)), mut obstacles, .. } = self.outcome(trusts) else {
            return None;
        };
        let last = self.marks.keys().next_back()?.rank.version;
        let top = self.staged_marks().map(|staged| staged.rank.version).fold(last, Ord::max);
        let version = Version(top.0.checked_add(1)?).max(lowest);
        let mut mark = Mark { rank: Rank { version, ..winner.rank }, ..winner.clone() };
        obstacles.retain(|obstacle| trusts(obstacle) && !self.is_taken_after(&mark, obstacle));
        if !obstacles.is_empty() {
            // A mark without a statement may be made up, so it neither raises the release nor is named in it.
            let (rivals, unsigned): (Vec<_>, Vec<_>) = obstacles.iter().partition(|it| signed.marks.contains_key(it));
            let may_be_heir = |it: &&Mark| it.id().version > winner.id().version && it.urgent() >= winner.urgent();
            let has_won = signed.outcome(trusts).winner.is_some_and(|(won, _)| won.id() == winner.id());
            let highest = rivals.iter().max_by_key(|rival| rival.rank.decision)?;
            // Two issuers that share no store may know too little to agree, and must not outbid each other for ever.
            let is_outbidding = winner.lineage.restates.is_some()
                && highest.lineage.restates.is_some()
                && self.marks[*highest] != Source::Log;
            if !has_won || unsigned.iter().any(may_be_heir) || is_outbidding {
                return None;
            }
            let rivals: Vec<_> = rivals.into_iter().flat_map(|rival| self.floors(rival)).collect();
            let decisions = rivals.iter().map(|rival| rival.rank.decision);
            mark.rank.decision = Version(decisions.fold(winner.rank.decision, Ord::max).0 + 1);
            mark.rank.urgent = rivals.iter().map(|rival| rival.rank.urgent).fold(winner.rank.urgent, Ord::max);
            mark.lineage.restates = Some((winner.id().version, winner.urgent()));
            // The holders of a rival that passes for an heir take the winner only if it names that rival.
            let passing = rivals.iter().filter(|rival| rival.place().succeeds(&mark.place()));
            let ids: BTreeSet<_> = passing.map(|rival| rival.id()).collect();
            mark.lineage.replaces.iter_mut().for_each(|named| named.extend(&ids));
        }
        let is_taken = obstacles.iter().all(|obstacle| self.is_taken_after(&mark, obstacle));
        (is_taken && version.epoch() == lowest.epoch()).then_some(mark)
    }

    /// The version of an urgent decision that nobody is known to have looked at, so that no routine publication may
    /// replace it: one that only some sides of an unsettled conflict include, or one that was only overheard.
    pub fn unreviewed(&self, trusts: Trusts<'_>) -> Option<Version> {
        let (graph, outcome) = (self.graph(), self.outcome(trusts));
        let urgent_in = |side: &Mark| -> BTreeSet<_> {
            graph.urgent_decisions(side, |_| true).into_iter().map(|(_, id)| id).collect()
        };
        let winner = outcome.winner.as_ref();
        let won = winner.map(|(mark, _)| urgent_in(mark)).unwrap_or_default();
        let rivals = outcome.rivals().into_iter().filter(|rival| !self.bypassed.contains(rival));
        let contested = rivals.flat_map(|rival| &urgent_in(rival) ^ &won).max();
        let overheard = winner.filter(|(_, source)| *source != Source::Log).and_then(|_| {
            let reviewed: BTreeSet<_> = self.logged().map(Mark::urgent).collect();
            let logged = self.heads_among(|source| source == Source::Log);
            let included: BTreeSet<_> = logged.into_iter().flat_map(urgent_in).collect();
            // A revocation that has won a conflict may have a lower version than one which the log has.
            let is_covered = |id: &DecisionId| Some(id) != won.last() && included.contains(id);
            won.iter().copied().rfind(|id| !reviewed.contains(&id.version) && !is_covered(id))
        });
        // The winner passes for an heir of a stray's revocation by a gap, and of a bypassed loser's by its name.
        let strayed = || {
            let strays =
                outcome.losers.iter().filter(|it| self.strays.contains(&it.id()) || self.bypassed.contains(it));
            let is_apart = |urgent: &Version| winner.is_some_and(|(winner, _)| winner.urgent() != *urgent);
            strays.map(Mark::urgent).filter(|urgent| *urgent != Version::NONE).filter(is_apart).max()
        };
        contested.or(overheard).map(|id| id.version).or_else(strayed)
    }

    /// What a new decision says of this history: the decisions that it replaces, and the urgent version that it includes.
    pub fn succession(&self) -> (Lineage, Version) {
        let urgent = self.marks.keys().map(|mark| mark.rank.urgent).max().unwrap_or(Version::NONE);
        (Lineage { replaces: Some(self.graph().unnamed()), ..Lineage::default() }, urgent)
    }

    /// The ancestors that a new decision would not name, and that are dated after it. The latest dates come first.
    pub fn postdated(&self, issued: Timestamp) -> Vec<DecisionId> {
        let parents = self.graph().unnamed();
        let later = self.logged().filter(|mark| mark.issued > issued && !parents.contains(&mark.id()));
        let by_date: BTreeSet<_> = later.map(|mark| (mark.issued, mark.id())).collect();
        by_date.into_iter().rev().take(MAX_POSTDATED).map(|(_, id)| id).collect()
    }

    /// The [`Lineage::urgent_issued`] of a new decision that includes the `urgent` version.
    pub fn urgent_issued(&self, trusts: Trusts<'_>, urgent: Version, issued: Timestamp) -> Option<Timestamp> {
        let (trusted, implied) = (self.ids(|mark, _| trusts(mark)), issued.min(Timestamp(urgent.counter())));
        let date = self.graph().date_of(urgent, implied, |id| trusted.contains(id));
        (urgent != Version::NONE && date != implied).then_some(date)
    }

    fn logged(&self) -> impl DoubleEndedIterator<Item = &Mark> {
        self.marks.iter().filter(|(_, source)| **source == Source::Log).map(|(mark, _)| mark)
    }

    fn ids(&self, picks: impl Fn(&Mark, Source) -> bool) -> BTreeSet<DecisionId> {
        self.marks.iter().filter(|(mark, source)| picks(mark, **source)).map(|(mark, _)| mark.id()).collect()
    }

    /// A thief can sign a release that claims to repeat any decision, so the log speaks for a decision if it can.
    fn graph(&self) -> Graph<'_> {
        let from = |is_logged| self.marks.iter().filter(move |(_, source)| (**source == Source::Log) == is_logged);
        let marks = from(false).chain(from(true)).map(|(mark, _)| (mark.id(), mark)).collect();
        Graph { marks, strays: &self.strays, urgent_dates: &self.urgent_dates }
    }
}
