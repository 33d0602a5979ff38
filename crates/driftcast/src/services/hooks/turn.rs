//! Keeps two runs of one hook from overlapping, even when the daemon that began the first has been killed.
//!
//! A run's standard input is an empty file that the daemon has locked. The daemon unlocks it when the run ends, so
//! a lock that is still held at the next run is held by an orphan, which could otherwise install old policy last.

use std::fs::{self, File, Metadata, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, bail};
use rustix::process::{Pid, Signal, getpgid, getpgrp, kill_process_group};

/// A killed process ends within a moment, unless it is another user's or waits for a disk.
const LOOKS: u32 = 50;
const PAUSE: Duration = Duration::from_millis(20);

/// The right to run a hook. It has no lock if a full disk has no room for the file, since the hook matters more.
pub struct Turn(Option<File>);

impl Turn {
    /// Ends any earlier run that outlived its daemon, and fails if it cannot.
    pub async fn take(path: &Path) -> Result<Self> {
        let _ = File::create_new(path);
        let Ok(file) = File::open(path) else { return Ok(Self(None)) };
        for _ in 0..LOOKS {
            match file.try_lock() {
                Ok(()) => return Ok(Self(Some(file))),
                Err(TryLockError::WouldBlock) => kill_groups_reading(&file.metadata()?)?,
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
            tokio::time::sleep(PAUSE).await;
        }
        bail!("a run that outlived an earlier daemon is still going, and cannot be ended")
    }

    pub fn as_stdin(&self) -> io::Result<Stdio> {
        self.0.as_ref().map_or(Ok(Stdio::null()), |file| file.try_clone().map(Stdio::from))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        // Closing would not do: a service that the hook has started may keep the file open.
        if let Some(file) = &self.0 {
            let _ = file.unlock();
        }
    }
}

/// Kills the process group of everyone who holds the lock through standard input. The kernel is asked, since an id
/// that was saved might be another process's by now.
fn kill_groups_reading(lock: &Metadata) -> io::Result<()> {
    for process in fs::read_dir("/proc")?.flatten() {
        let Some(pid) = process.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?)) else {
            continue;
        };
        let is_lock = |input: Metadata| (input.dev(), input.ino()) == (lock.dev(), lock.ino());
        // A service that a finished run left behind has the same file, but without the lock.
        let is_locked = |info: String| info.lines().any(|line| line.starts_with("lock:"));
        if fs::metadata(process.path().join("fd/0")).is_ok_and(is_lock)
            && fs::read_to_string(process.path().join("fdinfo/0")).is_ok_and(is_locked)
            && is_own_namespace()
            && let Ok(group) = getpgid(Some(pid))
            && group != getpgrp()
        {
            let _ = kill_process_group(group, Signal::KILL);
        }
    }
    Ok(())
}

/// Whether the ids in `/proc` are the ones that this process signals by.
fn is_own_namespace() -> bool {
    fs::read_link("/proc/self").is_ok_and(|id| id == Path::new(&std::process::id().to_string()))
}
