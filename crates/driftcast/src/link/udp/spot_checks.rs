//! *Spot checks*: heartbeats that a truck asks for sooner than `confirm` says, since nothing else shows that its gateway
//! hides a release. It has no I/O.

use driftcast_core::{Uptime, Version};

use super::thrift::Thrift;

/// With the time that it takes to leave a gateway which then gives no heartbeat, this keeps the ten minutes.
const PERIOD_US: u64 = 360_000_000;
/// About what the question and the frames of its answer add to a heartbeat.
const EXCHANGE_BYTES: usize = 120;

#[derive(Default)]
pub struct SpotChecks {
    /// The heartbeat that has grown old enough for a check.
    old: Option<Version>,
    thrift: Thrift,
}

impl SpotChecks {
    /// Takes the counter, age and length of the node's heartbeat, and returns how often to ask for one, while the budget
    /// allows. Call it every second.
    pub fn period_us(&mut self, now: Uptime, heartbeat: (Version, u64, usize), budget: Option<u64>) -> Option<u64> {
        let (counter, age_us, bytes) = heartbeat;
        if self.old.is_some_and(|old| old != counter) {
            self.thrift.spend(now, bytes + EXCHANGE_BYTES, budget);
        }
        self.old = (age_us >= PERIOD_US).then_some(counter);
        self.thrift.allows(now).then_some(PERIOD_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checks_in_a_day(bytes: usize, budget: Option<u64>) -> usize {
        let (mut checks, mut counter, mut came_at) = (SpotChecks::default(), 0, Uptime(0));
        for now in (0..=86_400).map(|second| Uptime(second * 1_000_000)) {
            let age_us = now.since(came_at);
            if checks.period_us(now, (Version(counter), age_us, bytes), budget).is_some_and(|it| age_us >= it) {
                (counter, came_at) = (counter + 1, now);
            }
        }
        counter as usize
    }

    #[test]
    fn checks_keep_their_pace_within_an_eighth_of_a_budget() {
        assert_eq!([checks_in_a_day(1_200, None), checks_in_a_day(200, Some(1_000_000))], [240; 2]);
        assert!((100_000..130_000).contains(&(checks_in_a_day(1_200, Some(1_000_000)) * (1_200 + EXCHANGE_BYTES))));
    }
}
