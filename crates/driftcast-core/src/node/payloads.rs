//! The payloads that a node has, and the way from a verified symbol to a whole payload in the store.
//!
//! It knows nothing of releases or classes. The plan says which payloads to hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::agenda::Agenda;
use super::holding::{Holding, Holdings, PayloadState, tagged};
use super::job::{Task, Urgency};
use super::partial::{InsertResult, PartialPayload, Stage};
use super::spill;
use super::timers::Timer;
use crate::payload::{Branch, MerkleCap, PayloadId, PayloadSpec, ProofError, Tree};
use crate::storage::Key;
use crate::{Blob, Uptime};

#[derive(Default)]
pub struct Payloads {
    pub holdings: Holdings,
    /// The tags of the holdings that were partial at the last plan. Most symbols heard are of none of them.
    pub partial_tags: Vec<[u8; 2]>,
    /// See [`super::plan::Plan::watched`].
    pub watched: BTreeMap<PayloadId, u64>,
    /// How many whole or partial payloads have been given up as damaged or unreadable, or to a full disk.
    pub losses: u64,
    /// Tells a solve's result from that of an earlier solve of the same block.
    next_ticket: u64,
}

impl Payloads {
    /// Takes what the store has. Files whose payload `find_spec` does not know are removed.
    pub fn restore(
        &mut self,
        now: Uptime,
        (whole, journals): (Vec<PayloadId>, Vec<(PayloadId, Blob)>),
        find_spec: impl Fn(PayloadId) -> Option<PayloadSpec>,
        urgency: &impl Urgency,
        agenda: &mut Agenda,
    ) {
        for id in whole {
            let is_collecting = self.partial(id).is_some_and(|partial| partial.stage == Stage::Collecting);
            if is_collecting {
                agenda.queue(Task::Remove(Key::Journal(id)));
            } else if self.holdings.contains_key(&id) {
                continue;
            }
            match find_spec(id) {
                Some(spec) => self.hold(spec, Tree::new(&spec), None, 0, agenda),
                None => self.remove(id, agenda),
            }
        }
        for (id, bytes) in journals {
            if self.partial(id).is_some_and(|partial| partial.stage != Stage::Collecting) {
                continue;
            }
            let Some(spec) = find_spec(id).filter(|_| !self.is_whole(id)) else {
                agenda.queue(Task::Remove(Key::Journal(id)));
                continue;
            };
            let Some(partial) = self.begin(&spec) else { continue };
            partial.last_useful_at = now;
            agenda.counters.damaged_files += u64::from(!partial.replay_journal(bytes));
            self.spill(now, urgency, agenda);
        }
    }

    pub fn partial(&self, id: PayloadId) -> Option<&PartialPayload> {
        self.holdings.get(&id)?.partial()
    }

    pub fn partial_mut(&mut self, id: PayloadId) -> Option<&mut PartialPayload> {
        self.holdings.get_mut(&id)?.partial_mut()
    }

    /// A payload that is not whole, which is held from now on if it was not.
    pub fn begin(&mut self, spec: &PayloadSpec) -> Option<&mut PartialPayload> {
        let new = || Holding::new(*spec, PayloadState::Partial(PartialPayload::new(spec).into()), 0);
        self.holdings.entry(spec.id).or_insert_with(new).partial_mut()
    }

    pub fn is_whole(&self, id: PayloadId) -> bool {
        self.holdings.get(&id).is_some_and(|holding| holding.partial().is_none())
    }

