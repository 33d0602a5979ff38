//! Work that blocks, kept off the API's thread. Each kind has threads of its own, so that one which is stuck holds up
//! no other.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::Semaphore;

#[derive(Clone)]
pub struct Workers {
    free: Arc<Semaphore>,
    limit: Duration,
}

impl Workers {
    /// `limit` is for waiting and working together.
    pub fn new(count: usize, limit: Duration) -> Self {
        Self { free: Arc::new(Semaphore::new(count)), limit }
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let done = async {
            // The thread is taken until the work ends, even if nobody waits for it any more.
            let worker = self.free.clone().acquire_owned().await?;
            tokio::task::spawn_blocking(move || (work(), worker).0).await?
        };
        let stalled = || format!("the daemon or its disk has not answered for {} s", self.limit.as_secs());
        tokio::time::timeout(self.limit, done).await.ok().with_context(stalled)?
    }
}
