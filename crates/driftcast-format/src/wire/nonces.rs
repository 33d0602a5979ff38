//! How a device without a usable clock learns that a heartbeat was signed after it started.
//!
//! It sends a [`Nonce`] towards the issuer. Each relay on the way sends on one nonce for all that it has heard, which is
//! the root of a hash tree over them, and the heartbeat signs the last root. A [`NoncePath`] then comes back down.

use super::{Part, write_part};
use crate::statement::Nonce;
use crate::{encoding, sha256};

pub(super) const NONCE: u8 = 0x14;
pub(super) const PATH: u8 = 0x15;

/// The siblings on the way from a nonce up to the one that a heartbeat has signed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NoncePath(pub Vec<Nonce>);

/// The parent of two nonces. Their order does not matter, so a path needs no directions.
pub fn parent(one: &Nonce, other: &Nonce) -> Nonce {
    nonce_of(&[&b"driftcast nonce"[..], one.min(other), one.max(other)].concat())
}

/// The start of the SHA-256 of some bytes.
pub fn nonce_of(bytes: &[u8]) -> Nonce {
    let hash = sha256(bytes);
    std::array::from_fn(|place| hash[place])
}

/// Appends the part that asks for a nonce to be signed.
pub fn write_nonce(out: &mut Vec<u8>, nonce: &Nonce) {
    write_part(out, NONCE, nonce);
}

/// Whether a frame has that part and no more.
pub fn is_nonce(frame: &[u8]) -> bool {
    matches!(frame, [NONCE, len, nonce @ ..] if [usize::from(*len), nonce.len()] == [size_of::<Nonce>(); 2])
}

impl NoncePath {
    /// A longer path is malformed. That bounds its hashing, and how many guessed nonces one heartbeat can cover.
    pub const MAX_LEN: usize = 32;

    /// Where the path leads from `nonce`.
    pub fn end_from(&self, nonce: Nonce) -> Nonce {
        self.0.iter().fold(nonce, |below, sibling| parent(&below, sibling))
    }

    /// Appends the part to a frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(PATH);
        encoding::append_bytes(out, self.0.as_flattened());
    }
}

pub(super) fn take_path(body: &[u8]) -> Option<Part<'_>> {
    let (siblings, rest) = body.as_chunks();
    (rest.is_empty() && siblings.len() <= NoncePath::MAX_LEN).then_some(Part::NoncePath(siblings))
}
