//! Work that is too slow for the receive path. The driver decides where it runs, and the [`queue`] in what order.

mod assemble;
mod draft;
pub mod fountain;
mod install;
mod list;
mod off_disk;
mod payload;
mod queue;
mod recipe;
mod records;
mod seal;
mod vain;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;

pub use self::assemble::{Assemble, Assembled, Origin};
pub use self::draft::WHOLE_BYTES;
pub use self::install::{Installed, Stage, first_task};
pub use self::off_disk::OffDisk;
pub use self::payload::{Fault, Solve, Solved};
pub use self::queue::{COMPUTE_WORKERS, Queue, Urgency};
use self::queue::{Load, Memory, SMALL_BYTES};
pub use self::recipe::{Need, Recipe, Start};
pub use self::records::{MAX_RECORD_BYTES, first_record};
pub use self::seal::{Seal, Sealed, Stretch};
use self::vain::Attempt;
pub use self::vain::VainWrites;
use crate::node::ending::Ending;
use crate::node::prefix::Pieces;
use crate::parcel::{Candidate, ParcelPayload};
use crate::payload::{
    CODEC_LINEAR, MerkleCap, Node, PayloadId, PayloadSpec, SUBTREE_HEIGHT, SUBTREE_LEAVES, Span, Subtree,
};
use crate::secret::Cipher;
use crate::statement::{Draw, Release, Trust};
use crate::storage::{Cached, Key, RisenFloor, Storage, StorageError, VerifiedBundle};
use crate::{ClassName, Uptime, Version, cancel, memo};

/// How many bytes of a RaptorQ payload take as long to index, and to mint a subtree from, as one byte of a linear one.
const LINEAR_INDEX_COST: u64 = 3;
const LINEAR_MINT_COST: u64 = 7;

/// What a job mostly waits for. Lanes run side by side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Changes the store. These run one at a time.
    Disk,
    /// Someone is waiting for it. These may run side by side.
    Compute,
    /// May take seconds, and nobody is waiting. These run one at a time, at low priority.
    Background,
    /// Waits for another program, as [`Storage::run_check`] does. Each needs a thread of its own.
    Outside,
}

/// What a job does, for drivers that charge time for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKind {
    /// A write or append of [`Job::bytes`], or a sync.
    Write,
    /// Removes a file.
    Remove,
    /// Solves one block of that many bytes.
    Solve,
    /// Hashes and writes that much of a whole payload.
    Seal,
    /// Builds a payload's whole tree, or reads its Merkle cap if that is stored.
    Index,
    /// Mints one subtree from a block; the bytes are the block's and those of the symbols minted.
    Mint,
    /// Patches or decompresses, and hashes, a bundle.
    Assemble,
    /// Compresses a bundle to a payload of that many bytes.
    Recompress,
    /// Writes that much of a bundle, and after the last of it makes it active.
    Activate,
    /// Reads and hashes a stored file, or has another program check one.
    Check,
}

/// Work from [`super::Node::poll_job`], to be run on any thread.
pub struct Job {
    pub(super) off_disk: OffDisk,
    task: Task,
    load: Load,
    is_cancelled: Arc<AtomicBool>,
    attempt: Option<Attempt>,
}

/// The result of a job, for [`super::Node::finish`].
pub struct Done {
    pub(super) outcome: Outcome,
    /// The subtree that links are waiting for, whatever became of it.
    pub(super) mint: Option<(PayloadId, u32)>,
    pub(super) load: Load,
    attempt: Option<Attempt>,
}

