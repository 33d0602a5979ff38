//! The lock under which a command reads, changes and writes back a file that other people's commands change too.
//!
//! A write replaces the file, and any reader could lock it or its folder. So the lock is on an empty *marker* beside
//! it, which only the folder's writers can open, and which its holder removes.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use driftcast_store::disk::{if_present, parent};
use driftcast_store::{Lock, RealDisk};
use rustix::fs::OFlags;

use crate::error::LOCK_LIMIT;
use crate::files::Paths;
use crate::{Result, lock};

/// Locks `file`, which need not exist. Ask no person anything while holding this.
pub fn lock_file(file: &Path) -> Result<Lock> {
    let (folder, name) = (parent(file), file.file_name());
    let issuer = Paths::beside(folder);
    let is_issuers = [issuer.proposal(), issuer.waiting_revocation()].iter().any(|it| it.file_name() == name);
    if is_issuers && issuer.settings().exists() {
        // The issuer's own commands write this file under the lock of its directory.
        return lock::take(&RealDisk, folder);
    }
    let marker =
        folder.join(OsString::from_iter([OsStr::new(".driftcast-"), name.unwrap_or_default(), OsStr::new(".lock")]));
    lock::retry(&marker, LOCK_LIMIT, || Marker::try_lock(&marker).map(Lock::new))
}

struct Marker {
    path: PathBuf,
    _locked: File,
}

impl Marker {
    fn try_lock(path: &Path) -> io::Result<Self> {
        let file = match create(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => open(path)?,
            created => created?,
        };
        file.try_lock()?;
        // Its last holder may have removed it since it was opened.
        let inode = |found: Metadata| found.ino();
        let is_in_place = if_present(path.symlink_metadata())?.map(inode) == Some(inode(file.metadata()?));
        if is_in_place { Ok(Self { path: path.into(), _locked: file }) } else { Err(ErrorKind::WouldBlock.into()) }
    }
}

impl Drop for Marker {
    fn drop(&mut self) {
        // One that stays behind is taken over by the next command.
        let _ = fs::remove_file(&self.path);
    }
}

fn create(marker: &Path) -> io::Result<File> {
    let folder = parent(marker).metadata()?;
    let file = File::options().write(true).create_new(true).mode(0o200).open(marker)?;
    // Only root may give a file away, and a stick may keep neither owners nor modes.
    let _ = fchown(&file, None, Some(folder.gid()));
    let _ = file.set_permissions(Permissions::from_mode(0o200 | (folder.mode() & 0o022)));
    let _ = fchown(&file, Some(folder.uid()), None);
    Ok(file)
}

fn open(marker: &Path) -> io::Result<File> {
    // Someone may have put a link or a pipe in its place.
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    File::options().write(true).custom_flags(flags).open(marker).map_err(|error| match error.kind() {
        // Its maker has just removed it, or has yet to let others in.
        ErrorKind::NotFound | ErrorKind::PermissionDenied => ErrorKind::WouldBlock.into(),
        _ => error,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_take_turns_and_clear_a_marker_that_a_killed_one_left() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("tally");
        fs::write(&file, "").unwrap();
        create(&folder.path().join(".driftcast-tally.lock")).unwrap();
        let add = |_| {
            let _lock = lock_file(&file).unwrap();
            fs::write(&file, fs::read_to_string(&file).unwrap() + "x").unwrap();
        };
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(|| (0..50).for_each(add)))));
        assert_eq!((fs::read(&file).unwrap().len(), fs::read_dir(&folder).unwrap().count()), (400, 1));
    }
}
