//! Decides how much proof each frame of a stream carries.
//!
//! A receiver keeps every node that it has verified, so a frame need prove only as far up as recent frames have
//! left unknown. Where a whole path does not fit beside a symbol, the upper nodes go ahead in anchor frames.

use std::collections::VecDeque;
use std::ops::Range;

use crate::payload::{Geometry, NODE_BYTES, Nodes, PayloadId, Span};
use crate::wire;

/// A frame can be checked by anyone who got one of this many frames before it.
const LOSSES_SURVIVED: usize = 8;
/// One frame in this many has a whole path, for those who have just tuned in.
const WHOLE_PATH_EVERY: u32 = 8;
/// An anchor is sent after this many frames, and covers twice as many, so that losing one costs nothing.
pub const ANCHOR_EVERY: u32 = 8;
/// The same two numbers for a guest that draws, which is there from the first frame and asks again for what it misses.
const DRAWN: (usize, u32) = (3, 16);
const LEAN_HEIGHT: usize = 2;
/// A frame of a burst has room for this many nodes. The few that need more leave out a symbol.
const BURST_NODES: usize = 8;
/// The most that a part of symbols takes beside them and their proof.
const HEADER_BYTES: usize = 8;

/// The room for each frame of a burst. All are padded to the longest, so none should be much longer than the usual one.
pub fn burst_room(geometry: &Geometry, mtu: usize) -> usize {
    let (size, spare) = (geometry.symbol_size, HEADER_BYTES + BURST_NODES * NODE_BYTES);
    let with_whole_path = HEADER_BYTES + usize::from(geometry.depth()) * NODE_BYTES + size;
    (mtu.saturating_sub(spare) / size * size + spare).max(with_whole_path).min(mtu)
}

#[derive(Default)]
pub struct ProofPlanner {
    /// The last leaf of each recent frame.
    recent: VecDeque<u32>,
    /// Frames of symbols since the last whole path or anchor.
    since_whole: u32,
    anchored: Range<u32>,
    /// What is left to send of an anchor that takes several frames, highest last.
    anchors: Vec<Span>,
    /// The height at which the receiver trusts the nodes over all leaves to come, if that is not only the root.
    top: Option<u8>,
}

/// What a stream has ready.
pub struct Run {
    pub id: PayloadId,
    pub geometry: Geometry,
    /// The leaves that the stream can send next.
    pub leaves: Range<u32>,
    /// How many of them are wanted.
    pub limit: u32,
}

impl Run {
    /// What a frame has left for a proof beside one symbol.
    fn spare_bytes(&self, room: usize) -> Option<usize> {
        let first = Span::leaves(self.leaves.start..self.leaves.start + 1, 0);
        room.checked_sub(self.geometry.symbol_size + wire::symbols_overhead(&first))
    }

    /// The height at which proofs end, if a whole path does not fit.
    fn lean_top(&self, room: usize, depth: u8) -> Option<u8> {
        let nodes = self.spare_bytes(room)? / NODE_BYTES;
        (nodes < depth.into()).then(|| nodes.min(LEAN_HEIGHT) as u8)
    }
}

pub enum Written {
    Anchor,
    /// The caller appends these leaves' symbols.
    Symbols(Range<u32>),
    TooLarge,
}

impl ProofPlanner {
    /// A planner whose whole paths end at `top`.
    pub fn below(top: u8) -> Self {
        Self { top: Some(top), ..Self::default() }
    }

    fn depth(&self, run: &Run) -> u8 {
        run.geometry.depth().min(self.top.unwrap_or(u8::MAX))
    }

    /// Makes the next frame useful to someone who has heard none before.
    pub fn restart(&mut self) {
        (self.anchored, self.since_whole) = (0..0, WHOLE_PATH_EVERY);
    }

    /// Whether upper nodes have gone ahead in frames of their own since the last restart.
    pub fn uses_anchors(&self) -> bool {
        !self.anchored.is_empty()
    }

    /// Makes the next frame carry its whole path, if that fits beside a symbol.
    pub fn forget_recent(&mut self) {
        self.recent.clear();
    }

    /// Appends one part of at most `room` bytes.
    pub fn write(&mut self, run: &Run, tree: &impl Nodes, room: usize, out: &mut Vec<u8>) -> Written {
        let (first, depth, size) = (run.leaves.start, self.depth(run), run.geometry.symbol_size);
        if run.spare_bytes(room).is_none() {
            return Written::TooLarge;
        }
        let path_bytes = usize::from(depth) * NODE_BYTES;
        let lean_top = run.lean_top(room, depth);
        if let Some(height) = lean_top {
            if self.since_whole >= ANCHOR_EVERY || !self.anchored.contains(&first) {
                self.plan_anchor(run, height, room);
            }
            if let Some(span) = self.anchors.pop() {
                return wire::write_nodes(out, run.id, &span, tree).map_or(Written::TooLarge, |()| Written::Anchor);
            }
        }
        let (first_whole, whole_every) = if self.top.is_some() { DRAWN } else { (LOSSES_SURVIVED, WHOLE_PATH_EVERY) };
        let is_whole = self.recent.len() < first_whole
            || self.since_whole + 1 >= whole_every
            || path_bytes * if self.top.is_some() { 20 } else { 11 } <= room;
        // The highest bit in which two leaves differ gives the height at which their paths meet.
        let differing = self.recent.iter().fold(0, |bits, old| bits | (old ^ first));
        let top = |last: u32| {
            let by_recent = || (differing | (first ^ last)).checked_ilog2().unwrap_or(0) as u8;
            lean_top.unwrap_or_else(|| if is_whole { depth } else { by_recent().min(depth) })
        };
        let end = if lean_top.is_some() { self.anchored.end.min(run.leaves.end) } else { run.leaves.end };
        let most = ((room / size) as u32).min(end - first).min(run.limit).clamp(1, wire::MAX_RUN);
        let spans = (1..=most).rev().map(|count| Span::leaves(first..first + count, top(first + count - 1)));
        let Some(span) =
            spans.into_iter().find(|span| wire::symbols_overhead(span) + span.count as usize * size <= room)
        else {
            return Written::TooLarge;
        };
        if wire::write_symbols(out, run.id, &span, tree).is_none() {
            return Written::TooLarge;
        }
        self.since_whole = if span.top == depth { 0 } else { self.since_whole + 1 };
        self.recent.truncate(LOSSES_SURVIVED - 1);
        self.recent.push_front(first + span.count - 1);
        Written::Symbols(first..first + span.count)
    }

    fn plan_anchor(&mut self, run: &Run, mut height: u8, room: usize) {
        let per_frame = (room / run.geometry.symbol_size) as u32;
        let end = run.leaves.start + 2 * ANCHOR_EVERY * per_frame;
        self.anchored = run.leaves.start..run.leaves.end.min(end);
        (self.since_whole, self.anchors) = (0, Vec::new());
        loop {
            let nodes = Span::leaves(self.anchored.clone(), height).at(height);
            let span = |top| Span { height, first: nodes.start, count: nodes.end - nodes.start, top };
            let depth = self.depth(run);
            match (height + 1..=depth).rev().map(span).find(|span| wire::nodes_size(span) <= room) {
                Some(span) if span.top == depth => return self.anchors.push(span),
                Some(span) => {
                    self.anchors.push(span);
                    height = span.top;
                }
                None => self.anchored.end = self.anchored.start + (self.anchored.len() as u32).div_ceil(2),
            }
        }
    }
}
