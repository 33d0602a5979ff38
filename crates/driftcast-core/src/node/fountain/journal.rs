//! Keeps a listener's progress in a fountain across restarts.
//!
//! The file is a series of batches, each with a checksum. New symbols are appended, and it is written afresh after a solve.
//! It has only the room that the plan leaves under the storage cap.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::node::agenda::Agenda;
use crate::node::job::Task;
use crate::node::timers::Timer;
use crate::payload::fountain::Edition;
use crate::storage::Key;
use crate::{Uptime, encoding, hash};

/// With the sync that follows a write, a symbol is durable within 3 s.
const WAIT_US: u64 = 1_800_000;
/// A disk that refuses the file is not worn with it more often than this.
const RETRY_US: u64 = 60_000_000;
/// A longer file is written afresh. All that a listener may hold is shorter.
const MAX_FILE_BYTES: u64 = 1_500_000;

type Checksum = [u8; 8];

#[derive(Default, Serialize, Deserialize)]
pub struct Batch {
    pub editions: BTreeMap<Edition, Saved>,
    /// The units that have been solved for.
    pub units: Vec<Bytes>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Saved {
    /// It is empty if the batch does not give it.
    pub table: Vec<u8>,
    pub symbols: BTreeMap<u32, Bytes>,
}

impl Batch {
    fn to_bytes(&self) -> Bytes {
        let bytes = encoding::encode(self);
        encoding::encode(&(hash::cut::<8>(&[&bytes]), bytes)).into()
    }

    fn take(file: &mut &[u8]) -> Option<Self> {
        let (checksum, bytes): (Checksum, &[u8]) = encoding::take(file)?;
        let is_sound = |(edition, saved): (&Edition, &Saved)| {
            edition.is_valid() && saved.symbols.values().all(|symbol| symbol.len() == usize::from(edition.symbol_size))
        };
        let batch: Self = (checksum == hash::cut(&[bytes])).then(|| encoding::decode(bytes))??;
        batch.editions.iter().all(is_sound).then_some(batch)
    }
}

#[derive(Default)]
pub struct Journal {
    unwritten: Batch,
    /// The file's length, once the writes that are queued are done.
    len: u64,
    /// Whether the file has all that came before `unwritten`, and no torn end.
    may_append: bool,
    is_behind: bool,
    due_at: Option<Uptime>,
}

impl Journal {
    /// The batches up to the first that is damaged.
    pub fn read(file: Option<Bytes>) -> (Self, Vec<Batch>) {
        let file = file.unwrap_or_default();
        let mut rest = &file[..file.len().min(MAX_FILE_BYTES as usize)];
        (Self { len: file.len() as u64, ..Self::default() }, std::iter::from_fn(|| Batch::take(&mut rest)).collect())
    }

    pub fn note(&mut self, edition: Edition, leaf: u32, symbol: Bytes) {
        self.is_behind = true;
        if self.may_append {
            self.unwritten.editions.entry(edition).or_default().symbols.insert(leaf, symbol);
        }
    }

    pub fn start_afresh(&mut self) {
        (self.unwritten, self.may_append, self.is_behind) = (Batch::default(), false, true);
    }

    pub fn note_failure(&mut self, now: Uptime) {
        self.start_afresh();
        self.due_at = Some(now + RETRY_US);
    }

    /// Returns whether there was such a file.
    pub fn remove_if_over(&mut self, room_bytes: u64, agenda: &mut Agenda) -> bool {
        let is_over = self.len > room_bytes;
        if is_over {
            (self.len, self.may_append) = (0, false);
            agenda.queue(Task::Remove(Key::Fountain));
        }
        is_over
    }

    /// Queues the write that is due, or sets the timer for it. `all` gives all that the file should have.
    pub fn write(
        &mut self,
        now: Uptime,
        even_if_early: bool,
        room_bytes: u64,
        all: impl FnOnce() -> Batch,
        agenda: &mut Agenda,
    ) {
        self.remove_if_over(room_bytes, agenda);
        if !self.is_behind {
            return;
        }
        let due_at = *self.due_at.get_or_insert(now + WAIT_US);
        if now < due_at && !even_if_early {
            return agenda.timers.set_by(Timer::Fountain, due_at);
        }
        (self.is_behind, self.due_at) = (false, None);
        let added = std::mem::take(&mut self.unwritten).to_bytes();
        let appends = self.may_append && self.len + added.len() as u64 <= MAX_FILE_BYTES;
        let bytes = if appends { added } else { all().to_bytes() };
        // A file that is replaced takes its room until the new one is whole.
        self.may_append = self.len + bytes.len() as u64 <= room_bytes;
        if self.may_append {
            self.len = bytes.len() as u64 + if appends { self.len } else { 0 };
            agenda.queue(if appends { Task::Append(Key::Fountain, bytes) } else { Task::Write(Key::Fountain, bytes) });
        }
    }
}
