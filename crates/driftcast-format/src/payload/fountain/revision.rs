//! A *revision* gives one edition's entries in terms of those of the edition before.

use serde::{Deserialize, Serialize};

use super::unit::{Entry, MAX_UNITS};
use crate::MAX_CLASSES;

#[derive(Serialize, Deserialize)]
pub(super) struct Revision {
    pub urgent_entries: u8,
    edits: Vec<Edit>,
}

/// The next entries. `from` is a place among the earlier ones.
#[derive(Serialize, Deserialize)]
enum Edit {
    /// So many earlier entries, as they were.
    Keep {
        from: u8,
        count: u8,
    },
    Add(Entry),
    /// An entry whose ending has the last `kept` units of an earlier one in front of its own.
    Extend {
        from: u8,
        kept: u8,
        entry: Entry,
    },
}

impl Revision {
    /// Both lists must be within a table's limits.
    pub fn between(earlier: &[Entry], urgent_entries: u8, entries: &[Entry]) -> Self {
        let mut edits = Vec::new();
        for entry in entries {
            match (earlier.iter().position(|it| it == entry), edits.last_mut()) {
                (Some(place), Some(Edit::Keep { from, count })) if place == usize::from(*from + *count) => *count += 1,
                (Some(place), _) => edits.push(Edit::Keep { from: place as u8, count: 1 }),
                (None, _) => edits.push(Edit::extension(earlier, entry).unwrap_or_else(|| Edit::Add(entry.clone()))),
            }
        }
        Self { urgent_entries, edits }
    }

    /// `None` if it names what `earlier` does not have, or gives too many entries or units.
    pub fn apply(self, earlier: &[Entry]) -> Option<Vec<Entry>> {
        let mut entries = Vec::new();
        for edit in self.edits {
            match edit {
                Edit::Keep { from, count } => {
                    entries.extend_from_slice(earlier.get(from.into()..)?.get(..count.into())?)
                }
                Edit::Add(entry) => entries.push(entry),
                Edit::Extend { from, kept, entry } => {
                    let before = &earlier.get(usize::from(from))?.ending;
                    let kept = &before[before.len().checked_sub(kept.into())?..];
                    entries.push(Entry { ending: [kept, &entry.ending].concat(), ..entry });
                }
            }
            let units: usize = entries.iter().map(|entry| 1 + entry.ending.len()).sum();
            if entries.len() > MAX_CLASSES || units > MAX_UNITS {
                return None;
            }
        }
        Some(entries)
    }
}

impl Edit {
    fn extension(earlier: &[Entry], Entry { statement, ending }: &Entry) -> Option<Self> {
        earlier.iter().zip(0..).find_map(|(before, from)| {
            let count = 1 + ending.iter().position(|unit| Some(unit) == before.ending.last())?;
            let (kept, entry) =
                (count.try_into().ok()?, Entry { statement: *statement, ending: ending[count..].into() });
            before.ending.ends_with(&ending[..count]).then_some(Self::Extend { from, kept, entry })
        })
    }
}
