//! The operating system's file system.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::panic::resume_unwind;
use std::path::Path;
use std::thread;

use bytes::Bytes;
use driftcast_format::{Blob, ReadAt};

use super::{Access, Disk, Entry, Inode, Lease, LeaseWatch, Lock, Unsynced, Wait, if_present};

/// A thread that only waits for a sync needs little, and a small device's limit on address space counts all of it.
const SYNC_STACK_BYTES: usize = 64 << 10;

/// Real files.
#[derive(Clone, Copy, Debug, Default)]
pub struct RealDisk;

impl RealDisk {
    /// Whether the file system of `dir` is known to be read-only for every process.
    pub fn is_read_only(dir: &Path) -> bool {
        super::mounts::is_read_only(dir)
    }

    /// An open file's bytes, up to its present length.
    pub fn blob(file: File) -> io::Result<Blob> {
        let len = file.metadata()?.len();
        Ok(Blob::in_file(OpenFile(file), len))
    }
}

struct OpenFile(File);

impl ReadAt for OpenFile {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; usize::try_from(range.end - range.start).map_err(io::Error::other)?];
        self.0.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes.into())
    }
}

impl Disk for RealDisk {
    fn boot_id(&self) -> Option<Bytes> {
        Some(fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default().into())
    }

    fn reverts_at_boot(&self, dir: &Path) -> Option<Bytes> {
        super::overlay::is_in_ram(dir).then(|| self.boot_id())?
    }

    fn is_top_of_file_system(&self, dir: &Path) -> bool {
        super::mounts::is_top_of_file_system(dir)
    }

    fn top_above(&self, dir: &Path) -> Option<std::path::PathBuf> {
        super::mounts::top_above(dir)
    }

    fn free_bytes(&self, dir: &Path) -> Option<u64> {
        // A file system with no set size, such as ramfs, reports no blocks at all.
        let stats = rustix::fs::statvfs(dir).ok().filter(|stats| stats.f_blocks > 0)?;
        let blocks = if rustix::process::geteuid().is_root() { stats.f_bfree } else { stats.f_bavail };
        Some(blocks.saturating_mul(stats.f_frsize))
    }

    fn now(&self) -> Option<driftcast_format::Timestamp> {
        let unix_ms = std::time::UNIX_EPOCH.elapsed().ok()?.as_millis();
        Some(driftcast_format::Timestamp::from_unix_ms(unix_ms.try_into().ok()?))
    }

    fn inode(&self, path: &Path) -> io::Result<Option<Inode>> {
        Inode::of(path).map(Some)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn link_count(&self, path: &Path) -> io::Result<Option<u64>> {
        Ok(Some(fs::metadata(path)?.nlink()))
    }

    fn touch(&self, path: &Path) -> io::Result<()> {
        // The daemon suspects a file whose last change is no later than this time, and the kernel dates changes by the tick.
        const LONGEST_TICK: std::time::Duration = std::time::Duration::from_millis(11);
        fs::File::open(path)?.set_modified(std::time::SystemTime::now() - LONGEST_TICK)
    }

    fn allow_writes(&self, path: &Path) -> io::Result<()> {
        fs::set_permissions(path, fs::Permissions::from_mode(fs::metadata(path)?.mode() | 0o200))
    }

    fn pause(&self, time: std::time::Duration) {
        std::thread::sleep(time);
    }

    fn read_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        let mut file = File::open(path)?;
        let end = range.end.min(file.metadata()?.len());
        let start = range.start.min(end);
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(usize::try_from(end - start).map_err(io::Error::other)?)?;
        file.seek(SeekFrom::Start(start))?;
        file.take(end - start).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    fn open(&self, path: &Path) -> io::Result<Blob> {
        Self::blob(File::open(path)?)
    }

    fn write(&self, path: &Path, bytes: Bytes, access: Access) -> io::Result<()> {
        // A file that was reused would keep its mode, and change under anyone who has it open.
        if_present(fs::remove_file(path))?;
        let mode = match access {
            Access::Public => 0o644,
            Access::Group => 0o640,
            Access::Private => 0o600,
        };
        OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?.write_all(&bytes)
    }

    fn append(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
        let mut file = OpenOptions::new().append(true).open(path)?;
        let len = file.metadata()?.len();
        // Otherwise each try on a full disk would keep what room has come back.
        file.write_all(&bytes).inspect_err(|_| drop(file.set_len(len)))
    }

    /// Inode numbers are used again, so the time of birth is added where the file system keeps one.
    fn identity(&self, path: &Path) -> io::Result<Option<String>> {
        let found = fs::metadata(path)?;
        let born = found.created().ok().and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok());
        Ok(Some(format!("{}-{}", found.ino(), born.unwrap_or_default().as_nanos())))
    }

