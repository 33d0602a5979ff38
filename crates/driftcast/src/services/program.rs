//! An operator's command for a class, as hooks and checks have it: no shell, a time limit, and its own process group.

use std::path::Path;
use std::process::Stdio;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftcast_core::{ClassName, Version};
use rustix::process::{Pid, Signal, kill_process_group};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::systemd;

/// One `CLASS=COMMAND`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub class: ClassName,
    /// The program and its arguments; never empty.
    pub words: Vec<String>,
}

impl FromStr for Program {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (class, command) = text.split_once('=').context("it must be CLASS=COMMAND")?;
        let words = shlex::split(command).context("the command has an unclosed quote")?;
        ensure!(!words.is_empty(), "the command is empty");
        Ok(Self { class: class.trim().parse()?, words })
    }
}

/// Refuses `programs` that could never run. `taken` is the classes that the device activates; empty for all.
pub fn check_classes(role: &str, programs: &[Program], taken: &[ClassName]) -> Result<()> {
    for (index, Program { class, .. }) in programs.iter().enumerate() {
        let is_first = programs[..index].iter().all(|program| program.class != *class);
        ensure!(is_first, "class {class} has two {role}s; put both commands in one script");
        ensure!(taken.is_empty() || taken.contains(class), "class {class} has a {role}, but --class leaves it out");
    }
    Ok(())
}

impl Program {
    pub fn find(&self, role: &str) -> Result<()> {
        let (class, name) = (&self.class, &self.words[0]);
        ensure!(which::which(name).is_ok(), "the {role} of {class} cannot run: {name} is missing or not executable");
        Ok(())
    }

    /// The command for one bundle, which is described in its environment.
    pub fn command(&self, file: &Path, version: Version, sha256: &str) -> Command {
        let mut command = Command::new(&self.words[0]);
        command.args(&self.words[1..]).stdin(Stdio::null()).process_group(0);
        command.env("DRIFTCAST_CLASS", self.class.as_str()).env("DRIFTCAST_FILE", file);
        command.env("DRIFTCAST_VERSION", version.to_string()).env("DRIFTCAST_SHA256", sha256);
        for name in systemd::VARIABLES {
            command.env_remove(name);
        }
        command
    }

    pub fn spawn(&self, mut command: Command) -> Result<Running<'_>> {
        let name = &self.words[0];
        Ok(Running { child: command.spawn().with_context(|| format!("cannot start {name}"))?, name })
    }
}

/// A process group, which is killed if it is given up on: at its time limit, or when the daemon stops.
pub struct Running<'a> {
    child: Child,
    name: &'a str,
}

impl Running<'_> {
    pub async fn succeeds_within(mut self, time_limit: Duration) -> Result<()> {
        let (name, limit) = (self.name, humantime::format_duration(time_limit));
        let ended = timeout(time_limit, self.child.wait()).await.ok();
        let status = ended.with_context(|| format!("{name} timed out after {limit}"))??;
        ensure!(status.success(), "{name} ended with {status}");
        Ok(())
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        // There is no id once the child has been waited for, so a reused id is never signalled.
        if let Some(leader) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process_group(leader, Signal::KILL);
        }
    }
}
