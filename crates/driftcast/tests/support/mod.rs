//! Real `driftcast` processes in a temporary directory, for tests, benchmarks and the demo.

// Each program that includes this uses a different part of it.
#![allow(dead_code, unused_imports)]

mod air;
pub mod crowd;
mod process;
mod tap;

use std::ffi::OsStr;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

pub use air::Air;
pub use process::{Process, complaints, driftcast, fails, succeeds};
use serde_json::Value;
pub use tap::{Tap, parts, symbols_in};
use tempfile::TempDir;

/// Generous, since tests share a machine. A passing test never waits this long.
pub const DEADLINE: Duration = Duration::from_secs(120);

#[track_caller]
pub fn wait_until(what: &str, mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < DEADLINE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A loopback address and port that nothing else has. All of 127.0.0.0/8 is loopback, so each
/// process takes an address made from its id, and no port is lost between choosing and binding.
pub fn address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(21_000);
    let host = Ipv4Addr::from_bits(0x7F40_0000 | std::process::id());
    (host, NEXT_PORT.fetch_add(1, Ordering::Relaxed)).into()
}

/// A multicast group that nothing else has, to be used on `lo`.
pub fn group() -> SocketAddr {
    (Ipv4Addr::from_bits(0xEFC0_0000 | std::process::id()), address().port()).into()
}

/// A fast UDP link.
pub fn udp(bind: SocketAddr, peers: &[SocketAddr]) -> String {
    udp_at(200_000_000, bind, peers)
}

pub fn udp_at(rate_bps: u64, bind: SocketAddr, peers: &[SocketAddr]) -> String {
    peers.iter().fold(format!("udp://{bind}?rate={rate_bps}"), |link, peer| format!("{link}&peer={peer}"))
}

/// A page's `sh` blocks, as one script.
pub fn shell_blocks(page: &str) -> String {
    page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect()
}

/// The text under one second-level heading of a page in `docs/`.
pub fn manual_section(page: &str, heading: &str) -> String {
    let text = fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(page)).unwrap();
    let section = text.split("\n## ").find(|section| section.lines().next().unwrap().ends_with(heading));
    section.unwrap_or_else(|| panic!("{page} has no heading {heading:?}")).to_owned()
}

/// Incompressible bytes.
pub fn noise(len: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

/// An issuer, and a directory for its devices.
pub struct Fleet {
    dir: TempDir,
}

impl Fleet {
    /// With stamps that take no time to find.
    pub fn new() -> Self {
        Self::with(&["--stamp-bits", "8"])
    }

    /// With these flags for `issuer init`.
    pub fn with(flags: &[&str]) -> Self {
        let fleet = Self { dir: tempfile::Builder::new().prefix("driftcast-").tempdir().unwrap() };
        succeeds(fleet.issuer("init").args(flags));
        fleet
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn trust(&self) -> PathBuf {
        self.path("issuer/trust.json")
    }

    /// `driftcast issuer VERB ISSUER`.
    pub fn issuer(&self, verb: &str) -> Command {
        let mut command = driftcast();
        command.args(["issuer", verb]).arg(self.path("issuer"));
        command
    }

    /// Returns the version.
    pub fn publish(&self, class: &str, bundle: &[u8]) -> u64 {
        self.publish_with(class, bundle, &[])
    }

    pub fn publish_with(&self, class: &str, bundle: &[u8], flags: &[&str]) -> u64 {
        let file = self.path(format!("{class}.bundle"));
        fs::write(&file, bundle).unwrap();
        let printed =
            succeeds(self.issuer("publish").arg(class).arg(file).args(["--json", "--allow-shrink"]).args(flags));
        serde_json::from_str::<Value>(&printed).unwrap()["version"].as_u64().unwrap()
    }

    pub fn start_issuer(&self, links: &[impl AsRef<OsStr>]) -> Process {
        Process::spawn(with_links(&mut self.issuer("run"), links), self.path("issuer.log"))
    }

    /// Enrols a device.
    pub fn device(&self, name: &str) -> Device {
        let device = self.unenrolled(name);
        succeeds(device.command("init").arg("--trust").arg(&device.trust));
        device
    }

    pub fn unenrolled(&self, name: &str) -> Device {
        Device { data: self.path(name), trust: self.trust() }
    }

    /// A stopped device that has fetched `bundle`, which is already published, from the issuer.
    pub fn holder(&self, name: &str, class: &str, bundle: &[u8]) -> Device {
        let (device, issuer_at) = (self.device(name), address());
        let issuer = self.start_issuer(&[udp(issuer_at, &[])]);
        let daemon = device.start(&[udp(address(), &[issuer_at])]);
        device.wait_for(class, bundle);
        daemon.stop();
        issuer.stop();
        device
    }
}

pub struct Device {
    pub data: PathBuf,
    pub trust: PathBuf,
}

impl Device {
    /// `driftcast device VERB DATA`.
    pub fn command(&self, verb: &str) -> Command {
        let mut command = driftcast();
        command.args(["device", verb]).arg(&self.data);
        command
    }

    /// The command that runs the daemon, to which flags and variables can be added.
    pub fn run_command(&self, links: &[impl AsRef<OsStr>]) -> Command {
        let mut command = self.command("run");
        with_links(command.arg("--trust").arg(&self.trust), links);
        command
    }

    pub fn start(&self, links: &[impl AsRef<OsStr>]) -> Process {
        self.start_as(&mut self.run_command(links))
    }

    /// Returns once the daemon answers.
    pub fn start_as(&self, command: &mut Command) -> Process {
        let mut daemon = Process::spawn(command, self.data.with_added_extension("log"));
        wait_until("the daemon answers", || {
            assert!(daemon.is_alive(), "the daemon has exited");
            self.try_status().is_some_and(|status| status["daemon"] == "running")
        });
        daemon
    }

    pub fn active_path(&self, class: &str) -> PathBuf {
        self.data.join("active").join(class)
    }

    /// The files that hold the tops of its payloads' trees.
    pub fn merkle_caps(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.data.join("cache")).unwrap().map(|entry| entry.unwrap().path());
        files.filter(|path| path.extension() == Some("crown".as_ref())).collect()
    }

    /// What a program on the device would read.
    pub fn active(&self, class: &str) -> Option<Vec<u8>> {
        fs::read(self.active_path(class)).ok()
    }

    #[track_caller]
    pub fn wait_for(&self, class: &str, bundle: &[u8]) {
        wait_until(&format!("{} has {class}", self.data.display()), || self.active(class).as_deref() == Some(bundle));
    }

    #[track_caller]
    pub fn status(&self) -> Value {
        serde_json::from_str(&succeeds(self.command("status").arg("--json"))).unwrap()
    }

    pub fn try_status(&self) -> Option<Value> {
        serde_json::from_slice(&self.command("status").arg("--json").output().unwrap().stdout).ok()
    }

    /// One number from the status of the daemon's first link.
    #[track_caller]
    pub fn link_count(&self, name: &str) -> u64 {
        self.status()["transports"][0][name].as_u64().unwrap()
    }
}

fn with_links<'a>(command: &'a mut Command, links: &[impl AsRef<OsStr>]) -> &'a mut Command {
    links.iter().fold(command, |command, link| command.arg("--link").arg(link))
}
