//! Decides what to keep, fetch and activate, within the storage cap.
//!
//! The plan is worked out afresh from the catalog after every change, so no event has to undo another.

use std::collections::{BTreeMap, BTreeSet};

use super::Event;
use super::catalog::Class;
use super::gather::{Gather, Stage};
use super::history::History;
use super::holding::{Holding, Stock};
use super::job::{Assemble, Task};
use super::library::Library;
pub use super::room::Wanted;
use super::room::{self, Room};
use super::routes::{self, Origin, Route};
use super::state::State;
use crate::parcel::Candidate;
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::storage::Key;
use crate::{ClassId, Now, patch};

/// Left free for the floor, the notes and the store's own small files.
const RESERVED_BYTES: u64 = 128 * 1024;

#[derive(Default)]
struct Plan {
    /// The ways to the releases that have room to be activated.
    chosen: Vec<(ClassId, Route)>,
    /// By how many bytes each class's newest release does not fit.
    short: BTreeMap<ClassId, u64>,
    /// The same, where it is memory that they do not fit.
    short_of_memory: BTreeMap<ClassId, u64>,
    /// The classes in which one release got room and the other did not.
    contested: Vec<ClassId>,
    admitted: BTreeMap<PayloadId, (PayloadSpec, ClassId)>,
    frozen: BTreeMap<PayloadId, u64>,
    wanted: Vec<Wanted>,
    planned_bytes: u64,
}

impl State {
    pub fn replan(&mut self, now: Now) {
        self.plan_is_stale = false;
        self.jobs.reconsider();
        let classes = &self.catalog.classes;
        self.setbacks.retain_releases(|id, version| {
            classes.get(&id).is_some_and(|class| class.targets().any(|target| target.version == version))
        });
        for class in self.catalog.classes.values_mut() {
            let (current, end) =
                (class.releases().cloned().collect(), class.newest.as_ref().map(|newest| newest.position()));
            if class.newest.as_ref().is_some_and(|newest| newest.retires) {
                class.history = History::default();
            }
            class.history.review(current, end, &self.holdings, now.uptime);
        }
        self.turn_ends_at = None;
        let mut plan = self.plan(&[]);
        if !plan.contested.is_empty() {
            plan.contested.iter().for_each(|id| self.take_turns(now.uptime, *id));
            plan = self.plan(&plan.contested);
        }
        let Plan { mut chosen, short, short_of_memory, admitted, frozen, wanted, planned_bytes, .. } = plan;
        (self.wanted, self.files.planned_bytes) = (wanted, planned_bytes);
        for (id, class) in &mut self.catalog.classes {
            let short_bytes = short_of_memory.get(id).copied().unwrap_or(0);
            if std::mem::replace(&mut class.work.short_memory_bytes, short_bytes) == 0 && short_bytes > 0 {
                let (name, version) = (&class.name, class.newest_version());
                let message =
                    format!("{name} version {version} needs {short_bytes} bytes more memory than the limit leaves");
                self.events.push_back(Event::Trouble { message });
            }
            let short_bytes = short.get(id).copied().unwrap_or(0);
            if std::mem::replace(&mut class.work.short_bytes, short_bytes) == 0 && short_bytes > 0 {
                let (name, version) = (&class.name, class.newest_version());
                let message =
                    format!("{name} version {version} needs {short_bytes} bytes more than the storage cap leaves");
                self.events.push_back(Event::Trouble { message });
            }
        }
        let evicted = self.holdings.keys().filter(|id| !admitted.contains_key(id) && !frozen.contains_key(id));
        for id in evicted.copied().collect::<Vec<_>>() {
            self.counters.evictions += 1;
            self.remove_files(id);
        }
        self.save_releases(now);
        let offered = std::mem::take(&mut self.offered);
        let partial: Vec<_> = admitted.into_values().filter(|(spec, _)| !self.is_whole(spec.id)).collect();
        partial.iter().for_each(|(spec, class)| self.pursue(now, spec, *class, &offered));
        self.partial_tags = partial.iter().map(|(spec, _)| spec.id.tag()).collect();
        chosen.sort_by_key(|(_, route)| std::cmp::Reverse(route.release.version));
        for (class, route) in chosen {
            self.assemble_if_ready(now, class, route);
        }
        for class in self.catalog.classes.values_mut().filter(|class| class.targets().next().is_none()) {
            class.work.waypoint = None;
        }
        self.news.get_or_insert_default().has_new_plan = true;
    }

