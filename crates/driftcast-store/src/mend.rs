//! What a running store does about files that something else has removed, damaged or replaced.

use std::io;

use crate::copies::{FloorTrouble, Found, Making};
use crate::disk::{Access, Disk, if_present, temp_path};
use crate::error::StoreError;
use crate::floor::FloorRecord;
use crate::open::{all_files, copy_roots, read_marker};
use crate::store::{State, Store, is_out_of_room};
use crate::{draw, locked};

/// More than both copies of a floor take, with a file system's rounding.
const PROBE_BYTES: usize = 64_000;

impl Store {
    /// Makes the directories, the marker and the copies of the floor and the roots again where need be. Returns whether
    /// files have vanished from the cache.
    pub(crate) fn mend_files(&self) -> io::Result<bool> {
        self.drop_lost_locks(&mut locked(&self.state))?;
        // Under the lock, since files that appear could otherwise be another process's.
        let has_drawn = self.notice_changes(&mut *self.begin_removal()?)?;
        // If the floor's directory cannot be made again, a read shows that the floor has gone with it.
        let mut state = self.begin().inspect_err(|_| drop(self.read_floor(&mut locked(&self.state))))?;
        let found = self.read_floor(&mut state)?;
        self.disk.sync_dir_if_changed(&self.paths.active_dir())?;
        self.resolve_doubt(&mut state)?;
        // A lost floor that has learnt nothing is not worth a file.
        if !found.is_current(&state.floor) && (state.floor.enrolled || state.floor.has_bounds()) {
            self.save_floor(&mut state)?;
        }
        state.floor.trust().iter().for_each(|trust| copy_roots(&self.disk, &self.paths, trust));
        if has_drawn {
            draw::mend(&self.disk, &self.paths);
        }
        self.mend_secrets()?;
        Ok(std::mem::take(&mut state.has_lost_cache))
    }

    fn drop_lost_locks(&self, state: &mut State) -> io::Result<()> {
        for (dir, lock) in [(&self.paths.data, &mut state.data_lock), (&self.paths.floor, &mut state.floor_lock)] {
            if if_present(self.disk.list(dir))?.is_none() {
                *lock = None;
            }
        }
        Ok(())
    }

    /// Leaves it to [`Self::begin`] to make what is missing. Returns whether there is a copy of a draw.
    fn notice_changes(&self, state: &mut State) -> io::Result<bool> {
        let (disk, paths) = (&self.disk, &self.paths);
        let files = all_files(disk, paths)?;
        let (vanished, appeared) = disk.recount(&files);
        self.remove_leftovers(&appeared, &[]);
        let appeared = appeared.into_iter().map(|(path, _)| path);
        disk.set_aside(appeared.filter(|path| path.starts_with(paths.cache_dir())));
        state.has_lost_cache |= vanished.iter().any(|path| path.starts_with(paths.cache_dir()));
        let has_dir = |dir| files.iter().any(|(path, entry)| path == dir && entry.is_dir);
        state.is_laid_out &= paths.subdirs().iter().all(has_dir) && read_marker(disk, paths)?.is_some();
        Ok(draw::is_among(&files, paths))
    }

    /// Reads the copies, and takes in any floor that this process has not seen, as on storage that was mounted late.
    /// Call it before the floor is written, which could otherwise lower that one.
    pub(crate) fn read_floor(&self, state: &mut State) -> io::Result<Found> {
        let found = match Found::read(&self.disk, &self.paths) {
            // The copies that cannot be read now are taken for those that were.
            Err(StoreError::Io { .. }) if state.floor.enrolled => Found::default(),
            found => found.inspect(|found| {
                *locked(&self.floor_trouble) = match found.making {
                    Some(making) => found.disbelief.map(FloorTrouble::Disbelieved).or(FloorTrouble::after(making)),
                    None if state.floor.has_bounds() => Some(FloorTrouble::Lost),
                    None => FloorTrouble::after(Making::first(&self.disk, &self.paths)).filter(|_| !state.was_vacant),
                };
            })?,
        };
        for copy in found.copies.iter().flatten() {
            if state.seen_floors.contains(copy) {
                continue;
            }
            let mut believed = copy.clone();
            if found.disbelief.is_some() {
                believed.distrust();
            }
            if !state.floor.absorb(&believed) {
                let dir = self.paths.floor.display();
                return Err(io::Error::other(format!("the floor that has appeared in {dir} has other roots")));
            }
            state.seen_floors.push(copy.clone());
            state.has_risen = true;
        }
        Ok(found)
    }

    pub(crate) fn save_floor(&self, state: &mut State) -> io::Result<()> {
        let floor = state.floor.clone();
        self.write_floor(state, &floor, |making| floor.save(&self.disk, &self.paths, making))
    }

    /// A full disk is reported as such only if it is the data's, where evicting can help.
    pub(crate) fn write_floor(
        &self,
        state: &mut State,
        floor: &FloorRecord,
        save: impl FnOnce(Making) -> io::Result<()>,
    ) -> io::Result<()> {
        if !state.seen_floors.contains(floor) {
            state.seen_floors.push(floor.clone());
        }
        // The floor's storage may have been unmounted since it was last read, and have failed the last write by that.
        state.was_vacant = state.was_vacant && crate::vacancy::has_storage(&self.disk, &self.paths);
        state.making = if state.was_vacant { Making::Bound } else { state.making.next(&self.disk, &self.paths) };
        match save(state.making) {
            Ok(()) => {
                (state.was_vacant, state.floor_refusals) = (false, 0);
                *locked(&self.floor_trouble) = FloorTrouble::after(state.making);
                state.seen_floors.retain(|seen| seen == floor);
                Ok(())
            }
            Err(error) if is_out_of_room(&error) && self.data_has_room(state) => {
                Err(io::Error::other(format!("there is no room for the floor in {}", self.paths.floor.display())))
            }
            Err(error) => Err(error),
        }
    }

    /// A floor's disk may stay full for months, so a probe is repeated ever more rarely while the data's reports room.
    fn data_has_room(&self, state: &mut State) -> bool {
        let reports_room = self.disk.free_bytes(&self.paths.data).is_some_and(|free| free >= PROBE_BYTES as u64);
        let is_due = (state.floor_refusals + 1).is_power_of_two();
        let has_room = (reports_room && !is_due) || self.probe_data();
        state.floor_refusals = if has_room { state.floor_refusals + 1 } else { 0 };
        has_room
    }

    /// Two directories can share their room without sharing a device number, so this asks by writing.
    fn probe_data(&self) -> bool {
        let probe = temp_path(&self.paths.staged_dir().join("@probe"));
        let mut noise = Vec::with_capacity(PROBE_BYTES);
        while noise.len() < PROBE_BYTES {
            noise.extend(driftcast_format::sha256(&noise.len().to_le_bytes()));
        }
        let written = self.disk.write(&probe, noise.into(), Access::Public);
        let _ = self.disk.remove(&probe);
        written.is_ok()
    }
}
