//! A supply of fresh symbols from a whole payload, minted a little ahead of the link.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use fastrand::Rng;

use super::leaves::LeafSet;
use super::proofs::{ProofPlanner, Run, Written, burst_room};
use super::{Context, Effects, LinkConfig, LinkId, LinkKind, View};
use crate::Uptime;
use crate::node::Counters;
use crate::node::mints::Mints;
use crate::payload::{Geometry, PayloadSpec, SUBTREE_HEIGHT, SUBTREE_LEAVES, Subtree};

/// Minting keeps this far ahead of the link.
const AHEAD_US: u64 = 20_000;
/// A block may have this many turns early.
const EARLY_TURNS: u8 = 2;
const MAX_BATCHES: usize = 24;
/// The most subtrees that one stream waits for. More would only queue, and be out of date when their turn came.
const MAX_ORDERS: usize = 8;
const ORIGIN_DRAWS: usize = 6;
/// A gateway's wires share this many starts: the first for a new asker, and the others for one that comes back.
const COMMON_ORIGINS: usize = 3;
/// An origin is clear if the asker has no symbols in this many 64ths of a block from there, which is more than it needs.
const CLEAR_PARTS: u32 = 6;

enum Held {
    Own(Arc<Subtree>),
    Common(Weak<Subtree>),
}

impl Held {
    fn get(&self) -> Option<Arc<Subtree>> {
        match self {
            Self::Own(subtree) => Some(subtree.clone()),
            Self::Common(subtree) => subtree.upgrade(),
        }
    }

    fn is_dropped(&self) -> bool {
        matches!(self, Self::Common(subtree) if subtree.strong_count() == 0)
    }
}

struct Batch {
    leaves: Range<u32>,
    subtree: Option<Held>,
    /// Whether any of its symbols have been sent.
    is_begun: bool,
}

pub struct SymbolSource {
    pub spec: PayloadSpec,
    geometry: Geometry,
    link: LinkId,
    ahead_leaves: u32,
    /// Symbols asked for and not yet sent, by block.
    pub owed: BTreeMap<u32, u32>,
    /// The next leaf of each block, within the block. All start at one random place and go round from there, so
    /// no symbol is repeated before all have been sent.
    cursors: BTreeMap<u32, u32>,
    origin: u32,
    /// Whether other wires start there too, so that its subtrees are kept in the node's commons.
    is_common: bool,
    /// Whether its last batch had to be minted. A source that follows others through the commons need not plan ahead.
    is_first: bool,
    /// What the asker had when the stream began: see [`crate::wire::Request::touched`].
    touched: u64,
    /// The first leaf of each subtree that has had a batch.
    used: LeafSet,
    /// The same for those that were substitutes, until the cursor has skipped them.
    borrowed: LeafSet,
    next_block: u32,
    /// The block that an asker near its end lacks most of. It may have its next turns early, so a lie only changes the order.
    pub favoured: Option<u32>,
    /// How many of its next turns each block has had.
    early: BTreeMap<u32, u8>,
    /// A wire is served one block after another, so that its peer solves each while the next arrives.
    is_in_order: bool,
    batches: VecDeque<Batch>,
    pub proofs: ProofPlanner,
    /// Subtrees ordered since the owner last reset this.
    pub mints: u64,
}

fn ahead_leaves(config: &LinkConfig, geometry: &Geometry) -> u32 {
    (config.bytes_in(AHEAD_US).max(4 * config.mtu as u64) / geometry.symbol_size as u64).min(1 << 20) as u32
}

