//! Recovery: finishes what was committed, and withdraws whatever the floor does not vouch for.
//!
//! Every step that safety needs is a rename, a removal or a sync, so it works on a full disk.

use std::path::{Path, PathBuf};

use driftcast_core::ClassName;
use driftcast_core::statement::{Release, Statement, Trust};
use driftcast_core::storage::{Key, Recovered, Storage};

use crate::disk::{Disk, Entry, if_present, parent, temp_path};
use crate::error::{StoreError, cannot};
use crate::floor::{FloorRecord, Found, Mark};
use crate::locked;
use crate::open::copy_roots;
use crate::paths::{Paths, key_of};
use crate::sealed::{patiently, read_patiently};
use crate::store::{Store, is_out_of_room};

impl Store {
    pub(crate) fn recover(
        &mut self,
        trust: Trust,
        found: &Found,
        files: &[(PathBuf, Entry)],
    ) -> Result<Recovered, StoreError> {
        let mut floor = locked(&self.state).floor.clone();
        let mut recovered = read_cache(&self.disk, &self.paths, trust, &floor, files);
        self.learn_from_data(&mut floor, &recovered.releases, files);
        recovered.floor = floor.to_floor(&recovered.trust);
        locked(&self.state).floor = floor.clone();
        self.remove_leftovers(files, &recovered);
        // If this fails, the first write tries again and reports why.
        let is_writable = self.begin().is_ok();
        self.heal_floor(found, &floor, is_writable)?;
        if is_writable {
            copy_roots(&self.disk, &self.paths, &recovered.trust);
        }

        let releases: Vec<Release> = floor.releases(&recovered.trust).collect();
        for release in releases {
            if self.recover_class(&release)? {
                recovered.active.push(release);
            } else {
                self.repairs.push(format!(
                    "the bundle of {} is missing, damaged or older than version {}, which has been \
                     active here; it is withdrawn until it has been fetched again",
                    release.class.as_str(),
                    release.version.0
                ));
                // The node takes what is listed to be in the cache, and an old floor is noticed only by that copy.
                if is_writable && !recovered.releases.contains(&release) {
                    let _ = self.write(
                        &Key::Release(release.class.clone(), release.version),
                        release.statement().to_bytes().into(),
                    );
                }
                add_release(&mut recovered, release);
            }
        }
        self.withdraw_others(files, &recovered.active)?;
        Ok(recovered)
    }

    /// A signed bundle in `active/` that the floor has not reached shows that the floor is old or lost.
    fn learn_from_data(&mut self, floor: &mut FloorRecord, releases: &[Release], files: &[(PathBuf, Entry)]) {
        let mut releases = releases.to_vec();
        releases.sort_by_key(|release| release.version);
        for release in &releases {
            let (class, path) = (&release.class, self.paths.active(&release.class));
            // The same bytes may have had two versions. The cache always has the active one's release.
            let is_cached = |bound: &Mark| releases.iter().any(|it| it.class == *class && it.version == bound.version);
            let follows = |bound: &Mark| bound.admits(release) && (bound.sha256 != release.sha256 || !is_cached(bound));
            // A trust file may list a higher version that only repeats what was decided before this bundle.
            let outranks = |minimum: &Mark| floor.mark(class).is_none() && minimum.decision() < release.decision();
            let is_ahead = floor.bound(class).is_none_or(|bound| follows(bound) || outranks(bound));
            let has_its_length =
                || files.iter().any(|(listed, entry)| *listed == path && entry.len_bytes == release.len);
            if release.retires || !is_ahead || !has_its_length() || !holds(&self.disk, &path, release) {
                continue;
            }
            if floor.enrolled || floor.mark(class).is_some() {
                floor.raise(release);
                let version = release.version;
                self.repairs
                    .push(format!("the floor was older than version {version} of {class}, and has been raised"));
            } else {
                floor.require(release);
            }
        }
    }

    /// Frees the space of temporary files and of cached releases that do not verify.
    fn remove_leftovers(&self, files: &[(PathBuf, Entry)], recovered: &Recovered) {
        let [floor_a, floor_b] = self.paths.floor_copies();
        let temps = [floor_a, floor_b, self.paths.marker(), self.paths.roots()].map(|path| temp_path(&path));
        let (cache_dir, staged_dir) = (self.paths.cache_dir(), self.paths.staged_dir());
        for (path, entry) in files {
            let ours = parent(path) == cache_dir || parent(path) == staged_dir;
            let unverified = matches!(key_of(&entry.name), Some(Key::Release(class, version))
                if !recovered.releases.iter().any(|r| r.class == class && r.version == version));
            if temps.contains(path) || ours && (entry.name.ends_with(".tmp") || unverified) {
                let _ = self.disk.remove(path);
            }
        }
    }

