//! The patch log from issuer to device: what undoing, following, catching up and joining cost.

use driftcast_core::Bytes;
use driftcast_lab::scenario::LinkSpec;
use driftcast_lab::sim::{Rig, Story};

/// A fleet with a clean radio, and a clean beam of 500 bytes a second.
fn fleet(trucks: u32, radio_bps: u64) -> Rig {
    let mut rig = Rig::seeded(1).trucks(trucks);
    let senders = Some(vec!["issuer".into()]);
    let beam = LinkSpec { rate_bps: 4000, mtu: 340, frame_overhead: 20, senders, ..LinkSpec::default() };
    rig.spec.links.insert("sat".into(), beam);
    let radio = rig.spec.links.get_mut("v2v").unwrap();
    (radio.rate_bps, radio.loss) = (radio_bps, 0.0);
    rig
}

/// Replaces `len` bytes of `list` and publishes it.
fn change(rig: &mut Rig, list: &mut Bytes, len: usize, urgent: bool) {
    let (mut bytes, new) = (list.to_vec(), rig.noise(len));
    let at = (usize::from(new[0]) * 251 + usize::from(new[1])) * 7 % (list.len() - len);
    bytes[at..at + len].copy_from_slice(&new);
    *list = bytes.into();
    rig.publish_bytes("list", list.clone(), urgent);
}

fn listen(rig: &mut Rig, devices: &str, for_s: f64) {
    rig.begin_meeting("sat", &format!("issuer {devices}"), for_s);
    rig.wait(for_s + 1.0);
}

#[track_caller]
fn assert_has(story: &Story, device: &str, list: &Bytes, context: &str) {
    assert!(story.active_bytes(device, "list").as_ref() == Some(list), "{device} lacks the list: {context}");
}

#[test]
fn undoing_a_mistake_takes_a_few_frames_whether_or_not_a_device_took_it() {
    for len in [40_000, 300_000] {
        for (mistake, edits) in ["empty", "cut short", "padded", "another file", "two in a row"]
            .into_iter()
            .flat_map(|mistake| [(mistake, 0), (mistake, 100)])
        {
            let mut rig = fleet(3, 3_000_000);
            let mut list = rig.preinstall("list", len);
            change(&mut rig, &mut list, 300, true);
            rig.meet("issuer t0..t2", 5.0);
            // t2 misses this step, and goes from the one before straight to the mistake.
            change(&mut rig, &mut list, 200, true);
            rig.meet("issuer t0 t1", 5.0);
            let wrong = match mistake {
                "empty" => vec![Bytes::new()],
                "cut short" => vec![list.slice(..len * 9 / 10)],
                "padded" => vec![[list.clone(), rig.noise(len / 10)].concat().into()],
                "another file" => vec![rig.noise(len)],
                _ => vec![rig.noise(len / 2), list.slice(..100)],
            };
            for bytes in wrong {
                rig.publish_bytes("list", bytes, true);
                rig.meet("issuer t1 t2", 8.0);
            }
            rig.power_loss("t1");
            rig.wait(3600.0);
            if edits == 0 {
                rig.publish_bytes("list", list.clone(), true)
            } else {
                change(&mut rig, &mut list, edits, true)
            }
            rig.wait(5.0);
            listen(&mut rig, "t0 t1", 4.0);
            listen(&mut rig, "t2", 12.0);
            let story = rig.run();
            for device in ["t0", "t1", "t2"] {
                assert_has(&story, device, &list, &format!("{len} bytes, {mistake}, then {edits} changed"));
            }
        }
    }
}

#[test]
fn a_tiny_step_needs_only_its_statement() {
    let mut rig = fleet(1, 3_000_000);
    let mut list = rig.preinstall("list", 300_000);
    change(&mut rig, &mut list, 20, true);
    rig.meet("issuer t0", 3.0);
    let story = rig.run();
    assert_has(&story, "t0", &list, "on the radio");
    let learned_s =
        story.events_of("t0").filter(|event| format!("{:?}", event.kind).starts_with("Learned")).last().unwrap().t;
    assert!(story.activations_s("t0", "list")[0] - learned_s < 0.1);
}

