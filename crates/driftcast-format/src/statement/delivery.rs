//! The part of a release that says how its bundle travels: a checkpoint, and segments of the patch log.
//!
//! A class's log only grows, and a *position* names one of its bytes for good. A release carries the steps that lead
//! to its bundle, and leaves *gaps* for steps that were undone. An *offset* counts only the bytes that it carries.

use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::{StatementError, require};
use crate::encoding;
use crate::payload::{CODEC_LINEAR, PayloadSpec};

/// The most segments that a release may name.
pub const MAX_SEGMENTS: usize = 12;
/// The most gaps that a release's log may have.
pub const MAX_GAPS: usize = 8;
/// The most that a capsule has of a payload. Every node keeps that much of each class in memory.
pub const MAX_ENDING_BYTES: usize = 4096;
const MAX_POSITION: u64 = 1 << 62;

/// The ids of the delivery's fields. The odd ones are critical.
const TAIL: u32 = 16;
const OPENS_WITH_CHECKPOINT: u32 = 17;
const RECENT_BYTES: u32 = 18;
const GAPS: u32 = 19;
const IS_CARRIED: u32 = 20;
const IS_LIST: u32 = 21;
const PATCHES_LINES: u32 = 23;
const SECRET: u32 = 25;
const IS_SMALL: u32 = 40;

/// The payloads from which a release's bundle can be rebuilt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The whole version from which a device with nothing starts.
    pub checkpoint: Checkpoint,
    /// The position of the oldest version from which the segments lead on.
    pub log_start: u64,
    /// The steps from there to this version, end to end.
    pub segments: Vec<PayloadSpec>,
    /// Whether the first segment has the checkpoint's bytes in front of its steps, so that it alone serves everyone.
    pub opens_with_checkpoint: bool,
    /// In rising order.
    pub gaps: Vec<Gap>,
    /// The last bytes of the last segment, so that a tiny step needs no symbols.
    pub tail: Vec<u8>,
    /// How much of the log's end a typical device lacks. A one-way link plans by it.
    pub recent_bytes: Option<u64>,
    /// Whether devices have carried the payloads since a rollout, and so lack only the statement.
    #[serde(skip)]
    pub is_carried: bool,
    /// Whether the bundle is one of a list's two files. It then grows in place on a device, by steps that only append.
    #[serde(skip)]
    pub is_list: bool,
    /// Whether some step patches a file by its lines. 0.2.0 cannot apply that, and this makes it ask for an upgrade.
    #[serde(skip)]
    pub patches_lines: bool,
    /// Set in a secret class: the id of the generation of keys in which the bundle was chosen.
    #[serde(skip)]
    pub secret: Option<[u8; 6]>,
    /// Whether the class is meant for small devices too. See [`ReleaseBody::has_small_forms`](super::ReleaseBody::has_small_forms).
    #[serde(skip)]
    pub is_small: bool,
}

/// Some recent version, whole and compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The version's position in the log.
    pub position: u64,
    /// The compressed bundle.
    pub payload: PayloadSpec,
}

/// Steps that were undone: the step after the gap starts from the version before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// Where it lies among the bytes of steps that the segments hold.
    pub offset: u64,
    /// How many bytes of the log are left out.
    pub len: u64,
}

impl Delivery {
    /// A delivery with no gaps, whose segments hold only steps.
    pub fn new(checkpoint: Checkpoint, log_start: u64, segments: Vec<PayloadSpec>) -> Self {
        let (opens_with_checkpoint, gaps, tail, recent_bytes, is_carried, is_list, patches_lines) = Default::default();
        Self {
            checkpoint,
            log_start,
            segments,
            opens_with_checkpoint,
            gaps,
            tail,
            recent_bytes,
            is_carried,
            is_list,
            patches_lines,
            secret: None,
            is_small: false,
        }
    }

    /// Where the log ends, which is where the next step will go. It never falls from one release to the next.
    pub fn position(&self) -> u64 {
        self.log_start + self.log_len() + self.gaps.iter().map(|gap| gap.len).sum::<u64>()
    }

    /// The position of this release's bundle: the end of the step that made it.
    pub fn tip(&self) -> u64 {
        self.position_at(self.log_len())
    }

    /// The bytes of steps in the segments.
    pub fn log_len(&self) -> u64 {
        self.stretches().last().map_or(0, |(offsets, _)| offsets.end)
    }

    /// Each segment, with the offsets of its steps. They are the segment's last bytes.
    pub fn stretches(&self) -> impl Iterator<Item = (Range<u64>, &PayloadSpec)> {
        let opening = if self.opens_with_checkpoint { self.checkpoint.payload.len } else { 0 };
        self.segments.iter().scan((0, opening), |(end, opening), segment| {
            let start = *end;
            *end += segment.len - core::mem::take(opening);
            Some((start..*end, segment))
        })
    }

