//! Tells a directory on mounted storage from the bare mount point that is there without it.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize};

/// Where a directory lies. It names no device, so a card and its replacement are alike.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// Its path, without links.
    pub path: String,
    /// Its path from the root of its own file system, which is the same to a shell, a service and a container.
    pub inner_path: String,
    /// How many mount points lead to it.
    pub mounts: usize,
}

impl Site {
    pub(super) fn of(dir: &Path) -> Option<Self> {
        let path = fs::canonicalize(dir).ok()?;
        let id = statx(CWD, &path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id.to_string();
        let table = fs::read("/proc/self/mountinfo").ok()?;
        let table = String::from_utf8_lossy(&table);
        let mut mount = table.lines().find(|line| line.split(' ').next() == Some(&id))?.split(' ').skip(3);
        let (mut inner, mount_point) = (PathBuf::from(mount.next()?), Path::new(mount.next()?));
        // The table escapes names, but keeps their number.
        inner.extend(path.iter().skip(mount_point.iter().count()));
        let text = |path: &Path| path.to_string_lossy().into_owned();
        Some(Self { path: text(&path), inner_path: text(&inner), mounts: mount_depth(&path) })
    }

    /// Whether this is what an unmount would leave of `other`. A service or a container has a mount point there either
    /// way, but the inner path gains the name of the bare one.
    pub(crate) fn lies_under(&self, other: &Self) -> bool {
        self.path == other.path
            && self.inner_path != other.inner_path
            && (self.mounts < other.mounts || self.inner_path.ends_with(other.inner_path.trim_end_matches('/')))
    }
}

pub(super) fn mount_depth(path: &Path) -> usize {
    let is_mount_point = |dir: &&Path| {
        statx(CWD, *dir, AtFlags::empty(), StatxFlags::empty())
            .is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    };
    let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path));
    path.map_or(0, |path| path.ancestors().filter(is_mount_point).count())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bare_mount_point_lies_under_the_last_site() {
        let site = |inner: &str, mounts| Site { path: "/mnt/card/floor".into(), inner_path: inner.into(), mounts };
        let (card, bound, bare) = (site("/floor", 2), site("/flash/driftcast", 2), site("/mnt/card/floor", 1));
        let in_service = |site: &Site| Site { mounts: 3, ..site.clone() };
        assert!(bare.lies_under(&card) && bare.lies_under(&bound));
        assert!(in_service(&bare).lies_under(&card) && in_service(&bare).lies_under(&site("/", 3)));
        assert!(!card.lies_under(&in_service(&card)) && !card.lies_under(&bare) && !bound.lies_under(&bare));
        assert!(!bare.lies_under(&Site { path: "/another/floor".into(), ..card }));
    }
}
