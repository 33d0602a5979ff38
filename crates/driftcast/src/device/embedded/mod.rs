//! A device that runs inside another program, from the same config file as `driftcast device run`.
//!
//! The C library wraps this. [`crate::daemon`] has the parts, for a Rust program that wants no config file.

mod changes;

use std::ffi::OsString;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use clap::{CommandFactory, FromArgMatches};
use driftcast_core::ClassName;
use driftcast_core::lists::Answer;
use driftcast_core::patch::list::Id;
use driftcast_store::Paths;

pub use self::changes::{Change, ChangeKind};

use self::changes::Changes;
use super::owner::{is_roots_daemon, other_owner};
use super::{DeviceDir, InitArgs, RunArgs, carry, run};
use crate::cli::Cli;
use crate::config::Rereader;
use crate::daemon::{Daemon, Handle, retry, thread};
use crate::services::api::Overview;

/// A job that was under way at a stop keeps the directory locked until it ends, and so does a command's export.
const RELEASE_LIMIT: Duration = Duration::from_secs(60);

/// A running daemon. It installs no signal handler, starts no process, and changes no limit of the process.
pub struct Embedded {
    handle: Handle,
    place: DeviceDir,
    changes: Arc<Changes>,
    relay: JoinHandle<()>,
    saved: retry::Kept,
}

impl Embedded {
    /// Does what `driftcast device init --config FILE` does.
    pub fn enrol(config: &Path) -> Result<()> {
        run_args(config)?;
        let args: InitArgs = read("init", config)?;
        let (papers, paths) = args.read()?;
        refuse_others(&paths)?;
        args.enrol(&papers, &paths, &paths).map(drop)
    }

    /// Starts the daemon that `driftcast device run --config FILE` would run, on threads of its own.
    pub fn open(config: &Path) -> Result<Self> {
        let args = run_args(config)?;
        let (setup, newest) = run::setup(&args)?;
        let paths = setup.paths.clone();
        refuse_others(&paths)?;
        let mut daemon = Daemon::open_in_groups(setup, newest, args.keep.config().groups)?;
        if args.battery {
            daemon.run_on_battery();
        }
        let handle = daemon.handle();
        let saved = run::remember(&args, handle.clone())?;
        let changes = Changes::follow(handle.clone(), paths)?;
        let told = changes.clone();
        let relay = thread("driftcast").spawn(move || {
            if let Err(error) = daemon.run() {
                told.fail(format!("{error:#}"));
            }
        })?;
        // Its first answer comes once other commands can reach it. A failure is told by `next_change`.
        let _ = handle.with_node(|_, _| ());
        Ok(Self { handle, place: DeviceDir { config: None, ..args.place }, changes, relay, saved })
    }

    /// It is readable for as long as [`Self::next_change`] has a change or a failure to give.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.changes.descriptor()
    }

    /// A class that is no longer as this last told, without waiting. After a start that is every class with a bundle.
    pub fn next_change(&self) -> Result<Option<Change>> {
        self.changes.next()
    }

    /// What `driftcast device status --json` prints. Unlike the command, it does not hash the active bundles.
    pub fn status_json(&self) -> Result<String> {
        Ok(serde_json::to_string(&self.overview()?)?)
    }

    /// Fails, with every reason, where `driftcast device status --max-age` would.
    pub fn require_fresh(&self, max_age: Option<Duration>) -> Result<()> {
        let faults = self.overview()?.faults_within(max_age.unwrap_or(Duration::MAX));
        ensure!(faults.is_empty(), "{}", Vec::from_iter(faults.iter().map(ToString::to_string)).join("\n"));
        Ok(())
    }

    /// See [`Handle::look_up`].
    pub fn look_up(&self, list: &ClassName, id: &Id, max_age: Option<Duration>) -> Answer {
        self.handle.look_up(list, id, max_age)
    }

    /// Does what `driftcast device import` does, and so fails unless all that the file brings has taken effect.
    pub fn import(&self, parcel: &Path) -> Result<()> {
        self.changes.require_running()?;
        carry::import_within(&self.place, &self.handle, parcel)
    }

    /// Has the daemon stop, and other calls fail with `reason`. A host calls it when any of the daemon's threads
    /// panics, since the daemon would otherwise look healthy while part of its work is not done.
    pub fn fail(&self, reason: &str) {
        self.changes.fail(reason.into());
        self.handle.stop();
    }

    /// Saves what has been fetched, and returns once the directory can be opened again.
    pub fn stop(self) -> Result<()> {
        let Self { handle, place, changes, relay, saved } = self;
        let store = Arc::downgrade(&handle.storage());
        handle.stop();
        let ended = relay.join();
        drop((saved, handle));
        let began = Instant::now();
        while store.strong_count() > 0 {
            ensure!(
                began.elapsed() < RELEASE_LIMIT,
                "the daemon has stopped, but {} is still in use",
                place.data.display()
            );
            std::thread::sleep(Duration::from_millis(2));
        }
        changes.require_running()?;
        ended.map_err(|_| anyhow!("the daemon has panicked"))
    }

    fn overview(&self) -> Result<Overview> {
        self.changes.require_running()?;
        Ok(Overview::new(self.handle.report()?, &self.place.data))
    }
}

/// The arguments that `driftcast device VERB --config FILE` gets. Their paths are whole, since the host may change directory.
fn read<T: FromArgMatches>(verb: &str, config: &Path) -> Result<T> {
    let mut args = Vec::from(["driftcast", "device", verb, "--config"].map(OsString::from));
    args.push(std::path::absolute(config)?.into());
    Rereader(Cli::command).read_from(args)
}

/// Refuses the settings that only the program can honour.
fn run_args(config: &Path) -> Result<RunArgs> {
    let args = read("run", config)?;
    // Each field is named, so that a new flag cannot be ignored here by oversight.
    let RunArgs {
        api,
        hooks,
        checks,
        mirrors,
        place: _,
        trust: _,
        links: _,
        keep: _,
        battery: _,
        memory_mb: _,
        log: _,
        log_format: _,
    } = &args;
    let given = crate::services::changed([
        ("api", api.api.is_none()),
        ("check", checks.is_empty()),
        ("hook", hooks.is_empty()),
        ("mirror or serve", mirrors.is_empty()),
    ]);
    ensure!(given.is_empty(), "config {}: only the driftcast program can use {given}", config.display());
    Ok(args)
}

/// The program would become that user. A library must not, and root's files would lock the owner out.
fn refuse_others(paths: &Paths) -> Result<()> {
    match other_owner(&paths.data).filter(|_| !is_roots_daemon(paths)) {
        Some(owner) => bail!("{} belongs to user {}; run as that user", paths.data.display(), owner.uid()),
        None => Ok(()),
    }
}
