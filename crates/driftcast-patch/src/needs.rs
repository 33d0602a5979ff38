//! The memory that a run of patches takes, found without expanding anything.

use super::{FORM_APPEND, FORM_FOLD, FORM_LINES};
use super::{FORM_BULK_SCRIPT, FORM_FIXES, FORM_PREFIXED, FORM_SCRIPT, FORM_STORED, FORM_WRAPPED};
use super::{PatchError, Tables, chain, codec, fixes, list, script, stream, whole, wrap};
use driftcast_base::MAX_BUNDLE_BYTES;
use driftcast_base::memory::STEP_BYTES;

/// This much of a checkpoint's start says what expanding it takes.
pub const HEAD_BYTES: u64 = 32;

/// What the first patch is applied to.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub enum Base<'a> {
    /// A version of this length.
    Version(u64),
    /// A checkpoint's first [`HEAD_BYTES`] or more, and its whole length.
    Checkpoint(&'a [u8], u64),
}

/// What each way of making a version takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Needs {
    /// With whole versions in memory, which is quickest.
    pub in_memory_bytes: u64,
    /// With the versions on the disk. `None` if a form needs them in memory.
    pub streamed_bytes: Option<u64>,
    /// The room for a checkpoint's version on the disk, if patches are streamed from it.
    pub scratch_bytes: u64,
    /// Streamed with no such room, by expanding the checkpoint again whenever it is read.
    pub reexpanding_bytes: Option<u64>,
    /// With only the last version in memory, and a checkpoint's. `None` if a form needs the others.
    pub skipping_bytes: Option<u64>,
}

/// What one patch takes beside its arguments.
#[derive(Default)]
pub(super) struct Cost {
    /// The length of its result, if the patch states that.
    len: Option<usize>,
    /// The most that it holds beside the result.
    work_bytes: usize,
    /// What a [`chain`] keeps of it. `None` if it is not a script.
    kept_bytes: Option<usize>,
    /// What a [`chain`] takes beside that while it decodes the patch.
    passing_bytes: usize,
}

impl Cost {
    pub(super) fn of(old_len: usize, patch: &[u8], max_len: usize, tables: Tables) -> Result<Self, PatchError> {
        let script = |size: script::Size| {
            let kept_bytes = (size.edits * chain::EDIT_BYTES).saturating_add(size.literals);
            Self {
                len: Some(size.len),
                work_bytes: kept_bytes.saturating_add(size.work_bytes),
                kept_bytes: Some(kept_bytes),
                passing_bytes: size.work_bytes,
            }
        };
        let with_fixes = |fixes::Size { len, column_bytes: [steps, literals, fixes], work_bytes }| {
            let edit_bytes = fixes::max_edits(steps).saturating_mul(chain::EDIT_BYTES);
            let passing_bytes = steps.saturating_add(work_bytes);
            Self {
                len: Some(len),
                work_bytes: passing_bytes.saturating_add(literals).saturating_add(fixes),
                kept_bytes: Some(edit_bytes.saturating_add(literals).saturating_add(fixes::Fixes::memory(fixes))),
                passing_bytes,
            }
        };
        let whole = |(len, work_bytes)| Self { len: Some(len), work_bytes, ..Self::default() };
        match patch {
            [FORM_SCRIPT, body @ ..] => script::size(old_len, body, max_len).map(script),
            [FORM_BULK_SCRIPT, body @ ..] => script::bulk_size(old_len, body, max_len).map(script),
            [FORM_FIXES, body @ ..] => fixes::size(body).map(with_fixes),
            [FORM_PREFIXED, frame @ ..] => codec::zstd_len(frame).map(|len| whole((len, 0))),
            [FORM_WRAPPED, body @ ..] => {
                wrap::memory(body, tables).map(|work_bytes| Self { work_bytes, ..Self::default() })
            }
            [FORM_APPEND, records @ ..] => Ok(script(script::Size {
                len: old_len.saturating_add(records.len()),
                edits: 2,
                literals: records.len(),
                work_bytes: 0,
            })),
            [FORM_FOLD, ..] => {
                let work_bytes = list::memory_to_apply(&[patch], old_len as u64) as usize;
                Ok(Self { work_bytes: work_bytes.saturating_add(2 * old_len + patch.len()), ..Self::default() })
            }
            [FORM_LINES, records @ ..] => list::lines::sizes(records)
                .map(|(added_bytes, work_bytes)| whole((old_len.saturating_add(added_bytes), work_bytes))),
            _ => whole::sizes(patch).map(whole),
        }
    }

    /// A patch that does not state its result's length counts that among its work.
    pub(super) fn total_bytes(&self) -> usize {
        self.work_bytes.saturating_add(self.len.unwrap_or(0))
    }
}

impl Needs {
    /// A version whose length no patch states is taken to be `usual_len` long.
    pub fn of(base: Base<'_>, patches: &[&[u8]], usual_len: u64) -> Self {
        Self::with(base, patches, usual_len, Tables::Named)
    }

