//! Decides what to keep, fetch and activate, within the storage cap.
//!
//! The plan is worked out afresh from the catalog after every change, so no event has to undo another.

use std::collections::{BTreeMap, BTreeSet};

use super::Event;
use super::catalog::Class;
use super::gather::{Gather, Stage};
use super::holding::{Holding, Stock};
use super::job::{Assemble, Prefix, Source, Task};
use super::journal::Journal;
use super::state::State;
use crate::payload::{Crown, PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::storage::Key;
use crate::{ClassId, Now};

/// Left free for the floor, the notes and the store's own small files.
const RESERVED_BYTES: u64 = 128 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub id: PayloadId,
    pub urgent: bool,
    /// Set if it lies on a dearer route, which is worth asking for only once no neighbour gives this other payload.
    pub instead_of: Option<PayloadId>,
}

/// One way to a release: a bundle to start from, and the payloads that lead on from it.
pub struct Route {
    pub release: Release,
    /// The active release to patch, or `None` to start from the checkpoint.
    base: Option<Release>,
    pub payloads: Vec<PayloadSpec>,
    /// What has to cross a link, not counting symbols that are here already.
    pub transfer_bytes: u64,
}

/// The payloads admitted so far, and the room that they take.
struct Ledger<'a> {
    state: &'a State,
    admitted: BTreeMap<PayloadId, (PayloadSpec, ClassId)>,
    wanted: Vec<Wanted>,
    lasting_bytes: u64,
    /// Changes to the store happen one at a time, so only the largest file on its way in counts twice.
    passing_bytes: u64,
}

impl Ledger<'_> {
    /// Admits all of `payloads` and a bundle of `new_len` that replaces one of `old_len`, or says by how many
    /// bytes they do not fit.
    fn admit(&mut self, class: ClassId, payloads: &[PayloadSpec], (old_len, new_len): (u64, u64)) -> Result<(), u64> {
        let mut lasting = self.lasting_bytes + new_len.saturating_sub(old_len);
        let (mut passing, mut staged) = (self.passing_bytes, new_len.min(old_len));
        for spec in payloads.iter().filter(|spec| !self.admitted.contains_key(&spec.id)) {
            let is_whole = self.state.is_whole(spec.id);
            lasting += Crown::stored_bytes(spec) + if is_whole { spec.len } else { Journal::room(spec) };
            if !is_whole {
                passing = passing.max(spec.len);
                // The journal has made way for its payload by the time that the bundle is staged.
                staged = staged.saturating_sub(Journal::room(spec) - spec.len);
            }
        }
        let passing = passing.max(staged);
        if lasting + passing > self.state.config.storage_cap_bytes {
            return Err(lasting + passing - self.state.config.storage_cap_bytes);
        }
        (self.lasting_bytes, self.passing_bytes) = (lasting, passing);
        for spec in payloads {
            self.admitted.entry(spec.id).or_insert((*spec, class));
        }
        Ok(())
    }

    fn want(&mut self, id: PayloadId, urgent: bool, instead_of: Option<PayloadId>) {
        if !self.state.is_whole(id) && !self.wanted.iter().any(|wanted| wanted.id == id) {
            self.wanted.push(Wanted { id, urgent, instead_of });
        }
    }

    /// Admits the other way to a chosen release, if there is room for both. A neighbour that came by the checkpoint may
    /// lack the patch, and one that came by the patch may lack the checkpoint.
    fn admit_detour(&mut self, id: ClassId, class: &Class, chosen: &Route) {
        let mut routes = self.state.routes(class, &chosen.release).into_iter();
        let Some(detour) = routes.find(|route| route.base.is_some() != chosen.base.is_some()) else { return };
        let is_avoided = |spec: &&PayloadSpec| !self.state.is_whole(spec.id) && !detour.payloads.contains(spec);
        if let Some(avoided) = chosen.payloads.iter().find(is_avoided)
            && !detour.payloads.iter().any(|spec| self.state.setbacks.is_barred(spec.id))
            && self.admit(id, &detour.payloads, (0, 0)).is_ok()
        {
            let urgent = class.lacks_urgent(chosen.release.urgent);
            detour.payloads.iter().for_each(|spec| self.want(spec.id, urgent, Some(avoided.id)));
        }
    }

    /// Admits what the device holds or fetches for its neighbours' sake: one class's segments, or its checkpoints.
    fn admit_for_others(&mut self, id: ClassId, class: &Class, checkpoints: bool) {
        // A device that may not activate would stay behind for ever, and never carry the patch that a neighbour needs.
        let is_behind = class.targets().any(|target| self.state.catalog.vouches_for(class, target));
        for release in class.releases() {
            let is_newest = class.newest.as_ref() == Some(release);
            for spec in release.payloads().filter(|spec| (**spec == release.checkpoint.payload) == checkpoints) {
                // Once it is up to date it may be able to make the newest release's other payloads by itself.
                let fetches = is_newest && !is_behind;
                let is_started = self.state.holdings.contains_key(&spec.id) && (is_newest || class.newest.is_none());
                let is_kept = fetches || is_started || self.state.is_whole(spec.id);
                let is_admitted =
                    is_kept && !self.state.setbacks.is_barred(spec.id) && self.admit(id, &[*spec], (0, 0)).is_ok();
                if is_admitted && fetches {
                    self.want(spec.id, false, None);
                }
            }
        }
    }
}

