//! The real binary on what earlier and later releases have stored.
//!
//! Never write a fixture again: for a new format, add another beside it. Their keys belong to no fleet.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::{Device, driftcast, fails, succeeds};
use driftcast_core::parcel::Parcel;
use driftcast_core::sha256;
use driftcast_core::statement::Kind;
use driftcast_store::{Disk, RealDisk, sealed};
use serde_json::json;
use tempfile::TempDir;

/// A device that has run with a hook and a budget, and a parcel from after its fleet's first rotation.
const DEVICE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");
const ISSUER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../driftcast-issuer/tests/fixtures/format-1");
/// The link whose budget the device has. It is refused before it sends anything.
const BUDGETED: &str = "udp://127.0.0.1:29411?budget=100000";
const NEWER_JSON: &[u8] = br#"{"format": 99, "unheard-of": true}"#;

pub fn copy_of(fixture: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    succeeds(Command::new("cp").arg("-r").arg(format!("{fixture}/.")).arg(dir.path()));
    dir
}

fn contents(dir: &Path) -> Vec<(PathBuf, Option<Vec<u8>>)> {
    RealDisk.walk(dir).unwrap().into_iter().map(|(path, _)| (path.clone(), fs::read(path).ok())).collect()
}

pub fn list(count: u32) -> Vec<u8> {
    (1..=count).flat_map(|truck| format!("deny truck {truck}\n").into_bytes()).collect()
}

fn newer_envelope(_: &[u8]) -> Vec<u8> {
    format!("driftcast-store 9 {}\nunheard of", hex::encode(sha256(b"9\nunheard of"))).into()
}

/// An intact file of format 1 in which the fleet's first root, the first statement, claims format 3.
fn newer_statement(file: &[u8]) -> Vec<u8> {
    let mut body = file.splitn(2, |&byte| byte == b'\n').nth(1).unwrap().to_vec();
    // The tag of a root with further pieces, and its signer.
    let tag = body.windows(2).position(|pair| pair == [0x19, 0]).unwrap();
    body[tag] = 0x39;
    sealed::seal(&body).to_vec()
}

fn newer_json(_: &[u8]) -> Vec<u8> {
    NEWER_JSON.to_vec()
}

/// Each command must name the file and its format as the cause, and change no file.
fn is_refused(fixture: &str, file: &str, change: fn(&[u8]) -> Vec<u8>, commands: &[&str]) {
    let dir = copy_of(fixture);
    let path = dir.path().join(file);
    fs::write(&path, change(&fs::read(&path).unwrap())).unwrap();
    let before = contents(dir.path());
    for (command, cause) in commands.iter().flat_map(|command| [(command, file), (command, "format")]) {
        fails(driftcast().args(command.split(' ')).current_dir(&dir), cause);
        assert!(contents(dir.path()) == before, "`{command}` changed a file, despite {file}");
    }
}

#[test]
fn a_device_of_the_first_release_opens_whole_and_takes_that_releases_parcel() {
    let dir = copy_of(DEVICE);
    let device = Device { data: dir.path().join("data"), trust: dir.path().join("trust.json") };
    let status = device.status();
    let states = ["list", "maps"].map(|class| &status["classes"][class]["state"]);
    assert_eq!((states, &status["storage_cap_bytes"]), ([&json!("current"), &json!("relaying")], &json!(16_000_000)));
    assert_eq!(status["hooks"]["list"]["error"], "false ended with exit status: 1");
    assert_eq!(device.active("list"), Some(list(300)));

    let carried = || {
        succeeds(device.command("export").arg(dir.path().join("out")));
        let Parcel { statements, payloads } = Parcel::from_bytes(&fs::read(dir.path().join("out")).unwrap()).unwrap();
        let kinds: Vec<_> = statements.iter().map(|statement| statement.head().kind).collect();
        (kinds, payloads.iter().filter(|payload| payload.merkle_cap.is_some()).count())
    };
    assert_eq!(carried(), (vec![Kind::Release, Kind::Release, Kind::Heartbeat], 2));
    let said = succeeds(device.command("import").arg(dir.path().join("parcel")));
    assert!(said.starts_with("4 statements were new"), "{said}");
    assert_eq!(carried(), (vec![Kind::Root, Kind::Release, Kind::Release, Kind::Heartbeat], 3));
    assert_eq!((device.active("list"), device.active("maps")), (Some(list(301)), None));
}

#[test]
fn a_device_with_any_file_of_a_newer_format_is_refused_and_left_alone() {
    let (run, check) = ("device run data --trust trust.json", "device check data --trust trust.json");
    let all = [
        run,
        "device init data --trust trust.json",
        check,
        "device status data",
        "device import data parcel",
        "device export data out",
    ];
    for file in ["data/format", "data.floor/floor-a", "data.floor/floor-b"] {
        is_refused(DEVICE, file, newer_envelope, &all);
        is_refused(DEVICE, file, newer_statement, &all);
    }
    is_refused(DEVICE, "data/settings.json", newer_json, &all);
    is_refused(DEVICE, "trust.json", newer_json, &all[..3]);
    is_refused(DEVICE, "parcel", |_| b"driftcast parcel\n\x02".to_vec(), &["device import data parcel"]);
    is_refused(DEVICE, "data/hooks/list", newer_json, &[run, check]);
    let [run, check] = [run, check].map(|command| format!("{command} --link {BUDGETED}"));
    is_refused(DEVICE, "data/budgets/2970120aa57024fe.json", newer_json, &[&run, &check]);
}

#[test]
fn an_issuer_with_any_file_of_a_newer_format_is_refused_and_left_alone() {
    let all = [
        "issuer publish issuer rules signed-root",
        "issuer rotate issuer",
        "issuer accept issuer signed-root",
        "issuer export issuer out",
        "issuer log issuer",
        "issuer status issuer",
        "issuer run issuer",
    ];
    for file in ["issuer/catalog", "issuer.floor/issuer-a", "issuer.floor/issuer-b"] {
        is_refused(ISSUER, file, newer_envelope, &all);
    }
    is_refused(ISSUER, "issuer/catalog", newer_statement, &all);
    is_refused(ISSUER, "issuer/settings.json", newer_json, &all);
    is_refused(ISSUER, "issuer/trust.json", newer_json, &all);
    is_refused(ISSUER, "issuer/log.jsonl", |log| [log, b"\n", NEWER_JSON, b"\n", log].concat(), &all);
    is_refused(ISSUER, "signed-root", newer_envelope, &["issuer accept issuer signed-root", "issuer sign signed-root"]);
    is_refused(ISSUER, "issuer/keys/release-c34115820b75e311.key", newer_json, &all[..4]);
}
