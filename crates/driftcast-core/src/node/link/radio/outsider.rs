//! Whether a neighbour that may have what this device lacks is an *outsider*: it hears less than half of this device's
//! crowd. What that crowd says may then not reach it, and a liar that is hidden from it may have made the crowd up.
//!
//! A liar can pose as an outsider too. The device then only speaks for itself, within the governor's share.

use crate::Uptime;
use crate::node::link::tuning::{LINE_NEIGHBOURS, Timing};

/// A device that has just arrived has not heard the crowd either, so it gets this long to hear it and to answer.
const GRACE_US: u64 = 10_000_000;
/// Where no deadline is longer than this, the deadlines alone give a device enough tries in ten minutes.
const AMPLE_DEADLINE_US: u64 = 40_000_000;
/// An outsider is forgotten after this many of the link's patiences.
const MEMORY_PATIENCES: u64 = 3;

#[derive(Default)]
pub struct Outsider {
    since: Uptime,
    heard_at: Uptime,
    until: Uptime,
}

impl Outsider {
    /// Such a neighbour says that it hears `crowd` devices, where this device hears `others`.
    pub fn hear(&mut self, now: Uptime, crowd: u8, others: u32, timing: &Timing) {
        let is_slow = timing.longest_deadline_us() > AMPLE_DEADLINE_US;
        if is_slow && others.min(u8::MAX.into()) > 2 * u32::from(crowd) + LINE_NEIGHBOURS {
            let since = if now < self.until { self.since } else { now };
            *self = Self { since, heard_at: now, until: now + MEMORY_PATIENCES * timing.patience_us() };
        }
    }

    pub fn is_near(&self, now: Uptime) -> bool {
        now < self.until && self.heard_at.since(self.since) > GRACE_US
    }
}