struct Choice<'a> {
    ledger: Ledger<'a>,
    chosen: Vec<(ClassId, Route)>,
    /// By how many bytes each class's newest release does not fit.
    short: BTreeMap<ClassId, u64>,
    refused: Vec<ClassId>,
}

impl Choice<'_> {
    /// The classes in which one release got room and the other did not.
    fn contested(&self) -> Vec<ClassId> {
        self.refused.iter().copied().filter(|id| self.chosen.iter().any(|(other, _)| other == id)).collect()
    }
}

impl State {
    pub fn replan(&mut self, now: Now) {
        self.plan_is_stale = false;
        self.jobs.reconsider();
        self.drop_spares();
        self.turn_ends_at = None;
        let mut choice = self.choose(&[]);
        let contested = choice.contested();
        if !contested.is_empty() {
            contested.iter().for_each(|id| self.take_turns(now.uptime, *id));
            choice = self.choose(&contested);
        }
        let Choice { mut ledger, mut chosen, short, .. } = choice;
        let classes = &self.catalog.classes;
        for (id, route) in &chosen {
            ledger.admit_detour(*id, &classes[id], route);
        }
        for (takes, checkpoints) in [(true, false), (true, true), (false, false), (false, true)] {
            for (id, class) in classes.iter().filter(|(_, class)| class.takes == takes) {
                ledger.admit_for_others(*id, class, checkpoints);
            }
        }

        let Ledger { admitted, wanted, lasting_bytes, passing_bytes, .. } = ledger;
        (self.wanted, self.files.planned_bytes) = (wanted, lasting_bytes + passing_bytes);
        for (id, class) in &mut self.catalog.classes {
            let short_bytes = short.get(id).copied().unwrap_or(0);
            if std::mem::replace(&mut class.work.short_bytes, short_bytes) == 0 && short_bytes > 0 {
                let (name, version) = (&class.name, class.newest_version());
                let message =
                    format!("{name} version {version} needs {short_bytes} bytes more than the storage cap leaves");
                self.events.push_back(Event::Trouble { message });
            }
        }
        self.evict_all_but(&admitted);
        self.save_releases(now);
        let offered = std::mem::take(&mut self.offered);
        for (spec, class) in admitted.into_values() {
            self.pursue(now, &spec, class, &offered);
        }
        let partial = self.holdings.values().filter(|holding| holding.gather().is_some());
        self.partial_tags = partial.map(|holding| holding.spec.id.tag()).collect();
        chosen.sort_by_key(|(_, route)| std::cmp::Reverse(route.release.version));
        for (class, route) in chosen {
            self.assemble_if_ready(now, class, route);
        }
        self.news.get_or_insert_default().has_new_plan = true;
    }

