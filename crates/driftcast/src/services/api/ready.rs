//! Whether a load balancer should send trucks here.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};

use super::workers::Workers;
use crate::daemon::Handle;

/// How long a check waits for the answer to a poll that it has caused, and how often it looks. A link waits as long
/// before it takes a peer for silent.
const ROUND_TRIP: Duration = Duration::from_secs(10);
const LOOK: Duration = Duration::from_millis(50);

/// A gateway is ready while its way to the issuer works. The heartbeat's age must not count: an outage of the bucket
/// stops all heartbeats, and a revocation must still pass.
pub async fn check(daemon: Handle, workers: &Workers) -> Result<()> {
    let asked = daemon.clone();
    let (report, began) = (workers.run(move || asked.report()).await?, Instant::now());
    let may_answer = report.transports.iter().any(|link| link.named_peer_answers == Some(true));
    while report.issuer.is_none() {
        let asked = daemon.clone();
        match workers.run(move || asked.sound_peers()).await? {
            Some(true) => break,
            Some(false) if may_answer && began.elapsed() < ROUND_TRIP => tokio::time::sleep(LOOK).await,
            Some(false) => bail!("no peer that the links name is answering"),
            None => bail!("no link names a peer; name the issuer with peer=HOST:PORT"),
        }
    }
    Ok(())
}
