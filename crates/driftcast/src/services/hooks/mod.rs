//! Hooks: a command for a class, run after each activation or retirement until it succeeds.
//!
//! Nothing is queued. A hook is due whenever its record does not show a success for the file that
//! is active now, so a crash at any point can only make it run again.

mod record;
mod turn;

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use driftcast_core::ClassName;
use tokio::time::timeout;

pub use self::record::{HookRecord, HookState, check_formats, read_all};
use self::turn::Turn;
use super::program::{self, Program};
use super::{Active, Device};

const FIRST_RETRY: Duration = Duration::from_secs(1);
const SLOWEST_RETRY: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, Default, Args)]
pub struct HookArgs {
    /// Run COMMAND, with no shell, after each activation or retirement of CLASS, until it succeeds; one for each class
    #[arg(long, value_name = "CLASS=COMMAND")]
    hook: Vec<Program>,

    /// How long a hook may run before it is killed and tried again
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = super::duration)]
    hook_timeout: Duration,
}

impl HookArgs {
    /// `taken` is the classes that the device activates; empty for all.
    pub fn check(&self, taken: &[ClassName]) -> Result<()> {
        program::check_classes("hook", &self.hook, taken)
    }

    /// Fails if a hook's program is missing. A daemon starts regardless, since relaying matters more.
    pub fn find_programs(&self) -> Result<()> {
        self.hook.iter().try_for_each(|hook| hook.find("hook"))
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
            tokio::spawn(follow(hook, self.hook_timeout, device.clone()));
        }
    }
}

/// Runs the hook whenever it is due, one run at a time, until the daemon stops.
async fn follow(hook: Program, time_limit: Duration, device: Device) -> Option<()> {
    let (Device { active: mut changes, data, .. }, class) = (device, &hook.class);
    let mut last = record::read(&data, class).filter(|record| record.command == hook.words);
    loop {
        let active = changes.wait_for(|all| all.contains_key(class)).await.ok()?[class].clone();
        let mut record = HookRecord::following(last, &hook.words, active.version, &active.file);
        if record.state != HookState::Succeeded {
            attempt(&hook, &active, time_limit, &data, &mut record).await;
        }
        let pause = match record.state {
            HookState::Succeeded => Duration::MAX,
            _ => FIRST_RETRY.saturating_mul(2u32.saturating_pow(record.failures - 1)).min(SLOWEST_RETRY),
        };
        drop(timeout(pause, changes.wait_for(|all| all.get(class) != Some(&active))).await);
        changes.has_changed().ok()?;
        last = Some(record);
    }
}

async fn attempt(hook: &Program, active: &Active, time_limit: Duration, data: &Path, record: &mut HookRecord) {
    let class = &hook.class;
    record::write(data, class, record);
    let run = async {
        let turn = Turn::take(&record::lock_path(data, class)).await?;
        let mut command = hook.command(&active.path, active.version, active.sha256.as_deref().unwrap_or_default());
        command.env("DRIFTCAST_RETIRED", if active.sha256.is_none() { "1" } else { "" });
        command.stdin(turn.as_stdin()?);
        hook.spawn(command)?.succeeds_within(time_limit).await
    };
    match run.await {
        Ok(()) => {
            tracing::info!("the hook of {class} succeeded for version {}", active.version);
            (record.state, record.error) = (HookState::Succeeded, None);
        }
        Err(error) => {
            tracing::warn!("the hook of {class} failed, and will be retried: {error:#}");
            (record.state, record.error) = (HookState::Failed, Some(format!("{error:#}")));
            record.failures = record.failures.saturating_add(1);
        }
    }
    record::write(data, class, record);
}
