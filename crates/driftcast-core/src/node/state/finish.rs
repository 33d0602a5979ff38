//! What a node does with the result of each job. Those that make bundles active are in [`super::activate`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use super::State;
use super::work::Blocked;
use crate::node::LinkId;
use crate::node::holding::PayloadState;
use crate::node::job::{Done, Fault, Outcome, Recompress, Sealed, Solved, Task};
use crate::node::mints::Evicted;
use crate::node::partial::Stage;
use crate::node::timers::{RETRY_US, Timer};
use crate::parcel::Candidate;
use crate::payload::{MerkleCap, Node, Nodes, PayloadId, PayloadSpec, SUBTREE_HEIGHT, Span, Subtree, Tree};
use crate::statement::Release;
use crate::storage::{Key, StorageError};
use crate::{Now, Uptime};

/// Fresh symbols, and the links that were waiting for them.
pub struct Minted {
    pub id: PayloadId,
    pub subtree: Arc<Subtree>,
    pub links: BTreeSet<LinkId>,
    /// The subtree that it displaces, which every link must let go of.
    pub evicted: Option<Evicted>,
}

/// The usual limit of a list's stream.
const FLEETING_BYTES: u64 = 4096;

impl State {
    /// Takes a job's result. If it minted a sound subtree, that is returned with the links that wait for it.
    pub fn finish(&mut self, now: Now, done: Done) -> Option<Minted> {
        self.agenda.jobs.finish(done.load);
        self.vain_writes.note(now.uptime, &done);
        let frees_memory = matches!(
            done.outcome,
            Outcome::Journaled { .. } | Outcome::Solved { .. } | Outcome::Sealed { .. } | Outcome::Removed(..)
        );
        self.agenda.plan_is_stale |= done.outcome.may_change_plan();
        let subtree = self.take_outcome(now, done.outcome);
        if frees_memory {
            self.flush_journals(now.uptime, false);
        }
        let (id, index) = done.mint?;
        let links = self.mints.finish(now.uptime, id, index, subtree.as_ref());
        if subtree.is_none() {
            self.agenda.timers.set_by(Timer::Retry, now.uptime + RETRY_US);
        }
        Some(Minted { id, subtree: subtree?, links, evicted: self.mints.evict() })
    }

    /// Returns a subtree if the job minted a sound one.
    fn take_outcome(&mut self, now: Now, outcome: Outcome) -> Option<Arc<Subtree>> {
        let uptime = now.uptime;
        match outcome {
            Outcome::Nothing | Outcome::Synced(Ok(false)) => {}
            Outcome::Fountain(product) => self.take_from_fountain(now, *product),
            Outcome::Written(key, Err(StorageError::NoRoom(_))) if self.make_room_to_remember(uptime, &key) => {}
            Outcome::Written(key, result) => {
                if key == Key::Fountain && result.is_err() {
                    self.collector.note_unsaved(uptime);
                }
                self.files.written(uptime, key, result, &mut self.agenda);
            }
            Outcome::Journaled { id, began, result } => self.journaled(uptime, id, began, result),
            Outcome::Synced(Ok(true)) => self.agenda.queue(Task::Sync),
            Outcome::Synced(Err(error)) => self.files.sync_failed(uptime, &error, &mut self.agenda),
            Outcome::Removed(key, result) => {
                if let Err(error) = result {
                    self.files.failed(uptime, &error, &mut self.agenda);
                    self.files.failed_removals.insert(key);
                }
            }
            Outcome::ReadOut(id, bytes) => self.sheltered.fill(id, bytes),
            Outcome::DrawKept(fresh, result) => self.draw_kept(uptime, fresh, result),
            Outcome::TrustSaved(epoch, Ok(())) => self.files.saved_epoch = epoch,
            Outcome::TrustSaved(_, Err(error)) => {
                if let StorageError::NoRoom(_) = error {
                    self.make_room(uptime, Blocked::Statement);
                }
                self.files.failed(uptime, &error, &mut self.agenda);
                self.files.trust_failed = true;
            }
            Outcome::Solved { id, block, ticket, result } => self.solved(uptime, id, (block, ticket), result),
            Outcome::Sealed { spec, was_adopted, result } => self.sealed(uptime, spec, was_adopted, result),
            Outcome::Indexed { spec, merkle_cap, unsaved } => self.indexed(spec, merkle_cap, unsaved),
            Outcome::EndingRead { id, len, ending } => self.ending_read(id, len, ending),
            Outcome::Minted { id, subtree, covering_span, roots } => {
                return self.is_sound(id, &subtree, covering_span, &roots).then_some(subtree);
            }
            Outcome::Assembled(job, result) => self.assembled(uptime, job, result),
            Outcome::Recompressed(id, made) => self.recompressed(id, made),
            Outcome::Postponed(job) => self.postponed(job),
            Outcome::Installed(release, result) => self.installed(now, release, result),
            Outcome::Tidied(result, risen, cached) => {
                self.tidied(uptime, result);
                risen.into_iter().for_each(|risen| self.rise_to(uptime, *risen));
                cached.into_iter().for_each(|cached| self.take_back(uptime, *cached));
            }
            Outcome::ReleasesDamaged(keys) => self.files.forget_damaged(&keys, &mut self.agenda),
            Outcome::ActiveChecked(release, result) => self.bundle_read(uptime, &release, result),
            Outcome::Surveyed(release, free_bytes) => self.evict_replaced_checkpoint(uptime, &release, free_bytes),
            Outcome::PayloadFailed(id, fault) => self.payload_failed(uptime, id, fault),
        }
        None
    }

