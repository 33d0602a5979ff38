//! Keeps the stockroom: says which payloads there are, has ordered subtrees minted, and drops those that nobody uses.
//! It runs on the node's thread, and its work depends on the payloads, not on the guests.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use driftcast_core::node::{Node, Stock, Supply};
use driftcast_core::payload::{PayloadId, SUBTREE_HEIGHT};
use driftcast_core::wire::draw::stocked_leaves;
use driftcast_core::{Now, Uptime, memory};

use super::room::{Orders, Shelf, Stockroom, Tag, Ware, Wares};

/// The payloads are looked at this often, and after each change.
const REVIEW_US: u64 = 1_000_000;
/// A payload that has come no nearer for this long is no longer said to be on its way, so guests seek other routes.
const STUCK_US: u64 = 10_000_000;
/// One whose ordered subtrees have not been minted in this long is taken out for as long again.
const UNMINTABLE_US: u64 = 30_000_000;
/// A subtree that nobody has asked for in this long is dropped.
const KEPT_S: u32 = 60;
/// So many subtrees are minted at once, and as many more if they may be urgent.
const MINTS: usize = 8;
/// The subtrees after one that is ordered are minted too, up to one part in this many of the stock's memory.
const AHEAD_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct Storekeeper {
    /// The share of the node's room for guests that its other links have. They have as much of its room for stocks.
    pub others_share: f64,
    wares: Wares,
    held_bytes: u64,
    /// The node's count of changes at the last review, and when that was.
    reviewed: Option<(u64, Uptime)>,
    /// When each payload that is on its way was first seen so.
    awaited_since: BTreeMap<Tag, Uptime>,
    /// The subtrees to mint, with how often each has been asked for. That is 0 for those that are minted ahead.
    wanted: Orders,
    minting: BTreeMap<(Tag, u32), Uptime>,
    /// Since when each payload with orders has gone without a new subtree.
    unminted_since: BTreeMap<Tag, Uptime>,
}

impl Storekeeper {
    /// Call it in each turn of the node's thread.
    pub fn keep(&mut self, node: &mut Node, now: Now, room: &Stockroom) {
        let limit_bytes = memory::for_stock(node.memory_limit_bytes(), 1.0 - self.others_share);
        let is_fresh = |(changes, at)| changes == node.changes() && now.uptime.since(at) < REVIEW_US;
        let is_reviewed = !self.reviewed.is_some_and(is_fresh);
        if is_reviewed {
            self.review(node, now);
        }
        let is_ordered = |id: PayloadId, index| self.minting.contains_key(&(id.tag(), index));
        let (orders, stocks) = (room.take_orders(), node.take_stocks(now.uptime, is_ordered));
        if !is_reviewed && orders.is_empty() && stocks.is_empty() {
            return;
        }
        let is_changed = is_reviewed || !stocks.is_empty();
        stocks.into_iter().for_each(|stock| self.shelve(now.uptime, stock, limit_bytes));
        orders.into_iter().for_each(|(place, count)| self.want(now.uptime, place, count, limit_bytes));
        self.mint(node, now.uptime);
        if is_changed {
            room.publish(self.wares.clone());
        }
    }

    fn review(&mut self, node: &mut Node, clocks: Now) {
        let (now, supplies) = (clocks.uptime, node.supplies(clocks.uptime));
        self.reviewed = Some((node.changes(), now));
        let (mut before, awaited_since) = (std::mem::take(&mut self.wares), std::mem::take(&mut self.awaited_since));
        self.unminted_since.retain(|_, since| now.since(*since) < 2 * UNMINTABLE_US);
        for Supply { spec, may_be_urgent, coming } in supplies {
            let tag = spec.id.tag();
            let is_stuck = coming.is_some_and(|at| {
                let since = *self.awaited_since.entry(tag).or_insert(awaited_since.get(&tag).copied().unwrap_or(now));
                now.since(at.max(since)) > STUCK_US
            });
            if is_stuck || self.unminted_since.get(&tag).is_some_and(|since| now.since(*since) > UNMINTABLE_US) {
                continue;
            }
            let old = before.remove(&tag).filter(|old| old.id == spec.id);
            let mut shelves = old.map(|old| old.shelves.clone()).unwrap_or_default();
            shelves.retain(|_, shelf| shelf.unused_s(now) < KEPT_S);
            if !shelves.is_empty() {
                node.lease(clocks, spec.id);
            }
            let ware =
                Ware { id: spec.id, geometry: spec.geometry(), may_be_urgent, is_whole: coming.is_none(), shelves };
            self.wares.insert(tag, ware.into());
        }
        self.held_bytes = self.shelves().map(|(_, shelf)| shelf.stock.memory_bytes()).sum();
        self.wanted.retain(|(tag, _), _| self.wares.get(tag).is_some_and(|ware| ware.is_whole));
        self.minting.retain(|(tag, _), since| self.wares.contains_key(tag) && now.since(*since) < UNMINTABLE_US);
    }

