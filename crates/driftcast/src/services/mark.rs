//! A number that every process of a hook's run carries, so that it is found even if its keeper was killed.
//!
//! It is the soft limit on file locks, which Linux passes on and shows, but does not enforce. Unlike a file, a group, a
//! parent or a variable, no program sheds that in becoming a daemon.
//!
//! It is made from the times of the run's lock file, which change with each run and each success. So it outlasts the
//! daemon, needs no room on the disk, and differs from that of any service which a successful run has left behind. A
//! restore can put the time of modification back, but not that of the last change.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use sha2::{Digest, Sha256};

/// Gives a keeper its run's mark.
pub const VARIABLE: &str = "DRIFTCAST_KEEPER_MARK";
/// The least that every file system can record.
const TICK: Duration = Duration::from_secs(2);

/// The mark of the last run, unless that succeeded. Fails if a success could not change it, as on a read-only disk.
pub fn unfinished(path: &Path) -> io::Result<u64> {
    of_file(&File::options().write(true).open(path)?)
}

/// The mark for a new run. Fails if a success could not change it.
pub fn begin(lock: &File) -> io::Result<u64> {
    retire(lock)?;
    of_file(lock)
}

fn of_file(lock: &File) -> io::Result<u64> {
    let found = lock.metadata()?;
    let times = [found.mtime(), found.mtime_nsec(), found.ctime(), found.ctime_nsec()];
    let hash = Sha256::digest(format!("{}:{}:{times:?}", found.dev(), found.ino()));
    let number = hash.iter().take(8).fold(0, |number, byte| number << 8 | u64::from(*byte));
    // A 32-bit kernel takes anything larger for no limit.
    Ok(number % (usize::MAX as u64 / 2))
}

/// Lets all that carries the current mark live on.
pub fn retire(lock: &File) -> io::Result<()> {
    lock.set_modified(lock.metadata()?.modified()? + TICK)
}

/// Marks this process and all that it starts.
pub fn wear(mark: u64) -> io::Result<()> {
    Ok(setrlimit(Resource::Locks, Rlimit { current: Some(mark), ..getrlimit(Resource::Locks) })?)
}

pub fn of(pid: Pid) -> Option<u64> {
    let limits = fs::read_to_string(format!("/proc/{}/limits", pid.as_raw_nonzero())).ok()?;
    limits.lines().find_map(|line| line.strip_prefix("Max file locks"))?.split_whitespace().next()?.parse().ok()
}
