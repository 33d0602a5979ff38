//! Reading a store without locking or changing it, whether or not its daemon runs.

use std::io::ErrorKind;
use std::time::Duration;

use driftcast_format::statement::{Release, Trust};
use driftcast_format::storage::Recovered;

use crate::cache::read_cache;
use crate::copies::{Disbelief, Found};
use crate::disk::Disk;
use crate::error::StoreError;
use crate::open::{all_files, read_marker};
use crate::paths::Paths;
use crate::patience::Patience;
use crate::recover::{add_release, examine, holds};
use crate::secrets::saved_secrets;

/// A daemon needs one sync to get from the floor to the rename; three seconds allow for a slow one.
const PAUSES: u32 = 150;
const PAUSE: Duration = Duration::from_millis(20);

/// A store as it stands.
pub struct Inspection {
    /// What a node would start from. `active` lists only bundles that a program can read right
    /// now: a class in the floor that is missing from it is recovering.
    pub state: Recovered,
    /// The earlier releases whose bundles programs still read, where an activation was cut short. They are not in `active`,
    /// since a power cut may have undone the rename after the newer version was reported.
    pub still_read: Vec<Release>,
    /// What counts against the cap.
    pub used_bytes: u64,
    /// Why the floor gives only minimums, although it is there.
    pub disbelief: Option<Disbelief>,
}

/// Reads a store. If it catches an activation half done, it gives the daemon time to finish.
pub fn inspect(disk: &dyn Disk, paths: &Paths) -> Result<Inspection, StoreError> {
    inspect_with(disk, paths, &mut || std::thread::sleep(PAUSE))
}

/// As [`inspect`], for a store that is known to be open. Its daemon goes by what it has itself written to a
/// [makeshift](Disbelief::Makeshift) floor, which the next start will not.
pub fn inspect_running(disk: &dyn Disk, paths: &Paths) -> Result<Inspection, StoreError> {
    read(disk, paths, true, &mut || std::thread::sleep(PAUSE))
}

/// As [`inspect`], with the caller's own way to let a little time pass.
pub fn inspect_with(disk: &dyn Disk, paths: &Paths, pause: &mut dyn FnMut()) -> Result<Inspection, StoreError> {
    read(disk, paths, false, pause)
}

fn read(disk: &dyn Disk, paths: &Paths, is_running: bool, pause: &mut dyn FnMut()) -> Result<Inspection, StoreError> {
    let marker = read_marker(disk, paths)?;
    let read_floor = || {
        let found = Found::read(disk, paths)?;
        let mut floor = found.merged().unwrap_or_default();
        let disbelief = found.disbelief.filter(|disbelief| !is_running || *disbelief != Disbelief::Makeshift);
        if disbelief.is_some() {
            floor.distrust();
        }
        Ok::<_, StoreError>((floor, disbelief))
    };
    let mut pauses_left = PAUSES;
    loop {
        let (floor, disbelief) = read_floor()?;
        // Listed after the floor and before the bundles are read: a bundle that moves in between
        // is then seen in one place or the other.
        let files = all_files(disk, paths)?;
        let used_bytes = files.iter().map(|(_, entry)| entry.len_bytes).sum();
        let trust = floor.trust().or_else(|| Trust::genesis(marker.clone()?).ok());
        let trust = trust.ok_or_else(|| StoreError::NoDevice { dir: paths.data.clone() })?;
        let secrets = saved_secrets(disk, paths);
        let is_active = |release: &Release| {
            let active = paths.active(&release.class);
            // A user who may not read a secret bundle can go only by its length.
            let fits = || files.iter().any(|(path, entry)| *path == active && release.fits(entry.len_bytes));
            examine(disk, &active, release, &secrets).unwrap_or_else(|error| {
                error.kind() == ErrorKind::PermissionDenied && release.generation().is_some() && fits()
            })
        };
        let (active, absent): (Vec<_>, Vec<_>) = floor.releases(&trust).partition(is_active);
        let staged = |path| files.iter().any(|(listed, _)| *listed == path);
        let in_flight = absent.iter().any(|release| staged(paths.staged(&release.class)))
            || !absent.is_empty() && read_floor()?.0 != floor;
        if in_flight && pauses_left > 0 {
            pauses_left -= 1;
            pause();
            continue;
        }
        let (cache, _) = read_cache(disk, paths, trust, &floor, &files, &Patience::default());
        let mut state = Recovered { active, secrets, ..cache };
        let cut_short = absent.iter().filter(|next| staged(paths.staged(&next.class)));
        let still_read = cut_short.filter_map(|next| still_read(disk, paths, &state, next)).collect();
        absent.into_iter().for_each(|release| add_release(&mut state, release.general()));
        return Ok(Inspection { state, still_read, used_bytes, disbelief });
    }
}

fn still_read(disk: &dyn Disk, paths: &Paths, state: &Recovered, next: &Release) -> Option<Release> {
    let all = state.releases.iter().flat_map(|release| release.staged().into_iter().chain([release]));
    let earlier =
        all.filter(|it| it.class == next.class && it.version < next.version && !it.retires && next.follows(it));
    earlier.filter(|it| holds(disk, &paths.active(&it.class), it, &state.secrets)).max_by_key(|it| it.version).cloned()
}
