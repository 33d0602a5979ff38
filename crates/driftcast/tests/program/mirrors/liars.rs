//! Mirrors that misbehave. Status names each cause, nothing wrong becomes active, and no other link is held up.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use super::rig::{Rig, Truck, list};
use super::web::{Answer, Manner, Request, Web};
use crate::support::{address, noise, succeeds, udp, wait_until};

const LEN: usize = 100_000;

/// A truck that has the first version meets a mirror that `misbehaves` over the second. Another truck has a wire too.
#[track_caller]
fn survives(cause: &str, misbehave: impl FnOnce(&Rig)) -> (Rig, Truck) {
    let (wire, next) = (address(), noise(LEN, 7));
    let rig = Rig::with(&["--link", &udp(wire, &[])]);
    rig.publish("list", &list(LEN, 0), &[]);
    let truck = rig.truck("truck", &[&rig.web.link()]);
    truck.device.wait_for("list", &list(LEN, 0));
    misbehave(&rig);
    rig.publish("list", &next, &["--urgent"]);
    truck.wait_for_problem(cause);
    rig.truck("wired", &[&rig.web.link(), &udp(address(), &[wire])]).device.wait_for("list", &next);
    assert_eq!(truck.device.active("list"), Some(list(LEN, 0)));

    rig.web.behave(Answer::honest);
    truck.device.wait_for("list", &next);
    truck.wait_until_well();
    (rig, truck)
}

fn peak_bytes(truck: &Truck) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", truck.daemon.id())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() * 1_024
}

/// A copy of the mirror as it is now.
fn snapshot(rig: &Rig) -> std::path::PathBuf {
    let old = rig.fleet.path("old");
    fs::create_dir(&old).unwrap();
    // The writer's temporary files beside these come and go.
    let served = ["head", "heartbeats", "statements", "payloads"];
    succeeds(Command::new("cp").arg("-r").args(served).arg(&old).current_dir(&rig.dir));
    old
}

#[test]
fn a_login_page() {
    survives("a login page may be in the way", |rig| rig.web.behave(|_, _| Answer::new(200, "<html>Welcome</html>")));
}

#[test]
fn a_redirect_is_not_followed() {
    let elsewhere = Web::start("/none".into());
    let headers = format!("location: http://{}/login\r\n", elsewhere.at);
    survives(&format!("a redirect to {}", elsewhere.at.ip()), |rig| {
        rig.web.behave(move |_, _| Answer { headers: headers.clone(), ..Answer::new(302, "") });
    });
    assert!(elsewhere.requests("").is_empty());
}

#[test]
fn a_head_that_is_cut_short() {
    survives("cut short", |rig| rig.web.spoil("head", |answer| Answer { manner: Manner::Cut(40), ..answer }));
}

#[test]
fn a_head_without_end() {
    let endless = |answer| Answer { manner: Manner::Endless, status: 200, ..answer };
    let (_rig, truck) = survives("more than the limit of 65536 bytes", |rig| rig.web.spoil("head", endless));
    assert!(peak_bytes(&truck) < 64_000_000);
}

#[test]
fn a_payload_without_end() {
    let endless = |_| Answer { manner: Manner::Endless, ..Answer::new(200, "") };
    let (_rig, truck) = survives("not the signed ones", |rig| rig.web.spoil("payloads", endless));
    assert!(peak_bytes(&truck) < 64_000_000);
}

#[test]
fn a_drip() {
    survives("drips", |rig| rig.web.spoil("payloads", |answer| Answer { manner: Manner::Drip, ..answer }));
}

#[test]
fn silence() {
    let (rig, listener) = (Rig::new(), TcpListener::bind(address()).unwrap());
    rig.publish("list", b"deny 17", &[]);
    let truck = rig.truck("truck", &[&format!("http://{}", listener.local_addr().unwrap()), &rig.web.link()]);
    truck.device.wait_for("list", b"deny 17");
    truck.wait_for_problem("no answer came in 30 s");
}

