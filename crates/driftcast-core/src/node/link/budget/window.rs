//! How much of a reserve a sender may stake on an asker that may have left: TCP's slow start, with reports for acknowledgements.
//!
//! Whatever is sent after a contact has ended is lost. So a few frames go at first, and more as the contact proves to last.

use crate::Uptime;
use crate::node::link::Allowance;
use crate::node::link::tuning::{FIRST_RATIONED_US, Timing};

/// A contact begins with a window of this many full frames, and half of what it has carried is added to that.
const FIRST_FRAMES: u64 = 3;
/// A long round trip leaves time for few reports, so the window is wide enough to spend the reserve in about this long.
const SPENDING_US: u64 = 60_000_000;

/// The symbols of one contact, in one direction.
#[derive(Default)]
pub struct Window {
    /// Those before the asker's last report, and those since.
    confirmed_bytes: u64,
    unconfirmed_bytes: u64,
    last_at: Uptime,
}

impl Window {
    pub fn count(&mut self, now: Uptime, bytes: u64) {
        (self.unconfirmed_bytes, self.last_at) = (self.unconfirmed_bytes + bytes, now);
    }

    /// The asker has reported. Returns whether that ends so long a pause that it begins another contact.
    pub fn confirm(&mut self, now: Uptime, timing: &Timing) -> bool {
        let is_new = now.since(self.last_at) > FIRST_RATIONED_US.max(2 * timing.answer_us());
        let confirmed_bytes = if is_new { 0 } else { self.confirmed_bytes + self.unconfirmed_bytes };
        *self = Self { confirmed_bytes, unconfirmed_bytes: 0, last_at: now };
        is_new
    }

    pub fn is_open(&self, allowance: Allowance, timing: &Timing) -> bool {
        let least_bytes = || allowance.urgent_bytes.saturating_mul(timing.answer_us()) / SPENDING_US;
        allowance.upkeep_bytes.is_none() || self.unconfirmed_bytes < self.bytes(timing).max(least_bytes())
    }

    /// Whether the asker should report, so that the sender need not pause.
    pub fn is_half_used(&self, timing: &Timing) -> bool {
        2 * self.unconfirmed_bytes >= self.bytes(timing)
    }

    fn bytes(&self, timing: &Timing) -> u64 {
        FIRST_FRAMES * timing.config.mtu as u64 + self.confirmed_bytes / 2
    }
}
