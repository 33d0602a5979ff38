//! An unkind disk in memory, for tests and the simulator. A seed decides every accident.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;

use super::fake_file::FakeFile;
use super::unsynced::{UnsyncedNames, scramble};
use super::{Access, Disk, Entry, Inode, Lock, Snapshot, Wait, parent};
use crate::locked;

/// A handle to one disk; clones see the same files. The directories `/` and `.` always exist.
#[derive(Clone, Debug)]
pub struct FakeDisk(Arc<Mutex<State>>);

/// Cuts what is written to a path into pieces that other disks may hold too. The pieces must join into the same bytes.
pub trait Splitter: Send + Sync {
    /// The same bytes, in pieces.
    fn split(&self, path: &Path, bytes: Bytes) -> Vec<Bytes>;
}

impl fmt::Debug for dyn Splitter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad("Splitter")
    }
}

#[derive(Debug)]
struct State {
    /// Keyed by text, because comparing paths by component would dominate a simulation.
    names: BTreeMap<Box<str>, Node>,
    unsynced: UnsyncedNames<Node>,
    locks: Vec<(PathBuf, Weak<()>)>,
    rng: Rng,
    operations: u64,
    syncs: u64,
    used_bytes: u64,
    peak_bytes: u64,
    full: bool,
    /// The operations that fail.
    failing: Range<u64>,
    /// Files under this path cannot be read, for so many more reads. A file that replaces it can.
    unreadable: Option<(PathBuf, u64)>,
    /// Nothing that needs space can be done under this path.
    full_under: Option<PathBuf>,
    /// Whether they fail for want of power.
    unplugged: bool,
    splitter: Option<Arc<dyn Splitter>>,
    identity: Option<u64>,
}

#[derive(Clone, Debug)]
enum Node {
    Dir,
    File(Arc<Mutex<FakeFile>>),
}

