//! The patch-log policy: where a class's log is cut into segments, and when it gets a new checkpoint.
//!
//! This is arithmetic on sizes alone. Devices follow whatever a release says, so the policy can change freely.
//! The last segment is the *stream*: it grows at each publication, and serves every device that lacks any of it.

use std::ops::Range;

use driftcast_format::payload::MIN_LINEAR_SYMBOL_BYTES;
use driftcast_format::statement::{Gap, MAX_GAPS, MAX_SEGMENTS};

/// The longest stream, which is one block of the smallest symbols. It must be short, since every device stores the
/// stream again and builds its tree at each publication.
const STREAM_MAX_BYTES: u64 = 1024 * MIN_LINEAR_SYMBOL_BYTES;
/// A step above this size is a segment of its own.
const LARGE_STEP_BYTES: u64 = STREAM_MAX_BYTES / 2;
/// A checkpoint up to this size goes in front of the stream. It crosses a 4 kbit/s beam in about 7 minutes.
pub(crate) const SMALL_CHECKPOINT_BYTES: u64 = 128 * 1024;
/// Each segment costs 30 bytes in every repeat of a release, so old ones are joined up to this size.
const MERGED_MAX_BYTES: u64 = 512 * 1024;
/// Steps of fewer bytes than this never call for a new checkpoint by their size.
const CHECKPOINT_MIN_BYTES: u64 = 8 * 1024;
/// A large checkpoint is replaced once the steps after it reach one part in this many of its size.
const CHECKPOINT_SHARE: u64 = 3;
/// A large checkpoint is also replaced once a new device would write this much to apply the steps after it. However
/// small a step is, the device writes out the whole bundle for it, and may first study the old one.
const REPLAY_MAX_BYTES: u64 = 512_000_000;
/// At most this many steps follow a large checkpoint. Moving that cuts no device off, since the log stays.
const REPLAY_MAX_STEPS: u64 = 64;
/// History is kept by its bytes. This only bounds the work on steps of a few bytes each, and is more than a slow beam
/// brings in ten minutes.
const HISTORY_MAX_STEPS: usize = 8192;

/// The sizes of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Whole {
    /// Its size on a device.
    pub bundle_bytes: u64,
    /// Its size on the air.
    pub compressed_bytes: u64,
}

/// A step's positions in the log. Its end is the position of the version that it makes.
pub type Step = Range<u64>;

/// The shape of one release: its checkpoint, and the steps in each segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// The position of the version that the checkpoint holds.
    pub checkpoint_position: u64,
    /// The checkpoint's sizes.
    pub checkpoint: Whole,
    /// Where the first segment starts.
    pub log_start: u64,
    /// Oldest first. None is empty.
    pub segments: Vec<Vec<Step>>,
    /// Where the next step goes. It lies past the last one if later steps were undone.
    pub position: u64,
}

/// A limit on the steps after a checkpoint.
struct Allowance {
    steps: u64,
    bytes: u64,
}

impl Allowance {
    fn covers<'a>(&self, steps: impl Iterator<Item = &'a Step> + Clone) -> bool {
        steps.clone().count() as u64 <= self.steps && bytes(steps) <= self.bytes
    }
}

impl Layout {
    /// A checkpoint with no way to patch to it.
    pub fn fresh(position: u64, checkpoint: Whole) -> Self {
        Self { checkpoint_position: position, checkpoint, log_start: position, segments: Vec::new(), position }
    }

    /// Every step, oldest first.
    pub fn steps(&self) -> impl DoubleEndedIterator<Item = &Step> + Clone {
        self.segments.iter().flatten()
    }

    /// Wherever a step does not start at the end of the one before.
    pub fn gaps(&self) -> Vec<Gap> {
        let (mut gaps, mut offset, mut end) = (Vec::new(), 0, self.log_start);
        for step in self.steps().chain([&(self.position..self.position)]) {
            gaps.extend((step.start > end).then(|| Gap { offset, len: step.start - end }));
            (offset, end) = (offset + step.end - step.start, step.end);
        }
        gaps
    }

    /// The last segment, unless that is one large step.
    pub fn stream(&self) -> Option<&[Step]> {
        self.segments.last().map(Vec::as_slice).filter(|steps| steps.len() > 1 || bytes(*steps) <= LARGE_STEP_BYTES)
    }

