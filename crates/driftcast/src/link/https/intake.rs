//! Judges an answer by the bytes on its socket. TLS shows nothing of a record until its end, and HTTP nothing of an
//! interim answer, so a body's bytes show neither that a path is alive nor what it costs.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

/// How long a connection, or the start of an answer, may take. A TLS handshake needs 12 s at 4 kbit/s.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(30);
/// An answer must bring this much in each [`ANSWER_LIMIT`].
pub const LEAST_BYTES: u64 = 1_000;
/// How far the socket may be ahead of the body. It is room for the buffers of HTTP and of two layers of TLS.
const LEAD_BYTES: u64 = 128_000;

/// What one connection has read.
#[derive(Default)]
pub struct Intake {
    read_bytes: AtomicU64,
    /// Those that came before this answer, and those that its body accounts for.
    explained_bytes: AtomicU64,
}

/// By this time, the connection must have read more than it had.
pub struct Deadline {
    at: Instant,
    read_bytes: u64,
}

impl Intake {
    pub fn add(&self, bytes: usize) -> io::Result<()> {
        let before = self.read_bytes.fetch_add(bytes as u64, Relaxed);
        match before > self.explained_bytes.load(Relaxed) + LEAD_BYTES {
            true => Err(io::Error::other("the server sends far more than its answer")),
            false => Ok(()),
        }
    }

    /// Starts on an answer, which the server may put off for `wait`.
    pub fn expect(&self, wait: Duration) -> Deadline {
        self.explained_bytes.store(self.read_bytes.load(Relaxed), Relaxed);
        self.deadline(wait)
    }

    /// Allows for some of the body, and as much again for its framing.
    pub fn explain(&self, body_bytes: usize) {
        self.explained_bytes.fetch_add(2 * body_bytes as u64, Relaxed);
    }

    pub fn deadline(&self, wait: Duration) -> Deadline {
        Deadline { at: Instant::now() + wait + ANSWER_LIMIT, read_bytes: self.read_bytes.load(Relaxed) }
    }

    /// Waits for `work` for as long as bytes keep coming.
    pub async fn follow<T>(&self, deadline: &mut Deadline, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        loop {
            let outcome = timeout_at(deadline.at, &mut work).await.ok();
            let is_alive = self.read_bytes.load(Relaxed) >= deadline.read_bytes + LEAST_BYTES;
            if is_alive {
                *deadline = self.deadline(Duration::ZERO);
            }
            if outcome.is_some() || !is_alive {
                return outcome;
            }
        }
    }
}
