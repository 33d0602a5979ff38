//! The room that rollouts get, apart from the ordinary bid of a staged release that is due.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::bids::Bid;
use super::room::{Room, Service};
use super::{Setbacks, fixed_bytes, routes};
use crate::node::Config;
use crate::node::carried::BRIEF_BYTES;
use crate::node::catalog::Catalog;
use crate::node::class::{Class, Shortfall};
use crate::node::holding::Holdings;
use crate::node::job::Origin;
use crate::node::library::Library;
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::{ClassId, memory};

/// What a device on the staged bundle would lack to rebuild the general one from its checkpoint, with a brief revocation
/// on top. A patch needs less, so a device could otherwise enter a rollout that it can never leave.
///
/// It takes no payload to be held, so that the plan's own evictions cannot change the answer.
pub fn way_back_shortfall(catalog: &Catalog, class: &Class, config: &Config) -> Option<Shortfall> {
    room_beside_way_back(catalog, class, class.staged().filter(|_| class.takes)?, config)?.err()
}

/// How much of the cap a return from `staged` would leave. `None` if there is no general bundle to return to.
fn room_beside_way_back(
    catalog: &Catalog,
    class: &Class,
    staged: &Release,
    config: &Config,
) -> Option<Result<u64, Shortfall>> {
    let general = Some(staged.general()).filter(|general| general.len > 0)?;
    let (id, holdings, setbacks) = (class.name.id(), Holdings::new(), Setbacks::default());
    let libraries = BTreeMap::from([(id, Library::of(class, &holdings))]);
    let route =
        routes::routes(&libraries[&id], class, &general).into_iter().find(|it| it.origin == Origin::Checkpoint)?;
    let others_bytes = fixed_bytes(catalog) - class.active.as_ref().map_or(0, |active| active.len);
    let used_bytes = others_bytes + staged.len + BRIEF_BYTES + setbacks.need(&route, config.memory_bytes).scratch_bytes;
    let mut room = Room::new(&libraries, &setbacks, config, used_bytes);
    let admitted = room.admit(id, &route.payloads, (staged.len, general.len));
    Some(match setbacks.over_memory(&libraries[&id], &route, config.memory_bytes) {
        0 => admitted.map(|()| config.storage_cap_bytes - room.planned_bytes()).map_err(Shortfall::Room),
        short_bytes => Err(Shortfall::Memory(short_bytes)),
    })
}

/// What the staged bundles that a device runs withhold from routine updates, so that it can still leave them for a
/// revocation. Their general bundles are gone, so a payload that made way could not be made again.
#[derive(Clone, Default)]
pub struct WaysBack {
    payloads: Vec<(ClassId, PayloadSpec)>,
    /// How much the other bundles may still grow, if there is a way back to keep.
    growth_bytes: Option<u64>,
    /// The payloads that are in memory already. They stay there while they lead out of a stage.
    pub(super) off_disk: BTreeSet<PayloadId>,
}

impl WaysBack {
    pub fn of(catalog: &Catalog, config: &Config, off_disk: &BTreeSet<PayloadId>) -> Self {
        let mut ways = Self { off_disk: off_disk.clone(), ..Self::default() };
        for (id, class) in &catalog.classes {
            let Some(staged) = running_staged(class) else { continue };
            let Some(room) = room_beside_way_back(catalog, class, staged, config) else { continue };
            ways.payloads.extend(staged.general().whole().map(|spec| (*id, *spec)));
            ways.growth_bytes = ways.growth_bytes.into_iter().chain([room.unwrap_or(0)]).min();
        }
        ways
    }
}

fn running_staged(class: &Class) -> Option<&Release> {
    class.active.as_ref().filter(|active| active.is_staged())
}

