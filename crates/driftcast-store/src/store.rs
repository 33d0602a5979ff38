//! A running device's store: activation, and the node's cache of releases and payloads.

use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use driftcast_format::payload::PayloadId;
use driftcast_format::secret::{KEY_CLASS, Secrets};
use driftcast_format::statement::{Draw, Release, Statement, Trust};
use driftcast_format::storage::{Cached, Draft, Key, RisenFloor, Storage, StorageError, VerifiedBundle};
use driftcast_format::{Blob, ClassName, Timestamp};

use crate::cache::NOTES;
use crate::copies::{FloorTrouble, Making};
use crate::disk::{Access, Disk, Lock, Unsynced, if_present, parent, temp_path};
use crate::floor::{FloorRecord, Mark};
use crate::locked;
use crate::meter::{Meter, Usage};
use crate::open::{copy_roots, lay_out, lock_late};
use crate::paths::Paths;
use crate::recover::{examine, holds};
use crate::secrets::access;
use crate::vacancy::is_vacant;

/// A Merkle cap this small is built again in less time than slow flash takes for a sync.
const CHEAP_MERKLE_CAP_BYTES: usize = 128;
/// The file with a second copy of what is known about the clock. It is beside the floor, so that it outlives the data
/// directory.
pub(crate) const SPARE_CLOCK: &str = "clock";
pub(crate) const GIVEN_UP: &str = "given-up";
/// A scratch file is written this much at a time.
const SCRATCH_STEP_BYTES: u64 = 1 << 20;

/// A device's files, locked against a second daemon. See [`Store::enrol`] and [`Store::open`].
pub struct Store {
    pub(crate) disk: Meter,
    pub(crate) paths: Paths,
    pub(crate) first_root: Statement,
    pub(crate) state: Mutex<State>,
    pub(crate) repairs: Vec<String>,
    /// As of the last read or write of the floor. This is outside the state, so that a report never waits for the disk.
    pub(crate) floor_trouble: Mutex<Option<FloorTrouble>>,
    /// See [`crate::blind_spot`].
    pub(crate) blind_spot: Option<String>,
    pub(crate) check: OnceLock<Arc<dyn BundleCheck>>,
    pub(crate) secrets: Mutex<Secrets>,
}

/// The operator's test of a bundle that is about to become active. See [`Store::check_with`].
pub trait BundleCheck: Send + Sync {
    /// Whether bundles of this class are tested.
    fn covers(&self, class: &ClassName) -> bool;

    /// Tests the bundle in `file`, whose signature and hash are right, and gives the reason if it must not be used.
    /// It should give up once [`driftcast_format::is_cancelled`].
    fn run(&self, release: &Release, file: &Path) -> Result<(), String>;
}

pub(crate) struct State {
    /// What both copies of the floor hold, unless `doubt` says otherwise.
    pub floor: FloorRecord,
    /// A class whose activation failed after it was staged. The floor on disk may have committed
    /// it, so the staged bundle must stay until the floor has been written again.
    pub doubt: Option<ClassName>,
    /// What this process has read of the floor, or tried to write, since it last succeeded.
    pub seen_floors: Vec<FloorRecord>,
    /// Whether the marker and the directories exist. A full disk can delay that.
    pub is_laid_out: bool,
    /// Whether files have vanished from the cache, and the node has not been told.
    pub has_lost_cache: bool,
    /// Whether the floor has risen to one that appeared, and the node has not been told.
    pub has_risen: bool,
    /// How the floor's files were made, when one of them was last intact.
    pub making: Making,
    /// Whether the floor's place was [vacant](is_vacant), and no floor has been written since.
    pub was_vacant: bool,
    /// How many writes of the floor in a row have found no room, while the data had some.
    pub floor_refusals: u64,
    /// Whether this process has ever held the data's lock.
    pub has_owned: bool,
    /// Each is `None` while its directory is missing, or a full disk has no room for it.
    pub data_lock: Option<Lock>,
    pub floor_lock: Option<Lock>,
}

impl Store {
    /// How much it holds, and has written.
    pub fn usage(&self) -> Usage {
        self.disk.usage()
    }

    /// Has a node's jobs run `check` on each bundle before they activate it. Only the first call counts.
    pub fn check_with(&self, check: Arc<dyn BundleCheck>) {
        let _ = self.check.set(check);
    }

