//! Decides which payloads get the room under the storage cap, and which of them to ask for.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use super::bids::Bid;
use super::routes::{self, Route};
use super::setbacks::Setbacks;
use super::staged::WaysBack;
use crate::node::Config;
use crate::node::class::{Class, ends_class, recent_payloads};
use crate::node::job::{Origin, Recipe, WHOLE_BYTES};
use crate::node::journal::Journal;
use crate::node::library::Library;
use crate::node::partial::Stage;
use crate::payload::{CODEC_LINEAR, MerkleCap, NODE_BYTES, PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::{ClassId, memory};

/// A payload to ask neighbours for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub id: PayloadId,
    /// It leads to an urgent version that the device lacks, for itself or for others.
    pub urgent: bool,
    /// It leads to a version that the device will activate. If not, it is only carried for others.
    pub taken: bool,
    /// Set if it lies on a dearer route, which is worth asking for only once no neighbour gives this other payload.
    pub instead_of: Option<PayloadId>,
}

/// What a payload does for neighbours, in the order in which such payloads get room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Service {
    /// The stream, or steps after the checkpoint.
    RecentSteps,
    HeldCheckpoint,
    LackedCheckpoint,
    /// Steps before the checkpoint, which only make cheaper what the checkpoint does too.
    OldSteps,
}

impl Service {
    pub const ALL: [Self; 4] = [Self::RecentSteps, Self::HeldCheckpoint, Self::LackedCheckpoint, Self::OldSteps];

    fn of(library: &Library<'_>, release: &Release, spec: &PayloadSpec) -> Self {
        match *spec == release.checkpoint.payload {
            true if library.is_whole(spec) => Self::HeldCheckpoint,
            true => Self::LackedCheckpoint,
            false if spec.codec == CODEC_LINEAR || release.whole().any(|needed| needed == spec) => Self::RecentSteps,
            false => Self::OldSteps,
        }
    }
}

/// The payloads admitted so far, and the room that they take.
#[derive(Clone)]
pub struct Room<'a> {
    pub(super) libraries: &'a BTreeMap<ClassId, Library<'a>>,
    pub(super) setbacks: &'a Setbacks,
    pub(super) ways_back: WaysBack,
    cap_bytes: u64,
    pub(super) memory_bytes: u64,
    /// The payloads that are whole or have room to become so.
    pub admitted: BTreeMap<PayloadId, (PayloadSpec, ClassId)>,
    /// See [`super::Plan::off_disk`].
    pub off_disk: BTreeSet<PayloadId>,
    /// Partial ones that stay as they are, with the room that each takes.
    pub frozen: BTreeMap<PayloadId, u64>,
    /// See [`super::Plan::roomless`] and [`super::Plan::watched`].
    pub roomless: BTreeMap<PayloadId, PayloadSpec>,
    pub watched: BTreeMap<PayloadId, u64>,
    pub wanted: Vec<Wanted>,
    /// The room that the admitted files keep taking once they are in place.
    lasting_bytes: u64,
    /// The further room that is needed for a moment, while a file is on the disk beside the one that it replaces.
    /// Changes to the store happen one at a time, so only the largest counts.
    passing_bytes: u64,
    /// The part of `passing_bytes` that is needed now, because its payloads need nothing more from a neighbour.
    due_bytes: u64,
}

impl<'a> Room<'a> {
    pub fn new(
        libraries: &'a BTreeMap<ClassId, Library<'a>>,
        setbacks: &'a Setbacks,
        config: &Config,
        used_bytes: u64,
    ) -> Self {
        let (admitted, frozen, roomless, watched, wanted) = Default::default();
        let (cap_bytes, memory_bytes) = (config.storage_cap_bytes, config.memory_bytes);
        Self {
            libraries,
            setbacks,
            ways_back: WaysBack::default(),
            cap_bytes,
            memory_bytes,
            admitted,
            off_disk: BTreeSet::new(),
            frozen,
            roomless,
            watched,
            wanted,
            lasting_bytes: used_bytes,
            passing_bytes: 0,
            due_bytes: 0,
        }
    }

