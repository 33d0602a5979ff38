//! Signing each scheduled release plainly once its date has come: by `issuer run`, and before an export.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use driftcast_core::Timestamp;
use driftcast_core::node::Node;
use driftcast_issuer::{Due, Issuer, Publication};
use tracing::{info, warn};

use super::now;
use crate::daemon::Handle;

/// The wall clock may step, so no wait for a date is longer. A look asks only the relay, and costs a bucket nothing.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// How long a release that was not signed waits for its next try, and how long a daemon listens before its first.
/// A restored snapshot may look intact, and then only a neighbour can tell of a cancellation.
const PATIENCE: Duration = Duration::from_secs(5);

/// For an issuer that has no daemon. A failure here must not keep the rest from being exported.
pub(super) fn sign_due(issuer: &Issuer) {
    let Due { published, withheld, .. } = issuer.sign_due(now()).unwrap_or_default();
    published.iter().for_each(|publication| eprintln!("note: {}", describe(publication)));
    withheld.iter().for_each(|(_, error)| eprintln!("warning: {error}"));
}

/// Starts a thread that ends with the relay.
pub(super) fn keep(issuer: Issuer, relay: Handle) -> Result<()> {
    thread::Builder::new().name("schedule".into()).spawn(move || {
        let mut told = Vec::new();
        thread::sleep(PATIENCE);
        while let Ok(dates) = relay.with_node(|node, _| dates(node)) {
            let time = now();
            let is_due = dates.iter().any(|date| *date <= time);
            if is_due {
                // The other threads report a store that cannot be read.
                let Due { published, withheld, .. } = issuer.sign_due(time).unwrap_or_default();
                published.iter().for_each(|publication| info!("{}", describe(publication)));
                let troubles = Vec::from_iter(withheld.iter().map(|(_, error)| error.to_string()));
                troubles
                    .iter()
                    .filter(|it| !told.contains(*it))
                    .for_each(|it| warn!("a scheduled release waits: {it}"));
                told = troubles;
            }
            let until = |date: &Timestamp| Duration::from_millis(date.0.saturating_sub(now().0).saturating_mul(10));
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
