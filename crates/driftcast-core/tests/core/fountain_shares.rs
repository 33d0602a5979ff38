//! How a beam shares its airtime between a fountain, plain tracks and roots.

use driftcast_core::statement::{Delivery, ReleaseBody};
use driftcast_core::wire::{self, Part};
use driftcast_format::relay::Relay;

use crate::fountains::{BEAM, Uplink, is_fountains, play};
use crate::rig::*;

fn current_truck(uplink: &Uplink) -> Device {
    uplink.newest.iter().fold(uplink.listener(), Device::holding)
}

/// So many seconds of the beam, after which a heartbeat shows it that they have passed.
fn wait(uplink: &mut Uplink, seconds: u64) -> Vec<Vec<u8>> {
    let frames = uplink.send(seconds);
    let heartbeat = uplink.signer.heartbeat(uplink.signer.time.unix_ms() + 1000 * seconds as i64);
    uplink.device.hear_statement(&heartbeat);
    frames
}

#[test]
fn a_batch_of_changes_arrives_in_ten_minutes() {
    for (classes, bytes) in [(16, 1500), (20, 700), (30, 400), (48, 400)] {
        let mut uplink = Uplink::new(classes, 20_000);
        let mut truck = current_truck(&uplink);
        (0..classes).for_each(|class| uplink.add_to(class, bytes, class == 0));
        let frames = uplink.send(600);
        assert!(classes < 40 || frames.iter().filter(|frame| is_fountains(frame)).count() > 100, "{classes} classes");
        play(&mut truck, &frames, 0.05);
        assert_eq!(uplink.lacked_by(&truck), 0, "{classes} classes");
    }
}

#[test]
fn in_a_rush_of_changes_a_listener_that_stays_has_each_in_ten_minutes() {
    let mut uplink = Uplink::new(40, 20_000);
    let mut truck = current_truck(&uplink);
    for class in 0..30 {
        uplink.add_to(class, 750, false);
        let frames = wait(&mut uplink, 60);
        play(&mut truck, &frames, 0.0);
        assert!(class < 9 || truck.has(&uplink.newest[class - 9]), "class {}", class - 9);
        assert!(class < 20 || frames.iter().filter(|frame| is_fountains(frame)).count() > frames.len() * 2 / 3);
    }
}

#[test]
fn a_listener_that_gets_no_capsule_has_a_new_revocation_in_ten_minutes() {
    let mut uplink = Uplink::new(1, 300_000);
    let mut truck = current_truck(&uplink);
    for _ in 0..3 {
        uplink.add_to(0, 400, true);
        let mut frames = wait(&mut uplink, 600);
        frames.retain(|frame| !matches!(wire::parts(frame).next(), Some(Part::Shard(_))));
        play(&mut truck, &frames, 0.2);
        assert_eq!(uplink.lacked_by(&truck), 0);
    }
}

#[test]
fn a_class_for_small_devices_arrives_in_plain_frames_beside_riders_and_a_fountain() {
    for classes in [1, 40] {
        let mut uplink = Uplink::signed_by(Signer::newest(BEAM.mtu, 4), classes, 1500, BEAM);
        let publish = |uplink: &mut Uplink, Published { release, bundle, payloads }| {
            let delivery = Delivery { is_small: true, ..release.delivery.clone() };
            let small = uplink.signer.sign_body(ReleaseBody { delivery, ..(*release).clone() }, &bundle, payloads);
            uplink.device.node.import(uplink.device.now, small.parcel());
            small
        };
        let first = uplink.signer.whole("gate", &noise(1, 300), false);
        let mut reader = uplink.listener().holding(&publish(&mut uplink, first));
        // The other class's revocation would ride on the small one's symbols.
        for (bytes, is_small_urgent, seconds) in [(400, true, 60), (20_000, false, 600)] {
            let step = uplink.signer.step("gate", &noise(bytes as u64, bytes), is_small_urgent);
            let small = publish(&mut uplink, step);
            uplink.add_to(0, 400, !is_small_urgent);
            wait(&mut uplink, 60);
            let mut frames = wait(&mut uplink, seconds);
            let is_plain = |part: Part<'_>| matches!(part, Part::Head(_) | Part::Piece(_) | Part::Branch { .. });
            frames.retain(|frame| !is_fountains(frame) && wire::parts(frame).next().is_some_and(is_plain));
            play(&mut reader, &frames, 0.1);
            assert!(reader.has(&small), "{bytes} bytes beside {classes} classes");
        }
    }
}

#[test]
fn a_new_root_comes_in_every_stay_of_a_quarter_of_a_minute_beside_a_fountain() {
    let mut uplink = Uplink::new(40, 20_000);
    let trucks = [(); 20].map(|()| uplink.listener());
    (0..40).for_each(|class| uplink.add_to(class, 750, false));
    uplink.rotate();
    wait(&mut uplink, 60);
    assert!(!uplink.fountain(60).is_empty());
    for (stay, mut truck) in trucks.into_iter().enumerate() {
        play(&mut truck, &uplink.send(15), 0.0);
        assert_eq!(truck.node.knowledge().trust.epoch(), 2, "stay {stay}");
        wait(&mut uplink, 60);
    }
}

/// The classes that a new listener lacks after so long.
fn lacked_after(classes: usize, bundle_bytes: usize, seconds: u64, loss: f64) -> usize {
    let mut uplink = Uplink::new(classes, bundle_bytes);
    let mut truck = uplink.listener();
    play(&mut truck, &uplink.send(seconds), loss);
    uplink.lacked_by(&truck)
}

#[test]
fn sixty_four_small_classes_arrive_in_ten_minutes_at_low_loss() {
    assert_eq!(lacked_after(64, 700, 600, 0.05), 0);
}

#[test]
fn eighty_kilobytes_arrive_in_ten_minutes_at_low_loss() {
    assert_eq!(lacked_after(32, 2500, 600, 0.05), 0);
}

/// How many new trucks lack a class after ten stays of a minute at 20% loss.
fn late_trucks(trucks: u64, classes: usize, bundle_bytes: usize) -> usize {
    let mut uplink = Uplink::new(classes, bundle_bytes);
    let minutes = Vec::from_iter((0..50).map(|_| uplink.send(60)));
    let is_late = |seed: &u64| {
        let (mut truck, mut rng) = (uplink.listener(), fastrand::Rng::with_seed(*seed));
        truck.pass(*seed);
        minutes.chunks(5).for_each(|some| play(&mut truck, &some[rng.usize(..5)], 0.2));
        uplink.lacked_by(&truck) > 0
    };
    (0..trucks).filter(is_late).count()
}

#[test]
fn a_large_fountain_goes_out_once_tracks_alone_would_miss_the_ten_minutes() {
    assert_eq!([late_trucks(20, 24, 3500), late_trucks(20, 32, 2300)], [0, 0]);
}

#[test]
fn a_beam_whose_tracks_would_only_just_do_brings_each_truck_all_its_classes() {
    assert_eq!(late_trucks(60, 40, 1400), 0);
}

#[test]
fn a_heartbeat_of_sixty_four_classes_and_all_of_those_arrive_in_ten_minutes_at_a_fifth_loss() {
    let mut uplink = Uplink::new(64, 1500);
    let minutes = Vec::from_iter((0..31).map(|_| wait(&mut uplink, 60)));
    for (stay, seed) in minutes[1..].windows(10).zip(0..) {
        let mut truck = uplink.listener();
        truck.pass(seed);
        play(&mut truck, &stay.concat(), 0.2);
        assert!(truck.node.heartbeat().is_some() && uplink.lacked_by(&truck) == 0, "truck {seed}");
    }
}
