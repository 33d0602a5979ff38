//! The default store: a directory, whose lock is held only while the head is compared and replaced.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, process};

use driftcast_format::Bytes;
use driftcast_store::disk::{if_present, parent};
use driftcast_store::{Access, Disk};

use super::{Head, Store};
use crate::Result;
use crate::error::At;
use crate::tenure::Tenure;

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

    pub(crate) fn replace_head(&self, tenure: &Tenure<'_>, new: Bytes) -> Result<()> {
        tenure.replace(&self.head, new)
    }

    /// Racing writers may save the same file, and one may have committed a head that names it. So each has its own draft.
    fn save(&self, path: &Path, bytes: &Bytes) -> io::Result<()> {
        static DRAFTS: AtomicU64 = AtomicU64::new(0);
        if self.disk.read(path).is_ok_and(|saved| saved == bytes) {
            return self.disk.sync_file(path);
        }
        let draft =
            path.with_added_extension(format!("{}.{}.tmp", process::id(), DRAFTS.fetch_add(1, Ordering::Relaxed)));
        let written = self.disk.write(&draft, bytes.clone(), Access::Public).and_then(|()| self.disk.sync_file(&draft));
        written.and_then(|()| self.disk.rename(&draft, path)).inspect_err(|_| drop(self.disk.remove(&draft)))
    }

    /// Tries a write of so many bytes, and leaves nothing behind.
    pub(crate) fn check_room(&self, bytes: usize) -> Result<()> {
        let probe = self.dir.join("probe.tmp");
        let written = self.disk.write(&probe, vec![1; bytes].into(), Access::Public);
        written.and(if_present(self.disk.remove(&probe))).map(drop).at(&self.dir)
    }
}

impl Store for Directory {
    fn address(&self) -> String {
        self.dir.display().to_string()
    }

    fn check(&self) -> Result<()> {
        self.check_room(1)
    }

    fn head(&self) -> Result<Option<Head>> {
        Ok(self.disk.read_if_present(&self.head).at(&self.head)?.map(|bytes| Head { bytes, tag: None }))
    }

    fn swap(&self, old: Option<&Head>, new: Bytes) -> Result<bool> {
        let tenure = Tenure::firm(&*self.disk, &self.dir)?;
        let is_unchanged = self.head()?.as_ref() == old;
        if is_unchanged {
            self.replace_head(&tenure, new)?;
        }
        Ok(is_unchanged)
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.disk.read_if_present(&self.dir.join(name)).at(self.dir.join(name))
    }

    fn put(&self, files: &[(String, Bytes)]) -> Result<()> {
        let paths: Vec<_> = files.iter().map(|(name, _)| self.dir.join(name)).collect();
        let dirs: BTreeSet<_> = paths.iter().map(|path| parent(path)).collect();
        dirs.iter().try_for_each(|dir| self.disk.create_dir_all(dir, Access::Public).at(dir))?;
        for (path, (_, bytes)) in paths.iter().zip(files) {
            // A file goes missing only if a rival has committed and swept it away, and then no head will name it.
            if_present(self.save(path, bytes)).at(path)?;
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

#[cfg(test)]
mod tests {
    use driftcast_store::RealDisk;

    use super::*;

    #[test]
    fn racing_writers_neither_fail_nor_spoil_a_file_that_one_of_them_has_saved() {
        let dir = tempfile::tempdir().unwrap();
        let (store, bytes) =
            (Directory::new(Arc::new(RealDisk), dir.path().join("head")), Bytes::from(vec![7; 100_000]));
        let barrier = std::sync::Barrier::new(4);
        let race = || {
            let round = |round| {
                let [shared, swept] = ["shared", "swept"].map(|dir| (format!("{dir}/{round}"), bytes.clone()));
                barrier.wait();
                let is_saved = store.put(&[shared.clone(), swept]).is_ok();
                let is_swept = store.list("swept").and_then(|names| store.remove(&names)).is_ok();
                is_saved && is_swept && store.get(&shared.0).is_ok_and(|found| found == Some(shared.1))
            };
            (0..100).filter(|number| !round(*number)).count()
        };
        let failures =
            std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(race)).map(|racer| racer.join().unwrap()));
        assert_eq!((failures, store.list("shared").unwrap().len()), ([0; 4], 100));
    }
}
