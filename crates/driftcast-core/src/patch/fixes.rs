//! A patch whose copies need not be exact: each may be followed by fixes to single bytes.
//!
//! This is the idea of bsdiff. Where every record holds a row number, an offset or a time that has moved, exact
//! copies are short, but the fixes repeat and so compress well.

use super::matcher::{Edit, common_prefix};
use super::script::runs;
use super::{FORM_FIXES, PatchError, take, whole, within};
use crate::encoding;

/// An exact copy starts a new alignment only if it matches this many more bytes than the present one does.
const SWITCH_BYTES: usize = 8;

/// The columns of a patch, before they are compressed.
pub(super) struct Columns {
    new_len: usize,
    /// Whether a fix is an exclusive or, which suits flags, or a sum, which suits numbers.
    is_xor: bool,
    /// Steps, each a literal count, a jump and a copy length; literals; and fixes, each a gap and a change.
    columns: [Vec<u8>; 3],
}

impl Columns {
    /// `None` if next to nothing of `new` is like `old`.
    pub fn new(old: &[u8], new: &[u8], exact: &[Edit]) -> Option<Self> {
        let edits = align(old, new, exact);
        if edits.iter().map(|edit| edit.len).sum::<usize>() <= new.len() / 256 {
            return None;
        }
        let [mut steps, mut literals, mut sums, mut xors] = Default::default();
        let (mut old_end, mut gap) = (0, 0);
        for (run, edit) in runs(&edits) {
            encoding::append(&mut steps, &(run.len(), edit.from as i64 - old_end as i64, edit.len));
            Vec::extend_from_slice(&mut literals, &new[run]);
            old_end = edit.old_end();
            let (mut from, mut to) = (&old[edit.from..old_end], &new[edit.at..edit.new_end()]);
            loop {
                let same = common_prefix(from, to);
                gap += same;
                let Some((was, is)) = from.get(same).zip(to.get(same)) else { break };
                encoding::append(&mut sums, &(gap, is.wrapping_sub(*was)));
                encoding::append(&mut xors, &(gap, is ^ was));
                (from, to, gap) = (&from[same + 1..], &to[same + 1..], 0);
            }
        }
        let probe = |fixes: &[u8]| whole::compress_quickly(&fixes[..fixes.len().min(1 << 18)]).len();
        let is_xor = probe(&xors) < probe(&sums);
        let fixes = if is_xor { xors } else { sums };
        Some(Self { new_len: new.len(), is_xor, columns: [steps, literals, fixes] })
    }

    pub fn encode(&self, compress: fn(&[u8]) -> Vec<u8>) -> Vec<u8> {
        let columns = self.columns.each_ref().map(|column| compress(column));
        encoding::encode(&(FORM_FIXES, self.new_len, self.is_xor, columns.each_ref().map(Vec::as_slice)))
    }
}

/// Turns exact copies into fewer and longer ones in which most bytes match, and ends with an empty one.
fn align(old: &[u8], new: &[u8], exact: &[Edit]) -> Vec<Edit> {
    let mut edits = Vec::new();
    // The present alignment, and the part of it that is settled. At first the versions are taken to run in step.
    let mut current = Edit::default();
    for &next in exact {
        let in_step = old.get(current.from + (next.at - current.at)..).unwrap_or_default();
        let matching = in_step.iter().zip(&new[next.at..next.new_end()]).filter(|(was, is)| was == is).count();
        if next.len > 0 && next.len <= matching + SWITCH_BYTES {
            continue;
        }
        let between = &new[current.new_end()..next.at];
        let forwards = old[current.old_end()..].iter().zip(between).map(|(was, is)| was == is);
        let backwards = old[..next.from].iter().rev().zip(between.iter().rev()).map(|(was, is)| was == is);
        let (mut ahead, mut behind) = (best_extent(forwards), if next.len > 0 { best_extent(backwards) } else { 0 });
        if let Some(overlap) = (ahead + behind).checked_sub(between.len()) {
            // Both reach these bytes, so the border goes where the most of them match.
            let start = ahead - overlap;
            let lead = (start..ahead).map(|i| {
                let (earlier, later) = (old[current.old_end() + i], old[next.from + i - between.len()]);
                i64::from(earlier == between[i]) - i64::from(later == between[i])
            });
            ahead = start + best_prefix(lead);
            behind = between.len() - ahead;
        }
        current.len += ahead;
        edits.extend(Some(current).filter(|edit| edit.len > 0));
        current = Edit { at: next.at - behind, from: next.from - behind, len: next.len + behind };
    }
    edits.push(current);
    edits
}

