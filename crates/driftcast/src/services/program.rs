//! An operator's command for a class, as hooks and checks have it: no shell, a time limit, and a [`keeper`].

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::{ClassName, Version};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::net::unix::pipe;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::{executable, keeper, systemd};

/// A killed process ends within a moment, unless it is another user's or waits for a disk.
pub const END_LIMIT: Duration = Duration::from_secs(1);
/// How long a run's last output and its keeper are waited for. Both stay while something that it started lives.
pub const LAST_OUTPUT: Duration = Duration::from_millis(100);

/// One `CLASS=COMMAND`. A config file puts its directory and a NUL first, which no command line can.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    pub class: ClassName,
    /// The program and its arguments; never empty.
    pub words: Vec<String>,
    /// Where it was given, and so where it runs: any of its words may be a path from there.
    /// Left out, also of a checksum, if that is not known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dir: Option<PathBuf>,
    #[serde(skip)]
    pub is_from_config: bool,
}

impl PartialEq for Program {
    fn eq(&self, other: &Self) -> bool {
        (&self.class, &self.words, &self.dir) == (&other.class, &other.words, &other.dir)
    }
}

impl FromStr for Program {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (dir, text) = text.split_once('\0').map_or((None, text), |(dir, text)| (Some(dir.into()), text));
        let (class, command) = text.split_once('=').context("it must be CLASS=COMMAND")?;
        let words = shlex::split(command).context("the command has an unclosed quote")?;
        ensure!(!words.is_empty(), "the command is empty");
        let is_from_config = dir.is_some();
        // It is saved as text.
        let dir = dir.or_else(|| std::env::current_dir().ok().filter(|dir| dir.to_str().is_some()));
        Ok(Self { class: class.trim().parse()?, words, dir, is_from_config })
    }
}

/// Refuses `programs` that could never run.
pub fn check_classes(role: &str, programs: &[Program], may_run: impl Fn(&ClassName) -> bool) -> Result<()> {
    for (index, Program { class, .. }) in programs.iter().enumerate() {
        let is_first = programs[..index].iter().all(|program| program.class != *class);
        ensure!(is_first, "class {class} has two {role}s; put both commands in one script");
        ensure!(may_run(class), "class {class} has a {role}, but --class leaves it out");
    }
    Ok(())
}

impl Program {
    /// Whether this saved command is `other` in the same directory, by whatever path. One that was saved without its
    /// directory is known by its words.
    pub fn runs_as(&self, other: &Self) -> bool {
        let real_dir = |it: &Self| it.dir.clone().map(|dir| dir.canonicalize().unwrap_or(dir));
        (&self.class, &self.words) == (&other.class, &other.words)
            && (self.dir.is_none() || real_dir(self) == real_dir(other))
    }

    /// Fails if the kernel could not start it.
    pub fn find(&self, role: &str) -> Result<()> {
        let dir = self.dir.clone().map_or_else(std::env::current_dir, Ok)?;
        executable::check(self.words[0].as_ref(), &dir)
            .with_context(|| format!("the {role} of {} cannot run", self.class))
    }

    /// The command for one bundle, which is described in its environment.
    pub fn command(&self, file: &Path, version: Version, sha256: &str) -> Command {
        let mut command = Command::new("/proc/self/exe");
        command.arg0(keeper::NAME).arg(self.dir.clone().unwrap_or_default()).args(&self.words).process_group(0);
        command.env("DRIFTCAST_CLASS", self.class.as_str()).env("DRIFTCAST_FILE", file);
        command.env("DRIFTCAST_VERSION", version.to_string()).env("DRIFTCAST_SHA256", sha256);
        for name in systemd::VARIABLES {
            command.env_remove(name);
        }
        command
    }

    /// Returns the run, and all that it prints.
    pub fn spawn(&self, mut command: Command, input: impl Into<Stdio>) -> Result<(Running<'_>, pipe::Receiver)> {
        let (name, (output, writer)) = (&self.words[0], std::io::pipe()?);
        let (line, keepers_end) = std::os::unix::net::UnixStream::pair()?;
        line.set_nonblocking(true)?;
        command.stdin(OwnedFd::from(keepers_end)).stdout(input).stderr(writer);
        let keeper = command.spawn().with_context(|| format!("cannot start {name}"))?;
        Ok((Running { keeper, line: UnixStream::from_std(line)?, name }, pipe::Receiver::from_owned_fd(output.into())?))
    }
}

/// A run, all of which is killed if it fails or is given up on: at its time limit, or when this is dropped.
pub struct Running<'a> {
    keeper: Child,
    line: UnixStream,
    name: &'a str,
}

impl Running<'_> {
    pub async fn succeeds_within(mut self, time_limit: Duration) -> Result<()> {
        let (name, mut verdict) = (self.name, String::new());
        let Ok(heard) = timeout(time_limit, self.line.read_to_string(&mut verdict)).await else {
            let _ = self.line.shutdown().await;
            let _ = timeout(END_LIMIT, self.keeper.wait()).await;
            bail!("{name} timed out after {}", humantime::format_duration(time_limit));
        };
        let _ = timeout(LAST_OUTPUT, self.keeper.wait()).await;
        ensure!(heard? > 0, "{name} was cut short");
        ensure!(verdict == keeper::SUCCESS, "{verdict}");
        Ok(())
    }
}

/// Output as one line, which cannot steer a terminal.
pub fn one_line(output: &[u8]) -> String {
    String::from_utf8_lossy(output).replace(char::is_control, " ").split_whitespace().collect::<Vec<_>>().join(" ")
}
