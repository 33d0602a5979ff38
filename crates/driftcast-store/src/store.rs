//! A running device's store: activation, and the node's cache of releases and payloads.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use driftcast_core::ClassName;
use driftcast_core::statement::{Statement, Trust};
use driftcast_core::storage::{Key, Storage, StorageError, VerifiedBundle};

use crate::disk::{Access, Disk, Lock, if_present};
use crate::floor::{FloorRecord, Mark};
use crate::locked;
use crate::meter::{Meter, Usage};
use crate::open::{copy_roots, lay_out, lock_late};
use crate::paths::Paths;

/// A device's files, locked against a second daemon. See [`Store::enrol`] and [`Store::open`].
pub struct Store {
    pub(crate) disk: Meter,
    pub(crate) paths: Paths,
    pub(crate) state: Mutex<State>,
    pub(crate) repairs: Vec<String>,
}

pub(crate) struct State {
    /// What both copies hold, unless `doubt` says otherwise.
    pub floor: FloorRecord,
    /// A class whose activation failed after it was staged. The floor on disk may have committed
    /// it, so the staged bundle must stay until the floor has been written again.
    pub doubt: Option<ClassName>,
    /// The fleet's first root, until the marker that holds it and the directories exist. A full disk can delay that.
    pub pending_marker: Option<Statement>,
    /// Each is `None` until a full disk has room for its directory.
    pub data_lock: Option<Lock>,
    pub floor_lock: Option<Lock>,
}

impl Store {
    pub fn usage(&self) -> Usage {
        self.disk.usage()
    }

    /// What opening found wrong and did about it, one sentence each, for the log.
    pub fn repairs(&self) -> &[String] {
        &self.repairs
    }

    /// Once this has succeeded, the data directory exists and is this process's. Only a full disk delays that.
    pub fn lock_data(&self) -> io::Result<()> {
        self.begin_removal().map(drop)
    }

    fn begin_removal(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = locked(&self.state);
        lock_late(&self.disk, &self.paths.data, &[self.paths.marker()], &mut state.data_lock)?;
        Ok(state)
    }

    /// Begins a change that needs space, first finishing what a bad disk left undone.
    pub(crate) fn begin(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.begin_removal()?;
        lock_late(&self.disk, &self.paths.floor, &self.paths.floor_copies(), &mut state.floor_lock)?;
        if let Some(first_root) = &state.pending_marker {
            lay_out(&self.disk, &self.paths, first_root)?;
            state.pending_marker = None;
        }
        Ok(state)
    }

    /// Takes back an activation that failed. Its version was never shown, so nothing is lowered.
    fn resolve_doubt(&self, state: &mut State) -> io::Result<()> {
        let Some(class) = &state.doubt else { return Ok(()) };
        state.floor.save(&self.disk, &self.paths)?;
        if_present(self.disk.remove(&self.paths.staged(class)))?;
        state.doubt = None;
        Ok(())
    }

    fn commit(&self, state: &mut State, bundle: &VerifiedBundle) -> io::Result<()> {
        let (release, disk, paths) = (bundle.release(), &self.disk, &self.paths);
        let (staged, active) = (paths.staged(&release.class), paths.active(&release.class));
        // An earlier bundle must be durably in `active` before `staged` is synced without it.
        disk.sync_dir_if_changed(&paths.active_dir())?;
        self.resolve_doubt(state)?;

        let mut raised = state.floor.clone();
        raised.raise(release);
        // A key rotation gives the same bytes a new version, which needs no second copy.
        let in_place = release.retires
            || state.floor.mark(&release.class).is_some_and(|m| m.sha256 == release.sha256)
                && disk.read(&active).is_ok_and(|bytes| bytes == *bundle.bytes());
        if !in_place && let Err(error) = disk.replace(&staged, bundle.bytes().clone(), Access::Public) {
            let _ = disk.remove(&staged);
            return Err(error);
        }

        state.doubt = Some(release.class.clone());
        raised.save(disk, paths)?;
        if !in_place {
            disk.rename(&staged, &active)?;
        } else if release.retires {
            if_present(disk.remove(&active))?;
        }
        (state.floor, state.doubt) = (raised, None);
        // Readers see the bundle now, and recovery would redo the rename, so this is success even
        // if the sync fails. The next activation insists on it.
        let _ = disk.sync_dir_if_changed(&paths.active_dir());
        Ok(())
    }
}

