//! Interfaces that are absent, flap, change address or are narrow, in network namespaces.

use std::process::Command;

use super::rigs::Host;
use super::{pair, wait_for_problem};
use crate::support::{Fleet, noise, succeeds, wait_until};

/// Starts with no interface at all, and delivers a new version after each upset. `addresses` are
/// the issuer's, the truck's, and the one that the truck moves to.
fn survives_every_upset(issuer_link: &str, truck_link: &str, addresses: [&str; 3]) {
    let (fleet, depot, cab) = (Fleet::new(), Host::new(), Host::new());
    let truck = fleet.device("truck");
    let _daemons = [depot.start_issuer(&fleet, issuer_link), cab.start(&truck, truck_link)];
    wait_until("status names the problem", || truck.status()["transports"][0]["problem"].is_string());
    let [issuer_ip, first_ip, second_ip] = addresses;
    let plug_in = || {
        depot.cable(&cab, "radio");
        depot.ip(&format!("address add {issuer_ip} dev radio"));
        cab.ip(&format!("address add {first_ip} dev radio"));
    };
    let mut seed = 0;
    let mut delivers_after = |upset: &dyn Fn()| {
        seed += 1;
        upset();
        fleet.publish("maps", &noise(30_000, seed));
        truck.wait_for("maps", &noise(30_000, seed));
    };
    delivers_after(&plug_in);
    delivers_after(&|| {
        cab.ip(&format!("link set dev radio down; link set dev radio up; address replace {first_ip} dev radio"))
    });
    delivers_after(&|| cab.ip(&format!("address del {first_ip} dev radio; address add {second_ip} dev radio")));
    delivers_after(&|| {
        cab.ip("link delete dev radio");
        plug_in();
    });
    delivers_after(&|| [&depot, &cab].iter().for_each(|host| host.ip("link set dev radio mtu 1280")));
    assert_eq!((depot.fragments(), cab.fragments()), (0, 0));
    assert!(truck.status()["transports"][0]["problem"].is_null());
}

const V4: [&str; 3] = ["192.0.2.1/24", "192.0.2.2/24", "192.0.2.3/24"];
const V6: [&str; 3] = ["2001:db8::1/64", "2001:db8::2/64", "2001:db8::3/64"];

#[test]
#[ignore = "needs root and iproute2"]
fn ipv4_multicast_survives_every_upset() {
    let link = "multicast://239.255.74.1:7400?interface=radio";
    survives_every_upset(link, link, V4);
}

#[test]
#[ignore = "needs root and iproute2"]
fn ipv6_multicast_survives_every_upset() {
    let link = "multicast://[ff02::7400]:7400?interface=radio";
    survives_every_upset(link, link, V6);
}

#[test]
#[ignore = "needs root and iproute2"]
fn ipv4_peers_survive_every_upset() {
    survives_every_upset("udp://192.0.2.1:7400", "udp://[::]:7400?peer=192.0.2.1:7400", V4);
}

