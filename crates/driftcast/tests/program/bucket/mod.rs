//! Several machines as one issuer, on the real binary and a real S3 server.
#![cfg(feature = "s3")]

mod client;
mod departures;
mod hiccups;
mod incidents;
mod lists;
mod machine;
mod mirrors;
mod server;
mod weed;

use std::collections::BTreeSet;
use std::process::Stdio;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::support::{Fleet, address, fails, noise, succeeds, udp, wait_until};
use driftcast_core::{ClassName, sha256};
use machine::{Machine, STATE};
use serde_json::Value;
use server::{Fate, Server};

/// The same list with a different last line for each `edit`.
fn list(edit: u64) -> Vec<u8> {
    [noise(50_000, 0), noise(20, edit + 1)].concat()
}

fn confirmed(machine: &Machine) -> Option<u64> {
    Some(machine.heartbeat(&[])?.version_of("list".parse::<ClassName>().unwrap().id())?.0)
}

fn is_small(record: &Value) -> bool {
    record["patch_bytes"].as_u64().is_some_and(|bytes| bytes < 200)
}

#[test]
#[ignore = "needs weed"]
fn a_fresh_runner_publishes_a_small_patch_and_the_log_names_it() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::new(&fleet, &server, "first");
    succeeds(first.command("init").args(["--state", STATE, "--stamp-bits", "8", "--mtu", "256"]));
    let original = first.publish("list", &list(0));
    let runner = first.add(&fleet, &server, "runner");
    let record = runner.publish("list", &list(1));
    assert!(is_small(&record) && record["machine"].as_str().unwrap().ends_with("/runner"), "{record}");
    assert!(succeeds(&mut first.command("status")).contains(record["key"].as_str().unwrap()));
    assert_eq!(first.log(), [original.clone(), record.clone()]);
    assert_eq!(confirmed(&first), record["version"].as_u64());

    let another = first.add(&fleet, &server, "another");
    let mut rollback = another.command("rollback");
    fails(
        rollback.args(["list", &original["version"].to_string(), "--urgent"]),
        "another machine of the bucket is silent",
    );
    first.dismiss();
    succeeds(&mut rollback);
    assert_eq!(first.log()[2]["sha256"], original["sha256"]);

    let stranger = Machine::new(&fleet, &server, "stranger");
    fails(stranger.command("init").args(["--state", STATE]), "belongs to an existing issuer");
    fails(stranger.command("join").args(["--state", STATE, "--trust"]).arg(fleet.trust()), "another fleet");
    fails(
        stranger.command("join").args(["--state", "s3://fleet/none", "--trust"]).arg(fleet.trust()),
        "no intact state",
    );
    fails(stranger.command("init").args(["--state", "fleet/issuer"]), "s3://BUCKET/PREFIX");
    fails(Machine::new(&fleet, &server, "issuer").command("move").args(["--state", STATE]), "existing issuer");
    assert!(!stranger.dir.exists());
}

#[test]
#[ignore = "needs weed"]
fn an_issuer_moves_to_a_bucket_with_its_log_and_rotates_for_every_machine() {
    let (fleet, server) = (Fleet::new(), Server::start());
    fleet.publish("list", &list(0));
    let first = Machine::first(&fleet, &server);
    let second = first.add(&fleet, &server, "second");
    assert!(is_small(&second.publish("list", &list(1))));
    assert_eq!(second.log().len(), 2);

    succeeds(&mut first.command("rotate"));
    fails(&mut second.publishing("list", &list(2)), "no intact key");
    for key in first.online_keys() {
        fs::copy(&key, second.dir.join("keys").join(key.file_name().unwrap())).unwrap();
    }
    let record = second.publish("list", &list(2));
    assert_eq!(confirmed(&second), None);
    first.dismiss();
    assert!(is_small(&record) && confirmed(&second) == record["version"].as_u64());
}

