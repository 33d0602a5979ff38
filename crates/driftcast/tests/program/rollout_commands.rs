//! The issuer's commands for staged and scheduled releases.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use crate::support::{Fleet, address, complaints, driftcast, fails, succeeds, udp, wait_until};
use driftcast_core::statement::{Audience, RolloutTerms};
use driftcast_core::{Timestamp, sha256};
use driftcast_issuer::Issuer;
use driftcast_store::RealDisk;
use serde_json::Value;

const FAR: &str = "--not-before=2200-01-01T01:00:00+01:00";

fn command(fleet: &Fleet, verb: &str, flags: &[&str]) -> Command {
    let mut command = fleet.issuer(verb);
    command.arg("list").args(flags);
    command
}

fn publish(fleet: &Fleet, bundle: &str, flags: &[&str]) -> Command {
    fs::write(fleet.path("file"), bundle).unwrap();
    command(fleet, "publish", &[&[fleet.path("file").to_str().unwrap()], flags].concat())
}

fn hash(bundle: &str) -> String {
    hex::encode(sha256(bundle.as_bytes()))
}

/// Whether the log's last release gives `bundle` to everyone.
fn is_plain(fleet: &Fleet, bundle: &str) -> bool {
    let log = succeeds(fleet.issuer("log").arg("--json"));
    let last: Value = serde_json::from_str(log.lines().last().unwrap()).unwrap();
    last["sha256"] == hash(bundle) && last["rollout"].is_null()
}

#[test]
fn a_stage_shows_in_the_status_the_log_and_the_audit_until_it_is_promoted() {
    let fleet = Fleet::new();
    fleet.publish("list", b"one");
    assert!(succeeds(&mut publish(&fleet, "two", &["--stage=5%", "--dry-run"])).contains("would stage list for 5%"));
    assert!(succeeds(&mut publish(&fleet, "two", &["--stage=5%", "--stage=group:depot"])).contains(&hash("two")));
    assert!(succeeds(&mut publish(&fleet, "one", &[])).contains("nothing to sign"));
    succeeds(&mut command(&fleet, "promote", &["--stage=50%"]));
    let status: Value = serde_json::from_str(&succeeds(fleet.issuer("status").arg("--json"))).unwrap();
    assert_eq!(status["classes"][0]["rollout"]["stage"], "50%, group:depot");
    let staged = status["classes"][0]["rollout"]["version"].to_string();
    fails(&mut command(&fleet, "rollback", &[&staged]), "leave the version out");

    succeeds(fleet.issuer("log").arg("--export").arg(fleet.path("log")));
    let mut audit = driftcast();
    audit.arg("audit").arg(fleet.path("log")).arg("--trust").arg(fleet.trust());
    for shown in [succeeds(&mut audit), succeeds(&mut fleet.issuer("log")), succeeds(&mut fleet.issuer("status"))] {
        assert!(shown.contains(&format!("{}) for 50%, group:depot", &hash("two")[..12])), "{shown}");
    }
    let altered = fs::read_to_string(fleet.path("log")).unwrap().replace(&hash("two"), &hash("three"));
    fs::write(fleet.path("log"), altered).unwrap();
    fails(&mut audit, "is altered");

    let promoted = [(); 2].map(|()| succeeds(&mut command(&fleet, "promote", &["--json"])).contains("unchanged"));
    assert!(promoted == [false, true] && is_plain(&fleet, "two"));
}

#[test]
fn whatever_cancels_a_rollout_says_so() {
    let fleet = Fleet::new();
    fleet.publish("list", b"one");
    fleet.publish("list", b"two");
    fails(&mut command(&fleet, "rollback", &[]), "give its version");
    for (bundle, flags) in [("two", None), ("two", Some(&["--urgent"][..])), ("four", Some(&[]))] {
        succeeds(&mut publish(&fleet, "three", &[FAR]));
        let mut ending = flags.map_or(command(&fleet, "rollback", &[]), |flags| publish(&fleet, bundle, flags));
        let said = complaints(&mut ending);
        assert!(said.contains("this cancels") && said.contains("for everyone from 2200-01-01T00:00:00Z"), "{said}");
        fails(&mut command(&fleet, "promote", &[]), "has no staged or scheduled release");
        assert!(is_plain(&fleet, bundle));
    }
}

#[test]
fn mistakes_are_refused_with_their_causes() {
    let fleet = Fleet::new();
    fleet.publish("list", b"one");
    let mistakes = [
        ("two", &["--stage=5%", "--urgent"][..], "for everyone, now"),
        ("two", &[FAR, "--urgent"], "for everyone, now"),
        ("two", &["--stage=5"], "such as 5%"),
        ("two", &["--not-before=2200-01-01T00:00:00"], "and a zone"),
        ("two", &["--not-before=2020-01-01T00:00:00Z"], "Check the date"),
        ("", &["--stage=5%"], "--allow-shrink"),
        ("one", &[FAR], "given this bundle already"),
    ];
    mistakes.iter().for_each(|(bundle, flags, cause)| fails(&mut publish(&fleet, bundle, flags), cause));
    assert!(is_plain(&fleet, "one"));
}

#[test]
fn a_restored_issuer_resumes_a_rollout_only_on_the_operators_word_even_after_a_rotation() {
    let fleet = Fleet::new();
    succeeds(&mut publish(&fleet, "one", &["--stage=5%"]));
    fs::remove_dir_all(fleet.path("issuer.floor")).unwrap();
    fleet.issuer("rotate").arg("--unheard").output().unwrap();
    assert!(succeeds(&mut fleet.issuer("log")).contains("epoch 2"));
    fails(&mut fleet.issuer("resume"), &hash("one")[..12]);
    succeeds(fleet.issuer("resume").arg("--keep-rollouts"));
    assert!(succeeds(&mut fleet.issuer("status")).contains("for 5%"));
}

#[test]
fn the_daemon_and_an_export_each_sign_a_release_whose_date_has_come() {
    let fleet = Fleet::new();
    let issuer = Issuer::open(Arc::new(RealDisk), &fleet.path("issuer")).unwrap();
    let schedule_long_ago = |bundle: &'static str| {
        let terms = RolloutTerms { audience: Audience::EVERYONE, not_before: Some(Timestamp(2)) };
        issuer.stage(&"list".parse().unwrap(), bundle.into(), terms, Timestamp(1)).unwrap();
        assert!(!is_plain(&fleet, bundle));
    };
    schedule_long_ago("one");
    assert!(
        complaints(fleet.issuer("export").arg(fleet.path("parcel"))).contains("has come") && is_plain(&fleet, "one")
    );
    assert!(
        succeeds(&mut publish(&fleet, "one", &["--not-before=1970-01-01T00:00:00.02Z"])).contains("nothing to sign")
    );
    schedule_long_ago("two");
    assert!(succeeds(&mut fleet.issuer("status")).contains("that date has come"));
    let _daemon = fleet.start_issuer(&[udp(address(), &[])]);
    wait_until("the daemon has signed it", || is_plain(&fleet, "two"));
}
