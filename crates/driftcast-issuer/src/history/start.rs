//! What the operator of a publication could have seen, and whether the class has changed since.

use driftcast_core::{Timestamp, Version};

use super::{History, Mark};

/// A store that answers within this many centiseconds shows the class as it was at the start, except for what is dated
/// in between. A second is more than a connection to a distant bucket takes.
const PROMPT_CS: u64 = 100;
/// After a slower answer, a decision is only taken to be older than the command if it is dated this long before it.
/// Ten minutes cover a slow build, and the skew that S3 tolerates is little more.
const SURELY_OLDER_CS: u64 = 60_000;

impl History {
    /// What the class held when a command `began`. This is the machine's own replica at that moment, and `first_read`
    /// is the store's, which had come `waited_cs` later.
    pub fn as_seen(&self, first_read: &Self, began: Timestamp, waited_cs: u64) -> Self {
        let may_be_new = |issued: Timestamp| match waited_cs {
            ..=PROMPT_CS => issued > began && issued.0 <= began.0.saturating_add(waited_cs),
            _ => issued.0.saturating_add(SURELY_OLDER_CS) > began.0,
        };
        let mut seen = first_read.clone();
        seen.marks.retain(|mark, _| !may_be_new(mark.issued));
        seen.merge(self);
        seen
    }

    /// A decision that a publication must not replace, because its operator had only `seen` the others. An urgent
    /// publication gives way only to another urgent one.
    pub fn unseen<'a>(&'a self, seen: &Self, is_urgent: bool) -> Option<&'a Mark> {
        let is_seen = |mark: &Mark| seen.marks.keys().any(|it| it.id() == mark.id()) || seen.knows(mark);
        let brings_urgent = |mark: &Mark| {
            mark.is_urgent()
                || (mark.urgent() != Version::NONE && seen.marks.keys().all(|it| it.urgent() != mark.urgent()))
        };
        self.marks.keys().rev().find(|mark| !is_seen(mark) && (!is_urgent || brings_urgent(mark)))
    }
}
