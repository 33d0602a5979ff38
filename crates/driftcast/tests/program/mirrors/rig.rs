//! An issuer that keeps a mirror in a directory, and trucks that read one.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use driftcast_core::mirror::Head;

use super::web::Web;
use crate::support::{Device, Fleet, Process, noise, wait_until};

pub struct Rig {
    pub issuer: Process,
    pub web: Web,
    pub dir: PathBuf,
    pub fleet: Fleet,
}

pub struct Truck {
    pub daemon: Process,
    pub device: Device,
}

impl Rig {
    pub fn new() -> Self {
        Self::with(&[])
    }

    /// With these flags for `issuer run`.
    pub fn with(flags: &[&str]) -> Self {
        let fleet = Fleet::new();
        let dir = fleet.path("mirror");
        let issuer =
            Process::spawn(fleet.issuer("run").arg("--mirror").arg(&dir).args(flags), fleet.path("issuer.log"));
        Self { issuer, web: Web::start(dir.clone()), dir, fleet }
    }

    /// Returns once the mirror has all of the release.
    pub fn publish(&self, class: &str, bundle: &[u8], flags: &[&str]) -> u64 {
        let version = self.fleet.publish_with(class, bundle, flags);
        wait_for_release(&self.dir, version);
        version
    }

    pub fn truck(&self, name: &str, links: &[&str]) -> Truck {
        Truck::start(self.fleet.device(name), links, |_| {})
    }
}

impl Truck {
    pub fn start(device: Device, links: &[&str], adjust: impl FnOnce(&mut Command)) -> Self {
        let mut command = device.run_command(links);
        for name in ["http_proxy", "https_proxy", "all_proxy", "no_proxy"] {
            command.env_remove(name).env_remove(name.to_uppercase());
        }
        adjust(&mut command);
        Self { daemon: device.start_as(&mut command), device }
    }

    /// What status says is wrong with its first link.
    pub fn problem(&self) -> String {
        self.device.status()["transports"][0]["problem"].as_str().unwrap_or_default().into()
    }

    #[track_caller]
    pub fn wait_for_problem(&self, cause: &str) {
        wait_until(&format!("status says {cause:?}"), || self.problem().contains(cause));
    }

    #[track_caller]
    pub fn wait_until_well(&self) {
        wait_until("the link is well", || {
            self.device.status()["transports"][0]["up"] == true && self.problem().is_empty()
        });
    }
}

pub fn head(dir: &Path) -> Option<Head> {
    Head::from_bytes(&fs::read(dir.join("head")).ok()?).ok()
}

/// Waits until the head names a release with all its payloads.
#[track_caller]
pub fn wait_for_release(dir: &Path, version: u64) {
    wait_until("the mirror has the release", || {
        let entry = head(dir).and_then(|head| head.releases.into_iter().find(|entry| entry.version.0 == version));
        entry.is_some_and(|entry| {
            let statement = entry.file().open(&fs::read(dir.join(entry.file().path())).unwrap()).unwrap();
            let release = driftcast_core::statement::ReleaseBody::unverified(&statement).unwrap();
            entry.given.count_ones() as usize == release.all_payloads().count()
        })
    });
}

/// A list of `len` bytes, to which each edit has added 400.
pub fn list(len: usize, edits: u64) -> Vec<u8> {
    (1..=edits).fold(noise(len, 0), |list, edit| [list, noise(400, edit)].concat())
}
