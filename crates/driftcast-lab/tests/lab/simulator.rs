//! What the simulator itself promises: a record that depends on the scenario alone, and faults that really happen.

use std::process::Command;

use bytes::Bytes;
use driftcast_lab::link::Access;
use driftcast_lab::record::{Event, EventKind};
use driftcast_lab::scenario::{Action, Behaviour, LinkSpec, SECOND_US};
use driftcast_lab::score;
use driftcast_lab::sim::{Options, Rig, Story};

/// Ten minutes with every kind of link, fault and hostile device, and with patches as well as whole bundles.
fn eventful() -> Rig {
    let mut rig = Rig::seeded(11).trucks(29);
    for (n, behaviour) in Behaviour::ALL.into_iter().enumerate() {
        rig = rig.hostile(&format!("t{}", 16 + n), behaviour, (n % 4 != 3).then_some(5));
    }
    rig.spec.stamp_bits = Some(6);
    let link = |rate_bps, mtu| LinkSpec {
        rate_bps,
        mtu,
        frame_overhead: 20,
        latency_ms: 30.0,
        loss: 0.05,
        ..LinkSpec::default()
    };
    rig.spec.links.insert("sat".into(), LinkSpec { senders: Some(vec!["issuer".into()]), ..link(16_000, 340) });
    rig.spec.links.insert("wire".into(), LinkSpec { shared: Some(false), ..link(10_000_000, 1400) });
    let v2v = rig.spec.links.get_mut("v2v").unwrap();
    (v2v.loss_burst, v2v.access, v2v.queue_frames) = (Some(4.0), Some(Access::Csma), Some(100));

    let mut list = rig.preinstall("revocations", 60_000).to_vec();
    rig.begin_meeting("wire", "issuer t0", 600.0);
    rig.begin_meeting("wire", "t0 t1", 600.0);
    let mut rng = fastrand::Rng::with_seed(5);
    for turn in 0..100 {
        if turn % 20 == 2 {
            list.extend(rig.noise(300));
            rig.publish_bytes("revocations", list.clone().into(), true);
        }
        if turn % 45 == 5 {
            rig.publish("maps", 300_000);
        }
        if turn % 5 == 0 && turn < 80 {
            let (devices, from_s) =
                (if turn == 45 { "issuer".into() } else { format!("t{}", turn / 5) }, rig.now_s() / 2.0);
            let fault = rig.fault(&devices, Action::ALL[turn / 5 % 8], 7.0);
            (fault.from_s, fault.by_s) = (Some(from_s), Some(-5000.0));
        }
        rig.begin_meeting("sat", &format!("issuer t{}", rng.u32(..16)), 6.0);
        rig.begin_meeting("v2v", &format!("t{} t{}", rng.u32(..4), rng.u32(4..16)), 9.0);
        rig.meet(&format!("t{} t{} t{}", rng.u32(..8), rng.u32(8..16), rng.u32(12..29)), 6.0);
    }
    rig
}

fn assert_same(record: &[Event], expected: &[Event]) {
    record.iter().zip(expected).for_each(|(event, expected)| assert_eq!(event, expected));
    assert_eq!(record.len(), expected.len());
    assert!(record.iter().filter(|event| matches!(event.kind, EventKind::Activated { .. })).count() > 50);
}

#[test]
fn a_flooded_yard_has_the_same_record_when_its_frames_are_spread_over_threads() {
    for access in [Access::Csma, Access::Turns] {
        let mut rig = Rig::seeded(5).trucks(33).hostile("t30", Behaviour::Silencer, Some(20));
        rig = rig.hostile("t31", Behaviour::Greedy, Some(1)).hostile("t32", Behaviour::Junk, None);
        rig.spec.hostile[2].airtime = Some(0.1);
        rig.spec.links.get_mut("v2v").unwrap().access = Some(access);
        rig.begin_meeting("v2v", "t0..t19 t30..t32", 20.0);
        rig.begin_meeting("v2v", "t15..t29", 20.0);
        rig.publish("list", 3_000);
        rig.publish("rules", 10_000);
        rig.publish("maps", 100_000);
        rig.meet("issuer t0 t29", 3.0);
        rig.wait(17.0);
        let options = Options { threads: 4, window_us: SECOND_US, ..Options::default() };
        assert_same(rig.run_with(&options).events(), rig.run().events());
    }
}

