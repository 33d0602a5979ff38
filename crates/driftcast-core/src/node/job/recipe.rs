//! A version and the steps from it: reading them, measuring what they take, and replaying them in memory.

use bytes::Bytes;

use super::assemble::Assembled;
use super::cipher_of;
use super::draft::WHOLE_BYTES;
use crate::memory::STEP_BYTES;
use crate::node::prefix::{Loaded, Pieces};
use crate::patch::{Base, Needs, Tables};
use crate::payload::PayloadSpec;
use crate::secret::Cipher;
use crate::statement::Release;
use crate::storage::{Storage, StorageError};
use crate::{Blob, MAX_BUNDLE_BYTES, encoding, log, memo, patch};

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
    /// Whether there is no room for [`Need::scratch_bytes`].
    pub spares_scratch: bool,
    /// Whether the steps end where the release's log does. If not, no version on the way has a known position.
    pub is_along_log: bool,
}

/// What a route takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Need {
    pub memory_bytes: u64,
    /// Room on the disk for the checkpoint's version, if that is too large for the memory.
    pub scratch_bytes: u64,
    /// Whether that memory is enough to do without the room, which takes longer.
    pub can_spare_scratch: bool,
}

/// What a recipe names, as far as it has been read.
pub(super) struct Inputs {
    /// Empty until [`Recipe::read_start`].
    pub start: Vec<Bytes>,
    is_compressed: bool,
    pub tables: Tables,
    cipher: Cipher,
    /// They are decrypted.
    pub steps: Vec<Bytes>,
    /// Those that the steps lie in, and then those of the start.
    pub payloads: Vec<Loaded>,
}

impl Recipe {
    pub fn new(start: Start, steps: Pieces) -> Self {
        Self { start, steps, spares_scratch: false, is_along_log: true }
    }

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
            bytes if bytes > limit_bytes || matches!(&self.start, Start::Active(base) if base.is_list) => {
                log_bytes + len.min(STEP_BYTES)
            }
            bytes => bytes,
        };
        Need { memory_bytes, ..Need::default() }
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
        let fit = |bytes: u64| if bytes <= granted_bytes { Ok(()) } else { Err(bytes) };
        let Ok((mut inputs, needs)) = self.measure(release, limit_bytes, storage) else { return Ok(None) };
        let active = || {
            let is_own_version = release.checkpoint.position == release.tip() && release.len <= limit_bytes;
            let file = is_own_version.then(|| storage.open_active(&release.class))?.ok()?;
            release.has_hash(file.sha256().ok()?, &storage.secrets()).then_some(file)
        };
        let bundle = if needs.in_memory_bytes <= limit_bytes {
            fit(needs.in_memory_bytes)?;
            let read = self.read_start(&mut inputs, storage).ok();
            read.and_then(move |()| inputs.replay(inputs.steps.iter().map(Bytes::len).sum(), MAX_BUNDLE_BYTES))
        } else if let Some(file) = active() {
            drop(inputs);
            fit(file.len())?;
            file.to_bytes().ok()
        } else {
            fit(needs.skipping_bytes.unwrap_or(needs.in_memory_bytes))?;
            self.skip_to_end(inputs, storage)
        };
        let Some(bundle) = bundle else { return Ok(None) };
        if release.has_small_forms() {
            let stored = Bytes::from(patch::small::checkpoint(&bundle));
            return Ok(checkpoint.matches(&memo::sha256(&stored)).then_some(stored));
        }
        let cipher = cipher_of(release, storage);
        let copy_bytes = cipher.generation().map_or(0, |_| checkpoint.len);
        let measure =
            || (bundle.len() + patch::memory_to_reproduce(&bundle, checkpoint.len as usize)) as u64 + copy_bytes;
        let least_bytes = *memo::recall(&encoding::encode(&("to reproduce", checkpoint)), &[&bundle], measure);
        let with_large_model = least_bytes + patch::LARGE_MODEL_BYTES as u64;
        let may_use_large_model = with_large_model <= limit_bytes;
        fit(if may_use_large_model { with_large_model } else { least_bytes })?;
        let reproduce = || {
            let mut made = None;
            patch::reproduce_with(&bundle, may_use_large_model, |plain| {
                made = cipher
                    .reproduce_checkpoint(Bytes::copy_from_slice(plain).into(), |sha256| checkpoint.matches(sha256));
                made.is_some()
            });
            made?.0.to_bytes().ok().map(memo::share)
        };
        let name = encoding::encode(&("reproduce", checkpoint, may_use_large_model));
        Ok(Option::clone(&memo::recall(&name, &[&bundle], reproduce)))
    }

    /// Makes the last version, and none of those between.
    fn skip_to_end(&self, inputs: Inputs, storage: &dyn Storage) -> Option<Bytes> {
        let base = match &self.start {
            Start::Active(base) => storage.open_active(&base.class).ok()?,
            Start::Bytes(bytes) => bytes.clone().into(),
            Start::Compressed(pieces) => {
                let checkpoint = inputs.cipher.decrypt_lazily(pieces.open(storage)?).ok()?;
                let expand = || patch::decompress_shared(&checkpoint.to_bytes().ok()?, MAX_BUNDLE_BYTES as usize).ok();
                patch::stored(&checkpoint).or_else(|| expand().map(Blob::from))?
            }
        };
        let log = inputs.steps.concat();
        patch::apply_lazily(base, &log::patches(&log).collect::<Result<Vec<_>, _>>().ok()?)?.to_bytes().ok()
    }

    /// Reads the steps, and no more of the start than shows what they all take. Tables are fitted only to come within
    /// `limit_bytes`.
    pub(super) fn measure(
        &self,
        release: &Release,
        limit_bytes: u64,
        storage: &dyn Storage,
    ) -> Result<(Inputs, Needs), Assembled> {
        let payloads = self.steps.load(storage).map_err(Assembled::Unread)?;
        let (len, cipher) = (release.len, cipher_of(release, storage));
        let mut steps = Vec::from_iter(payloads.iter().map(Loaded::piece));
        if cipher.generation().is_some() {
            steps = vec![cipher.decrypt_steps(joined(&steps))];
        }
        let head;
        let base = match &self.start {
            Start::Active(base) => Base::Version(base.len),
            Start::Bytes(bytes) => Base::Version(bytes.len() as u64),
            Start::Compressed(pieces) => {
                let unread = || pieces.sources().next().copied().map_or(Assembled::WrongBytes, Assembled::Unread);
                let (head_bytes, mut read) = (patch::HEAD_BYTES + cipher.added_bytes(), Vec::new());
                pieces.read(0..pieces.len().min(head_bytes), storage, &mut read).ok_or_else(unread)?;
                head = cipher.decrypt(read.into());
                Base::Checkpoint(&head, pieces.len().saturating_sub(cipher.added_bytes()))
            }
        };
        let needs_with = |tables| {
            let measure =
                || Needs::with(base, &log::patches(&steps.concat()).flatten().collect::<Vec<_>>(), len, tables);
            let name = encoding::encode(&("needs", base, len, tables));
            let needs = *memo::recall(&name, &steps.iter().collect::<Vec<_>>(), measure);
            (tables, cipher.generation().map_or(needs, |_| needs.with_copies(base, self.steps.len())))
        };
        let named = needs_with(Tables::Named);
        let fitted = (named.1.least_bytes() > limit_bytes).then(|| needs_with(Tables::Fitted));
        let (tables, needs) = fitted.filter(|(_, needs)| needs.least_bytes() <= limit_bytes).unwrap_or(named);
        let is_compressed = matches!(self.start, Start::Compressed(_));
        Ok((Inputs { start: Vec::new(), is_compressed, tables, cipher, steps, payloads }, needs))
    }

    pub(super) fn read_start(&self, inputs: &mut Inputs, storage: &dyn Storage) -> Result<(), Assembled> {
        inputs.start = match &self.start {
            Start::Active(base) => {
                let bytes = storage.read_active(&base.class).map_err(|error| unread_base(base, error))?;
                base.within(bytes.into()).to_bytes().into_iter().collect()
            }
            Start::Bytes(bytes) => vec![bytes.clone()],
            Start::Compressed(pieces) => {
                let loaded = pieces.load(storage).map_err(Assembled::Unread)?;
                let start = Vec::from_iter(loaded.iter().map(Loaded::piece));
                inputs.payloads.extend(loaded);
                if inputs.cipher.generation().is_some() { vec![inputs.cipher.decrypt(joined(&start))] } else { start }
            }
        };
        Ok(())
    }
}

