//! A mirror in a directory, which a web server hands out.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use driftcast_core::Bytes;
use driftcast_core::mirror::{HEAD, MAX_FILE_BYTES, PAYLOADS, STATEMENTS};
use driftcast_store::disk::{Access, if_present, parent};
use driftcast_store::{Disk, RealDisk};

use super::site::Site;
use crate::files::{self, TEMP_PREFIX};

/// A temporary file this old was left by a writer that died.
const ABANDONED: Duration = Duration::from_secs(900);

pub struct Directory {
    root: PathBuf,
    last_head: Option<Bytes>,
    abandoned: Vec<PathBuf>,
}

impl Directory {
    /// `own` are the daemon's other directories, whose contents it looks after in other ways.
    pub fn new(root: &Path, own: &[&Path]) -> Result<Self> {
        let root = std::path::absolute(root)?;
        for own in own {
            let (real, real_own) = (real_path(&root), real_path(&std::path::absolute(own)?));
            let overlaps = real.starts_with(&real_own) || real_own.starts_with(&real);
            ensure!(!overlaps, "it overlaps {}; give the mirror a place of its own", own.display());
        }
        Ok(Self { root, last_head: None, abandoned: Vec::new() })
    }

    fn list_folder(&mut self, folder: &str, paths: &mut BTreeSet<String>) -> Result<()> {
        for entry in if_present(fs::read_dir(self.root.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(TEMP_PREFIX) {
                let age = entry.metadata().ok().and_then(|file| file.modified().ok()?.elapsed().ok());
                self.abandoned.extend((age > Some(ABANDONED)).then(|| entry.path()));
            } else if folder.is_empty() && [STATEMENTS, PAYLOADS].contains(&&*name) {
                self.list_folder(&format!("{name}/"), paths)?;
            } else if name != "lost+found" {
                paths.insert(format!("{folder}{name}"));
            }
        }
        Ok(())
    }
}

/// A path without symbolic links, although its last parts may not exist yet.
fn real_path(path: &Path) -> PathBuf {
    let by_parent = || path.file_name().map_or(path.into(), |name| real_path(parent(path)).join(name));
    path.canonicalize().unwrap_or_else(|_| by_parent())
}

impl Site for Directory {
    fn list(&mut self) -> Result<BTreeSet<String>> {
        let mut paths = BTreeSet::new();
        self.abandoned.clear();
        self.list_folder("", &mut paths).map(|()| paths)
    }

    fn head(&mut self) -> Result<Option<Bytes>> {
        self.last_head = self.get(HEAD, MAX_FILE_BYTES)?;
        Ok(self.last_head.clone())
    }

    fn swap_head(&mut self, new: Bytes) -> Result<bool> {
        RealDisk.create_dir_all(&self.root, Access::Public)?;
        let lock = File::open(&self.root)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(false),
            locked => locked?,
        }
        if self.get(HEAD, MAX_FILE_BYTES)? != self.last_head {
            return Ok(false);
        }
        // Web servers make the ETag from the length and the time in whole seconds, so no two heads may share a second.
        let path = self.root.join(HEAD);
        let after_last = path.metadata().and_then(|last| last.modified()).map(|time| time + Duration::from_secs(1));
        let time = after_last.map_or(SystemTime::now(), |time| time.max(SystemTime::now()));
        files::write_with(&path, |file| file.write_all(&new).and_then(|()| file.set_modified(time)))?;
        Ok(true)
    }

    fn get(&mut self, path: &str, most_bytes: usize) -> Result<Option<Bytes>> {
        let (path, mut bytes) = (self.root.join(path), Vec::new());
        let read = File::open(&path).and_then(|file| file.take(most_bytes as u64 + 1).read_to_end(&mut bytes));
        Ok(if_present(read).with_context(|| format!("cannot read {}", path.display()))?.map(|_| bytes.into()))
    }

    fn put(&mut self, path: &str, bytes: Bytes) -> Result<()> {
        let path = self.root.join(path);
        if !parent(&path).is_dir() {
            let made = RealDisk.create_dir_all(parent(&path), Access::Public);
            made.with_context(|| format!("cannot make {}", parent(&path).display()))?;
        }
        files::write(&path, bytes.into())
    }

    fn remove(&mut self, paths: &[String]) -> Result<()> {
        for path in paths.iter().map(|path| self.root.join(path)).chain(self.abandoned.drain(..)) {
            if_present(fs::remove_file(&path)).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }
}
