//! Failures that the explorer found, each cut down to a story.

use driftcast_lab::explore::explore;
use driftcast_lab::scenario::{Behaviour, LinkSpec, RotationSpec};
use driftcast_lab::sim::Rig;

/// Trucks on a link of this rate and MTU, which loses a fifth of its frames.
fn slow_fleet(seed: u64, trucks: u32, rate_bps: u64, mtu: usize) -> Rig {
    let mut rig = Rig::seeded(seed).trucks(trucks);
    let link = LinkSpec { rate_bps, mtu, ..rig.spec.links["v2v"].clone() };
    rig.spec.links.insert("v2v".into(), link);
    rig.spec.stamp_bits = Some(8);
    rig
}

fn publish_ordinary(rig: &mut Rig, class: &str, len: usize) {
    let bytes = rig.noise(len);
    rig.publish_bytes(class, bytes, false);
}

/// For each of several seeds, every honest truck must end the story with the latest bundle of every class.
fn assert_delivered(story: impl Fn(u64) -> Rig) {
    for seed in 0..4 {
        let story = story(seed).run();
        let scenario = &story.scenario;
        for id in scenario.roster.ids().filter(|id| scenario.is_honest(*id)) {
            let truck = scenario.roster.name(id);
            for class in scenario.classes().into_iter().filter(|class| scenario.takes(id, class)) {
                let latest = scenario.bundles.iter().rposition(|bundle| bundle.class == class).unwrap();
                assert!(
                    story.active_bytes(truck, class) == scenario.read_bundle(latest).ok(),
                    "seed {seed}: {truck} lacks {class}"
                );
            }
        }
    }
}

#[test]
fn a_payload_first_served_as_a_second_choice_is_not_starved_by_a_greedy_neighbour() {
    assert_delivered(|seed| {
        let mut rig = slow_fleet(seed, 6, 4_000, 1400).hostile("t5", Behaviour::Greedy, Some(50));
        for (class, len) in [("large", 2_900), ("small", 200), ("middle", 2_300)] {
            rig.publish(class, len);
        }
        rig.meet("issuer t0..t5", 600.0);
        rig
    });
}

#[test]
fn a_black_hole_cannot_silence_the_only_holder_on_a_slow_link() {
    assert_delivered(|seed| {
        let mut rig = slow_fleet(seed, 4, 4_000, 200).hostile("t3", Behaviour::BlackHole, Some(50));
        rig.publish("list", 2_000);
        rig.meet("issuer t0..t3", 300.0);
        rig
    });
}

#[test]
fn false_inventories_cannot_fill_a_channel_with_statements() {
    assert_delivered(|seed| {
        let mut rig = slow_fleet(seed, 9, 16_000, 200).hostile("t8", Behaviour::Impersonate, Some(50));
        rig.spec.links.get_mut("v2v").unwrap().latency_ms = 600.0;
        for class in ["a", "b", "c"] {
            publish_ordinary(&mut rig, class, 8_000);
        }
        rig.meet("issuer t0..t8", 600.0);
        rig
    });
}

#[test]
fn a_large_mtu_does_not_stall_a_slow_lossy_wire() {
    assert_delivered(|seed| {
        let mut rig = slow_fleet(seed, 12, 8_000, 9000);
        let wire = rig.spec.links.get_mut("v2v").unwrap();
        (wire.shared, wire.loss, wire.loss_burst) = (Some(false), 0.3, Some(4.0));
        rig.publish("list", 10_000);
        rig.wait(10.0);
        (0..12).for_each(|truck| rig.begin_meeting("v2v", &format!("issuer t{truck}"), 600.0));
        rig.wait(600.0);
        rig
    });
}

#[test]
fn a_tiny_urgent_release_does_not_take_over_a_fast_beam() {
    assert_delivered(|seed| {
        let mut rig = slow_fleet(seed, 1, 200_000, 200);
        rig.spec.links.get_mut("v2v").unwrap().senders = Some(vec!["issuer".into()]);
        rig.publish("tiny", 150);
        publish_ordinary(&mut rig, "maps", 250_000);
        rig.meet("issuer t0", 150.0);
        rig
    });
}

