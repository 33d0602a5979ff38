//! A device that has verified a revocation and lacks its payload looks for a holder more often than probes or beacons allow.
//! The reserve pays, up to a part of what it can spare. Only something verified and new gives it another part.

use crate::node::link::Allowance;

/// The longest pause between the requests of a pursuit.
pub const PAUSE_US: u64 = 10_000_000;
/// A pursuit takes one part in this many of what the reserve can spare. With the probes, that is under a quarter of a
/// day's budget.
const PARTS: u64 = 3;

#[derive(Clone, Copy, Default)]
pub struct Pursuit {
    spent_bytes: u64,
}

impl Pursuit {
    pub fn spend(&mut self, bytes: usize) {
        self.spent_bytes += bytes as u64;
    }

    /// `needed_bytes` are left for the revocation itself.
    pub fn is_affordable(&self, allowance: Allowance, needed_bytes: u64) -> bool {
        self.spent_bytes < allowance.spare_bytes.saturating_sub(needed_bytes) / PARTS
    }
}
