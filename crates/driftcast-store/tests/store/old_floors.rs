//! A floor that is old, lost or new, beside data or a trust file that knows more.

use driftcast_core::statement::{ReleaseBody, TrustFile};
use driftcast_core::storage::{Key, Storage, StorageError, VerifiedBundle};
use driftcast_store::{Enrolment, Store};

use crate::rig::*;

/// Activates a bundle as a node does, which keeps its release in the cache too.
pub fn activate(store: &Store, bundle: &VerifiedBundle) -> Result<(), StorageError> {
    let release = bundle.release().general();
    store.write(&Key::Release(release.class.clone(), release.version), release.statement().to_bytes().into())?;
    store.activate(bundle)
}

/// A device that has had `list` 1, then a rotation and `list` 2, and then meets `fault`.
fn after_rotation(fault: impl Fn(&Device, &driftcast_store::Snapshot)) -> (Device, VerifiedBundle) {
    let (device, newer) = (Device::holding(0, &[&bundle("list", 1)]), signed(&ROTATED, "list", 2, content("list", 2)));
    let (old_floor, (store, _)) = (device.disk.snapshot(&device.paths.floor), device.start());
    store.save_trust(&ROTATED).unwrap();
    activate(&store, &newer).unwrap();
    drop(store);
    fault(&device, &old_floor);
    (device, newer)
}

#[test]
fn an_old_floor_is_raised_to_the_signed_data() {
    let (device, newer) = after_rotation(|device, old_floor| device.disk.restore(old_floor));
    let (store, recovered) = device.start();
    assert_eq!((recovered.active, &recovered.trust), (vec![newer.release().clone()], &*ROTATED));
    drop(store);
    device.disk.remove_tree(&device.paths.data);
    assert!(device.start().0.activate(&bundle("list", 1)).is_err());
}

#[test]
fn an_old_floor_is_raised_although_the_class_has_come_back_to_the_same_bytes() {
    let (device, again) = (Device::holding(0, &[&bundle("list", 1)]), signed(&TRUST, "list", 3, content("list", 1)));
    let old_floor = device.disk.snapshot(&device.paths.floor);
    activate(&device.start().0, &again).unwrap();
    device.disk.restore(&old_floor);
    assert!(device.start().0.activate(&bundle("list", 2)).is_err());
}

#[test]
fn a_lost_floor_brings_back_neither_a_revoked_key_nor_a_version_below_the_data() {
    let (device, newer) = after_rotation(|device, _| device.disk.remove_tree(&device.paths.floor));
    for _ in 0..2 {
        let (store, recovered) = device.start();
        assert!(!recovered.floor.enrolled && recovered.active.is_empty());
        assert_eq!((recovered.floor.minimums, &recovered.trust), (vec![newer.release().clone()], &*ROTATED));
        assert!(store.activate(&bundle("list", 9)).is_err());
    }
    device.start().0.activate(&newer).unwrap();
    assert_eq!(device.start().1.floor.minimums, []);
}

#[test]
fn enrolment_starts_from_the_newest_versions_in_the_trust_file() {
    let file = TrustFile { newest: vec![bundle("list", 5).release().clone()], ..TRUST.clone().into() };
    let (device, file) = (Device::blank(0), TrustFile::from_json(&file.to_json()).unwrap());
    assert_eq!(Store::enrol_from(&device.disk, &device.paths, &file).unwrap(), Enrolment::Fresh);
    let (store, recovered) = device.start();
    assert_eq!((recovered.floor.minimums, store.repairs()), (file.newest, &[][..]));
    assert!(store.activate(&bundle("list", 4)).is_err());
    store.activate(&bundle("list", 5)).unwrap();
    store.activate(&bundle("other", 1)).unwrap();
}

