//! Cooperative cancellation of a job. Its long loops lie deep in the codecs, so the flag is the thread's own.

use std::io::{self, Read};
use std::sync::atomic::{AtomicBool, Ordering};

scoped_tls::scoped_thread_local!(static FLAG: AtomicBool);

/// Runs `work`, in which [`is_cancelled`] reads `flag`.
pub fn watching<T>(flag: &AtomicBool, work: impl FnOnce() -> T) -> T {
    FLAG.set(flag, work)
}

/// Whether this thread is in a `Job::run_until_cancelled` whose result the
/// node no longer waits for. The work should then fail as soon as it can, with any error.
pub fn is_cancelled() -> bool {
    FLAG.is_set() && FLAG.with(|flag| flag.load(Ordering::Relaxed))
}

/// A reader that fails once the job is cancelled.
pub struct Cancellable<R>(pub R);

impl<R: Read> Read for Cancellable<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if is_cancelled() { Err(io::Error::other("the job was cancelled")) } else { self.0.read(out) }
    }
}
