//! A floor that is begun under the storage of the last one lies on a bare mount point. Once that storage is back it is
//! hidden and grows old, and a start before the mount finds it again.
//!
//! So such a *stand-in* counts only beside the data that last used it. A file in the floor is named after the identity
//! of one in the data, which no backup has, and which goes when another floor is written. That label says where it was
//! made, so a floor that is moved off the mount point is an ordinary one.

use std::io;
use std::path::PathBuf;

use bytes::Bytes;

use crate::disk::{Access, Disk, Site, if_present};
use crate::paths::Paths;

const PREFIX: &str = "stand-in@";

/// Whether the floor is a stand-in that another may have passed.
pub(crate) fn is_stale(disk: &dyn Disk, paths: &Paths) -> io::Result<bool> {
    let Some(label) = label(disk, paths)? else { return Ok(false) };
    Ok(Some(label) != label_for_data(disk, paths)?)
}

/// Makes a stand-in of the floor that is about to be written, if there is none yet and the last one's storage is out.
pub(crate) fn begin(disk: &dyn Disk, paths: &Paths) -> io::Result<()> {
    let (entries, copies) = (disk.list(&paths.floor)?, paths.floor_copies());
    if entries.iter().any(|entry| copies.contains(&paths.floor.join(&entry.name))) {
        return Ok(());
    }
    let lies_under = |site: &Site, noted: Site| site.lies_under(&noted, disk.site(&paths.data).as_ref());
    let is_bare =
        |site: &Site| noted_site(disk, paths).map_or(true, |noted| noted.is_some_and(|it| lies_under(site, it)));
    let Some(site) = disk.site(&paths.floor).filter(is_bare) else { return Ok(()) };
    let label = label(disk, paths)?.unwrap_or_else(|| paths.floor.join(PREFIX));
    disk.write(&label, site.inner_path.into(), Access::Public)?;
    disk.sync_file(&label)?;
    disk.sync_dir(&paths.floor)
}

/// Records where the floor is, once it exists. A failure is made good by the next call.
pub(crate) fn note_storage(disk: &dyn Disk, paths: &Paths) {
    if let Some(site) = disk.site(&paths.floor)
        && noted_site(disk, paths).ok().flatten().as_ref() != Some(&site)
        && let Ok(note) = serde_json::to_vec(&site)
    {
        let _ = disk.replace(&paths.floor_storage(), note.into(), Access::Public);
    }
}

fn noted_site(disk: &dyn Disk, paths: &Paths) -> io::Result<Option<Site>> {
    Ok(if_present(disk.read(&paths.floor_storage()))?.and_then(|note| serde_json::from_slice(&note).ok()))
}

/// Call it once the floor holds all that the store knows. No other stand-in counts from then on.
pub(crate) fn adopt(disk: &dyn Disk, paths: &Paths) -> io::Result<()> {
    note_storage(disk, paths);
    let (label, counted) = (label(disk, paths)?, label_for_data(disk, paths)?);
    if label == counted {
        return Ok(());
    }
    let Some(label) = label else {
        disk.remove(&paths.stand_in())?;
        return disk.sync_dir(&paths.data);
    };
    // The new file is made while the old one exists, so it has another identity.
    disk.replace(&paths.stand_in(), Bytes::new(), Access::Public)?;
    disk.rename(&label, &label_for_data(disk, paths)?.ok_or(io::ErrorKind::NotFound)?)?;
    disk.sync_dir(&paths.floor)
}

/// The file that marks the floor as a stand-in.
fn label(disk: &dyn Disk, paths: &Paths) -> io::Result<Option<PathBuf>> {
    let entries = if_present(disk.list(&paths.floor))?.into_iter().flatten();
    for label in entries.filter(|entry| entry.name.starts_with(PREFIX)).map(|entry| paths.floor.join(entry.name)) {
        let Some(made_at) = if_present(disk.read(&label))? else { continue };
        if disk.site(&paths.floor).is_none_or(|site| made_at == site.inner_path) {
            return Ok(Some(label));
        }
    }
    Ok(None)
}

/// The label of the stand-in that the data last used, unless it has since used another floor.
fn label_for_data(disk: &dyn Disk, paths: &Paths) -> io::Result<Option<PathBuf>> {
    let token = paths.stand_in();
    if !if_present(disk.list(&paths.data))?.iter().flatten().any(|entry| token.ends_with(&entry.name)) {
        return Ok(None);
    }
    let identity = disk.identity(&token)?.unwrap_or_else(|| "any".into());
    Ok(Some(paths.floor.join(format!("{PREFIX}{identity}"))))
}
