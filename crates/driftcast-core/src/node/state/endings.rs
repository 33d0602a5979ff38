//! Reads the endings of payloads, and checks against them the bytes that capsules claim.

use std::collections::BTreeSet;

use super::State;
use crate::capsule::Solver;
use crate::memo;
use crate::node::catalog::Class;
use crate::node::ending::{Ending, Reading};
use crate::node::holding::{Holding, PayloadState};
use crate::node::job::Task;
use crate::node::partial::Stage;
use crate::node::prefix::Piece;
use crate::node::riders;
use crate::payload::{MAX_LINEAR_BYTES, PayloadId};

impl State {
    /// Notes that the node hears a beam, whose riders it can use only with their carriers in memory.
    pub fn listen(&mut self) {
        self.is_listener = true;
        self.read_endings();
    }

    fn carriers(&self) -> BTreeSet<PayloadId> {
        if self.is_listener { riders::carriers(&self.catalog, &self.payloads.holdings) } else { BTreeSet::new() }
    }

    /// Orders the ending of each release's newest payload, if that is whole and a capsule could have part of it.
    /// A listener also reads its carriers.
    pub(super) fn read_endings(&mut self) {
        let carriers = self.carriers();
        for (id, holding) in self.payloads.holdings.iter_mut().filter(|_| self.is_listener) {
            match &mut holding.ending {
                Reading::Done(ending) if !carriers.contains(id) => ending.whole = None,
                Reading::Done(ending) if ending.whole.is_none() => holding.ending = Reading::NotBegun,
                _ => {}
            }
        }
        let releases = || self.catalog.classes.values().flat_map(Class::known_releases);
        let checkpoints = releases().map(|it| (&it.checkpoint.payload, 0)).filter(|it| carriers.contains(&it.0.id));
        for (spec, step_bytes) in releases().filter_map(|release| release.capsule_payload()).chain(checkpoints) {
            if let Some(holding) = self.payloads.holdings.get_mut(&spec.id).filter(|it| it.partial().is_none())
                && matches!(holding.ending, Reading::NotBegun)
            {
                holding.ending = Reading::Running;
                let pieces = Piece::Stored(*spec, 0..spec.len).into();
                self.agenda.queue(Task::ReadEnding { spec: *spec, pieces, step_bytes });
            }
        }
    }

    /// A read that failed is ordered again by the next plan, or for the next claim.
    pub(super) fn ending_read(&mut self, id: PayloadId, len: u64, mut ending: Option<Box<Ending>>) {
        if let Some(ending) = &mut ending {
            ending.whole = ending.whole.take().filter(|_| self.carriers().contains(&id)).map(memo::share);
        }
        let is_for_it = |holding: &&mut Holding| holding.partial().is_none() == (len == holding.spec.len);
        let Some(holding) = self.payloads.holdings.get_mut(&id).filter(is_for_it) else { return };
        // A damaged file is left to the jobs that check payloads. Its bytes must not be sent.
        let ending = ending.filter(|it| len < holding.spec.len || it.is_completed_by(&holding.spec, &[]));
        holding.ending = ending.map_or(Reading::NotBegun, Reading::Done);
        // A wire has asked for nothing of a partial payload during the read, so it must look again.
        if holding.ending.done().is_some() || holding.partial().is_some() {
            self.agenda.announce_plan();
        }
        match (holding.ending.done().is_some(), holding.partial_mut()) {
            (true, Some(_)) => self.check_claim(id),
            (false, Some(partial)) => partial.claimed = None,
            (_, None) => {}
        }
    }

    /// Takes what a capsule gives as the last bytes of a payload. They are used only if they have its signed digest.
    pub fn claim(&mut self, id: PayloadId, capsule: Solver) {
        let Some(holding) = self.payloads.holdings.get_mut(&id) else { return };
        // Junk that follows a genuine claim must not take its place while the disk is read.
        let is_busy = matches!(holding.ending, Reading::Running) || holding.spec.len > MAX_LINEAR_BYTES;
        if let Some(partial) = holding.partial_mut().filter(|it| !is_busy && it.stage == Stage::Collecting) {
            partial.claimed = Some(capsule.into());
            self.check_claim(id);
        }
    }

    /// A claim waits until the bytes before it are known. Those are read once, however many claims follow.
    pub(super) fn check_claim(&mut self, id: PayloadId) {
        let Some(Holding { spec, ending, state: PayloadState::Partial(partial), .. }) =
            self.payloads.holdings.get_mut(&id)
        else {
            return;
        };
        let known = partial.prefix.known();
        let reaches = |claimed: &Solver| (1..=claimed.payload_bytes() as u64).contains(&(spec.len - known.len()));
        match ending {
            _ if !partial.claimed.as_deref().is_some_and(reaches) => {}
            Reading::Running => {}
            Reading::Done(ending) if ending.len == known.len() => {
                let mut rest = partial.claimed.take().map(|capsule| capsule.payload()).unwrap_or_default();
                rest.drain(..rest.len() - (spec.len - ending.len) as usize);
                if ending.is_completed_by(spec, &rest) {
                    (partial.tail, self.agenda.plan_is_stale) = (rest, true);
                } else {
                    self.agenda.counters.refused.bad_capsules += 1;
                }
            }
            _ => {
                *ending = Reading::Running;
                self.agenda.queue(Task::ReadEnding { spec: *spec, pieces: known.clone(), step_bytes: 0 });
            }
        }
    }
}
