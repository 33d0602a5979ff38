//! What a base and an urgent file say together, whichever versions they are.
//!
//! The urgent file is searched first. An addition there always counts. A removal there counts only against the bases that
//! its signer knew, since a later base may have the id again. For any other id the base decides, but its silence means
//! "clear" only if it has every urgent addition that the urgent file has dropped.

use super::changes::{Entry, Stream};
use super::id::Key;
use super::{Id, ListError, ListFile};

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

/// Looks `id` up in whichever of the files there are.
pub fn look_up(id: &Id, base: Option<&ListFile>, urgent: Option<&ListFile>) -> Finding {
    let key = Key::of(id);
    let find = |file: Option<&ListFile>, part| {
        file.ok_or(Finding::Missing(part))?.find(&key).map_err(|error| Finding::Failed(part, error))
    };
    let in_urgent = find(urgent, Part::Urgent);
    let in_base = match in_urgent {
        Ok(Entry::Listed(_)) => return Finding::Listed,
        Ok(Entry::Cleared(mark)) if base.is_some_and(|base| base.mark() <= mark) => Ok(Entry::Absent),
        _ => find(base, Part::Base),
    };
    match (in_base, in_urgent) {
        (Ok(Entry::Listed(_)), _) => Finding::Listed,
        (Err(lack), _) | (_, Err(lack)) => lack,
        _ if base.zip(urgent).is_some_and(|(base, urgent)| !urgent.completes(base)) => Finding::BaseTooOld,
        _ => Finding::Clear,
    }
}

impl ListFile {
    /// Whether this urgent file has all the urgent additions that `base` lacks, up to its own version.
    pub fn completes(&self, base: &Self) -> bool {
        base.mark() >= self.header.needs
    }
}

/// Each id that [`look_up`] finds listed. Ids of one spelling and length come together, in order.
pub fn ids(base: &ListFile, urgent: &ListFile) -> impl Iterator<Item = Result<Id, ListError>> + Send + use<> {
    let keys: Stream = urgent.changes.clone().over(base.keys(), base.mark());
    keys.map(|key| key?.to_id())
}
