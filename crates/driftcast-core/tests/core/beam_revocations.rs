//! On a beam, revocations go before routine data.

use driftcast_core::Timestamp;
use driftcast_core::node::{LinkConfig, Listeners};
use driftcast_core::statement::{Delivery, Gap, ReleaseBody};

use crate::beams::{is_of, listener};
use crate::fountains::{BEAM, Uplink, play};
use crate::rig::*;

/// Rates and frame sizes. Sizes of bundles are given for the first, and grow with the rate.
const BEAMS: [(u64, usize); 3] = [(4000, 256), (2000, 340), (16_000, 1400)];

struct Sky {
    signer: Signer,
    link: LinkConfig,
    sender: Device,
    truck: Device,
}

impl Sky {
    fn new((rate_bps, mtu): (u64, usize)) -> Self {
        let (signer, link) = (Signer::new(mtu, 4), LinkConfig { rate_bps, mtu, ..BEAM });
        Self { sender: Device::new(&signer, 1, link), truck: listener(&signer), signer, link }
    }

    fn publish(&mut self, class: &str, bytes: u64, is_urgent: bool) -> Published {
        let bundle = noise(self.signer.time.0, (bytes * self.link.rate_bps / BEAM.rate_bps) as usize);
        let published = self.signer.whole(class, &bundle, is_urgent);
        self.give(published)
    }

    fn give(&mut self, published: Published) -> Published {
        self.sender.node.import(self.sender.now, published.parcel());
        self.sender.pass(SECOND);
        published
    }

    /// An urgent return to `good`, as the issuer makes it.
    fn roll_back(&mut self, good: &Published, wrong: &Published) -> Published {
        let gaps = vec![Gap { offset: 0, len: wrong.release.position() - good.release.position() }];
        let delivery = Delivery { gaps, recent_bytes: Some(0), ..good.release.delivery.clone() };
        let body = ReleaseBody { delivery, ..(*self.signer.decide(good, true).release).clone() };
        let published = self.signer.sign_body(body, &good.bundle, good.payloads.clone());
        self.give(published)
    }

    /// Lets time pass at the issuer.
    fn wait(&mut self, minutes: i64) {
        self.signer.time = Timestamp::from_unix_ms(self.signer.time.unix_ms() + minutes * 60_000);
    }

    fn age(&mut self, minutes: i64) {
        self.sender.hear_statement(&self.signer.heartbeat(self.signer.time.unix_ms() + 1000 + minutes * 60_000));
    }

    /// Lets the truck hear so much of the beam without loss, and returns the frames.
    fn listen(&mut self, seconds: u64) -> Vec<Vec<u8>> {
        let (end, mut frames) = (self.sender.now.uptime + seconds * SECOND, Vec::new());
        while self.sender.now.uptime < end {
            let frame = self.sender.speak();
            let bytes = frame.as_ref().map_or(0, Vec::len) + self.link.frame_overhead;
            frame.iter().for_each(|frame| self.truck.hear(frame));
            for device in [&mut self.sender, &mut self.truck] {
                device.pass(bytes as u64 * 8 * SECOND / self.link.rate_bps);
            }
            frames.extend(frame);
        }
        frames
    }
}

#[test]
fn revocations_that_can_arrive_in_ten_minutes_do_so_beside_routine_news() {
    let loads = [&[140_000][..], &[175_000], &[85_000, 14], &[14, 85_000], &[80_000; 2], &[100_000, 30_000, 9000, 400]];
    for (beam, sizes) in BEAMS.into_iter().flat_map(|beam| loads.map(|sizes| (beam, sizes))) {
        let mut sky = Sky::new(beam);
        sky.publish("tolls", 80_000, false);
        let revoke = |(place, bytes): (usize, &u64)| sky.publish(&format!("list{place}"), *bytes, true);
        let revocations = Vec::from_iter(sizes.iter().enumerate().map(revoke));
        sky.age(0);
        sky.listen(600);
        assert!(revocations.iter().all(|it| sky.truck.has(it)), "{sizes:?} on {beam:?}");
    }
}