#[test]
fn flooded_yards_that_are_wired_to_the_issuer_have_the_same_record_on_many_threads() {
    for access in [Access::Csma, Access::Turns] {
        let mut rig = Rig::seeded(6).trucks(22).hostile("t20", Behaviour::Silencer, Some(20));
        rig = rig.hostile("t21", Behaviour::Replay, Some(20));
        rig.spec.links.get_mut("v2v").unwrap().access = Some(access);
        let wire =
            LinkSpec { rate_bps: 10_000_000, mtu: 1400, latency_ms: 30.0, shared: Some(false), ..LinkSpec::default() };
        rig.spec.links.insert("wire".into(), wire);
        for (gate, yard) in [("issuer t0", "t0..t9 t20"), ("issuer t10", "t10..t19 t21")] {
            rig.begin_meeting("wire", gate, 12.0);
            rig.begin_meeting("v2v", yard, 12.0);
        }
        for class in ["maps", "list", "rules"] {
            rig.publish(class, 200_000);
            rig.wait(0.5);
        }
        rig.wait(11.0);
        assert_same(rig.run_with(&Options { threads: 4, ..Options::default() }).events(), rig.run().events());
    }
}

#[test]
fn a_checkpoint_of_text_takes_the_time_of_its_codec() {
    let mut rng = fastrand::Rng::with_seed(1);
    let words: Vec<String> = (0..500).map(|_| (0..rng.usize(2..10)).map(|_| rng.lowercase()).collect()).collect();
    let text = Vec::from_iter((0..100_000).map(|_| words[rng.usize(..words.len())].as_str())).join(" ");
    let [quick, slow] = [1.0, 11.0].map(|slowdown| {
        let mut rig = Rig::seeded(1).trucks(1);
        rig.spec.devices[0].slowdown = Some(slowdown);
        rig.publish_bytes("list", text.clone().into(), true);
        rig.meet("issuer t0", 10.0);
        rig.run().activations_s("t0", "list")[0]
    });
    // Its 650 KB take about 100 ms to expand, and would be charged 2 ms by their length alone.
    assert!((0.7..2.0).contains(&(slow - quick)), "{quick} and {slow}");
}

#[test]
fn the_record_is_the_same_for_any_threads_and_windows() {
    let rig = eventful();
    let one_piece = rig.run_with(&Options { window_us: u64::MAX, ..Options::default() });
    for (threads, window_us) in [(3, 30 * SECOND_US), (8, SECOND_US / 3)] {
        assert_same(rig.run_with(&Options { threads, window_us, ..Options::default() }).events(), one_piece.events());
    }
}

#[test]
fn turning_the_shortcuts_off_changes_nothing() {
    let rig = eventful();
    assert_same(rig.run().events(), rig.run_with(&Options { shortcuts: false, ..Options::default() }).events());
}

#[test]
fn counting_unheard_beacons_changes_neither_the_bytes_sent_nor_how_soon_trucks_notice_each_other() {
    const PAIRS: u32 = 200;
    let mut rig = Rig::seeded(3).trucks(2 * PAIRS);
    rig.publish("revocations", 500);
    rig.meet(&format!("issuer t0..t{}", PAIRS - 1), 10.0);
    rig.wait(100.0);
    rig.fault("t0..t9", Action::PowerLoss, 100.0);
    rig.fault("t10..t19", Action::Pause, 100.0);
    rig.wait(200.0);
    (0..PAIRS).for_each(|pair| rig.meet(&format!("t{pair} t{}", PAIRS + pair), 3.0));
    let [counted, made] =
        [true, false].map(|counts_beacons| rig.run_with(&Options { counts_beacons, ..Options::default() }));
    assert!(counted.events() != made.events(), "no beacon was only counted");
    for truck in (0..2 * PAIRS).map(|number| format!("t{number}")) {
        let [counted, made] = [&counted, &made].map(|story| story.totals(&truck).sent_bytes["v2v"]);
        assert!(counted.abs_diff(made) < made / 30, "{truck} sent {counted} B, against {made}");
    }
    let [counted_s, made_s] = [counted, made].map(|story| {
        let times = (PAIRS..2 * PAIRS).map(|number| story.activations_s(&format!("t{number}"), "revocations")[0]);
        times.sum::<f64>() / f64::from(PAIRS)
    });
    assert!((counted_s - made_s).abs() < 0.02, "the mean activation is at {counted_s} s, against {made_s}");
}

