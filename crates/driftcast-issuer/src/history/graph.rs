//! Which decisions were made knowing of which: the graph that their `replaces` fields draw.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_format::statement::DecisionId;
use driftcast_format::{Timestamp, Version};

use super::mark::Mark;

/// One release for each decision. Every edge leads to a lower version, so one pass from the top visits any ancestry.
pub struct Graph<'a> {
    pub marks: BTreeMap<DecisionId, &'a Mark>,
    /// As [`super::History::strays`].
    pub strays: &'a BTreeSet<DecisionId>,
    /// As [`super::History::urgent_dates`].
    pub urgent_dates: &'a BTreeMap<Mark, Timestamp>,
}

/// All that some decisions replace, directly or through others.
pub struct Ancestry<'a> {
    strays: &'a BTreeSet<DecisionId>,
    named: BTreeSet<DecisionId>,
    /// Where the chain leads to a decision that is not in the graph: its version, and the urgent version of its child.
    gaps: Vec<(Version, Version)>,
}

impl Ancestry<'_> {
    /// A gap is taken to hide every lower version, except one whose urgent version shows that it was left out.
    fn hides(&self, version: Version, urgent: Version) -> bool {
        self.gaps.iter().any(|(gap, included)| version < *gap && urgent <= *included)
    }

    pub fn names(&self, mark: &Mark) -> bool {
        let id = mark.id();
        self.named.contains(&id) || (mark.is_hashless() && self.named.iter().any(|named| named.version == id.version))
    }

    pub fn has(&self, mark: &Mark) -> bool {
        self.names(mark) || (!self.strays.contains(&mark.id()) && self.hides(mark.id().version, mark.urgent()))
    }
}

impl<'a> Graph<'a> {
    /// Walks down from the decisions that `starts` picks. Returns those of them that no other replaces, highest first.
    pub fn walk(&self, starts: impl Fn(&DecisionId) -> bool) -> (Vec<&'a Mark>, Ancestry<'a>) {
        let (mut heads, mut ancestry) =
            (Vec::new(), Ancestry { strays: self.strays, named: BTreeSet::new(), gaps: Vec::new() });
        for (id, mark) in self.marks.iter().rev() {
            match (ancestry.has(mark), starts(id)) {
                (false, false) => continue,
                (false, true) => heads.push(*mark),
                (true, _) => {}
            }
            if mark.lineage.replaces.is_none() {
                ancestry.gaps.push((id.version, mark.urgent()));
            }
            for parent in mark.parents() {
                ancestry.named.insert(*parent);
                ancestry.gaps.extend((!self.marks.contains_key(parent)).then(|| (parent.version, mark.urgent())));
            }
        }
        (heads, ancestry)
    }

    /// The decisions that no other names. A new one names them all, since a gap that hides one may close later.
    pub fn unnamed(&self) -> Vec<DecisionId> {
        let replaced: BTreeSet<_> = self.marks.values().flat_map(|mark| mark.parents()).collect();
        self.marks.keys().filter(|id| !replaced.contains(id)).copied().collect()
    }

    /// The urgent decisions that `head` is or includes, latest first. Two such lists compare as the latest decision that
    /// only one of them has, so a wrong clock never lets an urgent decision beat one that replaced it.
    pub fn urgent_decisions(
        &self,
        head: &Mark,
        is_trusted: impl Fn(&DecisionId) -> bool,
    ) -> Vec<(Timestamp, DecisionId)> {
        let (_, ancestry) = self.walk(|id| *id == head.id());
        let is_included = |mark: &Mark| mark.id() == head.id() || ancestry.has(mark);
        let trusted = || self.marks.iter().filter(|(id, _)| is_trusted(id)).map(|(_, mark)| *mark);
        let urgent = || trusted().filter(|mark| mark.is_urgent());
        let mut found: Vec<_> =
            urgent().filter(|mark| is_included(mark)).map(|mark| (mark.issued, mark.id())).collect();

        let missing = trusted().map(Mark::urgent).filter(|version| !urgent().any(|it| it.id().version == *version));
        for version in missing.filter(|version| *version != Version::NONE).collect::<BTreeSet<_>>() {
            let heirs = || trusted().filter(|mark| mark.urgent() == version);
            // A routine ancestor may have the same version, if a copy of the issuer made the urgent decision.
            let is_named = head.urgent() >= version && ancestry.named.iter().any(|id| id.version == version);
            if is_named || heirs().any(is_included) || ancestry.hides(version, version) {
                found.push((
                    self.date_of(version, Timestamp(version.counter()), &is_trusted),
                    DecisionId { version, content: [0; 2] },
                ));
            }
        }
        found.sort_unstable_by(|one, other| other.cmp(one));
        found
    }

    /// When the decision with the `urgent` version was made. If it is known only by that version, and no release that
    /// includes it says when, it was no later than any of them, nor than `at_most`.
    pub fn date_of(&self, urgent: Version, at_most: Timestamp, is_trusted: impl Fn(&DecisionId) -> bool) -> Timestamp {
        let trusted = self.marks.iter().filter(|(id, _)| is_trusted(id)).map(|(_, mark)| *mark);
        let line: Vec<_> = trusted.filter(|mark| mark.urgent() == urgent).collect();
        let own = line.iter().find(|mark| mark.is_urgent()).map(|mark| mark.issued);
        let stated = || line.iter().filter_map(|heir| self.urgent_dates.get(*heir).copied()).min();
        let bound = || line.iter().map(|heir| heir.issued).fold(at_most, Ord::min);
        own.or_else(stated).unwrap_or_else(bound)
    }
}
