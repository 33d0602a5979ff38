//! The Merkle tree: hashing, and proofs for runs of neighbouring nodes.

use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use super::{Digest, PayloadSpec};
use crate::{hash, memo};

/// The place of a tree's root. The children of the node at place `n` are at `2n` and `2n + 1`.
pub const ROOT_PLACE: u32 = 1;

/// 96 bits against second preimages, with the payload and the place hashed in so that targets do not add up.
/// The tree guards availability; the bundle's whole SHA-256 guards what becomes active.
pub const NODE_BYTES: usize = 12;

/// A hash in a payload's tree, cut short.
pub type Node = [u8; NODE_BYTES];

/// Hashes for one payload's tree.
#[derive(Clone, Copy, Debug)]
pub(super) struct Salt {
    pub digest: Digest,
    pub depth: u8,
}

impl Salt {
    pub fn of(spec: &PayloadSpec) -> Self {
        Self { digest: spec.digest, depth: spec.geometry().depth() }
    }

    /// A number that no other node has: 1 for the root, and `2n` and `2n + 1` for the children of `n`.
    pub fn place(&self, height: u8, index: u32) -> u32 {
        (1 << (self.depth - height)) + index
    }

    /// `content` is a symbol at height 0, and two nodes above that.
    pub fn hash(&self, height: u8, index: u32, content: &[u8]) -> Node {
        hash::cut(&[&self.digest, &self.place(height, index).to_le_bytes(), content])
    }

    /// [`Self::hash`] of a symbol that has come in a frame, which a simulator works out once for all who hear it.
    fn hash_heard(&self, index: u32, symbol: &[u8]) -> Node {
        let mut prefix = [0; size_of::<Digest>() + size_of::<u32>()];
        let (digest, place) = prefix.split_at_mut(size_of::<Digest>());
        digest.copy_from_slice(&self.digest);
        place.copy_from_slice(&self.place(0, index).to_le_bytes());
        memo::cut_heard(&prefix, symbol)
    }

    /// All nodes over `row`, which is one whole subtree's nodes at `height` from index `first`. The subtree's
    /// root is at 1, and the children of `n` are at `2n` and `2n + 1`.
    pub fn build(&self, height: u8, first: u32, row: &[Node]) -> Vec<Node> {
        let mut heap = [&vec![Node::default(); row.len()], row].concat();
        for at in (1..row.len()).rev() {
            let rise = (row.len().ilog2() - at.ilog2()) as u8;
            let index = (first >> rise) + at as u32 - (1 << at.ilog2());
            heap[at] = self.hash(height + rise, index, heap[2 * at..2 * at + 2].as_flattened());
        }
        heap
    }
}

/// Some part of a payload's tree.
pub trait Nodes {
    /// The node at this height and index, if it is known.
    fn node(&self, height: u8, index: u32) -> Option<Node>;
}

/// Whatever either part has.
impl<A: Nodes + ?Sized, B: Nodes + ?Sized> Nodes for (&A, &B) {
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        self.0.node(height, index).or_else(|| self.1.node(height, index))
    }
}

/// `count` neighbouring nodes at `height`, to be proved up to their ancestors at `top`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// Leaves are at height 0.
    pub height: u8,
    /// The index of the first node.
    pub first: u32,
    /// How many nodes there are. It is at least 1.
    pub count: u32,
    /// The height at which the proof ends.
    pub top: u8,
}

impl Span {
    /// A run of leaves, to be proved up to `top`.
    pub fn leaves(leaves: Range<u32>, top: u8) -> Self {
        Self { height: 0, first: leaves.start, count: leaves.end - leaves.start, top }
    }

    /// The indexes of the span's nodes, or of their ancestors, at `height`.
    #[inline]
    pub fn at(&self, height: u8) -> Range<u32> {
        let rise = height - self.height;
        self.first >> rise..((self.first + self.count - 1) >> rise) + 1
    }

    /// The height and index of each node of the proof, in order.
    #[inline]
    pub fn siblings(self) -> impl Iterator<Item = (u8, u32)> {
        (self.height..self.top).flat_map(move |height| {
            let Range { start, end } = self.at(height);
            [(start % 2 == 1).then(|| (height, start - 1)), (end % 2 == 1).then_some((height, end))]
                .into_iter()
                .flatten()
        })
    }

