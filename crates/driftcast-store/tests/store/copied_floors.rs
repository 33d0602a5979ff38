//! A floor that is intact, but is not the one that the device wrote, or was begun without an enrolment.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use driftcast_core::storage::{Recovered, Storage};
use driftcast_store::{Access, Adoption, Disbelief, Disk, Enrolment, Paths, RealDisk, Store, StoreError};
use driftcast_store::{inspect, inspect_running};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};
use tempfile::TempDir;

use crate::rig::*;

/// A device in `lib` on the real disk.
struct Real(TempDir);

impl Real {
    fn holding(counter: u64) -> Self {
        let real = Self(tempfile::tempdir().unwrap());
        Store::enrol(&RealDisk, &real.paths(), &TRUST).unwrap();
        real.start().0.activate(&bundle("list", counter)).unwrap();
        real
    }

    fn paths(&self) -> Paths {
        Paths::beside(self.0.path().join("lib/data"))
    }

    fn start(&self) -> (Store, Recovered) {
        Store::open(Arc::new(RealDisk), &self.paths(), &TRUST, NO_CAP).unwrap()
    }

    /// What a start shows, which an inspection must foretell.
    fn counter(&self) -> Option<u64> {
        let foretold = active_counter(&inspect(&RealDisk, &self.paths()).unwrap().state, "list");
        assert_eq!(active_counter(&self.start().1, "list"), foretold);
        assert_eq!(self.paths().active(&class("list")).exists(), foretold.is_some());
        foretold
    }

    fn sh(&self, line: &str) {
        // Without generations, as on tmpfs, a file is told by its birth, and the kernel's clock for that is coarse.
        let line = format!("sleep 0.02 && {line}");
        assert!(
            Command::new("sh").args(["-c", &line]).current_dir(self.0.path()).status().unwrap().success(),
            "{line}"
        );
    }
}

#[test]
fn a_restored_floor_gives_only_minimums_however_its_files_are_put_back() {
    let by_tar = "tar cf b.tar -C backup . && rm -r lib/* && tar xf b.tar -C lib";
    for restore in [by_tar, "rm -r lib && mv backup lib", "cp -a backup/. lib", "cp -r backup/. lib"] {
        // A file system gives the floor's inode numbers out again every second write or so.
        for last in 3..7 {
            let real = Real::holding(2);
            real.sh("cp -a lib backup");
            (3..=last).for_each(|counter| real.start().0.activate(&bundle("list", counter)).unwrap());
            real.sh(restore);
            assert_eq!((real.counter(), real.counter()), (None, None), "{restore} {last}");
            let (store, recovered) = real.start();
            assert_eq!((recovered.floor.enrolled, recovered.floor.minimums.len()), (false, 1));
            assert!(store.activate(&bundle("list", 1)).is_err());
        }
    }
}

#[test]
fn a_floor_that_is_restored_from_hard_links_gives_only_minimums() {
    let moved = "rm -r lib && mv backup lib";
    for (meanwhile, restore) in [
        ("true", moved),
        ("true", "rm -r lib && cp -al backup lib"),
        ("rm lib/data.floor/floor-b", moved),
        ("chmod a-w backup/data.floor/floor-?", moved),
    ] {
        let real = Real::holding(2);
        let (store, _) = real.start();
        real.sh(&format!("cp -al lib backup && {meanwhile}"));
        let as_a_user = || {
            // Root may write to anything. Capabilities belong to a thread, so other tests keep theirs.
            let held = capabilities(None).unwrap();
            set_capabilities(None, CapabilitySets { effective: CapabilitySet::empty(), ..held }).unwrap();
            store.activate(&bundle("list", 3)).unwrap();
        };
        std::thread::scope(|scope| scope.spawn(as_a_user).join().unwrap());
        drop(store);
        real.sh(restore);
        assert_eq!((real.counter(), real.counter()), (None, None), "{restore}");
        let (store, recovered) = real.start();
        assert_eq!((recovered.floor.minimums.len(), store.floor_trouble()), (1, None));
    }
}

