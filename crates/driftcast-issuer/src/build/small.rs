//! The patch-log policy for a class that small devices take.
//!
//! Such a device solves in its flash, and holds one stretch of the log. So a release has a checkpoint and at most one short
//! segment, with no gap between its steps. `journal/small-receiver.md` has the figures.

use driftcast_format::MAX_SMALL_LOG_BYTES;

use super::layout::{Layout, Whole, bytes};

/// A new device fetches the whole segment, so that is no longer than the checkpoint, unless it is under this size.
const LOG_MIN_BYTES: u64 = 4096;

/// The layout after one more step, which leads to a bundle whose checkpoint would be `whole`. A step that `rewrites_list`
/// may not follow a list's checkpoint.
pub(super) fn append(layout: &Layout, step_bytes: u64, rewrites_list: bool, whole: Whole) -> Layout {
    let is_dear = step_bytes > MAX_SMALL_LOG_BYTES || step_bytes * 5 >= whole.compressed_bytes * 4;
    if is_dear || layout.position != layout.tip() {
        // It skips one position, so that no device mistakes the old version for this one.
        return Layout::fresh(layout.position + 1, whole);
    }
    let position = layout.position + step_bytes;
    let mut steps = Vec::from_iter(layout.steps().cloned().chain(std::iter::once(layout.position..position)));
    let mut next = Layout { position, ..layout.clone() };
    let limit_bytes = whole.compressed_bytes.clamp(LOG_MIN_BYTES, MAX_SMALL_LOG_BYTES);
    let is_full = bytes(&steps) > limit_bytes;
    if rewrites_list || (is_full && position - layout.checkpoint_position > limit_bytes / 2) {
        (next.checkpoint_position, next.checkpoint) = (position, whole);
    }
    if is_full {
        // The newest step stays, or a device that was up to date could not patch.
        let dropped = steps.partition_point(|step| position - step.start > limit_bytes / 2);
        steps.drain(..dropped.min(steps.len() - 1));
    }
    Layout { log_start: steps[0].start, segments: vec![steps], ..next }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_steps_leave_one_short_segment_that_leads_from_the_checkpoint(
            steps in prop::collection::vec((prop_oneof![1..300u64, 1..20_000u64], 1..65_537u64, 0..9u8), 1..200),
        ) {
            let sizes = |len: u64| Whole { bundle_bytes: len - 1, compressed_bytes: len };
            let mut layout = Layout::fresh(7, sizes(500));
            for (step_bytes, len, kind) in steps {
                layout.position += u64::from(kind == 0);
                let next = append(&layout, step_bytes, kind == 1, sizes(len));
                prop_assert!(next.position > layout.position && next.gaps().is_empty() && next.segments.len() <= 1);
                prop_assert!(bytes(next.steps()) <= MAX_SMALL_LOG_BYTES);
                prop_assert!((next.log_start..=next.position).contains(&next.checkpoint_position));
                prop_assert!(next.segments.is_empty() || next.log_start <= layout.position);
                layout = next;
            }
        }
    }
}
