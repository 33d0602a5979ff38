//! Real daemons whose gateway keeps them as rows: across a crash, beside a crowd, and while its pool of links is full.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use driftcast::link::control::{Control, PUSH_BYTES, Terms, split_gaps};
use driftcast_core::statement::{Head, Kind};
use driftcast_core::wire::{Part, PeerState, SEAL_BYTES, parts};

use super::earn_cookie;
use super::rigs::Balancer;
use crate::checks::gateway::SEAL;
use crate::support::{Device, Fleet, Process, address, driftcast, fails, noise, succeeds, udp, wait_until};

struct Site {
    fleet: Fleet,
    gateway: Device,
    at: SocketAddr,
    links: [String; 2],
    _issuer: Process,
}

impl Site {
    fn open() -> (Self, Process) {
        let (fleet, issuer_at, at) = (Fleet::new(), address(), address());
        fleet.publish("list", &list(0));
        let (_issuer, gateway) = (fleet.start_issuer(&[udp(issuer_at, &[])]), fleet.device("gateway"));
        let links = [format!("udp://{at}"), format!("udp://127.0.0.1:0?peer={issuer_at}")];
        let daemon = gateway.start(&links);
        gateway.wait_for("list", &list(0));
        (Self { fleet, gateway, at, links, _issuer }, daemon)
    }

    fn open_with_api() -> (Self, Process, SocketAddr) {
        let ((site, daemon), api) = (Self::open(), address());
        daemon.stop();
        let daemon = site.gateway.start_as(site.gateway.run_command(&site.links).arg(format!("--api={api}")));
        (site, daemon, api)
    }

    /// It has sent its last keepalive for longer than a test waits, and has no link at the gateway.
    fn idle_truck(&self, name: &str) -> (Device, Process, Balancer) {
        let (truck, nat_at, idle) = (self.fleet.device(name), address(), self.gateway.link_count("idle_peers"));
        let nat = Balancer::new(nat_at, self.at);
        let daemon = truck.start(&[format!("udp://127.0.0.1:0?peer={nat_at}&nat=10m")]);
        truck.wait_for("list", &list(0));
        wait_for_silence(&nat);
        wait_until("it is a row", || self.gateway.link_count("idle_peers") == idle + 1);
        (truck, daemon, nat)
    }

    fn revoke(&self, version: usize) {
        self.fleet.publish_with("list", &list(version), &["--urgent"]);
    }
}

/// Guests that each ask for a link, and then never answer.
fn admit_idlers(at: SocketAddr, count: u32) {
    let mut probe = Vec::new();
    PeerState { rate_bps: 1_000_000, mtu: 1_400, ..PeerState::default() }.write(&mut probe);
    for number in 0..count {
        let socket = UdpSocket::bind((Ipv4Addr::from_bits(0x7F02_0001 + number), 0)).unwrap();
        for frame in [earn_cookie(&socket, at), SEAL.sealed(&probe)] {
            socket.send_to(&frame, at).unwrap();
        }
    }
}

fn wait_for_silence(nat: &Balancer) {
    wait_until("it is silent", || {
        nat.state().up.clear();
        std::thread::sleep(Duration::from_secs(5));
        nat.state().up.is_empty()
    });
}

fn list(version: usize) -> Vec<u8> {
    noise(20_000, 1)[..5_000 + 400 * version].to_vec()
}

