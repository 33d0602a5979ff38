//! Work that many threads ask for and one does, such as an upload. One run serves all who asked before it began, and
//! each of them waits only as long as it likes.

use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use driftcast_store::locked;

#[derive(Default)]
pub(super) struct Errand {
    progress: Mutex<Progress>,
    changed: Condvar,
}

/// Each counts requests.
#[derive(Default)]
struct Progress {
    asked: u64,
    ended: u64,
    succeeded: u64,
}

/// Stands for one request.
#[derive(Clone, Copy)]
pub(super) struct Ticket(u64);

impl Errand {
    /// Starts a thread that ends with the process. Runs begin at least `gap` apart, and `work` says whether it succeeded.
    pub fn start(
        self: &Arc<Self>,
        name: &str,
        gap: Duration,
        work: impl Fn() -> bool + Send + 'static,
    ) -> std::io::Result<()> {
        let errand = self.clone();
        let run = move || {
            loop {
                let waited = errand.changed.wait_while(locked(&errand.progress), |it| it.asked == it.ended);
                let (asked, began) = (waited.unwrap_or_else(PoisonError::into_inner).asked, Instant::now());
                let has_succeeded = work();
                let mut progress = locked(&errand.progress);
                progress.ended = asked;
                progress.succeeded = if has_succeeded { asked } else { progress.succeeded };
                drop(progress);
                errand.changed.notify_all();
                thread::sleep(gap.saturating_sub(began.elapsed()));
            }
        };
        thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }

    pub fn ask(&self) -> Ticket {
        let mut progress = locked(&self.progress);
        progress.asked += 1;
        self.changed.notify_all();
        Ticket(progress.asked)
    }

    /// Whether a run that began after the request has succeeded by the `deadline`.
    pub fn wait(&self, Ticket(asked): Ticket, deadline: Instant) -> bool {
        let left = deadline.saturating_duration_since(Instant::now());
        let waited = self.changed.wait_timeout_while(locked(&self.progress), left, |it| it.ended < asked);
        waited.unwrap_or_else(PoisonError::into_inner).0.succeeded >= asked
    }
}