    fn journaled(&mut self, now: Uptime, id: PayloadId, began: Uptime, result: Result<u64, StorageError>) {
        if let Some(partial) = self.payloads.partial_mut(id) {
            let spec = partial.spec;
            partial.journal.end_write(now, began, &result);
            self.agenda.plan_is_stale |= partial.journal.outgrown_bytes(&spec) > 0;
            if matches!(result, Err(StorageError::NoRoom(_))) && self.make_room(now, Blocked::Payload(&spec)) {
                return;
            }
        }
        if result.is_ok() {
            // These symbols have waited already.
            self.agenda.queue(Task::Sync);
        }
        self.files.written(now, Key::Journal(id), result.map(drop), &mut self.agenda);
    }

    fn solved(&mut self, now: Uptime, id: PayloadId, (block, ticket): (u32, u64), result: Solved) {
        self.agenda.counters.damaged_files += u64::from(matches!(result, Solved::JournalDamaged));
        let Some(partial) = self.payloads.partial_mut(id) else { return };
        let needs_more = !matches!(result, Solved::Bytes(_));
        let error = if let Solved::JournalUnreadable(error) = &result { Some(error.clone()) } else { None };
        let is_prefix_unread = matches!(result, Solved::PrefixUnreadable);
        partial.end_solve(block, ticket, result);
        if is_prefix_unread && partial.stage == Stage::Collecting {
            return self.prefix_unread(now, id);
        }
        if let Some(error) = error {
            return self.unreadable(now, id, &error);
        }
        self.payloads.advance(now, id, &mut self.agenda);
        if needs_more {
            self.agenda.counters.failed_solves += 1;
            self.agenda.announce_plan();
        }
    }

    fn indexed(&mut self, spec: PayloadSpec, merkle_cap: Arc<MerkleCap>, unsaved: Option<Bytes>) {
        let holding = self.payloads.holdings.get_mut(&spec.id);
        let Some(holding) = holding.filter(|held| held.spec == spec && held.partial().is_none()) else { return };
        holding.state = PayloadState::Whole(merkle_cap);
        self.setbacks.note_readable(spec.id);
        self.agenda.announce_plan();
        // The next change replaces a list's stream, and its small Merkle cap is made again sooner than a file is written.
        let is_stream = |release: &Release| release.is_list && release.segments.last() == Some(&spec);
        let is_fleeting =
            spec.len <= FLEETING_BYTES && self.catalog.classes.values().flat_map(|it| it.releases()).any(is_stream);
        if let Some(bytes) = unsaved.filter(|_| !is_fleeting) {
            self.agenda.queue(Task::Write(Key::MerkleCap(spec.id), bytes));
        }
    }

    /// Compares a minted subtree with the signed tree. If they differ, the payload's file is looked into.
    fn is_sound(&mut self, id: PayloadId, subtree: &Subtree, covering_span: Span, roots: &[Node]) -> bool {
        let Some(holding) = self.payloads.holdings.get_mut(&id) else { return false };
        if holding.learn_roots(covering_span, roots) {
            let Some(root) = holding.node(SUBTREE_HEIGHT, subtree.index()) else { return false };
            if root == subtree.root() {
                return true;
            }
        }
        self.agenda.queue(Task::Diagnose(holding.spec));
        false
    }

    /// Without the memory to make a checkpoint, it is fetched as after any other failure.
    fn postponed(&mut self, job: Recompress) {
        let id = job.release.checkpoint.payload.id;
        if job.memory_bytes > job.limit_bytes {
            self.recompressed(id, None);
        } else if self.payloads.partial(id).is_some_and(|partial| partial.stage == Stage::Finishing) {
            self.agenda.queue(Task::Recompress(job));
        }
    }

