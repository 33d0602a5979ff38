//! The device's draw. There is a copy beside the floor and one in the data, so that it outlives the loss of either.

use std::io;
use std::path::PathBuf;

use driftcast_format::statement::Draw;

use crate::disk::{Access, Disk, Entry, if_present, if_syncable, parent};
use crate::paths::Paths;
use crate::sealed::{self, Sealed};

/// The draw that the device has saved, if a copy of it can be read.
pub fn saved_draw(disk: &dyn Disk, paths: &Paths) -> Option<Draw> {
    read_copies(disk, paths).into_iter().flatten().flatten().next()
}

/// Each is `None` if it is missing or damaged.
fn read_copies(disk: &dyn Disk, paths: &Paths) -> [io::Result<Option<Draw>>; 2] {
    paths.draw_copies().map(|path| match sealed::read(disk, &path)? {
        Sealed::Intact(body) => Ok(String::from_utf8_lossy(&body).trim().parse::<u64>().ok().map(Draw::from)),
        Sealed::Missing | Sealed::Damaged => Ok(None),
        Sealed::Unreadable(error) => Err(error),
    })
}

/// Makes both copies durable, and returns their draw. That is `fresh` only if the device surely has no other.
pub(crate) fn keep(disk: &dyn Disk, paths: &Paths, fresh: Draw) -> io::Result<Draw> {
    let copies = read_copies(disk, paths);
    let held = copies.each_ref().map(|copy| *copy.as_ref().unwrap_or(&None));
    let draw = match held.into_iter().flatten().next() {
        Some(saved) => saved,
        None => copies.into_iter().try_for_each(|copy| copy.map(drop)).map(|()| fresh)?,
    };
    for (path, _) in paths.draw_copies().iter().zip(held).filter(|(_, held)| *held != Some(draw)) {
        disk.replace(path, sealed::seal(format!("{}\n", u64::from(draw)).as_bytes()), Access::Public)?;
    }
    Ok(draw)
}

/// Whether a store with these files has drawn.
pub(crate) fn is_among(files: &[(PathBuf, Entry)], paths: &Paths) -> bool {
    let copies = paths.draw_copies();
    files.iter().any(|(path, _)| copies.contains(path))
}

/// Makes a lost copy again from the other. A failure loses nothing while that one stands, and each start tries again.
pub(crate) fn mend(disk: &dyn Disk, paths: &Paths) {
    let _ = saved_draw(disk, paths).map(|saved| keep(disk, paths, saved));
}

/// Removes both copies, so that each device that is made from an image draws for itself.
pub(crate) fn forget(disk: &dyn Disk, paths: &Paths) -> io::Result<()> {
    for path in paths.draw_copies() {
        if if_present(disk.remove(&path))?.is_some() {
            if_syncable(disk.sync_dir(parent(&path)))?;
        }
    }
    Ok(())
}
