//! The S3 client against servers and links that differ from the plain case.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, thread};

use driftcast_core::parcel::Parcel;
use driftcast_core::statement::Trust;
use driftcast_issuer::KEPT_VERSIONS;

use super::machine::{Machine, STATE};
use super::server::{Fate, Proxy, Server};
use crate::support::{DEADLINE, Fleet, fails, noise, succeeds};

const REFUSED: Fate = Fate::Refuse("412 Precondition Failed");

#[test]
#[ignore = "needs weed"]
fn a_write_that_shows_before_its_reply_is_not_made_again() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    let writes_with = |delay_ms| {
        let writes = Arc::new(AtomicU32::new(0));
        let counted = writes.clone();
        first.proxy.set(move |request| match request.starts_with("PUT /fleet/issuer/catalog") {
            true => {
                counted.fetch_add(1, Ordering::Relaxed);
                Fate::ReplyLate(Duration::from_millis(delay_ms))
            }
            false => Fate::Pass,
        });
        first.publish("list", &noise(100, delay_ms));
        writes.load(Ordering::Relaxed)
    };
    let usual = writes_with(0);
    assert_eq!([writes_with(400), writes_with(2_000)], [usual; 2]);
}

#[test]
#[ignore = "needs weed"]
fn a_server_that_wants_bare_tags_works_and_one_that_refuses_every_tag_is_not_moved_to() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::new(&fleet, &server, "issuer");
    first.proxy.set(|request| if request.contains("if-match: ") { REFUSED } else { Fate::Pass });
    fails(first.command("move").args(["--state", STATE]), "If-Match condition is true");
    fleet.publish("list", b"deny 1");

    first.proxy.set(|request| if request.contains("if-match: \"") { REFUSED } else { Fate::IgnoreCondition });
    fails(first.command("move").args(["--state", STATE]), "ignores conditional writes");
    first.proxy.set(|request| if request.contains("if-match: \"") { REFUSED } else { Fate::Pass });
    succeeds(first.command("move").args(["--state", STATE]));
    first.publish("list", b"deny 2");
    assert_eq!(first.log().len(), 2);
}

#[test]
#[ignore = "needs weed"]
fn a_missing_permission_is_named_at_the_start() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let new = Machine::new(&fleet, &server, "new");
    for (denied, permission) in [("list-type", "s3:ListBucket"), ("DELETE", "s3:DeleteObject"), ("PUT", "s3:PutObject")]
    {
        new.proxy.set(move |request| if request.contains(denied) { Fate::Refuse("403 Forbidden") } else { Fate::Pass });
        fails(new.command("init").args(["--state", STATE]), permission);
        assert!(!new.dir.exists());
    }
}

#[test]
#[ignore = "needs weed"]
fn an_upload_may_be_slow_while_the_store_answers_but_is_given_up_when_it_stops() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    let is_upload = |request: &str| request.starts_with("PUT /fleet/issuer/payloads/");
    // That is 100 kbit/s for the bundle and its checkpoint.
    first.proxy.set(move |request| Fate::ReplyLate(Duration::from_secs(if is_upload(request) { 16 } else { 0 })));
    first.publish("list", &noise(100_000, 0));

    let uploads = AtomicU32::new(0);
    first.proxy.set(move |request| {
        if uploads.fetch_add(is_upload(request).into(), Ordering::Relaxed) > 0 {
            thread::sleep(2 * DEADLINE);
        }
        Fate::Pass
    });
    fails(&mut first.publishing("other", &noise(2_000_000, 1)), "no answer");
}

#[test]
#[ignore = "needs weed"]
fn an_upload_is_given_up_when_the_store_answers_everything_but_uploads() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    first.proxy.set(|request| {
        if request.starts_with("PUT ") {
            thread::sleep(2 * DEADLINE);
        }
        Fate::Pass
    });
    fails(&mut first.publishing("list", &noise(2_000_000, 1)), "no answer");
}

#[test]
#[ignore = "needs weed"]
fn no_request_goes_where_a_redirect_or_the_systems_proxy_leads() {
    let (fleet, server, visits) = (Fleet::new(), Server::start(), Arc::new(AtomicU32::new(0)));
    let (first, elsewhere, counted) = (Machine::first(&fleet, &server), Proxy::to(&server), visits.clone());
    elsewhere.set(move |_| {
        counted.fetch_add(1, Ordering::Relaxed);
        Fate::Cut
    });
    succeeds(first.command("log").env("HTTP_PROXY", format!("http://{}", elsewhere.at)));
    for status in ["301 Moved Permanently", "307 Temporary Redirect"] {
        let redirect = format!("{status}\r\nlocation: http://{}/fleet/issuer/catalog", elsewhere.at).leak() as &str;
        first.proxy.set(move |_| Fate::Refuse(redirect));
        fails(&mut first.command("log"), "is not followed");
    }
    assert_eq!(visits.load(Ordering::Relaxed), 0);
}