    /// The most that what has been admitted can have on disk.
    pub fn planned_bytes(&self) -> u64 {
        self.lasting_bytes + self.passing_bytes
    }

    /// Sets bytes aside for the driver, and returns whether they fit.
    pub fn lend(&mut self, bytes: u64) -> bool {
        let fits = self.planned_bytes() + bytes <= self.cap_bytes;
        self.lasting_bytes += if fits { bytes } else { 0 };
        fits
    }

    /// [`Self::admit_bid`], whatever that leaves of the ways back.
    pub(super) fn admit_route(&mut self, bid: &Bid<'_>) -> Result<(), u64> {
        let &Bid { id, class, ref route, scratch_bytes, .. } = bid;
        let (library, release) = (&self.libraries[&id], &route.release);
        let mut payloads = route.payloads.clone();
        // Neighbours may have dropped a former checkpoint, so fetching one must leave room for the release's own.
        if route.origin == Origin::FormerCheckpoint
            && !route.payloads.iter().all(|spec| library.is_whole(spec) || release.segments.contains(spec))
        {
            payloads.extend(release.whole().filter(|spec| !route.payloads.contains(spec)));
        }
        let active = class.active.as_ref();
        // A retirement writes no bundle, and neither does a release that signs the active bytes again.
        let is_repeat = active.is_some_and(|active| active.sha256 == release.sha256) && release.len <= WHOLE_BYTES;
        self.lasting_bytes += scratch_bytes;
        if let Err(short_bytes) = self.admit(id, &payloads, (active.map_or(0, |active| active.len), release.len)) {
            self.lasting_bytes -= scratch_bytes;
            return if payloads.is_empty() && (release.retires || is_repeat) { Ok(()) } else { Err(short_bytes) };
        }
        // Of two whole bundles, the one that has begun to come goes on alone. Sharing a slow link, in a storm of
        // releases, neither would be done before it is gone.
        let has_begun = |other: &&Release| {
            let partial = library.holdings.get(&other.checkpoint.payload.id).and_then(|holding| holding.partial());
            partial.is_some_and(|partial| partial.touched != 0)
                && other.offset_of(release.log_start).is_none()
                && release.offset_of(other.tip()).is_none()
        };
        let between =
            class.fallback().filter(|other| *other != release && route.origin == Origin::Checkpoint).filter(has_begun);
        let instead_of = between
            .map(|other| other.checkpoint.payload.id)
            .filter(|id| self.wanted.iter().any(|wanted| wanted.id == *id));
        // A repair or an early bid is fetched only while no neighbour gives what the class needs more.
        let is_of_class = |wanted: &PayloadId| self.admitted.get(wanted).is_some_and(|(_, of)| *of == id);
        let better = self.wanted.iter().map(|wanted| wanted.id).find(is_of_class);
        let instead_of = if class.is_repair(release) || bid.is_early { better } else { instead_of };
        for spec in &route.payloads {
            self.want(id, class, release, Wanted { id: spec.id, urgent: bid.is_urgent(), taken: true, instead_of });
        }
        Ok(())
    }

    /// Admits another way to a chosen release. A neighbour that came by the checkpoint may lack the patch, and one that
    /// came by the patch may lack the checkpoint. It fails only if the way is of use and does not fit.
    pub fn admit_detour(&mut self, chosen: &Bid<'_>, detour: &Bid<'_>) -> Result<(), u64> {
        let Bid { id, class, route, .. } = detour;
        let is_far = class.work.waypoint.as_ref().is_some_and(|waypoint| waypoint.is_far);
        // The checkpoint races a long replay, on airtime that nothing urgent wants.
        let is_racing = is_far && route.origin == Origin::Checkpoint;
        let avoided = self.avoided(chosen, detour);
        let is_donated = || class.history.donors().any(|donor| route.payloads.contains(&donor.checkpoint.payload));
        if (avoided.is_some() || is_racing)
            && (route.origin != Origin::FormerCheckpoint || is_donated())
            && !route.payloads.iter().any(|spec| self.setbacks.is_barred(spec.id))
        {
            self.admit(*id, &route.payloads, (0, 0))?;
            let urgent = avoided.is_some() && detour.is_urgent();
            let instead_of = avoided.filter(|_| detour.worth() >= chosen.worth());
            for spec in &route.payloads {
                self.want(*id, class, &route.release, Wanted { id: spec.id, urgent, taken: true, instead_of });
            }
        }
        Ok(())
    }