/// The length of the prefix in which matching bytes outnumber the others by most.
fn best_extent(matches: impl Iterator<Item = bool>) -> usize {
    best_prefix(matches.map(|is_match| if is_match { 1 } else { -1 }))
}

/// The length of the prefix with the greatest sum.
fn best_prefix(scores: impl Iterator<Item = i64>) -> usize {
    let (mut sum, mut best) = (0, (0, 0));
    for (index, score) in scores.enumerate() {
        sum += score;
        if sum > best.0 {
            best = (sum, index + 1);
        }
    }
    best.1
}

type Body<'a> = (usize, bool, [&'a [u8]; 3]);

/// The length of the new version, and the memory that [`apply`] takes beside it.
pub(super) fn sizes(mut body: &[u8]) -> Result<(usize, usize), PatchError> {
    let (new_len, _, columns): Body<'_> = take(&mut body)?;
    let (mut expanded, mut work) = (0usize, 0);
    for column in columns {
        let (len, work_bytes) = whole::sizes(column)?;
        (expanded, work) = (expanded.saturating_add(len), work.max(work_bytes));
    }
    Ok((new_len, expanded.saturating_add(work)))
}

pub(super) fn apply(old: &[u8], mut body: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let (new_len, is_xor, packed): Body<'_> = take(&mut body)?;
    within(new_len, max_len)?;
    // No honest patch spends more than this on a byte of the result.
    let mut room = new_len.saturating_mul(3).saturating_add(32);
    let mut columns: [Vec<u8>; 3] = Default::default();
    for (column, packed) in columns.iter_mut().zip(packed) {
        *column = whole::decompress(packed, room).map_err(|_| PatchError::Malformed)?;
        room -= column.len();
    }
    let [mut steps, mut literals, mut fixes] = columns.each_ref().map(Vec::as_slice);
    let mut new = Vec::with_capacity(new_len);
    // The next fix, counted from the start of the next copy.
    let next_fix = |fixes: &mut &[u8]| (!fixes.is_empty()).then(|| take::<(usize, u8)>(fixes)).transpose();
    let (mut old_end, mut fix) = (0usize, next_fix(&mut fixes)?);
    while !steps.is_empty() {
        let (literal_count, jump, len): (usize, isize, usize) = take(&mut steps)?;
        let run = literals.split_off(..literal_count).ok_or(PatchError::Malformed)?;
        let from = old_end.checked_add_signed(jump).ok_or(PatchError::Malformed)?;
        let copy = old.get(from..from.saturating_add(len)).ok_or(PatchError::WrongBase)?;
        within(new.len() + run.len() + len, new_len).map_err(|_| PatchError::Malformed)?;
        new.extend_from_slice(run);
        let mut at = new.len();
        new.extend_from_slice(copy);
        old_end = from + len;
        while let Some((gap, change)) = fix {
            let Some(byte) = new[at..].get_mut(gap) else {
                fix = Some((gap - (new.len() - at), change));
                break;
            };
            *byte = if is_xor { *byte ^ change } else { byte.wrapping_add(change) };
            (at, fix) = (at + gap + 1, next_fix(&mut fixes)?);
        }
    }
    if new.len() == new_len && fix.is_none() && body.is_empty() { Ok(new) } else { Err(PatchError::Malformed) }
}
