//! Links with default settings, on slow, long, shared and crowded paths. It needs root and iproute2.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use rustix::net::sockopt;

use crate::rigs::{Crowd, Host, Road, Shape};
use crate::support::{Device, Fleet, Process, address, noise, succeeds, wait_until};
use crate::{Sheet, Target, usage};

/// The rate in bits a second, the round trip in milliseconds, the queue's bytes and the bundle's.
const PATHS: [(u64, u64, u64, usize); 7] = [
    (4_000, 100, 30_000, 60_000),
    (4_000, 10_000, 30_000, 60_000),
    (4_000, 90_000, 30_000, 30_000),
    (500_000, 60, 30_000, 1_000_000),
    (10_000_000, 600, 750_000, 8_000_000),
    (100_000_000, 20, 250_000, 8_000_000),
    (1_000_000_000, 2, 500_000, 8_000_000),
];
/// TCP's congestion control, the queue's bytes, and whether TCP starts before the transfer.
const RIVALS: [(&str, u64, bool); 6] = [
    ("cubic", 30_000, true),
    ("cubic", 30_000, false),
    ("cubic", 300_000, true),
    ("cubic", 300_000, false),
    ("bbr", 30_000, true),
    ("bbr", 30_000, false),
];
const PATH_DEADLINE: Duration = Duration::from_secs(1_200);
const CHANGE_BYTES: [usize; 4] = [32, 300, 600, 4_000];
const TRUCKS: usize = 10_000;
const GATEWAY_RATE_BPS: f64 = 10e6;

pub fn measure_paths(sheet: &mut Sheet) {
    // They spend their time waiting, so they run side by side.
    let runs = PATHS.map(|path| std::thread::spawn(move || cross(Shape::new(path.0, path.1, path.2), path.3)));
    for ((rate_bps, round_trip_ms, _, len), run) in PATHS.into_iter().zip(runs) {
        let (cost, took_s) = run.join().unwrap();
        let what = format!("{} kB at {} kbit/s and {round_trip_ms} ms", len / 1_000, rate_bps / 1_000);
        sheet.record(&format!("{what}: bytes"), &[cost], "times", Target::AtMost(1.3));
        sheet.record("  from the first frame to active", &[took_s], "s", Target::None);
    }
}

/// Returns the bytes that both ends sent, over the bundle's, and the seconds taken.
fn cross(shape: Shape, len: usize) -> (f64, f64) {
    let (fleet, bundle, holder_at) = (Fleet::new(), noise(len, 1), address());
    fleet.publish("maps", &bundle);
    let (holder, truck, road) =
        (fleet.holder("holder", "maps", &bundle), fleet.device("truck"), Road::to(holder_at, shape));
    let (_holder, started) = (holder.start(&[format!("udp://{holder_at}")]), Instant::now());
    let _truck = truck.start(&[format!("udp://{}?peer={}", address(), road.at)]);
    while !truck.active_path("maps").exists() {
        assert!(started.elapsed() < PATH_DEADLINE, "the bundle never crossed {shape:?}");
        std::thread::sleep(Duration::from_millis(5));
    }
    let took_s = started.elapsed().as_secs_f64();
    truck.wait_for("maps", &bundle);
    std::thread::sleep(shape.round_trip + Duration::from_secs(1));
    (road.billed_bytes() as f64 / len as f64, took_s)
}

pub fn measure_sharing(sheet: &mut Sheet) {
    // They spend their time waiting, so they run side by side.
    let runs = RIVALS.map(|rival| std::thread::spawn(move || shares_percent(rival)));
    for ((control, queue_bytes, is_first), run) in RIVALS.into_iter().zip(runs) {
        let ([tcp, own], order) = (run.join().unwrap(), if is_first { "first" } else { "second" });
        let what = format!("TCP's share of 2 Mbit/s: {control}, {} kB queue, {order}", queue_bytes / 1_000);
        sheet.record(&what, &[tcp], "%", Target::AtLeast(33.4));
        sheet.record("  the transfer's share", &[own], "%", Target::None);
    }
    sheet.record("urgent 3 kB behind bulk, 1 Mbit/s multicast", &urgent_on_a_slow_radio_s(), "s", Target::AtMost(1.0));
}