#[test]
fn a_follower_never_fetches_history_again_and_can_always_serve_a_newcomer() {
    // These cross new checkpoints, and cuts and joins of segments, with the checkpoint in the stream and outside it.
    for (len, step) in [(30_000, 2_000), (400_000, 15_000)] {
        let mut rig = fleet(41, 500_000);
        let mut list = rig.preinstall("list", len);
        let mut lists = Vec::new();
        for number in 1..=40 {
            change(&mut rig, &mut list, step, false);
            rig.wait(5.0);
            if number % 4 != 1 {
                rig.meet("issuer t0", 1.5);
                rig.power_loss("t0");
                rig.wait(5.0);
                rig.meet(&format!("t0 t{number}"), 14.0);
                lists.push((format!("t{number}"), list.clone()));
            }
        }
        let story = rig.run();
        lists.iter().for_each(|(device, list)| assert_has(&story, device, list, &format!("{len} bytes")));
        // A symbol holds over 300 bytes, and each step may end in one that it does not fill.
        let symbols = story.totals("t0").extra["counters"]["symbols_accepted"].as_u64().unwrap();
        assert!(symbols <= 40 * (step as u64 / 300 + 3), "{symbols} symbols for steps of {step}");
        // The bytes also count proofs, the newcomers' requests, and symbols that were sent after enough had come.
        let received_bytes = story.totals("t0").received_bytes["v2v"];
        assert!(received_bytes < 40 * (step as u64 * 3 / 2 + 4500), "{received_bytes} bytes for steps of {step}");
    }
}

#[test]
fn a_newcomer_finishes_however_often_its_class_is_published() {
    // Each takes over 20 s on this radio, and must be done while the storm lasts. The last is wholly new each time, so
    // only its urgency lets a device finish one that has been superseded.
    // The second has its checkpoint replaced before it can be fetched.
    for (len, step, count, urgent) in
        [(60_000, 1_500, 60, false), (140_000, 1_500, 120, false), (70_000, 69_000, 60, true)]
    {
        let mut rig = fleet(1, 25_000);
        let mut list = rig.publish("list", len);
        rig.wait(2.0);
        rig.begin_meeting("v2v", "issuer t0", 2.0 * f64::from(count));
        for _ in 0..count {
            change(&mut rig, &mut list, step, urgent);
            rig.wait(2.0);
        }
        let first_s = rig.run().activations_s("t0", "list").first().copied();
        assert!(first_s.is_some_and(|at_s| at_s < 2.0 * f64::from(count)), "{len} bytes: {first_s:?}");
    }
}

#[test]
fn a_newcomer_on_a_beam_keeps_its_progress_while_steps_are_published() {
    let mut rig = fleet(1, 3_000_000);
    let mut list = rig.publish("list", 40_000);
    // No one burst has a third of it.
    for _ in 0..5 {
        rig.wait(600.0);
        listen(&mut rig, "t0", 25.0);
        change(&mut rig, &mut list, 300, true);
    }
    rig.wait(5.0);
    listen(&mut rig, "t0", 10.0);
    assert_has(&rig.run(), "t0", &list, "after five bursts");
}

#[test]
fn a_return_to_any_of_the_last_16_versions_needs_only_its_statement() {
    for back in [3, 15] {
        let mut rig = fleet(1, 3_000_000);
        let mut lists = Vec::new();
        for seed in 0..16 {
            let mut list = vec![0; 50_000];
            fastrand::Rng::with_seed(seed).fill(&mut list);
            let list = Bytes::from(list);
            rig.publish_bytes("list", list.clone(), false);
            rig.meet("issuer t0", 5.0);
            lists.insert(0, list);
        }
        rig.publish_bytes("list", lists[back].clone(), true);
        rig.wait(5.0);
        listen(&mut rig, "t0", 4.0);
        assert_has(&rig.run(), "t0", &lists[back], &format!("{back} back"));
    }
}
