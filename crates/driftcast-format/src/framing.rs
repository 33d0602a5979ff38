//! How a frame is cut into parts. A listener needs no more than this, and `wire` reads the hints and the optional codes.

use crate::encoding;
use crate::payload::{Branch, NODE_BYTES, Span};

/// Zeros before or between parts mean nothing.
pub(crate) const PADDING: u8 = 0x00;
/// These two kinds are followed by their length. So is every kind that is not named here.
pub(crate) const HEAD: u8 = 0x03;
pub(crate) const PIECE: u8 = 0x04;
/// This kind and the next two have the height at which the proof ends in their low five bits.
pub(crate) const NODES: u8 = 0x20;
pub(crate) const SYMBOL: u8 = 0x40;
pub(crate) const SYMBOLS: u8 = 0x60;
/// This has the label in its low six bits.
pub(crate) const LABEL: u8 = 0x80;
/// A link may use frames that start with this or more for itself.
const RESERVED: u8 = 0xf0;

/// How many labels there are for senders to choose from.
pub const LABELS: u8 = 64;
/// The most parts in one frame. A reader stops there, which bounds the hashing that a frame can cause.
pub const MAX_PARTS: usize = 24;

/// One part of a frame. Nothing in it has been checked.
#[derive(Clone, Copy, Debug)]
pub enum Framed<'a> {
    /// A run of zeros.
    Padding,
    /// The first piece of a statement.
    Head(&'a [u8]),
    /// A later piece of a statement.
    Piece(&'a [u8]),
    /// The name under which the symbols that follow are sent.
    Label(u8),
    /// Symbols or tree nodes, with their proof.
    Branch {
        /// The first bytes of the payload's id.
        tag: [u8; 2],
        /// The content and its proof.
        branch: Branch<'a>,
    },
    /// Any other part, such as a hint.
    Other {
        /// Its first byte.
        kind: u8,
        /// What follows its length.
        body: &'a [u8],
    },
}

impl<'a> Framed<'a> {
    /// Reads the part at the front of `frame`, and moves past it. `None` means that it is malformed.
    #[inline(always)]
    pub fn take(frame: &mut &'a [u8]) -> Option<Self> {
        match *frame.split_off_first()? {
            PADDING => {
                // Junk may be padded to a full frame, so this goes by whole words first.
                while let Some(rest) = frame.strip_prefix(&[PADDING; 32]) {
                    *frame = rest;
                }
                frame.split_off(..frame.iter().take_while(|byte| **byte == PADDING).count()).map(|_| Self::Padding)
            }
            kind @ NODES..LABEL => Self::take_branch(kind, frame),
            kind @ LABEL.. if kind - LABEL < LABELS => Some(Self::Label(kind - LABEL)),
            RESERVED.. => None,
            HEAD => encoding::take(frame).map(Self::Head),
            PIECE => encoding::take(frame).map(Self::Piece),
            kind => encoding::take(frame).map(|body| Self::Other { kind, body }),
        }
    }

    #[inline(always)]
    pub(crate) fn take_branch(kind: u8, frame: &mut &'a [u8]) -> Option<Self> {
        let (kind, top) = (kind & 0xe0, kind & 0x1f);
        let (tag, first): ([u8; 2], u32) = encoding::take(frame)?;
        let count: u8 = if kind == SYMBOL { 1 } else { encoding::take(frame)? };
        let height: u8 = if kind == NODES { encoding::take(frame)? } else { 0 };
        if count == 0 || height > top || first >= 1 << 24 {
            return None;
        }
        let span = Span { height, first, count: count.into(), top };
        let proof = frame.split_off(..span.proof_bytes())?;
        // Symbols fill the rest of the frame.
        let content = frame.split_off(..if kind == NODES { usize::from(count) * NODE_BYTES } else { frame.len() })?;
        Some(Self::Branch { tag, branch: Branch { span, proof, has_symbols: kind != NODES, content } })
    }
}
