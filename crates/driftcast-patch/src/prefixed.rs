//! A zstd frame that may copy from the old version, as `zstd --patch-from` makes.
//!
//! It wins where the versions share only short phrases, and where the new bytes repeat themselves.

use zstd::zstd_safe::CParameter::EnableLongDistanceMatching;
use zstd::zstd_safe::{self, CCtx, DCtx, Strategy};

use super::codec::{Zstd, zstd_len};
use super::{FORM_PREFIXED, PatchError, shorter, within};

/// The optimal parser takes about two seconds for this much of both versions together.
const MAX_OPTIMAL_BYTES: usize = 5 << 20;
/// The lazy parser takes about as long for this much.
const MAX_LAZY_BYTES: usize = 32 << 20;

/// Makes a patch with a parser that is quick for the size, and then with a better one if that may beat `rival_len`.
pub(super) fn encode(old: &[u8], new: &[u8], rival_len: usize) -> Vec<u8> {
    let total = old.len() + new.len();
    let window = (total.max(1 << 10).ilog2() + 1).min(30);
    // A table takes four bytes an entry, on the issuer alone.
    let lazy = |max_table: u32| {
        let table = window.min(max_table);
        frame(old, new, Zstd(Strategy::ZSTD_lazy2, [window, table, table, 4, 5, 16]))
    };
    if total > MAX_LAZY_BYTES {
        // The fast parser misses many short matches, but finds enough to show whether there are any.
        let quick = frame(old, new, Zstd(Strategy::ZSTD_fast, [window, 24, 24, 1, 5, 16]));
        return if quick.len() < rival_len - rival_len / 8 { shorter(quick, lazy(26)) } else { quick };
    }
    let quick = lazy(24);
    if total > MAX_OPTIMAL_BYTES || quick.len() - quick.len() / 3 > rival_len || quick.len() > new.len() {
        return quick;
    }
    shorter(quick, frame(old, new, Zstd(Strategy::ZSTD_btultra2, [window, window, window.min(22), 4, 3, 64])))
}

fn frame(old: &[u8], new: &[u8], settings: Zstd) -> Vec<u8> {
    let mut context = CCtx::create();
    for parameter in settings.parameters().into_iter().chain([EnableLongDistanceMatching(true)]) {
        context.set_parameter(parameter).expect("the settings are in range");
    }
    let mut out = Vec::with_capacity(1 + zstd_safe::compress_bound(new.len()));
    context.ref_prefix(old).and_then(|_| context.compress2(&mut out, new)).expect("the buffer is large enough");
    out.insert(0, FORM_PREFIXED);
    out
}

pub(super) fn apply(old: &[u8], frame: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let mut new = Vec::with_capacity(within(zstd_len(frame)?, max_len)?);
    let mut context = DCtx::create();
    context.ref_prefix(old).and_then(|_| context.decompress(&mut new, frame)).map_err(|_| PatchError::Malformed)?;
    Ok(new)
}
