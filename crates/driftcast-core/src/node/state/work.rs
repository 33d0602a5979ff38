//! Hands out a node's jobs, and looks after the memory and the disk that they need.

use std::cmp::Reverse;

use super::State;
use crate::node::catalog::{Catalog, Class};
use crate::node::job::{Job, Origin, Task, Urgency};
use crate::node::journal::Journal;
use crate::node::plan::{Wanted, routes};
use crate::node::timers::Timer;
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::storage::Key;
use crate::{Uptime, Version};

/// Room for the floor's copies, and for a file system's rounding, beside the file that did not fit.
const MARGIN_BYTES: u64 = 64_000;

pub struct Urgent<'a> {
    pub catalog: &'a Catalog,
    pub wanted: &'a [Wanted],
}

impl Urgency for Urgent<'_> {
    /// What is only relayed takes neither disk nor memory from the device's own work.
    fn of_payload(&self, id: PayloadId) -> bool {
        self.wanted.iter().any(|wanted| wanted.urgent && wanted.taken && wanted.id == id)
    }

    /// Priority inheritance: a class builds one bundle at a time, so an urgent release waits for any other of its class.
    fn of_release(&self, release: &Release) -> bool {
        let class = self.catalog.classes.get(&release.class.id());
        class.is_some_and(|class| class.targets().any(|target| class.lacks_urgent(target.urgent)))
    }
}

