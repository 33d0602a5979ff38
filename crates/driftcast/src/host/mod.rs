//! What the daemon and its links need of the operating system: clocks, an identity, memory, threads, and a way to sleep and be woken.

pub mod clock;
pub mod identity;
pub mod memory;
pub mod sys;
pub mod wait;

pub use clock::{Clock, uptime};
pub use wait::Waker;

/// A limit on the process's data counts every thread's whole stack, and no thread of the daemon goes deep.
const STACK_BYTES: usize = 512 * 1024;

pub fn thread(name: &str) -> std::thread::Builder {
    std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES)
}
