//! A bucket that refuses requests for a while changes nothing but the time that a command takes.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use super::machine::{Machine, STATE};
use super::server::{Fate, Server};
use super::{is_small, list};
use crate::support::{Fleet, complaints, fails, succeeds};

/// Several times what the S3 library's own retries cover.
const SPELL: Duration = Duration::from_millis(2_500);

#[test]
#[ignore = "needs weed"]
fn a_spell_of_refusals_of_any_kind_of_request_leaves_a_revocation_a_patch_and_raises_no_warning() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    let spells = [
        ("GET /fleet/issuer/payloads/", "500 Internal Server Error"),
        ("GET /fleet/issuer/catalog", "503 Slow Down"),
        ("PUT /fleet/issuer/payloads/", "409 Conflict"),
        ("PUT /fleet/issuer/payloads/", "429 Too Many Requests"),
        ("PUT /fleet/issuer/catalog", "409 Conflict"),
        ("PUT /fleet/issuer/catalog", "502 Bad Gateway"),
        ("list-type", "504 Gateway Timeout"),
    ];
    thread::scope(|scope| {
        for (index, (refused, status)) in spells.into_iter().enumerate() {
            let class = format!("list-{index}");
            first.publish(&class, &list(0));
            let runner = first.add(&fleet, &server, &format!("runner-{index}"));
            refuse_for_a_spell(&runner, refused, status);
            scope.spawn(move || {
                let output = runner.publishing(&class, &list(1)).output().unwrap();
                let said = String::from_utf8_lossy(&output.stderr);
                assert!(output.status.success() && !said.contains("warning"), "{refused}, {status}: {said}");
                assert!(is_small(&serde_json::from_slice(&output.stdout).unwrap()), "{refused}, {status}");
            });
        }
    });
    assert_eq!(complaints(&mut first.command("status")), "");
}

#[test]
#[ignore = "needs weed"]
fn an_issuer_starts_through_a_spell_of_refused_creations_or_deletions() {
    let (fleet, server) = (Fleet::new(), Server::start());
    for (name, refused, status) in [("a", "PUT /fleet/a/catalog", "409 Conflict"), ("b", "DELETE", "503 Slow Down")] {
        let new = Machine::new(&fleet, &server, name);
        refuse_for_a_spell(&new, refused, status);
        succeeds(new.command("init").args(["--stamp-bits", "8", "--state", &format!("s3://fleet/{name}")]));
    }
}

#[test]
#[ignore = "needs weed"]
fn a_bucket_that_takes_one_write_a_second_to_a_key_works() {
    let (fleet, server, written) = (Fleet::new(), Server::start(), Mutex::new(BTreeMap::new()));
    let first = Machine::new(&fleet, &server, "first");
    first.proxy.set(move |request| {
        let Some(key) = request.strip_prefix("PUT ").and_then(|rest| rest.split(' ').next()) else { return Fate::Pass };
        let mut written = written.lock().unwrap();
        if written.get(key).is_some_and(|at: &Instant| at.elapsed() < Duration::from_secs(1)) {
            return Fate::Refuse("429 Too Many Requests");
        }
        written.insert(key.to_owned(), Instant::now());
        Fate::Pass
    });
    succeeds(first.command("init").args(["--state", STATE, "--stamp-bits", "8"]));
    first.publish("list", &list(0));
    assert!(is_small(&first.publish("list", &list(1))));
}

#[test]
#[ignore = "needs weed"]
fn a_command_waits_out_a_lasting_refusal_only_once() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    first
        .proxy
        .set(|it| if it.starts_with("PUT /fleet/issuer/catalog") { Fate::Refuse("503 Slow Down") } else { Fate::Pass });
    let output = first.publishing("list", &list(0)).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.matches("is tried again").count() == 1, "{said}");

    // Nothing answers here, so there is nothing to wait out.
    first.proxy.set(|_| Fate::Cut);
    fails(&mut first.publishing("list", &list(1)), "--without-bucket");
}

/// The spell begins with the first request that has `refused`.
fn refuse_for_a_spell(machine: &Machine, refused: &'static str, status: &'static str) {
    let began = Mutex::new(None);
    machine.proxy.set(move |request| {
        let is_spell = || began.lock().unwrap().get_or_insert_with(Instant::now).elapsed() < SPELL;
        if request.contains(refused) && is_spell() { Fate::Refuse(status) } else { Fate::Pass }
    });
}
