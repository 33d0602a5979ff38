//! The room that rollouts get, apart from the ordinary bid of a staged release that is due.

use super::bids::Bid;
use super::room::{Room, Service};
use super::routes;
use crate::ClassId;
use crate::node::catalog::Class;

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
