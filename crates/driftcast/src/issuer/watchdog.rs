//! Reports an attempt at a heartbeat that does not return, as when its key waits at a prompt or a token hangs.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use driftcast_issuer::HEARTBEAT_PERIOD_US;
use tracing::warn;

use crate::daemon::Handle;

/// Whatever takes this long has cost the fleet a heartbeat.
const LIMIT: Duration = Duration::from_micros(HEARTBEAT_PERIOD_US);

/// Its thread is told of each beginning and each end in turn.
pub(super) struct Watchdog(Sender<()>);

impl Watchdog {
    pub fn start(relay: Handle) -> Result<Self> {
        let (watchdog, steps) = mpsc::channel();
        thread::Builder::new().name("watchdog".into()).spawn(move || {
            while steps.recv().is_ok() {
                if steps.recv_timeout(LIMIT) == Err(RecvTimeoutError::Timeout) {
                    let trouble = format!(
                        "the daemon has been trying to sign a heartbeat for over {} s. See whether it waits for a \
                         passphrase, a token or a disk",
                        LIMIT.as_secs()
                    );
                    warn!("{trouble}");
                    relay.tell_of_trouble("watchdog", Some(trouble));
                    let _ = steps.recv();
                    relay.tell_of_trouble("watchdog", None);
                }
            }
        })?;
        Ok(Self(watchdog))
    }

    pub fn watch<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let _ = self.0.send(());
        let outcome = work();
        let _ = self.0.send(());
        outcome
    }
}
