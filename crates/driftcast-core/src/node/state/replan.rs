//! Makes a new plan and carries it out: evicts what lost its room, and starts on what gained some.

use std::collections::BTreeMap;

use super::State;
use crate::node::job::{Assemble, Origin, Recompress, Task};
use crate::node::library::Library;
use crate::node::partial::Stage;
use crate::node::plan::routes::Route;
use crate::node::plan::{self, Inputs, Plan};
use crate::node::timers::Timer;
use crate::node::waypoint::Waypoint;
use crate::parcel::ParcelPayload;
use crate::payload::PayloadSpec;
use crate::statement::Release;
use crate::{ClassId, Now, Uptime};

impl State {
    /// Whether the device holds the classes that it does not take.
    pub(in crate::node) fn relays(&self) -> bool {
        !self.is_on_battery && !self.catalog.has_no_outlet
    }

    pub fn replan_if_stale(&mut self, now: Now) {
        if self.agenda.plan_is_stale {
            self.replan(now);
        }
    }

    pub(super) fn replan(&mut self, now: Now) {
        self.agenda.plan_is_stale = false;
        self.agenda.jobs.reconsider();
        self.review_secret_classes();
        self.measure_ways_back();
        self.judge_rollouts(now.uptime);
        self.sort_in_between(now.uptime);
        self.forget_superseded(now.uptime);
        self.readmit_payloads();
        self.offer_sheltered();
        let Self { config, catalog, payloads, setbacks, offered, .. } = &*self;
        let (holdings, asked_bytes) = (&payloads.holdings, self.asked_room.values().sum());
        let relays = self.relays();
        let off_disk = &self.off_disk.ids();
        let plan =
            Inputs { config, relays, catalog, holdings, setbacks, offered, off_disk, asked_bytes, now: now.uptime }
                .plan();
        // The plan may have taken such a payload to be on the disk.
        if let Some(&id) = off_disk.difference(&plan.off_disk).next() {
            self.offered.extend(self.off_disk.remove(id).map(|bytes| ParcelPayload { bytes, merkle_cap: None }.into()));
            self.payloads.remove(id, &mut self.agenda);
            return self.replan(now);
        }
        plan.off_disk.iter().for_each(|id| self.off_disk.add(*id));
        self.lent_room = if plan.has_lent_room { self.asked_room.clone() } else { BTreeMap::new() };
        let Plan { mut chosen, short, short_of_memory, admitted, frozen, roomless, wanted, planned_bytes, .. } = plan;
        self.payloads.watched = plan.watched;
        let calls_end_at = self.catalog.classes.values().filter_map(|class| class.call_ends_at());
        self.agenda.timers.set(Timer::Turn, calls_end_at.chain(plan.expires_at).min());
        self.note_unfit(&chosen);
        for (id, class) in &mut self.catalog.classes {
            class.work.could_use_donor = chosen.iter().any(|(of, route)| of == id && route.could_use_donor());
        }
        (self.wanted, self.planned_bytes) = (wanted, planned_bytes);
        self.report_shortages(&short, &short_of_memory);
        for class in self.catalog.classes.values_mut() {
            class.review_need(|release| self.setbacks.rejection(release).is_some());
        }
        let is_empty =
            |id| self.payloads.partial(id).is_some_and(|it| it.touched == 0 && it.stage == Stage::Collecting);
        let stays =
            |id| admitted.contains_key(id) || frozen.contains_key(id) || (roomless.contains_key(id) && is_empty(*id));
        let evicted = self.payloads.holdings.keys().filter(|id| !stays(id));
        for id in evicted.copied().collect::<Vec<_>>() {
            self.agenda.counters.evictions += 1;
            self.payloads.remove(id, &mut self.agenda);
        }
        self.files.save_releases(now.uptime, &self.catalog, &mut self.agenda);
        self.save_news(now.uptime);
        self.files.remove_spent_records(&self.catalog, &mut self.agenda);
        self.files.save_complete_since(&self.catalog, &mut self.agenda);
        self.keep_draw_if_needed();
        let partial: Vec<_> = admitted.into_values().filter(|(spec, _)| !self.payloads.is_whole(spec.id)).collect();
        partial.iter().for_each(|(spec, class)| self.pursue(now, spec, *class));
        roomless.values().for_each(|spec| _ = self.payloads.begin(spec));
        self.read_endings();
        self.payloads.partial_tags =
            partial.iter().map(|(spec, _)| spec).chain(roomless.values()).map(|spec| spec.id.tag()).collect();
        // The newest goes first, unless an in-between release gave way to one that was then superseded in its turn.
        chosen.sort_by_key(|(id, route)| {
            let class = &self.catalog.classes[id];
            let is_owed = class.work.has_given_way && class.targets().all(|it| it.version != class.work.building);
            (!is_owed || class.fallback() != Some(&route.release), std::cmp::Reverse(route.release.version))
        });
        for (class, route) in chosen {
            self.assemble_if_ready(now, class, route);
        }
        for class in self.catalog.classes.values_mut().filter(|class| class.targets().next().is_none()) {
            class.work.waypoint = None;
        }
        let is_storing = |(spec, _): &(PayloadSpec, _)| {
            self.payloads.partial(spec.id).is_some_and(|it| it.stage == Stage::Finishing)
        };
        if !partial.iter().any(is_storing) && !self.catalog.classes.values().any(|class| class.work.busy) {
            self.offered.clear();
        }
        self.tend_fountain(now.uptime, false);
        self.agenda.announce_plan();
    }

