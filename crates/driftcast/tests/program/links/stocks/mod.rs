//! Trucks that draw symbols from gateways' stocks, frame by frame and from a seed.

mod world;

use std::collections::BTreeSet;

use driftcast::link::gateway::stock::{Stockroom, Storekeeper};
use driftcast_core::MIN_MTU;
use driftcast_core::draw::Lack;
use driftcast_core::node::{Config, Path};
use driftcast_core::payload::PayloadSpec;
use driftcast_core::wire::draw::{Ask, Draw, Run};
use driftcast_store::{FakeDisk, Paths, Store};

use self::world::{Driver, World};
use crate::checks::gateway::{WIRE, guest};
use crate::checks::support::station::{Station, device_config};
use crate::checks::support::{START, class, noise};

const FAST_BPS: u64 = 1_000_000_000;
const BUNDLE_BYTES: usize = 1_000_000;

/// One real node, with a round trip of so many milliseconds and 2% loss.
fn with_node(gateways: usize, round_trip_ms: u64, seed: u64) -> (World, driftcast_core::Bytes) {
    let (mut world, bundle, _) = World::new(gateways, FAST_BPS, BUNDLE_BYTES, seed);
    world.join(world.node(Station::device(&world.rig.trust())), round_trip_ms, 0.02);
    (world, bundle)
}

fn station(world: &mut World) -> &mut Station {
    let Driver::Node(station, _) = &mut world.trucks[0].driver else { panic!("the first truck is no node") };
    station
}

fn billed_bytes(world: &World) -> usize {
    world.trucks[0].billed_bytes.iter().sum()
}

/// Checks the bytes, and that the truck was sent no more than so many times them. Returns the seconds that it took.
#[track_caller]
fn finish(world: &mut World, bundle: &[u8], most_times: f64) -> f64 {
    let took_s = world.run(300, World::all_are_done);
    assert!(station(world).active("maps").is_some_and(|active| active == bundle), "not there after {took_s} s");
    let times = billed_bytes(world) as f64 / bundle.len() as f64;
    println!("{took_s} s, {times:.2} times the bytes, {:?}", world.trucks[0].billed_bytes);
    assert!(times < most_times, "it was sent {times} times the bytes");
    took_s
}

fn hog(spec: PayloadSpec) -> Driver {
    let (runs, mut frame) = (vec![Run { first: 0, more: 255, top: 20 }], Vec::new());
    Draw::Ask(Ask { tag: spec.id.tag(), is_urgent: true, mtu: 1_400, left_kb: u32::MAX, runs }).write(&mut frame);
    Driver::Hog(frame)
}

#[test]
fn a_truck_draws_a_bundle_over_any_round_trip_without_a_link() {
    for (seed, round_trip_ms) in [2, 70, 350, 3_000].into_iter().enumerate() {
        let (mut world, bundle) = with_node(1, round_trip_ms, seed as u64);
        let took_s = finish(&mut world, &bundle, 1.3);
        assert!(took_s < 3.0 + 0.06 * round_trip_ms as f64, "{took_s} s with {round_trip_ms} ms");
        assert!(world.gateways[0].links.is_empty());
    }
}

#[test]
fn frames_with_no_room_for_a_whole_proof_are_drawn_with_anchors() {
    let (mut world, bundle, _) = World::new(1, FAST_BPS, 400_000, 1);
    world.join(world.node(Station::device(&world.rig.trust())), 100, 0.02);
    let Driver::Node(station, links) = &mut world.trucks[0].driver else { unreachable!() };
    station.node.measure(links[0], Path { mtu: Some(MIN_MTU), ..Path::default() });
    world.trucks[0].mtu = MIN_MTU;
    finish(&mut world, &bundle, 2.0);
    assert!(world.gateways[0].links.is_empty());
}

#[test]
fn a_nat_that_keeps_forgetting_costs_only_what_was_on_its_way() {
    let (mut world, bundle) = with_node(1, 100, 1);
    for part in 1..4 {
        world.run(60, |world| billed_bytes(world) > part * BUNDLE_BYTES / 4);
        world.trucks[0].port += 1;
    }
    finish(&mut world, &bundle, 1.9);
}

#[test]
fn two_gateways_send_different_symbols_and_either_can_be_lost() {
    let (mut world, bundle) = with_node(2, 100, 1);
    world.trucks[0].loss = 0.0;
    finish(&mut world, &bundle, 1.3);
    assert!(world.trucks[0].billed_bytes.iter().all(|bytes| *bytes > BUNDLE_BYTES / 10));

    let (mut world, bundle) = with_node(2, 100, 2);
    world.run(60, |world| billed_bytes(world) > BUNDLE_BYTES / 2);
    world.gateways[0].honesty = 0.0;
    assert!(finish(&mut world, &bundle, 1.3) < 5.0);
}

