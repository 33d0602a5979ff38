//! Checks: a command for a class, which a bundle must pass before it becomes active.
//!
//! `DATA/checks/` keeps the commands, so that an import into a stopped device runs them too, and each class's last
//! rejection, so that status shows it across restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use driftcast_core::statement::Release;
use driftcast_core::{ClassName, Version, is_cancelled};
use driftcast_store::disk::if_present;
use driftcast_store::{BundleCheck, Summed, locked};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::sync::watch;

use super::program::{self, LAST_OUTPUT, Program};
use crate::files;

/// No class has this name.
const SETTINGS_NAME: &str = "@commands";
/// An empty file that says that the saved checks came from a config.
const FROM_CONFIG_NAME: &str = "@from-config";
/// How much of a failed check's output goes into its reason.
const MAX_REASON_BYTES: u64 = 500;
/// How often a running check is asked whether its bundle is still wanted.
const CANCEL_POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default, PartialEq, Args, Serialize, Deserialize)]
pub struct CheckArgs {
    /// Activate a bundle of CLASS only if COMMAND accepts it; it gets the bundle as input and in $DRIFTCAST_FILE
    #[arg(long, value_name = "CLASS=COMMAND")]
    check: Vec<Program>,

    /// How long a check may run before it is killed and the bundle is rejected
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = super::duration)]
    check_timeout: Duration,
}

/// A version that failed its check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rejection {
    pub version: Version,
    pub reason: String,
}

impl CheckArgs {
    pub fn is_empty(&self) -> bool {
        self.check.is_empty()
    }

    /// `taken` is the classes that the device activates; empty for all.
    pub fn validate(&self, taken: &[ClassName]) -> Result<()> {
        program::check_classes("check", &self.check, |class| taken.is_empty() || taken.contains(class))
    }

    /// Fails if a check's program is missing. A daemon starts regardless, and rejects that class's bundles.
    pub fn find_programs(&self) -> Result<()> {
        self.check.iter().try_for_each(|check| check.find("check"))
    }

    /// The checks that the device was last given.
    pub fn recall(data: &Path) -> Result<Self> {
        let path = settings_path(data);
        let Some(json) = if_present(fs::read(&path))? else { return Ok(Self::default()) };
        let saved = Summed::parse(&json, &path)?.and_then(Summed::intact);
        saved.with_context(|| format!("{} is damaged; start the daemon once, to have it written again", path.display()))
    }

    /// Saves the checks. A rejection stands until its bundle passes, or its class has no check.
    pub fn remember(&self, data: &Path) -> Result<()> {
        let marker = folder(data).join(FROM_CONFIG_NAME);
        if self.check.is_empty() || !self.check.iter().all(|check| check.is_from_config) {
            files::set_marker(&marker, false)?;
            return self.save(data);
        }
        self.save(data)?;
        files::set_marker(&marker, true)
    }

    fn save(&self, data: &Path) -> Result<()> {
        let last = Self::recall(data).ok();
        if last.as_ref().is_some_and(|last| last == self || last.check.is_empty() && self.check.is_empty()) {
            return Ok(());
        }
        for class in rejections(data).keys().filter(|class| self.of(class).is_none()) {
            fs::remove_file(folder(data).join(class.as_str()))?;
        }
        fs::create_dir_all(folder(data))?;
        files::write(&settings_path(data), serde_json::to_vec_pretty(&Summed::new(self))?)
    }

    /// Whether `other` has each of these checks.
    pub fn is_within(&self, other: &Self) -> bool {
        self.check.iter().all(|check| other.has(check))
    }

    /// The saved checks, if there are any that may have come from a command line.
    pub fn recall_flags(data: &Path) -> Result<Option<Self>> {
        let saved = (!folder(data).join(FROM_CONFIG_NAME).exists()).then(|| Self::recall(data)).transpose()?;
        Ok(saved.filter(|saved| !saved.check.is_empty()))
    }

    /// Adds a command line's checks to these of a config. One that was saved without its directory gets the config's.
    pub fn add_flags(&mut self, flags: &mut Self) -> Result<()> {
        for check in Vec::from_iter(self.check.extract_if(.., |check| flags.of(&check.class).is_some())) {
            ensure!(
                flags.has(&check),
                "the device was last given another check of {} than the config's; nothing was changed. Run `driftcast \
                 device init` with the config, or give DATA instead of --config to go by the device's settings",
                check.class
            );
            // It would otherwise run wherever this command does.
            if let Some(saved) = flags.check.iter_mut().find(|saved| saved.class == check.class && saved.dir.is_none())
            {
                saved.dir = check.dir;
            }
        }
        self.check.extend(flags.check.iter().cloned());
        self.check_timeout = self.check_timeout.max(flags.check_timeout);
        Ok(())
    }

    fn has(&self, check: &Program) -> bool {
        self.of(&check.class).is_some_and(|own| own.runs_as(check))
    }