    fn forget_superseded(&mut self, now: Uptime) {
        let classes = &self.catalog.classes;
        let is_target =
            |id, version| classes.get(&id).is_some_and(|class| class.targets().any(|target| target.version == version));
        let is_candidate =
            |id, version| classes.get(&id).is_some_and(|class| class.candidates().any(|it| it.version == version));
        self.setbacks.retain_releases(|id, version| is_target(id, version) || is_candidate(id, version));
        self.agenda.jobs.cancel(|release| !is_target(release.class.id(), release.version));
        for class in self.catalog.classes.values_mut() {
            class.review_history(&self.catalog.trust, &self.payloads.holdings, now);
        }
    }

    fn report_shortages(&mut self, short: &BTreeMap<ClassId, u64>, short_of_memory: &BTreeMap<ClassId, u64>) {
        for (id, class) in &mut self.catalog.classes {
            let short_bytes = short_of_memory.get(id).copied().unwrap_or(0);
            if std::mem::replace(&mut class.work.short_memory_bytes, short_bytes) == 0 && short_bytes > 0 {
                let (name, version) = (class.name.shown(), class.next_version());
                let message =
                    format!("{name} version {version} needs {short_bytes} bytes more memory than the limit leaves");
                self.agenda.report_trouble(message);
            }
            let short_bytes = short.get(id).copied().unwrap_or(0);
            if std::mem::replace(&mut class.work.short_bytes, short_bytes) == 0 && short_bytes > 0 {
                let (name, version) = (class.name.shown(), class.next_version());
                let message =
                    format!("{name} version {version} needs {short_bytes} bytes more than the storage cap leaves");
                self.agenda.report_trouble(message);
            }
        }
    }

    /// Sets about getting an admitted payload, by the cheapest means at hand.
    fn pursue(&mut self, now: Now, spec: &PayloadSpec, class: ClassId) {
        let class = &self.catalog.classes[&class];
        let library = Library::of(class, &self.payloads.holdings);
        let is_named = |release: &&Release| release.checkpoint.payload == *spec;
        let remaking = |release: &Release| {
            let recipe = plan::remaking(&library, class, release)?;
            let limit_bytes = self.setbacks.job_limit_bytes(release, self.config.memory_bytes);
            Some(Recompress { release: release.clone(), recipe, memory_bytes: 0, limit_bytes })
        };
        let job = class.releases().chain(class.revocation(&self.catalog.trust)).filter(is_named).find_map(remaking);
        let prefix = library.prefix(spec);
        let Some(partial) = self.payloads.begin(spec) else { return };
        partial.set_prefix(prefix);
        // Each is tried once, since it may not be readable.
        partial.offer(&self.offered.extract_if(.., |offer| spec.matches(&offer.sha256)).collect::<Vec<_>>());
        if let Some(job) = job.filter(|_| partial.stage == Stage::Collecting && partial.candidate.is_none()) {
            (partial.tried_recompressing, partial.stage) = (true, Stage::Finishing);
            self.agenda.queue(Task::Recompress(job));
        }
        self.payloads.advance(now.uptime, spec.id, &mut self.agenda);
        self.check_claim(spec.id);
    }

    fn assemble_if_ready(&mut self, now: Now, id: ClassId, route: Route) {
        let need = self.setbacks.need(&route, self.config.memory_bytes);
        let limit_bytes = self.setbacks.job_limit_bytes(&route.release, self.config.memory_bytes);
        let (class, Route { release, origin, recipe, payloads, .. }) = (&self.catalog.classes[&id], route);
        if self.setbacks.rejection(&release).is_some_and(|rejection| rejection.retry_at > now.uptime)
            || !payloads.iter().all(|spec| self.payloads.is_whole(spec.id))
            || !self.catalog.vouches_for(class, &release)
            || !class.can_read(&release)
            || release.version.epoch() > self.files.saved_epoch
        {
            return;
        }
        if class.work.busy {
            return self.overtake(id, &release);
        }
        if class.work.retry_at > now.uptime {
            return self.agenda.timers.set_by(Timer::Retry, class.work.retry_at);
        }
        // A job that paused would only be run again if the plan cannot resume from its waypoint, or has not done so.
        let is_passed_over = |at: &Waypoint| origin != Origin::Waypoint && release.offset_of(at.position).is_some();
        let may_pause = recipe.is_along_log
            && !release.is_list
            && !class.work.unpatchable.contains(&release.version)
            && !class.work.waypoint.as_ref().is_some_and(is_passed_over)
            && self.has_memory_for_waypoint(&release);
        let is_there = class.work.waypoint.as_ref().is_some_and(|at| at.position == release.checkpoint.position);
        let lacks_checkpoint = !self.payloads.is_whole(release.checkpoint.payload.id) && !release.opens_with_checkpoint;
        let pauses_at_checkpoint = may_pause && lacks_checkpoint && !is_there && origin != Origin::Checkpoint;
        let (may_append, hashed) = (!class.work.must_rewrite, class.work.hashed.clone());
        self.catalog
            .classes
            .entry(id)
            .and_modify(|class| (class.work.busy, class.work.building) = (true, release.version));
        self.agenda.queue(Task::Assemble(Assemble {
            release,
            origin,
            recipe,
            may_pause,
            pauses_at_checkpoint,
            need,
            limit_bytes,
            may_append,
            hashed,
        }));
    }

    /// Stops long work on an in-between release, such as its check, when a later release is ready to be made.
    fn overtake(&mut self, id: ClassId, later: &Release) {
        let Some(class) = self.catalog.classes.get_mut(&id) else { return };
        let is_in_between = class.fallback().is_some_and(|fallback| fallback.version == class.work.building);
        if is_in_between && later.version > class.work.building && !class.work.has_given_way {
            class.work.has_given_way = true;
            self.agenda.jobs.interrupt(|release| release.class == later.class);
        }
    }
}