#[test]
#[ignore = "needs weed"]
fn racing_publishers_on_bad_connections_lose_nothing_acknowledged_and_share_no_version() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    first.publish("list", &list(0));
    let machines: Vec<_> = (1..=6).map(|index| first.add(&fleet, &server, &format!("machine-{index}"))).collect();
    let race = |(index, machine): (u64, &Machine)| {
        let rng = Mutex::new(fastrand::Rng::with_seed(index));
        machine.proxy.set(move |_| {
            let roll = rng.lock().unwrap().u8(..40);
            thread::sleep(Duration::from_millis(if roll == 0 { 300 } else { 0 }));
            [Fate::Cut, Fate::LoseReply, Fate::ReportFailure].get(usize::from(roll) / 2).copied().unwrap_or(Fate::Pass)
        });
        let publish = |round| {
            let (class, bundle) =
                (if round % 2 == 0 { "list".into() } else { format!("own-{index}") }, list(100 * index + round));
            (hex::encode(sha256(&bundle)), machine.publishing(&class, &bundle).output().unwrap())
        };
        (0..12).map(publish).collect::<Vec<_>>()
    };
    let outcomes: Vec<_> = thread::scope(|scope| {
        let racers: Vec<_> = (1..).zip(&machines).map(|racer| scope.spawn(move || race(racer))).collect();
        racers.into_iter().flat_map(|racer| racer.join().unwrap()).collect()
    });

    let log = first.log();
    for (sha256, output) in &outcomes {
        let logged: Vec<_> = log.iter().filter(|record| record["sha256"] == **sha256).collect();
        let said = String::from_utf8_lossy(&output.stderr);
        match output.status.success() {
            true => assert_eq!(logged, [&serde_json::from_slice::<Value>(&output.stdout).unwrap()]),
            false if said.contains("may have been saved") => assert!(logged.len() <= 1),
            false => {
                assert!(logged.is_empty() && (said.contains("began later") || said.contains("unavailable")), "{said}")
            }
        }
    }
    let lists: Vec<_> = log.iter().filter(|record| record["class"] == "list").collect();
    assert!(lists.len() > 6 && lists.iter().skip(1).all(|record| is_small(record)), "{lists:?}");
    assert!(lists.is_sorted_by(|a, b| a["version"].as_u64() < b["version"].as_u64()));
    assert_eq!(confirmed(&first), lists.last().unwrap()["version"].as_u64());
    assert_eq!(log.iter().map(|record| record["class"].as_str()).collect::<BTreeSet<_>>().len(), 7);
}

#[test]
#[ignore = "needs weed"]
fn a_publisher_that_dies_or_stalls_at_any_request_neither_holds_up_another_nor_undoes_its_release() {
    let (fleet, server, at) = (Fleet::new(), Server::start(), address());
    let first = Machine::first(&fleet, &server);
    let (second, gateway) = (first.add(&fleet, &server, "second"), fleet.device("gateway"));
    second.publish("list", &list(0));
    first.dismiss();
    let _running = (second.run(at, &[]), gateway.start(&[udp(address(), &[at])]));
    let (mut edits, mut slowest) = (1.., Duration::ZERO);
    for (step, dies) in (0..).flat_map(|step| [(step, true), (step, false)]) {
        let ((stalled, has_stalled), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        let (requests, released) = (AtomicU32::new(0), Mutex::new(released));
        first.proxy.set(move |_| {
            if requests.fetch_add(1, Ordering::Relaxed) >= step {
                let _ = (stalled.send(()), released.lock().unwrap().recv());
            }
            Fate::Pass
        });
        let held = list(edits.next().unwrap());
        let mut command = first.publishing("list", &held);
        let mut slow = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let mut is_held = false;
        wait_until("the publisher stalls or ends", || {
            is_held = has_stalled.try_recv().is_ok();
            is_held || slow.try_wait().unwrap().is_some()
        });
        if !is_held {
            assert!(step > 8 && slow.wait().unwrap().success());
            break;
        }
        if dies {
            slow.kill().unwrap();
        }

        let (urgent, began) = (list(edits.next().unwrap()), Instant::now());
        let tried = second.publishing("list", &urgent).output().unwrap();
        let record = serde_json::from_slice(&tried.stdout).unwrap_or_else(|_| {
            // Nothing dates a commit whose writer stalled just after it, so it may have come after this command began.
            let (said, last) = (String::from_utf8_lossy(&tried.stderr), second.log().pop().unwrap());
            assert!(said.contains(&format!("as version {}", last["version"])), "step {step}: {said}");
            assert_eq!(last["sha256"], hex::encode(driftcast_core::sha256(&held)), "step {step}");
            second.publish("list", &urgent)
        });
        gateway.wait_for("list", &urgent);
        slowest = slowest.max(began.elapsed());
        // The requests that were held now reach the server, even though their sender may be dead.
        drop(release);
        slow.wait().unwrap();
        let last = second.log().pop().unwrap();
        assert!(is_small(&record) && last == record, "step {step}: {last} follows {record}");
        assert_eq!(confirmed(&second), last["version"].as_u64());
    }
    println!("the slowest urgent patch took {slowest:?} from the command's start to the gateway");
}

#[test]
#[ignore = "needs weed"]
fn a_store_that_ignores_conditional_writes_is_refused_at_the_start_and_later() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let (first, new) = (Machine::first(&fleet, &server), Machine::new(&fleet, &server, "new"));
    [&first, &new].iter().for_each(|machine| machine.proxy.set(|_| Fate::IgnoreCondition));
    fails(new.command("init").args(["--state", "s3://fleet/new"]), "ignores conditional writes");
    fails(&mut first.publishing("list", &list(0)), "ignores conditional writes");
    assert!(first.log().is_empty() && !new.dir.exists());
}

