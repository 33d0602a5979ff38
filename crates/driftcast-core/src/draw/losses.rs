//! The leaves that have been passed over. They count as lost, and are forgiven if they turn out to have been overtaken.

use std::collections::VecDeque;
use std::ops::Range;

use crate::Uptime;

const MAX_MISSED: usize = 256;

struct Missed {
    tag: [u8; 4],
    leaves: Range<u32>,
    symbol_bytes: f64,
    /// How much of it counts as lost.
    counted_bytes: f64,
    since: Uptime,
}

#[derive(Default)]
pub struct Losses {
    /// Oldest first.
    missed: VecDeque<Missed>,
    /// Since the last sample: what has been lost, what seemed so and has come, and what has come of earlier losses.
    lost_bytes: f64,
    overtaken_bytes: f64,
    late_bytes: f64,
}

impl Losses {
    /// Counts the leaves as lost, but for no more than `most_bytes`. Returns how much that was.
    pub fn add(&mut self, now: Uptime, tag: [u8; 4], leaves: Range<u32>, symbol_bytes: f64, most_bytes: f64) -> f64 {
        let counted_bytes = (leaves.len() as f64 * symbol_bytes).min(most_bytes);
        if !leaves.is_empty() {
            self.lost_bytes += counted_bytes;
            self.missed.drain(..self.missed.len().saturating_sub(MAX_MISSED - 1));
            self.missed.push_back(Missed { tag, leaves, symbol_bytes, counted_bytes, since: now });
        }
        counted_bytes
    }

    /// Takes leaves that no open ask awaits, and returns their payload if they had been passed over.
    pub fn hear_late(&mut self, tag: [u8; 2], leaves: Range<u32>) -> Option<[u8; 4]> {
        let missed = self.missed.iter_mut().find(|it| it.tag.starts_with(&tag) && it.leaves.contains(&leaves.start))?;
        let bytes = (leaves.len() as f64 * missed.symbol_bytes).min(missed.counted_bytes);
        let unsampled_bytes = bytes.min(self.lost_bytes);
        missed.counted_bytes -= bytes;
        self.lost_bytes -= unsampled_bytes;
        self.overtaken_bytes += unsampled_bytes;
        self.late_bytes += bytes - unsampled_bytes;
        Some(missed.tag)
    }

    /// The lost, the overtaken and the late bytes since the last call.
    pub fn take(&mut self) -> (f64, f64, f64) {
        [&mut self.lost_bytes, &mut self.overtaken_bytes, &mut self.late_bytes].map(std::mem::take).into()
    }

    pub fn leaves_of(&self, tag: [u8; 4]) -> impl Iterator<Item = Range<u32>> {
        self.missed.iter().filter(move |missed| missed.tag == tag).map(|missed| missed.leaves.clone())
    }

    /// An ask that was made at this time has been answered, so what was missed by then will not come.
    pub fn forget_before(&mut self, asked_at: Uptime) {
        while self.missed.pop_front_if(|missed| missed.since <= asked_at).is_some() {}
    }

    pub fn forget(&mut self, tag: [u8; 4]) {
        self.missed.retain(|missed| missed.tag != tag);
    }
}
