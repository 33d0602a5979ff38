//! Symbols that a gateway mints once, and gives to any number of peers that have no link.

use std::ops::Range;
use std::sync::Arc;

use super::proofs::{ProofPlanner, Run, Written, burst_room};
use crate::node::holding::Holding;
use crate::payload::{Geometry, Node, Nodes, PayloadId, PayloadSpec, SUBTREE_HEIGHT, SUBTREE_LEAVES, Subtree};
use crate::wire::{Request, draw};

/// One subtree of a payload, and the nodes that prove it. A push uses the first of a payload that has one block.
#[derive(Clone)]
pub struct Stock {
    spec: PayloadSpec,
    geometry: Geometry,
    subtree: Arc<Subtree>,
    /// The subtree's root and each node above that, each with its sibling.
    path: Vec<[Option<Node>; 2]>,
}

impl Nodes for Stock {
    #[inline]
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        match height.checked_sub(SUBTREE_HEIGHT) {
            Some(rise) if index / 2 == self.index() >> rise >> 1 => {
                self.path.get(usize::from(rise))?[index as usize % 2]
            }
            _ => self.subtree.node(height, index),
        }
    }
}

impl Stock {
    /// How many symbols a stock has.
    pub const LEAVES: u32 = SUBTREE_LEAVES;

    pub(in crate::node) fn new(holding: &Holding, subtree: Arc<Subtree>) -> Self {
        Self::proved_by(holding.spec, subtree, holding)
    }

    /// A stock whose proofs take their upper nodes from `tree`.
    pub fn proved_by(spec: PayloadSpec, subtree: Arc<Subtree>, tree: &impl Nodes) -> Self {
        let (geometry, index) = (spec.geometry(), subtree.index());
        let pair = |height| [0, 1].map(|side| tree.node(height, index >> (height - SUBTREE_HEIGHT) & !1 | side));
        Self { spec, geometry, subtree, path: (SUBTREE_HEIGHT..geometry.depth()).map(pair).collect() }
    }

    /// Its payload.
    pub fn id(&self) -> PayloadId {
        self.spec.id
    }

    /// Its place among the payload's subtrees.
    pub fn index(&self) -> u32 {
        self.subtree.index()
    }

    /// The size of its symbols and nodes.
    pub fn memory_bytes(&self) -> u64 {
        self.subtree.memory_bytes()
    }

    /// How many symbols the request asks for, if it is for this payload.
    pub fn asked_by(&self, request: &Request) -> Option<u32> {
        let is_for_this = request.tag == self.spec.id.tag() && request.first_block == 0;
        request.needs.first().map(|need| u32::from(*need)).filter(|need| is_for_this && *need > 0)
    }

    /// The bytes of so many symbols, without their proofs.
    pub fn bytes_of(&self, symbols: u32) -> usize {
        symbols as usize * usize::from(self.spec.symbol_size)
    }

    /// Ends a frame of at most `mtu` bytes with the first of `leaves` and their whole proof, and takes them out of the
    /// range. Returns false, and changes nothing, if none fits.
    pub fn write(&self, leaves: &mut Range<u32>, mtu: usize, out: &mut Vec<u8>) -> bool {
        let (start, minted) = (out.len(), leaves.start..leaves.end.min(Self::LEAVES));
        if minted.is_empty() {
            return false;
        }
        let Written::Symbols(written) =
            ProofPlanner::default().write(&self.run(minted), self, mtu.saturating_sub(start), out)
        else {
            out.truncate(start);
            return false;
        };
        leaves.start = written.end;
        out.extend_from_slice(self.subtree.symbols(written));
        true
    }

    /// Makes the frames for a run in this subtree, for as long as `take` returns true. That is given `heads` with each
    /// frame's header and proof appended, and the frame's symbols, which need not be copied yet.
    ///
    /// Returns the leaves that are left, or `None` if a frame has no room for a symbol.
    pub fn cut<'a>(
        &'a self,
        run: draw::Run,
        mtu: usize,
        heads: &mut Vec<u8>,
        mut take: impl FnMut(&[u8], &'a [u8]) -> bool,
    ) -> Option<Range<u32>> {
        let (mut planner, room) = (ProofPlanner::below(run.top), burst_room(&self.geometry, mtu));
        let mut run = self.run(run.leaves());
        while !run.leaves.is_empty() {
            match planner.write(&run, self, room, heads) {
                Written::TooLarge => return None,
                // An anchor is of no use without the symbols that follow it.
                Written::Anchor => _ = take(heads, &[]),
                Written::Symbols(written) => {
                    run.leaves.start = written.end;
                    if !take(heads, self.subtree.symbols(written)) {
                        break;
                    }
                }
            }
        }
        Some(run.leaves)
    }

    fn run(&self, leaves: Range<u32>) -> Run {
        Run { id: self.spec.id, geometry: self.geometry, leaves, limit: Self::LEAVES }
    }
}