#[test]
fn a_revocation_that_is_too_large_goes_before_routine_news_and_after_one_that_is_not() {
    let mut sky = Sky::new(BEAMS[0]);
    let [routine, timely, _] = [("tolls", 50_000, false), ("badges", 85_000, true), ("list", 900_000, true)]
        .map(|(class, bytes, is_urgent)| sky.publish(class, bytes, is_urgent));
    sky.age(0);
    let frames = sky.listen(600);
    assert!(sky.truck.has(&timely));
    assert!(frames.iter().filter(|frame| is_of(frame, &routine, 0)).count() < frames.len() / 20);
}

#[test]
fn a_revocation_that_is_too_large_leaves_room_for_routine_news_after_its_ten_minutes() {
    let mut sky = Sky::new(BEAMS[0]);
    let routine = sky.publish("tolls", 40_000, false);
    sky.publish("list", 900_000, true);
    sky.age(10);
    sky.listen(600);
    assert!(sky.truck.has(&routine));
}

#[test]
fn a_listener_that_comes_an_hour_late_has_the_revocations_in_its_own_ten_minutes() {
    for beam in BEAMS {
        let mut sky = Sky::new(beam);
        sky.publish("tolls", 80_000, false);
        let revocations = [("badges", 100_000), ("drivers", 14)].map(|(class, bytes)| sky.publish(class, bytes, true));
        sky.age(60);
        sky.listen(600);
        assert!(revocations.iter().all(|it| sky.truck.has(it)), "{beam:?}");
    }
}

#[test]
fn a_second_revocation_of_the_same_class_leaves_the_first_ahead_of_routine_news() {
    assert!(patch_after_whole_bundle_arrives(true));
}

#[test]
fn a_revocation_brings_the_routine_bundle_before_it_ahead_of_routine_news() {
    assert!(patch_after_whole_bundle_arrives(false));
}

/// Whether a truck that has neither gets a large bundle and the urgent patch after it, as the issuer makes them.
fn patch_after_whole_bundle_arrives(is_bundle_urgent: bool) -> bool {
    let mut sky = Sky::new(BEAMS[0]);
    sky.publish("tolls", 125_000, false);
    let first = sky.publish("list", 140_000, is_bundle_urgent);
    let Published { release, bundle, payloads } =
        sky.signer.step("list", &[first.bundle, noise(1, 400)].concat(), true);
    let recent_bytes = Some(release.whole().map(|spec| spec.len).sum::<u64>() + u64::from(is_bundle_urgent));
    let delivery = Delivery { recent_bytes, ..release.delivery.clone() };
    let second = sky.signer.sign_body(ReleaseBody { delivery, ..(*release).clone() }, &bundle, payloads);
    let second = sky.give(second);
    sky.age(0);
    sky.listen(600);
    sky.truck.has(&second)
}

#[test]
fn a_large_revocation_leaves_room_for_an_earlier_one() {
    let loads = [(11, 60_000, 900_000), (60, 100_000, 250_000), (180, 30_000, 900_000), (11, 20_000, 140_000)];
    for (beam, (minutes, bytes, large_bytes)) in BEAMS.into_iter().flat_map(|beam| loads.map(|load| (beam, load))) {
        let mut sky = Sky::new(beam);
        let earlier = sky.publish("badges", bytes, true);
        sky.wait(minutes);
        sky.publish("list", large_bytes, true);
        sky.age(0);
        sky.listen(600);
        assert!(sky.truck.has(&earlier), "{bytes} bytes, {minutes} minutes before {large_bytes}, on {beam:?}");
    }
}

