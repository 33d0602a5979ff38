//! Jobs that turn payloads into a bundle, and a version back into a checkpoint.

use std::io::Read;

use bytes::Bytes;

use super::draft::WHOLE_BYTES;
use super::install::Stage;
use super::payload::{examine, is_payload};
use crate::memory::STEP_BYTES;
use crate::node::prefix::{Loaded, Pieces};
use crate::patch::{Base, Needs};
use crate::payload::PayloadSpec;
use crate::statement::Release;
use crate::storage::{Storage, StorageError, VerifiedBundle};
use crate::{Blob, MAX_BUNDLE_BYTES, encoding, log, memo, patch, sha256};

/// One job writes about this much, so that a long replay can be overtaken and loses nothing to a new release.
const SLICE_BYTES: u64 = 128_000_000;
/// With more than this left to write before the checkpoint's version, a fast link brings the checkpoint sooner.
const SLOW_REPLAY_BYTES: u64 = 256_000_000;

/// A version to start from.
pub enum Start {
    Active(Release),
    /// A checkpoint.
    Compressed(Pieces),
    Bytes(Bytes),
}

/// What a route starts from, in the order of preference between equal ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// A version that an earlier job has left in memory, or the empty bundle.
    Waypoint,
    Active,
    /// The release's own checkpoint, which needs nothing else to be right.
    Checkpoint,
    /// Another release's checkpoint, which the device has or has begun to fetch.
    FormerCheckpoint,
}

/// A version, and the steps to apply to it.
pub struct Recipe {
    pub start: Start,
    pub steps: Pieces,
}

/// A version on the way to a release. Nothing vouches for its bytes but the hash of what is made from them.
#[derive(Clone)]
pub struct Waypoint {
    pub position: u64,
    pub bytes: Bytes,
    /// Whether so many steps are left that the checkpoint is worth fetching meanwhile.
    pub is_far: bool,
}

/// What a route takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Need {
    pub memory_bytes: u64,
    /// Room on the disk for the checkpoint's version, if that is too large for the memory.
    pub scratch_bytes: u64,
}

pub struct Assemble {
    pub release: Release,
    pub origin: Origin,
    pub recipe: Recipe,
    /// Whether the job may stop at a [`Waypoint`] when it has done its share.
    pub may_pause: bool,
    /// Whether to stop at the checkpoint's version, so that the device can make the checkpoint itself.
    pub pauses_at_checkpoint: bool,
    /// What it is known to need, and has been given room for.
    pub need: Need,
    /// If holding whole versions takes more memory than this, they stay on the disk.
    pub limit_bytes: u64,
}

pub enum Assembled {
    Bundle(VerifiedBundle),
    /// The bundle will be made as it is written.
    Streaming(Box<Stage>),
    Paused(Waypoint),
    /// A payload could not be read, or what was read is not the payload.
    Unread(PayloadSpec),
    BaseDamaged(Release),
    BaseUnreadable(StorageError),
    /// It needs more than it was given.
    Needs(Need),
    /// The disk did not take the checkpoint's version.
    NoScratch(StorageError),
    Cancelled,
    /// Everything read was sound, yet the result is not the bundle.
    WrongBytes,
}

/// What a recipe names, as far as it has been read.
struct Inputs {
    /// Empty until [`Recipe::read_start`].
    start: Vec<Bytes>,
    is_compressed: bool,
    steps: Vec<Bytes>,
    payloads: Vec<Loaded>,
}

impl Recipe {
    /// The payloads that it reads.
    pub fn sources(&self) -> impl Iterator<Item = &PayloadSpec> {
        let checkpoint = if let Start::Compressed(pieces) = &self.start { Some(pieces) } else { None };
        self.steps.sources().chain(checkpoint.into_iter().flat_map(Pieces::sources))
    }

