//! What a guest lacks of a payload, for one that checks its symbols in some other way and keeps none.

use std::ops::Range;

use super::Lack;
use crate::payload::Geometry;
use crate::wire::draw::stocked_leaves;

/// One bit for each stocked leaf that has come. A load generator can keep one for each of many guests.
pub struct Checklist {
    geometry: Geometry,
    /// How many symbols each block needed at first.
    block_need: u32,
    /// The blocks up to the last that has been begun: how many leaves each has had, and which.
    blocks: Vec<(u32, Vec<u64>)>,
    left: u64,
}

impl Checklist {
    /// For a guest that lacks so many symbols of each block.
    pub fn new(geometry: Geometry, block_need: u32) -> Self {
        Self { geometry, block_need, blocks: Vec::new(), left: u64::from(block_need) * u64::from(geometry.blocks) }
    }

    /// Notes the leaves of one frame, and returns how many of them were needed.
    pub fn note(&mut self, leaves: Range<u32>) -> u32 {
        let block = self.geometry.block_of(leaves.start);
        let (stocked, before) = (stocked_leaves(&self.geometry, block), self.need(block));
        if block >= self.geometry.blocks || leaves.end > stocked.end {
            return 0;
        }
        self.blocks.resize(self.blocks.len().max(block as usize + 1), Default::default());
        let (count, seen) = &mut self.blocks[block as usize];
        seen.resize(stocked.len() / 64, 0);
        for offset in leaves.map(|leaf| (leaf - stocked.start) as usize) {
            *count += u32::from(seen[offset / 64] >> (offset % 64) & 1 == 0);
            seen[offset / 64] |= 1 << (offset % 64);
        }
        let useful = before - self.need(block);
        self.left -= u64::from(useful);
        useful
    }

    /// Whether every block has as many symbols as it needed.
    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    /// The bits from `leaf` to the next multiple of 64.
    fn word(&self, leaf: u32) -> u64 {
        let seen = self.blocks.get(self.geometry.block_of(leaf) as usize).map_or(&[][..], |(_, seen)| seen);
        seen.get((leaf % self.geometry.block_leaves()) as usize / 64).copied().unwrap_or(0)
    }
}

impl Lack for Checklist {
    fn geometry(&self) -> Geometry {
        self.geometry
    }

    fn need(&self, block: u32) -> u32 {
        self.block_need.saturating_sub(self.blocks.get(block as usize).map_or(0, |(count, _)| *count))
    }

    fn end_of_stretch(&self, mut leaf: u32, end: u32, is_seen: bool) -> u32 {
        while leaf < end {
            let others = if is_seen { !self.word(leaf) } else { self.word(leaf) } >> (leaf % 64);
            if others != 0 {
                return end.min(leaf + others.trailing_zeros());
            }
            leaf = (leaf | 63) + 1;
        }
        end
    }

    /// The proof of any leaf under a node's parent has shown that node.
    fn trusts(&self, height: u8, index: u32) -> bool {
        let (first, end) = (index >> 1 << (height + 1), ((index | 1) + 1) << height);
        let mut blocks = self.geometry.block_of(first)..=self.geometry.block_of(end - 1);
        blocks.any(|block| {
            let stocked = stocked_leaves(&self.geometry, block);
            let end = end.min(stocked.end);
            (block as usize) < self.blocks.len() && self.end_of_stretch(first.max(stocked.start), end, false) < end
        })
    }
}
