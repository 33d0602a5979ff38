//! What a history keeps of rollouts. A device that runs a staged bundle has a floor above its statement's own mark.

use driftcast_format::Version;
use driftcast_format::statement::{Lineage, Rank, ReleaseBody, STAGED_STEP};
use serde::{Deserialize, Serialize};

use super::graph::Graph;
use super::{Digest, History, Mark};

/// What the mark of a staged release has that does not follow from its general release's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Staged {
    pub content: Digest,
    /// Where its patch log ends.
    pub position: u64,
}

impl Staged {
    pub fn of(general: &ReleaseBody) -> Option<Self> {
        let Mark { rank, position, .. } = Mark::from(&general.staged_body()?);
        Some(Self { content: rank.content, position })
    }
}

impl History {
    /// The mark of the staged release that shares a statement with `general`.
    pub fn staged_mark(&self, general: &Mark) -> Option<Mark> {
        let (Staged { content, position }, Mark { rank, issued, lineage, .. }) = (*self.staged.get(general)?, general);
        let step = |version: Version| Version(version.0.saturating_add(STAGED_STEP));
        let rank = Rank { version: step(rank.version), decision: step(rank.decision), urgent: rank.urgent, content };
        let restates = lineage.restates.map(|(first, urgent)| (step(first), urgent));
        Some(Mark { rank, issued: *issued, position, lineage: Lineage { restates, ..lineage.clone() } })
    }

    /// Whether the release leaves its class no bundle, not even a staged one.
    pub fn ends_class(&self, mark: &Mark) -> bool {
        mark.retires() && !self.staged.contains_key(mark)
    }

    /// The rollouts that a release directly follows, each with its general release.
    pub fn rollouts_before<'a>(&'a self, mark: &'a Mark) -> impl Iterator<Item = (&'a Mark, &'a Staged)> {
        let is_parent = |general: &Mark| mark.lineage.replaces.iter().flatten().any(|id| *id == general.id());
        self.staged.iter().filter(move |(general, _)| is_parent(general))
    }

    /// The floors that devices may have from one statement.
    pub(super) fn floors(&self, general: &Mark) -> impl Iterator<Item = Mark> + use<> {
        [general.clone()].into_iter().chain(self.staged_mark(general))
    }

    /// Whether every device that has the statement of `earlier` takes `later`, whichever of its bundles it runs.
    pub fn is_taken_after(&self, later: &Mark, earlier: &Mark) -> bool {
        later.may_follow(earlier) && self.staged_mark(earlier).is_none_or(|staged| later.may_follow(&staged))
    }

    pub fn staged_marks(&self) -> impl Iterator<Item = Mark> {
        self.staged.keys().filter(|general| self.marks.contains_key(general)).filter_map(|it| self.staged_mark(it))
    }

    /// Whether `head` widens or promotes a rollout that stood when it parted from one of the other `heads`, and that
    /// the other has ended.
    pub(super) fn revives(&self, graph: &Graph<'_>, head: &Mark, heads: &[&Mark]) -> bool {
        let has = |mark: &Mark, content| self.floors(mark).any(|floor| floor.rank.content == content);
        let is_fork = |other: &Mark, general: &Mark| {
            let pasts = [head, other].map(|side| graph.walk(|id| *id == side.id()).1);
            let (forks, _) = graph.walk(|id| pasts.iter().all(|past| past.has(graph.marks[id])));
            forks.iter().any(|fork| fork.id() == general.id())
        };
        self.staged.iter().any(|(general, Staged { content, .. })| {
            has(head, *content) && heads.iter().any(|other| !has(other, *content) && is_fork(other, general))
        })
    }

    /// Whether `mark` has a rollout, and is another decision than `winner` although their ids may be the same. Widening
    /// and halting keep the general bundle, and a restored issuer whose clock is behind uses a version again.
    pub(super) fn is_other_rollout(&self, mark: &Mark, winner: &Mark) -> bool {
        self.staged.contains_key(mark) && (mark.issued, mark.urgent()) != (winner.issued, winner.urgent())
    }
}