    /// Why the next start will withdraw every bundle, or could not notice a restore, and what prevents that.
    pub fn floor_trouble(&self) -> Option<String> {
        locked(&self.floor_trouble).map(|trouble| trouble.explain(&self.paths)).or(self.blind_spot.clone())
    }

    /// What opening found wrong and did about it, one sentence each, for the log.
    pub fn repairs(&self) -> &[String] {
        &self.repairs
    }

    /// Where its files are.
    pub fn paths(&self) -> &Paths {
        &self.paths
    }

    /// Once this has succeeded, the data directory exists and is this process's. Only a full disk delays that.
    pub fn lock_data(&self) -> io::Result<()> {
        self.begin_removal().map(drop)
    }

    /// Begins a change that needs no space, so that it works on a full disk too.
    pub(crate) fn begin_removal(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = locked(&self.state);
        // A store that was this process's may come back with its disk.
        let foreign = (!state.has_owned).then(|| self.paths.marker());
        lock_late(&self.disk, &self.paths.data, foreign.as_deref(), &mut state.data_lock)?;
        state.has_owned = true;
        Ok(state)
    }

    /// Begins a change that needs space, first finishing what a bad disk left undone.
    pub(crate) fn begin(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.begin_removal()?;
        state.was_vacant |= state.floor_lock.is_none() && is_vacant(&self.disk, &self.paths);
        lock_late(&self.disk, &self.paths.floor, None, &mut state.floor_lock)?;
        // The next start would take an empty directory for a bare mount point.
        if state.was_vacant {
            self.read_floor(&mut state)?;
            self.save_floor(&mut state)?;
        }
        if !state.is_laid_out {
            lay_out(&self.disk, &self.paths, &self.first_root)?;
            state.is_laid_out = true;
        }
        Ok(state)
    }

    /// Takes back an activation that failed. Its version was never shown, so nothing is lowered.
    pub(crate) fn resolve_doubt(&self, state: &mut State) -> io::Result<()> {
        let Some(class) = state.doubt.clone() else { return Ok(()) };
        self.save_floor(state)?;
        if_present(self.disk.remove(&self.paths.staged(&class)))?;
        state.doubt = None;
        Ok(())
    }

    fn write_cached(&self, path: &Path, bytes: Bytes, is_durable: bool) -> io::Result<()> {
        let temp = temp_path(path);
        self.disk.write(&temp, bytes, Access::Public).inspect_err(|_| drop(self.disk.remove(&temp)))?;
        self.keep_cached(path, is_durable)
    }

    /// Gives a temporary file its name. One that replaces another is synced first, or a power cut could lose both.
    fn keep_cached(&self, path: &Path, is_durable: bool) -> io::Result<()> {
        let (disk, temp) = (&self.disk, temp_path(path));
        let is_durable = is_durable || disk.len_bytes(path).is_some();
        let synced = if is_durable { disk.sync_file(&temp) } else { Ok(()) };
        synced.and_then(|()| disk.rename(&temp, path)).inspect_err(|_| drop(disk.remove(&temp)))?;
        if is_durable {
            return disk.sync_dir(parent(path));
        }
        disk.defer_sync(path);
        Ok(())
    }

    /// Gives the bundle its staged name. Neither is durable yet.
    fn stage(&self, bundle: &VerifiedBundle, floor: &FloorRecord) -> io::Result<()> {
        let (disk, staged) = (&self.disk, self.paths.staged(&bundle.release().class));
        let draft = temp_path(&staged);
        if !bundle.is_drafted() {
            disk.write(&draft, bundle.bytes().clone(), access(bundle.release()))
                .inspect_err(|_| drop(disk.remove(&draft)))?;
        } else if disk.len_bytes(&draft) != Some(bundle.release().len) {
            return Err(io::Error::other("the bundle's draft is gone"));
        }
        // Status takes the file's time for that of its activation, and a check may have held the draft for long.
        let _ = disk.touch(&draft);
        // A start that lacks the floor's bundle takes a staged file that it cannot read, which must not be a torn one.
        let release = bundle.release();
        let has_active = disk.len_bytes(&self.paths.active(&release.class)).is_some();
        let is_lacking = floor.mark(&release.class).is_some_and(|mark| mark.sha256 == release.sha256 || !has_active);
        let synced = if is_lacking { disk.sync_file(&draft) } else { Ok(()) };
        synced.and_then(|()| disk.rename(&draft, &staged)).inspect_err(|_| drop(disk.remove(&draft)))
    }

