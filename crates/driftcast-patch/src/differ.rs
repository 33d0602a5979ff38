//! Chooses the form of a patch.
//!
//! No one form suits every change, so several are tried, but the slow ones only where they may win.

use super::coder::Numbers;
use super::matcher::{Edit, Index};
use super::script::{self, Literals, MAX_MODELLED_BYTES};
use super::{fixes, joined, prefixed, shorter, whole};

/// The rival forms of a patch this long each get a thread.
const THREADED_BYTES: usize = 1 << 14;
/// A device studies the old version afresh for each step, and may have hundreds to apply. So a study is at most this
/// many times as long as the literals that it predicts, unless it is the shortest.
const STUDY_PER_LITERAL: usize = 32;
const SHORTEST_STUDY_BYTES: usize = 1 << 10;

/// A zstd frame costs about this much however little has changed, and more for a longer version.
const fn least_zstd_bytes(len: usize) -> usize {
    256 + len / 4096
}

/// Makes a patch that works on the bytes as they are.
pub(super) fn diff(old: &[u8], new: &[u8]) -> Vec<u8> {
    diff_within(old, new, usize::MAX).expect("every patch is within no limit")
}

/// As [`diff`], but gives up as soon as the patch looks longer than `max_len`.
pub(super) fn diff_within(old: &[u8], new: &[u8], max_len: usize) -> Option<Vec<u8>> {
    let fits = |patch: &Vec<u8>| patch.len() <= max_len;
    if old.len().saturating_add(new.len()) > Numbers::MAX {
        return Some(whole::compress(new)).filter(fits);
    }
    let index = Index::new(old);
    let edits = index.edits(new, 4);
    let literal_count = script::literal_count(&edits);
    if literal_count / 8 > max_len {
        return None;
    }
    let is_small = literal_count <= MAX_MODELLED_BYTES && edits.len() <= MAX_MODELLED_BYTES / 4;
    let small = is_small.then(|| small_patch(old, new, &index, &edits));
    drop(index);

    // Quick compression ranks the two kinds of script, and only one that may win gets the slow kind.
    let columns = fixes::Columns::new(old, new, &edits);
    let fixed_len = columns.as_ref().map_or(usize::MAX, |columns| columns.encode(whole::compress_quickly).len());
    let shares_little = literal_count > new.len() - new.len() / 256;
    let in_bulk = |compress| script::encode(old, new, &edits, Literals::Bulk(compress));
    let exact_len = match &small {
        Some(small) => small.len(),
        None if shares_little => usize::MAX,
        None => in_bulk(whole::compress_quickly).len(),
    };
    let lead = exact_len.min(fixed_len).min(new.len() + 1);
    let may_win = |len: usize| len - len / 4 <= lead;

    let exact = || small.clone().or_else(|| may_win(exact_len).then(|| in_bulk(whole::compress)));
    let fixed = || columns.as_ref().filter(|_| may_win(fixed_len)).map(|columns| columns.encode(whole::compress));
    let by_zstd = || (lead > least_zstd_bytes(new.len())).then(|| prefixed::encode(old, new, lead));
    let anew = || whole::may_fit_in(new, lead).then(|| whole::compress(new));
    let rivals: [&(dyn Fn() -> Option<Vec<u8>> + Sync); 4] = [&exact, &fixed, &by_zstd, &anew];
    let patches = match lead {
        ..THREADED_BYTES => rivals.map(|rival| rival()),
        _ => std::thread::scope(|scope| {
            let threads = rivals.map(|rival| scope.spawn(rival));
            threads.map(joined)
        }),
    };
    patches.into_iter().flatten().reduce(shorter).filter(fits)
}

/// Searches for the best settings, which pays for a patch that may have to cross a slow link.
fn small_patch(old: &[u8], new: &[u8], index: &Index, edits: &[Edit]) -> Vec<u8> {
    let mut literals = Literals::Bulk(whole::compress);
    let mut best = script::encode(old, new, edits, literals);
    let longest = SHORTEST_STUDY_BYTES.max(STUDY_PER_LITERAL * script::literal_count(edits));
    for sample_bytes in [0, SHORTEST_STUDY_BYTES, 1 << 12, 1 << 14, 1 << 16].into_iter().filter(|it| *it <= longest) {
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