#[test]
fn a_proxy_that_cuts_long_polls() {
    let rig = Rig::new();
    rig.web.behave(|request, dir| match request.query.is_some() {
        true => (std::thread::sleep(Duration::from_millis(1_100)), Answer::new(504, "")).1,
        false => Answer::honest(request, dir),
    });
    let truck = rig.truck("truck", &[&format!("{}&wait=1s", rig.web.link())]);
    truck.wait_for_problem("set wait= below");
    rig.publish("list", b"deny 17", &[]);
    truck.device.wait_for("list", b"deny 17");
}

#[test]
fn a_wrong_byte_in_each_symbol() {
    survives("not the signed ones", |rig| {
        rig.web.spoil("payloads", |mut answer| {
            answer.body.iter_mut().rev().step_by(100).for_each(|byte| *byte ^= 1);
            answer
        });
    });
}

#[test]
fn a_new_head_over_old_files() {
    survives("404 Not Found", |rig| {
        let old = snapshot(rig);
        rig.web.behave(move |request, new| Answer::honest(request, if request.path == "head" { new } else { &old }));
    });
}

#[test]
fn a_forged_release() {
    survives("proof of work is wrong", |rig| {
        rig.web.behave(|request, dir| match Answer::honest(&Request { etag: None, ..request.clone() }, dir) {
            honest if request.path != "head" => honest,
            _ => Answer::new(200, forged_head(dir)),
        });
    });
}

/// The mirror's head, with a change in its release, and the name of that put right.
fn forged_head(dir: &std::path::Path) -> Vec<u8> {
    let mut bytes = fs::read(dir.join("head")).unwrap();
    let head = driftcast_core::mirror::Head::from_bytes(&bytes).unwrap();
    let genuine = head.inline(head.releases[0].file()).unwrap().to_bytes();
    let forge = |change: u8| {
        let mut forged = genuine.clone();
        forged[20] ^= change;
        forged
    };
    let is_unstamped =
        |it: &Vec<u8>| driftcast_core::statement::Statement::from_bytes(it).unwrap().head().stamp(8).is_none();
    let forged = (1..).map(forge).find(is_unstamped).unwrap();
    let marks = [&genuine, &forged].map(|statement| driftcast_core::sha256(statement)[..4].to_vec());
    for (old, new) in [(&genuine, &forged), (&marks[0], &marks[1])] {
        let at = bytes.windows(old.len()).position(|window| window == old).unwrap();
        bytes[at..][..old.len()].copy_from_slice(new);
    }
    bytes
}

#[test]
fn another_fleets_mirror() {
    let other = Rig::new();
    other.publish("list", b"allow all", &[]);
    let dir = other.dir.clone();
    survives("another fleet's", |rig| rig.web.behave(move |request, _| Answer::honest(request, &dir)));
}

#[test]
fn an_old_head_beside_a_new_heartbeat_confirms_nothing() {
    let rig = Rig::new();
    rig.publish("list", &list(LEN, 0), &[]);
    let old = snapshot(&rig);
    rig.web.behave(move |request, new| Answer::honest(request, if request.path == "heartbeats" { new } else { &old }));
    let truck = rig.truck("truck", &[&format!("{}&confirm=1s", rig.web.link())]);
    truck.device.wait_for("list", &list(LEN, 0));
    let version = rig.publish("list", &list(LEN, 1), &["--urgent"]);
    let withheld = Instant::now();
    truck.wait_for_problem(&format!("it lacks list version {version}"));
    let least_s = withheld.elapsed().as_secs_f64() - 0.1;
    assert!(truck.device.status()["classes"]["list"]["confirmed_age_s"].as_f64().unwrap() > least_s);
}