    /// Admits the releases to be activated. In a `contested` class, the one whose turn it is goes first.
    fn choose(&self, contested: &[ClassId]) -> Choice<'_> {
        let classes = &self.catalog.classes;
        let statements = classes.values().flat_map(Class::releases).flat_map(|release| release.statement().pieces());
        let statement_bytes: usize = statements.map(|piece| 2 * piece.len()).sum();
        let active_bytes: u64 = classes.values().filter_map(|class| Some(class.active.as_ref()?.len)).sum();
        let mut ledger = Ledger {
            state: self,
            admitted: BTreeMap::new(),
            wanted: Vec::new(),
            lasting_bytes: RESERVED_BYTES + statement_bytes as u64 + active_bytes,
            passing_bytes: 0,
        };

        let mut targets = Vec::new();
        for (id, class) in classes {
            for release in class.targets().filter(|release| release.version != class.work.broken) {
                targets.push((*id, class, class.lacks_urgent(release.urgent), self.routes(class, release)));
            }
        }
        targets.sort_by_key(|(_, _, urgent, routes)| (!urgent, routes[0].transfer_bytes));
        for id in contested {
            let places: Vec<_> = (0..targets.len()).filter(|place| targets[*place].0 == *id).collect();
            if let [first, second] = places[..] {
                let (_, class, _, routes) = &targets[first];
                if class.work.turn.is_in_between == (routes[0].release.version == class.newest_version()) {
                    targets.swap(first, second);
                }
            }
        }
        let (mut chosen, mut short, mut refused) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (id, class, urgent, routes) in targets {
            let lens = (class.active.as_ref().map_or(0, |active| active.len), routes[0].release.len);
            let (is_newest, mut short_bytes) = (routes[0].release.version == class.newest_version(), u64::MAX);
            let fits = |route: &Route| {
                ledger.admit(id, &route.payloads, lens).inspect_err(|by| short_bytes = short_bytes.min(*by)).is_ok()
            };
            if let Some(route) = routes.into_iter().find(fits) {
                route.payloads.iter().for_each(|spec| ledger.want(spec.id, urgent, None));
                chosen.push((id, route));
                continue;
            }
            refused.push(id);
            if is_newest {
                // Out of its turn, it is short of no more than it was in its turn.
                let is_waiting = class.work.turn.is_in_between && chosen.iter().any(|(other, _)| *other == id);
                short.insert(id, if is_waiting { class.work.short_bytes } else { short_bytes });
            }
        }
        Choice { ledger, chosen, short, refused }
    }

    /// The ways to `release`, cheapest first. There is always one.
    pub fn routes(&self, class: &Class, release: &Release) -> Vec<Route> {
        let route = |base: Option<&Release>, from: u64| {
            let segments = release.log().filter(|(place, _)| place.end > from).map(|(_, spec)| *spec);
            let payloads: Vec<_> = segments.chain(base.is_none().then_some(release.checkpoint.payload)).collect();
            let missing = payloads.iter().filter(|spec| !self.is_whole(spec.id));
            let transfer_bytes = missing.map(|spec| spec.len - self.prefix(class, spec).len()).sum();
            Route { release: release.clone(), base: base.cloned(), payloads, transfer_bytes }
        };
        let base = class.active.as_ref().filter(|active| active.version != class.work.unpatchable);
        let by_patch = base.and_then(|base| Some(route(Some(base), Assemble::start(base, release)?)));
        let mut routes: Vec<_> = by_patch.into_iter().chain([route(None, release.checkpoint.position)]).collect();
        routes.sort_by_key(|route| route.transfer_bytes);
        routes
    }

    /// As much of the start of a segment as other whole segments of the class have.
    fn prefix(&self, class: &Class, spec: &PayloadSpec) -> Prefix {
        let log = || class.releases().flat_map(|release| release.log());
        let mut prefix = Prefix::default();
        let Some((place, _)) = log().find(|(_, segment)| *segment == spec) else { return prefix };
        let mut at = place.start;
        while let Some((other, source)) = log()
            .filter(|(other, source)| at < place.end && other.contains(&at) && self.is_whole(source.id))
            .max_by_key(|(other, _)| other.end)
        {
            let end = other.end.min(place.end);
            prefix.push(source.id, at - other.start..end - other.start);
            at = end;
        }
        prefix
    }

    fn drop_spares(&mut self) {
        let is_fetching = |release: &Release| release.payloads().any(|spec| self.gather(spec.id).is_some());
        let is_done = |class: &Class| {
            let has_begun = |newest: &Release| newest.payloads().take(1).all(|spec| self.is_whole(spec.id));
            !class.takes && class.newest.as_ref().is_some_and(|newest| has_begun(newest) && !is_fetching(newest))
        };
        let classes = self.catalog.classes.iter();
        for id in classes.filter(|(_, class)| is_done(class)).map(|(id, _)| *id).collect::<Vec<_>>() {
            self.catalog.classes.entry(id).and_modify(|class| class.spare = None);
        }
    }

    fn evict_all_but(&mut self, admitted: &BTreeMap<PayloadId, (PayloadSpec, ClassId)>) {
        let is_admitted = |spec: &PayloadSpec| admitted.get(&spec.id).is_some_and(|(kept, _)| kept == spec);
        let evicted = self.holdings.values().map(|holding| holding.spec).filter(|spec| !is_admitted(spec));
        for spec in evicted.collect::<Vec<_>>() {
            self.counters.evictions += 1;
            self.remove_files(spec.id);
        }
    }

    fn save_releases(&mut self, now: Now) {
        let releases = self.catalog.classes.values().flat_map(Class::releases);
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
    fn pursue(&mut self, now: Now, spec: &PayloadSpec, class: ClassId, offered: &[crate::parcel::Candidate]) {
        if self.is_whole(spec.id) {
            return;
        }
        let class = &self.catalog.classes[&class];
        let prefix = self.prefix(class, spec);
        let is_own_checkpoint =
            |active: &&Release| active.checkpoint.payload == *spec && active.checkpoint.position == active.position();
        let recompressible = class.active.as_ref().filter(is_own_checkpoint).map(|active| active.class.clone());
        let new = || Holding { spec: *spec, stock: Stock::Partial(Gather::new(spec).into()), received: 0 };
        let Some(gather) = self.holdings.entry(spec.id).or_insert_with(new).gather_mut() else { return };
        gather.set_prefix(prefix);
        gather.offer(offered);
        if let Some(class) = recompressible {
            self.recompress(spec, Source::Active(class));
        }
        self.advance(now.uptime, spec.id);
    }

    /// Makes a checkpoint from its bundle instead of fetching it, unless that has been tried.
    pub fn recompress(&mut self, spec: &PayloadSpec, source: Source) {
        if let Some(gather) = self.gather_mut(spec.id)
            && gather.stage == Stage::Collecting
            && gather.candidate.is_none()
            && !std::mem::replace(&mut gather.tried_recompressing, true)
        {
            gather.stage = Stage::Finishing;
            self.queue(Task::Recompress { spec: *spec, source });
        }
    }

    fn assemble_if_ready(&mut self, now: Now, id: ClassId, route: Route) {
        let class = &self.catalog.classes[&id];
        if class.work.busy
            || self.setbacks.rejection(&route.release).is_some_and(|rejection| rejection.retry_at > now.uptime)
            || !route.payloads.iter().all(|spec| self.is_whole(spec.id))
            || !self.catalog.vouches_for(class, &route.release)
            || route.release.version.epoch() > self.files.saved_epoch
        {
            return;
        }
        if class.work.retry_at > now.uptime {
            return self.retry_by(class.work.retry_at);
        }
        let keeps_checkpoint = !self.is_whole(route.release.checkpoint.payload.id);
        self.catalog.classes.entry(id).and_modify(|class| class.work.busy = true);
        self.queue(Task::Assemble(Assemble { release: route.release, base: route.base, keeps_checkpoint }));
    }
}
