//! Capsules: a small release in as few frames as its bytes need.
//!
//! A *capsule* is the last bytes of a release's newest payload, followed by its packed statement. It is cut into symbols
//! from the end, and a *shard* is the value at one point of the polynomial that has them as coefficients. That is a
//! Reed-Solomon code. A receiver takes out the symbols that it knows, so any shards will do, as many as it lacks symbols.
//!
//! Nothing here is signed or proved. The receiver checks the statement that comes out as it would any other, and the
//! bytes against that statement's digest. Each shard [names](Shard::follows) those sent just before it, which lets a
//! listener tell them from junk.

#[cfg(test)]
mod tests;

use raptorq::{Octet, Symbol};

use crate::payload::linear::{add_scaled, eliminate, row};
use crate::statement::MAX_ENDING_BYTES;
use crate::{ClassId, encoding, hash};

/// The first byte of a part that has a shard.
pub(crate) const PART_KIND: u8 = 0x06;
/// Junk can make a listener solve for this many symbols with each frame, which must cost far less than a signature check.
pub const MAX_SYMBOLS: usize = 16;
/// The longest packed statement.
pub const MAX_STATEMENT_BYTES: usize = 1024;
/// The largest symbol.
pub const MAX_SYMBOL_BYTES: usize = 1450;
/// The statement's length ends the capsule.
pub const TRAILER_BYTES: usize = 2;
/// Junk that passes for one shard takes 2^48 hashes, or hours of a GPU, and costs a listener only that shard.
const NAME_BYTES: usize = 6;
/// The class's tag, the start, the length with the count of names, and the point.
const HEADER_BYTES: usize = 6;
/// The count of names has the bits above these.
const LEN_BITS: u32 = 14;

/// The start of a hash of a whole shard.
pub type Name = [u8; NAME_BYTES];

/// What all the shards of one capsule say about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape {
    class_tag: u8,
    /// The low bits of the position in the log at which the capsule starts.
    start: u16,
    len: usize,
    symbol_size: usize,
}

impl Shape {
    fn checked(self) -> Option<Self> {
        let fits = (TRAILER_BYTES..=MAX_ENDING_BYTES + MAX_STATEMENT_BYTES + TRAILER_BYTES).contains(&self.len)
            && (1..=MAX_SYMBOL_BYTES).contains(&self.symbol_size)
            && self.symbols(0) <= MAX_SYMBOLS;
        fits.then_some(self)
    }

    /// Whether the capsule may be of this class. One class in 256 has its tag by chance.
    pub fn may_be_of(&self, class: ClassId) -> bool {
        self.class_tag == class.0[0]
    }

    /// How many of the capsule's first bytes come before `position` in the log, if that seems to lie within it.
    pub fn bytes_before(&self, position: u64) -> Option<usize> {
        Some(usize::from((position as u16).wrapping_sub(self.start))).filter(|before| *before < self.len)
    }

    /// The bytes in one symbol.
    pub fn symbol_size(&self) -> usize {
        self.symbol_size
    }

    /// How many shards a receiver needs that knows the capsule's first `known_bytes`.
    pub fn symbols(&self, known_bytes: usize) -> usize {
        self.len.saturating_sub(known_bytes).div_ceil(self.symbol_size)
    }
}

/// The end of a payload, and the statement that names the payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Capsule {
    shape: Shape,
    bytes: Vec<u8>,
    payload_bytes: usize,
}

impl Capsule {
    /// `payload` starts at position `start` of the class's log. `None` if a size is over its limit.
    pub fn new(class: ClassId, start: u64, payload: &[u8], statement: &[u8], symbol_size: usize) -> Option<Self> {
        let bytes = [payload, statement, &u16::try_from(statement.len()).ok()?.to_le_bytes()].concat();
        let shape = Shape { class_tag: class.0[0], start: start as u16, len: bytes.len(), symbol_size };
        Self::from_bytes(shape.checked()?, bytes)
    }

    fn from_bytes(shape: Shape, bytes: Vec<u8>) -> Option<Self> {
        let (rest, trailer) = bytes.split_last_chunk()?;
        let statement_bytes = usize::from(u16::from_le_bytes(*trailer));
        let payload_bytes = rest.len().checked_sub(statement_bytes)?;
        let fits = payload_bytes <= MAX_ENDING_BYTES && statement_bytes <= MAX_STATEMENT_BYTES;
        fits.then_some(Self { shape, bytes, payload_bytes })
    }