#[test]
fn a_rollback_changes_nothing_and_its_old_heartbeat_is_no_confirmation() {
    let rig = Rig::new();
    rig.publish("list", &list(LEN, 0), &[]);
    let old = snapshot(&rig);
    let version = rig.publish("list", &list(LEN, 1), &["--urgent"]);
    let truck = rig.truck("truck", &[&format!("{}&confirm=1s", rig.web.link())]);
    truck.device.wait_for("list", &list(LEN, 1));
    rig.web.behave(move |request, _| Answer::honest(request, &old));
    let (rolled_back, asked) = (Instant::now(), rig.web.requests("heartbeats").len());
    truck.wait_for_problem(&format!("is stale or has gone back: it lacks list version {version}"));
    wait_until("the old heartbeat has come", || rig.web.requests("heartbeats").len() > asked + 1);
    let least_s = rolled_back.elapsed().as_secs_f64() - 0.1;
    assert!(truck.device.status()["classes"]["list"]["confirmed_age_s"].as_f64().unwrap() > least_s);
    assert_eq!(truck.device.active("list"), Some(list(LEN, 1)));
}

#[test]
fn ranges_that_are_cut_short_add_up() {
    let rig = Rig::new();
    rig.web.spoil("payloads", |answer| Answer { manner: Manner::Cut(5_000), ..answer });
    rig.publish("list", &list(200_000, 0), &[]);
    let truck = rig.truck("truck", &[&rig.web.link()]);
    truck.device.wait_for("list", &list(200_000, 0));
    assert!(rig.web.payload_bytes() < 300_000, "{}", rig.web.payload_bytes());
}

#[test]
fn a_server_that_ignores_ranges_still_delivers() {
    let rig = Rig::new();
    rig.web.behave(|request, dir| Answer::honest(&Request { range: None, ..request.clone() }, dir));
    rig.publish("list", &list(2_000_000, 0), &[]);
    let truck = rig.truck("truck", &[&rig.web.link()]);
    truck.device.wait_for("list", &list(2_000_000, 0));
    rig.publish("list", &list(2_000_000, 1), &[]);
    truck.device.wait_for("list", &list(2_000_000, 1));
    truck.wait_for_problem("ignores ranges");
    assert!(rig.web.payload_bytes() < 2_200_000, "{}", rig.web.payload_bytes());
}

#[test]
fn a_file_that_never_comes_holds_up_no_other() {
    let rig = Rig::new();
    rig.publish("revocations", &noise(5_000, 1), &["--urgent"]);
    fs::read_dir(rig.dir.join("payloads"))
        .unwrap()
        .for_each(|file| fs::write(file.unwrap().path(), [0; 99_999]).unwrap());
    rig.publish("maps", &noise(5_000, 2), &[]);
    let truck = rig.truck("truck", &[&rig.web.link()]);
    truck.device.wait_for("maps", &noise(5_000, 2));
    truck.wait_for_problem("not the signed ones");
}

#[test]
fn a_head_that_changes_without_end_is_polled_no_faster() {
    let (rig, count) = (Rig::new(), AtomicU32::new(0));
    rig.publish("list", b"deny 17", &[]);
    rig.web.behave(move |request, dir| {
        let mut answer = Answer::honest(&Request { etag: None, ..request.clone() }, dir);
        answer.body.extend((request.path == "head").then(|| count.fetch_add(1, Ordering::Relaxed) as u8));
        answer
    });
    let (began, _truck) = (Instant::now(), rig.truck("truck", &[&rig.web.link()]));
    wait_until("it has polled often", || rig.web.requests("head").len() >= 12);
    assert!(began.elapsed().as_secs_f64() > 3.0, "{:?}", began.elapsed());
}