    /// When any of these payloads last got a new symbol, or `since` if that is later.
    pub fn last_progress<'a>(&self, specs: impl Iterator<Item = &'a PayloadSpec>, since: Uptime) -> Uptime {
        specs.filter_map(|spec| Some(self.partial(spec.id)?.last_useful_at)).fold(since, Uptime::max)
    }

    pub fn have_bytes(&self, spec: &PayloadSpec) -> u64 {
        let needed_bytes = || self.partial(spec.id).map_or(0, |partial| partial.needed_bytes());
        if self.holdings.contains_key(&spec.id) { spec.len - needed_bytes() } else { 0 }
    }

    /// Notes that a payload is in the store. `tree` is what is known of its tree so far.
    pub fn hold(
        &mut self,
        spec: PayloadSpec,
        mut tree: Tree,
        merkle_cap: Option<Arc<MerkleCap>>,
        received: u64,
        agenda: &mut Agenda,
    ) {
        let state = merkle_cap.map(PayloadState::Whole).unwrap_or_else(|| {
            agenda.queue(Task::Index(spec));
            tree.keep_paths_only(std::iter::empty());
            PayloadState::Unindexed(tree)
        });
        self.holdings.insert(spec.id, Holding::new(spec, state, received));
        agenda.plan_is_stale = true;
    }

    pub fn remove(&mut self, id: PayloadId, agenda: &mut Agenda) {
        self.holdings.remove(&id);
        for key in [Key::MerkleCap(id), Key::Payload(id), Key::Journal(id)] {
            agenda.queue(Task::Remove(key));
        }
    }

    /// Removes a payload whose file is damaged or cannot be read, so that it is fetched again.
    pub fn give_up(&mut self, id: PayloadId, agenda: &mut Agenda) {
        self.losses += 1;
        agenda.counters.damaged_files += 1;
        self.remove(id, agenda);
        agenda.plan_is_stale = true;
    }

    /// Gives a branch to the partial payload that it belongs to, and returns that payload if there is one.
    #[inline]
    pub fn hear_branch(
        &mut self,
        now: Uptime,
        tag: [u8; 2],
        branch: &Branch<'_>,
        agenda: &mut Agenda,
    ) -> Option<(PayloadId, InsertResult)> {
        if !self.partial_tags.contains(&tag) {
            agenda.counters.refused.unwanted_symbols += u64::from(branch.span.count);
            return None;
        }
        self.take_branch(now, tag, branch, agenda)
    }

    fn take_branch(
        &mut self,
        now: Uptime,
        tag: [u8; 2],
        branch: &Branch<'_>,
        agenda: &mut Agenda,
    ) -> Option<(PayloadId, InsertResult)> {
        let mut best = None;
        for (id, holding) in self.holdings.range_mut(tagged(&tag)) {
            if let Some(partial) = holding.partial_mut().filter(|partial| partial.stage == Stage::Collecting) {
                let result = partial.take_in(branch, false);
                best = Some((*id, result));
                if let InsertResult::Symbols(1..) | InsertResult::Nodes = result {
                    break;
                }
            }
        }
        let refused = &mut agenda.counters.refused;
        match best {
            None | Some((_, InsertResult::Unwanted)) => refused.unwanted_symbols += u64::from(branch.span.count),
            Some((_, InsertResult::Duplicate)) => refused.duplicate_symbols += u64::from(branch.span.count),
            Some((_, InsertResult::Dependent)) => refused.dependent_symbols += u64::from(branch.span.count),
            Some((_, InsertResult::Refused(ProofError::Malformed))) => refused.malformed += 1,
            Some((_, InsertResult::Refused(ProofError::Unanchored))) => {
                refused.unanchored_symbols += u64::from(branch.span.count);
            }
            Some((_, InsertResult::Refused(ProofError::Forged))) => {
                refused.forged_symbols += u64::from(branch.span.count)
            }
            Some((id, InsertResult::Nodes)) => refused.nodes_evicted += self.partial_mut(id)?.prune_tree(),
            Some((id, InsertResult::Symbols(kept))) => {
                refused.duplicate_symbols += u64::from(branch.span.count - kept);
                agenda.counters.symbols_accepted += u64::from(kept);
                let watched_bytes = self.watched.get(&id).copied();
                let partial = self.partial_mut(id)?;
                agenda.plan_is_stale |= watched_bytes.is_some_and(|bytes| partial.needed_bytes() <= bytes);
                partial.last_useful_at = now;
                let (due_at, block) = (partial.journal_due_at(), partial.geometry.block_of(branch.span.first));
                agenda.timers.set_by(Timer::Journal, due_at);
                self.solve(id, block, agenda);
            }
        }
        best
    }

    fn solve(&mut self, id: PayloadId, block: u32, agenda: &mut Agenda) {
        let ticket = self.next_ticket;
        if let Some(solve) = self.partial_mut(id).and_then(|partial| partial.start_solve(block, ticket)) {
            self.next_ticket += 1;
            agenda.counters.solves += 1;
            agenda.queue(Task::Solve(solve));
        }
    }

    /// Starts whichever jobs a partial payload is ready for.
    pub fn advance(&mut self, now: Uptime, id: PayloadId, agenda: &mut Agenda) {
        let Some(holding) = self.holdings.get_mut(&id) else { return };
        let Some(partial) = holding.partial_mut() else { return };
        match partial.stage {
            Stage::Refused(until) if until > now => return agenda.timers.set_by(Timer::Retry, until),
            Stage::Finishing | Stage::Broken => return,
            Stage::Refused(_) | Stage::Collecting => partial.stage = Stage::Collecting,
        }
        let Some(seal) = partial.start_seal() else {
            return (0..partial.geometry.blocks).for_each(|block| self.solve(id, block, agenda));
        };
        partial.stage = Stage::Finishing;
        agenda.queue(Task::Seal(seal));
    }

    fn spill(&mut self, now: Uptime, urgency: &impl Urgency, agenda: &mut Agenda) {
        if spill::review(&mut self.holdings, agenda.jobs.pressure_bytes(), urgency) {
            agenda.timers.set_by(Timer::Journal, now + spill::BACKLOG_LOOK_US);
        }
    }

    /// Spills what there is no memory for, and starts the writes that are due.
    pub fn flush_journals(&mut self, now: Uptime, even_if_early: bool, urgency: &impl Urgency, agenda: &mut Agenda) {
        self.spill(now, urgency, agenda);
        // A journal written after the whole payload would be left behind.
        let partials = self.holdings.values_mut().filter_map(Holding::partial_mut);
        for partial in partials.filter(|partial| partial.stage != Stage::Finishing) {
            partial.journal.is_pressed |= even_if_early;
            if partial.write_due_at().is_some_and(|at| at <= now)
                && let Some(task) = partial.write_journal(now, &mut agenda.counters.refused.unjournaled_symbols)
            {
                agenda.queue(task);
            }
            agenda.timers.set_by(Timer::Journal, partial.write_due_at());
        }
    }
}
