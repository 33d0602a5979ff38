//! Waiting for a lock. A process that is stuck while it holds one must not hang the others in silence.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use driftcast_store::disk::Lease;
use driftcast_store::{Disk, Lock, Wait};

use crate::error::{At, LOCK_LIMIT};
use crate::{IssuerError, Result};

const SILENT_WAIT: Duration = Duration::from_secs(2);
const RETRY_PERIOD: Duration = Duration::from_millis(1);

pub(crate) fn take(disk: &dyn Disk, dir: &Path) -> Result<Lock> {
    take_within(disk, dir, LOCK_LIMIT)
}

pub(crate) fn take_within(disk: &dyn Disk, dir: &Path, limit: Duration) -> Result<Lock> {
    retry(dir, limit, || disk.lock(dir, Wait::No))
}

/// Repeats an `attempt` to lock `path` while another process has it.
pub(crate) fn retry<T>(path: &Path, limit: Duration, mut attempt: impl FnMut() -> io::Result<T>) -> Result<T> {
    let (began, mut is_told) = (Instant::now(), false);
    loop {
        match attempt() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(RETRY_PERIOD),
            lock => return lock.at(path),
        }
        if began.elapsed() > limit {
            return Err(IssuerError::Locked(path.into(), holder(&Lease::path(path)).or_else(|| holder(path))));
        }
        if began.elapsed() > SILENT_WAIT && !std::mem::replace(&mut is_told, true) {
            tracing::warn!("waiting for another process to unlock {}", path.display());
        }
    }
}

/// The process that has `dir` locked, if this one may see it.
fn holder(dir: &Path) -> Option<u32> {
    let identity = |path: &Path| fs::metadata(path).ok().map(|found| (found.dev(), found.ino()));
    let locked = identity(dir)?;
    // Some file systems give the list another device number than `stat`, so the holder's open files decide.
    let has_it_open = |id: &u32| {
        let mut files = fs::read_dir(format!("/proc/{id}/fd")).into_iter().flatten().flatten();
        files.any(|file| identity(&file.path()) == Some(locked))
    };
    let inode = format!(":{}", locked.1);
    fs::read_to_string("/proc/locks").ok()?.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "FLOCK", _, "WRITE", id, file, ..] if file.ends_with(&inode) => id.parse().ok().filter(has_it_open),
        _ => None,
    })
}
