//! Hooks: a command for a class, run after each activation or retirement until it succeeds.
//!
//! Nothing is queued. A hook is due whenever its record does not show a success for the file that
//! is active now, so a crash at any point can only make it run again.

mod record;
mod turn;

pub(crate) use self::record::{list_path, recorded_classes};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use driftcast_core::ClassName;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::unix::pipe;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::timeout;

pub use self::record::{check_formats, read_all};
use super::program::{self, Program};
use super::{Active, Device, mark};
use crate::daemon::{Handle, HookRecord, HookState};

/// A longer line of a hook's output is logged in parts.
const MAX_LINE_BYTES: u64 = 1_000;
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
    /// Fails if a class has two hooks.
    pub fn validate(&self) -> Result<()> {
        program::check_classes("hook", &self.hook, |_| true)
    }

    /// Fails if a hook could never run. `taken` is the classes that the device activates; empty for all. The hook of one
    /// that it has stopped taking is told so.
    pub fn check(&self, taken: &[ClassName], data: &Path) -> Result<()> {
        let may_run = |class: &_| taken.is_empty() || taken.contains(class) || read_all(data).contains_key(class);
        program::check_classes("hook", &self.hook, may_run)
    }

    /// Saves which hooks there are, for `device status` on the stopped device.
    pub fn remember(&self, data: &Path) -> Result<()> {
        record::write_list(data, &self.hook)
    }

    /// Fails if a hook's program is missing. A daemon starts regardless, since relaying matters more.
    pub fn find_programs(&self) -> Result<()> {
        self.hook.iter().try_for_each(|hook| hook.find("hook"))
    }

    pub fn is_empty(&self) -> bool {
        self.hook.is_empty()
    }

    /// Has the daemon report these hooks, and forgets any others.
    pub(super) fn announce(&self, data: &Path, daemon: &Handle) {
        record::retain(data, |class| self.covers(class));
        daemon
            .tell_of_all_hooks(self.hook.iter().map(|hook| (hook.class.clone(), record::shown(data, hook))).collect());
    }

    pub(super) fn covers(&self, class: &ClassName) -> bool {
        self.hook.iter().any(|hook| hook.class == *class)
    }
}

/// The hooks of a daemon.
pub(super) struct Hooks(watch::Sender<HookArgs>);

impl Hooks {
    /// Starts the hooks on a thread of their own, since their records and programs may be on a disk that has stalled.
    /// The thread ends when the daemon begins to stop, and so do the runs that are under way.
    pub fn start(args: HookArgs, device: Device) -> io::Result<(Self, JoinHandle<()>)> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let ((sender, args), mut active) = (watch::channel(args), device.active.clone());
        runtime.spawn(supervise(args, device));
        let until_stop = async move { while active.changed().await.is_ok() {} };
        Ok((Self(sender), thread::Builder::new().name("hooks".into()).spawn(move || runtime.block_on(until_stop))?))
    }

    pub fn change(&self, args: HookArgs) {
        self.0.send_replace(args);
    }
}

/// Keeps one task for each hook that `args` has.
async fn supervise(mut args: watch::Receiver<HookArgs>, device: Device) -> Option<()> {
    let (mut tasks, mut wanted) = (Vec::<(Program, AbortHandle)>::new(), args.borrow_and_update().clone());
    let (announced, settings) = watch::channel(wanted.clone());
    loop {
        tasks.extract_if(.., |(hook, _)| !wanted.hook.contains(hook)).for_each(|(_, task)| task.abort());
        for hook in wanted.hook {
            if tasks.iter().all(|(running, _)| *running != hook) {
                tasks.push((hook.clone(), tokio::spawn(follow(hook, settings.clone(), device.clone())).abort_handle()));
            }
        }
        args.changed().await.ok()?;
        wanted = args.borrow_and_update().clone();
        wanted.announce(&device.data, &device.handle);
        announced.send_replace(wanted.clone());
    }
}

/// Runs the hook whenever it is due, one run at a time, until the daemon stops.
async fn follow(hook: Program, mut args: watch::Receiver<HookArgs>, device: Device) -> Option<()> {
    let (mut changes, class) = (device.active.clone(), &hook.class);
    let mut last = record::last(&device.data, &hook);
    let mut last_active = None;
    loop {
        let active = changes.wait_for(|all| all.contains_key(class)).await.ok()?[class].clone();
        let time_limit = args.borrow_and_update().hook_timeout;
        let is_other = |all: &BTreeMap<_, _>| all.get(class) != Some(&active);
        // A hook may only have its program read the file again. If the disk never lets that go, it is told nonetheless.
        if active.lingers() && timeout(time_limit, changes.wait_for(is_other)).await.is_ok() {
            changes.has_changed().ok()?;
            continue;
        }
        // Otherwise each step of a 5% stage would reload a service on the whole fleet.
        let is_step = last_active.replace(active.clone()).is_some_and(|earlier| active.only_follows(&earlier));
        let still_stands = |last: &&mut HookRecord| {
            last.state == HookState::Succeeded && (is_step || active.only_renumbers(last.version))
        };
        if let Some(last) = last.as_mut().filter(still_stands) {
            (last.version, last.file) = (active.version, active.file.clone());
            keep(&device, class, last);
        }
        let mut record = HookRecord::following(last, &hook, active.version, &active.file);
        if record.state != HookState::Succeeded {
            attempt(&hook, &active, time_limit, &device, &mut record).await;
        }
        let pause = match record.state {
            HookState::Succeeded => Duration::MAX,
            _ => FIRST_RETRY.saturating_mul(2u32.saturating_pow(record.failures - 1)).min(SLOWEST_RETRY),
        };
        tokio::select! {
            () = async { drop(timeout(pause, changes.wait_for(is_other)).await) } => {}
            // A reload reports what the disk has, which may have had no room for this record.
            Ok(()) = args.changed() => keep(&device, class, &record),
        }
        changes.has_changed().ok()?;
        last = Some(record);
    }
}

async fn attempt(hook: &Program, active: &Active, time_limit: Duration, device: &Device, record: &mut HookRecord) {
    let (class, data) = (&hook.class, &device.data);
    device.handle.tell_of_hooks([(class.clone(), record.clone())]);
    record::write(data, class, record);
    let run = async {
        let (input, mark) = turn::take(&record::lock_path(data, class)).await?;
        let mut command = hook.command(&active.path, active.version, active.sha256.as_deref().unwrap_or_default());
        command.env("DRIFTCAST_RETIRED", if active.sha256.is_none() { "1" } else { "" });
        command.envs(mark.map(|mark| (mark::VARIABLE, mark.to_string())));
        let (running, output) = hook.spawn(command, input)?;
        tokio::spawn(log(class.clone(), output));
        running.succeeds_within(time_limit).await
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
    keep(device, class, record);
}

fn keep(device: &Device, class: &ClassName, record: &HookRecord) {
    record::write(&device.data, class, record);
    device.handle.tell_of_hooks([(class.clone(), record.clone())]);
}

async fn log(class: ClassName, output: pipe::Receiver) {
    let (mut output, mut line) = (BufReader::new(output), Vec::new());
    while let Ok(1..) = (&mut output).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await {
        tracing::info!("the hook of {class} says: {}", program::one_line(&std::mem::take(&mut line)));
    }
}
