//! Recognises an overlay whose changes are kept in RAM, as on a read-only root. Each boot brings its old files back.
//!
//! The mount table names the upper directory as it was when mounted, which an initramfs or a container puts out of
//! sight. So this asks the upper file system, through the overlay.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, StatFs, fallocate, statfs};
use rustix::io::Errno;

pub(super) const OVERLAYFS_SUPER_MAGIC: u32 = 0x794c_7630;
pub(super) const TMPFS_MAGIC: u32 = 0x0102_1994;
const SECTOR_BYTES: u64 = 512;
/// Another program's writes would have to coincide with each of this many.
const PROBE_WRITES: u8 = 8;

pub(super) fn is_in_ram(dir: &Path) -> bool {
    let Some(upper) = statfs(dir).ok().filter(|found| found.f_type as u32 == OVERLAYFS_SUPER_MAGIC) else {
        return false;
    };
    let path = dir.join("probe.tmp");
    File::create(&path).is_ok_and(|probe| {
        let _ = fs::remove_file(&path);
        is_tmpfs(&upper, &probe) || ram_disks().any(|disk| has_size_of(&disk, &upper) && receives(&disk, &probe))
    })
}

/// It reserves no blocks, counts in pages, and can punch a hole but cannot zero a range.
fn is_tmpfs(upper: &StatFs, probe: &File) -> bool {
    let attempt = |mode| fallocate(probe, mode | FallocateFlags::KEEP_SIZE, 0, 1);
    upper.f_bfree == upper.f_bavail
        && upper.f_bsize as usize == rustix::param::page_size()
        && attempt(FallocateFlags::PUNCH_HOLE).is_ok()
        && attempt(FallocateFlags::ZERO_RANGE) == Err(Errno::OPNOTSUPP)
}

/// The directories in sysfs of the block devices that are kept in RAM, other than swap.
fn ram_disks() -> impl Iterator<Item = PathBuf> {
    let swaps = fs::read_to_string("/proc/swaps").unwrap_or_default();
    let is_in_ram = move |disk: &PathBuf| {
        let name = disk.file_name().unwrap_or_default().to_string_lossy();
        let is_on_tmpfs = |file: String| statfs(file.trim_end()).is_ok_and(|found| found.f_type as u32 == TMPFS_MAGIC);
        let is_swap = swaps.contains(&format!("/{name} "));
        !is_swap
            && (matches!(name.trim_end_matches(char::is_numeric), "zram" | "ram")
                || fs::read_to_string(disk.join("loop/backing_file")).is_ok_and(is_on_tmpfs))
    };
    fs::read_dir("/sys/block").into_iter().flatten().flatten().map(|entry| entry.path()).filter(is_in_ram)
}

/// Whether the file system could be what fills the disk, less its own tables and journal.
fn has_size_of(disk: &Path, upper: &StatFs) -> bool {
    let bytes = upper.f_blocks.saturating_mul(upper.f_bsize as u64);
    number(&disk.join("size"), 0).is_some_and(|sectors| (sectors / 2..=sectors).contains(&(bytes / SECTOR_BYTES)))
}

/// An overlay hides the number of its device, but not the kernel's count of what each device is sent.
fn receives(disk: &Path, probe: &File) -> bool {
    let sectors_written = || number(&disk.join("stat"), 6);
    (1..=PROBE_WRITES).all(|round| {
        let before = sectors_written();
        probe.write_all_at(&[round; 4096], 0).and_then(|()| probe.sync_data()).is_ok() && sectors_written() > before
    })
}

fn number(file: &Path, place: usize) -> Option<u64> {
    fs::read_to_string(file).ok()?.split_whitespace().nth(place)?.parse().ok()
}
