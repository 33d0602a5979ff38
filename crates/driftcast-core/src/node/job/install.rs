//! Takes a bundle to the disk, past the operator's check if there is one, and makes it active.

use std::io::Read;

use super::draft::{Drafting, WHOLE_BYTES};
use super::queue::Memory;
use super::{Fault, Task, cipher_of, payload};
use crate::memory::STEP_BYTES;
use crate::payload::{PayloadId, PayloadSpec};
use crate::secret::Secrets;
use crate::statement::Release;
use crate::storage::{Key, Storage, StorageError, VerifiedBundle};
use crate::{Blob, patch};

/// A bundle on its way to the disk. It is verified by what is written, at the last step.
pub struct Stage {
    pub release: Release,
    /// The checkpoint that it is being decompressed from, or `None` if the source has been seen to give the bundle.
    checkpoint: Option<PayloadSpec>,
    source: Source,
    /// The memory that the source and a step take.
    held_bytes: u64,
    drafting: Drafting,
    is_second_try: bool,
}

enum Source {
    /// It gives each step in one read, so the step is never in memory twice.
    Bundle(Blob),
    Decoder(Box<dyn Read + Send>),
}

/// How far a bundle has got.
pub enum Installed {
    Active,
    /// It is active, and is of the key class. These are the device's secrets now.
    Keys(Secrets),
    /// It is a retirement that [removed nothing](Storage::is_none_yet).
    NoneYet,
    /// It needs this job next.
    Unfinished(Box<Task>),
    /// Its draft is gone, and it will not become active by this work.
    Discarded,
    Rejected(String),
    /// The checkpoint is sound, yet it does not give the bundle.
    WrongBytes,
    Unread(PayloadId, Fault),
    Refused(StorageError),
}

/// The first job for a bundle that is in memory.
pub fn first_task(bundle: VerifiedBundle) -> Task {
    if bundle.release().len <= WHOLE_BYTES || bundle.appends_to().is_some() {
        return Task::Activate(bundle);
    }
    let (release, bytes) = (bundle.release(), bundle.bytes().clone());
    Task::Stage(Stage::of_verified(release, bytes.into(), release.len + STEP_BYTES))
}

impl Stage {
    /// `bundle` has been seen to be the release's.
    pub fn of_verified(release: &Release, bundle: Blob, held_bytes: u64) -> Box<Self> {
        Box::new(Self::new(release, Source::Bundle(bundle), held_bytes))
    }

    /// `None` if the checkpoint cannot be read.
    pub fn of_checkpoint(
        release: &Release,
        checkpoint: &PayloadSpec,
        held_bytes: u64,
        storage: &dyn Storage,
    ) -> Option<Box<Self>> {
        let stored = storage.open(&Key::Payload(checkpoint.id)).ok()?;
        let source = patch::decompress_reader(cipher_of(release, storage).decrypt_lazily(stored).ok()?).ok()??;
        Some(Box::new(Self {
            checkpoint: Some(*checkpoint),
            ..Self::new(release, Source::Decoder(source), held_bytes)
        }))
    }

    fn new(release: &Release, source: Source, held_bytes: u64) -> Self {
        let drafting = Drafting::new(release.draft(), release.len);
        Self { release: release.clone(), checkpoint: None, source, held_bytes, drafting, is_second_try: false }
    }

    pub fn step_bytes(&self) -> u64 {
        self.drafting.left_bytes().min(STEP_BYTES)
    }

    pub fn has_begun(&self) -> bool {
        self.drafting.left_bytes() < self.release.len
    }

    pub fn memory(&self) -> Memory {
        Memory::Held(self.held_bytes)
    }

    pub fn run(mut self: Box<Self>, storage: &dyn Storage) -> Installed {
        let next = match self.step(storage) {
            Ok(None) => Task::Stage(self),
            Ok(Some(bundle)) if storage.has_check(&self.release.class) => Task::Vet(bundle),
            Ok(Some(bundle)) => Task::Activate(bundle),
            Err(failure) => {
                storage.discard(&self.release.draft());
                return failure.map_or_else(|| self.blame(storage), Installed::Refused);
            }
        };
        Installed::Unfinished(next.into())
    }

    /// Fails with `None` if the source does not give the bundle.
    fn step(&mut self, storage: &dyn Storage) -> Result<Option<VerifiedBundle>, Option<StorageError>> {
        let len = self.step_bytes();
        let piece = match &mut self.source {
            Source::Bundle(rest) => {
                rest.split_to(len).to_bytes().ok().filter(|piece| piece.len() as u64 == len).ok_or(None)?
            }
            Source::Decoder(decoder) => {
                let mut piece = vec![0; len as usize];
                decoder.read_exact(&mut piece).map_err(|_| None)?;
                piece.into()
            }
        };
        let Some(sha256) = self.drafting.sha256_with(&piece) else {
            return Ok(self.drafting.add(piece, storage).map(|()| None)?);
        };
        let bundle = VerifiedBundle::drafted(self.release.clone(), sha256, &storage.secrets()).ok_or(None)?;
        Ok(self.drafting.finish(piece, storage).map(|()| Some(bundle))?)
    }

    /// One bad read must not be taken for a release that can never be built, so a sound checkpoint gets a second try.
    fn blame(self: Box<Self>, storage: &dyn Storage) -> Installed {
        let Self { release, checkpoint, source, held_bytes, is_second_try, .. } = *self;
        drop(source);
        let misread = || Installed::Refused(StorageError::Io(format!("a read of {} went wrong", release.class)));
        let Some(checkpoint) = checkpoint else { return misread() };
        match payload::examine(&checkpoint, storage) {
            Err(fault) => Installed::Unread(checkpoint.id, fault),
            Ok(()) if is_second_try => Installed::WrongBytes,
            Ok(()) => Self::of_checkpoint(&release, &checkpoint, held_bytes, storage).map_or_else(misread, |stage| {
                Installed::Unfinished(Task::Stage(Box::new(Self { is_second_try: true, ..*stage })).into())
            }),
        }
    }
}

/// A bundle that is still in memory goes to the disk first if its class has a check.
pub fn activate(bundle: VerifiedBundle, storage: &dyn Storage) -> Installed {
    let (release, draft) = (bundle.release(), bundle.release().draft());
    if bundle.is_drafted() || release.retires || !storage.has_check(&release.class) {
        let done = |()| match release {
            _ if storage.is_none_yet(release) => Installed::NoneYet,
            _ if release.is_keys() && !release.retires => Installed::Keys(storage.secrets()),
            _ => Installed::Active,
        };
        return storage.activate(&bundle).map_or_else(Installed::Refused, done);
    }
    // The check is newer than the job that made this, and needs a whole file.
    if bundle.appends_to().is_some() {
        return Installed::Discarded;
    }
    match storage.draft(&draft, 0, bundle.bytes().clone()) {
        Ok(()) => Installed::Unfinished(Task::Vet(bundle.into_drafted()).into()),
        Err(error) => Installed::Refused(error),
    }
}

pub fn vet(bundle: VerifiedBundle, storage: &dyn Storage) -> Installed {
    match storage.run_check(bundle.release()) {
        Ok(()) => Installed::Unfinished(Task::Activate(bundle).into()),
        Err(_) if crate::is_cancelled() => Installed::Unfinished(Task::Discard(bundle.release().clone()).into()),
        Err(reason) => Installed::Rejected(reason),
    }
}