#[test]
fn the_next_start_marks_a_linked_floor_that_was_replaced_just_before_a_power_cut() {
    let real = Real::holding(2);
    let (store, _) = real.start();
    // The running store writes over copies, so the originals are left as a cut after the renames leaves them.
    real.sh("cp -al lib backup && cp --remove-destination backup/data.floor/floor-? lib/data.floor");
    store.activate(&bundle("list", 3)).unwrap();
    drop(store);
    real.sh("for it in a b; do ln backup/data.floor/floor-$it lib/data.floor/floor-$it.held; done");
    assert_eq!(real.counter(), Some(3));
    real.sh("rm -r lib && mv backup lib");
    assert_eq!(real.counter(), None);
}

#[test]
fn a_linked_floor_that_an_upgrade_rewrites_is_marked_only_by_the_next_release() {
    for (has_release, counter) in [(false, Some(1)), (true, None)] {
        let real = Real(tempfile::tempdir().unwrap());
        real.sh(&format!("cp -r '{}/tests/format-1' lib && cp -al lib backup", env!("CARGO_MANIFEST_DIR")));
        assert_eq!(real.counter(), Some(1));
        if has_release {
            real.start().0.activate(&signed(&ROTATED, "list", 2, content("list", 2))).unwrap();
        }
        real.sh("rm -r lib && mv backup lib");
        assert_eq!(real.counter(), counter);
    }
}

#[test]
fn an_image_that_is_linked_into_two_devices_serves_both() {
    let real = Real::holding(1);
    Store::adopt(&RealDisk, &real.paths(), Adoption::Image).unwrap();
    real.sh("cp -al lib other");
    real.start().0.activate(&bundle("list", 2)).unwrap();
    real.sh("rm -r lib && mv other lib");
    assert_eq!(real.counter(), Some(1));
}

#[test]
fn a_floor_that_is_moved_linked_touched_or_mended_from_its_twin_is_still_the_original() {
    let real = Real::holding(1);
    for change in [
        "mv lib old && mkdir lib && mv old/* lib",
        "chmod -R g+w lib && touch -d 1999-01-01 lib/data.floor/*",
        "cp -a lib backup && cp -a backup/. lib",
        "cp -al lib linked",
        "cd lib/data.floor && ln floor-a floor-a.held && ln floor-b floor-b.held",
        "cd lib/data.floor && rm floor-a && cp floor-b floor-a",
        "cd lib/data.floor && rm floor-b",
    ] {
        real.sh(change);
        assert_eq!(real.counter(), Some(1), "{change}");
    }
}

#[test]
fn an_adopted_copy_is_believed_but_a_copy_of_that_only_if_it_was_an_image() {
    let copy = "cp -a lib copy && rm -r lib && mv copy lib";
    for (adoption, is_copied_again, counter) in
        [(Adoption::Here, false, Some(1)), (Adoption::Here, true, None), (Adoption::Image, true, Some(1))]
    {
        let real = Real::holding(1);
        real.sh(copy);
        Store::adopt(&RealDisk, &real.paths(), adoption).unwrap();
        real.sh(if is_copied_again { copy } else { "true" });
        assert_eq!(real.counter(), counter, "{adoption:?}");
        real.sh(copy);
        assert_eq!(real.counter(), None, "{adoption:?}");
    }
}

#[test]
fn a_floor_of_an_earlier_release_is_the_original_from_its_first_start_on() {
    let real = Real(tempfile::tempdir().unwrap());
    real.sh(&format!("cp -r '{}/tests/format-1' lib", env!("CARGO_MANIFEST_DIR")));
    assert_eq!((real.counter(), real.counter()), (Some(1), Some(1)));
    real.sh("cp -a lib copy && rm -r lib && mv copy lib");
    assert_eq!(real.counter(), None);
}

#[test]
fn an_earlier_releases_stand_in_counts_once_and_only_beside_the_data_that_used_it() {
    for is_current in [true, false] {
        let real = Real(tempfile::tempdir().unwrap());
        real.sh(&format!("cp -r '{}/tests/format-1' lib && touch lib/data/stand-in", env!("CARGO_MANIFEST_DIR")));
        let identity = RealDisk.identity(&real.paths().data.join("stand-in")).unwrap().unwrap();
        real.sh(&format!("touch lib/data.floor/stand-in@{}", if is_current { &identity } else { "1-2" }));
        assert_eq!((real.counter(), real.counter()), (is_current.then_some(1), None));
    }
}

