//! Genuine material, made once: a device in the middle of its work, what others would say to it, and its issuer.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::LazyLock;

use driftcast_core::node::LinkKind;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Release, Trust};
use driftcast_core::{Bytes, ClassName, Version, sha256};
use driftcast_issuer::keys::Key;
use driftcast_issuer::{Change, Setup, keys};
use driftcast_store::{FakeDisk, Paths, Snapshot, StoreError};

use super::support::station::{Contact, RADIO, Station, device_config};
use super::support::{Rig, START, noise, quick, revocation};

pub static SCENE: LazyLock<Scene> = LazyLock::new(Scene::new);

pub struct Scene {
    /// The first root.
    pub trust: Trust,
    /// The first epoch's root, release and heartbeat keys.
    pub keys: [Key; 3],
    pub releases: Vec<Release>,
    /// The issuer's exports, oldest first; the last is from after a rotation.
    pub parcels: Vec<Parcel>,
    /// A further rotation, by which the operator overrules a thief.
    pub overruling: Parcel,
    /// Every kind of frame, on every kind of link.
    pub frames: Vec<Vec<u8>>,
    /// It has `list` and `maps` active, a newer `maps` in part, and notes.
    pub device: [Snapshot; 2],
    pub issuer: [Snapshot; 2],
}

impl Scene {
    /// Each class's newest release, as the rotation signed it again. That leaves out the shortcuts below them.
    pub fn newest_after_rotation(&self) -> impl Iterator<Item = &Release> {
        self.releases.iter().filter(|release| release.version.epoch() == 2 && !release.lineage.is_superseded)
    }

    fn new() -> Self {
        // Every stamp is right, so that edited heads reach the signature check.
        let (rig, lists) = (Rig::with(1, &Setup { stamp_bits: 0, ..quick() }), [0, 1, 2, 3].map(list));
        let (trust, mut parcels) = (rig.trust(), Vec::new());
        let mut keys = rig.disk.files().into_iter().filter_map(|(path, _)| keys::read(&rig.disk, &path).ok());
        let [heartbeat_key, release_key, root_key] = std::array::from_fn(|_| keys.next().unwrap());
        let mut export = || {
            let mut parcel = rig.issuer.export().unwrap();
            parcel.statements.push(rig.issuer.heartbeat(rig.tick()).unwrap());
            parcels.push(parcel.clone());
            parcel
        };

        let mut releases = vec![rig.publish("list", &lists[0]), rig.publish("list", &lists[1])];
        releases.push(rig.publish("maps", &noise(1, 9000)));
        let mut device = Station::device(&trust);
        device.import(export());
        releases.push(rig.publish("maps", &noise(2, 9000)));
        export();
        Station::relay(&rig).0.meet(&mut device, Contact { rate_bps: 16_000, mtu: 400, seconds: 3, ..RADIO });
        device.node.flush(device.now);
        device.run_jobs();
        let files = device.disk.files();
        assert!(files.iter().any(|(path, _)| path.extension().is_some_and(|kind| kind == "journal")), "{files:?}");
        let snapshots = |disk: &FakeDisk, dirs: [&Path; 2]| dirs.map(|dir| disk.snapshot(dir));
        let device = snapshots(&device.disk, [&device.paths.data, &device.paths.floor]);

        releases.extend([rig.publish_urgent("list", &lists[2]), rig.publish("rules", &noise(3, 500))]);
        export();
        let mut frames = Vec::new();
        let mut record = |contact: Contact| {
            let mut known = start(&device, &trust);
            frames.extend(Station::relay(&rig).0.meet(&mut known, contact).concat());
            frames.extend(start(&device, &trust).meet(&mut Station::device(&trust), contact).concat());
        };
        let brief = Contact { rate_bps: 200_000, seconds: 2, ..RADIO };
        record(Contact { mtu: 200, ..brief });
        releases.push(rig.publish("list", &lists[3]));
        export();
        record(Contact { kinds: [LinkKind::Wire; 2], ..brief });
        rig.rotate(&Change::default());
        releases.extend(export().statements.iter().filter_map(|statement| rig.trust().verify_release(statement).ok()));
        record(Contact { kinds: [LinkKind::SendOnly, LinkKind::ReceiveOnly], mtu: 340, seconds: 1, ..brief });
        let later = rig.stolen();
        later.rotate(&revocation());
        let overruling = later.issuer.export().unwrap();

        rig.disk.remove_tree(&rig.paths.relay().data);
        rig.disk.remove_tree(&rig.paths.relay().floor);
        rig.issuer.propose(&Change::default(), &[], rig.tick(), &mut || rig.secret()).unwrap();
        let issuer = snapshots(&rig.disk, [&rig.paths.dir, &rig.paths.floor]);
        Self {
            trust,
            keys: [root_key, release_key, heartbeat_key],
            releases,
            parcels,
            overruling,
            frames,
            device,
            issuer,
        }
    }

    pub fn start_device(&self) -> Station {
        start(&self.device, &self.trust)
    }
}

/// Noise that grows, since a patch of text takes milliseconds to apply.
pub fn list(version: usize) -> Bytes {
    noise(0, 2000).slice(..700 + 200 * version)
}

pub fn restored(snapshots: &[Snapshot; 2]) -> FakeDisk {
    let disk = FakeDisk::new(1);
    snapshots.iter().for_each(|snapshot| disk.restore(snapshot));
    disk
}

pub fn open_device(disk: FakeDisk, trust: &Trust) -> Result<Station, StoreError> {
    Station::open(disk, Paths::beside("/device"), trust, device_config(), START)
}

fn start(device: &[Snapshot; 2], trust: &Trust) -> Station {
    open_device(restored(device), trust).unwrap()
}

/// Checks the first two promises: only signed bytes are active, and no version goes back.
#[derive(Default)]
pub struct Referee(BTreeMap<ClassName, Version>);

impl Referee {
    /// The node must have no job in hand.
    pub fn check(&mut self, device: &Station) {
        let classes = device.node.status(device.now).classes;
        for (class, status) in &classes {
            let (shown, highest) = (device.active(class.as_str()), self.0.entry(class.clone()).or_default());
            let is_active = |release: &&Release| release.class == *class && Some(release.version) == status.version;
            let signed = SCENE.releases.iter().find(is_active).map(|release| release.sha256);
            assert_eq!(shown.map(|bytes| sha256(&bytes)), signed, "{class} is at {:?}", status.version);
            assert_eq!(status.version.is_some(), signed.is_some());
            assert!(status.version.is_none_or(|version| version >= *highest), "{class} went back");
            *highest = status.version.unwrap_or(*highest);
        }
        assert!(self.0.keys().all(|class| classes.contains_key(class)), "a class was forgotten");
    }
}
