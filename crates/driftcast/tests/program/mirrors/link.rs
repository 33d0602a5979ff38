//! The link, against mirrors that behave.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use driftcast_core::mirror::Head;

use super::rig::{Rig, Truck, list};
use super::web::{Answer, Web};
use crate::links::rigs::Host;
use crate::support::{Fleet, Process, address, fails, noise, succeeds, udp, udp_at, wait_until};

fn get(at: SocketAddr, path: &str) -> String {
    String::from_utf8_lossy(&get_bytes(at, path)).into()
}

fn get_bytes(at: SocketAddr, path: &str) -> Vec<u8> {
    let (mut stream, mut answer) = (TcpStream::connect(at).unwrap(), Vec::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_end(&mut answer).unwrap();
    answer
}

#[test]
fn a_small_change_costs_little_and_an_idle_poll_has_no_body() {
    let rig = Rig::new();
    rig.publish("list", &list(4_000_000, 0), &[]);
    let truck = rig.truck("truck", &[&rig.web.link()]);
    truck.device.wait_for("list", &list(4_000_000, 0));
    assert!(rig.web.payload_bytes() < 4_400_000, "{}", rig.web.payload_bytes());
    for edit in 1..=3 {
        let before = rig.web.payload_bytes();
        rig.publish("list", &list(4_000_000, edit), &["--urgent"]);
        truck.device.wait_for("list", &list(4_000_000, edit));
        assert!(rig.web.payload_bytes() - before < 1_200, "{}", rig.web.payload_bytes() - before);
    }
    assert!(rig.web.requests("statements").is_empty(), "the head holds the newest release");
    let polls = rig.web.requests("head").len();
    wait_until("it has polled again", || rig.web.requests("head").len() > polls + 2);
    assert_eq!(rig.web.requests("head").last().unwrap().status, 304);
    assert!(truck.device.status()["heartbeat_age_s"].is_number());
    truck.wait_until_well();
}

#[test]
fn a_long_poll_brings_a_release_that_the_interval_would_not_and_the_server_shows_only_the_mirror() {
    let (fleet, issuer_at, at) = (Fleet::new(), address(), address());
    fleet.publish("list", &list(300_000, 0));
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let _gateway = Truck::start(fleet.device("gateway"), &[&udp(address(), &[issuer_at])], |command| {
        command.args(["--serve", &at.to_string()]);
    });
    wait_until("the gateway serves a head", || get(at, "/head").contains("driftcast head"));
    let truck = Truck::start(fleet.device("truck"), &[&format!("http://{at}?poll=1h")], |_| {});
    for edit in 0..6 {
        if edit > 0 {
            fleet.publish_with("list", &list(300_000, edit), &["--urgent"]);
        }
        truck.device.wait_for("list", &list(300_000, edit));
    }
    for path in ["/", "/status", "/metrics", "/bundles/list", "/payloads/../active/list", "/statements/"] {
        assert!(get(at, path).starts_with("HTTP/1.0 404"), "{path}");
    }
}

#[test]
fn a_long_poll_that_runs_out_brings_the_heartbeat() {
    let at = address();
    let rig = Rig::with(&["--serve", &at.to_string()]);
    rig.publish("list", b"deny 17", &[]);
    wait_until("the issuer serves the release", || get(at, "/head").contains("list"));
    let tag = get(at, "/head").split('"').nth(1).unwrap().to_owned();
    assert!(get(at, &format!("/head?after={tag}&wait=1")).contains("driftcast beat"));
    assert!(get(at, "/head?after=other&wait=3600").contains("driftcast head"));
}

#[test]
fn trucks_agree_on_a_new_address_for_each_round_of_long_polls() {
    let Rig { issuer, web, dir, fleet } = Rig::new();
    super::rig::wait_for_release(&dir, fleet.publish("list", b"deny 17"));
    issuer.stop();
    web.behave(|request, dir| match request.query {
        Some(_) => Answer::new(200, fs::read(dir.join("heartbeats")).unwrap()),
        None => Answer::honest(request, dir),
    });
    let addresses = || BTreeSet::from_iter(web.requests("head").into_iter().filter_map(|request| request.query));
    let link = format!("{}&wait=1s", web.link());
    let _trucks = ["first", "second"].map(|name| Truck::start(fleet.device(name), &[&link], |_| {}));
    wait_until("both have polled often", || web.requests("head").len() > 8);
    assert_eq!(addresses().len(), 1, "{:?}", addresses());
    // A start signs a heartbeat, and leaves the head as it is.
    let _issuer = Process::spawn(fleet.issuer("run").arg("--mirror").arg(&dir), fleet.path("issuer.log"));
    wait_until("a new round has begun", || addresses().len() > 1);
}

#[test]
fn a_truck_follows_a_rotation_and_a_retirement_and_passes_on_what_it_got() {
    let (rig, radio) = (Rig::new(), address());
    rig.publish("list", &list(200_000, 0), &[]);
    rig.publish("maps", &noise(5_000, 9), &[]);
    let neighbour = rig.truck("neighbour", &[&udp(address(), &[radio])]);
    let truck = rig.truck("truck", &[&rig.web.link(), &udp(radio, &[])]);
    neighbour.device.wait_for("maps", &noise(5_000, 9));
    succeeds(&mut rig.fleet.issuer("rotate"));
    succeeds(rig.fleet.issuer("retire").arg("maps"));
    rig.publish("list", &list(200_000, 1), &["--urgent"]);
    neighbour.device.wait_for("list", &list(200_000, 1));
    wait_until("the class has ended", || truck.device.active("maps").is_none());
    assert_eq!(truck.device.status()["epoch"], 2);
}

#[test]
fn a_transfer_keeps_to_its_rate_gives_way_to_a_revocation_and_resumes_after_a_restart() {
    let (rig, maps) = (Rig::new(), noise(2_000_000, 1));
    rig.publish("maps", &maps, &[]);
    let (began, truck) = (Instant::now(), rig.truck("truck", &[&format!("{}&rate=200kbit", rig.web.link())]));
    wait_until("a part has come", || rig.web.payload_bytes() > 150_000);
    rig.publish("revocations", &noise(3_000, 2), &["--urgent"]);
    truck.device.wait_for("revocations", &noise(3_000, 2));
    assert_eq!(truck.device.active("maps"), None);
    truck.daemon.stop();
    let allowed_bytes = 25_000.0 * (began.elapsed().as_secs_f64() + 3.0);
    assert!((rig.web.payload_bytes() as f64) < allowed_bytes, "{} of {allowed_bytes}", rig.web.payload_bytes());

    let truck = Truck::start(truck.device, &[&rig.web.link()], |_| {});
    truck.device.wait_for("maps", &maps);
    assert!(rig.web.payload_bytes() < 2_200_000, "{}", rig.web.payload_bytes());
}

#[test]
fn a_spent_budget_holds_back_a_routine_release_and_not_a_revocation() {
    let rig = Rig::new();
    rig.publish("maps", &noise(2_000_000, 1), &[]);
    let truck = rig.truck("truck", &[&format!("{}&budget=2MB", rig.web.link())]);
    truck.wait_for_problem("its budget is holding back all but urgent data");
    rig.publish("revocations", &noise(30_000, 2), &["--urgent"]);
    truck.device.wait_for("revocations", &noise(30_000, 2));
    assert!(rig.web.payload_bytes() < 350_000, "{}", rig.web.payload_bytes());
    let spent_bytes = 2_000_000 - truck.device.link_count("budget_left_bytes");
    assert!(spent_bytes > rig.web.payload_bytes() as u64 && spent_bytes < 420_000, "{spent_bytes}");
}

#[test]
fn a_revocation_arrives_on_a_budget_that_the_routine_release_after_it_exceeds() {
    let rig = Rig::new();
    rig.publish("list", &list(20_000, 0), &[]);
    let link = format!("{}&budget=1MB", rig.web.link());
    let truck = rig.truck("truck", &[&link]);
    truck.device.wait_for("list", &list(20_000, 0));
    truck.daemon.stop();
    rig.publish("list", &list(20_000, 3), &["--urgent"]);
    rig.publish("list", &noise(2_000_000, 1), &[]);
    let truck = Truck::start(truck.device, &[&link], |_| {});
    truck.device.wait_for("list", &list(20_000, 3));
}

#[test]
fn a_gateway_that_lacks_the_newest_bundle_still_gives_the_revocation_before_it() {
    let (fleet, at) = (Fleet::new(), address());
    let (gateway, truck, parcel) = (fleet.device("gateway"), fleet.device("truck"), fleet.path("parcel"));
    fleet.publish_with("list", &list(20_000, 0), &["--urgent"]);
    succeeds(fleet.issuer("export").arg(&parcel));
    succeeds(gateway.command("import").arg(&parcel));
    let version = fleet.publish("list", &noise(2_000_000, 1));
    let issuer_at = address();
    let _issuer = fleet.start_issuer(&[udp_at(20_000, issuer_at, &[])]);
    let _gateway = Truck::start(gateway, &[&udp(address(), &[issuer_at])], |command| {
        command.args(["--serve", &at.to_string()]);
    });
    wait_until("the gateway names the newest", || {
        let answer = get_bytes(at, "/head");
        let head = answer.windows(9).position(|start| start == b"driftcast").map(|at| Head::from_bytes(&answer[at..]));
        head.is_some_and(|head| head.unwrap().releases.iter().any(|entry| entry.version.0 == version))
    });
    let truck = Truck::start(truck, &[&format!("http://{at}?poll=1h")], |_| {});
    truck.device.wait_for("list", &list(20_000, 0));
}

#[test]
fn a_truck_is_listening_again_soon_after_each_restart_of_the_server() {
    let (fleet, at) = (Fleet::new(), address());
    let truck = Truck::start(fleet.device("truck"), &[&format!("http://{at}?poll=1h")], |_| {});
    for edit in 0..3 {
        let _issuer = Process::spawn(fleet.issuer("run").args(["--serve", &at.to_string()]), fleet.path("log"));
        fleet.publish("list", &list(20_000, edit));
        truck.device.wait_for("list", &list(20_000, edit));
    }
}

#[test]
fn two_mirrors_share_a_transfer() {
    let (rig, maps) = (Rig::new(), noise(1_000_000, 1));
    let other = Web::start(rig.dir.clone());
    rig.publish("maps", &maps, &[]);
    let truck =
        rig.truck("truck", &[&format!("{}&rate=1Mbit", rig.web.link()), &format!("{}&rate=1Mbit", other.link())]);
    truck.device.wait_for("maps", &maps);
    assert!(rig.web.payload_bytes() > 0 && other.payload_bytes() > 0);
}

#[test]
fn a_device_without_its_floor_waits_for_a_heartbeat_that_is_fresh() {
    let Rig { issuer, web, dir, fleet } = Rig::new();
    super::rig::wait_for_release(&dir, fleet.publish("list", b"deny 17"));
    let truck = Truck::start(fleet.device("truck"), &[&web.link()], |_| {});
    truck.device.wait_for("list", b"deny 17");
    truck.daemon.stop();
    issuer.stop();
    fs::remove_dir_all(fleet.path("truck.floor")).unwrap();
    std::thread::sleep(Duration::from_millis(1_100));

    let (asked, truck) = (web.requests("heartbeats").len(), Truck::start(truck.device, &[&web.link()], |_| {}));
    wait_until("the old heartbeat has come twice", || web.requests("heartbeats").len() > asked + 2);
    assert_eq!(truck.device.active("list"), None);
    let _issuer = Process::spawn(fleet.issuer("run").arg("--mirror").arg(&dir), fleet.path("issuer.log"));
    truck.device.wait_for("list", b"deny 17");
}

#[test]
fn a_link_that_cannot_work_is_refused_with_its_cause() {
    let fleet = Fleet::new();
    let (device, secret) = (fleet.device("truck"), fleet.path("secret"));
    fs::write(&secret, "two words").unwrap();
    for proxy in
        ["socks5://127.0.0.1:1", "http://two words", "http://u:se@cret@127.0.0.1:1", "http://u:1#x@127.0.0.1:1"]
    {
        let mut run = device.run_command(&["https://127.0.0.1:1"]);
        fails(run.env_clear().env("https_proxy", proxy), "https_proxy must have the form");
    }
    let secret = secret.display();
    for (link, cause) in [
        (format!("http://127.0.0.1:1/fleet?token={secret}"), "never sent over http://"),
        (format!("https://127.0.0.1:1/fleet?token={secret}"), "one word of ASCII"),
        (format!("https://127.0.0.1:1/fleet?ca={secret}"), "no PEM certificate"),
        ("https://127.0.0.1:1/fleet?ca=/none".into(), "CA file /none"),
        ("https://me@127.0.0.1:1/fleet".into(), "token=FILE"),
        ("https://me:se@cret@127.0.0.1:1/fleet".into(), "'https://...@127.0.0.1:1/fleet'"),
        ("https://127.0.0.1:1?token=typed-secret".into(), "the file that token= names: No such file"),
        ("http://127.0.0.1:1?poll=5s&token=typed-secret".into(), "poll=5s&token=... "),
        ("https://127.0.0.1:99999".into(), "port"),
        ("https://".into(), "https://HOST"),
        ("https://127.0.0.1:1?poll=10ms".into(), "poll is a time"),
        ("https://127.0.0.1:1?mtu=300".into(), "takes no mtu"),
        ("https://127.0.0.1:1?direction=send".into(), "takes no direction"),
    ] {
        fails(&mut device.run_command(&[&link]), cause);
        fails(device.command("check").arg("--trust").arg(&device.trust).args(["--link", &link]), cause);
    }
}

#[test]
#[ignore = "needs root"]
fn a_long_poll_does_not_outlast_the_address_that_it_was_made_from() {
    let (fleet, [office, road]) = (Fleet::new(), [Host::new(), Host::new()]);
    office.cable(&road, "cell");
    office.ip("address add 192.0.2.1/24 dev cell");
    road.ip("address add 192.0.2.2/24 dev cell");
    fleet.publish("list", b"deny 17");
    let _issuer =
        Process::spawn(&mut office.inside(fleet.issuer("run").args(["--serve", "192.0.2.1:80"])), fleet.path("log"));
    let truck = fleet.device("truck");
    let _truck = truck.start_as(
        road.inside(&truck.run_command(&["http://192.0.2.1?poll=1h&wait=1h&confirm=1h"])).env("no_proxy", "*"),
    );
    truck.wait_for("list", b"deny 17");
    wait_until("it has a heartbeat", || truck.status()["heartbeat_age_s"].is_number());
    road.ip("address flush dev cell; address add 192.0.2.3/24 dev cell");
    fleet.publish_with("list", b"deny 17, 42", &["--urgent"]);
    truck.wait_for("list", b"deny 17, 42");
}

/// A server that gave up on its answer while the truck was in a tunnel says so only when it is probed.
#[test]
fn a_held_poll_is_probed_within_five_minutes() {
    let at = address();
    let rig = Rig::with(&["--serve", &at.to_string()]);
    rig.publish("list", b"deny 17", &[]);
    let truck = rig.truck("truck", &[&format!("http://{at}")]);
    truck.device.wait_for("list", b"deny 17");
    let SocketAddr::V4(at) = at else { unreachable!() };
    let peer = format!("{:08X}:{:04X}", u32::from_ne_bytes(at.ip().octets()), at.port());
    wait_until("the system has a probe's timer running", || {
        fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            let centiseconds = fields[5].strip_prefix("02:").map(|left| u32::from_str_radix(left, 16).unwrap());
            fields[2] == peer && centiseconds.is_some_and(|left| left < 30_000)
        })
    });
}
