//! The few calls to the C library that no safe wrapper covers.

#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Whether the allocator and the limits are ours to steer. They are not in a program that embeds the daemon.
static OWNS_PROCESS: AtomicBool = AtomicBool::new(false);

/// Blocks from this size up get pages of their own, which go back to the kernel when freed.
const MAPPED_BYTES: usize = 256 * 1_024;
/// Each is half of [`MAPPED_BYTES`]: 4 MB in all, of which only what is used becomes resident.
const SCRATCH_BLOCKS: usize = 32;

/// The kernel's bound on the clock's error starts here, and comes back here when the clock is set or left alone.
const UNKNOWN_ERROR_US: libc::c_long = 16_000_000;

/// Whether a time service has told the kernel that the wall clock is synchronised.
///
/// As in systemd, the bound on the error decides. `STA_UNSYNC` does not, since chrony leaves that set unless it is
/// to have the kernel write the hardware clock.
pub fn wall_clock_is_synchronised() -> bool {
    // SAFETY: `timex` is plain integers, so all zeros is a valid value, and with `modes` zero the
    // call only fills it in.
    let (state, timex) = unsafe {
        let mut timex: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&raw mut timex), timex)
    };
    state != -1 && is_synchronised(&timex)
}

fn is_synchronised(timex: &libc::timex) -> bool {
    timex.maxerror < UNKNOWN_ERROR_US
}

/// Has the program ignore SIGHUP until it sets a handler of its own.
pub fn start_ignoring_hangups(command: &mut Command) {
    // SAFETY: `signal` may be called between `fork` and `exec`, and `SIG_IGN` runs no code.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGHUP, libc::SIG_IGN);
            Ok(())
        })
    };
}

/// Whether the interface has yet to send some of what a datagram socket was given. Sockets call this request `SIOCOUTQ`.
pub fn has_unsent(socket: BorrowedFd<'_>) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the request writes one `int`, and the descriptor is open while it is borrowed.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes > 0
}

/// Raises the limit on open files by `more`, as far as that is allowed. A host's limit stays, since its `select` may need that.
pub fn allow_more_files(more: u64) {
    if OWNS_PROCESS.load(Ordering::Relaxed) {
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        let raised = current.map(|files| files.saturating_add(more).min(maximum.unwrap_or(u64::MAX)));
        let _ = setrlimit(Resource::Nofile, Rlimit { current: raised, maximum });
    }
}

/// Left alone, glibc raises its threshold for mapping blocks to the size of the largest one freed,
/// and from then on keeps bundle-sized holes resident in the heap of each thread.
pub fn tune_allocator() {
    OWNS_PROCESS.store(true, Ordering::Relaxed);
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets a parameter of the allocator, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAPPED_BYTES as libc::c_int);
    }
    if super::memory::is_charged_unused() {
        share_one_heap();
    }
}

/// Has the threads that start from now on share a heap. That is slower, but each heap of its own would keep holes that
/// only its thread could fill.
pub fn share_one_heap() {
    if OWNS_PROCESS.load(Ordering::Relaxed) {
        #[cfg(target_env = "gnu")]
        // SAFETY: it only sets a parameter of the allocator, under the allocator's own lock.
        unsafe {
            libc::mallopt(libc::M_ARENA_MAX, 1);
        }
    }
}

/// Keeps a stretch of this thread's heap for reuse, for as long as the result is held.
///
/// glibc gives free memory at the top of a thread's heap back at once, so each solve would fault
/// in its scratch space afresh. Free memory under a block in use stays until
/// [`release_free_memory`]. Raising the trim threshold would also keep it, but for ever.
pub fn keep_scratch_space() -> Vec<u8> {
    let mut blocks: Vec<Vec<u8>> = (0..SCRATCH_BLOCKS).map(|_| Vec::with_capacity(MAPPED_BYTES / 2)).collect();
    std::hint::black_box(&mut blocks).pop().unwrap_or_default()
}

/// Gives the heap's free pages back to the kernel.
pub fn release_free_memory() {
    if !OWNS_PROCESS.load(Ordering::Relaxed) {
        return;
    }
    #[cfg(target_env = "gnu")]
    // SAFETY: it touches only free memory, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Unmaps the program's code, which the kernel maps again from its cache as it is used.
///
/// The kernel maps the neighbours of each page that is touched, and is slow to reclaim mapped code. Most of that is
/// code for starting, or for other commands.
pub fn release_code() {
    let is_ours = OWNS_PROCESS.load(Ordering::Relaxed);
    let Some(maps) = is_ours.then(|| std::fs::read_to_string("/proc/self/maps").ok()).flatten() else { return };
    let range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let here = release_code as fn() as usize;
    if let Some(code) = maps.lines().filter_map(range).find(|range| range.contains(&here)) {
        // SAFETY: this mapping is the program's code, which is never written to and so reads the same afterwards.
        unsafe { libc::madvise(code.start as *mut libc::c_void, code.len(), libc::MADV_DONTNEED) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_bound_on_the_error_counts_as_synchronised_whatever_the_flag_says() {
        // SAFETY: `timex` is plain integers.
        let mut timex: libc::timex = unsafe { std::mem::zeroed() };
        for (status, maxerror, expected) in [(libc::STA_UNSYNC, 9_000, true), (0, 9_000, true), (0, 16_000_000, false)]
        {
            (timex.status, timex.maxerror) = (status, maxerror);
            assert_eq!(is_synchronised(&timex), expected);
        }
    }
}
