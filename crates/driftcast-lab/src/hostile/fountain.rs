//! Genuine symbols that a liar has not sent before, and that never finish their payload.

use std::collections::BTreeMap;
use std::sync::Arc;

use driftcast_core::payload::{PayloadId, SUBTREE_LEAVES};
use fastrand::Rng;

use super::arsenal::Target;
use super::choice::Choice;
use super::frames::Frames;

/// Where a liar has got to in each payload, with spare symbols and without.
#[derive(Default)]
pub(super) struct Fountains(BTreeMap<(PayloadId, bool), Fountain>);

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
    /// The next part, without a label. It is of any block but the last, and `with_spares` it uses up a block's leaves
    /// before it moves on. A payload of one block has only dependent symbols to spare, and a tiny one has none.
    pub fn next(&mut self, target: &Target, with_spares: bool, mtu: usize, rng: &mut Rng) -> Option<&[u8]> {
        let begin = || Fountain { offset: rng.u16(..).into(), ..Fountain::default() };
        let fountain = self.0.entry((target.spec.id, with_spares)).or_insert_with(begin);
        if fountain.sent == fountain.frames.len() {
            let geometry = target.spec.geometry();
            let per_block = geometry.block_leaves() / SUBTREE_LEAVES;
            let used = if with_spares { per_block } else { geometry.block_symbols.div_ceil(SUBTREE_LEAVES) };
            let block = (fountain.begun / used).checked_rem(geometry.blocks - 1);
            let subtree = |block| Choice::Subtree(block * per_block + (fountain.offset + fountain.begun) % per_block);
            fountain.frames = target.frames(block.map_or(Choice::Dependent, subtree), mtu);
            (fountain.begun, fountain.sent) = (fountain.begun + 1, 0);
        }
        let frame = fountain.frames.get(fountain.sent)?;
        fountain.sent += 1;
        Some(&frame[1..])
    }
}
