//! Takes a bundle to the disk, past the operator's check if there is one, and makes it active.

use std::io::{Cursor, Read};

use super::draft::{Drafting, WHOLE_BYTES};
use super::queue::Memory;
use super::{Fault, Task, payload};
use crate::patch;
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::storage::{Draft, Key, Storage, StorageError, VerifiedBundle};

/// A large bundle on its way to the disk. It is verified by what is written, at the last step.
pub struct Stage {
    pub release: Release,
    /// The checkpoint that it is being decompressed from, or `None` if it is in memory.
    checkpoint: Option<PayloadSpec>,
    source: Box<dyn Read + Send>,
    drafting: Drafting,
    is_second_try: bool,
}

/// How far a bundle has got.
pub enum Installed {
    Active,
    /// It needs this job next.
    Unfinished(Box<Task>),
    Rejected(String),
    /// The checkpoint is sound, yet it does not give the bundle.
    WrongBytes,
    Unread(PayloadId, Fault),
    Refused(StorageError),
}

/// The first job for a bundle that is in memory.
pub fn first_task(bundle: VerifiedBundle) -> Task {
    if bundle.release().len <= WHOLE_BYTES {
        return Task::Activate(bundle);
    }
    Task::Stage(Stage::new(bundle.release().clone(), None, Box::new(Cursor::new(bundle.bytes().clone()))))
}

impl Stage {
    fn new(release: Release, checkpoint: Option<PayloadSpec>, source: Box<dyn Read + Send>) -> Box<Self> {
        let drafting = Drafting::new(Draft::Bundle(release.class.clone()), release.len);
        Box::new(Self { release, checkpoint, source, drafting, is_second_try: false })
    }

    /// `None` if the checkpoint is small enough to expand in memory, or must be.
    pub fn start(release: &Release, checkpoint: &PayloadSpec, storage: &dyn Storage) -> Option<Installed> {
        Self::open(release, checkpoint, false, storage)
    }

    fn open(
        release: &Release,
        checkpoint: &PayloadSpec,
        is_second_try: bool,
        storage: &dyn Storage,
    ) -> Option<Installed> {
        let stored = (release.len > WHOLE_BYTES).then(|| storage.open(&Key::Payload(checkpoint.id)))?;
        Some(match stored.and_then(|stored| Ok(patch::decompress_reader(stored)?)).transpose()? {
            Ok(source) => {
                let stage = Self { is_second_try, ..*Self::new(release.clone(), Some(*checkpoint), source) };
                Installed::Unfinished(Task::Stage(stage.into()).into())
            }
            Err(_) => Installed::Unread(checkpoint.id, payload::diagnose(checkpoint, storage)),
        })
    }

    pub fn step_bytes(&self) -> u64 {
        self.drafting.step_bytes()
    }

    pub fn memory(&self) -> Memory {
        Memory::Held(self.step_bytes() + if self.checkpoint.is_some() { 0 } else { self.release.len })
    }

    pub fn run(mut self: Box<Self>, storage: &dyn Storage) -> Installed {
        let next = match self.step(storage) {
            Ok(None) => Task::Stage(self),
            Ok(Some(bundle)) if storage.has_check(&self.release.class) => Task::Vet(bundle),
            Ok(Some(bundle)) => Task::Activate(bundle),
            Err(failure) => {
                storage.discard(&Draft::Bundle(self.release.class.clone()));
                return failure.map_or_else(|| self.blame(storage), Installed::Refused);
            }
        };
        Installed::Unfinished(next.into())
    }

    /// Fails with `None` if the source does not give the bundle.
    fn step(&mut self, storage: &dyn Storage) -> Result<Option<VerifiedBundle>, Option<StorageError>> {
        let mut piece = vec![0; self.step_bytes() as usize];
        self.source.read_exact(&mut piece).map_err(|_| None)?;
        let piece = piece.into();
        let Some(sha256) = self.drafting.sha256_with(&piece) else {
            return Ok(self.drafting.add(piece, storage).map(|()| None)?);
        };
        let bundle = VerifiedBundle::drafted(self.release.clone(), sha256).ok_or(None)?;
        Ok(self.drafting.finish(piece, storage).map(|()| Some(bundle))?)
    }

    /// One bad read must not be taken for a release that can never be built, so a sound checkpoint gets a second try.
    fn blame(&self, storage: &dyn Storage) -> Installed {
        let Some(checkpoint) = &self.checkpoint else { return Installed::WrongBytes };
        match payload::examine(checkpoint, storage) {
            Err(fault) => Installed::Unread(checkpoint.id, fault),
            Ok(()) if self.is_second_try => Installed::WrongBytes,
            Ok(()) => Self::open(&self.release, checkpoint, true, storage).unwrap_or(Installed::WrongBytes),
        }
    }
}

/// A bundle that is still in memory goes to the disk first if its class has a check.
pub fn activate(bundle: VerifiedBundle, storage: &dyn Storage) -> Installed {
    let (release, draft) = (bundle.release(), Draft::Bundle(bundle.release().class.clone()));
    if bundle.is_drafted() || release.retires || !storage.has_check(&release.class) {
        return storage.activate(&bundle).map_or_else(Installed::Refused, |()| Installed::Active);
    }
    match storage.draft(&draft, 0, bundle.bytes().clone()) {
        Ok(()) => Installed::Unfinished(Task::Vet(bundle.into_drafted()).into()),
        Err(error) => Installed::Refused(error),
    }
}

pub fn vet(bundle: VerifiedBundle, storage: &dyn Storage) -> Installed {
    match storage.run_check(bundle.release()) {
        Ok(()) => Installed::Unfinished(Task::Activate(bundle).into()),
        Err(reason) => Installed::Rejected(reason),
    }
}
