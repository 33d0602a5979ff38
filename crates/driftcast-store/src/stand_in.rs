//! A floor that is begun under the storage of the last one lies on a bare mount point. Once that storage is back it is
//! hidden and grows old, and a start before the mount finds it again.
//!
//! So such a *stand-in* counts only beside the data that last used it. A file in the floor is named after the identity
//! of one in the data, which no backup has, and which goes when an ordinary floor is used. That label says where it was
//! made, so a floor that is moved off the mount point is an ordinary one.
//!
//! A bare mount point cannot always be told from a new card, and then the floor is labelled. Stand-ins share the data's
//! file, so that a card which was labelled in error is distrusted only after a restore.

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

/// Makes a stand-in of the floor that is about to be written, if there is none yet and the last one's storage may be out.
pub(crate) fn begin(disk: &dyn Disk, paths: &Paths) -> io::Result<()> {
    let (entries, copies) = (disk.list(&paths.floor)?, paths.floor_copies());
    if entries.iter().any(|entry| copies.contains(&paths.floor.join(&entry.name))) {
        return Ok(());
    }
    // Data that each boot restores would never believe a card that was labelled in error.
    let lies_under = |site: &Site, noted: Site| {
        site.lies_under(&noted) || site.may_lie_under(&noted) && disk.reverts_at_boot(&paths.data).is_none()
    };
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
    let (Some(site), noted) = (disk.site(&paths.floor), noted_site(disk, paths).ok().flatten()) else { return };
    // A floor that has covered the last one is on storage after all.
    if noted.as_ref().is_some_and(|noted| noted.lies_under(&site))
        && label(disk, paths).and_then(|label| label.map_or(Ok(()), |label| disk.remove(&label))).is_err()
    {
        return;
    }
    // The data's file keeps its identity and grows, so that even a restore which skips unchanged files replaces it.
    let grow =
        || disk.append(&paths.stand_in(), Bytes::from_static(b"\n")).and_then(|()| disk.sync_file(&paths.stand_in()));
    if noted.as_ref() != Some(&site)
        && if_present(grow()).is_ok()
        && let Ok(note) = serde_json::to_vec(&site)
    {
        let _ = disk.replace(&paths.floor_storage(), note.into(), Access::Public);
    }
}

fn noted_site(disk: &dyn Disk, paths: &Paths) -> io::Result<Option<Site>> {
    Ok(if_present(disk.read(&paths.floor_storage()))?.and_then(|note| serde_json::from_slice(&note).ok()))
}

/// Call it once the floor holds all that the store knows. If it is an ordinary one, no stand-in counts from then on.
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
    if counted.is_none() {
        disk.replace(&paths.stand_in(), Bytes::new(), Access::Public)?;
    }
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

/// The label of the stand-ins that count, unless the data last used an ordinary floor.
fn label_for_data(disk: &dyn Disk, paths: &Paths) -> io::Result<Option<PathBuf>> {
    let token = paths.stand_in();
    if !if_present(disk.list(&paths.data))?.iter().flatten().any(|entry| token.ends_with(&entry.name)) {
        return Ok(None);
    }
    let identity = disk.identity(&token)?.unwrap_or_else(|| "any".into());
    Ok(Some(paths.floor.join(format!("{PREFIX}{identity}"))))
}
