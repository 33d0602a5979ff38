//! The lock on an issuer's directory. A process that is paused while it holds it must not hang the others in silence.

use std::io::ErrorKind;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use driftcast_store::{Disk, Lock, Wait};

use crate::error::{At, LOCK_LIMIT};
use crate::{IssuerError, Result};

const SILENT_WAIT: Duration = Duration::from_secs(2);
const RETRY_PERIOD: Duration = Duration::from_millis(1);

pub(crate) fn take(disk: &dyn Disk, dir: &Path) -> Result<Lock> {
    take_within(disk, dir, LOCK_LIMIT)
}

pub(crate) fn take_within(disk: &dyn Disk, dir: &Path, limit: Duration) -> Result<Lock> {
    let (began, mut is_told) = (Instant::now(), false);
    loop {
        match disk.lock(dir, Wait::No) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(RETRY_PERIOD),
            lock => return lock.at(dir),
        }
        if began.elapsed() > limit {
            return Err(IssuerError::Locked(dir.into()));
        }
        if began.elapsed() > SILENT_WAIT && !std::mem::replace(&mut is_told, true) {
            tracing::warn!("waiting for another process to unlock {}", dir.display());
        }
    }
}