pub enum Task {
    Write(Key, Bytes),
    Append(Key, Bytes),
    Fountain(Box<fountain::Work>),
    Journal {
        spec: PayloadSpec,
        began: Uptime,
        bytes: Bytes,
        afresh: bool,
    },
    /// One step towards making the cache durable.
    Sync,
    Remove(Key),
    /// Reads a payload into memory, ahead of its removal.
    ReadOut(PayloadSpec),
    SaveTrust(Trust),
    SaveClock(Bytes),
    SaveGivenUp(Bytes),
    SaveCompleteSince(Option<crate::Timestamp>),
    KeepDraw(Draw),
    Solve(Solve),
    Seal(Box<Seal>),
    Index(PayloadSpec),
    /// Reads a small payload, or the known start of one. Its last `step_bytes` are steps.
    ReadEnding {
        spec: PayloadSpec,
        pieces: Pieces,
        step_bytes: u64,
    },
    Mint {
        spec: PayloadSpec,
        subtree: u32,
        covering_span: Span,
    },
    /// [`Self::Mint`] for a partial payload, with the solved block.
    MintSolved {
        spec: PayloadSpec,
        subtree: u32,
        covering_span: Span,
        block: Bytes,
    },
    Assemble(Assemble),
    Recompress(Recompress),
    Stage(Box<Stage>),
    Vet(VerifiedBundle),
    Activate(VerifiedBundle),
    /// Ends the work on a bundle, and removes its draft if it has one.
    Discard(Release),
    /// Leaves only these classes among the active bundles, and mends the store. They are filled in when the job is given
    /// out, since no activation is under way then.
    Tidy(Vec<ClassName>),
    CheckActive(Release),
    CheckPayload(PayloadSpec),
    CheckReleases(Vec<Release>),
    /// Finds out whether a payload that gave wrong bytes is damaged.
    Diagnose(PayloadSpec),
    /// Asks the store what a release that it has refused would find.
    Survey(Release),
}

/// Makes a release's checkpoint, so that it need not be fetched.
pub struct Recompress {
    pub release: Release,
    pub recipe: Recipe,
    /// What it is known to need.
    pub memory_bytes: u64,
    /// The most that it may ever be given.
    pub limit_bytes: u64,
}

pub enum Outcome {
    Nothing,
    Fountain(Box<fountain::Product>),
    Written(Key, Result<(), StorageError>),
    Journaled {
        id: PayloadId,
        began: Uptime,
        result: Result<u64, StorageError>,
    },
    /// Whether more is left to sync.
    Synced(Result<bool, StorageError>),
    ReadOut(PayloadId, Candidate),
    Removed(Key, Result<(), StorageError>),
    TrustSaved(u32, Result<(), StorageError>),
    /// The draw that was offered, and the one that the store has.
    DrawKept(Draw, Result<Draw, StorageError>),
    Solved {
        id: PayloadId,
        block: u32,
        ticket: u64,
        result: Solved,
    },
    Sealed {
        spec: PayloadSpec,
        was_adopted: bool,
        result: Sealed,
    },
    Indexed {
        spec: PayloadSpec,
        merkle_cap: Arc<MerkleCap>,
        unsaved: Option<Bytes>,
    },
    /// `len` bytes were to be read.
    EndingRead {
        id: PayloadId,
        len: u64,
        ending: Option<Box<Ending>>,
    },
    Minted {
        id: PayloadId,
        subtree: Arc<Subtree>,
        covering_span: Span,
        roots: Vec<Node>,
    },
    Assembled(Assemble, Assembled),
    Recompressed(PayloadId, Option<Candidate>),
    /// It was cancelled, or needs more memory than it was given.
    Postponed(Recompress),
    Installed(Release, Installed),
    /// Whether cached files have vanished.
    Tidied(Result<bool, StorageError>, Option<Box<RisenFloor>>, Option<Box<Cached>>),
    ReleasesDamaged(Vec<Key>),
    ActiveChecked(Release, Result<(), Fault>),
    PayloadFailed(PayloadId, Fault),
    /// With the free room, unless that is unknown or the class has a check.
    Surveyed(Release, Option<u64>),
}

impl Outcome {
    /// Planning takes too long to follow every job, so the kinds that come by the thousand are listed here.
    pub(super) fn may_change_plan(&self) -> bool {
        !matches!(
            self,
            Self::Nothing
                | Self::Fountain(_)
                | Self::Written(..)
                | Self::Journaled { .. }
                | Self::Synced(_)
                | Self::Removed(..)
                | Self::Tidied(..)
                | Self::ActiveChecked(..)
                | Self::Solved { .. }
                | Self::Indexed { .. }
                | Self::EndingRead { .. }
                | Self::Minted { .. }
                | Self::Sealed { result: Sealed::Unfinished(_), .. }
                | Self::Installed(_, Installed::Unfinished(_))
        )
    }
}

