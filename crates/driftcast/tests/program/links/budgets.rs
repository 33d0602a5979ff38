//! Whatever spends a link's budget, status says so, and a revocation still gets through.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use super::rigs::{Road, Shape};
use super::{earn_cookie, pair, wait_for_problem};
use crate::checks::gateway::SEAL;
use crate::support::{Device, Fleet, Tap, address, group, noise, succeeds, udp, udp_at, wait_until};

const HOLDING_BACK: &str = "budget is holding back";

fn revocation_reaches(fleet: &Fleet, device: &Device, len: usize) {
    let list = noise(len, 9);
    fleet.publish_with("list", &list, &["--urgent"]);
    device.wait_for("list", &list);
}

fn relay_of(fleet: &Fleet) -> Device {
    Device { data: fleet.path("issuer/relay"), trust: fleet.trust() }
}

#[test]
fn a_beam_that_repeats_the_last_revocation_keeps_enough_for_the_next() {
    let (fleet, outpost_at) = (Fleet::new(), address());
    fleet.publish_with("list", &noise(2_000, 1), &["--urgent"]);
    let outpost = fleet.device("outpost");
    let _outpost = outpost.start(&[format!("udp://{outpost_at}?direction=receive")]);
    let _beam =
        fleet.start_issuer(&[udp_at(200_000, address(), &[outpost_at]) + "&direction=send&mtu=300&budget=600kB"]);
    outpost.wait_for("list", &noise(2_000, 1));
    wait_for_problem(&relay_of(&fleet), "holding back all data");
    revocation_reaches(&fleet, &outpost, 3_000);
}

#[test]
fn a_large_bundle_neither_overruns_a_trucks_budget_nor_keeps_a_revocation_out() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    fleet.publish("maps", &noise(3_000_000, 1));
    let (truck, road) = (fleet.device("truck"), Road::to(issuer_at, Shape::new(50_000_000, 5, 200_000)));
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let _truck = truck.start(&[udp(address(), &[road.at]) + "&budget=400kB"]);
    wait_for_problem(&truck, HOLDING_BACK);
    revocation_reaches(&fleet, &truck, 10_000);
    // Three tenths of a day's budget can go at once.
    assert!(road.billed_bytes() < 120_000, "{}", road.billed_bytes());
}

#[test]
fn trucks_that_fetch_an_ordinary_bundle_leave_a_gateways_reserve_alone() {
    let (fleet, gateway_at) = (Fleet::new(), address());
    fleet.publish("maps", &noise(200_000, 1));
    let _gateway = fleet.start_issuer(&[udp(gateway_at, &[]) + "&budget=3MB"]);
    let trucks: Vec<_> = (0..5).map(|number| fleet.device(&format!("truck-{number}"))).collect();
    let _daemons: Vec<_> = trucks.iter().map(|truck| truck.start(&[udp(address(), &[gateway_at])])).collect();
    wait_for_problem(&relay_of(&fleet), "all but urgent data");
    assert!(relay_of(&fleet).link_count("budget_left_bytes") > 2_400_000);
    revocation_reaches(&fleet, &trucks[4], 30_000);
}

#[test]
fn a_guests_junk_and_a_restart_leave_a_gateways_reserve_alone() {
    let (fleet, gateway_at) = (Fleet::new(), address());
    let link = [udp(gateway_at, &[]) + "&budget=1MB"];
    let (gateway, stranger) = (fleet.start_issuer(&link), UdpSocket::bind(address()).unwrap());
    stranger.send_to(&earn_cookie(&stranger, gateway_at), gateway_at).unwrap();
    wait_until("the junk has cost twice the budget", || {
        (0..100).for_each(|_| _ = stranger.send_to(&SEAL.sealed(&[0x7F; 1_396]), gateway_at));
        relay_of(&fleet)
            .try_status()
            .is_some_and(|status| status["transports"][0]["received_bytes"].as_u64() > Some(2_000_000))
    });
    gateway.kill();
    let (truck, _gateway) = (fleet.device("truck"), fleet.start_issuer(&link));
    let _truck = truck.start(&[udp(address(), &[gateway_at])]);
    revocation_reaches(&fleet, &truck, 10_000);
    wait_for_problem(&relay_of(&fleet), HOLDING_BACK);
    assert!(relay_of(&fleet).link_count("budget_left_bytes") < 250_000, "the junk was not billed");
}

