//! A payload that is not yet whole: its verified symbols, and what each block still needs.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Bytes, BytesMut};

use super::job::{Prefix, Solve, Solved};
use super::journal::Journal;
use crate::Uptime;
use crate::memo;
use crate::parcel::ParcelPayload;
use crate::payload::rank::Sieve;
use crate::payload::{Branch, Geometry, PayloadSpec, ProofError, Tree};

/// Symbols kept beyond a block's need while its first solve runs.
const SPARE_SYMBOLS: u32 = 16;
const SPARE_NODES: usize = 50_000;

pub struct Gather {
    spec: PayloadSpec,
    pub geometry: Geometry,
    pub tree: Tree,
    nodes_after_pruning: usize,
    blocks: Vec<Block>,
    /// The start of the payload, as far as the device has it already in other payloads.
    prefix: Prefix,
    /// Set once a prefix has given the wrong bytes.
    distrusts_prefix: bool,
    pub journal: Journal,
    pub last_useful_at: Uptime,
    /// See [`crate::wire::Want::touched`].
    pub touched: u64,
    pub stage: Stage,
    /// Bytes that may be the whole payload, from a parcel or from recompressing.
    pub candidates: Vec<ParcelPayload>,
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
    known_symbols: u32,
    /// Present once a solve has failed. From then on only symbols that raise the rank are kept.
    sieve: Option<Box<Sieve>>,
    /// The solve that is running.
    ticket: Option<u64>,
    /// Whether a solve failed with exactly the symbols that are here now.
    is_stuck: bool,
    solved: Option<Bytes>,
}