/// TCP's share and the transfer's, over 40 s from the start of the later one.
fn shares_percent((control, queue_bytes, is_first): (&str, u64, bool)) -> [f64; 2] {
    let (fleet, [depot, router, cab]) = (Fleet::new(), [(); 3].map(|()| Host::new()));
    depot.cable(&router, "near");
    router.cable(&cab, "far");
    depot.ip("address add 192.0.2.1/24 dev near; link set near gso_max_segs 1; route add default via 192.0.2.2");
    router.ip("address add 192.0.2.2/24 dev near; address add 198.51.100.1/24 dev far");
    cab.ip("address add 198.51.100.2/24 dev far; route add default via 198.51.100.1");
    succeeds(&mut router.inside(Command::new("sysctl").arg("net.ipv4.ip_forward=1")));
    router.throttle("far", "2mbit", queue_bytes);
    fleet.publish("maps", &noise(10_000_000, 1));
    let (truck, _issuer) = (fleet.device("truck"), depot.start_issuer(&fleet, "udp://0.0.0.0:7402"));
    let start_transfer = || cab.start(&truck, "udp://0.0.0.0:0?peer=192.0.2.1:7402");
    let early = (!is_first).then(start_transfer);
    wait_until("the transfer is under way", || is_first || truck.link_count("received_bytes") > 500_000);
    let listener = cab.with_network(|| TcpListener::bind("198.51.100.2:80").unwrap());
    let mut sender = depot.with_network(|| TcpStream::connect("198.51.100.2:80").unwrap());
    sockopt::set_tcp_congestion(&sender, control).unwrap();
    let (mut receiver, received) = (listener.accept().unwrap().0, Arc::new(AtomicU64::new(0)));
    let (counter, span) = (received.clone(), Duration::from_secs(40));
    std::thread::spawn(move || while sender.write_all(&[0; 8_192]).is_ok() {});
    std::thread::spawn(move || {
        while let (Ok(len @ 1..), 2) = (receiver.read(&mut [0; 8_192]), Arc::strong_count(&counter)) {
            counter.fetch_add(len as u64, SeqCst);
        }
    });
    wait_until("TCP is under way", || !is_first || received.load(SeqCst) > 2_000_000);
    let _truck = early.unwrap_or_else(start_transfer);
    let counts = || [received.load(SeqCst), truck.link_count("received_bytes")];
    let before = counts();
    std::thread::sleep(span);
    let after = counts();
    [0, 1].map(|flow| (after[flow] - before[flow]) as f64 * 8.0 / span.as_secs_f64() / 2e6 * 100.0)
}

fn urgent_on_a_slow_radio_s() -> Vec<f64> {
    let (fleet, depot, cab) = (Fleet::new(), Host::new(), Host::new());
    depot.cable(&cab, "radio");
    [&depot, &cab].iter().for_each(|host| host.throttle("radio", "1mbit", 1_500_000));
    fleet.publish("maps", &noise(8_000_000, 1));
    let (truck, link) = (fleet.device("truck"), "multicast://[ff02::7400]:7400?interface=radio");
    let _daemons = [depot.start_issuer(&fleet, link), cab.start(&truck, link)];
    wait_until("the transfer is under way", || truck.link_count("received_bytes") > 500_000);
    let time = |seed| {
        fleet.publish_with("list", &noise(3_000, seed), &["--urgent"]);
        let published = Instant::now();
        truck.wait_for("list", &noise(3_000, seed));
        published.elapsed().as_secs_f64()
    };
    (0..5).map(time).collect()
}

pub fn measure_gateway(sheet: &mut Sheet) {
    let (fleet, [issuer_at, gateway_at], mut list) = (Fleet::new(), [address(), address()], noise(2_000, 1));
    fleet.publish_with("list", &list, &["--urgent"]);
    let (_issuer, gateway) = (fleet.start_issuer(&[format!("udp://{issuer_at}")]), fleet.device("gateway"));
    let run = gateway.run_command(&[
        format!("udp://{gateway_at}?rate={GATEWAY_RATE_BPS}"),
        format!("udp://{}?peer={issuer_at}", address()),
    ]);
    let daemon =
        gateway.start_as(Command::new("taskset").args(["-c", "0,1"]).arg(run.get_program()).args(run.get_args()));
    let crowd = Crowd::start(&fleet, TRUCKS, gateway_at);
    crowd.wait_for(&list);
    std::thread::sleep(Duration::from_secs(10));
    let idle_percent = usage::cpu_percent(&daemon, || std::thread::sleep(Duration::from_secs(10)));
    sheet.record("a gateway with 10,000 trucks, idle", &[idle_percent], "% core", Target::None);
    let stage = (&fleet, &gateway, &daemon, &crowd);
    CHANGE_BYTES.into_iter().for_each(|bytes| revoke(sheet, "quiet", stage, &mut list, bytes));
    fleet.publish("maps", &noise(8_000_000, 2));
    std::thread::sleep(Duration::from_secs(20));
    CHANGE_BYTES.into_iter().for_each(|bytes| revoke(sheet, "under bulk", stage, &mut list, bytes));
    sheet.record("  its peak memory", &[usage::peak_mb(&daemon).unwrap()], "MB", Target::AtMost(256.0));
    sheet.record("  trucks pushed out", &[gateway.link_count("evicted_peers") as f64], "", Target::AtMost(0.0));
}

/// The limit is the time that the link needs to send each truck the signed release, the patch and one IP and UDP header.
fn revoke(
    sheet: &mut Sheet,
    when: &str,
    (fleet, gateway, daemon, crowd): (&Fleet, &Device, &Process, &Crowd),
    list: &mut Vec<u8>,
    change_bytes: usize,
) {
    // The trucks' reports of the last change would otherwise count against this one.
    std::thread::sleep(Duration::from_secs(5));
    let change = noise(change_bytes, list.len() as u64);
    list.extend(&change);
    fleet.publish_with("list", list, &["--urgent"]);
    gateway.wait_for("list", list);
    let started = Instant::now();
    let percent = usage::cpu_percent(daemon, || _ = crowd.wait_for(list));
    let last = crowd.wait_for(list);
    let took_s = (last.at - started).as_secs_f64();
    let limit_s = (TRUCKS * (last.release_bytes + change.len() + 28)) as f64 * 8.0 / GATEWAY_RATE_BPS;
    sheet.record(&format!("  {change_bytes} urgent bytes to all, {when}"), &[took_s], "s", Target::None);
    sheet.record("    against the link's limit", &[took_s / limit_s], "times", Target::AtMost(1.5));
    sheet.record("    the gateway's CPU", &[percent], "% core", Target::AtMost(200.0));
}
