//! `fleet report` and `fleet wait`, against real gateways and against sources that misbehave.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::process::Command;

use serde_json::{Value, json};

use crate::support::{Device, Fleet, Process, address, driftcast, fails, noise, succeeds, udp, wait_until};

pub fn command(sources: &[String]) -> Command {
    let mut command = driftcast();
    command
        .args(["fleet", "report"])
        .args(sources.iter().map(|it| format!("--from={it}")))
        .env("NO_PROXY", "127.0.0.0/8");
    command
}

pub fn report(sources: &[String]) -> Value {
    serde_json::from_str(&succeeds(command(sources).arg("--json"))).unwrap()
}

/// Waits until so many guests have the release, are behind, and have rejected it, and none is unknown.
#[track_caller]
pub fn wait_for_guests(apis: &[SocketAddr], version: u64, [current, behind, rejected]: [u64; 3]) {
    let sources = Vec::from_iter(apis.iter().map(|api| format!("http://{api}")));
    wait_until(&format!("{current} guests have {version}, {behind} are behind and {rejected} reject it"), || {
        let report = report(&sources);
        let release = report["releases"].as_array().unwrap().iter().find(|release| release["version"] == version);
        let counts = ["current", "behind", "rejected", "unknown"].map(|name| release?["guests"][name].as_u64());
        counts == [current, behind, rejected, 0].map(Some)
    });
}

pub fn start(device: &Device, links: &[String], flags: &[&str]) -> Process {
    device.start_as(device.run_command(links).args(flags))
}

fn counts_its_guests(options: &str) {
    let (fleet, [issuer_at, at, api, issuer_api]) = (Fleet::new(), [(); 4].map(|()| address()));
    let first = fleet.publish("list", b"good");
    let flags = [format!("--link={}", udp(issuer_at, &[])), format!("--api={issuer_api}")];
    let _issuer = Process::spawn(fleet.issuer("run").args(flags), fleet.path("issuer.log"));
    let dial = |to| format!("udp://127.0.0.1:0?peer={to}&nat=6s");
    let (gateway, links) = (fleet.device("gateway"), [format!("udp://{at}{options}"), dial(issuer_at)]);
    let start_gateway = || start(&gateway, &links, &["--api", &api.to_string()]);
    let daemon = start_gateway();
    let trucks = [("plain", "--log=info"), ("fussy", "--check=list=grep -q good"), ("slow", "--check=maps=sleep 600")];
    let _trucks = trucks.map(|(name, flag)| start(&fleet.device(name), &[dial(at)], &[flag, "--check-timeout=600"]));
    wait_for_guests(&[api], first, [3, 0, 0]);

    let (bad, maps) = (fleet.publish_with("list", b"bad", &["--urgent"]), fleet.publish("maps", &noise(300_000, 1)));
    let expected = [(bad, [2, 0, 1]), (maps, [2, 1, 0])];
    expected.into_iter().chain([(first, [3, 0, 0])]).for_each(|(version, it)| wait_for_guests(&[api], version, it));
    daemon.kill();
    let _daemon = start_gateway();
    expected.into_iter().for_each(|(version, counts)| wait_for_guests(&[api], version, counts));
    wait_for_guests(&[api], fleet.publish_with("list", b"good again", &["--urgent"]), [3, 0, 0]);
    fails(&mut command(&[format!("http://{issuer_api}")]), "it is an issuer");
}

#[test]
fn a_gateway_counts_its_rows_across_a_restart_and_an_issuer_counts_nothing() {
    counts_its_guests("");
}

#[test]
fn a_gateway_with_a_budget_counts_its_links_across_a_restart() {
    counts_its_guests("?budget=1GB");
}

