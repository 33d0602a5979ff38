//! The top of a payload's tree, from the roots of the subtrees up. With it, any subtree can be minted alone.

use super::proof::Salt;
use super::{NODE_BYTES, Node, Nodes, PayloadSpec, SUBTREE_HEIGHT};

/// The nodes of a payload's tree from the roots of its subtrees up.
#[derive(Clone, Debug)]
pub struct MerkleCap {
    salt: Salt,
    subtrees: usize,
    heap: Vec<Node>,
}

impl MerkleCap {
    /// Where the blocks are not a power of two, the missing subtrees have roots of zeros.
    pub(super) fn build(salt: Salt, mut roots: Vec<Node>) -> Self {
        let subtrees = roots.len();
        roots.resize(1 << (salt.depth - SUBTREE_HEIGHT), Node::default());
        Self { salt, subtrees, heap: salt.build(SUBTREE_HEIGHT, 0, &roots) }
    }

    /// `None` unless the bytes lead to the payload's root.
    pub fn from_bytes(spec: &PayloadSpec, bytes: &[u8]) -> Option<Self> {
        (bytes.len() == Self::stored_bytes(spec) as usize)
            .then(|| Self::build(Salt::of(spec), bytes.as_chunks().0.to_vec()))
            .filter(|merkle_cap| merkle_cap.root() == spec.root)
    }

    /// The roots of the subtrees, end to end.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.heap[self.heap.len() / 2..][..self.subtrees].as_flattened().to_vec()
    }

    /// The length of [`Self::to_bytes`] for this payload.
    pub fn stored_bytes(spec: &PayloadSpec) -> u64 {
        u64::from(spec.geometry().subtrees()) * NODE_BYTES as u64
    }

    /// The root that a release signs.
    pub fn root(&self) -> Node {
        self.heap[1]
    }
}

impl Nodes for MerkleCap {
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        self.heap.get(self.salt.place(height, index) as usize).copied()
    }
}
