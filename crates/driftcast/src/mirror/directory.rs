//! A mirror in a directory, which a web server hands out.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use driftcast_core::Bytes;
use driftcast_core::mirror::{HEAD, MAX_FILE_BYTES, PAYLOADS, STATEMENTS};
use driftcast_store::disk::Stamp;
use driftcast_store::disk::{Access, if_present, parent};
use driftcast_store::{Disk, RealDisk, locked};

use super::reserve;
use super::site::Site;
use crate::files::{self, TEMP_PREFIX};

/// A temporary file this old was left by a writer that died.
const ABANDONED: Duration = Duration::from_secs(900);
/// How the name of a head that is still being written starts. It starts as that of every temporary file does.
const DRAFT_PREFIX: &str = ".driftcast-head-";
/// The lock is held for one small write, so a writer that keeps it this long is paused or stalled.
const LOCK_PATIENCE: Duration = Duration::from_secs(20);
const FILE_MODE: u32 = 0o644;
const FOLDER_MODE: u32 = 0o755;

pub struct Directory {
    root: PathBuf,
    last_head: Mutex<Option<Bytes>>,
    abandoned: Mutex<Vec<PathBuf>>,
    locked_out_at: Mutex<Option<Instant>>,
}

impl Directory {
    /// It does not touch the disk.
    pub fn new(root: &Path) -> Result<Self> {
        let (last_head, abandoned, locked_out_at) = Default::default();
        Ok(Self { root: std::path::absolute(root)?, last_head, abandoned, locked_out_at })
    }

    /// Refuses a file, and a place that overlaps the daemon's `own` directories, which it looks after in other ways.
    pub fn check_place(&self, own: &[PathBuf]) -> Result<()> {
        ensure!(!self.root.ancestors().any(Path::is_file), "it is not a directory");
        for own in own {
            let (real, real_own) = (real_path(&self.root), real_path(&std::path::absolute(own)?));
            let overlaps = real.starts_with(&real_own) || real_own.starts_with(&real);
            ensure!(!overlaps, "it overlaps {}; give the mirror a place of its own", own.display());
        }
        Ok(())
    }

    fn list_folder(&self, folder: &str) -> Result<Vec<(String, Stamp)>> {
        let mut paths = Vec::new();
        for entry in if_present(fs::read_dir(self.root.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let stamp = |file: fs::Metadata| Stamp { modified: file.modified().ok(), len: file.len(), tag: None };
            let stamp = entry.metadata().map(stamp).unwrap_or_default();
            if entry.file_name().to_string_lossy().starts_with(TEMP_PREFIX) {
                let age = stamp.modified.and_then(|time| time.elapsed().ok());
                locked(&self.abandoned)
                    .extend((age > Some(ABANDONED) && entry.file_name() != reserve::NAME).then(|| entry.path()));
            } else {
                paths.push((Path::new(folder).join(entry.file_name()).to_string_lossy().into_owned(), stamp));
            }
        }
        Ok(paths)
    }

    /// Takes the folder's lock, and says whether the writer may go on. It may without, once the holder seems to be paused.
    fn take_turn(&self, folder: &File) -> Result<bool> {
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => {
                return Ok(locked(&self.locked_out_at).get_or_insert_with(Instant::now).elapsed() > LOCK_PATIENCE);
            }
            taken => taken?,
        }
        *locked(&self.locked_out_at) = None;
        Ok(true)
    }

    /// Each writer makes its draft, removes all others, and only then compares the head. So of two that race without the
    /// lock, the earlier loses its draft or the later sees its head.
    fn replace_head(&self, new: &[u8]) -> Result<bool> {
        let mut draft = tempfile::Builder::new().prefix(DRAFT_PREFIX).tempfile_in(&self.root)?;
        open_to_all(draft.as_file(), FILE_MODE);
        for entry in fs::read_dir(&self.root)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) && entry.path() != draft.path() {
                if_present(fs::remove_file(entry.path()))?;
            }
        }
        if self.get(HEAD, MAX_FILE_BYTES)? != *locked(&self.last_head) {
            return Ok(false);
        }
        // Web servers make the ETag from the length and the time in whole seconds, so no two heads may share a second.
        let path = self.root.join(HEAD);
        let after_last = path.metadata().and_then(|last| last.modified()).map(|time| time + Duration::from_secs(1));
        draft.write_all(new)?;
        draft.as_file().set_modified(after_last.map_or(SystemTime::now(), |time| time.max(SystemTime::now())))?;
        draft.as_file().sync_data()?;
        let is_placed = if_present(draft.persist(path).map_err(io::Error::from))?.is_some();
        RealDisk.sync_dir(&self.root)?;
        Ok(is_placed)
    }
}

