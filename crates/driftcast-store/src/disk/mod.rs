//! The few file operations that Driftcast needs, and what each promises across a power cut.
//!
//! A file's bytes are durable after [`Disk::sync_file`]. Its name is durable only after
//! [`Disk::sync_dir`] of the directory that holds it. Until then, any subset of the changes may
//! survive, in any order, except that a rename is never half done.

#[cfg(feature = "fake-disks")]
mod cuttable;
#[cfg(feature = "fake-disks")]
mod fake;
#[cfg(feature = "fake-disks")]
mod fake_file;
mod inode;
mod lease;
mod mounts;
mod overlay;
mod real;
#[cfg(feature = "fake-disks")]
mod unsynced;

use std::any::Any;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use driftcast_format::Blob;

#[cfg(feature = "fake-disks")]
pub use cuttable::CuttableDisk;
#[cfg(feature = "fake-disks")]
pub use fake::{FakeDisk, Splitter};
pub use inode::Inode;
pub use lease::{Lease, LeaseWatch};
pub use real::RealDisk;

/// How a sync fails on a directory that we may not list, on a read-only image such as squashfs, or on a disk that has
/// turned read-only. Nothing that this program does can make what is in such a directory more durable.
const NEVER_SYNCABLE: [io::ErrorKind; 3] =
    [io::ErrorKind::PermissionDenied, io::ErrorKind::InvalidInput, io::ErrorKind::ReadOnlyFilesystem];

/// A file system. Errors use the usual kinds: `NotFound`, `StorageFull`, `WouldBlock`.
pub trait Disk: Send + Sync {
    /// The part of `range` that lies inside the file.
    fn read_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes>;

    /// Makes a new file, first unlinking any other of that name. Neither atomic nor durable: a
    /// failure may leave part of the file.
    fn write(&self, path: &Path, bytes: Bytes, access: Access) -> io::Result<()>;

    /// Extends an existing file. A failure may leave part of `bytes`.
    fn append(&self, path: &Path, bytes: Bytes) -> io::Result<()>;

    /// After a failure the unsynced bytes may be gone for good, even if a later sync succeeds.
    fn sync_file(&self, path: &Path) -> io::Result<()>;

    /// Makes the names in a directory durable.
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;

