//! How a beam cuts one payload into frames.
//!
//! A listener may tune in at any moment, so the payload goes out in *cycles* that each stand alone: an *anchor*, which
//! proves a few nodes of the tree up to the root, and then symbols with short proofs that end at those nodes. Each
//! anchor also covers the cycle before it, for listeners who missed that one's anchor and have kept its frames. The first
//! covers the cycle after it instead, since a busy stream's payload may last only two cycles.

use std::ops::Range;

use super::unit::OPENING_GAP_S;
use crate::capsule::Rider;
use crate::node::link::LinkConfig;
use crate::payload::{Geometry, SUBTREE_LEAVES, Span};
use crate::wire;

/// A listener keeps a few cycles' frames.
const MAX_CYCLE_FRAMES: f64 = 16.0;
/// At each end of its stay, which may be only a minute, a lost anchor costs a listener part of a cycle.
const LONG_CYCLE_US: u64 = 6_000_000;
/// A cycle may be missed whole, between two stays or with its anchor. So a share with nothing to spare is spent in many
/// short cycles: this many for each statement that its minimum share pays for.
const TIGHT_CYCLES: f64 = 2.0;
/// A listener who needs little should hear the statement several times in a stay of a minute, however thin the share.
const SMALL_NEED_GAP_US: f64 = 15e6;
/// The slowest listeners of a small revocation are those who lose its statement twice, so that comes this often. With fewer
/// symbols than these between, a minimum share would no longer bring newcomers their checkpoint at 20% loss.
const AWAITED_GAP_US: f64 = 4e6;
const LEAST_AWAITED_FRAMES: f64 = 4.0;
/// What a frame of symbols spends on its header and a short proof.
const FRAME_BYTES: usize = 30;
/// What a typical anchor takes.
const ANCHOR_BYTES: usize = 110;
/// Repeats of a statement of `s` bytes, `g` bytes apart, cost a listener who needs `n` bytes a wait of `g / 2` and a
/// share of `s / g` of its time. Their sum is least at `g = sqrt(2ns)`, and this factor allows for those who
/// need more than is typical, or lose some. A gap longer than the need would only make them wait for the statement.
const GAP_FACTOR: f64 = 4.0;
/// The higher a proof reaches, the more anchors it can be checked with, and a whole path needs none. Each of the first
/// few heights is worth this much more airtime.
const PREMIUM_PER_HEIGHT: f64 = 0.01;
const PREMIUM_HEIGHTS: u8 = 4;

/// One part of a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Anchor(Span),
    Symbols(Span),
}

/// The shape of one payload's cycles.
#[derive(Clone, Copy, Debug)]
pub struct Rhythm {
    geometry: Geometry,
    pub mtu: usize,
    /// See [`Audience::rider_bytes`].
    rider_bytes: usize,
    /// The height at which the symbols' proofs end. At the root's there are no anchors.
    top: u8,
    frame_leaves: u32,
    cycle_leaves: u32,
    /// One cycle in this many starts with the release's statement.
    pub cycles_per_statement: u32,
}

/// Who listens to a payload, and how much of the beam it has.
pub struct Audience {
    pub need_bytes: u64,
    pub share: f64,
    /// Whether some of them need about all of that share to be done within the promised time.
    pub is_tight: bool,
    /// See [`Item::is_awaited`](super::item::Item::is_awaited).
    pub is_awaited: bool,
    /// The length of the shards that ride on the symbols, or zero. A frame that may bear one has nothing else.
    pub rider_bytes: usize,
    /// The length of each frame of the statement that listeners need first.
    pub statement_frames: Vec<usize>,
}

/// What a typical anchor adds to a statement whose last frame has `last_len` bytes.
pub fn anchor_bytes(config: &LinkConfig, last_len: usize) -> usize {
    ANCHOR_BYTES + if last_len + ANCHOR_BYTES > config.mtu { config.frame_overhead } else { 0 }
}

