//! The shards that a listener has heard lately, and which of them belong together.
//!
//! A genuine shard names only genuine ones. So the chain that leads back from it has no junk, however much lies between,
//! and each frame that arrives needs just one attempt at solving. Where a loss has broken the chain, it goes on with
//! whichever shard of that shape came before. That guess is right on a beam with no junk, so there any shards will do.
//! No shard names a [rider](crate::capsule::Rider), so the shards that a chain has passed over come after it.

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
    /// The nearest that it names.
    named: Option<u64>,
    /// The latest of its shape when it came.
    previous: Option<u64>,
}

impl Chains {
    /// Holds `shard`, and returns it with those that it leads back to. They have its shape, and no point twice.
    pub fn add(&mut self, shard: Shard<'_>) -> Vec<Shard<'_>> {
        let (number, name, shape) = (self.first + self.held.len() as u64, shard.name(), shard.shape);
        let named = shard.follows.iter().find_map(|name| self.find(shape, name));
        let previous = self.latest.insert(shape, number);
        self.by_name.insert(name, number);
        self.held.push_back(Held { bytes: shard.bytes.into(), name, shape, named, previous });
        self.held_bytes += shard.bytes.len() + ENTRY_BYTES;
        while self.held_bytes > MAX_HELD_BYTES {
            self.drop_oldest();
        }
        self.chain(shape, Some(number))
    }

    /// The shards of `shape` that a rider leads back to, which follows the one of this `name`.
    pub fn before(&self, shape: Shape, name: Name) -> Vec<Shard<'_>> {
        self.chain(shape, self.find(shape, &name))
    }

    fn chain(&self, shape: Shape, first: Option<u64>) -> Vec<Shard<'_>> {
        let latest = self.latest.get(&shape).copied();
        let walk = |first: Option<u64>, next: fn(&Held) -> Option<u64>| {
            std::iter::successors(first.and_then(|it| self.get(it)), move |held| self.get(next(held)?)).take(MAX_STEPS)
        };
        let held = walk(first, |held| held.named.or(held.previous)).chain(walk(latest, |held| held.previous));
        let (shards, mut is_taken) = (held.filter_map(|held| Shard::parse(&held.bytes)), [false; 256]);
        let distinct = shards.filter(|shard| !std::mem::replace(&mut is_taken[usize::from(shard.point)], true));
        distinct.take(shape.symbols(0)).collect()
    }

    fn find(&self, shape: Shape, name: &Name) -> Option<u64> {
        self.by_name.get(name).copied().filter(|number| self.get(*number).is_some_and(|held| held.shape == shape))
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
