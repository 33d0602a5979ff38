//! Steps of a start that make files. They are done later if the disk has no room, and again if the files are removed.

use std::path::PathBuf;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use tracing::warn;

const PERIOD: Duration = Duration::from_secs(2);

/// Dropping it ends the tries, and drops what they made.
pub struct Kept {
    /// Whether the first try worked.
    pub was_made: bool,
    stop: Sender<()>,
    keeper: Option<JoinHandle<()>>,
}

impl Drop for Kept {
    fn drop(&mut self) {
        let _ = self.stop.send(());
        let _ = self.keeper.take().map(JoinHandle::join);
    }
}

/// Does `step` now or, after one warning that begins with `meanwhile`, as soon as it works.
/// It is done again whenever one of `files` that it made has gone.
pub fn keep_made<T: Send + 'static>(
    meanwhile: &str,
    files: Vec<PathBuf>,
    step: impl Fn() -> Result<T> + Send + 'static,
) -> Result<Kept> {
    let make = move || step().map(|made| (made, files.iter().filter(|it| it.exists()).cloned().collect::<Vec<_>>()));
    let mut made = make().inspect_err(|error| warn!("{meanwhile}: {error:#}")).ok();
    let (was_made, (stop, stopped)) = (made.is_some(), channel());
    let keeper = super::thread("retry").spawn(move || {
        while stopped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
            // What is left of the last goes first, since dropping it may remove files.
            made.take_if(|(_, files)| files.iter().any(|file| !file.exists()));
            made = made.or_else(|| make().ok());
        }
    })?;
    Ok(Kept { was_made, stop, keeper: Some(keeper) })
}
