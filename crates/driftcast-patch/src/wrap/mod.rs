//! Patches and checkpoints that work on what is inside base64 or compression.
//!
//! A small change to the content changes all of a wrapper's bytes after it. So both ends *unwrap* the old version,
//! the patch leads to the unwrapped new version, and the device wraps that again, bit for bit. Unwrapping is thus
//! part of the format: a change to what it finds or writes needs a new form.

mod base64;
mod deflate;
mod library;
mod pieces;
#[cfg(test)]
mod tests;

use std::borrow::Cow;

use super::{FORM_WRAPPED, PatchError, apply_plain, differ, joined, memory_to_apply, take, whole};
use driftcast_base::{MAX_BUNDLE_BYTES, encoding};
use library::Settings;
pub use library::Tables;

/// A checkpoint is what a device falls back on, so it must expand in little memory.
const MAX_CHECKPOINT_CONTENT_BYTES: usize = 8 << 20;
/// Few real files compress to less than this fraction.
const TYPICAL_RATIO: usize = 16;
/// The header gives memory in this unit, so that it takes one byte.
const MEMORY_UNIT_BYTES: usize = 1 << 20;

/// How much a bundle of `len` bytes may unwrap to, over all its layers. Anything beyond stays wrapped.
fn max_content_bytes(len: usize) -> usize {
    len.saturating_mul(8).clamp(32 << 20, MAX_BUNDLE_BYTES as usize)
}

/// No unwrapped version is longer: it is the bundle's plain bytes, the content, and the recipes.
fn max_unwrapped_bytes(len: usize) -> usize {
    len.saturating_add(2 * max_content_bytes(len))
}

/// The memory that wrapping and unwrapping take beside the versions: hash chains, and one block's tokens.
const WORK_BYTES: usize = 2 << 20;

/// A bundle with its wrappers undone.
struct Unwrapped {
    pieces: Vec<u8>,
    /// How much of the bundle was wrapped.
    wrapped_bytes: usize,
    /// Whether a wrapper lies inside another, so that wrapping holds a second copy of the content.
    is_nested: bool,
}

/// `content` is what [`library::decode`] found in `bundle`.
fn unwrap(bundle: &[u8], content: Option<&[u8]>) -> Unwrapped {
    let found = pieces::unwrap(content.unwrap_or(bundle), max_content_bytes(bundle.len()));
    Unwrapped {
        wrapped_bytes: if content.is_some() { bundle.len() } else { found.wrapped_bytes },
        is_nested: found.is_nested || content.is_some(),
        pieces: found.pieces,
    }
}

fn unwrap_old(old: &[u8]) -> Unwrapped {
    unwrap(old, library::decode(old).as_deref())
}

/// A patch that works inside wrappers.
pub(super) struct Patch {
    pub bytes: Vec<u8>,
    /// Whether it is so short, and so much is wrapped, that a search for a plain patch would be wasted.
    pub is_unrivalled: bool,
}

/// A patch between the unwrapped versions, if either has a wrapper and the patch has been seen to give `new`.
pub(super) fn diff(old: &[u8], new: &[u8]) -> Option<Patch> {
    let content = library::decode(new);
    if content.is_none() && library::decode(old).is_none() && !pieces::has_wrapper(old) && !pieces::has_wrapper(new) {
        return None;
    }
    let (settings, library_bytes) = match &content {
        Some(content) => Settings::find(new, content)?,
        None => (Settings::None, 0),
    };
    let (from, to) = std::thread::scope(|scope| {
        let from = scope.spawn(|| unwrap_old(old));
        let to = unwrap(new, content.as_deref());
        (joined(from), to)
    });
    if from.wrapped_bytes + to.wrapped_bytes == 0 {
        return None;
    }
    let (is_mostly_wrapped, copies) = (to.wrapped_bytes > new.len() / 2, 1 + usize::from(to.is_nested));
    let (from, to) = (from.pieces, to.pieces);
    let inner = differ::diff(&from, &to);
    let stages = [
        2 * from.len(),
        from.len() + memory_to_apply(from.len(), &inner, to.len()),
        copies * to.len() + library_bytes + new.len(),
    ];
    drop(to);
    let bytes = seal(stages.into_iter().max()?, settings, &inner);
    let is_unrivalled = is_mostly_wrapped && bytes.len() < new.len() / 1024;
    apply_unwrapped(from, &[&bytes], new.len(), Tables::Named)
        .is_ok_and(|result| result == new)
        .then_some(Patch { bytes, is_unrivalled })
}

/// About the most that [`compress`] unwraps `bundle` to, or 0 if it does not try.
pub(super) fn likely_content_bytes(bundle: &[u8]) -> usize {
    if bundle.len() > 2 * MAX_CHECKPOINT_CONTENT_BYTES || !pieces::has_wrapper(bundle) {
        return 0;
    }
    // Base64 shrinks as it is undone, and what a signed token compresses is small.
    let ratio = if deflate::find(bundle, 0).is_some() { TYPICAL_RATIO } else { 1 };
    MAX_CHECKPOINT_CONTENT_BYTES.min(ratio * bundle.len()).max(bundle.len())
}