    /// The ways to `release`, cheapest first. There is always one.
    pub fn routes(&self, class: &Class, release: &Release) -> Vec<Route> {
        routes::routes(&Library::of(class, &self.holdings), class, release)
    }

    /// Gives out the room, best use first. In a `contested` class, the release whose turn it is goes first.
    fn plan(&self, contested: &[ClassId]) -> Plan {
        let classes = &self.catalog.classes;
        let libraries = classes.iter().map(|(id, class)| (*id, Library::of(class, &self.holdings))).collect();
        let statements =
            classes.values().flat_map(Class::known_releases).flat_map(|release| release.statement().pieces());
        let statement_bytes: usize = statements.map(|piece| 2 * piece.len()).sum();
        let active_bytes: u64 = classes.values().filter_map(|class| Some(class.active.as_ref()?.len)).sum();
        let used_bytes = RESERVED_BYTES + statement_bytes as u64 + active_bytes;
        let mut room = Room::new(&libraries, &self.setbacks, self.config.storage_cap_bytes, used_bytes);

        let (mut plan, mut refused) = (Plan::default(), Vec::new());
        for (id, mut routes) in self.targets(&libraries, contested) {
            let class = &classes[&id];
            let (is_newest, mut short_bytes) = (routes[0].release.version == class.newest_version(), u64::MAX);
            let over_bytes =
                |route: &Route| self.setbacks.memory_bytes(route).saturating_sub(self.config.job_memory_bytes());
            if let Some(least_bytes @ 1..) = routes.iter().map(over_bytes).min() {
                plan.short_of_memory.extend(is_newest.then_some((id, least_bytes)));
                continue;
            }
            routes.retain(|route| over_bytes(route) == 0);
            let fits = |route: &Route| {
                room.admit_route(id, class, route).inspect_err(|by| short_bytes = short_bytes.min(*by)).is_ok()
            };
            if let Some(route) = routes.into_iter().find(fits) {
                plan.chosen.push((id, route));
                continue;
            }
            refused.push(id);
            if is_newest {
                // While the in-between release has the room, the newest one reports what it lacked in its own turn.
                let is_waiting = class.work.turn.is_in_between && plan.chosen.iter().any(|(other, _)| *other == id);
                plan.short.insert(id, if is_waiting { class.work.short_bytes } else { short_bytes });
            }
        }
        plan.contested = refused.into_iter().filter(|id| plan.chosen.iter().any(|(other, _)| other == id)).collect();
        for (id, route) in &plan.chosen {
            room.admit_detours(*id, &classes[id], route);
        }
        for (takes, checkpoints) in [(true, false), (true, true), (false, false), (false, true)] {
            for (id, class) in classes.iter().filter(|(_, class)| class.takes == takes) {
                // A device that may not activate would stay behind for ever, and never carry a neighbour's patch.
                let is_behind = !plan.short_of_memory.contains_key(id)
                    && class.targets().any(|target| self.catalog.vouches_for(class, target));
                room.admit_for_others(*id, class, checkpoints, is_behind, &self.offered);
            }
        }
        for takes in [true, false] {
            classes
                .iter()
                .filter(|(_, class)| class.takes == takes)
                .for_each(|(id, class)| room.admit_history(*id, class));
        }
        Plan {
            planned_bytes: room.planned_bytes(),
            admitted: room.admitted,
            frozen: room.frozen,
            wanted: room.wanted,
            ..plan
        }
    }

    /// The ways to each release that is to be activated: urgent ones first, and then those with least to transfer.
    fn targets(&self, libraries: &BTreeMap<ClassId, Library<'_>>, contested: &[ClassId]) -> Vec<(ClassId, Vec<Route>)> {
        let (classes, mut targets) = (&self.catalog.classes, Vec::new());
        for (id, class) in classes {
            for release in class.targets().filter(|release| release.version != class.work.broken) {
                targets.push((*id, routes::routes(&libraries[id], class, release)));
            }
        }
        targets.sort_by_key(|(id, routes)| {
            (!classes[id].lacks_urgent(routes[0].release.urgent), routes[0].transfer_bytes)
        });
        for id in contested {
            let places: Vec<_> = (0..targets.len()).filter(|place| targets[*place].0 == *id).collect();
            if let [first, second] = places[..] {
                let is_newest = targets[first].1[0].release.version == classes[id].newest_version();
                if classes[id].work.turn.is_in_between == is_newest {
                    targets.swap(first, second);
                }
            }
        }
        targets
    }