#[test]
fn a_truck_counts_at_each_of_its_gateways_and_a_gateway_that_is_named_twice_counts_once() {
    let (fleet, issuer_at) = (Fleet::new(), address());
    let (first, _issuer) = (fleet.publish("list", b"one"), fleet.start_issuer(&[udp(issuer_at, &[])]));
    let [(_a, a, api_a), (_b, b, api_b)] = ["a", "b"].map(|name| {
        let (at, api) = (address(), address());
        (start(&fleet.device(name), &[udp(at, &[issuer_at])], &["--api", &api.to_string()]), at, api)
    });
    let _truck = start(&fleet.device("truck"), &[udp(address(), &[a, b])], &[]);
    wait_for_guests(&[api_a, api_b], first, [2, 0, 0]);
    wait_for_guests(&[api_a, api_b, api_a], fleet.publish_with("list", b"two", &["--urgent"]), [2, 0, 0]);
}

#[test]
fn a_revocation_that_has_reached_no_source_is_shown_by_the_trust_file() {
    let (fleet, [issuer_at, at, api]) = (Fleet::new(), [(); 3].map(|()| address()));
    let (first, issuer) =
        (fleet.publish_with("list", b"one", &["--urgent"]), fleet.start_issuer(&[udp(issuer_at, &[])]));
    let _gateway = start(&fleet.device("gateway"), &[udp(at, &[issuer_at])], &["--api", &api.to_string()]);
    let _truck = start(&fleet.device("truck"), &[udp(address(), &[at])], &[]);
    wait_for_guests(&[api], first, [1, 0, 0]);
    issuer.kill();
    for class in ["list", "new"] {
        let version = fleet.publish_with(class, b"two", &["--urgent"]);
        let printed = succeeds(command(&[format!("http://{api}")]).args(["--json", "--trust"]).arg(fleet.trust()));
        let latest = printed.parse::<Value>().unwrap()["releases"][0].take();
        assert_eq!([&latest["version"], &latest["guests"]["current"], &latest["guests"]["behind"]], [version, 0, 1]);
    }
}

#[test]
fn a_script_waits_until_the_share_has_a_release_and_every_gateway_has_answered() {
    let (fleet, [issuer_at, at, api, dead_api]) = (Fleet::new(), [(); 4].map(|()| address()));
    let (skipped, good) = (fleet.publish("list", b"good once"), fleet.publish("list", b"good"));
    let _issuer = fleet.start_issuer(&[udp(issuer_at, &[])]);
    let _gateway = start(&fleet.device("gateway"), &[udp(at, &[issuer_at])], &["--api", &api.to_string()]);
    let trucks = [("plain", "--log=info"), ("fussy", "--check=list=grep -q good")];
    let _trucks = trucks.map(|(name, flag)| start(&fleet.device(name), &[udp(address(), &[at])], &[flag]));
    let wait = |version: u64, flags: &str| {
        let mut command = driftcast();
        command.args(["fleet", "wait", "list", &version.to_string(), &format!("--from=http://{api}")]);
        command.args(flags.split(' ')).env("NO_PROXY", "127.0.0.0/8");
        command
    };
    wait_for_guests(&[api], good, [2, 0, 0]);
    assert!(succeeds(&mut wait(skipped, "--share=100%")).starts_with("100% of 2 connected trucks have it"));
    fails(&mut wait(good, &format!("--timeout=1 --from=http://{dead_api}")), "is not counted");
    fails(&mut wait(good + 1, "--timeout=1"), "no gateway has heard of it");

    let bad = fleet.publish_with("list", b"bad", &["--urgent"]);
    succeeds(&mut wait(bad, "--share=50%"));
    wait_for_guests(&[api], bad, [1, 0, 1]);
    fails(&mut wait(bad, "--timeout=1"), "99% in time: 50% of 2 connected trucks have it, and 1 rejected it");
    let staged = fleet.publish_with("list", b"good soon", &["--stage", "50%"]) + driftcast_core::statement::STAGED_STEP;
    fails(&mut wait(staged, "--timeout=1m"), "that version is staged or scheduled");
}

