//! An endless run of one payload's symbols. It repeats no leaf before it has sent them all.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;

use super::cycle::{Part, Rhythm};
use crate::node::holding::Holding;
use crate::node::link::{Effects, LinkConfig, LinkId};
use crate::payload::{Geometry, PayloadSpec, SUBTREE_HEIGHT, SUBTREE_LEAVES, Subtree};
use crate::wire;

/// Minting keeps this far ahead of the link, and at least a few cycles.
const AHEAD_US: u64 = 20_000;
const AHEAD_LEAVES: u64 = 32;
const MAX_VISITS: usize = 24;
/// The block changes this often, since a listener may stay for only a few frames.
const VISIT_LEAVES: u32 = 64;

/// Neighbouring leaves of one subtree.
struct Visit {
    leaves: Range<u32>,
    next: u32,
    subtree: Option<Arc<Subtree>>,
}

pub struct Rotation {
    pub spec: PayloadSpec,
    geometry: Geometry,
    link: LinkId,
    ahead_leaves: u64,
    visits: VecDeque<Visit>,
    /// Counts the visits planned, from a random start. They take the blocks in turn.
    planned: u64,
    /// Where in its visit the first cycle starts, so that blind senders seldom repeat each other.
    origin: Option<u32>,
}

impl Rotation {
    pub fn new(spec: &PayloadSpec, link: LinkId, config: &LinkConfig, rng: &mut Rng) -> Self {
        let ahead_leaves = AHEAD_LEAVES.max(config.bytes_in(AHEAD_US) / u64::from(spec.symbol_size));
        let (geometry, planned) = (spec.geometry(), rng.u32(..).into());
        Self { spec: *spec, geometry, link, ahead_leaves, visits: VecDeque::new(), planned, origin: Some(rng.u32(..)) }
    }

    pub fn is_ready(&self) -> bool {
        self.visits.front().is_some_and(|visit| visit.subtree.is_some())
    }

    pub fn minted(&mut self, subtree: &Arc<Subtree>) {
        for visit in self.visits.iter_mut().filter(|visit| visit.leaves.start >> SUBTREE_HEIGHT == subtree.index()) {
            visit.subtree = Some(subtree.clone());
        }
    }

    /// Orders whatever subtrees are needed to stay ahead.
    pub fn refill(&mut self, holding: &Holding, effects: &mut Effects<'_>) {
        let Geometry { blocks, .. } = self.geometry;
        let len = if blocks > 1 { VISIT_LEAVES } else { SUBTREE_LEAVES };
        let left =
            |visits: &VecDeque<Visit>| visits.iter().map(|visit| u64::from(visit.leaves.end - visit.next)).sum::<u64>();
        while left(&self.visits) < self.ahead_leaves && self.visits.len() < MAX_VISITS {
            let (round, block) = (self.planned / u64::from(blocks), (self.planned % u64::from(blocks)) as u32);
            let first = self.geometry.leaves_of(block).start
                + (round % u64::from(self.geometry.block_leaves() / len)) as u32 * len;
            self.visits.push_back(Visit { leaves: first..first + len, next: first, subtree: None });
            self.planned += 1;
        }
        for visit in self.visits.iter_mut().filter(|visit| visit.subtree.is_none()) {
            visit.subtree = effects.mints.get(holding, visit.leaves.start >> SUBTREE_HEIGHT, self.link);
        }
    }

    /// Adds the next cycle to `frames`, which has the statement if the cycle starts with it.
    pub fn write(
        &mut self,
        rhythm: &Rhythm,
        holding: &Holding,
        effects: &mut Effects<'_>,
        frames: &mut VecDeque<Vec<u8>>,
    ) {
        let Some(visit) = self.visits.front_mut() else { return };
        let Some(subtree) = visit.subtree.as_deref() else { return };
        if let Some(origin) = self.origin.take() {
            visit.next += rhythm.align(origin % visit.leaves.len() as u32);
            visit.leaves.start = visit.next;
        }
        let (mut is_open, mut has_statement) = (!frames.is_empty(), !frames.is_empty());
        let parts = rhythm.cycle(visit.next, &visit.leaves);
        // An anchor that straddles a high node may not fit, and then the rest of this visit is passed over.
        visit.next = if parts.is_some() { visit.next } else { visit.leaves.end };
        for part in parts.into_iter().flatten() {
            let (mut bytes, tree) = (Vec::new(), (subtree, holding));
            let (is_proved, symbols) = match part {
                Part::Anchor(span) => (wire::write_nodes(&mut bytes, self.spec.id, &span, &tree), &[][..]),
                Part::Symbols(span) => {
                    visit.next += span.count;
                    (wire::write_symbols(&mut bytes, self.spec.id, &span, &tree), subtree.symbols(span.at(0)))
                }
            };
            if is_proved.is_none() {
                continue;
            }
            effects.counters.sent_proof_bytes += bytes.len() as u64;
            effects.counters.sent_symbol_bytes += symbols.len() as u64;
            bytes.extend_from_slice(symbols);
            let joins =
                |last: &[u8]| rhythm.joins(part, last.len(), has_statement) && wire::can_join(last, &bytes, rhythm.mtu);
            match frames.back_mut().filter(|last| is_open && joins(last)) {
                Some(last) => last.extend(bytes),
                None => {
                    frames.push_back(bytes);
                    has_statement = false;
                }
            }
            is_open = matches!(part, Part::Anchor(_));
        }
        if visit.next == visit.leaves.end {
            self.visits.pop_front();
        }
        self.refill(holding, effects);
    }
}
