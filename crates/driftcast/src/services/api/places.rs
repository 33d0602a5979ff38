//! Shares the memory for downloads. A client keeps its place for as long as it reads, so some places are reserved, at
//! most one for each bundle: the readers of one bundle cannot keep another from its clients. Nor can those of many, since
//! a reserved place is taken from a slow reader when another bundle has long waited for one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Result, bail};
use driftcast_store::locked;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

/// A download holds a compressor, pieces and a socket's buffer: an eighth of this.
const MEMORY_PER_DOWNLOAD_BYTES: u64 = 4_000_000;
/// Longer than a stalled client keeps its place.
const WAIT_LIMIT: Duration = Duration::from_secs(15);
/// How long a bundle waits for a reserved place before a slow reader loses one.
const PATIENCE: Duration = Duration::from_secs(5);
/// A reader is slow once its download has waited this long for it in all.
const SLOW: Duration = Duration::from_secs(1);
/// Time enough for a reader that was cut off to leave its place.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

pub struct Places {
    common: Arc<Semaphore>,
    reserved: Arc<Semaphore>,
    /// Each bundle's turn at the reserved places, by its hash.
    turns: Mutex<BTreeMap<String, Arc<Semaphore>>>,
    /// Those who have a reserved place.
    guests: Mutex<Vec<Weak<Reader>>>,
    /// Has one waiter at a time make room, so that no more readers are cut off than need be.
    making_room: tokio::sync::Mutex<()>,
}

struct Reader {
    cut_off: Arc<Notify>,
    /// How long the download has waited for the client, and since when it does so now.
    waited: Mutex<(Duration, Option<Instant>)>,
}

impl Reader {
    fn waited(&self) -> Duration {
        let (earlier, since) = *locked(&self.waited);
        earlier + since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

pub struct DownloadSlot {
    _permits: Vec<OwnedSemaphorePermit>,
    reader: Arc<Reader>,
}

impl DownloadSlot {
    /// Says whether the download waits for its client from now on, rather than for the disk or the processor.
    pub fn waits_for_client(&self, waits: bool) {
        let waited = self.reader.waited();
        *locked(&self.reader.waited) = (waited, waits.then(Instant::now));
    }
}

impl Places {
    pub fn new(memory_bytes: u64) -> Self {
        let count = (memory_bytes / MEMORY_PER_DOWNLOAD_BYTES).clamp(1, super::MAX_CONNECTIONS as u64) as usize;
        let [common, reserved] = [count, count.div_ceil(2)].map(|count| Arc::new(Semaphore::new(count)));
        Self { common, reserved, turns: Mutex::default(), guests: Mutex::default(), making_room: Default::default() }
    }

    /// `cut_off` is told if the place must be given up.
    pub async fn take(&self, sha256: &str, cut_off: Arc<Notify>) -> Result<DownloadSlot> {
        let turn = {
            let mut turns = locked(&self.turns);
            turns.retain(|_, turn| Arc::strong_count(turn) > 1);
            turns.entry(sha256.into()).or_insert_with(|| Arc::new(Semaphore::new(1))).clone()
        };
        let reader = Arc::new(Reader { cut_off, waited: Mutex::default() });
        let reserved = async {
            let turn = turn.acquire_owned().await?;
            let place = tokio::select! {
                biased;
                place = self.reserved.clone().acquire_owned() => place?,
                never = self.make_room() => match never {},
            };
            let mut guests = locked(&self.guests);
            guests.retain(|guest| guest.strong_count() > 0);
            guests.push(Arc::downgrade(&reader));
            anyhow::Ok(vec![turn, place])
        };
        let _permits = tokio::select! {
            biased;
            permit = self.common.clone().acquire_owned() => vec![permit?],
            permits = reserved => permits?,
            () = sleep(WAIT_LIMIT) => bail!("other downloads take all the memory that there is for them"),
        };
        Ok(DownloadSlot { _permits, reader })
    }

    async fn make_room(&self) -> Infallible {
        sleep(PATIENCE).await;
        let _alone = self.making_room.lock().await;
        loop {
            let slowest = locked(&self.guests).iter().filter_map(Weak::upgrade).max_by_key(|guest| guest.waited());
            if let Some(slowest) = slowest.filter(|guest| guest.waited() >= SLOW) {
                slowest.cut_off.notify_one();
            }
            sleep(LOOK_AGAIN).await;
        }
    }
}
