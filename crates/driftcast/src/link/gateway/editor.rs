//! Turns what the node learns into bulletins, and starts the sweeps. It runs on the node's thread.

use std::collections::BTreeMap;

use driftcast_core::node::{Chronicle, Node, Told, Traffic, Untold};
use driftcast_core::payload::PayloadId;
use driftcast_core::{ClassId, Uptime};
use driftcast_store::locked;

use super::bulletin::{Bulletin, News};
use super::shared::Shared;

/// A statement waits this long for its symbols to arrive and be minted. Guests that are told sooner would all ask for them.
const STOCK_WAIT_US: u64 = 1_000_000;
/// A crowd is told of a routine release once the gateway has it, or after this long. Its requests would slow the
/// gateway's own fetch.
const FETCH_WAIT_US: u64 = 30_000_000;
/// Each takes at most 360 kB.
const MAX_STOCKS: usize = 8;

#[derive(Default)]
pub struct Editor {
    /// The node's count of changes when it was last looked at.
    changes: Option<u64>,
    /// When to push what is untold, even without its symbols.
    pub due_at: Option<Uptime>,
    /// Since when each untold release has waited.
    waiting: BTreeMap<(ClassId, Traffic), Uptime>,
    /// The payloads that guests lack, and whose stocks have been ordered.
    awaited: BTreeMap<PayloadId, ClassId>,
}

impl Editor {
    /// The rows have been `told` so much already.
    pub fn new(told: &Told, shared: &Shared) -> Self {
        let news = News { chronicle: Chronicle::new(told), ..News::default() }.into();
        shared.publish(Bulletin { news, ..Bulletin::clone(&shared.bulletin()) });
        Self::default()
    }

    /// Returns whether it has started sweeps.
    pub fn edit(&mut self, node: &mut Node, now: Uptime, shared: &Shared) -> bool {
        let changes = node.changes();
        if self.changes.replace(changes) == Some(changes) && self.due_at.is_none_or(|at| at > now) {
            return false;
        }
        let heartbeat_age = (node.heartbeat_age_us(now), now);
        let mut bulletin = Bulletin { heartbeat_age, ..Bulletin::clone(&shared.bulletin()) };
        bulletin.set_template(node.template());
        let (mut news, before) = (News::clone(&bulletin.news), bulletin.news.chronicle.serial());
        let untold = if shared.rows.count() > 0 { node.untold(&news.chronicle.told(before)) } else { Vec::new() };
        let mut has_changed = self.take_stocks(node, &untold, &mut news);
        let withheld = self.withhold(now, &untold, bulletin.is_crowded);
        // A revocation does not wait for a routine release, and nothing passes a revocation.
        if withheld.iter().all(|(_, traffic)| *traffic != Traffic::Urgent) {
            has_changed |= node.record(&mut news.chronicle, &withheld.into_iter().map(|(class, _)| class).collect());
        }
        let serial = news.chronicle.serial();
        if has_changed {
            bulletin.news = news.into();
        }
        shared.publish(bulletin);
        if serial != before {
            locked(&shared.sweeps).start(now, serial);
        }
        serial != before
    }

    /// Orders the stocks that guests will need, and adds those that are ready. Returns whether any was.
    fn take_stocks(&mut self, node: &mut Node, untold: &[Untold], news: &mut News) -> bool {
        let lacked = untold.iter().filter_map(|untold| Some((untold.lack?.0, untold.class))).take(MAX_STOCKS);
        let lacked = BTreeMap::from_iter(lacked.filter(|(id, _)| news.stock(*id).is_none()));
        if !lacked.is_empty() {
            self.awaited = lacked;
        }
        let before = self.awaited.len();
        self.awaited
            .retain(|&id, &mut class| node.stock(id).map(|stock| news.stocks.push((class, id, stock))).is_none());
        while news.stocks.len() > MAX_STOCKS {
            // A stream of one class's releases must not push out the newest of another.
            let is_superseded = |(place, (class, ..)): &(usize, &(ClassId, _, _))| {
                news.stocks[place + 1..].iter().any(|(later, ..)| later == class)
            };
            let place = news.stocks.iter().enumerate().find(is_superseded).map_or(0, |(place, _)| place);
            news.stocks.remove(place);
        }
        self.awaited.len() < before
    }

    /// The untold releases that go on waiting.
    fn withhold(&mut self, now: Uptime, untold: &[Untold], is_crowded: bool) -> Vec<(ClassId, Traffic)> {
        let keys = untold.iter().map(|untold| (untold.class, untold.traffic));
        self.waiting = keys.map(|key| (key, self.waiting.get(&key).copied().unwrap_or(now))).collect();
        let waits = untold.iter().filter_map(|untold| {
            let wait_us = match untold.lack {
                _ if is_crowded && untold.traffic != Traffic::Urgent && !untold.is_whole => FETCH_WAIT_US,
                Some((id, _)) if self.awaited.contains_key(&id) => STOCK_WAIT_US,
                _ => 0,
            };
            let key = (untold.class, untold.traffic);
            Some((self.waiting[&key] + wait_us, key)).filter(|(until, _)| *until > now)
        });
        let (until, withheld): (Vec<_>, _) = waits.unzip();
        self.due_at = until.into_iter().min();
        withheld
    }
}