impl Job {
    /// Where it should run.
    pub fn lane(&self) -> Lane {
        self.task.lane()
    }

    /// What it does.
    pub fn kind(&self) -> JobKind {
        self.task.measure().0
    }

    /// How much the job works on, for drivers that charge time for it.
    pub fn bytes(&self) -> u64 {
        self.task.measure().1
    }

    /// The size of the payload or bundle that it makes in memory. A checkpoint that did not compress is only read.
    pub fn made_bytes(&self) -> u64 {
        match &self.task {
            Task::Assemble(job) if job.plain_checkpoint().is_some_and(|stored| stored.len > job.release.len) => 0,
            Task::Assemble(_) | Task::Seal(_) => self.bytes(),
            _ => 0,
        }
    }

    /// Whether it leads to an urgent version that the device lacks.
    pub fn is_urgent(&self) -> bool {
        self.load.is_urgent
    }

    /// The release that it works on, if it takes so much of the memory that a program which dies in it may have died
    /// of that. See [`crate::storage::Recovered::fatal`].
    pub fn memory_risk(&self) -> Option<(&ClassName, Version)> {
        self.task.release().filter(|_| self.load.is_risky).map(|release| (&release.class, release.version))
    }

    /// As [`Self::run`], but long work stops early if the node finds it superseded, or needs its memory for urgent
    /// work. How far it gets then depends on real time, so a simulator has no use for this.
    pub fn run_until_cancelled(self, storage: &dyn Storage) -> Done {
        let is_cancelled = self.is_cancelled.clone();
        cancel::watching(&is_cancelled, || self.run(storage))
    }

    /// Does the work. The result goes to [`super::Node::finish`].
    pub fn run(self, storage: &dyn Storage) -> Done {
        let mint = match &self.task {
            Task::Mint { spec, subtree, .. } | Task::MintSolved { spec, subtree, .. } => Some((spec.id, *subtree)),
            _ => None,
        };
        let Self { task, load, mut attempt, is_cancelled, off_disk } = self;
        if task.lane() == Lane::Disk {
            off_disk.vacate(storage);
        }
        let storage = &off_disk.over(storage);
        // Any other superseded release is still a step forward, but this one's rollout may have been halted.
        let ended = task.release().filter(|it| it.is_staged() && is_cancelled.load(Ordering::Relaxed));
        let task = ended.filter(|_| matches!(task, Task::Activate(_))).cloned().map_or(task, Task::Discard);
        let outcome = match attempt.as_mut().map(|attempt| attempt.begin(&task, storage)) {
            Some(Err(error)) => task.refuse(error),
            _ => task.run(storage, load),
        };
        Done { outcome, mint, load, attempt }
    }

    pub(super) fn supply_shown_classes(&mut self, shown: impl FnOnce() -> Vec<ClassName>) {
        if let Task::Tidy(classes) = &mut self.task {
            *classes = shown();
        }
    }

    /// Lets a mint work from memory if `solved` has its block.
    pub(super) fn supply_solved_block(&mut self, solved: impl FnOnce(PayloadId, u32) -> Option<Bytes>) {
        if let Task::Mint { spec, subtree, covering_span } = self.task
            && let Some(block) = solved(spec.id, spec.geometry().block_of(subtree << SUBTREE_HEIGHT))
        {
            self.task = Task::MintSolved { spec, subtree, covering_span, block };
        }
    }
}

impl Task {
    fn lane(&self) -> Lane {
        match (self, self.measure()) {
            (Self::Vet(_), _) => Lane::Outside,
            (Self::Diagnose(_) | Self::ReadEnding { .. }, _)
            | (_, (JobKind::Index | JobKind::Recompress, ..SMALL_BYTES)) => Lane::Compute,
            (_, (JobKind::Write | JobKind::Remove | JobKind::Seal | JobKind::Activate, _)) => Lane::Disk,
            (_, (JobKind::Solve | JobKind::Mint | JobKind::Assemble, _)) => Lane::Compute,
            (_, (JobKind::Index | JobKind::Recompress | JobKind::Check, _)) => Lane::Background,
        }
    }

