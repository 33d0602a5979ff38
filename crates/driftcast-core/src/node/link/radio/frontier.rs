//! Which of the devices that have heard a payload go by should send it next.

use super::group::Group;
use crate::Uptime;
use crate::node::link::tuning::Timing;
use crate::payload::PayloadId;

#[derive(Default)]
pub struct Frontier {
    needy: Group,
    id: PayloadId,
    helped_us: u64,
    helped_at: Uptime,
}

impl Frontier {
    pub fn hear_neighbour(&mut self, now: Uptime, nonce: [u8; 2], is_needy: bool, timing: &Timing) {
        self.needy.mark(now, timing.longest_floor_us(), nonce, is_needy);
    }

    pub fn needy(&self) -> u32 { self.needy.others() }

    pub fn hear_help(&mut self, now: Uptime, id: PayloadId, airtime_us: u64, whole_us: u64) {
        self.helped_us = self.helped_us.saturating_sub(now.since(self.helped_at) / 4);
        if id != self.id && self.helped_us > 8 * airtime_us {
            (self.helped_us, self.helped_at) = (self.helped_us - 8 * airtime_us, now);
            return;
        }
        (self.id, self.helped_us, self.helped_at) = (id, (self.helped_us + airtime_us).min(whole_us), now);
    }

    pub fn turn_at(&self, id: PayloadId, others: u32) -> Uptime {
        if id != self.id || others > 128 { return Uptime(0); }
        let share = f64::from(self.needy.others()) / f64::from(others.max(1));
        let part = (1.0 - share * 100.0 / crate::knob!("FULL", 50) as f64).max(0.0) * crate::knob!("ELECT", 15) as f64 / 100.0;
        self.helped_at + (self.helped_us as f64 * part) as u64
    }
}
