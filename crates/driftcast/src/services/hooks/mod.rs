//! Hooks: a command for a class, run after each activation until it succeeds.
//!
//! Nothing is queued. A hook is due whenever its record does not show a success for the file that
//! is active now, so a crash at any point can only make it run again.

mod record;

use std::path::Path;
use std::process::Stdio;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftcast_core::ClassName;
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::{Child, Command};
use tokio::time::timeout;

pub use self::record::{HookRecord, HookState, check_formats, read_all};
use super::{Active, Device, systemd};

const FIRST_RETRY: Duration = Duration::from_secs(1);
const SLOWEST_RETRY: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, Default, Args)]
pub struct HookArgs {
    /// Run COMMAND, with no shell, after each activation of CLASS, until it succeeds; one for each class
    #[arg(long, value_name = "CLASS=COMMAND")]
    hook: Vec<Hook>,

    /// How long a hook may run before it is killed and tried again
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = super::duration)]
    hook_timeout: Duration,
}

impl HookArgs {
    /// `taken` is the classes that the device activates; empty for all.
    pub fn check(&self, taken: &[ClassName]) -> Result<()> {
        for (index, Hook { class, .. }) in self.hook.iter().enumerate() {
            let is_first = self.hook[..index].iter().all(|hook| hook.class != *class);
            ensure!(is_first, "class {class} has two hooks; put both commands in one script");
            ensure!(taken.is_empty() || taken.contains(class), "class {class} has a hook, but --class leaves it out");
        }
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.hook.is_empty()
    }

    /// Otherwise status would show the last failure of a hook that is gone, for ever.
    pub(super) fn forget_others(&self, data: &Path) {
        record::retain(data, |class| self.hook.iter().any(|hook| hook.class == *class));
    }

    pub(super) fn start(self, device: &Device) {
        for hook in self.hook {
            tokio::spawn(hook.follow(self.hook_timeout, device.clone()));
        }
    }
}

/// One `--hook CLASS=COMMAND`.
#[derive(Clone, Debug)]
struct Hook {
    class: ClassName,
    /// The program and its arguments; never empty.
    words: Vec<String>,
}

impl FromStr for Hook {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (class, command) = text.split_once('=').context("a hook is CLASS=COMMAND")?;
        let words = shlex::split(command).context("the command has an unclosed quote")?;
        ensure!(!words.is_empty(), "the command is empty");
        Ok(Self { class: class.trim().parse()?, words })
    }
}

impl Hook {
    /// Runs the hook whenever it is due, one run at a time, until the daemon stops.
    async fn follow(self, time_limit: Duration, device: Device) -> Option<()> {
        let Device { active: mut changes, data, .. } = device;
        let mut record = record::read(&data, &self.class).filter(|record| record.command == self.words);
        loop {
            let active = changes.wait_for(|all| all.contains_key(&self.class)).await.ok()?[&self.class].clone();
            let mut run = record
                .filter(|record| (record.version, &record.file) == (active.version, &active.file))
                .unwrap_or_else(|| HookRecord::new(self.words.clone(), active.version, active.file.clone()));
            if run.state != HookState::Succeeded {
                self.attempt(&active, time_limit, &data, &mut run).await;
            }
            let pause = match run.state {
                HookState::Succeeded => Duration::MAX,
                _ => FIRST_RETRY.saturating_mul(2u32.saturating_pow(run.failures - 1)).min(SLOWEST_RETRY),
            };
            drop(timeout(pause, changes.wait_for(|all| all.get(&self.class) != Some(&active))).await);
            changes.has_changed().ok()?;
            record = Some(run);
        }
    }

    async fn attempt(&self, active: &Active, time_limit: Duration, data: &Path, record: &mut HookRecord) {
        // A retry stays `failed` while it runs, so that a hook which always hangs is always seen to fail.
        record::write(data, &self.class, record);
        match self.run(active, time_limit).await {
            Ok(()) => {
                tracing::info!("the hook of {} succeeded for version {}", self.class, active.version);
                (record.state, record.error) = (HookState::Succeeded, None);
            }
            Err(error) => {
                tracing::warn!("the hook of {} failed, and will be retried: {error:#}", self.class);
                (record.state, record.error) = (HookState::Failed, Some(format!("{error:#}")));
                record.failures = record.failures.saturating_add(1);
            }
        }
        record::write(data, &self.class, record);
    }

    async fn run(&self, active: &Active, time_limit: Duration) -> Result<()> {
        let program = &self.words[0];
        let mut command = Command::new(program);
        command.args(&self.words[1..]).stdin(Stdio::null()).process_group(0);
        command.env("DRIFTCAST_CLASS", self.class.as_str()).env("DRIFTCAST_FILE", &active.path);
        command.env("DRIFTCAST_VERSION", active.version.to_string()).env("DRIFTCAST_SHA256", &active.sha256);
        for name in systemd::VARIABLES {
            command.env_remove(name);
        }
        let mut group = Group(command.spawn().with_context(|| format!("cannot start {program}"))?);
        let ended = timeout(time_limit, group.0.wait()).await.ok();
        let limit = humantime::format_duration(time_limit);
        let status = ended.with_context(|| format!("{program} timed out after {limit}"))??;
        ensure!(status.success(), "{program} ended with {status}");
        Ok(())
    }
}

/// A hook's process group, which is killed if the hook is given up on: at its timeout, or when the daemon stops.
struct Group(Child);

impl Drop for Group {
    fn drop(&mut self) {
        // There is no id once the hook has been waited for, so a reused id is never signalled.
        if let Some(leader) = self.0.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process_group(leader, Signal::KILL);
        }
    }
}
