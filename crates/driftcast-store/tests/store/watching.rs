//! What `inspect` and programs on the device see while the store changes.

use std::sync::Arc;

use driftcast_core::storage::Storage;
use driftcast_store::{Paths, RealDisk, Store, inspect, inspect_with};

use crate::rig::*;

#[test]
fn inspect_and_readers_see_whole_rising_versions_while_a_daemon_activates() {
    let dir = tempfile::tempdir().unwrap();
    let paths = Paths::beside(dir.path().join("data"));
    Store::enrol(&RealDisk, &paths, &TRUST).unwrap();
    let (store, _) = Store::open(Arc::new(RealDisk), &paths, &TRUST, NO_CAP).unwrap();
    store.activate(&bundle("list", 1)).unwrap();
    std::thread::scope(|scope| {
        let daemon = scope.spawn(|| (2..=60).for_each(|counter| store.activate(&bundle("list", counter)).unwrap()));
        let mut seen = 1;
        while !daemon.is_finished() {
            let state = inspect(&RealDisk, &paths).unwrap().state;
            let reported = active_counter(&state, "list").expect("the class is always active");
            assert!(reported >= seen);
            let shown = std::fs::read(paths.active(&class("list"))).unwrap();
            seen = (reported..=60).find(|counter| content("list", *counter) == shown).unwrap();
        }
    });
}

#[test]
fn inspect_changes_nothing_and_reports_only_what_a_program_can_read() {
    let mut recovering = 0;
    for operations in 0..18 {
        let device = Device::holding(0, &[&bundle("list", 1)]);
        let (store, _) = device.start();
        device.disk.stop_after(operations);
        let _ = store.activate(&bundle("list", 2));
        device.disk.heal();

        let before = device.contents();
        let inspection = inspect_with(&device.disk, &device.paths, &mut || {}).unwrap();
        assert_eq!((device.contents(), inspection.used_bytes), (before, device.disk.used_bytes()));
        let state = inspection.state;
        match active_counter(&state, "list") {
            Some(counter) => assert_eq!(device.shown("list"), Some(content("list", counter))),
            None => {
                assert_eq!(state.floor.versions[&class("list")].counter(), 2);
                recovering += 1;
            }
        }
    }
    assert!(recovering > 0);
}
