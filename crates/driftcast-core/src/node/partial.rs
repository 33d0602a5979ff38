//! A payload that is not yet whole: its verified symbols, and what each block still needs.

mod arrivals;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Bytes, BytesMut};

use self::arrivals::Arrivals;
use super::job::{Seal, Solve, Solved, Stretch};
use super::journal::Journal;
use super::prefix::Prefix;
use crate::Uptime;
use crate::capsule::Solver;
use crate::memo;
use crate::parcel::Candidate;
use crate::payload::rank::RankTracker;
use crate::payload::{Branch, Geometry, PayloadSpec, ProofError, Tree};

/// Symbols kept beyond a block's need while its first solve runs.
const SPARE_SYMBOLS: u32 = 16;
const SPARE_NODES: usize = 50_000;
/// What a symbol in memory costs beyond its bytes: its place in its block, and its share of the tree.
const SYMBOL_OVERHEAD_BYTES: u64 = 128;
/// A payload of this size is not worth spilling, and its symbols may still count towards a later one.
const RESIDENT_BYTES: u64 = 256 * 1024;

pub struct PartialPayload {
    pub spec: PayloadSpec,
    pub geometry: Geometry,
    pub tree: Tree,
    nodes_after_pruning: usize,
    blocks: Vec<Block>,
    /// The start of the payload, as far as the device has it already in other payloads.
    pub prefix: Prefix,
    /// A capsule that claims to have the payload's last bytes, until they can be checked.
    pub claimed: Option<Box<Solver>>,
    /// Such bytes that have passed. They count as a release's tail does.
    pub tail: Vec<u8>,
    /// Set once a prefix has given the wrong bytes.
    distrusts_prefix: bool,
    pub journal: Journal,
    pub last_useful_at: Uptime,
    pub arrivals: Arrivals,
    /// See [`crate::wire::Request::touched`].
    pub touched: u64,
    pub stage: Stage,
    /// The whole payload, from a parcel or from recompressing.
    pub candidate: Option<Candidate>,
    /// How much more it holds than when [`super::spill::review`] last looked.
    pub grown_bytes: u64,
    /// Whether symbols are refused until the disk or the jobs have caught up.
    pub is_full: bool,
    pub tried_recompressing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Collecting,
    /// A job that may make it whole is running.
    Finishing,
    /// The store refused it, and it is offered again at this time.
    Refused(Uptime),
    /// Verified symbols gave bytes that are not the payload, so its signer got it wrong.
    Broken,
}

#[derive(Default)]
struct Block {
    /// One bit for each leaf that has been kept or found useless.
    seen: Vec<u64>,
    /// Where in `symbols` each kept leaf's symbol is.
    slots: BTreeMap<u32, u16>,
    symbols: Vec<Bytes>,
    /// Where the next symbols go that are not shared. An allocation for each would slow a fast transfer.
    vacant: BytesMut,
    /// How many more symbols have been kept, and are now only in the journal.
    spilled: u32,
    known_symbols: u32,
    /// How many symbols a failed solve of the linear codec has shown to be needed in all.
    least_symbols: u32,
    /// Present once a solve has failed. From then on only symbols that raise the rank are kept.
    tracker: Option<Box<RankTracker>>,
    /// The solve that is running.
    ticket: Option<u64>,
    /// Whether a solve failed with exactly the symbols that are here now.
    is_stuck: bool,
    is_solved: bool,
    /// The result, unless it has been spilled and must be solved for again.
    solved: Option<Bytes>,
}

/// What a branch brought.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InsertResult {
    Symbols(u32),
    Nodes,
    Unwanted,
    Duplicate,
    Dependent,
    Refused(ProofError),
}

impl Block {
    fn has_seen(&self, offset: u32) -> bool {
        self.seen.get(offset as usize / 64).is_some_and(|word| word >> (offset % 64) & 1 == 1)
    }

    fn mark_seen(&mut self, offset: u32, geometry: &Geometry) {
        self.seen.resize(geometry.block_leaves() as usize / 64, 0);
        self.seen[offset as usize / 64] |= 1 << (offset % 64);
    }

