//! Each kind of link, on real sockets and terminals.

mod budgets;
mod catching_up;
mod cellular;
mod desks;
mod editions;
mod gateways;
mod kiss;
mod namespaces;
mod precedence;
mod program;
pub mod rigs;
mod rows;
mod stocks;
mod udp;

use std::fs::File;
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::checks::gateway::SEAL;
use crate::support::{Air, Device, Fleet, Tap, address, group, noise, udp, udp_at, wait_until};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};

const CHALLENGE: u8 = 0xF0;
const ECHOES: [u8; 2] = [0xF1, 0xF8];

/// A stopped holder of one bundle, and a device that lacks it.
fn pair(len: usize) -> (Fleet, Device, Device, Vec<u8>) {
    let (fleet, bundle) = (Fleet::new(), noise(len, 1));
    fleet.publish("maps", &bundle);
    let (holder, truck) = (fleet.holder("holder", "maps", &bundle), fleet.device("truck"));
    (fleet, holder, truck, bundle)
}

fn wait_for_problem(device: &Device, words: &str) {
    wait_until(words, || device.status()["transports"][0]["problem"].as_str().is_some_and(|text| text.contains(words)));
}

fn free_port() -> u16 {
    UdpSocket::bind("[::1]:0").unwrap().local_addr().unwrap().port()
}

#[test]
fn daemons_on_one_host_share_a_multicast_port() {
    let (fleet, holder, truck, bundle) = pair(300_000);
    let link = [format!("multicast://{}?interface=lo", group())];
    let van = fleet.device("van");
    let _daemons = [&truck, &van, &holder].map(|device| device.start(&link));
    truck.wait_for("maps", &bundle);
    van.wait_for("maps", &bundle);
}

#[test]
fn a_daemon_does_not_hear_its_own_multicast() {
    let (fleet, group) = (Fleet::new(), group());
    let (truck, ear) = (fleet.device("truck"), Air::listen(group));
    let _daemon = truck.start(&[format!("multicast://{group}?interface=lo")]);
    for _ in 0..3 {
        wait_until("it sends", || ear.recv(&mut [0; 2_000]).is_ok());
    }
    assert_eq!(truck.link_count("received_frames"), 0);
}

#[test]
fn a_bundle_crosses_every_size_of_frame_and_no_frame_is_larger() {
    let (fleet, holder, _, bundle) = pair(60_000);
    for mtu in [200, 201, 256, 577, 1_399, 9_000] {
        let (truck, holder_at, truck_at) = (fleet.device(&format!("truck-{mtu}")), address(), address());
        let longest = Arc::new(AtomicU64::new(0));
        let seen = longest.clone();
        let tap = Tap::between(holder_at, truck_at, move |_, frame| {
            seen.fetch_max(frame.len() as u64, Ordering::SeqCst);
            true
        });
        let link = |at| [format!("{}&mtu={mtu}", udp(at, &[tap.at]))];
        let _daemons = [holder.start(&link(holder_at)), truck.start(&link(truck_at))];
        truck.wait_for("maps", &bundle);
        assert!(longest.load(Ordering::SeqCst) <= mtu);
    }
}

#[test]
fn ipv6_and_host_names_work() {
    let (fleet, holder, truck, bundle) = pair(50_000);
    let (van, port) = (fleet.device("van"), free_port());
    let _daemons = [
        holder.start(&[format!("udp://[::1]:{port}"), format!("udp://localhost:{port}")]),
        truck.start(&[format!("udp://[::1]:0?peer=[::1]:{port}")]),
        van.start(&[format!("udp://127.0.0.1:0?peer=localhost:{port}")]),
    ];
    truck.wait_for("maps", &bundle);
    van.wait_for("maps", &bundle);
}

#[test]
fn a_truck_is_served_again_by_a_gateway_that_has_restarted_and_forgotten_it() {
    let fleet = Fleet::new();
    let (truck, gateway_at) = (fleet.device("truck"), address());
    let _daemon = truck.start(&[udp(address(), &[gateway_at])]);
    for bundle in [b"first", b"later"] {
        fleet.publish("maps", bundle);
        let _gateway = fleet.start_issuer(&[udp(gateway_at, &[])]);
        truck.wait_for("maps", bundle);
    }
}

