//! The local API, as an HTTP client sees it.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use flate2::{Compression, read::GzDecoder, read::GzEncoder};
use ureq::http::Response;

use super::rig::{Rig, client, read_all};
use crate::support::{Air, DEADLINE, Fleet, address, fails, noise, udp, wait_until};

const BUNDLE_TYPE: &str = "application/vnd.openpolicyagent.bundles";

fn etag(bundle: &[u8]) -> String {
    format!("\"{}\"", hex::encode(driftcast_core::sha256(bundle)))
}

/// Checks the reply against its own ETag.
fn unzipped(reply: &Response<Vec<u8>>) -> Vec<u8> {
    assert_eq!((reply.status().as_u16(), reply.headers()["content-type"].to_str().unwrap()), (200, BUNDLE_TYPE));
    let bundle = read_all(GzDecoder::new(&reply.body()[..]));
    assert_eq!(reply.headers()["etag"], etag(&bundle));
    bundle
}

fn served(rig: &Rig, class: &str) -> Response<Vec<u8>> {
    rig.get(&format!("/bundles/{class}"), &[("prefer", "wait=100")])
}

#[test]
fn every_bundle_leaves_gzipped_exactly_once() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    for (class, bundle) in [("empty", vec![]), ("byte", vec![0x1f]), ("large", noise(1_000_000, 1))] {
        rig.fleet.publish(class, &bundle);
        assert_eq!(unzipped(&served(&rig, class)), bundle);
    }
    let zipped = read_all(GzEncoder::new(&noise(100_000, 2)[..], Compression::best()));
    rig.fleet.publish("zipped", &zipped);
    let reply = served(&rig, "zipped");
    assert_eq!((reply.body(), reply.headers()["etag"].to_str().unwrap()), (&zipped, &*etag(&zipped)));
}

#[test]
fn a_long_poll_waits_out_its_time_and_ends_early_only_for_news() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    rig.fleet.publish("policy", b"one");
    assert_eq!(unzipped(&served(&rig, "policy")), b"one");
    let poll = |prefer| rig.get("/bundles/policy", &[("if-none-match", &etag(b"one")), ("prefer", prefer)]);

    assert_eq!(poll("modes=snapshot,delta").status(), 304);
    thread::scope(|scope| {
        let (started, quiet) = (Instant::now(), scope.spawn(|| poll("modes=snapshot,delta;wait=3")));
        rig.fleet.publish("another-class", b"no news for this poll");
        let reply = quiet.join().unwrap();
        assert!(started.elapsed() >= Duration::from_secs(3), "OPA would spin");
        assert_eq!(reply.status(), 304);
        assert_eq!(reply.headers()["content-type"], BUNDLE_TYPE);
        assert_eq!(reply.headers()["etag"], etag(b"one"));

        // Far longer than the client's own deadline.
        let waiting = scope.spawn(|| poll("wait=18446744073709551615"));
        rig.fleet.publish("policy", b"two");
        assert_eq!(unzipped(&waiting.join().unwrap()), b"two");
    });
}

#[test]
fn what_opa_showed_while_a_class_had_no_bundle_counts_once_it_has_one() {
    let rig = Rig::new();
    let ask = |class: &str, held: &[u8]| {
        rig.get(&format!("/bundles/{class}"), &[("if-none-match", &etag(held)), ("prefer", "modes=snapshot")]).status()
    };
    let record = |class: &str| rig.device.data.join(format!("opa/{class}@seen"));
    let is_noted =
        |class: &str, bundle: &[u8]| fs::read_to_string(record(class)).is_ok_and(|it| it.contains(&etag(bundle)));
    let daemon = rig.start(&[]);
    rig.deliver("policy", b"old");
    wait_until("OPA has the bundle", || ask("policy", b"old") == 304);
    wait_until("that is noted", || is_noted("policy", b"old"));
    daemon.stop();
    // As after a restore: each class has an old record, and no bundle.
    ["current", "stale"].into_iter().for_each(|class| _ = fs::copy(record("policy"), record(class)).unwrap());

    let _daemon = rig.start(&[]);
    assert_eq!([ask("current", b"new"), ask("stale", b"new"), ask("stale", b"old")], [404; 3]);
    ["current", "stale"].into_iter().for_each(|class| _ = rig.deliver(class, b"new"));
    wait_until("the request is noted", || is_noted("current", b"new"));
    wait_until("only the stale one is behind", || rig.status()["opa_faults"] == serde_json::json!({"stale": "behind"}));
}

