//! Which statements may tell the clock the earliest that it can be, and how the notes keep what they told it.

use super::catalog::Catalog;
use super::clock::{Clock, Earliest, SavedClock, Signed};
use crate::statement::{Release, Trust};
use crate::{Now, Timestamp, Uptime};

/// The record's numbers are saved among the heartbeats' dates, under this one and those just below it. Earlier releases
/// skip a date that they do not hold, and would refuse a new field.
const FIRST_KEY: u64 = u64::MAX - 1;
const NUMBERS: usize = 8;
pub const HARDWARE_LEAD: Timestamp = key(1);

/// What the notes keep of the earliest time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// The root under which its dates were signed.
    epoch: u32,
    saved: Earliest,
}

impl Record {
    /// There is none unless a release has a date, so that a fleet without schedules stores nothing for them.
    pub fn of(catalog: &Catalog, clock: &Clock, now: Uptime) -> Option<Self> {
        has_schedule(catalog).then(|| Self { epoch: catalog.trust.epoch(), saved: clock.saved_earliest(now) })
    }

    pub fn to_entries(self) -> Vec<(Timestamp, Timestamp)> {
        let Earliest { served_ms, signed, issued_ms, rests_on_hardware } = self.saved;
        let numbers: [_; NUMBERS] = [
            Some(self.epoch.into()),
            // This place is that of the hardware clock's lead, which is saved with the clock.
            None,
            rests_on_hardware.then_some(1),
            served_ms,
            signed.map(|signed| signed.last_ms),
            signed.map(|signed| signed.believed_ms),
            signed.map(|signed| signed.highest_ms),
            issued_ms,
        ];
        let entry = |(place, number): (_, Option<i64>)| Some((key(place), Timestamp(number? as u64)));
        numbers.into_iter().enumerate().filter_map(entry).collect()
    }

    pub fn from_entries(entries: &[(Timestamp, Timestamp)]) -> Option<Self> {
        let numbers: [_; NUMBERS] = std::array::from_fn(|place| {
            let (_, number) = entries.iter().find(|(date, _)| *date == key(place))?;
            Some(number.0 as i64).filter(SavedClock::is_sane_ms)
        });
        let [epoch, _, on_hardware, served_ms, last_ms, believed_ms, highest_ms, issued_ms] = numbers;
        let signed = || Some(Signed { last_ms: last_ms?, believed_ms: believed_ms?, highest_ms: highest_ms? });
        let saved = Earliest { served_ms, signed: signed(), issued_ms, rests_on_hardware: on_hardware.is_some() };
        Some(Self { epoch: epoch?.try_into().ok()?, saved })
    }
}

const fn key(place: usize) -> Timestamp {
    Timestamp(FIRST_KEY - place as u64)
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
        clock.resume_earliest(saved, &then, now);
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
