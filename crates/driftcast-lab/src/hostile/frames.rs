//! Prepared frames, and how a device cycles through them and aims them.

use std::sync::Arc;

use driftcast_core::payload::{MerkleCap, SUBTREE_HEIGHT, Span, Subtree};
use driftcast_core::statement::Statement;
use driftcast_core::wire::{self, Part};
use fastrand::Rng;
use rayon::prelude::*;

use super::arsenal::{Target, apart};
use super::choice::Choice;

const READ_AHEAD: usize = 16;

pub(super) type Frames = Vec<Vec<u8>>;

pub(super) fn of_statements<'a>(statements: impl Iterator<Item = &'a Statement>, mtu: usize) -> Frames {
    statements.filter_map(|statement| wire::statement_frames(statement, mtu)).flatten().collect()
}

/// One frame for each leaf, with as much of its path as fits. Each has the first label, which askers prefer.
pub(super) fn prove(target: &Target, merkle_cap: &MerkleCap, leaves: &[u32], mtu: usize, with_anchors: bool) -> Frames {
    let (spec, geometry) = (&target.spec, target.spec.geometry());
    let highest = |height, first, size: &dyn Fn(&Span) -> usize| {
        let spans = (height..=geometry.depth()).rev().map(|top| Span { height, first, count: 1, top });
        spans.into_iter().find(|span| size(span) < mtu)
    };
    let of_subtree = |leaves: &[u32]| {
        let mut frames = Frames::new();
        let share = geometry.bytes_of(geometry.block_of(leaves[0]));
        let block = &target.bytes[share.start as usize..share.end as usize];
        let subtree = Subtree::mint(spec, leaves[0] >> SUBTREE_HEIGHT, block).expect("the leaves lie in the payload");
        let (tree, mut anchored) = ((&subtree, merkle_cap), Vec::new());
        for &leaf in leaves {
            let Some(span) = highest(0, leaf, &|span| wire::symbols_overhead(span) + geometry.symbol_size) else {
                continue;
            };
            let above = |below: &Span| {
                highest(below.top, leaf >> below.top, &wire::nodes_size).filter(|span| span.top > below.top)
            };
            let anchors: Vec<Span> = std::iter::successors(above(&span), above).collect();
            for anchor in anchors.iter().rev().filter(|anchor| with_anchors && !anchored.contains(*anchor)) {
                frames.push(labelled(|out| wire::write_nodes(out, spec.id, anchor, &tree)));
            }
            anchored = anchors;
            frames.push(labelled(|out| {
                wire::write_symbols(out, spec.id, &span, &tree)?;
                out.extend_from_slice(subtree.symbols(leaf..leaf + 1));
                Some(())
            }));
        }
        frames
    };
    let by_subtree: Vec<_> = leaves.chunk_by(|a, b| a >> SUBTREE_HEIGHT == b >> SUBTREE_HEIGHT).collect();
    match by_subtree[..] {
        [leaves] => of_subtree(leaves),
        _ => apart(by_subtree.len(), || by_subtree.into_par_iter().flat_map_iter(of_subtree).collect()),
    }
}

fn labelled(write: impl FnOnce(&mut Vec<u8>) -> Option<()>) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::write_label(&mut frame, 0);
    write(&mut frame).expect("a subtree and the Merkle cap hold a leaf's whole path");
    frame
}

/// Goes round a set of frames in order, from a random place.
pub(super) struct Cycle {
    frames: Arc<Frames>,
    next: usize,
}

impl Cycle {
    pub fn new(frames: Arc<Frames>, rng: &mut Rng) -> Self {
        Self { next: rng.usize(..frames.len().max(1)), frames }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// No bytes, if there are no frames.
    pub fn next(&mut self) -> &[u8] {
        let Some(frame) = self.frames.get(self.next) else { return &[] };
        if self.next.is_multiple_of(READ_AHEAD) {
            // Read together, their cache misses overlap. A node would wait for each in turn.
            let ahead = self.frames[self.next..].iter().take(READ_AHEAD);
            std::hint::black_box(ahead.fold(0, |all, frame| all ^ frame.first().unwrap_or(&0)));
        }
        self.next = if self.next + 1 == self.frames.len() { 0 } else { self.next + 1 };
        frame
    }
}

/// The payload that the neighbours are busy with, which is where a frame does most harm.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Aim(Option<[u8; 2]>);

impl Aim {
    pub fn at(tag: [u8; 4]) -> Self {
        Self(Some([tag[0], tag[1]]))
    }

    pub fn is_at(self, target: &Target) -> bool {
        Some(target.spec.id.tag()) == self.0
    }

    pub fn overhear(&mut self, frame: &[u8]) {
        let tag_of = |part| match part {
            Part::Request(want) => Some([want.tag[0], want.tag[1]]),
            Part::Branch { tag, .. } => Some(tag),
            _ => None,
        };
        self.0 = wire::parts(frame).find_map(tag_of).or(self.0);
    }
}

/// The chosen symbols of several payloads. A payload's frames are prepared when they are first needed.
pub(super) struct Battery {
    choice: Choice,
    mtu: usize,
    targets: Vec<(Arc<Target>, Option<Cycle>)>,
    /// The last aim, and the place of its payload.
    aimed: (Aim, Option<usize>),
}

impl Battery {
    pub fn new(targets: Vec<Arc<Target>>, choice: Choice, mtu: usize) -> Self {
        let targets = targets.into_iter().map(|target| (target, None)).collect();
        Self { choice, mtu, targets, aimed: Default::default() }
    }

    /// Seven frames in eight are of the payload aimed at. `None` if no payload has a frame.
    pub fn next(&mut self, aim: Aim, rng: &mut Rng) -> Option<&[u8]> {
        if self.aimed.0 != aim {
            self.aimed = (aim, self.targets.iter().position(|(target, _)| aim.is_at(target)));
        }
        let count = self.targets.len();
        let aimed = aim.0.filter(|_| rng.u8(..8) > 0).and(self.aimed.1);
        let mut place = aimed.unwrap_or_else(|| rng.usize(..count.max(1)));
        for _ in 0..count {
            let (target, cycle) = &mut self.targets[place];
            if !cycle.get_or_insert_with(|| Cycle::new(target.frames(self.choice, self.mtu), rng)).is_empty() {
                return self.targets[place].1.as_mut().map(Cycle::next);
            }
            place = (place + 1) % count;
        }
        None
    }
}

/// Overwrites up to eight bytes from `at` with random ones.
pub(super) fn scribble(frame: &mut [u8], at: usize, rng: &mut Rng) {
    frame[at..].iter_mut().zip((rng.u64(..) | 1).to_le_bytes()).for_each(|(byte, noise)| *byte ^= noise);
}

pub(super) fn starts_with_head(mut frame: &[u8]) -> bool {
    matches!(Part::take(&mut frame), Some(Part::Head(_)))
}