#[test]
fn etag_and_bytes_belong_together_and_never_go_back_while_versions_change() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    let bundle = |number: u8| [vec![number], noise(300_000, 3)].concat();
    rig.fleet.publish("policy", &bundle(0));
    let (done, started) = (AtomicBool::new(false), Instant::now());
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                let mut newest = 0;
                while !(done.load(Ordering::Relaxed) && newest == 12) {
                    let got = unzipped(&served(&rig, "policy"));
                    assert!(got[0] >= newest && got == bundle(got[0]) && started.elapsed() < 2 * DEADLINE);
                    newest = got[0];
                }
            });
        }
        for number in 1..=12 {
            rig.deliver("policy", &bundle(number));
        }
        done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn a_restarted_device_serves_its_bundle_with_no_link_and_no_cache() {
    let (rig, bundle) = (Rig::new(), noise(50_000, 4));
    let daemon = rig.start(&[]);
    rig.deliver("policy", &bundle);
    daemon.stop();
    fs::remove_dir_all(rig.device.data.join("cache")).unwrap();
    let _alone = rig.device.start_as(rig.device.run_command(&[""; 0]).arg("--api").arg(rig.api.to_string()));
    assert_eq!(unzipped(&served(&rig, "policy")), bundle);
}

#[test]
fn a_damaged_or_withdrawn_bundle_is_not_served() {
    let (rig, bundle) = (Rig::new(), noise(50_000, 4));
    let _daemon = rig.start(&[]);
    rig.deliver("policy", &bundle);
    assert_eq!(unzipped(&served(&rig, "policy")), bundle);
    // A device repairs a bundle within milliseconds, even alone. With nowhere to stage one, it cannot.
    let staged = rig.device.data.join("staged");
    fs::remove_dir(&staged).and_then(|()| fs::write(&staged, "")).unwrap();

    fs::write(rig.device.active_path("policy"), noise(50_000, 5)).unwrap();
    wait_until("the bundle is withdrawn", || {
        let status = rig.get("/bundles/policy", &[]).status();
        assert!(status == 503 || status == 404, "damaged bytes were served with {status}");
        status == 404
    });
    assert_eq!(rig.get("/bundles/policy", &[("if-none-match", &etag(&bundle))]).status(), 404);
    assert_eq!(rig.metric("driftcast_bundle_active{class=\"policy\"}"), Some(0.0));

    fs::remove_file(&staged).and_then(|()| fs::create_dir(&staged)).unwrap();
    assert_eq!(unzipped(&served(&rig, "policy")), bundle);
}

#[test]
fn damage_in_the_middle_of_a_reply_ends_it_before_a_wrong_byte_is_sent() {
    // More than the sockets' buffers hold, so the daemon cannot have read the end when the headers come.
    let bundle = read_all(GzEncoder::new(&noise(16_000_000, 6)[..], Compression::none()));
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    rig.deliver("policy", &bundle);
    let reply = client().get(format!("http://{}/bundles/policy", rig.api)).header("prefer", "wait=100").call().unwrap();
    assert_eq!(reply.status(), 200);
    let (file, at) = (fs::File::options().write(true).open(rig.device.active_path("policy")), bundle.len() - 1);
    file.unwrap().write_all_at(&[!bundle[at]], at as u64).unwrap();

    let mut received = Vec::new();
    let outcome = reply.into_body().into_reader().read_to_end(&mut received);
    assert!(bundle.starts_with(&received), "a byte that was never signed was sent");
    assert_eq!(outcome.is_ok(), received.len() == bundle.len());
}

