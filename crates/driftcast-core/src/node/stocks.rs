//! What a node gives a driver that lets guests [draw](crate::draw) symbols: the payloads that it can mint from, and their
//! minted subtrees. The node learns nothing of those guests.

use std::collections::BTreeSet;

use super::link::Stock;
use super::mints::STOREKEEPER;
use super::{LinkId, Node};
use crate::payload::{PayloadId, PayloadSpec};
use crate::{Now, Uptime};

/// A minted subtree waits this long for each link that has ordered it.
const STOCKED_US: u64 = 100_000;

/// A payload that the node has, or is fetching.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Supply {
    /// The payload.
    pub spec: PayloadSpec,
    /// Whether a signed release says that it leads to an urgent version.
    pub may_be_urgent: bool,
    /// If it is not whole: when it last came any nearer to that.
    pub coming: Option<Uptime>,
}

impl Node {
    /// Lets a wire draw from its peer's stock, if that offers one. The driver must seal what the wire sends.
    pub fn allow_drawing(&mut self, link: LinkId) {
        if let Some(Some(link)) = self.links.get_mut(link.0 as usize) {
            link.allow_drawing();
        }
    }

    /// While the node has more wires than this, it serves them only whole payloads. Passing on what has come so far costs
    /// so much for each wire that a crowd would keep the rest from arriving.
    pub fn forward_to_at_most(&mut self, wires: usize) {
        self.state.mints.commons.most_forwarded_wires = wires;
    }

    /// The payloads that guests may ask for.
    pub fn supplies(&mut self, now: Uptime) -> Vec<Supply> {
        let view = self.state.for_links().0;
        let urgent: BTreeSet<_> = view.urgent_payloads().collect();
        let wanted: BTreeSet<_> = view.wanted.iter().filter(|it| it.instead_of.is_none()).map(|it| it.id).collect();
        let supplies = view.holdings.values().filter_map(|holding| {
            let (spec, partial) = (holding.spec, holding.partial());
            let coming = partial.map(|partial| if partial.awaits_store() { now } else { partial.last_useful_at });
            let is_on_its_way = partial.is_none_or(|it| wanted.contains(&spec.id) || it.awaits_store());
            is_on_its_way.then(|| Supply { spec, may_be_urgent: urgent.contains(&spec.id), coming })
        });
        supplies.collect()
    }

    /// Has a subtree of a whole payload minted, for [`Self::take_stocks`]. Returns whether it is on its way.
    ///
    /// Until a payload has been indexed, the first subtree of each block costs as much as the whole block. The others
    /// are refused meanwhile, if another of that block `is_ordered`.
    pub fn order_stock(&mut self, now: Uptime, id: PayloadId, index: u32, is_ordered: impl Fn(u32) -> bool) -> bool {
        let (view, effects) = self.state.for_links();
        let Some(holding) = view.holdings.get(&id).filter(|holding| holding.partial().is_none()) else { return false };
        let is_free = holding.covering_span(index).is_some_and(|span| !span.at(span.height).any(is_ordered));
        if let Some(subtree) = is_free.then(|| effects.mints.get(holding, index, STOREKEEPER)).flatten() {
            effects.mints.stocked.push((now, id, subtree));
        }
        self.state.queue_mints();
        is_free
    }

    /// The subtrees that have just been minted, of those that the caller has ordered. Call it after each finished job.
    pub fn take_stocks(&mut self, now: Uptime, is_ordered: impl Fn(PayloadId, u32) -> bool) -> Vec<Stock> {
        let (view, effects) = self.state.for_links();
        let minted = effects.mints.stocked.iter().filter(|(_, id, subtree)| is_ordered(*id, subtree.index()));
        let stocks = minted.filter_map(|(_, id, subtree)| Some(Stock::new(view.holdings.get(id)?, subtree.clone())));
        let stocks = stocks.collect();
        effects.mints.stocked.retain(|(at, ..)| now.since(*at) < STOCKED_US);
        stocks
    }

    /// Keeps a payload for a while even if its release is superseded, since guests are drawing it.
    pub fn lease(&mut self, now: Now, id: PayloadId) {
        self.state.payloads.holdings.get_mut(&id).into_iter().for_each(|holding| holding.lease(now.uptime));
    }
}
