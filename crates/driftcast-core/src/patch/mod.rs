//! Patches between two versions of a bundle, and compression of a whole one.
//!
//! The first byte of either names its form; `docs/patch-format.md` describes each. A compressed
//! bundle is also a valid patch: one that ignores the old version.

mod coder;
mod literals;
mod matcher;
mod script;
mod stream;
#[cfg(test)]
mod tests;
mod whole;

use coder::Numbers;
use matcher::{Edit, Index};
use script::{Literals, MAX_MODELLED_BYTES};
pub use stream::decompress_reader;
pub use whole::{compress, decompress, decompress_shared};

const FORM_STORED: u8 = 0;
const FORM_ZSTD: u8 = 1;
const FORM_SCRIPT: u8 = 2;
const FORM_BULK_SCRIPT: u8 = 3;

/// Why a patch or a compressed bundle could not be expanded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PatchError {
    #[error("the data is in form {0}, which this version of Driftcast does not know")]
    UnknownForm(u8),
    #[error("the data is cut short or damaged")]
    Malformed,
    #[error("the patch was made for another version of the bundle")]
    WrongBase,
    #[error("the data expands to more than the {max_len} bytes allowed")]
    TooLong { max_len: usize },
}

/// Makes a patch that turns `old` into `new`, in time and memory linear in their sizes.
pub fn diff(old: &[u8], new: &[u8]) -> Vec<u8> {
    if old.len().saturating_add(new.len()) > Numbers::MAX {
        return compress(new);
    }
    let index = Index::new(old);
    let edits = index.edits(new, 4);
    let patch = match script::literal_count(&edits) {
        0..=MAX_MODELLED_BYTES if edits.len() <= MAX_MODELLED_BYTES / 4 => small_patch(old, new, &index, &edits),
        // So little is shared that compressing twice, to compare, is not worth the time.
        count if count > new.len() - new.len() / 256 => return compress(new),
        _ => script::encode(old, new, &edits, Literals::Bulk),
    };
    if whole::may_fit_in(new, patch.len()) { shorter(patch, compress(new)) } else { patch }
}

/// Searches for the best settings, which pays for a patch that may have to cross a slow link.
fn small_patch(old: &[u8], new: &[u8], index: &Index, edits: &[Edit]) -> Vec<u8> {
    let mut literals = Literals::Bulk;
    let mut best = script::encode(old, new, edits, literals);
    for sample_bytes in [0, 1 << 12, 1 << 14, 1 << 16] {
        let patch = script::encode(old, new, edits, Literals::Modelled { sample_bytes });
        // Every device pays for the study in time, so it has to save something worth having.
        if patch.len() + patch.len() / 200 + sample_bytes / 16384 < best.len() {
            (best, literals) = (patch, Literals::Modelled { sample_bytes });
        }
    }
    // Whether a short copy pays depends on how well the model predicts the bytes instead.
    for literal_bits in [1, 2, 8] {
        let other = index.edits(new, literal_bits);
        if other != edits && script::literal_count(&other) <= MAX_MODELLED_BYTES {
            best = shorter(best, script::encode(old, new, &other, literals));
        }
    }
    best
}

fn shorter(a: Vec<u8>, b: Vec<u8>) -> Vec<u8> {
    std::cmp::min_by_key(a, b, Vec::len)
}

/// Applies a patch to `old`, producing at most `max_len` bytes.
///
/// A patch carries no checksum: the caller compares the result with the signed hash.
pub fn apply(old: &[u8], patch: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    match patch {
        [FORM_SCRIPT, body @ ..] => script::apply(old, body, max_len),
        [FORM_BULK_SCRIPT, body @ ..] => script::apply_bulk(old, body, max_len),
        _ => decompress(patch, max_len),
    }
}
