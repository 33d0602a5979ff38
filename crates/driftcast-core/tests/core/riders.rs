//! A beam's shards that ride on the symbols of other tracks.

use driftcast_core::capsule::{Capsule, Rider};
use driftcast_core::wire::{self, Part};

use crate::beams::{frames, listener, sender};
use crate::rig::*;

/// A revocation, and a class whose log takes about a quarter of the beam.
struct Scene {
    signer: Signer,
    list: [Published; 2],
    rules: [Published; 2],
    sender: Device,
}

impl Scene {
    fn new(signer: Signer, earlier_steps: u64) -> Self {
        let mtu = signer.mtu;
        Self::with_frames(signer, earlier_steps, mtu)
    }

    /// The beam's frames may be longer than those that the issuer has cut its symbols for.
    fn with_frames(mut signer: Signer, earlier_steps: u64, mtu: usize) -> Self {
        let grow = |signer: &mut Signer, old: &Published, bytes, is_urgent| {
            let bundle = [&old.bundle[..], &noise(signer.time.0, bytes)].concat();
            signer.step(old.release.class.as_str(), &bundle, is_urgent)
        };
        let old_rules = signer.whole("rules", &noise(1, 300_000), false);
        let rules = grow(&mut signer, &old_rules, 30_000, false);
        let first = signer.whole("list", &noise(2, 300_000), false);
        let old_list = (0..earlier_steps).fold(first, |old, _| grow(&mut signer, &old, 400, false));
        let list = grow(&mut signer, &old_list, 400, true);
        signer.mtu = mtu;
        let sender = sender(&signer, &rules).holding(&list);
        Self { signer, list: [old_list, list], rules: [old_rules, rules], sender }
    }

    fn frames(&mut self, count: usize) -> Vec<Vec<u8>> {
        frames(&mut self.sender).take(count).collect()
    }

    fn truck(&self, held: &[&Published]) -> Device {
        held.iter().copied().fold(listener(&self.signer), Device::holding)
    }
}

fn has_rider(frame: &[u8]) -> bool {
    Rider::take(frame).is_some()
}

fn is_shard(frame: &[u8]) -> bool {
    matches!(wire::parts(frame).next(), Some(Part::Shard(_)))
}

/// How many of `frames` the truck needs for `published`, if it loses a tenth. `junk` gives what comes before each.
fn frames_for(
    published: &Published,
    truck: &mut Device,
    frames: &[Vec<u8>],
    mut junk: impl FnMut(&[u8]) -> Vec<Vec<u8>>,
) -> Option<usize> {
    let mut rng = fastrand::Rng::with_seed(1);
    frames.iter().position(|frame| {
        junk(frame).iter().for_each(|junk| truck.hear(junk));
        truck.pass(SECOND / 2);
        if rng.f64() >= 0.1 {
            truck.hear(frame);
        }
        truck.has(published)
    })
}

#[test]
fn riders_alone_bring_a_revocation_to_a_truck_that_has_their_carrier() {
    for mtu in [200, 256, 340, 1400] {
        let mut scene = Scene::new(Signer::newest(mtu, 4), 0);
        let riders = Vec::from_iter(scene.frames(200).into_iter().filter(|frame| has_rider(frame)));
        let mut trucks = scene.rules.each_ref().map(|rules| scene.truck(&[&scene.list[0], rules]));
        trucks[1].restart();
        for truck in &mut trucks {
            riders[..4].iter().for_each(|frame| truck.hear(frame));
        }
        assert_eq!(trucks.map(|truck| truck.has(&scene.list[1])), [false, true], "at {mtu}");
    }
}

#[test]
fn shards_ride_on_the_symbols_of_an_issuer_with_the_smallest_frames() {
    for mtu in [256, 340, 512, 1400] {
        let mut scene = Scene::with_frames(Signer::newest(200, 4), 2, mtu);
        let frames = scene.frames(1500);
        let mut truck = scene.truck(&[&scene.list[0], &scene.rules[1]]);
        frames.iter().filter(|frame| has_rider(frame)).take(4).for_each(|frame| truck.hear(frame));
        assert!(truck.has(&scene.list[1]), "at {mtu}");
        let mut straggler = scene.truck(&[&scene.rules[0]]);
        assert!(frames_for(&scene.rules[1], &mut straggler, &frames, |_| Vec::new()).is_some(), "at {mtu}");
    }
}

#[test]
fn a_rider_and_a_shard_add_up_in_either_order() {
    let mut scene = Scene::new(Signer::newest(340, 4), 0);
    let frames = scene.frames(200);
    let pairs =
        Vec::from_iter(frames.windows(3).filter(|it| is_shard(&it[0]) && has_rider(&it[1]) && is_shard(&it[2])));
    for heard in [&pairs[0][..2], &pairs[0][1..]] {
        let mut truck = scene.truck(&[&scene.list[0], &scene.rules[1]]);
        heard.iter().for_each(|frame| truck.hear(frame));
        assert!(truck.has(&scene.list[1]));
    }
}

#[test]
fn a_fleet_with_an_older_program_is_sent_no_riders() {
    assert!(!Scene::new(Signer::new(340, 4), 0).frames(300).iter().any(|frame| has_rider(frame)));
}