/// What a branch brought.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intake {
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
        self.solved.is_some() || self.known_symbols == geometry.block_symbols
    }

    fn need(&self, geometry: &Geometry) -> u32 {
        match &self.sieve {
            _ if self.is_done(geometry) => 0,
            Some(sieve) => sieve.lacking().max(self.is_stuck.into()),
            None => (geometry.block_symbols - self.known_symbols).saturating_sub(self.slots.len() as u32),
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

impl Gather {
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
            distrusts_prefix: false,
            journal: Journal::default(),
            last_useful_at: Uptime::default(),
            touched: 0,
            stage: Stage::Collecting,
            candidates: Vec::new(),
            tried_recompressing: false,
        }
    }

    /// Checks a branch, cheapest test first, and keeps what is new. `from_journal` allows for the useless symbols
    /// that a journal may have from before a sieve was there.
    pub fn take_in(&mut self, branch: &Branch<'_>, from_journal: bool) -> Intake {
        let (geometry, leaves) = (self.geometry, branch.span.first..branch.span.first + branch.span.count);
        if !branch.has_symbols {
            return self.tree.verify(branch).map_or_else(Intake::Refused, |()| Intake::Nodes);
        }
        let number = geometry.block_of(leaves.start);
        if !self.tree.fits(branch) || geometry.block_of(leaves.end - 1) != number {
            return Intake::Refused(ProofError::Malformed);
        }
        let block = &mut self.blocks[number as usize];
        let spare = SPARE_SYMBOLS + if from_journal { geometry.block_symbols } else { 0 };
        let room = (geometry.block_symbols - block.known_symbols + spare) as usize;
        if block.is_done(&geometry) || (block.sieve.is_none() && block.slots.len() >= room) {
            return Intake::Unwanted;
        }
        let offset = |leaf: u32| leaf % geometry.block_leaves();
        if leaves.clone().all(|leaf| block.has_seen(offset(leaf))) {
            return Intake::Duplicate;
        }
        if block.sieve.as_ref().is_some_and(|sieve| !leaves.clone().any(|leaf| sieve.is_useful(geometry.esi(leaf)))) {
            // Whether a symbol is useful depends on its number alone, so this needs no proof.
            leaves.for_each(|leaf| block.mark_seen(offset(leaf), &geometry));
            return Intake::Dependent;
        }
        if let Err(error) = self.tree.verify(branch) {
            return Intake::Refused(error);
        }
        let before = block.slots.len();
        for (leaf, symbol) in leaves.zip(branch.content.chunks_exact(geometry.symbol_size)) {
            if block.has_seen(offset(leaf)) || (block.sieve.is_none() && block.slots.len() >= room) {
                continue;
            }
            block.mark_seen(offset(leaf), &geometry);
            if block.sieve.as_mut().is_none_or(|sieve| sieve.keep(geometry.esi(leaf))) {
                block.keep(leaf, symbol, &geometry);
                self.journal.note(leaf);
                self.touched |= 1 << (offset(leaf) >> (geometry.block_height - 6));
            }
        }
        Intake::Symbols((block.slots.len() - before) as u32)
    }

    /// Genuine anchors could otherwise make the tree grow to all of its nodes. Returns how many were dropped.
    pub fn prune_tree(&mut self) -> u64 {
        let before = self.tree.trusted_nodes();
        if before <= 2 * self.nodes_after_pruning + SPARE_NODES {
            return 0;
        }
        self.tree.keep_paths_only(self.blocks.iter().flat_map(|block| block.slots.keys().copied()));
        self.nodes_after_pruning = self.tree.trusted_nodes();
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

    pub fn prefix(&self) -> &Prefix {
        &self.prefix
    }

    pub fn set_prefix(&mut self, prefix: Prefix) {
        self.prefix = if self.distrusts_prefix { Prefix::default() } else { prefix };
        for (number, block) in (0..).zip(&mut self.blocks) {
            let known_symbols = self.geometry.known_symbols(number, self.prefix.len());
            if std::mem::replace(&mut block.known_symbols, known_symbols) != known_symbols {
                (block.sieve, block.ticket, block.is_stuck) = (None, None, false);
                block.seen.clear();
                for leaf in block.slots.keys().copied().collect::<Vec<_>>() {
                    block.mark_seen(leaf % self.geometry.block_leaves(), &self.geometry);
                }
            }
        }
    }

    /// The blocks did not join into the payload. The symbols are verified, so the prefix is to blame if any is.
    pub fn start_again_without_prefix(&mut self) {
        self.stage = if self.distrusts_prefix { Stage::Broken } else { Stage::Collecting };
        self.distrusts_prefix = true;
        self.set_prefix(Prefix::default());
        self.blocks.iter_mut().for_each(|block| block.solved = None);
    }

    /// A job for `block`, if it is ready for one.
    pub fn start_solve(&mut self, number: u32, ticket: u64) -> Option<Solve> {
        let block = &mut self.blocks[number as usize];
        if block.ticket.is_some() || block.is_done(&self.geometry) || block.need(&self.geometry) > 0 {
            return None;
        }
        block.ticket = Some(ticket);
        Some(Solve {
            spec: self.spec,
            block: number,
            ticket,
            prefix: self.prefix.clone(),
            leaves: block.slots.keys().copied().collect(),
            symbols: block.slots.values().map(|slot| &block.symbol(*slot)[..]).collect::<Vec<_>>().concat(),
            rows: block.sieve.as_ref().map(|sieve| sieve.rows().clone()),
        })
    }

    pub fn end_solve(&mut self, number: u32, ticket: u64, result: Solved) {
        let Some(block) = self.blocks.get_mut(number as usize).filter(|block| block.ticket == Some(ticket)) else {
            return;
        };
        block.ticket = None;
        match result {
            Solved::Bytes(bytes) => (block.solved, block.sieve) = (Some(bytes), None),
            Solved::PrefixUnreadable => self.start_again_without_prefix(),
            Solved::Short { mut sieve, useful } => {
                let old = Block {
                    slots: std::mem::take(&mut block.slots),
                    symbols: std::mem::take(&mut block.symbols),
                    vacant: std::mem::take(&mut block.vacant),
                    ..Block::default()
                };
                for (leaf, slot) in &old.slots {
                    // Those that came while the job ran have not been through this sieve.
                    if useful.binary_search(leaf).is_ok() || sieve.keep(self.geometry.esi(*leaf)) {
                        block.keep(*leaf, old.symbol(*slot), &self.geometry);
                    }
                }
                (block.is_stuck, block.sieve) = (block.slots.len() == useful.len(), Some(sieve));
            }
        }
    }

    /// Every block's bytes, once none is missing. `None` stands for a block that the prefix covers.
    pub fn solved_blocks(&self) -> Option<Vec<Option<Bytes>>> {
        self.blocks.iter().map(|block| block.is_done(&self.geometry).then(|| block.solved.clone())).collect()
    }

    pub fn symbol(&self, leaf: u32) -> Option<&[u8]> {
        let block = self.blocks.get(self.geometry.block_of(leaf) as usize)?;
        Some(block.symbol(*block.slots.get(&leaf)?))
    }

    /// The leaves in `range` whose symbols are here, in order.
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