#[test]
fn revocation_relayed_through_junk_survives_power_loss() {
    let mut rig = Rig::seeded(7).trucks(3).hostile("t2", Behaviour::Junk, Some(50));
    let bundle = rig.publish("revocations", 50_000);
    rig.meet("issuer t0", 30.0);
    rig.meet("t0 t1 t2", 30.0);
    rig.power_loss("t1");
    let story = rig.run();
    assert_eq!(story.active_bytes("t1", "revocations"), Some(bundle));
    let totals = story.totals("t1");
    assert!(totals.hostile_frames >= 50 * 50_000 / 1400, "the junk did not arrive");
    assert!(totals.signature_checks < 15, "junk should cost only hashes");
}

/// A truck's update, interrupted at each of 30 moments shortly before it would have been reported.
fn interrupted_activations(action: Action) -> impl Iterator<Item = (Story, Bytes, Bytes)> {
    let story_with_fault_at = move |at_s: f64| {
        let mut rig = Rig::seeded(3).trucks(1);
        let (old, new) = (rig.preinstall("revocations", 20_000), rig.publish("revocations", 20_000));
        rig.wait(1.0);
        rig.begin_meeting("v2v", "issuer t0", 2.0);
        rig.wait(at_s - 1.0);
        rig.fault("t0", action, 3.0);
        rig.wait(4.0);
        (rig.run(), old, new)
    };
    let activated_s = story_with_fault_at(3.0).0.activations_s("t0", "revocations")[0];
    (1..60).step_by(2).map(move |ms_early| story_with_fault_at(activated_s - f64::from(ms_early) / 1000.0))
}

#[test]
fn a_pause_at_any_moment_of_an_activation_leaves_a_true_record() {
    for (story, ..) in interrupted_activations(Action::Pause) {
        let scores = score::judge(&story.scenario, story.events().iter().cloned().map(Ok)).unwrap().scores;
        assert!(scores.ok, "{scores}");
    }
}

#[test]
fn a_power_loss_at_any_moment_of_an_activation_leaves_a_whole_bundle() {
    let mut unreported_but_kept = 0;
    for (story, old, new) in interrupted_activations(Action::PowerLoss) {
        let active = story.active_bytes("t0", "revocations").unwrap();
        assert!(active == old || active == new);
        unreported_but_kept += usize::from(active == new && story.activations_s("t0", "revocations").is_empty());
    }
    assert!((1..30).contains(&unreported_but_kept), "no cut fell in the middle of the activation");
}

#[test]
fn each_stopping_fault_is_recorded_and_the_device_catches_up() {
    for action in Action::ALL.into_iter().filter(|action| action.stops()) {
        let mut rig = Rig::seeded(5).trucks(1);
        rig.preinstall("revocations", 20_000);
        rig.publish("revocations", 20_000);
        rig.meet("issuer t0", 10.0);
        rig.fault("t0", action, 5.0).from_s = Some(0.0);
        rig.wait(6.0);
        let lost = rig.run().active_bytes("t0", "revocations").is_none();
        assert!(action == Action::Corrupt || lost == matches!(action, Action::Wipe | Action::OldDisk), "{action:?}");

        let newest = rig.publish("revocations", 20_000);
        rig.meet("issuer t0", 130.0);
        let story = rig.run();
        assert_eq!(story.active_bytes("t0", "revocations"), Some(newest), "{action:?}");
        let times =
            |wanted: fn(&EventKind) -> bool| story.events_of("t0").filter(move |e| wanted(&e.kind)).map(|e| e.t);
        assert!(times(|kind| matches!(kind, EventKind::Stopped { .. })).eq([10.0]));
        assert!(times(|kind| matches!(kind, EventKind::Started { .. })).eq([0.0, 15.0]));
    }
}

