//! A rate limit, as a token bucket.

use crate::Uptime;

/// How much unused time is made up in a burst, so that a thread which wakes late does not lose throughput.
const CATCH_UP_US: u64 = 3_000;

/// Says when a rate allows the next frame.
pub struct Pacer {
    catch_up_us: u64,
    /// In nanoseconds, since a frame on a fast link takes only a few microseconds.
    free_at_ns: u128,
    /// The rate at which the last frame was counted.
    rate_bps: u64,
}

impl Default for Pacer {
    fn default() -> Self {
        Self { catch_up_us: CATCH_UP_US, free_at_ns: 0, rate_bps: 1 }
    }
}

impl Pacer {
    /// A limit on each second's bytes, which may all go at once.
    pub fn by_the_second() -> Self {
        Self { catch_up_us: 1_000_000, ..Self::default() }
    }

    /// How many frames may go at once, however little time has been saved up.
    pub fn burst_frames(frame_bytes: usize, rate_bps: u64) -> usize {
        (rate_bps / 8_000 * (CATCH_UP_US / 1_000) / frame_bytes as u64) as usize
    }

    /// When the next frame may go.
    pub fn free_at(&self) -> Uptime {
        Uptime((self.free_at_ns / 1000) as u64)
    }

    /// Works the wait out again, if the rate has risen since the last frame was counted.
    pub fn hasten(&mut self, now: Uptime, rate_bps: u64) {
        let (old_bps, new_bps) = (self.rate_bps, self.rate_bps.max(rate_bps));
        let owed_ns = self.free_at_ns.saturating_sub(u128::from(now.0) * 1000);
        self.free_at_ns = self.free_at_ns - owed_ns + owed_ns * u128::from(old_bps) / u128::from(new_bps);
        self.rate_bps = new_bps;
    }

    /// Counts a frame, with its headers.
    pub fn spend(&mut self, now: Uptime, bytes: usize, rate_bps: u64) {
        self.rate_bps = rate_bps.max(1);
        let airtime_ns = bytes as u128 * 8_000_000_000 / u128::from(self.rate_bps);
        self.free_at_ns = self.free_at_ns.max(u128::from(now.0.saturating_sub(self.catch_up_us)) * 1000) + airtime_ns;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_that_wakes_late_gets_its_rate_and_no_more() {
        let (mut pacer, mut sent_bytes) = (Pacer::default(), 0);
        for now in (1_000_000..2_000_000).step_by(1_300).map(Uptime) {
            while pacer.free_at() <= now {
                pacer.spend(now, 1_428, 400_000_000);
                sent_bytes += 1_428;
            }
        }
        assert!((49_900_000..50_250_000).contains(&sent_bytes), "{sent_bytes}");
    }
}