#[test]
fn the_api_only_reads_and_only_what_is_active() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    rig.deliver("policy", b"one");
    assert_eq!(rig.text("/health"), "ok\n");
    for path in ["/", "/bundles/", "/bundles/unknown", "/bundles/../format", "/bundles/..%2Fformat", "/bundles/policy/"]
    {
        assert_eq!(rig.get(path, &[]).status(), 404, "{path}");
    }
    let url = format!("http://{}/bundles/policy", rig.api);
    assert_eq!(client().put(&url).send("two").unwrap().status(), 405);
    assert_eq!(client().delete(&url).call().unwrap().status(), 405);
    assert_eq!(unzipped(&served(&rig, "policy")), b"one");
}

#[test]
fn connections_over_the_limit_are_closed_and_delay_no_activation() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    let idle: Vec<_> = (0..128).map(|_| TcpStream::connect(rig.api).unwrap()).collect();
    let mut extra = TcpStream::connect(rig.api).unwrap();
    assert_eq!(extra.read(&mut [0]).unwrap(), 0);
    idle[0].set_nonblocking(true).unwrap();
    assert!(idle[0].peek(&mut [0]).is_err(), "the extra connection was closed only when all timed out");
    rig.deliver("policy", b"one");
    drop(idle);
    wait_until("the API answers again", || client().get(format!("http://{}/health", rig.api)).call().is_ok());
}

#[test]
fn clients_that_stop_reading_lose_their_connections() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    // It is gzipped, so the daemon does not compress it 128 times.
    rig.deliver("maps", &read_all(GzEncoder::new(&noise(8_000_000, 1)[..], Compression::none())));
    let stall = |_| {
        let mut client = TcpStream::connect(rig.api).unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&client, 4096).unwrap();
        client.write_all(b"GET /bundles/maps HTTP/1.1\r\nHost: truck\r\n\r\n").unwrap();
        client
    };
    let _stalled: Vec<_> = (0..128).map(stall).collect();
    wait_until("the API has room again", || client().get(format!("http://{}/health", rig.api)).call().is_ok());
}

#[test]
fn status_and_metrics_report_the_active_bundle() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    let version = rig.deliver("policy", b"one");
    // The API may trail `active/` by one sync.
    assert_eq!(unzipped(&served(&rig, "policy")), b"one");
    let class = &rig.status()["classes"]["policy"];
    assert_eq!(class["version"], version);
    assert_eq!(class["sha256"], etag(b"one").trim_matches('"'));
    assert_eq!(rig.metric("driftcast_bundle_version{class=\"policy\"}"), Some(version as f64));
    assert_eq!(rig.metric("driftcast_bundle_active{class=\"policy\"}"), Some(1.0));
    assert_eq!(rig.metric("driftcast_activations_total"), Some(1.0));
}

#[test]
fn what_is_missing_of_a_class_that_was_never_heard_of_is_not_called_zero() {
    let rig = Rig::new();
    let _daemon = rig.start(&["--class=policy", "--class=maps"]);
    rig.deliver("policy", b"one");
    wait_until("nothing is missing", || rig.metric("driftcast_bundle_missing_bytes{class=\"policy\"}") == Some(0.0));
    assert_eq!(rig.metric("driftcast_bundle_active{class=\"maps\"}"), Some(0.0));
    assert_eq!(rig.metric("driftcast_bundle_missing_bytes{class=\"maps\"}"), None);
}