pub(super) fn unread_base(base: &Release, error: StorageError) -> Assembled {
    if error == StorageError::Missing { Assembled::BaseDamaged(base.clone()) } else { Assembled::BaseUnreadable(error) }
}

fn joined(pieces: &[Bytes]) -> Bytes {
    if let [only] = pieces { only.clone() } else { pieces.concat().into() }
}

impl Inputs {
    /// For each step, how much of the release's log lies from its start on. That counts what encryption has added.
    pub(super) fn bytes_from_each_step(&self) -> impl Iterator<Item = u64> {
        let log = joined(&self.steps);
        let sent_bytes = |patch: &[u8]| {
            let len = patch.len() as u64 + self.cipher.added_bytes();
            encoding::size(&len) as u64 + len
        };
        let steps = Vec::from_iter(log::patches(&log).flatten().map(sent_bytes));
        let total_bytes = steps.iter().sum();
        steps.into_iter().scan(total_bytes, |left: &mut u64, bytes| Some(std::mem::replace(left, *left - bytes)))
    }

    /// The version after the first `log_bytes` of the steps, which may be `max_len` long at most.
    pub(super) fn replay(&self, log_bytes: usize, max_len: u64) -> Option<Bytes> {
        let replay = || -> Option<Bytes> {
            let mut bundle = joined(&self.start);
            if self.is_compressed {
                let limit = if log_bytes == 0 { max_len } else { MAX_BUNDLE_BYTES };
                bundle = patch::decompress_shared(&bundle, limit as usize).ok()?;
            }
            let log = self.steps.concat();
            let patches = log::patches(&log[..log_bytes]).collect::<Result<Vec<_>, _>>().ok()?;
            Some(memo::share(patch::apply_all_with(bundle, &patches, max_len as usize, self.tables).ok()?))
        };
        let name = encoding::encode(&("replay", self.is_compressed, self.tables, self.start.len(), log_bytes, max_len));
        Option::clone(&memo::recall(&name, &self.start.iter().chain(&self.steps).collect::<Vec<_>>(), replay))
    }
}