#[test]
fn a_trust_file_that_repeats_an_older_decision_lowers_no_minimum() {
    let (forgotten, revocation) = (bundle("list", 1), bundle("list", 2));
    let again = signed(&ROTATED, "list", 3, content("list", 1));
    let body = ReleaseBody { repeats: Some(forgotten.release().version), ..(**again.release()).clone() };
    let repeat = sign(&ROTATED, &body, content("list", 1));
    let file = TrustFile { newest: vec![repeat.release().clone()], ..ROTATED.clone().into() };
    for starts_first in [false, true] {
        let device = Device::holding(0, &[&forgotten]);
        activate(&device.start().0, &revocation).unwrap();
        device.disk.remove_tree(&device.paths.floor);
        if starts_first {
            device.start();
        }
        assert_eq!(Store::enrol_from(&device.disk, &device.paths, &file).unwrap(), Enrolment::FloorLost);
        let (store, recovered) = device.start();
        assert_eq!(recovered.floor.minimums, [revocation.release().clone()]);
        assert!(store.activate(&repeat).is_err());
    }
}

#[test]
fn a_retirement_leaves_the_bundle_or_none_whenever_the_power_fails() {
    for operation in 0..30 {
        let device = Device::holding(operation, &[&bundle("list", 1)]);
        let (store, _) = device.start();
        device.disk.fail_after(operation, u64::MAX);
        let is_reported = store.activate(&retirement("list", 2)).is_ok();
        drop(store);
        device.disk.power_cut();
        device.disk.heal();
        let (store, recovered) = device.open(&TRUST, NO_CAP).unwrap();
        let is_retired = recovered.active[0].retires;
        assert!(is_retired || !is_reported);
        assert_eq!(device.shown("list"), (!is_retired).then(|| content("list", 1)));
        assert_eq!(store.read_active(&class("list")).unwrap().is_empty(), is_retired);
        assert_eq!(store.activate(&bundle("list", 1)).is_err(), is_retired);
    }
}

#[test]
fn an_old_floor_is_raised_past_a_rollback_although_its_own_release_is_still_cached() {
    let (device, again) = (Device::holding(0, &[]), signed(&TRUST, "list", 3, content("list", 1)));
    activate(&device.start().0, &bundle("list", 1)).unwrap();
    let old_floor = device.disk.snapshot(&device.paths.floor);
    activate(&device.start().0, &again).unwrap();
    device.disk.restore(&old_floor);
    assert_eq!(active_counter(&device.start().1, "list"), Some(3));
}

#[test]
fn a_copy_of_an_old_floor_takes_nothing_below_a_rollback_in_the_data() {
    let (device, again) = (Device::holding(0, &[]), signed(&TRUST, "list", 3, content("list", 1)));
    activate(&device.start().0, &bundle("list", 1)).unwrap();
    let old_floor = device.disk.snapshot(&device.paths.floor);
    activate(&device.start().0, &again).unwrap();
    device.disk.restore(&old_floor);
    device.disk.set_identity(2);
    let recovered = device.start().1;
    assert_eq!((recovered.active, recovered.floor.minimums), (vec![], vec![again.release().clone()]));
}

#[test]
fn a_start_shows_no_new_version_of_the_active_bytes_while_the_floor_cannot_record_it() {
    let (device, again) = (Device::holding(0, &[]), signed(&TRUST, "list", 3, content("list", 1)));
    activate(&device.start().0, &bundle("list", 1)).unwrap();
    device.disk.set_full_under(Some(&device.paths.floor));
    activate(&device.start().0, &again).unwrap_err();
    let shown = || active_counter(&driftcast_store::inspect(&device.disk, &device.paths).unwrap().state, "list");
    assert_eq!((active_counter(&device.start().1, "list"), shown()), (Some(1), Some(1)));
    device.disk.set_full_under(None);
    assert_eq!((active_counter(&device.start().1, "list"), shown()), (Some(3), Some(3)));
}

#[test]
fn a_device_that_starts_without_a_floor_takes_nothing_older_than_its_trust_file_lists() {
    let (device, file) =
        (Device::blank(0), TrustFile { newest: vec![bundle("list", 5).release().clone()], ..TRUST.clone().into() });
    let (store, recovered) =
        Store::open_from(std::sync::Arc::new(device.disk.clone()), &device.paths, &file, NO_CAP).unwrap();
    assert_eq!((recovered.floor.enrolled, recovered.floor.minimums), (false, file.newest));
    assert!(store.activate(&bundle("list", 4)).is_err());
}
