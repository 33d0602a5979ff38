//! An endless run of the shards of one release's [capsule](crate::capsule).

use fastrand::Rng;

use super::heartbeats::HEARD_PART;
use crate::capsule::{self, Capsule, Name, Rider};
use crate::node::Counters;
use crate::node::capsules::Makings;
use crate::node::link::{LinkConfig, View};
use crate::node::riders;
use crate::payload::LEAN_FRAME_BYTES;
use crate::statement::Release;
use crate::wire::{self, Part};

/// Under junk, a listener needs its shards in one chain. With one name in each, any loss breaks that, which costs little
/// up to this many. With two, only two losses in a row do.
const SHORT_CHAIN: usize = 2;
/// A newcomer needs all of a capsule that rides, but only once. So one name does for this many shards.
const SHORT_RIDING_CHAIN: usize = 8;

/// A release's capsule, cut for one link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    capsule: Capsule,
    /// How many earlier shards each one names.
    names: usize,
    /// How much of the payload's end is in the statement.
    tail_bytes: u64,
    pub largest_step_bytes: u64,
}

impl Offer {
    /// `None` if the release's last step is too large, or its payload has not been read yet. Links hear when it has.
    /// A class for small devices has none, since those read only plain symbols.
    pub fn of(view: View<'_>, release: &Release, config: &LinkConfig) -> Option<Self> {
        // A shard rides only on symbols that are at least as long.
        let spare_bytes = if riders::are_read(view.catalog) { LEAN_FRAME_BYTES as usize } else { 0 };
        Self::within(view, release, config, config.mtu - spare_bytes)
    }

    /// The same, with symbols of at most `symbol_bytes`.
    pub fn within(view: View<'_>, release: &Release, config: &LinkConfig, symbol_bytes: usize) -> Option<Self> {
        let (offer, shards) = Self::cut(view, release, config, symbol_bytes, 1)?;
        let is_long_rider = riders::are_read(view.catalog) && offer.capsule.shape().symbols(0) > SHORT_RIDING_CHAIN;
        let is_short = shards <= SHORT_CHAIN && !is_long_rider;
        Some(if is_short { offer } else { Self::cut(view, release, config, symbol_bytes, 2)?.0 })
    }

    /// The one with the fewest shards. It is for a track so thin that junk would push each shard out of a listener's memory
    /// before the next came, so more names would not help.
    ///
    /// After a loss a listener goes by the shards' shape. Dozens of classes share 256 tags, so it avoids those of `others`.
    pub fn thin(view: View<'_>, release: &Release, config: &LinkConfig, others: &[&Self]) -> Option<Self> {
        let offer = Self::cut(view, release, config, config.mtu, 1)?.0;
        let best = offer.symbol_bytes();
        let longer = (best..).take_while(|size| capsule::part_bytes(*size, offer.names) <= config.mtu);
        let mut capsules = longer.chain((1..best).rev()).filter_map(|size| offer.capsule.with_symbol_size(size));
        let capsule = capsules.find(|it| others.iter().all(|other| other.capsule.shape() != it.shape()))?;
        Some(Self { capsule, ..offer })
    }

    /// Also returns how many shards bring the last step.
    fn cut(
        view: View<'_>,
        release: &Release,
        config: &LinkConfig,
        symbol_bytes: usize,
        names: usize,
    ) -> Option<(Self, usize)> {
        let makings = Makings::of(view.catalog, view.holdings, release).filter(|_| !release.is_small)?;
        let frame_bytes = capsule::part_bytes(symbol_bytes, names).min(config.mtu);
        let (capsule, shards) = makings.coded(frame_bytes, config.frame_overhead, names)?;
        let (tail_bytes, largest_step_bytes) = (release.tail.len() as u64, makings.largest_step_bytes() as u64);
        Some((Self { capsule, names, tail_bytes, largest_step_bytes }, shards))
    }

    /// The most that a listener may lack of the end of the release's newest payload.
    pub fn reach_bytes(&self) -> u64 {
        self.capsule.payload().len() as u64 + self.tail_bytes
    }

    /// The bare airtime of as many shards as the capsule has symbols.
    pub fn airtime_s(&self, config: &LinkConfig) -> f64 {
        self.capsule.shape().symbols(0) as f64 * config.airtime_us(self.frame_bytes()) as f64 / 1e6
    }

    /// The airtime that brings the release to a listener who lacks so many `bytes` of its payload and loses a fifth of the
    /// frames. It allows for so many `deviations` of chance.
    pub fn sure_s(&self, bytes: u64, deviations: f64, config: &LinkConfig) -> f64 {
        let known_bytes = self.reach_bytes().saturating_sub(bytes.max(self.tail_bytes));
        let shards = self.capsule.shape().symbols(known_bytes as usize) as f64;
        let frames = (shards + deviations * (shards * (1.0 - HEARD_PART)).sqrt()) / HEARD_PART;
        frames * config.airtime_us(self.frame_bytes()) as f64 / 1e6
    }

    /// The part of its airtime that the shards' values have.
    pub fn yield_of(&self, config: &LinkConfig) -> f64 {
        self.symbol_bytes() as f64 / (self.frame_bytes() + config.frame_overhead) as f64
    }

    /// The length of each shard's value.
    pub fn symbol_bytes(&self) -> usize {
        self.capsule.shape().symbol_size()
    }

    /// The length of each frame.
    pub fn frame_bytes(&self) -> usize {
        capsule::part_bytes(self.symbol_bytes(), self.names)
    }
}

pub struct Shards {
    pub offer: Offer,
    point: u8,
    /// The names of the last shards sent, latest first.
    sent: Vec<Name>,
}

impl Shards {
    /// It starts at a random point, so that blind senders seldom repeat each other. The first names are random too,
    /// so that nobody can work on a forgery before the first shard is on the air.
    pub fn new(offer: Offer, rng: &mut Rng) -> Self {
        let sent = (0..offer.names).map(|_| std::array::from_fn(|_| rng.u8(..))).collect();
        Self { offer, point: rng.u8(..), sent }
    }

    pub fn next_frame(&mut self, counters: &mut Counters) -> Vec<u8> {
        let (mut frame, symbol_size) = (Vec::new(), self.offer.symbol_bytes());
        let name = self.offer.capsule.write_shard(&mut frame, self.point, &self.sent);
        self.point = self.point.wrapping_add(1);
        self.sent.insert(0, name);
        self.sent.pop();
        counters.sent_symbol_bytes += symbol_size as u64;
        counters.sent_proof_bytes += (frame.len() - symbol_size) as u64;
        frame
    }

    /// Adds the next shard to `frame`, if that has only symbols, and room for it.
    pub fn ride(&mut self, frame: &mut Vec<u8>, mtu: usize, counters: &mut Counters) {
        let Some(Part::Branch { branch, .. }) = wire::parts(frame).next() else { return };
        let is_long_enough = branch.content.len() >= self.offer.symbol_bytes();
        if branch.has_symbols && is_long_enough && frame.len() + Rider::BYTES <= mtu {
            *frame = self.offer.capsule.ride(frame, self.point, self.sent[0]);
            self.point = self.point.wrapping_add(1);
            counters.sent_proof_bytes += Rider::BYTES as u64;
        }
    }
}