    fn sync_file(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_data()
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        File::open(dir)?.sync_all()
    }

    fn sync_together(&self, syncs: &[Unsynced<'_>]) -> io::Result<()> {
        let Some((first, others)) = syncs.split_first() else { return Ok(()) };
        thread::scope(|scope| {
            let mut waiting = Vec::new();
            for other in others {
                match thread::Builder::new().stack_size(SYNC_STACK_BYTES).spawn_scoped(scope, || other.sync(self)) {
                    Ok(thread) => waiting.push(thread),
                    // A hook that has used up the unit's tasks must not hold a revocation back.
                    Err(_) => other.sync(self)?,
                }
            }
            first.sync(self)?;
            waiting.into_iter().try_for_each(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
        })
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn create_dir(&self, dir: &Path, access: Access) -> io::Result<()> {
        let mode = match access {
            Access::Public => 0o755,
            Access::Group => 0o750,
            Access::Private => 0o700,
        };
        DirBuilder::new().mode(mode).create(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            // Another process may have renamed the file since it was listed.
            let Some(metadata) = if_present(fs::metadata(entry.path()))? else { continue };
            entries.push(Entry {
                name: entry.file_name().to_string_lossy().into_owned(),
                len_bytes: if metadata.is_dir() { 0 } else { metadata.len() },
                is_dir: metadata.is_dir(),
            });
        }
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(entries)
    }

    fn lease(&self, dir: &Path, watch: &mut LeaseWatch) -> io::Result<Lease> {
        Lease::try_take(dir, watch)
    }

    fn lock(&self, path: &Path, wait: Wait) -> io::Result<Lock> {
        let file = File::open(path)?;
        match wait {
            Wait::UntilFree => file.lock()?,
            Wait::No => file.try_lock()?,
        }
        Ok(Lock::new(Held(file)))
    }
}

pub(super) struct Held(pub File);

impl Drop for Held {
    fn drop(&mut self) {
        // Closing is not enough while a child that is being spawned shares the descriptor.
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_exists_is_usable_under_a_parent_that_may_not_be_listed() {
        let folder = tempfile::tempdir().unwrap();
        let dir = folder.path().join("floor");
        fs::create_dir(&dir).unwrap();
        let set_mode = |mode| fs::set_permissions(folder.path(), fs::Permissions::from_mode(mode)).unwrap();
        set_mode(0o111);
        let as_a_user = || {
            // Root may list anything. Capabilities belong to a thread, so other tests keep theirs.
            let held = rustix::thread::capabilities(None).unwrap();
            let none = rustix::thread::CapabilitySets { effective: rustix::thread::CapabilitySet::empty(), ..held };
            rustix::thread::set_capabilities(None, none).unwrap();
            (RealDisk.sync_dir(folder.path()), RealDisk.create_dir_all(&dir, Access::Public))
        };
        let (synced, created) = std::thread::scope(|scope| scope.spawn(as_a_user).join().unwrap());
        set_mode(0o700);
        assert_eq!(synced.unwrap_err().kind(), io::ErrorKind::PermissionDenied);
        created.unwrap();
    }

    #[test]
    fn several_threads_can_make_the_same_ancestors_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let dirs = ["a", "b", "c", "d"].map(|name| folder.path().join("1/2/3/4/5/6").join(name));
        std::thread::scope(|scope| {
            for dir in &dirs {
                scope.spawn(|| RealDisk.create_dir_all(dir, Access::Public).unwrap());
            }
        });
        assert!(dirs.iter().all(|dir| dir.is_dir()));
    }
}
