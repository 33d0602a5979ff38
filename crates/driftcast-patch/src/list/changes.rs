//! The records that follow a file's sorted part, and what they do to it.
//!
//! Each id in a file has a *slot*, which is its place among the file's ids. A removal names the slot, which is much shorter
//! than the id.

use std::cmp::Ordering;
use std::sync::Arc;

use driftcast_base::encoding;

use super::ListError;
use super::id::{Key, Keys};
use super::records::{CLEARED, MARK, REMOVED};
pub(super) use super::records::{Change, Entry, read};
use super::run::{Survey, Writer};

/// Keys in order, each of which may fail to be read.
pub(super) type Stream = Box<dyn Iterator<Item = Result<Key, ListError>> + Send>;

/// Changes that are to be written as records.
#[derive(Default)]
pub(super) struct Batch {
    /// How far the file's mark rises before them.
    pub rise: u64,
    pub removed: Vec<u32>,
    pub cleared: Keys,
    pub added: Keys,
}

impl Batch {
    pub fn encode(mut self) -> Vec<u8> {
        let mut out = if self.rise > 0 { encoding::encode(&(MARK, self.rise)) } else { Vec::new() };
        self.removed.sort_unstable();
        self.removed.dedup();
        if !self.removed.is_empty() {
            let gaps = self.removed.iter().scan(0, |next, slot| Some(slot - std::mem::replace(next, slot + 1)));
            encoding::append(&mut out, &(REMOVED, gaps.collect::<Vec<_>>()));
        }
        for (keys, tag) in [(self.cleared.sorted(), Some(CLEARED)), (self.added.sorted(), None)] {
            let mut survey = Survey::default();
            keys.iter().for_each(|key| survey.add(&key));
            let (mut writer, mut shape) = (Writer::new(survey.finish()), None);
            for key in keys.iter() {
                out.extend(tag.filter(|_| shape.replace(key.shape()) != Some(key.shape())));
                writer.add(&key, &mut out).expect("the survey saw the same keys");
            }
        }
        out
    }
}

/// What [`Changes`] holds for a change.
pub(super) fn memory_bytes(change: &Change<'_>) -> usize {
    match change {
        Change::Mark { .. } => size_of::<Mark>(),
        Change::Removed(_) => size_of::<u32>(),
        Change::Entry { key, .. } => key.bytes().len() + Keys::OVERHEAD_BYTES + size_of::<(u32, bool)>(),
    }
}

/// Where a file's mark rose.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    pub value: u64,
    /// The slot of the next id.
    pub slot: u32,
    /// Where the next record starts, among the records.
    pub offset: usize,
}

/// A file's records, ready to be searched.
#[derive(Clone)]
pub(super) struct Changes {
    /// The first is the mark at the end of the sorted part.
    pub marks: Vec<Mark>,
    /// In the order of their slots.
    keys: Keys,
    /// Each distinct key's last place in `keys`, and whether it is cleared there. These are in the order of the keys.
    latest: Vec<(u32, bool)>,
    /// In order.
    removed: Vec<u32>,
    pub record_bytes: usize,
    pub memory_bytes: usize,
}

impl Changes {
    /// No changes to a sorted part that has `count` ids.
    pub fn new(count: u32, mark: u64) -> Self {
        let (keys, latest, removed, record_bytes, memory_bytes) = Default::default();
        let marks = vec![Mark { value: mark, slot: count, offset: 0 }];
        Self { marks, keys, latest, removed, record_bytes, memory_bytes }
    }

    /// Adds each of `records`, which are whole records, while the changes take at most `limit_bytes` of memory.
    pub fn extended(mut self, records: &[&[u8]], limit_bytes: usize) -> Result<Self, ListError> {
        for records in records {
            self.record_bytes += records.len();
            read(records, |change| self.add(change, limit_bytes))?;
        }
        // This sort keeps the order of equal keys, and is quick when most are in order already.
        let keys = &self.keys;
        self.latest.sort_by_key(|(place, _)| keys.get(*place as usize));
        self.latest.dedup_by(|later, earlier| {
            let is_same = keys.get(later.0 as usize) == keys.get(earlier.0 as usize);
            is_same.then(|| *earlier = *later).is_some()
        });
        self.removed.sort();
        self.removed.dedup();
        Ok(self)
    }

