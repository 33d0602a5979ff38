//! Two-way UDP with default settings, on paths that are slow, long, narrow, crowded or behind a carrier's NAT.

use std::net::SocketAddr;

use super::pair;
use super::rigs::{Crowd, Road, Shape};
use crate::support::{Fleet, address, noise, wait_until};

fn gateway_link(at: SocketAddr) -> [String; 1] {
    [format!("udp://{at}")]
}

fn truck_link(road: &Road) -> [String; 1] {
    [format!("udp://{}?peer={}", address(), road.at)]
}

/// The bytes sent both ways to bring a truck one bundle, over the bundle's size.
fn cost(shape: Shape, len: usize) -> f64 {
    let ((_fleet, holder, truck, bundle), holder_at) = (pair(len), address());
    let road = Road::to(holder_at, shape);
    let _daemons = [holder.start(&gateway_link(holder_at)), truck.start(&truck_link(&road))];
    truck.wait_for("maps", &bundle);
    // Whatever was asked for in vain is still to come.
    std::thread::sleep(2 * shape.round_trip);
    road.billed_bytes() as f64 / len as f64
}

#[test]
fn a_slow_path_is_sent_little_more_than_it_carries() {
    let cost = cost(Shape::new(400_000, 80, 20_000), 400_000);
    assert!(cost < 1.3, "{cost}");
}

#[test]
fn a_long_round_trip_draws_no_second_copy() {
    let cost = cost(Shape::new(5_000_000, 2_000, 100_000), 60_000);
    assert!(cost < 1.3, "{cost}");
}

#[test]
fn a_bundle_crosses_a_hop_that_drops_large_frames_silently() {
    let cost = cost(Shape { mtu: 1_100, ..Shape::new(20_000_000, 10, 100_000) }, 1_500_000);
    assert!(cost < 1.5, "{cost}");
}

#[test]
fn a_port_that_the_carrier_has_dropped_is_sent_one_window_at_most() {
    let ((_fleet, holder, truck, bundle), holder_at) = (pair(300_000), address());
    let road = Road::to(holder_at, Shape::new(400_000, 20, 30_000));
    let _daemons = [holder.start(&gateway_link(holder_at)), truck.start(&truck_link(&road))];
    wait_until("the bundle is under way", || road.billed_bytes() > 60_000);
    road.rebind();
    truck.wait_for("maps", &bundle);
    assert!(road.dead_bytes() < 40_000, "{}", road.dead_bytes());
}

#[test]
fn a_gateway_keeps_a_thousand_trucks_and_gets_them_a_revocation_during_a_bulk_transfer() {
    let (fleet, gateway_at, mut list) = (Fleet::new(), address(), noise(3_000, 1));
    fleet.publish("list", &list);
    let _gateway = fleet.start_issuer(&[format!("udp://{gateway_at}?rate=20Mbit")]);
    let crowd = Crowd::start(&fleet, 1_000, gateway_at);
    crowd.wait_for(&list);
    // This would take the link 27 minutes, so a revocation that waited for it would never pass the test.
    fleet.publish("maps", &noise(4_000_000, 2));
    list.extend(b"deny 17");
    fleet.publish_with("list", &list, &["--urgent"]);
    crowd.wait_for(&list);
}

#[test]
fn two_links_on_port_0_have_different_names() {
    let fleet = Fleet::new();
    let truck = fleet.device("truck");
    let _daemon = truck.start(&["udp://127.0.0.1:0", "udp://127.0.0.1:0?budget=1MB"]);
    let names = [0, 1].map(|index| truck.status()["transports"][index]["name"].clone());
    assert_eq!(names, ["udp://127.0.0.1:0", "udp://127.0.0.1:0#2"]);
}
