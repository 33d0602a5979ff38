//! Carrier-sense multiple access as in 802.11p broadcast: a fixed contention window, and no acknowledgement or retry.

use super::station::NEVER;
use crate::link::{AIFS_US, CONTENTION_SLOTS, SLOT_US};
use crate::scenario::DeviceId;

/// What one radio senses of the medium, and its count towards sending.
pub struct Csma {
    seed: u64,
    busy_until_us: u64,
    /// The last frame that it sensed, by sender and start, and whether that frame began on a clear medium.
    last: Option<((DeviceId, u64), bool)>,
    /// The slots that are left to count, and the time from which they count.
    backoff: Option<(u64, u64)>,
}

impl Csma {
    pub fn new(seed: u64) -> Self {
        Self { seed, busy_until_us: 0, last: None, backoff: None }
    }

    /// Draws a backoff for a frame that is ready to go.
    pub fn contend(&mut self, now_us: u64) {
        let mut rng = fastrand::Rng::with_seed(self.seed);
        self.backoff = Some((rng.u64(..CONTENTION_SLOTS), now_us.max(self.busy_until_us + AIFS_US)));
        self.seed = rng.get_seed();
    }

    /// When the frame goes, unless the radio senses another first.
    pub fn goes_at_us(&self) -> u64 {
        self.backoff.map_or(NEVER, |(slots, from_us)| from_us + slots * SLOT_US)
    }

    /// Ends the count, since the frame goes now.
    pub fn go(&mut self) {
        self.backoff = None;
    }

    /// Senses a frame, known by its sender and start, until `end_us`. Returns whether it overlaps no other so far.
    /// One frame may come by several channels, and does not collide with itself.
    pub fn sense(&mut self, now_us: u64, frame: (DeviceId, u64), end_us: u64) -> bool {
        let known = self.last.filter(|(last, _)| *last == frame);
        let is_clear = known.map_or(self.busy_until_us <= now_us, |(_, is_clear)| is_clear);
        self.last = Some((frame, is_clear));
        self.busy_until_us = self.busy_until_us.max(end_us);
        // A slot is the time that sensing takes, so a radio that is to start within one cannot hold back.
        if self.goes_at_us() >= now_us + SLOT_US
            && let Some((slots, from_us)) = &mut self.backoff
        {
            *slots -= now_us.saturating_sub(*from_us) / SLOT_US;
            *from_us = self.busy_until_us + AIFS_US;
        }
        is_clear
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_freezes_while_the_medium_is_busy() {
        let mut csma = Csma::new(1);
        csma.backoff = Some((10, 1000));
        assert!(csma.sense(1000 + 4 * SLOT_US, (DeviceId(1), 0), 5000));
        assert_eq!(csma.goes_at_us(), 5000 + 110 + 6 * 13);
        assert!(!csma.sense(4000, (DeviceId(2), 4000), 8000));
        assert_eq!(csma.goes_at_us(), 8000 + 110 + 6 * 13);
    }

    #[test]
    fn a_backoff_is_any_of_sixteen_slots() {
        let mut csma = Csma::new(1);
        let draw = |_| {
            csma.contend(1000);
            csma.goes_at_us()
        };
        let times: std::collections::BTreeSet<_> = (0..500).map(draw).collect();
        assert!(times.into_iter().eq((0..=15).map(|slots| 1000 + 13 * slots)));
    }
}
