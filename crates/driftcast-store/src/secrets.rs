//! A device's key for secret classes, and the secrets that it has learnt with that.
//!
//! The key has a copy beside the floor and one in the data, so that it outlives the loss of either. The secrets are saved
//! because an evicted device cannot get them from the key class again, and must still verify the bundles that it has.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use driftcast_format::secret::{DeviceKey, GenerationId, Secrets};
use driftcast_format::statement::{Release, Trust};
use driftcast_format::storage::VerifiedBundle;

use crate::disk::{Access, Disk, parent};
use crate::error::{StoreError, cannot};
use crate::floor::FloorRecord;
use crate::locked;
use crate::paths::Paths;
use crate::recover::holds;
use crate::sealed::{self, Sealed, read_patiently};
use crate::store::Store;

impl Paths {
    /// The two copies of the device's key for secret classes. The first decides if they differ.
    pub fn key_copies(&self) -> [PathBuf; 2] {
        [&self.floor, &self.data].map(|dir| dir.join("device.key"))
    }

    fn secrets(&self) -> PathBuf {
        self.data.join("secrets")
    }
}

/// The secrets that a device has saved. There are none for a user who may not read its secret bundles.
pub fn saved_secrets(disk: &dyn Disk, paths: &Paths) -> Secrets {
    let Ok(Sealed::Intact(saved)) = sealed::read(disk, &paths.secrets()) else {
        return Secrets::of_device(has_key(disk, paths), &[]);
    };
    Secrets::of_device(has_key(disk, paths), &saved)
}

/// A key that cannot be read is not absent.
pub(crate) fn has_key(disk: &dyn Disk, paths: &Paths) -> bool {
    let is_absent = |path: &PathBuf| disk.read_range(path, 0..0).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
    !paths.key_copies().iter().all(is_absent)
}

fn read_key(disk: &dyn Disk, path: &Path) -> Option<DeviceKey> {
    DeviceKey::parse(&read_patiently(disk, path).ok()??).ok()
}

fn write_key(disk: &dyn Disk, path: &Path, key: &DeviceKey) -> io::Result<()> {
    disk.replace(path, Bytes::copy_from_slice(key.to_text().as_bytes()), Access::Private)
}

impl Store {
    /// Gives a stopped device that is enrolled its key for secret classes, in place of any other.
    pub fn give_key(disk: &dyn Disk, paths: &Paths, key: &DeviceKey) -> Result<(), StoreError> {
        let write = |path: &PathBuf| {
            disk.create_dir_all(parent(path), Access::Public).and_then(|()| write_key(disk, path, key))
        };
        paths.key_copies().iter().try_for_each(|path| write(path).map_err(cannot("write", path)))
    }

    /// Reads the secrets, and opens the active keys again, since the device's key may be new or the saved secrets lost.
    pub(crate) fn recover_secrets(&mut self, floor: &FloorRecord, trust: &Trust) {
        let (disk, paths) = (&self.disk, &self.paths);
        let saved = saved_secrets(disk, paths);
        *locked(&self.secrets) = saved.clone();
        if !saved.has_key() {
            return;
        }
        let Some(key) = self.key() else {
            let path = paths.key_copies()[1].display().to_string();
            return self.repairs.push(format!("the key in {path} is damaged or cannot be read, and so is its copy"));
        };
        let keys = floor.releases(trust).find(|release| release.is_keys());
        let active = keys.map(|keys| (paths.active(&keys.class), keys));
        let active = active.filter(|(path, keys)| holds(disk, path, keys, &saved));
        if let Some(bundle) = active.and_then(|(path, _)| disk.read(&path).ok()) {
            *locked(&self.secrets) = saved.with_keys(&key, &bundle, &in_use(floor));
        }
        // A start needs no free space, and the node has the store mended regularly.
        let _ = self.mend_secrets();
    }

    /// Writes again whichever of the secrets and the key's copies is lost, damaged or behind.
    pub(crate) fn mend_secrets(&self) -> io::Result<()> {
        let (disk, secrets) = (&self.disk, locked(&self.secrets).clone());
        let Some(key) = secrets.has_key().then(|| self.key()).flatten() else { return Ok(()) };
        let copies = self.paths.key_copies();
        copies.iter().filter(|path| read_key(disk, path).is_none()).try_for_each(|path| write_key(disk, path, &key))?;
        // An evicted device has no other way to its secrets than a file that it could not read at this start.
        let is_only_record =
            secrets.lack().is_some() && matches!(sealed::read(disk, &self.paths.secrets()), Ok(Sealed::Unreadable(_)));
        if is_only_record { Ok(()) } else { self.save_secrets(&secrets) }
    }

    fn key(&self) -> Option<DeviceKey> {
        self.paths.key_copies().iter().find_map(|path| read_key(&self.disk, path))
    }

    /// Saves what a bundle of the key class gives this device. That comes first, since no bundle may become active which
    /// the next start could not verify.
    pub(crate) fn learn_secrets(&self, floor: &FloorRecord, keys: &VerifiedBundle) -> io::Result<()> {
        let (disk, known) = (&self.disk, locked(&self.secrets).clone());
        if !known.has_key() {
            return Ok(());
        }
        let key =
            self.key().ok_or_else(|| io::Error::other("this device's key is missing, damaged or cannot be read"))?;
        let draft = self.paths.draft(&keys.release().draft());
        let bundle = if keys.is_drafted() { disk.read(&draft)? } else { keys.bytes().clone() };
        let learnt = known.with_keys(&key, &bundle, &in_use(floor));
        self.save_secrets(&learnt).map(|()| *locked(&self.secrets) = learnt)
    }

    fn save_secrets(&self, secrets: &Secrets) -> io::Result<()> {
        let (path, bytes) = (self.paths.secrets(), sealed::seal(&secrets.to_bytes()));
        if self.disk.read(&path).is_ok_and(|saved| saved == bytes) {
            return self.disk.sync_dir_if_changed(&self.paths.data);
        }
        self.disk.replace(&path, bytes, Access::Group)
    }
}

fn in_use(floor: &FloorRecord) -> Vec<GenerationId> {
    floor.trust().iter().flat_map(|trust| floor.releases(trust)).filter_map(|release| release.generation()).collect()
}

/// Who may read a release's bundle.
pub(crate) fn access(release: &Release) -> Access {
    if release.generation().is_some() { Access::Group } else { Access::Public }
}
