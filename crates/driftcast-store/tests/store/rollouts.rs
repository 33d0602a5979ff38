//! One statement describes a general and a staged release, and the floor must tell which of them was active.

use driftcast_core::sha256;
use driftcast_core::statement::{Audience, ReleaseBody, Rollout, RolloutTerms};
use driftcast_core::storage::{Key, Storage, VerifiedBundle};

use crate::old_floors::activate;
use crate::rig::*;

/// The general and the staged release of one statement. Every counter gives the same two bundles.
fn rollout(counter: u64) -> [VerifiedBundle; 2] {
    let (general, staged) = (content("list", 1), content("list", 2));
    let plain = ReleaseBody::clone(signed(&TRUST, "list", counter, general.clone()).release());
    let terms = RolloutTerms { audience: Audience::default(), not_before: None };
    let rollout =
        Rollout { terms, len: staged.len() as u64, sha256: sha256(&staged), delivery: plain.delivery.clone() };
    let general = sign(&TRUST, &ReleaseBody { rollout: Some(rollout.into()), ..plain }, general);
    let staged =
        VerifiedBundle::check(general.release().staged().unwrap().clone(), staged, &Default::default()).unwrap();
    [general, staged]
}

#[test]
fn a_power_cut_leaves_one_of_the_two_releases_and_never_takes_the_staged_one_back() {
    let [general, staged] = rollout(100);
    let mut outcomes = [0, 0];
    for (seed, operation) in (0..8).flat_map(|seed| (0..40).map(move |operation| (seed, operation))) {
        let device = Device::holding(seed, &[&general]);
        let (store, _) = device.start();
        device.disk.stop_after(operation);
        let is_reported = activate(&store, &staged).is_ok();
        drop(store);
        device.disk.power_cut();
        device.disk.heal();
        let (store, recovered) = device.start();
        let is_staged = recovered.active[0].is_staged();
        assert!(is_staged || !is_reported);
        assert_eq!(store.activate(&general).is_err(), is_staged);
        outcomes[usize::from(is_staged)] += 1;
    }
    assert!(outcomes.iter().all(|count| *count > 0), "{outcomes:?}");
}

#[test]
fn a_lost_staged_bundle_is_not_replaced_by_the_general_one() {
    let [general, staged] = rollout(100);
    let device = Device::holding(0, &[&staged]);
    device.disk.remove_tree(&device.paths.data);
    let (store, recovered) = device.start();
    assert_eq!(recovered.releases, [general.release().clone()]);
    assert!(store.activate(&general).is_err());
    store.activate(&staged).unwrap();
}

#[test]
fn an_old_or_lost_floor_learns_from_the_data_which_release_was_active() {
    for active in rollout(100) {
        let device = Device::holding(0, &[&bundle("list", 3)]);
        let old_floor = device.disk.snapshot(&device.paths.floor);
        activate(&device.start().0, &active).unwrap();
        device.disk.restore(&old_floor);
        assert_eq!(device.start().1.active, [active.release().clone()]);
        device.disk.remove_tree(&device.paths.floor);
        assert_eq!(device.start().1.floor.minimums, [active.release().clone()]);
    }
}

#[test]
fn a_start_does_not_join_a_later_stage_of_the_active_bytes() {
    let ([_, active], [later, _]) = (rollout(100), rollout(300));
    let (device, later) = (Device::holding(0, &[]), later.release());
    let (store, _) = device.start();
    activate(&store, &active).unwrap();
    store.write(&Key::Release(later.class.clone(), later.version), later.statement().to_bytes().into()).unwrap();
    drop(store);
    assert_eq!(device.start().1.active, [active.release().clone()]);
}

#[test]
fn bytes_that_an_earlier_release_may_have_given_do_not_show_that_a_stage_was_joined() {
    let (earlier, [general, _]) = (bundle("list", 2), rollout(100));
    for (is_damaged, loses_floor) in [(true, false), (false, true), (true, true)] {
        let (device, later) = (Device::holding(0, &[]), general.release());
        let (store, _) = device.start();
        activate(&store, &earlier).unwrap();
        store.write(&Key::of_release(later), later.statement().to_bytes().into()).unwrap();
        is_damaged.then(|| store.write(&Key::of_release(earlier.release()), Default::default()).unwrap());
        drop(store);
        loses_floor.then(|| device.disk.remove_tree(&device.paths.floor));
        device.start().0.activate(&general).unwrap();
    }
}

#[test]
fn an_old_floor_rises_to_the_last_of_several_cached_versions_of_the_active_bytes() {
    let halt = signed(&TRUST, "list", 300, content("list", 1));
    let ([general, staged], [_, widened]) = (rollout(100), rollout(300));
    for [first, last] in [[general, halt], [staged, widened]] {
        let device = Device::holding(0, &[]);
        let (old_floor, (store, _)) = (device.disk.snapshot(&device.paths.floor), device.start());
        activate(&store, &first).unwrap();
        activate(&store, &last).unwrap();
        store.save_trust(&ROTATED).unwrap();
        drop(store);
        device.disk.restore(&old_floor);
        assert_eq!(device.start().1.active, [last.release().clone()]);
    }
}