    /// Whether the checkpoint goes in front of the stream. A listener must solve for all that it lacks of the stream,
    /// so this holds only if every device that can patch has been at the checkpoint's version.
    pub fn opens_with_checkpoint(&self) -> bool {
        self.is_small()
            && (self.log_start, self.segments.len()) == (self.checkpoint_position, 1)
            && self.checkpoint.compressed_bytes + bytes(self.steps()) <= STREAM_MAX_BYTES
            && self.stream().is_some()
    }

    /// The layout after one more step. `compress` gives the sizes of the version at a position, and is called only when
    /// they matter, since it takes seconds for a large bundle.
    pub fn append(&self, step_bytes: u64, bundle_bytes: u64, mut compress: impl FnMut(u64) -> Whole) -> Self {
        let mut next = self.clone();
        next.push(step_bytes);
        // Deleting costs a patch almost nothing, but a new device would fetch all that was deleted.
        let has_shrunk = bundle_bytes < self.checkpoint.bundle_bytes - self.checkpoint.bundle_bytes / 3;
        if has_shrunk || step_bytes > self.checkpoint.compressed_bytes / CHECKPOINT_SHARE {
            let whole = compress(next.position);
            if step_bytes * 5 >= whole.compressed_bytes * 4 {
                // A step that costs nearly as much as the whole is not worth a log, so the log starts again. It skips
                // one position, so that no device mistakes the old version for this one.
                return Self::fresh(self.position + 1, whole);
            }
        }
        let is_overdue = !next.allowance(bundle_bytes).covers(next.since_checkpoint());
        if has_shrunk || next.has_outgrown_statement() || (is_overdue && !next.is_small()) {
            (next.checkpoint_position, next.checkpoint) = (next.position, compress(next.position));
        } else if is_overdue {
            next.move_small_checkpoint(bundle_bytes, compress);
        }
        next.tidied()
    }

    /// Where the step that made the newest version ends.
    pub(crate) fn tip(&self) -> u64 {
        self.steps().last().map_or(self.log_start, |step| step.end)
    }

    /// The same log, with the newest version as its checkpoint.
    pub(crate) fn with_checkpoint_at_tip(&self, checkpoint: Whole) -> Self {
        Self { checkpoint_position: self.tip(), checkpoint, ..self.clone() }.tidied()
    }

    fn tidied(mut self) -> Self {
        self.cut();
        self.merge();
        self.forget();
        self
    }

    fn is_small(&self) -> bool {
        self.checkpoint.compressed_bytes <= SMALL_CHECKPOINT_BYTES
    }

    fn since_checkpoint(&self) -> impl DoubleEndedIterator<Item = &Step> + Clone {
        self.steps().filter(|step| step.end > self.checkpoint_position)
    }

    fn push(&mut self, step_bytes: u64) {
        if self.stream().is_none() || step_bytes > LARGE_STEP_BYTES {
            self.segments.push(Vec::new());
        }
        let step = self.position..self.position + step_bytes;
        self.position = step.end;
        self.segments.last_mut().expect("there is a stream, or one was just begun").push(step);
    }

    /// How much may follow the checkpoint. Moving a small one cuts off the devices that are behind it, so it waits
    /// until the steps cost a new device as much as the checkpoint itself.
    fn allowance(&self, bundle_bytes: u64) -> Allowance {
        let (whole, steps) = (self.checkpoint.compressed_bytes, REPLAY_MAX_BYTES / bundle_bytes.max(1));
        if self.is_small() {
            let steps = (2 * steps).min(HISTORY_MAX_STEPS as u64);
            Allowance { steps, bytes: whole.clamp(CHECKPOINT_MIN_BYTES, STREAM_MAX_BYTES - whole) }
        } else {
            Allowance { steps: steps.min(REPLAY_MAX_STEPS), bytes: whole / CHECKPOINT_SHARE }
        }
    }

    /// Whether what follows the checkpoint leaves no room for one more gap, or for the segments of a cut.
    fn has_outgrown_statement(&self) -> bool {
        let is_since = |steps: &&Vec<Step>| steps.iter().any(|step| step.end > self.checkpoint_position);
        let before = bytes(self.steps()) - bytes(self.since_checkpoint());
        self.segments.iter().filter(is_since).count() >= MAX_SEGMENTS - 2
            || self.gaps().iter().filter(|gap| gap.offset >= before).count() >= MAX_GAPS
    }

