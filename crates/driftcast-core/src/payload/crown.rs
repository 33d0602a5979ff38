//! The top of a payload's tree, from the roots of the sheaves up. With it, any sheaf can be minted alone.

use super::tree::Salt;
use super::{NODE_BYTES, Node, Nodes, PayloadSpec, SHEAF_HEIGHT};

/// The nodes of a payload's tree from the roots of its sheaves up.
#[derive(Clone, Debug)]
pub struct Crown {
    salt: Salt,
    sheaves: usize,
    heap: Vec<Node>,
}

impl Crown {
    /// Where the blocks are not a power of two, the missing sheaves have roots of zeros.
    pub(super) fn build(salt: Salt, mut roots: Vec<Node>) -> Self {
        let sheaves = roots.len();
        roots.resize(1 << (salt.depth - SHEAF_HEIGHT), Node::default());
        Self { salt, sheaves, heap: salt.build(SHEAF_HEIGHT, 0, &roots) }
    }

    /// `None` unless the bytes lead to the payload's root.
    pub fn from_bytes(spec: &PayloadSpec, bytes: &[u8]) -> Option<Self> {
        (bytes.len() == Self::stored_bytes(spec) as usize)
            .then(|| Self::build(Salt::of(spec), bytes.as_chunks().0.to_vec()))
            .filter(|crown| crown.root() == spec.root)
    }

    /// The roots of the sheaves, end to end.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.heap[self.heap.len() / 2..][..self.sheaves].as_flattened().to_vec()
    }

    /// The length of [`Self::to_bytes`] for this payload.
    pub fn stored_bytes(spec: &PayloadSpec) -> u64 {
        u64::from(spec.geometry().sheaves()) * NODE_BYTES as u64
    }

    /// The root that a release signs.
    pub fn root(&self) -> Node {
        self.heap[1]
    }
}

impl Nodes for Crown {
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        self.heap.get(self.salt.place(height, index) as usize).copied()
    }
}
