//! What a node asks of its store, and what the store hands it at start.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::memo;
use crate::payload::PayloadId;
use crate::statement::{Release, Trust};
use crate::{Boot, ClassName, Version};

/// Names an object that the node keeps. All of them can be fetched or rebuilt, and are checked when read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// A release statement, as [`crate::statement::Statement::to_bytes`] writes it.
    Release(ClassName, Version),
    Payload(PayloadId),
    /// The top of a payload's tree.
    Crown(PayloadId),
    /// The verified symbols of a payload that is not yet whole.
    Journal(PayloadId),
    /// The last heartbeat, and what is known about the clock.
    Notes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    #[error("a stored file is missing")]
    Missing,
    #[error("{0}")]
    NoRoom(String),
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Io(String),
}

/// Reads may come from any thread. Changes come one at a time, in the order in which the node asked for them.
pub trait Storage: Send + Sync {
    /// A range that passes the end of the object gives a short result or an error.
    fn read(&self, key: &Key, range: Option<Range<u64>>) -> Result<Bytes, StorageError>;

    /// Replaces an object, atomically and durably.
    fn write(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError>;

    /// Adds to an object, durably. A crash may leave part of the addition.
    fn append(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError>;

    /// Succeeds if the object is absent.
    fn remove(&self, key: &Key) -> Result<(), StorageError>;

    fn read_active(&self, class: &ClassName) -> Result<Bytes, StorageError>;

    /// Raises the floor and makes the bundle active, keeping its own copy of the release statement.
    /// A release that retires its class removes the bundle instead, and then reads as an empty one.
    /// A version below the floor is refused; the floor's own version is a repair.
    /// After an error, readers still see the old bundle.
    fn activate(&self, bundle: &VerifiedBundle) -> Result<(), StorageError>;

    /// Takes a damaged active bundle out of sight. The floor stays.
    fn withdraw(&self, class: &ClassName) -> Result<(), StorageError>;

    /// Keeps the chain of roots with the floor.
    fn save_trust(&self, trust: &Trust) -> Result<(), StorageError>;
}

/// Bytes that have the length and SHA-256 which a verified release gives. Nothing else can be activated.
#[derive(Clone, Debug)]
pub struct VerifiedBundle {
    release: Release,
    bytes: Bytes,
}

impl VerifiedBundle {
    pub fn check(release: Release, bytes: Bytes) -> Option<Self> {
        (bytes.len() as u64 == release.len && memo::sha256(&bytes) == release.sha256).then_some(Self { release, bytes })
    }

    pub fn release(&self) -> &Release {
        &self.release
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// The highest version that was ever active in each class.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    /// False if the floor was lost: a class that is not listed may then have had any version.
    pub enrolled: bool,
    pub versions: BTreeMap<ClassName, Version>,
    /// Releases that the device may not go below, although they are not known to be the highest that it had: those of
    /// its trust file, and those that its data showed when the floor was lost.
    pub minimums: Vec<Release>,
}

/// What a store holds once it has recovered.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub trust: Trust,
    pub floor: Floor,
    /// The releases of the active bundles, whose hashes have been checked and which are not below the floor.
    pub active: Vec<Release>,
    /// Every [`Key::Release`] that verifies.
    pub releases: Vec<Release>,
    /// Every [`Key::Payload`], unchecked. An id that has only a [`Key::Crown`] is listed too.
    pub payloads: Vec<PayloadId>,
    pub journals: Vec<(PayloadId, Bytes)>,
    pub notes: Option<Bytes>,
    /// The driver fills this in, since a store does not know it.
    pub boot: Boot,
}

impl Recovered {
    /// The state of a device that has just been enrolled.
    pub fn enrolled(trust: Trust) -> Self {
        let floor = Floor { enrolled: true, ..Floor::default() };
        let boot = Boot::default();
        Self { trust, floor, active: vec![], releases: vec![], payloads: vec![], journals: vec![], notes: None, boot }
    }
}
