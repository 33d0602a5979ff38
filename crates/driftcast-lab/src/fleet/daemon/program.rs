//! One daemon's files, and the `driftcast` commands that run on them.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use driftcast_core::{ClassName, MIN_MTU};
use driftcast_store::disk::if_present;
use driftcast_store::{Access, Disk, FakeDisk, Paths, RealDisk};
use serde::de::DeserializeOwned;

use crate::harness::{Device, FakeDrive, Setup, device_paths, issuer_paths, read_tree, write_tree};
use crate::record::Event;
use crate::scenario::DeviceId;
use crate::schedule::Itinerary;

/// The store and the issuer's machines are launched in any order, so each waits this long for the others.
const STORE_PATIENCE: Duration = Duration::from_secs(120);

pub struct Program {
    pub id: DeviceId,
    /// The `driftcast` that ships.
    binary: PathBuf,
    /// Holds all that the daemon stores.
    pub root: PathBuf,
    pub paths: Paths,
    pub log: PathBuf,
    /// The classes that it activates.
    pub classes: Vec<ClassName>,
    /// The links on this host: all of them, except for an issuer that has several machines.
    links: Vec<usize>,
    setup: Arc<Setup>,
}

impl Program {
    pub fn new(setup: Arc<Setup>, id: DeviceId, binary: &Path, root: PathBuf, links: Vec<usize>) -> Result<Self> {
        let taken = setup.scenario.classes().into_iter().filter(|class| setup.scenario.takes(id, class));
        let classes = taken.map(str::parse).collect::<Result<_, _>>()?;
        let (paths, log) = (device_paths(&root), root.with_added_extension("log"));
        let program = Self { id, binary: binary.into(), root, paths, log, classes, links, setup };
        output(Command::new(binary).arg("--version")).context("cannot run the daemon; name it with --daemon")?;
        RealDisk.create_dir_all(&program.root, Access::Public)?;
        RealDisk.replace(&program.trust(), program.setup.trust.to_json().into(), Access::Public)?;
        Ok(program)
    }

    pub fn has_link(&self, link: usize) -> bool {
        self.links.contains(&link)
    }

    /// Gives it the files that an emulated device would start with, and returns the events of that.
    ///
    /// `device import` cannot do it before the run, when the preinstalled releases are dated in the future.
    pub fn install(&self, itinerary: &Itinerary) -> Result<Vec<Event>> {
        let disk = FakeDisk::new(0);
        let mut device = Device::new(self.setup.clone(), self.id, itinerary, Box::new(FakeDrive(disk.clone())));
        device.install()?;
        write_tree(&RealDisk, &self.root, &read_tree(&disk, Path::new(FakeDrive::ROOT), |_| true)?)?;
        Ok(device.take_events())
    }

    /// Moves the issuer's state to where other machines can share it.
    pub fn share(&self, state: &str) -> Result<()> {
        patiently(|| self.ask_issuer("move", &["--state".as_ref(), state.as_ref()]))
    }

    /// Makes an issuer's directory from nothing but the keys, once the first machine has shared its state.
    pub fn join(&self, state: Option<&str>) -> Result<()> {
        let (keys, kept) = (tempfile::tempdir()?, issuer_paths(Path::new("")).keys());
        let mtu = self.setup.scenario.smallest_mtu().unwrap_or(MIN_MTU).to_string();
        let mut words: Vec<OsString> = vec!["--trust".into(), self.trust().into(), "--mtu".into(), mtu.into()];
        words.extend(state.into_iter().flat_map(|state| ["--state".into(), state.into()]));
        for (path, bytes) in &self.setup.issuer_files {
            let Ok(name) = path.strip_prefix(&kept) else { continue };
            RealDisk.write(&keys.path().join(name), bytes.clone(), Access::Private)?;
            words.extend(["--key".into(), keys.path().join(name).into()]);
        }
        let words: Vec<_> = words.iter().map(OsString::as_os_str).collect();
        patiently(|| self.wipe().and_then(|()| self.ask_issuer("join", &words)))
    }

    pub fn wipe(&self) -> Result<()> {
        if_present(fs::remove_dir_all(&self.root))?;
        Ok(RealDisk.create_dir_all(&self.root, Access::Public)?)
    }

    /// Starts the daemon, with its log on a pipe. It is killed when the calling thread ends, as when the host dies.
    pub fn spawn(&self, socket: &Path) -> Result<Child> {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "--"]).arg(&self.binary);
        match self.setup.scenario.group(self.id) {
            None => command.args(["issuer", "run"]).arg(self.issuer().dir),
            Some(group) => {
                let cap_mb = group.cap_bytes.map_or(100_000_000, |bytes| bytes / 1_000_000);
                command.args(["device", "run"]).arg(&self.paths.data).arg("--trust").arg(self.trust());
                command.args(group.classes.iter().flatten().flat_map(|class| ["--class", class]));
                command.args(group.is_on_battery.then_some("--battery"));
                command.args(["--storage-cap-mb", &cap_mb.to_string()])
            }
        };
        command.arg("--link").arg(format!("unix://{}", socket.display()));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
        command.spawn().context("cannot run setpriv, which is part of util-linux")
    }

    /// What `device status --json` prints. An issuer activates nothing, and has none.
    pub fn status<T: DeserializeOwned>(&self) -> Result<Option<T>> {
        if self.id == DeviceId::ISSUER {
            return Ok(None);
        }
        let json = output(Command::new(&self.binary).args(["device", "status", "--json"]).arg(&self.paths.data))?;
        Ok(Some(serde_json::from_slice(&json)?))
    }

    pub fn issuer(&self) -> driftcast_issuer::Paths {
        issuer_paths(&self.root)
    }

    /// Runs `driftcast issuer VERB DIRECTORY WORDS`, and returns what it printed.
    pub fn ask_issuer(&self, verb: &str, words: &[&OsStr]) -> Result<Vec<u8>> {
        output(Command::new(&self.binary).args(["issuer", verb]).arg(self.issuer().dir).args(words))
    }

    /// Configuration, which a wipe leaves.
    pub fn trust(&self) -> PathBuf {
        self.root.with_added_extension("trust.json")
    }
}

fn patiently(attempt: impl Fn() -> Result<Vec<u8>>) -> Result<()> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < STORE_PATIENCE => thread::sleep(Duration::from_millis(500)),
            outcome => return outcome.map(drop),
        }
    }
}

fn output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("{command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(output.stdout)
}
