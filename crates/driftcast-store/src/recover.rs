//! Recovery: finishes what was committed, and withdraws whatever the floor does not vouch for.
//!
//! Every step that safety needs is a rename, a removal or a sync, so it works on a full disk.

use std::io;
use std::path::{Path, PathBuf};

use driftcast_format::ClassName;
use driftcast_format::secret::Secrets;
use driftcast_format::statement::{Release, Trust};
use driftcast_format::storage::{Key, Recovered, Storage};

use crate::cache::read_cache;
use crate::copies::{Found, Making};
use crate::disk::{Disk, Entry, if_present, if_syncable, parent, temp_path};
use crate::error::{StoreError, cannot};
use crate::floor::{FloorRecord, Mark};
use crate::open::copy_roots;
use crate::paths::key_of;
use crate::patience::Patience;
use crate::sealed::patiently;
use crate::secrets::access;
use crate::store::{GIVEN_UP, SPARE_CLOCK, Store, is_out_of_room};
use crate::{draw, locked};

impl Store {
    pub(crate) fn recover(
        &mut self,
        trust: Trust,
        found: &Found,
        files: &[(PathBuf, Entry)],
        patience: &Patience,
    ) -> Result<Recovered, StoreError> {
        let mut floor = locked(&self.state).floor.clone();
        let (mut recovered, rest) = read_cache(&self.disk, &self.paths, trust, &floor, files, patience);
        self.recover_secrets(&floor, &recovered.trust);
        recovered.secrets = self.secrets();
        let saved = floor.clone();
        self.learn_from_data(&mut floor, &recovered, files);
        let has_grown = |release: &Release| release.is_list && saved.mark(&release.class) != floor.mark(&release.class);
        if floor != saved {
            floor.releases(&recovered.trust).filter(has_grown).for_each(|release| self.make_durable(&release));
        }
        recovered.floor = floor.to_floor(&recovered.trust);
        let mut state = locked(&self.state);
        state.floor = floor.clone();
        state.seen_floors.push(floor.clone());
        drop(state);
        self.remove_leftovers(files, &rest.unsound);
        self.disk.set_aside(rest.unread);
        // If this fails, the first write tries again and reports why.
        let is_writable = self.begin().is_ok();
        self.heal_floor(found, &floor, is_writable)?;
        if is_writable {
            copy_roots(&self.disk, &self.paths, &recovered.trust);
            if draw::is_among(files, &self.paths) {
                draw::mend(&self.disk, &self.paths);
            }
        }

        let releases: Vec<Release> = floor.releases(&recovered.trust).collect();
        for release in releases {
            let (class, version) = (release.class.clone(), release.version);
            match self.recover_class(&release, files)? {
                Ok(true) => {
                    recovered.active.push(release);
                    continue;
                }
                Ok(false) => self.repairs.push(format!(
                    "the bundle of {class} is missing, damaged or older than version {version}, which has been active \
                     here; it is made or fetched again if the device still takes the class"
                )),
                Err(error) => {
                    self.repairs.push(format!("cannot read the bundle of {class}, which is kept for now: {error}"));
                    recovered.unread.push(class.clone());
                }
            }
            // The node takes what is listed to be in the cache, and an old floor is noticed only by that copy.
            let release = release.general();
            if is_writable && !recovered.releases.contains(&release) {
                let _ = self.write(&Key::Release(class, release.version), release.statement().to_bytes().into());
            }
            add_release(&mut recovered, release);
        }
        self.withdraw_others(files, &recovered)?;
        Ok(recovered)
    }

