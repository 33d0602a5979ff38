//! Work that is too slow for the receive path. The driver decides where and when it runs.

mod assemble;
mod payload;

use std::sync::Arc;

use bytes::Bytes;

pub use self::assemble::{Assemble, Assembled, Source};
pub use self::payload::{Prefix, Sealed, Solve, Solved};
use crate::parcel::ParcelPayload;
use crate::payload::{Crown, Node, PayloadId, PayloadSpec, SHEAF_LEAVES, Sheaf, Span};
use crate::statement::{Release, Trust};
use crate::storage::{Key, Storage, StorageError, VerifiedBundle};
use crate::{ClassName, memo};

/// Below this size an index takes milliseconds, and must not wait behind one that takes seconds.
const QUICK_INDEX_BYTES: u64 = 128 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Changes the store. These run one at a time, in order.
    Disk,
    /// Someone is waiting for it. These may run side by side.
    Compute,
    /// May take seconds, and nobody is waiting. These run one at a time, at low priority.
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKind {
    /// A durable write or append of [`Job::bytes`].
    Write,
    Remove,
    /// Solves one block of that many bytes.
    Solve,
    /// Hashes and writes a whole payload.
    Seal,
    /// Builds a payload's whole tree, or reads its crown if that is stored.
    Index,
    /// Mints one sheaf from a block; the bytes are the block's and those of the symbols minted.
    Mint,
    /// Patches or decompresses, and hashes, a bundle.
    Assemble,
    /// Compresses a bundle to a payload of that many bytes.
    Recompress,
    Activate,
    /// Reads and hashes a stored file.
    Check,
}

pub struct Job(pub(super) Task);

/// The result of a job, for [`super::Node::finish`].
pub struct Done {
    pub(super) outcome: Outcome,
    /// The subtree that links are waiting for, whatever became of it.
    pub(super) mint: Option<(PayloadId, u32)>,
}

pub enum Task {
    Write(Key, Bytes),
    Journal { id: PayloadId, bytes: Bytes, afresh: bool },
    Remove(Key),
    SaveTrust(Trust),
    Solve(Solve),
    Seal { spec: PayloadSpec, prefix: Prefix, blocks: Vec<Option<Bytes>> },
    Adopt { spec: PayloadSpec, candidates: Vec<ParcelPayload> },
    Index(PayloadSpec),
    Mint { spec: PayloadSpec, sheaf: u32, kin: Span },
    Assemble(Assemble),
    Recompress { spec: PayloadSpec, source: Source },
    Activate { bundle: VerifiedBundle, at_checkpoint: Option<Bytes> },
    Withdraw(ClassName),
    CheckActive(Release),
    CheckPayload(PayloadSpec),
}

pub enum Outcome {
    Nothing,
    Written(Key, Result<(), StorageError>),
    Removed(Key, Result<(), StorageError>),
    TrustSaved(u32, Result<(), StorageError>),
    Solved { id: PayloadId, block: u32, ticket: u64, result: Solved },
    Sealed { spec: PayloadSpec, was_adopted: bool, result: Sealed },
    Indexed { spec: PayloadSpec, crown: Arc<Crown>, unsaved: Option<Bytes> },
    Minted { id: PayloadId, sheaf: Arc<Sheaf>, kin: Span, roots: Vec<Node> },
    Assembled(Assemble, Assembled),
    Recompressed(PayloadId, Option<Bytes>),
    Activated { release: Release, at_checkpoint: Option<Bytes>, result: Result<(), StorageError> },
    Withdrawn(ClassName, Result<(), StorageError>),
    ActiveDamaged(Release),
    PayloadDamaged(PayloadId),
}

impl Job {
    pub fn lane(&self) -> Lane {
        match self.kind() {
            JobKind::Write | JobKind::Remove | JobKind::Seal | JobKind::Activate => Lane::Disk,
            JobKind::Solve | JobKind::Mint | JobKind::Assemble => Lane::Compute,
            JobKind::Index if self.bytes() < QUICK_INDEX_BYTES => Lane::Compute,
            JobKind::Index | JobKind::Recompress | JobKind::Check => Lane::Background,
        }
    }

    pub fn kind(&self) -> JobKind {
        self.measure().0
    }

    /// How much the job works on, for drivers that charge time for it.
    pub fn bytes(&self) -> u64 {
        self.measure().1
    }

