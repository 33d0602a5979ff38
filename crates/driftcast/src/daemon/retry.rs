//! Steps of a start that need room on the disk, and are done later if there is none.

use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tracing::warn;

const PERIOD: Duration = Duration::from_secs(2);

/// Does `step` now or, after one warning that begins with `meanwhile`, as soon as it works. What it makes is kept
/// in the result, and dropping that ends the tries.
pub fn until_done<T: Send + Sync + 'static>(
    meanwhile: &str,
    step: impl Fn() -> Result<T> + Send + 'static,
) -> Result<Arc<OnceLock<T>>> {
    match step() {
        Ok(made) => return Ok(Arc::new(made.into())),
        Err(error) => warn!("{meanwhile}: {error:#}"),
    }
    let slot = Arc::new(OnceLock::new());
    let wanted = Arc::downgrade(&slot);
    super::thread("retry").spawn(move || {
        loop {
            thread::sleep(PERIOD);
            let Some(slot) = wanted.upgrade() else { return };
            if let Ok(made) = step() {
                return drop(slot.set(made));
            }
        }
    })?;
    Ok(slot)
}
