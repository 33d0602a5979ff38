//! A patch whose copies need not be exact: each may be followed by fixes to single bytes.
//!
//! This is the idea of bsdiff. Where every record holds a row number, an offset or a time that has moved, exact
//! copies are short, but the fixes repeat and so compress well.

use super::matcher::{Edit, common_prefix};
use super::script::runs;
use super::{FORM_FIXES, PatchError, take, whole, within};
use driftcast_base::encoding;

/// An exact copy starts a new alignment only if it matches this many more bytes than the present one does.
const SWITCH_BYTES: usize = 8;
/// The index of a column of fixes has an entry for every so many bytes.
const INDEXED_BYTES: usize = 128;

/// The columns of a patch, not compressed.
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

    fn decode(mut body: &[u8], max_len: usize) -> Result<Self, PatchError> {
        let (new_len, is_xor, packed): Body<'_> = take(&mut body)?;
        within(new_len, max_len)?;
        // No honest patch spends more than this on a byte of the result.
        let mut room = new_len.saturating_mul(3).saturating_add(32);
        let mut columns: [Vec<u8>; 3] = Default::default();
        for (column, packed) in columns.iter_mut().zip(packed) {
            *column = whole::decompress(packed, room).map_err(|_| PatchError::Malformed)?;
            room -= column.len();
        }
        body.is_empty().then_some(Self { new_len, is_xor, columns }).ok_or(PatchError::Malformed)
    }

    /// Passes on the edits, each within both versions and the literals, and then an empty one at the end.
    fn read_steps(&self, old_len: usize, mut each: impl FnMut(Edit)) -> Result<(), PatchError> {
        let (mut steps, mut literals_left, mut last) = (&self.columns[0][..], self.columns[1].len(), Edit::default());
        while !steps.is_empty() {
            let (literal_count, jump, len): (usize, isize, usize) = take(&mut steps)?;
            literals_left = literals_left.checked_sub(literal_count).ok_or(PatchError::Malformed)?;
            let from = last.old_end().checked_add_signed(jump).ok_or(PatchError::Malformed)?;
            within(from.saturating_add(len), old_len).map_err(|_| PatchError::WrongBase)?;
            last = Edit { at: last.new_end() + literal_count, from, len };
            within(last.new_end(), self.new_len).map_err(|_| PatchError::Malformed)?;
            each(last);
        }
        if last.new_end() < self.new_len {
            return Err(PatchError::Malformed);
        }
        each(Edit { at: self.new_len, ..Edit::default() });
        Ok(())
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

/// How large the parts of a patch are once they are expanded.
pub(super) struct Size {
    /// The length of the version that it makes.
    pub len: usize,
    /// The steps, the literals and the fixes.
    pub column_bytes: [usize; 3],
    /// The memory that expanding a column takes.
    pub work_bytes: usize,
}

pub(super) fn size(mut body: &[u8]) -> Result<Size, PatchError> {
    let (len, _, columns): Body<'_> = take(&mut body)?;
    let mut size = Size { len, column_bytes: [0; 3], work_bytes: 0 };
    for (bytes, column) in size.column_bytes.iter_mut().zip(columns) {
        let (len, work_bytes) = whole::sizes(column)?;
        (*bytes, size.work_bytes) = (len, size.work_bytes.max(work_bytes));
    }
    Ok(size)
}

/// The most edits that [`Columns::read_steps`] finds in so many bytes of steps.
pub(super) fn max_edits(step_bytes: usize) -> usize {
    step_bytes / 3 + 1
}

pub(super) fn apply(old: &[u8], body: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let columns = Columns::decode(body, max_len)?;
    let [_, literals, fixes] = &columns.columns;
    let (mut new, mut copied, mut cursor) = (Vec::with_capacity(columns.new_len), 0, Cursor::default());
    columns.read_steps(old.len(), |edit| {
        new.extend_from_slice(&literals[new.len() - copied..edit.at - copied]);
        new.extend_from_slice(&old[edit.from..edit.old_end()]);
        cursor.fix(fixes, columns.is_xor, copied, &mut new[edit.at..]);
        copied += edit.len;
    })?;
    if cursor.offset == fixes.len() { Ok(new) } else { Err(PatchError::Malformed) }
}

/// The edits, the literals and the fixes of a patch, for a reader that takes the new version in any order.
pub(super) fn decode(old_len: usize, body: &[u8], max_len: usize) -> Result<(Vec<Edit>, Vec<u8>, Fixes), PatchError> {
    let columns = Columns::decode(body, max_len)?;
    let mut edits = Vec::with_capacity(max_edits(columns.columns[0].len()));
    columns.read_steps(old_len, |edit| edits.push(edit))?;
    let Columns { is_xor, columns: [_, literals, column], .. } = columns;
    let fixes = Fixes::new(column, is_xor, edits.iter().map(|edit| edit.len).sum()).ok_or(PatchError::Malformed)?;
    Ok((edits, literals, fixes))
}

/// A place between two fixes.
#[derive(Clone, Copy, Default)]
struct Cursor {
    /// In the column of fixes.
    offset: usize,
    /// Among the copied bytes: just after the one that the last fix changed.
    copied: usize,
}

impl Cursor {
    /// The next fix's change, and the place after it. `None` if the column ends here or is damaged.
    fn next(self, column: &[u8]) -> Option<(u8, Self)> {
        let mut rest = &column[self.offset..];
        let (gap, change): (usize, u8) = encoding::take(&mut rest)?;
        Some((
            change,
            Self { offset: column.len() - rest.len(), copied: self.copied.checked_add(gap)?.checked_add(1)? },
        ))
    }

    /// Changes `bytes`, which are the copied bytes from `start` on, and moves past the last fix among them.
    fn fix(&mut self, column: &[u8], is_xor: bool, start: usize, bytes: &mut [u8]) {
        while let Some((change, next)) = self.next(column).filter(|(_, next)| next.copied <= start + bytes.len()) {
            if let Some(byte) = (next.copied - 1).checked_sub(start).map(|at| &mut bytes[at]) {
                *byte = if is_xor { *byte ^ change } else { byte.wrapping_add(change) };
            }
            *self = next;
        }
    }
}

/// The column of fixes with a sparse index, so that any stretch of the copied bytes can be fixed by itself.
#[derive(Default)]
pub(super) struct Fixes {
    column: Vec<u8>,
    is_xor: bool,
    index: Vec<Cursor>,
}

impl Fixes {
    /// The memory that a column of this length takes with its index.
    pub fn memory(column_bytes: usize) -> usize {
        column_bytes.saturating_add(column_bytes / INDEXED_BYTES * size_of::<Cursor>())
    }

    /// `None` if the column is damaged, or has a fix past the `copied` bytes.
    fn new(column: Vec<u8>, is_xor: bool, copied: usize) -> Option<Self> {
        let (mut index, mut cursor) = (Vec::with_capacity(column.len() / INDEXED_BYTES), Cursor::default());
        while cursor.offset < column.len() {
            (_, cursor) = cursor.next(&column)?;
            if cursor.offset / INDEXED_BYTES > index.len() {
                index.push(cursor);
            }
        }
        (cursor.copied <= copied).then_some(Self { column, is_xor, index })
    }

    pub fn is_empty(&self) -> bool {
        self.column.is_empty()
    }

    /// Changes `bytes`, which are the copied bytes from `start` on.
    pub fn apply(&self, start: usize, bytes: &mut [u8]) {
        let before = &self.index[..self.index.partition_point(|cursor| cursor.copied <= start)];
        before.last().copied().unwrap_or_default().fix(&self.column, self.is_xor, start, bytes);
    }
}