#[test]
fn a_straggler_is_no_slower_for_the_riders_whatever_it_has_of_the_revocations_class() {
    for (mtu, earlier_steps) in [(340, 0), (340, 8), (200, 0), (1400, 4)] {
        let [plain, ridden] = [Signer::new, Signer::newest].map(|signer| {
            let mut scene = Scene::new(signer(mtu, 4), earlier_steps);
            let frames = scene.frames(1500);
            let bytes = |list: &[&Published]| {
                let mut truck = scene.truck(&[&[&scene.rules[0]], list].concat());
                let count = frames_for(&scene.rules[1], &mut truck, &frames, |_| Vec::new()).unwrap();
                frames[..count].iter().map(Vec::len).sum::<usize>()
            };
            ([&[][..], &[&scene.list[0]], &[&scene.list[1]]].map(bytes), frames.iter().any(|frame| has_rider(frame)))
        });
        let is_no_slower = |(ridden, plain): (&usize, usize)| *ridden < plain * 11 / 10;
        assert!(ridden.1 && ridden.0.iter().zip(plain.0).all(is_no_slower), "{ridden:?} against {plain:?} at {mtu}");
    }
}

#[test]
fn false_riders_and_capsules_buy_no_signature_check_and_hold_no_newcomer_up() {
    let mut scene = Scene::new(Signer::newest(340, 16), 8);
    let frames = scene.frames(1500);
    let (rider, carrier) = frames.iter().find_map(|frame| Rider::take(frame)).unwrap();
    let (release, mut rng) = (&scene.list[1].release, fastrand::Rng::with_seed(2));
    // It has the genuine shape and statement.
    let false_capsule = |seed| {
        let bytes = noise(seed, rider.shape.bytes_before(release.tip()).unwrap());
        let (start, statement) = (release.tip() - bytes.len() as u64, release.pack(true).unwrap());
        Capsule::new(release.class.id(), start, &bytes, &statement, rider.shape.symbol_size()).unwrap()
    };
    assert_eq!(false_capsule(0).shape(), rider.shape);
    let junk = |genuine: &[u8]| {
        let capsule = false_capsule(rng.u64(..));
        let mut junk = Vec::from_iter(shards(capsule.clone()).take(16));
        let Some(Part::Shard(last)) = wire::parts(&junk[15]).next() else { unreachable!() };
        let name = last.name();
        junk.extend((0..17).map(|_| capsule.ride(carrier, rng.u8(..), name)));
        let altered = |_| [&genuine[..genuine.len() - 8], &noise(rng.u64(..), 8)].concat();
        junk.extend((0..17).map(altered));
        junk
    };
    let mut trucks = [(); 2].map(|()| scene.truck(&[&scene.rules[0]]));
    let calm = frames_for(&scene.rules[1], &mut trucks[0], &frames, |_| Vec::new()).unwrap();
    let flooded = frames_for(&scene.rules[1], &mut trucks[1], &frames, junk).unwrap();
    let counters = trucks[1].node.counters();
    assert!(flooded < calm * 5 / 4 && counters.signature_checks <= 4, "{flooded} frames against {calm}: {counters:?}");
}

#[test]
fn a_capsule_does_not_ride_soon_after_another() {
    let mut scene = Scene::new(Signer::newest(340, 4), 0);
    // A frame goes every 3 s.
    let has_riders = |scene: &mut Scene, count| scene.frames(count).iter().any(|frame| has_rider(frame));
    assert!(has_riders(&mut scene, 20));
    let next = scene.signer.step("list", &[&scene.list[1].bundle[..], &noise(9, 400)].concat(), true);
    scene.sender = scene.sender.holding(&next);
    assert_eq!([70, 50].map(|count| has_riders(&mut scene, count)), [false, true]);
}

#[test]
fn false_riders_make_a_truck_mint_ten_symbols_a_second_at_most() {
    let mut scene = Scene::new(Signer::newest(340, 16), 0);
    let frames = scene.frames(200);
    let (rider, carrier) = frames.iter().find_map(|frame| Rider::take(frame)).unwrap();
    let mut truck = scene.truck(&[&scene.list[0], &scene.rules[1]]);
    // Each is a whole capsule, which fails as soon as it has been taken off.
    let junk = Capsule::new(name("list").id(), 0, &noise(1, 100), &noise(2, 160), 262).unwrap();
    for point in (0..=u8::MAX).cycle().take(5000) {
        truck.hear(&junk.ride(carrier, point, rider.follows));
        truck.pass(SECOND / 1000);
    }
    assert_eq!(truck.node.counters().refused.bad_capsules, 60);
    frames.iter().filter(|frame| is_shard(frame)).take(2).for_each(|frame| truck.hear(frame));
    assert!(truck.has(&scene.list[1]));
}

#[test]
fn a_rider_on_tree_nodes_is_dropped() {
    let rider = [&[0x1d, 13, 0, 0, 0][..], &(16u32 << 13 | 100).to_le_bytes()[..3], &[0; 7]].concat();
    let frame = [&rider[..], &[0x21, 0, 0, 0, 1, 1], &[0; 32]].concat();
    let mut truck = listener(&Signer::newest(340, 4));
    assert!(has_rider(&frame));
    truck.hear(&frame);
    assert_eq!(truck.node.counters().refused.unwanted_symbols, 1);
}

#[test]
fn junk_riders_fill_a_bounded_memory() {
    let mut scene = Scene::new(Signer::newest(340, 4), 0);
    let rider = scene.frames(100).into_iter().find(|frame| has_rider(frame)).unwrap();
    let mut truck = scene.truck(&[]);
    let held = allocation_counter::measure(|| (0..30_000).for_each(|_| truck.hear(&rider)));
    assert!((1_000_000..3_000_000).contains(&held.bytes_max), "{held:?}");
}
