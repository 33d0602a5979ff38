//! Which directory a spare belongs to. The settings name a spare that is kept elsewhere, so a copy of the directory, as in
//! a restore drill, would otherwise write to the original's.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use driftcast_format::Bytes;
use driftcast_store::Disk;
use driftcast_store::disk::Inode;

use crate::error::At;
use crate::tenure::Tenure;
use crate::{Paths, Result, files};

/// What the spare says of its owner. Its file has the fields between zero bytes.
struct Note {
    owner: Paths,
    /// When the oldest settings that have claimed the spare were made.
    eldest_ns: Option<u128>,
}

impl Note {
    fn parse(bytes: &[u8]) -> Self {
        let mut fields = bytes.split(|byte| *byte == 0).map(OsStr::from_bytes);
        let [dir, floor, eldest_ns] = std::array::from_fn(|_| fields.next().unwrap_or_default());
        let eldest_ns = eldest_ns.to_str().and_then(|digits| digits.parse().ok());
        Self { owner: Paths { dir: dir.into(), floor: floor.into() }, eldest_ns }
    }

    fn to_bytes(&self) -> Bytes {
        let [dir, floor] = [&self.owner.dir, &self.owner.floor].map(|path| path.as_os_str().as_bytes());
        let eldest_ns = self.eldest_ns.map(|ns| ns.to_string()).unwrap_or_default();
        [dir, floor, eldest_ns.as_bytes()].join(&0).into()
    }
}

/// Another directory that has the spare and is still an issuer's. One that was moved or lost gives it up.
pub(crate) fn other(disk: &dyn Disk, paths: &Paths) -> Result<Option<PathBuf>> {
    let Some(noted) = disk.read_if_present(&paths.owner()).at(paths.owner())? else { return Ok(None) };
    let Note { owner, eldest_ns } = Note::parse(&noted);
    let identity = |path: &Path| disk.identity(path).ok().flatten();
    let is_same =
        |noted: &Path, own: &Path| noted == real(own) || identity(noted).is_some_and(|it| Some(it) == identity(own));
    // A copy of the spare has the original's note.
    let is_shared = is_same(&owner.floor, &paths.floor) && !is_same(&owner.dir, &paths.dir);
    // An earlier release left no note, so a copy may have claimed the spare first. No copy is older than its original.
    let is_original = || born_ns(disk, paths).zip(eldest_ns).is_some_and(|(own, eldest)| own < eldest);
    let is_free = !is_shared || is_original() || matches!(files::exists(disk, &owner.settings()), Ok(false));
    Ok((!is_free).then_some(owner.dir))
}

/// Fails if an [`other`] directory has the spare.
pub(crate) fn check(disk: &dyn Disk, paths: &Paths) -> Result<()> {
    let Some(owner) = other(disk, paths)? else { return Ok(()) };
    let cause =
        format!("this spare belongs to the issuer in {}, so {} needs another", owner.display(), paths.dir.display());
    Err(io::Error::other(cause)).at(paths.owner())
}

/// Comes before each write of the spare.
pub(super) fn claim(tenure @ &Tenure { disk, .. }: &Tenure<'_>, paths: &Paths) -> Result<()> {
    if *paths == Paths::beside(&paths.dir) {
        return Ok(());
    }
    let noted = disk.read(&paths.owner()).unwrap_or_default();
    let eldest_ns = Note::parse(&noted).eldest_ns.into_iter().chain(born_ns(disk, paths)).min();
    let own = Note { owner: Paths { dir: real(&paths.dir), floor: real(&paths.floor) }, eldest_ns }.to_bytes();
    if noted == own {
        return Ok(());
    }
    tenure.replace(&paths.owner(), own)
}

/// When the file system made the directory's settings, if it keeps that.
fn born_ns(disk: &dyn Disk, paths: &Paths) -> Option<u128> {
    match disk.inode(&paths.settings()).ok()?? {
        Inode::Numbered { born_ns, .. } => born_ns,
        Inode::Unnumbered => None,
    }
}

/// A simulated disk has no links to follow.
fn real(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.into())
}
