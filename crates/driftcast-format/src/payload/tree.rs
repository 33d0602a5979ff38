//! The nodes of a payload's tree that a relay trusts.

use rustc_hash::FxHashMap;

use super::{Branch, Node, Nodes, PayloadSpec, ProofChecker, ProofError, ROOT_PLACE, SUBTREE_HEIGHT};

/// The nodes that have been verified against a signed root. With each node it has its sibling and ancestors,
/// so whatever was verified can be proved to others.
#[derive(Clone, Debug)]
pub struct Tree {
    checker: ProofChecker,
    trusted: FxHashMap<u32, Node>,
}

impl Tree {
    /// A tree in which only the signed root is trusted.
    pub fn new(spec: &PayloadSpec) -> Self {
        Self { checker: ProofChecker::new(spec), trusted: FxHashMap::from_iter([(ROOT_PLACE, spec.root)]) }
    }

    /// Whether a branch has a shape that this tree could hold. It takes no hash.
    pub fn fits(&self, branch: &Branch<'_>) -> bool {
        self.checker.fits(branch)
    }

    /// Whether a branch ends at nodes that are not trusted yet. It takes no hash.
    #[doc(hidden)]
    pub fn is_unanchored(&self, branch: &Branch<'_>) -> bool {
        let top = branch.span.top;
        self.fits(branch) && branch.span.at(top).any(|index| self.node(top, index).is_none())
    }

    /// Checks a branch, hashing no higher than the first level that is already trusted, and then trusts its nodes.
    pub fn verify(&mut self, branch: &Branch<'_>) -> Result<(), ProofError> {
        let proved = self.checker.check(branch, |place| self.trusted.get(&place).copied())?;
        self.trusted.extend(proved.iter().copied());
        Ok(())
    }

    #[doc(hidden)]
    pub fn trusted_nodes(&self) -> usize {
        self.trusted.len()
    }

    /// Forgets the nodes inside subtrees that are not needed to prove any of `leaves`.
    #[doc(hidden)]
    pub fn keep_paths_only(&mut self, leaves: impl Iterator<Item = u32>) {
        let mut needed = rustc_hash::FxHashSet::default();
        for leaf in leaves {
            // A node stands for itself and its sibling by the place of their parent.
            let parents = (1..=SUBTREE_HEIGHT).map(|height| self.checker.salt.place(height, leaf >> height));
            parents.take_while(|parent| needed.insert(*parent)).for_each(drop);
        }
        let limit = 2 << (self.checker.salt.depth - SUBTREE_HEIGHT);
        self.trusted.retain(|place, _| *place < limit || needed.contains(&(place / 2)));
        self.trusted.shrink_to_fit();
    }
}

impl Nodes for Tree {
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        self.trusted.get(&self.checker.salt.place(height, index)).copied()
    }
}