impl Rhythm {
    /// The shape that serves `audience` soonest, or `None` if no symbol fits a frame.
    pub fn choose(geometry: Geometry, config: &LinkConfig, audience: &Audience) -> Option<Self> {
        let (size, need_bytes) = (geometry.symbol_size, audience.need_bytes as f64);
        let frame_cost = (config.frame_overhead + FRAME_BYTES) as f64;
        // A longer frame spends less on overhead, and a shorter one is sooner begun and sooner ended.
        let most_leaves = (config.mtu.saturating_sub(FRAME_BYTES) / size).clamp(1, wire::MAX_RUN as usize) as u32;
        let frame_leaves = ((need_bytes * frame_cost).sqrt() / size as f64).round() as u32;
        let frame_leaves = frame_leaves.max(audience.rider_bytes.div_ceil(size) as u32).clamp(1, most_leaves);
        let frame_bytes = frame_leaves as usize * size;
        let statement_bytes: usize = audience.statement_frames.iter().map(|len| len + config.frame_overhead).sum();
        let need_frames = (need_bytes / frame_bytes as f64).ceil();
        let anchor_bytes = anchor_bytes(config, audience.statement_frames.last().copied().unwrap_or(0));
        let statement_frames = (statement_bytes + anchor_bytes) as f64 / (frame_bytes as f64 + frame_cost);
        let gap_frames =
            (GAP_FACTOR * need_frames * statement_frames).sqrt().round().min(need_frames).clamp(2.0, MAX_CYCLE_FRAMES);
        let tight_frames = if audience.is_tight {
            let gap_bytes = config.bytes_in((audience.share * OPENING_GAP_S * 1e6) as u64) as f64;
            let cycle_bytes = (gap_bytes - statement_bytes as f64) / TIGHT_CYCLES - anchor_bytes as f64;
            (cycle_bytes / (frame_bytes as f64 + frame_cost)).round().max(1.0)
        } else {
            f64::INFINITY
        };
        let gap_frames = gap_frames.min(TIGHT_CYCLES * tight_frames);
        let frames_in = |micros: u64| (micros / config.airtime_us(frame_bytes + FRAME_BYTES)).max(1) as f64;
        let stay_frames = frames_in((audience.share * SMALL_NEED_GAP_US) as u64).max(2.0);
        let is_small = need_frames <= MAX_CYCLE_FRAMES && !audience.is_tight;
        let gap_frames = if is_small { gap_frames.min(stay_frames) } else { gap_frames };
        let awaited_frames = frames_in((audience.share * AWAITED_GAP_US) as u64).max(LEAST_AWAITED_FRAMES);
        let is_awaited = audience.is_awaited && need_frames <= MAX_CYCLE_FRAMES;
        let gap_frames = if is_awaited { gap_frames.min(awaited_frames) } else { gap_frames };
        let most_frames = gap_frames.min(frames_in(LONG_CYCLE_US)).min(tight_frames);

        let shapes = (0..=geometry.depth()).flat_map(|top| {
            // A shorter cycle has a shorter anchor, which may be the only one that fits.
            [1.0, 2.0, 4.0].map(|parts: f64| {
                let cycle_frames = (most_frames / parts).ceil();
                let cycles_per_statement = (gap_frames / cycle_frames).round() as u32;
                let cycle_leaves = (cycle_frames as u32 * frame_leaves).min(SUBTREE_LEAVES);
                let (mtu, rider_bytes) = (config.mtu, audience.rider_bytes);
                Self { geometry, mtu, rider_bytes, top, frame_leaves, cycle_leaves, cycles_per_statement }
            })
        });
        let costed = shapes.filter_map(|shape| Some((shape, shape.cost(config, audience, gap_frames)?)));
        costed.min_by(|(_, a), (_, b)| a.total_cmp(b)).map(|(shape, _)| shape)
    }

