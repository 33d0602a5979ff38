//! Evidence against two kinds of backup that a floor file's own inode does not show.
//!
//! A backup of hard links holds the very files that the device wrote, so each is marked once it has been replaced. A floor
//! on FAT or FUSE has no lasting inode, so a *witness* in the data has one for it.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use driftcast_format::sha256;

use crate::disk::{Access, Disk, Inode, if_present, parent};
use crate::paths::Paths;
use crate::sealed;

/// It follows the sealed bytes, so an earlier release takes such a file for a damaged one.
const REPLACED: &[u8] = b"\nA later floor has replaced this file.\n";

/// Gives a file that is about to be replaced a second name, by which [`release`] finds it even after a power cut.
/// A file system that refuses the link has no backups of hard links either.
pub(crate) fn hold(disk: &dyn Disk, path: &Path) {
    let _ = release(disk, path).and_then(|()| disk.link(path, &held_path(path)));
}

/// Takes that second name away, and first marks the file if it has been replaced and something else still names it.
pub(crate) fn release(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    let held = held_path(path);
    let Some(links) = if_present(disk.link_count(&held))?.flatten() else { return Ok(()) };
    let is_replaced = || Ok::<_, io::Error>(if_present(disk.identity(path))? != Some(disk.identity(&held)?));
    if links > 1 && is_replaced()? && !disk.read(&held)?.ends_with(REPLACED) {
        // Otherwise a power cut could bring the marked file back as the floor.
        disk.sync_dir(parent(path))?;
        disk.append(&held, Bytes::from_static(REPLACED))?;
        disk.sync_file(&held)?;
    }
    disk.remove(&held)
}

/// The body of a sealed file that [`release`] has marked.
pub(crate) fn read_replaced(disk: &dyn Disk, path: &Path) -> Option<Bytes> {
    let bytes = disk.read(path).ok()?;
    let (format, body) = sealed::unseal(&bytes.slice_ref(bytes.strip_suffix(REPLACED)?))?;
    (format == sealed::FORMAT).then_some(body)
}

fn held_path(path: &Path) -> PathBuf {
    path.with_added_extension("replaced")
}

/// Makes a new witness, which names its own inode and the floor's `record`, if the data's file system has lasting inodes.
pub(crate) fn write_witness(disk: &dyn Disk, paths: &Paths, record: &[u8]) -> io::Result<()> {
    let Some(Inode::Numbered { .. }) = disk.inode(&paths.data)? else { return Ok(()) };
    let path = paths.witness();
    disk.write(&path, Bytes::new(), Access::Public)?;
    let body = postcard::to_stdvec(&(sha256(record), disk.inode(&path)?)).map_err(io::Error::other)?;
    let written = disk.append(&path, sealed::seal(&body)).and_then(|()| disk.sync_file(&path));
    disk.sync_dir(&paths.data).and(written)
}

/// Whether the data is a copy of what the device had when its floor held this very `record`.
pub(crate) fn is_witness_copied(disk: &dyn Disk, paths: &Paths, record: &[u8]) -> bool {
    let path = paths.witness();
    let inode = || disk.inode(&path).ok().flatten();
    let judge = || {
        // A daemon may replace the file between any two looks at it.
        let (before, (_, body), after) = (inode()?, sealed::unseal(&disk.read(&path).ok()?)?, inode()?);
        let (named, made): ([u8; 32], Option<Inode>) = postcard::from_bytes(&body).ok()?;
        Some(named == sha256(record) && !made?.may_be(before) && !made?.may_be(after))
    };
    judge() == Some(true)
}