    /// As [`Self::of`], with a choice of tables.
    #[doc(hidden)]
    pub fn with(base: Base<'_>, patches: &[&[u8]], usual_len: u64, tables: Tables) -> Self {
        let (usual_len, max_len) = (usual_len as usize, MAX_BUNDLE_BYTES as usize);
        // A patch cannot be read without the exact length of the version before it, so it may be any script.
        let unread = || Cost { len: Some(usual_len), work_bytes: script::MAX_MODEL_BYTES, ..Cost::default() };
        // The old version's length; what the base takes for good; and what the version before the next patch adds.
        let (mut old_len, base_bytes, mut old_bytes, mut peak_bytes, reader_bytes) = match base {
            Base::Version(len) => (len as usize, len as usize, 0, 0, Some(0)),
            Base::Checkpoint([FORM_STORED, ..], len) => (len as usize - 1, len as usize, 0, 0, Some(0)),
            Base::Checkpoint(head, len) => {
                let cost = Cost::of(0, head, max_len, tables).unwrap_or_default();
                let old_len = cost.len.unwrap_or(usual_len).min(max_len);
                (old_len, len as usize, old_len, cost.total_bytes(), stream::memory(head))
            }
        };
        let scratch_bytes = if patches.is_empty() { 0 } else { old_bytes };
        let (expanded_bytes, expanding_bytes) = (old_bytes, if old_bytes > 0 { base_bytes + peak_bytes } else { 0 });
        let (mut kept_bytes, mut passing_bytes) = (Some(0usize), 0);
        // The most that is held while a patch is decoded. Only a modelled script reads the base, which starts its decoder.
        let (mut decoding_bytes, mut open_bytes) = (0, 0);
        for patch in patches {
            let cost = Cost::of(old_len, patch, max_len, tables).unwrap_or_else(|_| unread());
            peak_bytes = peak_bytes.max(cost.total_bytes().saturating_add(old_bytes));
            passing_bytes = passing_bytes.max(cost.passing_bytes);
            kept_bytes = kept_bytes.zip(cost.kept_bytes).map(|(sum, bytes)| sum.saturating_add(bytes));
            open_bytes = reader_bytes.filter(|_| patch.first() == Some(&FORM_SCRIPT)).unwrap_or(open_bytes);
            let held_bytes = kept_bytes.unwrap_or(0).saturating_add(cost.passing_bytes).saturating_add(open_bytes);
            decoding_bytes = decoding_bytes.max(held_bytes);
            old_len = cost.len.unwrap_or(usual_len).min(max_len);
            old_bytes = old_len;
        }
        // The patches are held as they were read, and once more end to end.
        let log_bytes = 2 * patches.iter().map(|patch| patch.len()).sum::<usize>();
        let step_bytes = usual_len.min(STEP_BYTES as usize);
        let chain_bytes = |read_bytes| Some(kept_bytes?.saturating_add(passing_bytes.max(read_bytes)));
        let total = |bytes: usize| bytes.saturating_add(log_bytes) as u64;
        let streamed_bytes = reader_bytes.zip(chain_bytes(step_bytes));
        let streamed_bytes = streamed_bytes.map(|(reader, chain)| total(chain.max(reader + step_bytes)));
        let is_list = reader_bytes == Some(0) && !patches.is_empty() && patches.iter().all(|it| list::is_step(it));
        let streamed_bytes = is_list.then(|| list::memory_to_apply(patches, usual_len as u64)).or(streamed_bytes);
        // By the time that the result is read, the patches are held only once.
        let reading_bytes =
            |(reader, kept): (usize, usize)| kept.saturating_add(reader + step_bytes + log_bytes / 2) as u64;
        let reexpanding_bytes = reader_bytes.zip(kept_bytes).filter(|_| scratch_bytes > 0).map(reading_bytes);
        let reexpanding_bytes = reexpanding_bytes.map(|bytes| bytes.max(total(decoding_bytes)));
        let skipping_bytes =
            chain_bytes(old_len).map(|chain| total(chain.saturating_add(expanded_bytes).max(expanding_bytes)));
        let in_memory_bytes = peak_bytes.saturating_add(base_bytes + log_bytes) as u64;
        Self { in_memory_bytes, streamed_bytes, scratch_bytes: scratch_bytes as u64, reexpanding_bytes, skipping_bytes }
    }

    /// The same for a secret class, whose `log_bytes` of steps are also held as they came. So is a checkpoint in memory.
    #[doc(hidden)]
    pub fn with_copies(self, base: Base<'_>, log_bytes: u64) -> Self {
        let checkpoint_bytes = if let Base::Checkpoint(_, len) = base { len } else { 0 };
        let add = |bytes: u64| bytes.saturating_add(log_bytes);
        Self {
            in_memory_bytes: add(self.in_memory_bytes).saturating_add(checkpoint_bytes),
            streamed_bytes: self.streamed_bytes.map(add),
            reexpanding_bytes: self.reexpanding_bytes.map(add),
            skipping_bytes: self.skipping_bytes.map(add),
            ..self
        }
    }

    /// What the more frugal way takes.
    pub fn least_bytes(&self) -> u64 {
        self.in_memory_bytes.min(self.streamed_bytes.unwrap_or(u64::MAX))
    }
}