#[test]
#[ignore = "needs weed"]
fn an_outage_stops_publishing_and_confirming_but_not_relaying_or_a_publication_without_the_store() {
    let (fleet, server, at) = (Fleet::new(), Server::start(), address());
    let first = Machine::first(&fleet, &server);
    let (second, gateway) = (first.add(&fleet, &server, "second"), fleet.device("gateway"));
    second.publish("list", &list(0));
    first.dismiss();
    second.proxy.set(|_| {
        thread::sleep(crate::support::DEADLINE);
        Fate::Cut
    });
    fails(&mut second.publishing("list", &list(1)), "s3://fleet/issuer is unavailable: no answer");
    second.proxy.set(|_| Fate::Cut);
    fails(&mut second.command("status"), "--without-bucket");
    assert_eq!(second.heartbeat(&["--without-store"]), None);

    let (daemon, _gateway) = (second.run(at, &[]), gateway.start(&[udp(address(), &[at])]));
    gateway.wait_for("list", &list(0));
    let record: Value =
        serde_json::from_str(&succeeds(second.publishing("list", &list(1)).arg("--without-store"))).unwrap();
    gateway.wait_for("list", &list(1));
    wait_until("the daemon warns", || daemon.log().contains("no heartbeat can be sent"));
    assert!(is_small(&record) && gateway.status()["heartbeat_age_s"].is_null());

    second.proxy.set(|_| Fate::Pass);
    wait_until("the store has the release", || first.log().last() == Some(&record));
    wait_until("heartbeats resume", || !gateway.status()["heartbeat_age_s"].is_null());
    assert!(is_small(&first.publish("list", &list(2))));
    gateway.wait_for("list", &list(2));
    assert_eq!(crate::support::complaints(&mut first.command("status")), "");
}

#[test]
#[ignore = "needs weed"]
fn a_lost_bucket_is_filled_again_from_a_machine_and_a_lost_floor_raises_the_same_doubt() {
    let (fleet, server, empty) = (Fleet::new(), Server::start(), Server::start());
    let first = Machine::first(&fleet, &server);
    let record = first.publish("list", &list(0));
    fails(first.command("move").args(["--state", "s3://fleet/elsewhere"]), "other machines may be using it");
    let second = first.add(&fleet, &server, "second");
    first.dismiss();
    assert_eq!(confirmed(&second), record["version"].as_u64());
    fs::remove_dir_all(second.dir.with_added_extension("floor")).unwrap();
    succeeds(second.command("status").arg("--without-store"));
    assert_eq!(confirmed(&second), None);
    succeeds(&mut second.command("resume"));
    assert_eq!(confirmed(&second), record["version"].as_u64());

    let first = Machine::new(&fleet, &empty, "issuer");
    fails(&mut first.publishing("list", &list(1)), "no intact state");
    succeeds(first.command("move").args(["--state", STATE]));
    assert_eq!(confirmed(&first), None);
    succeeds(&mut first.command("resume"));
    assert!(is_small(&first.add(&fleet, &empty, "third").publish("list", &list(1))));
}