#[test]
#[ignore = "needs root and iproute2"]
fn ipv6_peers_survive_every_upset() {
    survives_every_upset("udp://[::]:7400", "udp://[::]:7400?peer=[2001:db8::1]:7400", V6);
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_narrow_hop_further_on_shrinks_frames_and_never_fragments_them() {
    let (fleet, depot, router, cab) = (Fleet::new(), Host::new(), Host::new(), Host::new());
    depot.cable(&router, "wide");
    router.cable(&cab, "narrow");
    // The truck knows the depot by its second address, and must be answered from that one.
    depot.ip("address add 192.0.2.1/24 dev wide; address add 192.0.2.9/24 dev wide; route add default via 192.0.2.2");
    router.ip("address add 192.0.2.2/24 dev wide; address add 198.51.100.1/24 dev narrow; link set dev narrow mtu 576");
    cab.ip("address add 198.51.100.2/24 dev narrow; link set dev narrow mtu 576; route add default via 198.51.100.1");
    succeeds(&mut router.inside(Command::new("sh").args(["-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"])));

    let (truck, bundle) = (fleet.device("truck"), noise(200_000, 1));
    fleet.publish("maps", &bundle);
    let _daemons =
        [depot.start_issuer(&fleet, "udp://0.0.0.0:7400"), cab.start(&truck, "udp://0.0.0.0:0?peer=192.0.2.9:7400")];
    truck.wait_for("maps", &bundle);
    assert_eq!([&depot, &router, &cab].map(Host::fragments), [0; 3]);
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_gateway_serves_an_uplink_that_only_its_own_routing_table_knows() {
    for any in ["0.0.0.0", "[::]"] {
        let (fleet, depot, cab) = (Fleet::new(), Host::new(), Host::new());
        depot.cable(&cab, "uplink");
        depot.ip("address add 192.0.2.1/24 dev uplink; route add default via 192.0.2.2 table 2; rule add from 192.0.2.1 table 2");
        cab.ip("address add 192.0.2.2/24 dev uplink; address add 203.0.113.7/32 dev uplink");
        let no_filter = ["net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.uplink.rp_filter=0"];
        succeeds(&mut depot.inside(Command::new("sysctl").args(no_filter)));
        let truck = fleet.device("truck");
        fleet.publish("list", b"deny 17");
        let _gateway = depot.start_issuer(&fleet, &format!("udp://{any}:7400"));
        let _truck = cab.start(&truck, "udp://203.0.113.7:0?peer=192.0.2.1:7400");
        truck.wait_for("list", b"deny 17");
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn trucks_with_no_address_in_common_meet_over_ipv6_and_an_ipv4_group_says_that_it_cannot() {
    let (fleet, holder, _, bundle) = pair(20_000);
    for (number, addresses) in [None, Some(["10.0.0.1"; 2]), Some(["10.0.0.1", "10.0.7.1"])].into_iter().enumerate() {
        let (truck, hosts) = (fleet.device(&format!("truck-{number}")), [Host::new(), Host::new()]);
        hosts[0].cable(&hosts[1], "radio");
        for (host, address) in hosts.iter().zip(addresses.into_iter().flatten()) {
            host.ip(&format!("address add {address}/24 dev radio"));
            succeeds(&mut host.inside(Command::new("sysctl").arg("net.ipv4.conf.all.rp_filter=1")));
        }
        let start = |group| {
            let link = format!("multicast://{group}:7400?interface=radio");
            [hosts[0].start(&holder, &link), hosts[1].start(&truck, &link)]
        };
        let deaf = start("239.255.74.1");
        wait_for_problem(&truck, "an IPv6 group");
        drop(deaf);
        let _daemons = start("[ff02::7400]");
        truck.wait_for("maps", &bundle);
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_radio_with_no_link_local_address_says_so_and_works_once_it_has_one() {
    let ((_fleet, holder, truck, bundle), depot, cab) = (pair(20_000), Host::new(), Host::new());
    depot.cable(&cab, "radio");
    let disable = |value: u8| format!("net.ipv6.conf.radio.disable_ipv6={value}");
    succeeds(&mut cab.inside(Command::new("sysctl").arg(disable(1))));
    let link = "multicast://[ff02::7400]:7400?interface=radio";
    let _daemons = [depot.start(&holder, link), cab.start(&truck, link)];
    wait_for_problem(&truck, "link-local address");
    succeeds(&mut cab.inside(Command::new("sysctl").arg(disable(0))));
    truck.wait_for("maps", &bundle);
}

#[test]
#[ignore = "needs root and iproute2"]
fn at_most_a_few_frames_wait_for_a_radio_that_is_slower_than_the_links_rate() {
    let ((_fleet, holder, truck, bundle), depot, cab) = (pair(400_000), Host::new(), Host::new());
    depot.cable(&cab, "radio");
    depot.throttle("radio", "1mbit", 1_000_000);
    let link = "multicast://[ff02::7400]:7400?interface=radio";
    let (_daemons, mut most_frames) = ([depot.start(&holder, link), cab.start(&truck, link)], 0);
    wait_until("the truck has the bundle", || {
        most_frames = most_frames.max(depot.queued_frames("radio"));
        truck.active("maps").as_ref() == Some(&bundle)
    });
    // Short frames, and the kernel's own, can wait beside the two full ones.
    assert!((1..=5).contains(&most_frames), "{most_frames}");
}
