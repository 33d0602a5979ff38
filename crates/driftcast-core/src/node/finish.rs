//! What a node does with the result of each job.

use std::sync::Arc;

use super::Event;
use super::catalog::Class;
use super::gather::Stage;
use super::holding::Stock;
use super::job::{Assemble, Assembled, Done, Fault, Installed, Outcome, Sealed, Solved, Task, Waypoint, first_task};
use super::routes::Origin;
use super::state::State;
use super::work::Blocked;
use crate::payload::{Nodes, PayloadId, PayloadSpec, SHEAF_HEIGHT, Sheaf, Tree};
use crate::statement::Release;
use crate::storage::{Key, StorageError};
use crate::{Now, Uptime};

/// How long work that the store refused waits before it is tried again.
pub const RETRY_US: u64 = 2_000_000;
/// Writes to the cache are synced this much later, so that they share syncs and keep out of an activation's way.
const SYNC_DELAY_US: u64 = 1_000_000;

impl State {
    /// Returns a sheaf if the job minted a sound one.
    pub fn finish(&mut self, now: Now, done: Done) -> Option<Arc<Sheaf>> {
        self.jobs.finish(done.load);
        let frees_memory = matches!(
            done.outcome,
            Outcome::Journaled { .. } | Outcome::Solved { .. } | Outcome::Sealed { .. } | Outcome::Removed(..)
        );
        let has_read = matches!(done.outcome, Outcome::Minted { .. } | Outcome::Indexed { .. });
        let sheaf = self.take_outcome(now, done.outcome);
        // A failed read may be followed by no write for hours, and trouble that is over must not be shown.
        self.files.trouble.take_if(|_| has_read && self.retry_at.is_none() && self.jobs.is_empty());
        if frees_memory {
            self.flush_journals(now.uptime, false);
        }
        sheaf
    }

    fn take_outcome(&mut self, now: Now, outcome: Outcome) -> Option<Arc<Sheaf>> {
        let uptime = now.uptime;
        match outcome {
            Outcome::Nothing | Outcome::Synced(Ok(false)) => {}
            Outcome::Written(key, result) => self.written(uptime, key, result),
            Outcome::Journaled { id, began, result } => {
                self.gather_mut(id).into_iter().for_each(|gather| gather.journal.end_write(uptime, began, &result));
                if result.is_ok() {
                    // These symbols have waited already.
                    self.queue(Task::Sync);
                }
                self.written(uptime, Key::Journal(id), result.map(drop));
            }
            Outcome::Synced(Ok(true)) => self.queue(Task::Sync),
            Outcome::Synced(Err(error)) => {
                self.store_failed(uptime, &error);
                self.sync_by(uptime + RETRY_US);
            }
            Outcome::Removed(key, result) => {
                if let Err(error) = result {
                    self.store_failed(uptime, &error);
                    self.files.failed_removals.insert(key);
                }
            }
            Outcome::TrustSaved(epoch, Ok(())) => (self.files.saved_epoch, self.plan_is_stale) = (epoch, true),
            Outcome::TrustSaved(_, Err(error)) => {
                if let StorageError::NoRoom(_) = error {
                    self.plan_is_stale |= self.make_room(uptime, Blocked::Roots);
                }
                self.store_failed(uptime, &error);
                self.files.trust_failed = true;
            }
            Outcome::Solved { id, block, ticket, result } => {
                if let Solved::JournalUnreadable(error) = &result {
                    let error = error.clone();
                    self.gather_mut(id)?.end_solve(block, ticket, result);
                    self.unreadable(uptime, id, &error);
                    return None;
                }
                self.counters.damaged_files += u64::from(matches!(result, Solved::JournalDamaged));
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
                self.setbacks.note_readable(spec.id);
                self.news.get_or_insert_default().has_new_plan = true;
                self.queue(Task::Write(Key::Crown(spec.id), unsaved?));
            }
            Outcome::Minted { id, sheaf, kin, roots } => {
                let holding = self.holdings.get_mut(&id)?;
                if holding.learn_roots(kin, &roots) && holding.node(SHEAF_HEIGHT, sheaf.index())? == sheaf.root() {
                    return Some(sheaf);
                }
                let spec = holding.spec;
                self.queue(Task::Diagnose(spec));
            }
            Outcome::Assembled(job, result) => self.assembled(uptime, job, result),
            Outcome::Recompressed(id, made) => {
                let gather = self.gather_mut(id).filter(|gather| gather.stage == Stage::Finishing)?;
                gather.offer(made.as_slice());
                gather.stage = Stage::Collecting;
                self.plan_is_stale = true;
                if made.is_none() {
                    self.note_unmade(id);
                }
            }
            Outcome::Installed(release, result) => self.installed(now, release, result),
            Outcome::Withdrawn(class, result) => {
                self.events.push_back(Event::Withdrawn { class });
                self.store_failed(uptime, &result.err()?);
            }
            // While the class is busy, the check may have seen its next bundle.
            Outcome::ActiveDamaged(release) if !self.class_of(&release).work.busy => self.withdraw(&release),
            Outcome::ActiveDamaged(_) => {}
            Outcome::PayloadFailed(id, fault) => self.payload_failed(uptime, id, fault),
        }
        None
    }

