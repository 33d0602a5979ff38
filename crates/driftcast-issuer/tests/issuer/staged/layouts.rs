//! The patch log across stages, promotions and what cancels them, and the files behind it.

use std::collections::BTreeMap;

use driftcast_core::statement::{Audience, Release};
use driftcast_core::{Bytes, sha256};
use driftcast_issuer::KEPT_VERSIONS;

use super::{LIST, STAGE, Scene, revoking, runs};
use crate::support::station::{RADIO, Station};
use crate::support::{class, noise};

/// The bytes of steps from `held` to `release`, if it descends from that.
fn steps(held: &Release, release: &Release) -> Option<u64> {
    release.offset_of(held.tip()).map(|offset| release.log_len() - offset)
}

#[test]
fn a_revocation_goes_through_the_staged_steps_only_if_they_are_cheap() {
    for (changed, scene) in Scene::all() {
        let rollout = scene.stage(&scene.staged);
        let urgent = scene.rig.publish_urgent(LIST, &revoking(&scene.general, 40));
        let is_cheap = changed <= 200;
        assert_eq!(steps(rollout.staged().unwrap(), &urgent).is_some(), is_cheap, "{changed}");
        let most_bytes = if is_cheap { 700 } else { urgent.tail.len() as u64 };
        assert!(steps(&rollout, &urgent).is_some_and(|bytes| bytes <= most_bytes), "{changed}: {urgent:?}");
    }
}

#[test]
fn a_release_that_has_the_staged_change_goes_on_from_it_even_after_a_halt() {
    for is_halted in [false, true] {
        for (changed, scene) in Scene::all().filter(|(changed, _)| *changed > 200) {
            let rollout = scene.stage(&scene.staged);
            if is_halted {
                scene.halt();
            }
            let next = scene.rig.publish_urgent(LIST, &revoking(&scene.staged, 40));
            assert!(steps(rollout.staged().unwrap(), &next).is_some_and(|bytes| bytes < 100), "{changed}");
        }
    }
}

#[test]
fn widenings_and_the_promotion_add_no_payload_and_push_no_version_off_the_shelf() {
    for changed in [3_000, 20_000] {
        let scene = Scene::new(20_000, changed);
        let oldest = scene.rig.issuer.history().unwrap().iter().map(|record| record.version).min();
        let rollout = scene.stage(&scene.staged);
        for percent in 1..=KEPT_VERSIONS {
            let wider = scene.promote(format!("{percent}%,{STAGE}").parse().unwrap());
            assert!(wider.all_payloads().eq(rollout.all_payloads()));
        }
        let plain = scene.promote(Audience::EVERYONE);
        assert!(plain.payloads().eq(rollout.staged().unwrap().payloads()));
        // A beam plans by this, and an earlier program has yet to fetch the staged bytes.
        assert!(plain.recent_bytes >= Some(changed as u64), "{plain:?}");
        assert!(scene.rig.issuer.bundle(&class(LIST), oldest).is_ok());
    }
}

#[test]
fn no_position_ever_names_two_bytes_and_every_device_follows() {
    for seed in 0..4 {
        let (scene, mut dice) = (Scene::new(6_000, 0), fastrand::Rng::with_seed(seed));
        let (mut general, mut staged, mut log) = (scene.general.clone(), None::<Bytes>, BTreeMap::new());
        let (mut canary, mut outsider) = (scene.canary(), scene.outsider());
        for _ in 0..50 {
            let base = staged.clone().filter(|_| dice.bool()).unwrap_or(general.clone());
            let changed = dice.choice([20, 200, 900, 2_500, 6_000]).unwrap();
            let next = Bytes::from([&noise(dice.u64(..), changed), &base[changed..]].concat());
            let release = match (dice.u8(..6), staged.take()) {
                (0, Some(bundle)) => {
                    general = bundle;
                    scene.promote(Audience::EVERYONE)
                }
                (1, Some(_)) => scene.halt(),
                (2, _) => {
                    general = next;
                    scene.rig.publish_urgent(LIST, &general)
                }
                _ => scene.stage(staged.insert(next)),
            };
            let parcel = scene.rig.issuer.export().unwrap();
            for release in release.staged().into_iter().chain([&release]) {
                for (offsets, spec) in release.stretches() {
                    let payload = &parcel.payloads.iter().find(|it| spec.matches(&sha256(&it.bytes))).unwrap().bytes;
                    let bytes = &payload[(spec.len - (offsets.end - offsets.start)) as usize..];
                    for (position, byte) in release.positions(offsets).flatten().zip(bytes) {
                        assert_eq!(log.entry(position).or_insert(*byte), byte, "seed {seed}");
                    }
                }
            }
            [&mut canary, &mut outsider].into_iter().for_each(|device| scene.update(device));
            assert!(runs(&outsider, &general) && runs(&canary, staged.as_ref().unwrap_or(&general)), "seed {seed}");
        }
    }
}

#[test]
fn a_lost_staged_payload_withholds_no_general_release_and_follows_once_it_is_back() {
    let scene = Scene::new(20_000, 20_000);
    let id = scene.stage(&scene.staged).staged().unwrap().checkpoint.payload.id;
    let Scene { rig, .. } = &scene;
    let mut paths = rig.disk.files().into_iter().map(|(path, _)| path);
    let path = paths.find(|path| path.to_string_lossy().ends_with(&format!("{id}.payload"))).unwrap();
    let backup = rig.disk.snapshot(path.parent().unwrap());
    rig.disk.remove_tree(&path);
    assert_eq!(rig.issuer.export_with_gaps().unwrap().lacking, [class(LIST)]);

    let ((mut relay, feed), mut canary) = (Station::relay(rig), scene.canary());
    relay.meet(&mut canary, RADIO);
    assert!(runs(&canary, &scene.general));
    rig.disk.restore(&backup);
    rig.publish("other", &noise(9, 10));
    relay.tend(&feed);
    relay.meet(&mut canary, RADIO);
    assert!(runs(&canary, &scene.staged));
}