    /// The least that making a bundle of `len` bytes takes, as far as lengths tell.
    pub fn least_need(&self, len: u64, limit_bytes: u64) -> Need {
        let start_bytes = match &self.start {
            Start::Active(base) => base.len,
            Start::Bytes(bytes) => bytes.len() as u64,
            Start::Compressed(pieces) => pieces.len(),
        };
        let (log_bytes, is_compressed) = (2 * self.steps.len(), matches!(self.start, Start::Compressed(_)));
        let whole_bytes = start_bytes + log_bytes + if log_bytes > 0 || is_compressed { len } else { 0 };
        let memory_bytes = match whole_bytes {
            _ if self.is_large_checkpoint(len) => WHOLE_BYTES.min(limit_bytes),
            bytes if bytes > limit_bytes => log_bytes + len.min(STEP_BYTES),
            bytes => bytes,
        };
        Need { memory_bytes, scratch_bytes: 0 }
    }

    /// Expanding one straight to the disk costs no more time than expanding it in memory.
    fn is_large_checkpoint(&self, len: u64) -> bool {
        matches!(self.start, Start::Compressed(_)) && self.steps.len() == 0 && len > WHOLE_BYTES
    }

    /// The version compressed, or `None` if that does not give the checkpoint of `release`. The error is the memory that
    /// this takes, if that is more than `granted_bytes`. It leaves out the methods that take more than `limit_bytes`.
    pub fn compress(
        &self,
        release: &Release,
        (granted_bytes, limit_bytes): (u64, u64),
        storage: &dyn Storage,
    ) -> Result<Option<Bytes>, u64> {
        let checkpoint = &release.checkpoint.payload;
        let Ok((mut inputs, needs)) = self.measure(release.len, storage) else { return Ok(None) };
        let fit = |bytes: u64| if bytes <= granted_bytes { Ok(()) } else { Err(bytes) };
        fit(needs.in_memory_bytes)?;
        let read = self.read_start(&mut inputs, storage).ok();
        let bundle = read.and_then(move |()| inputs.replay(self.steps.len() as usize, MAX_BUNDLE_BYTES));
        let Some(bundle) = bundle else { return Ok(None) };
        let measure = || (bundle.len() + patch::memory_to_reproduce(&bundle, checkpoint.len as usize)) as u64;
        let least_bytes = *memo::recall(&encoding::encode(&("to reproduce", checkpoint)), &[&bundle], measure);
        let with_large_model = least_bytes + patch::LARGE_MODEL_BYTES as u64;
        let may_use_large_model = with_large_model <= limit_bytes;
        fit(if may_use_large_model { with_large_model } else { least_bytes })?;
        let is_right = |bytes: &[u8]| checkpoint.matches(&sha256(bytes));
        let reproduce =
            || patch::reproduce_with(&bundle, may_use_large_model, is_right).map(|bytes| memo::share(bytes.into()));
        let name = encoding::encode(&("reproduce", checkpoint, may_use_large_model));
        Ok(Option::clone(&memo::recall(&name, &[&bundle], reproduce)))
    }

    /// Reads the steps, and no more of the start than shows what they all take.
    fn measure(&self, len: u64, storage: &dyn Storage) -> Result<(Inputs, Needs), Assembled> {
        let payloads = self.steps.load(storage).map_err(Assembled::Unread)?;
        let (steps, mut head): (Vec<_>, _) = (payloads.iter().map(Loaded::piece).collect(), Vec::new());
        let base = match &self.start {
            Start::Active(base) => Base::Version(base.len),
            Start::Bytes(bytes) => Base::Version(bytes.len() as u64),
            Start::Compressed(pieces) => {
                let unread = || pieces.sources().next().copied().map_or(Assembled::WrongBytes, Assembled::Unread);
                pieces.read(0..pieces.len().min(patch::HEAD_BYTES), storage, &mut head).ok_or_else(unread)?;
                Base::Checkpoint(&head, pieces.len())
            }
        };
        let measure = || Needs::of(base, &log::patches(&steps.concat()).flatten().collect::<Vec<_>>(), len);
        let needs = *memo::recall(&encoding::encode(&("needs", base, len)), &steps.iter().collect::<Vec<_>>(), measure);
        let is_compressed = matches!(self.start, Start::Compressed(_));
        Ok((Inputs { start: Vec::new(), is_compressed, steps, payloads }, needs))
    }

