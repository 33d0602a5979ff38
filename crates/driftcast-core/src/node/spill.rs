//! Bounds the memory of partial payloads, by leaving in their journals what there is no room to hold.
//!
//! A block that has been spilled is solved from its journal. Symbols that come faster than the disk takes them are
//! refused.

use std::collections::BTreeMap;

use super::gather::Gather;
use super::holding::Holding;
use super::job::{Urgency, WHOLE_BYTES};
use crate::payload::PayloadId;

/// The symbols and solved blocks of one payload of [`WHOLE_BYTES`] in the smallest symbols, so that the usual
/// largest never waits for a disk.
const ALL_BYTES: u64 = 23_000_000;
/// A larger payload would not fit anyway, and keeps only the blocks that it is working on.
const LARGE_BYTES: u64 = 4_000_000;
/// How far past either bound symbols are still taken while the disk catches up.
const SLACK_BYTES: u64 = 2_000_000;
/// Memory is looked at again when a payload has grown by this much.
pub const REVIEW_BYTES: u64 = 500_000;

impl Gather {
    /// Spills what is over this payload's own bound, and returns that bound.
    pub(super) fn keep_within_bound(&mut self) -> u64 {
        let bound = if self.geometry.len > WHOLE_BYTES { LARGE_BYTES } else { ALL_BYTES };
        if self.held_bytes() > bound {
            self.spill_to(bound / 2);
        }
        bound
    }
}

/// Spills the payloads that were useful longest ago. `job_bytes` is what jobs hold meanwhile.
pub fn review(holdings: &mut BTreeMap<PayloadId, Holding>, job_bytes: u64, urgency: &impl Urgency) {
    let partial = holdings.iter_mut().filter_map(|(id, holding)| Some((*id, holding.gather_mut()?)));
    let mut gathers: Vec<_> = partial.map(|(id, gather)| (gather.keep_within_bound(), id, gather)).collect();
    gathers.sort_by_key(|(_, _, gather)| gather.last_useful_at);
    let begun = gathers.iter().filter(|(_, _, gather)| gather.held_bytes() > REVIEW_BYTES);
    // If they cannot all be kept whole, room is left for a job that solves one of them again and stores it.
    let do_all_fit = begun.map(|(_, _, gather)| gather.geometry.len).sum::<u64>() <= WHOLE_BYTES;
    let room_bytes = if do_all_fit { ALL_BYTES.saturating_sub(job_bytes).max(LARGE_BYTES) } else { LARGE_BYTES };
    let mut total_bytes: u64 = gathers.iter().map(|(_, _, gather)| gather.held_bytes()).sum();
    for (_, _, gather) in &mut gathers {
        if total_bytes > room_bytes {
            let held_bytes = gather.held_bytes();
            gather.spill_to(held_bytes.saturating_sub(total_bytes - room_bytes + REVIEW_BYTES));
            total_bytes -= held_bytes - gather.held_bytes();
        }
    }
    for (bound, id, gather) in gathers {
        let is_overfull = gather.held_bytes() > bound + SLACK_BYTES;
        gather.grown_bytes = 0;
        gather.journal.is_pressed |=
            bound == LARGE_BYTES && gather.held_bytes() > bound / 2 || total_bytes > room_bytes;
        // A payload that has nothing left to spill must be let finish, since only that frees its memory.
        let can_shrink = gather.journal.has_backlog();
        gather.is_full =
            can_shrink && (is_overfull || total_bytes > room_bytes + SLACK_BYTES && !urgency.of_payload(id));
    }
}
