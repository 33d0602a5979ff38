//! The patch-log policy for a [list's](driftcast_patch::list) files, which take hundreds of tiny steps a day.
//!
//! A step that appends costs a device almost nothing to apply, so the checkpoint stays until the file is written afresh. What
//! does cost is the stream, which each device stores again at each release. So that is short, and sealed segments are
//! joined as they grow.

use driftcast_format::statement::{MAX_GAPS, MAX_SEGMENTS};

use super::layout::{Layout, SMALL_CHECKPOINT_BYTES, Step, Whole, bytes};

/// The longest stream, unless it is one step. It fills one page of a device's disk, and has the smallest tree.
const STREAM_MAX_BYTES: u64 = 4096;
/// A sealed segment joins the one before it, unless that is this many times as long. A device then writes each step a few
/// times for each such factor, and a statement names only one segment for each.
const GROWTH: u64 = 8;
/// Segments are joined up to one part in this many of the checkpoint, and in any case up to [`JOINED_MIN_BYTES`].
const JOINED_SHARE: u64 = 4;
const JOINED_MIN_BYTES: u64 = 64 * 1024;
/// The steps before the checkpoint are kept up to this many eighths of it.
const HISTORY_EIGHTHS: u64 = 6;
/// The same for a small checkpoint, as an urgent file has. A beam must send both within ten minutes, so it keeps less.
const SMALL_HISTORY_EIGHTHS: u64 = 1;

/// The layout after one more step, which leads to a file whose checkpoint would be `whole`.
pub(super) fn append(layout: &Layout, step_bytes: u64, only_appends: bool, whole: Whole) -> Layout {
    if !only_appends && step_bytes * 5 >= whole.compressed_bytes * 4 {
        // It skips one position, so that no device mistakes the old version for this one.
        return Layout::fresh(layout.position + 1, whole);
    }
    let (mut next, step) = (layout.clone(), layout.position..layout.position + step_bytes);
    next.position = step.end;
    match next.segments.last_mut().filter(|stream| bytes(&**stream) + step_bytes <= STREAM_MAX_BYTES) {
        Some(stream) => stream.push(step),
        None => next.segments.push(vec![step]),
    }
    join(&mut next);
    forget(&mut next);
    if !only_appends || !fits_statement(&next) {
        (next.checkpoint_position, next.checkpoint) = (next.position, whole);
        forget(&mut next);
    }
    next
}

fn fits_statement(layout: &Layout) -> bool {
    layout.segments.len() <= MAX_SEGMENTS && layout.gaps().len() < MAX_GAPS
}

fn end(segment: &[Step]) -> u64 {
    segment.last().map_or(0, |step| step.end)
}

/// A device that has both of two segments makes the joined one itself. A new device fetches none that ends at or before
/// the checkpoint, so those stay apart from the later ones.
fn join(layout: &mut Layout) {
    let most_bytes = JOINED_MIN_BYTES.max(layout.checkpoint.compressed_bytes / JOINED_SHARE);
    for right in (1..layout.segments.len().saturating_sub(1)).rev() {
        let pair = [right - 1, right].map(|place| &layout.segments[place]);
        let [is_left_history, is_right_history] = pair.map(|steps| end(steps) <= layout.checkpoint_position);
        let [left_bytes, right_bytes] = pair.map(bytes);
        let is_due = is_right_history || (!is_left_history && left_bytes < GROWTH * right_bytes);
        if is_due && left_bytes + right_bytes <= most_bytes {
            let steps = layout.segments.remove(right);
            layout.segments[right - 1].extend(steps);
        }
    }
}

fn history_limit(layout: &Layout) -> u64 {
    let whole_bytes = layout.checkpoint.compressed_bytes;
    whole_bytes / 8 * if whole_bytes <= SMALL_CHECKPOINT_BYTES { SMALL_HISTORY_EIGHTHS } else { HISTORY_EIGHTHS }
}

/// Drops the segments whose devices are better off with the checkpoint, or for which a statement has no room.
fn forget(layout: &mut Layout) {
    while let Some(first_end) = layout.segments.first().map(|first| end(first)) {
        let history_bytes = bytes(layout.steps().filter(|step| step.end <= layout.checkpoint_position));
        // The newest step stays, or a device that was up to date could not patch.
        let is_dear = history_bytes > history_limit(layout) && layout.segments.len() > 1;
        if first_end > layout.checkpoint_position || (fits_statement(layout) && !is_dear) {
            return;
        }
        layout.log_start = first_end;
        layout.segments.remove(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn months_of_steps_cost_a_device_few_writes_and_a_statement_few_segments() {
        let whole = Whole { bundle_bytes: 14_000_000, compressed_bytes: 14_000_001 };
        let (mut layout, mut written_bytes, mut most_segments) = (Layout::fresh(0, whole), 0, 0);
        let (days, steps_a_day) = (60, 72);
        for step in 1..=days * steps_a_day {
            let next = append(&layout, 2000 + step % 300, step % 400 != 0, whole);
            let is_new = |steps: &&Vec<Step>| !layout.segments.contains(steps);
            written_bytes += bytes(next.segments.iter().filter(is_new).flatten());
            assert!(next.log_start <= layout.position && next.log_start <= next.checkpoint_position);
            (most_segments, layout) = (most_segments.max(next.segments.len()), next);
        }
        assert!(most_segments <= 9, "{most_segments}");
        assert!(written_bytes / days < 4_000_000, "{written_bytes}");
        assert!(layout.position - layout.log_start > 7_000_000, "a device that is weeks behind can patch");
    }

    #[test]
    fn gaps_and_long_steps_never_outgrow_a_statement() {
        let whole = Whole { bundle_bytes: 100, compressed_bytes: 101 };
        let mut layout = Layout::fresh(0, whole);
        for step in 0..100 {
            layout.position += step % 2 * 1000;
            layout = append(&layout, if step < 50 { 20 } else { 70_000 }, true, whole);
            assert!(fits_statement(&layout));
        }
    }
}
