//! Bytes that may be too many to hold in memory.

use std::fmt;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::memo;

/// How much of a file is in memory at once while it is hashed.
const HASHED_PIECE_BYTES: u64 = 128 * 1024;

/// An open file, or anything else that can be read at any place from any thread.
pub trait ReadAt: Send + Sync {
    /// Exactly the bytes in `range`.
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes>;
}

/// A run of bytes, in memory or in an open file. Cloning it copies none of them, and [`Read`] consumes it.
#[derive(Clone)]
pub struct Blob(Backing);

#[derive(Clone)]
enum Backing {
    Memory(Bytes),
    File(Arc<dyn ReadAt>, Range<u64>),
}

impl Blob {
    /// The first `len` bytes of `file`.
    pub fn in_file(file: impl ReadAt + 'static, len: u64) -> Self {
        Self(Backing::File(Arc::new(file), 0..len))
    }

    /// How many bytes it has.
    pub fn len(&self) -> u64 {
        match &self.0 {
            Backing::Memory(bytes) => bytes.len() as u64,
            Backing::File(_, range) => range.end - range.start,
        }
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The part of `range` that lies inside it.
    pub fn slice(&self, range: Range<u64>) -> Self {
        let end = range.end.min(self.len());
        let start = range.start.min(end);
        Self(match &self.0 {
            Backing::Memory(bytes) => Backing::Memory(bytes.slice(start as usize..end as usize)),
            Backing::File(file, range) => Backing::File(file.clone(), range.start + start..range.start + end),
        })
    }

    /// Takes up to `len` bytes off its front.
    pub fn split_to(&mut self, len: u64) -> Self {
        let front = self.slice(0..len);
        *self = self.slice(len..u64::MAX);
        front
    }

    /// The same bytes, read from their source at least `least_bytes` at a time.
    #[doc(hidden)]
    pub fn reading_ahead(self, least_bytes: u64) -> Self {
        let len = self.len();
        Self::in_file(ReadAhead { blob: self, least_bytes, window: Mutex::default() }, len)
    }

    /// Reads all of it into memory.
    pub fn to_bytes(&self) -> io::Result<Bytes> {
        match &self.0 {
            Backing::Memory(bytes) => Ok(bytes.clone()),
            Backing::File(file, range) => file.read_at(range.clone()),
        }
    }

    /// Its SHA-256, worked out a piece at a time.
    pub fn sha256(&self) -> io::Result<[u8; 32]> {
        if let Backing::Memory(bytes) = &self.0 {
            return Ok(memo::sha256(bytes));
        }
        let mut hasher = Sha256::new();
        self.pieces().try_for_each(|piece| piece.map(|piece| hasher.update(piece)))?;
        Ok(hasher.finalize().into())
    }

    /// Its bytes, in pieces that are small enough to hold.
    pub fn pieces(&self) -> impl Iterator<Item = io::Result<Bytes>> + use<> {
        let mut rest = self.clone();
        std::iter::from_fn(move || (!rest.is_empty()).then(|| rest.split_to(HASHED_PIECE_BYTES).to_bytes()))
    }
}

/// A blob, and the stretch of it that was last read.
struct ReadAhead {
    blob: Blob,
    least_bytes: u64,
    window: Mutex<(u64, Bytes)>,
}

impl ReadAt for ReadAhead {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        let (start, bytes) = &mut *self.window.lock().unwrap_or_else(PoisonError::into_inner);
        if range.start < *start || range.end > *start + bytes.len() as u64 {
            (*start, *bytes) = (range.start, Bytes::new());
            *bytes = self.blob.slice(range.start..range.end.max(range.start + self.least_bytes)).to_bytes()?;
        }
        Ok(bytes.slice((range.start - *start) as usize..(range.end - *start) as usize))
    }
}

impl Read for Blob {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let piece = self.split_to(HASHED_PIECE_BYTES.min(out.len() as u64)).to_bytes()?;
        out.get_mut(..piece.len()).ok_or(ErrorKind::InvalidData)?.copy_from_slice(&piece);
        Ok(piece.len())
    }
}

impl From<Bytes> for Blob {
    fn from(bytes: Bytes) -> Self {
        Self(Backing::Memory(bytes))
    }
}

impl Default for Blob {
    fn default() -> Self {
        Bytes::new().into()
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Blob({} bytes)", self.len())
    }
}
