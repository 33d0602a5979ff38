//! What a store does when it meets an old, damaged, foreign or newer disk.

use std::sync::Arc;

use driftcast_core::payload::PayloadId;
use driftcast_core::statement::SigningKey;
use driftcast_core::storage::{Key, Storage, StorageError};
use driftcast_core::{Version, sha256};
use driftcast_store::{Access, Disk, Enrolment, Paths, RealDisk, Store, StoreError, inspect};

use crate::rig::*;

fn is_refused(outcome: Result<(), StorageError>) -> bool {
    matches!(outcome, Err(StorageError::Refused(_)))
}

#[test]
fn a_real_directory_keeps_everything_and_admits_one_daemon() {
    let dir = tempfile::tempdir().unwrap();
    let paths = Paths::beside(dir.path().join("new/data/"));
    assert_eq!(paths.floor, dir.path().join("new/data.floor"));
    let open = || Store::open(Arc::new(RealDisk), &paths, &TRUST, NO_CAP);
    assert_eq!(Store::enrol(&RealDisk, &paths, &TRUST).unwrap(), Enrolment::Fresh);

    let (store, _) = open().unwrap();
    assert!(matches!(open(), Err(StoreError::InUse { .. })));
    assert!(matches!(Store::enrol(&RealDisk, &paths, &TRUST), Err(StoreError::InUse { .. })));
    let (id, next) = (PayloadId([9; 12]), bundle("list", 2).release().clone());
    store.activate(&bundle("list.tmp", 1)).unwrap();
    store.activate(&bundle("list", 1)).unwrap();
    store.write(&Key::Release(class("list"), next.version), next.statement().to_bytes().into()).unwrap();
    for key in [Key::Payload(id), Key::MerkleCap(id), Key::Notes] {
        store.write(&key, "bytes".into()).unwrap();
    }
    store.append(&Key::Journal(id), "one".into()).unwrap();
    store.append(&Key::Journal(id), "two".into()).unwrap();
    drop(store);

    let (store, found) = open().unwrap();
    assert_eq!(std::fs::read(paths.data.join("active/list")).unwrap(), content("list", 1));
    assert_eq!((found.active.len(), found.releases, found.payloads), (2, vec![next], vec![id]));
    let journals: Vec<_> = found.journals.iter().map(|(id, file)| (*id, file.to_bytes().unwrap())).collect();
    assert_eq!((journals, found.notes), (vec![(id, "onetwo".into())], Some("bytes".into())));
    assert_eq!(store.read(&Key::Payload(id), Some(1..3)).unwrap(), "yt");
    assert_eq!(store.repairs(), [""; 0]);
}

#[test]
fn the_floor_refuses_older_versions_and_other_bytes_but_allows_a_repair() {
    let device = Device::holding(0, &[&bundle("list", 5)]);
    let (store, _) = device.start();
    assert!(is_refused(store.activate(&bundle("list", 4))));
    assert!(is_refused(store.activate(&signed(&TRUST, "list", 5, "other bytes".into()))));
    assert!(is_refused(store.activate(&signed(&ROTATED, "list", 6, "its root is not saved".into()))));

    store.withdraw(&class("list")).unwrap();
    assert_eq!(store.read_active(&class("list")), Err(StorageError::Missing));
    assert!(is_refused(store.activate(&bundle("list", 4))));
    store.activate(&bundle("list", 5)).unwrap();
    device.disk.corrupt_file(&device.paths.active(&class("list"))).unwrap();
    store.activate(&bundle("list", 5)).unwrap();
    assert_eq!(device.shown("list"), Some(content("list", 5)));
}

#[test]
fn a_restored_data_directory_shows_nothing_older_than_the_floor_even_on_a_full_disk() {
    let device = Device::holding(0, &[&bundle("list", 1), &bundle("other", 1)]);
    let backup = device.disk.snapshot(&device.paths.data);
    device.start().0.activate(&bundle("list", 2)).unwrap();
    device.disk.restore(&backup);
    assert_eq!(Store::enrol(&device.disk, &device.paths, &TRUST).unwrap(), Enrolment::AlreadyEnrolled);
    device.disk.set_full(true);

    let (store, recovered) = device.start();
    assert_eq!((active_counter(&recovered, "list"), active_counter(&recovered, "other")), (None, Some(1)));
    assert_eq!(recovered.releases, [bundle("list", 2).release().clone()]);
    assert!(store.repairs()[0].contains("list"));
    assert!(is_refused(store.activate(&bundle("list", 1))));
    device.disk.power_cut();
    assert_eq!(device.shown("list"), None);
}

#[test]
fn no_single_damaged_or_missing_file_stops_the_device_or_lowers_its_floor() {
    let (active, next) = (bundle("list", 2), bundle("list", 3).release().clone());
    let build = |seed| {
        let device = Device::holding(seed, &[&active]);
        let (store, _) = device.start();
        store.write(&Key::Release(class("list"), next.version), next.statement().to_bytes().into()).unwrap();
        store.write(&Key::Notes, "notes".into()).unwrap();
        device
    };
    for (path, _) in build(0).disk.files() {
        for seed in 0..100 {
            let device = build(seed);
            match seed {
                0 => device.disk.remove_tree(&path),
                1 => device.disk.replace(&path, "".into(), Access::Public).unwrap(),
                _ => device.disk.corrupt_file(&path).unwrap(),
            }
            let (store, recovered) = device.start();
            assert!(recovered.floor.enrolled);
            assert_eq!(recovered.floor.versions[&class("list")], Version::new(1, 2));
            assert_eq!(recovered.active.is_empty(), path.starts_with(device.paths.active_dir()));
            assert!(
                recovered.releases.iter().all(|release| release.sha256 == next.sha256 || release == active.release())
            );
            drop(store);

            // The damage was mended, so the next may strike either copy.
            device.disk.corrupt_file(&device.paths.floor.join(["floor-a", "floor-b"][seed as usize % 2])).unwrap();
            assert_eq!(device.start().1.floor, recovered.floor);
        }
    }
}

