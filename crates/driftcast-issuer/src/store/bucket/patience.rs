//! Waiting out a server that answers, but says that it is busy or broken.
//!
//! The S3 library's own retries cover half a second. They cannot simply be made longer: it would then wait as long for a
//! server that is gone, afresh for each request, and it tries no deletion again and few writes that meet a 409.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use driftcast_store::locked;
use http::StatusCode;
use tokio::time::sleep;

use crate::{IssuerError, Result};

/// Longer than a usual brownout, and no longer than an operator with a revocation will wait to hear of an outage.
const LIMIT: Duration = Duration::from_secs(20);
/// The limit once that wait has been in vain. It still outlasts a server's rule of one write a second to a key.
const SHORT_LIMIT: Duration = Duration::from_secs(1);
/// A pause is a quarter of the wait so far, within these.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(2)];
/// The operator is told of a wait once it has lasted this long.
const QUIET: Duration = Duration::from_secs(3);
/// In the library's errors these words come before an answer's status, which it gives in no other way.
pub const BEFORE_STATUS: &str = "non-2xx status code: ";

/// When a request was last given up. A command has many requests, and waits out the same outage only once.
#[derive(Default)]
pub struct Patience(Mutex<Option<Instant>>);

impl Patience {
    /// Repeats `attempt` while it fails by an answer that may pass.
    pub async fn persist<T>(&self, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        let (mut since, mut has_told) = (None, false);
        loop {
            let (began, outcome) = (Instant::now(), attempt().await);
            let Some(status) = outcome.as_ref().err().and_then(status_of).filter(may_pass) else { return outcome };
            // An upload on a slow line may have taken the whole limit before its first refusal.
            let since = *since.get_or_insert_with(Instant::now);
            let is_spent = locked(&self.0).is_some_and(|given_up| given_up.elapsed() < LIMIT);
            if began.saturating_duration_since(since) >= if is_spent { SHORT_LIMIT } else { LIMIT } {
                *locked(&self.0) = Some(Instant::now());
                return outcome.map_err(|error| lasting(error, since));
            }
            if !is_spent && since.elapsed() >= QUIET && !std::mem::replace(&mut has_told, true) {
                tracing::warn!("the bucket answers {status}, and is tried again for {} s", LIMIT.as_secs());
            }
            sleep((since.elapsed() / 4).clamp(PAUSES[0], PAUSES[1])).await;
        }
    }
}

/// The status of the answer that `error` reports, if it came from one.
pub fn status_of(error: &IssuerError) -> Option<StatusCode> {
    let IssuerError::Unavailable { cause, .. } = error else { return None };
    cause.split_once(BEFORE_STATUS)?.1.get(..3)?.parse().ok()
}

/// The library's words cover only its own last tries.
fn lasting(mut error: IssuerError, since: Instant) -> IssuerError {
    if let IssuerError::Unavailable { cause, .. } = &mut error {
        *cause = format!("it has refused a request for {} s; the last try gave: {cause}", since.elapsed().as_secs());
    }
    error
}

fn may_pass(status: &StatusCode) -> bool {
    [StatusCode::REQUEST_TIMEOUT, StatusCode::CONFLICT, StatusCode::TOO_MANY_REQUESTS].contains(status)
        || (status.is_server_error() && *status != StatusCode::NOT_IMPLEMENTED)
}
