//! Counts every byte that the store holds, and refuses any write that would pass the cap.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use driftcast_format::Blob;
use serde::Serialize;

use crate::disk::{Access, Disk, Entry, Inode, Lock, Unsynced, Wait, parent};
use crate::locked;
use crate::store::is_out_of_room;

/// File lengths under the data directory and the floor, temporary files included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    /// What is used now.
    pub used_bytes: u64,
    /// The most used at once since the store was opened.
    pub peak_bytes: u64,
    /// All bytes written since the store was opened: a measure of flash wear.
    pub written_bytes: u64,
}

/// A [`Disk`] with a cap. Changes must come one at a time; reads never wait for them.
pub(crate) struct Meter {
    disk: Arc<dyn Disk>,
    cap_bytes: u64,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    /// Keyed by text, which compares much faster than paths do.
    lens: BTreeMap<Box<str>, u64>,
    /// Directories with an unsynced removal or arrival, and the bytes a power cut could bring back.
    unsynced: BTreeMap<PathBuf, u64>,
    /// Files whose bytes [`Meter::sync_one`] has yet to make durable.
    deferred: BTreeSet<PathBuf>,
    /// See [`Meter::set_aside`].
    unclaimed: BTreeSet<PathBuf>,
    /// Files that have been added to while they were set aside.
    extended: BTreeSet<PathBuf>,
    usage: Usage,
    is_cap_lifted: bool,
}

impl Meter {
    pub fn new(disk: Arc<dyn Disk>, cap_bytes: u64, files: &[(PathBuf, Entry)]) -> Self {
        let mut books = Books::default();
        books.count(files);
        Self { disk, cap_bytes, books: Mutex::new(books) }
    }

    pub fn usage(&self) -> Usage {
        locked(&self.books).usage
    }

    /// Lets `change` pass the cap. It is for a rewrite of the floor, without which a store over its cap could never shrink.
    pub fn uncapped<T>(&self, change: impl FnOnce() -> T) -> T {
        locked(&self.books).is_cap_lifted = true;
        let result = change();
        locked(&self.books).is_cap_lifted = false;
        result
    }

    pub fn len_bytes(&self, path: &Path) -> Option<u64> {
        locked(&self.books).lens.get(&*path.to_string_lossy()).copied()
    }

    /// Counts `files` and no others. Returns those that have vanished, and those that have appeared.
    pub fn recount(&self, files: &[(PathBuf, Entry)]) -> (Vec<PathBuf>, Vec<(PathBuf, Entry)>) {
        let listed: BTreeSet<_> = files.iter().map(|(path, _)| path.to_string_lossy()).collect();
        let is_new = |(path, entry): &&(PathBuf, Entry)| !entry.is_dir && self.len_bytes(path).is_none();
        let appeared = files.iter().filter(is_new).cloned().collect();
        let mut books = locked(&self.books);
        let names = books.lens.keys().filter(|name| !listed.contains(&***name));
        let vanished: Vec<_> = names.map(|name| PathBuf::from(&**name)).collect();
        for path in &vanished {
            books.set(path, None);
        }
        books.count(files);
        (vanished, appeared)
    }

    /// Marks files for which the node has planned no room. Each stays so until it is replaced or taken. It gives way
    /// to any write that needs its room, unless the node has added to it.
    pub fn set_aside(&self, files: impl IntoIterator<Item = PathBuf>) {
        locked(&self.books).unclaimed.extend(files);
    }

    pub fn is_set_aside(&self, path: &Path) -> bool {
        locked(&self.books).unclaimed.contains(path)
    }

    /// The files that are set aside, in order.
    pub fn take_unclaimed(&self) -> Vec<PathBuf> {
        std::mem::take(&mut locked(&self.books).unclaimed).into_iter().collect()
    }

    fn remove_unclaimed(&self) {
        let spare: Vec<_> = {
            let Books { unclaimed, extended, .. } = &mut *locked(&self.books);
            unclaimed.extract_if(.., |path| !extended.contains(path)).collect()
        };
        spare.iter().for_each(|path| drop(self.remove(path)));
    }