    fn is_done(&self, geometry: &Geometry) -> bool {
        self.is_solved || self.known_symbols == geometry.block_symbols
    }

    fn need(&self, geometry: &Geometry) -> u32 {
        match &self.tracker {
            _ if self.is_done(geometry) => 0,
            Some(tracker) => tracker.lacking().max(self.is_stuck.into()),
            None => self.full_count(geometry).saturating_sub(self.count() as u32),
        }
    }

    fn full_count(&self, geometry: &Geometry) -> u32 {
        (geometry.block_symbols - self.known_symbols).max(self.least_symbols)
    }

    fn count(&self) -> usize {
        self.slots.len() + self.spilled as usize
    }

    fn held_bytes(&self, geometry: &Geometry) -> u64 {
        let symbol_bytes = self.slots.len() as u64 * (geometry.symbol_size as u64 + SYMBOL_OVERHEAD_BYTES);
        symbol_bytes + self.solved.as_ref().map_or(0, |solved| solved.len() as u64)
    }

    /// Copies the symbols that stay, since they share buffers with the others.
    fn retain(&mut self, geometry: &Geometry, mut stays: impl FnMut(u32) -> bool) {
        let (slots, symbols) = (std::mem::take(&mut self.slots), std::mem::take(&mut self.symbols));
        self.vacant = BytesMut::new();
        for (leaf, slot) in slots.into_iter().filter(|(leaf, _)| stays(*leaf)) {
            self.keep(leaf, &symbols[usize::from(slot)], geometry);
        }
    }

    fn symbol(&self, slot: u16) -> &Bytes {
        &self.symbols[usize::from(slot)]
    }

    fn keep(&mut self, leaf: u32, symbol: &[u8], geometry: &Geometry) {
        if self.symbols.len() == self.symbols.capacity() {
            // Doubling would overshoot the block by up to its whole size.
            let rest = (self.need(geometry) + SPARE_SYMBOLS) as usize;
            self.symbols.reserve_exact(self.symbols.len().max(16).min(rest));
        }
        self.slots.insert(leaf, self.symbols.len() as u16);
        let kept = memo::share_symbol(symbol).unwrap_or_else(|| self.copy(symbol));
        self.symbols.push(kept);
        self.is_stuck = false;
    }

    fn copy(&mut self, symbol: &[u8]) -> Bytes {
        if self.vacant.capacity() < symbol.len() {
            self.vacant = BytesMut::with_capacity((self.symbols.capacity() - self.symbols.len()) * symbol.len());
        }
        self.vacant.extend_from_slice(symbol);
        self.vacant.split().freeze()
    }
}

impl PartialPayload {
    pub fn new(spec: &PayloadSpec) -> Self {
        let geometry = spec.geometry();
        let block = |block| Block { known_symbols: geometry.known_symbols(block, 0), ..Block::default() };
        Self {
            spec: *spec,
            geometry,
            tree: Tree::new(spec),
            nodes_after_pruning: 0,
            blocks: (0..geometry.blocks).map(block).collect(),
            prefix: Prefix::default(),
            claimed: None,
            tail: Vec::new(),
            distrusts_prefix: false,
            journal: Journal::default(),
            last_useful_at: Uptime::default(),
            arrivals: Arrivals::default(),
            touched: 0,
            stage: Stage::Collecting,
            candidate: None,
            grown_bytes: 0,
            is_full: false,
            tried_recompressing: false,
        }
    }

