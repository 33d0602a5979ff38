//! Waiting for a store that another process has locked for a moment.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_store::StoreError;

/// A daemon that is starting or stopping has the store's lock and does not answer, and so has a command that stands in for one.
const LIMIT: Duration = Duration::from_secs(5);

/// Repeats `attempt` for a while if it finds the store in use. It should first ask for a daemon, since one may have come up.
pub(crate) fn outwait_lock<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::InUse { .. })) && began.elapsed() < LIMIT => {
                thread::sleep(LIMIT / 50);
            }
            outcome => return outcome,
        }
    }
}