#[test]
fn an_answer_that_overdraws_the_budget_stops_no_poll() {
    // Ten such heads take all that the day leaves for short traffic, so all of the next is a debt.
    const LONG_HEADS: usize = 11;
    let (rig, count) = (Rig::new(), AtomicU32::new(0));
    rig.publish("list", b"allow 17", &[]);
    // Padding in the body would not be read.
    let (head, headers) = (fs::read(rig.dir.join("head")).unwrap(), format!("Padding: {}\r\n", "x".repeat(64_000)));
    rig.web.spoil("head", move |answer| {
        let long = Answer { headers: headers.clone(), ..Answer::new(200, head.clone()) };
        if count.fetch_add(1, Ordering::Relaxed) < LONG_HEADS as u32 { long } else { answer }
    });
    let truck = rig.truck("truck", &[&format!("http://{}?poll=3s&budget=1MB", rig.web.at)]);
    wait_until("the long heads have come", || rig.web.requests("head").len() >= LONG_HEADS);
    truck.wait_for_problem("holding back all but urgent data until");
    rig.publish("revocations", b"deny 17", &["--urgent"]);
    truck.device.wait_for("revocations", b"deny 17");
}

#[test]
fn a_login_page_takes_no_day_over_its_budget() {
    let rig = Rig::new();
    rig.web.behave(|_, _| Answer::new(200, vec![b' '; 60_000]));
    let truck = rig.truck("truck", &[&format!("{}&budget=8kB", rig.web.link())]);
    truck.wait_for_problem("login page");
    assert!(truck.device.link_count("received_bytes") <= 8_000);
}

#[test]
fn a_login_page_is_paid_for_in_full_only_once_and_the_mirror_is_used_when_it_has_gone() {
    let rig = Rig::new();
    rig.publish("maps", &noise(300_000, 1), &[]);
    rig.web.behave(|_, _| Answer::new(200, vec![b' '; 40_000]));
    let truck = rig.truck("truck", &[&format!("{}&budget=10MB", rig.web.link())]);
    wait_until("it has asked six times", || rig.web.requests("head").len() >= 6);
    let (received, requests) = (truck.device.link_count("received_bytes"), rig.web.requests("head").len() as u64);
    assert!(received <= 45_000 + 6_000 * requests, "{received} bytes in {requests} requests");
    rig.web.behave(Answer::honest);
    truck.device.wait_for("maps", &noise(300_000, 1));
}

#[test]
fn a_server_that_ignores_ranges_is_asked_only_once_for_a_file_that_the_budget_cannot_pay_for() {
    let rig = Rig::new();
    rig.web.behave(|request, dir| Answer::honest(&Request { range: None, ..request.clone() }, dir));
    rig.publish("maps", &noise(1_400_000, 1), &[]);
    let truck = rig.truck("truck", &[&format!("http://{}?poll=3s&budget=1MB", rig.web.at)]);
    truck.wait_for_problem("the budget cannot pay for all of the file");
    rig.publish("revocations", b"deny 17", &["--urgent"]);
    truck.device.wait_for("revocations", b"deny 17");
    assert_eq!(rig.web.requests("payloads").len(), 2);
}

#[test]
fn a_cache_that_answers_two_heads_with_each_other_is_left_behind() {
    let rig = Rig::new();
    rig.publish("list", b"deny 17", &[]);
    let first = fs::read(rig.dir.join("head")).unwrap();
    let (tag, second) = (driftcast_core::mirror::Head::tag(&first), [&first[..], b"+"].concat());
    rig.web.behave(move |request, dir| match &request.query {
        _ if request.path != "head" => Answer::honest(request, dir),
        Some(query) if query.contains(&tag) && query.contains("round") && request.etag.is_some() => {
            Answer::new(304, "")
        }
        Some(query) if query.contains(&tag) => Answer::new(200, second.clone()),
        Some(_) => Answer { headers: "etag: \"again\"\r\n".into(), ..Answer::new(200, first.clone()) },
        None => Answer::new(200, first.clone()),
    });
    let _truck = rig.truck("truck", &[&format!("http://{}?poll=1h", rig.web.at)]);
    wait_until("it has asked at a new address", || {
        rig.web.requests("head").iter().any(|request| request.status == 304)
    });
}
