//! Tells a directory on mounted storage from the bare mount point that is there without it.

use std::fs;
use std::iter::successors;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize};

/// Where a directory lies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// Its path, without links.
    pub path: String,
    /// Its path from the root of its own file system, which is the same to a shell, a service and a container.
    pub inner_path: String,
    /// How many mounts lead to it. Those of a directory on itself, which a service has, do not count.
    pub mounts: usize,
}

impl Site {
    pub(super) fn of(dir: &Path) -> Option<Self> {
        let path = fs::canonicalize(dir).ok()?;
        let id = statx(CWD, &path, AtFlags::empty(), StatxFlags::MNT_ID).ok()?.stx_mnt_id.to_string();
        let table = fs::read("/proc/self/mountinfo").ok()?;
        Self::in_table(&path, &id, &String::from_utf8_lossy(&table))
    }

    fn in_table(path: &Path, mount_id: &str, table: &str) -> Option<Self> {
        let find = |id: &str| table.lines().filter_map(Mount::parse).find(|mount| mount.id == id);
        let parent = |mount: &Mount| find(mount.parent).filter(|parent| parent.id != mount.id);
        let shows_other_files = |mount: &Mount| {
            parent(mount).is_none_or(|under| under.device != mount.device || under.inner(mount.point) != mount.root)
        };
        let (mount, text) = (find(mount_id)?, |path: &Path| path.to_string_lossy().into_owned());
        let chain = successors(Some(mount), parent).take(table.lines().count());
        Some(Self {
            path: text(path),
            inner_path: text(&mount.inner(path)),
            mounts: chain.filter(shows_other_files).count(),
        })
    }

    /// Whether this is what an unmount has left of `other`.
    pub(crate) fn lies_under(&self, other: &Self) -> bool {
        self.path == other.path && self.inner_path != other.inner_path && self.mounts < other.mounts
    }

    /// Whether it may be, to a container, which has one mount there either way. Only what a whole card would give,
    /// if it were mounted over `other`, is ruled out.
    pub(crate) fn may_lie_under(&self, other: &Self) -> bool {
        let is_whole_card = Path::new(&other.inner_path).ends_with(self.inner_path.trim_start_matches('/'));
        self.path == other.path && self.mounts == other.mounts && !is_whole_card
    }
}

/// A line of `/proc/self/mountinfo`.
#[derive(Clone, Copy)]
struct Mount<'a> {
    id: &'a str,
    parent: &'a str,
    device: &'a str,
    root: &'a Path,
    point: &'a Path,
}

impl<'a> Mount<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let [id, parent, device, root, point, ..] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
        Some(Self { id, parent, device, root: Path::new(root), point: Path::new(point) })
    }

    /// The table escapes names, but keeps their number.
    fn inner(&self, path: &Path) -> PathBuf {
        self.root.iter().chain(path.iter().skip(self.point.iter().count())).collect()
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

    /// The floor's site, below mounts on `/mnt/card` that are each given as a device and its directory.
    fn site(stack: &[&str]) -> Site {
        let lines = (1..).zip(stack).map(|(under, mount)| format!("{} {under} {mount} /mnt/card rw\n", under + 1));
        let table = lines.fold("1 1 disk / / rw\n".to_owned(), |table, line| table + &line);
        Site::in_table("/mnt/card/floor".as_ref(), &(stack.len() + 1).to_string(), &table).unwrap()
    }

    #[test]
    fn only_a_bare_mount_point_lies_under_the_last_site() {
        let under = |now: &[&str], last: &[&str]| site(now).lies_under(&site(last));
        for card in ["card /", "card /driftcast", "card /persist/mnt/card", "disk /flash"] {
            for bare in [&[][..], &["disk /mnt/card"]] {
                assert!(under(bare, &[card]) && under(bare, &[card, card]), "{card} {bare:?}");
                assert!(!under(&[card], bare) && !under(&[card, card], bare), "{card} {bare:?}");
            }
            assert!(!under(&[card], &[card, card]) && !under(&[card], &["old /"]), "{card}");
        }
        assert!(!site(&[]).lies_under(&Site { path: "/another/floor".into(), ..site(&["card /"]) }));
    }

    fn may_lie_under(now: &str, last: &str) -> bool {
        site(&[now]).may_lie_under(&site(&[last]))
    }

    #[test]
    fn the_hosts_bare_mount_point_may_lie_under_a_containers_last_site() {
        for card in ["card /", "card /driftcast"] {
            assert!(may_lie_under("host /media/card", card) && may_lie_under("disk /media/card", card), "{card}");
        }
    }

    #[test]
    fn a_whole_card_the_same_place_or_storage_that_has_come_cannot_lie_under_the_last_site() {
        for last in ["old /", "old /driftcast", "host /media/card"] {
            assert!(!may_lie_under("card /", last) && !may_lie_under(last, last), "{last}");
        }
        assert!(!site(&["card /driftcast"]).may_lie_under(&site(&[])));
        assert!(!site(&["host /media/card"]).may_lie_under(&Site { path: "/another".into(), ..site(&["card /"]) }));
    }

    #[test]
    #[should_panic = "an open bug"]
    fn the_hosts_bare_mount_point_may_lie_under_a_tree_that_mirrors_the_host() {
        assert!(may_lie_under("host /media/card", "card /persist/media/card"), "an open bug");
    }
}
