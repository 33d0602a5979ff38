//! Keeps a spent budget's recent share for the urgent releases that it was opened for.
//!
//! The meter cannot tell whom a frame is for, so it pays for the newest release out of the earlier ones' share first. On a
//! wire that ends with the request. A beam would repeat the newest until the earlier ones had nothing left.

use super::Programme;
use crate::node::link::{Allowance, LinkConfig, Traffic};

/// What one programme has had of the beam, and may still count on.
#[derive(Clone, Copy, Default)]
pub struct Claim {
    pub sent_bytes: u64,
    kept_bytes: u64,
}

impl Claim {
    pub fn spend(&mut self, bytes: u64) {
        (self.sent_bytes, self.kept_bytes) = (self.sent_bytes + bytes, self.kept_bytes.saturating_sub(bytes));
    }
}

/// Divides the recent share among the newest payloads of its versions, shortest first. Each that it can finish is kept
/// twice its bytes, since some are lost, and then a few frames more.
pub fn grant(programmes: &mut [Programme], allowance: Allowance, config: &LinkConfig) {
    let [recent, newest] = allowance.shares;
    if recent.bytes == 0 {
        return;
    }
    let mut free_bytes = recent.bytes.saturating_sub(kept_bytes(programmes));
    let is_owner = |it: &&mut Programme| {
        (recent.from..newest.from).contains(&it.urgent) && it.item.traffic == Traffic::Urgent && !it.is_root()
    };
    let mut owners: Vec<_> = programmes.iter_mut().filter(is_owner).collect();
    owners.dedup_by(|older, newer| older.item.statement == newer.item.statement);
    owners.sort_by_key(|it| it.item.need_bytes);
    for spare_bytes in [0, config.brief_bytes()] {
        for Programme { item, claim, .. } in &mut owners {
            if item.need_bytes <= claim.sent_bytes + claim.kept_bytes + free_bytes {
                let due_bytes = 2 * item.need_bytes + spare_bytes;
                let more_bytes = due_bytes.saturating_sub(claim.sent_bytes + claim.kept_bytes).min(free_bytes);
                (claim.kept_bytes, free_bytes) = (claim.kept_bytes + more_bytes, free_bytes - more_bytes);
            }
        }
    }
}

/// Tells which of `programmes` the budget has room for. Nothing is of use without the roots, so no claim holds those up.
pub fn judge(
    programmes: &[Programme],
    allowance: Allowance,
    config: LinkConfig,
) -> impl Fn(&Programme) -> bool + use<> {
    let urgent_bytes = allowance.urgent_bytes.saturating_sub(kept_bytes(programmes));
    move |programme| {
        let left = if programme.is_root() { allowance } else { Allowance { urgent_bytes, ..allowance } };
        programme.claim.kept_bytes > 0 || config.permits(left.for_version(programme.urgent), Traffic::Urgent)
    }
}

fn kept_bytes(programmes: &[Programme]) -> u64 {
    programmes.iter().map(|programme| programme.claim.kept_bytes).sum()
}