    fn measure(&self) -> (JobKind, u64) {
        match self {
            Self::Write(_, bytes)
            | Self::Append(_, bytes)
            | Self::Journal { bytes, .. }
            | Self::SaveClock(bytes)
            | Self::SaveGivenUp(bytes) => (JobKind::Write, bytes.len() as u64),
            Self::Fountain(work) => work.measure(),
            Self::Sync => (JobKind::Write, 0),
            Self::SaveTrust(_) | Self::KeepDraw(_) | Self::SaveCompleteSince(_) => (JobKind::Write, 1024),
            Self::Remove(_) | Self::Tidy(_) | Self::Discard(_) | Self::Survey(_) => (JobKind::Remove, 0),
            Self::ReadOut(spec) => (JobKind::Remove, spec.len),
            Self::Solve(solve) => (JobKind::Solve, solve.work_bytes()),
            Self::Seal(seal) => (JobKind::Seal, seal.step_bytes()),
            Self::Index(spec) if spec.codec == CODEC_LINEAR => (JobKind::Index, LINEAR_INDEX_COST * spec.len),
            Self::Index(spec) => (JobKind::Index, spec.len),
            Self::Mint { spec, covering_span, .. } | Self::MintSolved { spec, covering_span, .. } => {
                let subtree_bytes = u64::from(covering_span.count * SUBTREE_LEAVES) * u64::from(spec.symbol_size);
                let cost =
                    if spec.codec == CODEC_LINEAR { LINEAR_MINT_COST * u64::from(covering_span.count) } else { 1 };
                (JobKind::Mint, cost * spec.geometry().block_bytes() as u64 + subtree_bytes)
            }
            Self::ReadEnding { pieces, .. } => (JobKind::Check, pieces.len()),
            Self::Assemble(assemble) => (JobKind::Assemble, assemble.work_bytes()),
            Self::Recompress(job) => (JobKind::Recompress, job.release.checkpoint.payload.len),
            Self::Stage(stage) => (JobKind::Activate, stage.step_bytes()),
            Self::Activate(bundle) => (JobKind::Activate, bundle.bytes().len() as u64),
            Self::Vet(bundle) => (JobKind::Check, bundle.release().len),
            Self::CheckActive(release) => (JobKind::Check, release.len),
            Self::CheckReleases(releases) => (JobKind::Check, 1024 * releases.len() as u64),
            Self::CheckPayload(spec) | Self::Diagnose(spec) => (JobKind::Check, spec.len),
        }
    }

    fn memory(&self) -> Memory {
        match self {
            Self::Seal(seal) => Memory::Plain(seal.step_bytes()),
            Self::Assemble(job) if job.plain_checkpoint().is_some() => Memory::Plain(job.need.memory_bytes),
            Self::Assemble(job) => Memory::Patching(job.need.memory_bytes),
            Self::Recompress(job) => Memory::Patching(job.memory_bytes),
            Self::Stage(stage) => stage.memory(),
            Self::Activate(bundle) => Memory::Held(bundle.bytes().len() as u64),
            _ => Memory::Little,
        }
    }

    /// The payload that it works on.
    fn payload(&self) -> Option<&PayloadSpec> {
        match self {
            Self::Journal { spec, .. } | Self::ReadEnding { spec, .. } | Self::Solve(Solve { spec, .. }) => Some(spec),
            Self::Recompress(job) => Some(&job.release.checkpoint.payload),
            Self::Index(spec) | Self::Mint { spec, .. } | Self::CheckPayload(spec) | Self::Diagnose(spec) => Some(spec),
            Self::Seal(seal) => Some(&seal.spec),
            _ => None,
        }
    }

    /// The release whose bundle it works on.
    fn release(&self) -> Option<&Release> {
        match self {
            Self::Assemble(Assemble { release, .. }) | Self::Recompress(Recompress { release, .. }) => Some(release),
            Self::Stage(stage) => Some(&stage.release),
            Self::Vet(bundle) | Self::Activate(bundle) => Some(bundle.release()),
            _ => None,
        }
    }