impl Room<'_> {
    /// Admits the way to a release and asks for it, or says by how many bytes it does not fit. A routine one has to fit
    /// beside the [`WaysBack`], unless it leads out of a staged bundle itself.
    pub fn admit_bid(&mut self, bid: &Bid<'_>) -> Result<(), u64> {
        if running_staged(bid.class).is_some() && !bid.route.release.is_staged() {
            return self.admit_way_out(bid);
        }
        let is_bound = !bid.is_urgent() && running_staged(bid.class).is_none();
        let Some(spare_bytes) = self.ways_back.growth_bytes.filter(|_| is_bound) else { return self.admit_route(bid) };
        let growth_bytes = bid.route.release.len.saturating_sub(bid.class.active.as_ref().map_or(0, |it| it.len));
        let mut room = self.clone();
        room.ways_back.growth_bytes =
            Some(spare_bytes.checked_sub(growth_bytes).ok_or_else(|| growth_bytes - spare_bytes)?);
        self.ways_back.payloads.iter().for_each(|(id, spec)| _ = room.keep(*id, spec));
        room.admit_route(bid).map(|()| *self = room)
    }

    /// Admits a way out of a stage. Urgent releases of other classes may have taken the room that was kept for it, so as
    /// many of its payloads as need be are kept in memory, largest first.
    fn admit_way_out(&mut self, bid: &Bid<'_>) -> Result<(), u64> {
        let job_bytes = self.setbacks.need(&bid.route, self.memory_bytes).memory_bytes;
        let spare_bytes =
            memory::for_waypoints(self.memory_bytes).min(memory::for_jobs(self.memory_bytes).saturating_sub(job_bytes));
        let mut room = self.clone();
        let (moved, mut others): (Vec<&PayloadSpec>, Vec<_>) =
            bid.route.payloads.iter().partition(|spec| self.ways_back.off_disk.contains(&spec.id));
        moved.into_iter().for_each(|spec| _ = room.admit_off_disk(bid.id, spec));
        let Err(short_bytes) = room.admit_route(bid) else {
            *self = room;
            return Ok(());
        };
        others.sort_by_key(|spec| Reverse(spec.len));
        let fits = |spec| room.admit_off_disk(bid.id, spec) <= spare_bytes && room.admit_route(bid).is_ok();
        others.into_iter().any(fits).then(|| *self = room).ok_or(short_bytes)
    }

    /// Admits the best that fits of one release's [early](Bid::is_early) bids, and the others as its detours. If none
    /// fits, it says by how many bytes. What made way on a full disk stays out only while other work `is_under_way`, or
    /// the device would miss its date.
    pub fn admit_early(&mut self, bids: &[&Bid<'_>], is_under_way: bool) -> Result<(), u64> {
        let mut shortfalls = Vec::new();
        let setbacks = self.setbacks;
        let is_barred = |spec: &PayloadSpec| is_under_way && setbacks.is_barred(spec.id);
        for bid in bids.iter().filter(|bid| !bid.route.payloads.iter().any(is_barred)) {
            if let Err(short_bytes) = self.admit_bid(bid) {
                shortfalls.push(short_bytes);
                continue;
            }
            bids.iter().for_each(|detour| _ = self.admit_detour(bid, detour));
            return Ok(());
        }
        shortfalls.into_iter().min().map_or(Ok(()), Err)
    }

    /// Whatever cancels a rollout leads on from the general bundle. So a device that runs the staged one needs the
    /// general one's payloads for itself, or a revocation would cost it a whole bundle.
    pub fn admit_way_back(&mut self, id: ClassId, class: &Class) {
        let runs_staged = class.active.is_some() && class.active.as_ref() == class.staged();
        if let Some(general) = class.newest.as_ref().filter(|general| runs_staged && general.len > 0) {
            general.whole().for_each(|spec| self.fetch_if_room(id, class, general, spec, true));
        }
    }

    /// Admits the payloads of a staged release that the device only carries, for its neighbours or for a promotion.
    pub fn admit_staged(&mut self, id: ClassId, class: &Class, is_behind: bool) {
        let Some(staged) = class.staged().filter(|staged| class.is_only_carried(staged)) else { return };
        let library = &self.libraries[&id];
        let cheapest = (class.takes && !is_behind).then(|| routes::routes(library, class, staged).swap_remove(0));
        let way = cheapest.map(|route| route.payloads).unwrap_or_default();
        way.iter().for_each(|spec| self.fetch_if_room(id, class, staged, spec, false));
        let asked = self.wanted.len();
        for service in Service::ALL {
            self.admit_payloads_of(id, class, staged, service, is_behind);
        }
        // The cheapest way may let the device make the rest.
        let instead_of = way.iter().find(|spec| !library.is_whole(spec)).map(|spec| spec.id);
        self.wanted[asked..].iter_mut().for_each(|wanted| wanted.instead_of = instead_of);
    }
}
