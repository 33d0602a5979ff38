//! Keeps two runs of one hook from overlapping, even when the daemon that began the first has been killed.
//!
//! A run's input is an empty file that the daemon has locked. Its [`keeper`] unlocks it after a success, and otherwise
//! holds it until all of the run has ended. If the keeper was killed too, the orphans that hold the lock are ended here,
//! or they could install old policy last.

use std::fs::{self, File, Metadata, Permissions, TryLockError};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::fs::OFlags;
use rustix::process::{Pid, Signal, getpid, kill_process};
use tokio::time::Instant;

use crate::services::keeper;
use crate::services::program::END_LIMIT;

const PAUSE: Duration = Duration::from_millis(20);
/// Whoever can open the file can lock it.
const MODE: u32 = 0o600;

/// The input for a hook's next run, once no earlier one is left. It has no lock if a full disk has no room for the
/// file, since the hook matters more.
pub async fn take(path: &Path) -> Result<Stdio> {
    let create = |_| File::options().write(true).create_new(true).mode(MODE).open(path).and_then(|_| File::open(path));
    let Ok(file) = File::open(path).or_else(create) else { return Ok(Stdio::null()) };
    let (lock, deadline) = (file.metadata()?, Instant::now() + END_LIMIT);
    if lock.mode() & 0o777 != MODE {
        let _ = file.set_permissions(Permissions::from_mode(MODE));
    }
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file.into()),
            Err(TryLockError::WouldBlock) => kill_orphans(&lock),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        ensure!(Instant::now() < deadline, "an earlier run is still going, and cannot be ended");
        tokio::time::sleep(PAUSE).await;
    }
}

/// Kills everyone who has inherited the lock, keepers aside, with their groups and their descendants. The kernel is
/// asked, since an id that was saved might be another process's by now.
fn kill_orphans(lock: &Metadata) {
    let is_holder = |pid| {
        let held = descriptors_holding(pid, lock);
        !held.is_empty() && !held.iter().any(|descriptor| descriptor.ends_with("1"))
    };
    let own_group = parent_and_group(getpid()).map(|(_, group)| group);
    let (mut orphans, mut groups) = (Vec::new(), Vec::new());
    // Each is stopped until all are found, so that it neither starts another nor leaves its children to a new parent.
    loop {
        let found = orphans.len();
        for pid in keeper::processes().filter(|_| is_own_namespace()) {
            if !orphans.contains(&pid)
                && let Some((parent, group)) = parent_and_group(pid)
                && Some(group) != own_group
                && (groups.contains(&group) || parent.is_some_and(|it| orphans.contains(&it)) || is_holder(pid))
                // Another user's cannot be stopped, and might go on starting processes.
                && kill_process(pid, Signal::STOP).is_ok()
            {
                orphans.push(pid);
                groups.push(group);
            }
        }
        if orphans.len() == found {
            break;
        }
    }
    for pid in orphans.into_iter().rev() {
        let _ = kill_process(pid, Signal::KILL);
    }
}

fn parent_and_group(pid: Pid) -> Option<(Option<Pid>, Pid)> {
    let stat = fs::read(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    // The program's name comes first, and may hold any byte.
    let stat = String::from_utf8_lossy(&stat);
    let mut ids = stat.rsplit_once(')')?.1.split_whitespace().skip(1).map(|id| Pid::from_raw(id.parse().ok()?));
    Some((ids.next()?, ids.next()??))
}

fn descriptors_holding(pid: Pid, lock: &Metadata) -> Vec<PathBuf> {
    let process = PathBuf::from(format!("/proc/{}", pid.as_raw_nonzero()));
    let holds = |descriptor: &fs::DirEntry| {
        let info = fs::read_to_string(descriptor.path()).ok()?;
        let field = |name| info.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        // A service that a finished run left behind has the same file, but without the lock.
        field("lock:")?;
        // A child of the daemon has all of its files until it has started its program.
        let is_inherited = u32::from_str_radix(field("flags:")?, 8).ok()? & OFlags::CLOEXEC.bits() == 0;
        let file = process.join("fd").join(descriptor.file_name()).metadata().ok()?;
        (is_inherited && (file.dev(), file.ino()) == (lock.dev(), lock.ino())).then(|| descriptor.path())
    };
    process.join("fdinfo").read_dir().into_iter().flatten().flatten().filter_map(|entry| holds(&entry)).collect()
}

/// Whether the ids in `/proc` are the ones that this process signals by.
fn is_own_namespace() -> bool {
    fs::read_link("/proc/self").is_ok_and(|id| id == Path::new(&std::process::id().to_string()))
}