#[test]
fn publications_queued_across_a_wipe_of_the_issuer_get_different_versions() {
    let mut rig = slow_fleet(1, 1, 3_000_000, 1400);
    rig.wait(1.0);
    rig.publish("list", 100);
    let second = rig.publish("list", 200);
    rig.wait(0.1);
    rig.fault("issuer", driftcast_lab::scenario::Action::Wipe, 0.1);
    rig.meet("issuer t0", 10.0);
    assert_eq!(rig.run().active_bytes("t0", "list"), Some(second));
}

/// Returns the story, in which t1 joins the yard 100 s after the forger, and the time at which it joins.
fn yard_with_forger(seed: u64) -> (driftcast_lab::sim::Story, f64) {
    let mut rig = Rig::seeded(seed).trucks(20).hostile("t0", Behaviour::ForgeRelease, Some(50));
    rig.publish("urgent", 1_000);
    ["a", "b", "c", "d"].into_iter().for_each(|class| publish_ordinary(&mut rig, class, 1_000));
    rig.meet("issuer t2..t19", 10.0);
    rig.meet("t0 t2..t19", 100.0);
    let joined_s = rig.now_s();
    rig.meet("t0..t19", 10.0);
    (rig.run(), joined_s)
}

#[test]
fn forged_offers_keep_a_yard_nearly_idle_and_a_newcomer_is_still_answered() {
    for seed in 0..4 {
        let (story, joined_s) = yard_with_forger(seed);
        // An idle yard carries 8 frames a second, and each draws 50 forgeries.
        let frames_per_s = story.totals("t2").hostile_frames / 50 / 110;
        assert!(frames_per_s < 30, "seed {seed}: {frames_per_s} frames a second");
        for (class, most_s) in [("urgent", 1.5), ("a", 6.0), ("b", 6.0), ("c", 6.0), ("d", 6.0)] {
            let waited_s = story.activations_s("t1", class)[0] - joined_s;
            assert!(waited_s < most_s, "seed {seed}: {class} took {waited_s} s");
        }
    }
}

#[test]
fn small_payloads_leave_a_fast_beam_to_a_checkpoint() {
    assert_delivered(|seed| {
        let mut rig = slow_fleet(seed, 2, 160_000, 200);
        rig.spec.links.get_mut("v2v").unwrap().senders = Some(vec!["issuer".into()]);
        publish_ordinary(&mut rig, "small", 1_000);
        let mut large = rig.noise(170_000).to_vec();
        rig.publish_bytes("large", large.clone().into(), false);
        large.extend(rig.noise(4_000));
        rig.publish_bytes("large", large.into(), false);
        rig.wait(5.0);
        rig.meet("issuer t0 t1", 60.0);
        rig
    });
}

#[test]
fn a_small_checkpoint_crosses_a_slow_beam_that_also_carries_its_patch() {
    for (rate_bps, len, urgent) in [(4_000, 10_000, false), (16_000, 40_000, false), (4_000, 10_000, true)] {
        assert_delivered(|seed| {
            let mut rig = slow_fleet(seed, 8, rate_bps, 200);
            rig.spec.links.get_mut("v2v").unwrap().senders = Some(vec!["issuer".into()]);
            let mut list = rig.noise(len).to_vec();
            rig.publish_bytes("list", list.clone().into(), false);
            list.extend(rig.noise(100));
            rig.publish_bytes("list", list.into(), urgent);
            rig.wait(5.0);
            rig.meet("issuer t0..t7", 600.0);
            rig
        });
    }
}

#[test]
fn junk_on_a_slow_radio_does_not_pass_for_a_holder_that_is_serving_others() {
    assert_delivered(|seed| {
        let mut rig = slow_fleet(seed, 6, 4_700, 200).hostile("t5", Behaviour::Junk, Some(5));
        rig.spec.links.get_mut("v2v").unwrap().loss = 0.03;
        rig.publish("list", 6_000);
        rig.meet("issuer t1..t4", 200.0);
        rig.meet("issuer t0..t5", 300.0);
        rig
    });
}

