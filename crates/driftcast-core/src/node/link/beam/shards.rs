//! An endless run of the shards of one release's [capsule](crate::capsule).

use fastrand::Rng;

use crate::capsule::{self, Capsule, Name, Rider};
use crate::node::Counters;
use crate::node::capsules::Makings;
use crate::node::link::{LinkConfig, View};
use crate::node::riders;
use crate::payload::{LEAN_FRAME_BYTES, PayloadSpec};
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
    pub fn of(view: View<'_>, release: &Release, config: &LinkConfig) -> Option<Self> {
        let makings = Makings::of(view.catalog, view.holdings, release)?;
        // A shard rides only on symbols that are at least as long.
        let may_ride = riders::are_read(view.catalog);
        let symbol_bytes = if may_ride { config.mtu - LEAN_FRAME_BYTES as usize } else { config.mtu };
        let coded = |names| {
            makings.coded(capsule::part_bytes(symbol_bytes, names).min(config.mtu), config.frame_overhead, names)
        };
        let (capsule, shards) = coded(1)?;
        let is_short = shards <= SHORT_CHAIN && (!may_ride || capsule.shape().symbols(0) <= SHORT_RIDING_CHAIN);
        let (capsule, names) = if is_short { (capsule, 1) } else { (coded(2)?.0, 2) };
        let (tail_bytes, largest_step_bytes) = (release.tail.len() as u64, makings.largest_step_bytes() as u64);
        Some(Self { capsule, names, tail_bytes, largest_step_bytes })
    }

    /// The most that a listener may lack of the end of the release's newest payload.
    pub fn reach_bytes(&self) -> u64 {
        self.capsule.payload().len() as u64 + self.tail_bytes
    }

    /// The bare airtime of as many shards as the capsule has symbols.
    pub fn airtime_s(&self, config: &LinkConfig) -> f64 {
        self.capsule.shape().symbols(0) as f64 * config.airtime_us(self.frame_bytes()) as f64 / 1e6
    }

    /// Whether a frame of `mtu` bytes can have enough of a payload's symbols for a shard to ride on.
    pub fn fits_on(&self, spec: &PayloadSpec, mtu: usize) -> bool {
        let count = riders::symbols_under(spec, self.capsule.shape().symbol_size());
        count.is_some_and(|count| count as usize * usize::from(spec.symbol_size) + LEAN_FRAME_BYTES as usize <= mtu)
    }

    /// The length of each frame.
    pub fn frame_bytes(&self) -> usize {
        capsule::part_bytes(self.capsule.shape().symbol_size(), self.names)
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
        let (mut frame, symbol_size) = (Vec::new(), self.offer.capsule.shape().symbol_size());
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
        let is_long_enough = branch.content.len() >= self.offer.capsule.shape().symbol_size();
        if branch.has_symbols && is_long_enough && frame.len() + Rider::BYTES <= mtu {
            *frame = self.offer.capsule.ride(frame, self.point, self.sent[0]);
            self.point = self.point.wrapping_add(1);
            counters.sent_proof_bytes += Rider::BYTES as u64;
        }
    }
}
