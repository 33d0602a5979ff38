//! What the kernel's mount table says of a directory.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

/// `statvfs` would also call a sandbox's view read-only, and a monitor may watch a healthy device through one.
pub(super) fn is_read_only(dir: &Path) -> bool {
    let options = entry(dir).and_then(|mut fields| fields.pop());
    options.is_some_and(|options| options.split(',').any(|option| matches!(option, "ro" | "emergency_ro")))
}

/// A service or a container may be given a bare mount point as a mount of its own, but its root is then a subdirectory.
pub(super) fn is_top_of_file_system(dir: &Path) -> bool {
    let is_whole = entry(dir).is_some_and(|fields| fields.get(3).is_some_and(|root| root == "/"));
    is_whole && mount_id(&dir.join("..")).is_some_and(|above| Some(above) != mount_id(dir))
}

pub(super) fn top_above(dir: &Path) -> Option<PathBuf> {
    let nearest = std::path::absolute(dir).ok()?.ancestors().find_map(|above| above.canonicalize().ok())?;
    let id = mount_id(&nearest)?;
    let top = nearest.ancestors().take_while(|above| mount_id(above).as_ref() == Some(&id)).last()?;
    let kind = entry(top)?.into_iter().skip_while(|field| field != "-").nth(1)?;
    (is_top_of_file_system(top) && !matches!(kind.as_str(), "tmpfs" | "ramfs")).then(|| top.into())
}

/// The fields of the line in `mountinfo` for the mount that `dir` is on.
fn entry(dir: &Path) -> Option<Vec<String>> {
    let (id, table) = (mount_id(dir)?, fs::read("/proc/self/mountinfo").ok()?);
    let table = String::from_utf8_lossy(&table);
    Some(table.lines().find(|line| line.split(' ').next() == Some(&id))?.split(' ').map(Into::into).collect())
}

fn mount_id(dir: &Path) -> Option<String> {
    let dir = File::options().read(true).custom_flags(OFlags::PATH.bits() as i32).open(dir).ok()?;
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", dir.as_raw_fd())).ok()?;
    Some(info.lines().find_map(|line| line.strip_prefix("mnt_id:"))?.trim().into())
}
