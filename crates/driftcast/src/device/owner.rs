//! Has root act as the owner of a device, so that the owner can still use its files, and gains nothing by them.
//!
//! Root lends its power only to reach the two directories, and to make the floor's.

use std::fs::{File, Metadata};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use driftcast_store::{Access, Disk, Paths, RealDisk};
use rustix::fs::{Dir, Mode, OFlags};
use rustix::process::{Gid, Uid, geteuid, umask};
use rustix::thread::{self, CapabilitySet, CapabilitySets};

/// Whether the owner is given a floor directory that is missing, or is root's and empty.
#[derive(Clone, Copy, PartialEq)]
pub struct MakesFloor(pub bool);

/// The user that this process would act as on `data`, if it is root and the device is another's. Whoever owns any of
/// these decides which checks are run.
pub fn other_owner(data: &Path) -> Option<Metadata> {
    let links = [data.join("active"), data.join("checks"), data.into()].map(|path| path.symlink_metadata());
    [data.metadata()].into_iter().chain(links).flatten().find(|found| found.uid() != 0 && geteuid().is_root())
}

/// Whether root's daemon made the device, though in another's directory, as in a container's volume. Nobody else could
/// run it, so it stays root's. Other commands may not rely on this: they run the checks that they find in the directory.
pub fn is_roots_daemon(paths: &Paths) -> bool {
    let is_roots = |path: &Path| path.symlink_metadata().map(|found| found.uid() == 0).ok();
    let active = paths.active_dir().symlink_metadata();
    geteuid().is_root()
        && active.is_ok_and(|active| active.is_dir() && active.uid() == 0)
        && is_roots(&paths.marker()) == Some(true)
        && is_roots(&paths.floor) != Some(false)
}

/// Runs `action` so that the files it makes are as the device's daemon would have made them: its owner's, and as open
/// as its `active/`, whatever the caller's umask is. `action` is given paths that the owner can use in this process.
pub fn as_owner<T: Send>(
    paths: &Paths,
    makes_floor: MakesFloor,
    action: impl FnOnce(&Paths) -> Result<T> + Send,
) -> Result<T> {
    let Ok(found) = paths.active_dir().metadata().or_else(|_| paths.data.metadata()) else { return action(paths) };
    let act = || {
        let Some(owner) = other_owner(&paths.data) else { return action(paths) };
        let opened = become_user(&owner, paths, makes_floor);
        let [data, floor] = opened.with_context(|| format!("cannot act as the owner of {}", paths.data.display()))?;
        action(&Paths { data: reach(&paths.data, &data), floor: reach(&paths.floor, &floor) })
    };
    let callers_umask = umask(Mode::from_raw_mode(!found.mode() & 0o077));
    // On Linux each thread has its own user, which the threads and programs that it starts inherit. So the caller
    // stays root for the file that it reads or writes.
    let outcome = std::thread::scope(|scope| scope.spawn(act).join());
    umask(callers_umask);
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

/// Returns the two directories, opened past any that only root may enter, as on the way to a container's volume.
fn become_user(owner: &Metadata, paths: &Paths, makes_floor: MakesFloor) -> rustix::io::Result<[Option<File>; 2]> {
    let (user, group) = (Uid::from_raw(owner.uid()), Gid::from_raw(owner.gid()));
    let keep = |kept| {
        let sets = CapabilitySets { effective: kept, permitted: kept, inheritable: CapabilitySet::empty() };
        thread::set_capabilities(None, sets)
    };
    if makes_floor.0 {
        // The store reports a floor that it cannot use.
        let _ = hand_over_if_blank(&paths.floor, user, group);
    }
    let passing = thread::capabilities(None)?.permitted & CapabilitySet::DAC_OVERRIDE;
    thread::set_keep_capabilities(true)?;
    thread::set_thread_groups(&[])?;
    thread::set_thread_res_gid(group, group, group)?;
    thread::set_thread_res_uid(user, user, user)?;
    keep(passing)?;
    if makes_floor.0 {
        let _ = RealDisk.create_dir_all(&paths.floor, Access::Public);
    }
    let opened = [&paths.data, &paths.floor].map(|dir| File::open(dir.join(".")).ok());
    keep(CapabilitySet::empty())?;
    Ok(opened)
}

/// Gives away a directory that is root's and empty, as the top of a new card is. It follows no link, since the owner
/// may have made that.
fn hand_over_if_blank(dir: &Path, user: Uid, group: Gid) -> rustix::io::Result<()> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let dir = rustix::fs::open(dir.components().as_path(), flags, Mode::empty())?;
    let found = rustix::fs::fstat(&dir)?;
    let is_roots_alone = found.st_uid == 0 && !Mode::from_raw_mode(found.st_mode).contains(Mode::WOTH);
    let is_blank = Dir::read_from(&dir)?
        .all(|entry| entry.is_ok_and(|entry| [c".", c"..", c"lost+found"].contains(&entry.file_name())));
    if is_roots_alone && is_blank { rustix::fs::fchown(&dir, Some(user), Some(group)) } else { Ok(()) }
}

/// A directory's own path is the better one for messages and for checks, wherever it works.
fn reach(dir: &Path, opened: &Option<File>) -> PathBuf {
    let is_barred = || !std::path::absolute(dir).is_ok_and(|dir| dir.exists());
    opened
        .as_ref()
        .filter(|_| is_barred())
        .map_or(dir.into(), |file| format!("/proc/self/fd/{}", file.as_raw_fd()).into())
}