    fn read_start(&self, inputs: &mut Inputs, storage: &dyn Storage) -> Result<(), Assembled> {
        inputs.start = match &self.start {
            Start::Active(base) => vec![storage.read_active(&base.class).map_err(|error| unread_base(base, error))?],
            Start::Bytes(bytes) => vec![bytes.clone()],
            Start::Compressed(pieces) => {
                let loaded = pieces.load(storage).map_err(Assembled::Unread)?;
                let start = loaded.iter().map(Loaded::piece).collect();
                inputs.payloads.extend(loaded);
                start
            }
        };
        Ok(())
    }
}

fn unread_base(base: &Release, error: StorageError) -> Assembled {
    if error == StorageError::Missing { Assembled::BaseDamaged(base.clone()) } else { Assembled::BaseUnreadable(error) }
}

impl Inputs {
    /// The version after the first `log_bytes` of the steps, which may be `max_len` long at most.
    fn replay(&self, log_bytes: usize, max_len: u64) -> Option<Bytes> {
        let replay = || -> Option<Bytes> {
            let mut bundle = if let [only] = &self.start[..] { only.clone() } else { self.start.concat().into() };
            if self.is_compressed {
                let limit = if log_bytes == 0 { max_len } else { MAX_BUNDLE_BYTES };
                bundle = patch::decompress_shared(&bundle, limit as usize).ok()?;
            }
            Some(memo::share(log::replay(bundle, &self.steps.concat()[..log_bytes], max_len).ok()?))
        };
        let name = encoding::encode(&("replay", self.is_compressed, self.start.len(), log_bytes, max_len));
        Option::clone(&memo::recall(&name, &self.start.iter().chain(&self.steps).collect::<Vec<_>>(), replay))
    }
}

impl Assemble {
    /// The checkpoint, if that alone gives the bundle.
    pub fn plain_checkpoint(&self) -> Option<&PayloadSpec> {
        let checkpoint = &self.release.checkpoint.payload;
        let is_plain = self.origin == Origin::Checkpoint && self.recipe.steps.len() == 0;
        (is_plain && self.recipe.sources().eq([checkpoint])).then_some(checkpoint)
    }

    pub fn run(&self, granted_bytes: u64, storage: &dyn Storage) -> Assembled {
        let (mut inputs, needs) = match self.recipe.measure(self.release.len, storage) {
            Ok(measured) => measured,
            Err(failure) => return failure,
        };
        let must_stream = needs.in_memory_bytes > self.limit_bytes || self.recipe.is_large_checkpoint(self.release.len);
        let streamed_bytes = needs.streamed_bytes.filter(|bytes| must_stream && *bytes < needs.in_memory_bytes);
        let need = match streamed_bytes {
            Some(memory_bytes) => Need { memory_bytes, scratch_bytes: needs.scratch_bytes },
            None => Need { memory_bytes: needs.in_memory_bytes, scratch_bytes: 0 },
        };
        let made = if need.memory_bytes > granted_bytes || need.scratch_bytes > self.need.scratch_bytes {
            // Damage to an input can make it seem to need anything.
            return self.damaged_payload(&inputs, storage).unwrap_or(Assembled::Needs(need));
        } else if streamed_bytes.is_some() {
            // One bad read must not be taken for a release that can never be built.
            let stream = || self.stream(&inputs, need, storage);
            stream().or_else(stream)
        } else if let Err(failure) = self.recipe.read_start(&mut inputs, storage) {
            return failure;
        } else {
            self.build(&inputs)
        };
        match made {
            Some(made @ (Assembled::Bundle(_) | Assembled::Streaming(_) | Assembled::Paused(_))) => made,
            _ if crate::is_cancelled() => Assembled::Cancelled,
            // Only now is it worth hashing the inputs.
            failure => {
                let damaged = self.damaged_payload(&inputs, storage).or_else(|| self.damaged_base(&inputs, storage));
                damaged.or(failure).unwrap_or(Assembled::WrongBytes)
            }
        }
    }

    /// A payload that was loaded is judged by those bytes, since its file may have been repaired meanwhile.
    fn damaged_payload(&self, inputs: &Inputs, storage: &dyn Storage) -> Option<Assembled> {
        let is_sound = |spec: &PayloadSpec| match inputs.payloads.iter().any(|loaded| loaded.spec == *spec) {
            true => inputs.payloads.iter().all(|loaded| loaded.spec != *spec || is_payload(spec, &loaded.bytes)),
            false => examine(spec, storage).is_ok(),
        };
        self.recipe.sources().find(|spec| !is_sound(spec)).copied().map(Assembled::Unread)
    }

