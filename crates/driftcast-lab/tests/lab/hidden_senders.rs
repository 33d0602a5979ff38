//! Senders that cannot hear each other, and a liar that only says so.

use driftcast_lab::hostile::known_scripts;
use driftcast_lab::liar::scripted;
use driftcast_lab::scenario::HostileSpec;
use driftcast_lab::scenario::link::Access;
use driftcast_lab::sim::Rig;

/// When the radios' meetings begin.
const START_S: f64 = 30.0;

/// Trucks with carrier sense, of which `holders` have an urgent bundle of `len` bytes.
fn fleet(seed: u64, trucks: u32, holders: &str, len: usize) -> Rig {
    let mut rig = Rig::seeded(seed).trucks(trucks);
    rig.spec.stamp_bits = Some(8);
    rig.spec.links.get_mut("v2v").unwrap().access = Some(Access::Csma);
    rig.publish("list", len);
    rig.meet(&format!("issuer {holders}"), START_S - 10.0);
    rig.wait(10.0);
    rig
}

/// How long each of `askers` takes, if the trucks of each of `groups` hear each other.
fn times_s<const N: usize>(mut rig: Rig, groups: &[&str], askers: [&str; N]) -> [f64; N] {
    groups.iter().for_each(|group| rig.begin_meeting("v2v", group, 60.0));
    rig.wait(60.0);
    let story = rig.run();
    askers.map(|truck| story.activations_s(truck, "list")[0] - START_S)
}

fn median(of_seed: impl Fn(u64) -> f64) -> f64 {
    let mut values = Vec::from_iter((0..7).map(of_seed));
    values.sort_by(f64::total_cmp);
    println!("{values:.2?}");
    values[values.len() / 2]
}

#[test]
fn a_truck_between_two_hidden_senders_is_served_along_with_their_own_askers() {
    let ratio = median(|seed| {
        let groups = ["t0 t2", "t0 t3", "t1 t3", "t1 t4"];
        let [left_s, between_s, right_s] = times_s(fleet(seed, 5, "t0 t1", 1_000_000), &groups, ["t2", "t3", "t4"]);
        between_s / left_s.max(right_s)
    });
    // It would be 2 if the truck had to wait until the others had finished.
    assert!(ratio < 1.5, "{ratio}");
}

#[test]
fn the_truck_that_reaches_most_of_the_needy_sends_a_bundle_on() {
    let ratio = median(|seed| {
        // Only `t1` hears all of the far trucks. Eight others hear one each.
        let pairs = Vec::from_iter((2..10).map(|near| format!("t{near} t{}", near + 8)));
        let groups = Vec::from_iter(["t0..t9", "t1 t10..t17"].into_iter().chain(pairs.iter().map(String::as_str)));
        let [near_s, far_s @ ..] = times_s(fleet(seed, 18, "t0", 1_000_000), &groups, ["t1", "t10", "t13", "t17"]);
        far_s.into_iter().fold(0.0, f64::max) / near_s
    });
    assert!(ratio < 3.0, "two hops took {ratio} times as long as one");
}

#[test]
fn a_liar_that_claims_to_be_jammed_leaves_bulk_its_guaranteed_rate_and_a_small_bundle_its_burst() {
    for (len, most_ratio) in [(1_000_000, 1.2 / 0.45), (140_000, 1.5)] {
        let ratio = median(|seed| {
            let [alone_s, heckled_s] = ["t0..t3", "t0..t4"].map(|group| {
                let (mut rig, heckler) = (fleet(seed, 5, "t0", len), known_scripts().last().unwrap());
                rig.spec.hostile.push(HostileSpec { devices: "t4".into(), ..scripted(&heckler) });
                times_s(rig, &[group], ["t1"])[0]
            });
            heckled_s / alone_s
        });
        assert!(ratio < most_ratio, "{len} bytes took {ratio} times as long");
    }
}
