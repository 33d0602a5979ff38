//! Patches between two versions of a bundle, and compression of a whole one into a checkpoint.
//!
//! The first byte of either names its form; `docs/patch-format.md` describes each. A checkpoint is also a valid
//! patch: one that ignores the old version. Neither has a checksum, so the caller compares the result with the
//! signed hash.
//!
//! ```
//! use driftcast_patch as patch;
//!
//! let (old, new) = (b"deny 17\n".repeat(100), b"deny 17\n".repeat(101));
//! let step = patch::diff(&old, &new);
//! assert_eq!(patch::apply(&old, &step, new.len()), Ok(new));
//! ```

#![deny(missing_docs)]

mod chain;
mod codec;
mod coder;
mod differ;
mod expanding;
mod fixes;
pub mod list;
mod literals;
pub mod log;
mod matcher;
mod needs;
mod prefixed;
mod script;
pub mod small;
mod stream;
#[cfg(test)]
mod tests;
mod whole;
mod wrap;

use bytes::Bytes;

use self::codec::{FIRST_MAX_MODEL_BYTES, MAX_MODEL_BYTES};
#[doc(hidden)]
pub use chain::apply_lazily;
use driftcast_base::Blob;
#[doc(hidden)]
pub use expanding::expand_lazily;
pub use list::lines::diff as diff_lines;
pub use needs::{Base, HEAD_BYTES, Needs};
pub use stream::decompress_reader;
#[doc(hidden)]
pub use wrap::Tables;
pub use wrap::{Obstacle, content, obstacle};

/// What the first issuers of format 2 gave PPMd beyond what it has now.
pub const LARGE_MODEL_BYTES: usize = FIRST_MAX_MODEL_BYTES - MAX_MODEL_BYTES;

const FORM_STORED: u8 = 0;
const FORM_ZSTD: u8 = 1;
const FORM_SCRIPT: u8 = 2;
const FORM_BULK_SCRIPT: u8 = 3;
const FORM_PPMD: u8 = 4;
const FORM_LZMA: u8 = 5;
const FORM_JOINED: u8 = 6;
const FORM_FIXES: u8 = 7;
const FORM_PREFIXED: u8 = 8;
const FORM_WRAPPED: u8 = 9;
const FORM_APPEND: u8 = 10;
const FORM_FOLD: u8 = 11;
const FORM_LINES: u8 = 12;

/// Why a patch or a compressed bundle could not be expanded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PatchError {
    /// A newer program wrote it.
    #[error("the data is in form {0}, which this version of Driftcast does not know")]
    UnknownForm(u8),
    /// It needs a wrapper that only a newer program has.
    #[error("the data names wrapper {0}, which this version of Driftcast does not know")]
    UnknownWrapper(u8),
    /// It cannot be parsed.
    #[error("the data is cut short or damaged")]
    Malformed,
    /// It is a patch from another bundle.
    #[error("the patch was made for another version of the bundle")]
    WrongBase,
    /// Its result would be too long.
    #[error("the data expands to more than the {max_len} bytes allowed")]
    TooLong {
        /// The most bytes that the caller allowed.
        max_len: usize,
    },
}

/// Makes a patch that turns `old` into `new`, in time and memory linear in their sizes.
pub fn diff(old: &[u8], new: &[u8]) -> Vec<u8> {
    match wrap::diff(old, new) {
        Some(wrap::Patch { bytes, is_unrivalled: true }) => bytes,
        // Unwrapping costs every device time, so it has to save something worth having.
        Some(wrap::Patch { bytes, .. }) => {
            differ::diff_within(old, new, bytes.len() + bytes.len() / 32 + 8).unwrap_or(bytes)
        }
        None => differ::diff(old, new),
    }
}

/// Whether `patch` works inside base64 or compression. [`diff`] makes such a patch only if applying it gave `new`.
pub fn is_wrapped(patch: &[u8]) -> bool {
    patch.first() == Some(&FORM_WRAPPED)
}

/// Whether `patch` was made by [`diff_lines`].
pub fn is_of_lines(patch: &[u8]) -> bool {
    patch.first() == Some(&FORM_LINES)
}

/// Applies a patch to `old`, producing at most `max_len` bytes.
pub fn apply(old: &[u8], patch: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    match patch {
        [FORM_WRAPPED, ..] => wrap::apply(old, &[patch], max_len, Tables::Named),
        _ => apply_plain(old, patch, max_len),
    }
}

/// Applies `patches` in turn, each to the result of the one before. A run of them that work inside a wrapper
/// undoes and redoes it only once. The result is at most `max_len` long, and the versions between at most
/// [`MAX_BUNDLE_BYTES`](driftcast_base::MAX_BUNDLE_BYTES).
pub fn apply_all(old: Bytes, patches: &[&[u8]], max_len: usize) -> Result<Bytes, PatchError> {
    apply_all_with(old, patches, max_len, Tables::Named)
}

/// As [`apply_all`], with a choice of tables.
#[doc(hidden)]
pub fn apply_all_with(old: Bytes, patches: &[&[u8]], max_len: usize, tables: Tables) -> Result<Bytes, PatchError> {
    let kinds = [is_wrapped, list::is_step, list::lines::is_tiny_addition];
    let is_run = |a: &&[u8], b: &&[u8]| kinds.iter().any(|is_of_kind| is_of_kind(a) && is_of_kind(b));
    let mut runs = patches.chunk_by(is_run).peekable();
    let mut bundle = old;
    while let Some(run) = runs.next() {
        let limit = if runs.peek().is_some() { driftcast_base::MAX_BUNDLE_BYTES as usize } else { max_len };
        bundle = Bytes::from(match run {
            [patch, ..] if list::is_step(patch) => list::step::apply(bundle, run, limit)?,
            [patch, _, ..] if !is_wrapped(patch) => list::lines::apply_additions(&bundle, run, limit)?,
            [patch] if !is_wrapped(patch) => apply_plain(&bundle, patch, limit)?,
            _ => wrap::apply(&bundle, run, limit, tables)?,
        });
    }
    Ok(bundle)
}

