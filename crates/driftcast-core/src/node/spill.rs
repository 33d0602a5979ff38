//! Bounds the memory of partial payloads, by leaving in their journals what there is no room to hold.
//!
//! A block that has been spilled is solved from its journal. Symbols that come faster than the disk takes them, or
//! than their blocks are solved, are refused.

use std::collections::BTreeMap;

use super::holding::Holding;
use super::job::{Urgency, WHOLE_BYTES};
use super::partial::PartialPayload;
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
/// While symbols are refused until jobs catch up, memory is looked at this often.
pub const BACKLOG_LOOK_US: u64 = 10_000;

impl PartialPayload {
    /// Spills what is over this payload's own bound, and returns that bound.
    pub(super) fn keep_within_bound(&mut self) -> u64 {
        let bound = if self.geometry.len > WHOLE_BYTES { LARGE_BYTES } else { ALL_BYTES };
        if self.held_bytes() > bound {
            self.spill_to(bound / 2);
        }
        bound
    }
}

/// Spills the payloads that were useful longest ago. `pressure_bytes` is what jobs and a low limit take of their room.
/// Returns whether large payloads must wait for jobs.
pub fn review(holdings: &mut BTreeMap<PayloadId, Holding>, pressure_bytes: u64, urgency: &impl Urgency) -> bool {
    let partial = holdings.iter_mut().filter_map(|(id, holding)| Some((*id, holding.partial_mut()?)));
    let mut partials: Vec<_> = partial.map(|(id, partial)| (partial.keep_within_bound(), id, partial)).collect();
    partials.sort_by_key(|(_, _, partial)| partial.last_useful_at);
    let begun = partials.iter().filter(|(_, _, partial)| partial.held_bytes() > REVIEW_BYTES);
    // If they cannot all be kept whole, room is left for a job that solves one of them again and stores it.
    let do_all_fit = begun.map(|(_, _, partial)| partial.geometry.len).sum::<u64>() <= WHOLE_BYTES;
    let most_bytes = ALL_BYTES.saturating_sub(pressure_bytes).max(LARGE_BYTES);
    let room_bytes = if do_all_fit { most_bytes } else { LARGE_BYTES };
    let mut total_bytes: u64 = partials.iter().map(|(_, _, partial)| partial.held_bytes()).sum();
    for (_, _, partial) in &mut partials {
        if total_bytes > room_bytes {
            let held_bytes = partial.held_bytes();
            partial.spill_to(held_bytes.saturating_sub(total_bytes - room_bytes + REVIEW_BYTES));
            total_bytes -= held_bytes - partial.held_bytes();
        }
    }
    // What waits for a job cannot be spilled, so a link that is faster than the jobs would fill any memory.
    let awaits_jobs =
        !do_all_fit && total_bytes > most_bytes && partials.iter().any(|(_, _, partial)| partial.awaits_job());
    for (bound, id, partial) in partials {
        let is_overfull = partial.held_bytes() > bound + SLACK_BYTES;
        partial.grown_bytes = 0;
        partial.journal.is_pressed |=
            bound == LARGE_BYTES && partial.held_bytes() > bound / 2 || total_bytes > room_bytes;
        // A payload that has nothing left to spill must be let finish, since only that frees its memory.
        let can_shrink = partial.journal.has_backlog();
        partial.is_full =
            can_shrink && (is_overfull || total_bytes > room_bytes + SLACK_BYTES && !urgency.of_payload(id));
        partial.is_full |= awaits_jobs && partial.geometry.len > REVIEW_BYTES && !urgency.of_payload(id);
    }
    awaits_jobs
}
