//! What a gateway's threads share. No thread takes a shard's lock while it holds another lock.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use driftcast_core::node::{LinkConfig, Told, Traffic};
use driftcast_store::locked;

use super::bulletin::Bulletin;
use super::rows::Rows;
use super::stock::Stockroom;
use super::sweeps::Sweeps;
use crate::link::capacity::Capacity;
use crate::link::cookie::Secret;

pub struct Shared {
    /// The link's own rate and largest frame.
    pub config: LinkConfig,
    pub(super) capacity: Capacity,
    pub rows: Rows,
    /// The key of the pushes' tokens.
    pub(super) secret: Secret,
    pub sweeps: Mutex<Sweeps>,
    pub stockroom: Stockroom,
    /// What the link's accounts have yet to be told.
    pub counts: Mutex<Counts>,
    /// The least size of symbols that a row has subscribed to since the node was last told.
    pub subscribed: Mutex<Option<u16>>,
    /// Whether a row has come to be owed an edition since the last round began.
    pub owes_edition: AtomicBool,
    /// How many guests have a link.
    pub links: AtomicUsize,
    pub(super) most_links: AtomicUsize,
    /// Whether a row has begun to wait for a link since the last search: for something else, or something urgent.
    has_waiting: [AtomicBool; 2],
    bulletin: Mutex<Arc<Bulletin>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    pub sent_frames: u64,
    pub sent_bytes: u64,
    pub received_frames: u64,
    pub received_bytes: u64,
    pub send_errors: u64,
    pub dropped_frames: u64,
    pub evicted_peers: u64,
    pub too_old_peers: u64,
}

impl Counts {
    pub fn add(&mut self, more: Self) {
        self.sent_frames += more.sent_frames;
        self.sent_bytes += more.sent_bytes;
        self.received_frames += more.received_frames;
        self.received_bytes += more.received_bytes;
        self.send_errors += more.send_errors;
        self.dropped_frames += more.dropped_frames;
        self.evicted_peers += more.evicted_peers;
        self.too_old_peers += more.too_old_peers;
    }
}

impl Shared {
    pub fn new(config: LinkConfig, bulletin: Bulletin, memory_limit_bytes: u64) -> Self {
        let capacity = Capacity::within(memory_limit_bytes);
        let rows = Rows::new(capacity.rows, bulletin.cookies.secret_for(1).tag(0, (Ipv4Addr::UNSPECIFIED, 0).into()));
        let (sweeps, counts, subscribed, owes_edition, links, has_waiting) = Default::default();
        let (secret, bulletin) = (bulletin.cookies.secret_for(0), Mutex::new(bulletin.into()));
        let most_links = capacity.links.into();
        Self {
            config,
            capacity,
            most_links,
            rows,
            secret,
            sweeps,
            stockroom: Stockroom::default(),
            counts,
            subscribed,
            owes_edition,
            links,
            has_waiting,
            bulletin,
        }
    }

    pub fn bulletin(&self) -> Arc<Bulletin> {
        locked(&self.bulletin).clone()
    }

    pub fn publish(&self, bulletin: Bulletin) {
        *locked(&self.bulletin) = bulletin.into();
    }

    /// What a restart need not push again.
    pub fn settled(&self) -> Told {
        let serial = locked(&self.sweeps).settled();
        self.bulletin().news.chronicle.told(serial)
    }

    pub fn note_waiting(&self, traffic: Traffic) {
        self.has_waiting[usize::from(traffic == Traffic::Urgent)].store(true, Ordering::Relaxed);
    }

    pub fn take_waiting(&self, traffic: Traffic) -> bool {
        self.has_waiting[usize::from(traffic == Traffic::Urgent)].swap(false, Ordering::Relaxed)
    }
}
