//! A version and the steps from it: reading them, measuring what they take, and replaying them in memory.

use bytes::Bytes;

use super::assemble::Assembled;
use super::draft::WHOLE_BYTES;
use crate::memory::STEP_BYTES;
use crate::node::prefix::{Loaded, Pieces};
use crate::patch::{Base, Needs};
use crate::payload::PayloadSpec;
use crate::statement::Release;
use crate::storage::{Storage, StorageError};
use crate::{MAX_BUNDLE_BYTES, encoding, log, memo, patch, sha256};

/// A version to start from.
#[derive(Clone)]
pub enum Start {
    Active(Release),
    /// A checkpoint.
    Compressed(Pieces),
    Bytes(Bytes),
}

/// A version, and the steps to apply to it.
#[derive(Clone)]
pub struct Recipe {
    pub start: Start,
    pub steps: Pieces,
}

/// What a route takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Need {
    pub memory_bytes: u64,
    /// Room on the disk for the checkpoint's version, if that is too large for the memory.
    pub scratch_bytes: u64,
}

/// What a recipe names, as far as it has been read.
pub(super) struct Inputs {
    /// Empty until [`Recipe::read_start`].
    pub start: Vec<Bytes>,
    is_compressed: bool,
    pub steps: Vec<Bytes>,
    pub payloads: Vec<Loaded>,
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
    pub(super) fn is_large_checkpoint(&self, len: u64) -> bool {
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
    pub(super) fn measure(&self, len: u64, storage: &dyn Storage) -> Result<(Inputs, Needs), Assembled> {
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

    pub(super) fn read_start(&self, inputs: &mut Inputs, storage: &dyn Storage) -> Result<(), Assembled> {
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

pub(super) fn unread_base(base: &Release, error: StorageError) -> Assembled {
    if error == StorageError::Missing { Assembled::BaseDamaged(base.clone()) } else { Assembled::BaseUnreadable(error) }
}

impl Inputs {
    /// The version after the first `log_bytes` of the steps, which may be `max_len` long at most.
    pub(super) fn replay(&self, log_bytes: usize, max_len: u64) -> Option<Bytes> {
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
