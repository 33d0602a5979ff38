//! Turns what the node learns into bulletins and pushes. It runs on the node's thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use driftcast_core::Uptime;
use driftcast_core::node::{Node, Stock, Told, Traffic, Untold};
use driftcast_core::payload::PayloadId;
use driftcast_store::locked;

use super::bulletin::Bulletin;
use super::push::{self, Item, Push, SLOTS};
use super::shared::Shared;
use super::sweeps::Sweeps;
use crate::link::control::{self, Terms};

/// A statement waits this long for its symbols to arrive and be minted. Guests that are told sooner would all ask for them.
const STOCK_WAIT_US: u64 = 1_000_000;
/// A push is forgotten this long after it began, by when its rounds are over and most guests have sent a keepalive.
const PUSH_LIFE_US: u64 = 320_000_000;
/// Some slots stay free, since a desk may go on using the last bulletin for a moment.
const MAX_PUSHES: usize = SLOTS as usize - MAX_NEW_PUSHES;
/// What does not fit in this many pushes at once is left to links.
const MAX_NEW_PUSHES: usize = 4;
/// No path is measured before a push, so its frames are no larger than nearly all paths carry.
const LARGEST_FRAME_BYTES: usize = 1_400;
/// Each takes at most 360 kB.
const MAX_STOCKS: usize = 8;

pub struct Editor {
    told: Told,
    /// The node's count of changes when it was last looked at.
    changes: Option<u64>,
    /// When to push what is untold, even without its symbols.
    pub due_at: Option<Uptime>,
    /// The payloads that guests lack, with each stock that has not yet gone into a bulletin.
    awaited: BTreeMap<PayloadId, Option<Stock>>,
    pushes: u64,
    /// The slots that no push has. The longest unused is first, since a desk may still hold a push that has just ended.
    free_slots: VecDeque<u8>,
}

impl Editor {
    /// The rows have been `told` so much already.
    pub fn new(told: Told, shared: &Shared) -> Self {
        *locked(&shared.sweeps) = Sweeps::new(told.clone());
        Self {
            told,
            changes: None,
            due_at: None,
            awaited: BTreeMap::new(),
            pushes: 0,
            free_slots: (0..SLOTS).collect(),
        }
    }

    /// Returns whether it has started a push.
    pub fn edit(&mut self, node: &mut Node, now: Uptime, shared: &Shared) -> bool {
        let changes = node.changes();
        let is_due = self.due_at.is_some_and(|at| at <= now);
        let old = shared.bulletin().pushes.iter().take_while(|push| now.since(push.began) >= PUSH_LIFE_US).count();
        // On a slow link, the first round may still be going on.
        let over = if old > 0 && !locked(&shared.sweeps).is_busy() { old } else { 0 };
        if self.changes.replace(changes) == Some(changes) && !is_due && over == 0 {
            return false;
        }
        let heartbeat_age = (node.heartbeat_age_us(now), now);
        let mut bulletin = Bulletin { heartbeat_age, ..Bulletin::clone(&shared.bulletin()) };
        bulletin.set_template(node.template());
        let untold = if shared.rows.count() > 0 { node.untold(&self.told) } else { Vec::new() };
        let lacked = || untold.iter().filter_map(|untold| Some(untold.lack?.0)).take(MAX_STOCKS);
        if lacked().next().is_some() {
            self.awaited = lacked().map(|id| (id, self.awaited.remove(&id).flatten())).collect();
        }
        self.awaited.iter_mut().filter(|(_, stock)| stock.is_none()).for_each(|(id, stock)| *stock = node.stock(*id));
        // A revocation does not wait for a routine release's symbols.
        let mut most_pressing = untold.iter().take_while(|it| it.traffic == untold[0].traffic);
        let is_awaited = |(id, _)| matches!(self.awaited.get(&id), Some(None));
        let must_wait = !is_due && most_pressing.any(|untold| untold.lack.is_some_and(is_awaited));
        self.due_at = must_wait.then(|| self.due_at.unwrap_or(now + STOCK_WAIT_US));
        let mut new = Vec::new();
        if !must_wait {
            new = self.make_pushes(node, now, &untold, &mut bulletin, shared);
            bulletin.stocks.extend(self.awaited.extract_if(.., |_, stock| stock.is_some()).filter_map(|(_, it)| it));
            bulletin.stocks.drain(..bulletin.stocks.len().saturating_sub(MAX_STOCKS));
            self.told = node.told();
        }
        bulletin.told = Terms::digest_of(self.told.digest);
        let bits_before = bulletin.bits();
        self.end_pushes(&mut bulletin.pushes, over, new.len());
        let bits = bulletin.bits();
        shared.publish(bulletin);
        if bits != bits_before {
            shared.rows.shards().for_each(|mut shard| shard.rows().iter_mut().for_each(|row| row.done &= bits));
        }
        locked(&shared.sweeps).start(now, &new, bits, &self.told);
        !new.is_empty()
    }

    /// Ends the first `over` pushes, and as many more as make room for the last `new` ones. Routine pushes give way
    /// first, since their few rounds cannot stand in for those of an urgent one.
    fn end_pushes(&mut self, pushes: &mut VecDeque<Arc<Push>>, over: usize, new: usize) {
        self.free_slots.extend(pushes.drain(..over).map(|push| push.slot));
        while pushes.len() > MAX_PUSHES {
            let routine = pushes.range(..pushes.len() - new).position(|push| push.traffic != Traffic::Urgent);
            self.free_slots.extend(pushes.remove(routine.unwrap_or(0)).map(|push| push.slot));
        }
    }

    fn make_pushes(
        &mut self,
        node: &Node,
        now: Uptime,
        untold: &[Untold],
        bulletin: &mut Bulletin,
        shared: &Shared,
    ) -> Vec<Arc<Push>> {
        let mtu = shared.config.mtu.min(LARGEST_FRAME_BYTES) - control::PUSH_BYTES;
        let items = untold.iter().map(|untold| {
            let release = node.newest_releases().find(|release| *release.statement() == untold.statement);
            // A rollout's capsule has the general release's last step, which guests have unless it is a revocation.
            let release = release.filter(|it| it.rollout.is_none() || untold.traffic == Traffic::Urgent);
            let stock = untold.lack.and_then(|(id, _)| self.awaited.get(&id)?.as_ref());
            Item { untold, stock, capsule: release.and_then(|release| node.capsule_frame(release, mtu)) }
        });
        let packed = push::pack(items, mtu).into_iter().take(MAX_NEW_PUSHES);
        let slots = self.free_slots.drain(..packed.len());
        let number = |(packed, slot)| {
            self.pushes += 1;
            Arc::new(Push::new(slot, now, packed, bulletin.cookies.secret_for(self.pushes)))
        };
        let new: Vec<_> = packed.zip(slots).map(number).collect();
        if let bits @ 1.. = push::bits(&new) {
            for mut shard in shared.rows.shards() {
                shard.rows().iter_mut().for_each(|row| (row.done, row.served, row.misses) = (row.done & !bits, 0, 0));
            }
            bulletin.before = Some((Terms::digest_of(self.told.digest), bits));
            bulletin.pushes.extend(new.iter().cloned());
        }
        new
    }
}
