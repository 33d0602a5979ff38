//! The part with which a guest *draws* symbols from a gateway's stock. Each ask names the leaves that it wants, so the
//! gateway need remember nothing of a transfer. The answers are ordinary frames of symbols.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{MAX_PARTS, PEER_STATE, Part, write_part};
use crate::encoding;
use crate::payload::{Geometry, SUBTREE_LEAVES};

pub(super) const DRAW: u8 = 0x1c;
/// [`Draw::Able`] as a part.
const ABLE: [u8; 3] = [DRAW, 1, 0];
/// A stock has at least this many more leaves of each block than the block has source symbols.
const SPARE_LEAVES: u32 = 32;

/// What the two ends of a wire say about drawing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Draw {
    /// It ends a report that has requests, whose sender would draw those symbols if it were offered a stock.
    Able,
    /// The sender has a stock.
    Offer,
    /// The sender wants a batch of symbols.
    Ask(Ask),
    /// An ask will not be served now.
    Wait {
        /// The start of the payload's id.
        tag: [u8; 4],
        /// The first leaf of that ask.
        first: u32,
        /// How long to wait before asking for the payload again.
        pause_ms: u16,
        /// Whether there is no room for any such transfer. The pause then holds for each payload that is as urgent
        /// and as [brief](Ask::BRIEF_KB) as this one.
        is_busy: bool,
    },
    /// The stock does not have the payload, and it is not on its way.
    Absent {
        /// The start of the payload's id.
        tag: [u8; 4],
    },
}

/// A request for certain leaves of one payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// The start of the payload's id.
    pub tag: [u8; 4],
    /// Whether it leads to an urgent version that the sender lacks.
    pub is_urgent: bool,
    /// The largest frame that the sender wants.
    pub mtu: u16,
    /// How much of the payload the sender still lacks, with these leaves, in units of 1,000 bytes.
    pub left_kb: u32,
    /// The leaves, in the order in which to send them.
    pub runs: Vec<Run>,
}

/// Neighbouring leaves in one subtree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The first leaf.
    pub first: u32,
    /// How many follow it.
    pub more: u8,
    /// The asker trusts the nodes over these leaves at this height, so no proof need go higher.
    pub top: u8,
}

impl Ask {
    /// The most runs in an ask.
    pub const MAX_RUNS: usize = 12;
    /// The most bytes of symbols in an ask. Their frames then fit one segmented datagram.
    pub const MAX_BYTES: usize = 52_000;
    /// A transfer with no more than this left is *brief*, and need not wait for long ones to finish.
    pub const BRIEF_KB: u32 = 128;
}

impl Run {
    /// Its leaves.
    pub fn leaves(&self) -> Range<u32> {
        self.first..self.first.saturating_add(u32::from(self.more) + 1)
    }
}

impl Draw {
    /// The length of [`Self::Able`].
    pub const ABLE_BYTES: usize = ABLE.len();

    /// Appends the part to a frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        write_part(out, DRAW, self);
    }

    /// Whether a frame starts with such a part, as one of asks does.
    pub fn starts(frame: &[u8]) -> bool {
        frame.first() == Some(&DRAW)
    }

    /// Whether a frame is a report that ends with [`Self::Able`].
    pub fn is_able(frame: &[u8]) -> bool {
        let Some(mut report) = frame.strip_suffix(&ABLE).filter(|it| it.first() == Some(&PEER_STATE)) else {
            return false;
        };
        (0..MAX_PARTS).map_while(|_| Part::take(&mut report).map(|_| report.is_empty())).any(|has_ended| has_ended)
    }
}

/// Only a gateway looks for [`Draw::Able`], so any other reader skips that as it does a part of a later format.
pub(super) fn take(mut body: &[u8]) -> Part<'static> {
    encoding::take(&mut body).filter(|draw| *draw != Draw::Able).map_or(Part::Skipped, Part::Draw)
}

/// The leaves of a block that a stock has: the first few subtrees, which are a little more than anybody needs.
pub fn stocked_leaves(geometry: &Geometry, block: u32) -> Range<u32> {
    let leaves = geometry.leaves_of(block);
    let count = (geometry.block_symbols + SPARE_LEAVES).next_multiple_of(SUBTREE_LEAVES);
    leaves.start..leaves.end.min(leaves.start + count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{PeerState, parts};

    #[test]
    fn each_part_has_the_documented_bytes() {
        let runs = vec![Run { first: 256, more: 6, top: 9 }];
        let ask = Ask { tag: [1, 2, 3, 4], is_urgent: true, mtu: 1400, left_kb: 50, runs };
        let frames: [(Draw, &[u8]); 5] = [
            (Draw::Able, &ABLE),
            (Draw::Offer, &[0x1c, 1, 1]),
            (Draw::Ask(ask), &[0x1c, 14, 2, 1, 2, 3, 4, 1, 0xf8, 0x0a, 50, 1, 0x80, 2, 6, 9]),
            (
                Draw::Wait { tag: [1, 2, 3, 4], first: 7, pause_ms: 100, is_busy: true },
                &[0x1c, 8, 3, 1, 2, 3, 4, 7, 100, 1],
            ),
            (Draw::Absent { tag: [1, 2, 3, 4] }, &[0x1c, 5, 4, 1, 2, 3, 4]),
        ];
        for (draw, bytes) in frames {
            let mut frame = Vec::new();
            draw.write(&mut frame);
            assert_eq!(frame, bytes);
            assert!(draw == Draw::Able || matches!(parts(&frame).next(), Some(Part::Draw(read)) if read == draw));
        }
        assert!(matches!(parts(&[0x1c, 1, 99]).next(), Some(Part::Skipped)), "one of a later format is skipped");
    }

    #[test]
    fn a_report_whose_last_field_only_looks_like_the_mark_is_not_able() {
        let mut report = Vec::new();
        PeerState::default().write(&mut report);
        assert!(Draw::is_able(&[&report[..], &ABLE].concat()));
        assert!(!Draw::is_able(&[&report[..], &[0x1f, 3], &ABLE].concat()));
    }
}
