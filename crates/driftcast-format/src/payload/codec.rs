//! Minting and solving. Every call into `raptorq` that could panic has its sizes fixed by a [`Geometry`].

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use raptorq::{EncodingPacket, ObjectTransmissionInformation, SourceBlockDecoder, SourceBlockEncoder};

use super::plans::plan;
use super::proof::Salt;
use super::{
    CODEC_LINEAR, CODEC_RAPTORQ, Geometry, MerkleCap, Node, Nodes, PayloadSpec, SUBTREE_HEIGHT, SUBTREE_LEAVES, digest,
    linear,
};
use crate::sha256;

/// Each block is a RaptorQ object of its own, since RaptorQ numbers at most 256 blocks.
fn parameters(geometry: &Geometry) -> ObjectTransmissionInformation {
    ObjectTransmissionInformation::new(geometry.block_bytes() as u64, geometry.symbol_size as u16, 1, 1, 1)
}

/// Makes the leaves of one block.
enum Encoder {
    RaptorQ(SourceBlockEncoder),
    Linear(linear::Encoder),
}

impl Encoder {
    /// `bytes` is the block's share of the payload.
    fn new(codec: u8, geometry: &Geometry, salt: Salt, bytes: &[u8]) -> Self {
        if codec == CODEC_LINEAR {
            return Self::Linear(linear::Encoder::new(geometry, salt.digest, bytes));
        }
        let plan = plan(geometry.block_symbols as u16);
        let encoder = |block: &[u8]| SourceBlockEncoder::with_encoding_plan(0, &parameters(geometry), block, &plan);
        Self::RaptorQ(match geometry.block_bytes() - bytes.len() {
            0 => encoder(bytes),
            padding => encoder(&[&vec![0; padding], bytes].concat()),
        })
    }

    /// A subtree's symbols, from the block's leaf `first` on.
    fn subtree(&self, first: u32) -> Vec<Vec<u8>> {
        match self {
            Self::RaptorQ(encoder) => {
                encoder.repair_packets(first, SUBTREE_LEAVES).into_iter().map(|packet| packet.split().1).collect()
            }
            Self::Linear(encoder) => (first..first + SUBTREE_LEAVES).map(|leaf| encoder.leaf(leaf)).collect(),
        }
    }
}

/// 256 neighbouring symbols, and the nodes over them.
#[derive(Clone, Debug)]
pub struct Subtree {
    index: u32,
    symbols: Bytes,
    heap: Arc<[Node]>,
}

impl Subtree {
    /// Mints subtree `index` from its block's share of the payload ([`Geometry::bytes_of`]). The result is only as
    /// good as those bytes: compare its root with the Merkle cap.
    pub fn mint(spec: &PayloadSpec, index: u32, block_bytes: &[u8]) -> Option<Self> {
        let (geometry, salt) = (spec.geometry(), Salt::of(spec));
        let share =
            (index < geometry.subtrees()).then(|| geometry.bytes_of(geometry.block_of(index << SUBTREE_HEIGHT)))?;
        (block_bytes.len() as u64 == share.end - share.start)
            .then(|| Self::mint_with(&Encoder::new(spec.codec, &geometry, salt, block_bytes), &geometry, salt, index))
    }

    /// The roots of `subtrees`, which must lie in the block that `block_bytes` is the share of.
    #[doc(hidden)]
    pub fn roots(spec: &PayloadSpec, subtrees: Range<u32>, block_bytes: &[u8]) -> Vec<Node> {
        Self::roots_with(spec.codec, &spec.geometry(), Salt::of(spec), subtrees, block_bytes)
    }

    fn roots_with(codec: u8, geometry: &Geometry, salt: Salt, subtrees: Range<u32>, block_bytes: &[u8]) -> Vec<Node> {
        let encoder = Encoder::new(codec, geometry, salt, block_bytes);
        subtrees.map(|index| Self::mint_with(&encoder, geometry, salt, index).root()).collect()
    }

    fn mint_with(encoder: &Encoder, geometry: &Geometry, salt: Salt, index: u32) -> Self {
        Self::over(salt, index, encoder.subtree((index << SUBTREE_HEIGHT) % geometry.block_leaves()))
    }

    /// The subtree that has these symbols.
    pub(super) fn over(salt: Salt, index: u32, symbols: Vec<Vec<u8>>) -> Self {
        let first = index << SUBTREE_HEIGHT;
        let leaves: Vec<_> = (first..).zip(&symbols).map(|(leaf, symbol)| salt.hash(0, leaf, symbol)).collect();
        Self { index, symbols: symbols.concat().into(), heap: salt.build(0, first, &leaves).into() }
    }

    /// Its place among the payload's subtrees.
    pub fn index(&self) -> u32 {
        self.index
    }

    /// The size of its symbols and nodes.
    pub fn memory_bytes(&self) -> u64 {
        (self.symbols.len() + size_of_val(&*self.heap)) as u64
    }

