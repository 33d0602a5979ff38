//! Payloads: fountain-coded symbols under a Merkle root.
//!
//! A payload is cut into blocks. Each block commits to a power of two of repair symbols, which are the leaves of
//! one tree. A [`Subtree`] is 256 leaves, minted in one go; the [`MerkleCap`] is the tree above the subtrees.

#[cfg(feature = "std")]
mod codec;
#[cfg(feature = "std")]
pub mod fountain;
mod geometry;
#[cfg(feature = "std")]
pub mod linear;
#[cfg(feature = "std")]
mod merkle_cap;
#[cfg(feature = "std")]
mod plans;
mod proof;
#[cfg(feature = "std")]
pub mod rank;
#[cfg(feature = "std")]
mod tree;

use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

#[cfg(feature = "std")]
#[doc(hidden)]
pub use codec::solve;
#[cfg(feature = "std")]
pub use codec::{Coder, Subtree};
pub use geometry::{
    Geometry, LEAN_FRAME_BYTES, MAX_LINEAR_SYMBOL_BYTES, MIN_LINEAR_SYMBOL_BYTES, SUBTREE_HEIGHT, SUBTREE_LEAVES,
};
#[cfg(feature = "std")]
pub use merkle_cap::MerkleCap;
#[cfg(feature = "std")]
pub use plans::trim_plans;
pub use proof::{Branch, NODE_BYTES, Node, Nodes, ProofChecker, ProofError, ROOT_PLACE, Span};
#[cfg(feature = "std")]
pub use tree::Tree;

use crate::{MAX_BUNDLE_BYTES, encoding, hash};

/// RaptorQ as RFC 6330 gives it, with one sub-block and an alignment of 1.
pub const CODEC_RAPTORQ: u8 = 1;
/// The random linear fountain of [`linear`].
pub const CODEC_LINEAR: u8 = 2;
/// Minting a leaf of the linear codec reads the whole payload, so its payloads are small.
pub const MAX_LINEAR_BYTES: u64 = 256 * 1024;
/// Compression can add a little to the largest bundle.
const MAX_PAYLOAD_BYTES: u64 = MAX_BUNDLE_BYTES + MAX_BUNDLE_BYTES / 64;

/// A hash of a payload's bytes and symbol size, which salts its tree.
pub type Digest = [u8; 12];

fn digest(sha256: &[u8; 32], symbol_size: u16) -> Digest {
    hash::cut(&[b"driftcast payload\0", &symbol_size.to_le_bytes(), sha256])
}

/// A linear leaf's coefficient for each source symbol, none of them zero. The digest differs from release to release: with
/// the same coefficients again, a later leaf would only repeat an earlier one.
pub fn coefficients(digest: &Digest, leaf: u32, symbols: u32) -> impl Iterator<Item = u8> {
    let draw =
        move |counter: u8| hash::cut::<32>(&[b"driftcast coefficients\0", digest, &leaf.to_le_bytes(), &[counter]]);
    (0..=u8::MAX).flat_map(draw).map(|byte| byte.max(1)).take(symbols as usize)
}

/// A hash of all that a release says about a payload. A key that signs another payload's digest with a false root
/// thus names a payload of its own, and cannot take the other's place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PayloadId(pub [u8; 12]);

impl PayloadId {
    /// The first bytes, which stand for the payload in a frame.
    pub fn tag<const N: usize>(&self) -> [u8; N] {
        core::array::from_fn(|i| self.0[i])
    }
}

impl fmt::Display for PayloadId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for PayloadId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// What a release says about one payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Signed", into = "Signed")]
pub struct PayloadSpec {
    /// The erasure code's number.
    pub codec: u8,
    /// The payload's length in bytes.
    pub len: u64,
    /// The bytes in one symbol.
    pub symbol_size: u16,
    /// A hash of the payload's bytes and symbol size.
    pub digest: Digest,
    /// The root of the tree over its symbols.
    pub root: Node,
    /// Follows from the other fields, and is not sent.
    pub id: PayloadId,
}

/// Codec, length, symbol size, digest and root.
type Signed = (u8, u64, u16, Digest, Node);

impl From<Signed> for PayloadSpec {
    fn from(signed: Signed) -> Self {
        let (codec, len, symbol_size, digest, root) = signed;
        let id = PayloadId(hash::cut(&[b"driftcast payload id\0", &encoding::encode(&signed)]));
        Self { codec, len, symbol_size, digest, root, id }
    }
}

impl From<PayloadSpec> for Signed {
    fn from(spec: PayloadSpec) -> Self {
        (spec.codec, spec.len, spec.symbol_size, spec.digest, spec.root)
    }
}

impl PayloadSpec {
    /// Whether the codec is known and the sizes are within the limits. A verified release has only such payloads.
    pub fn is_valid(&self) -> bool {
        let fits_codec = match self.codec {
            CODEC_RAPTORQ => self.len <= MAX_PAYLOAD_BYTES,
            CODEC_LINEAR => self.len <= MAX_LINEAR_BYTES && self.geometry().blocks == 1,
            _ => false,
        };
        fits_codec
            && (1..=geometry::MAX_SYMBOL_BYTES).contains(&self.symbol_size.into())
            && self.geometry().depth() <= geometry::MAX_DEPTH
    }

    /// Whether this program can decode it.
    pub fn has_known_codec(&self) -> bool {
        matches!(self.codec, CODEC_RAPTORQ | CODEC_LINEAR)
    }

    /// Its blocks, and the shape of its tree.
    pub fn geometry(&self) -> Geometry {
        Geometry::of(self.codec, self.len, self.symbol_size)
    }

    /// Whether bytes with this SHA-256 are the payload.
    pub fn matches(&self, sha256: &[u8; 32]) -> bool {
        digest(sha256, self.symbol_size) == self.digest
    }
}
