//! The default store: a directory, whose lock is held only while the head is compared and replaced.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use driftcast_core::Bytes;
use driftcast_store::disk::{if_present, parent};
use driftcast_store::{Access, Disk, Wait};

use super::{Head, Store};
use crate::Result;
use crate::error::At;

/// A [`Store`] in an existing directory.
#[derive(Clone)]
pub struct Directory {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    head: PathBuf,
}

impl Directory {
    /// Keeps the head in the file `head`, and the other files below the same directory.
    pub fn new(disk: Arc<dyn Disk>, head: PathBuf) -> Self {
        Self { disk, dir: parent(&head).into(), head }
    }
}

impl Store for Directory {
    fn address(&self) -> String {
        self.dir.display().to_string()
    }

    fn head(&self) -> Result<Option<Head>> {
        Ok(self.disk.read_if_present(&self.head).at(&self.head)?.map(|bytes| Head { bytes, tag: None }))
    }

    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool> {
        let _lock = self.disk.lock(&self.dir, Wait::UntilFree).at(&self.dir)?;
        let is_unchanged = self.head()?.as_ref() == old;
        if is_unchanged {
            self.disk.replace(&self.head, new, Access::Public).at(&self.head)?;
        }
        Ok(is_unchanged)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.disk.read_if_present(&self.dir.join(name)).at(self.dir.join(name))
    }

    /// A file is written in place: nothing names it until the head does, and every reader checks a hash.
    fn put(&self, files: &[(String, Bytes)]) -> Result<()> {
        let paths: Vec<_> = files.iter().map(|(name, _)| self.dir.join(name)).collect();
        let dirs: BTreeSet<_> = paths.iter().map(|path| parent(path)).collect();
        dirs.iter().try_for_each(|dir| self.disk.create_dir_all(dir, Access::Public).at(dir))?;
        for (path, (_, bytes)) in paths.iter().zip(files) {
            // Another writer may have saved the same file, and committed a head that names it.
            if self.disk.read(path).is_ok_and(|saved| saved == bytes) {
                self.disk.sync_file(path).at(path)?;
                continue;
            }
            let written = self.disk.write(path, bytes.clone(), Access::Public).and_then(|()| self.disk.sync_file(path));
            written.inspect_err(|_| drop(self.disk.remove(path))).at(path)?;
        }
        dirs.iter().try_for_each(|dir| self.disk.sync_dir(dir).at(dir))
    }

    fn list(&self, dir: &str) -> Result<Vec<String>> {
        let entries = if_present(self.disk.list(&self.dir.join(dir))).at(self.dir.join(dir))?.unwrap_or_default();
        Ok(entries.into_iter().filter(|entry| !entry.is_dir).map(|entry| format!("{dir}/{}", entry.name)).collect())
    }

    fn remove(&self, names: &[String]) -> Result<()> {
        let mut paths = names.iter().map(|name| self.dir.join(name));
        paths.try_for_each(|path| if_present(self.disk.remove(&path)).map(drop).at(path))
    }
}