#[test]
fn a_retirement_is_counted_and_a_rotation_leaves_no_class_without_a_release() {
    let (fleet, [issuer_at, at, api]) = (Fleet::new(), [(); 3].map(|()| address()));
    let (first, _issuer) = (fleet.publish("list", b"one"), fleet.start_issuer(&[udp(issuer_at, &[])]));
    let _gateway = start(&fleet.device("gateway"), &[udp(at, &[issuer_at])], &["--api", &api.to_string()]);
    let _truck = start(&fleet.device("truck"), &[udp(address(), &[at])], &[]);
    let parked = start(&fleet.device("parked"), &[udp(address(), &[at])], &[]);
    wait_for_guests(&[api], first, [2, 0, 0]);
    parked.kill();
    for (verb, flags) in [("retire", &["list", "--urgent"][..]), ("rotate", &[]), ("rotate", &[])] {
        succeeds(fleet.issuer(verb).args(flags));
        let printed = succeeds(command(&[format!("http://{api}")]).args(["--json", "--trust"]).arg(fleet.trust()));
        let latest = printed.parse::<Value>().unwrap()["releases"][0].take();
        assert_eq!(latest["retires"], true);
        wait_for_guests(&[api], latest["version"].as_u64().unwrap(), [1, 1, 0]);
        let asked_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let counted = report(&[format!("http://{api}")]);
        assert_eq!(counted["unreleased"], json!([]));
        let [issued_s, age_s] = ["issued_unix_s", "age_s"].map(|name| counted["releases"][0][name].as_u64().unwrap());
        assert!(issued_s + age_s >= asked_s - 1, "a repeat is as old as its decision");
        std::thread::sleep(std::time::Duration::from_secs(2));
    }
}

#[test]
fn a_revocation_that_sources_know_only_inside_a_later_release_has_a_row() {
    let mut source = counts(5, &[point(0, 60, 40, 0)], &[]);
    (source["releases"][0]["is_urgent"], source["releases"][0]["urgent"]) = (false.into(), 3.into());
    let row = report(&[serve(200, source)])["releases"][1].take();
    assert_eq!([&row["version"], &row["guests"]["current"], &row["guests"]["unknown"]], [3, 60, 40]);
}

#[test]
fn of_two_counts_from_one_run_of_a_gateway_only_the_later_is_used() {
    let sources = [(100, 1), (200, 2)].map(|(counted_s, current)| {
        let mut source = counts(5, &[point(0, current, 0, 0)], &[]);
        (source["run"], source["counted_s"]) = ("ab".into(), counted_s.into());
        serve(200, source)
    });
    let report = report(&sources);
    assert_eq!(report["releases"][0]["guests"]["sample"], 2);
    assert!(report["sources"][0]["problem"].as_str().unwrap().starts_with("it is the same gateway as http"));
}

#[test]
fn the_passers_estimate_leads_with_its_range() {
    let source = serve(200, counts(5, &[point(0, 60, 40, 0)], &[point(960, 7, 7, 0)]));
    let summary = succeeds(&mut command(&[source]));
    assert!(summary.contains("connected:  60% of 100 have it"), "{summary}");
    assert!(summary.contains("passers-by: 26% to 73% (50% in the sample) of 14 have it"), "{summary}");
}

fn point(age_s: u32, current: u32, behind: u32, rejected: u32) -> Value {
    json!({"age_s": age_s, "current": current, "behind": behind, "rejected": rejected, "unknown": 0})
}

fn counts(version: u64, guests: &[Value], passers: &[Value]) -> Value {
    let release = json!({
        "class": "list", "version": version, "is_urgent": true, "issued_unix_s": version, "age_s": 1_023,
        "guests": guests, "passers": passers,
    });
    json!({"format": 1, "fleet": "ours", "counted_s": 9_000, "guests": 100, "releases": [release]})
}

