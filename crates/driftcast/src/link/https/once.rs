//! One request, for a command that has no link.

use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use tokio::sync::watch;

use super::{Client, Source};

impl Source {
    /// Its address, which has no secret in it.
    pub(crate) fn url(&self) -> &str {
        &self.url
    }

    /// The body at `path` below that address.
    pub(crate) async fn get(&self, path: &str, max_bytes: usize) -> Result<Vec<u8>> {
        let network = watch::Sender::new(0);
        let client = Client::new(self, None, network.subscribe())?;
        // Nothing signed gives the time here, so a certificate must be valid by this machine's clock.
        client.signed_s.store(UNIX_EPOCH.elapsed()?.as_secs(), Ordering::Relaxed);
        let (mut reply, mut body) = (client.get(path, None, Duration::ZERO).await?, Vec::new());
        while let Some(bytes) = reply.next().await? {
            ensure!(body.len() + bytes.len() <= max_bytes, "the answer has more than the limit of {max_bytes} bytes");
            body.extend_from_slice(&bytes);
        }
        Ok(body)
    }
}