#[test]
#[ignore = "needs weed"]
fn objects_that_the_bucket_refuses_to_give_count_as_lost_and_stop_no_revocation() {
    for status in ["403 Forbidden", "500 Internal Server Error"] {
        let (fleet, server) = (Fleet::new(), Server::start());
        let first = Machine::first(&fleet, &server);
        first.publish("list", b"deny 1");
        let runner = first.add(&fleet, &server, "runner");
        let is_file = |request: &str| request.starts_with("GET /fleet/issuer/payloads/");
        runner.proxy.set(move |request| if is_file(request) { Fate::Refuse(status) } else { Fate::Pass });
        fails(&mut runner.command("status"), "the urgent release of list is lost");
        let output = runner.publishing("list", &noise(100_000, 0)).output().unwrap();
        let (record, said) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
        assert!(output.status.success() && record.contains(r#""patch_bytes":null"#), "{said}");
        assert!(said.contains("refusing to give it") && !said.contains("is large because"), "{said}");
        succeeds(&mut runner.command("status"));
    }
}

#[test]
#[ignore = "needs weed"]
fn status_fails_and_still_prints_if_the_bucket_is_out_or_refuses_writes() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    for refused in ["", "PUT"] {
        first.proxy.set(move |it| if it.starts_with(refused) { Fate::Refuse("403 Forbidden") } else { Fate::Pass });
        let said = first.command("status").arg("--json").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&said.stdout).unwrap();
        assert!(said.status.code() == Some(1) && status["store_failure"].as_str().unwrap().contains("denied"));
    }
}

#[test]
#[ignore = "needs weed"]
fn a_profile_is_refused_by_name_and_does_not_stop_a_publication_without_the_store() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    let mut publish = first.publishing("list", b"deny 1");
    // Should the refusal ever break, the search for a role still stays on loopback.
    publish.env("AWS_METADATA_ENDPOINT", format!("http://{}", first.proxy.at));
    publish.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY").env("AWS_PROFILE", "fleet");
    fails(&mut publish, "AWS_PROFILE is set");
    super::departures::is_only_saved(publish.arg("--without-store"));
}

#[test]
#[ignore = "needs weed"]
fn old_files_are_removed_from_a_server_that_deletes_no_batches() {
    let (fleet, server, deleted) = (Fleet::new(), Server::start(), Arc::new(Mutex::new(Vec::new())));
    let (first, noted) = (Machine::first(&fleet, &server), deleted.clone());
    first.proxy.set(move |request| {
        let name = request.strip_prefix("DELETE /fleet/issuer/").and_then(|rest| rest.split_once('?'));
        noted.lock().unwrap().extend(name.map(|(name, _)| name.to_owned()));
        if request.starts_with("POST") { Fate::Refuse("501 Not Implemented") } else { Fate::Pass }
    });
    for edit in 0..=KEPT_VERSIONS as u64 + 2 {
        first.publish("list", &noise(100, edit));
    }
    let deleted = deleted.lock().unwrap().clone();
    assert!(deleted.iter().any(|name| name.ends_with(".bundle")), "{deleted:?}");
    // A file that was not really removed would be listed, and deleted, again by the next publication.
    assert_eq!(deleted.iter().collect::<BTreeSet<_>>().len(), deleted.len(), "{deleted:?}");
}

/// Runs the command with a clock that is 280 s ahead.
fn fast(command: &mut Command) -> String {
    let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    assert!(fs::exists(&library).unwrap(), "install faketime");
    succeeds(command.env("LD_PRELOAD", library).env("FAKETIME", "+280").env("FAKETIME_DONT_FAKE_MONOTONIC", "1"))
}

#[test]
#[ignore = "needs weed and faketime"]
fn a_machine_whose_clock_is_fast_gives_nobody_a_scheduled_bundle_early() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let (first, date) = (Machine::first(&fleet, &server), SystemTime::now() + Duration::from_secs(270));
    let (file, date) = (fleet.path("file"), humantime::format_rfc3339(date).to_string());
    fs::write(&file, "deny 17").unwrap();
    succeeds(first.command("publish").arg("list").arg(file).args(["--not-before", &date]));
    fast(first.command("export").arg(fleet.path("parcel")));
    assert!(fast(first.command("promote").arg("list")).contains("nothing to sign"));
    assert_eq!(first.log().len(), 1);
}

#[test]
#[ignore = "needs weed and faketime"]
fn a_machine_whose_clock_is_fast_dates_nothing_ahead_of_the_bucket() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    let (parcel, now_ms) = (fleet.path("parcel"), || UNIX_EPOCH.elapsed().unwrap().as_millis() as i64);
    let began_ms = now_ms() - 10;
    fast(&mut first.command("rotate"));
    fast(&mut first.publishing("list", b"deny 17"));
    fast(first.command("export").arg(&parcel));
    // The bucket's date is known to a second, and to the time that an answer took.
    let span = began_ms..2 * now_ms() - began_ms + 1_000;

    let trust = Trust::from_json(&fs::read_to_string(first.dir.join("trust.json")).unwrap()).unwrap();
    let mut dates = vec![trust.root().issued];
    for statement in Parcel::from_bytes(&fs::read(parcel).unwrap()).unwrap().statements {
        dates.extend(trust.verify_release(&statement).map(|release| release.issued));
        dates.extend(trust.verify_heartbeat(&statement).map(|heartbeat| heartbeat.time));
    }
    assert!(dates.len() == 3 && dates.iter().all(|date| span.contains(&date.unix_ms())), "{dates:?} in {span:?}");
}
