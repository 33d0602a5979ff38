//! The server's clock, read from the `Date` header of its answers by Cristian's algorithm.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use driftcast_core::Timestamp;
use driftcast_store::locked;

/// A date is rounded down to this.
const RESOLUTION: Duration = Duration::from_secs(1);

/// An instant, and the latest time that the server's clock can have shown then.
#[derive(Clone, Debug, Default)]
pub struct Clock(Arc<Mutex<Option<(Instant, SystemTime)>>>);

impl Clock {
    /// The latest time that the server's clock can show now, or `None` before its first dated answer.
    pub fn latest(&self) -> Option<Timestamp> {
        let since_1970 = self.latest_at(Instant::now())?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        Some(Timestamp::from_unix_ms(since_1970.as_millis().try_into().ok()?))
    }

    fn latest_at(&self, now: Instant) -> Option<SystemTime> {
        locked(&self.0).map(|(at, latest)| latest + now.saturating_duration_since(at))
    }

    /// The server wrote `date` between `asked` and `answered`.
    pub fn hear(&self, date: SystemTime, asked: Instant, answered: Instant) {
        let latest = date + RESOLUTION + (answered - asked);
        // A slow answer says little, so an earlier bound stays while it agrees. Its margin covers the two clocks' drift.
        let earlier = self.latest_at(answered).filter(|earlier| *earlier >= date + RESOLUTION);
        *locked(&self.0) = Some((answered, earlier.map_or(latest, |earlier| earlier.min(latest))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_survives_a_slow_answer_and_follows_a_clock_that_is_set() {
        let (clock, start) = (Clock::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        let date = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        assert_eq!(clock.latest(), None);
        clock.hear(date(100_000), at(0), at(50));
        assert_eq!(clock.latest_at(at(1_000)), Some(date(102_000)));
        clock.hear(date(130_000), at(1_000), at(30_000));
        assert_eq!(clock.latest_at(at(30_000)), Some(date(131_000)));
        for (ms, set_to) in [(31_000, 500_000), (32_000, 20_000)] {
            clock.hear(date(set_to), at(ms), at(ms + 10));
            assert_eq!(clock.latest_at(at(ms + 10)), Some(date(set_to + 1_010)));
        }
    }
}
