//! The few calls to the C library that no safe wrapper covers.

#![allow(unsafe_code)]

use std::sync::atomic::{AtomicBool, Ordering};

/// Whether the allocator is ours to steer. It is not in a program that embeds the daemon.
static OWNS_ALLOCATOR: AtomicBool = AtomicBool::new(false);

/// Blocks from this size up get pages of their own, which go back to the kernel when freed.
const MAPPED_BYTES: usize = 256 * 1_024;
/// Each is half of [`MAPPED_BYTES`]: 4 MB in all, of which only what is used becomes resident.
const SCRATCH_BLOCKS: usize = 32;

/// Whether a time service has told the kernel that the wall clock is synchronised.
pub fn wall_clock_is_synchronised() -> bool {
    // SAFETY: `timex` is plain integers, so all zeros is a valid value, and with `modes` zero the
    // call only fills it in.
    let (state, status) = unsafe {
        let mut timex: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&raw mut timex), timex.status)
    };
    state != -1 && state != libc::TIME_ERROR && status & libc::STA_UNSYNC == 0
}

/// Left alone, glibc raises its threshold for mapping blocks to the size of the largest one freed,
/// and from then on keeps bundle-sized holes resident in the heap of each thread.
pub fn tune_allocator() {
    OWNS_ALLOCATOR.store(true, Ordering::Relaxed);
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets a parameter of the allocator, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAPPED_BYTES as libc::c_int);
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
    if !OWNS_ALLOCATOR.load(Ordering::Relaxed) {
        return;
    }
    #[cfg(target_env = "gnu")]
    // SAFETY: it touches only free memory, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}
