//! What a node asks of its store, and what the store hands it at start.

use std::collections::BTreeMap;
use std::io::Read;
use std::ops::Range;

use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::memo;
use crate::payload::PayloadId;
use crate::secret::{GenerationId, KEY_CLASS, Secrets};
use crate::statement::{Draw, Release, ReleaseBody, Trust};
use crate::{Blob, Boot, ClassName, Timestamp, Version};

/// Names an object that the node keeps. All of them can be fetched or rebuilt, and are checked when read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// A release statement, as [`crate::statement::Statement::to_bytes`] writes it.
    Release(ClassName, Version),
    /// A whole payload.
    Payload(PayloadId),
    /// The top of a payload's tree.
    MerkleCap(PayloadId),
    /// The verified symbols of a payload that is not yet whole.
    Journal(PayloadId),
    /// The last heartbeat, and what is known about the clock.
    Notes,
    /// The versions, revocations and doubts that the device has heard of and not got past.
    Heard,
    /// What a listener has of a beam's fountain.
    Fountain,
}

impl Key {
    /// Where a release's statement is kept.
    pub fn of_release(release: &Release) -> Self {
        Self::Release(release.class.clone(), release.general_body().version)
    }
}

/// Names a file that is being written in pieces. Nobody sees it until it is kept or activated.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Draft {
    /// A payload that is being stored.
    Payload(PayloadId),
    /// The bundle that is to become active in a class.
    Bundle(ClassName),
    /// The same for a secret class, which not everyone may read.
    SecretBundle(ClassName),
}

impl ReleaseBody {
    /// Where its bundle is written.
    pub fn draft(&self) -> Draft {
        let draft = if self.generation().is_some() { Draft::SecretBundle } else { Draft::Bundle };
        draft(self.class.clone())
    }

    /// The generation whose secret is needed to make or verify its bundle. A retirement needs none, so that it reaches an
    /// evicted device too.
    pub fn generation(&self) -> Option<GenerationId> {
        self.secret.filter(|_| !self.retires)
    }

    /// Whether it is of the class that carries the keys of secret classes.
    pub fn is_keys(&self) -> bool {
        self.class.as_str() == KEY_CLASS
    }

    /// Whether bytes with this SHA-256 are its bundle. Without the secret of its generation, none are.
    pub fn has_hash(&self, sha256: [u8; 32], secrets: &Secrets) -> bool {
        secrets.cipher(&self.class, self.generation()).is_some_and(|cipher| cipher.hash(sha256) == self.sha256)
    }
}

/// Why the store did not do what was asked. The text is for the operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// There is no such object.
    #[error("a stored file is missing")]
    Missing,
    /// The disk or the cap is full, so evicting something may help.
    #[error("{0}")]
    NoRoom(String),
    /// It would break one of the store's rules, such as the floor.
    #[error("{0}")]
    Refused(String),
    /// The disk failed.
    #[error("{0}")]
    Io(String),
}

impl From<std::io::Error> for StorageError {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error.to_string())
    }
}

/// Reads may come from any thread. Changes come one at a time.
pub trait Storage: Send + Sync {
    /// A range that passes the end of the object gives a short result or an error.
    fn read(&self, key: &Key, range: Option<Range<u64>>) -> Result<Bytes, StorageError>;

    /// An object, to be read a piece at a time. Replacing or removing it later does not affect the result.
    fn open(&self, key: &Key) -> Result<Blob, StorageError> {
        self.read(key, None).map(Blob::from)
    }