/// Gives every request this answer.
fn serve(status: u16, body: impl ToString) -> String {
    let (listener, body) = (TcpListener::bind(address()).unwrap(), body.to_string());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let _ = client.read(&mut [0; 1_000]);
            let _ = write!(client, "HTTP/1.1 {status} X\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        }
    });
    url
}

fn latest_release(sources: &[&Value]) -> Value {
    report(&Vec::from_iter(sources.iter().map(|counts| serve(200, counts))))["releases"][0].take()
}

#[test]
fn each_source_that_cannot_be_counted_is_named_and_changes_no_figure() {
    let (good, silent) = (counts(1, &[point(0, 100, 0, 0)], &[]), TcpListener::bind(address()).unwrap());
    let edited = |old: &str, new: &str| serve(200, good.to_string().replace(old, new));
    let bad = [
        (edited("ours", "<script>"), "another fleet"),
        (format!("http://{}", address()), "cannot connect"),
        (format!("http://{}", silent.local_addr().unwrap()), "did not answer in 10 s"),
        (serve(404, ""), "too old"),
        (serve(503, ""), "503"),
        (serve(200, "<html>"), "not Driftcast's counts"),
        (serve(200, " ".repeat(8_000_001)), "limit of 8000000 bytes"),
        (edited("list", "<script>"), "not a class name"),
        (edited("\"format\":1", "\"format\":2"), "format 2"),
        (serve(200, counts(1, &[point(2, 1, 0, 0), point(1, 1, 0, 0)], &[])), "out of order"),
        ("no-such-file".into(), "cannot be read as a file"),
    ];
    let sources = Vec::from_iter(bad.iter().map(|it| it.0.clone()).chain([serve(200, &good), serve(200, &good)]));
    let (fleet, name) = (Fleet::new(), "report.html");
    let printed = succeeds(command(&sources).arg("--json").arg("--out").arg(fleet.path(name)));
    let (report, page) = (printed.parse::<Value>().unwrap(), fs::read_to_string(fleet.path(name)).unwrap());
    for ((from, why), said) in bad.iter().zip(report["sources"].as_array().unwrap()) {
        assert!(said["from"] == **from && said["problem"].as_str().unwrap().contains(why), "{said}");
        assert!(page.contains(from));
    }
    assert_eq!(report["releases"][0]["guests"]["sample"], 200);
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script") && page.contains("A liar can skew"));
    fails(&mut command(&sources[3..6]), "no source could be counted");
    fails(command(&[serve(200, good)]).arg("--trust").arg(fleet.trust()), "another fleet");
}

#[test]
fn the_time_to_99_percent_is_claimed_only_as_far_as_every_gateway_shows_it() {
    let fast = counts(2, &[point(0, 0, 100, 0), point(3, 50, 50, 0), point(4, 99, 1, 0)], &[]);
    let time = |sources: &[&Value]| latest_release(sources)["guests"]["time_to_99"].take();
    assert_eq!(time(&[&fast]), json!({"from_s": 3, "to_s": 5, "is_measured": true}));

    let slow_check = counts(2, &[point(0, 100, 0, 0), point(5, 0, 100, 0), point(30, 100, 0, 0)], &[]);
    assert_eq!(time(&[&slow_check]), json!({"from_s": 28, "to_s": 32, "is_measured": true}));

    let mut restarted = counts(2, &[point(512, 100, 0, 0)], &[]);
    restarted["counted_s"] = 500.into();
    assert_eq!(time(&[&fast, &restarted]), json!({"from_s": 3, "to_s": 576, "is_measured": true}));

    let cut_off = counts(1, &[point(0, 100, 0, 0)], &[]);
    let rejected_later = counts(2, &[point(0, 100, 0, 0), point(2, 90, 0, 10)], &[]);
    for sources in [&[&fast, &cut_off][..], &[&rejected_later]] {
        assert_eq!(time(sources), json!({"from_s": 1_023, "to_s": null, "is_measured": false}));
    }
    let both = report(&[serve(200, &fast), serve(200, &cut_off)]);
    assert_eq!(both["sources"][1]["behind_in"], json!(["list"]));
    assert_eq!(["current", "unknown"].map(|name| &both["releases"][1]["guests"][name]), [199, 1]);
}

