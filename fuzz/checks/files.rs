//! Stored files: a device's journals, notes, releases, payloads and floor, and an issuer's directory.

use std::sync::Arc;

use arbitrary::Arbitrary;
use driftcast_core::{Timestamp, sha256};
use driftcast_issuer::{Issuer, Paths, Proposal};
use driftcast_store::sealed::{self, Sealed};
use driftcast_store::{Access, Disk, FakeDisk};

use super::frames::{add_links, send};
use super::scene::{Referee, SCENE, list, open_device, restored};
use super::support::{START, class, exported};
use super::{Edit, edited, input, pick};

/// The notes start with this much of their SHA-256.
const NOTES_SUM_BYTES: usize = 8;

#[derive(Arbitrary, Debug)]
enum Damage {
    Lose {
        file: u8,
    },
    Edit {
        file: u8,
        edits: Vec<Edit>,
    },
    /// No disk does this. It takes the edits past the checksum, to the parser behind it.
    EditAndReseal {
        file: u8,
        edits: Vec<Edit>,
    },
}

/// Returns whether a checksum now lies, after which only the absence of panics can be asked for.
fn damage(disk: &FakeDisk, data: &[u8]) -> bool {
    let (files, mut lies) = (disk.files(), false);
    for damage in input::<Vec<Damage>>(data) {
        let (Damage::Lose { file } | Damage::Edit { file, .. } | Damage::EditAndReseal { file, .. }) = damage;
        let (path, _) = pick(&files, file);
        let old = disk.peek(path).unwrap_or_default();
        let new = match (damage, sealed::read(disk, path)) {
            (Damage::Lose { .. }, _) => {
                disk.remove_tree(path);
                continue;
            }
            (Damage::EditAndReseal { edits, .. }, Ok(Sealed::Intact(body))) => {
                lies = true;
                sealed::seal(&edited(&body, &edits))
            }
            (Damage::EditAndReseal { edits, .. }, _) if path.extension().is_some_and(|kind| kind == "notes") => {
                let body = edited(old.get(NOTES_SUM_BYTES..).unwrap_or_default(), &edits);
                [&sha256(&body)[..NOTES_SUM_BYTES], &body].concat().into()
            }
            (Damage::Edit { edits, .. } | Damage::EditAndReseal { edits, .. }, _) => edited(&old, &edits).into(),
        };
        disk.replace(path, new, Access::Public).unwrap();
    }
    lies
}

pub fn device_files(data: &[u8]) {
    let disk = restored(&SCENE.device);
    let lies = damage(&disk, data);
    let _ = driftcast_store::inspect(&disk, &driftcast_store::Paths::beside("/device"));
    let mut device = match open_device(disk, &SCENE.trust) {
        Ok(device) => device,
        Err(error) => return assert!(lies, "damage alone must not stop a device: {error}"),
    };
    let mut referee = Referee::default();
    referee.check(&device);
    let links = add_links(&mut device);
    send(&mut device, &links, 200, 3);
    device.node.scrub(device.now);
    device.run_jobs();
    device.import(SCENE.parcels.last().unwrap().clone());
    referee.check(&device);
    let status = device.node.status(device.now);
    let is_whole = status.classes.values().all(|class| class.version.is_some_and(|version| version.epoch() == 2));
    assert!(is_whole || lies || !status.has_floor, "{status:?}");
}

pub fn issuer_files(data: &[u8]) {
    let (disk, paths) = (restored(&SCENE.issuer), Paths::beside("/issuer"));
    let lies = damage(&disk, data);
    let Ok(issuer) = Issuer::open(Arc::new(disk.clone()), &paths.dir) else { return };
    let (now, bundle) = (Timestamp(START.0 + 100_000), list(2));
    let _ = (issuer.history(), issuer.log(), issuer.classes(), issuer.export(), issuer.heartbeat(now));
    if let Ok(publication) = issuer.publish(&class("list"), bundle.clone(), false, now) {
        assert!(lies || SCENE.releases.iter().all(|release| release.version < publication.release.version));
        if !lies && issuer.export().is_ok() {
            assert_eq!(exported(&issuer, "list"), Some((publication.release, bundle)));
        }
    }
    let _ = Proposal::read(&disk, &paths.proposal()).and_then(|proposal| issuer.accept(&proposal));
}
