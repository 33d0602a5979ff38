//! The steps between the versions of a list's file. One form appends records, and the other appends and then folds.

use std::sync::Arc;

use bytes::Bytes;
use driftcast_base::memory::STEP_BYTES;
use driftcast_base::{Blob, MAX_BUNDLE_BYTES};

use super::changes::{self, Batch, Changes, Entry};
use super::editor::FOLD_MEMORY_BYTES;
use super::file::MAX_CHANGES_BYTES;
use super::fold::{Folded, Joined};
use super::{ListError, ListFile};
use crate::{FORM_APPEND, FORM_FOLD, FORM_STORED, PatchError};

/// Each fold on the way costs a pass over the ids, and a frame of the stack. A device that is further behind than this
/// takes the checkpoint.
const MAX_FOLDS: usize = 64;

/// Whether `patch` is in one of the forms that [`apply_lazily`] takes.
pub fn is_step(patch: &[u8]) -> bool {
    matches!(patch, [FORM_APPEND | FORM_FOLD, ..])
}

/// What `patches` add to the end of a file, if that is all that they do.
pub fn appended(patches: &[&[u8]]) -> Option<Vec<u8>> {
    let records = patches.iter().map(|patch| patch.strip_prefix(&[FORM_APPEND]));
    Some(records.collect::<Option<Vec<_>>>()?.concat())
}

/// The checkpoint of a list's file. It is not compressed, since the file is packed already, and so a device can copy it
/// from the start of any later version that only appends.
pub fn checkpoint(file: Blob) -> Blob {
    let len = 1 + file.len();
    Blob::in_file(Joined(Bytes::from_static(&[FORM_STORED]).into(), file), len)
}

/// Makes the patch from one version of a list's file to another.
pub fn diff(old: &Bytes, new: &Bytes) -> Vec<u8> {
    match new.strip_prefix(&old[..]) {
        Some(records) => [&[FORM_APPEND], records].concat(),
        None => fold_between(old, new).unwrap_or_else(|| crate::differ::diff(old, new)),
    }
}

fn fold_between(old: &Bytes, new: &Bytes) -> Option<Vec<u8>> {
    let open = |bytes: &Bytes| ListFile::open_within(bytes.clone().into(), usize::MAX).ok();
    let (old, new) = (open(old)?, open(new).filter(|new| new.changes.record_bytes == 0 && new.header.needs == 0)?);
    let mut batch = Batch { rise: new.mark().checked_sub(old.mark())?, ..Batch::default() };
    let mut later = new.keys().flatten().peekable();
    for key in old.keys().flatten() {
        while let Some(added) = later.next_if(|later| later.bytes() < key.bytes()) {
            batch.added.push(&added);
        }
        if later.next_if(|later| later.bytes() == key.bytes()).is_none()
            && let Ok(Entry::Listed(slot)) = old.find(&key)
        {
            batch.removed.push(slot);
        }
    }
    later.for_each(|added| batch.added.push(&added));
    Some([vec![FORM_FOLD], batch.encode()].concat())
}

/// About the most memory that reading [`apply_lazily`]'s result takes, with the patches themselves, if it is `len` long.
pub fn memory_to_apply(patches: &[&[u8]], len: u64) -> u64 {
    let mut bytes = 3 * patches.iter().map(|patch| patch.len() as u64).sum::<u64>() + len.min(STEP_BYTES);
    if let Some(last_fold) = patches.iter().rposition(|patch| patch.first() == Some(&FORM_FOLD)) {
        // A fold also holds the old version's pages and changes.
        bytes += len / 16 + (FOLD_MEMORY_BYTES as u64).min(16 * len);
        for records in patches[..=last_fold].iter().filter_map(|patch| patch.get(1..)) {
            let count = |change: changes::Change<'_>| {
                bytes += changes::memory_bytes(&change) as u64;
                Ok(())
            };
            // Records that cannot be read are refused when they are applied.
            let _ = changes::read(records, count);
        }
    }
    bytes
}

/// The `len` bytes that `patches` make of `old`, worked out as they are read. Reading forwards is quick. However many
/// folds there are, only the last is written. Each of `patches` must be [a step](is_step).
pub fn apply_lazily(old: Blob, patches: &[&[u8]], len: u64) -> Result<Blob, ListError> {
    let (folded, records) = fold(&old, patches)?;
    let (records, before) = (Bytes::from(records.concat()), old.len());
    let sorted_len = len.checked_sub(records.len() as u64).ok_or(ListError::Damaged)?;
    match folded {
        Some(folded) => Ok(folded.into_blob(sorted_len, records)),
        None if before == sorted_len => Ok(Blob::in_file(Joined(old, records.into()), len)),
        None => Err(ListError::Damaged),
    }
}

/// As [`apply_lazily`], in memory and for a result of at most `max_len` bytes.
pub(crate) fn apply(old: Bytes, patches: &[&[u8]], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let (folded, records) = fold(&old.clone().into(), patches).map_err(|_| PatchError::WrongBase)?;
    let (records, too_long) = (records.concat(), PatchError::TooLong { max_len });
    let mut new = match folded {
        Some(folded) => folded.to_vec(max_len).map_err(|_| PatchError::Malformed)?.ok_or(too_long)?,
        None => old.into(),
    };
    new.reserve_exact(crate::within(new.len() + records.len(), max_len)? - new.len());
    new.extend_from_slice(&records);
    Ok(new)
}

/// The version at the last fold in `patches`, if there is one, and the records after that.
fn fold<'a>(old: &Blob, patches: &[&'a [u8]]) -> Result<(Option<Folded>, Vec<&'a [u8]>), ListError> {
    let (mut file, mut levels, mut records) = (None, Vec::<Arc<Changes>>::new(), Vec::new());
    let mut left_bytes = MAX_CHANGES_BYTES + MAX_BUNDLE_BYTES as usize;
    for patch in patches {
        let (form, own) = patch.split_first().ok_or(ListError::Damaged)?;
        records.push(own);
        if *form == FORM_FOLD {
            let earlier = match levels.last() {
                Some(last) => Changes::new(last.count(), last.mark()),
                None => Changes::clone(&file.insert(ListFile::open(old.clone())?).changes),
            };
            let level = earlier.extended(&std::mem::take(&mut records), left_bytes)?;
            left_bytes = left_bytes.saturating_sub(level.memory_bytes);
            levels.push(level.into());
        }
        if levels.len() > MAX_FOLDS {
            return Err(ListError::TooManyChanges);
        }
    }
    let Some((file, mark)) = file.zip(levels.last().map(|last| last.mark())) else { return Ok((None, records)) };
    let keys = move || levels.iter().fold(file.sorted_keys(), |keys, level| level.clone().over(keys, 0));
    Ok((Some(Folded::new(keys, mark)?), records))
}
