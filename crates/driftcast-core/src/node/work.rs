//! Hands out a node's jobs, and looks after the memory and the disk that they need.

use std::cmp::Reverse;

use super::catalog::Catalog;
use super::job::{Job, Task, Urgency};
use super::plan::Wanted;
use super::spill;
use super::state::State;
use crate::Uptime;
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Release;

/// Room for the floor's copies, and for a file system's rounding, beside the file that did not fit.
const MARGIN_BYTES: u64 = 64_000;

struct Urgent<'a> {
    catalog: &'a Catalog,
    wanted: &'a [Wanted],
}

impl Urgency for Urgent<'_> {
    fn of_payload(&self, id: PayloadId) -> bool {
        self.wanted.iter().any(|wanted| wanted.urgent && wanted.id == id)
    }

    fn of_release(&self, release: &Release) -> bool {
        self.catalog.classes.get(&release.class.id()).is_some_and(|class| class.lacks_urgent(release.urgent))
    }
}

/// What the disk had no room for.
pub enum Blocked<'a> {
    Payload(&'a PayloadSpec),
    Bundle(&'a Release),
    Roots,
}

impl State {
    pub fn poll_job(&mut self) -> Option<Job> {
        let mut job = self.jobs.pop(&Urgent { catalog: &self.catalog, wanted: &self.wanted })?;
        job.supply_solved_block(|id, block| self.gather(id)?.solved(block).cloned());
        Some(job)
    }

    /// Starts the journals' writes and the syncs that are due, and lets setbacks run out.
    pub fn tend_store(&mut self, now: Uptime, even_if_early: bool) {
        self.flush_journals(now, even_if_early);
        if self.files.sync_at.take_if(|at| even_if_early || *at <= now).is_some() {
            self.queue(Task::Sync);
        }
        self.plan_is_stale |= self.files.setback_ends_at.is_some_and(|at| at <= now);
        self.files.setback_ends_at = self.setbacks.next_change(now);
        self.set_alarm(self.files.sync_at);
        self.set_alarm(self.files.setback_ends_at);
    }

    pub fn review_memory(&mut self) {
        let urgency = Urgent { catalog: &self.catalog, wanted: &self.wanted };
        spill::review(&mut self.holdings, self.jobs.memory_in_use().0, &urgency);
    }

    /// Evicts cache so that blocked work can go on, and says whether there was any to evict.
    ///
    /// What the device holds for classes that it does not take gives way to any of its own updates. Urgent work may
    /// also take the rest, apart from what urgent releases are built from. The largest files go first.
    pub fn make_room(&mut self, now: Uptime, blocked: Blocked<'_>) -> bool {
        let (mut own, mut needed, mut urgent) = (Vec::new(), Vec::new(), Vec::new());
        for class in self.catalog.classes.values().filter(|class| class.takes) {
            own.extend(class.releases().flat_map(|release| release.payloads()).map(|spec| spec.id));
            for target in class.targets() {
                let list = if class.lacks_urgent(target.urgent) { &mut urgent } else { &mut needed };
                list.extend(self.routes(class, target).swap_remove(0).payloads.iter().map(|spec| spec.id));
            }
        }
        let urgency = Urgent { catalog: &self.catalog, wanted: &self.wanted };
        let (is_urgent, bytes, kept) = match blocked {
            Blocked::Payload(spec) if urgency.of_payload(spec.id) => (true, spec.len, Some(spec.id)),
            Blocked::Payload(spec) if needed.contains(&spec.id) => (false, spec.len, None),
            Blocked::Payload(_) => return false,
            Blocked::Bundle(release) => (urgency.of_release(release), release.len, None),
            Blocked::Roots => (true, 0, None),
        };
        let takes_room = |id: &PayloadId| self.gather(*id).is_none_or(|gather| !gather.journal.is_empty());
        let may_go = |id: &PayloadId| (is_urgent || !own.contains(id)) && !urgent.contains(id) && kept != Some(*id);
        let victims = self.holdings.iter().filter(|(id, _)| may_go(id) && takes_room(id));
        let mut victims: Vec<_> = victims.map(|(id, holding)| (*id, self.have_bytes(&holding.spec))).collect();
        victims.sort_by_key(|(id, bytes)| (needed.contains(id), own.contains(id), Reverse(*bytes)));
        let mut freed_bytes = 0;
        for (id, victim_bytes) in &victims {
            if freed_bytes < bytes + MARGIN_BYTES {
                freed_bytes += victim_bytes;
                self.counters.evictions += 1;
                self.remove_files(*id);
                self.setbacks.bar(now, *id);
            }
        }
        self.set_alarm(Some(now));
        !victims.is_empty()
    }
}
