//! What a link has carried in each of the last 24 hours. The claims assume that all of a day's refill is spent, and this
//! shows how much room is really left.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const HOUR_MS: u64 = 3_600_000;
const DAY_HOURS: u64 = 24;
const DAY_MS: u64 = DAY_HOURS * HOUR_MS;

/// Bytes by the hour, on a clock that only the meter's credited time moves. Each counts as spent at its hour's end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hours {
    clock_ms: u64,
    /// Each hour's number and bytes, oldest first.
    spent: Vec<(u64, u64)>,
    /// When the last overdraft will be a day old.
    #[serde(rename = "advanced_until_ms")]
    overdrawn_until_ms: u64,
}

#[derive(Clone, Debug)]
pub struct History {
    /// It has what was spent before the start.
    earlier: Hours,
    /// Time that the driver was stopped may show only later. It ages none of these, whose clock leaves it out.
    since_start: BTreeMap<u64, u64>,
    stopped_ms: u64,
}

impl Hours {
    /// The most that the claims can have paid: all their refill, and what they lack now.
    pub(super) fn at_worst(refill_bytes_per_day: u64, lacking_bytes: u64) -> Self {
        let refills = (0..DAY_HOURS).map(|hour| (hour, refill_bytes_per_day.div_ceil(DAY_HOURS)));
        Self { clock_ms: DAY_MS, spent: refills.chain([(DAY_HOURS, lacking_bytes)]).collect(), overdrawn_until_ms: 0 }
    }
}

impl History {
    pub fn new(earlier: Hours) -> Self {
        Self { earlier, since_start: BTreeMap::new(), stopped_ms: 0 }
    }

    /// The time of a stop lies before the start.
    pub fn pass(&mut self, elapsed_ms: u64, is_stop: bool) {
        self.stopped_ms = self.stopped_ms.saturating_add(if is_stop { elapsed_ms } else { 0 });
        self.earlier.clock_ms = self.earlier.clock_ms.saturating_add(elapsed_ms);
        let (clock_ms, running_ms) = (self.earlier.clock_ms, self.running_ms());
        self.earlier.spent.retain(|(hour, _)| left_ms(*hour, clock_ms) > 0);
        self.since_start.retain(|hour, _| left_ms(*hour, running_ms) > 0);
    }

    pub fn spend(&mut self, bytes: u64) {
        *self.since_start.entry(self.running_ms() / HOUR_MS).or_default() += bytes;
    }

    pub fn note_overdraft(&mut self) {
        self.earlier.overdrawn_until_ms = self.earlier.clock_ms.saturating_add(DAY_MS);
    }

    /// Whether the last 24 hours have had an overdraft.
    pub fn has_overdraft(&self) -> bool {
        self.earlier.clock_ms < self.earlier.overdrawn_until_ms
    }

    /// The most that any 24 hours around now will have carried, if the link goes on at this pace.
    pub fn fullest_day_bytes(&self, bytes_per_day: f64) -> f64 {
        let lately = self.since_start.iter().map(|(hour, bytes)| (left_ms(*hour, self.running_ms()), *bytes));
        let earlier = self.earlier.spent.iter().map(|(hour, bytes)| (left_ms(*hour, self.earlier.clock_ms), *bytes));
        let days = earlier.chain(lately).rev().scan(0.0, |spent_bytes, (left_ms, bytes)| {
            *spent_bytes += bytes as f64;
            Some(*spent_bytes + bytes_per_day * left_ms.min(DAY_MS) as f64 / DAY_MS as f64)
        });
        days.fold(bytes_per_day, f64::max)
    }

    pub fn to_save(&self) -> Hours {
        let (stopped_hours, this_hour) = (self.stopped_ms.div_ceil(HOUR_MS), self.earlier.clock_ms / HOUR_MS);
        let mut spent = BTreeMap::from_iter(self.earlier.spent.iter().copied());
        for (hour, bytes) in self.since_start.iter().filter(|(_, bytes)| **bytes > 0) {
            let sum_bytes = spent.entry((hour + stopped_hours).min(this_hour)).or_default();
            *sum_bytes = sum_bytes.saturating_add(*bytes);
        }
        Hours { spent: spent.into_iter().collect(), ..self.earlier }
    }

    fn running_ms(&self) -> u64 {
        self.earlier.clock_ms - self.stopped_ms
    }
}

/// For how much longer an hour's bytes count.
fn left_ms(hour: u64, clock_ms: u64) -> u64 {
    hour.saturating_add(1 + DAY_HOURS).saturating_mul(HOUR_MS).saturating_sub(clock_ms)
}
