//! An imaginary newcomer, which tells the symbols of other senders that would help an asker from those that would not.
//!
//! A symbol helps if it is genuine, has not been heard before, and lies in a block that is asked for and is not far
//! ahead of the other such blocks. Whenever a block has had enough symbols to be solved, their rank is checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::node::link::leaves::LeafSet;
use crate::payload::rank::Rows;
use crate::payload::{Branch, CODEC_LINEAR, PayloadSpec, SUBTREE_LEAVES, Tree};

/// What has been verified of other senders' proofs is forgotten when it has this many nodes.
const MAX_NODES: usize = 2048;
/// An honest sender gives each block a subtree in turn, so none gets further ahead than this.
const MOST_LEAD: u64 = 2 * SUBTREE_LEAVES as u64;
/// Honest symbols all but always solve a block once there are this many more than it has.
const SPARE_SYMBOLS: usize = 16;

pub struct Newcomer {
    spec: PayloadSpec,
    tree: Tree,
    blocks: BTreeMap<u32, Block>,
    rows: Option<Arc<Rows>>,
}

#[derive(Default)]
struct Block {
    /// The symbols that have helped.
    helped: u64,
    /// The leaves that have been heard since the block could last be solved, and their number.
    leaves: LeafSet,
    count: usize,
    /// Whether those were enough in number, but not in rank.
    is_spoilt: bool,
}

impl Newcomer {
    pub fn new(spec: &PayloadSpec) -> Self {
        Self { spec: *spec, tree: Tree::new(spec), blocks: BTreeMap::new(), rows: None }
    }

    /// Returns how many of the branch's symbols help, or `None` if it is false or of no use. Genuine nodes are of use,
    /// but help nobody by themselves. `asked` has the blocks that are asked for.
    pub fn hear(&mut self, branch: &Branch<'_>, asked: impl Iterator<Item = u32>) -> Option<u32> {
        let (geometry, leaves) = (self.spec.geometry(), branch.span.at(branch.span.height));
        let number = geometry.block_of(leaves.start);
        if self.tree.trusted_nodes() > MAX_NODES {
            self.tree = Tree::new(&self.spec);
        }
        let is_useless = |block: &Block| block.is_spoilt || block.leaves.contains(leaves.start);
        if (branch.has_symbols && self.blocks.get(&number).is_some_and(is_useless)) || self.tree.verify(branch).is_err()
        {
            return None;
        }
        if !branch.has_symbols {
            return Some(0);
        }
        let helped = |number: u32| self.blocks.get(&number).map_or(0, |block| block.helped);
        let (is_asked, least) = asked.fold((false, u64::MAX), |(is_asked, least), block| {
            (is_asked || block == number, least.min(helped(block)))
        });
        // While nothing is owed any block counts, or holders that have each answered would each have a guaranteed rate
        // of their own.
        if least < u64::MAX && (!is_asked || helped(number) >= least + MOST_LEAD) {
            return None;
        }
        let block = self.blocks.entry(number).or_default();
        let new = leaves.filter(|leaf| block.leaves.insert(*leaf)).count();
        (block.helped, block.count) = (block.helped + new as u64, block.count + new);
        // A symbol that is replayed would help a real newcomer too, but only one that has not heard it yet.
        if block.count >= (geometry.block_symbols as usize + SPARE_SYMBOLS).max(SUBTREE_LEAVES as usize / 2) {
            let leaves = std::mem::take(&mut block.leaves);
            block.count = 0;
            // Any symbols of the linear codec are independent, with a high probability.
            if self.spec.codec != CODEC_LINEAR {
                let rows = self.rows.get_or_insert_with(|| Rows::shared(&geometry));
                block.is_spoilt = !rows.suffice(leaves.iter().map(|leaf| geometry.esi(leaf)));
            }
        }
        Some(new as u32)
    }
}

#[cfg(test)]
mod tests;
