//! The minted symbols that all desks serve from, and the orders for those that are missing.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use driftcast_core::Uptime;
use driftcast_core::node::Stock;
use driftcast_core::payload::{Geometry, PayloadId};
use driftcast_store::locked;

/// A gateway offers its stock once it has this many guests. Fewer can all have links, which also pass on a payload that
/// is still arriving.
const LEAST_GUESTS: usize = 100;

/// The start of a payload's id, by which an ask names it.
pub type Tag = [u8; 4];

/// One subtree, and the second in which it was last asked for.
pub struct Shelf {
    pub stock: Stock,
    used_s: AtomicU32,
}

/// A payload that guests may ask for.
#[derive(Clone)]
pub struct Ware {
    pub id: PayloadId,
    pub geometry: Geometry,
    pub may_be_urgent: bool,
    /// If not, the gateway is still fetching it.
    pub is_whole: bool,
    pub shelves: BTreeMap<u32, Arc<Shelf>>,
}

/// It is never changed: the node's thread replaces it.
pub type Wares = BTreeMap<Tag, Arc<Ware>>;

/// How often each missing subtree has been asked for.
pub type Orders = BTreeMap<(Tag, u32), u32>;

#[derive(Default)]
pub struct Stockroom {
    wares: Mutex<Arc<Wares>>,
    orders: Mutex<Orders>,
    is_offered: AtomicBool,
    is_in_use: AtomicBool,
    /// Wakes the node's thread.
    pub bell: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Shelf {
    pub fn new(stock: Stock, now: Uptime) -> Self {
        Self { stock, used_s: seconds(now).into() }
    }

    pub fn note_used(&self, now: Uptime) {
        // A write by each desk for each batch would pass the line from one core's cache to the next.
        if self.used_s.load(Ordering::Relaxed) != seconds(now) {
            self.used_s.store(seconds(now), Ordering::Relaxed);
        }
    }

    pub fn unused_s(&self, now: Uptime) -> u32 {
        seconds(now).saturating_sub(self.used_s.load(Ordering::Relaxed))
    }
}

impl Stockroom {
    pub fn note_guests(&self, guests: usize) {
        self.is_offered.store(guests >= LEAST_GUESTS, Ordering::Relaxed);
        self.is_in_use.fetch_or(guests > 0, Ordering::Relaxed);
    }

    /// Whether the link has ever had a guest. Most that could never do, and need not keep a stock.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Ordering::Relaxed)
    }

    /// Whether to offer it to more guests. Those that have been offered it are served in any case.
    pub fn is_offered(&self) -> bool {
        self.is_offered.load(Ordering::Relaxed)
    }

    pub fn wares(&self) -> Arc<Wares> {
        locked(&self.wares).clone()
    }

    pub fn publish(&self, wares: Wares) {
        *locked(&self.wares) = wares.into();
    }

    /// Only the stocked subtrees of known payloads may be ordered, which bounds the orders.
    pub fn order(&self, tag: Tag, index: u32) {
        let mut orders = locked(&self.orders);
        if orders.is_empty() {
            self.bell.get().inspect(|ring| ring());
        }
        *orders.entry((tag, index)).or_default() += 1;
    }

    pub fn take_orders(&self) -> Orders {
        std::mem::take(&mut locked(&self.orders))
    }
}

fn seconds(now: Uptime) -> u32 {
    (now.0 / 1_000_000) as u32
}
