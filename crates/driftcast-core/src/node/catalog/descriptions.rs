//! The signed descriptions of fountains that a node has accepted. They are passed on only by a beam that mints them.

use crate::statement::{Description, Head};

/// Two beams may send different editions, so the highest alone would not do.
const MAX_DESCRIPTIONS: usize = 16;

/// The highest that have been heard, lowest first. One that has lost its place is never news again, so a replay buys at most
/// one signature check.
#[derive(Default)]
pub struct Descriptions(Vec<Description>);

impl Descriptions {
    pub fn has_passed(&self, head: &Head<'_>) -> bool {
        (self.0.len() == MAX_DESCRIPTIONS && head.version <= self.0[0].version)
            || self.0.iter().any(|held| held.version == head.version && held.statement().head().is_like(head))
    }

    pub fn take(&mut self, description: Description) {
        self.0.insert(self.0.partition_point(|held| held.version <= description.version), description);
        self.0.drain(..self.0.len().saturating_sub(MAX_DESCRIPTIONS));
    }

    /// Highest first.
    pub fn iter(&self) -> impl Iterator<Item = &Description> {
        self.0.iter().rev()
    }
}