    fn writes(&self, key: &Key) -> bool {
        match self {
            Self::Write(written, _) | Self::Append(written, _) => written == key,
            Self::Journal { spec, .. } => *key == Key::Journal(spec.id),
            Self::Seal(seal) => *key == Key::Payload(seal.spec.id),
            Self::Recompress(job) => *key == Key::Payload(job.release.checkpoint.payload.id),
            _ => false,
        }
    }

    fn run(self, storage: &dyn Storage, load: Load) -> Outcome {
        match self {
            // No two devices have the same notes.
            Self::Write(Key::Notes, bytes) => Outcome::Written(Key::Notes, storage.write(&Key::Notes, bytes)),
            Self::Write(key, bytes) => Outcome::Written(key.clone(), storage.write(&key, memo::share(bytes))),
            Self::Append(key, bytes) => Outcome::Written(key.clone(), storage.append(&key, bytes).map(drop)),
            Self::Fountain(work) => Outcome::Fountain(work.run(storage).into()),
            Self::Journal { spec, began, bytes, afresh } => {
                let key = Key::Journal(spec.id);
                let cleared = if afresh { storage.remove(&key) } else { Ok(()) };
                Outcome::Journaled { id: spec.id, began, result: cleared.and_then(|()| storage.append(&key, bytes)) }
            }
            Self::Sync => Outcome::Synced(storage.sync_one()),
            Self::Remove(key) => Outcome::Removed(key.clone(), storage.remove(&key)),
            Self::ReadOut(spec) => storage.read(&Key::Payload(spec.id), None).map_or(Outcome::Nothing, |bytes| {
                Outcome::ReadOut(spec.id, ParcelPayload { bytes, merkle_cap: None }.into())
            }),
            Self::SaveTrust(trust) => Outcome::TrustSaved(trust.epoch(), storage.save_trust(&trust)),
            Self::KeepDraw(fresh) => Outcome::DrawKept(fresh, storage.keep_draw(fresh)),
            Self::SaveCompleteSince(date) => {
                // Without it the device only waits for another fresh statement.
                let _ = storage.save_complete_since(date);
                Outcome::Nothing
            }
            Self::SaveClock(bytes) => {
                // It is only a spare, and the next start tries again.
                let _ = storage.save_clock(bytes);
                Outcome::Nothing
            }
            Self::SaveGivenUp(bytes) => {
                // The file of what was heard has them too, and the next start tries again.
                let _ = storage.save_given_up(bytes);
                Outcome::Nothing
            }
            Self::Solve(solve) => {
                let result = solve.run(storage);
                Outcome::Solved { id: solve.spec.id, block: solve.block, ticket: solve.ticket, result }
            }
            Self::Seal(mut seal) => {
                // An urgent payload is about to be outlasted by its bundle, and must not wait for more syncs.
                seal.outlasts_journal &= !load.is_urgent;
                Outcome::Sealed { spec: seal.spec, was_adopted: seal.was_adopted, result: seal.run(storage) }
            }
            Self::Index(spec) => {
                payload::index(spec, storage).unwrap_or_else(|fault| Outcome::PayloadFailed(spec.id, fault))
            }
            Self::ReadEnding { spec, pieces, step_bytes } => {
                let ending = pieces.to_vec(storage).map(|bytes| Ending::of(&bytes, step_bytes as usize).into());
                Outcome::EndingRead { id: spec.id, len: pieces.len(), ending }
            }
            Self::Mint { spec, subtree, covering_span } => mint(&spec, subtree, covering_span, None, storage),
            Self::MintSolved { spec, subtree, covering_span, block } => {
                mint(&spec, subtree, covering_span, Some(block), storage)
            }
            Self::Assemble(job) => assemble(job, load.granted_bytes, storage),
            Self::Recompress(job) => recompress(job, load.granted_bytes, storage),
            Self::Stage(stage) => Outcome::Installed(stage.release.clone(), stage.run(storage)),
            Self::Vet(bundle) => Outcome::Installed(bundle.release().clone(), install::vet(bundle, storage)),
            Self::Activate(bundle) => Outcome::Installed(bundle.release().clone(), install::activate(bundle, storage)),
            Self::Discard(release) => {
                storage.discard(&release.draft());
                Outcome::Installed(release, Installed::Discarded)
            }
            Self::Tidy(shown) => Outcome::Tidied(
                tidy(&shown, storage),
                storage.take_risen_floor().map(Box::new),
                storage.take_unclaimed().map(Box::new),
            ),
            Self::CheckReleases(releases) => examine_releases(&releases, storage),
            Self::CheckActive(release) => Outcome::ActiveChecked(release.clone(), examine_active(&release, storage)),
            Self::CheckPayload(spec) => payload::examine(&spec, storage)
                .map_or_else(|fault| Outcome::PayloadFailed(spec.id, fault), |()| Outcome::Nothing),
            Self::Survey(release) => {
                let free_bytes = storage.free_bytes().filter(|_| !storage.has_check(&release.class));
                Outcome::Surveyed(release, free_bytes)
            }
            Self::Diagnose(spec) => Outcome::PayloadFailed(spec.id, payload::diagnose(&spec, storage)),
        }
    }
}

