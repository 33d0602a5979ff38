//! Folding: writing a base afresh, with its changes sorted in. It holds the changes in memory, but no version.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use driftcast_base::{Blob, ReadAt, is_cancelled};

use super::ListError;
use super::changes::Stream;
use super::file::Header;
use super::id::{Key, Keys};
use super::run::{Head, Survey, Writer};

/// Long work looks this often, in keys, whether it has been cancelled.
const CHECKED_KEYS: usize = 1 << 16;

/// A base with no changes after its sorted part, which is written as it is read.
pub(super) struct Folded {
    keys: Box<dyn Fn() -> Stream + Send + Sync>,
    header: Header,
    heads: Vec<Head>,
    /// The pass that the last read left off. A read from further back starts another.
    pass: Mutex<Option<Pass>>,
}

struct Pass {
    keys: Stream,
    writer: Writer,
    /// What has been written and not yet read, and where that starts in the file.
    out: Vec<u8>,
    offset: u64,
}

impl Folded {
    /// Each call of `keys` must give the same keys, in order.
    pub fn new(keys: impl Fn() -> Stream + Send + Sync + 'static, mark: u64) -> Result<Self, ListError> {
        let mut survey = Survey::default();
        for (count, key) in keys().enumerate() {
            survey.add(&key?);
            if count % CHECKED_KEYS == 0 && is_cancelled() {
                return Err(ListError::Unreadable(io::ErrorKind::Interrupted));
            }
        }
        let heads = survey.finish();
        let header = Header { needs: 0, mark, runs: heads.len() as u32 };
        Ok(Self { keys: Box::new(keys), header, heads, pass: Mutex::default() })
    }

    /// All of it, unless that is more than `max_len` bytes.
    pub fn to_vec(&self, max_len: usize) -> Result<Option<Vec<u8>>, ListError> {
        let mut pass = self.start();
        pass.write_beyond(max_len as u64)?;
        Ok(Some(pass.out).filter(|out| out.len() <= max_len))
    }

    /// Its first `len` bytes, and then `records`. A read fails if it is shorter than that.
    pub fn into_blob(self, len: u64, records: Bytes) -> Blob {
        let whole_len = len + records.len() as u64;
        Blob::in_file(Joined(Blob::in_file(self, len), records.into()), whole_len)
    }

    fn start(&self) -> Pass {
        Pass { keys: (self.keys)(), writer: Writer::new(self.heads.clone()), out: self.header.encode(), offset: 0 }
    }
}

impl Pass {
    /// Goes on until it has passed `end`, or there are no more keys.
    fn write_beyond(&mut self, end: u64) -> Result<(), ListError> {
        while self.offset + self.out.len() as u64 <= end
            && let Some(key) = self.keys.next()
        {
            self.writer.add(&key?, &mut self.out)?;
        }
        Ok(())
    }
}

impl ReadAt for Folded {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut last = self.pass.lock().unwrap_or_else(PoisonError::into_inner);
        let mut pass = last.take().filter(|pass| pass.offset <= range.start).unwrap_or_else(|| self.start());
        pass.write_beyond(range.end).map_err(io::Error::other)?;
        let (start, end) = ((range.start - pass.offset) as usize, (range.end - pass.offset) as usize);
        let bytes = Bytes::copy_from_slice(pass.out.get(start..end).ok_or(io::ErrorKind::UnexpectedEof)?);
        pass.out.drain(..end);
        pass.offset = range.end;
        *last = Some(pass);
        Ok(bytes)
    }
}

/// One blob after another.
pub(super) struct Joined(pub Blob, pub Blob);

impl ReadAt for Joined {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        let later = range.start.saturating_sub(self.0.len())..range.end.saturating_sub(self.0.len());
        match (self.0.slice(range), self.1.slice(later)) {
            (only, none) | (none, only) if none.is_empty() => only.to_bytes(),
            (first, second) => Ok([first.to_bytes()?, second.to_bytes()?].concat().into()),
        }
    }
}

/// The keys of `keys`, which are in order, as often as they are asked for.
pub(super) fn replayed(keys: Keys) -> impl Fn() -> Stream + Send + Sync {
    let keys = Arc::new(keys);
    move || {
        let keys = keys.clone();
        Box::new((0..keys.len()).map(move |index| Ok(Key::from_bytes(keys.get(index)))))
    }
}
