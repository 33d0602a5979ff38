//! A truck behind a carrier finds a gateway that works, says so when there is none, and costs little while it is idle.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::Command;
use std::time::{Duration, Instant};

use driftcast::link::control::{Control, REPLY_BYTES};
use driftcast_core::wire::Part;

use super::rigs::{Balancer, Host};
use super::wait_for_problem;
use crate::support::{Device, Fleet, Process, address, parts, udp, wait_until};

/// Keepalives then come every 5 s.
const SHORT_NAT: &str = "&nat=6s";
const STALE_US: Option<u64> = Some(600_000_000);

/// An issuer that has published a list, and its address.
fn issuer() -> (Fleet, Process, SocketAddr) {
    let (fleet, at) = (Fleet::new(), address());
    fleet.publish("list", b"allow 17");
    let daemon = fleet.start_issuer(&[udp(at, &[])]);
    (fleet, daemon, at)
}

/// A truck that has the list, and reaches the issuer through a balancer.
fn served_truck(fleet: &Fleet, issuer_at: SocketAddr, options: &str) -> (Device, Process, Balancer) {
    let (truck, at) = (fleet.device("truck"), address());
    let balancer = Balancer::new(at, issuer_at);
    let daemon = truck.start(&[format!("udp://127.0.0.1:0?peer={at}{options}")]);
    truck.wait_for("list", b"allow 17");
    (truck, daemon, balancer)
}

fn revocation_reaches(fleet: &Fleet, truck: &Device) {
    fleet.publish_with("list", b"deny 17", &["--urgent"]);
    truck.wait_for("list", b"deny 17");
}

/// Two addresses with one port, that nothing else has.
fn two_addresses() -> [SocketAddr; 2] {
    let first = address();
    [first, (Ipv4Addr::from_bits(0x7F80_0000 | std::process::id()), first.port()).into()]
}

fn point_name_at(fleet: &Fleet, addresses: &[SocketAddr]) {
    let lines = addresses.iter().map(|address| format!("{} gateway.test\n", address.ip()));
    fs::write(fleet.path("hosts"), lines.collect::<String>()).unwrap();
}

/// The command of a truck whose peer is a name in a hosts file of its own.
fn by_name(fleet: &Fleet, truck: &Device, port: u16, options: &str) -> Command {
    fs::write(fleet.path("host.conf"), "multi on\n").unwrap();
    fs::write(fleet.path("nsswitch.conf"), "hosts: files\n").unwrap();
    let run = truck.run_command(&[format!("udp://0.0.0.0:0?peer=gateway.test:{port}{options}")]);
    let script = r#"for f in hosts host.conf nsswitch.conf; do mount --bind "$0/$f" /etc/$f || exit; done; exec "$@""#;
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", script]).arg(fleet.path("")).arg(run.get_program()).args(run.get_args());
    command
}

/// A truck that has the list, and the two addresses of its peer's name. The one that it uses comes first.
fn truck_of_two_gateways(fleet: &Fleet, issuer_at: SocketAddr) -> (Device, Process, [Balancer; 2]) {
    let (truck, addresses) = (fleet.device("truck"), two_addresses());
    let mut gateways = addresses.map(|at| Balancer::new(at, issuer_at));
    point_name_at(fleet, &addresses);
    let daemon = truck.start_as(&mut by_name(fleet, &truck, addresses[0].port(), SHORT_NAT));
    truck.wait_for("list", b"allow 17");
    gateways.sort_by_key(|gateway| usize::MAX - gateway.state().down.len());
    (truck, daemon, gateways)
}

fn keepalives(balancer: &Balancer) -> usize {
    balancer
        .state()
        .up
        .iter()
        .filter(|(_, frame)| matches!(Control::parse(frame), Some(Control::Keepalive { .. })))
        .count()
}

fn wait_for_keepalives(balancer: &Balancer, count: usize) {
    let before = keepalives(balancer);
    wait_until("keepalives come", || keepalives(balancer) >= before + count);
}

#[test]
fn a_truck_that_is_only_challenged_or_never_answered_says_so_and_sends_little() {
    let (fleet, _issuer, issuer_at) = issuer();
    let (truck, [at, nobody]) = (fleet.device("truck"), [address(), address()]);
    let balancer = Balancer::new(at, issuer_at);
    balancer.state().forgets = true;
    let _daemon = truck.start(&[udp(address(), &[at, nobody])]);
    wait_for_problem(&truck, &format!("{at} does not answer, except with challenges"));
    wait_for_problem(&truck, &format!("{nobody} does not answer"));
    assert_eq!(truck.status()["transports"][0]["named_peer_answers"], false);
    assert!(truck.link_count("sent_bytes") < 14_000, "{}", truck.status());
    balancer.state().forgets = false;
    truck.wait_for("list", b"allow 17");
}

#[test]
fn a_truck_whose_port_is_stuck_at_a_nat_takes_a_new_one() {
    let (fleet, _issuer, issuer_at) = issuer();
    let (truck, _daemon, balancer) = served_truck(&fleet, issuer_at, SHORT_NAT);
    let port = balancer.state().up[0].0;
    balancer.state().stuck.push(port);
    revocation_reaches(&fleet, &truck);
}