    /// A signed bundle in `active/` that the floor has not reached shows that the floor is old or lost.
    fn learn_from_data(&mut self, floor: &mut FloorRecord, recovered: &Recovered, files: &[(PathBuf, Entry)]) {
        let mut releases = recovered.releases.clone();
        releases.extend(recovered.releases.iter().filter_map(Release::staged).cloned());
        releases.sort_by_key(|release| release.version);
        let found = floor.clone();
        let cache_dir = self.paths.cache_dir();
        let cached = files.iter().filter(|(path, _)| parent(path) == cache_dir).filter_map(|(_, it)| key_of(&it.name));
        let unread: Vec<_> = cached.filter(|key| releases.iter().all(|read| Key::of_release(read) != *key)).collect();
        for release in &releases {
            let (class, path) = (&release.class, self.paths.active(&release.class));
            // The same bytes may have had two versions. The later was active, or is about to be if the root upholds it.
            // If not, it was active only if the floor's is gone, since the cache always has the active one's release.
            let is_cached = |bound: &Mark| {
                releases.iter().any(|it| it.class == *class && it.version == bound.version)
                    || bound.release(&recovered.trust).is_some_and(|it| unread.contains(&Key::of_release(&it)))
            };
            let follows = |bound: &Mark| {
                // A bound that only these bytes gave is no evidence against their later versions.
                let is_guess = found.bound(class) != Some(bound);
                // Only the node knows whether the device may have a staged release, so none is about to be active.
                let is_next = recovered.trust.upholds(release) && !release.is_staged();
                let is_later = bound.version < release.version && (is_guess || is_next);
                bound.admits(release) && (bound.sha256 != release.sha256 || is_later || !is_cached(bound))
            };
            // A trust file may list a higher version that only repeats what was decided before this bundle.
            let outranks = |minimum: &Mark| floor.mark(class).is_none() && minimum.decision() < release.decision();
            let is_ahead = floor.bound(class).is_none_or(|bound| follows(bound) || outranks(bound));
            let len_bytes = files.iter().find(|(listed, _)| *listed == path).map(|(_, entry)| entry.len_bytes);
            let has_its_length = || len_bytes.is_some_and(|len_bytes| release.fits(len_bytes));
            // A file that cannot be read is judged by its length.
            let is_not_the_floors = || floor.bound(class).is_none_or(|bound| bound.len_bytes() != Some(release.len));
            let is_it_by_length = || len_bytes == Some(release.len) && is_not_the_floors();
            let has_its_bytes =
                || examine(&self.disk, &path, release, &recovered.secrets).unwrap_or_else(|_| is_it_by_length());
            if release.retires || !is_ahead || !has_its_length() || !has_its_bytes() {
                continue;
            }
            let bound = found.bound(class).and_then(|bound| bound.release(&recovered.trust));
            if release.is_staged() && !is_proven_by_its_bytes(release, bound.as_ref(), &releases, &unread) {
                continue;
            }
            if floor.enrolled || floor.mark(class).is_some() {
                let mut raised = floor.clone();
                raised.raise(release);
                // The bundle is then no proof, so this is an activation, and nothing may show it before it is durable.
                let may_be_new = floor.mark(class).is_some_and(|mark| mark.sha256 == release.sha256 && is_cached(mark));
                if may_be_new && raised.save(&self.disk, &self.paths, locked(&self.state).making).is_err() {
                    continue;
                }
                *floor = raised;
                let version = release.version;
                self.repairs
                    .push(format!("the floor was older than version {version} of {class}, and has been raised"));
            } else {
                floor.require(release);
            }
        }
    }

    /// Copies a list whose last addition the floor had yet to commit. The sync of that addition may have failed, and then no
    /// later sync writes it. Without room for a copy, a sync is the best that can be done.
    fn make_durable(&self, release: &Release) {
        let (disk, active) = (&self.disk, self.paths.active(&release.class));
        let copy = temp_path(&self.paths.staged(&release.class));
        let replace = || {
            disk.write(&copy, Default::default(), access(release))?;
            disk.open(&active)?.pieces().try_for_each(|piece| disk.append(&copy, piece?))?;
            disk.sync_file(&copy)?;
            if !examine(disk, &copy, release, &self.secrets())? {
                return Err(io::ErrorKind::InvalidData.into());
            }
            disk.rename(&copy, &active)?;
            disk.sync_dir(parent(&active))
        };
        if replace().is_err() {
            let _ = (disk.remove(&copy), disk.sync_file(&active));
        }
    }

    /// Frees the space of temporary files, and of the `unsound` ones.
    pub(crate) fn remove_leftovers(&self, files: &[(PathBuf, Entry)], unsound: &[PathBuf]) {
        let [floor_a, floor_b] = self.paths.floor_copies();
        let temps = [
            floor_a,
            floor_b,
            self.paths.marker(),
            self.paths.roots(),
            self.paths.floor.join(SPARE_CLOCK),
            self.paths.floor.join(GIVEN_UP),
        ]
        .map(|path| temp_path(&path));
        let (cache_dir, staged_dir) = (self.paths.cache_dir(), self.paths.staged_dir());
        for (path, entry) in files {
            let ours = parent(path) == cache_dir || parent(path) == staged_dir;
            if temps.contains(path) || unsound.contains(path) || ours && entry.name.ends_with(".tmp") {
                let _ = self.disk.remove(path);
            }
        }
    }

    /// Leaves no durable copy that is lower than `floor`, since bundles are about to be shown.
    fn heal_floor(&mut self, found: &Found, floor: &FloorRecord, is_writable: bool) -> Result<(), StoreError> {
        let (disk, paths, making) = (&self.disk, &self.paths, locked(&self.state).making);
        if found.copies == [None, None] {
            let advice = match making {
                Making::Makeshift => {
                    "Mount the floor's storage if it is out; if it is lost, run `driftcast device init`, or each start \
                     will wait like this"
                }
                _ => "It needs no command to recover",
            };
            self.repairs.push(format!(
                "there is no floor in {}, so this device activates only what a fresh heartbeat or release vouches \
                 for. {advice}",
                paths.floor.display()
            ));
            if is_writable && floor.has_bounds() {
                // The bundles that show them are about to be withdrawn.
                let _ = floor.save(disk, paths, making);
            }
            return Ok(());
        }
        let merged = found.merged().unwrap_or_default();
        if found.copies.contains(&None) && !found.is_second_unfinished {
            let dir = paths.floor.display();
            self.repairs.push(format!("one copy of the floor in {dir} was lost; the other stands"));
        }
        if !found.is_current(floor) && floor.save(disk, paths, making).is_ok() {
            return Ok(());
        }
        // A stale copy would take over if the other were damaged; a missing one cannot.
        for (copy, path) in found.copies.iter().zip(paths.floor_copies()) {
            if copy.as_ref().is_some_and(|copy| !copy.is_as_high_as(&merged)) {
                disk.remove(&path).map_err(cannot("remove", &path))?;
            }
        }
        // A process that was killed may have moved the copies without syncing them.
        if_syncable(disk.sync_dir(&paths.floor)).map_err(cannot("sync", &paths.floor))
    }

