//! The `issuer` commands, on the real binary.

mod support;

use std::fs;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftcast_core::Timestamp;
use driftcast_issuer::Issuer;
use driftcast_store::RealDisk;
use flate2::Compression;
use flate2::write::GzEncoder;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use support::{Fleet, address, complaints, driftcast, fails, noise, shell_blocks, succeeds, udp, wait_until};

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn log(fleet: &Fleet) -> Vec<Value> {
    succeeds(fleet.issuer("log").arg("--json")).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn file(fleet: &Fleet, bytes: &[u8]) -> std::path::PathBuf {
    fs::write(fleet.path("input"), bytes).unwrap();
    fleet.path("input")
}

fn copy(from: &Path, to: &Path) {
    succeeds(Command::new("cp").arg("-a").arg(from).arg(to));
}

#[test]
fn the_runbooks_commands_work() {
    let page = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/keys.md")).unwrap();
    let script = format!("driftcast() {{ \"$0\" \"$@\"; }}\n{}", shell_blocks(&page));
    let dir = tempfile::tempdir().unwrap();
    succeeds(Command::new("sh").args(["-ec", &script]).arg(driftcast().get_program()).current_dir(&dir));
    let status = |name| -> Value {
        serde_json::from_str(&succeeds(driftcast().args(["issuer", "status", "--json"]).arg(dir.path().join(name))))
            .unwrap()
    };
    assert_eq!((&status("issuer")["epoch"], &status("guarded")["epoch"]), (&5.into(), &2.into()));
    assert_eq!(status("issuer")["classes"][0]["vouched"], true);
}

#[test]
fn publish_gives_the_sizes_and_their_time_at_4_kbps_and_the_log_lists_it() {
    let (fleet, mut bundle) = (Fleet::new(), noise(50_000, 1));
    let first = succeeds(fleet.issuer("publish").arg("list").arg(file(&fleet, &bundle)));
    assert!(first.contains("whole   50001 bytes (100.0 s at 4 kbps)") && first.contains("patch   none"), "{first}");
    bundle.extend(noise(1000, 2));
    let second = succeeds(fleet.issuer("publish").arg("list").arg(file(&fleet, &bundle)).arg("--urgent"));
    let log = log(&fleet);
    let patch_bytes = log[1]["patch_bytes"].as_u64().unwrap();
    assert!(patch_bytes < 1050 && second.contains(&format!("patch   {patch_bytes} bytes (2.")), "{second}");
    assert_eq!(log[1]["sha256"], hex::encode(driftcast_core::sha256(&bundle)));
    let table = succeeds(&mut fleet.issuer("log"));
    let last = table.lines().nth(2).unwrap();
    assert!(last.contains(&log[1]["version"].to_string()) && last.ends_with("urgent"), "{table}");
}

#[test]
fn gzip_is_signed_as_it_is_with_a_notice_or_decompressed_on_request() {
    let (fleet, content) = (Fleet::new(), b"deny 17\n".repeat(1000));
    let two_members = [gzip(&content[..100]), gzip(&content[100..])].concat();
    let said = |flags: &[&str]| {
        let output = fleet.issuer("publish").arg("list").arg(file(&fleet, &two_members)).args(flags).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(said(&[]).contains("With --decompress") && !said(&["--decompress"]).contains("gzip"));
    let signed: Vec<_> = log(&fleet).iter().map(|record| record["sha256"].clone()).collect();
    assert_eq!(signed, [&two_members, &content].map(|bytes| hex::encode(driftcast_core::sha256(bytes))));
}

#[test]
fn bad_input_is_refused_by_name_and_publishes_nothing() {
    let fleet = Fleet::new();
    let publish = |class: &str, path: &Path| {
        let mut command = fleet.issuer("publish");
        command.arg(class).arg(path);
        command
    };
    fails(&mut publish("list", &fleet.path("absent")), "No such file");
    fails(&mut publish("../list", &file(&fleet, b"x")), "not a class name");
    fails(publish("list", &file(&fleet, b"plain")).arg("--decompress"), "intact gzip");
    fails(publish("list", &file(&fleet, &gzip(&noise(999, 1))[..500])).arg("--decompress"), "intact gzip");
    fails(publish("list", &file(&fleet, &gzip(&[0; 1_000_000]).repeat(101))).arg("--decompress"), "limit of 100000000");
    fs::File::create(fleet.path("huge")).unwrap().set_len(100_000_001).unwrap();
    fails(&mut publish("list", &fleet.path("huge")), "limit is 100000000");
    fails(&mut fleet.issuer("init"), "existing issuer");
    fails(driftcast().args(["issuer", "log"]).arg(fleet.path("absent")), "not an issuer's directory");
    fails(driftcast().args(["issuer", "keygen"]).arg(fleet.trust()), "already exists");
    fails(fleet.issuer("rotate").arg("--key").arg(fleet.trust()), "not a Driftcast secret key");
    fails(fleet.issuer("accept").arg(fleet.trust()), "not a proposed root");
    for (flag, value, cause) in
        [("--mtu", "199", "at least 200"), ("--threshold", "2", "threshold"), ("--stamp-bits", "28", "27 bits")]
    {
        fails(driftcast().args(["issuer", "init", flag, value]).arg(fleet.path("other")), cause);
    }
    assert!(log(&fleet).is_empty() && !fleet.path("other").exists());
}

#[test]
#[ignore = "needs root"]
fn root_is_refused_another_users_issuer() {
    let fleet = Fleet::new();
    fleet.publish("list", b"one");
    std::os::unix::fs::chown(fleet.path("issuer"), Some(12345), None).unwrap();
    fails(&mut fleet.issuer("rotate"), "belongs to user 12345");
    fails(fleet.issuer("publish").arg("list").arg(fleet.trust()), "belongs to user 12345");
    fails(fleet.issuer("export").arg(fleet.path("parcel")), "belongs to user 12345");
    std::os::unix::fs::chown(fleet.path("issuer"), Some(0), None).unwrap();
    assert_eq!(log(&fleet).len(), 1);
}

#[test]
fn a_rotation_is_followed_by_a_heartbeat_ahead_of_its_turn() {
    let (fleet, at, started) = (Fleet::new(), address(), Instant::now());
    let device = fleet.device("device");
    let _running = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
    let has_heartbeat_of = |epoch: u32| {
        let status = device.status();
        status["epoch"] == epoch && !status["heartbeat_age_s"].is_null()
    };
    wait_until("the first heartbeat arrives", || has_heartbeat_of(1));
    let mut keys = fs::read_dir(fleet.path("issuer/keys")).unwrap().map(|entry| entry.unwrap());
    let root_key = keys.find(|key| key.file_name().to_string_lossy().starts_with("root-")).unwrap();
    succeeds(fleet.issuer("rotate").arg("--key").arg(root_key.path()));
    wait_until("a heartbeat of the new epoch arrives", || has_heartbeat_of(2));
    assert!(started.elapsed() < Duration::from_micros(driftcast_issuer::HEARTBEAT_PERIOD_US));
}

#[test]
fn processes_that_publish_at_once_each_get_a_version_and_the_highest_arrives() {
    let (fleet, base) = (Fleet::new(), noise(20_000, 0));
    let (device, at) = (fleet.device("device"), address());
    let _running = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
    let bundles: Vec<_> = (0..6).map(|seed| [base.clone(), noise(50, seed)].concat()).collect();
    let start = |(index, bundle)| {
        let path = fleet.path(format!("bundle-{index}"));
        fs::write(&path, bundle).unwrap();
        fleet.issuer("publish").arg("list").arg(path).arg("--json").stdout(Stdio::piped()).spawn().unwrap()
    };
    let children: Vec<_> = bundles.iter().enumerate().map(start).collect();
    let printed = children.into_iter().map(|child| child.wait_with_output().unwrap().stdout);
    let versions = printed.map(|json| serde_json::from_slice::<Value>(&json).unwrap()["version"].as_u64().unwrap());
    let by_version: std::collections::BTreeMap<_, _> = versions.zip(&bundles).collect();
    assert_eq!((by_version.len(), log(&fleet).len()), (6, 6));
    device.wait_for("list", by_version.last_key_value().unwrap().1);
}

#[test]
fn a_rotation_during_a_publication_is_not_taken_for_a_slow_clock() {
    let fleet = Fleet::new();
    fleet.publish("list", b"first");
    fs::remove_dir_all(fleet.path("issuer.floor")).unwrap();
    let mut command = fleet.issuer("publish");
    command.arg("list").arg(file(&fleet, &noise(8_000_000, 1))).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut publish = command.spawn().unwrap();
    // Its first word of progress comes while it holds no lock.
    publish.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let pid = Pid::from_child(&publish);
    kill_process(pid, Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_millis(50));
    let (mut revoke, began) = (fleet.issuer("revoke").stdout(Stdio::null()).spawn().unwrap(), Instant::now());
    // If the stop came late, the publication has the lock and must go first.
    wait_until("the rotation ends", || revoke.try_wait().unwrap().is_some() || began.elapsed().as_secs() > 10);
    kill_process(pid, Signal::CONT).unwrap();
    let output = publish.wait_with_output().unwrap();
    assert!(output.status.success() && revoke.wait().unwrap().success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn a_running_issuer_hears_a_thief_and_one_command_takes_the_fleet_back() {
    let (fleet, thief) = (Fleet::new(), Fleet::new());
    fleet.publish("list", b"genuine");
    for name in ["issuer", "issuer.floor"] {
        fs::remove_dir_all(thief.path(name)).unwrap();
        copy(&fleet.path(name), &thief.path(name));
    }
    thief.publish("list", b"forged");
    succeeds(thief.issuer("export").arg(thief.path("parcel")));
    let (device, at) = (fleet.device("device"), address());
    succeeds(device.command("import").arg(thief.path("parcel")));
    assert_eq!(device.active("list").unwrap(), b"forged");

    let (issuer, _daemon) = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
    wait_until("the issuer warns", || issuer.log().contains("signed elsewhere"));
    fails(fleet.issuer("run").arg("--link").arg(udp(address(), &[])), "in use");
    succeeds(&mut fleet.issuer("revoke"));
    device.wait_for("list", b"genuine");
    issuer.stop();
}

#[test]
fn a_floor_kept_elsewhere_is_remembered_and_shows_up_a_restored_backup() {
    let elsewhere = tempfile::tempdir().unwrap();
    let fleet = Fleet::with(&["--stamp-bits", "8", "--floor", elsewhere.path().to_str().unwrap()]);
    copy(&fleet.path("issuer"), &fleet.path("backup"));
    let lost = fleet.publish("list", b"lost");
    fs::remove_dir_all(fleet.path("issuer")).unwrap();
    copy(&fleet.path("backup"), &fleet.path("issuer"));
    let status = succeeds(&mut fleet.issuer("status"));
    assert!(status.contains(&format!("list version {lost}: this directory is older than its floor")), "{status}");
    assert!(!fleet.path("issuer.floor").exists());
}

/// Loses everything, and starts again from the keys and the trust file in `backup`.
fn rebuild_from(fleet: &Fleet, backup: &Path) {
    ["issuer", "issuer.floor"].iter().for_each(|name| fs::remove_dir_all(fleet.path(name)).unwrap());
    let keys = fs::read_dir(backup.join("keys")).unwrap().flat_map(|key| ["--key".into(), key.unwrap().path()]);
    succeeds(fleet.issuer("join").arg("--trust").arg(backup.join("trust.json")).args(keys));
}

#[test]
fn a_wiped_issuer_that_signs_too_low_a_version_says_which_one_devices_refuse_and_what_to_do() {
    let fleet = Fleet::new();
    copy(&fleet.path("issuer"), &fleet.path("backup"));
    let issuer = Issuer::open(Arc::new(RealDisk), &fleet.path("issuer")).unwrap();
    let next_week = Timestamp(issuer.trust().unwrap().root().issued.0 + 60_000_000);
    let high = issuer.publish(&"list".parse().unwrap(), "forgotten".into(), false, next_week).unwrap().release.version;
    let (device, at) = (fleet.holder("device", "list", b"forgotten"), address());
    rebuild_from(&fleet, &fleet.path("backup"));
    let publish = || complaints(fleet.issuer("publish").arg("list").arg(file(&fleet, b"wanted")));
    assert!(publish().contains("does not know the last version of list"));

    let low = &log(&fleet)[0]["version"];
    let refused = format!("list version {high}: signed elsewhere, so devices refuse version {low}");
    let (daemon, _device) = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
    wait_until("the issuer warns", || daemon.log().contains("signed elsewhere"));
    let exported = complaints(fleet.issuer("export").arg(fleet.path("parcel")));
    for said in [daemon.log(), succeeds(&mut fleet.issuer("status")), exported] {
        assert!(said.contains(&refused) && said.contains("publish the class again"), "{said}");
    }
    assert!(publish().contains(&format!("this replaces version {high}")));
    device.wait_for("list", b"wanted");
    assert!(!publish().contains("note:"));
}

#[test]
fn an_issuer_rebuilt_from_before_a_rotation_says_that_its_publication_is_refused() {
    let (fleet, at) = (Fleet::new(), address());
    copy(&fleet.path("issuer"), &fleet.path("backup"));
    succeeds(&mut fleet.issuer("rotate"));
    let device = fleet.device("device");
    let _device = device.start(&[udp(address(), &[at])]);
    rebuild_from(&fleet, &fleet.path("backup"));
    let version = fleet.publish("list", b"wanted");

    let daemon = fleet.start_issuer(&[udp(at, &[])]);
    wait_until("the issuer hears the later root", || succeeds(&mut fleet.issuer("status")).contains("epoch 2"));
    let refused = format!("list version {version}: signed with keys that a later root has replaced");
    assert!(succeeds(&mut fleet.issuer("status")).contains(&refused));
    wait_until("the issuer warns", || daemon.log().contains(&refused));
    assert!(succeeds(&mut fleet.issuer("rotate")).contains("publish these again"));
    fleet.publish("list", b"wanted");
    device.wait_for("list", b"wanted");
}
