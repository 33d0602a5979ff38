//! The shards that a listener has heard lately, and which of them belong together.
//!
//! A genuine shard names only genuine ones. So the chain that leads back from it has no junk, however much lies between,
//! and each frame that arrives needs just one attempt at solving. Where a loss has broken the chain, it goes on with
//! whichever shard of that shape came before. That guess is right on a beam with no junk, so there any shards will do.

use std::collections::{BTreeMap, VecDeque};

use crate::capsule::{MAX_SYMBOLS, Name, Shape, Shard};

/// With junk at 50 times the traffic, this spans 90 genuine frames of 340 bytes, or 26 of 1,400.
const MAX_HELD_BYTES: usize = 2 << 20;
/// About what a shard's places in the tables take.
const ENTRY_BYTES: usize = 128;
/// A chain may pass over shards that repeat a point.
const MAX_STEPS: usize = 2 * MAX_SYMBOLS;

/// Shards are numbered as they arrive. The oldest is dropped first, so that junk can push one out only by its volume.
#[derive(Default)]
pub struct Chains {
    held: VecDeque<Held>,
    held_bytes: usize,
    /// The number of the oldest that is held.
    first: u64,
    by_name: BTreeMap<Name, u64>,
    latest: BTreeMap<Shape, u64>,
}

struct Held {
    bytes: Box<[u8]>,
    name: Name,
    shape: Shape,
    /// The nearest that it names, or else the latest of its shape when it came.
    earlier: Option<u64>,
}

impl Chains {
    /// Holds `shard` unless it is a whole capsule, and returns it with those that it leads back to. They have its shape, and no point twice.
    pub fn add<'a>(&'a mut self, shard: Shard<'a>) -> Vec<Shard<'a>> {
        if shard.shape.symbols(0) == 1 {
            return vec![shard];
        }
        let (number, name, shape) = (self.first + self.held.len() as u64, shard.name(), shard.shape);
        let mut named = shard.follows.iter().filter_map(|name| self.by_name.get(name)).copied();
        let named = named.find(|number| self.get(*number).is_some_and(|held| held.shape == shape));
        let earlier = named.or(self.latest.insert(shape, number));
        self.by_name.insert(name, number);
        self.held.push_back(Held { bytes: shard.bytes.into(), name, shape, earlier });
        self.held_bytes += shard.bytes.len() + ENTRY_BYTES;
        while self.held_bytes > MAX_HELD_BYTES {
            self.drop_oldest();
        }
        let chain = std::iter::successors(self.held.back(), |held| self.get(held.earlier?));
        let (chain, mut is_taken) = (chain.take(MAX_STEPS).filter_map(|held| Shard::parse(&held.bytes)), [false; 256]);
        let distinct = chain.filter(|shard| !std::mem::replace(&mut is_taken[usize::from(shard.point)], true));
        distinct.take(shape.symbols(0)).collect()
    }

    fn get(&self, number: u64) -> Option<&Held> {
        self.held.get(number.checked_sub(self.first)? as usize)
    }

    fn drop_oldest(&mut self) {
        let Some(Held { bytes, name, shape, .. }) = self.held.pop_front() else { return };
        if self.by_name.get(&name) == Some(&self.first) {
            self.by_name.remove(&name);
        }
        if self.latest.get(&shape) == Some(&self.first) {
            self.latest.remove(&shape);
        }
        self.held_bytes -= bytes.len() + ENTRY_BYTES;
        self.first += 1;
    }
}
