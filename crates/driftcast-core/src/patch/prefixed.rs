//! A zstd frame that may copy from the old version, as `zstd --patch-from` makes.
//!
//! It wins where the versions share only short phrases, and where the new bytes repeat themselves.

use zstd::zstd_safe::CParameter::EnableLongDistanceMatching;
use zstd::zstd_safe::{self, CCtx, DCtx, Strategy};

use super::codec::{Zstd, zstd_len};
use super::{FORM_PREFIXED, PatchError, shorter, within};

/// The optimal parser takes about two seconds for this much of both versions together.
const MAX_OPTIMAL_BYTES: usize = 5 << 20;
/// The lazy parser takes about as long for this much, and its tables would hold no more.
const MAX_LAZY_BYTES: usize = 40 << 20;
/// The tables then take 64 MB each, on the issuer alone.
const MAX_TABLE_LOG: u32 = 24;

/// Makes a patch, and takes more time over it if it may then be shorter than `rival_len`.
pub(super) fn encode(old: &[u8], new: &[u8], rival_len: usize) -> Vec<u8> {
    let total = old.len() + new.len();
    let window = (total.max(1 << 10).ilog2() + 1).min(30);
    let table = window.min(MAX_TABLE_LOG);
    let strategy = if total <= MAX_LAZY_BYTES { Strategy::ZSTD_lazy2 } else { Strategy::ZSTD_fast };
    let quick = frame(old, new, Zstd(strategy, [window, table, table, 4, 5, 16]));
    if total > MAX_OPTIMAL_BYTES || quick.len() - quick.len() / 3 > rival_len || quick.len() > new.len() {
        return quick;
    }
    shorter(quick, frame(old, new, Zstd(Strategy::ZSTD_btultra2, [window, table + 1, table.min(22), 6, 3, 256])))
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