#[test]
fn nothing_is_activated_while_the_disk_is_full() {
    let mut rig = Rig::seeded(5).trucks(1);
    rig.fault("t0", Action::DiskFull, 20.0);
    let bundle = rig.publish("revocations", 20_000);
    rig.meet("issuer t0", 120.0);
    let story = rig.run();
    assert!(story.activations_s("t0", "revocations")[0] >= 20.0);
    assert_eq!(story.active_bytes("t0", "revocations"), Some(bundle));
}

#[test]
fn what_falls_due_while_the_issuer_is_down_is_published_at_its_return() {
    for action in Action::ALL.into_iter().filter(|action| action.stops()) {
        let mut rig = Rig::seeded(5).trucks(1);
        rig.publish("revocations", 20_000);
        rig.meet("issuer t0", 10.0);
        rig.fault("issuer", action, 5.0).from_s = Some(0.0);
        rig.wait(1.0);
        let bundle = rig.publish("revocations", 20_000);
        rig.meet("issuer t0", 20.0);
        let story = rig.run();
        let published = story.events().iter().filter(|event| matches!(event.kind, EventKind::Published { .. }));
        assert!(published.map(|event| event.t).eq([0.0, 15.0]), "{action:?}");
        assert_eq!(story.active_bytes("t0", "revocations"), Some(bundle), "{action:?}");
    }
}

#[test]
fn a_wire_keeps_to_its_budget_and_a_revocation_still_crosses_it() {
    let mut rig = Rig::seeded(5).trucks(1);
    let wire = rig.spec.links.get_mut("v2v").unwrap();
    (wire.shared, wire.loss, wire.budget_bytes_per_day) = (Some(false), 0.0, Some(1_000_000));
    let maps = rig.noise(3_000_000);
    rig.publish_bytes("maps", maps, false);
    rig.begin_meeting("v2v", "issuer t0", 86_400.0);
    rig.wait(40_000.0);
    rig.publish("revocations", 5_000);
    rig.wait(46_400.0);
    let story = rig.run();
    assert!(story.activations_s("t0", "revocations")[0] < 40_010.0 && story.active_bytes("t0", "maps").is_none());
    let scores = score::judge(&story.scenario, story.events().iter().cloned().map(Ok)).unwrap().scores;
    let daily = scores.daily_bytes["v2v"];
    assert!((300_000..=1_000_000).contains(&(daily.most_sent + daily.most_received)), "{daily}");
}

#[test]
fn a_run_whose_time_is_up_leaves_the_record_of_a_shorter_scenario() {
    let folder = tempfile::tempdir().unwrap();
    eventful().scenario().save(folder.path()).unwrap();
    let record_of = |scenario: &str, out: &str, more: &[&str]| {
        let mut lab = Command::new(env!("CARGO_BIN_EXE_driftcast-lab"));
        lab.current_dir(&folder).args(["sim", scenario, "--out", out, "--threads", "2", "--every-beacon"]);
        let output = lab.args(more).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stdout).contains("for 0:05:00 in"), "{output:?}");
        std::fs::read_to_string(folder.path().join(out).join("events.jsonl")).unwrap()
    };
    let cut = record_of("scenario.toml", "cut", &["--stop-after", "0"]);
    let short = record_of("cut/as-run.toml", "short", &[]);
    assert!(cut.contains("activated"));
    assert_eq!(cut.lines().zip(short.lines()).find(|(a, b)| a != b), None);
    assert_eq!(cut.len(), short.len());
}