#[test]
fn a_revocation_goes_before_the_roots_that_a_truck_has_and_leaves_room_for_one_that_it_lacks() {
    for (known, lacked, minutes) in [(20, 0, 1), (40, 0, 1), (20, 0, 600), (40, 0, 600), (0, 1, 600), (2, 1, 1)] {
        let mut sky = Sky::new(BEAMS[0]);
        for place in 0..known + lacked {
            let root = sky.signer.rotate(&[]);
            sky.sender.hear_statement(&root);
            if place < known {
                sky.truck.hear_statement(&root);
            }
            [&mut sky.sender, &mut sky.truck].into_iter().for_each(|device| device.pass(10 * SECOND));
        }
        sky.wait(minutes);
        let revocation = sky.publish("list", 150_000, true);
        sky.age(0);
        sky.listen(600);
        assert!(sky.truck.has(&revocation), "{known} and {lacked} roots, {minutes} minutes old");
    }
}

#[test]
fn routine_steps_after_tiny_revocations_go_after_the_revocation_of_another_class() {
    assert!(revocation_arrives_beside_steps([(14, true), (24_000, false)]));
}

#[test]
fn routine_steps_before_small_revocations_go_after_the_revocation_of_another_class() {
    assert!(revocation_arrives_beside_steps([(24_000, false), (400, true)]));
}

/// Whether a large revocation arrives while three other classes get steps of these sizes and urgencies.
fn revocation_arrives_beside_steps(steps: [(usize, bool); 2]) -> bool {
    let mut sky = Sky::new(BEAMS[0]);
    for (seed, class) in (1..).zip(["a", "b", "c"]) {
        let base = sky.publish(class, 1000, false);
        sky.truck = sky.truck.holding(&base);
        let mut bundle = base.bundle;
        for (bytes, is_urgent) in steps {
            bundle.extend(noise(seed + bytes as u64, bytes));
            let step = sky.signer.step(class, &bundle, is_urgent);
            sky.give(step);
        }
    }
    let revocation = sky.publish("list", 120_000, true);
    sky.age(0);
    sky.listen(600);
    sky.truck.has(&revocation)
}

#[test]
fn a_revocation_that_is_too_large_leaves_room_for_a_large_old_one() {
    let mut sky = Sky::new(BEAMS[0]);
    let old = sky.publish("badges", 100_000, true);
    sky.wait(180);
    sky.publish("list", 900_000, true);
    sky.age(0);
    sky.listen(600);
    assert!(sky.truck.has(&old));
}

#[test]
fn a_new_root_leaves_the_revocation_before_it_ahead_of_routine_news() {
    for beam in BEAMS {
        let mut sky = Sky::new(beam);
        let old = [sky.publish("tolls", 80_000, false), sky.publish("badges", 120_000, true)];
        sky.age(1);
        sky.sender.hear_statement(&sky.signer.rotate(&[]));
        let [_, revocation] = old.map(|old| sky.signer.repeat(&old)).map(|again| sky.give(again));
        sky.age(0);
        sky.listen(600);
        assert!(sky.truck.has(&revocation), "{beam:?}");
    }
}

#[test]
fn an_urgent_rollback_reaches_a_truck_that_has_only_the_wrong_bundle() {
    for (beam, are_enrolled) in BEAMS.into_iter().flat_map(|beam| [(beam, false), (beam, true)]) {
        let mut sky = Sky::new(beam);
        sky.sender.node.serve(sky.sender.link, Listeners { are_enrolled, ..Listeners::default() });
        let [good, wrong] = [150_000, 3000].map(|bytes| sky.publish("list", bytes, false));
        sky.truck = sky.truck.holding(&wrong);
        sky.publish("tolls", 110_000, false);
        let rollback = sky.roll_back(&good, &wrong);
        sky.age(0);
        sky.listen(600);
        assert!(sky.truck.has(&rollback), "{beam:?}, enrolled: {are_enrolled}");
    }
}

#[test]
fn a_rollback_past_a_bundle_and_a_step_that_the_sender_never_had_goes_before_routine_news() {
    assert!(rollback_past_unknown_bundle_arrives(true, 0));
}

#[test]
fn an_old_revocation_leaves_a_rollback_past_an_unknown_bundle_ahead_of_routine_news() {
    assert!(rollback_past_unknown_bundle_arrives(true, 3 * 24 * 60));
}

#[test]
fn a_rollback_past_a_bundle_that_the_sender_never_had_goes_before_routine_news() {
    assert!(rollback_past_unknown_bundle_arrives(false, 0));
}

