//! The frames that two UDP links exchange beside the node's own, which never start with 0xF0 or more.

use super::cookie::Cookie;

/// The length of each, unless a poll is padded. So no answer is longer than the frame that drew it.
pub const FRAME_BYTES: usize = 9;

const CHALLENGE: u8 = 0xF0;
const ECHO: u8 = 0xF1;
const POLL: u8 = 0xF2;
const REPORT: u8 = 0xF3;

/// A frame that the node never sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Control {
    /// Sent to an unknown address, which must echo the cookie to be served.
    Challenge(Cookie),
    /// The answer to a challenge.
    Echo(Cookie),
    /// Draws a report from a peer that knows us, and a challenge from one that does not.
    Poll { id: u32, padded_to: usize },
    /// The answer to a poll. The count of bytes wraps.
    Report { id: u32, received_bytes: u32 },
}

impl Control {
    /// `None` if the frame is of another kind, or malformed.
    pub fn parse(frame: &[u8]) -> Option<Self> {
        let (&[kind, a, b, c, d, e, f, g, h], padding) = frame.split_first_chunk::<FRAME_BYTES>()?;
        let (cookie, id) = ([a, b, c, d, e, f, g, h], u32::from_be_bytes([a, b, c, d]));
        match (kind, padding) {
            (CHALLENGE, []) => Some(Self::Challenge(cookie)),
            (ECHO, []) => Some(Self::Echo(cookie)),
            (POLL, _) => Some(Self::Poll { id, padded_to: frame.len() }),
            (REPORT, []) => Some(Self::Report { id, received_bytes: u32::from_be_bytes([e, f, g, h]) }),
            _ => None,
        }
    }

    /// The frame that [`Self::parse`] reads.
    pub fn to_frame(self) -> Vec<u8> {
        match self {
            Self::Challenge(cookie) => [&[CHALLENGE], &cookie[..]].concat(),
            Self::Echo(cookie) => [&[ECHO], &cookie[..]].concat(),
            Self::Poll { id, padded_to } => {
                let mut frame = [&[POLL], &id.to_be_bytes()[..]].concat();
                frame.resize(padded_to.max(FRAME_BYTES), 0);
                frame
            }
            Self::Report { id, received_bytes } => {
                [&[REPORT], &id.to_be_bytes()[..], &received_bytes.to_be_bytes()].concat()
            }
        }
    }
}
