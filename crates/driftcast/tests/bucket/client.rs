//! The S3 client against servers and links that differ from the plain case.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use crate::machine::{Machine, STATE};
use crate::server::{Fate, Server};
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
    for (denied, permission) in
        [("list-type", "s3:ListBucket"), ("?delete", "s3:DeleteObject"), ("PUT", "s3:PutObject")]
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
fn a_profile_is_refused_by_name_and_does_not_stop_a_publication_without_the_store() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    let mut publish = first.publishing("list", b"deny 1");
    // Should the refusal ever break, the search for a role still stays on loopback.
    publish.env("AWS_METADATA_ENDPOINT", format!("http://{}", first.proxy.at));
    publish.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY").env("AWS_PROFILE", "fleet");
    fails(&mut publish, "AWS_PROFILE is set");
    succeeds(publish.arg("--without-store"));
}