    /// The length of the proof.
    #[inline]
    pub fn proof_bytes(&self) -> usize {
        // At each height a first node that is a right child needs a sibling, and so does a last that is a left one.
        let heights = (1u64 << self.top.saturating_sub(self.height).min(32)) - 1;
        let (first, last) = (u64::from(self.first), u64::from(self.first + self.count - 1));
        ((first & heights).count_ones() + (!last & heights).count_ones()) as usize * NODE_BYTES
    }
}

/// Symbols or nodes with their proof, as a frame carries them. Nothing in it has been checked.
#[derive(Clone, Copy, Debug)]
pub struct Branch<'a> {
    /// Where the content lies in the tree.
    pub span: Span,
    /// The nodes of [`Span::siblings`], end to end.
    pub proof: &'a [u8],
    /// Whether `content` is symbols, as opposed to nodes.
    pub has_symbols: bool,
    /// The symbols or nodes, end to end.
    pub content: &'a [u8],
}

/// Why a branch was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofError {
    /// It has the wrong length, or lies outside the tree.
    Malformed,
    /// It ends at a node that is not trusted yet, so it cannot be checked.
    Unanchored,
    /// It does not hash to the trusted node.
    Forged,
}

/// Checks the branches of one payload's tree against whichever nodes its caller trusts.
#[derive(Clone, Debug)]
pub struct ProofChecker {
    pub(super) salt: Salt,
    symbol_size: usize,
    leaves: u32,
    /// The nodes of the branch being checked, with their places. Kept here so that junk allocates nothing.
    claimed: Vec<(u32, Node)>,
}

impl ProofChecker {
    /// One for the tree of this payload.
    pub fn new(spec: &PayloadSpec) -> Self {
        let (symbol_size, leaves) = (spec.symbol_size.into(), spec.geometry().leaves());
        Self { salt: Salt::of(spec), symbol_size, leaves, claimed: Vec::new() }
    }

    /// Whether a branch has a shape that this tree could hold. It takes no hash.
    pub fn fits(&self, branch: &Branch<'_>) -> bool {
        let Span { height, first, count, top } = branch.span;
        let unit = if branch.has_symbols { self.symbol_size } else { NODE_BYTES };
        (height <= top && top <= self.salt.depth && count > 0 && (height == 0 || !branch.has_symbols))
            && u64::from(first) + u64::from(count) <= u64::from(self.leaves).div_ceil(1 << height)
            && branch.content.len() == count as usize * unit
            && branch.proof.len() == branch.span.proof_bytes()
    }

    /// Checks a branch, hashing no higher than the first level that is already trusted. `trusted` gives the node at a
    /// [place](ROOT_PLACE). It returns the nodes that the branch has proved, with their places, lowest first.
    #[inline]
    pub fn check(
        &mut self,
        branch: &Branch<'_>,
        trusted: impl Fn(u32) -> Option<Node>,
    ) -> Result<&[(u32, Node)], ProofError> {
        if !self.fits(branch) {
            return Err(ProofError::Malformed);
        }
        let (span, salt) = (branch.span, self.salt);
        let is_trusted = |height: &u8| span.at(*height).all(|index| trusted(salt.place(*height, index)).is_some());
        let stop = (span.height..=span.top).rev().take_while(is_trusted).last().ok_or(ProofError::Unanchored)?;

        let mut siblings = branch.proof.as_chunks::<NODE_BYTES>().0.iter().copied();
        let mut units = branch.content.chunks_exact(branch.content.len() / span.count as usize);
        let (claimed, mut children) = (&mut self.claimed, 0);
        claimed.clear();
        for height in span.height..=stop {
            let (Range { start, end }, row) = (span.at(height), claimed.len());
            if height < stop && start % 2 == 1 {
                claimed.extend(siblings.next().map(|node| (salt.place(height, start - 1), node)));
            }
            for index in start..end {
                let node = match units.next() {
                    Some(symbol) if branch.has_symbols => salt.hash_heard(index, symbol),
                    Some(node) => core::array::from_fn(|i| node[i]),
                    None => {
                        let left = children + 2 * (index - start) as usize;
                        salt.hash(height, index, [claimed[left].1, claimed[left + 1].1].as_flattened())
                    }
                };
                claimed.push((salt.place(height, index), node));
            }
            if height < stop && end % 2 == 1 {
                claimed.extend(siblings.next().map(|node| (salt.place(height, end), node)));
            }
            children = row;
        }
        if claimed[children..].iter().any(|(place, node)| trusted(*place) != Some(*node)) {
            return Err(ProofError::Forged);
        }
        Ok(&claimed[..children])
    }
}
