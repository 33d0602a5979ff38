//! Capsules: a small release in as few frames as its bytes need.
//!
//! A *capsule* is the last bytes of a release's newest payload, followed by its packed statement. It is cut into symbols
//! from the end, and a *shard* is the value at one point of the polynomial that has them as coefficients. That is a
//! Reed-Solomon code. A receiver takes out the symbols that it knows, so any shards will do, as many as it lacks symbols.
//!
//! Nothing here is signed or proved. The receiver checks the statement that comes out as it would any other, and the
//! bytes against that statement's digest. Each shard [names](Shard::follows) those sent just before it, which lets a
//! listener tell them from junk.

mod rider;
mod solver;
#[cfg(test)]
mod tests;

pub use self::rider::Rider;
pub use self::solver::Solver;
use self::solver::times;
use crate::algebra::Symbol;
use crate::payload::linear::{add_scaled, row};
use crate::statement::MAX_ENDING_BYTES;
use crate::{ClassId, encoding, memo};

/// The first byte of a part that has a shard.
pub(crate) const PART_KIND: u8 = 0x06;
/// Junk can make a listener combine this many shards with each frame, which must cost far less than a signature check.
pub const MAX_SYMBOLS: usize = 16;
/// The longest packed statement. Junk is solved for and hashed as far as this.
pub const MAX_STATEMENT_BYTES: usize = 512;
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

    /// The capsule's length.
    pub fn capsule_bytes(&self) -> usize {
        self.len
    }

    /// The bytes in one symbol.
    pub fn symbol_size(&self) -> usize {
        self.symbol_size
    }

    /// How many shards a receiver needs that knows the capsule's first `known_bytes`.
    pub fn symbols(&self, known_bytes: usize) -> usize {
        self.len.saturating_sub(known_bytes).div_ceil(self.symbol_size)
    }

    fn write_shard(&self, out: &mut Vec<u8>, point: u8, follows: &[Name], value: &[u8]) -> Name {
        let sizes = (follows.len() << LEN_BITS | self.len) as u16;
        let header = encoding::encode(&(self.class_tag, self.start.to_le_bytes(), sizes.to_le_bytes(), point));
        let shard = [&header, follows.as_flattened(), value].concat();
        out.push(PART_KIND);
        encoding::append_bytes(out, &shard);
        name_of(&shard)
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
        let fits = payload.len() <= MAX_ENDING_BYTES && statement.len() <= MAX_STATEMENT_BYTES;
        fits.then_some(Self { shape: shape.checked()?, bytes, payload_bytes: payload.len() })
    }

    /// The same bytes in symbols of another size. `None` if that is over a limit.
    pub fn with_symbol_size(&self, symbol_size: usize) -> Option<Self> {
        Some(Self { shape: Shape { symbol_size, ..self.shape }.checked()?, ..self.clone() })
    }

    /// What its shards say about it.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// What it has of the payload.
    pub fn payload(&self) -> &[u8] {
        &self.bytes[..self.payload_bytes]
    }

    /// Appends the shard at `point` to a frame, and returns its name. It follows up to three others, latest first.
    pub fn write_shard(&self, out: &mut Vec<u8>, point: u8, follows: &[Name]) -> Name {
        self.shape.write_shard(out, point, follows, &self.value(point))
    }

    fn value(&self, point: u8) -> Vec<u8> {
        let mut sum = padded(&[], self.shape.symbol_size);
        for (symbol, power) in symbols(&self.bytes, self.shape.symbol_size).iter().zip(powers(point)) {
            add_scaled(&mut sum, symbol, power);
        }
        sum.as_bytes()[..self.shape.symbol_size].to_vec()
    }
}

/// The length of a part with a shard that has a symbol of `symbol_size`, and follows so many `names`.
pub fn part_bytes(symbol_size: usize, names: usize) -> usize {
    let shard_bytes = HEADER_BYTES + names * NAME_BYTES + symbol_size;
    1 + encoding::size(&shard_bytes) + shard_bytes
}

/// The symbols of `bytes`, last first.
fn symbols(bytes: &[u8], size: usize) -> Vec<Symbol> {
    bytes.rchunks(size).map(|chunk| padded(chunk, size)).collect()
}

/// A symbol of `size` that ends with `bytes`, and has zeros before them.
fn padded(bytes: &[u8], size: usize) -> Symbol {
    let mut symbol = row(Vec::new(), size).into_bytes();
    symbol[size - bytes.len()..size].copy_from_slice(bytes);
    Symbol::new(symbol)
}

fn powers(point: u8) -> impl Iterator<Item = u8> {
    std::iter::successors(Some(1), move |power| Some(times(*power, point)))
}

fn name_of(shard: &[u8]) -> Name {
    memo::cut_heard(b"driftcast shard\0", shard)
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
