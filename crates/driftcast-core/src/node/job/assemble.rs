//! Jobs that turn payloads into a bundle, and a version back into a checkpoint.

use bytes::Bytes;

use super::draft::{STEP_BYTES, WHOLE_BYTES};
use super::payload::is_payload;
use crate::node::prefix::{Loaded, Pieces};
use crate::payload::PayloadSpec;
use crate::statement::Release;
use crate::storage::{Storage, StorageError, VerifiedBundle};
use crate::{MAX_BUNDLE_BYTES, encoding, log, memo, patch, sha256};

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

pub struct Assemble {
    pub release: Release,
    pub origin: Origin,
    pub recipe: Recipe,
    /// Whether the job may stop at a [`Waypoint`] when it has done its share.
    pub may_pause: bool,
    /// Whether to stop at the checkpoint's version, so that the device can make the checkpoint itself.
    pub pauses_at_checkpoint: bool,
    /// The most memory that the job may use.
    pub memory_bytes: u64,
}

pub enum Assembled {
    Bundle(VerifiedBundle),
    Paused(Waypoint),
    /// A payload could not be read, or what was read is not the payload.
    Unread(PayloadSpec),
    BaseDamaged(Release),
    BaseUnreadable(StorageError),
    /// Its patches need this much memory, which is more than it was given.
    NeedsMemory(u64),
    /// Everything read was sound, yet the result is not the bundle.
    WrongBytes,
}

/// What a recipe names, as it was read.
struct Inputs {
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

    /// The least memory that making a bundle of `len` bytes takes, as far as lengths tell.
    pub fn least_memory_bytes(&self, len: u64) -> u64 {
        let patching_bytes = if self.steps.len() > 0 { len + 3 * self.steps.len() } else { 0 };
        match &self.start {
            Start::Active(base) => base.len + patching_bytes,
            Start::Bytes(bytes) => bytes.len() as u64 + patching_bytes,
            Start::Compressed(_) if patching_bytes == 0 && len > WHOLE_BYTES && self.sources().count() == 1 => {
                STEP_BYTES
            }
            Start::Compressed(pieces) => pieces.len() + len + patching_bytes,
        }
    }

    /// The version compressed, or `None` if that does not give `checkpoint`.
    pub fn compress(&self, checkpoint: &PayloadSpec, storage: &dyn Storage) -> Option<Bytes> {
        let inputs = self.read(storage).ok()?;
        let bundle = inputs.replay(inputs.steps.iter().map(Bytes::len).sum(), MAX_BUNDLE_BYTES)?;
        let is_right = |bytes: &[u8]| checkpoint.matches(&sha256(bytes));
        let reproduce = || patch::reproduce(&bundle, is_right).map(|bytes| memo::share(bytes.into()));
        Option::clone(&memo::recall(&encoding::encode(&("reproduce", checkpoint)), &[&bundle], reproduce))
    }

    fn read(&self, storage: &dyn Storage) -> Result<Inputs, Assembled> {
        let mut payloads = self.steps.load(storage).map_err(Assembled::Unread)?;
        let steps = payloads.iter().map(Loaded::piece).collect();
        let start = match &self.start {
            Start::Active(base) => vec![storage.read_active(&base.class).map_err(|error| match error {
                StorageError::Missing => Assembled::BaseDamaged(base.clone()),
                error => Assembled::BaseUnreadable(error),
            })?],
            Start::Bytes(bytes) => vec![bytes.clone()],
            Start::Compressed(pieces) => {
                let loaded = pieces.load(storage).map_err(Assembled::Unread)?;
                let start = loaded.iter().map(Loaded::piece).collect();
                payloads.extend(loaded);
                start
            }
        };
        Ok(Inputs { start, is_compressed: matches!(self.start, Start::Compressed(_)), steps, payloads })
    }
}

impl Inputs {
    /// About the most memory that [`Self::replay`] takes with these inputs, for versions of about `len` bytes.
    fn memory_bytes(&self, len: u64) -> u64 {
        let measure = || {
            let (log, max_len) = (self.steps.concat(), MAX_BUNDLE_BYTES as usize);
            let start_bytes: usize = self.start.iter().map(Bytes::len).sum();
            let old_len = if self.is_compressed { len as usize } else { start_bytes };
            let first = self.start.first().filter(|_| self.is_compressed);
            let expanding = first.map(|checkpoint| patch::memory_to_apply(0, checkpoint, max_len));
            let patching = log::patches(&log).flatten().enumerate().map(|(step, patch)| {
                // The start is counted once below, and each later step has another version to read from.
                let read_bytes = if step > 0 || self.is_compressed { old_len.max(len as usize) } else { 0 };
                read_bytes + patch::memory_to_apply(old_len, patch, max_len).max(len as usize)
            });
            (start_bytes + 3 * log.len() + patching.chain(expanding).max().unwrap_or(0)) as u64
        };
        let name = encoding::encode(&("memory", self.is_compressed, self.start.len(), len));
        *memo::recall(&name, &self.start.iter().chain(&self.steps).collect::<Vec<_>>(), measure)
    }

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

    pub fn run(&self, storage: &dyn Storage) -> Assembled {
        let inputs = match self.recipe.read(storage) {
            Ok(inputs) => inputs,
            Err(failure) => return failure,
        };
        let needed_bytes = inputs.memory_bytes(self.release.len);
        if let Some(assembled) = (needed_bytes <= self.memory_bytes).then(|| self.build(&inputs)).flatten() {
            return assembled;
        }
        // Only now is it worth hashing the inputs. Not their files: a damaged one may have been repaired meanwhile.
        if let Some(damaged) = inputs.payloads.iter().find(|loaded| !is_payload(&loaded.spec, &loaded.bytes)) {
            return Assembled::Unread(damaged.spec);
        }
        match &self.recipe.start {
            Start::Active(base) if super::active_is_damaged(base, storage) => Assembled::BaseDamaged(base.clone()),
            Start::Active(base) if memo::sha256(&inputs.start[0]) != base.sha256 => {
                Assembled::BaseUnreadable(StorageError::Io(format!("a read of {} went wrong", base.class)))
            }
            _ if needed_bytes > self.memory_bytes => Assembled::NeedsMemory(needed_bytes),
            _ => Assembled::WrongBytes,
        }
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
