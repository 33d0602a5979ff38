//! The subtrees that a gateway keeps, so that it mints a payload once for all of its wires.
//!
//! Those wires start at the same few leaves of each block. They hold the subtrees weakly, so the commons can drop one
//! without visiting them. See `journal/bulk.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use crate::payload::{PayloadId, Subtree};
use crate::{Uptime, memory};

/// With fewer wires, each starts at leaves of its own, since two of them may well lead to the same peer.
const LEAST_WIRES: usize = 8;
/// A subtree is minted again after this long. That gives an idle gateway its memory back, and renews the payload's lease.
const KEPT_US: u64 = 60_000_000;

pub struct Commons {
    /// How many wires the node has.
    pub wires: usize,
    /// See [`Node::forward_to_at_most`](super::Node::forward_to_at_most).
    pub most_forwarded_wires: usize,
    seed: u64,
    limit_bytes: u64,
    held_bytes: u64,
    subtrees: BTreeMap<(PayloadId, u32), Arc<Subtree>>,
    /// When each was minted, oldest first.
    ages: VecDeque<(Uptime, (PayloadId, u32))>,
}

impl Commons {
    /// `memory_bytes` is the device's limit.
    pub fn new(memory_bytes: u64, seed: u64) -> Self {
        let (subtrees, ages) = Default::default();
        let limit_bytes = memory::for_commons(memory_bytes);
        Self { wires: 0, most_forwarded_wires: usize::MAX, seed, limit_bytes, held_bytes: 0, subtrees, ages }
    }

    /// Whether wires may be sent what has come of a payload that is not whole.
    pub fn may_forward(&self) -> bool {
        self.wires <= self.most_forwarded_wires
    }

    /// Decides where the wires start. `None` if the node has too few wires or too little memory to keep a commons.
    pub fn seed(&self) -> Option<u64> {
        (self.wires >= LEAST_WIRES && self.limit_bytes > 0).then_some(self.seed)
    }

    /// Whether subtrees that are ordered far ahead might be dropped before they are sent.
    pub fn is_short_of_room(&self) -> bool {
        self.held_bytes > self.limit_bytes / 2
    }

    pub fn get(&self, id: PayloadId, index: u32) -> Option<Weak<Subtree>> {
        self.subtrees.get(&(id, index)).map(Arc::downgrade)
    }

    pub fn insert(&mut self, now: Uptime, id: PayloadId, subtree: &Subtree) {
        let key = (id, subtree.index());
        // The clone shares the symbols. It has a count of its own, so that it does not pass for a link that holds them.
        if self.subtrees.insert(key, Arc::new(subtree.clone())).is_none() {
            self.held_bytes += subtree.memory_bytes();
            self.ages.push_back((now, key));
        }
        self.trim(now);
    }

    /// Drops the oldest subtrees while they are too old or too many.
    pub fn trim(&mut self, now: Uptime) {
        while let Some((_, key)) =
            self.ages.pop_front_if(|(at, _)| self.held_bytes > self.limit_bytes || now.since(*at) > KEPT_US)
        {
            self.held_bytes -= self.subtrees.remove(&key).map_or(0, |subtree| subtree.memory_bytes());
        }
    }
}
