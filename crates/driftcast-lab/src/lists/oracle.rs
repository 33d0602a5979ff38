//! What a device may answer, worked out from the changes alone. It knows nothing of a list's files.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::lists::{Answer, Verdict};
use driftcast_core::node::Status;
use driftcast_core::{ClassName, Version};
use driftcast_issuer::Publication;
use driftcast_issuer::lists::{Id, Pace};

/// Changes are numbered from 1. A *turn* is the moment after so many of them.
type Turn = usize;

struct Change {
    turn: Turn,
    is_addition: bool,
    is_urgent: bool,
}

/// When a release was signed.
#[derive(Clone, Copy)]
struct Signing {
    turn: Turn,
    /// The turn of the last routine round, up to which even the urgent part must know of removals.
    settled: Turn,
    at_us: u64,
}

#[derive(Default)]
pub(super) struct Oracle {
    changes: BTreeMap<Id, Vec<Change>>,
    turn: Turn,
    settled: Turn,
    /// The base's releases, and the urgent part's.
    releases: [BTreeMap<Version, Signing>; 2],
}

/// What a device has, and has heard of, when it answers.
pub(super) struct Standing {
    /// Its active base and urgent part.
    pub active: [Option<Version>; 2],
    heard_urgent: Version,
    at_us: u64,
}

impl Standing {
    pub fn of(status: &Status, list: &ClassName, heard_urgent: Version, at_us: u64) -> Self {
        let active = [Some(list.clone()), list.urgent_part()].map(|class| status.classes.get(&class?)?.version);
        Self { active, heard_urgent, at_us }
    }
}

impl Oracle {
    pub fn note_change(&mut self, pace: Pace, is_addition: bool, ids: &[Id]) {
        self.turn += 1;
        let change = || Change { turn: self.turn, is_addition, is_urgent: pace == Pace::Urgent };
        ids.iter().for_each(|id| self.changes.entry(id.clone()).or_default().push(change()));
    }

    pub fn note_round(&mut self, is_routine: bool, made: &[Publication], at_us: u64) {
        self.settled = if is_routine { self.turn } else { self.settled };
        for Publication { release, .. } in made {
            let signing = Signing { turn: self.turn, settled: self.settled, at_us };
            self.releases[usize::from(release.class.list_of().is_some())].insert(release.version, signing);
        }
    }

    /// The ids that are listed after every change.
    pub fn listed(&self) -> impl Iterator<Item = &Id> {
        self.changes.keys().filter(|id| self.is_listed(id, self.turn))
    }

    fn changes_of(&self, id: &Id) -> &[Change] {
        self.changes.get(id).map_or(&[], Vec::as_slice)
    }

    fn is_listed(&self, id: &Id, turn: Turn) -> bool {
        self.changes_of(id).iter().rfind(|change| change.turn <= turn).is_some_and(|change| change.is_addition)
    }

    /// Whether `id` had that state at some turn from `first` to `last`.
    fn was(&self, is_listed: bool, id: &Id, first: Turn, last: Turn) -> bool {
        let is_it = |change: &Change| (first..=last).contains(&change.turn) && change.is_addition == is_listed;
        self.is_listed(id, first) == is_listed || self.changes_of(id).iter().any(is_it)
    }

    /// Fails if a device may not give `answer`, when it was asked about `id` with this limit on the age.
    pub fn check(&self, id: &Id, max_age_s: Option<f64>, answer: &Answer, device: &Standing) -> Result<()> {
        let signing =
            |part: usize| device.active[part].map(|it| self.releases[part].get(&it).context("no such release"));
        let (base, urgent) = (signing(0).transpose()?, signing(1).transpose()?);
        let newest = base.iter().chain(&urgent).map(|signing| signing.turn).max().unwrap_or(0);
        match (&answer.verdict, base.zip(urgent)) {
            (Verdict::CannotTell(_), _) => {}
            (Verdict::Listed, _) => {
                let oldest = base.map(|base| base.turn).into_iter().chain(urgent.map(|urgent| urgent.settled)).min();
                ensure!(oldest.is_some_and(|oldest| self.was(true, id, oldest, newest)), "{id} was not listed then");
            }
            (Verdict::Clear, None) => bail!("{id} is called clear, and a part is missing"),
            (Verdict::Clear, Some((base, urgent))) => {
                ensure!(self.was(false, id, base.turn, newest), "{id} is called clear, and the base has it");
                let heard = self.releases[1].get(&device.heard_urgent).map_or(0, |signing| signing.turn);
                let is_owed =
                    |change: &&Change| change.is_addition && change.is_urgent && change.turn <= urgent.turn.max(heard);
                if let Some(owed) = self.changes_of(id).iter().rfind(is_owed) {
                    let is_taken_back = owed.turn <= newest && self.was(false, id, owed.turn, newest);
                    ensure!(is_taken_back, "{id} is called clear, and the device knows of its urgent addition");
                }
                for (releases, active) in self.releases.iter().zip(device.active) {
                    let lacked = releases.iter().find(|(version, _)| Some(**version) > active);
                    let lacked_s = lacked.map(|(_, signing)| (device.at_us - signing.at_us) as f64 / 1e6);
                    // A signed time has whole centiseconds.
                    let is_too_old = lacked_s.zip(max_age_s).is_some_and(|(lacked_s, max_s)| lacked_s > max_s + 0.01);
                    ensure!(!is_too_old, "{id} is called clear within {max_age_s:?} s, {lacked_s:?} s after a release");
                }
            }
        }
        Ok(())
    }
}
