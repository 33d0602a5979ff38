//! How a payload's length and symbol size determine its blocks and its tree, and which symbol size to choose.

use core::ops::Range;

use super::{CODEC_LINEAR, NODE_BYTES};
use crate::{MIN_MTU, encoding};

/// The height of a subtree: the part of a tree whose symbols are minted together.
pub const SUBTREE_HEIGHT: u8 = 8;
/// The symbols in one subtree.
pub const SUBTREE_LEAVES: u32 = 1 << SUBTREE_HEIGHT;
pub(super) const MAX_DEPTH: u8 = 24;
pub(super) const MAX_SYMBOL_BYTES: usize = 1400;
/// Larger blocks let a hostile choice of genuine symbols cost seconds to solve.
const MAX_BLOCK_SYMBOLS: u64 = 1024;
/// Committed symbols for each source symbol. Blind senders then repeat each other about 3% of the time.
pub(super) const EXPANSION: u32 = 16;
/// Every device builds a linear payload's whole tree at each release, at a cost of its length for each leaf.
const MAX_LINEAR_HEIGHT: u8 = 12;
/// The smallest size chosen for the linear codec's symbols, which is what the smallest MTU has room for.
pub const MIN_LINEAR_SYMBOL_BYTES: u64 = MIN_MTU as u64 - LEAN_FRAME_BYTES;
/// The largest size chosen for them. Larger symbols would pad a small step.
pub const MAX_LINEAR_SYMBOL_BYTES: u64 = 400;
/// A frame's header with two nodes. The largest linear symbol leaves this much of a short frame.
pub const LEAN_FRAME_BYTES: u64 = 8 + 2 * NODE_BYTES as u64;
/// The same with a whole path.
const WHOLE_FRAME_BYTES: u64 = 8 + MAX_LINEAR_HEIGHT as u64 * NODE_BYTES as u64;
/// What a symbol costs beside its bytes: a lean frame's header, and a typical link's own.
const SYMBOL_COST_BYTES: u64 = 64;
const RESIZING_GAIN: f64 = 1.12;

/// Zeros are put in *front* of the payload to fill the blocks, so that its last `n` bytes, which are what a
/// device lacks of a patch log, lie in as few symbols as can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    /// The payload's length, without padding.
    pub len: u64,
    /// The bytes in one symbol.
    pub symbol_size: usize,
    /// How many blocks the payload is cut into. Each is solved by itself.
    pub blocks: u32,
    /// Source symbols in each block.
    pub block_symbols: u32,
    /// Each block has `2^block_height` leaves.
    pub block_height: u8,
}

impl Geometry {
    pub(super) fn of(codec: u8, len: u64, symbol_size: u16) -> Self {
        let shape = Self::new(len, symbol_size);
        let most = if codec == CODEC_LINEAR { MAX_LINEAR_HEIGHT } else { MAX_DEPTH };
        Self { block_height: shape.block_height.min(most), ..shape }
    }

    fn new(len: u64, symbol_size: u16) -> Self {
        let symbols = len.div_ceil(symbol_size.max(1).into()).max(1);
        let blocks = symbols.div_ceil(MAX_BLOCK_SYMBOLS);
        let block_symbols = symbols.div_ceil(blocks) as u32;
        let block_height = (block_symbols * EXPANSION).max(SUBTREE_LEAVES).next_power_of_two().ilog2() as u8;
        Self { len, symbol_size: symbol_size.into(), blocks: blocks as u32, block_symbols, block_height }
    }

    /// The shape that crosses links of `mtu` bytes fastest.
    pub(super) fn choose(len: u64, mtu: usize) -> Self {
        let mtu = mtu.clamp(MIN_MTU, MAX_SYMBOL_BYTES);
        let with_nodes = |nodes: &dyn Fn(&Self) -> usize| {
            let shapes = (1..mtu as u16).rev().map(|size| Self::new(len, size));
            shapes.into_iter().find(|shape| shape.header_bytes() + nodes(shape) * NODE_BYTES + shape.symbol_size <= mtu)
        };
        let lean = with_nodes(&|_| 1).expect("the smallest MTU has room for a symbol and one node");
        // A frame with its whole path is useful at once. A lean one needs anchors, and the first may be lost.
        let frames = |shape: &Self| len.div_ceil(shape.symbol_size as u64);
        let best = with_nodes(&|shape| shape.depth().into())
            .filter(|whole| whole.symbol_size * 5 >= mtu * 4 || frames(whole) <= frames(&lean) * 9 / 8 + 1)
            .unwrap_or(lean);
        // Even the symbols out, so that frames carry no padding.
        let symbols = u64::from(best.blocks * best.block_symbols);
        Self::new(len, len.div_ceil(symbols).max(1) as u16)
    }