#[test]
#[ignore = "needs root"]
fn a_truck_uses_one_address_of_a_name_and_the_next_when_that_is_silent() {
    let (fleet, _issuer, issuer_at) = issuer();
    let (truck, _daemon, [used, other]) = truck_of_two_gateways(&fleet, issuer_at);
    wait_for_keepalives(&used, 2);
    assert_eq!(keepalives(&other), 0);
    drop(used);
    revocation_reaches(&fleet, &truck);
}

#[test]
#[ignore = "needs root"]
fn a_truck_looks_a_silent_name_up_again() {
    let (fleet, _issuer, issuer_at) = issuer();
    let (truck, addresses) = (fleet.device("truck"), two_addresses());
    let [old, _new] = addresses.map(|at| Balancer::new(at, issuer_at));
    point_name_at(&fleet, &addresses[..1]);
    let _daemon = truck.start_as(&mut by_name(&fleet, &truck, addresses[0].port(), SHORT_NAT));
    truck.wait_for("list", b"allow 17");
    drop(old);
    point_name_at(&fleet, &addresses[1..]);
    revocation_reaches(&fleet, &truck);
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_lookup_is_billed_and_other_interfaces_cause_none() {
    let (fleet, cab, at) = (Fleet::new(), Host::new(), address());
    let truck = fleet.device("truck");
    cab.ip("link set lo up");
    fleet.publish("list", b"allow 17");
    point_name_at(&fleet, &[at]);
    let _issuer = cab.start_issuer(&fleet, &udp(at, &[]));
    let _daemon = truck.start_as(&mut cab.inside(&by_name(&fleet, &truck, at.port(), "&budget=1MB")));
    truck.wait_for("list", b"allow 17");
    let relay = Device { data: fleet.path("issuer/relay"), trust: fleet.trust() };
    let unseen_bytes = || truck.link_count("sent_bytes").saturating_sub(relay.link_count("received_bytes"));
    // A lookup would now move the truck to an address where nobody is.
    point_name_at(&fleet, &two_addresses()[1..]);
    (1..=20).for_each(|host| cab.ip(&format!("address add 192.0.2.{host}/32 dev lo")));
    revocation_reaches(&fleet, &truck);
    wait_until("one lookup is billed", || (400..1_000).contains(&unseen_bytes()));
}

#[test]
#[ignore = "needs root"]
fn a_truck_leaves_a_stale_gateway_only_for_a_fresher_one() {
    let (fleet, _issuer, issuer_at) = issuer();
    let (truck, _daemon, [used, other]) = truck_of_two_gateways(&fleet, issuer_at);
    [&used, &other].into_iter().for_each(|gateway| gateway.state().heartbeat_age_us = STALE_US);
    wait_for_keepalives(&other, 1);
    wait_for_keepalives(&used, 2);
    other.state().heartbeat_age_us = None;
    wait_until("it has left", || {
        let before = keepalives(&used);
        wait_for_keepalives(&other, 2);
        keepalives(&used) == before
    });
    revocation_reaches(&fleet, &truck);
}

#[test]
fn an_idle_truck_gets_its_heartbeat_in_a_reply_and_a_revocation_unasked() {
    let (fleet, _issuer, issuer_at) = issuer();
    let (truck, _daemon, balancer) = served_truck(&fleet, issuer_at, &format!("{SHORT_NAT}&confirm=1m"));
    wait_for_keepalives(&balancer, 2);
    *balancer.state() = Default::default();
    let signed_at = || Instant::now() - Duration::from_secs_f64(truck.status()["heartbeat_age_s"].as_f64().unwrap());
    let first = signed_at();
    wait_until("a reply has more", || balancer.state().down.iter().any(|frame| frame.len() > REPLY_BYTES));
    let state = std::mem::take(&mut *balancer.state());
    assert!(state.up.iter().all(|(_, frame)| matches!(Control::parse(frame), Some(Control::Keepalive { .. }))));
    assert!(state.down.iter().all(|frame| matches!(Control::parse(frame), Some(Control::Reply { .. }))));
    assert!(state.down.iter().flat_map(|frame| parts(&frame[REPLY_BYTES..])).any(|part| matches!(part, Part::Head(_))));
    wait_until("it is taken", || signed_at() > first + Duration::from_millis(500));
    revocation_reaches(&fleet, &truck);
}

#[test]
fn a_truck_with_a_tight_budget_is_quiet_and_polls_once_more_so_that_the_nat_keeps_its_new_entry() {
    let (fleet, _issuer, issuer_at) = issuer();
    let (_truck, _daemon, balancer) = served_truck(&fleet, issuer_at, "&nat=10m&budget=1MB");
    wait_until("a keepalive follows the two of the handshake", || keepalives(&balancer) >= 3);
    let is_quiet =
        |frame: &[u8]| matches!(Control::parse(frame), Some(Control::Keepalive { terms, .. }) if terms.is_quiet);
    assert!(balancer.state().up.iter().any(|(_, frame)| is_quiet(frame)));
}