    /// Leaves no durable copy that is lower than `floor`, since bundles are about to be shown.
    fn heal_floor(&mut self, found: &Found, floor: &FloorRecord, is_writable: bool) -> Result<(), StoreError> {
        let (disk, paths) = (&self.disk, &self.paths);
        if found.copies == [None, None] {
            self.repairs.push(format!(
                "there is no floor in {}, so this device activates only what a fresh heartbeat or release vouches \
                 for. It needs no command to recover",
                paths.floor.display()
            ));
            if is_writable && floor.has_minimums() {
                // The bundles that show them are about to be withdrawn.
                let _ = floor.save(disk, paths);
            }
            return Ok(());
        }
        let merged = found.merged().unwrap_or_default();
        if found.copies.contains(&None) && !found.is_second_unfinished {
            let dir = paths.floor.display();
            self.repairs.push(format!("one copy of the floor in {dir} was lost; the other stands"));
        }
        let current = found.copies.iter().all(|copy| copy.as_ref() == Some(floor));
        if !current && floor.save(disk, paths).is_ok() {
            return Ok(());
        }
        // A stale copy would take over if the other were damaged; a missing one cannot.
        for (copy, path) in found.copies.iter().zip(paths.floor_copies()) {
            if copy.as_ref().is_some_and(|copy| !copy.is_as_high_as(&merged)) {
                disk.remove(&path).map_err(cannot("remove", &path))?;
            }
        }
        // A process that was killed may have moved the copies without syncing them.
        disk.sync_dir(&paths.floor).map_err(cannot("sync", &paths.floor))
    }

    /// Whether the class's highest version is active, once its activation has been finished.
    fn recover_class(&self, release: &Release) -> Result<bool, StoreError> {
        let (staged, active) = (self.paths.staged(&release.class), self.paths.active(&release.class));
        if holds(&self.disk, &active, release) {
            return Ok(true);
        }
        if !holds(&self.disk, &staged, release) {
            return Ok(false);
        }
        match self.disk.rename(&staged, &active) {
            Err(error) if is_out_of_room(&error) => Ok(false),
            moved => Ok(if_present(moved).map_err(cannot("activate", &active))?.is_some()),
        }
    }

    /// Removes every other bundle, durably, and then whatever is still staged.
    fn withdraw_others(&self, files: &[(PathBuf, Entry)], active: &[Release]) -> Result<(), StoreError> {
        let (active_dir, staged_dir) = (self.paths.active_dir(), self.paths.staged_dir());
        for (path, entry) in files.iter().filter(|(path, _)| parent(path) == active_dir) {
            let class = entry.name.parse::<ClassName>();
            if !entry.is_dir && class.is_ok_and(|class| active.iter().all(|r| r.class != class || r.retires)) {
                if_present(self.disk.remove(path)).map_err(cannot("withdraw", path))?;
            }
        }
        if_present(self.disk.sync_dir(&active_dir)).map_err(cannot("sync", &active_dir))?;
        for (path, _) in files.iter().filter(|(path, _)| parent(path) == staged_dir) {
            let _ = self.disk.remove(path);
        }
        Ok(())
    }
}

/// Whether the file holds exactly the bundle of `release`. A retirement needs no file.
pub(crate) fn holds(disk: &dyn Disk, path: &Path, release: &Release) -> bool {
    let hash = || if_present(disk.open(path))?.map(|file| file.sha256()).transpose();
    release.retires || patiently(hash).is_ok_and(|sha256| sha256 == Some(release.sha256))
}

/// Adds a release that the floor knows, so that the node need not wait to hear of it.
pub(crate) fn add_release(recovered: &mut Recovered, release: Release) {
    if !recovered.releases.iter().any(|r| r.class == release.class && r.version == release.version) {
        recovered.releases.push(release);
    }
}

/// Everything but the active bundles. All of it can be fetched again, so damage is only dropped.
pub(crate) fn read_cache(
    disk: &dyn Disk,
    paths: &Paths,
    trust: Trust,
    floor: &FloorRecord,
    files: &[(PathBuf, Entry)],
) -> Recovered {
    let mut found = Recovered { floor: floor.to_floor(&trust), ..Recovered::enrolled(trust) };
    let cache_dir = paths.cache_dir();
    for (path, entry) in files.iter().filter(|(path, _)| parent(path) == cache_dir) {
        let read = || read_patiently(disk, path).ok().flatten();
        match key_of(&entry.name) {
            Some(Key::Release(class, version)) => found.releases.extend(
                read()
                    .and_then(|bytes| Statement::from_bytes(&bytes).ok())
                    .and_then(|statement| found.trust.verify_release(&statement).ok())
                    .filter(|release| release.class == class && release.version == version),
            ),
            // A payload's files sort next to each other.
            Some(Key::Payload(id) | Key::MerkleCap(id)) if found.payloads.last() != Some(&id) => {
                found.payloads.push(id);
            }
            // One that cannot be read is still listed, so that the node can free its space.
            Some(Key::Journal(id)) => found.journals.push((id, patiently(|| disk.open(path)).unwrap_or_default())),
            Some(Key::Notes) => found.notes = read(),
            _ => {}
        }
    }
    found
}
