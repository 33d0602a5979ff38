//! A *rider* is a shard whose value has been added to the last bytes of a frame of symbols, its *carrier*.
//!
//! A listener that has the carrier's payload takes the symbols out, and is left with the shard. One that has the capsule
//! takes the shard out, and is left with the symbols. So one frame serves both.

use super::{Capsule, NAME_BYTES, Name, Shape};
use crate::encoding;

/// The first byte of the part that says which shard rides on the rest of its frame.
const PART_KIND: u8 = 0x1d;
/// The symbol size has the bits above these.
const LEN_BITS: u32 = 13;
/// The class's tag, the start, the length with the symbol size, the point and one name.
type Header = (u8, [u8; 2], [u8; 3], u8, Name);

/// What a frame says of the shard that rides on it. Nothing in it has been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rider {
    /// That of its capsule.
    pub shape: Shape,
    point: u8,
    /// The last shard of its capsule that was sent in a frame of its own.
    pub follows: Name,
}

impl Rider {
    /// The length of its part.
    pub const BYTES: usize = 9 + NAME_BYTES;

    /// The rider at the start of `frame`, and the rest. `None` if there is none, or a size is over its limit.
    pub fn take(frame: &[u8]) -> Option<(Self, &[u8])> {
        let mut rest = frame.strip_prefix(&[PART_KIND])?;
        let (class_tag, start, [low, middle, high], point, follows): Header =
            encoding::decode(encoding::take(&mut rest)?)?;
        let sizes = u32::from_le_bytes([low, middle, high, 0]) as usize;
        let (start, len, symbol_size) = (u16::from_le_bytes(start), sizes % (1 << LEN_BITS), sizes >> LEN_BITS);
        let shape = Shape { class_tag, start, len, symbol_size }.checked()?;
        (symbol_size <= rest.len()).then_some((Self { shape, point, follows }, rest))
    }

    /// `carrier` without the rider, if that is a shard of `capsule`.
    pub fn carrier(&self, carrier: &[u8], capsule: &Capsule) -> Vec<u8> {
        added(carrier, &capsule.value(self.point))
    }

    /// The frame that the shard would have had alone, if the `carrier` ended with these `symbols`.
    pub fn shard(&self, carrier: &[u8], symbols: &[u8]) -> Vec<u8> {
        let (sum, mut frame) = (added(carrier, symbols), Vec::new());
        let value = &sum[sum.len().saturating_sub(self.shape.symbol_size)..];
        self.shape.write_shard(&mut frame, self.point, &[self.follows], value);
        frame
    }
}

impl Capsule {
    /// A frame in which the shard at `point` rides on `carrier`. That must end with at least as many bytes of symbols as the
    /// shard has.
    pub fn ride(&self, carrier: &[u8], point: u8, follows: Name) -> Vec<u8> {
        let Shape { class_tag, start, len, symbol_size } = self.shape;
        let [low, middle, high, _] = ((symbol_size << LEN_BITS | len) as u32).to_le_bytes();
        let header: Header = (class_tag, start.to_le_bytes(), [low, middle, high], point, follows);
        let mut frame = vec![PART_KIND];
        encoding::append_bytes(&mut frame, &encoding::encode(&header));
        [frame, added(carrier, &self.value(point))].concat()
    }
}

/// `bytes`, with `ending` added to the last of them. In this field, adding also takes out.
fn added(bytes: &[u8], ending: &[u8]) -> Vec<u8> {
    let mut sum = bytes.to_vec();
    sum.iter_mut().rev().zip(ending.iter().rev()).for_each(|(byte, other)| *byte ^= other);
    sum
}