#[test]
fn a_saved_copy_gives_true_ages_and_does_not_shorten_the_time_of_a_live_source() {
    let (fleet, now_s) = (Fleet::new(), std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    let dated = |age_s: u32, guests: &[Value]| {
        let mut source = counts(2, guests, &[]);
        source["releases"][0]["issued_unix_s"] = (now_s - 1_023).into();
        source["releases"][0]["age_s"] = age_s.into();
        source
    };
    let copies = ["a.json", "b.json"].map(|name| fleet.path(name).to_str().unwrap().to_owned());
    copies.iter().for_each(|path| fs::write(path, dated(5, &[point(0, 100, 0, 0)]).to_string()).unwrap());
    let alone = report(&copies);
    assert!(alone["releases"][0]["age_s"].as_u64() >= Some(1_023), "{alone}");
    assert!(alone["sources"][0]["age_s"].as_u64() >= Some(1_018), "{alone}");
    assert_eq!(alone["releases"][0]["guests"]["age_s"], 5);
    assert!(succeeds(&mut command(&copies)).contains("as of"));
    let live = serve(200, dated(1_023, &[point(0, 0, 100, 0), point(512, 100, 0, 0)]));
    assert_eq!(report(&[&copies[..], &[live]].concat())["releases"][0]["guests"]["time_to_99"]["to_s"], 576);
}

#[test]
fn what_follows_an_urgent_rival_counts_for_a_revocation_only_once_the_sides_are_joined() {
    let release = |version: u64, urgent: u64, current| {
        let mut release = counts(version, &[point(0, current, 100 - current, 0)], &[])["releases"][0].take();
        (release["urgent"], release["is_urgent"]) = (urgent.into(), (urgent == version).into());
        release
    };
    let mut releases = [release(2, 2, 100), release(3, 3, 100), release(4, 3, 90), release(5, 5, 70)];
    (releases[1]["blind_spots"], releases[3]["joins"]) = (json!([{"after": 1, "before": 3}]), true.into());
    for (known, current) in [(2, 0), (3, 0), (4, 70)] {
        let mut source = counts(1, &[], &[]);
        source["releases"] = json!(releases[..known]);
        let first = report(&[serve(200, source)])["releases"][known - 1].take();
        assert_eq!([&first["version"], &first["guests"]["current"]], [2, current]);
    }
}

#[test]
fn passers_by_are_kept_apart_and_their_projection_holds_the_truth() {
    // The odds of having it grow by a factor of e each 200 s, so they pass 99 to 1 at 1,719 s.
    let share = |age_s: u32| 1.0 / (1.0 + ((800.0 - f64::from(age_s)) / 200.0).exp());
    let passers = (512..1_024).step_by(64).map(|age_s| {
        let current = (200.0 * share(age_s + 32)).round() as u32;
        point(age_s, current, 200 - current, 0)
    });
    let release = latest_release(&[&counts(1, &[point(0, 100, 0, 0)], &Vec::from_iter(passers))]);
    let [said, from_s, to_s] = ["share", "time_to_99/from_s", "time_to_99/to_s"]
        .map(|name| release.pointer(&format!("/passers/{name}")).unwrap().as_f64().unwrap());
    assert!((share(700)..share(1_023)).contains(&said), "{said}");
    assert!((1_023.0..1_719.0).contains(&from_s) && (1_719.0..4_500.0).contains(&to_s), "{from_s} to {to_s}");
    assert_eq!((&release["guests"]["share"], &release["passers"]["sample"]), (&json!(1.0), &json!(1_000)));
}