#[test]
fn a_gateway_that_trickles_or_withholds_does_not_slow_what_another_gives() {
    let (mut world, bundle) = with_node(1, 100, 1);
    let alone_s = finish(&mut world, &bundle, 1.3);
    for honesty in [0.02, 0.3, 0.7] {
        let (mut world, bundle) = with_node(2, 100, 1);
        world.gateways[0].honesty = honesty;
        assert!(finish(&mut world, &bundle, 1.4) < 2.0 * alone_s + 2.0, "{honesty}");
    }
}

#[test]
fn a_path_that_drops_large_frames_gets_a_link() {
    let (mut world, bundle, _) = World::new(1, FAST_BPS, 100_000, 1);
    world.join(world.node(Station::device(&world.rig.trust())), 100, 0.0);
    world.trucks[0].mtu = 1_000;
    assert!(finish(&mut world, &bundle, 3.0) < 30.0);
    assert_eq!(world.gateways[0].links.len(), 1);
}

#[test]
fn what_the_stock_lacks_is_awaited_and_then_requested_of_a_link() {
    let (mut world, ..) = World::new(1, FAST_BPS, 3_000, 1);
    let bundle = noise(9, 50_000);
    world.rig.publish("maps", &bundle);
    let parcel = world.rig.issuer.export().unwrap();
    let statements = driftcast_core::parcel::Parcel { statements: parcel.statements.clone(), payloads: Vec::new() };
    world.gateways[0].office.station.import(statements);
    world.join(world.node(Station::device(&world.rig.trust())), 100, 0.0);
    let took_s = world.run(60, |world| world.trucks[0].requested_at.is_some());
    assert!((10.0..20.0).contains(&took_s), "it waits while the payload may be on its way: {took_s} s");
    world.gateways[0].office.station.import(parcel);
    finish(&mut world, &bundle, 2.5);
}

#[test]
fn a_metered_truck_asks_for_no_more_than_its_budget_has_and_for_no_other_class() {
    for (taken, most_bytes) in [("maps", 200_000..303_000), ("list", 0..3_000)] {
        let (mut world, ..) = World::new(1, FAST_BPS, BUNDLE_BYTES, 1);
        let (trust, disk, paths) = (world.rig.trust(), FakeDisk::new(1), Paths::beside("/device"));
        Store::enrol(&disk, &paths, &trust).unwrap();
        let config = Config { classes: Some(BTreeSet::from([class("list"), class(taken)])), ..device_config() };
        world.join(world.node(Station::open(disk, paths, &trust, config, START).unwrap()), 100, 0.0);
        world.trucks[0].budget_bytes = Some(300_000);
        world.run(20, |_| false);
        assert!(most_bytes.contains(&billed_bytes(&world)), "{taken}: {}", billed_bytes(&world));
    }
}

/// 300 trucks, each of which needs over half a second of a 4 Mbit/s uplink.
fn crowd(hogs: usize, seed: u64) -> World {
    let (mut world, _, spec) = World::new(1, 4_000_000, 300_000, seed);
    (0..hogs).for_each(|_| world.join(hog(spec), 10, 0.0));
    (0..300).for_each(|number| world.join(world.light(spec), 70 + number * 280 / 300, 0.02));
    world
}

fn finished(world: &World) -> usize {
    world.trucks.iter().filter(|truck| truck.done_at.is_some()).count()
}

#[test]
fn a_narrow_uplink_finishes_transfers_before_it_starts_more_and_a_revocation_passes_them() {
    let mut world = crowd(0, 1);
    world.run(30, |_| false);
    // The uplink has carried 15 MB, which is 43 bundles with their proofs.
    println!("{} finished, queue {} µs", finished(&world), world.gateways[0].longest_queue_us());
    assert!(finished(&world) >= 28);
    world.rig.publish_urgent("list", &[&noise(0, 1_000)[..], &noise(1, 400)].concat().into());
    world.gateways[0].office.station.import(world.rig.issuer.export().unwrap());
    let pushed = |world: &World| world.trucks.iter().filter(|truck| truck.pushed_at.is_some()).count();
    // The pushes alone take 0.42 s of the uplink.
    let took_s = world.run(10, |world| pushed(world) >= 285);
    assert!(took_s < 0.8, "{took_s} s");
    assert!(world.gateways[0].longest_queue_us() < 100_000);
    assert!(world.gateways[0].links.is_empty());
}

