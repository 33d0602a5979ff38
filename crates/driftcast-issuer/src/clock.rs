//! This machine's steady clock, and what is known of a shared store's clock in terms of it.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Two clocks are taken to drift apart by at most one part in this many, which is the fastest that NTP slews.
const DRIFT: u64 = 2_000;

/// A time since this machine booted. Setting the date does not move it, and every process reads the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    pub(crate) us: u64,
}

impl Moment {
    /// Reads the clock, which goes on while the machine sleeps.
    pub fn now() -> Self {
        let time = clock_gettime(ClockId::Boottime);
        Self { us: time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000 }
    }

    /// How long ago it was.
    pub fn elapsed(self) -> Duration {
        Duration::from_micros(Self::now().us.saturating_sub(self.us))
    }
}

/// The earliest and the latest time that another clock can have shown at some moment, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub(crate) moment: Moment,
    pub(crate) earliest_us: u64,
    pub(crate) latest_us: u64,
}

impl ClockReading {
    /// Cristian's algorithm: the clock showed `date`, rounded down to `resolution`, between `asked` and `answered`.
    pub fn of(date: SystemTime, resolution: Duration, asked: Moment, answered: Moment) -> Self {
        let earliest_us = date.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        let latest_us = earliest_us + resolution.as_micros() as u64 + answered.us.saturating_sub(asked.us);
        Self { moment: answered, earliest_us, latest_us }
    }

    pub(crate) fn at(self, moment: Moment) -> Self {
        let shift = |time_us: u64| time_us.saturating_add(moment.us).saturating_sub(self.moment.us);
        let drift_us = moment.us.abs_diff(self.moment.us) / DRIFT;
        let earliest_us = shift(self.earliest_us).saturating_sub(drift_us);
        Self { moment, earliest_us, latest_us: shift(self.latest_us).saturating_add(drift_us) }
    }

    /// What this and an `earlier` reading both allow. If that is nothing, the clock has been set since.
    pub fn within(self, earlier: Option<Self>) -> Self {
        let earlier = earlier.unwrap_or(self).at(self.moment);
        let (earliest_us, latest_us) =
            (self.earliest_us.max(earlier.earliest_us), self.latest_us.min(earlier.latest_us));
        if earliest_us <= latest_us { Self { earliest_us, latest_us, ..self } } else { self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_narrow_around_a_tick_survive_a_slow_answer_and_follow_a_clock_that_is_set() {
        let mut known = None;
        let mut hear = |date_s, asked_ms: u64, answered_ms: u64| {
            let [asked, answered] = [asked_ms, answered_ms].map(|ms| Moment { us: 1000 * ms });
            let date = SystemTime::UNIX_EPOCH + Duration::from_secs(date_s);
            let reading = ClockReading::of(date, Duration::from_secs(1), asked, answered).within(known);
            known = Some(reading);
            (reading.earliest_us / 1000, reading.latest_us / 1000)
        };
        assert_eq!(hear(100, 0, 10), (100_000, 101_010));
        assert_eq!(hear(101, 20, 30), (101_000, 101_030));
        assert_eq!(hear(110, 30, 20_030), (120_990, 121_040));
        assert_eq!(hear(500, 21_000, 21_010), (500_000, 501_010));
        assert_eq!(hear(20, 22_000, 22_010), (20_000, 21_010));
    }
}