#[test]
fn nothing_is_adopted_where_there_is_no_floor_or_a_daemon_runs() {
    let device = Device::holding(0, &[&bundle("list", 1)]);
    let adopt = || Store::adopt(&device.disk, &device.paths, Adoption::Here);
    let running = device.start();
    assert!(matches!(adopt(), Err(StoreError::InUse { .. })));
    drop(running);
    device.disk.remove_tree(&device.paths.floor);
    let before = device.contents();
    assert!(matches!(adopt(), Err(StoreError::NoFloor { .. })));
    assert_eq!(device.contents(), before);
}

#[test]
fn enrolling_again_does_not_hide_a_copy() {
    let device = Device::holding(0, &[&bundle("list", 1)]);
    device.disk.set_identity(2);
    assert_eq!(Store::enrol(&device.disk, &device.paths, &TRUST).unwrap(), Enrolment::FloorLost);
    assert_eq!(device.start().1.active, []);
}

#[test]
fn no_power_cut_or_full_disk_in_its_first_start_makes_a_copy_an_original() {
    for (seed, operation) in (0..24).flat_map(|seed| (0..60).map(move |operation| (seed, operation))) {
        let device = Device::holding(seed, &[&bundle("list", 1)]);
        device.disk.set_identity(2);
        device.disk.set_full(seed == 0);
        device.disk.stop_after(operation);
        drop(device.open(&TRUST, NO_CAP));
        device.disk.power_cut();
        let floor = device.start().1.floor;
        assert_eq!((floor.enrolled, floor.versions.len(), floor.minimums.len()), (false, 0, 1), "{seed} {operation}");
    }
}

#[test]
fn a_copy_that_appears_beside_a_running_store_vouches_for_nothing_and_is_replaced() {
    let device = Device::holding(0, &[&bundle("list", 1)]);
    let backup = device.disk.snapshot(&device.paths.floor);
    device.disk.remove_tree(&device.paths.floor);
    let (store, _) = device.start();
    device.disk.restore(&backup);
    device.disk.set_identity(2);
    store.mend().unwrap();
    let floor = store.take_risen_floor().unwrap().floor;
    assert_eq!((floor.enrolled, floor.versions.len(), floor.minimums.len()), (false, 0, 1));
    assert_eq!(inspect(&device.disk, &device.paths).unwrap().disbelief, None);
}

#[test]
fn a_floor_whose_storage_goes_at_any_point_of_an_activation_is_made_again_as_makeshift() {
    for operation in 0..30 {
        let device = Device::holding(0, &[&bundle("list", 1)]);
        let (store, _) = device.start();
        device.disk.fail_after(operation, u64::MAX);
        drop(store.activate(&bundle("list", 2)));
        device.disk.heal();
        device.disk.remove_tree(&device.paths.floor);
        device.disk.create_dir(&device.paths.floor, Access::Public).unwrap();
        store.activate(&bundle("list", 3)).unwrap();
        assert_eq!(active_counter(&inspect_running(&device.disk, &device.paths).unwrap().state, "list"), Some(3));
        assert_eq!(inspect(&device.disk, &device.paths).unwrap().disbelief, Some(Disbelief::Makeshift));
    }
}

#[test]
fn damage_to_both_files_of_a_running_stores_floor_costs_nothing() {
    let device = Device::holding(0, &[&bundle("list", 1)]);
    let (store, _) = device.start();
    device.paths.floor_copies().iter().map(Path::new).for_each(|path| device.disk.corrupt_file(path).unwrap());
    store.mend().unwrap();
    drop(store);
    assert_eq!(active_counter(&device.start().1, "list"), Some(1));
}

#[test]
fn a_floor_that_a_daemon_begins_is_believed_only_if_it_had_to_make_the_directory_beside_the_data() {
    for (floor, is_there, is_believed) in
        [("/var/data.floor", false, true), ("/var/data.floor", true, false), ("/card/floor", false, false)]
    {
        for is_full in [false, true] {
            let mut device = Device::blank(0);
            device.paths.floor = floor.into();
            if is_there {
                device.disk.create_dir_all(&device.paths.floor, Access::Public).unwrap();
            }
            // The first run hears nothing.
            device.disk.set_full(is_full);
            let (store, _) = device.open(&TRUST, NO_CAP).unwrap();
            device.disk.set_full(false);
            store.write(&payload(1), "relayed".into()).unwrap();
            drop(store);
            device.disk.power_cut();
            device.start().0.activate(&bundle("list", 1)).unwrap();
            assert_eq!(active_counter(&device.start().1, "list"), is_believed.then_some(1), "{floor} {is_there}");
        }
    }
}