    fn save_releases(&mut self, now: Now) {
        let releases = self.catalog.classes.values().flat_map(Class::known_releases);
        let kept: BTreeMap<_, _> =
            releases.map(|release| (Key::Release(release.class.clone(), release.version), release.clone())).collect();
        let is_waiting_to_retry = self.retry_at.is_some_and(|at| at > now.uptime);
        for (key, release) in &kept {
            if !is_waiting_to_retry && self.files.releases.insert(key.clone()) {
                self.queue(Task::Write(key.clone(), release.statement().to_bytes().into()));
            }
        }
        let dropped: BTreeSet<_> = self.files.releases.extract_if(.., |key| !kept.contains_key(key)).collect();
        dropped.into_iter().for_each(|key| self.queue(Task::Remove(key)));
    }

    /// Sets about getting an admitted payload, by the cheapest means at hand.
    fn pursue(&mut self, now: Now, spec: &PayloadSpec, class: ClassId, offered: &[Candidate]) {
        let class = &self.catalog.classes[&class];
        let library = Library::of(class, &self.holdings);
        let is_named = |release: &&Release| release.checkpoint.payload == *spec;
        let remaking = |release: &Release| {
            let recipe = room::remaking(&library, class, release)?;
            let compressing_bytes = patch::memory_to_reproduce(release.len as usize, spec.len as usize) as u64;
            Some((recipe.least_memory_bytes(release.len) + release.len + compressing_bytes, recipe))
        };
        let recipe = class.releases().filter(is_named).find_map(remaking);
        let prefix = library.prefix(spec);
        let new = || Holding::new(*spec, Stock::Partial(Gather::new(spec).into()), 0);
        let Some(gather) = self.holdings.entry(spec.id).or_insert_with(new).gather_mut() else { return };
        gather.set_prefix(prefix);
        gather.offer(offered);
        if let Some((memory_bytes, recipe)) =
            recipe.filter(|_| gather.stage == Stage::Collecting && gather.candidate.is_none())
        {
            (gather.tried_recompressing, gather.stage) = (true, Stage::Finishing);
            let fits = memory_bytes <= self.config.job_memory_bytes();
            self.queue(Task::Recompress {
                spec: *spec,
                recipe: fits.then_some(recipe),
                memory_bytes: if fits { memory_bytes } else { 0 },
            });
        }
        self.advance(now.uptime, spec.id);
    }

    fn assemble_if_ready(&mut self, now: Now, id: ClassId, route: Route) {
        // Patches may need more than their lengths show, and with a fair share most jobs need not be run twice.
        let memory_bytes = self.setbacks.memory_bytes(&route).max(self.config.job_memory_bytes() / 8);
        let (class, Route { release, origin, recipe, payloads, .. }) = (&self.catalog.classes[&id], route);
        if class.work.busy
            || self.setbacks.rejection(&release).is_some_and(|rejection| rejection.retry_at > now.uptime)
            || !payloads.iter().all(|spec| self.is_whole(spec.id))
            || !self.catalog.vouches_for(class, &release)
            || release.version.epoch() > self.files.saved_epoch
        {
            return;
        }
        if class.work.retry_at > now.uptime {
            return self.retry_by(class.work.retry_at);
        }
        // A release that is trusted only with its own checkpoint would not be resumed from a waypoint.
        let may_pause = class.work.unpatchable != release.version;
        let is_there = class.work.waypoint.as_ref().is_some_and(|at| at.position == release.checkpoint.position);
        let lacks_checkpoint = !self.is_whole(release.checkpoint.payload.id) && !release.opens_with_checkpoint;
        let pauses_at_checkpoint = may_pause && lacks_checkpoint && !is_there && origin != Origin::Checkpoint;
        self.catalog.classes.entry(id).and_modify(|class| class.work.busy = true);
        self.queue(Task::Assemble(Assemble { release, origin, recipe, may_pause, pauses_at_checkpoint, memory_bytes }));
    }
}