    /// Writes an object atomically. [`Key::Notes`], [`Key::Heard`] and any that replaces another are durable at once. A power cut
    /// may lose or tear the others until [`Self::sync_one`] has nothing left to do.
    fn write(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError>;

    /// Adds to an object, and returns where the addition starts. A failure may leave part of it.
    fn append(&self, key: &Key, bytes: Bytes) -> Result<u64, StorageError>;

    /// Takes one step towards making all that has been written durable, and says whether more are needed.
    fn sync_one(&self) -> Result<bool, StorageError>;

    /// How much room the disk has left for payloads, if it can say.
    fn free_bytes(&self) -> Option<u64> {
        None
    }

    /// Starts a file afresh if `offset` is 0, and otherwise extends it from there.
    fn draft(&self, draft: &Draft, offset: u64, bytes: Bytes) -> Result<(), StorageError>;

    /// Makes a payload's draft its [`Key::Payload`], as [`Self::write`] would.
    fn keep_payload(&self, id: PayloadId) -> Result<(), StorageError>;

    /// Frees a draft's space if it can. The next start does so in any case.
    fn discard(&self, draft: &Draft);

    /// Keeps all of `source` in a file that has no name, and goes when the result is dropped. Unlike other changes,
    /// it may come from any thread, though from only one for each class.
    fn scratch(&self, _class: &ClassName, source: &mut dyn Read) -> Result<Blob, StorageError> {
        let mut bytes = Vec::new();
        source.read_to_end(&mut bytes)?;
        Ok(Bytes::from(bytes).into())
    }

    /// Succeeds if the object is absent.
    fn remove(&self, key: &Key) -> Result<(), StorageError>;

    /// The whole file of a class's active bundle. See [`crate::statement::ReleaseBody::within`].
    fn read_active(&self, class: &ClassName) -> Result<Bytes, StorageError>;

    /// As [`Self::open`], for a class's active bundle.
    fn open_active(&self, class: &ClassName) -> Result<Blob, StorageError> {
        self.read_active(class).map(Blob::from)
    }

    /// Whether this release, which has been activated, is a retirement that removed nothing: its class has only been
    /// staged for other devices.
    fn is_none_yet(&self, _release: &Release) -> bool {
        false
    }

    /// What the device can read of secret classes. Only an activation of the key class changes that.
    fn secrets(&self) -> Secrets {
        Secrets::default()
    }

    /// Whether a bundle of this class must pass [`Self::run_check`] before it becomes active.
    fn has_check(&self, _class: &ClassName) -> bool {
        false
    }

    /// Runs the operator's check on a bundle's draft, and gives the reason if it fails. It may take long, and
    /// should give up once [`crate::is_cancelled`].
    fn run_check(&self, _release: &Release) -> Result<(), String> {
        Ok(())
    }

    /// Raises the floor and makes the bundle active, keeping its own copy of the release statement.
    /// A release that retires its class removes the bundle instead, and then reads as an empty one.
    /// A version below the floor is refused; the floor's own version is a repair.
    /// A bundle that [appends](VerifiedBundle::appends_to) is added to the end of the active file.
    /// After an error, readers still see the old bundle.
    fn activate(&self, bundle: &VerifiedBundle) -> Result<(), StorageError>;

    /// The classes of which programs can see a bundle, whoever put it there.
    fn active_classes(&self) -> Result<Vec<ClassName>, StorageError>;

    /// Takes a bundle out of sight. The floor stays.
    fn withdraw(&self, class: &ClassName) -> Result<(), StorageError>;

    /// Makes good what has been lost or damaged of the store's own files, and says whether objects have vanished.
    fn mend(&self) -> Result<bool, StorageError> {
        Ok(false)
    }

    /// Objects that neither [`Recovered`] nor an earlier call has given, if there are any: those that could not be read
    /// then, and those that [`Self::mend`] has found.
    fn take_unclaimed(&self) -> Option<Cached> {
        None
    }

    /// The floor, once after each time that it has risen other than by an activation.
    fn take_risen_floor(&self) -> Option<RisenFloor> {
        None
    }

    /// The device's draw, which is durable when this returns. It is `fresh` if the device had none.
    fn keep_draw(&self, _fresh: Draw) -> Result<Draw, StorageError> {
        Ok(Draw::LAST)
    }

    /// Keeps a spare of what is known about the clock, where it outlives the loss of [`Key::Notes`].
    fn save_clock(&self, _bytes: Bytes) -> Result<(), StorageError> {
        Ok(())
    }

    /// Keeps the revocations that the device has given up where the floor is, so that they outlast a restore of the rest.
    fn save_given_up(&self, _bytes: Bytes) -> Result<(), StorageError> {
        Ok(())
    }

    /// Keeps [`Floor::complete_since`]. A store that does not makes each new class wait for a fresh statement.
    fn save_complete_since(&self, _date: Option<Timestamp>) -> Result<(), StorageError> {
        Ok(())
    }

    /// Keeps the chain of roots with the floor.
    fn save_trust(&self, trust: &Trust) -> Result<(), StorageError>;
}

/// Bytes that have the length and SHA-256 which a verified release gives. Nothing else can be activated.
#[derive(Clone, Debug)]
pub struct VerifiedBundle {
    release: Release,
    /// `None` if they have been written to the class's [`Draft::Bundle`].
    bytes: Option<Bytes>,
    /// Set if `bytes` are only what follows the bundle of this release. With it is the state of the whole bundle's hash.
    appended: Option<Box<(Release, Sha256)>>,
}

impl VerifiedBundle {
    /// `None` unless the bytes are the release's bundle.
    pub fn check(release: Release, bytes: Bytes, secrets: &Secrets) -> Option<Self> {
        (bytes.len() as u64 == release.len && release.has_hash(memo::sha256(&bytes), secrets)).then_some(Self {
            release,
            bytes: Some(bytes),
            appended: None,
        })
    }

    /// `None` unless the bundle of `base`, which `hashed` has been given, and then `added` are the release's bundle.
    #[doc(hidden)]
    pub fn appending(
        release: Release,
        base: &Release,
        hashed: Sha256,
        added: Bytes,
        secrets: &Secrets,
    ) -> Option<Self> {
        let whole = hashed.clone().chain_update(&added);
        let is_signed = base.has_hash(hashed.finalize().into(), secrets)
            && release.has_hash(whole.clone().finalize().into(), secrets)
            && base.len + added.len() as u64 == release.len;
        is_signed.then(|| Self { release, bytes: Some(added), appended: Some((base.clone(), whole).into()) })
    }

