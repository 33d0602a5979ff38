//! Which urgent decisions a class gives up when it goes to one of its decisions, by a rollback or by settling a conflict.

use std::collections::BTreeSet;

use driftcast_format::Version;

use super::{Digest, History, Mark, Source, Trusts};

/// The urgent decisions that a rollback gives up, by their versions.
#[derive(Debug, Default)]
pub struct Undone {
    pub all: BTreeSet<Version>,
    /// The decision that came straight after the target, unless several did.
    pub next: Option<Version>,
}

impl History {
    /// Whether `loser` is or includes an urgent decision that `winner` lacks.
    pub fn loses_urgent(&self, loser: &Mark, winner: &Mark) -> bool {
        let urgent_in = |side: &Mark| urgent_versions(self.past(|mark| mark.id() == side.id()));
        !urgent_in(loser).is_subset(&urgent_in(winner))
    }

    /// What going back to `content`, which the class had as `version`, gives up.
    pub fn undone_by_rollback(&self, trusts: Trusts<'_>, version: Version, content: Digest) -> Undone {
        let same = || self.marks.keys().filter(|mark| mark.rank.content == content);
        let target = same().find(|mark| [mark.rank.version, mark.id().version].contains(&version)).map(Mark::id);
        // The class has had this bundle since anything that came before such a release.
        let has_bundle =
            |mark: &Mark| mark.rank.content == content && trusts(mark) && self.marks[mark] != Source::Stranger;
        // A target whose mark was dropped lies in a gap, which hides every lower version.
        let is_target = |mark: &Mark| target.map_or(mark.id().version < version, |id| id == mark.id());
        let mut kept = urgent_versions(self.past(|mark| is_target(mark) || has_bundle(mark)));
        kept.extend(same().map(Mark::urgent));
        // The operator has given up what only an accepted loser includes.
        let heads = self.heads();
        let held = urgent_versions(self.past(|mark| heads.contains(&mark) && !self.accepted.contains(&mark.id())));
        let all = held.difference(&kept).copied().filter(|urgent| target.is_some() || *urgent > version).collect();

        let first = target.map_or(version, |id| id.version);
        let follows = |mark: &Mark| mark.lineage.replaces.iter().flatten().any(|parent| parent.version == first);
        let next = self.ids(|mark, _| follows(mark));
        Undone { all, next: next.first().filter(|_| next.len() == 1).map(|id| id.version) }
    }

    /// The version by which the log knows an `urgent` one. A halt or a rollback of 0.2.0 may have an urgent version that
    /// no release has. It is then the first decision to include that version, with none missing before it.
    pub fn logged_as(&self, urgent: Version) -> Version {
        let known = self.ids(|_, _| true);
        let first = self.marks.keys().filter(|mark| mark.urgent() == urgent).min_by_key(|mark| mark.id());
        // A missing parent below `urgent` could not have included it.
        let is_whole = |mark: &&Mark| {
            mark.lineage.replaces.is_some() && mark.parents().all(|it| known.contains(it) || it.version < urgent)
        };
        first.filter(is_whole).map_or(urgent, |mark| mark.id().version)
    }

    /// The releases that `picks` chooses, and all that they replace.
    fn past(&self, picks: impl Fn(&Mark) -> bool) -> Vec<&Mark> {
        let picked = self.ids(|mark, _| picks(mark));
        let (_, ancestry) = self.graph().walk(|id| picked.contains(id));
        self.marks.keys().filter(|mark| picked.contains(&mark.id()) || ancestry.has(mark)).collect()
    }
}

/// A release gives the version of an urgent decision whose own mark was never heard, or has been dropped.
fn urgent_versions(marks: Vec<&Mark>) -> BTreeSet<Version> {
    marks.into_iter().map(Mark::urgent).filter(|urgent| *urgent != Version::NONE).collect()
}