impl Storage for Store {
    fn read(&self, key: &Key, range: Option<Range<u64>>) -> Result<Bytes, StorageError> {
        let path = self.paths.cached(key);
        self.disk.read_range(&path, range.unwrap_or(0..u64::MAX)).map_err(reading(&path))
    }

    fn write(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError> {
        let path = self.paths.cached(key);
        let _state = self.begin().map_err(changing(&path))?;
        self.disk.replace(&path, bytes, Access::Public).map_err(changing(&path))
    }

    fn append(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError> {
        let path = self.paths.cached(key);
        let _state = self.begin().map_err(changing(&path))?;
        let extended = match self.disk.len_bytes(&path) {
            Some(_) => if_present(self.disk.append(&path, bytes.clone())),
            None => Ok(None),
        };
        let appended = extended.and_then(|extended| match extended {
            Some(()) => self.disk.sync_file(&path),
            None => self.disk.replace(&path, bytes, Access::Public),
        });
        appended.map_err(changing(&path))
    }

    fn remove(&self, key: &Key) -> Result<(), StorageError> {
        let path = self.paths.cached(key);
        let _state = self.begin_removal().map_err(changing(&path))?;
        if_present(self.disk.remove(&path)).map(drop).map_err(changing(&path))
    }

    fn read_active(&self, class: &ClassName) -> Result<Bytes, StorageError> {
        let path = self.paths.active(class);
        let is_retired = || locked(&self.state).floor.mark(class).is_some_and(Mark::retires);
        match self.disk.read(&path).map_err(reading(&path)) {
            Err(StorageError::Missing) if is_retired() => Ok(Bytes::new()),
            read => read,
        }
    }

    fn activate(&self, bundle: &VerifiedBundle) -> Result<(), StorageError> {
        let release = bundle.release();
        let path = self.paths.active(&release.class);
        let mut state = self.begin().map_err(changing(&path))?;
        if let Some(mark) = state.floor.bound(&release.class).filter(|bound| !bound.admits(release)) {
            return Err(StorageError::Refused(format!(
                "version {} of {} does not follow version {}, which is the floor here",
                release.version.0,
                release.class.as_str(),
                mark.version.0
            )));
        }
        if !state.floor.has_root_of(release.version) {
            let epoch = release.version.epoch();
            return Err(StorageError::Refused(format!("the root of key epoch {epoch} has not been saved")));
        }
        let committed = self.commit(&mut state, bundle);
        if committed.is_err() {
            let _ = self.resolve_doubt(&mut state);
        }
        committed.map_err(changing(&path))
    }

    fn withdraw(&self, class: &ClassName) -> Result<(), StorageError> {
        let path = self.paths.active(class);
        let _state = self.begin_removal().map_err(changing(&path))?;
        if_present(self.disk.remove(&path))
            .and_then(|_| self.disk.sync_dir_if_changed(&self.paths.active_dir()))
            .map_err(changing(&path))
    }

    fn save_trust(&self, trust: &Trust) -> Result<(), StorageError> {
        let failed = || changing(&self.paths.floor);
        let mut state = self.begin().map_err(failed())?;
        // Kept in memory even if the write fails: every later floor must carry these roots, or
        // its releases could not be verified.
        state.floor.learn(trust);
        copy_roots(&self.disk, &self.paths, trust);
        state.floor.save(&self.disk, &self.paths).map_err(failed())
    }
}

fn reading(path: &Path) -> impl FnOnce(io::Error) -> StorageError {
    move |error| match error.kind() {
        ErrorKind::NotFound => StorageError::Missing,
        _ => StorageError::Io(format!("cannot read {}: {error}", path.display())),
    }
}

fn changing(path: &Path) -> impl FnOnce(io::Error) -> StorageError {
    move |error| {
        let message = format!("cannot update {}: {error}", path.display());
        if is_out_of_room(&error) { StorageError::NoRoom(message) } else { StorageError::Io(message) }
    }
}

pub(crate) fn is_out_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