    fn damaged_base(&self, inputs: &Inputs, storage: &dyn Storage) -> Option<Assembled> {
        let Start::Active(base) = &self.recipe.start else { return None };
        if super::active_is_damaged(base, storage) {
            return Some(Assembled::BaseDamaged(base.clone()));
        }
        let is_misread = inputs.start.first().is_some_and(|bytes| memo::sha256(bytes) != base.sha256);
        is_misread.then(|| Assembled::BaseUnreadable(StorageError::Io(format!("a read of {} went wrong", base.class))))
    }

    /// Sets the bundle up to be made as it is written, with no version in memory.
    fn stream(&self, inputs: &Inputs, need: Need, storage: &dyn Storage) -> Option<Assembled> {
        let (release, log) = (&self.release, inputs.steps.concat());
        if let Some(checkpoint) = self.plain_checkpoint() {
            return Stage::of_checkpoint(release, checkpoint, need.memory_bytes, storage).map(Assembled::Streaming);
        }
        let patches = log::patches(&log).collect::<Result<Vec<_>, _>>().ok()?;
        let base = match &self.recipe.start {
            Start::Active(base) => storage.open_active(&base.class).map_err(|error| unread_base(base, error)),
            Start::Bytes(bytes) => Ok(bytes.clone().into()),
            Start::Compressed(pieces) => self.expand(pieces.open(storage)?, storage)?.map_err(Assembled::NoScratch),
        };
        let bundle = match base {
            Ok(base) => patch::apply_lazily(base, &patches)?,
            Err(failure) => return Some(failure),
        };
        // Only here can a wrong result be traced to its cause, so it is read through once before it is written.
        match bundle.sha256() {
            Ok(sha256) if bundle.len() != release.len || sha256 != release.sha256 => None,
            Ok(_) => Some(Assembled::Streaming(Stage::of_verified(release, bundle, need.memory_bytes))),
            Err(error) => Some(Assembled::BaseUnreadable(error.into())),
        }
    }

    /// A checkpoint's version, in a file that can be read at any place.
    fn expand(&self, checkpoint: Blob, storage: &dyn Storage) -> Option<Result<Blob, StorageError>> {
        if let Some(stored) = patch::stored(&checkpoint) {
            return Some(Ok(stored));
        }
        let reader = patch::decompress_reader(checkpoint).ok()??;
        Some(storage.scratch(&self.release.class, &mut crate::cancel::Cancellable(reader.take(MAX_BUNDLE_BYTES))))
    }

    fn build(&self, inputs: &Inputs) -> Option<Assembled> {
        let (release, log) = (&self.release, inputs.steps.concat());
        // For each version on the way but the last: how much of the log leads to it, and its offset in the release.
        let mut stops = Vec::new();
        for start in log::boundaries(&log) {
            stops.push((start, release.log_len().checked_sub((log.len() - start) as u64)));
        }
        let checkpoint = release.checkpoint_offset();
        let is_stop = |&(steps, (_, offset)): &(usize, &(usize, Option<u64>))| {
            let has_done_its_share = self.may_pause && steps > 0 && steps as u64 * release.len >= SLICE_BYTES;
            offset.is_some_and(|offset| has_done_its_share || (self.pauses_at_checkpoint && offset == checkpoint))
        };
        let Some((steps, &(log_bytes, Some(offset)))) = stops.iter().enumerate().find(is_stop) else {
            return VerifiedBundle::check(release.clone(), inputs.replay(log.len(), release.len)?)
                .map(Assembled::Bundle);
        };
        let steps_to_checkpoint = stops[steps..].iter().filter(|(_, offset)| *offset < Some(checkpoint)).count();
        Some(Assembled::Paused(Waypoint {
            position: release.position_at(offset),
            bytes: inputs.replay(log_bytes, MAX_BUNDLE_BYTES)?,
            is_far: steps_to_checkpoint as u64 * release.len > SLOW_REPLAY_BYTES,
        }))
    }
}
