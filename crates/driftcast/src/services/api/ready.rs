//! Whether a load balancer should send trucks here. See `journal/ready-gateways.md`.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use driftcast_core::ClassName;
use driftcast_core::node::{ClassState, Status};
use driftcast_store::locked;

use super::workers::Workers;
use crate::daemon::Handle;

/// How long a check waits for the answer to a poll that it has caused, and how often it looks. A link waits as long
/// before it takes a peer for silent.
const ROUND_TRIP: Duration = Duration::from_secs(10);
const LOOK: Duration = Duration::from_millis(50);
/// What has come no nearer for this long, from a peer that answers, is not to be had. A truck gives its gateway as long.
const PATIENCE: Duration = Duration::from_secs(60);

/// A gateway is ready while its way to the issuer works, once it has caught up. The heartbeat's age must not count: an
/// outage of the bucket stops all heartbeats, and a revocation must still pass.
pub async fn check(daemon: Handle, workers: &Workers, start: &Mutex<CatchUp>) -> Result<()> {
    let asked = daemon.clone();
    let report = workers.run(move || asked.report()).await?;
    if report.issuer.is_some() {
        return Ok(());
    }
    let may_answer = report.transports.iter().any(|link| link.named_peer_answers == Some(true));
    let answer = await_answer(&daemon, workers, may_answer).await;
    answer.inspect_err(|_| locked(start).nearer_at = None)?;
    if locked(start).is_over {
        return Ok(());
    }
    let backlog = workers.run(move || daemon.backlog()).await?;
    locked(start).judge(Instant::now(), backlog.map(|(status, needs)| lacking(&status, needs)))
}

async fn await_answer(daemon: &Handle, workers: &Workers, may_answer: bool) -> Result<()> {
    let began = Instant::now();
    loop {
        let asked = daemon.clone();
        match workers.run(move || asked.sound_peers()).await? {
            Some(true) => return Ok(()),
            Some(false) if may_answer && began.elapsed() < ROUND_TRIP => tokio::time::sleep(LOOK).await,
            Some(false) => bail!("no peer that the links name is answering"),
            None => bail!("no link names a peer; name the issuer with peer=HOST:PORT"),
        }
    }
}

/// The classes that are still to be fetched or activated, each with the bytes that it `needs`. Waiting would not help one
/// that is rejected or has no room.
fn lacking(status: &Status, needs: BTreeMap<ClassName, u64>) -> BTreeMap<ClassName, u64> {
    let classes = status.classes.iter().filter_map(|(name, class)| match class.state {
        ClassState::Rejected | ClassState::NoRoom => None,
        ClassState::Fetching | ClassState::Recovering if class.progress.is_some() => {
            Some((name.clone(), needs.get(name).copied().unwrap_or(0)))
        }
        _ => Some((name.clone(), *needs.get(name)?)),
    });
    classes.collect()
}

/// How far a gateway has got, since it started, with what its peers offer. Later releases never make it unready, or every
/// gateway would leave the balancer just when a revocation comes.
#[derive(Default)]
pub struct CatchUp {
    is_over: bool,
    /// The classes that it has lacked at every check, each with the fewest bytes. `None` until it knows its peers' releases.
    awaited: Option<BTreeMap<ClassName, u64>>,
    /// When a check last found it nearer, unless the peers have been silent since.
    nearer_at: Option<Instant>,
}

impl CatchUp {
    /// `lacking` is `None` while a peer knows other releases than the gateway.
    fn judge(&mut self, now: Instant, lacking: Option<BTreeMap<ClassName, u64>>) -> Result<()> {
        let least =
            |(class, bytes): (&ClassName, &u64)| Some((class.clone(), *bytes.min(lacking.as_ref()?.get(class)?)));
        let awaited = match &self.awaited {
            Some(awaited) if lacking.is_some() => Some(awaited.iter().filter_map(least).collect()),
            awaited => awaited.clone().or(lacking),
        };
        let nearer_at = self.nearer_at.filter(|_| awaited == self.awaited).unwrap_or(now);
        self.is_over |= awaited.as_ref().is_some_and(BTreeMap::is_empty) || now - nearer_at >= PATIENCE;
        (self.awaited, self.nearer_at) = (awaited, Some(nearer_at));
        match &self.awaited {
            _ if self.is_over => Ok(()),
            None => bail!("it has started, and has yet to learn which releases its peer has"),
            Some(awaited) => {
                bail!(
                    "it has started, and has yet to get {}",
                    Vec::from_iter(awaited.keys().map(ClassName::as_str)).join(", ")
                )
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is ready at each check. Those are 40 s apart, and find these bytes lacking of the classes `a` and `b`.
    fn answers<const N: usize>(checks: [Option<[Option<u64>; 2]>; N]) -> [bool; N] {
        let (mut start, mut now) = (CatchUp::default(), Instant::now());
        checks.map(|lacking| {
            let named =
                |bytes: [_; 2]| ["a", "b"].into_iter().zip(bytes).filter_map(|(name, it)| name.parse().ok().zip(it));
            now += Duration::from_secs(40);
            start.judge(now, lacking.map(|bytes| named(bytes).collect())).is_ok()
        })
    }

    #[test]
    fn it_waits_for_as_long_as_any_class_comes_nearer_and_for_no_later_release() {
        let [first, second, third] = [900, 800, 700].map(|bytes| Some([Some(bytes), Some(50)]));
        let last = [Some([None, Some(50)]), Some([Some(999), Some(0)]), Some([Some(999), None]), first];
        let ready = answers([None, first, second, third, last[0], last[1], last[2], last[3]]);
        assert_eq!(ready, [false, false, false, false, false, false, true, true]);
    }

    #[test]
    fn a_class_that_comes_no_nearer_or_a_peer_that_never_agrees_holds_it_up_for_a_minute() {
        assert_eq!(answers([500, 600, 550].map(|bytes| Some([Some(bytes), None]))), [false, false, true]);
        assert_eq!(answers([None; 3]), [false, false, true]);
    }
}
