//! An issuer on a fake disk, and bundles to publish with it.
#![allow(dead_code, reason = "each test file uses a part")]

pub mod bucket;
pub mod panel;
pub mod station;

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use driftcast_core::parcel::Parcel;
use driftcast_core::payload::PayloadSpec;
use driftcast_core::statement::{Release, Trust};
use driftcast_core::{Bytes, ClassName, Timestamp, Version, log, patch, sha256};
use driftcast_issuer::keys::Key;
use driftcast_issuer::{Change, Consent, Issuer, IssuerError, Joining, Paths, Revocation, Rotation, Setup, Standing};
use driftcast_store::FakeDisk;

/// In January 2027.
pub const START: Timestamp = Timestamp(180_000_000_000);

pub struct Rig {
    pub disk: FakeDisk,
    pub paths: Paths,
    pub issuer: Issuer,
    pub clock: Cell<Timestamp>,
    rng: RefCell<fastrand::Rng>,
}

pub fn quick() -> Setup {
    Setup { stamp_bits: 6, ..Setup::default() }
}

/// A rotation after a theft, by which the operator overrules the thief.
pub fn revocation() -> Change {
    Change { revocation: Some(Revocation { overrule: true, ..Revocation::default() }), ..Change::default() }
}

impl Rig {
    /// The issuer, for an urgent rollback that may undo these revocations.
    pub fn undoing(&self, versions: impl IntoIterator<Item = Version>) -> Issuer {
        self.issuer.clone().with_consent(Consent { undo: Vec::from_iter(versions), ..Consent::default() })
    }

    /// The issuer, for an urgent rollback or halt that may undo a revocation which it has not heard of.
    pub fn undoing_unheard(&self) -> Issuer {
        self.issuer.clone().with_consent(Consent { unheard: true, ..Consent::default() })
    }

    pub fn new(seed: u64) -> Self {
        Self::with(seed, &quick())
    }

    pub fn with(seed: u64, setup: &Setup) -> Self {
        let (disk, paths) = (FakeDisk::new(seed), Paths::beside("/issuer"));
        let mut rng = fastrand::Rng::with_seed(seed);
        let issuer = Issuer::init(Arc::new(disk.clone()), &paths, setup, START, &mut || secret(&mut rng)).unwrap();
        Self { disk, paths, issuer, clock: Cell::new(START), rng: RefCell::new(rng) }
    }

    /// Another machine, with a copy of everything on this one.
    pub fn stolen(&self) -> Self {
        let disk = FakeDisk::new(0);
        disk.restore(&self.disk.snapshot(&self.paths.dir));
        disk.restore(&self.disk.snapshot(&self.paths.floor));
        let issuer = Issuer::open(Arc::new(disk.clone()), &self.paths.dir).unwrap();
        self.beside(disk, issuer)
    }

    /// Another machine, with only the trust file and `key`.
    pub fn delegate(&self, key: &Key) -> Self {
        let disk = FakeDisk::new(0);
        let (alone, file) = (Joining::Alone { mtu: 200 }, self.trust().into());
        let issuer = Issuer::join(Arc::new(disk.clone()), &self.paths, alone, &file, std::slice::from_ref(key));
        self.beside(disk, issuer.unwrap())
    }

    /// Moves the state to a bucket on `disk`, and returns this machine and another that has joined it.
    pub fn share(self, disk: &FakeDisk) -> [Self; 2] {
        let bucket = bucket::at(disk, "/bucket");
        let first = Self { issuer: self.issuer.move_to(bucket.clone()).unwrap(), ..self };
        let (other, file) = (FakeDisk::new(0), first.trust().into());
        let issuer = Issuer::join(Arc::new(other.clone()), &first.paths, Joining::Sharing(bucket), &file, &[]).unwrap();
        other.restore(&first.disk.snapshot(&first.paths.keys()));
        let second = first.beside(other, issuer);
        [first, second]
    }

    /// The machine with a name, and so with a stripe of its own in a bucket.
    pub fn named(self, name: &str) -> Self {
        let named = Self { issuer: self.issuer.clone().on_machine(name), ..self };
        named.issuer.claim_stripe().unwrap();
        named
    }

    /// The machine, whose publications and new lists are secret.
    pub fn secretly(self) -> Self {
        Self { issuer: self.issuer.clone().secretly(), ..self }
    }

    fn beside(&self, disk: FakeDisk, issuer: Issuer) -> Self {
        let rng = RefCell::new(self.rng.borrow_mut().fork());
        Self { disk, paths: self.paths.clone(), issuer, clock: self.clock.clone(), rng }
    }

    /// Loses everything but the keys and the configuration.
    pub fn wipe(&self) {
        let kept = self.paths.configuration();
        let files = self.disk.files().into_iter().map(|(path, _)| path);
        files
            .filter(|path| !kept.iter().any(|kept| path.starts_with(kept)))
            .for_each(|path| self.disk.remove_tree(&path));
        self.disk.remove_tree(&self.paths.floor);
    }

    /// A second later than the last time.
    pub fn tick(&self) -> Timestamp {
        self.clock.set(Timestamp(self.clock.get().0 + 100));
        self.clock.get()
    }