#[test]
fn an_urgent_release_leaves_another_class_enough_of_a_beam_for_its_deadline() {
    for (rate_bps, loss, urgent_len, len) in [(19_000, 0.23, 18_000, 5_000), (91_000, 0.0, 1_700, 67_000)] {
        assert_delivered(|seed| {
            let mut rig = slow_fleet(seed, 4, rate_bps, 256);
            let link = rig.spec.links.get_mut("v2v").unwrap();
            (link.senders, link.loss) = (Some(vec!["issuer".into()]), loss);
            let (urgent, mut list) = (rig.noise(urgent_len), rig.noise(len).to_vec());
            rig.publish_bytes("list", list.clone().into(), false);
            list.extend(rig.noise(100));
            rig.publish_bytes("list", list.into(), false);
            rig.publish_bytes("revocations", urgent, true);
            rig.wait(5.0);
            rig.meet("issuer t0..t3", 600.0);
            rig
        });
    }
}

#[test]
fn an_overdue_probe_goes_although_liars_keep_the_windows_shut() {
    for seed in [5_261, 5_274] {
        let failures = driftcast_lab::explore::explore(seed..seed + 1, 1, &|_, _| {});
        assert!(failures.is_empty(), "{failures:?}");
    }
}

#[test]
fn made_up_equals_do_not_take_the_only_sources_share_of_answers() {
    assert_delivered(|seed| {
        let rig = slow_fleet(seed, 4, 4_000, 256).hostile("t2", Behaviour::Silencer, Some(50));
        let mut rig = rig.hostile("t3", Behaviour::Echo, Some(50));
        rig.spec.links.get_mut("v2v").unwrap().loss = 0.01;
        for class in 0..25 {
            let bytes = rig.noise(100);
            rig.publish_bytes(&format!("c{class}"), bytes, true);
        }
        rig.meet("issuer t0..t3", 600.0);
        rig
    });
}

#[test]
fn retries_leave_a_spent_budget_enough_for_the_revocation() {
    // A radio with a long round trip, twice, and then a wire with contacts of a few seconds.
    passes_hold(&[12_000_112, 12_000_328, 12_000_568]);
}

#[test]
fn contacts_of_a_few_frames_add_up_although_two_budgets_are_spent() {
    // Three radios, and then four wires.
    passes_hold(&[1_344, 41_000_784, 70_000_616, 12_000_287, 12_000_318, 41_001_864, 50_001_225]);
}

fn passes_hold(seeds: &[u64]) {
    for &seed in seeds {
        let failures = driftcast_lab::explore::passes(seed..seed + 1, 1, &|_, _| {});
        assert!(failures.is_empty(), "explore --passes --seed {seed}: {failures:?}");
    }
}

#[test]
fn a_withheld_release_does_not_delay_the_one_that_a_neighbour_has() {
    for seed in [9_200_625, 7_000_704, 5_079, 5_671] {
        let failures = driftcast_lab::explore::explore(seed..seed + 1, 1, &|_, _| {});
        assert!(failures.is_empty(), "explore --seed {seed}: {failures:?}");
    }
}

#[test]
fn a_story_that_is_cut_off_expects_no_backlog_of_a_stopped_issuer() {
    let failures = driftcast_lab::explore::explore(70_000_950..70_000_951, 1, &|_, _| {});
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn holders_remember_an_asker_that_a_flood_seldom_lets_speak() {
    let failures = explore(70_000_617..70_000_618, 1, &|_, _| {});
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn a_long_probe_that_replays_draw_does_not_keep_new_keys_off_a_slow_radio() {
    assert_delivered(|seed| {
        let mut rig = slow_fleet(seed, 3, 6_200, 200).hostile("t2", Behaviour::Echo, Some(50));
        let link = rig.spec.links.get_mut("v2v").unwrap();
        (link.latency_ms, link.frame_overhead, link.loss) = (50.0, 0, 0.0);
        let list = rig.preinstall("list", 200);
        publish_ordinary(&mut rig, "rules", 330);
        for stolen_s in [None, None, None, None, Some(45.0)] {
            rig.wait(10.0);
            rig.spec.rotations.push(RotationSpec { at_s: rig.now_s(), stolen_s });
        }
        rig.wait(10.0);
        rig.publish_bytes("list", [&list[..], b"1234567"].concat().into(), false);
        rig.wait(10.0);
        rig.meet("issuer t0..t2", 600.0);
        rig
    });
}
