//! Rotations and revocations in the simulator, and how they are scored.

use driftcast_lab::record::{Digest, Event, EventKind};
use driftcast_lab::scenario::{Action, Behaviour, LinkSpec, RotationSpec};
use driftcast_lab::score::{self, Promise, Scores};
use driftcast_lab::sim::{Rig, Story};

fn rotate(rig: &mut Rig, stolen_s: Option<f64>) {
    rig.spec.rotations.push(RotationSpec { at_s: rig.now_s(), stolen_s });
}

fn judge(story: &Story, events: &[Event]) -> Scores {
    score::judge(&story.scenario, events.iter().cloned().map(Ok)).unwrap().scores
}

#[test]
fn a_revocation_reaches_a_truck_that_runs_a_thiefs_bundle_through_another_truck() {
    let mut rig = Rig::seeded(1).trucks(2);
    let list = rig.publish("list", 5_000);
    rig.meet("issuer t0 t1", 20.0);
    rotate(&mut rig, Some(10.0));
    rig.meet("issuer t0", 10.0);
    assert_eq!(rig.run().active_bytes("t1", "list").unwrap(), "let the thief in");
    rig.meet("t0 t1", 10.0);
    let story = rig.run();
    assert_eq!(story.active_bytes("t1", "list"), Some(list));
    assert!(judge(&story, story.events()).ok);

    let mut unexplained = story.events().to_vec();
    unexplained.retain(|event| !matches!(event.kind, EventKind::Stolen { .. }));
    assert!(judge(&story, &unexplained).promises[&Promise::Integrity].violations > 0);
}

#[test]
fn a_heartbeat_follows_a_rotation_at_once() {
    let mut rig = Rig::seeded(1).trucks(1);
    rig.preinstall("list", 100);
    rig.wait(5.0);
    rig.fault("t0", Action::Wipe, 0.0);
    rig.wait(1.0);
    // Only a heartbeat from after its start lets the wiped truck activate, and the regular one is due at 60 s.
    rotate(&mut rig, None);
    rig.meet("issuer t0", 10.0);
    assert!(rig.run().active_bytes("t0", "list").is_some());
}

#[test]
fn signing_a_superseded_bundle_again_is_scored_as_going_backward() {
    let mut rig = Rig::seeded(1).trucks(1);
    let old = rig.preinstall("list", 100);
    rig.publish("list", 100);
    rig.wait(5.0);
    rotate(&mut rig, None);
    rig.wait(5.0);
    let story = rig.run();
    let mut events = story.events().to_vec();
    assert!(judge(&story, &events).ok);
    for event in &mut events {
        if let EventKind::Resigned { sha256, .. } = &mut event.kind {
            *sha256 = Digest(driftcast_core::sha256(&old));
        }
    }
    assert_eq!(judge(&story, &events).promises[&Promise::Monotonic].violations, 1);
}

/// Eight trucks tune in to a slow beam this long after five rotations, and must have the list ten minutes later.
fn assert_beam_catches_up(after_s: f64) {
    let mut rig = Rig::seeded(1).trucks(8);
    let beam = rig.spec.links.get_mut("v2v").unwrap();
    (beam.rate_bps, beam.mtu, beam.senders) = (4_000, 200, Some(vec!["issuer".into()]));
    let list = rig.publish("list", 2_000);
    for _ in 0..5 {
        rig.wait(10.0);
        rotate(&mut rig, None);
    }
    rig.wait(after_s);
    rig.meet("issuer t0..t7", 600.0);
    let story = rig.run();
    for truck in (0..8).map(|number| format!("t{number}")) {
        assert!(story.active_bytes(&truck, "list").as_ref() == Some(&list), "{truck} lacks the list");
    }
}

#[test]
fn a_slow_beam_brings_devices_through_several_rotations_in_a_row() {
    assert_beam_catches_up(0.0);
}

#[test]
fn a_slow_beam_brings_devices_through_several_old_rotations() {
    assert_beam_catches_up(7.0 * 3600.0);
}

/// The liar stretches the time between regular beacons to two minutes, and poses as a neighbour that has just asked.
#[test]
fn a_false_crowd_on_a_slow_radio_seldom_holds_a_truck_behind_four_rotations() {
    let is_delivered = |seed: &u64| {
        let mut rig = Rig::seeded(*seed).trucks(2).hostile("t1", Behaviour::BlackHole, Some(50));
        let radio = rig.spec.links.get_mut("v2v").unwrap();
        (radio.rate_bps, radio.loss, radio.loss_burst, rig.spec.stamp_bits) = (4_000, 0.28, None, Some(6));
        rig.publish("list", 150);
        for _ in 0..4 {
            rig.wait(10.0);
            rotate(&mut rig, None);
        }
        rig.wait(10.0);
        rig.meet("issuer t0 t1", 600.0);
        rig.run().active_bytes("t0", "list").is_some()
    };
    let delivered = (0..200).filter(is_delivered).count();
    assert!(delivered >= 198, "{delivered} of 200");
}

#[test]
fn a_truck_that_a_liar_keeps_answering_still_gets_to_ask() {
    for seed in 0..4 {
        let mut rig = Rig::seeded(seed).trucks(8).hostile("t7", Behaviour::Impersonate, Some(50));
        let radio = rig.spec.links["v2v"].clone();
        rig.spec.links.insert("slow".into(), LinkSpec { rate_bps: 4_000, mtu: 256, loss: 0.0, ..radio });
        rig.spec.stamp_bits = Some(6);
        for class in ["a", "b", "c", "d", "e", "f"] {
            rig.publish(class, 500);
        }
        for _ in 0..3 {
            rig.wait(10.0);
            rotate(&mut rig, None);
        }
        rig.meet("issuer t0..t6", 20.0);
        rotate(&mut rig, None);
        rig.wait(5.0);
        rig.begin_meeting("slow", "issuer t0..t7", 600.0);
        rig.wait(600.0);
        let story = rig.run();
        let sent = &story.totals("t0").extra["sent_bytes_by_use"]["slow"];
        assert!(sent["offers"].as_u64() > Some(40), "seed {seed}: {sent}");
    }
}

#[test]
fn what_the_issuers_relay_gave_up_to_save_a_root_on_a_full_disk_is_handed_to_it_again() {
    let mut rig = Rig::seeded(1).trucks(1);
    rig.spec.stamp_bits = Some(6);
    let list = rig.publish("list", 5_000);
    rig.wait(30.0);
    rotate(&mut rig, None);
    rig.wait(0.02);
    rig.fault("issuer", Action::DiskFull, 7.0);
    rig.wait(100.0);
    rig.meet("issuer t0", 30.0);
    assert_eq!(rig.run().active_bytes("t0", "list"), Some(list));
}

#[test]
fn a_rebuilt_issuers_winner_that_is_signed_again_above_a_thiefs_release_is_in_the_record() {
    let mut rig = Rig::seeded(1).trucks(1);
    rig.spec.stamp_bits = Some(6);
    rig.publish("list", 5_000);
    rig.meet("issuer t0", 30.0);
    rig.fault("issuer", Action::Wipe, 10.0);
    rig.wait(20.0);
    let list = rig.publish("list", 5_000);
    rig.wait(5.0);
    rig.meet("issuer t0", 30.0);
    rig.spec.rotations.push(RotationSpec { at_s: 100.0, stolen_s: Some(10.0) });
    rig.wait(20.0);
    let story = rig.run();
    assert_eq!(story.active_bytes("t0", "list"), Some(list));
    assert!(judge(&story, story.events()).ok);
}