impl FakeDisk {
    /// An empty disk. `seed` decides what each power cut and failure does.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            names: BTreeMap::new(),
            unsynced: UnsyncedNames::default(),
            locks: Vec::new(),
            rng: Rng::with_seed(seed),
            operations: 0,
            syncs: 0,
            used_bytes: 0,
            peak_bytes: 0,
            full: false,
            failing: 0..0,
            unreadable: None,
            full_under: None,
            unplugged: false,
            splitter: None,
            identity: None,
        })))
    }

    /// Saves memory, and changes nothing that a user of the disk can see.
    pub fn split_with(&self, splitter: Arc<dyn Splitter>) {
        locked(&self.0).splitter = Some(splitter);
    }

    /// Gives every file this [`Disk::identity`] and [`Disk::inode`]. A change makes them all look like copies.
    pub fn set_identity(&self, identity: u64) {
        locked(&self.0).identity = Some(identity);
    }

    /// Loses, reorders and tears whatever is unsynced, frees all locks, and turns the disk back on.
    pub fn power_cut(&self) {
        let state = &mut *locked(&self.0);
        for (path, node) in state.unsynced.cut(&mut state.rng) {
            match node {
                Some(node) => state.names.insert(key(&path).into(), node),
                None => state.names.remove(&*key(&path)),
            };
        }
        // Parents sort first, so a lost directory takes its whole tree with it.
        for (name, node) in std::mem::take(&mut state.names) {
            if state.is_dir(parent(Path::new(&*name))) {
                let mut file = node.copy();
                file.iter_mut().for_each(|file| file.cut_power(&mut state.rng));
                state.names.insert(name, Node::from(file));
            }
        }
        state.recount();
        state.locks.clear();
        (state.failing, state.unplugged) = (0..0, false);
    }

    /// Lets `operations` more operations succeed, then fails all until [`Self::power_cut`] (the
    /// power went) or [`Self::heal`] (only the process died).
    pub fn stop_after(&self, operations: u64) {
        let mut state = locked(&self.0);
        (state.failing, state.unplugged) = (state.operations + operations..u64::MAX, true);
    }

    /// Lets `operations` more operations succeed, then fails the next `count` with an I/O error.
    pub fn fail_after(&self, operations: u64, count: u64) {
        let mut state = locked(&self.0);
        let first = state.operations + operations;
        (state.failing, state.unplugged) = (first..first.saturating_add(count), false);
    }

    /// Cancels [`Self::stop_after`] and [`Self::fail_after`]. What was unsynced stays so.
    pub fn heal(&self) {
        let mut state = locked(&self.0);
        (state.failing, state.unplugged) = (0..0, false);
    }

    /// Fails the next `count` reads of the file at `path`, or of those under it. Replacing or removing `path` ends that.
    pub fn fail_reads(&self, path: &Path, count: u64) {
        locked(&self.0).unreadable = Some((path.into(), count));
    }

    /// Has `dir` act as a full disk of its own, or ends that.
    pub fn set_full_under(&self, dir: Option<&Path>) {
        locked(&self.0).full_under = dir.map(Into::into);
    }

    /// While the disk is full, whatever needs space fails with `StorageFull`.
    pub fn set_full(&self, full: bool) {
        locked(&self.0).full = full;
    }

    /// Loses every file.
    pub fn wipe(&self) {
        let mut state = locked(&self.0);
        (state.names, state.unsynced, state.locks, state.used_bytes) = Default::default();
    }

    /// Copies `dir` and everything under it, as a backup would.
    pub fn snapshot(&self, dir: &Path) -> Snapshot {
        let state = locked(&self.0);
        let entries = (state.names.iter())
            .map(|(name, node)| (PathBuf::from(&**name), node))
            .filter(|(path, _)| path.starts_with(dir))
            .map(|(path, node)| (path, node.copy().map(|file| file.read(0..u64::MAX))))
            .collect();
        Snapshot { dir: dir.into(), entries }
    }

    /// Puts the snapshot's directory back as it was, durably. The rest of the disk stays.
    pub fn restore(&self, snapshot: &Snapshot) {
        self.remove_tree(&snapshot.dir);
        let mut state = locked(&self.0);
        for (path, file) in &snapshot.entries {
            let file = file.clone().map(FakeFile::durable);
            state.names.insert(key(path).into(), Node::from(file));
        }
        state.recount();
    }

    /// Loses a file, or a directory and everything under it.
    pub fn remove_tree(&self, path: &Path) {
        let mut state = locked(&self.0);
        state.names.retain(|name, _| !Path::new(&**name).starts_with(path));
        state.unsynced.forget(path);
        state.recount();
    }

    /// Changes a few bytes of one file, picked at random, and returns its path.
    pub fn corrupt(&self) -> Option<PathBuf> {
        let files = self.files().into_iter().filter(|(_, len_bytes)| *len_bytes > 0);
        let (path, _) = locked(&self.0).rng.choice(files.collect::<Vec<_>>())?;
        self.corrupt_file(&path).ok().map(|()| path)
    }

    /// Changes a few bytes of the file at `path`.
    pub fn corrupt_file(&self, path: &Path) -> io::Result<()> {
        let mut state = locked(&self.0);
        let file = state.file(path)?;
        locked(&file).rewrite(|bytes| scramble(bytes, &mut state.rng));
        Ok(())
    }

    /// Every file's path and length.
    pub fn files(&self) -> Vec<(PathBuf, u64)> {
        (locked(&self.0).names.iter())
            .filter(|(_, node)| matches!(node, Node::File(_)))
            .map(|(name, node)| (PathBuf::from(&**name), node.len_bytes()))
            .collect()
    }

    /// Reads a file as an observer: it is not counted as an operation, and never made to fail.
    pub fn peek(&self, path: &Path) -> Option<Bytes> {
        let file = locked(&self.0).file(path).ok()?;
        Some(locked(&file).read(0..u64::MAX))
    }

    /// Calls of [`Disk`]'s required methods so far.
    pub fn operations(&self) -> u64 {
        locked(&self.0).operations
    }

    /// Syncs of files and directories so far, for charging time.
    pub fn syncs(&self) -> u64 {
        locked(&self.0).syncs
    }

    /// The lengths of all files together.
    pub fn used_bytes(&self) -> u64 {
        locked(&self.0).used_bytes
    }

    /// The most that all files have ever held together.
    pub fn peak_bytes(&self) -> u64 {
        locked(&self.0).peak_bytes
    }

    fn begin(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = locked(&self.0);
        state.count_operation().map(|()| state)
    }
}