    /// A payload that the chosen way lacks, and the other does without.
    fn avoided(&self, chosen: &Bid<'_>, other: &Bid<'_>) -> Option<PayloadId> {
        let is_avoided = |spec: &&PayloadSpec| {
            self.libraries[&chosen.id].lacked_bytes(spec) > 0 && !other.route.payloads.contains(spec)
        };
        chosen.route.payloads.iter().find(is_avoided).map(|spec| spec.id)
    }

    /// Asks for a bid that has no room, so that its first symbol can win it some. `chosen` is the other way to the same
    /// release that did get room.
    pub fn ask_without_room(&mut self, chosen: Option<&Bid<'_>>, bid: &Bid<'_>) {
        let cheaper = chosen.filter(|chosen| chosen.worth() <= bid.worth());
        let instead_of = cheaper.and_then(|cheaper| self.avoided(cheaper, bid));
        self.ask_for_route(bid.id, &bid.route, bid.is_urgent(), instead_of);
    }

    /// Asks for a class's other in-between releases that would fit the `empty` room. Each gets room once a symbol comes.
    pub fn ask_for_in_between(&mut self, id: ClassId, class: &Class, empty: &Self) {
        let library = &self.libraries[&id];
        // A fallback that has begun to come has the link to itself until it stops.
        let mut begun = class.fallback().into_iter().flat_map(|fallback| fallback.payloads());
        let is_coming = |spec: &&PayloadSpec| {
            library.progress_at([*spec]).is_some() && self.wanted.iter().any(|wanted| wanted.id == spec.id)
        };
        let instead_of = begun.find(is_coming).map(|spec| spec.id);
        for release in class.in_between.awaited_others() {
            let lens = (class.active.as_ref().map_or(0, |active| active.len), release.len);
            let fits = |route: &Route| {
                self.setbacks.over_memory(library, route, self.memory_bytes) == 0
                    && empty.clone().admit(id, &route.payloads, lens).is_ok()
            };
            if let Some(route) = routes::routes(library, class, release).into_iter().find(fits) {
                self.ask_for_route(id, &route, true, instead_of);
            }
        }
    }

    fn ask_for_route(&mut self, id: ClassId, route: &Route, urgent: bool, instead_of: Option<PayloadId>) {
        for spec in route.payloads.iter().filter(|spec| !self.libraries[&id].is_in_hand(spec)) {
            self.roomless.insert(spec.id, *spec);
            self.watched.insert(spec.id, u64::MAX);
            if self.wanted.iter().all(|other| other.id != spec.id) {
                self.wanted.push(Wanted { id: spec.id, urgent, taken: true, instead_of });
            }
        }
    }

    /// The payloads of a bid of which something has been fetched.
    fn begun<'c>(&self, bid: &'c Bid<'_>) -> Vec<&'c PayloadSpec> {
        let library = &self.libraries[&bid.id];
        let is_begun = |spec: &&PayloadSpec| library.is_whole(spec) || library.progress_at([*spec]).is_some();
        bid.route.payloads.iter().filter(is_begun).collect()
    }

