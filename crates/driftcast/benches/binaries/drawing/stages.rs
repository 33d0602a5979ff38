//! What a light truck knows after each push, and whether the symbols that it gets are the signed ones.
//!
//! Many trucks are sent the same bytes. So a real node judges each history of pushes once, and each symbol is hashed once.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use driftcast::daemon::Clock;
use driftcast::link::control::{Digest, Terms};
use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::payload::{Branch, Nodes, PayloadSpec, Tree};
use driftcast_core::statement::Trust;

use super::{BULK_CLASS, LIST_CLASS};
use crate::support::crowd::Cab;

pub const WIRE: LinkConfig =
    LinkConfig { kind: LinkKind::Wire, rate_bps: 10_000_000_000, mtu: 1_400, frame_overhead: 28 };

type Frames = Vec<Vec<u8>>;

pub struct Stage {
    history: Frames,
    pub digest: Digest,
    /// The hash of the list that is active.
    pub list: [u8; 32],
    /// The large bundle's payload, once that has been announced.
    pub bulk: Option<PayloadSpec>,
    next: Mutex<HashMap<Frames, Arc<Stage>>>,
}

/// What every truck starts with.
pub struct Origin {
    pub trust: Trust,
    pub parcel: Vec<u8>,
}

impl Origin {
    pub fn stage(&self, history: Frames) -> Arc<Stage> {
        let now = Clock::default().now();
        let mut cab = Cab::holding(&self.trust, &self.parcel, now);
        let link = cab.node.add_link(now, WIRE);
        for frame in &history {
            cab.node.receive_pushed(now, link, frame);
            cab.settle(now);
        }
        let bulk = cab.node.newest_releases().find(|release| release.class.as_str() == BULK_CLASS);
        Arc::new(Stage {
            digest: Terms::digest_of(cab.node.digest()),
            list: cab.active_sha256(&LIST_CLASS.parse().unwrap()).unwrap(),
            bulk: bulk.map(|release| release.checkpoint.payload),
            history,
            next: Mutex::default(),
        })
    }

    pub fn stage_after(&self, stage: &Stage, push: Frames) -> Arc<Stage> {
        let mut next = stage.next.lock().unwrap();
        next.entry(push).or_insert_with_key(|push| self.stage([&stage.history[..], push].concat())).clone()
    }
}

/// The symbols of one payload that have passed their check.
pub struct Verified {
    tree: Tree,
    size: usize,
    /// By subtree: its symbols, and which of those are there.
    subtrees: HashMap<u32, (Vec<u8>, [bool; 256])>,
}

impl Verified {
    pub fn new(spec: &PayloadSpec) -> Self {
        Self { tree: Tree::new(spec), size: spec.symbol_size.into(), subtrees: HashMap::new() }
    }

    /// Whether every byte of the symbols and their proof is right.
    pub fn has(&mut self, branch: &Branch<'_>) -> bool {
        let (span, size) = (branch.span, self.size);
        let (symbols, known) =
            self.subtrees.entry(span.first / 256).or_insert_with(|| (vec![0; 256 * size], [false; 256]));
        let places = (span.first % 256) as usize..(span.first % 256 + span.count) as usize;
        if !branch.has_symbols || places.end > 256 {
            return false;
        }
        let bytes = places.start * size..places.end * size;
        if known[places.clone()].contains(&false) && self.tree.verify(branch).is_ok() {
            symbols[bytes.clone()].copy_from_slice(branch.content);
            known[places].fill(true);
        }
        let is_trusted =
            |((height, index), node): (_, &[u8])| self.tree.node(height, index).is_some_and(|it| it == node);
        symbols[bytes] == *branch.content && span.siblings().zip(branch.proof.chunks(12)).all(is_trusted)
    }

    pub fn is_unanchored(&self, branch: &Branch<'_>) -> bool {
        self.tree.is_unanchored(branch)
    }
}