    fn add(&mut self, change: Change<'_>, limit_bytes: usize) -> Result<(), ListError> {
        self.memory_bytes += memory_bytes(&change);
        match change {
            _ if self.memory_bytes > limit_bytes => return Err(ListError::TooManyChanges),
            Change::Mark { rise, bytes_after } => self.marks.push(Mark {
                value: self.mark().saturating_add(rise),
                slot: self.slots(),
                offset: self.record_bytes - bytes_after,
            }),
            Change::Removed(slot) if slot < self.slots() => self.removed.push(slot),
            Change::Entry { key, is_cleared } if self.slots() < u32::MAX => {
                self.latest.push((self.keys.len() as u32, is_cleared));
                self.keys.push(key);
            }
            _ => return Err(ListError::Damaged),
        }
        Ok(())
    }

    pub fn mark(&self) -> u64 {
        self.mark_at(u32::MAX)
    }

    /// The file's mark when the id in `slot` was added.
    pub fn mark_at(&self, slot: u32) -> u64 {
        self.marks[self.marks.partition_point(|mark| mark.slot <= slot).saturating_sub(1)].value
    }

    /// How many slots are used, those of removed ids included.
    pub fn slots(&self) -> u32 {
        self.marks[0].slot + self.keys.len() as u32
    }

    /// How many ids a base has.
    pub fn count(&self) -> u32 {
        self.slots() - self.removed.len() as u32
    }

    pub fn unless_removed(&self, slot: u32) -> Entry {
        if self.removed.binary_search(&slot).is_ok() { Entry::Absent } else { Entry::Listed(slot) }
    }

    /// `None` if it is for the sorted part to say.
    pub fn find(&self, key: &Key) -> Option<Entry> {
        let found = self.latest.binary_search_by_key(&key.bytes(), |(place, _)| self.keys.get(*place as usize));
        Some(self.entry(found.ok()?)?.1)
    }

    /// What it says of each key that it names, in order.
    pub fn entries(&self) -> impl Iterator<Item = (Key, Entry)> {
        (0..).map_while(|index| self.entry(index)).map(|(key, entry)| (Key::from_bytes(key), entry))
    }

    fn entry(&self, index: usize) -> Option<(&[u8], Entry)> {
        let (place, is_cleared) = *self.latest.get(index)?;
        let slot = self.marks[0].slot + place;
        let entry = if is_cleared { Entry::Cleared(self.mark_at(slot)) } else { self.unless_removed(slot) };
        Some((self.keys.get(place as usize), entry))
    }

    /// The keys that are listed once these changes are made to `sorted`. A cleared key stays if it was cleared under a
    /// mark below `sorted_mark`.
    pub fn over(self: Arc<Self>, sorted: Stream, sorted_mark: u64) -> Stream {
        let (mut sorted, mut slot, mut own, mut removal) = (sorted.peekable(), 0u32, 0, 0);
        let next = move || loop {
            let changed = self.latest.get(own).map(|(place, _)| self.keys.get(*place as usize));
            let order = match (sorted.peek(), changed) {
                (None, None) => return None,
                (Some(Ok(old)), Some(changed)) => old.bytes().cmp(changed),
                (Some(_), _) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            let mut kept = None;
            if order.is_le() {
                let is_removed = self.removed.get(removal) == Some(&slot);
                (slot, removal) = (slot.wrapping_add(1), removal + usize::from(is_removed));
                kept = sorted.next().filter(|old| !is_removed || old.is_err());
            }
            if order.is_ge() {
                kept = match self.entry(own)? {
                    (key, Entry::Listed(_)) => Some(Ok(Key::from_bytes(key))),
                    (_, Entry::Cleared(mark)) if mark < sorted_mark => kept,
                    _ => None,
                };
                own += 1;
            }
            if kept.is_some() {
                return kept;
            }
        };
        Box::new(std::iter::from_fn(next))
    }
}
