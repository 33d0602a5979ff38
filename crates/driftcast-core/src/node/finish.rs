//! What a node does with the result of each job.

use std::sync::Arc;

use bytes::Bytes;

use super::Event;
use super::catalog::Class;
use super::gather::Stage;
use super::holding::Stock;
use super::job::{Assemble, Assembled, Done, Outcome, Sealed, Solved, Source, Task};
use super::state::State;
use crate::parcel::ParcelPayload;
use crate::payload::{Nodes, PayloadId, PayloadSpec, SHEAF_HEIGHT, Sheaf, Tree};
use crate::statement::Release;
use crate::storage::{Key, StorageError};
use crate::{Now, Uptime};

/// How long work that the store refused waits before it is tried again.
pub const RETRY_US: u64 = 2_000_000;

impl State {
    /// Returns a sheaf if the job minted a sound one.
    pub fn finish(&mut self, now: Now, done: Done) -> Option<Arc<Sheaf>> {
        self.unfinished_jobs = self.unfinished_jobs.saturating_sub(1);
        let uptime = now.uptime;
        match done.outcome {
            Outcome::Nothing => {}
            Outcome::Written(key, result) => self.written(uptime, key, result),
            Outcome::Removed(key, result) => {
                if let Err(error) = result {
                    self.store_failed(uptime, &error);
                    self.files.failed_removals.insert(key);
                }
            }
            Outcome::TrustSaved(epoch, Ok(())) => (self.files.saved_epoch, self.plan_is_stale) = (epoch, true),
            Outcome::TrustSaved(_, Err(error)) => {
                self.store_failed(uptime, &error);
                self.files.trust_failed = true;
            }
            Outcome::Solved { id, block, ticket, result } => {
                let needs_more = !matches!(result, Solved::Bytes(_));
                self.holdings.get_mut(&id)?.gather_mut()?.end_solve(block, ticket, result);
                self.advance(uptime, id);
                if needs_more {
                    self.counters.failed_solves += 1;
                    self.news.get_or_insert_default().has_new_plan = true;
                }
            }
            Outcome::Sealed { spec, was_adopted, result } => self.sealed(uptime, spec, was_adopted, result),
            Outcome::Indexed { spec, crown, unsaved } => {
                let holding =
                    self.holdings.get_mut(&spec.id).filter(|held| held.spec == spec && held.gather().is_none())?;
                holding.stock = Stock::Whole(crown);
                self.news.get_or_insert_default().has_new_plan = true;
                self.queue(Task::Write(Key::Crown(spec.id), unsaved?));
            }
            Outcome::Minted { id, sheaf, kin, roots } => {
                let holding = self.holdings.get_mut(&id)?;
                if holding.learn_roots(kin, &roots) && holding.node(SHEAF_HEIGHT, sheaf.index())? == sheaf.root() {
                    return Some(sheaf);
                }
                self.payload_damaged(id);
            }
            Outcome::Assembled(job, result) => self.assembled(job, result),
            Outcome::Recompressed(id, bytes) => {
                let gather = self.gather_mut(id).filter(|gather| gather.stage == Stage::Finishing)?;
                gather.candidates.extend(bytes.map(|bytes| ParcelPayload { bytes, crown: None }));
                gather.stage = Stage::Collecting;
                self.plan_is_stale = true;
            }
            Outcome::Activated { release, at_checkpoint, result } => {
                self.activated(now, release, at_checkpoint, result)
            }
            Outcome::Withdrawn(class, result) => {
                self.events.push_back(Event::Withdrawn { class });
                self.store_failed(uptime, &result.err()?);
            }
            // While the class is busy, the check may have seen its next bundle.
            Outcome::ActiveDamaged(release) if !self.class_of(&release).work.busy => self.withdraw(&release),
            Outcome::ActiveDamaged(_) => {}
            Outcome::PayloadDamaged(id) => self.payload_damaged(id),
        }
        None
    }

    fn class_of(&mut self, release: &Release) -> &mut Class {
        self.catalog.entry(&release.class, &self.config)
    }