    /// Solves for a capsule that starts with `known`, from as many of the first `shards` as that takes.
    /// `None` if they are too few, are of two shapes, or repeat a point. Wrong input mostly gives a wrong capsule.
    pub fn solve(known: &[u8], shards: &[Shard<'_>]) -> Option<Self> {
        let shape = shards.first()?.shape;
        let (size, unknowns) = (shape.symbol_size, shape.symbols(known.len()));
        let shards = shards.get(..unknowns).filter(|shards| shards.iter().all(|shard| shard.shape == shape))?;
        let known = known.get(..shape.len.saturating_sub(unknowns * size))?;
        // Each row is a symbol and then its coefficients, which are zeros in the known ones.
        let known_symbols = symbols(known, size, size + unknowns);
        let equation = |shard: &Shard<'_>| {
            let mut powers = powers(shard.point);
            let cells = shard.symbol.iter().copied().chain(powers.by_ref().take(unknowns));
            let mut equation = row(cells.collect(), size + unknowns);
            known_symbols.iter().zip(powers).for_each(|(symbol, power)| add_scaled(&mut equation, symbol, power));
            equation
        };
        let mut rows: Vec<_> = shards.iter().map(equation).collect();
        eliminate(&mut rows, size..size + unknowns).ok()?;
        let mut bytes = known.to_vec();
        rows.iter().rev().for_each(|row| bytes.extend_from_slice(&row.as_bytes()[..size]));
        bytes.drain(..bytes.len() - shape.len);
        Self::from_bytes(shape, bytes)
    }

    /// What its shards say about it.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// What it has of the payload.
    pub fn payload(&self) -> &[u8] {
        &self.bytes[..self.payload_bytes]
    }

    /// The packed statement.
    pub fn statement(&self) -> &[u8] {
        &self.bytes[self.payload_bytes..self.bytes.len() - TRAILER_BYTES]
    }

    /// Appends the shard at `point` to a frame, and returns its name. It follows up to three others, latest first.
    pub fn write_shard(&self, out: &mut Vec<u8>, point: u8, follows: &[Name]) -> Name {
        let Shape { class_tag, start, len, symbol_size } = self.shape;
        let mut sum = row(Vec::new(), symbol_size);
        for (symbol, power) in symbols(&self.bytes, symbol_size, symbol_size).iter().zip(powers(point)) {
            add_scaled(&mut sum, symbol, power);
        }
        let sizes = (follows.len() << LEN_BITS | len) as u16;
        let header = encoding::encode(&(class_tag, start.to_le_bytes(), sizes.to_le_bytes(), point));
        let shard = [&header, follows.as_flattened(), &sum.as_bytes()[..symbol_size]].concat();
        encoding::append(out, &(PART_KIND, &shard));
        name_of(&shard)
    }
}

/// The length of a part with a shard that has a symbol of `symbol_size`, and follows so many `names`.
pub fn part_bytes(symbol_size: usize, names: usize) -> usize {
    let shard_bytes = HEADER_BYTES + names * NAME_BYTES + symbol_size;
    1 + encoding::size(&shard_bytes) + shard_bytes
}

/// The symbols of `bytes`, last first, as rows of `row_bytes`. Zeros go in front of the one that is not full.
fn symbols(bytes: &[u8], size: usize, row_bytes: usize) -> Vec<Symbol> {
    bytes.rchunks(size).map(|chunk| row([&vec![0; size - chunk.len()], chunk].concat(), row_bytes)).collect()
}

fn powers(point: u8) -> impl Iterator<Item = u8> {
    std::iter::successors(Some(1), move |power| Some((Octet::new(*power) * Octet::new(point)).byte()))
}

fn name_of(shard: &[u8]) -> Name {
    hash::cut(&[b"driftcast shard\0", shard])
}

/// One equation in a capsule's symbols, taken apart but not checked.
#[derive(Clone, Copy, Debug)]
pub struct Shard<'a> {
    /// The whole shard, as it is sent.
    pub bytes: &'a [u8],
    /// What it says of its capsule.
    pub shape: Shape,
    /// Where the polynomial was evaluated. A second shard with the same point adds nothing.
    pub point: u8,
    /// The shards of its capsule that were sent just before it, latest first.
    pub follows: &'a [Name],
    symbol: &'a [u8],
}

impl<'a> Shard<'a> {
    /// It costs no hash. `None` if a size is over its limit.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = bytes;
        let (class_tag, start, sizes, point) = encoding::take(&mut rest)?;
        let (start, sizes) = (u16::from_le_bytes(start), usize::from(u16::from_le_bytes(sizes)));
        let (names, symbol) = rest.split_at_checked((sizes >> LEN_BITS) * NAME_BYTES)?;
        let shape = Shape { class_tag, start, len: sizes % (1 << LEN_BITS), symbol_size: symbol.len() }.checked()?;
        Some(Self { bytes, shape, point, follows: names.as_chunks().0, symbol })
    }

    /// What later shards call it.
    pub fn name(&self) -> Name {
        name_of(self.bytes)
    }
}