    /// Whether the class's highest version is active, once its activation has been finished. The inner error is that of
    /// a file in `active/` which has the right length and cannot be read.
    fn recover_class(&self, release: &Release, files: &[(PathBuf, Entry)]) -> Result<io::Result<bool>, StoreError> {
        let (staged, active) = (self.paths.staged(&release.class), self.paths.active(&release.class));
        let look_at = |path: &Path| {
            let has_its_length = files.iter().any(|(listed, entry)| listed == path && release.fits(entry.len_bytes));
            if has_its_length || release.retires {
                examine(&self.disk, path, release, &self.secrets())
            } else {
                Ok(false)
            }
        };
        let in_active = look_at(&active);
        let in_staged = if let Ok(true) = in_active { Ok(false) } else { look_at(&staged) };
        if !matches!((&in_active, &in_staged), (_, Ok(true)) | (Ok(false), Err(_))) {
            return Ok(in_active);
        }
        match if_present(self.disk.rename(&staged, &active)) {
            Ok(Some(())) => Ok(in_staged),
            Err(error) if !is_out_of_room(&error) => Err(cannot("activate", &active)(error)),
            _ => Ok(in_active),
        }
    }

    /// Removes every other bundle, durably, and then whatever is still staged.
    fn withdraw_others(&self, files: &[(PathBuf, Entry)], recovered: &Recovered) -> Result<(), StoreError> {
        let active = recovered.active.iter().filter(|release| !release.retires).map(|release| &release.class);
        let shown: Vec<_> = active.chain(&recovered.unread).collect();
        let (active_dir, staged_dir) = (self.paths.active_dir(), self.paths.staged_dir());
        for (path, entry) in files.iter().filter(|(path, _)| parent(path) == active_dir) {
            let class = entry.name.parse::<ClassName>().ok();
            if entry.is_dir || class.is_none_or(|class| shown.contains(&&class)) {
                continue;
            }
            // If it cannot be removed, the device must not start. A revoked bundle looks like a damaged one.
            if_present(self.disk.remove(path)).map_err(cannot("withdraw", path))?;
        }
        if_present(if_syncable(self.disk.sync_dir(&active_dir))).map_err(cannot("sync", &active_dir))?;
        for (path, _) in files.iter().filter(|(path, _)| parent(path) == staged_dir) {
            let _ = self.disk.remove(path);
        }
        Ok(())
    }
}

/// Whether a device that has the bundle of `staged` must have met its terms. It need not have, if an earlier release gave
/// it the same bytes on other terms: the floor's `bound`, one that is `cached`, or one whose file is `unread`.
fn is_proven_by_its_bytes(staged: &Release, bound: Option<&Release>, cached: &[Release], unread: &[Key]) -> bool {
    let explains = |other: &Release| {
        (&other.class, other.sha256, other.retires) == (&staged.class, staged.sha256, false)
            && other.version < staged.version
            && !(other.is_staged() && other.rollout_terms() == staged.rollout_terms())
    };
    let is_unknown = |key: &Key| {
        matches!(key, Key::Release(class, version) if *class == staged.class && *version < staged.version)
            && bound.is_none_or(|bound| Key::of_release(bound) != *key)
    };
    !cached.iter().chain(bound).any(explains) && !unread.iter().any(is_unknown)
}

/// Whether the file holds exactly the bundle of `release`, unless it cannot be read. A retirement needs no file.
pub(crate) fn examine(disk: &dyn Disk, path: &Path, release: &Release, secrets: &Secrets) -> io::Result<bool> {
    let hash = || if_present(disk.open(path))?.map(|file| release.within(file).sha256()).transpose();
    Ok(release.retires || patiently(hash)?.is_some_and(|sha256| release.has_hash(sha256, secrets)))
}

/// Whether a program that reads the file now gets the bundle of `release`.
pub(crate) fn holds(disk: &dyn Disk, path: &Path, release: &Release, secrets: &Secrets) -> bool {
    examine(disk, path, release, secrets).unwrap_or(false)
}

/// Adds a release that the floor knows, so that the node need not wait to hear of it.
pub(crate) fn add_release(recovered: &mut Recovered, release: Release) {
    recovered.releases.retain(|other| (&other.class, other.version) != (&release.class, release.version));
    recovered.releases.push(release);
}
