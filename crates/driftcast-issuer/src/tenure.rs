//! Holding the lock on an issuer's directory, and replacing the files that it guards.
//!
//! A holder that is paused loses its [`Lease`], and must replace nothing once it wakes. So it saves each file as a draft
//! under its lease's number, checks that it still has the lease, and only then renames the draft. Each new holder removes
//! all drafts before it reads, so a rename either comes before that reading or fails. To the others, a holder that lost
//! its lease is like one that was killed.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use driftcast_format::Bytes;
use driftcast_store::disk::{Lease, LeaseWatch, if_present, parent, temp_path};
use driftcast_store::{Access, Disk, Lock, Wait};

use crate::error::{At, LOCK_LIMIT};
use crate::replica::owner;
use crate::{Paths, Result, lock};

const DRAFT_END: &str = ".lease.tmp";

/// One holding of the directory's lock.
pub(crate) struct Tenure<'a> {
    pub disk: &'a dyn Disk,
    hold: Hold,
}

enum Hold {
    Leased(Lease),
    Firm { _lock: Lock },
}

impl<'a> Tenure<'a> {
    /// Does `work` with the lock. If it fails after losing the lock, it is done again.
    pub fn run<T>(disk: &'a dyn Disk, paths: &Paths, mut work: impl FnMut(&Self) -> Result<T>) -> Result<T> {
        loop {
            let tenure = Self::take(disk, paths)?;
            match work(&tenure) {
                Err(_) if tenure.is_held().is_ok_and(|is_held| !is_held) => {}
                done => return done,
            }
        }
    }

    /// One that nobody can take away, for setting up or moving an issuer, which may write in any way.
    pub fn firm(disk: &'a dyn Disk, dir: &Path) -> Result<Self> {
        Ok(Self { disk, hold: Hold::Firm { _lock: lock::take(disk, dir)? } })
    }

    /// Makes later tenures leases, if the disk allows. Call it once the state has been understood.
    pub fn start_leasing(disk: &dyn Disk, paths: &Paths) {
        if !has_lease_folder(paths) {
            let _ = disk.lease(&paths.dir, &mut LeaseWatch::default());
        }
    }

    fn take(disk: &'a dyn Disk, paths: &Paths) -> Result<Self> {
        // A command that is refused must leave nothing behind, not even the lease's folder.
        if !has_lease_folder(paths)
            && let Ok(_lock) = disk.lock(&paths.dir, Wait::No)
        {
            return Ok(Self { disk, hold: Hold::Firm { _lock } });
        }
        let mut watch = LeaseWatch::default();
        lock::retry(&paths.dir, LOCK_LIMIT, || match Self::try_lease(disk, paths, &mut watch) {
            // A firm lock needs no room, no thread and no right to write, and removes no draft.
            Err(error) if error.kind() != ErrorKind::WouldBlock => {
                Ok(Self { disk, hold: Hold::Firm { _lock: disk.lock(&paths.dir, Wait::No)? } })
            }
            leased => leased,
        })
    }

    fn try_lease(disk: &'a dyn Disk, paths: &Paths, watch: &mut LeaseWatch) -> io::Result<Self> {
        let tenure = Self { disk, hold: Hold::Leased(disk.lease(&paths.dir, watch)?) };
        // A copy of the directory has a lease of its own, and must leave the drafts in its original's floor alone.
        owner::check(disk, paths).map_err(io::Error::other)?;
        for dir in [&paths.dir, &paths.floor] {
            let entries = if_present(disk.list(dir))?.unwrap_or_default();
            // The drafts might otherwise be a later holder's.
            tenure.check()?;
            for draft in entries.iter().filter(|entry| entry.name.ends_with(DRAFT_END)) {
                if_present(disk.remove(&dir.join(&draft.name)))?;
            }
        }
        Ok(tenure)
    }

    /// Fails if the lock was lost, so that another process may have written since this tenure began.
    pub fn check(&self) -> io::Result<()> {
        if self.is_held()? { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
    }

    fn is_held(&self) -> io::Result<bool> {
        match &self.hold {
            Hold::Leased(lease) => lease.is_held(),
            Hold::Firm { .. } => Ok(true),
        }
    }

    /// Where to save the next content of `path`, which is at the top of the directory or of the floor.
    pub fn draft(&self, path: &Path) -> PathBuf {
        match &self.hold {
            Hold::Leased(lease) => path.with_added_extension(format!("{}{DRAFT_END}", lease.number())),
            Hold::Firm { .. } => temp_path(path),
        }
    }

    /// Puts the [draft](Self::draft) of `path` in its place.
    pub fn place(&self, path: &Path) -> io::Result<()> {
        self.check().and_then(|()| self.disk.rename(&self.draft(path), path))
    }

    /// As [`Disk::replace`].
    pub fn replace(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let (disk, draft) = (self.disk, self.draft(path));
        let saved = disk.write(&draft, bytes, Access::Public).and_then(|()| disk.sync_file(&draft));
        saved.and_then(|()| self.place(path)).inspect_err(|_| drop(disk.remove(&draft))).at(path)?;
        disk.sync_dir(parent(path)).at(path)
    }

    /// Removes `path` if it is there. No draft guards this, so a holder that is paused just here removes that one file late.
    pub fn remove(&self, path: &Path) -> Result<()> {
        self.check().and_then(|()| if_present(self.disk.remove(path))).map(drop).at(path)
    }
}

fn has_lease_folder(paths: &Paths) -> bool {
    Lease::path(&paths.dir).exists()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use driftcast_store::RealDisk;

    use super::*;

    #[test]
    fn a_holder_that_lost_its_lease_replaces_nothing_wherever_it_was_paused() {
        let dir = tempfile::tempdir().unwrap();
        let paths = Paths { dir: dir.path().into(), floor: dir.path().join("floor") };
        Tenure::start_leasing(&RealDisk, &paths);
        let (paused, file) = (Tenure::take(&RealDisk, &paths).unwrap(), paths.catalog());
        fs::write(paused.draft(&file), "stale").unwrap();
        fs::remove_dir(Lease::path(&paths.dir)).unwrap();
        Tenure::run(&RealDisk, &paths, |next| next.replace(&file, "revocation".into())).unwrap();

        assert!(fs::rename(paused.draft(&file), &file).is_err(), "it had passed its check");
        assert!(paused.replace(&file, "stale".into()).is_err(), "it had no draft yet");
        assert_eq!(fs::read(file).unwrap(), b"revocation");
    }
}
