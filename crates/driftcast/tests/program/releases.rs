//! The real binary on an issuer and a device that each release has written, with `fixtures/write`.
//!
//! Never write a fixture again. A checkout copies it, so its floor and its spares need the operator's word first.

use std::fs;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use crate::formats::{copy_of, list};
use crate::support::{Device, driftcast, succeeds};
use driftcast_core::node::{Config, Node};
use driftcast_core::{Now, Uptime};
use driftcast_store::{Paths, RealDisk, Store};
use serde_json::Value;
use tempfile::TempDir;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/releases");
/// The link whose budget each device has drawn on.
const BUDGETED: &str = "udp://127.0.0.1:29411?budget=50000000";

struct Upgraded {
    dir: TempDir,
    device: Device,
}

impl Upgraded {
    fn from(release: &str) -> Self {
        let dir = copy_of(&format!("{FIXTURES}/{release}"));
        let device = Device { data: dir.path().join("data"), trust: dir.path().join("issuer/trust.json") };
        let upgraded = Self { dir, device };
        upgraded.run("issuer resume issuer --keep-rollouts");
        upgraded.run("device adopt data --never-restored");
        upgraded
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        succeeds(driftcast().args(line.split(' ')).current_dir(&self.dir))
    }

    /// What the release itself printed.
    fn printed(&self, file: &str) -> Vec<Value> {
        json_lines(&fs::read_to_string(self.dir.path().join(file)).unwrap())
    }

    fn publish(&self, issuer: &str, class: &str, count: u32) -> Value {
        fs::write(self.dir.path().join("bundle"), list(count)).unwrap();
        json_lines(&self.run(&format!("issuer publish {issuer} {class} bundle --json"))).remove(0)
    }

    #[track_caller]
    fn delivers(&self, issuer: &str, class: &str, count: u32) {
        self.run(&format!("issuer export {issuer} parcel"));
        self.run("device import data parcel");
        assert_eq!(self.device.active(class), Some(list(count)), "{class}");
    }

    fn has_its_whole_log(&self) {
        let (old, new) = (self.printed("log.json"), json_lines(&self.run("issuer log issuer --json")));
        assert_eq!(old.len(), new.len());
        for (old, new) in old.iter().zip(&new) {
            old.as_object().unwrap().iter().for_each(|(key, value)| assert_eq!(&new[key], value, "{key} of {old}"));
        }
    }

    fn has_its_whole_device(&self) {
        let (old, new) = (self.printed("status.json").remove(0), self.device.status());
        for key in ["fleet", "epoch", "has_floor", "storage_cap_bytes"] {
            assert_eq!(new[key], old[key], "{key}");
        }
        assert_eq!(new["hooks"]["list"]["version"], old["hooks"]["list"]["version"]);
        for (class, old) in old["classes"].as_object().unwrap() {
            for key in ["state", "version", "sha256", "issued_unix_s", "newest_version", "rollout"] {
                assert_eq!(new["classes"][class][key], old[key], "{key} of {class}");
            }
        }

        let daemon = self.device.start(&[BUDGETED]);
        // A file that could not be read would count as a spent budget.
        assert!(self.device.link_count("budget_left_bytes") > 10_000_000, "{}", daemon.log());
        assert_eq!(self.device.status()["counters"]["damaged_files"], 0);
        daemon.stop();
    }

    /// A fixture is of another boot, so the program gives no ages on a machine with neither a hardware clock nor a time
    /// service. This node is told that it has a time service.
    fn has_its_ages(&self) {
        let trust = driftcast::files::read_trust(&self.device.trust).unwrap();
        let (_store, recovered) =
            Store::open(Arc::new(RealDisk), &Paths::beside(&self.device.data), &trust, u64::MAX).unwrap();
        let wall_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        let now = Now { uptime: Uptime(1_000_000), wall_ms, wall_trusted: true };
        let status = Node::restore(Config::default(), recovered, 1, now).status(now);
        let list = &status.classes[&"list".parse().unwrap()];
        // Only the notes say that a heartbeat came after the release.
        assert!(list.confirmed_age_s.unwrap() < list.age_s.unwrap() && status.heartbeat_age_s.is_some(), "{status:?}");
    }

    fn goes_on(&self) {
        assert!(self.publish("issuer", "list", 104)["patch_bytes"].as_u64().unwrap() < 50);
        self.delivers("issuer", "list", 104);
        if self.device.active("limits").is_some() {
            self.run("issuer promote issuer limits");
            self.delivers("issuer", "limits", 41);
        }
        if self.device.active("routes").is_some() {
            self.run("issuer resume office");
            self.publish("office", "routes", 32);
            self.delivers("office", "routes", 32);
        }
        self.run("issuer rotate issuer");
        self.publish("issuer", "maps", 22);
        self.delivers("issuer", "maps", 22);
        self.run("issuer status issuer");
        self.run("issuer log issuer --export trail");
        self.run("audit trail --trust issuer/trust.json");
    }
}

fn json_lines(text: &str) -> Vec<Value> {
    serde_json::Deserializer::from_str(text).into_iter().map(Result::unwrap).collect()
}

#[test]
fn what_each_release_stored_opens_whole_and_goes_on() {
    // One after another, since each budget is named after the same port.
    for release in ["5574b7b", "007dd0e", "c62db97", "3f2bd40", "c853730", "8e85c00"] {
        println!("{release}");
        Upgraded::from(release).has_its_ages();
        let upgraded = Upgraded::from(release);
        upgraded.has_its_whole_log();
        upgraded.has_its_whole_device();
        upgraded.goes_on();
    }
}
