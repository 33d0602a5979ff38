//! The job that turns payloads into a bundle, in memory if there is enough and otherwise as it is written.

use std::io::Read;

use sha2::Sha256;

use super::cipher_of;
use super::install::Stage;
use super::list::open_bundle;
use super::payload::{Fault, examine, is_payload};
use super::recipe::{Inputs, Need, Recipe, Start, unread_base};
use crate::memory::STEP_BYTES;
use crate::node::prefix::Pieces;
use crate::node::waypoint::Waypoint;
use crate::patch::Tables;
use crate::payload::PayloadSpec;
use crate::statement::Release;
use crate::storage::{Storage, StorageError, VerifiedBundle};
use crate::{Blob, MAX_BUNDLE_BYTES, log, memo, patch};

/// One job writes about this much, so that a long replay can be overtaken and loses nothing to a new release.
const SLICE_BYTES: u64 = 128_000_000;
/// With more than this left to write before the checkpoint's version, a fast link brings the checkpoint sooner.
const SLOW_REPLAY_BYTES: u64 = 256_000_000;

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
    /// Whether a list's steps may be added to the active file, and the state of that file's hash if it is known.
    pub may_append: bool,
    pub hashed: Option<Box<Sha256>>,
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

impl Assemble {
    /// The checkpoint, if that alone gives the bundle.
    pub fn plain_checkpoint(&self) -> Option<&PayloadSpec> {
        let checkpoint = &self.release.checkpoint.payload;
        let is_plain = self.origin == Origin::Checkpoint && self.recipe.steps.len() == 0;
        (is_plain && self.recipe.sources().eq([checkpoint])).then_some(checkpoint)
    }

    pub fn run(&self, granted_bytes: u64, storage: &dyn Storage) -> Assembled {
        let (mut inputs, needs) = match self.recipe.measure(&self.release, self.limit_bytes, storage) {
            Ok(measured) => measured,
            Err(failure) => return failure,
        };
        if let Some(bundle) = self.release.is_list.then(|| self.append(&inputs.steps.concat(), storage)).flatten() {
            return Assembled::Bundle(bundle);
        }
        let must_stream = needs.in_memory_bytes > self.limit_bytes
            || self.release.is_list
            || self.recipe.is_large_checkpoint(self.release.len);
        let streamed_bytes = needs.streamed_bytes.filter(|bytes| must_stream && *bytes < needs.in_memory_bytes);
        let reexpanding_bytes = needs.reexpanding_bytes.filter(|bytes| *bytes <= self.limit_bytes);
        let need = match streamed_bytes {
            Some(memory_bytes) => Need {
                memory_bytes: reexpanding_bytes.unwrap_or(memory_bytes),
                scratch_bytes: needs.scratch_bytes,
                can_spare_scratch: reexpanding_bytes.is_some(),
            },
            None => Need { memory_bytes: needs.in_memory_bytes, ..Need::default() },
        };
        let scratch_bytes = if self.recipe.spares_scratch { 0 } else { self.need.scratch_bytes };
        let lacks_scratch = need.scratch_bytes > scratch_bytes && !self.reexpands(need);
        let made = if need.memory_bytes > granted_bytes || lacks_scratch {
            // Damage to an input can make it seem to need anything.
            return self.damaged_payload(&inputs, storage).unwrap_or(Assembled::Needs(need));
        } else if streamed_bytes.is_some() {
            // One bad read must not be taken for a release that can never be built.
            let stream = || self.stream(&inputs, need, storage);
            stream().or_else(stream)
        } else if let Err(failure) = self.recipe.read_start(&mut inputs, storage) {
            return failure;
        } else {
            self.build(&inputs, storage)
        };
        match made {
            Some(made @ (Assembled::Bundle(_) | Assembled::Streaming(_) | Assembled::Paused(_))) => made,
            _ if crate::is_cancelled() => Assembled::Cancelled,
            // Only now is it worth hashing the inputs.
            failure => {
                let damaged = self.damaged_payload(&inputs, storage).or_else(|| self.damaged_base(&inputs, storage));
                damaged.or(failure).unwrap_or_else(|| self.wrong_bytes(&inputs, storage))
            }
        }
    }

