//! The one serialisation that frames, statements and files share: postcard.

use serde::{Deserialize, Serialize};

/// Writes `value` at the end of `out`.
pub fn append(out: &mut Vec<u8>, value: &impl Serialize) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("our types always serialise into a vector");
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