    pub fn sync_dir_if_changed(&self, dir: &Path) -> io::Result<()> {
        let changed = locked(&self.books).unsynced.contains_key(dir);
        if changed { self.sync_dir(dir) } else { Ok(()) }
    }

    /// Leaves the sync of a file that has just been given its name to [`Self::sync_one`].
    pub fn defer_sync(&self, path: &Path) {
        locked(&self.books).deferred.insert(path.into());
    }

    /// For a file that a power cut may as well tear.
    pub fn skip_sync(&self, path: &Path) {
        locked(&self.books).deferred.remove(path);
    }

    /// Syncs one deferred file or, after the last, `dir`. Returns whether more is left to do.
    pub fn sync_one(&self, dir: &Path) -> io::Result<bool> {
        let next = locked(&self.books).deferred.pop_first();
        match next {
            // A second try would prove nothing, since the bytes of a failed sync are no longer marked as unwritten.
            Some(path) => crate::disk::if_present(self.sync_file(&path)).map(drop)?,
            None => self.sync_dir_if_changed(dir)?,
        }
        let books = locked(&self.books);
        Ok(!books.deferred.is_empty() || books.unsynced.contains_key(dir))
    }

    /// Removals are synced only here, when their room is needed, and then for the cap's sake.
    fn make_room(&self, more_bytes: u64) -> io::Result<()> {
        if self.usage().used_bytes.saturating_add(more_bytes) > self.cap_bytes {
            self.remove_unclaimed();
        }
        let books = locked(&self.books);
        let needed_bytes = books.usage.used_bytes.saturating_add(more_bytes);
        if needed_bytes > self.cap_bytes && !books.is_cap_lifted {
            let (short, cap) = (needed_bytes - self.cap_bytes, self.cap_bytes);
            let message = format!("it would pass the storage cap of {cap} bytes by {short}");
            return Err(io::Error::new(io::ErrorKind::QuotaExceeded, message));
        }
        if books.unsynced.values().sum::<u64>() <= self.cap_bytes.saturating_sub(needed_bytes) {
            return Ok(());
        }
        // In name order, so `active` gains a moved bundle before `staged` loses it.
        let dirs: Vec<PathBuf> = books.unsynced.keys().cloned().collect();
        drop(books);
        dirs.iter().try_for_each(|dir| self.sync_dir(dir))
    }

    /// Books a write that makes the file `len_bytes` long. One that failed may have left any part.
    fn book_write(&self, path: &Path, len_bytes: u64, added_bytes: u64, outcome: &io::Result<()>) {
        let failed = outcome.is_err();
        if outcome.as_ref().is_err_and(is_out_of_room) {
            self.remove_unclaimed();
        }
        let len_bytes = match failed.then(|| self.disk.list(parent(path))) {
            Some(Ok(entries)) => {
                (entries.iter()).find(|entry| path.ends_with(&entry.name)).map(|entry| entry.len_bytes)
            }
            _ => Some(len_bytes),
        };
        let mut books = locked(&self.books);
        books.set(path, len_bytes);
        books.usage.written_bytes += if failed { 0 } else { added_bytes };
    }
}

impl Books {
    fn count(&mut self, files: &[(PathBuf, Entry)]) {
        for (path, entry) in files.iter().filter(|(_, entry)| !entry.is_dir) {
            self.set(path, Some(entry.len_bytes));
        }
    }

    /// Returns the length that `path` had.
    fn set(&mut self, path: &Path, len_bytes: Option<u64>) -> u64 {
        let name = path.to_string_lossy();
        let before = match len_bytes {
            Some(len_bytes) => self.lens.insert(name.into(), len_bytes),
            None => self.lens.remove(&*name),
        };
        self.usage.used_bytes = self.usage.used_bytes - before.unwrap_or(0) + len_bytes.unwrap_or(0);
        self.usage.peak_bytes = self.usage.peak_bytes.max(self.usage.used_bytes);
        before.unwrap_or(0)
    }