    /// Checks a branch, cheapest test first, and keeps what is new. `from_journal` allows for the useless symbols
    /// that a journal may have from before a rank tracker was there.
    pub fn take_in(&mut self, branch: &Branch<'_>, from_journal: bool) -> InsertResult {
        let (geometry, leaves) = (self.geometry, branch.span.first..branch.span.first + branch.span.count);
        if !branch.has_symbols {
            return self.tree.verify(branch).map_or_else(InsertResult::Refused, |()| InsertResult::Nodes);
        }
        let number = geometry.block_of(leaves.start);
        if !self.tree.fits(branch) || geometry.block_of(leaves.end - 1) != number {
            return InsertResult::Refused(ProofError::Malformed);
        }
        let block = &mut self.blocks[number as usize];
        let spare = SPARE_SYMBOLS + if from_journal { geometry.block_symbols } else { 0 };
        let room = (block.full_count(&geometry) + spare) as usize;
        if self.is_full || block.is_done(&geometry) || (block.tracker.is_none() && block.count() >= room) {
            return InsertResult::Unwanted;
        }
        let offset = |leaf: u32| leaf % geometry.block_leaves();
        if leaves.clone().all(|leaf| block.has_seen(offset(leaf))) {
            return InsertResult::Duplicate;
        }
        if block
            .tracker
            .as_ref()
            .is_some_and(|tracker| !leaves.clone().any(|leaf| tracker.is_useful(geometry.esi(leaf))))
        {
            // Whether a symbol is useful depends on its number alone, so this needs no proof.
            leaves.for_each(|leaf| block.mark_seen(offset(leaf), &geometry));
            return InsertResult::Dependent;
        }
        if let Err(error) = self.tree.verify(branch) {
            return InsertResult::Refused(error);
        }
        let before = block.slots.len();
        for (leaf, symbol) in leaves.zip(branch.content.chunks_exact(geometry.symbol_size)) {
            if block.has_seen(offset(leaf)) || (block.tracker.is_none() && block.count() >= room) {
                continue;
            }
            block.mark_seen(offset(leaf), &geometry);
            if block.tracker.as_mut().is_none_or(|tracker| tracker.keep(geometry.esi(leaf))) {
                block.keep(leaf, symbol, &geometry);
                self.journal.note(leaf);
                self.arrivals.note(leaf);
                self.grown_bytes += symbol.len() as u64 + SYMBOL_OVERHEAD_BYTES;
                self.touched |= 1 << (offset(leaf) >> (geometry.block_height - 6));
            }
        }
        InsertResult::Symbols((block.slots.len() - before) as u32)
    }

    /// Genuine anchors could otherwise make the tree grow to all of its nodes. Returns how many were dropped.
    pub fn prune_tree(&mut self) -> u64 {
        let before = self.tree.trusted_nodes();
        if before <= 2 * self.nodes_after_pruning + SPARE_NODES {
            return 0;
        }
        self.keep_paths_only();
        (before - self.nodes_after_pruning) as u64
    }

    /// How many more symbols a block needs before it is worth solving.
    pub fn need(&self, block: u32) -> u32 {
        self.blocks[block as usize].need(&self.geometry)
    }

    pub fn needed_bytes(&self) -> u64 {
        let symbols: u64 = self.blocks.iter().map(|block| u64::from(block.need(&self.geometry))).sum();
        (symbols * self.geometry.symbol_size as u64).min(self.spec.len)
    }

    /// Whether only the node's own jobs are needed to make it whole.
    pub fn awaits_store(&self) -> bool {
        match self.stage {
            Stage::Collecting => self.needed_bytes() == 0,
            Stage::Finishing | Stage::Refused(_) => true,
            Stage::Broken => false,
        }
    }

    pub fn set_prefix(&mut self, prefix: Prefix) {
        self.prefix = if self.distrusts_prefix { Prefix::default() } else { prefix };
        for (number, block) in (0..).zip(&mut self.blocks) {
            let known_symbols = self.prefix.known_symbols(&self.spec, number);
            if std::mem::replace(&mut block.known_symbols, known_symbols) != known_symbols {
                (block.tracker, block.ticket, block.is_stuck, block.least_symbols) = (None, None, false, 0);
                // A result that was spilled may have rested on bytes that are no longer known.
                block.is_solved = block.solved.is_some();
                if block.spilled == 0 {
                    block.seen.clear();
                }
                for leaf in block.slots.keys().copied().collect::<Vec<_>>() {
                    block.mark_seen(leaf % self.geometry.block_leaves(), &self.geometry);
                }
            }
        }
    }

