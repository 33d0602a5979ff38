//! Reads a checkpoint's version at any place, with no room on the disk or in memory to keep it.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;

use super::stream::{Reader, decompress_reader};
use driftcast_base::{Blob, ReadAt};

struct Expanding {
    checkpoint: Blob,
    /// The decoder, and how much it has given.
    cursor: Mutex<Option<(Reader, u64)>>,
}

/// The `len` bytes that `checkpoint` holds. Each read that goes back expands it again from its start.
pub fn expand_lazily(checkpoint: Blob, len: u64) -> Blob {
    Blob::in_file(Expanding { checkpoint, cursor: Mutex::default() }, len)
}

impl ReadAt for Expanding {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut cursor = self.cursor.lock().unwrap_or_else(PoisonError::into_inner);
        let usable = cursor.take().filter(|(_, at)| *at <= range.start);
        let (mut reader, at) = match usable {
            Some(usable) => usable,
            None => (decompress_reader(self.checkpoint.clone())?.ok_or(ErrorKind::InvalidData)?, 0),
        };
        io::copy(&mut reader.by_ref().take(range.start - at), &mut io::sink())?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        reader.read_exact(&mut bytes)?;
        *cursor = Some((reader, range.end));
        Ok(bytes.into())
    }
}
