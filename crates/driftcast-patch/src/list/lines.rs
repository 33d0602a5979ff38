//! The patch form for an ordinary text file of sorted ids, one a line. It has a list's records: the numbers of the lines
//! that go, and the packed ids that come. Their order says where they belong, so no place is sent for them.

use driftcast_base::memo::{Effort, spend};

use super::changes::{self, Batch, Change};
use super::id::Key;
use super::{Id, ListError};
use crate::{FORM_LINES, PatchError};

/// The form holds both versions in memory, and the smallest device has room for two of this size.
const MAX_FILE_BYTES: usize = 6_000_000;
/// An added id takes this much memory beside its text.
const ID_OVERHEAD_BYTES: usize = 32;
/// Patches up to this size are applied so many at a time, which takes under a megabyte.
const TINY_BYTES: usize = 256;
const TINY_AT_ONCE: usize = 256;

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    let ends = memchr::memchr_iter(b'\n', text).map(|at| at + 1).chain([text.len()]);
    ends.map(move |end| &text[std::mem::replace(&mut start, end)..end]).filter(|line| !line.is_empty())
}

/// Added lines end as the first line does.
fn line_end(text: &[u8]) -> &'static [u8] {
    if lines(text).next().is_some_and(|line| line.ends_with(b"\r\n")) { b"\r\n" } else { b"\n" }
}

/// A patch from `old` to `new`, if they are files of sorted lines that differ only in whole ids. Programs before 0.3
/// cannot apply it.
pub fn diff(old: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    if old.len().max(new.len()) > MAX_FILE_BYTES {
        return None;
    }
    let (mut batch, mut later, end) = (Batch::default(), lines(new).peekable(), line_end(old));
    let key = |line: &[u8]| Some(Key::of(&str::from_utf8(line.strip_suffix(end)?).ok()?.parse().ok()?));
    for (number, line) in lines(old).enumerate() {
        while let Some(added) = later.next_if(|later| *later < line) {
            batch.added.push(&key(added)?);
        }
        if later.next_if_eq(&line).is_none() {
            batch.removed.push(number as u32);
        }
    }
    later.try_for_each(|added| key(added).map(|key| batch.added.push(&key)))?;
    let patch = [vec![FORM_LINES], batch.encode()].concat();
    (apply(old, &patch[1..], new.len()).ok()? == new).then_some(patch)
}

/// The most that the result is longer than the old version, and the memory that applying takes beside the two.
pub(crate) fn sizes(records: &[u8]) -> Result<(usize, usize), PatchError> {
    let (mut text_bytes, mut count) = (0usize, 0usize);
    let measure = |change: Change<'_>| {
        if let Change::Entry { key, .. } = change {
            text_bytes = text_bytes.saturating_add(key.to_id()?.as_str().len() + 2);
        }
        count += 1;
        Ok(())
    };
    changes::read(records, measure).map_err(|_| PatchError::Malformed)?;
    Ok((text_bytes, text_bytes.saturating_add(count.saturating_mul(ID_OVERHEAD_BYTES))))
}

/// Whether a patch only adds a few ids. It gives them no places, so several such patches can be applied as one.
pub(crate) fn is_tiny_addition(patch: &[u8]) -> bool {
    let adds = |change: Change<'_>| matches!(change, Change::Entry { .. }).then_some(()).ok_or(ListError::Damaged);
    matches!(patch, [FORM_LINES, records @ ..] if records.len() <= TINY_BYTES && changes::read(records, adds).is_ok())
}

/// Applies [tiny additions](is_tiny_addition), with one pass over the file for many of them.
pub(crate) fn apply_additions(old: &[u8], patches: &[&[u8]], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let batches = patches.chunks(TINY_AT_ONCE);
    let mut records = batches.map(|batch| Vec::from_iter(batch.iter().flat_map(|patch| &patch[1..]).copied()));
    let first = apply(old, &records.next().unwrap_or_default(), max_len)?;
    records.try_fold(first, |file, records| apply(&file, &records, max_len))
}

pub(crate) fn apply(old: &[u8], records: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let (mut added, mut removed, mut added_bytes, end) = (Vec::<Id>::new(), Vec::new(), 0, line_end(old));
    let note = |change: Change<'_>| {
        match change {
            Change::Removed(number) => removed.push(number as usize),
            Change::Entry { key, is_cleared: false } if added_bytes <= max_len => {
                added.push(key.to_id()?);
                added_bytes += added[added.len() - 1].as_str().len() + end.len();
            }
            _ => return Err(ListError::Damaged),
        }
        Ok(())
    };
    changes::read(records, note).map_err(|_| PatchError::Malformed)?;
    added.sort_unstable();
    spend(Effort::Lines, old.len());
    let mut added = added.iter().map(|id| [id.as_str().as_bytes(), end].concat()).peekable();
    let (mut removed, mut new) = (removed.into_iter().peekable(), Vec::with_capacity(old.len() + added_bytes));
    for (number, line) in lines(old).enumerate() {
        while let Some(added) = added.next_if(|added| &added[..] < line) {
            new.extend_from_slice(&added);
        }
        if removed.next_if_eq(&number).is_none() {
            new.extend_from_slice(line);
        }
    }
    added.for_each(|added| new.extend_from_slice(&added));
    crate::within(new.len(), max_len)?;
    if removed.next().is_some() { Err(PatchError::WrongBase) } else { Ok(new) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_additions_and_removals_gives_what_each_in_turn_would() {
        let (mut rng, mut ids, mut patches) = (fastrand::Rng::with_seed(1), Vec::<String>::new(), Vec::new());
        let first = Vec::from(*b"0\n");
        let mut file = first.clone();
        for step in 0..700 {
            ids.extend((0..rng.usize(1..4)).map(|_| format!("{:032x}\n", rng.u128(..))));
            ids.sort();
            ids.drain(..usize::from(step % 300 == 299));
            let next = [&first, ids.concat().as_bytes()].concat();
            patches.push(diff(&std::mem::replace(&mut file, next), &file).unwrap());
        }
        let patches = Vec::from_iter(patches.iter().map(Vec::as_slice));
        assert_eq!(patches.iter().filter(|patch| !is_tiny_addition(patch)).count(), 2);
        assert_eq!(crate::apply_all(first.into(), &patches, file.len()).unwrap(), file);
    }
}