impl SymbolSource {
    /// `touched` is from the want that asks for it and then, to settle ties, from this device's own download. It only
    /// picks among a few random starts, so a false one cannot steer the source to symbols that others have.
    /// `commons_seed` draws the starts that a gateway's wires share, which are tried first.
    pub fn new(
        spec: &PayloadSpec,
        link: LinkId,
        config: &LinkConfig,
        touched: [u64; 2],
        commons_seed: Option<u64>,
        rng: &mut Rng,
    ) -> Self {
        let geometry = spec.geometry();
        let clear_run = |origin: &u32| {
            touched.map(|parts| {
                parts.rotate_right(origin >> (geometry.block_height - 6)).trailing_zeros().min(CLEAR_PARTS)
            })
        };
        let draw = |rng: &mut Rng| [(); ORIGIN_DRAWS].map(|()| rng.u32(..geometry.block_leaves())).into_iter();
        let is_in_order = config.kind == LinkKind::Wire;
        let common = commons_seed.filter(|_| is_in_order).and_then(|seed| {
            let mut rng = Rng::with_seed(seed ^ u64::from_le_bytes(spec.id.tag()));
            let mut origins = (0..COMMON_ORIGINS).filter_map(|_| draw(&mut rng).max_by_key(|it| clear_run(it)[1]));
            origins.find(|origin| clear_run(origin)[0] == CLEAR_PARTS)
        });
        let origin = common.or_else(|| draw(rng).max_by_key(clear_run)).unwrap_or(0);
        // A start inside a subtree costs each block one more mint. But short contacts must not all bring the first leaves
        // of one, which are too few.
        let is_aligned = is_in_order && geometry.blocks > 1 && touched[0] == 0;
        let origin = if is_aligned { origin - origin % SUBTREE_LEAVES } else { origin };
        Self {
            spec: *spec,
            geometry,
            link,
            ahead_leaves: ahead_leaves(config, &geometry),
            owed: BTreeMap::new(),
            cursors: BTreeMap::new(),
            origin,
            is_common: common.is_some(),
            is_first: false,
            touched: touched[0],
            used: LeafSet::default(),
            borrowed: LeafSet::default(),
            // Many holders that each get a thin share of a channel would otherwise all stay in the first block.
            next_block: rng.u32(..geometry.blocks),
            favoured: None,
            early: BTreeMap::new(),
            is_in_order,
            batches: VecDeque::new(),
            proofs: ProofPlanner::default(),
            mints: 0,
        }
    }

    /// Follows a link whose measured rate has changed.
    pub fn keep_ahead_of(&mut self, config: &LinkConfig) {
        self.ahead_leaves = ahead_leaves(config, &self.geometry);
    }

    fn owed(&self, block: u32) -> u32 {
        self.owed.get(&block).copied().unwrap_or(0)
    }

    fn wanted_of(&self, batch: &Batch) -> u32 {
        self.owed(self.geometry.block_of(batch.leaves.start)).min(batch.leaves.len() as u32)
    }

    fn ready(&self) -> Option<usize> {
        // In order, so that a run is not broken by a later batch whose minting finished first.
        self.batches
            .iter()
            .position(|batch| self.wanted_of(batch) > 0)
            .filter(|place| self.batches[*place].subtree.as_ref().is_some_and(|held| !held.is_dropped()))
    }

    pub fn is_ready(&self) -> bool {
        self.ready().is_some()
    }

    /// Whether a source that was ready has been left without its subtree by the commons.
    pub fn has_lost_subtree(&self) -> bool {
        self.is_common && !self.is_ready()
    }

    fn pay(&mut self, leaf: u32, symbols: u32) {
        self.owed.entry(self.geometry.block_of(leaf)).and_modify(|owed| *owed -= symbols.min(*owed));
    }

    /// A source that sends from the commons finds the subtree there at its next refill.
    pub fn minted(&mut self, subtree: &Arc<Subtree>) {
        let batches = self.batches.iter_mut().filter(|_| !self.is_common);
        for batch in batches.filter(|batch| batch.leaves.start >> SUBTREE_HEIGHT == subtree.index()) {
            batch.subtree.get_or_insert_with(|| Held::Own(subtree.clone()));
        }
    }

    /// Orders whatever subtrees are needed to stay ahead.
    pub fn refill(&mut self, now: Uptime, view: View<'_>, effects: &mut Effects<'_>) {
        let is_cramped = self.is_common && effects.mints.commons.is_short_of_room();
        if is_cramped {
            // Wires that take the blocks in the same order need fewer subtrees at a time.
            self.next_block = 0;
        }
        let is_thrifty = is_cramped || (self.is_common && !self.is_first);
        let planned_before = self.mints;
        self.plan_batches(view, if is_thrifty { 1 } else { self.ahead_leaves });
        let Some(holding) = view.holdings.get(&self.spec.id) else { return };
        for place in 0..self.batches.len() {
            if self.batches[place].subtree.as_ref().is_some_and(|held| !held.is_dropped()) {
                continue;
            }
            if self.is_common {
                let index = self.batches[place].leaves.start >> SUBTREE_HEIGHT;
                self.batches[place].subtree =
                    effects.mints.get_common(now, holding, index, self.link).map(Held::Common);
            } else {
                let leaves = self.substitute(effects.mints, self.batches[place].leaves.clone());
                let subtree = effects.mints.get(holding, leaves.start >> SUBTREE_HEIGHT, self.link);
                (self.batches[place].leaves, self.batches[place].subtree) = (leaves, subtree.map(Held::Own));
            }
        }
        if self.mints > planned_before {
            self.is_first = self.batches.back().is_some_and(|batch| batch.subtree.is_none());
        }
    }

