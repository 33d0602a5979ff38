//! A device on a battery sends little, and still keeps promise 4 for its own classes.

use driftcast_lab::scenario::{Behaviour, GroupSpec, Kind};
use driftcast_lab::sim::{Options, Rig};

/// Trucks, and sensors `s0` and `s1` that take only the rules.
fn yard(seed: u64, trucks: u32) -> Rig {
    let mut rig = Rig::seeded(seed).trucks(trucks);
    let (prefix, classes) = ("s".into(), Some(vec!["rules".into()]));
    rig.spec.devices.push(GroupSpec { kind: Kind::Sensor, prefix, count: 2, classes, ..GroupSpec::default() });
    rig.spec.stamp_bits = Some(4);
    rig
}

/// Publishes an ordinary bundle of rules, which only `s0` gets, and has `asker` meet it for ten minutes in all.
fn assert_served_by_sensor(mut rig: Rig, bytes: usize, asker: &str, passes: u32) {
    let rules = rig.noise(bytes);
    rig.publish_bytes("rules", rules.clone(), false);
    rig.meet("issuer s0", 200.0);
    let others = String::from_iter(rig.spec.hostile.iter().map(|table| table.devices.as_str()));
    for _ in 0..passes {
        rig.wait(100.0);
        rig.meet(&format!("s0 {asker} {others}"), 600.0 / f64::from(passes));
    }
    let story = rig.run_with(&Options { stops_early: true, ..Options::default() });
    assert!(story.active_bytes(asker, "rules") == Some(rules), "{passes} passes beside {:?}", rig.spec.hostile);
}

#[test]
fn the_only_holder_serves_a_truck_or_another_sensor_however_short_their_contacts() {
    for (asker, passes) in [("t0", 1), ("t0", 300), ("s1", 1), ("s1", 300)] {
        assert_served_by_sensor(yard(1, 1), 2_000_000, asker, passes);
    }
}

#[test]
fn the_only_holder_serves_a_truck_beside_any_liar() {
    for (seed, behaviour) in (0..).zip(Behaviour::ALL) {
        for (rate_bps, mtu, bytes, passes) in [(3_000_000, 1400, 2_000_000, 75), (19_200, 200, 30_000, 1)] {
            let mut rig = yard(seed, 2).hostile("t1", behaviour, Some(behaviour.usual_ratio()));
            rig.spec.devices[1].count = 1;
            let radio = rig.spec.links.get_mut("v2v").unwrap();
            (radio.rate_bps, radio.mtu) = (rate_bps, mtu);
            assert_served_by_sensor(rig, bytes, "t0", passes);
        }
    }
}

#[test]
fn a_sensor_sends_a_small_part_of_what_it_otherwise_would_alone_or_beside_holders_that_a_liar_pesters() {
    let [on_battery, on_mains] = [None, Some(false)].map(|battery| {
        let mut rig = yard(1, 4).hostile("t3", Behaviour::Greedy, Some(1));
        rig.spec.devices[1].battery = battery;
        rig.preinstall("rules", 200_000);
        rig.meet("t0..t3 s0", 120.0);
        rig.meet("s1", 1.0);
        let story = rig.run();
        ["s0", "s1"].map(|sensor| story.totals(sensor).sent_bytes["v2v"])
    });
    assert!(on_battery[0] * 4 < on_mains[0] && on_battery[1] * 40 < on_mains[1], "{on_battery:?} against {on_mains:?}");
}

#[test]
fn a_sensor_relays_other_classes_only_if_it_is_on_the_mains() {
    for battery in [true, false] {
        let mut rig = yard(1, 1);
        rig.spec.devices[1].battery = Some(battery);
        let (rules, maps) = (rig.publish("rules", 20_000), rig.publish("maps", 20_000));
        rig.meet("issuer s0", 60.0);
        rig.meet("s0 t0", 60.0);
        let story = rig.run();
        assert!(story.active_bytes("t0", "rules") == Some(rules));
        assert!(story.active_bytes("t0", "maps") == (!battery).then_some(maps));
    }
}
