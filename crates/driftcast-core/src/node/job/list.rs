//! What jobs do differently for a [list's](crate::patch::list) files, so that a change costs a device what it changes.

use sha2::{Digest, Sha256};

use super::assemble::Assemble;
use super::cipher_of;
use super::recipe::Start;
use crate::parcel::Candidate;
use crate::statement::Release;
use crate::storage::{Storage, StorageError, VerifiedBundle};
use crate::{Blob, log, patch};

/// The file of the active release `release`. A list's may already have later bytes at its end, which are left out.
pub fn open_bundle(release: &Release, storage: &dyn Storage) -> Result<Blob, StorageError> {
    storage.open_active(&release.class).map(|file| release.within(file))
}

impl Assemble {
    /// The active release, if the steps from it should only append. The checkpoint moves at every other step.
    pub fn appends_to(&self) -> Option<&Release> {
        let Start::Active(base) = &self.recipe.start else { return None };
        let is_past_checkpoint = self.release.offset_of(base.tip()) >= Some(self.release.checkpoint_offset());
        (base.is_list && self.release.is_list && is_past_checkpoint).then_some(base)
    }

    /// How much of the bundle the job should have to make and hash.
    pub fn work_bytes(&self) -> u64 {
        if self.hashed.is_some() && self.appends_to().is_some() { self.recipe.steps.len() } else { self.release.len }
    }

    /// The bundle as an addition to the active file, if `steps` only append and that gives the signed hash. The file is
    /// read only if [`Self::hashed`] is not its hash.
    pub(super) fn append(&self, steps: &[u8], storage: &dyn Storage) -> Option<VerifiedBundle> {
        let base = self.appends_to().filter(|base| self.may_append && !storage.has_check(&base.class))?;
        let added = patch::list::appended(&log::patches(steps).collect::<Result<Vec<_>, _>>().ok()?)?;
        // A crash may have left part of an addition, and only a new file gets rid of that.
        let file = storage.open_active(&base.class).ok().filter(|file| file.len() == base.len)?;
        let hash = || file.pieces().try_fold(Sha256::new(), |hasher, piece| Some(hasher.chain_update(piece.ok()?)));
        let secrets = &storage.secrets();
        let known = self.hashed.as_deref().cloned().filter(|it| base.has_hash(it.clone().finalize().into(), secrets));
        VerifiedBundle::appending(self.release.clone(), base, known.or_else(hash)?, added.into(), secrets)
    }
}

/// The checkpoint of a list's `release`, as the start of the active file. It is read again as it is stored.
pub fn checkpoint(release: &Release, storage: &dyn Storage) -> Option<Candidate> {
    let (spec, cipher) = (&release.checkpoint.payload, cipher_of(release, storage));
    let plain = patch::list::checkpoint(storage.open_active(&release.class).ok()?);
    let plain = plain.slice(0..spec.len.checked_sub(cipher.added_bytes())?);
    let (bytes, sha256) = cipher.reproduce_checkpoint(plain, |sha256| spec.matches(sha256))?;
    Some(Candidate { bytes, merkle_cap: None, sha256 })
}