fn apply_plain(old: &[u8], patch: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    match patch {
        [FORM_SCRIPT, body @ ..] => script::apply(old, body, max_len),
        [FORM_BULK_SCRIPT, body @ ..] => script::apply_bulk(old, body, max_len),
        [FORM_FIXES, body @ ..] => fixes::apply(old, body, max_len),
        [FORM_PREFIXED, frame @ ..] => prefixed::apply(old, frame, max_len),
        [FORM_APPEND | FORM_FOLD, ..] => list::step::apply(Bytes::copy_from_slice(old), &[patch], max_len),
        [FORM_LINES, records @ ..] => list::lines::apply(old, records, max_len),
        _ => whole::decompress(patch, max_len),
    }
}

/// About the most memory that [`apply`] takes beside its arguments, its result included. It is found without
/// expanding anything. For a checkpoint `old_len` is 0, and the first 32 bytes are enough.
///
/// A patch that would be refused unread counts as 0.
pub fn memory_to_apply(old_len: usize, patch: &[u8], max_len: usize) -> usize {
    needs::Cost::of(old_len, patch, max_len, Tables::Named).map_or(0, |cost| cost.total_bytes())
}

/// Compresses `bytes` into a checkpoint, adding one byte at worst. Every machine gets the same result, and the
/// smallest device can expand it.
pub fn compress(bytes: &[u8]) -> Vec<u8> {
    let is_sound = |wrapped: &Vec<u8>| {
        let needs = Needs::of(Base::Checkpoint(wrapped, wrapped.len() as u64), &[], bytes.len() as u64);
        needs.least_bytes() <= driftcast_base::memory::WHOLE_ALLOWANCE_BYTES
            && decompress(wrapped, bytes.len()).is_ok_and(|expanded| expanded == bytes)
    };
    wrap::compress(bytes, MAX_MODEL_BYTES).filter(is_sound).unwrap_or_else(|| whole::compress(bytes))
}

/// Makes the checkpoint of `bytes` that `is_right` accepts, by each method that an issuer has ever used.
pub fn reproduce(bytes: &[u8], is_right: impl FnMut(&[u8]) -> bool) -> Option<Vec<u8>> {
    reproduce_with(bytes, true, is_right)
}

/// As [`reproduce`]. The methods with a large model take [`LARGE_MODEL_BYTES`] more than [`memory_to_reproduce`].
#[doc(hidden)]
pub fn reproduce_with(
    bytes: &[u8],
    may_use_large_model: bool,
    mut is_right: impl FnMut(&[u8]) -> bool,
) -> Option<Vec<u8>> {
    let methods: [&dyn Fn() -> Option<Vec<u8>>; 5] = [
        &|| wrap::compress(bytes, MAX_MODEL_BYTES),
        &|| Some(whole::compress(bytes)),
        &|| may_use_large_model.then(|| wrap::compress(bytes, FIRST_MAX_MODEL_BYTES))?,
        &|| may_use_large_model.then(|| whole::compress_with(bytes, FIRST_MAX_MODEL_BYTES)),
        &|| Some(whole::compress_as_format_1(bytes)),
    ];
    let mut made = methods.into_iter().take_while(|_| !driftcast_base::is_cancelled()).filter_map(|method| method());
    made.find(|checkpoint| is_right(checkpoint))
}

/// About the most memory that [`reproduce_with`] takes beside `bundle`, for a checkpoint of `checkpoint_len`.
#[doc(hidden)]
pub fn memory_to_reproduce(bundle: &[u8], checkpoint_len: usize) -> usize {
    let unwrapped = wrap::likely_content_bytes(bundle);
    let compressing = whole::memory_to_compress(bundle.len().max(unwrapped), checkpoint_len);
    // Unwrapping holds the content twice. Then its checkpoint is held beside the plain one that it must beat.
    let compressing = compressing + if unwrapped > 0 { checkpoint_len } else { 0 };
    unwrapped + unwrapped.max(compressing)
}

/// Reverses [`compress`], producing at most `max_len` bytes.
pub fn decompress(bytes: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    apply(&[], bytes, max_len)
}

/// As [`decompress`], but bytes that did not compress are shared, not copied.
pub fn decompress_shared(bytes: &Bytes, max_len: usize) -> Result<Bytes, PatchError> {
    match &bytes[..] {
        [FORM_STORED, body @ ..] if body.len() <= max_len => Ok(bytes.slice_ref(body)),
        _ => decompress(bytes, max_len).map(Bytes::from),
    }
}

/// The content of a checkpoint that did not compress.
#[doc(hidden)]
pub fn stored(checkpoint: &Blob) -> Option<Blob> {
    (checkpoint.slice(0..1).to_bytes().ok()? == [FORM_STORED][..]).then(|| checkpoint.slice(1..u64::MAX))
}

fn joined<T>(thread: std::thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn shorter(a: Vec<u8>, b: Vec<u8>) -> Vec<u8> {
    std::cmp::min_by_key(a, b, Vec::len)
}

/// Reads one of postcard's values from the front of `bytes`.
fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, PatchError> {
    driftcast_base::encoding::take(bytes).ok_or(PatchError::Malformed)
}

/// `len`, unless it is over `max_len`.
fn within(len: usize, max_len: usize) -> Result<usize, PatchError> {
    if len <= max_len { Ok(len) } else { Err(PatchError::TooLong { max_len }) }
}