/// A checkpoint of the unwrapped bundle, if that is worth a device's time.
pub(super) fn compress(bundle: &[u8], max_model_bytes: usize) -> Option<Vec<u8>> {
    if likely_content_bytes(bundle) == 0 {
        return None;
    }
    let found = pieces::unwrap(bundle, MAX_CHECKPOINT_CONTENT_BYTES);
    if found.wrapped_bytes < bundle.len() / 2 || found.pieces.len() > MAX_CHECKPOINT_CONTENT_BYTES {
        return None;
    }
    let inner = whole::compress_with(&found.pieces, max_model_bytes);
    let memory = memory_to_apply(0, &inner, usize::MAX).max(2 * found.pieces.len() + bundle.len());
    drop(found);
    let rival_len = whole::compress_quickly(bundle).len();
    Some(seal(memory, Settings::None, &inner)).filter(|checkpoint| checkpoint.len() < rival_len - rival_len / 32)
}

fn seal(memory_bytes: usize, settings: Settings<'_>, inner: &[u8]) -> Vec<u8> {
    let mut out = encoding::encode(&(FORM_WRAPPED, (memory_bytes + WORK_BYTES).div_ceil(MEMORY_UNIT_BYTES)));
    settings.write(&mut out);
    out.extend_from_slice(inner);
    out
}

/// The memory that [`apply`] takes, by the issuer's word.
pub(super) fn memory(mut body: &[u8], tables: Tables) -> Result<usize, PatchError> {
    let named_bytes = take::<usize>(&mut body)?.saturating_mul(MEMORY_UNIT_BYTES);
    let fitted = Settings::read(&mut body).ok().filter(|_| tables == Tables::Fitted);
    let saved_bytes = fitted.map_or(0, |settings| settings.saved_by_fitting(named_bytes.saturating_sub(WORK_BYTES)));
    Ok(named_bytes.saturating_sub(saved_bytes))
}

/// Applies wrapped patches in turn, and wraps only the last result.
pub(super) fn apply(old: &[u8], patches: &[&[u8]], max_len: usize, tables: Tables) -> Result<Vec<u8>, PatchError> {
    apply_unwrapped(unwrap_old(old).pieces, patches, max_len, tables)
}

fn apply_unwrapped(
    mut pieces: Vec<u8>,
    patches: &[&[u8]],
    max_len: usize,
    tables: Tables,
) -> Result<Vec<u8>, PatchError> {
    let mut settings = Settings::None;
    for (index, mut patch) in patches.iter().copied().enumerate() {
        // Cancelled unwrapping leaves the wrong pieces, which no patch may build on.
        if driftcast_base::is_cancelled() {
            return Err(PatchError::WrongBase);
        }
        let (_form, _memory): (u8, usize) = take(&mut patch)?;
        settings = Settings::read(&mut patch)?;
        let len = if index + 1 == patches.len() { max_len } else { MAX_BUNDLE_BYTES as usize };
        pieces = apply_plain(&pieces, patch, max_unwrapped_bytes(len))?;
    }
    if settings == Settings::None {
        return pieces::wrap(&pieces, max_len, max_content_bytes(max_len));
    }
    let content = pieces::wrap(&pieces, library::MAX_CONTENT_BYTES, max_content_bytes(max_len))?;
    drop(pieces);
    settings.encode(&content, max_len, tables)
}

/// What the differ sees of `bundle`: its bytes with every wrapper undone, and a few bytes that redo each.
pub fn content(bundle: &[u8]) -> Cow<'_, [u8]> {
    let unwrapped = unwrap_old(bundle);
    if unwrapped.wrapped_bytes > 0 { unwrapped.pieces.into() } else { bundle.into() }
}

/// Why a bundle's wrapper hides its changes from the differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// It is in this format, but no setting of this program's library gives the same bytes.
    NotReproducible(&'static str),
    /// It is in this format, and holds more than this many bytes.
    TooLarge(&'static str, usize),
    /// It holds deflate from a compressor whose choices are hard to predict.
    UnknownDeflater,
}

/// What keeps a patch to `bundle` from being as small as a patch to its content, if anything is known to.
pub fn obstacle(bundle: &[u8]) -> Option<Obstacle> {
    if let Some(format) = library::format(bundle) {
        return match library::decode(bundle) {
            Some(content) => Settings::find(bundle, &content).is_none().then_some(Obstacle::NotReproducible(format)),
            None if library::is_too_large(bundle) => Some(Obstacle::TooLarge(format, library::MAX_CONTENT_BYTES)),
            None => Some(Obstacle::NotReproducible(format)),
        };
    }
    let limit = max_content_bytes(bundle.len());
    let found = pieces::unwrap(bundle, limit);
    if found.ran_out {
        return Some(Obstacle::TooLarge("deflate", limit));
    }
    (found.recipe_bytes > bundle.len() / 16).then_some(Obstacle::UnknownDeflater)
}