#[test]
fn a_stranger_gets_no_more_than_it_sent_until_it_echoes_its_cookie() {
    let (_fleet, holder, truck, bundle) = pair(50_000);
    let (holder_at, truck_at) = (address(), address());
    let [sent, answered, challenges, echoes_pass] = [(); 4].map(|()| Arc::new(AtomicU64::new(0)));
    let tap = Tap::between(holder_at, truck_at, {
        let (sent, answered, challenges, echoes_pass) =
            (sent.clone(), answered.clone(), challenges.clone(), echoes_pass.clone());
        move |from, frame| {
            let passes = !ECHOES.contains(&frame[0]) || echoes_pass.load(Ordering::SeqCst) == 1;
            if passes {
                (if from == truck_at { &sent } else { &answered }).fetch_add(frame.len() as u64, Ordering::SeqCst);
            }
            challenges.fetch_add(u64::from(frame[0] == CHALLENGE), Ordering::SeqCst);
            passes
        }
    });
    let _daemons = [holder.start(&[udp(holder_at, &[])]), truck.start(&[udp(truck_at, &[tap.at])])];
    wait_until("it has been challenged twice", || challenges.load(Ordering::SeqCst) >= 2);
    assert!(answered.load(Ordering::SeqCst) <= sent.load(Ordering::SeqCst));
    assert_eq!((holder.link_count("peers"), truck.active("maps")), (0, None));

    echoes_pass.store(1, Ordering::SeqCst);
    truck.wait_for("maps", &bundle);
}

/// Knocks until it is challenged, and returns the echo that would admit it.
fn earn_cookie(socket: &UdpSocket, gateway: SocketAddr) -> Vec<u8> {
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let mut frame = [0; 2_000];
    wait_until("it is challenged", || {
        socket.send_to(&[0xF2; 9], gateway).unwrap();
        socket.recv(&mut frame).is_ok_and(|len| len == 9 && frame[0] == CHALLENGE)
    });
    SEAL.sealed(&[&ECHOES[..1], &frame[1..9]].concat())
}

#[test]
fn a_cookie_admits_only_the_address_that_earned_it() {
    let fleet = Fleet::new();
    let (gateway, gateway_at) = (fleet.device("gateway"), address());
    let _daemon = gateway.start(&[udp(gateway_at, &[])]);
    let honest = UdpSocket::bind(address()).unwrap();
    let echo = earn_cookie(&honest, gateway_at);
    UdpSocket::bind(address()).unwrap().send_to(&echo, gateway_at).unwrap();
    wait_until("a cookie from another address is refused", || gateway.link_count("dropped_frames") == 1);
    assert_eq!(gateway.link_count("peers"), 0);
    honest.send_to(&echo, gateway_at).unwrap();
    wait_until("it is admitted", || gateway.link_count("peers") == 1);
}

#[test]
fn the_rate_covers_all_of_a_links_peers_together() {
    let (fleet, holder, truck, bundle) = pair(100_000);
    let (van, holder_at, started) = (fleet.device("van"), address(), Instant::now());
    let _daemons = [
        holder.start(&[udp_at(1_000_000, holder_at, &[])]),
        truck.start(&[udp(address(), &[holder_at])]),
        van.start(&[udp(address(), &[holder_at])]),
    ];
    truck.wait_for("maps", &bundle);
    van.wait_for("maps", &bundle);
    let sent_bits = holder.link_count("sent_bytes") * 8;
    assert!(sent_bits >= 1_600_000 && u128::from(sent_bits) <= started.elapsed().as_micros() + 20_000);
}

/// A pseudo-terminal whose far end appears at `link`, as a modem does when it is plugged in.
fn plug_in(link: &Path) -> File {
    let master = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    grantpt(&master).unwrap();
    unlockpt(&master).unwrap();
    let _ = std::fs::remove_file(link);
    std::os::unix::fs::symlink(ptsname(&master, Vec::new()).unwrap().to_str().unwrap(), link).unwrap();
    master.into()
}
