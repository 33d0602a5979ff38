//! Tells a file from any copy of it, across reboots, power cuts and changes of owner or device number.

use std::ffi::{c_int, c_long};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use serde::{Deserialize, Serialize};

use super::overlay::{OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC};

/// The file systems that store their inodes' numbers: ext2 to ext4, XFS, btrfs, F2FS, UBIFS, JFFS2, ZFS and bcachefs.
/// FAT, FUSE and others may make them up at each mount, and FAT's times move with the time zone.
const NUMBERING: [u32; 8] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2405_1905, 0x72b6, 0x2fc1_2fc1, 0xca45_1a4e];
const FS_IOC_GETVERSION: Opcode = opcode::read::<c_long>(b'v', 1);

/// What a file system has given one file, and no program can give another. Floors hold it, so its form is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inode {
    /// The file system keeps nothing of the kind.
    Unnumbered,
    /// It keeps at least a number.
    Numbered {
        /// Only the low half, since an overlay may put its layer's number in the other.
        number: u32,
        /// It changes each time that the number is used again.
        generation: Option<u32>,
        /// Nanoseconds since 1970, by whatever clock the machine had.
        born_ns: Option<u128>,
        /// Whether it was seen through an overlay.
        is_overlaid: bool,
    },
}

impl Inode {
    pub(super) fn of(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let kind = rustix::fs::fstatfs(&file)?.f_type as u32;
        let is_overlaid = kind == OVERLAYFS_SUPER_MAGIC;
        if !(NUMBERING.contains(&kind) || is_overlaid || kind == TMPFS_MAGIC) {
            return Ok(Self::Unnumbered);
        }
        let found = file.metadata()?;
        let born_ns = found.created().ok().and_then(|born| Some(born.duration_since(UNIX_EPOCH).ok()?.as_nanos()));
        Ok(Self::Numbered { number: found.ino() as u32, generation: generation(&file), born_ns, is_overlaid })
    }

    /// Whether the file that once had this inode may be the one that has `now`.
    pub(crate) fn may_be(self, now: Self) -> bool {
        let (
            Self::Numbered { number, generation, born_ns, is_overlaid },
            Self::Numbered {
                number: number_now,
                generation: generation_now,
                born_ns: born_ns_now,
                is_overlaid: is_overlaid_now,
            },
        ) = (self, now)
        else {
            return self == now;
        };
        let is_born_alike = born_ns.zip(born_ns_now).map(|(then, now)| then == now);
        match generation.zip(generation_now) {
            // Shrinking a file system changes numbers, and replaying a log may change times of birth.
            Some((then, now)) => then == now && (number == number_now || is_born_alike == Some(true)),
            // An overlay copies a lower file up when its owner changes. That keeps its number, but not its birth.
            None => number == number_now && (is_born_alike != Some(false) || is_overlaid_now && !is_overlaid),
        }
    }
}

#[allow(unsafe_code)]
fn generation(file: &File) -> Option<u32> {
    let mut answer: [c_int; 2] = [0; 2];
    // SAFETY: The request writes an `int`, or by its definition at most a `long`, and `answer` has room for either.
    unsafe { ioctl(file, Updater::<FS_IOC_GETVERSION, _>::new(&mut answer)) }.ok()?;
    Some(answer[0] as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn inode(number: u32, generation: Option<u32>, born_ns: Option<u128>, is_overlaid: bool) -> Inode {
        Inode::Numbered { number, generation, born_ns, is_overlaid }
    }

    #[test]
    fn a_number_that_is_used_again_is_noticed_by_the_generation_or_the_birth() {
        assert!(!inode(12, Some(1), None, false).may_be(inode(12, Some(2), None, false)));
        assert!(!inode(12, Some(1), Some(5), false).may_be(inode(12, Some(2), Some(5), false)));
        assert!(!inode(12, None, Some(5), true).may_be(inode(12, None, Some(6), true)));
        assert!(!inode(12, None, None, false).may_be(inode(13, None, None, false)));
    }

    #[test]
    fn a_file_outlasts_a_shrink_a_replayed_log_a_newer_kernel_and_a_copy_up() {
        let made = inode(12, Some(1), Some(5), false);
        assert!(made.may_be(inode(11, Some(1), Some(5), false)));
        assert!(made.may_be(inode(12, Some(1), Some(0), false)));
        assert!(inode(12, None, None, false).may_be(made));
        assert!(made.may_be(inode(12, None, Some(6), true)));
        assert!(!made.may_be(inode(13, None, Some(6), true)));
    }

    #[test]
    fn a_file_system_without_numbers_shows_only_a_copy_to_or_from_another_kind() {
        let numbered = inode(12, None, None, false);
        assert!(Inode::Unnumbered.may_be(Inode::Unnumbered));
        assert!(!Inode::Unnumbered.may_be(numbered) && !numbered.may_be(Inode::Unnumbered));
    }
}