    /// Does several syncs whose order does not matter. A real disk waits for them all at once.
    fn sync_together(&self, syncs: &[Unsynced<'_>]) -> io::Result<()> {
        syncs.iter().try_for_each(|unsynced| unsynced.sync(self))
    }

    /// Moves a file, replacing `to` atomically. Durable once the directory of `to` is synced.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Unlinks a file.
    fn remove(&self, path: &Path) -> io::Result<()>;

    /// Makes one directory, whose parent must exist.
    fn create_dir(&self, dir: &Path, access: Access) -> io::Result<()>;

    /// A directory's entries, sorted by name.
    fn list(&self, dir: &Path) -> io::Result<Vec<Entry>>;

    /// Takes an exclusive lock on an existing directory or file. It needs no free space, and ends
    /// when the guard is dropped or the process dies.
    fn lock(&self, path: &Path, wait: Wait) -> io::Result<Lock>;

    /// Takes a lease on a directory, or fails with `WouldBlock`. Tries with one watch outlast a paused holder. A
    /// simulated disk has no leases, since nothing is paused there.
    fn lease(&self, _dir: &Path, _watch: &mut LeaseWatch) -> io::Result<Lease> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// What tells a file from a copy of it, if the disk can say. It outlives renames, appends and changes of owner.
    fn identity(&self, _path: &Path) -> io::Result<Option<String>> {
        Ok(None)
    }

    /// As [`Self::identity`], for a caller that must not take a file for a copy because it was mounted again.
    fn inode(&self, _path: &Path) -> io::Result<Option<Inode>> {
        Ok(None)
    }

    /// Gives a file another name, if the disk has hard links.
    fn link(&self, _from: &Path, _to: &Path) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// How many names a file has, if the disk has hard links.
    fn link_count(&self, _path: &Path) -> io::Result<Option<u64>> {
        Ok(None)
    }

    /// Sets a file's time of modification to now, if the disk keeps one.
    fn touch(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    /// Lets a file's owner write to it.
    fn allow_writes(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    /// What tells this boot of the machine from others. A simulated disk has none.
    fn boot_id(&self) -> Option<Bytes> {
        None
    }

    /// If the next boot will undo every change to `dir` and bring older files back: what tells this boot from others.
    fn reverts_at_boot(&self, _dir: &Path) -> Option<Bytes> {
        None
    }

    /// Whether `dir` is known to be the top directory of a mounted file system, and so is no bare mount point.
    fn is_top_of_file_system(&self, _dir: &Path) -> bool {
        false
    }

    /// The [top directory](Self::is_top_of_file_system) of the file system that `dir` is on, or would be made on.
    /// One in RAM gives none, since each boot empties it.
    fn top_above(&self, _dir: &Path) -> Option<PathBuf> {
        None
    }

    /// How much more this process may write under `dir`, if the disk can say.
    fn free_bytes(&self, _dir: &Path) -> Option<u64> {
        None
    }

    /// The machine's clock, which may be wrong. A simulated disk has none.
    fn now(&self) -> Option<driftcast_format::Timestamp> {
        None
    }

    /// Gives a passing fault time to pass. A simulated disk takes none.
    fn pause(&self, _time: Duration) {}

    /// The file as it is now, whatever happens to its name later. A real disk reads it only as it is used.
    fn open(&self, path: &Path) -> io::Result<Blob> {
        self.read(path).map(Blob::from)
    }

    /// The whole file.
    fn read(&self, path: &Path) -> io::Result<Bytes> {
        self.read_range(path, 0..u64::MAX)
    }

    /// The whole file, or `None` if there is none.
    fn read_if_present(&self, path: &Path) -> io::Result<Option<Bytes>> {
        if_present(self.read(path))
    }

    /// Everything under `dir`, parents first. A missing directory is empty.
    fn walk(&self, dir: &Path) -> io::Result<Vec<(PathBuf, Entry)>> {
        let mut found = Vec::new();
        for entry in if_present(self.list(dir))?.unwrap_or_default() {
            let path = dir.join(&entry.name);
            let below = if entry.is_dir { self.walk(&path)? } else { Vec::new() };
            found.push((path, entry));
            found.extend(below);
        }
        Ok(found)
    }

    /// Replaces a file atomically and durably, by way of [`temp_path`]. After a failure the file
    /// is whole, but may be either the old or the new one.
    fn replace(&self, path: &Path, bytes: Bytes, access: Access) -> io::Result<()> {
        let temp = temp_path(path);
        let placed = self
            .write(&temp, bytes, access)
            .and_then(|()| self.sync_file(&temp))
            .and_then(|()| self.rename(&temp, path));
        if placed.is_err() {
            // Gives the space back. If this fails too, the next attempt overwrites the file.
            let _ = self.remove(&temp);
        }
        placed?;
        self.sync_dir(parent(path))
    }

    /// Makes a directory and its missing ancestors, durably.
    fn create_dir_all(&self, dir: &Path, access: Access) -> io::Result<()> {
        let created = match self.create_dir(dir, access) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && parent(dir) != dir => {
                self.create_dir_all(parent(dir), Access::Public)?;
                self.create_dir(dir, access)
            }
            other => other,
        };
        match created {
            // Another process may be making it too, or an earlier attempt may have stopped before its sync.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => if_syncable(self.sync_dir(parent(dir))),
            created => created.and_then(|()| self.sync_dir(parent(dir))),
        }
    }
}

/// What one sync makes durable.
#[derive(Clone, Copy, Debug)]
pub enum Unsynced<'a> {
    /// A file's bytes.
    File(&'a Path),
    /// A directory's names.
    Dir(&'a Path),
}

impl Unsynced<'_> {
    fn sync(self, disk: &(impl Disk + ?Sized)) -> io::Result<()> {
        match self {
            Self::File(path) => disk.sync_file(path),
            Self::Dir(dir) => disk.sync_dir(dir),
        }
    }
}

/// Who may read a new file or directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Everyone, within the process's umask.
    Public,
    /// The owner, and for reading the owner's group: mode 0640, or 0750 for a directory.
    Group,
    /// The owner alone: mode 0600, or 0700 for a directory.
    Private,
}

/// What [`Disk::lock`] does when someone else holds the lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Block.
    UntilFree,
    /// Fail with `WouldBlock`.
    No,
}

/// One name in a directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Without the directory.
    pub name: String,
    /// Zero for a directory.
    pub len_bytes: u64,
    /// Whether it is a directory.
    pub is_dir: bool,
}

/// What a listing of a directory or a bucket says of a file. It changes when the file is written again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// When it was last written, by the store's clock.
    pub modified: Option<SystemTime>,
    /// Its length.
    pub len: u64,
    /// The store's own name for its content, if it has one.
    pub tag: Option<String>,
}

/// A directory tree as it once was, which a test disk can put back.
#[cfg(feature = "fake-disks")]
#[derive(Clone, Debug)]
pub struct Snapshot {
    dir: PathBuf,
    /// Parents first; `None` is a directory.
    entries: Vec<(PathBuf, Option<Bytes>)>,
}

/// Holds a lock until dropped.
#[derive(Debug)]
pub struct Lock {
    _guard: Box<dyn Any + Send + Sync>,
}

impl Lock {
    /// A lock that lasts as long as `guard`.
    pub fn new(guard: impl Any + Send + Sync) -> Self {
        Self { _guard: Box::new(guard) }
    }
}

/// Where [`Disk::replace`] stages a file: its name with `.tmp` added.
pub fn temp_path(path: &Path) -> PathBuf {
    path.with_added_extension("tmp")
}

/// Turns `NotFound` into `None`.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// For the sync of what an earlier process may have left unsynced.
pub(crate) fn if_syncable(synced: io::Result<()>) -> io::Result<()> {
    synced.or_else(|error| if NEVER_SYNCABLE.contains(&error.kind()) { Ok(()) } else { Err(error) })
}

/// The directory that holds `path`.
pub fn parent(path: &Path) -> &Path {
    match path.parent() {
        Some(dir) if dir.as_os_str().is_empty() => Path::new("."),
        Some(dir) => dir,
        None => path,
    }
}