    pub fn secret(&self) -> [u8; 32] {
        secret(&mut self.rng.borrow_mut())
    }

    pub fn key(&self) -> Key {
        driftcast_issuer::keys::generate(&mut || self.secret())
    }

    /// The release key that is in force.
    pub fn key_of_releases(&self) -> Key {
        let (listed, files) = (self.trust().root().release_keys[0].key, self.disk.files().into_iter());
        let mut keys = files.filter_map(|(path, _)| driftcast_issuer::keys::read(&self.disk, &path).ok());
        keys.find(|key| key.public() == listed).unwrap()
    }

    pub fn trust(&self) -> Trust {
        self.issuer.trust().unwrap()
    }

    /// The roots in the trust file.
    pub fn handed_out(&self) -> Trust {
        Trust::from_json(str::from_utf8(&self.disk.peek(&self.paths.trust()).unwrap()).unwrap()).unwrap()
    }

    pub fn publish(&self, name: &str, bundle: &Bytes) -> Release {
        self.issuer.publish(&class(name), bundle.clone(), false, self.tick()).unwrap().release
    }

    pub fn publish_urgent(&self, name: &str, bundle: &Bytes) -> Release {
        self.issuer.publish(&class(name), bundle.clone(), true, self.tick()).unwrap().release
    }

    pub fn rotate(&self, change: &Change) -> Rotation {
        let proposal = self.issuer.propose(change, &[], self.tick(), &mut || self.secret()).unwrap();
        self.issuer.accept(&proposal).unwrap()
    }

    /// Returns whether the issuer newly reports it as signed elsewhere.
    pub fn hear(&self, release: &Release) -> bool {
        let is_reported = || {
            let mut reports = self.issuer.classes().unwrap().into_iter();
            reports.any(|r| (&r.class, r.version, r.standing) == (&release.class, release.version, Standing::Overtaken))
        };
        let was_reported = is_reported();
        self.issuer.adopt(&self.trust(), std::slice::from_ref(release), None).unwrap();
        is_reported() && !was_reported
    }

    pub fn vouched(&self, name: &str) -> Option<Version> {
        let heartbeat = match self.issuer.heartbeat(self.tick()) {
            Err(IssuerError::NothingToConfirm) => return None,
            heartbeat => heartbeat.unwrap(),
        };
        self.trust().verify_heartbeat(&heartbeat).unwrap().version_of(class(name).id())
    }

    pub fn standing(&self, name: &str) -> Standing {
        self.issuer.classes().unwrap().iter().find(|report| report.class == class(name)).unwrap().standing
    }

    pub fn exported(&self, name: &str) -> Option<(Release, Bytes)> {
        exported(&self.issuer, name)
    }
}

/// The release that the issuer would send, and the bundle that its payloads rebuild.
pub fn exported(issuer: &Issuer, name: &str) -> Option<(Release, Bytes)> {
    let (parcel, trust) = (issuer.export().unwrap(), issuer.trust().unwrap());
    let mut releases = parcel.statements.iter().filter_map(|statement| trust.verify_release(statement).ok());
    let release = releases.find(|release| release.class == class(name))?;
    let checkpoint = patch::decompress(&payload(&parcel, &release.checkpoint.payload), 100_000_000).unwrap();
    let bundle = patched(&parcel, &release, checkpoint.into(), release.checkpoint.position);
    assert_eq!(sha256(&bundle), release.sha256);
    Some((release, bundle))
}

/// What a device that has `base` at `position` makes of `release`.
pub fn patched(parcel: &Parcel, release: &Release, base: Bytes, position: u64) -> Bytes {
    let steps = release.segments.iter().map(|spec| payload(parcel, spec)).collect::<Vec<_>>().concat();
    let lacked = release.log_len() - release.offset_of(position).unwrap();
    log::replay(base, &steps[steps.len() - lacked as usize..], release.len).unwrap()
}

fn payload(parcel: &Parcel, spec: &PayloadSpec) -> Bytes {
    parcel.payloads.iter().find(|payload| spec.matches(&sha256(&payload.bytes))).unwrap().bytes.clone()
}

fn secret(rng: &mut fastrand::Rng) -> [u8; 32] {
    std::array::from_fn(|_| rng.u8(..))
}

pub fn class(name: &str) -> ClassName {
    name.parse().unwrap()
}

pub fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes.into()
}

/// Versions of a sorted list of random ids, each with `changed` new ones and as many gone.
pub fn id_lists(seed: u64, bytes: usize, changed: usize) -> impl Iterator<Item = Bytes> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut ids = std::collections::VecDeque::new();
    std::iter::repeat_with(move || {
        ids.drain(..changed.min(ids.len()));
        ids.resize_with(bytes / 33, || format!("{:032x}\n", rng.u128(..)));
        let mut sorted: Vec<_> = ids.iter().map(String::as_str).collect();
        sorted.sort_unstable();
        sorted.concat().into()
    })
}

/// The first `N` versions of a list of 2 KB.
pub fn versions<const N: usize>() -> [Bytes; N] {
    let mut lists = id_lists(1, 2_000, 1);
    std::array::from_fn(|_| lists.next().unwrap())
}
