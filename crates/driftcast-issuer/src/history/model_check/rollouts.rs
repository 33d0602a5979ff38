//! Stages and schedules in the [`World`]: what each command signs, and when a device runs a staged bundle.

use driftcast_format::Version;
use driftcast_format::statement::STAGED_STEP;

use super::world::{Device, Replica, Truth, World, decision_of, digest};
use crate::history::{History, Mark, Source, Staged};

/// What an operator decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Act {
    /// New bytes for everyone.
    Publish,
    /// New bytes for the first truck.
    Stage,
    /// New bytes for everyone, from the date.
    Schedule,
    /// The second truck joins the stage.
    Widen,
    /// The staged bundle for everyone. For a schedule it is the date's release, without the doubts that withhold that.
    Promote,
    /// The general bundle for everyone.
    Halt,
}

/// The bundles of one decision. Each is named by the decision that first had it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Offer {
    pub general: usize,
    pub staged: Option<(usize, Terms)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Terms {
    /// For this many trucks, and never the gateway.
    Trucks(usize),
    Date,
}

impl Offer {
    fn has(&self, bundle: usize) -> bool {
        self.general == bundle || self.staged.is_some_and(|(staged, _)| staged == bundle)
    }
}

impl Device {
    /// The release that it runs, which is the staged one of its active statement or the general one.
    pub fn floor(&self, truths: &[Truth]) -> Mark {
        staged_mark(truths, &self.active).filter(|_| self.runs_staged).unwrap_or_else(|| self.active.clone())
    }
}

impl World {
    /// What an issuer with this replica signs for `act`. Only a winner from its log can be built on.
    pub fn offer(&self, replica: &Replica, act: Act) -> Option<Offer> {
        let new = self.truths.len();
        let present = || {
            let winner = replica.history.outcome(&|_| true).winner.filter(|(_, source)| *source == Source::Log);
            winner.map(|(winner, _)| self.truths[decision_of(&winner)].offer)
        };
        let (general, staged) = match act {
            Act::Publish => (new, None),
            Act::Stage => (present()?.general, Some((new, Terms::Trucks(1)))),
            Act::Schedule => (present()?.general, Some((new, Terms::Date))),
            Act::Widen => {
                let (bundle, _) = present()?.staged.filter(|(_, terms)| *terms == Terms::Trucks(1))?;
                (present()?.general, Some((bundle, Terms::Trucks(2))))
            }
            Act::Promote => (present()?.staged.filter(|(_, terms)| *terms != Terms::Date || self.is_due)?.0, None),
            Act::Halt => (present().filter(|present| present.staged.is_some())?.general, None),
        };
        (act != Act::Schedule || !self.is_due).then_some(Offer { general, staged })
    }

    /// The bundle that a statement gives to a device now.
    pub fn bundle_for(&self, device: usize, mark: &Mark) -> usize {
        match self.truths[decision_of(mark)].offer {
            Offer { staged: Some((bundle, Terms::Trucks(count))), .. } if (1..=count).contains(&device) => bundle,
            Offer { staged: Some((bundle, Terms::Date)), .. } if self.is_due => bundle,
            Offer { general, .. } => general,
        }
    }

    /// Whether a device moves to the staged release of its newest statement.
    pub fn takes_staged(&self, number: usize) -> bool {
        let device @ Device { newest, .. } = &self.devices[number];
        staged_mark(&self.truths, newest).is_some_and(|staged| {
            let floor = device.floor(&self.truths);
            newest.rank.version.epoch() == device.epoch
                && staged.rank.content == digest(self.bundle_for(number, newest))
                && staged.rank.version > floor.rank.version
                && staged.may_follow(&floor)
                && (newest.may_follow(&floor) || staged.id() == floor.id())
        })
    }

    /// Whether `decision` has the bundle of a rollout that `other` ended before its promotion. One that includes a rival
    /// urgent decision does not count, since an operator has chosen that bundle again.
    pub fn revives(&self, decision: usize, other: usize) -> bool {
        let (Truth { offer, includes, .. }, other) = (&self.truths[decision], &self.truths[other]);
        let known = || other.includes.iter().map(|known| self.truths[*known].offer);
        let is_ended = |bundle| !other.offer.has(bundle) && known().all(|known| known.general != bundle);
        known().filter_map(|known| known.staged).any(|(bundle, _)| offer.has(bundle) && is_ended(bundle))
            && !includes.difference(&other.includes).any(|rival| self.truths[*rival].is_urgent)
    }
}

/// Adds a release to a history, with what its statement says of a rollout.
pub fn record(truths: &[Truth], history: &mut History, mark: Mark, source: Source) {
    let staged = staged_mark(truths, &mark).map(|it| Staged { content: it.rank.content, position: it.position });
    history.staged.extend(staged.map(|staged| (mark.clone(), staged)));
    history.add(mark, source);
}

/// As a device reads it from the statement, whatever the issuer's history makes of it.
fn staged_mark(truths: &[Truth], general: &Mark) -> Option<Mark> {
    let (bundle, _) = truths[decision_of(general)].offer.staged?;
    let mut mark = general.clone();
    let first = mark.lineage.restates.as_mut().map(|(first, _)| first);
    for version in [&mut mark.rank.version, &mut mark.rank.decision].into_iter().chain(first) {
        *version = Version(version.0 + STAGED_STEP);
    }
    mark.rank.content = digest(bundle);
    Some(mark)
}
