//! Recognises an overlay whose changes are kept in RAM, as on a read-only root. Each boot brings its old files back.

use std::fs::{self, File};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate, statfs};
use rustix::io::Errno;

const OVERLAYFS_SUPER_MAGIC: u32 = 0x794c_7630;

/// The mount table names the upper directory as it was when mounted, which an initramfs or a container puts out of
/// sight. So this asks the upper file system, through the overlay: tmpfs reserves no blocks, counts in pages, and can
/// punch a hole but cannot zero a range.
pub(super) fn is_in_ram(dir: &Path) -> bool {
    let is_like_tmpfs = statfs(dir).is_ok_and(|found| {
        found.f_type as u32 == OVERLAYFS_SUPER_MAGIC
            && found.f_bfree == found.f_bavail
            && found.f_bsize as usize == rustix::param::page_size()
    });
    let probe = dir.join("probe.tmp");
    is_like_tmpfs
        && File::create(&probe).is_ok_and(|file| {
            let _ = fs::remove_file(&probe);
            let attempt = |mode| fallocate(&file, mode | FallocateFlags::KEEP_SIZE, 0, 1);
            attempt(FallocateFlags::PUNCH_HOLE).is_ok() && attempt(FallocateFlags::ZERO_RANGE) == Err(Errno::OPNOTSUPP)
        })
}
