//! The ideal relay's contact, in fleets small enough to work out by hand.

use crate::scenario::{Action, Behaviour, LinkSpec};
use crate::score::{judge_with_limit, seconds};
use crate::sim::Rig;

/// Three trucks, and a link that carries 10,000 B a second after its framing.
fn rig() -> Rig {
    let mut rig = Rig::seeded(1).trucks(3);
    let link = LinkSpec { rate_bps: 100_000, mtu: 800, frame_overhead: 200, ..LinkSpec::default() };
    rig.spec.links.insert("v2v".into(), link);
    rig
}

/// For each release, the contact that the ideal relay needs on one truck, to a tenth of a second.
fn limits_s(rig: &Rig, truck: usize) -> Vec<f64> {
    let outcomes = judge_with_limit(&rig.scenario(), []).unwrap().outcomes;
    outcomes.iter().map(|of_all| (seconds(of_all[truck].contact_limit.unwrap()) * 10.0).round() / 10.0).collect()
}

#[test]
fn progress_outlives_a_contact_and_a_device_passes_on_what_it_has() {
    let mut rig = rig();
    rig.publish("a", 100_000);
    for devices in ["issuer t0", "issuer t0", "t0 t1", "t0 t1"] {
        rig.wait(5.0);
        rig.meet(devices, 6.0);
    }
    rig.meet("issuer t0 t1", 700.0);
    assert_eq!([limits_s(&rig, 0), limits_s(&rig, 1)], [[10.0]; 2]);
}

#[test]
fn an_urgent_patch_goes_first_and_then_the_shortest_work() {
    let mut rig = rig();
    let list = rig.preinstall("list", 500_000);
    for (class, len) in [("large", 200_000), ("small", 10_000)] {
        let bytes = rig.noise(len);
        rig.publish_bytes(class, bytes, false);
    }
    let longer = [list, rig.noise(30_000)].concat();
    rig.publish_bytes("list", longer.into(), true);
    rig.wait(5.0);
    rig.meet("issuer t0", 700.0);
    assert_eq!(limits_s(&rig, 0), [24.1, 4.0, 3.0]);
}

#[test]
fn liars_take_turns_within_their_airtime_and_a_duty_cycle_leaves_gaps() {
    for (duty_cycle, airtime, expected_s) in [(None, None, 30.0), (None, Some(0.1), 12.5), (Some(0.1), None, 100.0)] {
        let mut rig = rig().hostile("t1 t2", Behaviour::Junk, None);
        rig.spec.hostile[0].airtime = airtime;
        rig.spec.links.get_mut("v2v").unwrap().duty_cycle = duty_cycle;
        rig.publish("a", 99_750);
        rig.wait(5.0);
        rig.meet("issuer t0..t2", 700.0);
        assert!((limits_s(&rig, 0)[0] - expected_s).abs() < 0.15, "{:?}", limits_s(&rig, 0));
    }
}

#[test]
fn a_wiped_device_needs_the_whole_bundle_and_a_slow_one_needs_its_syncs() {
    let mut rig = rig();
    rig.spec.devices[0].sync_ms = Some(1000.0);
    let list = rig.preinstall("list", 100_000);
    rig.fault("t1", Action::Wipe, 1.0);
    rig.publish_bytes("list", [&list[..], b"more"].concat().into(), true);
    rig.wait(5.0);
    rig.meet("issuer t0 t1", 700.0);
    assert_eq!([limits_s(&rig, 0), limits_s(&rig, 1)], [[3.0], [13.0]]);
}

#[test]
fn runs_of_loss_lengthen_the_tail_on_a_shared_link() {
    // Ten frames must arrive, and each takes two tries. With runs of eight, the first takes five.
    let [single, runs] = [(1.0, 1.6), (8.0, 1.84)].map(|(loss_burst, mean_s)| {
        let mut rig = rig();
        rig.spec.devices[0].count = 200;
        rig.spec.links.entry("v2v".into()).and_modify(|it| (it.loss, it.loss_burst) = (0.5, Some(loss_burst)));
        rig.publish("a", 7_870);
        rig.wait(5.0);
        rig.meet("issuer t0..t199", 700.0);
        let outcomes = judge_with_limit(&rig.scenario(), []).unwrap().outcomes.remove(0);
        let mut limits_s: Vec<_> = outcomes.iter().map(|it| seconds(it.contact_limit.unwrap())).collect();
        limits_s.sort_by(f64::total_cmp);
        assert!((limits_s.iter().sum::<f64>() / 200.0 - mean_s).abs() < 0.25, "{limits_s:?}");
        limits_s[197]
    });
    assert!(single < 3.0 && runs > 3.5, "{single} and {runs}");
}
