//! A lock on a directory that a paused process cannot keep.
//!
//! The holder locks an empty folder in the directory, and keeps changing that folder's date. A waiter that sees no
//! change for long enough puts a new folder in its place. The holder also shares the lock on the directory itself, so a
//! lease and [`Disk::lock`](super::Disk::lock) exclude each other.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use super::if_present;
use super::real::Held;

const RENEWAL_PERIOD: Duration = Duration::from_secs(1);
/// How long a lease lasts without a renewal.
const TERM: Duration = Duration::from_secs(5);

/// Its holder may lose it at any moment, and must write in a way that the next holder can cancel.
pub struct Lease {
    path: PathBuf,
    number: u64,
    _renewal: Sender<()>,
    _locks: [Held; 2],
}

/// What a waiter has seen of the holder: its folder's number and date, and since when.
#[derive(Default)]
pub struct LeaseWatch(Option<((u64, SystemTime), Instant)>);

impl Lease {
    /// The folder that the holder of a lease on `dir` locks.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("lease")
    }

    pub(super) fn try_take(dir: &Path, watch: &mut LeaseWatch) -> io::Result<Self> {
        let (shared, path) = (Held(File::open(dir)?), Self::path(dir));
        shared.0.try_lock_shared()?;
        let folder = Held(open_or_make(&path)?);
        let found = folder.0.metadata()?;
        match folder.0.try_lock() {
            Err(TryLockError::WouldBlock) if watch.has_lapsed((found.ino(), found.modified()?)) => {
                if_present(fs::remove_dir(&path))?;
                return Err(ErrorKind::WouldBlock.into());
            }
            locked => locked?,
        }
        // A limit on threads also gives `WouldBlock`, which would pass for another holder.
        let _renewal = renew(folder.0.try_clone()?).map_err(io::Error::other)?;
        let lease = Self { path, number: found.ino(), _renewal, _locks: [folder, shared] };
        if lease.is_held()? { Ok(lease) } else { Err(ErrorKind::WouldBlock.into()) }
    }

    /// No other lease on the directory has this number while this one exists, even once it is lost.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Whether nobody has taken it away so far.
    pub fn is_held(&self) -> io::Result<bool> {
        Ok(if_present(fs::metadata(&self.path))?.is_some_and(|found| found.ino() == self.number))
    }
}

impl LeaseWatch {
    fn has_lapsed(&mut self, seen: (u64, SystemTime)) -> bool {
        self.0.take_if(|(last, _)| *last != seen);
        self.0.get_or_insert_with(|| (seen, Instant::now())).1.elapsed() > TERM
    }
}

fn open_or_make(folder: &Path) -> io::Result<File> {
    if let Some(opened) = if_present(File::open(folder))? {
        return Ok(opened);
    }
    match fs::create_dir(folder) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => File::open(folder),
    }
}

/// Renews until the result is dropped. It has its own thread, so that a holder on a slow disk keeps its lease.
fn renew(folder: File) -> io::Result<Sender<()>> {
    let (until_dropped, dropped) = mpsc::channel();
    thread::Builder::new().spawn(move || {
        while dropped.recv_timeout(RENEWAL_PERIOD) == Err(RecvTimeoutError::Timeout) {
            let _ = folder.set_modified(SystemTime::now());
        }
    })?;
    Ok(until_dropped)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, RealDisk, Wait};

    fn take_within(dir: &Path, limit: Duration) -> Option<Lease> {
        let (began, mut watch) = (Instant::now(), LeaseWatch::default());
        let tries = std::iter::repeat_with(|| thread::sleep(Duration::from_millis(10)));
        tries.take_while(|()| began.elapsed() < limit).find_map(|()| Lease::try_take(dir, &mut watch).ok())
    }

    #[test]
    fn a_lease_is_taken_away_only_once_its_renewals_stop() {
        let dir = tempfile::tempdir().unwrap();
        let mut first = take_within(dir.path(), 10 * TERM).unwrap();
        assert!(take_within(dir.path(), TERM + 2 * RENEWAL_PERIOD).is_none());
        first._renewal = mpsc::channel().0;
        let second = take_within(dir.path(), 10 * TERM).unwrap();
        assert_eq!((first.is_held().unwrap(), second.is_held().unwrap()), (false, true));
    }

    #[test]
    fn a_lease_and_a_plain_lock_exclude_each_other() {
        let dir = tempfile::tempdir().unwrap();
        let lease = || Lease::try_take(dir.path(), &mut LeaseWatch::default());
        let held = lease().unwrap();
        assert!(RealDisk.lock(dir.path(), Wait::No).is_err());
        drop(held);
        let _lock = RealDisk.lock(dir.path(), Wait::No).unwrap();
        assert!(lease().is_err());
    }
}
