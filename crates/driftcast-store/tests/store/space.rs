//! The cap, full disks, and what each change costs.

use driftcast_core::payload::PayloadId;
use driftcast_core::storage::{Key, Storage, StorageError};
use driftcast_store::{Disk, Wait};

use crate::rig::*;

#[test]
fn no_mix_of_changes_and_power_cuts_passes_the_cap() {
    const CAP_BYTES: u64 = 16_000;
    let bundles: Vec<_> = (1..=200).map(|counter| bundle(["a", "b"][counter as usize % 2], counter)).collect();
    let (mut activated, mut refused) = (0, 0);
    for seed in 0..100 {
        let (device, mut rng) = (Device::holding(seed, &[]), fastrand::Rng::with_seed(seed));
        let mut store = device.open(&TRUST, CAP_BYTES).unwrap().0;
        for bundle in &bundles {
            let (id, bytes) = (PayloadId([rng.u8(..3); 12]), vec![1; rng.usize(..6000)].into());
            let key = if rng.bool() { Key::Payload(id) } else { Key::Journal(id) };
            let cut = rng.u8(..8) == 0;
            device.disk.stop_after(if cut { rng.u64(..12) } else { 1000 });
            let outcome = match rng.u8(..5) {
                0 => store.write(&key, bytes),
                1 => store.append(&key, bytes).map(drop),
                2 => store.activate(bundle).inspect(|()| activated += 1),
                _ => store.remove(&key),
            };
            refused += usize::from(matches!(outcome, Err(StorageError::NoRoom(_))));
            if cut {
                device.disk.power_cut();
                store = device.open(&TRUST, CAP_BYTES).unwrap().0;
            }
            assert_eq!(store.usage().used_bytes, device.disk.used_bytes(), "seed {seed}");
            assert!(device.disk.peak_bytes() <= CAP_BYTES, "seed {seed}");
        }
    }
    assert!(activated > 1000 && refused > 1000, "{activated} activated, {refused} refused");
}

#[test]
fn a_full_disk_changes_nothing_and_work_resumes_when_it_has_room() {
    let device = Device::holding(0, &[&bundle("list", 1)]);
    let (store, _) = device.start();
    let (journal, before) = (Key::Journal(PayloadId([1; 12])), device.contents());
    device.disk.set_full(true);
    for outcome in [
        store.activate(&bundle("list", 2)),
        store.write(&payload(1), "bytes".into()),
        store.append(&journal, "bytes".into()).map(drop),
        store.save_trust(&ROTATED),
    ] {
        assert!(matches!(outcome, Err(StorageError::NoRoom(_))), "{outcome:?}");
    }
    assert_eq!((device.contents(), store.usage().used_bytes), (before, device.disk.used_bytes()));
    device.disk.set_full(false);
    store.activate(&bundle("list", 2)).unwrap();
    assert_eq!(store.usage().peak_bytes, device.disk.peak_bytes());
}

#[test]
fn directories_that_a_full_disk_could_not_hold_are_made_later() {
    let device = Device::holding(0, &[&bundle("list", 1)]);
    device.disk.remove_tree(&device.paths.active_dir());
    device.disk.set_full(true);
    let (store, _) = device.start();
    device.disk.set_full(false);
    store.activate(&bundle("list", 1)).unwrap();
    device.disk.power_cut();
    assert_eq!(device.shown("list"), Some(content("list", 1)));
}

#[test]
fn changes_spare_the_flash() {
    let device = Device::holding(0, &[&bundle("list", 1)]);
    let (store, _) = device.start();
    let cost = |change: &dyn Fn() -> Result<(), StorageError>| {
        let before = (device.disk.syncs(), store.usage().written_bytes);
        change().unwrap();
        (device.disk.syncs() - before.0, store.usage().written_bytes - before.1)
    };
    let journal = Key::Journal(PayloadId([1; 12]));
    assert_eq!(cost(&|| store.append(&journal, "one".into()).and_then(|_| sync(&store))), (2, 3));
    assert_eq!(cost(&|| store.append(&journal, "two".into()).and_then(|_| sync(&store))), (1, 3));
    assert_eq!(cost(&|| store.remove(&journal)), (0, 0));

    let bytes = bytes::Bytes::from(vec![7; 100_000]);
    let bundle = signed(&TRUST, "list", 2, bytes.clone());
    let release = Key::Release(class("list"), bundle.release().version);
    let (syncs, written_bytes) = cost(&|| {
        store.write(&release, "release".into())?;
        store.write(&payload(1), "patch".into())?;
        store.activate(&bundle)
    });
    assert!(syncs == 5 && written_bytes < 102_000, "{syncs} syncs, {written_bytes} bytes");
    // The release, the patch, the floor's second copy, and the cache's directory.
    assert_eq!(cost(&|| sync(&store)), (4, 0));
    store.save_trust(&ROTATED).unwrap();
    let (syncs, written_bytes) = cost(&|| store.activate(&signed(&ROTATED, "list", 2, bytes.clone())));
    assert!(syncs == 2 && written_bytes < 3000, "{syncs} syncs, {written_bytes} bytes");
}

#[test]
fn a_wiped_device_starts_on_a_full_disk_and_locks_its_directories_once_they_can_be_made() {
    for keeps_floor in [true, false] {
        let device = Device::holding(0, &[&bundle("list", 2)]);
        device.disk.remove_tree(&device.paths.data);
        if !keeps_floor {
            device.disk.remove_tree(&device.paths.floor);
        }
        device.disk.set_full(true);
        let (store, _) = device.start();
        assert!(matches!(store.activate(&bundle("list", 2)), Err(StorageError::NoRoom(_))));
        assert!(store.lock_data().is_err());
        device.disk.set_full(false);
        store.activate(&bundle("list", 2)).unwrap();
        for dir in [&device.paths.data, &device.paths.floor] {
            assert!(device.disk.lock(dir, Wait::No).is_err());
        }
        device.disk.power_cut();
        assert_eq!(device.shown("list"), Some(content("list", 2)));
    }
}

#[test]
fn a_daemon_that_could_take_no_lock_never_undoes_the_work_of_one_that_came_later() {
    let device = Device::blank(0);
    device.disk.set_full(true);
    let (first, _) = device.start();
    device.disk.set_full(false);
    let (second, _) = device.start();
    second.activate(&bundle("list", 2)).unwrap();
    let before = device.contents();
    let meddle = || [first.activate(&bundle("list", 1)), first.withdraw(&class("list")), first.save_trust(&TRUST)];
    assert!(meddle().iter().all(Result::is_err));
    drop(second);
    assert!(meddle().iter().all(Result::is_err));
    assert_eq!(device.contents(), before);
}
