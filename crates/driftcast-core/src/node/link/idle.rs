//! The clock of a shared link's timers, which slows while the air is busy with reports and statements.
//!
//! A reply that waits in a radio's queue can no longer be suppressed. If backoffs ran on meanwhile, a backlog would draw
//! ever more replies. So they count idle time, as 802.11's do. The clock never stops, since frames can be forged.

use crate::Uptime;

#[derive(Default)]
pub struct IdleClock {
    lag_us: u64,
    /// The airtime up to here has been counted.
    counted_to: Uptime,
    latest: Uptime,
}

impl IdleClock {
    /// It never goes back.
    #[inline]
    pub fn read(&self, now: Uptime) -> Uptime {
        self.latest.max(Uptime(now.0.saturating_sub(self.lag_us)))
    }

    /// When, in real time, it will read `at` if the air stays idle.
    #[inline]
    pub fn real(&self, at: Uptime) -> Uptime {
        if at <= self.latest { at } else { at + self.lag_us }
    }

    /// A frame has just been heard that took `airtime_us`. The clock runs at no less than one part in `stretch` of real time.
    pub fn heard(&mut self, now: Uptime, airtime_us: u64, stretch: u64) {
        self.latest = self.read(now);
        let busy_us = airtime_us.min(now.since(std::mem::replace(&mut self.counted_to, now)));
        self.lag_us += busy_us - busy_us.div_ceil(stretch);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_frames_stop_the_clock_or_turn_it_back(frames in prop::collection::vec((0..5000u64, 0..20_000u64), 1..300)) {
            let (mut clock, mut now, mut last) = (IdleClock::default(), Uptime(0), Uptime(0));
            for (gap_us, airtime_us) in frames {
                now = now + gap_us;
                clock.heard(now, airtime_us, 3);
                let read = clock.read(now);
                prop_assert!(last <= read && read <= now && read.0 >= now.0 / 3);
                prop_assert!(clock.real(read) <= now && clock.read(clock.real(read + 7)) == read + 7);
                last = read;
            }
        }
    }
}