    /// The positions of the bytes at `offsets`, in stretches that have no gap.
    pub fn positions(&self, offsets: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.runs().filter_map(move |(run, shift)| {
            let (start, end) = (run.start.max(offsets.start), run.end.min(offsets.end));
            (start < end).then_some(start + shift..end + shift)
        })
    }

    /// The position of the version that the steps before `offset` lead to.
    pub fn position_at(&self, offset: u64) -> u64 {
        self.positions(0..offset).last().map_or(self.log_start, |run| run.end)
    }

    /// The offset from which the steps lead on from the version at `position`, if this release descends from it.
    pub fn offset_of(&self, position: u64) -> Option<u64> {
        let within = |(run, shift): (Range<u64>, u64)| {
            position.checked_sub(shift).filter(|offset| run.start < *offset && *offset <= run.end)
        };
        if position == self.log_start { Some(0) } else { self.runs().find_map(within) }
    }

    /// The offset of the checkpoint's version.
    pub fn checkpoint_offset(&self) -> u64 {
        self.offset_of(self.checkpoint.position).unwrap_or_default()
    }

    /// Whether the log began lately, with an urgent release. [`Self::recent_bytes`] then exceeds all that there is.
    pub fn has_urgent_checkpoint(&self) -> bool {
        self.recent_bytes > Some(self.log_len() + self.checkpoint.payload.len)
    }

    /// The payloads that a device with no earlier version needs.
    pub fn whole(&self) -> impl Iterator<Item = &PayloadSpec> {
        let checkpoint = (!self.opens_with_checkpoint).then_some(&self.checkpoint.payload);
        self.segments_after(self.checkpoint_offset()).chain(checkpoint)
    }

    /// The segments that have steps after `offset`.
    pub fn segments_after(&self, offset: u64) -> impl Iterator<Item = &PayloadSpec> {
        self.stretches().filter(move |(offsets, _)| offsets.end > offset).map(|(_, segment)| segment)
    }

    /// The segments, newest first, and then the checkpoint: the order in which they are worth keeping.
    pub fn payloads(&self) -> impl Iterator<Item = &PayloadSpec> {
        self.segments.iter().rev().chain([&self.checkpoint.payload])
    }

    /// The newest payload and how many of its last bytes are steps, if it is a stream or would fit whole in a capsule.
    pub fn capsule_payload(&self) -> Option<(&PayloadSpec, u64)> {
        let (offsets, spec) = self.stretches().last().unwrap_or((0..0, &self.checkpoint.payload));
        (spec.codec == CODEC_LINEAR || spec.len <= MAX_ENDING_BYTES as u64)
            .then_some((spec, offsets.end - offsets.start))
    }

    /// The encoding of a delivery up to its last segment, which most releases share with the one before. A delivery
    /// with no segment has the setting that its first step will give.
    pub fn setting(&self) -> Vec<u8> {
        let count = self.segments.len().max(1);
        let mut bytes = encoding::encode(&(self.checkpoint, self.log_start, count));
        self.segments[..count - 1].iter().for_each(|segment| encoding::append(&mut bytes, segment));
        bytes
    }

    /// The offsets between one gap and the next, each with what must be added to them to make positions.
    fn runs(&self) -> impl Iterator<Item = (Range<u64>, u64)> {
        let ends = self.gaps.iter().copied().chain([Gap { offset: self.log_len(), len: 0 }]);
        ends.scan((0, self.log_start), |(start, shift), gap| {
            let run = (*start..gap.offset, *shift);
            (*start, *shift) = (gap.offset, *shift + gap.len);
            Some(run)
        })
    }

    /// Appends the fixed part to `out`. Field ids from 16 to 63 are the delivery's.
    pub(super) fn write(&self, out: &mut Vec<u8>, fields: &mut Fields) {
        encoding::append(out, &(self.checkpoint, self.log_start, &self.segments));
        fields.put(TAIL, Some(&self.tail).filter(|tail| !tail.is_empty()));
        fields.put(OPENS_WITH_CHECKPOINT, self.opens_with_checkpoint.then_some(()));
        fields.put(RECENT_BYTES, self.recent_bytes);
        fields.put(GAPS, Some(&self.gaps).filter(|gaps| !gaps.is_empty()));
        fields.put(IS_CARRIED, self.is_carried.then_some(()));
        fields.put(IS_LIST, self.is_list.then_some(()));
        fields.put(PATCHES_LINES, self.patches_lines.then_some(()));
        fields.put(SECRET, self.secret);
        fields.put(IS_SMALL, self.is_small.then_some(()));
    }

