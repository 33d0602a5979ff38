//! The lane of the [fountain](crate::payload::fountain), which carries the recent changes of all classes together.
//!
//! Each frame has one symbol with a short proof. Between them come the description, and anchors that reach both ways, so
//! that a symbol can be checked if any of several has been heard.

use std::sync::Arc;

use fastrand::Rng;

use crate::node::Counters;
use crate::node::link::{LinkConfig, LinkKind};
use crate::payload::fountain::{
    Entry, LEAVES, MAX_SYMBOLS, MAX_UNITS, Minted, PATTERN_LEAVES, STRIPES, SYMBOL_BYTES, UnitName,
};
use crate::payload::{NODE_BYTES, Span};
use crate::statement::{Description, Release};
use crate::wire::fountain::{branch_frame, description_frame};

/// The height at which a symbol's proof ends.
const PROOF_HEIGHT: u8 = 2;
/// What a frame spends beside its symbol.
const FRAME_BYTES: usize = 8 + PROOF_HEIGHT as usize * NODE_BYTES;
/// A *round* is an anchor, the description and this many symbols.
const ROUND_LEAVES: u32 = 16;
const ROUND_FRAMES: u32 = ROUND_LEAVES + 2;
/// An anchor covers up to this many leaves on each side of it.
const REACH_LEAVES: u32 = 2 * ROUND_LEAVES;
/// In a lane of its own, the smallest change takes about this much in ten minutes: statements, anchors and spare symbols.
const LANE_BYTES: u64 = 7000;
/// A beam has a fountain if such lanes would take one part in this many of it.
const CROWDED_PARTS: u64 = 5;
/// However slow the beam is, fewer classes than this gain too little to pay for a table.
const LEAST_CLASSES: u64 = 9;
/// This part of the symbols that a beam could send in ten minutes can be content that reaches a listener at 20% loss.
const CONTENT_PART: f64 = 0.56;
const TEN_MINUTES_US: u64 = 600_000_000;

/// The fountain that suits a beam.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FountainShape {
    /// With fewer classes than this, it has none.
    pub least_classes: usize,
    pub symbol_size: u16,
    /// The most content.
    pub room_bytes: u64,
}

impl FountainShape {
    /// `None` if the link is not a beam.
    pub fn of(config: &LinkConfig) -> Option<Self> {
        let (beam_bytes, size) = (config.bytes_in(TEN_MINUTES_US), (config.mtu - FRAME_BYTES).min(*SYMBOL_BYTES.end()));
        let symbol_bytes = beam_bytes / (size + FRAME_BYTES + config.frame_overhead) as u64 * size as u64;
        let most_bytes = (MAX_SYMBOLS * STRIPES - MAX_UNITS) * (size / STRIPES);
        (config.kind == LinkKind::SendOnly).then(|| Self {
            least_classes: beam_bytes.div_ceil(CROWDED_PARTS * LANE_BYTES).max(LEAST_CLASSES) as usize,
            symbol_size: (size - size % STRIPES) as u16,
            room_bytes: ((symbol_bytes as f64 * CONTENT_PART) as u64).min(most_bytes as u64),
        })
    }
}

/// An edition that has been minted and signed.
#[derive(Clone)]
pub struct OnAir {
    pub description: Description,
    pub minted: Arc<Minted>,
}

impl OnAir {
    /// Whether a beam should send it.
    pub fn suits(&self, config: &LinkConfig) -> bool {
        FountainShape::of(config).is_some_and(|shape| {
            self.minted.table.entries.len() >= shape.least_classes && self.description.symbol_size <= shape.symbol_size
        })
    }

    /// What it has of a release.
    pub fn entry(&self, release: &Release) -> Option<&Entry> {
        let name = UnitName::of(&release.statement().to_bytes());
        self.minted.table.entries.iter().find(|entry| entry.statement.name() == name)
    }

    /// How long the whole beam takes to send a listener `bytes` of routine entries, if nothing is lost.
    pub fn airtime_s(&self, bytes: u64, config: &LinkConfig) -> f64 {
        let round = (0..ROUND_FRAMES).filter_map(|frame| self.frame(LEAVES / 3 + frame, config.mtu));
        let leaf_s =
            round.map(|frame| config.airtime_us(frame.len())).sum::<u64>() as f64 / 1e6 / f64::from(ROUND_LEAVES);
        let edition = &self.minted.edition;
        let useful = PATTERN_LEAVES - u32::from(edition.table_leaves + edition.urgent_leaves);
        bytes as f64 / f64::from(edition.symbol_size) * leaf_s * f64::from(PATTERN_LEAVES) / f64::from(useful.max(1))
    }

    /// One of the frames of an endless run.
    fn frame(&self, number: u32, mtu: usize) -> Option<Vec<u8>> {
        let first = number / ROUND_FRAMES * ROUND_LEAVES % LEAVES;
        match number % ROUND_FRAMES {
            0 => Some(description_frame(&self.description)),
            1 => self.anchor(first, mtu),
            place => branch_frame(&self.minted, &Span::leaves(first + place - 2..first + place - 1, PROOF_HEIGHT)),
        }
    }

    /// The widest anchor around a leaf that fits a frame.
    fn anchor(&self, leaf: u32, mtu: usize) -> Option<Vec<u8>> {
        let step = ROUND_LEAVES / 2;
        let anchors = (1..=2 * REACH_LEAVES / step).rev().filter_map(|steps| {
            let ahead = (steps.div_ceil(2) * step).max(ROUND_LEAVES);
            let leaves = leaf.saturating_sub((steps * step).saturating_sub(ahead))..LEAVES.min(leaf + ahead);
            let nodes = Span::leaves(leaves, PROOF_HEIGHT).at(PROOF_HEIGHT);
            let (first, count) = (nodes.start, nodes.len() as u32);
            branch_frame(&self.minted, &Span { height: PROOF_HEIGHT, first, count, top: LEAVES.ilog2() as u8 })
        });
        anchors.into_iter().find(|frame| frame.len() <= mtu)
    }
}

/// Sends whichever edition is on the air.
pub struct FountainLane {
    on_air: OnAir,
    mtu: usize,
    next: u32,
}

impl FountainLane {
    /// It starts with the description, at a random leaf, so that blind senders seldom repeat each other.
    pub fn new(on_air: &OnAir, mtu: usize, rng: &mut Rng) -> Self {
        Self { on_air: on_air.clone(), mtu, next: rng.u32(..LEAVES / ROUND_LEAVES) * ROUND_FRAMES }
    }

    pub fn next_frame(&mut self, counters: &mut Counters) -> Option<Vec<u8>> {
        let (frame, place) = (self.on_air.frame(self.next, self.mtu), self.next % ROUND_FRAMES);
        self.next = (self.next + 1) % (LEAVES / ROUND_LEAVES * ROUND_FRAMES);
        let (len, symbol_bytes) = (frame.as_ref()?.len() as u64, u64::from(self.on_air.description.symbol_size));
        match place {
            0 => counters.sent_statement_bytes += len,
            1 => counters.sent_proof_bytes += len,
            _ => {
                counters.sent_proof_bytes += len - symbol_bytes;
                counters.sent_symbol_bytes += symbol_bytes;
            }
        }
        frame
    }
}