    /// Stages the bundle, raises the floor, and renames the bundle into `active/`. Raising the floor is the commit,
    /// since the next start finishes the rest. "Activation" in `docs/files.md` has the outcome of a crash in each step.
    fn commit(&self, state: &mut State, bundle: &VerifiedBundle) -> io::Result<()> {
        let (release, disk, paths) = (bundle.release(), &self.disk, &self.paths);
        let (staged, active) = (paths.staged(&release.class), paths.active(&release.class));
        // An earlier bundle must be durably in `active` before `staged` is synced without it.
        disk.sync_dir_if_changed(&paths.active_dir())?;
        self.resolve_doubt(state)?;
        crate::none_yet::note(disk, paths, &state.floor, release)?;

        let mut raised = state.floor.clone();
        raised.raise(release);
        if let Some(base) = bundle.appends_to() {
            return self.commit_addition(state, raised, base, bundle);
        }
        // A key rotation gives the same bytes a new version, which needs no second copy.
        let in_place = release.retires
            || !bundle.is_drafted()
                && state.floor.mark(&release.class).is_some_and(|m| m.sha256 == release.sha256)
                && holds(disk, &active, release, &self.secrets());
        if !in_place && let Err(error) = self.stage(bundle, &state.floor) {
            let _ = disk.remove(&staged);
            return Err(error);
        }

        state.doubt = Some(release.class.clone());
        let unsynced: &[_] = if in_place { &[] } else { &[Unsynced::File(&staged), Unsynced::Dir(parent(&staged))] };
        let mut raise =
            || self.write_floor(state, &raised, |making| raised.save_for_activation(disk, paths, making, unsynced));
        if release.retires { disk.uncapped(raise) } else { raise() }?;
        if !in_place {
            disk.rename(&staged, &active)?;
        } else if release.retires {
            if_present(disk.remove(&active))?;
        } else if release.repeats.is_none() {
            let _ = disk.touch(&active);
        }
        (state.floor, state.doubt) = (raised, None);
        // Readers see the bundle now, and recovery would redo the rename, so this is success even
        // if the sync fails. The next activation insists on it.
        let _ = disk.sync_dir_if_changed(&paths.active_dir());
        Ok(())
    }

    /// Adds to a list's active file, and raises the floor once that is durable. Readers go by the length that the floor
    /// gives, so they see all of the addition or none.
    fn commit_addition(
        &self,
        state: &mut State,
        raised: FloorRecord,
        base: &Release,
        bundle: &VerifiedBundle,
    ) -> io::Result<()> {
        let (disk, paths, active) = (&self.disk, &self.paths, self.paths.active(&base.class));
        let is_floors = state.floor.mark(&base.class).is_some_and(|mark| mark.sha256 == base.sha256);
        if !is_floors || disk.open(&active)?.len() != base.len {
            return Err(io::Error::other("it is no longer the version that the change follows"));
        }
        if !bundle.bytes().is_empty() {
            disk.append(&active, bundle.bytes().clone())?;
            let _ = disk.touch(&active);
        }
        state.doubt = Some(base.class.clone());
        let unsynced = [Unsynced::File(&active)];
        self.write_floor(state, &raised, |making| raised.save_for_activation(disk, paths, making, &unsynced))?;
        (state.floor, state.doubt) = (raised, None);
        Ok(())
    }

    fn save_beside_floor(&self, name: &str, bytes: Bytes) -> Result<(), StorageError> {
        let path = self.paths.floor.join(name);
        self.begin().and_then(|_state| self.disk.replace(&path, bytes, Access::Public)).map_err(changing(&path))
    }
}

impl Storage for Store {
    fn read(&self, key: &Key, range: Option<Range<u64>>) -> Result<Bytes, StorageError> {
        let path = self.paths.cached(key);
        self.disk.read_range(&path, range.unwrap_or(0..u64::MAX)).map_err(reading(&path))
    }

    fn open(&self, key: &Key) -> Result<Blob, StorageError> {
        let path = self.paths.cached(key);
        self.disk.open(&path).map_err(reading(&path))
    }