    /// Admits a bid. A routine one has to fit beside what has been fetched for the `guarded` ones.
    pub fn admit_beside(&mut self, bid: &Bid<'_>, guarded: &[&Bid<'_>]) -> Result<(), u64> {
        for other in guarded.iter().filter(|_| !bid.is_urgent()) {
            self.begun(other).into_iter().for_each(|spec| _ = self.keep(other.id, spec));
        }
        self.admit_bid(bid)
    }

    /// Keeps what has been fetched for a bid, if need be in room that others have but will not fill for a while.
    pub fn keep_progress(&mut self, bid: &Bid<'_>) {
        for spec in self.begun(bid) {
            if !self.keep(bid.id, spec) {
                let mut lending = self.lending();
                if lending.keep(bid.id, spec) {
                    *self = lending;
                }
            }
        }
    }

    /// A copy of this room that lends out what admitted payloads will need only once they are half here, or all here.
    /// Each of them is watched, so that the plan is made again in time.
    fn lending(&self) -> Self {
        let mut room = Self { passing_bytes: self.due_bytes, ..self.clone() };
        for (spec, class) in self.admitted.values().filter(|(spec, _)| !self.watched.contains_key(&spec.id)) {
            let library = &self.libraries[class];
            let is_early = !library.is_in_hand(spec) && library.lacked_bytes(spec) > spec.len / 2;
            let lent_bytes = if is_early && !self.off_disk.contains(&spec.id) { spec.len / 2 } else { 0 };
            room.watched.insert(spec.id, lent_bytes);
            room.lasting_bytes -= lent_bytes;
        }
        room
    }

    /// Admits the payloads of one class that the device holds, makes or fetches to do its neighbours a service.
    pub fn admit_for_others(&mut self, id: ClassId, class: &Class, service: Service, is_behind: bool) {
        // The retirement may need the room that this frees.
        let is_ending = is_behind && class.targets().next().is_some_and(ends_class);
        // An in-between release of a relayed class gets only the room that the newest releases leave.
        let is_relayed_between = |release: &Release| !class.takes && class.fallback() == Some(release);
        for release in class.releases().filter(|release| !is_ending && !is_relayed_between(release)) {
            if !class.is_only_carried(release) {
                self.admit_payloads_of(id, class, release, service, is_behind);
            }
        }
    }

    /// [`Self::admit_for_others`], for one release.
    pub(super) fn admit_payloads_of(
        &mut self,
        id: ClassId,
        class: &Class,
        release: &Release,
        service: Service,
        is_behind: bool,
    ) {
        let library = &self.libraries[&id];
        let checkpoints = matches!(service, Service::HeldCheckpoint | Service::LackedCheckpoint);
        let is_newest = [class.newest.as_ref(), class.staged()].contains(&Some(release));
        let is_active = class.active.as_ref() == Some(release);
        // A device that is behind fetches nothing for others, since it may be able to make those payloads once it
        // is up to date.
        let fetches = is_newest && !is_behind;
        for spec in release.payloads().filter(|spec| Service::of(library, release, spec) == service) {
            // Whoever has a version active must be able to serve it, even if it knows of a later one.
            let is_made = || library.is_in_hand(spec) || (checkpoints && remaking(library, class, release).is_some());
            let holding = library.holdings.get(&spec.id);
            let is_started = holding
                .is_some_and(|held| is_newest || held.partial().is_some_and(|partial| partial.tried_recompressing));
            let is_offered = is_newest && library.is_offered(spec);
            if !(fetches || is_offered || is_started || library.is_whole(spec) || (is_active && is_made()))
                || (self.setbacks.is_barred(spec.id) && !is_offered && !is_started)
                || self.admit(id, &[*spec], (0, 0)).is_err()
            {
                continue;
            }
            // A stream that opens with the checkpoint brings that too.
            if fetches && !(checkpoints && release.opens_with_checkpoint) {
                self.want(id, class, release, Wanted { id: spec.id, urgent: false, taken: false, instead_of: None });
            } else {
                self.keep_sources(id, class, release, spec);
            }
        }
    }

    /// Admits a payload of `release` and asks for it as routine, unless it is barred or does not fit.
    pub(super) fn fetch_if_room(
        &mut self,
        id: ClassId,
        class: &Class,
        release: &Release,
        spec: &PayloadSpec,
        taken: bool,
    ) {
        let is_barred = self.setbacks.is_barred(spec.id) && !self.libraries[&id].is_offered(spec);
        if !is_barred && self.admit(id, &[*spec], (0, 0)).is_ok() {
            self.want(id, class, release, Wanted { id: spec.id, urgent: false, taken, instead_of: None });
        }
    }

    /// Admits the steps of a revocation that routine releases have replaced, as far as no neighbour is needed for them.
    pub fn admit_shortcut(&mut self, id: ClassId, class: &Class, release: &Release) {
        for spec in recent_payloads(release) {
            let is_free = self.libraries[&id].is_in_hand(spec) && !self.setbacks.is_barred(spec.id);
            if is_free && self.admit(id, &[*spec], (0, 0)).is_ok() {
                self.keep_sources(id, class, release, spec);
            }
        }
    }

    /// Keeps a payload of one of a class's former releases, if room is left.
    pub fn admit_former(&mut self, id: ClassId, class: &Class, spec: &PayloadSpec) {
        let library = &self.libraries[&id];
        let is_in_between = class.in_between.others().any(|release| release.payloads().any(|it| it == spec));
        // A neighbour may go on sending what it was asked for, and that may make this the fallback.
        let is_coming = is_in_between && library.progress_at([spec]).is_some() && !self.admitted.contains_key(&spec.id);
        if is_coming && self.admit(id, &[*spec], (0, 0)).is_ok() {
            self.watched.insert(spec.id, u64::MAX);
        }
        // After a rotation, the release that is signed again names the payloads that were being fetched.
        let awaits_newest = class.newest.iter().all(|newest| newest.lineage.is_superseded);
        if library.is_whole(spec) || spec.codec == CODEC_LINEAR || awaits_newest || is_in_between {
            self.keep(id, spec);
        }
    }

    /// Admits all of `payloads` and a bundle of `new_len` that replaces one of `old_len`, or says by how many
    /// bytes they do not fit.
    pub(super) fn admit(
        &mut self,
        class: ClassId,
        payloads: &[PayloadSpec],
        (old_len, new_len): (u64, u64),
    ) -> Result<(), u64> {
        let mut lasting = self.lasting_bytes + new_len.saturating_sub(old_len);
        let (mut passing, mut staged) = (self.passing_bytes, new_len.min(old_len));
        let (library, mut due, mut outgrown) = (&self.libraries[&class], self.due_bytes, 0);
        for spec in payloads.iter().filter(|spec| !self.admitted.contains_key(&spec.id)) {
            let is_whole = library.is_whole(spec);
            lasting += MerkleCap::stored_bytes(spec) + if is_whole { spec.len } else { Journal::room(spec) };
            lasting -= self.frozen.get(&spec.id).unwrap_or(&0);
            if !is_whole {
                if let short_bytes @ 1.. = memory::limit_to_fetch(spec.len).saturating_sub(self.memory_bytes) {
                    return Err(short_bytes);
                }
                passing = passing.max(spec.len);
                due = due.max(if library.is_in_hand(spec) { spec.len } else { 0 });
                outgrown += library.partial(spec).map_or(0, |partial| partial.journal.outgrown_bytes(spec));
                // The journal has made way for its payload by the time that the bundle is staged.
                staged = staged.saturating_sub(Journal::room(spec) - spec.len);
            }
        }
        let passing = passing.max(staged);
        // A journal that has outgrown its room makes way for its own payload, but for no other.
        let needed = lasting + passing + if self.passing_bytes == 0 { 0 } else { outgrown };
        if needed > self.cap_bytes {
            return Err(needed - self.cap_bytes);
        }
        self.due_bytes = due.max(if payloads.iter().all(|spec| library.is_in_hand(spec)) { staged } else { 0 });
        (self.lasting_bytes, self.passing_bytes) = ((lasting + outgrown).min(self.cap_bytes - passing), passing);
        for spec in payloads {
            self.frozen.remove(&spec.id);
            self.admitted.entry(spec.id).or_insert((*spec, class));
        }
        Ok(())
    }

    /// Admits a payload to memory, unless it has room on the disk. Returns how much memory all such payloads may take.
    pub(super) fn admit_off_disk(&mut self, class: ClassId, spec: &PayloadSpec) -> u64 {
        if let Entry::Vacant(place) = self.admitted.entry(spec.id) {
            place.insert((*spec, class));
            self.off_disk.insert(spec.id);
            self.lasting_bytes -= self.frozen.remove(&spec.id).unwrap_or(0);
        }
        self.off_disk.iter().map(|id| &self.admitted[id].0).map(|spec| Journal::room(spec) + spec.len).sum()
    }

    /// Keeps a payload as it is, and says whether there was room.
    pub(super) fn keep(&mut self, class: ClassId, spec: &PayloadSpec) -> bool {
        if self.ways_back.off_disk.contains(&spec.id) {
            return self.admitted.contains_key(&spec.id);
        }
        let Some(holding) = self.libraries[&class].holdings.get(&spec.id) else { return false };
        let Some(partial) = holding.partial() else { return self.admit(class, &[*spec], (0, 0)).is_ok() };
        let record_bytes = u64::from(spec.symbol_size) + u64::from(partial.geometry.depth() + 1) * NODE_BYTES as u64;
        let kept_bytes = || partial.kept(0..partial.geometry.leaves()).count() as u64 * record_bytes;
        let most_bytes = Journal::room(spec) + partial.journal.outgrown_bytes(spec);
        let bytes = most_bytes.min(if partial.has_spilled() { u64::MAX } else { kept_bytes() });
        let is_known = self.admitted.contains_key(&spec.id) || self.frozen.contains_key(&spec.id);
        let fits = self.planned_bytes() + bytes <= self.cap_bytes;
        if !is_known && fits {
            self.lasting_bytes += bytes;
            self.frozen.insert(spec.id, bytes);
        }
        is_known || fits
    }

    /// Keeps what saves fetching a partial payload of `release`. Returns whether that is still being worked out, so
    /// that a request would be for bytes which the device is about to have.
    fn keep_sources(&mut self, id: ClassId, class: &Class, release: &Release, spec: &PayloadSpec) -> bool {
        let (library, checkpoint) = (&self.libraries[&id], &release.checkpoint.payload);
        if library.is_whole(spec) {
            return false;
        }
        library.prefix(spec).sources().for_each(|source| _ = self.keep(id, source));
        if spec != checkpoint && !(release.opens_with_checkpoint && release.segments.first() == Some(spec)) {
            return false;
        }
        let partial = library.holdings.get(&checkpoint.id).and_then(|holding| holding.partial());
        let is_running =
            partial.is_some_and(|partial| partial.tried_recompressing && partial.stage == Stage::Finishing);
        let recipe = routes::to_checkpoint(library, class, release)
            .filter(|_| is_running || remaking(library, class, release).is_some());
        let is_remade = (is_running
            || recipe.is_some()
            || (spec != checkpoint && partial.is_some_and(|partial| partial.candidate.is_some())))
            && self.admit(id, &[*checkpoint], (0, 0)).is_ok();
        recipe.iter().flat_map(Recipe::sources).filter(|_| is_remade).for_each(|source| _ = self.keep(id, source));
        is_remade
    }

    pub(super) fn want(&mut self, id: ClassId, class: &Class, release: &Release, wanted: Wanted) {
        let spec = self.admitted[&wanted.id].0;
        let is_new = !self.libraries[&id].is_whole(&spec) && self.wanted.iter().all(|other| other.id != wanted.id);
        if is_new && !self.keep_sources(id, class, release, &spec) {
            self.wanted.push(wanted);
        }
    }
}

/// How to make a release's checkpoint instead of fetching it, unless there is no need or that has been tried.
pub fn remaking(library: &Library<'_>, class: &Class, release: &Release) -> Option<Recipe> {
    let spec = &release.checkpoint.payload;
    let is_untried = library.holdings.get(&spec.id).is_none_or(|holding| {
        holding.partial().is_some_and(|partial| !partial.tried_recompressing && partial.candidate.is_none())
    });
    let is_untried = is_untried && !class.work.unmade.contains(&spec.id);
    // A device that only relays a class may have no memory for its bundles.
    let is_worth_it = (class.takes || release.opens_with_checkpoint) && is_untried && library.lacked_bytes(spec) > 0;
    let is_worth_it = is_worth_it && class.can_read(release);
    // A device that is behind will pass that version anyway, unless the checkpoint is fetched sooner.
    let may_never_pass = release.is_staged() && class.targets().next().is_none();
    let is_ahead = release.version > class.active_version() && !release.opens_with_checkpoint && !may_never_pass;
    is_worth_it
        .then(|| routes::to_checkpoint(library, class, release))?
        .filter(|recipe| !is_ahead || recipe.steps.len() == 0)
}