    /// The classes whose bundles `other` tests in another way.
    fn differences(&self, other: &Self) -> BTreeSet<ClassName> {
        let classes = self.check.iter().chain(&other.check).map(|check| &check.class);
        let differs =
            |class: &&ClassName| self.of(class) != other.of(class) || self.check_timeout != other.check_timeout;
        classes.filter(differs).cloned().collect()
    }

    fn of(&self, class: &ClassName) -> Option<&Program> {
        self.check.iter().find(|check| check.class == *class)
    }
}

pub fn settings_path(data: &Path) -> PathBuf {
    folder(data).join(SETTINGS_NAME)
}

fn folder(data: &Path) -> PathBuf {
    data.join("checks")
}

/// Each class's last rejection, which may be of a version that has been superseded since.
pub fn rejections(data: &Path) -> BTreeMap<ClassName, Rejection> {
    let read = |entry: fs::DirEntry| {
        let record = Summed::parse(&fs::read(entry.path()).ok()?, &entry.path()).ok()??;
        Some((entry.file_name().to_str()?.parse().ok()?, record.intact()?))
    };
    fs::read_dir(folder(data)).into_iter().flatten().flatten().filter_map(read).collect()
}

/// Runs the checks for a store.
pub struct Checker {
    args: Mutex<CheckArgs>,
    data: PathBuf,
    /// Each check that is running has a receiver.
    stopping: watch::Sender<bool>,
}

impl Checker {
    pub fn new(args: CheckArgs, data: &Path) -> Arc<Self> {
        Arc::new(Self { args: args.into(), data: data.into(), stopping: watch::Sender::new(false) })
    }

    /// Takes the checks of `args`. The old check of a class that is no longer `taken` stays, since a bundle may be on its
    /// way to it. `taken` is empty for all. Returns the classes whose checks have changed.
    pub fn change(&self, mut args: CheckArgs, taken: &[ClassName]) -> BTreeSet<ClassName> {
        let mut own = locked(&self.args);
        args.check.extend(own.check.iter().filter(|old| !taken.is_empty() && !taken.contains(&old.class)).cloned());
        std::mem::replace(&mut *own, args).differences(&own)
    }

    fn check_of(&self, class: &ClassName) -> Option<Program> {
        locked(&self.args).of(class).cloned()
    }

    /// Kills the checks that are running. They reject nothing.
    pub fn stop(&self) {
        self.stopping.send_replace(true);
        while self.stopping.receiver_count() > 0 {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    async fn test(&self, check: &Program, release: &Release, file: &Path) -> Result<()> {
        let command = check.command(&std::path::absolute(file)?, release.version, &hex::encode(release.sha256));
        let (running, mut output) = check.spawn(command, File::open(file)?)?;
        let mut said = Vec::new();
        let listen = async {
            let _ = (&mut output).take(MAX_REASON_BYTES).read_to_end(&mut said).await;
            let _ = tokio::io::copy(&mut output, &mut tokio::io::sink()).await;
        };
        let verdict = {
            let time_limit = locked(&self.args).check_timeout;
            let ended = running.succeeds_within(time_limit);
            tokio::pin!(listen, ended);
            tokio::select! {
                () = &mut listen => ended.await,
                verdict = &mut ended => {
                    let _ = tokio::time::timeout(LAST_OUTPUT, listen).await;
                    verdict
                }
            }
        };
        let said = program::one_line(&said);
        verdict.map_err(|error| if said.is_empty() { error } else { anyhow!("{error:#}: {said}") })
    }

    fn judge(&self, check: &Program, release: &Release, file: &Path) -> Result<()> {
        let (runtime, mut stopping) =
            (tokio::runtime::Builder::new_current_thread().enable_all().build()?, self.stopping.subscribe());
        let cancelled = async {
            while !is_cancelled() {
                tokio::time::sleep(CANCEL_POLL).await;
            }
        };
        runtime.block_on(async {
            tokio::select! {
                verdict = self.test(check, release, file) => verdict,
                _ = stopping.wait_for(|is_stopping| *is_stopping) => bail!("the daemon is stopping"),
                () = cancelled => bail!("a later version has come"),
            }
        })
    }
}

impl BundleCheck for Checker {
    fn covers(&self, class: &ClassName) -> bool {
        self.check_of(class).is_some()
    }

    fn run(&self, release: &Release, file: &Path) -> Result<(), String> {
        let Some(check) = self.check_of(&release.class) else { return Ok(()) };
        let verdict = self.judge(&check, release, file).map_err(|error| format!("{error:#}"));
        // The node knows the verdict too, so a record that cannot be written matters only after a restart.
        let record = folder(&self.data).join(release.class.as_str());
        // An urgent version is tried again although a later one is known, whose verdict status must still show.
        let is_newest = rejections(&self.data).get(&release.class).is_none_or(|last| last.version <= release.version);
        match &verdict {
            Err(reason) if is_newest && !*self.stopping.borrow() && !is_cancelled() => {
                let rejection = Summed::new(Rejection { version: release.version, reason: reason.clone() });
                let _ = serde_json::to_vec(&rejection).map(|json| files::write(&record, json));
            }
            Ok(()) if is_newest && record.exists() => drop(fs::remove_file(record)),
            _ => {}
        }
        verdict
    }
}