    /// The release whose bundle is the start of this one, if [`Self::bytes`] are only the rest.
    pub fn appends_to(&self) -> Option<&Release> {
        self.appended.as_deref().map(|(base, _)| base)
    }

    /// The state of its hash, from which the next bundle that appends is checked.
    #[doc(hidden)]
    pub fn hashed(&self) -> Option<&Sha256> {
        self.appended.as_deref().map(|(_, whole)| whole)
    }

    /// `sha256` is that of the release's length of bytes, as they were written to the draft.
    #[doc(hidden)]
    pub fn drafted(release: Release, sha256: [u8; 32], secrets: &Secrets) -> Option<Self> {
        release.has_hash(sha256, secrets).then_some(Self { release, bytes: None, appended: None })
    }

    /// Call it once the bytes have been written to the draft.
    #[doc(hidden)]
    pub fn into_drafted(self) -> Self {
        Self { bytes: None, ..self }
    }

    /// Whether the bytes are in the class's [`Draft::Bundle`], and not in [`Self::bytes`].
    pub fn is_drafted(&self) -> bool {
        self.bytes.is_none()
    }

    /// The release that signs the bytes.
    pub fn release(&self) -> &Release {
        &self.release
    }

    /// The bundle, or what it [appends](Self::appends_to), or nothing if it [is drafted](Self::is_drafted).
    pub fn bytes(&self) -> &Bytes {
        static NONE: Bytes = Bytes::new();
        self.bytes.as_ref().unwrap_or(&NONE)
    }
}

/// The highest version that was ever active in each class.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    /// False if the floor was lost: a class that is not listed may then have had any version.
    pub enrolled: bool,
    /// If it was lost: a signed date that is known to be later. It has missed no release that was signed since.
    pub complete_since: Option<Timestamp>,
    /// A class that has never had a version active is not listed.
    pub versions: BTreeMap<ClassName, Version>,
    /// Releases that the device may not go below, although they are not known to be the highest that it had: those of
    /// its trust file, and those that its data showed when the floor was lost.
    pub minimums: Vec<Release>,
}

/// A running store's floor after it has taken in another, as on storage that was mounted late.
#[derive(Clone, Debug)]
pub struct RisenFloor {
    /// Its roots.
    pub trust: Trust,
    /// How high it is now.
    pub floor: Floor,
    /// The release of each of [`Floor::versions`].
    pub releases: Vec<Release>,
}

/// Objects that a running store has found. Each field is as in [`Recovered`].
#[derive(Clone, Debug, Default)]
#[expect(missing_docs, reason = "they are described there")]
pub struct Cached {
    pub releases: Vec<Release>,
    pub payloads: Vec<PayloadId>,
    pub journals: Vec<(PayloadId, Blob)>,
    pub notes: Vec<Bytes>,
    pub has_more: bool,
}

/// What a store holds once it has recovered.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// The chain of roots.
    pub trust: Trust,
    /// The versions below which the device may not go.
    pub floor: Floor,
    /// The releases of the active bundles, whose hashes have been checked and which are not below the floor.
    pub active: Vec<Release>,
    /// The classes whose files could not be read. Each may be the floor's bundle, so it has been left in place.
    pub unread: Vec<ClassName>,
    /// Every [`Key::Release`] that verifies.
    pub releases: Vec<Release>,
    /// Every [`Key::Payload`], unchecked. An id that has only a [`Key::MerkleCap`] is listed too.
    pub payloads: Vec<PayloadId>,
    /// Every [`Key::Journal`], unchecked.
    pub journals: Vec<(PayloadId, Blob)>,
    /// Whether read errors have kept objects out of these lists. [`Storage::take_unclaimed`] may give them later.
    pub has_more: bool,
    /// The contents of [`Key::Notes`], unchecked.
    pub notes: Option<Bytes>,
    /// The contents of [`Key::Heard`], unchecked.
    pub heard: Option<Bytes>,
    /// The contents of [`Key::Fountain`], unchecked.
    pub fountain: Option<Bytes>,
    /// What [`Storage::save_clock`] was last given, unchecked.
    pub spare_clock: Option<Bytes>,
    /// What [`Storage::save_given_up`] was last given, unchecked.
    pub given_up: Option<Bytes>,
    /// As [`Storage::secrets`].
    pub secrets: Secrets,
    /// The driver fills this in, since a store does not know it.
    pub boot: Boot,
    /// The driver fills this in too: each `Job::memory_risk` that a program died in.
    pub fatal: Vec<(ClassName, Version)>,
}

impl Recovered {
    /// The state of a device that has just been enrolled.
    pub fn enrolled(trust: Trust) -> Self {
        let floor = Floor { enrolled: true, ..Floor::default() };
        let (active, unread, releases, payloads, journals, has_more, notes, spare_clock, boot, fatal) =
            Default::default();
        Self {
            trust,
            floor,
            active,
            unread,
            releases,
            payloads,
            journals,
            has_more,
            notes,
            heard: None,
            fountain: None,
            secrets: Secrets::default(),
            spare_clock,
            given_up: None,
            boot,
            fatal,
        }
    }
}
