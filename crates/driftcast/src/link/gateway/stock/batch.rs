//! Frames of symbols for one guest, laid out so that the kernel takes them all in one pass.

use driftcast_core::node::Stock;
use driftcast_core::wire::draw::Run;

/// The kernel cuts one datagram into at most this many, and takes at most this much.
const MAX_FRAMES: usize = 64;
const MAX_BYTES: usize = 65_000;

/// All frames have one length, but the last may be shorter.
#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    pub frame_bytes: usize,
    heads: Vec<u8>,
}

impl Batch {
    /// Its frames.
    pub fn frames(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.bytes.chunks(self.frame_bytes.max(1))
    }

    /// Replaces the frames with the first few of `runs`, and leaves the rest there. Each run comes with its stock, and the
    /// last is first. It stops at the frame that reaches `most_bytes`.
    pub(super) fn fill<S: AsRef<Stock>>(&mut self, runs: &mut Vec<(S, Run)>, mtu: usize, most_bytes: usize) {
        let most_frames = most_bytes.div_ceil(mtu).clamp(1, MAX_FRAMES.min(MAX_BYTES / mtu).max(1));
        let (mut frames, mut left) = (Vec::with_capacity(most_frames), runs.len());
        let mut rest = None;
        self.heads.clear();
        while left > 0 && frames.len() < most_frames {
            left -= 1;
            let (stock, run) = &runs[left];
            let start = self.heads.len();
            let take = |heads: &[u8], symbols| {
                let start =
                    frames.last().map_or(start, |(head, _): &(std::ops::Range<usize>, &[u8])| head.end.max(start));
                frames.push((start..heads.len(), symbols));
                frames.len() < most_frames
            };
            let leaves = stock.as_ref().cut(*run, mtu, &mut self.heads, take).filter(|leaves| !leaves.is_empty());
            rest = leaves.map(|leaves| Run { first: leaves.start, more: (leaves.len() - 1) as u8, top: run.top });
        }
        self.frame_bytes = frames.iter().map(|(head, symbols)| head.len() + symbols.len()).max().unwrap_or(0);
        self.bytes.clear();
        for (place, (head, symbols)) in frames.iter().enumerate() {
            // Symbols fill the rest of their frame, so the padding goes first.
            let padding = if place + 1 < frames.len() { self.frame_bytes - head.len() - symbols.len() } else { 0 };
            self.bytes.resize(self.bytes.len() + padding, 0);
            self.bytes.extend_from_slice(&self.heads[head.clone()]);
            self.bytes.extend_from_slice(symbols);
        }
        if let Some(rest) = rest {
            (runs[left].1, left) = (rest, left + 1);
        }
        runs.truncate(left);
    }
}
