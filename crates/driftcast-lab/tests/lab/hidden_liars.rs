//! A liar with a tenth of the air, which a truck hears and its holder does not.

use driftcast_lab::hostile::{Cue, Lie, Rule, Source};
use driftcast_lab::liar::scripted;
use driftcast_lab::scenario::link::Access;
use driftcast_lab::scenario::{Behaviour, HostileSpec, LinkSpec};
use driftcast_lab::sim::{Options, Rig};

use crate::open_bugs::expect_failure;

/// When the truck meets its holder.
const START_S: f64 = 30.0;
const PROMISED_S: f64 = 600.0;

/// A radio's rate, MTU and overhead for each frame.
type Radio = (u64, usize, usize);
const V2V: Radio = (3_000_000, 1400, 60);
const SENSORS: Radio = (19_200, 200, 24);
const SLOWEST: Radio = (4_000, 340, 20);

fn named(behaviour: Behaviour) -> HostileSpec {
    HostileSpec { behaviour, ..scripted(&[]) }
}

/// A liar that sends one frame over and over.
fn repeating(parts: &[Source], after_ms: u32) -> HostileSpec {
    let parts = parts.iter().map(|&from| Lie { from, edits: vec![] }).collect();
    scripted(&[Rule { on: Cue::Always, after_ms, times: 1, parts }])
}

/// The seconds that `t1` needs for a step of `len` bytes from `t0`, or infinity for over ten minutes. The liar is `t2`,
/// and those `near` it hear each other.
fn time_s(radio: Radio, len: usize, liar: &HostileSpec, near: &str, seed: u64) -> f64 {
    time_in_s(Rig::seeded(seed), radio, (len, len < 1000 || seed % 2 == 1), liar, near)
}

fn time_in_s(rig: Rig, radio: Radio, (len, is_urgent): (usize, bool), liar: &HostileSpec, near: &str) -> f64 {
    let (mut rig, (rate_bps, mtu, frame_overhead)) = (rig.trucks(3), radio);
    let radio = LinkSpec { rate_bps, mtu, frame_overhead, ..rig.spec.links["v2v"].clone() };
    let wire = LinkSpec { shared: Some(false), loss: 0.0, rate_bps: 100_000_000, ..radio.clone() };
    rig.spec.links = [("wire".into(), wire), ("v2v".into(), LinkSpec { access: Some(Access::Csma), ..radio })].into();
    rig.spec.stamp_bits = Some(8);
    rig.spec.hostile.push(HostileSpec { devices: "t2".into(), airtime: Some(0.1), ..liar.clone() });
    let list = [rig.preinstall("list", 70_000), rig.noise(len)].concat();
    rig.publish_bytes("list", list.into(), is_urgent);
    rig.begin_meeting("wire", "issuer t0", 5.0);
    // A liar that both hear comes with the holder, and any other has a head start.
    rig.wait(if near == "t0 t1" { START_S } else { 5.0 });
    rig.begin_meeting("v2v", &format!("{near} t2"), START_S + PROMISED_S - rig.now_s());
    rig.wait(START_S - rig.now_s());
    rig.meet("t0 t1", PROMISED_S);
    let story = rig.run_with(&Options { stops_early: true, window_us: 1_000_000, ..Options::default() });
    story.activations_s("t1", "list").into_iter().find(|at_s| *at_s > START_S).unwrap_or(f64::INFINITY) - START_S
}

fn assert_promise(radio: Radio, len: usize, liar: &HostileSpec, seeds: u64) {
    for seed in 1..=seeds {
        assert!(time_s(radio, len, liar, "t1", seed) < PROMISED_S, "{radio:?}, {len} bytes, seed {seed}: {liar:?}");
    }
}

#[test]
fn a_release_passes_between_a_hidden_liars_frames_where_no_full_frame_fits() {
    assert_promise(V2V, 400_000, &named(Behaviour::Greedy), 2);
}

#[test]
fn a_release_passes_between_the_shortest_frames_that_a_liar_can_send() {
    assert_promise(V2V, 100_000, &repeating(&[Source::Chopped], 0), 2);
    assert_promise(SENSORS, 600, &repeating(&[Source::Chopped], 0), 2);
}

#[test]
fn a_holder_beside_a_liar_hears_of_a_truck_whose_adverts_are_too_long_for_the_gaps() {
    for seed in 1..=2 {
        let mut rig = Rig::seeded(seed);
        (0..57).for_each(|class| drop(rig.preinstall(&format!("class-{class}"), 10)));
        let time_s = time_in_s(rig, V2V, (600, true), &repeating(&[Source::Chopped], 0), "t0");
        assert!(time_s < PROMISED_S, "seed {seed}");
    }
}

#[test]
fn a_hidden_liar_cannot_speak_for_a_truck() {
    for behaviour in [Behaviour::Echo, Behaviour::Distractor] {
        assert_promise(V2V, 600, &named(behaviour), 2);
        assert_promise(SLOWEST, 4_000, &named(behaviour), 2);
    }
}

#[test]
fn a_crowd_that_the_holder_does_not_hear_cannot_speak_for_a_sensor() {
    assert_promise(SENSORS, 20_000, &named(Behaviour::Echo), 8);
}

#[test]
fn a_liar_that_claims_to_be_chopped_takes_at_most_half_of_a_holders_time() {
    let [plain_s, chopped_s] = [&[Source::StaleAdvert][..], &[Source::StaleAdvert, Source::Chopped]]
        .map(|parts| (1..=6).map(|seed| time_s(V2V, 400_000, &repeating(parts, 200), "t0 t1", seed)).sum::<f64>());
    assert!(plain_s < chopped_s && chopped_s < 2.0 * plain_s, "{plain_s} s without the claim, {chopped_s} s with it");
}

#[test]
fn a_large_release_crawls_past_a_hidden_liar() {
    let is_late = time_s(SENSORS, 100_000, &repeating(&[Source::Chopped], 0), "t1", 1) > PROMISED_S;
    expect_failure("100 KB at 19.2 kbit/s", is_late.then(|| "It took over ten minutes".into()));
}

#[test]
fn slices_keep_the_ten_minutes_on_the_slowest_radio_on_many_seeds() {
    assert_promise(SLOWEST, 4_000, &repeating(&[Source::Chopped], 0), 48);
}

/// Prints the table of `journal/hidden-liar.md`.
#[test]
#[ignore = "it takes minutes"]
fn no_liar_keeps_a_release_back_from_either_side() {
    use Behaviour::*;
    let floods = [Junk, ForgeRelease, ForgeStamped, Replay, Repeat, Dependent];
    let liars = floods.into_iter().chain([BlackHole, Impersonate, Greedy, Echo, Silencer, HalfServer, Distractor]);
    let radios = [(V2V, 400_000), ((250_000, 700, 40), 100_000), (SENSORS, 20_000), (SLOWEST, 4_000)];
    let worst_s = |liar: HostileSpec| {
        let rows = radios.map(|(radio, large)| {
            let times_s = [("t1", 600), ("t1", large), ("t0", 600), ("t0", large)]
                .map(|(near, len)| (1..=4).map(|seed| time_s(radio, len, &liar, near, seed)).fold(0.0, f64::max));
            println!("{:?} at {} bit/s: {times_s:.1?}", liar.behaviour, radio.0);
            times_s
        });
        rows.into_iter().flatten().fold(0.0, f64::max)
    };
    std::thread::scope(|scope| {
        for liar in liars.map(named).chain([repeating(&[Source::Chopped], 0)]) {
            scope.spawn(move || assert!(worst_s(liar) < PROMISED_S));
        }
    });
}
