//! What a base and an urgent file say together, once both are open.

use driftcast_list::lookup::{self, Searchable};

use super::changes::{Entry, Stream};
use super::id::Key;
use super::{Finding, Id, ListError, ListFile};

/// Looks `id` up in whichever of the files there are.
pub fn look_up(id: &Id, base: Option<&ListFile>, urgent: Option<&ListFile>) -> Finding {
    lookup::look_up(&Key::of(id), base, urgent)
}

impl ListFile {
    /// Whether this urgent file has all the urgent additions that `base` lacks, up to its own version.
    pub fn completes(&self, base: &Self) -> bool {
        lookup::completes(self, base)
    }
}

impl Searchable for ListFile {
    fn entry(&self, key: &Key) -> Result<Entry, ListError> {
        self.find(key)
    }

    fn last_mark(&self) -> u64 {
        self.mark()
    }

    fn needs(&self) -> u64 {
        self.header.needs
    }
}

/// Each id that [`look_up`] finds listed. Ids of one spelling and length come together, in order.
pub fn ids(base: &ListFile, urgent: &ListFile) -> impl Iterator<Item = Result<Id, ListError>> + Send + use<> {
    let keys: Stream = urgent.changes.clone().over(base.keys(), base.mark());
    keys.map(|key| key?.to_id())
}