fn saved_bytes(device: &Device) -> u64 {
    let files = fs::read_dir(device.data.join("guests")).into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

#[test]
fn a_gateway_that_was_killed_pushes_to_a_truck_that_has_not_spoken_since_and_an_issuer_saves_no_guests() {
    let (site, mut daemon) = Site::open();
    let (truck, _truck, _nat) = site.idle_truck("truck");
    for version in 1..=2 {
        wait_until("the row is saved", || saved_bytes(&site.gateway) > 0);
        if version == 1 {
            daemon.kill()
        } else {
            daemon.stop()
        }
        site.revoke(version);
        daemon = site.gateway.start(&site.links);
        truck.wait_for("list", &list(version));
    }
    assert_eq!(saved_bytes(&site.fleet.unenrolled("issuer/relay")), 0);
}

#[test]
fn a_guest_that_is_too_old_is_counted_once_and_sent_nothing_with_rows_or_without() {
    for options in ["", "?rate=900kbit"] {
        let (fleet, at) = (Fleet::new(), address());
        fleet.publish("list", &list(0));
        let gateway = fleet.holder("gateway", "list", &list(0));
        let (_daemon, old) = (gateway.start(&[format!("udp://{at}{options}")]), UdpSocket::bind(address()).unwrap());
        let echo = earn_cookie(&old, at);
        let terms = Terms { pause_us: 1, is_quiet: false, is_metered: false, digest: [0; 3], heartbeat_after: None };
        for poll in [Control::Keepalive { id: 1, terms }, Control::Poll { id: 2, padded_to: 0 }] {
            for frame in [&echo[..echo.len() - SEAL_BYTES], &poll.to_frame(), b"its greeting"] {
                old.send_to(frame, at).unwrap();
            }
        }
        wait_until("both greetings are dropped", || gateway.link_count("dropped_frames") == 2);
        assert_eq!(gateway.link_count("too_old_peers"), 1);
        let said = succeeds(driftcast().args(["device", "status"]).arg(&gateway.data));
        assert!(said.contains("1 peer(s) were refused as too old"), "{said}");
        let mut frame = [0; 2_000];
        while let Ok(len) = old.recv(&mut frame) {
            assert!(matches!(Control::parse(&frame[..len]), Some(Control::Challenge(_))));
        }
    }
}

#[test]
fn guests_that_hold_every_link_keep_nothing_from_an_idle_truck_or_a_new_one() {
    let (site, _daemon) = Site::open();
    let (idle, _idle, _nat) = site.idle_truck("idle");
    admit_idlers(site.at, 17_000);
    wait_until("the pool is full", || {
        let link = &site.gateway.status()["transports"][0];
        link["peers"].as_u64().unwrap() - link["idle_peers"].as_u64().unwrap() == 16_384
    });
    site.revoke(1);
    idle.wait_for("list", &list(1));
    let new = site.fleet.device("new");
    // The gateway's threads share its port by now, and another daemon still may not.
    fails(&mut new.run_command(&site.links[..1]), "in use");
    let _new = new.start(&[format!("udp://127.0.0.1:0?peer={}", site.at)]);
    new.wait_for("list", &list(1));
}

#[test]
fn trucks_are_counted_while_guests_that_say_nothing_true_hold_every_link() {
    let (site, _daemon, api) = Site::open_with_api();
    let _truck = site.idle_truck("truck");
    admit_idlers(site.at, 17_000);
    site.revoke(1);
    wait_until("the truck alone has the revocation", || {
        let mut report = driftcast();
        report.args(["fleet", "report", "--json", &format!("--from=http://{api}")]).env("NO_PROXY", "127.0.0.0/8");
        let release = succeeds(&mut report).parse::<serde_json::Value>().unwrap()["releases"][0].take();
        let [current, unknown] = ["current", "unknown"].map(|name| release["guests"][name].as_u64().unwrap());
        release["is_urgent"] == true && current == 1 && unknown >= 16_384
    });
}

#[test]
fn a_truck_that_has_yet_to_fetch_a_pushed_release_says_so_as_it_acknowledges() {
    let (site, _daemon, _) = Site::open_with_api();
    let (truck, _truck, nat) = site.idle_truck("truck");
    site.fleet.publish("maps", &noise(300_000, 2));
    truck.wait_for("maps", &noise(300_000, 2));
    let is_ack = |frame: &Vec<u8>| matches!(Control::parse(frame), Some(Control::Ack { .. }));
    let ack = nat.state().up.iter().map(|(_, frame)| frame[..frame.len() - SEAL_BYTES].to_vec()).find(is_ack).unwrap();
    assert!(split_gaps(&ack).is_some_and(|(gaps, _)| !gaps.is_empty()));
}

#[test]
fn a_gateway_without_an_api_asks_nothing_and_is_told_of_no_rejection() {
    let ((site, _daemon), nat_at) = (Site::open(), address());
    let (truck, nat) = (site.fleet.device("truck"), Balancer::new(nat_at, site.at));
    let link = format!("udp://127.0.0.1:0?peer={nat_at}&nat=6s");
    let _truck = truck.start_as(truck.run_command(&[link]).arg("--check=list=false"));
    wait_until("it rejects the list", || truck.status()["classes"]["list"]["state"] == "rejected");
    let is_keepalive = |frame: &[u8]| matches!(Control::parse(frame), Some(Control::Keepalive { .. }));
    let keepalives = || nat.state().up.iter().filter(|(_, frame)| is_keepalive(frame)).count();
    let before = keepalives();
    wait_until("it has sent two more keepalives", || keepalives() >= before + 2);
    assert!(nat.state().up.iter().all(|(_, frame)| split_gaps(frame).is_none()));
}

#[test]
fn a_truck_brings_a_crowded_gateway_that_has_lost_the_issuer_what_another_has_pushed() {
    let mut first = None;
    wait_until("one push brings the whole release", || {
        first = first_frame_to_a_crowded_gateway();
        first.is_some()
    });
    let first = first.unwrap();
    assert!(
        matches!(Control::parse(&first), Some(Control::Keepalive { .. })),
        "it does not offer the release unasked: {first:?}"
    );
}

/// `None` if the other gateway was so slow that it sent the statement without its bytes. A truck then rightly asks both.
fn first_frame_to_a_crowded_gateway() -> Option<Vec<u8>> {
    let (site, _daemon) = Site::open();
    let ([cut_off, truck], at) = (["cut-off", "truck"].map(|name| site.fleet.device(name)), address());
    for device in [&cut_off, &truck] {
        let daemon = device.start(&[udp(address(), &[site.at])]);
        device.wait_for("list", &list(0));
        daemon.stop();
    }
    let _cut_off = cut_off.start(&[udp(at, &[])]);
    admit_idlers(at, 2_100);
    let (nat_at, other_at) = (address(), address());
    let (nat, other) = (Balancer::new(nat_at, at), Balancer::new(other_at, site.at));
    let _truck = truck.start(&[format!("udp://127.0.0.1:0?peer={nat_at}&peer={other_at}&nat=10m")]);
    let is_crowded = |frame: &Vec<u8>| matches!(Control::parse(frame), Some(Control::Reply { is_crowded: true, .. }));
    wait_until("the gateway says that it is crowded", || nat.state().down.iter().any(is_crowded));
    // A truck is also silent between its probes of a gateway that has stopped answering.
    wait_until("its last keepalive is answered", || {
        wait_for_silence(&nat);
        !nat.state().awaits_reply
    });
    other.state().down.clear();
    site.revoke(1);
    cut_off.wait_for("list", &list(1));
    let is_heartbeat =
        |part: Part<'_>| matches!(part, Part::Head(head) if Head::parse(head).unwrap().kind == Kind::Heartbeat);
    let is_news = |frame: &&Vec<u8>| !parts(frame).any(is_heartbeat);
    let news = other.state().down.iter().find(is_news).unwrap().clone();
    let is_whole = matches!(Control::parse(&news), Some(Control::Push { count: 1, .. }))
        && parts(&news[PUSH_BYTES..]).any(|part| matches!(part, Part::Shard(_)));
    is_whole.then(|| nat.state().up.iter().map(|(_, frame)| frame).find(is_news).unwrap().clone())
}

#[test]
fn an_issuer_that_dials_its_gateway_is_heard_again_after_both_have_been_idle() {
    let (fleet, at) = (Fleet::new(), address());
    fleet.publish("list", &list(0));
    let gateway = fleet.holder("gateway", "list", &list(0));
    let _daemons = [gateway.start(&[udp(at, &[])]), fleet.start_issuer(&[format!("udp://127.0.0.1:0?peer={at}")])];
    wait_until("the issuer is a row", || gateway.link_count("idle_peers") == 1);
    fleet.publish("maps", &noise(300_000, 2));
    gateway.wait_for("maps", &noise(300_000, 2));
}
