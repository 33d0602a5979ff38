//! Stores a whole payload, from solved blocks or from a file, a step at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use super::draft::{Drafting, WHOLE_BYTES};
use super::payload::{Solve, Solved, open_merkle_cap};
use crate::memory::STEP_BYTES;
use crate::node::prefix::Prefix;
use crate::parcel::Candidate;
use crate::payload::{MerkleCap, PayloadSpec};
use crate::storage::{Draft, Key, Storage, StorageError};
use crate::{Blob, memo};

/// Where one stretch of a payload's bytes comes from.
pub enum Stretch {
    Solved(Bytes),
    /// A block that was solved when there was no memory to keep the result.
    Unsolved(Box<Solve>),
    /// A block that the prefix covers.
    Known(u32),
    Given(Blob),
}

pub struct Seal {
    pub spec: PayloadSpec,
    pub was_adopted: bool,
    /// Whether to sync the payload before its journal is removed, so that a power cut cannot lose both.
    pub outlasts_journal: bool,
    prefix: Prefix,
    stretches: VecDeque<Stretch>,
    merkle_cap: Option<Blob>,
    drafting: Drafting,
}

pub enum Sealed {
    /// With the Merkle cap, if that came with the bytes.
    Stored(Option<Arc<MerkleCap>>),
    Unfinished(Box<Seal>),
    WrongBytes,
    /// A payload that its first bytes come from could not be read.
    PrefixUnreadable,
    /// The journal no longer gives this block.
    BlockLost(u32),
    /// The journal or the file could not be read.
    Unreadable(StorageError),
    Refused(StorageError),
}

impl Seal {
    pub fn of_blocks(spec: PayloadSpec, prefix: Prefix, blocks: Vec<Stretch>) -> Box<Self> {
        let (stretches, drafting) = (blocks.into(), Drafting::new(Draft::Payload(spec.id), spec.len));
        Box::new(Self {
            spec,
            was_adopted: false,
            outlasts_journal: false,
            prefix,
            stretches,
            merkle_cap: None,
            drafting,
        })
    }

    pub fn adopting(spec: PayloadSpec, candidate: &Candidate) -> Box<Self> {
        let mut rest = candidate.bytes.clone();
        let step_bytes = if spec.len <= WHOLE_BYTES { WHOLE_BYTES } else { STEP_BYTES };
        let steps = std::iter::from_fn(|| (!rest.is_empty()).then(|| Stretch::Given(rest.split_to(step_bytes))));
        let plain = *Self::of_blocks(spec, Prefix::default(), steps.collect());
        Box::new(Self { was_adopted: true, merkle_cap: candidate.merkle_cap.clone(), ..plain })
    }

    pub fn step_bytes(&self) -> u64 {
        self.drafting.step_bytes()
    }

    pub fn has_begun(&self) -> bool {
        self.drafting.left_bytes() < self.spec.len
    }

    pub fn run(mut self: Box<Self>, storage: &dyn Storage) -> Sealed {
        let draft = Draft::Payload(self.spec.id);
        match self.step(storage) {
            Ok(Some(merkle_cap)) => Sealed::Stored(merkle_cap),
            Ok(None) => Sealed::Unfinished(self),
            Err(failure) => {
                storage.discard(&draft);
                failure
            }
        }
    }

    /// `Some` after the last step, with the Merkle cap if there is one.
    fn step(&mut self, storage: &dyn Storage) -> Result<Option<Option<Arc<MerkleCap>>>, Sealed> {
        let (id, piece) = (self.spec.id, self.next_piece(storage)?);
        if !self.stretches.is_empty() {
            return self.drafting.add(piece, storage).map(|()| None).map_err(Sealed::Refused);
        }
        if !self.drafting.sha256_with(&piece).is_some_and(|sha256| self.spec.matches(&sha256)) {
            return Err(Sealed::WrongBytes);
        }
        self.drafting.finish(piece, storage).and_then(|()| storage.keep_payload(id)).map_err(Sealed::Refused)?;
        while self.outlasts_journal && storage.sync_one().unwrap_or(false) {}
        // Either of these failing costs only space or time, and the next start puts it right.
        let _ = storage.remove(&Key::Journal(id));
        Ok(Some(
            self.merkle_cap
                .take()
                .filter(|merkle_cap| merkle_cap.len() == MerkleCap::stored_bytes(&self.spec))
                .and_then(|merkle_cap| {
                    let bytes = merkle_cap.to_bytes().ok()?;
                    let merkle_cap = open_merkle_cap(&self.spec, &bytes)?;
                    let _ = storage.write(&Key::MerkleCap(id), bytes);
                    Some(merkle_cap)
                }),
        ))
    }

    fn next_piece(&mut self, storage: &dyn Storage) -> Result<Bytes, Sealed> {
        let (geometry, step_bytes) = (self.spec.geometry(), self.step_bytes() as usize);
        let mut piece = Vec::new();
        while let Some(stretch) = self.stretches.pop_front() {
            if piece.capacity() == 0 && !matches!(stretch, Stretch::Given(_)) {
                piece.reserve_exact(step_bytes);
            }
            match stretch {
                Stretch::Given(blob) => {
                    return blob.to_bytes().map(memo::share).map_err(|error| Sealed::Unreadable(error.into()));
                }
                Stretch::Solved(bytes) => piece.extend_from_slice(&bytes),
                Stretch::Known(block) => {
                    self.prefix.read(geometry.bytes_of(block), storage, &mut piece).ok_or(Sealed::PrefixUnreadable)?
                }
                Stretch::Unsolved(solve) => match solve.run(storage) {
                    Solved::Bytes(bytes) => piece.extend_from_slice(&bytes),
                    Solved::PrefixUnreadable => return Err(Sealed::PrefixUnreadable),
                    Solved::JournalUnreadable(error) => return Err(Sealed::Unreadable(error)),
                    _ => return Err(Sealed::BlockLost(solve.block)),
                },
            }
            if self.spec.len > WHOLE_BYTES && piece.len() + geometry.block_bytes() > step_bytes {
                break;
            }
        }
        Ok(memo::share(piece.into()))
    }
}
