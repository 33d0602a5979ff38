//! The room that rollouts get, apart from the ordinary bid of a staged release that is due.

use std::collections::BTreeMap;

use super::bids::Bid;
use super::room::{Room, Service};
use super::{Setbacks, fixed_bytes, routes};
use crate::ClassId;
use crate::node::Config;
use crate::node::carried::BRIEF_BYTES;
use crate::node::catalog::Catalog;
use crate::node::class::{Class, Shortfall};
use crate::node::holding::Holdings;
use crate::node::job::Origin;
use crate::node::library::Library;

/// What a device on the staged bundle would lack to rebuild the general one from its checkpoint, with a brief revocation
/// on top. A patch needs less, so a device could otherwise enter a rollout that it can never leave.
///
/// It takes no payload to be held, so that the plan's own evictions cannot change the answer.
pub fn way_back_shortfall(catalog: &Catalog, class: &Class, config: &Config) -> Option<Shortfall> {
    let staged = class.staged().filter(|_| class.takes)?;
    let general = class.newest.as_ref().filter(|general| general.len > 0)?;
    let (id, holdings, setbacks) = (class.name.id(), Holdings::new(), Setbacks::default());
    let libraries = BTreeMap::from([(id, Library::of(class, &holdings))]);
    let route =
        routes::routes(&libraries[&id], class, general).into_iter().find(|it| it.origin == Origin::Checkpoint)?;
    let others_bytes = fixed_bytes(catalog) - class.active.as_ref().map_or(0, |active| active.len);
    let used_bytes = others_bytes + staged.len + BRIEF_BYTES + setbacks.need(&route, config.memory_bytes).scratch_bytes;
    let admitted =
        Room::new(&libraries, &setbacks, config, used_bytes).admit(id, &route.payloads, (staged.len, general.len));
    match setbacks.over_memory(&libraries[&id], &route, config.memory_bytes) {
        0 => admitted.err().map(Shortfall::Room),
        short_bytes => Some(Shortfall::Memory(short_bytes)),
    }
}

impl Room<'_> {
    /// Admits the best that fits of one release's [early](Bid::is_early) bids, and the others as its detours. If none
    /// fits, it says by how many bytes.
    pub fn admit_early(&mut self, bids: &[&Bid<'_>]) -> Result<(), u64> {
        let mut shortfalls = Vec::new();
        let setbacks = self.setbacks;
        for bid in bids.iter().filter(|bid| !bid.route.payloads.iter().any(|spec| setbacks.is_barred(spec.id))) {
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