    /// The node above all of its symbols.
    pub fn root(&self) -> Node {
        self.heap[1]
    }

    /// The symbols of `leaves`, which must lie in this subtree, end to end.
    pub fn symbols(&self, leaves: Range<u32>) -> &[u8] {
        let size = self.symbols.len() / SUBTREE_LEAVES as usize;
        &self.symbols[(leaves.start % SUBTREE_LEAVES) as usize * size..][..leaves.len() * size]
    }
}

impl Nodes for Subtree {
    #[inline]
    fn node(&self, height: u8, index: u32) -> Option<Node> {
        let below = SUBTREE_HEIGHT.checked_sub(height)?;
        (index >> below == self.index).then(|| self.heap[((1 << below) + index % (1 << below)) as usize])
    }
}

/// Builds a payload's whole tree, in batches that the caller can spread over threads.
pub struct Coder {
    codec: u8,
    bytes: Bytes,
    geometry: Geometry,
    salt: Salt,
}

impl Coder {
    /// Codes with RaptorQ, for a fleet whose smallest frames are `mtu` bytes.
    pub fn new(bytes: Bytes, mtu: usize) -> Self {
        let symbol_size = Geometry::choose(bytes.len() as u64, mtu).symbol_size;
        Self::with_symbol_size(bytes, symbol_size as u16)
    }

    /// Codes with RaptorQ.
    pub fn with_symbol_size(bytes: Bytes, symbol_size: u16) -> Self {
        Self::with_codec(CODEC_RAPTORQ, bytes, symbol_size)
    }

    /// Codes `bytes` as `spec` says. They are its payload only if the result has its root.
    pub fn of(spec: &PayloadSpec, bytes: Bytes) -> Self {
        Self::with_codec(spec.codec, bytes, spec.symbol_size)
    }

    /// The result is a valid payload only if the sizes suit the codec: see [`PayloadSpec::is_valid`].
    pub fn with_codec(codec: u8, bytes: Bytes, symbol_size: u16) -> Self {
        let geometry = Geometry::of(codec, bytes.len() as u64, symbol_size);
        let salt = Salt { digest: digest(&sha256(&bytes), symbol_size), depth: geometry.depth() };
        Self { codec, bytes, geometry, salt }
    }

    /// The subtrees, in batches that are worth a thread each. A RaptorQ block takes long to prepare, and is one batch.
    pub fn batches(&self) -> Vec<Range<u32>> {
        let size = if self.codec == CODEC_LINEAR { 1 } else { self.geometry.block_leaves() >> SUBTREE_HEIGHT };
        (0..self.geometry.subtrees()).step_by(size as usize).map(|first| first..first + size).collect()
    }

    /// The roots of a batch's subtrees.
    pub fn index(&self, batch: Range<u32>) -> Vec<Node> {
        let share = self.geometry.bytes_of(self.geometry.block_of(batch.start << SUBTREE_HEIGHT));
        let bytes = &self.bytes[share.start as usize..share.end as usize];
        Subtree::roots_with(self.codec, &self.geometry, self.salt, batch, bytes)
    }

    /// `indexed` is the result of [`Self::index`] for every batch, in order.
    pub fn finish(&self, indexed: Vec<Vec<Node>>) -> (PayloadSpec, MerkleCap) {
        let merkle_cap = MerkleCap::build(self.salt, indexed.concat());
        let (len, symbol_size) = (self.geometry.len, self.geometry.symbol_size as u16);
        (PayloadSpec::from((self.codec, len, symbol_size, self.salt.digest, merkle_cap.root())), merkle_cap)
    }

    /// Does it all on this thread.
    pub fn run(&self) -> (PayloadSpec, MerkleCap) {
        self.finish(self.batches().into_iter().map(|batch| self.index(batch)).collect())
    }
}

/// Solves one RaptorQ block from its first source symbols, end to end in `known`, and from symbols by leaf.
/// Returns the block's share of the payload.
#[doc(hidden)]
pub fn solve<'a>(
    geometry: &Geometry,
    block: u32,
    known: &'a [u8],
    symbols: impl Iterator<Item = (u32, &'a [u8])>,
) -> Option<Bytes> {
    let by_esi = (0..).zip(known.chunks_exact(geometry.symbol_size));
    let by_esi = by_esi.chain(symbols.map(|(leaf, symbol)| (geometry.esi(leaf), symbol)));
    let packets = by_esi.map(|(esi, symbol)| EncodingPacket::new(raptorq::PayloadId::new(0, esi), symbol.to_vec()));
    let solved = SourceBlockDecoder::new(0, &parameters(geometry), geometry.block_bytes() as u64).decode(packets)?;
    let share = geometry.bytes_of(block);
    Some(Bytes::from(solved).slice(geometry.block_bytes() - (share.end - share.start) as usize..))
}