#[test]
fn a_lost_floor_stays_lost_and_enrolling_again_does_not_hide_it() {
    let device = Device::holding(0, &[&bundle("list", 5)]);
    device.disk.remove_tree(&device.paths.floor);
    let seen = inspect(&device.disk, &device.paths).unwrap().state;
    assert!(!seen.floor.enrolled && seen.active.is_empty());
    assert_eq!(Store::enrol(&device.disk, &device.paths, &TRUST).unwrap(), Enrolment::FloorLost);

    let (store, recovered) = device.start();
    assert!(!recovered.floor.enrolled && recovered.active.is_empty());
    store.activate(&bundle("list", 6)).unwrap();
    drop(store);
    device.disk.remove_tree(&device.paths.data);
    assert_eq!(Store::enrol(&device.disk, &device.paths, &TRUST).unwrap(), Enrolment::FloorLost);
    let floor = device.start().1.floor;
    assert_eq!((floor.enrolled, floor.versions[&class("list")].counter()), (false, 6));
}

#[test]
fn a_wiped_device_starts_without_a_floor() {
    let device = Device::holding(0, &[&bundle("list", 5)]);
    device.disk.wipe();
    assert!(matches!(inspect(&device.disk, &device.paths), Err(StoreError::NoDevice { .. })));
    assert!(!device.start().1.floor.enrolled);
    assert!(!device.start().1.floor.enrolled);
}

#[test]
fn a_floor_that_cannot_be_read_is_never_taken_for_lost() {
    for operation in 0..30 {
        let device = Device::holding(0, &[&bundle("list", 5)]);
        device.disk.fail_after(operation, 6);
        assert!(device.open(&TRUST, NO_CAP).map_or(true, |(_, found)| found.floor.enrolled));
        device.disk.heal();
        assert_eq!(device.start().1.floor.versions[&class("list")].counter(), 5);
    }
}

#[test]
fn the_newest_root_is_kept_whichever_side_has_it() {
    let device = Device::holding(0, &[]);
    drop(device.open(&ROTATED, NO_CAP).unwrap());
    assert_eq!(Store::enrol(&device.disk, &device.paths, &TRUST).unwrap(), Enrolment::AlreadyEnrolled);
    device.start().0.save_trust(&TRUST).unwrap();
    assert_eq!(device.start().1.trust, *ROTATED);
}

#[test]
fn another_fleets_trust_is_refused_by_the_data_or_the_floor_alone() {
    let foreign = next_root(None, &SigningKey::from_bytes(&[2; 32]));
    for lose_floor in [false, true] {
        let device = Device::holding(0, &[&bundle("list", 1)]);
        device.disk.remove_tree(if lose_floor { &device.paths.floor } else { &device.paths.data });
        let before = device.contents();
        assert!(matches!(device.open(&foreign, NO_CAP), Err(StoreError::OtherFleet { .. })));
        assert!(matches!(Store::enrol(&device.disk, &device.paths, &foreign), Err(StoreError::OtherFleet { .. })));
        assert_eq!(device.contents(), before);
    }
}

#[test]
fn a_newer_format_is_refused_and_left_untouched() {
    let newer = format!("driftcast-store 2 {}\nnew", hex::encode(sha256(b"2\nnew")));
    for file in ["/var/data/format", "/var/data.floor/floor-b"] {
        let device = Device::holding(0, &[&bundle("list", 1)]);
        device.disk.replace(file.as_ref(), newer.clone().into(), Access::Public).unwrap();
        let before = device.contents();
        let refusals = [
            device.open(&TRUST, NO_CAP).err(),
            Store::enrol(&device.disk, &device.paths, &TRUST).err(),
            inspect(&device.disk, &device.paths).err(),
        ];
        assert!(refusals.iter().all(|error| matches!(error, Some(StoreError::UnknownFormat { format: 2, .. }))));
        assert_eq!(device.contents(), before);
    }
}

#[test]
fn a_floor_inside_the_data_directory_is_refused() {
    let mut device = Device::blank(0);
    device.paths.floor = device.paths.data.join("floor");
    assert!(matches!(device.open(&TRUST, NO_CAP), Err(StoreError::FloorInsideData { .. })));
}

#[test]
fn a_second_floor_copy_that_a_power_cut_left_unwritten_is_no_loss_but_damage_is_reported() {
    let device = Device::holding(1, &[&bundle("list", 1)]);
    let [first, second] = ["floor-a", "floor-b"].map(|name| device.paths.floor.join(name));
    let whole = device.disk.read(&first).unwrap();
    let flipped = [&whole[..100], &[whole[100].wrapping_add(1).max(1)], &whole[101..]].concat();
    for (bytes, warnings) in [(Vec::new(), 0), (whole[..100].to_vec(), 0), (vec![0; whole.len()], 0), (flipped, 1)] {
        device.disk.replace(&second, bytes.into(), Access::Public).unwrap();
        assert_eq!(device.start().0.repairs().len(), warnings);
        assert_eq!(device.disk.read(&second).unwrap(), whole);
    }
}

#[test]
fn a_journal_is_read_at_a_start_through_passing_errors() {
    let (device, key) = (Device::holding(0, &[]), Key::Journal(PayloadId([1; 12])));
    device.start().0.append(&key, "symbols".into()).unwrap();
    device.disk.fail_reads(&device.paths.data.join("cache"), 20);
    assert_eq!(device.start().1.journals[0].1.to_bytes().unwrap(), "symbols");
}
