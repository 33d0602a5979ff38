//! Evidence against two kinds of backup that a floor file's own inode does not show.
//!
//! A backup of hard links holds the very files that the device wrote, so each is marked once it has been replaced. A floor
//! on FAT or FUSE has no lasting inode, so a *witness* in the data has one for it.

use std::io;
use std::path::Path;

use bytes::Bytes;
use driftcast_format::sha256;

use crate::disk::{Access, Disk, Inode};
use crate::paths::Paths;
use crate::sealed;

/// It follows the sealed bytes, so only [`read_replaced`] takes such a file for intact.
const REPLACED: &[u8] = b"\nA later floor has replaced this file.\n";
/// The extension of the names that [`hold`] gives.
const HELD: &str = "held";

/// Gives a file that is about to be replaced a second name, by which [`mark_held`] finds it even after a power cut.
/// A file system that refuses the link has no backups of hard links either.
pub(crate) fn hold(disk: &dyn Disk, path: &Path) {
    if let Ok(Some(identity)) = disk.identity(path) {
        let _ = disk.link(path, &path.with_added_extension(identity).with_added_extension(HELD));
    }
}

/// Marks each held file in `dir` that a backup names too, unless its body `is_current`, and lets go of it. Each start and
/// each write of the floor tries again.
pub(crate) fn mark_held(disk: &dyn Disk, dir: &Path, is_current: impl Fn(&[u8]) -> bool) {
    let mark = |held: &Path| {
        if disk.link_count(held)? > Some(1)
            && let Some((_, body)) = sealed::unseal(&disk.read(held)?)
        {
            if is_current(&body) {
                return Ok(());
            }
            // Otherwise a power cut could bring the marked file back under its first name.
            disk.sync_dir(dir)?;
            disk.allow_writes(held)?;
            disk.append(held, Bytes::from_static(REPLACED))?;
            disk.sync_file(held)?;
        }
        disk.remove(held)
    };
    let paths = disk.list(dir).unwrap_or_default().into_iter().map(|entry| dir.join(entry.name));
    paths.filter(|path| path.extension().is_some_and(|it| it == HELD)).for_each(|held| drop(mark(&held)));
}

/// The body of a sealed file that [`mark_held`] has marked.
pub(crate) fn read_replaced(disk: &dyn Disk, path: &Path) -> Option<Bytes> {
    let bytes = disk.read(path).ok()?;
    let (format, body) = sealed::unseal(&bytes.slice_ref(bytes.strip_suffix(REPLACED)?))?;
    (format == sealed::FORMAT).then_some(body)
}

/// Says so if neither the floor's file system nor the data's can show that a backup has been restored.
pub fn blind_spot(disk: &dyn Disk, paths: &Paths) -> Option<String> {
    [&paths.floor, &paths.data].iter().all(|dir| matches!(disk.inode(dir), Ok(Some(Inode::Unnumbered)))).then(|| {
        format!(
            "{} and its floor are on a file system such as FAT or FUSE, where a restored backup looks like the original, \
             so its bundles may be revoked ones; move the floor to ext4, XFS, btrfs, F2FS, UBIFS or ZFS",
            paths.data.display()
        )
    })
}

/// Makes a new witness, which names the floor's `record` and its own inode, if the data's file system has lasting inodes.
pub(crate) fn write_witness(disk: &dyn Disk, paths: &Paths, record: &[u8]) -> io::Result<()> {
    let Some(Inode::Numbered { .. }) = disk.inode(&paths.data)? else { return Ok(()) };
    let path = paths.witness();
    hold(disk, &path);
    disk.write(&path, Bytes::new(), Access::Public)?;
    let body = postcard::to_stdvec(&(sha256(record), disk.inode(&path)?)).map_err(io::Error::other)?;
    let written = disk.append(&path, sealed::seal(&body)).and_then(|()| disk.sync_file(&path));
    disk.sync_dir(&paths.data).and(written)
}

/// Marks the witnesses that backups have kept from before the floor held `record`.
pub(crate) fn mark_older_witnesses(disk: &dyn Disk, paths: &Paths, record: &[u8]) {
    mark_held(disk, &paths.data, |body| body.starts_with(&sha256(record)));
}

/// Whether the data has been put back from when the floor held this very `record`.
pub(crate) fn is_witness_restored(disk: &dyn Disk, paths: &Paths, record: &[u8]) -> bool {
    let path = paths.witness();
    let inode = || disk.inode(&path).ok().flatten();
    let is_copied = || {
        // A daemon may replace the file between any two looks at it.
        let (before, (_, body), after) = (inode()?, sealed::unseal(&disk.read(&path).ok()?)?, inode()?);
        let (named, made): ([u8; 32], Option<Inode>) = postcard::from_bytes(&body).ok()?;
        Some(named == sha256(record) && !made?.may_be(before) && !made?.may_be(after))
    };
    is_copied().unwrap_or_else(|| read_replaced(disk, &path).is_some_and(|body| body.starts_with(&sha256(record))))
}
