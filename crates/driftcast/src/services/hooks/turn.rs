//! Keeps two runs of one hook from overlapping, even when the daemon that began the first has been killed.
//!
//! A run's input is an empty file that the daemon has locked. Its [`keeper`] unlocks it after a success, and otherwise
//! holds it until all of the run has ended. If the keeper was killed too, the orphans that hold the lock or carry the
//! run's [`mark`] are ended here, or they could install old policy last.

use std::fs::{self, File, Metadata, Permissions, TryLockError};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::fs::OFlags;
use rustix::process::{Pid, Signal, getpid, kill_process};
use tokio::time::Instant;

use crate::services::program::END_LIMIT;
use crate::services::{keeper, mark};

const PAUSE: Duration = Duration::from_millis(20);
/// Whoever can open the file can lock it.
const MODE: u32 = 0o600;

/// The input and the mark for a hook's next run, once no earlier one is left. It has no lock if a full disk has no room
/// for the file, since the hook matters more.
pub async fn take(path: &Path) -> Result<(Stdio, Option<u64>)> {
    let create = |_| File::options().write(true).create_new(true).mode(MODE).open(path).and_then(|_| File::open(path));
    let Ok(file) = File::open(path).or_else(create) else { return Ok((Stdio::null(), None)) };
    let (lock, deadline) = (file.metadata()?, Instant::now() + END_LIMIT);
    if lock.mode() & 0o777 != MODE {
        let _ = file.set_permissions(Permissions::from_mode(MODE));
    }
    loop {
        match file.try_lock() {
            Ok(()) => {
                // Only under the lock, since a keeper that lives may yet see its run succeed.
                let mark = mark::unfinished(path).ok();
                if mark.is_none() || !kill_orphans(|pid| mark::of(pid) == mark) {
                    let mark = mark::begin(&file).ok();
                    return Ok((file.into(), mark));
                }
            }
            Err(TryLockError::WouldBlock) => _ = kill_orphans(|pid| has_inherited(pid, &lock)),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
        ensure!(Instant::now() < deadline, "an earlier run is still going, and cannot be ended");
        tokio::time::sleep(PAUSE).await;
    }
}

/// Whether the process holds the lock, and is no keeper.
fn has_inherited(pid: Pid, lock: &Metadata) -> bool {
    let held = descriptors_holding(pid, lock);
    !held.is_empty() && !held.iter().any(|descriptor| descriptor.ends_with("1"))
}

/// Kills the orphans, with their groups and their descendants, and returns whether any was alive. The kernel is asked,
/// since an id that was saved might be another process's by now.
fn kill_orphans(is_orphan: impl Fn(Pid) -> bool) -> bool {
    let own_group = Process::read(getpid()).map(|own| own.group);
    let (mut orphans, mut groups) = (Vec::new(), Vec::new());
    let mut was_any_alive = false;
    // Each is stopped until all are found, so that it neither starts another nor leaves its children to a new parent.
    loop {
        let found = orphans.len();
        for pid in keeper::processes().filter(|_| is_own_namespace()) {
            if !orphans.contains(&pid)
                && let Some(Process { parent, group, has_ended }) = Process::read(pid)
                && Some(group) != own_group
                && (groups.contains(&group) || parent.is_some_and(|it| orphans.contains(&it)) || is_orphan(pid))
                // Another user's cannot be stopped, and might go on starting processes.
                && kill_process(pid, Signal::STOP).is_ok()
            {
                orphans.push(pid);
                groups.push(group);
                was_any_alive |= !has_ended;
            }
        }
        if orphans.len() == found {
            break;
        }
    }
    for pid in orphans.into_iter().rev() {
        let _ = kill_process(pid, Signal::KILL);
    }
    was_any_alive
}

struct Process {
    parent: Option<Pid>,
    group: Pid,
    /// Its parent may never wait for it.
    has_ended: bool,
}

impl Process {
    fn read(pid: Pid) -> Option<Self> {
        let stat = fs::read(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
        // The program's name comes first, and may hold any byte.
        let stat = String::from_utf8_lossy(&stat);
        let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
        let has_ended = matches!(fields.next()?, "Z" | "X");
        let mut ids = fields.map(|id| Pid::from_raw(id.parse().ok()?));
        Some(Self { parent: ids.next()?, group: ids.next()??, has_ended })
    }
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
