//! Tells a floor directory that is really gone from one whose storage is only not mounted.

use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use bytes::Bytes;

use crate::disk::{Access, Disk, if_present, parent};
use crate::paths::Paths;

/// Whether the floor's directory is missing from storage that is there, so that a floor which is begun in its place is
/// not makeshift. Storage that is out would have left its mount point.
pub(crate) fn is_vacant(disk: &dyn Disk, paths: &Paths) -> bool {
    has_storage(disk, paths) && matches!(if_present(disk.list(&paths.floor)), Ok(None))
}

/// Whether the floor's place is beside the data, or on a file system that is mounted where the last floor's was.
pub(crate) fn has_storage(disk: &dyn Disk, paths: &Paths) -> bool {
    is_beside_data(paths) || mount_point(disk, paths).is_some_and(|now| disk.read(&note_path(paths)).ok() == Some(now))
}

/// Notes where the storage of a floor that is in its right place is mounted. A failure only leaves its successor makeshift.
pub(crate) fn note_storage(disk: &dyn Disk, paths: &Paths) {
    if has_storage(disk, paths) {
        return;
    }
    let _ = match mount_point(disk, paths) {
        Some(now) => disk.replace(&note_path(paths), now, Access::Public),
        None => disk.read(&note_path(paths)).and_then(|_| disk.remove(&note_path(paths))),
    };
}

fn is_beside_data(paths: &Paths) -> bool {
    parent(&paths.floor) == parent(&paths.data)
}

fn mount_point(disk: &dyn Disk, paths: &Paths) -> Option<Bytes> {
    disk.top_above(&paths.floor).map(|top| crate::sealed::seal(&top.into_os_string().into_vec()))
}

fn note_path(paths: &Paths) -> PathBuf {
    paths.data.join("floor-mount")
}
