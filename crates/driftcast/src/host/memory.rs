//! How much memory this process may use.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// A 32-bit process cannot address all of a large machine's memory, and its heap has holes.
const ADDRESSABLE_BYTES: u64 = usize::MAX as u64 / 4;
const TIGHT_BYTES: u64 = 64_000_000;
/// A limit on data also counts what is not in use: most of each stack, and the holes that a fetch leaves in the heap.
/// That is up to two fifths of the limit, within these bounds.
const UNUSED_BYTES: [u64; 2] = [16_000_000, 32_000_000];
/// A limit on the address space also counts the program's file and its libraries.
const MAPPED_FILES_BYTES: u64 = 32_000_000;

/// The least of this process's limits, those of its control groups, and half of the machine's memory.
pub fn memory_limit_bytes() -> u64 {
    enforced_limit_bytes().min(machine_bytes() / 2)
}

/// As [`memory_limit_bytes`], for a command that may take all of the machine's memory for a moment.
pub(crate) fn most_bytes() -> u64 {
    enforced_limit_bytes().min(machine_bytes())
}

fn machine_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    machine.totalram as u64 * u64::from(machine.mem_unit)
}

/// What the kernel will not let this process pass, whatever an operator has stated.
pub(crate) fn enforced_limit_bytes() -> u64 {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = group_limit_bytes(&groups, Path::new("/sys/fs/cgroup")).into_iter();
    limits.chain(mapping_limit_bytes()).fold(ADDRESSABLE_BYTES, u64::min)
}

/// Whether memory is worth more than the speed of fetching.
pub(crate) fn is_tight(limit_bytes: u64) -> bool {
    limit_bytes <= TIGHT_BYTES || is_charged_unused()
}

/// Whether memory that is set aside and never touched counts against a limit.
pub(crate) fn is_charged_unused() -> bool {
    mapping_limit_bytes().is_some()
}

fn mapping_limit_bytes() -> Option<u64> {
    let addresses = getrlimit(Resource::As).current.map(|bytes| bytes.saturating_sub(MAPPED_FILES_BYTES));
    let limit = getrlimit(Resource::Data).current.into_iter().chain(addresses).min()?;
    Some(limit.saturating_sub((limit / 5 * 2).clamp(UNUSED_BYTES[0], UNUSED_BYTES[1])))
}

/// `groups` has a line of `ID:CONTROLLERS:PATH` for each hierarchy. A group's limit binds the groups below it too.
fn group_limit_bytes(groups: &str, mounted_at: &Path) -> Option<u64> {
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file = match controllers {
            "" => "memory.max",
            "memory" => "memory.limit_in_bytes",
            _ => return None,
        };
        let read = |group: &Path| fs::read_to_string(mounted_at.join(controllers).join(group).join(file)).ok();
        Path::new(group).ancestors().filter_map(|group| read(group)?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_limit_of_a_group_or_its_ancestors_counts() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("fleet.slice/memory.max", "64000000\n"),
            ("fleet.slice/driftcast.service/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "32000000\n"),
        ] {
            fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            fs::write(root.path().join(file), limit).unwrap();
        }
        assert_eq!(group_limit_bytes("0::/fleet.slice/driftcast.service\n", root.path()), Some(64_000_000));
        assert_eq!(group_limit_bytes("3:cpu:/a\n4:memory:/docker/1234\n", root.path()), Some(32_000_000));
        assert_eq!(group_limit_bytes("0::/elsewhere\n", root.path()), None);
    }
}
