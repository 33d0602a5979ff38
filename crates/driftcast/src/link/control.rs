//! The frames that two UDP links exchange beside the node's own, which never start with 0xF0 or more.

use super::cookie::Cookie;

/// The length of a challenge, and of the shortest poll. So a stranger is sent no more than it sent.
pub const FRAME_BYTES: usize = 9;
/// The length of a reply, up to the frame of the node's that may follow.
pub const REPLY_BYTES: usize = FRAME_BYTES + 1;
/// The longest pause that a keepalive can announce.
pub const LONGEST_PAUSE_US: u64 = !IS_QUIET as u64 * PAUSE_UNIT_US;
/// A reply gives this age for any that is greater.
pub const OLDEST_HEARTBEAT_US: u64 = u8::MAX as u64 * AGE_UNIT_US;

const CHALLENGE: u8 = 0xF0;
const ECHO: u8 = 0xF1;
const POLL: u8 = 0xF2;
const REPORT: u8 = 0xF3;
const REPLY: u8 = 0xF4;

/// The top bit of the byte that has a keepalive's pause.
const IS_QUIET: u8 = 0x80;
const PAUSE_UNIT_US: u64 = 4_000_000;
const AGE_UNIT_US: u64 = 16_000_000;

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
    /// A poll with terms in place of its padding, so an earlier release answers it with a report.
    Keepalive { id: u32, terms: Terms },
    /// The answer to a keepalive: a report, and how long ago its sender last got a new heartbeat.
    Reply { id: u32, received_bytes: u32, heartbeat_age_us: u64 },
}

/// All that a gateway needs to know of an idle truck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The longest time until the next keepalive.
    pub pause_us: u64,
    /// Whether the sender wants heartbeats only when it asks, and no reports while both ends know the same.
    pub is_quiet: bool,
    /// The [`Terms::digest_of`] what the sender knows.
    pub digest: [u8; 3],
    /// Asks for a heartbeat, if there is one with a higher counter than this.
    pub heartbeat_after: Option<u64>,
}

impl Terms {
    /// The part of a node's digest that a keepalive has room for.
    pub fn digest_of(digest: u32) -> [u8; 3] {
        let [_, low @ ..] = digest.to_be_bytes();
        low
    }
}

impl Control {
    /// `None` if the frame is of another kind, or malformed.
    pub fn parse(frame: &[u8]) -> Option<Self> {
        let (&[kind, a, b, c, d, e, f, g, h], rest) = frame.split_first_chunk::<FRAME_BYTES>()?;
        let (cookie, id) = ([a, b, c, d, e, f, g, h], u32::from_be_bytes([a, b, c, d]));
        let received_bytes = u32::from_be_bytes([e, f, g, h]);
        match (kind, rest) {
            (CHALLENGE, []) => Some(Self::Challenge(cookie)),
            (ECHO, []) => Some(Self::Echo(cookie)),
            (POLL, _) if e & !IS_QUIET == 0 || ![0, size_of::<u64>()].contains(&rest.len()) => {
                Some(Self::Poll { id, padded_to: frame.len() })
            }
            (POLL, _) => {
                let (pause_us, is_quiet) = (u64::from(e & !IS_QUIET) * PAUSE_UNIT_US, e & IS_QUIET != 0);
                let heartbeat_after = rest.first_chunk().copied().map(u64::from_be_bytes);
                Some(Self::Keepalive { id, terms: Terms { pause_us, is_quiet, digest: [f, g, h], heartbeat_after } })
            }
            (REPORT, []) => Some(Self::Report { id, received_bytes }),
            (REPLY, &[age, ..]) => {
                Some(Self::Reply { id, received_bytes, heartbeat_age_us: u64::from(age) * AGE_UNIT_US })
            }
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
            Self::Keepalive { id, terms } => {
                let pause = terms.pause_us.clamp(1, LONGEST_PAUSE_US).div_ceil(PAUSE_UNIT_US) as u8;
                let pause = if terms.is_quiet { pause | IS_QUIET } else { pause };
                let mut frame = [&[POLL], &id.to_be_bytes()[..], &[pause], &terms.digest].concat();
                frame.extend(terms.heartbeat_after.into_iter().flat_map(u64::to_be_bytes));
                frame
            }
            Self::Reply { id, received_bytes, heartbeat_age_us } => {
                let age = (heartbeat_age_us.min(OLDEST_HEARTBEAT_US) / AGE_UNIT_US) as u8;
                [&[REPLY], &id.to_be_bytes()[..], &received_bytes.to_be_bytes(), &[age]].concat()
            }
        }
    }

    /// Makes a keepalive of a poll, and leaves any other frame as it is.
    pub fn with_terms(self, terms: Terms) -> Self {
        if let Self::Poll { id, .. } = self { Self::Keepalive { id, terms } } else { self }
    }

    /// Makes a reply of a report, and leaves any other frame as it is.
    pub fn with_heartbeat_age(self, heartbeat_age_us: u64) -> Self {
        match self {
            Self::Report { id, received_bytes } => Self::Reply { id, received_bytes, heartbeat_age_us },
            other => other,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keepalives_and_replies_have_the_documented_bytes() {
        let terms = Terms { pause_us: 52_000_000, is_quiet: true, digest: [7, 8, 9], heartbeat_after: None };
        let asking = Terms { is_quiet: false, heartbeat_after: Some(0x0102), ..terms };
        let frames: [(Control, &[u8]); 3] = [
            (Control::Keepalive { id: 1, terms }, &[0xF2, 0, 0, 0, 1, 0x8D, 7, 8, 9]),
            (Control::Keepalive { id: 1, terms: asking }, &[0xF2, 0, 0, 0, 1, 0x0D, 7, 8, 9, 0, 0, 0, 0, 0, 0, 1, 2]),
            (
                Control::Reply { id: 1, received_bytes: 2, heartbeat_age_us: 48_000_000 },
                &[0xF4, 0, 0, 0, 1, 0, 0, 0, 2, 3],
            ),
        ];
        for (control, frame) in frames {
            assert_eq!((&control.to_frame()[..], Control::parse(frame)), (frame, Some(control)));
        }
    }
}
