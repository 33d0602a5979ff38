//! Staged and scheduled releases in the simulator, beside the issuer's rotations and faults.

use bytes::Bytes;
use driftcast_lab::record::EventKind;
use driftcast_lab::scenario::{Action, GroupSpec, PromotionSpec, RotationSpec};
use driftcast_lab::score;
use driftcast_lab::sim::{Rig, Story};

const ALL: &str = "issuer t0 g0";

/// A rig in which a bundle has just been staged for g0 and not for t0, with the general bundle and the staged one.
fn staged(not_before_s: Option<f64>) -> (Rig, Bytes, Bytes) {
    let mut rig = Rig::seeded(1).trucks(1);
    rig.spec.devices.push(GroupSpec { prefix: "g".into(), count: 1, groups: vec!["x".into()], ..GroupSpec::default() });
    let (general, staged) = (rig.preinstall("list", 5_000), rig.noise(5_000));
    rig.wait(5.0);
    rig.publish_bytes("list", staged.clone(), false);
    (rig.spec.bundles[1].stage, rig.spec.bundles[1].not_before_s) = (Some("group:x".into()), not_before_s);
    rig.meet(ALL, 25.0);
    (rig, general, staged)
}

fn promote(rig: &mut Rig) {
    let at_s = rig.now_s();
    rig.spec.bundles[1].promotions.push(PromotionSpec { at_s, stage: None });
}

#[track_caller]
fn assert_ends_with(rig: &Rig, [outside, inside]: [&Bytes; 2]) -> Story {
    let story = rig.run();
    let scores = score::judge(&story.scenario, story.events().iter().cloned().map(Ok)).unwrap().scores;
    assert!(scores.ok, "{scores}");
    assert!(story.active_bytes("t0", "list").as_ref() == Some(outside), "t0 runs another bundle");
    assert!(story.active_bytes("g0", "list").as_ref() == Some(inside), "g0 runs another bundle");
    story
}

#[test]
fn a_stage_outlasts_a_rotation_and_is_then_promoted() {
    let (mut rig, general, staged) = staged(None);
    rig.spec.rotations.push(RotationSpec { at_s: rig.now_s(), stolen_s: None });
    rig.meet(ALL, 30.0);
    assert_ends_with(&rig, [&general, &staged]);
    promote(&mut rig);
    rig.meet(ALL, 30.0);
    assert_ends_with(&rig, [&staged, &staged]);
}

#[test]
fn a_rollback_or_a_revocation_of_keys_halts_a_stage() {
    for is_rollback in [true, false] {
        let (mut rig, general, _) = staged(None);
        if is_rollback {
            rig.publish_bytes("list", general.clone(), false);
            (rig.spec.bundles[2].file, rig.spec.bundles[2].rollback) = (rig.spec.bundles[0].file.clone(), true);
        } else {
            rig.spec.rotations.push(RotationSpec { at_s: 40.0, stolen_s: Some(35.0) });
        }
        rig.meet(ALL, 60.0);
        assert_ends_with(&rig, [&general, &general]);
    }
}

#[test]
fn a_promotion_keeps_the_date_and_the_issuer_signs_once_it_is_back() {
    let (mut rig, general, staged) = staged(Some(200.0));
    promote(&mut rig);
    rig.meet(ALL, 30.0);
    rig.fault("issuer", Action::PowerLoss, 200.0);
    rig.power_loss("t0");
    assert_ends_with(&rig, [&general, &general]);
    rig.wait(300.0);
    let story = assert_ends_with(&rig, [&staged, &staged]);
    let own = story.events().iter().filter(|event| matches!(event.kind, EventKind::Promoted { promotion: None, .. }));
    assert_eq!(Vec::from_iter(own.map(|event| event.t)), [260.0]);
}

#[test]
fn an_issuer_that_has_lost_its_state_does_not_promote() {
    let (mut rig, general, staged) = staged(None);
    rig.fault("issuer", Action::Wipe, 1.0);
    promote(&mut rig);
    rig.meet(ALL, 30.0);
    let story = assert_ends_with(&rig, [&general, &staged]);
    assert!(story.events().iter().any(|event| matches!(event.kind, EventKind::Refused { promotion: 1, .. })));
}