    fn replace(&mut self, path: &Path, len_bytes: Option<u64>) {
        let freed_bytes = self.set(path, len_bytes);
        self.deferred.remove(path);
        self.unclaimed.remove(path);
        self.extended.remove(path);
        *self.unsynced.entry(parent(path).into()).or_default() += freed_bytes;
    }
}

impl Disk for Meter {
    fn read_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        self.disk.read_range(path, range)
    }

    fn open(&self, path: &Path) -> io::Result<Blob> {
        self.disk.open(path)
    }

    fn write(&self, path: &Path, bytes: Bytes, access: Access) -> io::Result<()> {
        if self.len_bytes(path).is_some() {
            crate::disk::if_present(self.remove(path))?;
        }
        let len_bytes = bytes.len() as u64;
        self.make_room(len_bytes)?;
        let outcome = self.disk.write(path, bytes, access);
        self.book_write(path, len_bytes, len_bytes, &outcome);
        outcome
    }

    fn append(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
        let added_bytes = bytes.len() as u64;
        self.make_room(added_bytes)?;
        if self.is_set_aside(path) {
            locked(&self.books).extended.insert(path.into());
        }
        let outcome = self.disk.append(path, bytes);
        let len_bytes = self.len_bytes(path).unwrap_or(0) + added_bytes;
        self.book_write(path, len_bytes, added_bytes, &outcome);
        outcome
    }

    fn sync_file(&self, path: &Path) -> io::Result<()> {
        self.disk.sync_file(path)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.disk.sync_dir(dir)?;
        locked(&self.books).unsynced.remove(dir);
        Ok(())
    }

    fn sync_together(&self, syncs: &[Unsynced<'_>]) -> io::Result<()> {
        self.disk.sync_together(syncs)?;
        for unsynced in syncs {
            if let Unsynced::Dir(dir) = unsynced {
                locked(&self.books).unsynced.remove(*dir);
            }
        }
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk.rename(from, to)?;
        let mut books = locked(&self.books);
        let len_bytes = books.set(from, None);
        books.replace(to, Some(len_bytes));
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let outcome = self.disk.remove(path);
        match &outcome {
            Ok(()) => locked(&self.books).replace(path, None),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                locked(&self.books).set(path, None);
            }
            Err(_) => {}
        }
        outcome
    }

    fn create_dir(&self, dir: &Path, access: Access) -> io::Result<()> {
        self.disk.create_dir(dir, access)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<Entry>> {
        self.disk.list(dir)
    }

    fn identity(&self, path: &Path) -> io::Result<Option<String>> {
        self.disk.identity(path)
    }

    fn inode(&self, path: &Path) -> io::Result<Option<Inode>> {
        self.disk.inode(path)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk.link(from, to)
    }

    fn link_count(&self, path: &Path) -> io::Result<Option<u64>> {
        self.disk.link_count(path)
    }

    fn touch(&self, path: &Path) -> io::Result<()> {
        self.disk.touch(path)
    }

    fn allow_writes(&self, path: &Path) -> io::Result<()> {
        self.disk.allow_writes(path)
    }

    fn reverts_at_boot(&self, dir: &Path) -> Option<Bytes> {
        self.disk.reverts_at_boot(dir)
    }

    fn is_top_of_file_system(&self, dir: &Path) -> bool {
        self.disk.is_top_of_file_system(dir)
    }

    fn now(&self) -> Option<driftcast_format::Timestamp> {
        self.disk.now()
    }

    fn top_above(&self, dir: &Path) -> Option<PathBuf> {
        self.disk.top_above(dir)
    }

    fn free_bytes(&self, dir: &Path) -> Option<u64> {
        self.disk.free_bytes(dir)
    }

    fn lock(&self, path: &Path, wait: Wait) -> io::Result<Lock> {
        self.disk.lock(path, wait)
    }
}