    /// The blocks did not join into the payload. The symbols are verified, so the prefix is to blame if any is.
    pub fn start_again_without_prefix(&mut self) {
        self.stage = if self.distrusts_prefix { Stage::Broken } else { Stage::Collecting };
        (self.distrusts_prefix, self.tail) = (true, Vec::new());
        self.set_prefix(Prefix::default());
        self.blocks.iter_mut().for_each(|block| (block.is_solved, block.solved) = (false, None));
    }

    /// A job for `block`, if it is ready for one.
    pub fn start_solve(&mut self, number: u32, ticket: u64) -> Option<Solve> {
        let block = &mut self.blocks[number as usize];
        if block.ticket.is_some() || block.is_done(&self.geometry) || block.need(&self.geometry) > 0 {
            return None;
        }
        block.ticket = Some(ticket);
        Some(self.solve(number, ticket))
    }

    fn solve(&self, number: u32, ticket: u64) -> Solve {
        let block = &self.blocks[number as usize];
        Solve {
            spec: self.spec,
            block: number,
            ticket,
            prefix: self.prefix.clone(),
            symbols: block.slots.iter().map(|(leaf, slot)| (*leaf, block.symbol(*slot).clone())).collect(),
            spilled: if block.spilled > 0 { self.journal.stretches_of(number).to_vec() } else { Vec::new() },
            rows: block.tracker.as_ref().map(|tracker| tracker.rows().clone()),
        }
    }

    pub fn end_solve(&mut self, number: u32, ticket: u64, result: Solved) {
        let Some(block) = self.blocks.get_mut(number as usize).filter(|block| block.ticket == Some(ticket)) else {
            return;
        };
        block.ticket = None;
        match result {
            Solved::Bytes(bytes) => (block.is_solved, block.solved, block.tracker) = (true, Some(bytes), None),
            Solved::Takes(symbols) => block.least_symbols = symbols,
            Solved::PrefixUnreadable | Solved::JournalUnreadable(_) => {}
            Solved::JournalDamaged => self.forget_block(number),
            Solved::Short { mut tracker, useful } => {
                let geometry = self.geometry;
                block.spilled = useful.iter().filter(|leaf| !block.slots.contains_key(leaf)).count() as u32;
                // Those that came while the job ran have not been through this rank tracker.
                block.retain(&geometry, |leaf| useful.binary_search(&leaf).is_ok() || tracker.keep(geometry.esi(leaf)));
                (block.is_stuck, block.tracker) = (block.count() == useful.len(), Some(tracker));
            }
        }
    }

    /// Starts a block again, because its journal is damaged.
    pub fn forget_block(&mut self, number: u32) {
        let block = &mut self.blocks[number as usize];
        *block = Block { known_symbols: block.known_symbols, ..Block::default() };
        self.journal.forget_block(number);
    }

    /// Takes whichever of `offered` is this payload.
    pub fn offer(&mut self, offered: &[Candidate]) {
        let is_it = |offer: &&Candidate| offer.bytes.len() == self.spec.len && self.spec.matches(&offer.sha256);
        self.candidate = offered.iter().find(is_it).cloned().or(self.candidate.take());
    }

    /// The job that stores the whole payload, once nothing is missing.
    pub fn start_seal(&self) -> Option<Box<Seal>> {
        if let Some(candidate) = &self.candidate {
            return Some(Seal::adopting(self.spec, candidate));
        }
        let stretch = |(number, block): (u32, &Block)| match &block.solved {
            Some(bytes) => Stretch::Solved(bytes.clone()),
            None if block.is_solved => Stretch::Unsolved(self.solve(number, 0).into()),
            None => Stretch::Known(number),
        };
        self.blocks.iter().all(|block| block.is_done(&self.geometry)).then(|| {
            let mut seal =
                Seal::of_blocks(self.spec, self.prefix.clone(), (0..).zip(&self.blocks).map(stretch).collect());
            seal.outlasts_journal = !self.journal.is_empty();
            seal
        })
    }

