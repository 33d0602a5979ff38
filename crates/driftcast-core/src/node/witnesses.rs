//! Which statements may tell the clock the earliest that it can be, and how the notes keep what they told it.

use serde::{Deserialize, Serialize};

use super::catalog::Catalog;
use super::clock::{Clock, Earliest, SavedClock};
use crate::statement::{Release, Trust};
use crate::{Now, Uptime};

/// What the notes keep of the earliest time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The root under which its dates were signed.
    pub epoch: u32,
    pub saved: Earliest,
}

impl Record {
    /// There is none unless a release has a date, so that a fleet without schedules stores nothing for them.
    pub fn of(catalog: &Catalog, clock: &Clock, now: Uptime) -> Option<Self> {
        has_schedule(catalog).then(|| Self { epoch: catalog.trust.epoch(), saved: clock.saved_earliest(now) })
    }
}

/// Whether the newest release of some class has a date.
pub fn has_schedule(catalog: &Catalog) -> bool {
    catalog.classes.values().filter_map(|class| class.newest.as_ref()?.rollout_terms()?.not_before).next().is_some()
}

/// Gives the clock a release's date. A delegate's does not count, since it would move the schedules of every class.
pub fn hear_release(release: &Release, trust: &Trust, clock: &mut Clock, now: Uptime) {
    if trust.upholds(release) && trust.signer_of(release).is_some_and(|key| !key.is_delegated()) {
        clock.witness_if_later(now, release.issued);
    }
}

/// Gives the clock the dates of the root and the newest releases.
pub fn hear_held(catalog: &Catalog, clock: &mut Clock, now: Uptime) {
    clock.witness_if_later(now, catalog.trust.root().issued);
    for release in catalog.classes.values().filter_map(|class| class.newest.as_ref()) {
        hear_release(release, &catalog.trust, clock, now);
    }
}

/// Gives a node that has just started its earliest time: from the record, or else from the statements that it holds.
pub fn resume(record: Option<(Record, SavedClock)>, catalog: &Catalog, clock: &mut Clock, now: Now) {
    if let Some((Record { epoch, saved }, then)) = record {
        clock.resume_earliest(saved.sane(), &then, now);
        if epoch == catalog.trust.epoch() {
            return;
        }
        clock.forget_witnesses();
    }
    hear_held(catalog, clock, now.uptime);
    let time = catalog.heartbeat.as_ref().map(|heartbeat| heartbeat.time);
    if let Some((heard_ms, time)) = time.and_then(|time| catalog.heartbeat_dates.heard_ms(time)).zip(time) {
        clock.witness_stored(heard_ms, time);
    }
}
