//! The `issuer` commands, on the real binary.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::support::{
    Device, Fleet, Process, address, complaints, driftcast, fails, manual_section, noise, shell_blocks, succeeds, udp,
    wait_until,
};
use driftcast_core::Timestamp;
use driftcast_issuer::Issuer;
use driftcast_store::RealDisk;
use flate2::Compression;
use flate2::write::GzEncoder;
use serde_json::Value;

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
    let keys = |heading| shell_blocks(&manual_section("keys.md", heading));
    let runbook = |heading| shell_blocks(&manual_section("runbooks.md", heading));
    let script = [
        "driftcast() { \"$0\" \"$@\"; }; ISSUER=issuer".into(),
        keys("Start a fleet"),
        "LAST_GOOD=$(driftcast issuer log issuer | awk 'END { print $5 }'); echo 'deny 18' >>policy.txt".into(),
        runbook("Send an urgent revocation"),
        runbook("Undo a bad release"),
        "driftcast issuer get issuer revocations policy.txt".into(),
        keys("Rotate the keys"),
        keys("Allow newer features"),
        runbook("The issuer's key was stolen"),
        keys("Several root holders"),
        keys("Delegate a class"),
        "cp issuer/trust.json saved-trust.json; rm -r issuer issuer.floor".into(),
        runbook("The issuer's disk is lost"),
    ]
    .join("\n");
    let dir = tempfile::tempdir().unwrap();
    succeeds(Command::new("sh").args(["-ec", &script]).arg(driftcast().get_program()).current_dir(&dir));
    let status = |name| -> Value {
        serde_json::from_str(&succeeds(driftcast().args(["issuer", "status", "--json"]).arg(dir.path().join(name))))
            .unwrap()
    };
    assert_eq!((&status("issuer")["epoch"], &status("guarded")["epoch"]), (&7.into(), &2.into()));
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
fn gzip_is_signed_as_it_is_or_decompressed_on_request() {
    let (fleet, content) = (Fleet::new(), b"deny 17\n".repeat(1000));
    let two_members = [gzip(&content[..100]), gzip(&content[100..])].concat();
    fleet.publish("list", &two_members);
    fleet.publish_with("list", &two_members, &["--decompress"]);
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
fn the_oldest_program_changes_only_when_the_operator_says_so() {
    assert!(succeeds(&mut Fleet::new().issuer("status")).contains("oldest program 0.3"));
    let fleet = Fleet::with(&["--stamp-bits", "8", "--oldest-program", "0.2.0"]);
    assert!(succeeds(&mut fleet.issuer("rotate")).contains("oldest program 0.2"));
    fails(fleet.issuer("rotate").args(["--oldest-program", "9.9"]), "a version of Driftcast from 0.2 to 0.3");
    succeeds(fleet.issuer("rotate").args(["--oldest-program", "0.3"]));
    succeeds(&mut fleet.issuer("rotate"));
    assert!(succeeds(&mut fleet.issuer("status")).contains("oldest program 0.3"));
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
fn a_publication_that_waits_for_its_bundle_fails_once_a_later_one_has_committed() {
    let fleet = Fleet::new();
    let mut command = fleet.issuer("publish");
    let mut slow = command.args(["list", "/dev/stdin"]).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // More than a pipe holds, so the command has begun to read by the time that this returns.
    slow.stdin.as_mut().unwrap().write_all(&noise(2_000_000, 1)).unwrap();
    let urgent = fleet.publish_with("list", b"deny 17", &["--urgent"]);
    let output = slow.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(&format!("began later committed first, as version {urgent}")));
    assert_eq!(log(&fleet).len(), 1);
}

#[test]
fn a_dry_run_signs_nothing_and_rollback_and_retire_reach_a_device() {
    let (fleet, at, good) = (Fleet::new(), address(), noise(30_000, 1));
    let device = fleet.device("device");
    let _running = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
    let version = fleet.publish("list", &good).to_string();
    let bad = [&good[..], b"deny all"].concat();
    let rehearsed = succeeds(fleet.issuer("publish").arg("list").arg(file(&fleet, &bad)).arg("--dry-run"));
    assert_eq!(log(&fleet).len(), 1);
    fleet.publish("list", &bad);
    let cost = format!("patch   {} bytes", log(&fleet)[1]["patch_bytes"]);
    assert!(rehearsed.starts_with("would publish list") && rehearsed.contains(&cost), "{rehearsed}");
    device.wait_for("list", &bad);

    fails(fleet.issuer("rollback").args(["list", "17"]), &format!(", {version}"));
    fails(fleet.issuer("rollback").args(["lsit", &version]), "no class lsit");
    succeeds(fleet.issuer("rollback").args(["list", &version, "--urgent"]));
    device.wait_for("list", &good);
    succeeds(fleet.issuer("retire").arg("list"));
    wait_until("the bundle is gone", || device.active("list").is_none());
    assert!(succeeds(&mut fleet.issuer("log")).trim_end().ends_with("retired"));
}

/// A device that holds a release which a thief signed with the fleet's keys.
fn robbed(fleet: &Fleet) -> Device {
    let thief = Fleet::new();
    for name in ["issuer", "issuer.floor"] {
        fs::remove_dir_all(thief.path(name)).unwrap();
        copy(&fleet.path(name), &thief.path(name));
    }
    thief.publish_with("list", b"forged", &["--unheard"]);
    succeeds(thief.issuer("export").arg(thief.path("parcel")));
    let device = fleet.device("device");
    succeeds(device.command("import").arg(thief.path("parcel")));
    assert_eq!(device.active("list").unwrap(), b"forged");
    device
}

#[test]
fn a_theft_fails_status_and_shows_in_the_metrics_until_the_keys_change_and_the_operator_decides() {
    let (fleet, at, api) = (Fleet::new(), address(), address());
    let genuine = fleet.publish("list", b"genuine").to_string();
    let device = robbed(&fleet);
    let mut run = fleet.issuer("run");
    let _issuer = Process::spawn(run.args(["--link", &udp(at, &[]), "--api", &api.to_string()]), fleet.path("log"));
    let shows = |theft: u8, conflicts: u8| {
        let page =
            ureq::get(format!("http://{api}/metrics")).call().and_then(|mut page| page.body_mut().read_to_string());
        page.is_ok_and(|page| {
            let lines = [
                format!("driftcast_issuer_suspected_theft {theft}"),
                format!("driftcast_issuer_conflicts {conflicts}"),
            ];
            lines.iter().all(|wanted| page.lines().any(|line| line == wanted))
        })
    };
    wait_until("the metrics show no theft", || shows(0, 0));
    let _daemon = device.start(&[udp(address(), &[at])]);
    wait_until("the metrics show a theft", || shows(1, 0));
    fails(&mut fleet.issuer("status"), "suspected theft");

    fails(&mut fleet.issuer("revoke"), "the keys have changed, but these classes are disputed: list");
    fails(fleet.issuer("status").arg("--json"), "The key is revoked");
    wait_until("the metrics show a conflict", || shows(1, 1));
    wait_until("the device doubts the thief's bundle", || {
        let status = device.command("status").args(["--max-age", "1h"]).output().unwrap();
        status.status.code() == Some(2) && String::from_utf8_lossy(&status.stderr).contains("may be a thief's")
    });
    succeeds(fleet.issuer("rollback").args(["list", &genuine, "--urgent"]));
    device.wait_for("list", b"genuine");
    succeeds(&mut fleet.issuer("status"));
    wait_until("the metrics show no theft", || shows(0, 0));
}

#[test]
fn a_rotation_that_changes_the_keys_succeeds_and_warns_of_a_disputed_class() {
    let fleet = Fleet::new();
    fleet.publish("list", b"genuine");
    fs::remove_dir_all(fleet.path("issuer.floor")).unwrap();
    fails(fleet.issuer("revoke").arg("--unheard"), "these classes are disputed: list");
    let rotated = fleet.issuer("rotate").output().unwrap();
    let said = String::from_utf8(rotated.stderr).unwrap();
    assert!(rotated.status.success() && said.contains("warning: these classes are disputed: list"), "{said}");
    fails(&mut fleet.issuer("status"), "conflict in list");
}

#[test]
fn one_command_overrules_a_thief_who_was_never_heard() {
    let (fleet, at) = (Fleet::new(), address());
    fleet.publish("list", b"genuine");
    let device = robbed(&fleet);
    succeeds(fleet.issuer("revoke").arg("--overrule"));
    let _running = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
    device.wait_for("list", b"genuine");
    fails(fleet.issuer("run").arg("--link").arg(udp(address(), &[])), "in use");
}

#[test]
fn the_issuers_export_carries_a_delegates_release_whether_or_not_its_daemon_runs() {
    let (fleet, at) = (Fleet::new(), address());
    let key = succeeds(driftcast().args(["issuer", "keygen"]).arg(fleet.path("maps.key")));
    succeeds(fleet.issuer("rotate").arg("--delegate").arg(format!("{}=maps", key.trim())));
    let office = |verb| {
        let mut command = driftcast();
        command.args(["issuer", verb]).arg(fleet.path("office"));
        command
    };
    succeeds(office("join").arg("--trust").arg(fleet.trust()).arg("--key").arg(fleet.path("maps.key")));
    succeeds(office("publish").args(["maps", "--urgent"]).arg(file(&fleet, b"closed")));
    let issuer = fleet.start_issuer(&[udp(at, &[])]);
    let _office = Process::spawn(office("run").arg("--link").arg(udp(address(), &[at])), fleet.path("office.log"));
    let is_carried_to = |device: &Device| {
        succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
        succeeds(device.command("import").arg(fleet.path("parcel")));
        device.active("maps").as_deref() == Some(b"closed")
    };
    let first = fleet.device("first");
    wait_until("the export has the class", || is_carried_to(&first));
    issuer.stop();
    assert!(is_carried_to(&fleet.device("second")));
    assert_eq!(complaints(&mut fleet.issuer("status")), "");
}

#[test]
fn a_floor_kept_elsewhere_is_remembered_and_shows_up_a_restored_backup() {
    let elsewhere = tempfile::tempdir().unwrap();
    let fleet = Fleet::with(&["--stamp-bits", "8", "--floor", elsewhere.path().to_str().unwrap()]);
    copy(&fleet.path("issuer"), &fleet.path("backup"));
    let lost = fleet.publish("list", b"lost");
    fs::remove_dir_all(fleet.path("issuer")).unwrap();
    copy(&fleet.path("backup"), &fleet.path("issuer"));
    fails(&mut fleet.issuer("status"), "the release of list is lost");
    let status = String::from_utf8(fleet.issuer("status").output().unwrap().stdout).unwrap();
    assert!(status.contains(&format!("list version {lost}: this issuer has lost that release")), "{status}");
    assert!(!fleet.path("issuer.floor").exists());
}

#[test]
fn a_lost_retirement_is_to_be_made_again_and_not_published() {
    let fleet = Fleet::with(&["--stamp-bits", "8"]);
    fleet.publish("list", b"first");
    copy(&fleet.path("issuer"), &fleet.path("backup"));
    succeeds(fleet.issuer("retire").arg("list"));
    fs::remove_dir_all(fleet.path("issuer")).unwrap();
    copy(&fleet.path("backup"), &fleet.path("issuer"));
    fails(&mut fleet.issuer("status"), "Retire it again");
    let status = String::from_utf8(fleet.issuer("status").output().unwrap().stdout).unwrap();
    assert!(status.contains("retire the class again"), "{status}");
    succeeds(fleet.issuer("retire").arg("list"));
    succeeds(&mut fleet.issuer("status"));
}

/// Loses everything, and starts again from the keys and the trust file in `backup`.
fn rebuild_from(fleet: &Fleet, backup: &Path) {
    ["issuer", "issuer.floor"].iter().for_each(|name| fs::remove_dir_all(fleet.path(name)).unwrap());
    let keys = fs::read_dir(backup.join("keys")).unwrap().flat_map(|key| ["--key".into(), key.unwrap().path()]);
    succeeds(fleet.issuer("join").arg("--trust").arg(backup.join("trust.json")).args(keys));
}

fn wait_until_it_has_heard(fleet: &Fleet, sign: &str) {
    wait_until("the issuer has heard the fleet", || {
        String::from_utf8_lossy(&fleet.issuer("status").arg("--json").output().unwrap().stdout).contains(sign)
    });
}

#[test]
fn a_rebuilt_issuer_outranks_a_release_from_a_fast_clock() {
    for waits in [true, false] {
        let fleet = Fleet::new();
        copy(&fleet.path("issuer"), &fleet.path("backup"));
        let issuer = Issuer::open(Arc::new(RealDisk), &fleet.path("issuer")).unwrap();
        let next_week = Timestamp(issuer.trust().unwrap().root().issued.0 + 60_000_000);
        issuer.publish(&"list".parse().unwrap(), "forgotten".into(), false, next_week).unwrap();
        let (device, at) = (fleet.device("device"), address());
        succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
        succeeds(device.command("import").arg(fleet.path("parcel")));
        rebuild_from(&fleet, &fleet.path("backup"));

        if !waits {
            fleet.publish_with("list", b"wanted", &["--unheard"]);
        }
        let _running = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
        if waits {
            wait_until_it_has_heard(&fleet, "behind");
            fleet.publish_with("list", b"wanted", &["--urgent"]);
        }
        device.wait_for("list", b"wanted");
        if !waits {
            let winner = log(&fleet)[0]["version"].to_string();
            fails(&mut fleet.issuer("status"), &format!("conflict in list: version {winner} (urgent"));
            fails(fleet.issuer("settle").args(["list", "17"]), "is not the winner");
            succeeds(fleet.issuer("settle").args(["list", &winner]));
        }
        assert_eq!(complaints(&mut fleet.issuer("status")), "");
    }
}

#[test]
fn an_issuer_rebuilt_from_before_a_rotation_makes_no_second_root() {
    let (fleet, at) = (Fleet::new(), address());
    copy(&fleet.path("issuer"), &fleet.path("backup"));
    let device = fleet.device("device");
    succeeds(&mut fleet.issuer("rotate"));
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    succeeds(device.command("import").arg(fleet.path("parcel")));
    rebuild_from(&fleet, &fleet.path("backup"));
    fails(&mut fleet.issuer("rotate"), "hear a gateway first");

    let _running = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
    wait_until_it_has_heard(&fleet, r#""epoch":2"#);
    fails(&mut fleet.issuer("rotate"), "an epoch after 2");
    assert!(succeeds(fleet.issuer("rotate").arg("--unheard")).contains("epoch 3"));
    fleet.publish_with("list", b"wanted", &["--urgent"]);
    device.wait_for("list", b"wanted");
}

#[test]
fn a_restored_copy_warns_and_publishes_only_urgently_without_having_heard_anyone() {
    let (fleet, at) = (Fleet::new(), address());
    fleet.publish("list", b"first");
    let device = fleet.device("device");
    let (issuer, daemon) = (fleet.start_issuer(&[udp(at, &[])]), device.start(&[udp(address(), &[at])]));
    wait_until("a heartbeat arrives", || !device.status()["heartbeat_age_s"].is_null());
    issuer.stop();
    daemon.stop();
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    succeeds(device.command("import").arg(fleet.path("parcel")));
    fs::rename(fleet.path("issuer.floor"), fleet.path("saved")).unwrap();
    copy(&fleet.path("saved"), &fleet.path("issuer.floor"));

    let issuer = fleet.start_issuer(&[udp(at, &[])]);
    wait_until("the issuer warns", || issuer.log().contains("rebuilt, restored or copied"));
    assert!(succeeds(fleet.issuer("status").arg("--json")).contains(r#""doubt":"open""#));
    fails(fleet.issuer("publish").arg("list").arg(file(&fleet, b"second")), "every revocation with --urgent, once");
    fleet.publish_with("list", b"second", &["--urgent"]);
    let _daemon = device.start(&[udp(address(), &[at])]);
    wait_until_it_has_heard(&fleet, r#""doubt":"none""#);
    device.wait_for("list", b"second");
}