    /// Moves the checkpoint a third of the way to the newest version, and drops the log before it if it can stay in the stream.
    /// Devices that are past it make it from what they have.
    fn move_small_checkpoint(&mut self, bundle_bytes: u64, compress: impl FnOnce(u64) -> Whole) {
        let since: Vec<_> = self.since_checkpoint().cloned().collect();
        let full = self.allowance(bundle_bytes);
        let kept = Allowance { steps: full.steps * 2 / 3, bytes: full.bytes * 2 / 3 };
        let is_short = |first: &usize| kept.covers(since[*first..].iter());
        let first = (0..since.len()).find(is_short).unwrap_or(since.len() - 1);
        let Some(position) = since[..first].last().map(|step| step.end) else { return };
        (self.checkpoint_position, self.checkpoint) = (position, compress(position));
        let mixed = Self { log_start: position, segments: vec![since[first..].to_vec()], ..self.clone() };
        if mixed.opens_with_checkpoint() {
            *self = mixed;
        }
    }

    /// Seals the older half of the stream for as long as it is too large, or has too much that a new device would
    /// fetch for nothing.
    fn cut(&mut self) {
        let unneeded_max = CHECKPOINT_MIN_BYTES.max(self.checkpoint.compressed_bytes / 2);
        while let Some(stream) = self.stream().filter(|steps| steps.len() > 1) {
            let unneeded = bytes(stream.iter().filter(|step| step.end <= self.checkpoint_position));
            if bytes(stream) <= STREAM_MAX_BYTES && unneeded <= unneeded_max {
                return;
            }
            let imbalance = |&cut: &usize| bytes(&stream[..cut]).abs_diff(bytes(&stream[cut..]));
            let cut = (1..stream.len()).min_by_key(imbalance).unwrap_or(1);
            let halves = [stream[..cut].to_vec(), stream[cut..].to_vec()];
            self.segments.pop();
            self.segments.extend(halves);
        }
    }

    /// Joins sealed neighbours before the checkpoint. A device that has both makes the joined one itself.
    fn merge(&mut self) {
        let most_bytes = MERGED_MAX_BYTES.min(self.checkpoint.compressed_bytes / 2);
        let mut left = 0;
        while left + 2 < self.segments.len() {
            let pair = || self.segments[left..left + 2].iter().flatten();
            let is_history = pair().all(|step| step.end <= self.checkpoint_position);
            if is_history && bytes(pair()) <= most_bytes && pair().count() <= HISTORY_MAX_STEPS / 2 {
                let right = self.segments.remove(left + 1);
                self.segments[left].extend(right);
            } else {
                left += 1;
            }
        }
    }

    /// Drops the segments whose devices are better off with the checkpoint, or for which a statement has no room.
    fn forget(&mut self) {
        while let Some(end) = self.segments.first().and_then(|steps| steps.last()).map(|step| step.end) {
            let later = || self.steps().filter(|step| step.end > end);
            let history_bytes = bytes(later().filter(|step| step.end <= self.checkpoint_position));
            let is_dear = history_bytes >= self.checkpoint.compressed_bytes || later().count() >= HISTORY_MAX_STEPS;
            let has_room = self.segments.len() <= MAX_SEGMENTS && self.gaps().len() < MAX_GAPS;
            if has_room && !is_dear {
                return;
            }
            if let [stream] = &mut self.segments[..]
                && end <= self.checkpoint_position
            {
                // The newest step stays, or a device that was up to date could not patch.
                if stream.len() == 1 {
                    return;
                }
                self.log_start = stream.remove(0).end;
            } else if end <= self.checkpoint_position {
                self.log_start = end;
                self.segments.remove(0);
            } else if self.log_start < self.checkpoint_position {
                self.log_start = self.checkpoint_position;
                self.segments[0].retain(|step| step.end > self.checkpoint_position);
            } else {
                return;
            }
        }
    }
}

pub(crate) fn bytes<'a>(steps: impl IntoIterator<Item = &'a Step>) -> u64 {
    steps.into_iter().map(|step| step.end - step.start).sum()
}