    /// The parts of the cycle that starts at leaf `first` of `visit`, and ends with it at the latest.
    pub fn cycle(&self, first: u32, visit: &Range<u32>) -> Option<Vec<Part>> {
        let end = visit.end.min(first + self.cycle_leaves);
        let start = first.saturating_sub(self.cycle_leaves).max(visit.start);
        let covered = start..visit.end.min(start + 2 * self.cycle_leaves);
        let mut parts = self.anchor(covered)?;
        let (mut next, spare_bytes) = (first, if self.rider_bytes > 0 { Rider::BYTES } else { 0 });
        while next < end {
            let spans =
                (1..=self.frame_leaves.min(end - next)).rev().map(|count| Span::leaves(next..next + count, self.top));
            let span = spans.into_iter().find(|span| self.size(Part::Symbols(*span)) + spare_bytes <= self.mtu)?;
            next += span.count;
            parts.push(Part::Symbols(span));
        }
        Some(parts)
    }

    /// About what a cycle takes, without a statement.
    pub fn bytes(&self) -> usize {
        let frames = self.cycle_leaves.div_ceil(self.frame_leaves) as usize;
        ANCHOR_BYTES + frames * FRAME_BYTES + self.cycle_leaves as usize * self.geometry.symbol_size
    }

    /// Rounds a leaf down to where a frame's proof is shortest.
    pub fn align(&self, leaf: u32) -> u32 {
        leaf - leaf % self.frame_leaves
    }

    /// Whether `part` may join a frame that has `len` bytes. Symbols never join a statement, which is repeated for
    /// listeners who need little and would wait for the longer frame.
    pub fn joins(&self, part: Part, len: usize, has_statement: bool) -> bool {
        len + self.size(part) <= self.mtu
            && !((has_statement || self.rider_bytes > 0) && matches!(part, Part::Symbols(_)))
    }

    fn size(&self, part: Part) -> usize {
        match part {
            Part::Anchor(span) => wire::nodes_size(&span),
            Part::Symbols(span) => wire::symbols_overhead(&span) + span.count as usize * self.geometry.symbol_size,
        }
    }

    /// The nodes over `leaves` with their path, highest first if one frame cannot hold it.
    fn anchor(&self, leaves: Range<u32>) -> Option<Vec<Part>> {
        let (depth, mut height, mut parts) = (self.geometry.depth(), self.top, Vec::new());
        while height < depth {
            let nodes = Span::leaves(leaves.clone(), height).at(height);
            let spans = (height + 1..=depth).rev().map(|top| Span {
                height,
                first: nodes.start,
                count: nodes.len() as u32,
                top,
            });
            let fits = |span: &Span| span.count <= wire::MAX_RUN && wire::nodes_size(span) <= self.mtu;
            let span = spans.into_iter().find(fits)?;
            parts.insert(0, Part::Anchor(span));
            height = span.top;
        }
        Some(parts)
    }

    /// The airtime for each symbol, over the payload's last subtree, whose leaves have the longest numbers.
    fn cost(&self, config: &LinkConfig, audience: &Audience, gap_frames: f64) -> Option<f64> {
        let subtree = self.geometry.leaves() - SUBTREE_LEAVES..self.geometry.leaves();
        let mut bytes = 0;
        for (number, first) in (0..).zip(subtree.clone().step_by(self.cycle_leaves as usize)) {
            let mut has_statement = number % self.cycles_per_statement == 0;
            let mut open = audience.statement_frames.last().copied().filter(|_| has_statement);
            for part in self.cycle(first, &subtree)? {
                let joined = open.filter(|len| self.joins(part, *len, has_statement));
                bytes += self.size(part) + if joined.is_some() { 0 } else { config.frame_overhead };
                has_statement &= joined.is_some();
                open = matches!(part, Part::Anchor(_)).then(|| joined.unwrap_or(0) + self.size(part));
            }
        }
        // Every shape repeats the statement about as often, so that only adds a constant.
        let statement_bytes = audience.statement_frames.iter().sum::<usize>() as f64;
        let cost =
            bytes as f64 / f64::from(SUBTREE_LEAVES) + statement_bytes / gap_frames / f64::from(self.frame_leaves);
        let heights =
            if self.top == self.geometry.depth() { PREMIUM_HEIGHTS } else { self.top.min(PREMIUM_HEIGHTS - 1) };
        Some(cost / (1.0 + PREMIUM_PER_HEIGHT * f64::from(heights)))
    }
}
