//! Where each file of a store lives.

use std::path::{Path, PathBuf};

use driftcast_core::storage::{Draft, Key};
use driftcast_core::{ClassName, Version};

use crate::disk::temp_path;

/// A device's two directories.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paths {
    /// Holds the active bundles and the cache.
    pub data: PathBuf,
    /// Outside `data`, so that restoring a backup of that cannot lower it.
    pub floor: PathBuf,
}

impl Paths {
    /// Keeps the floor in its default place, `DATA.floor`.
    pub fn beside(data: impl AsRef<Path>) -> Self {
        let mut data: PathBuf = data.as_ref().components().collect();
        if data.file_name().is_none() {
            // `.` and `..` have no name to add to.
            data = data.canonicalize().unwrap_or(data);
        }
        Self { floor: data.with_added_extension("floor"), data }
    }

    /// The file that programs on the device read.
    pub fn active(&self, class: &ClassName) -> PathBuf {
        self.active_dir().join(class.as_str())
    }

    /// The directory of [`Self::active`].
    pub fn active_dir(&self) -> PathBuf {
        self.data.join("active")
    }

    /// Whether `path` is a partial payload's journal, or the temporary file that becomes one.
    pub fn is_journal(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        matches!(key_of(name.trim_end_matches(".tmp")), Some(Key::Journal(_)))
    }

    pub(crate) fn staged_dir(&self) -> PathBuf {
        self.data.join("staged")
    }

    /// The suffix keeps a class named `x.tmp` apart from the temporary file of class `x`.
    pub(crate) fn staged(&self, class: &ClassName) -> PathBuf {
        self.staged_dir().join(format!("{}.bundle", class.as_str()))
    }

    /// Where a file is while it is being written or checked.
    pub fn draft(&self, draft: &Draft) -> PathBuf {
        temp_path(&match draft {
            Draft::Payload(id) => self.cached(&Key::Payload(*id)),
            Draft::Bundle(class) => self.staged(class),
        })
    }

    pub(crate) fn cache_dir(&self) -> PathBuf {
        self.data.join("cache")
    }

    pub(crate) fn cached(&self, key: &Key) -> PathBuf {
        self.cache_dir().join(file_name(key))
    }

    pub(crate) fn marker(&self) -> PathBuf {
        self.data.join("format")
    }

    /// A copy of the floor's roots, so that losing the floor does not bring a revoked key back.
    pub(crate) fn roots(&self) -> PathBuf {
        self.data.join("roots")
    }

    /// On storage that reverts at each boot, it names the boot in which the floor was written.
    pub(crate) fn floor_boot(&self) -> PathBuf {
        self.floor.join("boot")
    }

    pub(crate) fn floor_copies(&self) -> [PathBuf; 2] {
        ["floor-a", "floor-b"].map(|name| self.floor.join(name))
    }

    pub(crate) fn subdirs(&self) -> [PathBuf; 3] {
        [self.active_dir(), self.staged_dir(), self.cache_dir()]
    }
}

fn file_name(key: &Key) -> String {
    match key {
        Key::Release(class, version) => format!("{}@{}.release", class.as_str(), version.0),
        Key::Payload(id) => format!("{id}.payload"),
        Key::MerkleCap(id) => format!("{id}.crown"),
        Key::Journal(id) => format!("{id}.journal"),
        Key::Notes => "node.notes".to_owned(),
    }
}

/// The key that a file in the cache directory belongs to, if any.
pub(crate) fn key_of(name: &str) -> Option<Key> {
    let (stem, kind) = name.rsplit_once('.')?;
    let key = match kind {
        "release" => {
            let (class, version) = stem.split_once('@')?;
            Key::Release(class.parse().ok()?, Version(version.parse().ok()?))
        }
        "payload" => Key::Payload(stem.parse().ok()?),
        "crown" => Key::MerkleCap(stem.parse().ok()?),
        "journal" => Key::Journal(stem.parse().ok()?),
        _ => Key::Notes,
    };
    (file_name(&key) == name).then_some(key)
}