    /// The leaves to send in place of `own`. Where many subtrees are in hand, one that this stream has not used will do,
    /// unless the asker is more likely to have its symbols.
    fn substitute(&mut self, mints: &Mints, own: Range<u32>) -> Range<u32> {
        let (index, block) = (own.start >> SUBTREE_HEIGHT, self.geometry.leaves_of(self.geometry.block_of(own.start)));
        let others = mints.substitutes(self.spec.id, index, block.start >> SUBTREE_HEIGHT..block.end >> SUBTREE_HEIGHT);
        let unused = others.filter(|other| !self.used.contains(other << SUBTREE_HEIGHT));
        let best = unused.min_by_key(|other| self.touched_parts(*other));
        let Some(other) = best.filter(|other| self.touched_parts(*other) <= self.touched_parts(index)) else {
            return own;
        };
        let first = other << SUBTREE_HEIGHT;
        self.used.insert(first);
        self.borrowed.insert(first);
        first + own.start % SUBTREE_LEAVES..first + SUBTREE_LEAVES
    }

    /// In how many of a subtree's parts the asker had symbols.
    fn touched_parts(&self, index: u32) -> usize {
        let part = |leaf: u32| (leaf % self.geometry.block_leaves()) >> (self.geometry.block_height - 6);
        let first = index << SUBTREE_HEIGHT;
        (part(first)..=part(first + SUBTREE_LEAVES - 1)).filter(|part| self.touched >> part & 1 == 1).count()
    }

    /// Lets go of a subtree, and returns whether it had it. What is still wanted of it is found at the next refill.
    pub fn evict(&mut self, index: u32) -> bool {
        let holds = |batch: &Batch| matches!(&batch.subtree, Some(Held::Own(subtree)) if subtree.index() == index);
        let mut had_it = false;
        while let Some(place) = self.batches.iter().position(holds) {
            had_it = true;
            self.batches[place].subtree = None;
            if self.wanted_of(&self.batches[place]) == 0 {
                self.batches.remove(place);
            }
        }
        had_it
    }

    fn plan_batches(&mut self, view: View<'_>, ahead_leaves: u32) {
        let mut tries = self.geometry.blocks as usize + MAX_BATCHES;
        while tries > 0 && self.batches.iter().map(|batch| self.wanted_of(batch)).sum::<u32>() < ahead_leaves {
            tries -= 1;
            let favoured = self.favoured.filter(|block| {
                self.is_short(*block) && self.early.get(block).is_none_or(|turns| *turns < EARLY_TURNS)
            });
            let Some(block) = favoured.or_else(|| self.short_block()) else { return };
            if !self.make_room() {
                return;
            }
            if favoured.is_some() {
                *self.early.entry(block).or_default() += 1;
            } else {
                self.next_block = (block + u32::from(!self.is_in_order)) % self.geometry.blocks;
                if let Some(turns @ 1..) = self.early.get_mut(&block) {
                    *turns -= 1;
                    continue;
                }
            }
            let Some(leaves) = self.next_leaves(view, block) else {
                self.owed.remove(&block);
                continue;
            };
            self.mints += 1;
            self.batches.push_back(Batch { leaves, subtree: None, is_begun: false });
        }
    }

    /// Returns whether another subtree may be ordered.
    ///
    /// An asker that gets nothing tries other blocks, and comes back. So a batch that is not wanted just now is kept, or
    /// a slow processor would never finish one in time. What is left of a block that was served in full is worth keeping
    /// only for the last few symbols of a transfer.
    fn make_room(&mut self) -> bool {
        if self.batches.iter().filter(|batch| batch.subtree.is_none()).count() >= MAX_ORDERS {
            return false;
        }
        let is_idle = |batch: &Batch| batch.subtree.is_some() && self.wanted_of(batch) == 0;
        let leftover = self.batches.iter().position(|batch| batch.is_begun && is_idle(batch));
        let dropped = match self.batches.len() {
            ..4 => None,
            MAX_BATCHES.. => leftover.or_else(|| self.batches.iter().position(is_idle)),
            _ => leftover,
        };
        dropped.inspect(|place| drop(self.batches.remove(*place)));
        self.batches.len() < MAX_BATCHES
    }