impl Disk for FakeDisk {
    fn inode(&self, _: &Path) -> io::Result<Option<Inode>> {
        let born =
            |at: u64| Inode::Numbered { number: 0, generation: None, born_ns: Some(at.into()), is_overlaid: false };
        Ok(locked(&self.0).identity.map(born))
    }

    fn identity(&self, _: &Path) -> io::Result<Option<String>> {
        Ok(locked(&self.0).identity.map(|identity| identity.to_string()))
    }

    fn read_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        let mut state = self.begin()?;
        let file = state.file(path)?;
        if let Some((_, left @ 1..)) = state.unreadable.as_mut().filter(|(bad, _)| path.starts_with(bad)) {
            *left -= 1;
            return Err(io::Error::other("simulated read error"));
        }
        drop(state);
        Ok(locked(&file).read(range))
    }

    fn write(&self, path: &Path, bytes: Bytes, _: Access) -> io::Result<()> {
        let mut state = locked(&self.0);
        let outcome = state.count_operation();
        if outcome.is_ok() || !state.unplugged {
            state.check_file_name(path)?;
            if state.names.contains_key(&*key(path)) {
                state.set(path, None);
            }
            state.set(path, Some(Node::from(Some(FakeFile::default()))));
        }
        state.extend(path, bytes, outcome)
    }

    fn append(&self, path: &Path, bytes: Bytes) -> io::Result<()> {
        let mut state = locked(&self.0);
        let outcome = state.count_operation();
        state.extend(path, bytes, outcome)
    }

    fn sync_file(&self, path: &Path) -> io::Result<()> {
        let mut state = locked(&self.0);
        let outcome = state.count_operation();
        if outcome.is_err() && state.unplugged {
            return outcome;
        }
        state.syncs += 1;
        let file = state.file(path)?;
        match outcome {
            Ok(()) => locked(&file).sync(),
            Err(_) => locked(&file).fail_sync(&mut state.rng),
        }
        outcome
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        let mut state = self.begin()?;
        state.check_dir(dir)?;
        state.syncs += 1;
        state.unsynced.sync(dir);
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.begin()?;
        let moved = Node::File(state.file(from)?);
        state.check_file_name(to)?;
        state.names.remove(&*key(from));
        state.unreadable.take_if(|(bad, _)| bad == to);
        let replaced = state.names.insert(key(to).into(), moved.clone());
        state.used_bytes -= replaced.as_ref().map_or(0, Node::len_bytes);
        state.unsynced.rename(from, to, moved, replaced);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut state = self.begin()?;
        state.file(path)?;
        state.unreadable.take_if(|(bad, _)| bad == path);
        state.set(path, None);
        Ok(())
    }

    fn create_dir(&self, dir: &Path, _: Access) -> io::Result<()> {
        let mut state = self.begin()?;
        if state.is_dir(dir) || state.file(dir).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        state.check_dir(parent(dir))?;
        if state.full {
            return Err(ErrorKind::StorageFull.into());
        }
        state.set(dir, Some(Node::Dir));
        Ok(())
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<Entry>> {
        let state = self.begin()?;
        state.check_dir(dir)?;
        let prefix = if dir == "." { String::new() } else { key(&dir.join("")).into_owned() };
        let after = (Bound::Included(prefix.as_str()), Bound::Unbounded);
        Ok((state.names.range::<str, _>(after))
            .map_while(|(name, node)| Some((name.strip_prefix(&prefix)?, node)))
            .filter(|(name, _)| !name.contains('/'))
            .map(|(name, node)| Entry {
                name: name.to_owned(),
                len_bytes: node.len_bytes(),
                is_dir: matches!(node, Node::Dir),
            })
            .collect())
    }

    fn lock(&self, path: &Path, wait: Wait) -> io::Result<Lock> {
        let mut state = self.begin()?;
        if !state.is_dir(path) {
            state.file(path)?;
        }
        loop {
            state.locks.retain(|(_, holder)| holder.strong_count() > 0);
            if state.locks.iter().all(|(held, _)| held != path) {
                let guard = Arc::new(());
                state.locks.push((path.into(), Arc::downgrade(&guard)));
                return Ok(Lock::new(guard));
            }
            if wait == Wait::No {
                return Err(ErrorKind::WouldBlock.into());
            }
            drop(state);
            std::thread::sleep(Duration::from_millis(1));
            state = locked(&self.0);
        }
    }
}