#[test]
fn a_stream_of_revocations_that_fills_the_uplink_leaves_bundles_a_sixteenth() {
    let (mut world, _, spec) = World::new(1, 1_000_000, 30_000, 1);
    (0..300).for_each(|_| world.join(world.light(spec), 100, 0.0));
    let mut list = noise(0, 1_000).to_vec();
    for second in 1..=40 {
        list.extend(noise(second, 400));
        world.rig.publish_urgent("list", &list.clone().into());
        world.gateways[0].office.station.import(world.rig.issuer.export().unwrap());
        world.run(1, |_| false);
    }
    let geometry = spec.geometry();
    let drawn = |truck: &world::Truck| match &truck.driver {
        Driver::Light(_, lack, _) => (geometry.block_symbols - lack.need(0)) as usize * geometry.symbol_size,
        _ => 0,
    };
    // The uplink has carried 5 MB, and symbols take a sixth more with their proofs.
    let drawn_bytes = world.trucks.iter().map(drawn).sum::<usize>();
    assert!((150_000..320_000).contains(&drawn_bytes), "{drawn_bytes} bytes");
    let has_finished = |truck: &world::Truck| matches!(&truck.driver, Driver::Light(_, lack, _) if lack.need(0) == 0);
    assert!(world.trucks.iter().any(has_finished), "the share was spread too thin for any truck to finish");
}

#[test]
fn a_truck_that_is_put_off_asks_seldom_however_many_bundles_it_lacks() {
    let mut world = crowd(0, 1);
    (0..8).for_each(|number| _ = world.rig.publish(&format!("maps-{number}"), &noise(10 + number, 200_000)));
    world.gateways[0].office.station.import(world.rig.issuer.export().unwrap());
    world.run(1, |_| false);
    world.join(world.node(Station::device(&world.rig.trust())), 100, 0.0);
    world.run(20, |_| false);
    // It has had the offer, and one wait for each of the asks that fit its first window.
    let billed_bytes = world.trucks[300].billed_bytes[0];
    assert!((1..250).contains(&billed_bytes), "{billed_bytes} bytes");
}

#[test]
fn guests_that_ask_without_end_take_no_more_than_their_share() {
    let mut world = crowd(3, 1);
    world.run(60, |_| false);
    let billed = |trucks: &[world::Truck]| trucks.iter().map(|truck| truck.billed_bytes[0]).sum::<usize>();
    let (hogs_bytes, all_bytes) = (billed(&world.trucks[..3]), billed(&world.trucks));
    println!("{} finished, and the hogs had {hogs_bytes} of {all_bytes}", finished(&world));
    assert!(10 * hogs_bytes < all_bytes && finished(&world) >= 55);
}

#[test]
fn any_frame_size_and_proof_that_a_guest_asks_for_are_answered_within_the_least_frame_or_its_own() {
    let (mut world, _, spec) = World::new(1, FAST_BPS, 300_000, 1);
    let (office, at) = (&mut world.gateways[0].office, guest(1));
    office.admit(at);
    for (mtu, top) in [0, 9, 190, 199, 200, 201, 215, 300, 1_399, u16::MAX]
        .into_iter()
        .flat_map(|mtu| [0, 1, 9, 255].map(|top| (mtu, top)))
    {
        let (runs, mut frame) = (vec![Run { first: 5, more: 20, top }], Vec::new());
        Draw::Ask(Ask { tag: spec.id.tag(), is_urgent: false, mtu, left_kb: 300, runs }).write(&mut frame);
        office.take(at, &frame);
        office.pass(100_000);
        let longest = office.sent.drain(..).map(|(_, frame)| frame.len()).max().unwrap_or(0);
        assert!((1..=usize::from(mtu).clamp(MIN_MTU, WIRE.mtu)).contains(&longest), "{longest} for {mtu} and {top}");
    }
}

#[test]
fn two_links_of_one_node_each_get_the_subtrees_that_they_have_ordered() {
    let (mut world, _, spec) = World::new(1, FAST_BPS, 300_000, 1);
    let station = &mut world.gateways[0].office.station;
    let mut links = [(); 2].map(|()| (Storekeeper::default(), Stockroom::default()));
    links.iter().for_each(|(_, room)| room.order(spec.id.tag(), 0));
    for _turn in 0..2 {
        links.iter_mut().for_each(|(keeper, room)| keeper.keep(&mut station.node, station.now, room));
        station.run_jobs();
    }
    assert!(links.iter().all(|(_, room)| room.wares()[&spec.id.tag()].shelves.contains_key(&0)));
}
