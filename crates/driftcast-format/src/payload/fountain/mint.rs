//! Makes all the symbols of an edition and their tree. That needs its units, and no key.

use super::{Edition, Known, LEAVES, Table, Window};
use crate::payload::proof::Salt;
use crate::payload::{MerkleCap, Node, Nodes, SUBTREE_HEIGHT, SUBTREE_LEAVES, Subtree};

/// A whole edition, of at most 1.8 MB.
#[derive(Debug)]
pub struct Minted {
    /// With the root that the units gave.
    pub edition: Edition,
    /// Its content.
    pub table: Table,
    subtrees: Vec<Subtree>,
    merkle_cap: MerkleCap,
}

impl Minted {
    /// The root of `edition` is not read. The result is only as good as `known`: compare its root with a signed one.
    pub fn new(edition: Edition, table: Table, known: &Known) -> Self {
        let encoders = [Window::Table, Window::Urgent, Window::All].map(|it| table.encoder(&edition, it, known));
        let salt = Salt::of(&edition.tree());
        let subtree = |index: u32| {
            let leaves = index * SUBTREE_LEAVES..(index + 1) * SUBTREE_LEAVES;
            Subtree::over(salt, index, leaves.map(|leaf| encoders[edition.window(leaf) as usize].leaf(leaf)).collect())
        };
        let subtrees: Vec<_> = (0..LEAVES / SUBTREE_LEAVES).map(subtree).collect();
        let merkle_cap = MerkleCap::build(salt, subtrees.iter().map(Subtree::root).collect());
        Self { edition: Edition { root: merkle_cap.root(), ..edition }, table, subtrees, merkle_cap }
    }

    /// The symbol of a leaf, which must be below [`LEAVES`].
    pub fn symbol(&self, leaf: u32) -> &[u8] {
        self.subtrees[(leaf / SUBTREE_LEAVES) as usize].symbols(leaf..leaf + 1)
    }
}

impl Nodes for Minted {
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        match SUBTREE_HEIGHT.checked_sub(height) {
            Some(below) => self.subtrees.get((index >> below) as usize)?.node(height, index),
            None => self.merkle_cap.node(height, index),
        }
    }
}