    fn recompressed(&mut self, id: PayloadId, made: Option<Candidate>) {
        let Some(partial) = self.payloads.partial_mut(id).filter(|partial| partial.stage == Stage::Finishing) else {
            return;
        };
        partial.offer(made.as_slice());
        partial.stage = Stage::Collecting;
        if made.is_none() {
            self.note_unmade(id);
        }
    }

    fn sealed(&mut self, now: Uptime, spec: PayloadSpec, was_adopted: bool, result: Sealed) {
        let is_current = self.payloads.holdings.get(&spec.id).is_some_and(|holding| holding.spec == spec);
        let Some(partial) =
            self.payloads.partial_mut(spec.id).filter(|partial| is_current && partial.stage == Stage::Finishing)
        else {
            return;
        };
        match result {
            Sealed::Unfinished(seal) => self.agenda.jobs.resume(Task::Seal(seal)),
            Sealed::Stored(merkle_cap) => {
                let (tree, received) = (std::mem::replace(&mut partial.tree, Tree::new(&spec)), partial.touched);
                self.payloads.hold(spec, tree, merkle_cap, received, &mut self.agenda);
                self.files.stored(now, &mut self.agenda);
            }
            Sealed::WrongBytes if was_adopted => (partial.stage, partial.candidate) = (Stage::Collecting, None),
            Sealed::WrongBytes => partial.start_again_without_prefix(),
            Sealed::PrefixUnreadable => self.prefix_unread(now, spec.id),
            Sealed::BlockLost(block) => {
                partial.forget_block(block);
                partial.stage = Stage::Collecting;
                self.agenda.counters.damaged_files += 1;
            }
            Sealed::Refused(error) => {
                partial.stage = Stage::Collecting;
                let is_full = matches!(error, StorageError::NoRoom(_));
                if is_full && partial.shed_journal() {
                    self.agenda.queue(Task::Remove(Key::Journal(spec.id)));
                } else if !(is_full && self.make_room(now, Blocked::Payload(&spec))) {
                    if let Some(partial) = self.payloads.partial_mut(spec.id) {
                        partial.stage = Stage::Refused(now + RETRY_US);
                    }
                    self.files.failed(now, &error, &mut self.agenda);
                }
            }
            Sealed::Unreadable(error) => {
                partial.stage = Stage::Refused(now + RETRY_US);
                // A file that was imported is not waited for, as its stick may have been pulled out.
                partial.candidate = None;
                self.unreadable(now, spec.id, &error);
            }
        }
    }

    /// Tries a payload again later. The files that its start comes from are looked into, and given up only if they fail.
    fn prefix_unread(&mut self, now: Uptime, id: PayloadId) {
        let Some(partial) = self.payloads.partial_mut(id) else { return };
        partial.stage = Stage::Refused(now + RETRY_US);
        let sources: BTreeMap<_, _> = partial.prefix.sources().map(|spec| (spec.id, *spec)).collect();
        for spec in sources.into_values().filter(|spec| self.payloads.is_whole(spec.id)) {
            self.agenda.queue(Task::CheckPayload(spec));
        }
        self.agenda.timers.set_by(Timer::Retry, now + RETRY_US);
    }

    pub(super) fn payload_failed(&mut self, now: Uptime, id: PayloadId, fault: Fault) {
        match fault {
            // A job may also fail because its payload was evicted under it.
            _ if !self.payloads.is_whole(id) => {}
            Fault::Damaged => self.give_up(id),
            Fault::Unreadable(error) => self.unreadable(now, id, &error),
        }
    }

    /// Keeps the file and tries again, unless that has gone on for too long.
    fn unreadable(&mut self, now: Uptime, id: PayloadId, error: &StorageError) {
        self.files.failed(now, error, &mut self.agenda);
        if self.setbacks.note_unreadable(now, id) {
            self.give_up(id);
        }
    }

    pub(super) fn give_up(&mut self, id: PayloadId) {
        self.setbacks.note_readable(id);
        self.payloads.give_up(id, &mut self.agenda);
    }

    fn note_unmade(&mut self, id: PayloadId) {
        self.agenda.counters.unmade_checkpoints += 1;
        for class in self.catalog.classes.values_mut() {
            let checkpoints: Vec<_> = class.releases().map(|release| release.checkpoint.payload.id).collect();
            if checkpoints.contains(&id) {
                class.work.unmade.retain(|other| checkpoints.contains(other));
                class.work.unmade.push(id);
                let message = format!("this device cannot make the checkpoint of {}, and will fetch it", class.name);
                self.agenda.report_trouble(message);
            }
        }
    }
}
