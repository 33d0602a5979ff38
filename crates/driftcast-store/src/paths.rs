//! Where each file of a store lives.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io, iter};

use driftcast_format::storage::{Draft, Key};
use driftcast_format::{ClassName, Version};

use crate::StoreError;
use crate::disk::{Access, Disk, RealDisk, parent, temp_path};

/// The file in a directory that names the path beside which its floor lies.
const HOME: &str = "home";
const MAX_PATH_BYTES: u64 = 4_096;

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
    ///
    /// Links and mounts give a directory several paths, and its floor may lie beside any of them. This looks beside
    /// the one that [`Self::note_home`] recorded, the given one, and those that the given one leads through.
    pub fn beside(data: impl AsRef<Path>) -> Self {
        let given = Self::spelt(data.as_ref());
        if !given.data.is_dir() {
            return given;
        }
        let noted = RealDisk.read_range(&given.data.join(HOME), 0..MAX_PATH_BYTES).ok();
        let noted = noted.map(|path| Self::spelt(OsString::from_vec(path.into()).as_ref()));
        // A copy has its original's note, and must not share that floor.
        let noted = noted.filter(|noted| is_same(&noted.data, &given.data));
        let follow = |link: &Self| Some(Self::spelt(&parent(&link.data).join(link.data.read_link().ok()?)));
        let mut spellings = noted.into_iter().chain(iter::successors(Some(given.clone()), follow));
        spellings
            .find(|paths| paths.floor.is_dir())
            .filter(|found| !is_same(&found.floor, &given.floor))
            .unwrap_or(given)
    }

    fn spelt(data: &Path) -> Self {
        let mut data: PathBuf = data.components().collect();
        if data.file_name().is_none() {
            // `.` and `..` have no name to add to.
            data = data.canonicalize().unwrap_or(data);
        }
        Self { floor: data.with_added_extension("floor"), data }
    }

    /// Records in `dir` that its default floor lies beside `home`, a path of the same directory.
    pub fn note_home(dir: &Path, home: &Path) -> io::Result<()> {
        let (note, name) = (dir.join(HOME), home.file_name().unwrap_or_default());
        // Only the last name matters, and the links before it may go.
        let home = parent(home).canonicalize().or_else(|_| std::path::absolute(parent(home)))?.join(name);
        let bytes = home.as_os_str().as_bytes();
        if fs::read(&note).is_ok_and(|noted| noted == bytes) {
            return Ok(());
        }
        RealDisk.replace(&note, bytes.to_vec().into(), Access::Public)
    }

    /// Refuses a floor that a restore of the data would take with it, or the reverse, by whatever links.
    pub fn refuse_overlap(&self) -> Result<(), StoreError> {
        let [data, floor] = [&self.data, &self.floor].map(|dir| resolved(dir));
        let holds = |outer: &Path, inner: &Path| inner.strip_prefix(outer).is_ok_and(|rest| !rest.starts_with(".."));
        if holds(&data, &floor) || holds(&floor, &data) {
            return Err(StoreError::FloorInsideData { data, floor });
        }
        Ok(())
    }

    /// Whether a store would give this path to a file in `staged/` or `cache/`.
    pub fn is_work_file(&self, path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let name = name.trim_end_matches(".tmp");
        let is_staged = name.ends_with(".bundle") || name.ends_with("@scratch");
        if parent(path) == self.staged_dir() { is_staged } else { key_of(name).is_some() }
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
            Draft::Bundle(class) | Draft::SecretBundle(class) => self.staged(class),
        })
    }

    pub(crate) fn cache_dir(&self) -> PathBuf {
        self.data.join("cache")
    }

    /// Where a file of the cache is.
    pub fn cached(&self, key: &Key) -> PathBuf {
        self.cache_dir().join(file_name(key))
    }

    /// The file that has the format's number and the fleet's first root.
    pub fn marker(&self) -> PathBuf {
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

    /// Where notes that have not been read yet are moved when newer ones are written.
    pub(crate) fn unread_notes(&self, number: u32) -> PathBuf {
        self.cache_dir().join(format!("{UNREAD_NOTES}{number}"))
    }

    /// The two files of the floor.
    pub fn floor_copies(&self) -> [PathBuf; 2] {
        ["floor-a", "floor-b"].map(|name| self.floor.join(name))
    }

    /// The two files of the device's draw. The first decides if they differ.
    pub fn draw_copies(&self) -> [PathBuf; 2] {
        [&self.floor, &self.data].map(|dir| dir.join("draw"))
    }

    /// It has an inode for a floor whose own file system keeps none.
    pub(crate) fn witness(&self) -> PathBuf {
        self.data.join("witness")
    }

    pub(crate) fn subdirs(&self) -> [PathBuf; 3] {
        [self.active_dir(), self.staged_dir(), self.cache_dir()]
    }
}

const UNREAD_NOTES: &str = "node.notes.";

fn is_same(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
    identity(one).is_some_and(|one| Some(one) == identity(other))
}

/// The whole path, with no link in the part of it that exists.
fn resolved(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let through =
        |start: &Path| Some(start.canonicalize().ok()?.iter().chain(path.strip_prefix(start).ok()?).collect());
    path.ancestors().find_map(through).unwrap_or_else(|| path.clone())
}

fn file_name(key: &Key) -> String {
    match key {
        Key::Release(class, version) => format!("{}@{}.release", class.as_str(), version.0),
        Key::Payload(id) => format!("{id}.payload"),
        Key::MerkleCap(id) => format!("{id}.crown"),
        Key::Journal(id) => format!("{id}.journal"),
        Key::Fountain => "node.fountain".to_owned(),
        Key::Heard => "node.heard".to_owned(),
        Key::Notes => "node.notes".to_owned(),
    }
}

/// The number of a file of notes that was moved away unread.
pub(crate) fn unread_notes_number(name: &str) -> Option<u32> {
    name.strip_prefix(UNREAD_NOTES)?.parse().ok()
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
        "fountain" => Key::Fountain,
        "heard" => Key::Heard,
        _ => Key::Notes,
    };
    (file_name(&key) == name).then_some(key)
}