    /// Reads the rest of a body, and returns the fields that are not the delivery's.
    pub(super) fn read(format: u8, mut rest: &[u8]) -> Result<(Self, Fields), StatementError> {
        let (checkpoint, log_start, segments) = encoding::take_sparingly(&mut rest).ok_or(StatementError::Malformed)?;
        let mut fields = Fields::read(format, rest)?;
        let delivery = Self {
            opens_with_checkpoint: fields.take::<()>(OPENS_WITH_CHECKPOINT)?.is_some(),
            gaps: fields.take(GAPS)?.unwrap_or_default(),
            tail: fields.take(TAIL)?.unwrap_or_default(),
            recent_bytes: fields.take(RECENT_BYTES)?,
            is_carried: fields.take::<()>(IS_CARRIED)?.is_some(),
            is_list: fields.take::<()>(IS_LIST)?.is_some(),
            patches_lines: fields.take::<()>(PATCHES_LINES)?.is_some(),
            is_small: fields.take::<()>(IS_SMALL)?.is_some(),
            secret: fields.take(SECRET)?,
            ..Self::new(checkpoint, log_start, segments)
        };
        Ok((delivery, fields))
    }

    /// The other methods rely on this, and the order of its checks keeps their sums from overflowing.
    pub(super) fn validate(&self) -> Result<(), StatementError> {
        if !self.payloads().all(PayloadSpec::has_known_codec) {
            return Err(StatementError::Unknown("a codec"));
        }
        require(self.segments.len() <= MAX_SEGMENTS, "the release has too many segments")?;
        require(self.gaps.len() <= MAX_GAPS, "the release has too many gaps")?;
        require(self.payloads().all(PayloadSpec::is_valid), "a payload has impossible sizes")?;
        let skipped = self.gaps.iter().fold(self.log_start, |sum, gap| sum.saturating_add(gap.len));
        require(skipped < MAX_POSITION, "the patch log is too long")?;
        let Checkpoint { position, payload } = self.checkpoint;
        let can_open = position == self.log_start && self.segments.first().is_some_and(|first| first.len > payload.len);
        require(can_open || !self.opens_with_checkpoint, "the first segment cannot hold the checkpoint")?;
        let are_in_order = self.gaps.is_sorted_by(|a, b| a.offset < b.offset);
        require(are_in_order && self.gaps.iter().all(|gap| gap.offset <= self.log_len()), "a gap is out of place")?;
        let last_len = self.segments.last().map_or(0, |last| last.len);
        require(self.tail.len() as u64 <= last_len, "the tail is longer than the last segment")?;
        require(self.offset_of(position).is_some(), "the checkpoint lies outside the patch log")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::payload::CODEC_LINEAR;

    fn delivery(log_start: u64, lens: &[u64], gaps: &[(u64, u64)]) -> Delivery {
        let spec = |len: &u64| PayloadSpec::from((CODEC_LINEAR, *len, 200, [0; 12], [0; 12]));
        let checkpoint = Checkpoint { position: log_start, payload: spec(&40) };
        let gaps = gaps.iter().map(|&(offset, len)| Gap { offset, len }).collect();
        Delivery { gaps, ..Delivery::new(checkpoint, log_start, lens.iter().map(spec).collect()) }
    }

    #[test]
    fn a_release_does_not_descend_from_a_version_that_it_undid() {
        // Steps lead from 1000 to 1100, to a bad version at 1600, and from the version at 1100 to 1650.
        let undone = delivery(1000, &[150], &[(100, 500)]);
        assert_eq!((undone.tip(), undone.position()), (1650, 1650));
        let offsets = [999, 1000, 1100, 1101, 1600, 1650, 1651].map(|position| undone.offset_of(position));
        assert_eq!(offsets, [None, Some(0), Some(100), None, None, Some(150), None]);
        assert_eq!(undone.positions(90..120).collect::<Vec<_>>(), [1090..1100, 1600..1620]);

        let rollback = delivery(1000, &[100], &[(100, 500)]);
        assert_eq!((rollback.tip(), rollback.position()), (1100, 1600));
    }

    proptest! {
        #[test]
        fn whatever_is_valid_reads_back_and_has_one_position_for_each_offset(
            log_start in prop_oneof![0..50u64, any::<u64>()],
            lens in prop::collection::vec(0..90u64, 0..4),
            gaps in prop::collection::vec((0..100u64, prop_oneof![0..9u64, any::<u64>()]), 0..3),
            opens_with_checkpoint: bool,
            tail in prop::collection::vec(any::<u8>(), 0..3),
        ) {
            let delivery = Delivery { opens_with_checkpoint, tail, ..delivery(log_start, &lens, &gaps) };
            let (mut bytes, mut fields) = (Vec::new(), Fields::default());
            delivery.write(&mut bytes, &mut fields);
            fields.write(&mut bytes);
            prop_assert_eq!(&Delivery::read(2, &bytes).unwrap().0, &delivery);
            if delivery.validate().is_ok() {
                for offset in 0..=delivery.log_len() {
                    prop_assert_eq!(delivery.offset_of(delivery.position_at(offset)), Some(offset));
                }
                prop_assert!(delivery.tip() <= delivery.position());
            }
        }
    }
}