fn mint(
    spec: &PayloadSpec,
    subtree: u32,
    covering_span: Span,
    solved: Option<Bytes>,
    storage: &dyn Storage,
) -> Outcome {
    match payload::mint(spec, subtree, covering_span, solved, storage) {
        Some((subtree, roots)) => Outcome::Minted { id: spec.id, subtree, covering_span, roots },
        None => Outcome::PayloadFailed(spec.id, payload::diagnose(spec, storage)),
    }
}

fn assemble(job: Assemble, granted_bytes: u64, storage: &dyn Storage) -> Outcome {
    match job.run(granted_bytes, storage) {
        Assembled::Unread(spec) => {
            Outcome::Installed(job.release, Installed::Unread(spec.id, payload::diagnose(&spec, storage)))
        }
        result => Outcome::Assembled(job, result),
    }
}

fn recompress(job: Recompress, granted_bytes: u64, storage: &dyn Storage) -> Outcome {
    let spec = job.release.checkpoint.payload;
    if job.release.is_list {
        return Outcome::Recompressed(spec.id, list::checkpoint(&job.release, storage));
    }
    match job.recipe.compress(&job.release, (granted_bytes, job.limit_bytes), storage) {
        Err(memory_bytes) => Outcome::Postponed(Recompress { memory_bytes, ..job }),
        Ok(None) if cancel::is_cancelled() => Outcome::Postponed(job),
        Ok(made) => Outcome::Recompressed(spec.id, made.map(|bytes| ParcelPayload { bytes, merkle_cap: None }.into())),
    }
}

/// Each step is tried, whatever became of the others.
fn tidy(shown: &[ClassName], storage: &dyn Storage) -> Result<bool, StorageError> {
    let withdrawn = storage.active_classes().and_then(|found| {
        let results: Vec<_> = found.iter().filter(|it| !shown.contains(it)).map(|it| storage.withdraw(it)).collect();
        results.into_iter().collect::<Result<(), _>>()
    });
    withdrawn.and(storage.mend())
}

/// Finds the releases whose files are damaged. A missing file is left to [`tidy`], since it may only be waiting for its
/// write.
fn examine_releases(releases: &[Release], storage: &dyn Storage) -> Outcome {
    let is_damaged = |release: &&Release| {
        storage.read(&Key::of_release(release), None).is_ok_and(|it| it != release.statement().to_bytes())
    };
    let damaged: Vec<_> = releases.iter().filter(is_damaged).map(Key::of_release).collect();
    if damaged.is_empty() { Outcome::Nothing } else { Outcome::ReleasesDamaged(damaged) }
}

/// The node starts no job on a release that it cannot read. Were the secret lost since, the job would only give wrong bytes.
fn cipher_of(release: &Release, storage: &dyn Storage) -> Cipher {
    storage.secrets().cipher(&release.class, release.generation()).unwrap_or_default()
}

fn examine_active(release: &Release, storage: &dyn Storage) -> Result<(), Fault> {
    let file = list::open_bundle(release, storage)?;
    let unread = |error| StorageError::Io(format!("cannot read the bundle of {}: {error}", release.class));
    let is_sound = file.len() == release.len && release.has_hash(file.sha256().map_err(unread)?, &storage.secrets());
    if is_sound { Ok(()) } else { Err(Fault::Damaged) }
}
