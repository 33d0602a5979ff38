//! The devices that are open, which all fail when any thread of the library panics.
//!
//! The program exits at a panic, since a daemon that has lost a thread would look healthy. A library may not exit, so
//! it tells the host. The hook for that belongs to the library's own copy of Rust's runtime, and the host never sees it.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Once};

use anyhow::{Context, Result};
use driftcast::embedded::Embedded;
use driftcast_store::locked;

use crate::Driftcast;

static OPEN: Mutex<Vec<Arc<Driftcast>>> = Mutex::new(Vec::new());
static PANICS: AtomicUsize = AtomicUsize::new(0);

/// Keeps the device that `open` gives, until [`take`].
pub fn keep(open: impl FnOnce() -> Result<Embedded>) -> Result<*mut Driftcast> {
    static HOOK: Once = Once::new();
    HOOK.call_once(fail_all_at_any_panic);
    let panics = PANICS.load(Ordering::SeqCst);
    let device = Arc::new(Driftcast(open()?));
    locked(&OPEN).push(device.clone());
    if PANICS.load(Ordering::SeqCst) != panics {
        device.0.fail("a bug in Driftcast: a thread panicked during the start");
    }
    Ok(Arc::as_ptr(&device).cast_mut())
}

pub fn take(device: *const Driftcast) -> Result<Embedded> {
    let found = locked(&OPEN).extract_if(.., |open| Arc::as_ptr(open) == device).next();
    Ok(found.and_then(Arc::into_inner).context("device is not open")?.0)
}

fn fail_all_at_any_panic() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let reason =
            format!("a bug in Driftcast: thread {:?} has {panic}", std::thread::current().name().unwrap_or_default());
        PANICS.fetch_add(1, Ordering::SeqCst);
        print(panic);
        // The thread that panics still holds its locks, and telling a device may need one of them.
        let tell = move || locked(&OPEN).iter().for_each(|device| device.0.fail(&reason));
        if std::thread::Builder::new().spawn(tell.clone()).is_err() {
            tell();
        }
    }));
}
