//! One payload that a node has, whole or in part.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::ending::Reading;
use super::partial::PartialPayload;
use crate::Uptime;
use crate::payload::{Branch, MerkleCap, Node, Nodes, PayloadId, PayloadSpec, ProofError, SUBTREE_HEIGHT, Span, Tree};

/// A payload is kept for this long after symbols were last minted from it for a neighbour. One minted subtree can last
/// a slow link for minutes.
const LEASE_US: u64 = 900_000_000;

pub type Holdings = BTreeMap<PayloadId, Holding>;

pub struct Holding {
    pub spec: PayloadSpec,
    pub state: PayloadState,
    /// Once it is whole, the [`PartialPayload::touched`] of what it was solved from. Neighbours may have heard
    /// those too.
    pub received: u64,
    /// Until when it is kept for a neighbour who is fetching it, even if its release is superseded.
    pub leased_until: Uptime,
    pub ending: Reading,
}

pub enum PayloadState {
    Partial(Box<PartialPayload>),
    /// In the store, but its Merkle cap is still being built. Any block whose root the received proofs gave can be
    /// minted from meanwhile: see [`Holding::covering_span`].
    Unindexed(Tree),
    Whole(Arc<MerkleCap>),
}

impl Holding {
    pub fn new(spec: PayloadSpec, state: PayloadState, received: u64) -> Self {
        Self { spec, state, received, leased_until: Uptime::default(), ending: Reading::NotBegun }
    }

    /// Notes that a neighbour is being served from it.
    pub fn lease(&mut self, now: Uptime) {
        self.leased_until = now + LEASE_US;
    }

    pub fn partial(&self) -> Option<&PartialPayload> {
        if let PayloadState::Partial(partial) = &self.state { Some(partial) } else { None }
    }

    pub fn partial_mut(&mut self) -> Option<&mut PartialPayload> {
        if let PayloadState::Partial(partial) = &mut self.state { Some(partial) } else { None }
    }

    /// The subtrees that must be minted to prove `subtree`: all those under the lowest known node above it. That is
    /// the subtree alone once the Merkle cap is built. `None` if no node of its block is known.
    pub fn covering_span(&self, subtree: u32) -> Option<Span> {
        let is_known = |rise: &u8| self.node(SUBTREE_HEIGHT + rise, subtree >> rise).is_some();
        let rise = (0..=self.spec.geometry().block_height - SUBTREE_HEIGHT).find(is_known)?;
        Some(Span {
            height: SUBTREE_HEIGHT,
            first: subtree >> rise << rise,
            count: 1 << rise,
            top: SUBTREE_HEIGHT + rise,
        })
    }

    /// Adds the minted roots of [`Self::covering_span`] to the tree. Returns false if they are not the signed ones.
    pub fn learn_roots(&mut self, covering_span: Span, roots: &[Node]) -> bool {
        let PayloadState::Unindexed(tree) = &mut self.state else { return true };
        let branch = Branch { span: covering_span, proof: &[], has_symbols: false, content: roots.as_flattened() };
        tree.verify(&branch) != Err(ProofError::Forged)
    }
}

impl Nodes for Holding {
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        match &self.state {
            PayloadState::Partial(partial) => partial.tree.node(height, index),
            PayloadState::Unindexed(tree) => tree.node(height, index),
            PayloadState::Whole(merkle_cap) => merkle_cap.node(height, index),
        }
    }
}

/// The ids that begin with `tag`.
pub fn tagged(tag: &[u8]) -> std::ops::RangeInclusive<PayloadId> {
    let padded = |fill: u8| PayloadId(std::array::from_fn(|i| tag.get(i).copied().unwrap_or(fill)));
    padded(0)..=padded(0xff)
}

/// Tells whether a payload is whole here.
pub fn held_in(holdings: &Holdings) -> impl Fn(&PayloadSpec) -> bool + Copy {
    |spec| holdings.get(&spec.id).is_some_and(|holding| holding.partial().is_none())
}
