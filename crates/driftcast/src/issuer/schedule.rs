//! Signing each scheduled release plainly once its date has come: by `issuer run`, and before an export.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use driftcast_core::node::Node;
use driftcast_core::statement::Release;
use driftcast_core::{Now, Timestamp};
use driftcast_issuer::{Due, Feed, Issuer, Publication};
use tracing::{info, warn};

use super::now;
use crate::daemon::{Clock, Handle};
use crate::mirror::Reading;

/// The wall clock may step, so no wait for a date is longer. A look asks only the relay, and costs a bucket nothing.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// How long a release that was not signed waits for its next try, and how long a daemon listens before its first.
/// A restored snapshot may look intact, and then only a neighbour or a mirror can tell of a cancellation.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long after the start a mirror that cannot be read holds up a date.
const MIRROR_PATIENCE: Duration = Duration::from_secs(60);
/// A smaller lead of the wall clock is not worth a warning.
const LEAP_MS: i64 = 5_000;

/// The lowest reading of the wall clock, carried on by the uptime, so that a leap forward brings no date nearer.
/// Only a time service can move it ahead.
#[derive(Default)]
struct SteadyTime {
    /// The time at which the uptime was zero.
    start_ms: Option<i64>,
}

impl SteadyTime {
    fn read(&mut self, now: Now) -> Timestamp {
        let uptime_ms = (now.uptime.0 / 1000) as i64;
        let earlier = self.start_ms.filter(|_| !now.wall_trusted).unwrap_or(i64::MAX);
        Timestamp::from_unix_ms(*self.start_ms.insert(earlier.min(now.wall_ms - uptime_ms)) + uptime_ms)
    }
}

/// For an issuer that has no daemon. A failure here must not keep the rest from being exported.
pub(super) fn sign_due(issuer: &Issuer) {
    let Due { published, withheld, .. } = issuer.sign_due(now()).unwrap_or_default();
    published.iter().for_each(|publication| eprintln!("note: {}", describe(publication)));
    withheld.iter().for_each(|(_, error)| eprintln!("warning: {error}"));
}

/// What the issuer's own mirrors show of its schedules. See `journal/restored-snapshots.md`.
struct Witnesses {
    mirrors: Vec<Reading>,
    started_at: Instant,
    /// The releases that the issuer was last told of.
    told: Vec<Vec<Release>>,
}

impl Witnesses {
    /// Tells the issuer of their releases, if those have changed or a date `is_due`. No date may be kept after a failure.
    fn hear(&mut self, issuer: &Issuer, is_due: bool) -> Result<()> {
        // Asked first, so that a reading which ends just now is not passed over.
        let are_read = self.mirrors.iter().all(Reading::is_whole);
        let (trusts, releases): (Vec<_>, Vec<_>) = self.mirrors.iter().filter_map(Reading::newest).unzip();
        if is_due || releases != self.told {
            self.told = releases;
            trusts.iter().zip(&self.told).try_for_each(|(trust, it)| issuer.adopt_ends_of_schedules(trust, it))?;
        }
        ensure!(are_read || self.started_at.elapsed() >= MIRROR_PATIENCE, "a mirror has not been read yet");
        Ok(())
    }
}

/// Starts a thread that ends with the relay.
pub(super) fn keep(feed: Arc<Feed>, relay: Handle, mirrors: Vec<Reading>) -> Result<()> {
    let mut witnesses = Witnesses { mirrors, started_at: Instant::now(), told: Vec::new() };
    thread::Builder::new().name("schedule".into()).spawn(move || {
        let (mut told, mut clock, mut steady, mut was_held) =
            (Vec::new(), Clock::default(), SteadyTime::default(), false);
        steady.read(clock.now());
        thread::sleep(PATIENCE);
        while let Ok(dates) = relay.with_node(|node, _| dates(node)) {
            let time = steady.read(clock.now());
            let is_held = dates.iter().any(|date| *date <= now() && date.unix_ms() - time.unix_ms() > LEAP_MS);
            if is_held && !was_held {
                warn!(
                    "a scheduled release waits, since the clock has leapt past its date. If the clock is right, run \
                     `driftcast issuer promote` or restart this daemon"
                );
            }
            was_held = is_held;
            let is_due = !feed.is_listening() && dates.iter().any(|date| *date <= time);
            let heard = if dates.is_empty() { Ok(()) } else { witnesses.hear(feed.issuer(), is_due) };
            if is_due {
                // The other threads report a store that cannot be read.
                let due = heard.is_ok().then(|| feed.issuer().sign_due(time).ok()).flatten();
                let Due { published, withheld, .. } = due.unwrap_or_default();
                published.iter().for_each(|publication| info!("{}", describe(publication)));
                let mut troubles = Vec::from_iter(withheld.iter().map(|(_, error)| error.to_string()));
                troubles.extend(heard.err().map(|error| error.to_string()));
                troubles
                    .iter()
                    .filter(|it| !told.contains(*it))
                    .for_each(|it| warn!("a scheduled release waits: {it}"));
                told = troubles;
            }
            let until = |date: &Timestamp| Duration::from_millis(date.0.saturating_sub(time.0).saturating_mul(10));
            let waits = dates.iter().filter(|date| **date > time).map(until);
            thread::sleep(waits.fold(if is_due { PATIENCE } else { LOOK_PERIOD }, Duration::min));
        }
    })?;
    Ok(())
}

/// The dates of the releases that are scheduled for everyone.
fn dates(node: &Node) -> Vec<Timestamp> {
    let terms = node.newest_releases().filter_map(|release| release.rollout_terms());
    terms.filter(|terms| terms.audience.is_everyone()).filter_map(|terms| terms.not_before).collect()
}

fn describe(Publication { release, .. }: &Publication) -> String {
    format!("the date of {} has come, so its scheduled bundle is now version {}", release.class, release.version)
}

#[cfg(test)]
mod tests {
    use driftcast_core::Uptime;

    use super::*;

    #[test]
    fn a_leap_forward_counts_only_with_a_time_service_and_a_step_back_always() {
        let mut steady = SteadyTime::default();
        let mut read_s = |uptime_s: u64, wall_s: i64, wall_trusted| {
            steady.read(Now { uptime: Uptime(uptime_s * 1_000_000), wall_ms: wall_s * 1000, wall_trusted }).0 / 100
        };
        assert_eq!(read_s(10, 1000, false), 1000);
        assert_eq!(read_s(20, 90_000, false), 1010);
        assert_eq!(read_s(30, 500, false), 500);
        assert_eq!(read_s(40, 2000, true), 2000);
        assert_eq!(read_s(50, 90_000, false), 2010);
    }
}