    fn class_of(&mut self, release: &Release) -> &mut Class {
        self.catalog.entry(&release.class, &self.config)
    }

    fn written(&mut self, now: Uptime, key: Key, result: Result<(), StorageError>) {
        let Err(error) = result else {
            // Small files may fit on a disk that is still too full for the work that failed.
            self.files.trouble.take_if(|_| self.retry_at.is_none() && self.jobs.is_empty());
            return self.sync_by(now + SYNC_DELAY_US);
        };
        self.store_failed(now, &error);
        match key {
            Key::Release(..) => drop(self.files.releases.remove(&key)),
            Key::Notes => self.files.notes_failed = true,
            Key::Payload(_) | Key::Crown(_) | Key::Journal(_) => {}
        }
    }

    fn sync_by(&mut self, at: Uptime) {
        self.files.sync_at.get_or_insert(at);
        self.set_alarm(self.files.sync_at);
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
            Sealed::Unfinished(seal) => return self.jobs.resume(Task::Seal(seal)),
            Sealed::Stored(crown) => {
                let (tree, received) = (std::mem::replace(&mut gather.tree, Tree::new(&spec)), gather.touched);
                self.hold(spec, tree, crown, received);
                self.files.trouble.take_if(|_| self.retry_at.is_none());
                self.sync_by(now + SYNC_DELAY_US);
            }
            Sealed::WrongBytes if was_adopted => (gather.stage, gather.candidate) = (Stage::Collecting, None),
            Sealed::WrongBytes => gather.start_again_without_prefix(),
            Sealed::BlockLost(block) => {
                gather.forget_block(block);
                gather.stage = Stage::Collecting;
                self.counters.damaged_files += 1;
            }
            Sealed::Refused(error) => {
                gather.stage = Stage::Collecting;
                if !(matches!(error, StorageError::NoRoom(_)) && self.make_room(now, Blocked::Payload(&spec))) {
                    self.gather_mut(spec.id)
                        .into_iter()
                        .for_each(|gather| gather.stage = Stage::Refused(now + RETRY_US));
                    self.store_failed(now, &error);
                }
            }
            Sealed::Unreadable(error) => {
                gather.stage = Stage::Refused(now + RETRY_US);
                // A file that was imported is not waited for, as its stick may have been pulled out.
                gather.candidate = None;
                self.unreadable(now, spec.id, &error);
            }
        }
        self.plan_is_stale = true;
    }

    fn payload_failed(&mut self, now: Uptime, id: PayloadId, fault: Fault) {
        match fault {
            // A job may also fail because its payload was evicted under it.
            _ if !self.is_whole(id) => {}
            Fault::Damaged => self.give_up(id),
            Fault::Unreadable(error) => self.unreadable(now, id, &error),
        }
    }

    /// Keeps the file and tries again, unless that has gone on for too long.
    fn unreadable(&mut self, now: Uptime, id: PayloadId, error: &StorageError) {
        self.store_failed(now, error);
        if self.setbacks.note_unreadable(now, id) {
            self.give_up(id);
        }
    }

    fn give_up(&mut self, id: PayloadId) {
        self.counters.damaged_files += 1;
        self.setbacks.note_readable(id);
        self.remove_files(id);
        self.plan_is_stale = true;
    }

    fn assembled(&mut self, now: Uptime, job: Assemble, result: Assembled) {
        let (release, lacks_checkpoint) = (&job.release, !self.is_whole(job.release.checkpoint.payload.id));
        let class = self.class_of(release);
        class.work.busy = false;
        match result {
            Assembled::Bundle(bundle) => {
                // It may have been superseded while the job ran, and then the next release goes on from it.
                let is_target = class.targets().any(|target| target == release);
                if !is_target || (lacks_checkpoint && release.checkpoint.position == release.tip()) {
                    class.work.waypoint =
                        Some(Waypoint { position: release.tip(), bytes: bundle.bytes().clone(), is_far: false });
                }
                if is_target {
                    class.work.busy = true;
                    return self.queue(first_task(bundle));
                }
            }
            Assembled::Paused(waypoint) => class.work.waypoint = Some(waypoint),
            Assembled::Unread(spec) => self.give_up(spec.id),
            Assembled::BaseDamaged(base) => self.withdraw(&base),
            Assembled::BaseUnreadable(error) => {
                class.work.retry_at = now + RETRY_US;
                self.store_failed(now, &error);
            }
            Assembled::NeedsMemory(bytes) => self.setbacks.note_memory(release, job.origin, bytes),
            Assembled::WrongBytes if job.origin == Origin::Checkpoint => self.note_broken(release),
            Assembled::WrongBytes => (class.work.unpatchable, class.work.waypoint) = (release.version, None),
        }
        self.plan_is_stale = true;
    }

    fn note_unmade(&mut self, id: PayloadId) {
        self.counters.unmade_checkpoints += 1;
        for class in self.catalog.classes.values_mut() {
            let checkpoints: Vec<_> = class.releases().map(|release| release.checkpoint.payload.id).collect();
            if checkpoints.contains(&id) {
                class.work.unmade.retain(|other| checkpoints.contains(other));
                class.work.unmade.push(id);
                let message = format!("this device cannot make the checkpoint of {}, and will fetch it", class.name);
                self.events.push_back(Event::Trouble { message });
            }
        }
    }

    fn note_broken(&mut self, release: &Release) {
        self.class_of(release).work.broken = release.version;
        let (class, version) = (&release.class, release.version);
        let message = format!("the payloads of {class} version {version} do not give the bundle that was signed");
        self.events.push_back(Event::Trouble { message });
    }

    fn installed(&mut self, now: Now, release: Release, result: Installed) {
        let (uptime, class) = (now.uptime, self.class_of(&release));
        let is_target = class.targets().any(|target| *target == release);
        class.work.busy = is_target && matches!(result, Installed::Unfinished(_));
        match result {
            Installed::Unfinished(task) if is_target => return self.jobs.resume(*task),
            // It has been superseded on its way.
            Installed::Unfinished(_) => self.queue(Task::Discard(release.clone())),
            Installed::Active => return self.activated(now, release),
            Installed::Rejected(reason) => {
                let message = format!("{} version {} is rejected: {reason}", release.class, release.version);
                if self.setbacks.reject(uptime, &release, reason) {
                    self.events.push_back(Event::Trouble { message });
                }
                self.queue(Task::Discard(release.clone()));
                self.set_alarm(Some(uptime));
            }
            Installed::WrongBytes => self.note_broken(&release),
            Installed::Unread(id, fault) => {
                if let Fault::Unreadable(_) = fault {
                    class.work.retry_at = uptime + RETRY_US;
                }
                self.payload_failed(uptime, id, fault);
            }
            Installed::Refused(error) => {
                if !(matches!(error, StorageError::NoRoom(_)) && self.make_room(uptime, Blocked::Bundle(&release))) {
                    self.class_of(&release).work.retry_at = uptime + RETRY_US;
                    self.store_failed(uptime, &error);
                }
            }
        }
        self.plan_is_stale = true;
    }

    fn activated(&mut self, now: Now, release: Release) {
        self.class_of(&release).activated(release.clone());
        self.catalog.refresh();
        self.counters.activations += 1;
        self.files.trouble.take_if(|_| self.retry_at.is_none());
        self.sync_by(now.uptime + SYNC_DELAY_US);
        let (class, version) = (release.class.clone(), release.version);
        self.events.push_back(if release.retires {
            Event::Retired { class }
        } else {
            Event::Activated { class, version }
        });
        self.replan(now);
    }

    fn withdraw(&mut self, release: &Release) {
        let class = self.class_of(release);
        if class.active.take_if(|active| active == release).is_some() {
            self.counters.damaged_files += 1;
            self.queue(Task::Withdraw(release.class.clone()));
            self.plan_is_stale = true;
        }
    }
}
