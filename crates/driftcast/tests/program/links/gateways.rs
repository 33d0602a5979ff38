//! Trucks behind a gateway that is a device, while keys change or the gateway's own uplink has a budget.

use std::net::SocketAddr;
use std::time::Duration;

use crate::support::{Device, Fleet, Process, address, noise, succeeds, udp, wait_until};

fn uplink(to: SocketAddr, options: &str) -> String {
    format!("udp://127.0.0.1:0?peer={to}{options}")
}

/// A gateway that takes only the list, and the address at which it serves trucks.
fn gateway(fleet: &Fleet, name: &str, uplink: String) -> (Process, SocketAddr) {
    let (device, at) = (fleet.device(name), address());
    (device.start_as(device.run_command(&[uplink, udp(at, &[])]).args(["--class", "list"])), at)
}

fn truck(fleet: &Fleet, name: &str, link: String) -> (Device, Process) {
    let device = fleet.device(name);
    let daemon = device.start(&[link]);
    (device, daemon)
}

/// Its keepalives are further apart than a test waits, so all that it gets is sent unasked.
#[test]
fn a_truck_that_polls_every_eight_minutes_follows_new_keys_a_rollback_and_a_retirement() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    let first = fleet.publish_with("list", b"deny 17", &["--urgent"]);
    fleet.publish("maps", &noise(5_000, 1));
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let (_gateway, at) = gateway(&fleet, "gateway", uplink(issuer_at, ""));
    let (truck, _daemon) = truck(&fleet, "truck", uplink(at, "&nat=10m&confirm=1h&budget=1MB"));
    truck.wait_for("maps", &noise(5_000, 1));

    succeeds(&mut fleet.issuer("rotate"));
    fleet.publish_with("list", b"deny 18", &["--urgent"]);
    truck.wait_for("list", b"deny 18");
    succeeds(&mut fleet.issuer("revoke"));
    succeeds(fleet.issuer("rollback").args(["list", &first.to_string(), "--urgent"]));
    truck.wait_for("list", b"deny 17");
    succeeds(fleet.issuer("retire").arg("maps"));
    wait_until("the maps are gone", || truck.active("maps").is_none());
    assert_eq!(truck.status()["epoch"], 3);
}

#[test]
fn a_gateway_on_a_budget_passes_on_another_classs_revocation_and_its_maps_only_if_told_to() {
    let (fleet, issuer_at, maps) = (Fleet::new(), address(), noise(40_000, 1));
    fleet.publish("maps", &maps);
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let [thrifty, generous] = [("thrifty", ""), ("generous", "&relay=all")].map(|(name, option)| {
        let (daemon, at) = gateway(&fleet, name, uplink(issuer_at, &format!("&budget=1MB{option}")));
        (truck(&fleet, &format!("{name}-truck"), uplink(at, "")), daemon)
    });
    let ((thrifty, _), (generous, _)) = (&thrifty.0, &generous.0);
    generous.wait_for("maps", &maps);
    fleet.publish_with("drivers", b"deny 17", &["--urgent"]);
    [thrifty, generous].into_iter().for_each(|truck| truck.wait_for("drivers", b"deny 17"));
    assert_eq!(thrifty.active("maps"), None);
    assert!(fleet.unenrolled("thrifty").link_count("received_bytes") < 20_000);
}

#[test]
fn new_keys_for_many_other_classes_leave_a_small_budget_enough_for_its_own_revocation() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    let publish = |class: &str, seed| fleet.publish_with(class, &noise(500, seed), &["--urgent"]);
    (0..64).for_each(|class| _ = publish(&format!("class-{class}"), class));
    let (_issuer, truck) = (fleet.start_issuer(&[udp(issuer_at, &[])]), fleet.device("truck"));
    let _daemon = truck.start_as(truck.run_command(&[uplink(issuer_at, "&budget=300kB")]).args(["--class", "class-1"]));
    truck.wait_for("class-1", &noise(500, 1));
    for seed in 100..106 {
        succeeds(&mut fleet.issuer("revoke"));
        // The other classes' statements come first, as they do when a person types the commands.
        std::thread::sleep(Duration::from_secs(2));
        publish("class-1", seed);
        let (began, has_it) = (std::time::Instant::now(), || truck.active("class-1") == Some(noise(500, seed)));
        crate::support::wait_until("it comes or is late", || has_it() || began.elapsed() > Duration::from_secs(20));
        assert!(has_it(), "it waits for the budget to refill");
    }
}
