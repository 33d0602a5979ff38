//! The one serialisation that frames, statements and files share: postcard.

use alloc::vec::Vec;

use postcard::de_flavors::{Flavor, Slice};
use serde::{Deserialize, Serialize};

/// Writes `value` at the end of `out`.
pub fn append(out: &mut Vec<u8>, value: &impl Serialize) {
    *out = postcard::to_extend(value, core::mem::take(out)).expect("our types always serialise into a vector");
}

/// [`append`] for a slice of bytes, which that would write one at a time.
pub fn append_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    append(out, &bytes.len());
    out.extend_from_slice(bytes);
}

/// The bytes of `value`.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut out = Vec::new();
    append(&mut out, value);
    out
}

/// How many bytes `value` takes.
pub fn size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("counting cannot fail")
}

/// Reads one value from the front of `bytes`, and moves `bytes` past it.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

/// Reads a value that must fill `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Option<T> {
    take(&mut bytes).filter(|_| bytes.is_empty())
}

/// As [`take`], but a list gets memory only as its items are read. A false count could otherwise claim fifty times the
/// length of `bytes`, which is more than a microcontroller has.
pub fn take_sparingly<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let mut reader = postcard::Deserializer::from_flavor(Unhinted(Slice::new(bytes)));
    let value = T::deserialize(&mut reader).ok()?;
    *bytes = reader.finalize().ok()?;
    Some(value)
}

/// Bytes that do not say how many of them are left.
struct Unhinted<'a>(Slice<'a>);

impl<'a> Flavor<'a> for Unhinted<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.0.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        Some(0)
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.0.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.0.finalize()
    }
}
