//! `device status` for people, and its exit code for monitoring.

use super::rig::Rig;
use crate::support::{Device, Fleet, address, driftcast, noise, succeeds, udp, udp_at, wait_until};

/// The exit code and standard error of `--max-age`.
fn verdict(device: &Device, limit: &str) -> (Option<i32>, String) {
    let output = device.command("status").args(["--max-age", limit]).output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

fn row(device: &Device, first_word: &str) -> Vec<String> {
    let text = succeeds(&mut device.command("status"));
    let line = text.lines().find(|line| line.starts_with(first_word)).unwrap_or_default();
    line.split("  ").map(str::trim).filter(|cell| !cell.is_empty()).map(String::from).collect()
}

#[test]
fn max_age_fails_while_policy_is_missing_old_or_damaged() {
    let rig = Rig::new();
    assert_eq!(verdict(&rig.device, "1h"), (Some(2), "no bundle is active\n".into()));
    let daemon = rig.start(&[]);
    rig.deliver("crl", b"one");
    assert_eq!(verdict(&rig.device, "1h"), (Some(0), "".into()));

    daemon.stop();
    wait_until("a second has passed", || verdict(&rig.device, "1").0 == Some(2));
    assert!(verdict(&rig.device, "1").1.starts_with("crl: last known to be the newest"));
    assert_eq!(verdict(&rig.device, "3600").0, Some(0));

    std::fs::write(rig.device.active_path("crl"), b"evil").unwrap();
    assert_eq!(verdict(&rig.device, "1h"), (Some(2), "crl: no bundle is active\n".into()));
    assert_eq!(row(&rig.device, "crl")[1..3], ["recovering", "-"]);
}

#[test]
fn max_age_fails_while_a_newer_version_has_no_room_whether_or_not_the_daemon_runs() {
    let rig = Rig::new();
    let daemon = rig.start(&["--storage-cap-mb=2"]);
    rig.deliver("crl", b"one");
    assert_eq!(rig.metric("driftcast_bundle_outdated{class=\"crl\"}"), Some(0.0));
    rig.fleet.publish("crl", &noise(3_000_000, 1));
    wait_until("it has no room", || row(&rig.device, "crl")[1] == "no-room");
    assert_eq!(rig.metric("driftcast_bundle_outdated{class=\"crl\"}"), Some(1.0));
    let fails = || crate::support::fails(rig.device.command("status").arg("--max-age=1h"), "more than the storage cap");
    fails();
    daemon.stop();
    fails();
}

#[test]
fn max_age_ignores_a_class_that_is_only_relayed() {
    let rig = Rig::new();
    let _daemon = rig.start(&["--class=crl"]);
    rig.fleet.publish("maps", b"for others");
    rig.deliver("crl", b"one");
    wait_until("the other class is known", || row(&rig.device, "maps").contains(&"relaying".into()));
    assert_eq!(verdict(&rig.device, "1h"), (Some(0), "".into()));
}

#[test]
fn the_text_shows_the_active_version_the_newest_known_and_progress() {
    let (fleet, [issuer_at, device_at]) = (Fleet::new(), [address(), address()]);
    let (device, _issuer) = (fleet.device("device"), fleet.start_issuer(&[udp_at(100_000, issuer_at, &[device_at])]));
    let _daemon = device.start(&[udp(device_at, &[issuer_at])]);
    let first = fleet.publish("crl", b"one").to_string();
    wait_until("the first is current", || row(&device, "crl").get(1..3) == Some(&["current".into(), first.clone()]));

    // Four minutes' worth at this rate.
    let second = fleet.publish("crl", &noise(3_000_000, 1)).to_string();
    wait_until("some has arrived", || row(&device, "crl").last().unwrap().ends_with("kB of 3.0 MB"));
    let cells = row(&device, "crl");
    assert_eq!([&cells[1], &cells[2], &cells[5]], ["fetching", &first, &second]);
    assert_eq!(row(&device, "udp://")[..3], [format!("udp://{device_at}"), "up".into(), "1".into()]);
    assert!(row(&device, "storage")[1].ends_with("B of 256.0 MB"));

    assert_eq!(verdict(&device, "1h").0, Some(0), "a routine version is on its way");
    let urgent = fleet.publish_with("crl", &noise(3_000_000, 2), &["--urgent"]);
    let expected = (Some(2), format!("crl: the urgent version {urgent} has yet to become active\n"));
    wait_until("the revocation is known to be missing", || verdict(&device, "1h") == expected);
}

#[test]
fn every_command_has_a_man_page_and_completions() {
    let dir = tempfile::tempdir().unwrap();
    succeeds(driftcast().arg("manual").arg(dir.path()));
    for (page, flag) in [("device-run", "hook\\-timeout"), ("device-status", "max\\-age"), ("issuer-publish", "urgent")]
    {
        assert!(std::fs::read_to_string(dir.path().join(format!("driftcast-{page}.1"))).unwrap().contains(flag));
    }
    for shell in ["bash", "zsh", "fish"] {
        assert!(succeeds(driftcast().args(["completions", shell])).contains("max-age"), "{shell}");
    }
}

#[test]
fn a_daemon_that_can_make_no_socket_file_is_still_seen_to_run() {
    let rig = Rig::new();
    std::fs::create_dir(rig.device.data.join("owner.sock")).unwrap();
    let daemon = rig.start(&[]);
    assert!(!rig.device.data.join("control.sock").exists());
    assert_eq!(rig.device.status()["transports"][0]["up"], true);
    daemon.stop();
    assert_eq!(rig.device.status()["daemon"], "stopped");
}