impl State {
    fn count_operation(&mut self) -> io::Result<()> {
        let fails = self.failing.contains(&self.operations);
        self.operations += 1;
        if fails { Err(io::Error::other("simulated disk failure")) } else { Ok(()) }
    }

    fn is_dir(&self, dir: &Path) -> bool {
        let name = key(dir);
        matches!(&*name, "/" | ".") || matches!(self.names.get(&*name), Some(Node::Dir))
    }

    fn check_dir(&self, dir: &Path) -> io::Result<()> {
        if self.is_dir(dir) { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }

    fn check_file_name(&self, path: &Path) -> io::Result<()> {
        if self.is_dir(path) {
            return Err(ErrorKind::IsADirectory.into());
        }
        self.check_dir(parent(path))
    }

    fn file(&self, path: &Path) -> io::Result<Arc<Mutex<FakeFile>>> {
        match self.names.get(&*key(path)) {
            Some(Node::File(file)) => Ok(file.clone()),
            Some(Node::Dir) => Err(ErrorKind::IsADirectory.into()),
            None => Err(ErrorKind::NotFound.into()),
        }
    }

    /// Points `path` at something empty, or at nothing.
    fn set(&mut self, path: &Path, node: Option<Node>) {
        let before = match node.clone() {
            Some(node) => self.names.insert(key(path).into(), node),
            None => self.names.remove(&*key(path)),
        };
        self.used_bytes -= before.as_ref().map_or(0, Node::len_bytes);
        self.unsynced.set(path, before, node);
    }

    /// Appends `bytes`, or some of them if the operation fails.
    fn extend(&mut self, path: &Path, mut bytes: Bytes, outcome: io::Result<()>) -> io::Result<()> {
        if outcome.is_err() && self.unplugged {
            return outcome;
        }
        let file = self.file(path)?;
        if (self.full || self.full_under.as_ref().is_some_and(|dir| path.starts_with(dir))) && !bytes.is_empty() {
            return Err(ErrorKind::StorageFull.into());
        }
        if outcome.is_err() {
            bytes.truncate(self.rng.usize(..=bytes.len()));
        }
        self.used_bytes += bytes.len() as u64;
        self.peak_bytes = self.peak_bytes.max(self.used_bytes);
        match &self.splitter {
            Some(splitter) => locked(&file).append(splitter.split(path, bytes)),
            None => locked(&file).append(vec![bytes]),
        }
        outcome
    }

    fn recount(&mut self) {
        self.used_bytes = self.names.values().map(Node::len_bytes).sum();
        self.peak_bytes = self.peak_bytes.max(self.used_bytes);
    }
}

impl Node {
    fn len_bytes(&self) -> u64 {
        match self {
            Self::Dir => 0,
            Self::File(file) => locked(file).len_bytes(),
        }
    }

    fn copy(&self) -> Option<FakeFile> {
        match self {
            Self::Dir => None,
            Self::File(file) => Some(locked(file).clone()),
        }
    }
}

impl From<Option<FakeFile>> for Node {
    fn from(file: Option<FakeFile>) -> Self {
        file.map_or(Self::Dir, |file| Self::File(Arc::new(Mutex::new(file))))
    }
}

fn key(path: &Path) -> std::borrow::Cow<'_, str> {
    path.to_string_lossy()
}