    fn measure(&self) -> (JobKind, u64) {
        match &self.0 {
            Task::Write(_, bytes) | Task::Journal { bytes, .. } => (JobKind::Write, bytes.len() as u64),
            Task::SaveTrust(_) => (JobKind::Write, 1024),
            Task::Remove(_) | Task::Withdraw(_) => (JobKind::Remove, 0),
            Task::Solve(solve) => (JobKind::Solve, solve.spec.geometry().block_bytes() as u64),
            Task::Seal { spec, .. } | Task::Adopt { spec, .. } => (JobKind::Seal, spec.len),
            Task::Index(spec) => (JobKind::Index, spec.len),
            Task::Mint { spec, kin, .. } => {
                let sheaf_bytes = u64::from(kin.count * SHEAF_LEAVES) * u64::from(spec.symbol_size);
                (JobKind::Mint, spec.geometry().block_bytes() as u64 + sheaf_bytes)
            }
            Task::Assemble(assemble) => (JobKind::Assemble, assemble.release.len),
            Task::Recompress { spec, .. } => (JobKind::Recompress, spec.len),
            Task::Activate { bundle, .. } => (JobKind::Activate, bundle.release().len),
            Task::CheckActive(release) => (JobKind::Check, release.len),
            Task::CheckPayload(spec) => (JobKind::Check, spec.len),
        }
    }

    pub fn run(self, storage: &dyn Storage) -> Done {
        let mint = if let Task::Mint { spec, sheaf, .. } = &self.0 { Some((spec.id, *sheaf)) } else { None };
        let outcome = match self.0 {
            // No two devices have the same notes.
            Task::Write(Key::Notes, bytes) => Outcome::Written(Key::Notes, storage.write(&Key::Notes, bytes)),
            Task::Write(key, bytes) => Outcome::Written(key.clone(), storage.write(&key, memo::share(bytes))),
            Task::Journal { id, bytes, afresh } => {
                let key = Key::Journal(id);
                let cleared = if afresh { storage.remove(&key) } else { Ok(()) };
                Outcome::Written(key.clone(), cleared.and_then(|()| storage.append(&key, bytes)))
            }
            Task::Remove(key) => Outcome::Removed(key.clone(), storage.remove(&key)),
            Task::SaveTrust(trust) => Outcome::TrustSaved(trust.epoch(), storage.save_trust(&trust)),
            Task::Solve(solve) => {
                let result = solve.run(storage);
                Outcome::Solved { id: solve.spec.id, block: solve.block, ticket: solve.ticket, result }
            }
            Task::Seal { spec, prefix, blocks } => {
                Outcome::Sealed { spec, was_adopted: false, result: payload::seal(&spec, &prefix, blocks, storage) }
            }
            Task::Adopt { spec, candidates } => {
                Outcome::Sealed { spec, was_adopted: true, result: payload::adopt(&spec, candidates, storage) }
            }
            Task::Index(spec) => payload::index(spec, storage),
            Task::Mint { spec, sheaf, kin } => match payload::mint(&spec, sheaf, kin, storage) {
                Some((sheaf, roots)) => Outcome::Minted { id: spec.id, sheaf, kin, roots },
                None => Outcome::PayloadDamaged(spec.id),
            },
            Task::Assemble(assemble) => {
                let result = assemble.run(storage);
                Outcome::Assembled(assemble, result)
            }
            Task::Recompress { spec, source } => Outcome::Recompressed(spec.id, source.compress(storage)),
            Task::Activate { bundle, at_checkpoint } => {
                let result = storage.activate(&bundle);
                Outcome::Activated { release: bundle.release().clone(), at_checkpoint, result }
            }
            Task::Withdraw(class) => Outcome::Withdrawn(class.clone(), storage.withdraw(&class)),
            Task::CheckActive(release) if active_is_damaged(&release, storage) => Outcome::ActiveDamaged(release),
            Task::CheckPayload(spec) if payload::read_checked(&spec, storage).is_none() => {
                Outcome::PayloadDamaged(spec.id)
            }
            Task::CheckActive(_) | Task::CheckPayload(_) => Outcome::Nothing,
        };
        Done { outcome, mint }
    }
}

/// A read that fails for another reason than a missing file proves nothing, and must not take policy away.
fn active_is_damaged(release: &Release, storage: &dyn Storage) -> bool {
    match storage.read_active(&release.class) {
        Ok(bytes) => memo::sha256(&bytes) != release.sha256,
        Err(error) => error == StorageError::Missing,
    }
}
