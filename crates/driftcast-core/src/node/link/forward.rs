//! Passes on the verified symbols of a payload that is not whole here, so that a line of devices is a pipeline.
//!
//! Such a sender cannot make up for a loss with a fresh symbol. It sends each of its own once, as it arrives, and again
//! when an asker's map shows that it was lost: selective repeat.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::leaves::LeafSet;
use super::proofs::{ProofPlanner, Run};
use super::source::finish_frame;
use crate::Uptime;
use crate::node::Counters;
use crate::node::partial::PartialPayload;
use crate::payload::PayloadId;
use crate::wire::{LeafMap, MAX_RUN};

/// More frames than this are taken to have left the air.
const MAX_IN_FLIGHT: usize = 4096;
/// A device that has not been chosen lines up no more leaves than this, which is enough for a short answer.
const VOLUNTEER_LEAVES: usize = 256;

#[derive(Default)]
pub struct Forwarder {
    /// Symbols asked for and not yet sent, by block.
    pub owed: BTreeMap<u32, u32>,
    /// The leaves that are here and that an asker lacks.
    lacked: LeafSet,
    /// The leaves that were here at the last look, and how many had arrived by then.
    known: LeafSet,
    arrived: Option<u64>,
    /// Whether `known` has every leaf of the blocks that are owed, up to `arrived`.
    is_searched: bool,
    in_flight: VecDeque<(Uptime, u32)>,
    /// Whether the asker has itself sent symbols, so that it may need fewer than it is owed.
    pub is_fed_by_asker: bool,
    pub proofs: ProofPlanner,
}

impl Forwarder {
    /// Takes an asker's map, which shows nothing that was sent after `as_of`. Every partial holder in a yard hears
    /// each request, forged ones too, so it lines up no more leaves than it owes.
    pub fn hear(&mut self, partial: &PartialPayload, map: &LeafMap, as_of: Uptime, is_chosen: bool) {
        if !is_chosen && self.lacked.len() >= VOLUNTEER_LEAVES && self.next(partial).is_some() {
            return;
        }
        if self.arrived.is_none() {
            self.known.extend(partial.kept(0..partial.geometry.leaves()));
            self.arrived = Some(partial.arrivals.count());
        }
        // The request may be for more blocks.
        self.is_searched = false;
        while self.in_flight.pop_front_if(|(at, _)| *at < as_of).is_some() {}
        let mut skipped = LeafSet::default();
        skipped.extend(map.useless().chain(self.in_flight.iter().map(|(_, leaf)| *leaf)));
        let lacked = self.owed.iter().flat_map(|(block, owed)| {
            let (leaves, mapped) = (partial.geometry.leaves_of(*block), map.range());
            let end = leaves.end.min(mapped.end);
            let kept = partial.kept(leaves.start.max(mapped.start).min(end)..end);
            kept.filter(|leaf| !skipped.contains(*leaf)).take(*owed as usize)
        });
        self.lacked.extend(lacked.take(if is_chosen { usize::MAX } else { VOLUNTEER_LEAVES }));
    }

    /// Queues the symbols that have come since the last look, once there are no others to send.
    pub fn refill(&mut self, partial: &PartialPayload) {
        let before = self.arrived.replace(partial.arrivals.count());
        if let Some(new) = before.filter(|_| self.is_searched).and_then(|count| partial.arrivals.since(count)) {
            let owed = new.filter(|leaf| self.owed.contains_key(&partial.geometry.block_of(*leaf)));
            self.lacked.extend(owed.filter(|leaf| self.known.insert(*leaf)));
        } else if before != self.arrived {
            let blocks = self.owed.keys().map(|block| partial.geometry.leaves_of(*block));
            self.lacked.extend(blocks.flat_map(|leaves| partial.kept(leaves)).filter(|leaf| self.known.insert(*leaf)));
            self.is_searched = true;
        }
        // A failed solve throws useless symbols out, and a large payload's leave memory.
        while let Some(leaf) = self.next(partial).filter(|leaf| partial.symbol(*leaf).is_none()) {
            self.lacked.remove(leaf);
        }
    }

    /// Notes leaves that the asker has sent.
    pub fn skip(&mut self, leaves: Range<u32>) {
        self.is_fed_by_asker = true;
        for leaf in leaves {
            self.known.insert(leaf);
            self.lacked.remove(leaf);
        }
    }

    /// The next leaf to send.
    pub fn next(&self, partial: &PartialPayload) -> Option<u32> {
        let mut blocks = self.owed.iter().filter(|(_, owed)| **owed > 0);
        blocks.find_map(|(block, _)| self.lacked.first_in(partial.geometry.leaves_of(*block)))
    }

    /// Appends one part, to make a frame of at most `mtu` bytes. Returns `None` if nothing fits.
    pub fn write(
        &mut self,
        now: Uptime,
        id: PayloadId,
        partial: &PartialPayload,
        mtu: usize,
        counters: &mut Counters,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let (geometry, first) = (partial.geometry, self.next(partial)?);
        let (block, is_lacked) =
            (geometry.block_of(first), |leaf: &u32| self.lacked.contains(*leaf) && partial.symbol(*leaf).is_some());
        let count = (first..geometry.leaves_of(block).end).take(MAX_RUN as usize).take_while(is_lacked).count() as u32;
        let run = Run { id, geometry, leaves: first..first + count, limit: count.min(self.owed[&block]) };
        let written = (count > 0).then(|| self.proofs.write(&run, &partial.tree, mtu - out.len(), out))?;
        let sent = finish_frame(written, counters, 0, out, |leaves, out| {
            leaves.filter_map(|leaf| partial.symbol(leaf)).for_each(|symbol| out.extend_from_slice(symbol));
        })?;
        for leaf in first..first + sent {
            self.lacked.remove(leaf);
            self.in_flight.push_back((now, leaf));
        }
        self.in_flight.drain(..self.in_flight.len().saturating_sub(MAX_IN_FLIGHT));
        self.owed.entry(block).and_modify(|owed| *owed -= sent.min(*owed));
        Some(())
    }
}