/// Another class has had a revocation so many `minutes` before.
fn rollback_past_unknown_bundle_arrives(has_step: bool, minutes: i64) -> bool {
    let mut sky = Sky::new(BEAMS[0]);
    let good = sky.publish("list", 100_000, false);
    let mut wrong = sky.signer.whole("list", &noise(1, 3000), false);
    sky.truck = sky.truck.holding(&wrong);
    if has_step {
        wrong = sky.signer.step("list", &[wrong.bundle, noise(2, 400)].concat(), false);
    }
    sky.publish("drivers", 14, true);
    sky.wait(minutes);
    sky.publish("tolls", 110_000, false);
    let rollback = sky.roll_back(&good, &wrong);
    sky.age(0);
    sky.listen(600);
    sky.truck.has(&rollback)
}

#[test]
fn an_old_bundle_that_is_made_urgent_goes_before_routine_news() {
    assert!(old_bundle_made_urgent_arrives(false));
}

#[test]
fn an_old_bundle_that_is_made_urgent_beside_another_revocation_goes_before_routine_news() {
    assert!(old_bundle_made_urgent_arrives(true));
}

#[test]
fn the_last_step_of_an_old_bundle_that_is_made_urgent_goes_before_its_earlier_ones() {
    let mut sky = Sky::new(BEAMS[0]);
    let mut old = sky.signer.whole("list", &noise(0, 300_000), false);
    for seed in 1..=8 {
        sky.truck.node.import(sky.truck.now, old.parcel());
        sky.truck.pass(SECOND);
        // Each step is a segment of its own, and the last is the longest.
        sky.signer.whole("list", &old.bundle, false);
        let next = sky.signer.step("list", &[old.bundle, noise(seed, 30_000 + 100 * seed as usize)].concat(), false);
        old.payloads.push(next.payloads[1].clone());
        let segments = old.payloads[1..].iter().map(|it| it.0).collect();
        let delivery = Delivery { segments, recent_bytes: Some(0), ..old.release.delivery.clone() };
        old = sky.signer.sign_body(ReleaseBody { delivery, ..(*next.release).clone() }, &next.bundle, old.payloads);
    }
    sky.wait(3 * 24 * 60);
    sky.publish("tolls", 110_000, false);
    let again = sky.signer.decide(&old, true);
    let again = sky.give(again);
    sky.age(0);
    let mut truck = std::mem::replace(&mut sky.truck, listener(&sky.signer));
    play(&mut truck, &sky.listen(600), 0.2);
    assert!(truck.has(&again));
}

fn old_bundle_made_urgent_arrives(is_other_urgent: bool) -> bool {
    let mut sky = Sky::new(BEAMS[0]);
    let old = sky.publish("list", 100_000, false);
    sky.wait(3 * 24 * 60);
    sky.publish("drivers", 14, is_other_urgent);
    sky.publish("tolls", 110_000, false);
    let delivery = Delivery { recent_bytes: Some(0), ..old.release.delivery.clone() };
    let body = ReleaseBody { delivery, ..(*sky.signer.decide(&old, true).release).clone() };
    let again = sky.signer.sign_body(body, &old.bundle, old.payloads.clone());
    let again = sky.give(again);
    sky.age(0);
    sky.listen(600);
    sky.truck.has(&again)
}

#[test]
fn revocations_inside_and_outside_a_fountain_all_arrive_beside_its_routine_changes() {
    for (small, large_bytes) in [(1, 140_000), (8, 100_000), (50, 20_000)] {
        let mut uplink = Uplink::new(64, 20_000);
        let mut truck = uplink.newest.iter().fold(uplink.listener(), Device::holding);
        (1..64).for_each(|class| uplink.add_to(class, 1200, class <= small));
        uplink.add_to(0, large_bytes, true);
        play(&mut truck, &uplink.send(600), 0.0);
        assert!(uplink.newest[..=small].iter().all(|it| truck.has(it)), "{small} beside {large_bytes} bytes");
    }
}