/// What the disk had no room for.
pub enum Blocked<'a> {
    Payload(&'a PayloadSpec),
    Bundle(&'a Release),
    /// The roots, or a release that shows a revocation to be missing.
    Statement,
    /// Another small file without which a restart would call an outdated bundle current.
    News,
}

impl State {
    pub fn poll_job(&mut self) -> Option<Job> {
        let mut job = self.agenda.jobs.pop(&Urgent { catalog: &self.catalog, wanted: &self.wanted })?;
        job.supply_solved_block(|id, block| self.payloads.partial(id)?.solved(block).cloned());
        job.supply_shown_classes(|| self.shown_classes());
        job.off_disk = self.off_disk.clone();
        self.vain_writes.warn(&mut job);
        Some(job)
    }

    /// Starts the journals' writes and the syncs that are due, and lets setbacks run out.
    pub(super) fn tend_store(&mut self, now: Uptime, even_if_early: bool) {
        self.flush_journals(now, even_if_early);
        if self.agenda.timers.take_due(Timer::Sync, if even_if_early { Uptime(u64::MAX) } else { now }) {
            self.files.save_put_off_notes(now, &self.catalog, &self.clock, &mut self.agenda);
            self.agenda.queue(Task::Sync);
        }
        self.agenda.plan_is_stale |= self.agenda.timers.take_due(Timer::Setback, now);
        self.agenda.timers.set(Timer::Setback, self.setbacks.next_change(now));
    }

    /// A revocation that is rejected or has no room does not count, since it may stay so for days.
    pub fn seeks_revocation(&self, class: &Class) -> bool {
        let is_short = class.work.short_bytes > 0 || class.work.short_memory_bytes > 0;
        let is_stuck =
            |target: &Release| (is_short && class.is_of_newest(target)) || self.setbacks.rejection(target).is_some();
        class.targets().any(|target| class.lacks_urgent(target.urgent) && !is_stuck(target))
    }

    /// Neighbours count on the device for each release that it runs or carries, so a payload that made way comes
    /// back as soon as that work is done. A release that is rejected, or of which nothing has come, is no such work.
    pub(super) fn readmit_payloads(&mut self) {
        if !self.setbacks.has_bars() {
            return;
        }
        let classes = || self.catalog.classes.values();
        let is_work = |class: &Class, target: &Release| {
            let sources = routes::cheapest(class, target, &self.payloads.holdings).payloads;
            let has_begun = sources.is_empty() || sources.iter().any(|spec| self.payloads.have_bytes(spec) > 0);
            has_begun && self.setbacks.rejection(target).is_none()
        };
        let is_pressed = |class: &Class| {
            class.targets().any(|target| target.retires || class.lacks_urgent(target.urgent) && is_work(class, target))
        };
        if !classes().any(is_pressed) {
            let is_routine_work_left = classes().any(|class| class.targets().any(|target| is_work(class, target)));
            for class in classes() {
                // What is fetched early comes back by itself. Two of those that borrowed room would evict each other.
                let early = class.fetched_early().map(|early| routes::cheapest(class, early, &self.payloads.holdings));
                let is_early = |spec: &PayloadSpec| early.as_ref().is_some_and(|route| route.payloads.contains(spec));
                let carried = class.releases().flat_map(|it| it.payloads()).filter(|spec| !is_early(spec));
                for spec in carried.chain(class.active.iter().flat_map(|it| it.payloads())) {
                    self.setbacks.lift_bar(spec.id, is_routine_work_left);
                }
            }
        }
    }

    /// Offers the plan the sheltered steps that may come back.
    pub(super) fn offer_sheltered(&mut self) {
        let is_needed = |id| active_step(&self.catalog, id).is_some();
        self.offered.extend(self.sheltered.take(is_needed, |id| !self.setbacks.is_barred(id)));
    }

    pub(super) fn flush_journals(&mut self, now: Uptime, even_if_early: bool) {
        let urgency = Urgent { catalog: &self.catalog, wanted: &self.wanted };
        self.payloads.flush_journals(now, even_if_early, &urgency, &mut self.agenda);
    }

    /// Makes room and writes `key` again, if a restart would otherwise forget that an active bundle is outdated. Says
    /// whether it did.
    pub(super) fn make_room_to_remember(&mut self, now: Uptime, key: &Key) -> bool {
        let in_force = || self.catalog.classes.values().filter(|class| class.shown().is_some());
        if *key == Key::Heard {
            let has_no_other_record = in_force()
                .any(|class| class.is_superseded() || class.doubt().is_some() || class.given_up_urgent().is_some());
            let has_room = has_no_other_record && self.make_room(now, Blocked::News);
            self.files.forget_heard();
            return has_room.then(|| self.save_notes(now)).is_some();
        }
        let witnesses = in_force().flat_map(|class| class.heard.witnesses()).map(|it| (it, Blocked::Statement));
        let newer =
            in_force().filter_map(|class| class.newest.as_ref().filter(|it| it.version > class.active_version()));
        let found = witnesses.chain(newer.map(|it| (it, Blocked::News))).find(|(it, _)| Key::of_release(it) == *key);
        let Some((release, blocked)) = found else { return false };
        let write = Task::Write(key.clone(), release.statement().to_bytes().into());
        self.make_room(now, blocked).then(|| self.agenda.queue(write)).is_some()
    }

    /// Evicts cache so that blocked work can go on, and says whether there was any to evict.
    ///
    /// What the device holds for classes that it does not take gives way to any of its own updates, and so does what
    /// only borrows its room. Urgent work may also take the rest, apart from what urgent releases are built from. The
    /// largest files go first.
    pub(super) fn make_room(&mut self, now: Uptime, blocked: Blocked<'_>) -> bool {
        let is_blocked = |target: &Release| match blocked {
            Blocked::Payload(spec) => target.payloads().any(|own| own == spec),
            Blocked::Bundle(release) => release == target,
            Blocked::Statement | Blocked::News => false,
        };
        let is_built = |target: &Release| matches!(blocked, Blocked::Bundle(release) if release == target);
        if self.free_unreadable(now, is_blocked) {
            return true;
        }
        let (mut own, mut needed, mut urgent) = (Vec::new(), Vec::new(), Vec::new());
        for class in self.catalog.classes.values().filter(|class| class.takes) {
            let releases = class.releases().filter(|it| !class.is_only_carried(it) || class.is_sought(it));
            own.extend(releases.flat_map(|release| release.payloads()).map(|spec| spec.id));
            let donors = class.donors(&self.catalog.trust, &self.payloads.holdings);
            own.extend(donors.map(|donor| donor.checkpoint.payload.id));
            for target in class.targets().filter(|target| class.is_sought(target) || is_built(target)) {
                let list = if class.lacks_urgent(target.urgent) { &mut urgent } else { &mut needed };
                list.extend(
                    routes::cheapest(class, target, &self.payloads.holdings).payloads.iter().map(|spec| spec.id),
                );
            }
        }
        // News may take whatever no update is waiting for.
        let is_news = matches!(blocked, Blocked::News);
        // What is fetched early gives way to every other update, and takes only spare room for itself.
        let is_for_target =
            matches!(blocked, Blocked::Payload(it) if needed.contains(&it.id) || urgent.contains(&it.id));
        for class in self.catalog.classes.values().filter(|_| !is_for_target) {
            let Some(early) = class.fetched_early().filter(|early| is_news || is_blocked(early)) else { continue };
            for spec in routes::cheapest(class, early, &self.payloads.holdings).payloads {
                own.push(spec.id);
                needed.push(spec.id);
            }
        }
        let urgency = Urgent { catalog: &self.catalog, wanted: &self.wanted };
        let (is_urgent, bytes, kept) = match blocked {
            Blocked::Payload(spec) if urgency.of_payload(spec.id) => (true, spec.len, Some(spec.id)),
            Blocked::Payload(spec) if needed.contains(&spec.id) => (false, spec.len, None),
            Blocked::Payload(_) => return false,
            Blocked::Bundle(release) => (urgency.of_release(release) || release.retires, release.len, None),
            Blocked::Statement => (true, 0, None),
            Blocked::News => (false, 0, None),
        };
        let takes_room = |id: &PayloadId| self.payloads.partial(*id).is_none_or(|partial| !partial.journal.is_empty());
        let is_spare = |id: &PayloadId| !own.contains(id) || (self.setbacks.borrows_room(*id) && !needed.contains(id));
        let may_go = |id: &PayloadId| {
            (is_urgent || is_spare(id) || (is_news && !needed.contains(id)))
                && !urgent.contains(id)
                && kept != Some(*id)
        };
        let victims = self.payloads.holdings.iter().filter(|(id, _)| may_go(id) && takes_room(id));
        let mut victims: Vec<_> = victims.map(|(id, holding)| (*id, self.payloads.have_bytes(&holding.spec))).collect();
        victims.sort_by_key(|(id, bytes)| (needed.contains(id), own.contains(id), Reverse(*bytes)));
        let mut freed_bytes = 0;
        for (id, victim_bytes) in &victims {
            if freed_bytes < bytes + MARGIN_BYTES {
                freed_bytes += victim_bytes;
                self.evict(now, *id, is_urgent);
            }
        }
        if victims.is_empty() {
            self.survey_for(is_blocked);
        }
        self.agenda.timers.set_by(Timer::Soon, now);
        !victims.is_empty()
            || self.collector.give_up_file(now, &mut self.agenda)
            || matches!(blocked, Blocked::Bundle(release) if release.retires && self.free_retired(release))
    }

    fn evict(&mut self, now: Uptime, id: PayloadId, is_for_urgent_work: bool) {
        self.agenda.counters.evictions += 1;
        if let Some(step) = active_step(&self.catalog, id).filter(|step| self.payloads.is_whole(step.id))
            && self.sheltered.reserve(step)
        {
            self.agenda.queue(Task::ReadOut(*step));
        }
        self.payloads.remove(id, &mut self.agenda);
        self.payloads.losses += 1;
        self.setbacks.bar(now, id, is_for_urgent_work);
    }
}

/// On a full disk, a routine release may have the room of the checkpoint that it replaces.
///
/// Without that checkpoint the device has nothing to give a newcomer. So it goes only if the release is then sure to
/// become active with a checkpoint of its own, and never if it brings a revocation, since another program may take the room.
/// No other routine work is given that room meanwhile.
impl State {
    /// Asks how much room there is, for each blocked release that replaces a checkpoint.
    fn survey_for(&mut self, is_blocked: impl Fn(&Release) -> bool) {
        let targets = self.catalog.classes.values().flat_map(|class| class.targets());
        let blocked = targets.filter(|target| is_blocked(target) && self.replacement(target).is_some());
        for release in blocked.cloned().collect::<Vec<_>>() {
            self.agenda.queue(Task::Survey(release));
        }
    }

    pub(super) fn evict_replaced_checkpoint(&mut self, now: Uptime, release: &Release, free_bytes: Option<u64>) {
        if let Some(((checkpoint, needed_bytes), free_bytes)) = self.replacement(release).zip(free_bytes)
            && (free_bytes..=free_bytes + checkpoint.len).contains(&needed_bytes)
            && self.vain_writes.keep_room_for(now, release)
        {
            self.evict(now, checkpoint.id, false);
        }
    }

    /// The checkpoint that `release` replaces, and the room that the release has yet to take, if it lacks nothing else.
    fn replacement(&self, release: &Release) -> Option<(PayloadSpec, u64)> {
        let class = self.catalog.classes.get(&release.class.id())?;
        let old = class.active.as_ref().filter(|active| active.urgent == Version::NONE)?.checkpoint.payload;
        let route = routes::cheapest(class, release, &self.payloads.holdings);
        let need = self.setbacks.need(&route, self.config.memory_bytes);
        let unstored = || route.payloads.iter().filter(|spec| !self.payloads.is_whole(spec.id));
        // The journals have made way by the time that the bundle is staged.
        let passing_bytes = unstored().map(Journal::room).sum::<u64>().max(release.len + need.scratch_bytes);
        let needed_bytes = unstored().map(|spec| spec.len).sum::<u64>() + passing_bytes + MARGIN_BYTES;
        let is_ready = class.targets().eq([release])
            && route.origin == Origin::Checkpoint
            && route.is_in_hand
            && self.catalog.vouches_for(class, release);
        // Two classes with the same bundle have one checkpoint.
        let others =
            self.catalog.classes.values().filter(|other| other.name != class.name).flat_map(|it| it.known_releases());
        let is_shared = others.chain([release]).flat_map(|it| it.all_payloads()).any(|spec| spec.id == old.id);
        (is_ready && !is_shared && self.payloads.is_whole(old.id)).then_some((old, needed_bytes))
    }
}

fn active_step(catalog: &Catalog, id: PayloadId) -> Option<&PayloadSpec> {
    catalog
        .classes
        .values()
        .flat_map(|class| &class.active)
        .flat_map(|active| &active.segments)
        .find(|spec| spec.id == id)
}
