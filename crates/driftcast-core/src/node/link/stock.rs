//! Symbols that a gateway mints once, and gives to any number of peers that have no link.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::proofs::{ProofPlanner, Run, Written};
use crate::node::holding::Holding;
use crate::payload::{Node, Nodes, PayloadSpec, SUBTREE_LEAVES, Span, Subtree};
use crate::wire::Request;

/// The first subtree of a payload that has one block, and the nodes that prove it.
#[derive(Clone)]
pub struct Stock {
    spec: PayloadSpec,
    subtree: Arc<Subtree>,
    path: BTreeMap<(u8, u32), Node>,
}

impl Nodes for Stock {
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        self.subtree.node(height, index).or_else(|| self.path.get(&(height, index)).copied())
    }
}

impl Stock {
    /// How many symbols a stock has.
    pub const LEAVES: u32 = SUBTREE_LEAVES;

    pub(in crate::node) fn new(holding: &Holding, subtree: Arc<Subtree>) -> Self {
        let span = Span::leaves(0..Self::LEAVES, holding.spec.geometry().depth());
        let path = span.siblings().filter_map(|place| Some((place, holding.node(place.0, place.1)?))).collect();
        Self { spec: holding.spec, subtree, path }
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
        let run = Run { id: self.spec.id, geometry: self.spec.geometry(), leaves: minted, limit: Self::LEAVES };
        let Written::Symbols(written) = ProofPlanner::default().write(&run, self, mtu.saturating_sub(start), out)
        else {
            out.truncate(start);
            return false;
        };
        leaves.start = written.end;
        out.extend_from_slice(self.subtree.symbols(written));
        true
    }
}
