//! What a base and an urgent file say together, whichever versions they are.
//!
//! The urgent file is searched first. An addition there always counts. A removal there counts only against the bases that
//! its signer knew, since a later base may have the id again. For any other id the base decides, but its silence means
//! "clear" only if it has every urgent addition that the urgent file has dropped.

use crate::ListError;
use crate::id::Key;
use crate::records::{Change, Entry, Header, Records};

/// One of a list's two files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// The file that has every id.
    Base,
    /// The file that has the recent urgent changes.
    Urgent,
}

/// What a list's files say of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The id is in the list.
    Listed,
    /// The id is not in the list, and the files have every urgent addition up to the urgent file's version.
    Clear,
    /// The id was not found, but there is no such file.
    Missing(Part),
    /// The id was not found, but this file failed.
    Failed(Part, ListError),
    /// The id was not found, but the base lacks urgent additions that the urgent file no longer has.
    BaseTooOld,
}

/// One of a list's files, as a lookup sees it.
pub trait Searchable {
    fn entry(&self, key: &Key) -> Result<Entry, ListError>;
    /// The mark at its end.
    fn last_mark(&self) -> u64;
    /// See [`Header::needs`].
    fn needs(&self) -> u64;
}

/// Looks `key` up in whichever of the files there are.
pub fn look_up<F: Searchable>(key: &Key, base: Option<&F>, urgent: Option<&F>) -> Finding {
    let find = |file: Option<&F>, part| {
        file.ok_or(Finding::Missing(part))?.entry(key).map_err(|error| Finding::Failed(part, error))
    };
    let in_urgent = find(urgent, Part::Urgent);
    let in_base = match in_urgent {
        Ok(Entry::Listed(_)) => return Finding::Listed,
        Ok(Entry::Cleared(mark)) if base.is_some_and(|base| base.last_mark() <= mark) => Ok(Entry::Absent),
        _ => find(base, Part::Base),
    };
    match (in_base, in_urgent) {
        (Ok(Entry::Listed(_)), _) => Finding::Listed,
        (Err(lack), _) | (_, Err(lack)) => lack,
        _ if base.zip(urgent).is_some_and(|(base, urgent)| !completes(urgent, base)) => Finding::BaseTooOld,
        _ => Finding::Clear,
    }
}

/// Whether an urgent file has all the urgent additions that `base` lacks, up to its own version.
pub fn completes(urgent: &impl Searchable, base: &impl Searchable) -> bool {
    base.last_mark() >= urgent.needs()
}

/// A search for one key through a whole file, which holds nothing of the file.
pub struct Pass {
    key: Key,
    records: Records,
    needs: u64,
    mark: u64,
    slots: u32,
    entry: Entry,
}

impl Pass {
    /// Reads the header at the front of `bytes`.
    pub fn start(key: Key, bytes: &mut &[u8]) -> Result<Self, ListError> {
        let Header { needs, mark, .. } = Header::read(bytes)?;
        Ok(Self { key, records: Records::default(), needs, mark, slots: 0, entry: Entry::Absent })
    }

    /// Reads one change from the front of `bytes`. They must be the rest of the file, or at least
    /// [`MAX_CHANGE_BYTES`](crate::records::MAX_CHANGE_BYTES) of it.
    pub fn advance(&mut self, bytes: &mut &[u8]) -> Result<(), ListError> {
        match self.records.next(bytes)? {
            Some(Change::Mark { rise, .. }) => self.mark = self.mark.saturating_add(rise),
            Some(Change::Removed(slot)) if slot >= self.slots => return Err(ListError::Damaged),
            Some(Change::Removed(slot)) if self.entry == Entry::Listed(slot) => self.entry = Entry::Absent,
            Some(Change::Entry { key, is_cleared }) => {
                if key.bytes() == self.key.bytes() {
                    self.entry = if is_cleared { Entry::Cleared(self.mark) } else { Entry::Listed(self.slots) };
                }
                self.slots = self.slots.saturating_add(1);
            }
            Some(Change::Removed(_)) | None => {}
        }
        Ok(())
    }
}

/// It answers once the whole file has been read, and only for its own key.
impl Searchable for Pass {
    fn entry(&self, key: &Key) -> Result<Entry, ListError> {
        let is_known = self.records.is_between() && key.bytes() == self.key.bytes();
        if is_known { Ok(self.entry) } else { Err(ListError::Damaged) }
    }

    fn last_mark(&self) -> u64 {
        self.mark
    }

    fn needs(&self) -> u64 {
        self.needs
    }
}
