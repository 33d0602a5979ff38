//! Whether a load balancer should send trucks here. See `journal/ready-gateways.md`.

use std::collections::{BTreeMap, BTreeSet};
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
    locked(start).judge(Instant::now(), backlog.is_level, &lacking(&backlog.status, &backlog.needs))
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

/// The classes that are still to be fetched or activated. Waiting would not help one that is rejected or has no room.
///
/// Each comes with the bytes that are worth any wait. Routine ones may trickle in for hours, so they count only while the
/// gateway has no bundle that the wait would keep from trucks.
fn lacking(status: &Status, needs: &BTreeMap<ClassName, [u64; 2]>) -> BTreeMap<ClassName, u64> {
    let is_bare = status.classes.values().all(|class| class.version.is_none());
    let classes = status.classes.iter().filter(|(name, class)| match class.state {
        ClassState::Rejected | ClassState::NoRoom | ClassState::NoKey => false,
        ClassState::Fetching | ClassState::Recovering => class.progress.is_some(),
        _ => needs.contains_key(name),
    });
    let bytes = |[urgent, routine]: &[u64; 2]| urgent + if is_bare { *routine } else { 0 };
    classes.map(|(name, _)| (name.clone(), needs.get(name).map_or(0, bytes))).collect()
}

/// How far a gateway has got, since it started, with what its peers offer. Later releases never make it unready, or every
/// gateway would leave the balancer just when a revocation comes.
#[derive(Default)]
pub struct CatchUp {
    is_over: bool,
    /// The classes that it has lacked at every check since it first knew its peers' releases.
    awaited: Option<BTreeSet<ClassName>>,
    /// The fewest bytes that each class has lacked.
    lows: BTreeMap<ClassName, u64>,
    /// When a check last found a new low, unless the peers have been silent since.
    nearer_at: Option<Instant>,
}

impl CatchUp {
    /// A peer that is busy sending may not show that both ends are level until it has finished.
    fn judge(&mut self, now: Instant, is_level: bool, lacking: &BTreeMap<ClassName, u64>) -> Result<()> {
        self.awaited = self.awaited.take().or_else(|| is_level.then(|| lacking.keys().cloned().collect()));
        self.awaited.iter_mut().for_each(|awaited| awaited.retain(|class| lacking.contains_key(class)));
        let awaited =
            Vec::from_iter(lacking.iter().filter(|(class, _)| self.awaited.iter().all(|it| it.contains(class))));
        for &(class, &bytes) in &awaited {
            if bytes > 0 && self.lows.get(class).is_none_or(|low| bytes < *low) {
                self.lows.insert(class.clone(), bytes);
                self.nearer_at = Some(now);
            }
        }
        let has_all = self.awaited.is_some() && awaited.is_empty();
        self.is_over |= has_all || now - *self.nearer_at.get_or_insert(now) >= PATIENCE;
        match Vec::from_iter(awaited.iter().map(|(class, _)| class.as_str())).join(", ").as_str() {
            _ if self.is_over => Ok(()),
            "" => bail!("it has started, and has yet to learn which releases its peer has"),
            classes => bail!("it has started, and has yet to get {classes}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is ready at each check. Those are 40 s apart, and find these bytes lacking of each class. It is level
    /// from the check of that number on.
    fn answers<const N: usize>(level_from: usize, checks: [&[(&str, u64)]; N]) -> [bool; N] {
        let (mut start, began) = (CatchUp::default(), Instant::now());
        std::array::from_fn(|number| {
            let lacking = checks[number].iter().map(|(name, bytes)| (name.parse().unwrap(), *bytes)).collect();
            start.judge(began + Duration::from_secs(40) * number as u32, number >= level_from, &lacking).is_ok()
        })
    }

    #[test]
    fn it_waits_for_as_long_as_any_class_comes_nearer_and_for_no_later_release() {
        let [first, second, third] = [900, 800, 700].map(|bytes| [("a", bytes), ("b", 50)]);
        for level_from in [0, 3] {
            let ready = answers(
                level_from,
                [&first, &second, &third, &[("b", 9)], &[("a", 99), ("b", 0)], &[("a", 9)], &first],
            );
            assert_eq!(ready, [false, false, false, false, false, true, true]);
        }
    }

    #[test]
    fn a_class_that_comes_no_nearer_or_a_peer_that_never_agrees_holds_it_up_for_a_minute() {
        assert_eq!(answers(0, [&[("a", 500)], &[("a", 600)], &[("a", 550)]]), [false, false, true]);
        assert_eq!(answers(9, [&[]; 3]), [false, false, true]);
    }
}