    fn written(&mut self, now: Uptime, key: Key, result: Result<(), StorageError>) {
        let Err(error) = result else {
            // Small files may fit on a disk that is still too full for the work that failed.
            self.files.trouble.take_if(|_| self.retry_at.is_none() && self.unfinished_jobs == 0);
            return;
        };
        self.store_failed(now, &error);
        match key {
            Key::Release(..) => drop(self.files.releases.remove(&key)),
            Key::Journal(id) => self.gather_mut(id).into_iter().for_each(|gather| gather.journal.tear()),
            Key::Notes => self.files.notes_failed = true,
            Key::Payload(_) | Key::Crown(_) => {}
        }
    }

    fn store_failed(&mut self, now: Uptime, error: &StorageError) {
        self.counters.storage_errors += 1;
        self.retry_by(now + RETRY_US);
        if self.files.trouble.replace(error.to_string()).is_none() {
            self.events.push_back(Event::Trouble { message: error.to_string() });
        }
    }

    fn sealed(&mut self, now: Uptime, spec: PayloadSpec, was_adopted: bool, result: Sealed) {
        let is_current = self.holdings.get(&spec.id).is_some_and(|holding| holding.spec == spec);
        let Some(gather) = self.gather_mut(spec.id).filter(|gather| is_current && gather.stage == Stage::Finishing)
        else {
            return;
        };
        match result {
            Sealed::Stored(crown) => {
                let (tree, received) = (std::mem::replace(&mut gather.tree, Tree::new(&spec)), gather.touched);
                self.hold(spec, tree, crown, received);
                self.files.trouble.take_if(|_| self.retry_at.is_none());
            }
            Sealed::WrongBytes if was_adopted => (gather.stage, gather.candidates) = (Stage::Collecting, Vec::new()),
            Sealed::WrongBytes => gather.start_again_without_prefix(),
            Sealed::Refused(error) => {
                gather.stage = Stage::Refused(now + RETRY_US);
                self.store_failed(now, &error);
            }
        }
        self.plan_is_stale = true;
    }

    fn payload_damaged(&mut self, id: PayloadId) {
        // A job may also fail because its payload was evicted under it.
        if self.is_whole(id) {
            self.counters.damaged_files += 1;
            self.remove_files(id);
            self.plan_is_stale = true;
        }
    }

    fn assembled(&mut self, job: Assemble, result: Assembled) {
        let class = self.class_of(&job.release);
        class.work.busy = false;
        match (result, &job.base) {
            (Assembled::Bundle { bundle, at_checkpoint }, _) => {
                // It may have been superseded while the job ran.
                if class.targets().any(|target| *target == job.release) {
                    class.work.busy = true;
                    return self.queue(Task::Activate { bundle, at_checkpoint });
                }
            }
            (Assembled::PayloadDamaged(id), _) => self.payload_damaged(id),
            (Assembled::BaseDamaged, Some(base)) => self.withdraw(base),
            (_, Some(base)) => class.work.unpatchable = base.version,
            (_, None) => {
                class.work.broken = job.release.version;
                let (class, version) = (&job.release.class, job.release.version);
                let message =
                    format!("the payloads of {class} version {version} do not give the bundle that was signed");
                self.events.push_back(Event::Trouble { message });
            }
        }
        self.plan_is_stale = true;
    }

    fn activated(
        &mut self,
        now: Now,
        release: Release,
        at_checkpoint: Option<Bytes>,
        result: Result<(), StorageError>,
    ) {
        let class = self.class_of(&release);
        class.work.busy = false;
        if let Err(error) = result {
            class.work.retry_at = now.uptime + RETRY_US;
            self.plan_is_stale = true;
            return self.store_failed(now.uptime, &error);
        }
        class.activated(release.clone());
        self.catalog.refresh();
        self.counters.activations += 1;
        self.files.trouble.take_if(|_| self.retry_at.is_none());
        let (class, version) = (release.class.clone(), release.version);
        self.events.push_back(if release.retires {
            Event::Retired { class }
        } else {
            Event::Activated { class, version }
        });
        self.replan(now);
        if let Some(bytes) = at_checkpoint {
            self.recompress(&release.checkpoint.payload, Source::Passed(bytes));
        }
    }

    fn withdraw(&mut self, release: &Release) {
        let class = self.class_of(release);
        if let Some(damaged) = class.active.take_if(|active| active == release) {
            class.spare = Some(damaged);
            self.counters.damaged_files += 1;
            self.queue(Task::Withdraw(release.class.clone()));
            self.plan_is_stale = true;
        }
    }
}
