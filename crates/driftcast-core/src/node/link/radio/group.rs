//! How many neighbours share a link, and how long to wait before a reply that others might also give.
//!
//! The size comes from linear counting (Whang and others, 1990) of the nonces heard, in constant space. The backoff is
//! the truncated exponential of RFC 5401. A liar can only inflate the size, which lengthens waits up to their caps.

use fastrand::Rng;

use crate::Uptime;
use crate::node::link::tuning::{BACKOFF_SLOTS, LONGEST_BACKOFF_US, Timing};

/// The estimate is within a few percent up to this many neighbours, and goes no higher.
const BITS: usize = 1024;

#[derive(Default)]
pub struct Group {
    period: u64,
    /// One bit for each set of nonces heard in this period, and in the one before.
    heard: [[u64; BITS / 64]; 2],
    ones: u32,
    others: u32,
}

/// The word and the bit that stand for a nonce.
fn place_of(nonce: [u8; 2]) -> (usize, u64) {
    let place = usize::from(u16::from_le_bytes(nonce)) % BITS;
    (place / 64, 1 << (place % 64))
}

impl Group {
    /// Returns whether the neighbour seems to be new. It is forgotten after one or two periods of silence.
    pub fn hear(&mut self, now: Uptime, period_us: u64, nonce: [u8; 2]) -> bool {
        let (period, ones) = (now.0 / period_us, self.ones);
        if period != self.period {
            self.heard = [[0; _], if period == self.period + 1 { self.heard[0] } else { [0; _] }];
            (self.period, self.ones) = (period, self.heard[1].iter().map(|word| word.count_ones()).sum());
        }
        let (word, bit) = place_of(nonce);
        let is_new = (self.heard[0][word] | self.heard[1][word]) & bit == 0;
        self.heard[0][word] |= bit;
        self.ones += u32::from(is_new);
        if self.ones != ones {
            self.estimate();
        }
        is_new
    }

    pub fn forget(&mut self, nonce: [u8; 2]) {
        let (word, bit) = place_of(nonce);
        if (self.heard[0][word] | self.heard[1][word]) & bit != 0 {
            self.heard.iter_mut().for_each(|heard| heard[word] &= !bit);
            self.ones -= 1;
            self.estimate();
        }
    }

    fn estimate(&mut self) {
        let bits = BITS as f64;
        self.others = (bits * (bits / (bits - f64::from(self.ones))).ln()).min(bits) as u32;
    }

    pub fn others(&self) -> u32 {
        self.others
    }
}

/// Most draws fall late and very few early, so that the first reply is heard before many more are due, however many
/// `rivals` there are.
pub fn backoff_us(rivals: u32, timing: &Timing, rng: &mut Rng) -> u64 {
    if rivals <= 1 {
        return 0;
    }
    let steepness = f64::from(rivals).ln() + 1.0;
    let longest_us = LONGEST_BACKOFF_US.max(2 * timing.slot_us) as f64;
    let step_us = (BACKOFF_SLOTS * timing.slot_us as f64).min(longest_us / steepness);
    (step_us * (steepness.exp_m1() * rng.f64()).ln_1p()) as u64
}

#[cfg(test)]
mod tests {
    use proptest::prelude::{prop_assert, prop_assert_eq, proptest};

    use super::*;
    use crate::node::{LinkConfig, LinkKind, Path};

    fn group_of(size: u32, rng: &mut Rng) -> Group {
        let mut group = Group::default();
        for _ in 0..size {
            group.hear(Uptime(0), 1000, rng.u16(..).to_le_bytes());
        }
        group
    }

    proptest! {
        #[test]
        fn the_estimate_is_close_and_is_forgotten(size in 1..1000u32, seed: u64) {
            let mut group = group_of(size, &mut Rng::with_seed(seed));
            prop_assert!(group.others().abs_diff(size) <= 4 + size / 5, "{}", group.others());
            group.hear(Uptime(2000), 1000, [0; 2]);
            prop_assert_eq!(group.others(), 1);
        }
    }

    #[test]
    fn few_replies_fall_within_a_slot_of_the_first_in_a_group_of_any_size() {
        let config = LinkConfig { kind: LinkKind::Shared, rate_bps: 3_000_000, mtu: 1400, frame_overhead: 60 };
        let (timing, mut rng) = (Timing::new(config, Path::default()), Rng::with_seed(1));
        for size in [3, 30, 1000] {
            let group = group_of(size, &mut rng);
            let replies = |_| {
                let draws: Vec<u64> = (0..size).map(|_| backoff_us(group.others(), &timing, &mut rng)).collect();
                let first = draws.iter().min().unwrap();
                assert!(draws.iter().all(|draw| *draw < 12 * timing.slot_us));
                draws.iter().filter(|draw| **draw < first + timing.slot_us).count()
            };
            let total: usize = (0..200).map(replies).sum();
            assert!(total < 3 * 200, "{total} replies in 200 rounds among {size}");
        }
    }
}