#[test]
fn a_roadside_unit_counts_the_passers_by_that_were_up_to_date() {
    let (rig, air) = (Rig::new(), Air::new(4, 0.0));
    let _unit = rig.start(&["--link", &air.link(0, 3_000_000)]);
    rig.deliver("policy", b"one");
    air.place(0, Some(0));
    let of_class = |class: &str| {
        let series = |name| format!("driftcast_coverage_{name}{{class=\"{class}\",group=\"passers\"}}");
        ["sample", "current"].map(|name| rig.metric(&series(name)).unwrap())
    };
    let counts = || of_class("policy");

    let (truck, radio) = (rig.fleet.device("truck"), [air.link(1, 3_000_000)]);
    let behind = truck.start(&radio);
    air.place(1, Some(0));
    truck.wait_for("policy", b"one");
    assert_eq!(counts(), [1.0, 0.0]);
    behind.stop();

    let up_to_date = truck.start(&[air.link(2, 3_000_000)]);
    air.place(2, Some(0));
    wait_until("the second pass is counted", || counts() == [2.0, 1.0]);
    up_to_date.stop();

    rig.deliver("maps", b"newer than the truck knows");
    let _without_the_map = truck.start(&[air.link(3, 3_000_000)]);
    air.place(3, Some(0));
    wait_until("the third pass is counted", || counts() == [3.0, 2.0]);
    assert_eq!((of_class("maps"), rig.metric("driftcast_neighbours_met_total")), ([1.0, 0.0], Some(3.0)));
    assert_eq!(rig.metric(&format!("driftcast_build_info{{version=\"{}\"}}", env!("CARGO_PKG_VERSION"))), Some(1.0));
}

#[test]
fn junk_is_counted_by_its_reason() {
    let (rig, [device_at, junk_at]) = (Rig::new(), [address(), address()]);
    let mut command = rig.device.run_command(&[udp(device_at, &[junk_at])]);
    let _daemon = rig.device.start_as(command.arg("--api").arg(rig.api.to_string()));
    let malformed = || rig.metric("driftcast_refused_total{reason=\"malformed\"}");
    assert_eq!(malformed(), Some(0.0), "a series that appears only with its first count has no rate");
    let socket = UdpSocket::bind(junk_at).unwrap();
    socket.send_to(&[0xEE; 100], device_at).unwrap();
    wait_until("the wire drops what lacks its seal", || rig.device.link_count("dropped_frames") == 1);
    // A frame that starts with padding asks for nothing, so it reaches the node without a seal.
    socket.send_to(&[&[0][..], &[0xEE; 99]].concat(), device_at).unwrap();
    wait_until("the junk is counted", || malformed() == Some(1.0));
}

#[test]
fn a_port_alone_means_loopback() {
    let fleet = Fleet::new();
    let device = fleet.device("device");
    let daemon = device.start_as(device.run_command(&[""; 0]).args(["--api", "0"]));
    assert!(daemon.log().contains("the API is at http://127.0.0.1:"), "{}", daemon.log());
}

#[test]
fn an_api_port_in_use_is_refused_before_the_disk_is_touched() {
    let (fleet, taken) = (Fleet::new(), address());
    let (_listener, device) = (TcpListener::bind(taken).unwrap(), fleet.unenrolled("device"));
    fails(device.run_command(&[""; 0]).arg("--api").arg(taken.to_string()), &format!("cannot listen on {taken}"));
    assert!(!device.data.exists());
}

fn ask(rig: &Rig, request: &str) -> TcpStream {
    let mut client = TcpStream::connect(rig.api).unwrap();
    client.set_read_timeout(Some(DEADLINE)).unwrap();
    let _ = client.write_all(request.as_bytes());
    client
}