    /// A block's bytes, if it has been solved and they are in memory.
    pub fn solved(&self, block: u32) -> Option<&Bytes> {
        self.blocks.get(block as usize)?.solved.as_ref()
    }

    pub fn held_bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.held_bytes(&self.geometry)).sum()
    }

    /// Whether a job that is waiting or running holds some of its memory.
    pub fn awaits_job(&self) -> bool {
        let is_sealing = self.stage == Stage::Finishing;
        self.blocks.iter().any(|block| block.ticket.is_some() || is_sealing && block.solved.is_some())
    }

    pub fn has_spilled(&self) -> bool {
        self.blocks.iter().any(|block| block.spilled > 0)
    }

    /// Drops from memory what the journal can give back, solved blocks first, until at most `target_bytes` are held.
    pub fn spill_to(&mut self, target_bytes: u64) {
        if self.spec.len <= RESIDENT_BYTES {
            return;
        }
        // The job that is storing the payload has the solved blocks, so symbols need not wait for the journal.
        let is_sealing = self.stage == Stage::Finishing && self.blocks.iter().all(|block| block.is_solved);
        let unsaved = if is_sealing { Default::default() } else { self.journal.unsaved() };
        let (geometry, mut held_bytes) = (self.geometry, self.held_bytes());
        let mut blocks: Vec<_> = self.blocks.iter_mut().filter(|block| block.ticket.is_none()).collect();
        blocks.sort_by_key(|block| !block.is_solved);
        let mut has_dropped = false;
        for block in blocks {
            if held_bytes <= target_bytes {
                break;
            }
            let (before_bytes, count, is_stuck) = (block.held_bytes(&geometry), block.slots.len(), block.is_stuck);
            if block.slots.keys().any(|leaf| !unsaved.contains(leaf)) {
                block.retain(&geometry, |leaf| unsaved.contains(&leaf));
                has_dropped = true;
            }
            // The result is worth more than the symbols while they must stay.
            block.solved.take_if(|_| block.slots.is_empty() && !is_sealing);
            (block.spilled, block.is_stuck) = (block.spilled + (count - block.slots.len()) as u32, is_stuck);
            held_bytes -= before_bytes - block.held_bytes(&geometry);
        }
        if has_dropped {
            self.keep_paths_only();
        }
    }

    fn keep_paths_only(&mut self) {
        self.tree.keep_paths_only(self.blocks.iter().flat_map(|block| block.slots.keys().copied()));
        self.nodes_after_pruning = self.tree.trusted_nodes();
    }

    pub fn symbol(&self, leaf: u32) -> Option<&[u8]> {
        let block = self.blocks.get(self.geometry.block_of(leaf) as usize)?;
        Some(block.symbol(*block.slots.get(&leaf)?))
    }

    /// The leaves in `range` whose symbols are in memory, in order.
    pub fn kept(&self, range: Range<u32>) -> impl Iterator<Item = u32> {
        let blocks = self.geometry.block_of(range.start)..range.end.div_ceil(self.geometry.block_leaves());
        let blocks = self.blocks.iter().take(blocks.end as usize).skip(blocks.start as usize);
        blocks.flat_map(move |block| block.slots.range(range.clone()).map(|(leaf, _)| *leaf))
    }

    /// The first leaf from `leaf` on, and before `end`, for which being of no use is not `useless`.
    pub fn end_of_stretch(&self, mut leaf: u32, end: u32, useless: bool) -> u32 {
        while leaf < end {
            let block = &self.blocks[self.geometry.block_of(leaf) as usize];
            let word = block.seen.get((leaf % self.geometry.block_leaves()) as usize / 64).copied().unwrap_or(0);
            let word = if block.need(&self.geometry) == 0 { u64::MAX } else { word };
            let others = if useless { !word } else { word } >> (leaf % 64);
            if others != 0 {
                return end.min(leaf + others.trailing_zeros());
            }
            leaf = (leaf | 63) + 1;
        }
        end
    }
}
