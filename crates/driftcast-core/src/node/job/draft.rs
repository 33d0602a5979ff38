//! Writes a file in steps and hashes it on the way, so that it is never all in memory and urgent work can cut in.

use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::memo;
use crate::memory::STEP_BYTES;
use crate::storage::{Draft, Storage, StorageError};

/// A payload or bundle of up to this size is held in memory whole, and written in one step. A larger one is written
/// [`STEP_BYTES`] at a time.
pub const WHOLE_BYTES: u64 = 8 << 20;

pub struct Drafting {
    draft: Draft,
    len: u64,
    written_bytes: u64,
    hasher: Sha256,
}

impl Drafting {
    pub fn new(draft: Draft, len: u64) -> Self {
        Self { draft, len, written_bytes: 0, hasher: Sha256::new() }
    }

    pub fn left_bytes(&self) -> u64 {
        self.len.saturating_sub(self.written_bytes)
    }

    /// The most that the next step writes.
    pub fn step_bytes(&self) -> u64 {
        if self.len <= WHOLE_BYTES { self.len } else { self.left_bytes().min(STEP_BYTES) }
    }

    /// Writes a piece that is not the last.
    pub fn add(&mut self, piece: Bytes, storage: &dyn Storage) -> Result<(), StorageError> {
        self.hasher.update(&piece);
        self.finish(piece, storage)
    }

    /// The hash that the file has if it ends with `last`, unless its length is then wrong.
    pub fn sha256_with(&self, last: &Bytes) -> Option<[u8; 32]> {
        (self.written_bytes + last.len() as u64 == self.len).then(|| match self.written_bytes {
            0 => memo::sha256(last),
            _ => self.hasher.clone().chain_update(last).finalize().into(),
        })
    }

    /// Writes the last piece.
    pub fn finish(&mut self, last: Bytes, storage: &dyn Storage) -> Result<(), StorageError> {
        let offset = self.written_bytes;
        self.written_bytes += last.len() as u64;
        storage.draft(&self.draft, offset, last)
    }
}