    fn reexpands(&self, need: Need) -> bool {
        self.recipe.spares_scratch && need.can_spare_scratch
    }

    /// Fitted tables may be to blame, and then the route needs what the named ones take.
    fn wrong_bytes(&self, inputs: &Inputs, storage: &dyn Storage) -> Assembled {
        if inputs.tables == Tables::Named {
            return Assembled::WrongBytes;
        }
        match self.recipe.measure(&self.release, u64::MAX, storage) {
            Ok((_, needs)) => Assembled::Needs(Need { memory_bytes: needs.least_bytes(), ..Need::default() }),
            Err(failure) => failure,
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
        if let Err(Fault::Damaged) = super::examine_active(base, storage) {
            return Some(Assembled::BaseDamaged(base.clone()));
        }
        let is_misread =
            inputs.start.first().is_some_and(|bytes| !base.has_hash(memo::sha256(bytes), &storage.secrets()));
        is_misread.then(|| Assembled::BaseUnreadable(StorageError::Io(format!("a read of {} went wrong", base.class))))
    }

    /// Sets the bundle up to be made as it is written, with no version in memory.
    fn stream(&self, inputs: &Inputs, need: Need, storage: &dyn Storage) -> Option<Assembled> {
        let (release, log) = (&self.release, inputs.steps.concat());
        if let Some(checkpoint) = self.plain_checkpoint() {
            return Stage::of_checkpoint(release, checkpoint, need.memory_bytes, storage).map(Assembled::Streaming);
        }
        let patches = log::patches(&log).collect::<Result<Vec<_>, _>>().ok()?;
        let (reexpands, cipher) = (self.reexpands(need), cipher_of(release, storage));
        let open = |checkpoint: &Pieces| cipher.decrypt_lazily(checkpoint.open(storage)?).ok();
        let base = match &self.recipe.start {
            Start::Active(base) => open_bundle(base, storage).map_err(|error| unread_base(base, error)),
            Start::Bytes(bytes) => Ok(bytes.clone().into()),
            Start::Compressed(pieces) if reexpands => Ok(patch::expand_lazily(open(pieces)?, need.scratch_bytes)),
            Start::Compressed(pieces) => self.expand(open(pieces)?, storage)?.map_err(Assembled::NoScratch),
        };
        let bundle = match base {
            Ok(base) if patches.iter().all(|it| patch::list::is_step(it)) && release.is_list => {
                patch::list::apply_lazily(base, &patches, release.len).ok()?
            }
            Ok(base) => patch::apply_lazily(base, &patches)?,
            Err(failure) => return Some(failure),
        };
        drop(log);
        // Each read of the bundle may expand the whole checkpoint, so they must be few.
        let hashed = if reexpands { bundle.clone().reading_ahead(STEP_BYTES) } else { bundle.clone() };
        // Only here can a wrong result be traced to its cause, so it is read through once before it is written.
        match hashed.sha256() {
            Ok(sha256) if bundle.len() != release.len || !release.has_hash(sha256, &storage.secrets()) => None,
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

    fn build(&self, inputs: &Inputs, storage: &dyn Storage) -> Option<Assembled> {
        let (release, log) = (&self.release, inputs.steps.concat());
        // For each version on the way but the last: how much of the log leads to it, and its offset in the release.
        let mut stops = Vec::new();
        for (start, left_bytes) in log::boundaries(&log).zip(inputs.bytes_from_each_step()) {
            stops.push((start, release.log_len().checked_sub(left_bytes)));
        }
        let checkpoint = release.checkpoint_offset();
        let is_stop = |&(steps, (_, offset)): &(usize, &(usize, Option<u64>))| {
            let has_done_its_share = self.may_pause && steps > 0 && steps as u64 * release.len >= SLICE_BYTES;
            offset.is_some_and(|offset| has_done_its_share || (self.pauses_at_checkpoint && offset == checkpoint))
        };
        let Some((steps, &(log_bytes, Some(offset)))) = stops.iter().enumerate().find(is_stop) else {
            return VerifiedBundle::check(release.clone(), inputs.replay(log.len(), release.len)?, &storage.secrets())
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
