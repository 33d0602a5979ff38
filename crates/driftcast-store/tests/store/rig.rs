//! A fleet's keys and one device's disk.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use driftcast_core::payload::{Coder, PayloadId, PayloadSpec};
use driftcast_core::statement::{
    Checkpoint, Delivery, ReleaseBody, ReleaseKey, RootBody, RootDraft, SigningKey, Trust, Unstamped,
};
use driftcast_core::storage::{Key, Recovered, Storage, StorageError, VerifiedBundle};
use driftcast_core::{ClassName, Timestamp, Version, sha256};
use driftcast_store::{FakeDisk, Paths, Store, StoreError};

pub const NO_CAP: u64 = u64::MAX;
const MTU: usize = 200;

/// The fleet at its first epoch, and after one rotation.
pub static TRUST: LazyLock<Trust> = LazyLock::new(|| next_root(None, &key()));
pub static ROTATED: LazyLock<Trust> = LazyLock::new(|| next_root(Some(&TRUST), &key()));

fn key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

pub fn next_root(old: Option<&Trust>, key: &SigningKey) -> Trust {
    let mut draft = RootDraft::new(RootBody {
        epoch: old.map_or(1, |old| old.epoch() + 1),
        issued: Timestamp(1),
        threshold: 1,
        root_keys: vec![key.into()],
        release_keys: vec![ReleaseKey::new(key.into(), vec![])],
        heartbeat_key: key.into(),
        stamp_bits: 0,
        oldest_program: Default::default(),
    });
    draft.endorse(old, key).unwrap();
    let root = Unstamped::root(&draft, old, key, MTU).unwrap().stamp(0);
    Trust::from_roots(old.into_iter().flat_map(|old| old.roots().to_vec()).chain([root])).unwrap()
}

pub fn signed(trust: &Trust, class: &str, counter: u64, bytes: Bytes) -> VerifiedBundle {
    // The store never looks inside a payload.
    signed_with(trust, class, counter, bytes, Coder::with_symbol_size("payload".into(), 8).run().0)
}

pub fn signed_with(trust: &Trust, class: &str, counter: u64, bytes: Bytes, payload: PayloadSpec) -> VerifiedBundle {
    let body = ReleaseBody {
        class: class.parse().unwrap(),
        version: Version::new(trust.epoch(), counter),
        urgent: Version::NONE,
        issued: Timestamp(counter),
        len: bytes.len() as u64,
        sha256: sha256(&bytes),
        repeats: None,
        lineage: Default::default(),
        opa: None,
        rollout: None,
        retires: false,
        delivery: Delivery::new(Checkpoint { position: 0, payload }, 0, vec![]),
    };
    sign(trust, &body, bytes)
}

pub fn sign(trust: &Trust, body: &ReleaseBody, bytes: Bytes) -> VerifiedBundle {
    let statement = Unstamped::release(body, trust, &key(), MTU).unwrap().stamp(0);
    VerifiedBundle::check(trust.verify_release(&statement).unwrap(), bytes, &Default::default()).unwrap()
}

pub fn retirement(class: &str, counter: u64) -> VerifiedBundle {
    let body = ReleaseBody { retires: true, ..(**signed(&TRUST, class, counter, Bytes::new()).release()).clone() };
    sign(&TRUST, &body, Bytes::new())
}

/// Several sectors long, and different for each class and counter.
pub fn content(class: &str, counter: u64) -> Bytes {
    format!("{class} {counter};").repeat(300).into()
}

pub fn bundle(class: &str, counter: u64) -> VerifiedBundle {
    signed(&TRUST, class, counter, content(class, counter))
}

pub fn class(name: &str) -> ClassName {
    name.parse().unwrap()
}

pub fn payload(number: u8) -> Key {
    Key::Payload(PayloadId([number; 12]))
}

/// Does the syncs that the store has put off.
pub fn sync(store: &Store) -> Result<(), StorageError> {
    while store.sync_one()? {}
    Ok(())
}

/// The counter of the class's active version.
pub fn active_counter(recovered: &Recovered, class: &str) -> Option<u64> {
    recovered.active.iter().find(|release| release.class.as_str() == class).map(|release| release.version.counter())
}

pub struct Device {
    pub disk: FakeDisk,
    pub paths: Paths,
}

impl Device {
    pub fn blank(seed: u64) -> Self {
        let disk = FakeDisk::new(seed);
        disk.set_identity(1);
        Self { disk, paths: Paths::beside("/var/data") }
    }

    /// An enrolled device on which these bundles have been activated.
    pub fn holding(seed: u64, bundles: &[&VerifiedBundle]) -> Self {
        let device = Self::blank(seed);
        Store::enrol(&device.disk, &device.paths, &TRUST).unwrap();
        let (store, _) = device.start();
        bundles.iter().for_each(|bundle| store.activate(bundle).unwrap());
        sync(&store).unwrap();
        device
    }

    pub fn open(&self, trust: &Trust, cap_bytes: u64) -> Result<(Store, Recovered), StoreError> {
        Store::open(Arc::new(self.disk.clone()), &self.paths, trust, cap_bytes)
    }

    /// Opens the store, and checks that programs can read what it reports and nothing else.
    pub fn start(&self) -> (Store, Recovered) {
        let (store, recovered) = self.open(&TRUST, NO_CAP).unwrap();
        let shown = self.disk.files().into_iter().filter(|(path, _)| path.starts_with(self.paths.active_dir()));
        assert_eq!(shown.count(), recovered.active.len());
        for release in &recovered.active {
            assert_eq!(sha256(&self.shown(release.class.as_str()).unwrap()), release.sha256);
            assert_eq!(recovered.floor.versions[&release.class], release.version);
        }
        assert_eq!(store.usage().used_bytes, self.disk.used_bytes());
        (store, recovered)
    }

    /// What a program on the device would read.
    pub fn shown(&self, name: &str) -> Option<Bytes> {
        self.disk.peek(&self.paths.active(&class(name)))
    }

    pub fn contents(&self) -> Vec<(std::path::PathBuf, Option<Bytes>)> {
        self.disk.files().into_iter().map(|(path, _)| (path.clone(), self.disk.peek(&path))).collect()
    }
}
