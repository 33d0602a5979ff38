//! Where a device keeps its files, and what each fault does to them.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use driftcast_store::disk::parent;
use driftcast_store::{Access, Disk, Paths, Snapshot};

use super::Drive;
use crate::scenario::{Action, DeviceId};

/// Files by their paths under a root.
pub(crate) type Tree = Vec<(PathBuf, Bytes)>;

pub(super) struct Home {
    pub drive: Box<dyn Drive>,
    /// The node's store.
    pub paths: Paths,
    pub issuer: Option<driftcast_issuer::Paths>,
    /// By the time of the `old-disk` fault that will bring each back.
    snapshots: BTreeMap<u64, Snapshot>,
}

pub(crate) fn issuer_paths(root: &Path) -> driftcast_issuer::Paths {
    driftcast_issuer::Paths::beside(root.join("issuer"))
}

/// Where a device that is not the issuer keeps its store.
pub fn device_paths(root: &Path) -> Paths {
    Paths::beside(root.join("data"))
}

impl Home {
    pub fn new(device: DeviceId, drive: Box<dyn Drive>) -> Self {
        let issuer = (device == DeviceId::ISSUER).then(|| issuer_paths(drive.root()));
        let paths = issuer.as_ref().map_or_else(|| device_paths(drive.root()), driftcast_issuer::Paths::relay);
        Self { drive, paths, issuer, snapshots: BTreeMap::new() }
    }

    pub fn snapshot(&mut self, for_us: u64) -> io::Result<()> {
        let dir = self.issuer.as_ref().map_or(&self.paths.data, |issuer| &issuer.dir);
        self.snapshots.insert(for_us, self.drive.snapshot(dir)?);
        Ok(())
    }

    /// Does a fault's harm, once the device has stopped.
    pub fn harm(&mut self, action: Action, at_us: u64, seed: u64) -> io::Result<()> {
        match action {
            Action::PowerLoss => self.drive.power_cut(),
            Action::Wipe => {
                let kept = read_tree(&*self.drive.disk(), self.drive.root(), |path| self.is_configuration(path))?;
                self.drive.wipe()?;
                self.write_tree(&kept)
            }
            Action::OldDisk => {
                let due = self.snapshots.first_entry().filter(|first| *first.key() <= at_us);
                due.map_or(Ok(()), |first| self.drive.restore(&first.remove()))
            }
            Action::Corrupt => {
                let mut files = self.drive.disk().walk(self.drive.root())?;
                files.retain(|(path, entry)| entry.len_bytes > 0 && !self.is_configuration(path));
                fastrand::Rng::with_seed(seed).choice(files).map_or(Ok(()), |(path, _)| self.drive.corrupt(&path))
            }
            Action::Kill | Action::Pause | Action::DiskFull | Action::ClockStep => Ok(()),
        }
    }

    pub fn write_tree(&self, tree: &Tree) -> io::Result<()> {
        write_tree(&*self.drive.disk(), self.drive.root(), tree)
    }

    /// Whether an operator put the file there. A device's own configuration is not on this disk.
    pub fn is_configuration(&self, path: &Path) -> bool {
        self.issuer.iter().flat_map(driftcast_issuer::Paths::configuration).any(|kept| path.starts_with(kept))
    }
}

pub(crate) fn read_tree(disk: &dyn Disk, root: &Path, wanted: impl Fn(&Path) -> bool) -> io::Result<Tree> {
    let files = disk.walk(root)?.into_iter().filter(|(path, entry)| !entry.is_dir && wanted(path));
    files.map(|(path, _)| Ok((path.strip_prefix(root).unwrap_or(&path).to_owned(), disk.read(&path)?))).collect()
}

pub(crate) fn write_tree(disk: &dyn Disk, root: &Path, tree: &Tree) -> io::Result<()> {
    tree.iter().try_for_each(|(path, bytes)| {
        let path = root.join(path);
        disk.create_dir_all(parent(&path), Access::Private)?;
        disk.replace(&path, bytes.clone(), Access::Private)
    })
}
