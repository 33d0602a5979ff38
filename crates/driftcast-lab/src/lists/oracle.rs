//! What a device may answer, worked out from the changes alone. It knows nothing of a list's files.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::lists::{Answer, Doubt, Verdict};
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
pub(crate) struct Oracle {
    changes: BTreeMap<Id, Vec<Change>>,
    turn: Turn,
    settled: Turn,
    /// The base's releases, and the urgent part's.
    releases: [BTreeMap<Version, Signing>; 2],
    /// The turn of each pair of versions that a routine round has left. Such a pair has every change.
    exact: BTreeMap<[Option<Version>; 2], Turn>,
}

/// What a device has, and has heard of, when it answers.
pub(crate) struct Standing {
    /// Its active base and urgent part.
    pub active: [Option<Version>; 2],
    heard_urgent: Version,
    at_us: u64,
}

impl Standing {
    pub fn new(active: [Option<Version>; 2], heard_urgent: Version, at_us: u64) -> Self {
        Self { active, heard_urgent, at_us }
    }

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

    /// A removal whose sender saw only the changes up to the turn `seen`.
    pub fn note_late_removal(&mut self, pace: Pace, seen: Turn, ids: &[Id]) {
        let is_taken_back = |id: &&Id| self.changes_of(id).iter().all(|it| !it.is_addition || it.turn <= seen);
        self.note_change(pace, false, &Vec::from_iter(ids.iter().filter(is_taken_back).cloned()));
    }

    pub fn note_round(&mut self, is_routine: bool, made: &[Publication], at_us: u64) {
        let (urgent, base): (Vec<_>, _) = made.iter().partition(|it| it.release.class.list_of().is_some());
        let versions = [base, urgent].map(|made| made.iter().map(|it| it.release.version).collect());
        self.note_versions(is_routine, versions, at_us);
    }

    /// As [`Self::note_round`], with the new versions of the base and of the urgent part.
    pub fn note_versions(&mut self, is_routine: bool, versions: [Vec<Version>; 2], at_us: u64) {
        self.settled = if is_routine { self.turn } else { self.settled };
        let signing = Signing { turn: self.turn, settled: self.settled, at_us };
        for (releases, versions) in self.releases.iter_mut().zip(versions) {
            releases.extend(versions.into_iter().map(|version| (version, signing)));
        }
        if is_routine {
            self.exact.insert(self.releases.each_ref().map(|releases| releases.keys().next_back().copied()), self.turn);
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
        let is_damaged = matches!(answer.verdict, Verdict::CannotTell(Doubt::Damaged(_)));
        if !is_damaged {
            self.check_verdict(id, &answer.verdict, device)?;
        }
        max_age_s.filter(|_| answer.verdict == Verdict::Clear).map_or(Ok(()), |max_s| self.check_age(max_s, device))
    }

    /// Fails if a device whose files are intact may not say this of `id`, whatever their age.
    pub fn check_verdict(&self, id: &Id, verdict: &Verdict, device: &Standing) -> Result<()> {
        let is_exact = |turn: &Turn| self.is_listed(id, *turn) == (*verdict == Verdict::Listed);
        ensure!(self.exact.get(&device.active).is_none_or(is_exact), "{id} is not as the last batch left it");
        let signing =
            |part: usize| device.active[part].map(|it| self.releases[part].get(&it).context("no such release"));
        let (base, urgent) = (signing(0).transpose()?, signing(1).transpose()?);
        let newest = base.iter().chain(&urgent).map(|signing| signing.turn).max().unwrap_or(0);
        match (verdict, base.zip(urgent)) {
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
            }
        }
        Ok(())
    }

    /// Fails if the device lacks a release that is older than `max_s`.
    pub fn check_age(&self, max_s: f64, device: &Standing) -> Result<()> {
        for (releases, active) in self.releases.iter().zip(device.active) {
            let lacked = releases.iter().find(|(version, _)| Some(**version) > active);
            let lacked_s = lacked.map_or(0.0, |(_, signing)| device.at_us.saturating_sub(signing.at_us) as f64 / 1e6);
            // A signed time has whole centiseconds.
            ensure!(lacked_s <= max_s + 0.01, "an id is called clear within {max_s} s, {lacked_s} s after a release");
        }
        Ok(())
    }
}