    /// The symbol size for a linear payload on links of `mtu` bytes, whose listeners mostly lack one of `steps`.
    ///
    /// Leaves of another size are no use with those that listeners have, so `current` stays unless it is much worse.
    pub fn linear_symbol_size(mtu: usize, steps: &[u64], current: Option<u16>) -> u16 {
        let mtu = mtu.clamp(MIN_MTU, MAX_SYMBOL_BYTES) as u64;
        // A short frame has one symbol and two nodes. A long one has room for a few symbols and their whole path.
        let (lean, long) = (mtu - LEAN_FRAME_BYTES, mtu - WHOLE_FRAME_BYTES);
        let largest =
            if lean <= MAX_LINEAR_SYMBOL_BYTES { lean } else { long / long.div_ceil(MAX_LINEAR_SYMBOL_BYTES) };
        // Airtime for each byte that is lacked: by those who are one step behind, and by those who are far behind.
        let cost = |size: &u64| {
            let symbols: u64 = steps.iter().map(|step| step.div_ceil(*size)).sum();
            let near = symbols as f64 / steps.iter().sum::<u64>().max(1) as f64;
            (near + 1.0 / *size as f64) * (size + SYMBOL_COST_BYTES) as f64
        };
        let sizes = (MIN_LINEAR_SYMBOL_BYTES..largest).step_by(8).chain([largest]);
        let best = sizes.min_by(|a, b| cost(a).total_cmp(&cost(b))).unwrap_or(largest);
        let allowed = MIN_LINEAR_SYMBOL_BYTES..=largest;
        let stays = |size: &u64| allowed.contains(size) && cost(size) <= cost(&best) * RESIZING_GAIN;
        current.map(u64::from).filter(stays).unwrap_or(best) as u16
    }

    /// The most that a frame with one symbol spends on other things than the symbol and its proof:
    /// label, kind, tag and leaf number.
    fn header_bytes(&self) -> usize {
        4 + encoding::size(&(u64::from(self.blocks) << self.block_height).saturating_sub(1))
    }

    /// The height of the tree's root.
    pub fn depth(&self) -> u8 {
        self.block_height + self.blocks.next_power_of_two().ilog2() as u8
    }

    /// The symbols that are committed for each block.
    pub fn block_leaves(&self) -> u32 {
        1 << self.block_height
    }

    /// The symbols that are committed for the whole payload.
    pub fn leaves(&self) -> u32 {
        self.blocks << self.block_height
    }

    /// How many subtrees those make.
    pub fn subtrees(&self) -> u32 {
        self.leaves() >> SUBTREE_HEIGHT
    }

    /// The block that a leaf's symbol encodes.
    pub fn block_of(&self, leaf: u32) -> u32 {
        leaf >> self.block_height
    }

    /// The leaves of a block's symbols.
    pub fn leaves_of(&self, block: u32) -> Range<u32> {
        block << self.block_height..(block + 1) << self.block_height
    }

    /// A leaf's RaptorQ encoding symbol id. Only repair symbols are committed, as a receiver may know source symbols.
    pub fn esi(&self, leaf: u32) -> u32 {
        self.block_symbols + leaf % self.block_leaves()
    }

    /// The length of a block, with any padding.
    pub fn block_bytes(&self) -> usize {
        self.block_symbols as usize * self.symbol_size
    }

    fn padding(&self) -> u64 {
        u64::from(self.blocks) * self.block_bytes() as u64 - self.len
    }

    /// The payload's bytes that lie in a block. Whatever else the block has is zeros in front of them.
    pub fn bytes_of(&self, block: u32) -> Range<u64> {
        let edge = |block: u32| (u64::from(block) * self.block_bytes() as u64).saturating_sub(self.padding());
        edge(block)..edge(block + 1)
    }

    /// How many of a block's first source symbols are known to someone who has the payload's first `known` bytes.
    pub fn known_symbols(&self, block: u32, known: u64) -> u32 {
        let whole = (self.padding() + known) / self.symbol_size as u64;
        whole.saturating_sub(u64::from(block * self.block_symbols)).min(self.block_symbols.into()) as u32
    }
}
