//! Letting a writer on a slow line win its race for a shared store's head.
//!
//! Every heartbeat swaps the head, so a writer that needs longer than their period would always lose. Such a writer keeps
//! a file in the store that asks heartbeats to wait. The file says when it expires, so one that dies or is paused holds
//! them up only briefly. It is no lock: the swap alone decides what is committed. One that goes on losing asks the same of
//! publications.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use driftcast_store::locked;

use super::stores::Stores;
use crate::clock::Moment;
use crate::store::Store;

/// A writer asks once it has tried for this long, and then again at this period.
const PATIENCE: Duration = Duration::from_secs(5);
/// The next request may have to queue behind the writer's own upload.
const LIFETIME_US: u64 = 45_000_000;
/// No heartbeat waits for longer, whatever writers ask.
pub(crate) const LONGEST_US: u64 = 300_000_000;
/// How long a machine does not ask after a swap has failed.
const REST: Duration = Duration::from_secs(900);

/// Who is asked to wait.
#[derive(Clone, Copy)]
pub(crate) enum Whom {
    Heartbeats,
    Jobs,
    Revocations,
}

impl Whom {
    fn file(self) -> &'static str {
        match self {
            Self::Heartbeats => "turn",
            Self::Jobs => "precedence",
            Self::Revocations => "urgent-precedence",
        }
    }
}

/// When a swap of this machine's last failed. The turn would not help one whose uploads hang, and would only keep the
/// others from signing.
#[derive(Clone, Default)]
pub(crate) struct Failure(Arc<Mutex<Option<Moment>>>);

impl Failure {
    pub fn note(&self) {
        *locked(&self.0) = Some(Moment::now());
    }

    fn is_recent(&self) -> bool {
        locked(&self.0).is_some_and(|failed| failed.elapsed() < REST)
    }
}

/// Asks for the turn on a thread of its own, until it is dropped.
pub(crate) struct Turn {
    _until_dropped: Sender<()>,
}

impl Turn {
    /// `None` without a shared store that has a clock, by which a request could expire.
    pub fn ask(stores: &Stores, whom: Whom) -> Option<Self> {
        let (store, failure) = (stores.shared().and(stores.remote.clone())?, stores.failed_swap.clone());
        store.clock()?;
        let (_until_dropped, dropped) = mpsc::channel();
        thread::spawn(move || {
            let mut has_asked = false;
            while dropped.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
                let Some(clock) = store.clock().filter(|_| !failure.is_recent()) else { break };
                let expiry_us = clock.at(Moment::now()).earliest_us + LIFETIME_US;
                let _ = store.put(&[(whom.file().into(), expiry_us.to_string().into())]);
                has_asked = true;
            }
            if has_asked {
                let _ = store.remove(&[whom.file().into()]);
            }
        });
        Some(Self { _until_dropped })
    }
}

/// Whether a writer is asking for the turn. A store that cannot say holds nothing up.
pub(crate) fn is_asked(store: &dyn Store, whom: Whom) -> bool {
    let left_us = || {
        let expiry_us: u64 = str::from_utf8(&store.get(whom.file()).ok()??).ok()?.parse().ok()?;
        expiry_us.checked_sub(store.clock()?.at(Moment::now()).latest_us)
    };
    left_us().is_some_and(|left_us| left_us <= LIFETIME_US)
}
