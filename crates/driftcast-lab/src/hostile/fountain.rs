//! Genuine symbols that a liar has not sent before, and that never finish their payload.

use std::collections::BTreeMap;
use std::sync::Arc;

use driftcast_core::payload::{PayloadId, SUBTREE_LEAVES};
use fastrand::Rng;

use super::arsenal::Target;
use super::choice::Choice;
use super::frames::Frames;

/// Which blocks a liar sends. None of these is ever the payload's last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Blocks {
    /// Each in turn, until all its leaves are used up.
    Exhausted,
    /// Each in turn, for as long as a newcomer would need.
    Solved,
    /// This one, or the first if this is the last.
    One(u32),
}

/// Where a liar has got to in each payload.
#[derive(Default)]
pub(super) struct Fountains(BTreeMap<(PayloadId, Blocks), Fountain>);

#[derive(Default)]
struct Fountain {
    /// Where it begins in each block, so that two liars send different symbols.
    offset: u32,
    /// How many subtrees it has begun.
    begun: u32,
    frames: Arc<Frames>,
    sent: usize,
}

impl Fountains {
    /// The next part, without a label. The `stride - 1` after it are passed over, as if they had been lost.
    /// A payload of one block has only dependent symbols to spare, and a tiny one has none.
    pub fn next(&mut self, target: &Target, blocks: Blocks, stride: usize, mtu: usize, rng: &mut Rng) -> Option<&[u8]> {
        let begin = || Fountain { offset: rng.u16(..).into(), ..Fountain::default() };
        let fountain = self.0.entry((target.spec.id, blocks)).or_insert_with(begin);
        if fountain.sent >= fountain.frames.len() {
            let geometry = target.spec.geometry();
            let per_block = geometry.block_leaves() / SUBTREE_LEAVES;
            let turn = match blocks {
                Blocks::Exhausted => fountain.begun / per_block,
                Blocks::Solved => fountain.begun / geometry.block_symbols.div_ceil(SUBTREE_LEAVES),
                Blocks::One(block) => block,
            };
            let subtree = |block| Choice::Subtree(block * per_block + (fountain.offset + fountain.begun) % per_block);
            fountain.frames =
                target.frames(turn.checked_rem(geometry.blocks - 1).map_or(Choice::Dependent, subtree), mtu);
            (fountain.begun, fountain.sent) = (fountain.begun + 1, 0);
        }
        let frame = fountain.frames.get(fountain.sent)?;
        fountain.sent += stride;
        Some(&frame[1..])
    }
}
