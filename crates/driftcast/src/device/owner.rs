//! Lets root change a stopped device's files without locking its daemon or its readers out of them.

use std::os::unix::fs::MetadataExt;
use std::panic::resume_unwind;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::Mode;
use rustix::process::{Gid, Uid, geteuid, umask};
use rustix::thread::{self, CapabilitySet, CapabilitySets};

/// Runs `action` so that the files it makes are as the daemon of `data` would have made them: its owner's, and as
/// open as its `active/`, whatever the caller's umask is.
pub fn as_owner<T: Send>(data: &Path, action: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let Ok(found) = data.join("active").metadata().or_else(|_| data.metadata()) else { return action() };
    let (user, group) = (Uid::from_raw(found.uid()), Gid::from_raw(found.gid()));
    let act = || {
        if geteuid().is_root() && !user.is_root() {
            become_user(user, group).with_context(|| format!("cannot act as the owner of {}", data.display()))?;
        }
        action()
    };
    let callers_umask = umask(Mode::from_raw_mode(!found.mode() & 0o077));
    // On Linux each thread has its own user, so the caller stays root for the file that it reads or writes.
    let outcome = std::thread::scope(|scope| scope.spawn(act).join());
    umask(callers_umask);
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

/// The thread may still pass directories that only root may enter, as on the way to a container's volume. A program
/// that it starts may not.
fn become_user(user: Uid, group: Gid) -> rustix::io::Result<()> {
    let kept = thread::capabilities(None)?.permitted & CapabilitySet::DAC_OVERRIDE;
    thread::set_keep_capabilities(true)?;
    thread::set_thread_groups(&[])?;
    thread::set_thread_res_gid(group, group, group)?;
    thread::set_thread_res_uid(user, user, user)?;
    thread::set_capabilities(
        None,
        CapabilitySets { effective: kept, permitted: kept, inheritable: CapabilitySet::empty() },
    )
}