/// Makes a folder, and those above it that are missing. One that exists keeps its mode.
fn make_folder(path: &Path) -> Result<()> {
    if !path.is_dir() {
        make_folder(parent(path))?;
        let made = RealDisk.create_dir_all(path, Access::Public).and_then(|()| File::open(path));
        let folder = made.with_context(|| format!("cannot make {}", path.display()))?;
        // The bit that gives new files the folder's group must stay.
        open_to_all(&folder, folder.metadata()?.permissions().mode() | FOLDER_MODE);
    }
    Ok(())
}

/// The web server has another user, whom the daemon's umask must not keep out. FAT has no modes, and refuses this.
fn open_to_all(file: &File, mode: u32) {
    _ = file.set_permissions(Permissions::from_mode(mode));
}

/// A path without symbolic links, although its last parts may not exist yet.
fn real_path(path: &Path) -> PathBuf {
    let by_parent = || path.file_name().map_or(path.into(), |name| real_path(parent(path)).join(name));
    path.canonicalize().unwrap_or_else(|_| by_parent())
}

impl Site for Directory {
    fn list(&self) -> Result<BTreeMap<String, Stamp>> {
        locked(&self.abandoned).clear();
        // Abandoned files lie at the top too.
        self.list_top()?;
        Ok(self.list_folder(STATEMENTS)?.into_iter().chain(self.list_folder(PAYLOADS)?).collect())
    }

    fn list_top(&self) -> Result<Vec<String>> {
        let names = self.list_folder("")?.into_iter().map(|(name, _)| name);
        Ok(names.filter(|name| ![STATEMENTS, PAYLOADS, "lost+found"].contains(&&**name)).collect())
    }

    fn head(&self) -> Result<Option<Bytes>> {
        let head = self.get(HEAD, MAX_FILE_BYTES)?;
        // The lock that kept this writer out may since have been given up and taken again.
        if std::mem::replace(&mut *locked(&self.last_head), head.clone()) != head {
            *locked(&self.locked_out_at) = None;
        }
        Ok(head)
    }

    fn swap_head(&self, new: Bytes) -> Result<bool> {
        make_folder(&self.root)?;
        let folder = File::open(&self.root)?;
        Ok(self.take_turn(&folder)?
            && self.replace_head(&new).with_context(|| format!("cannot write {}", self.root.join(HEAD).display()))?)
    }

    fn get(&self, path: &str, most_bytes: usize) -> Result<Option<Bytes>> {
        self.get_range(path, 0..most_bytes as u64 + 1)
    }

    fn get_range(&self, path: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let (path, mut bytes) = (self.root.join(path), Vec::new());
        let read = File::open(&path).and_then(|mut file| {
            file.seek(SeekFrom::Start(range.start))?;
            file.take(range.end - range.start).read_to_end(&mut bytes)
        });
        Ok(if_present(read).with_context(|| format!("cannot read {}", path.display()))?.map(|_| bytes.into()))
    }

    fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        let path = self.root.join(path);
        make_folder(parent(&path))?;
        files::write_with(&path, |file| file.write_all(&bytes).map(|()| open_to_all(file, FILE_MODE))).map(drop)
    }

    fn keep_reserve(&self) {
        reserve::keep(&self.root);
    }

    fn spend_reserve(&self) -> bool {
        reserve::spend(&self.root)
    }

    fn remove(&self, paths: &[String]) -> Result<()> {
        let abandoned = std::mem::take(&mut *locked(&self.abandoned));
        for path in paths.iter().map(|path| self.root.join(path)).chain(abandoned) {
            if_present(fs::remove_file(&path)).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }
}