#[test]
fn a_spent_gateway_lets_in_many_trucks_that_share_a_carriers_address() {
    let (fleet, gateway_at) = (Fleet::new(), address());
    let (gateway, first) = (relay_of(&fleet), UdpSocket::bind(address()).unwrap());
    let _gateway = fleet.start_issuer(&[udp(gateway_at, &[]) + "&budget=2MB"]);
    first.send_to(&earn_cookie(&first, gateway_at), gateway_at).unwrap();
    wait_until("a guest has spent the budget", || {
        (0..100).for_each(|_| _ = first.send_to(&SEAL.sealed(&[0x7F; 1_396]), gateway_at));
        gateway.try_status().is_some_and(|status| status["transports"][0]["problem"].is_string())
    });
    // These challenges take over half of the upkeep.
    for host in 1..=300 {
        let passer = UdpSocket::bind((Ipv4Addr::from_bits(0x7F03_0000 + host), 0)).unwrap();
        passer.send_to(&[0xF2; 9], gateway_at).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
    let is_challenged = |_: &u8| {
        let truck = UdpSocket::bind(address()).unwrap();
        truck.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        (0..3).any(|_| truck.send_to(&[0xF2; 9], gateway_at).is_ok() && truck.recv(&mut [0; 9]).is_ok())
    };
    let let_in = (0..80).filter(is_challenged).count();
    assert!((30..70).contains(&let_in), "{let_in}");
}

#[test]
fn what_a_radio_overhears_is_not_billed() {
    let (_fleet, holder, truck, bundle) = pair(300_000);
    let link = format!("multicast://{}?interface=lo", group());
    let _daemons = [holder.start(&[&link]), truck.start(&[link + "&budget=3MB"])];
    truck.wait_for("maps", &bundle);
    let status = &truck.status()["transports"][0];
    assert!(
        status["budget_left_bytes"].as_u64().unwrap() + status["sent_bytes"].as_u64().unwrap() >= 2_999_999,
        "{status}"
    );
}

#[test]
fn a_daily_budget_holds_across_crashes() {
    let (fleet, bundle) = (Fleet::new(), noise(1_000_000, 1));
    fleet.publish_with("maps", &bundle, &["--urgent"]);
    let (holder, truck) = (fleet.holder("holder", "maps", &bundle), fleet.device("truck"));
    let (holder_at, truck_at, carried) = (address(), address(), Arc::new(AtomicU64::new(0)));
    let billed = carried.clone();
    let tap = Tap::between(holder_at, truck_at, move |from, frame| {
        billed.fetch_add(if from == holder_at { frame.len() as u64 + 28 } else { 0 }, Ordering::SeqCst);
        true
    });
    let _truck = truck.start(&[udp(truck_at, &[tap.at])]);
    let link = [udp_at(1_000_000, holder_at, &[tap.at]) + "&budget=300000"];
    let mut left_bytes = 300_000;
    for _ in 0..5 {
        let _killed = holder.start(&link);
        assert!(holder.link_count("budget_left_bytes") <= left_bytes + 3_000);
        wait_for_problem(&holder, HOLDING_BACK);
        left_bytes = holder.link_count("budget_left_bytes");
    }
    // At most three tenths of a day's budget can go at once.
    assert!((45_000..=90_000).contains(&carried.load(Ordering::SeqCst)), "{carried:?}");
}

#[test]
fn parcels_bring_a_gateway_the_revocation_that_a_spent_truck_can_pay_for() {
    let (fleet, gateway_at, first) = (Fleet::new(), address(), noise(20_000, 1));
    let (parcel, revoked) = (fleet.path("parcel"), [&first[..], b"deny 17"].concat());
    let [depot, gateway, truck] = ["depot", "gateway", "truck"].map(|name| fleet.device(name));
    fleet.publish("list", &first);
    succeeds(fleet.issuer("export").arg(&parcel));
    [&gateway, &truck].into_iter().for_each(|device| _ = succeeds(device.command("import").arg(&parcel)));
    fleet.publish_with("list", &revoked, &["--urgent"]);
    let newest = [revoked.clone(), noise(200_000, 2)].concat();
    fleet.publish("list", &newest);
    succeeds(fleet.issuer("export").arg(&parcel));
    succeeds(depot.command("import").arg(&parcel));
    succeeds(depot.command("export").arg(&parcel));
    succeeds(gateway.command("import").arg(&parcel));
    assert!([&depot, &gateway].iter().all(|device| device.active("list").as_ref() == Some(&newest)));
    let _gateway = gateway.start(&[udp(gateway_at, &[])]);
    let _truck = truck.start(&[udp(address(), &[gateway_at]) + "&budget=400kB"]);
    truck.wait_for("list", &revoked);
}
