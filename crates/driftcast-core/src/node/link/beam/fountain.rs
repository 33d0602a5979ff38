//! The track of the [fountain](crate::payload::fountain), which carries the recent changes of all classes together.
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
use crate::wire::{self, Part};

/// The height at which a symbol's proof ends.
const PROOF_HEIGHT: u8 = 2;
/// What a frame spends beside its symbol.
const FRAME_BYTES: usize = 8 + PROOF_HEIGHT as usize * NODE_BYTES;
/// A *round* is an anchor, the description and this many symbols.
const ROUND_LEAVES: u32 = 16;
const OPENING_FRAMES: u32 = 2;
const ROUND_FRAMES: u32 = OPENING_FRAMES + ROUND_LEAVES;
const PATTERN_FRAMES: u32 = PATTERN_LEAVES / ROUND_LEAVES * ROUND_FRAMES;
/// An anchor covers up to this many leaves on each side of it.
const REACH_LEAVES: u32 = 2 * ROUND_LEAVES;
/// In a track of its own, the smallest change takes about this much in ten minutes: statements, anchors and spare symbols.
const TRACK_BYTES: u64 = 7000;
/// A beam has a fountain if such tracks would take one part in this many of it.
const CROWDED_PARTS: u64 = 5;
/// However slow the beam is, fewer classes than this gain too little to pay for a table.
const LEAST_CLASSES: u64 = 9;
/// This part of the symbols that a beam could send in ten minutes can be content that reaches a listener at 20% loss.
const CONTENT_PART: f64 = 0.56;
/// One class's ending may take one part in this many of the content. A larger one loses little in a track of its own, and here
/// it would hold up all the others.
const ENDING_PARTS: u64 = 8;
/// The table takes this much more airtime than the statements of a plain track.
const TABLE_MARGIN: f64 = 1.07;
/// Each edition costs the listeners of that moment a description, an anchor and a leaf of its table. So a routine
/// release may wait this long for the next.
pub const LONGEST_GAP_US: u64 = 240_000_000;
const TYPICAL_BEAM: LinkConfig = LinkConfig { kind: LinkKind::SendOnly, rate_bps: 4000, mtu: 256, frame_overhead: 28 };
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
            least_classes: beam_bytes.div_ceil(CROWDED_PARTS * TRACK_BYTES).max(LEAST_CLASSES) as usize,
            symbol_size: (size - size % STRIPES) as u16,
            room_bytes: ((symbol_bytes as f64 * CONTENT_PART) as u64).min(most_bytes as u64),
        })
    }

    /// The shape for another node's beam. Anybody may subscribe, so only the size of the symbols is taken from that.
    pub fn subscribed(symbol_size: u16) -> Option<Self> {
        let mtu = usize::from(symbol_size).max(*SYMBOL_BYTES.start()) + FRAME_BYTES;
        Self::of(&LinkConfig { mtu, ..TYPICAL_BEAM })
    }

    /// The shape that suits the beams of both.
    pub fn shared_with(self, other: Self) -> Self {
        Self {
            least_classes: self.least_classes.min(other.least_classes),
            symbol_size: self.symbol_size.min(other.symbol_size),
            room_bytes: self.room_bytes.min(other.room_bytes),
        }
    }

    pub fn most_ending_bytes(&self) -> u64 {
        self.room_bytes / ENDING_PARTS
    }
}

/// An edition that has been minted and signed.
#[derive(Clone)]
pub struct OnAir {
    pub description: Description,
    pub minted: Arc<Minted>,
}

impl OnAir {
    /// What it has of a release.
    pub fn entry(&self, release: &Release) -> Option<&Entry> {
        let name = UnitName::of(&release.statement().to_bytes());
        self.minted.table.entries.iter().find(|entry| entry.statement.name() == name)
    }

    /// The airtime of a round.
    pub fn round_s(&self, config: &LinkConfig) -> f64 {
        f64::from(ROUND_FRAMES) * config.airtime_us(self.frame_bytes()) as f64 / 1e6
    }

    /// The bare airtime of so much content. Like a payload's, it leaves proofs and anchors to a minimum share's margin.
    /// It does count the urgent leaves that a listener hears after it has the urgent entries.
    pub fn airtime_s(&self, bytes: u64, config: &LinkConfig) -> f64 {
        let leaves = PATTERN_LEAVES - u32::from(self.description.table_leaves);
        let useful = (leaves - u32::from(self.description.urgent_leaves)).max(1);
        let frames = bytes as f64 / self.frame_bytes() as f64 * f64::from(leaves) / f64::from(useful);
        TABLE_MARGIN * frames * config.airtime_us(self.frame_bytes()) as f64 / 1e6
    }

    fn frame_bytes(&self) -> usize {
        usize::from(self.description.symbol_size) + FRAME_BYTES
    }

    /// How many frames give the description and the table alone, with a leaf to spare.
    pub fn table_frames(&self) -> u32 {
        1 + 2 * (u32::from(self.description.table_len.div_ceil(self.description.symbol_size)) + 1)
    }

    /// One of those. After the description, each leaf follows its own anchor.
    pub fn table_frame(&self, number: u32) -> Option<Vec<u8>> {
        let Some(number) = number.checked_sub(1) else { return Some(description_frame(&self.description)) };
        let leaf = number / 2 * PATTERN_LEAVES;
        let anchor = Span { height: PROOF_HEIGHT, first: leaf >> PROOF_HEIGHT, count: 1, top: LEAVES.ilog2() as u8 };
        branch_frame(&self.minted, &if number % 2 == 0 { anchor } else { Span::leaves(leaf..leaf + 1, PROOF_HEIGHT) })
    }

    /// One of the frames of an endless run.
    fn frame(&self, number: u32, mtu: usize) -> Option<Vec<u8>> {
        let first = number / ROUND_FRAMES * ROUND_LEAVES % LEAVES;
        match number % ROUND_FRAMES {
            0 => Some(description_frame(&self.description)),
            1 => self.anchor(first, mtu),
            place => {
                let leaf = first + place - OPENING_FRAMES;
                branch_frame(&self.minted, &Span::leaves(leaf..leaf + 1, PROOF_HEIGHT))
            }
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
pub struct FountainTrack {
    on_air: OnAir,
    pub mtu: usize,
    next: u32,
}

impl FountainTrack {
    /// It starts with the description, in a random pattern, so that blind senders seldom repeat each other.
    pub fn new(on_air: &OnAir, mtu: usize, rng: &mut Rng) -> Self {
        let next = rng.u32(..LEAVES / PATTERN_LEAVES) * PATTERN_FRAMES;
        Self { on_air: on_air.clone(), mtu, next }
    }

    pub fn go_on_to(self, on_air: &OnAir, rng: &mut Rng) -> Self {
        if self.on_air.description == on_air.description { self } else { Self::new(on_air, self.mtu, rng) }
    }

    pub fn next_frame(&mut self, counters: &mut Counters) -> Option<Vec<u8>> {
        let number = self.next;
        self.next = (number + 1) % (LEAVES / PATTERN_LEAVES * PATTERN_FRAMES);
        let frame = self.on_air.frame(number, self.mtu)?;
        match wire::parts(&frame).next() {
            Some(Part::Fountain { branch, .. }) => {
                let symbol_bytes = if branch.has_symbols { branch.content.len() } else { 0 };
                counters.sent_proof_bytes += (frame.len() - symbol_bytes) as u64;
                counters.sent_symbol_bytes += symbol_bytes as u64;
            }
            _ => counters.sent_statement_bytes += frame.len() as u64,
        }
        Some(frame)
    }
}