    fn write(&self, key: &Key, bytes: Bytes) -> Result<(), StorageError> {
        let path = self.paths.cached(key);
        let _state = self.begin().map_err(changing(&path))?;
        let is_notes = NOTES.contains(key);
        if is_notes {
            self.spare_unread_notes(&path).map_err(changing(&path))?;
        }
        let is_cheap = matches!(key, Key::MerkleCap(_)) && bytes.len() <= CHEAP_MERKLE_CAP_BYTES;
        self.write_cached(&path, bytes, is_notes).map_err(changing(&path))?;
        if is_cheap {
            self.disk.skip_sync(&path);
        }
        Ok(())
    }

    fn append(&self, key: &Key, bytes: Bytes) -> Result<u64, StorageError> {
        let path = self.paths.cached(key);
        let _state = self.begin().map_err(changing(&path))?;
        if let Some(start) = self.disk.len_bytes(&path)
            && if_present(self.disk.append(&path, bytes.clone())).map_err(changing(&path))?.is_some()
        {
            self.disk.defer_sync(&path);
            return Ok(start);
        }
        self.write_cached(&path, bytes, false).map(|()| 0).map_err(changing(&path))
    }

    fn sync_one(&self) -> Result<bool, StorageError> {
        let dir = self.paths.cache_dir();
        self.disk.sync_one(&dir).map_err(changing(&dir))
    }

    fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes(&self.paths.cache_dir())
    }

    fn draft(&self, draft: &Draft, offset: u64, bytes: Bytes) -> Result<(), StorageError> {
        let (disk, path) = (&self.disk, self.paths.draft(draft));
        let _state = self.begin().map_err(changing(&path))?;
        let written = match offset {
            0 if matches!(draft, Draft::SecretBundle(_)) => disk.write(&path, bytes, Access::Group),
            0 => disk.write(&path, bytes, Access::Public),
            _ if disk.len_bytes(&path) != Some(offset) => Err(io::Error::other("its start is gone")),
            // Syncing as it grows keeps the last sync short, and urgent work may be waiting for that one.
            _ => disk.append(&path, bytes).and_then(|()| disk.sync_file(&path)),
        };
        written.inspect_err(|_| self.discard(draft)).map_err(changing(&path))
    }

    fn keep_payload(&self, id: PayloadId) -> Result<(), StorageError> {
        let path = self.paths.cached(&Key::Payload(id));
        let _state = self.begin().map_err(changing(&path))?;
        self.keep_cached(&path, false).map_err(changing(&path))
    }

    fn discard(&self, draft: &Draft) {
        let path = self.paths.draft(draft);
        if self.disk.len_bytes(&path).is_some() {
            let _ = self.disk.remove(&path);
        }
    }

    fn scratch(&self, class: &ClassName, source: &mut dyn Read) -> Result<Blob, StorageError> {
        // No class has such a name, and the next start removes what a crash leaves in that directory.
        let (disk, path) = (&self.disk, self.paths.staged_dir().join(format!("{class}@scratch")));
        let mut copy = || {
            self.begin().and_then(|_state| disk.write(&path, Bytes::new(), Access::Private))?;
            let mut piece = Vec::new();
            while source.take(SCRATCH_STEP_BYTES).read_to_end(&mut piece)? > 0 {
                self.begin().and_then(|_state| disk.append(&path, std::mem::take(&mut piece).into()))?;
            }
            disk.open(&path)
        };
        let copied = copy().map_err(changing(&path));
        let _ = self.begin_removal().and_then(|_state| disk.remove(&path));
        copied
    }

    fn remove(&self, key: &Key) -> Result<(), StorageError> {
        let path = self.paths.cached(key);
        let _state = self.begin_removal().map_err(changing(&path))?;
        if let Key::Payload(id) = key {
            self.discard(&Draft::Payload(*id));
        }
        if_present(self.disk.remove(&path)).map(drop).map_err(changing(&path))
    }

    fn read_active(&self, class: &ClassName) -> Result<Bytes, StorageError> {
        self.open_active(class)?.to_bytes().map_err(reading(&self.paths.active(class)))
    }

    fn open_active(&self, class: &ClassName) -> Result<Blob, StorageError> {
        let path = self.paths.active(class);
        let is_retired = || locked(&self.state).floor.mark(class).is_some_and(Mark::retires);
        match self.disk.open(&path).map_err(reading(&path)) {
            Err(StorageError::Missing) if is_retired() => Ok(Blob::default()),
            opened => opened,
        }
    }

    fn is_none_yet(&self, release: &Release) -> bool {
        release.retires
            && crate::saved_none_yet(&self.disk, &self.paths).contains(&(release.class.clone(), release.version))
    }

    fn secrets(&self) -> Secrets {
        locked(&self.secrets).clone()
    }

    fn has_check(&self, class: &ClassName) -> bool {
        // A check that is meant for every policy would reject the keys.
        class.as_str() != KEY_CLASS && self.check.get().is_some_and(|check| check.covers(class))
    }

    fn run_check(&self, release: &Release) -> Result<(), String> {
        let draft = self.paths.draft(&release.draft());
        self.check.get().map_or(Ok(()), |check| check.run(release, &draft))?;
        // The check could write to the file, and only signed bytes may become active.
        match examine(&self.disk, &draft, release, &self.secrets()) {
            Ok(true) => Ok(()),
            Ok(false) => Err("the bundle changed while it was checked".into()),
            Err(error) => Err(format!("the bundle could not be read after its check: {error}")),
        }
    }

    fn activate(&self, bundle: &VerifiedBundle) -> Result<(), StorageError> {
        let release = bundle.release();
        let path = self.paths.active(&release.class);
        let mut state = self.begin().map_err(changing(&path))?;
        self.read_floor(&mut state).map_err(changing(&self.paths.floor))?;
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
        if release.is_keys() && !release.retires {
            self.learn_secrets(&state.floor, bundle).map_err(changing(&path))?;
        }
        let committed = self.commit(&mut state, bundle);
        if committed.is_err() {
            let _ = self.resolve_doubt(&mut state);
        }
        committed.map_err(changing(&path))
    }

    fn active_classes(&self) -> Result<Vec<ClassName>, StorageError> {
        let dir = self.paths.active_dir();
        let entries = if_present(self.disk.list(&dir)).map_err(reading(&dir))?.into_iter().flatten();
        Ok(entries.filter(|entry| !entry.is_dir).filter_map(|entry| entry.name.parse().ok()).collect())
    }

    fn mend(&self) -> Result<bool, StorageError> {
        self.mend_files().map_err(changing(&self.paths.data))
    }

    fn take_unclaimed(&self) -> Option<Cached> {
        self.read_unclaimed()
    }

    fn take_risen_floor(&self) -> Option<RisenFloor> {
        let mut state = locked(&self.state);
        let trust = std::mem::take(&mut state.has_risen).then(|| state.floor.trust())??;
        let (floor, releases) = (state.floor.to_floor(&trust), state.floor.releases(&trust).collect());
        Some(RisenFloor { trust, floor, releases })
    }

    fn withdraw(&self, class: &ClassName) -> Result<(), StorageError> {
        let path = self.paths.active(class);
        let _state = self.begin_removal().map_err(changing(&path))?;
        if_present(self.disk.remove(&path))
            .and_then(|_| self.disk.sync_dir_if_changed(&self.paths.active_dir()))
            .map_err(changing(&path))
    }

    fn save_clock(&self, bytes: Bytes) -> Result<(), StorageError> {
        self.save_beside_floor(SPARE_CLOCK, bytes)
    }

    fn save_given_up(&self, bytes: Bytes) -> Result<(), StorageError> {
        self.save_beside_floor(GIVEN_UP, bytes)
    }

    fn keep_draw(&self, fresh: Draw) -> Result<Draw, StorageError> {
        let kept = self.begin().and_then(|_state| crate::draw::keep(&self.disk, &self.paths, fresh));
        kept.map_err(changing(&self.paths.draw_copies()[0]))
    }

    fn save_complete_since(&self, date: Option<Timestamp>) -> Result<(), StorageError> {
        // If the write fails, mending or the next activation makes it.
        locked(&self.state).floor.complete_since = date;
        let mut state = self.begin().map_err(changing(&self.paths.floor))?;
        self.read_floor(&mut state).and_then(|_| self.save_floor(&mut state)).map_err(changing(&self.paths.floor))
    }

    fn save_trust(&self, trust: &Trust) -> Result<(), StorageError> {
        let failed = || changing(&self.paths.floor);
        let mut state = self.begin().map_err(failed())?;
        // Kept in memory even if the write fails: every later floor must carry these roots, or
        // its releases could not be verified.
        state.floor.learn(trust);
        copy_roots(&self.disk, &self.paths, trust);
        self.read_floor(&mut state).and_then(|_| self.save_floor(&mut state)).map_err(failed())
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
