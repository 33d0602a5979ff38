//! A rate limit in bits a second.

use driftcast_core::Uptime;

/// How much unused time may be made up in a burst. A thread on a busy host wakes several time slices late,
/// so with less a link would fall far short of its rate.
const CATCH_UP_NS: u128 = 20_000_000;

pub struct Pacer {
    rate_bps: u64,
    catch_up_ns: u128,
    free_at_ns: u128,
}

impl Pacer {
    pub fn new(rate_bps: u64) -> Self {
        Self { rate_bps: rate_bps.max(1), catch_up_ns: CATCH_UP_NS, free_at_ns: 0 }
    }

    /// A limit on each second's bytes, which may all go at once.
    pub fn by_the_second(rate_bps: u64) -> Self {
        Self { catch_up_ns: 1_000_000_000, ..Self::new(rate_bps) }
    }

    pub fn free_at(&self) -> Uptime {
        Uptime(self.free_at_ns.div_ceil(1_000) as u64)
    }

    pub fn spend(&mut self, now: Uptime, bytes: u64) {
        let earliest_ns = (u128::from(now.0) * 1_000).saturating_sub(self.catch_up_ns);
        let airtime_ns = (u128::from(bytes) * 8_000_000_000).div_ceil(u128::from(self.rate_bps));
        self.free_at_ns = self.free_at_ns.max(earliest_ns) + airtime_ns;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_that_wakes_late_gets_its_rate_and_no_more() {
        let mut pacer = Pacer::new(400_000_000);
        let mut sent_bytes = 0;
        for now in (1_000_000..2_000_000).step_by(1_300).map(Uptime) {
            while pacer.free_at() <= now {
                pacer.spend(now, 1_428);
                sent_bytes += 1_428;
            }
        }
        assert!((49_900_000..51_050_000).contains(&sent_bytes), "{sent_bytes}");
    }
}
