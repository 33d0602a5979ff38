//! The labels that are in use around a device. Two senders with the same label are chosen together, and if they cannot
//! hear each other they collide for as long as that lasts. A label that a request names gives such a sender away.

use std::ops::Range;

use fastrand::Rng;

use crate::Uptime;
use crate::node::link::tuning::Timing;
use crate::wire::LABELS;

/// A sender's askers name it again within this many rounds.
const PERIOD_ROUNDS: u64 = 4;

#[derive(Default)]
pub struct Labels {
    period: u64,
    /// One bit for each label that was heard in the latest period in which any was, and in the one before.
    heard: [u64; 2],
}

impl Labels {
    /// Takes a label that symbols have come under, or that a request has named.
    pub fn hear(&mut self, now: Uptime, label: u8, timing: &Timing) {
        let period = now.0 / (PERIOD_ROUNDS * timing.round_us());
        if std::mem::replace(&mut self.period, period) != period {
            self.heard = [0, self.heard[0]];
        }
        self.heard[0] |= 1 << (label % LABELS);
    }

    /// One of `labels` that is not in use, if there is one.
    pub fn draw(&self, labels: Range<u8>, rng: &mut Rng) -> u8 {
        let unused = Vec::from_iter(labels.clone().filter(|label| (self.heard[0] | self.heard[1]) >> label & 1 == 0));
        rng.choice(unused).unwrap_or_else(|| rng.u8(labels))
    }
}