    /// Whether a block is owed more than has been ordered for it.
    fn is_short(&self, block: u32) -> bool {
        let batches = self.batches.iter().filter(|batch| self.geometry.block_of(batch.leaves.start) == block);
        self.owed(block) as usize > batches.map(|batch| batch.leaves.len()).sum()
    }

    /// The next block in turn that is short.
    fn short_block(&self) -> Option<u32> {
        let in_turn = self.owed.range(self.next_block..).chain(self.owed.range(..self.next_block));
        in_turn.map(|(block, _)| *block).find(|block| self.is_short(*block))
    }

    /// `None` while nothing of the block's tree is known.
    fn next_leaves(&mut self, view: View<'_>, block: u32) -> Option<Range<u32>> {
        let (holding, base) = (view.holdings.get(&self.spec.id)?, self.geometry.leaves_of(block).start);
        let cursor = self.cursors.entry(block).or_insert(self.origin);
        while self.borrowed.remove(base + *cursor) {
            *cursor = (*cursor + SUBTREE_LEAVES) % self.geometry.block_leaves();
        }
        let leaves = base + *cursor..base + (*cursor / SUBTREE_LEAVES + 1) * SUBTREE_LEAVES;
        holding.covering_span(leaves.start >> SUBTREE_HEIGHT)?;
        *cursor = (leaves.end - base) % self.geometry.block_leaves();
        self.used.insert(leaves.end - SUBTREE_LEAVES);
        Some(leaves)
    }

    fn run_of(&self, batch: &Batch) -> Run {
        let (leaves, limit) = (batch.leaves.clone(), self.wanted_of(batch));
        Run { id: self.spec.id, geometry: self.geometry, leaves, limit }
    }

    /// Appends one part, to make a frame of at most `mtu` bytes, and then any further frames of a burst. Returns whether
    /// the source can go on.
    pub fn write(&mut self, cx: &mut Context<'_>, mtu: usize, out: &mut Vec<u8>) -> bool {
        let room = if cx.cuts.is_some() { burst_room(&self.geometry, mtu) } else { mtu };
        if !self.write_part(cx.view, cx.effects.counters, 0..room, out) {
            return false;
        }
        while let Some(cuts) = cx.cuts.as_mut().filter(|cuts| cuts.starts.len() + 1 < cuts.most_frames) {
            if !self.is_ready() {
                self.refill(cx.now, cx.view, &mut cx.effects);
            }
            let start = out.len();
            if !self.write_part(cx.view, cx.effects.counters, start..start + room, out) {
                break;
            }
            cuts.starts.push(start);
        }
        self.refill(cx.now, cx.view, &mut cx.effects);
        true
    }

    /// `frame` is the part of `out` that the frame may fill.
    fn write_part(&mut self, view: View<'_>, counters: &mut Counters, frame: Range<usize>, out: &mut Vec<u8>) -> bool {
        let (Some(place), Some(holding)) = (self.ready(), view.holdings.get(&self.spec.id)) else { return false };
        let Some(subtree) = self.batches[place].subtree.as_ref().and_then(Held::get) else { return false };
        let (run, room) = (self.run_of(&self.batches[place]), frame.end - out.len());
        let written = self.proofs.write(&run, &(&*subtree, holding), room, out);
        let Some(sent) = finish_frame(written, counters, frame.start, out, |leaves, out| {
            out.extend_from_slice(subtree.symbols(leaves));
        }) else {
            return false;
        };
        self.batches[place].leaves.start += sent;
        self.batches[place].is_begun = true;
        if self.batches[place].leaves.is_empty() {
            self.batches.remove(place);
        }
        self.pay(run.leaves.start, sent);
        true
    }
}

/// Appends the symbols that a proof planner has left room for, and counts the frame. Returns how many there were, or
/// `None`, with the frame that began at `start` removed, if nothing could be sent.
pub fn finish_frame(
    written: Written,
    counters: &mut Counters,
    start: usize,
    out: &mut Vec<u8>,
    append: impl FnOnce(Range<u32>, &mut Vec<u8>),
) -> Option<u32> {
    let leaves = match written {
        Written::Symbols(leaves) => leaves,
        Written::Anchor => 0..0,
        Written::TooLarge => {
            counters.refused.too_large_for_link += 1;
            out.truncate(start);
            return None;
        }
    };
    let (proof_end, count) = (out.len(), leaves.len() as u32);
    append(leaves, out);
    counters.sent_proof_bytes += (proof_end - start) as u64;
    counters.sent_symbol_bytes += (out.len() - proof_end) as u64;
    Some(count)
}
