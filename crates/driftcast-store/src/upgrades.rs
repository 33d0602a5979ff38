//! A count of the times that this release has taken a floor back from an earlier one.
//!
//! An earlier release replaces the floor's files without [marking](crate::backups) them. It leaves this file alone, so a
//! backup of hard links goes on sharing it with the device. A floor that names a lower count has been replaced since.

use std::io;

use bytes::Bytes;

use crate::disk::{Access, Disk, if_present};
use crate::paths::Paths;

const FILE: &str = "upgrades";
/// The count is the number of these lines, so damage can lower it but never raise it.
const LINE: &str = "An earlier release wrote the floor.\n";

/// It is zero on a disk that has no hard links.
pub(crate) fn count(disk: &dyn Disk, paths: &Paths) -> io::Result<u64> {
    let path = paths.floor.join(FILE);
    let Some(Some(_)) = if_present(disk.link_count(&path))? else { return Ok(0) };
    Ok(String::from_utf8_lossy(&disk.read(&path)?).matches(LINE).count() as u64)
}

/// Begins the count, or raises it if the floor that is about to be replaced `is_of_earlier_release`.
pub(crate) fn note(disk: &dyn Disk, paths: &Paths, is_of_earlier_release: impl FnOnce() -> bool) -> io::Result<()> {
    let path = paths.floor.join(FILE);
    match if_present(disk.link_count(&path))? {
        None => disk.write(&path, Bytes::new(), Access::Public),
        Some(Some(_)) if is_of_earlier_release() => {
            disk.allow_writes(&path)?;
            disk.append(&path, Bytes::from_static(LINE.as_bytes()))?;
            disk.sync_file(&path)
        }
        Some(_) => Ok(()),
    }
}

/// Gives an adopted device a count of its own, since it may have been linked from another that goes on running.
pub(crate) fn unshare(disk: &dyn Disk, paths: &Paths) -> io::Result<()> {
    let path = paths.floor.join(FILE);
    let is_shared = if_present(disk.link_count(&path))?.flatten() > Some(1);
    if is_shared { disk.replace(&path, disk.read(&path)?, Access::Public) } else { Ok(()) }
}

/// Ends the count, since the devices that are linked to one image must not share it.
pub(crate) fn forget(disk: &dyn Disk, paths: &Paths) -> io::Result<()> {
    if_present(disk.remove(&paths.floor.join(FILE))).map(drop)
}