    fn shelves(&self) -> impl Iterator<Item = (Tag, &Arc<Shelf>)> {
        self.wares.iter().flat_map(|(tag, ware)| ware.shelves.values().map(move |shelf| (*tag, shelf)))
    }

    /// Adds a subtree, and drops the longest unused while there are too many.
    fn shelve(&mut self, now: Uptime, stock: Stock, limit_bytes: u64) {
        let (tag, index, bytes) = (stock.id().tag(), stock.index(), stock.memory_bytes());
        self.minting.remove(&(tag, index));
        self.unminted_since.remove(&tag);
        while self.held_bytes + bytes > limit_bytes
            && let Some((tag, shelf)) = self.shelves().min_by_key(|(_, shelf)| Reverse(shelf.unused_s(now)))
        {
            let (index, bytes) = (shelf.stock.index(), shelf.stock.memory_bytes());
            self.wares.entry(tag).and_modify(|ware| drop(Arc::make_mut(ware).shelves.remove(&index)));
            self.held_bytes -= bytes;
        }
        if let Some(ware) = self.wares.get_mut(&tag).filter(|ware| ware.id == stock.id())
            && Arc::make_mut(ware).shelves.insert(index, Shelf::new(stock, now).into()).is_none()
        {
            self.held_bytes += bytes;
        }
    }

    /// Notes an order. Guests go through a payload from its start, so the next subtrees will be wanted too.
    fn want(&mut self, now: Uptime, (tag, index): (Tag, u32), count: u32, limit_bytes: u64) {
        let Some(ware) = self.wares.get(&tag).filter(|ware| !ware.shelves.contains_key(&index)) else { return };
        self.unminted_since.entry(tag).or_insert(now);
        if self.minting.contains_key(&(tag, index)) {
            return;
        }
        let (geometry, is_new) = (ware.geometry, !self.wanted.contains_key(&(tag, index)));
        *self.wanted.entry((tag, index)).or_default() += count;
        // Few guests need more than the first subtree of a patch log's growing end.
        if is_new && (geometry.blocks > 1 || index > 0) {
            let leaves = (0..geometry.blocks).map(|block| stocked_leaves(&geometry, block));
            let stocked = leaves.flat_map(|leaves| leaves.start >> SUBTREE_HEIGHT..leaves.end >> SUBTREE_HEIGHT);
            let most = (limit_bytes / AHEAD_DIVISOR) as usize / (geometry.symbol_size << SUBTREE_HEIGHT);
            for next in stocked.filter(|next| *next > index).take(most).filter(|it| !ware.shelves.contains_key(it)) {
                if !self.minting.contains_key(&(tag, next)) {
                    self.wanted.entry((tag, next)).or_default();
                }
            }
        }
    }

    /// Starts the mints that most guests are waiting for.
    fn mint(&mut self, node: &mut Node, now: Uptime) {
        let mut wanted = Vec::from_iter(self.wanted.iter().map(|(place, count)| (Reverse(*count), *place)));
        wanted.sort_unstable();
        for (Reverse(count), (tag, index)) in wanted {
            let Some(ware) = self.wares.get(&tag) else { continue };
            let most = if ware.may_be_urgent && count > 0 { 2 * MINTS } else { MINTS };
            let is_ordered = |other| self.minting.contains_key(&(tag, other));
            if self.minting.len() < most && node.order_stock(now, ware.id, index, is_ordered) {
                self.wanted.remove(&(tag, index));
                self.minting.insert((tag, index), now);
            }
        }
    }
}
