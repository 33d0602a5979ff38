//! A list's file grows in place. Whatever interrupts that, readers find a whole version, and never an earlier one.

use bytes::Bytes;
use driftcast_core::sha256;
use driftcast_core::statement::{Release, ReleaseBody};
use driftcast_core::storage::{Key, Recovered, Storage, VerifiedBundle};
use driftcast_store::{Store, inspect_with};
use sha2::{Digest, Sha256};

use crate::crashes::{ALL, at_every_operation};
use crate::rig::*;

/// Each version is the one before, and a few sectors more.
fn whole(counter: u64) -> VerifiedBundle {
    let bytes = Bytes::from_iter((1..=counter).flat_map(|counter| content("cards", counter)));
    let mut body = ReleaseBody::clone(signed(&TRUST, "cards", counter, bytes.clone()).release());
    body.delivery.is_list = true;
    sign(&TRUST, &body, bytes)
}

fn addition(counter: u64) -> VerifiedBundle {
    let (base, release) = (whole(counter - 1), whole(counter).release().clone());
    VerifiedBundle::appending(
        release,
        base.release(),
        Sha256::new_with_prefix(base.bytes()),
        content("cards", counter),
        &Default::default(),
    )
    .unwrap()
}

/// Opens the store, and checks that the file starts with the version that it reports.
fn start(device: &Device) -> (Store, u64) {
    let (store, Recovered { active, .. }) = device.open(&TRUST, NO_CAP).unwrap();
    let [release]: [Release; 1] = active.try_into().expect("the list is active");
    assert_eq!(sha256(&device.shown("cards").unwrap()[..release.len as usize]), release.sha256);
    (store, release.version.counter())
}

fn cache(store: &Store, release: &Release) {
    store.write(&Key::of_release(release), release.statement().to_bytes().into()).unwrap();
    sync(store).unwrap();
}

#[test]
fn an_interrupted_addition_leaves_the_old_or_the_new_version_and_never_takes_one_back() {
    let (first, second, third) = (whole(1), addition(2), whole(3));
    at_every_operation(&ALL, |trial| {
        let device = Device::holding(trial.seed, &[&first]);
        let (store, _) = start(&device);
        if trial.seed % 4 < 2 {
            cache(&store, second.release());
        }
        let (outcome, struck) = trial.strike(&device.disk, || store.activate(&second));
        let seen = inspect_with(&device.disk, &device.paths, &mut || ()).unwrap().state;
        let mut reported = if outcome.is_ok() { 2 } else { 1 };
        assert!(active_counter(&seen, "cards") >= Some(reported), "{trial:?}");
        drop(store);
        // The process is only killed at first, so recovery meets bytes that are not durable.
        if trial.seed % 2 == 0 {
            reported = reported.max(start(&device).1);
        }
        device.disk.power_cut();
        let (store, counter) = start(&device);
        assert!(counter >= reported, "{trial:?}");
        store.activate(&third).unwrap();
        assert_eq!(device.shown("cards").as_ref(), Some(third.bytes()));
        struck
    });
}

#[test]
fn an_addition_writes_only_itself_and_the_floor_and_must_follow_the_file() {
    let device = Device::holding(0, &[&whole(100)]);
    let (store, _) = start(&device);
    let before = store.usage().written_bytes;
    store.activate(&addition(101)).unwrap();
    assert!(store.usage().written_bytes - before < 8000);
    assert!(store.activate(&addition(103)).is_err() && store.activate(&addition(101)).is_err());
    assert_eq!(device.shown("cards").as_ref(), Some(whole(101).bytes()));
    let (base, later) = (whole(101), whole(102).release().clone());
    assert!(
        VerifiedBundle::appending(
            later,
            base.release(),
            Sha256::new_with_prefix(base.bytes()),
            "x".into(),
            &Default::default()
        )
        .is_none()
    );
}

#[test]
fn a_floor_from_a_snapshot_is_noticed_although_its_version_is_still_in_the_file() {
    let device = Device::holding(0, &[&whole(1)]);
    let (store, _) = start(&device);
    cache(&store, whole(2).release());
    // The file is as the daemon left it, and the floor as it was before.
    driftcast_store::Disk::append(&device.disk, &device.paths.active(&class("cards")), content("cards", 2)).unwrap();
    drop(store);
    assert_eq!(start(&device).1, 2);
}
