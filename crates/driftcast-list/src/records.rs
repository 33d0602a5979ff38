//! The header of a list's file, and the records that follow it. The runs of the sorted part read as records too.

use alloc::vec::Vec;

use driftcast_base::encoding;

use crate::id::Key;
use crate::run::{Cursor, Head, MAX_KEY_BYTES};
use crate::{ListError, take};

const MAGIC: &[u8] = b"driftcast list\n";
/// What starts each record that is not a run of added ids.
pub const MARK: u8 = 253;
pub const REMOVED: u8 = 254;
pub const CLEARED: u8 = 255;
/// No header is longer, and no change with the start of its record.
pub const MAX_CHANGE_BYTES: usize = MAX_KEY_BYTES + 8;

/// What follows the magic line.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Header {
    /// In an urgent file, the lowest mark of a base that has every urgent addition which this file has dropped.
    pub needs: u64,
    /// The mark at the end of the sorted part.
    pub mark: u64,
    /// How many runs the sorted part has.
    pub runs: u32,
}

impl Header {
    pub fn read(bytes: &mut &[u8]) -> Result<Self, ListError> {
        *bytes = bytes.strip_prefix(MAGIC).ok_or(ListError::NotAList)?;
        take(bytes)
    }

    pub fn encode(self) -> Vec<u8> {
        [MAGIC, &encoding::encode(&self)].concat()
    }
}

/// One thing that a record says.
pub enum Change<'a> {
    /// The mark rises by this much. The record ends so many bytes before the end of all of them.
    Mark {
        rise: u64,
        bytes_after: usize,
    },
    Removed(u32),
    Entry {
        key: &'a Key,
        is_cleared: bool,
    },
}

/// What a file says of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Absent,
    /// It is listed, in this slot.
    Listed(u32),
    /// It is not listed, whatever a base up to this mark says.
    Cleared(u64),
}

/// Reads records one change at a time, so that they need not all be in memory.
#[derive(Default)]
pub struct Records {
    /// How many changes the open record still has.
    left: u32,
    /// If that record is a run: the place in it, and whether it clears its ids.
    run: Option<(Cursor, bool)>,
    /// If it is a removal: the slot from which its next gap counts.
    next_slot: u32,
}

impl Records {
    /// Whether the last record has been read to its end.
    pub fn is_between(&self) -> bool {
        self.left == 0
    }

    /// Reads on from the front of `bytes`. It gives `None` for a record that has no change.
    #[inline]
    pub fn next(&mut self, bytes: &mut &[u8]) -> Result<Option<Change<'_>>, ListError> {
        if self.is_between() {
            let tag = *bytes.first().ok_or(ListError::Damaged)?;
            if tag >= MARK {
                *bytes = &bytes[1..];
            }
            match tag {
                MARK => return Ok(Some(Change::Mark { rise: take(bytes)?, bytes_after: bytes.len() })),
                REMOVED => *self = Self { left: take(bytes)?, ..Self::default() },
                _ => {
                    let head = Head::read(bytes)?;
                    (self.left, self.run) = (head.count, Some((Cursor::start(head)?, tag == CLEARED)));
                }
            }
        }
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        Ok(Some(match &mut self.run {
            Some((cursor, is_cleared)) => Change::Entry { key: cursor.advance(bytes)?, is_cleared: *is_cleared },
            None => {
                let slot = self.next_slot.checked_add(take(bytes)?).ok_or(ListError::Damaged)?;
                self.next_slot = slot.saturating_add(1);
                Change::Removed(slot)
            }
        }))
    }
}

/// Gives `visit` each change in `records`, in turn.
pub fn read(mut records: &[u8], mut visit: impl FnMut(Change<'_>) -> Result<(), ListError>) -> Result<(), ListError> {
    let mut reader = Records::default();
    while !records.is_empty() || !reader.is_between() {
        reader.next(&mut records)?.map_or(Ok(()), &mut visit)?;
    }
    Ok(())
}