#[test]
fn a_long_poll_that_has_closed_its_sending_half_is_answered_and_those_that_have_gone_give_way() {
    let rig = Rig::new();
    let _daemon = rig.start(&[]);
    let poll = "GET /bundles/policy HTTP/1.1\r\nHost: truck\r\nPrefer: wait=3600\r\nConnection: close\r\n\r\n";
    let waiting = ask(&rig, poll);
    waiting.shutdown(std::net::Shutdown::Write).unwrap();
    rig.deliver("policy", b"one");
    assert!(read_all(waiting).starts_with(b"HTTP/1.1 200"));

    let abandoned: Vec<_> = (0..128).map(|_| ask(&rig, &(poll.replace("policy", "later") + "\n"))).collect();
    drop(abandoned);
    wait_until("the API answers again", || client().get(format!("http://{}/health", rig.api)).call().is_ok());
}

#[test]
fn the_readers_of_one_bundle_leave_a_place_for_another() {
    is_served_beside_slow_readers(1, 4_000_000, 40);
}

#[test]
fn the_readers_of_many_bundles_give_up_a_place_for_another() {
    is_served_beside_slow_readers(13, 1_200_000, 13);
}

fn is_served_beside_slow_readers(bundles: u64, bytes: usize, readers: u64) {
    let rig = Rig::new();
    let _daemon = rig.start(&["--memory-mb=32"]);
    for map in 0..bundles {
        rig.deliver(&format!("map{map}"), &noise(bytes, map + 3));
        assert_eq!(served(&rig, &format!("map{map}")).status(), 200);
    }
    let revocation = noise(50_000, 2);
    rig.deliver("policy", &revocation);
    assert_eq!(served(&rig, "policy").status(), 200);
    let request = |reader| format!("GET /bundles/map{} HTTP/1.1\r\nHost: truck\r\n\r\n", reader % bundles);
    let readers: Vec<_> = (0..readers).map(|reader| ask(&rig, &request(reader))).collect();
    readers[0].peek(&mut [0]).unwrap();
    readers.iter().for_each(|reader| reader.set_nonblocking(true).unwrap());
    thread::scope(|scope| {
        let asking = scope.spawn(|| rig.get("/bundles/policy", &[]));
        while !asking.is_finished() {
            readers.iter().for_each(|mut reader| drop(reader.read(&mut [0; 3_000])));
            thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(unzipped(&asking.join().unwrap()), revocation);
    });
}

#[test]
fn a_gateway_is_ready_while_its_named_peer_answers_even_without_heartbeats() {
    let (fleet, [api, upstream_at, gateway_at]) = (Fleet::new(), [(); 3].map(|()| address()));
    let [upstream, gateway, truck] = ["upstream", "gateway", "truck"].map(|name| fleet.device(name));
    let links = [udp(address(), &[upstream_at]) + "&nat=6s", udp(gateway_at, &[])];
    let _gateway = gateway.start_as(gateway.run_command(&links).arg("--api").arg(api.to_string()));
    let _truck = truck.start(&[udp(address(), &[gateway_at])]);
    let code = || client().get(format!("http://{api}/ready")).call().unwrap().status();
    wait_until("it has a guest", || gateway.status()["transports"][1]["peers"] == 1);
    assert_eq!(code(), 503);
    let daemon = upstream.start(&[udp(upstream_at, &[])]);
    wait_until("it is ready", || code() == 200);
    assert!(gateway.status()["heartbeat_age_s"].is_null());
    daemon.kill();
    wait_until("it is no longer ready", || code() == 503);
}

#[test]
fn a_gateway_that_rarely_polls_is_ready_at_the_first_check() {
    let (fleet, [api, upstream_at]) = (Fleet::new(), [address(), address()]);
    let [upstream, gateway] = ["upstream", "gateway"].map(|name| fleet.device(name));
    let _upstream = upstream.start(&[udp(upstream_at, &[])]);
    let links = [udp(address(), &[upstream_at]) + "&nat=10m"];
    let _gateway = gateway.start_as(gateway.run_command(&links).arg("--api").arg(api.to_string()));
    std::thread::sleep(Duration::from_secs(80));
    assert_eq!(client().get(format!("http://{api}/ready")).call().unwrap().status(), 200);
}
