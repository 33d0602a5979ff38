//! Shares the memory for downloads. A client keeps its place for as long as it reads, so some places are reserved, at
//! most one for each bundle: the readers of one bundle cannot keep another from its clients.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, bail};
use driftcast_store::locked;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A download holds a compressor, pieces and a socket's buffer: an eighth of this.
const MEMORY_PER_DOWNLOAD_BYTES: u64 = 4_000_000;
/// Longer than a stalled client keeps its place.
const WAIT_LIMIT: Duration = Duration::from_secs(15);

pub struct Places {
    common: Arc<Semaphore>,
    reserved: Arc<Semaphore>,
    /// Each bundle's turn at the reserved places, by its hash.
    turns: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

pub struct Place {
    _permits: Vec<OwnedSemaphorePermit>,
}

impl Places {
    pub fn new(memory_bytes: u64) -> Self {
        let count = (memory_bytes / MEMORY_PER_DOWNLOAD_BYTES).clamp(1, super::MAX_CONNECTIONS as u64) as usize;
        let [common, reserved] = [count, count.div_ceil(2)].map(|count| Arc::new(Semaphore::new(count)));
        Self { common, reserved, turns: Mutex::default() }
    }

    pub async fn take(&self, sha256: &str) -> Result<Place> {
        let turn = {
            let mut turns = locked(&self.turns);
            turns.retain(|_, turn| Arc::strong_count(turn) > 1);
            turns.entry(sha256.into()).or_insert_with(|| Arc::new(Semaphore::new(1))).clone()
        };
        let reserved =
            async { anyhow::Ok(vec![turn.acquire_owned().await?, self.reserved.clone().acquire_owned().await?]) };
        let _permits = tokio::select! {
            biased;
            permit = self.common.clone().acquire_owned() => vec![permit?],
            permits = reserved => permits?,
            () = tokio::time::sleep(WAIT_LIMIT) => bail!("other downloads take all the memory that there is for them"),
        };
        Ok(Place { _permits })
    }
}
