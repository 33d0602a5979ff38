//! An endless run of the shards of one release's [capsule](crate::capsule).

use fastrand::Rng;

use crate::capsule::{self, Capsule, Name};
use crate::node::Counters;
use crate::node::capsules::Makings;
use crate::node::link::{LinkConfig, View};
use crate::statement::Release;

/// Under junk, a listener needs its shards in one chain. With one name in each, any loss breaks that, which costs little
/// up to this many. With two, only two losses in a row do.
const SHORT_CHAIN: usize = 2;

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
        let coded = |names| makings.coded(config.mtu, config.frame_overhead, names);
        let names = if coded(1)?.1 <= SHORT_CHAIN { 1 } else { 2 };
        let (tail_bytes, largest_step_bytes) = (release.tail.len() as u64, makings.largest_step_bytes() as u64);
        Some(Self { capsule: coded(names)?.0, names, tail_bytes, largest_step_bytes })
    }

    /// The most that a listener may lack of the end of the release's newest payload.
    pub fn reach_bytes(&self) -> u64 {
        self.capsule.payload().len() as u64 + self.tail_bytes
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
}
