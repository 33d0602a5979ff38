//! The part of a release that says how its bundle travels: a checkpoint, and segments of the patch log.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::{StatementError, require};
use crate::encoding;
use crate::payload::PayloadSpec;

pub const MAX_SEGMENTS: usize = 12;

/// The payloads from which a release's bundle can be rebuilt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub checkpoint: Checkpoint,
    /// Where in the patch log the first segment starts. With no segments it is the checkpoint's position.
    pub log_start: u64,
    /// Consecutive stretches of the patch log, which end at this version's position.
    pub segments: Vec<PayloadSpec>,
}

/// Some recent version, whole and compressed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: u64,
    pub payload: PayloadSpec,
}

impl Delivery {
    /// The length of the patch log at this version.
    pub fn position(&self) -> u64 {
        self.log_start + self.segments.iter().map(|segment| segment.len).sum::<u64>()
    }

    /// Each segment, with its place in the patch log.
    pub fn log(&self) -> impl Iterator<Item = (Range<u64>, &PayloadSpec)> {
        self.segments.iter().scan(self.log_start, |end, segment| {
            *end += segment.len;
            Some((*end - segment.len..*end, segment))
        })
    }

    /// The segments, newest first, and then the checkpoint: the order in which they are worth keeping.
    pub fn payloads(&self) -> impl Iterator<Item = &PayloadSpec> {
        self.segments.iter().rev().chain([&self.checkpoint.payload])
    }

    /// Appends the fixed part to `out`. Field ids from 16 to 63 are the delivery's.
    pub(super) fn write(&self, out: &mut Vec<u8>, _fields: &mut Fields) {
        encoding::append(out, &(self.checkpoint, self.log_start, &self.segments));
    }

    /// Reads the rest of a body, and returns the fields that are not the delivery's.
    pub(super) fn read(format: u8, mut rest: &[u8]) -> Result<(Self, Fields), StatementError> {
        let (checkpoint, log_start, segments) = encoding::take(&mut rest).ok_or(StatementError::Malformed)?;
        Ok((Self { checkpoint, log_start, segments }, Fields::read(format, rest)?))
    }

    pub(super) fn validate(&self) -> Result<(), StatementError> {
        require(self.segments.len() <= MAX_SEGMENTS, "the release has too many segments")?;
        require(self.log_start < 1 << 62, "the patch log is too long")?;
        require(self.payloads().all(PayloadSpec::is_valid), "a payload has an unknown codec or impossible sizes")?;
        let in_log = (self.log_start..=self.position()).contains(&self.checkpoint.position);
        require(in_log, "the checkpoint lies outside the patch log")
    }
}
