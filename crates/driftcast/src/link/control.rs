//! The frames that two UDP links exchange beside the node's own, which never start with 0xF0 or more.

use driftcast_core::node::Gaps;

use super::cookie::Cookie;
use super::seal::Word;

/// The length of a challenge, and of the shortest poll. So a stranger is sent no more than it sent.
pub const FRAME_BYTES: usize = 9;
/// The length of a reply, up to the frame of the node's that may follow.
pub const REPLY_BYTES: usize = FRAME_BYTES + 1;
/// The length of a push, up to the frame of the node's that follows.
pub const PUSH_BYTES: usize = FRAME_BYTES + 1;
/// The longest pause that a keepalive can announce.
pub const LONGEST_PAUSE_US: u64 = !IS_QUIET as u64 * PAUSE_UNIT_US;
/// A reply gives this age for any that is greater.
pub const OLDEST_HEARTBEAT_US: u64 = !IS_CROWDED as u64 * AGE_UNIT_US;

const CHALLENGE: u8 = 0xF0;
const ECHO: u8 = 0xF1;
const POLL: u8 = 0xF2;
const REPORT: u8 = 0xF3;
const REPLY: u8 = 0xF4;
const PUSH: u8 = 0xF5;
const ACK: u8 = 0xF6;
const GAPS: u8 = 0xF7;
const USUAL_ECHO: u8 = 0xF8;
const PICKS: u8 = 0xF9;
const WAIT: u8 = 0xFA;
const INQUIRY: u8 = 0xFB;
/// After a reply, this asks for gaps. A node takes it for padding.
const ASKS: u8 = 0;
/// After that, this goes before a word that is offered. A node takes both for a part of a later format.
const OFFER: [u8; 2] = [0x0F, size_of::<Word>() as u8];

/// The top bit of the byte that has a keepalive's pause.
const IS_QUIET: u8 = 0x80;
/// The top bit of the byte that has a reply's age.
const IS_CROWDED: u8 = 0x80;
const PAUSE_UNIT_US: u64 = 4_000_000;
const AGE_UNIT_US: u64 = 16_000_000;
const WAIT_UNIT_US: u64 = 62_500;
/// A guest is forgotten this long after its keepalive was due.
const GRACE_US: u64 = 250_000_000;
/// The pause of a guest that has announced none.
pub(super) const USUAL_PAUSE_US: u64 = 50_000_000;
/// The frame size and the rate of a two-way link whose options name neither.
pub(super) const USUAL_MTU: usize = 1_400;
pub(super) const USUAL_RATE_BPS: u64 = 10_000_000_000;
/// Both ends count each frame with IPv4's headers, since an address translator may change the real ones.
pub(super) const HEADER_BYTES: usize = 28;

/// Names a push to one address, and shows that whoever acknowledges it hears that address.
pub type Token = [u8; 8];
/// The part of a node's digest that these frames have room for.
pub type Digest = [u8; 3];

/// How long a guest that has announced this pause may be silent.
pub(super) fn lease_us(pause_us: u64) -> u64 {
    pause_us.clamp(USUAL_PAUSE_US, LONGEST_PAUSE_US) + GRACE_US
}

/// Adds a frame of the node's to the count that reports give.
pub(super) fn count_frame(received_bytes: u32, len: usize) -> u32 {
    received_bytes.wrapping_add((len + HEADER_BYTES) as u32)
}

/// A frame that the node never sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Control {
    /// Sent to an unknown address, which must echo the cookie to be served.
    Challenge(Cookie),
    /// The answer to a challenge, without its seal. A new wire of 0.2.0 has none.
    Echo(Cookie),
    /// The same with its seal, which sets the wire's word.
    SealedEcho(Cookie, Word),
    /// A sealed echo from an end that need not be called to state its frame size and rate. They are the usual ones, or
    /// its greeting follows.
    UsualEcho(Cookie, Word),
    /// Draws a report from a peer that knows us, and a challenge from one that does not.
    Poll { id: u32, padded_to: usize },
    /// The answer to a poll. The count of bytes wraps.
    Report { id: u32, received_bytes: u32 },
    /// A poll with terms in place of its padding.
    Keepalive { id: u32, terms: Terms },
    /// The answer to a keepalive: a report, and the age of its sender's newest heartbeat. A *crowded* gateway
    /// has thousands of idle guests, and is not to be told by each of them what another gateway has pushed.
    Reply { id: u32, received_bytes: u32, heartbeat_age_us: u64, is_crowded: bool },
    /// Goes before each of the `count` frames, up to 15, that bring a guest to its gateway's state.
    Push { token: Token, index: u8, count: u8 },
    /// The answer to a whole push, with what its sender then knows.
    Ack { token: Token, digest: Digest },
    /// Goes before the bytes of a truck's [`Picks`](super::picks::Picks).
    Picks,
    /// A crowded gateway has heard the truck, whose node should send nothing for this long, or until it is pushed to.
    Wait { pause_us: u64 },
    /// Draws a reply, which is as long, from a gateway that does not know us and need keep nothing.
    Inquiry { id: u32 },
}

/// All that a gateway needs to know of an idle truck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The longest time until the next keepalive.
    pub pause_us: u64,
    /// Whether the sender wants heartbeats only when it asks, and no reports while both ends know the same.
    pub is_quiet: bool,
    /// Whether the sender counts its bytes, and so wants no routine release's symbols unasked. A quiet one always does.
    pub is_metered: bool,
    /// The [`Terms::digest_of`] what the sender knows.
    pub digest: Digest,
    /// Asks for a heartbeat, if there is one with a higher counter than this.
    pub heartbeat_after: Option<u64>,
}

impl Terms {
    /// The part of a node's digest that a keepalive has room for.
    pub fn digest_of(digest: u32) -> Digest {
        let [_, low @ ..] = digest.to_be_bytes();
        low
    }
}

impl Control {
    /// `None` if the frame is of another kind, or malformed.
    pub fn parse(frame: &[u8]) -> Option<Self> {
        let frame = match *frame {
            [PICKS, ..] => return Some(Self::Picks),
            [WAIT, pause] => return Some(Self::Wait { pause_us: u64::from(pause) * WAIT_UNIT_US }),
            _ => split_gaps(frame).map_or(frame, |(_, rest)| rest),
        };
        let (&[kind, a, b, c, d, e, f, g, h], rest) = frame.split_first_chunk::<FRAME_BYTES>()?;
        let (cookie, id) = ([a, b, c, d, e, f, g, h], u32::from_be_bytes([a, b, c, d]));
        let received_bytes = u32::from_be_bytes([e, f, g, h]);
        match (kind, rest) {
            (CHALLENGE, []) => Some(Self::Challenge(cookie)),
            // A seal has been taken off the second.
            (ECHO | USUAL_ECHO, []) => Some(Self::Echo(cookie)),
            (ECHO, &[i, j, k, l]) => Some(Self::SealedEcho(cookie, [i, j, k, l])),
            (USUAL_ECHO, &[i, j, k, l]) => Some(Self::UsualEcho(cookie, [i, j, k, l])),
            (POLL, _) if e & !IS_QUIET == 0 || !may_end_keepalive(rest, e & IS_QUIET != 0) => {
                Some(Self::Poll { id, padded_to: frame.len() })
            }
            (POLL, _) => {
                let (pause_us, is_quiet) = (u64::from(e & !IS_QUIET) * PAUSE_UNIT_US, e & IS_QUIET != 0);
                let is_metered = is_quiet || rest.len() % 2 == 1;
                let heartbeat_after = rest.first_chunk().copied().map(u64::from_be_bytes);
                Some(Self::Keepalive {
                    id,
                    terms: Terms { pause_us, is_quiet, is_metered, digest: [f, g, h], heartbeat_after },
                })
            }
            (INQUIRY, [0]) if received_bytes == 0 => Some(Self::Inquiry { id }),
            (REPORT, []) => Some(Self::Report { id, received_bytes }),
            (REPLY, &[age, ..]) => Some(Self::Reply {
                id,
                received_bytes,
                heartbeat_age_us: u64::from(age & !IS_CROWDED) * AGE_UNIT_US,
                is_crowded: age & IS_CROWDED != 0,
            }),
            (PUSH, &[place, ..]) if place >> 4 < place & 0x0F => {
                Some(Self::Push { token: cookie, index: place >> 4, count: place & 0x0F })
            }
            (ACK, &[i, j, k]) => Some(Self::Ack { token: cookie, digest: [i, j, k] }),
            _ => None,
        }
    }

    /// The frame that [`Self::parse`] reads.
    pub fn to_frame(self) -> Vec<u8> {
        let mut frame = Vec::with_capacity(2 * FRAME_BYTES);
        self.write(&mut frame);
        frame
    }

    /// Appends that frame to `out`.
    pub fn write(self, out: &mut Vec<u8>) {
        let mut put = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
        match self {
            Self::Challenge(cookie) => put(&[&[CHALLENGE], &cookie]),
            Self::Echo(cookie) => put(&[&[ECHO], &cookie]),
            Self::SealedEcho(cookie, word) => put(&[&[ECHO], &cookie, &word]),
            Self::UsualEcho(cookie, word) => put(&[&[USUAL_ECHO], &cookie, &word]),
            Self::Poll { id, padded_to } => {
                put(&[&[POLL], &id.to_be_bytes(), &[0; 4], &vec![0; padded_to.saturating_sub(FRAME_BYTES)]]);
            }
            Self::Report { id, received_bytes } => put(&[&[REPORT], &id.to_be_bytes(), &received_bytes.to_be_bytes()]),
            Self::Keepalive { id, terms } => {
                let pause = terms.pause_us.clamp(1, LONGEST_PAUSE_US).div_ceil(PAUSE_UNIT_US) as u8;
                let pause = if terms.is_quiet { pause | IS_QUIET } else { pause };
                put(&[&[POLL], &id.to_be_bytes(), &[pause], &terms.digest]);
                terms.heartbeat_after.inspect(|after| put(&[&after.to_be_bytes()]));
                put(&[if terms.is_metered && !terms.is_quiet { &[0] } else { &[] }]);
            }
            Self::Reply { id, received_bytes, heartbeat_age_us, is_crowded } => {
                let age = (heartbeat_age_us.min(OLDEST_HEARTBEAT_US) / AGE_UNIT_US) as u8;
                let age = if is_crowded { age | IS_CROWDED } else { age };
                put(&[&[REPLY], &id.to_be_bytes(), &received_bytes.to_be_bytes(), &[age]]);
            }
            Self::Push { token, index, count } => put(&[&[PUSH], &token, &[index << 4 | count]]),
            Self::Ack { token, digest } => put(&[&[ACK], &token, &digest]),
            Self::Inquiry { id } => put(&[&[INQUIRY], &id.to_be_bytes(), &[0; 5]]),
            Self::Picks => put(&[&[PICKS]]),
            Self::Wait { pause_us } => put(&[&[WAIT, (pause_us / WAIT_UNIT_US).min(u8::MAX.into()) as u8]]),
        }
    }

    /// Its frame. If it is a reply, that ends with the first of `frames`, which is taken out, if both fit in `mtu`. A reply
    /// also `asks` for gaps, and has the `offer` of a word.
    pub(super) fn with_first_of(
        self,
        frames: &mut Vec<Vec<u8>>,
        mtu: usize,
        asks: bool,
        offer: Option<Word>,
    ) -> Vec<u8> {
        let mut frame = self.to_frame();
        if !matches!(self, Self::Reply { .. }) {
            return frame;
        }
        frame.extend(asks.then_some(ASKS));
        offer.inspect(|word| frame.extend(OFFER.iter().chain(word)));
        if frames.first().is_some_and(|first| frame.len() + first.len() <= mtu) {
            frame.extend(frames.remove(0));
        }
        frame
    }

    /// Makes a keepalive of a poll, and leaves any other frame as it is.
    pub fn with_terms(self, terms: Terms) -> Self {
        if let Self::Poll { id, .. } = self { Self::Keepalive { id, terms } } else { self }
    }

    /// Makes a reply of a report, and leaves any other frame as it is.
    pub fn into_reply(self, heartbeat_age_us: u64, is_crowded: bool) -> Self {
        match self {
            Self::Report { id, received_bytes } => Self::Reply { id, received_bytes, heartbeat_age_us, is_crowded },
            other => other,
        }
    }
}

/// Whether a reply asks for gaps, and what follows that.
pub fn after_reply(frame: &[u8]) -> (bool, &[u8]) {
    let rest = frame.get(REPLY_BYTES..).unwrap_or_default();
    rest.strip_prefix(&[ASKS]).map_or((false, rest), |rest| (true, rest))
}

/// The word that is offered at the start of what [`after_reply`] leaves, and the frame of the node's that follows.
pub fn split_offer(rest: &[u8]) -> (Option<Word>, &[u8]) {
    let offer = rest.strip_prefix(&OFFER).and_then(<[u8]>::split_first_chunk);
    offer.map_or((None, rest), |(word, frame)| (Some(*word), frame))
}

/// Starts a frame with gaps. A keepalive or an acknowledgement must follow.
pub fn write_gaps(gaps: &Gaps, out: &mut Vec<u8>) {
    out.push(GAPS);
    gaps.write(out);
}

/// The gaps that a frame starts with, and what follows them.
pub fn split_gaps(frame: &[u8]) -> Option<(Gaps, &[u8])> {
    let mut rest = frame.strip_prefix(&[GAPS])?;
    Gaps::take(&mut rest).filter(|_| matches!(rest, [POLL | ACK, ..])).map(|gaps| (gaps, rest))
}

/// A counter may follow a keepalive's digest, and then a zero that says that a sender which is not quiet is metered.
fn may_end_keepalive(rest: &[u8], is_quiet: bool) -> bool {
    let end = rest.get(size_of::<u64>()..).unwrap_or(rest);
    end.is_empty() || (end == [0] && !is_quiet)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_trucks_frames_have_the_documented_bytes() {
        let terms =
            Terms { pause_us: 52_000_000, is_quiet: true, is_metered: true, digest: [7, 8, 9], heartbeat_after: None };
        let asking = Terms { is_quiet: false, is_metered: false, heartbeat_after: Some(0x0102), ..terms };
        let frames: [(Control, &[u8]); 6] = [
            (
                Control::Keepalive { id: 1, terms: Terms { is_quiet: false, ..terms } },
                &[0xF2, 0, 0, 0, 1, 0x0D, 7, 8, 9, 0],
            ),
            (Control::Push { token: [5; 8], index: 1, count: 2 }, &[0xF5, 5, 5, 5, 5, 5, 5, 5, 5, 0x12]),
            (Control::Ack { token: [5; 8], digest: [7, 8, 9] }, &[0xF6, 5, 5, 5, 5, 5, 5, 5, 5, 7, 8, 9]),
            (Control::Keepalive { id: 1, terms }, &[0xF2, 0, 0, 0, 1, 0x8D, 7, 8, 9]),
            (Control::Keepalive { id: 1, terms: asking }, &[0xF2, 0, 0, 0, 1, 0x0D, 7, 8, 9, 0, 0, 0, 0, 0, 0, 1, 2]),
            (
                Control::Reply { id: 1, received_bytes: 2, heartbeat_age_us: 48_000_000, is_crowded: true },
                &[0xF4, 0, 0, 0, 1, 0, 0, 0, 2, 0x83],
            ),
        ];
        for (control, frame) in frames {
            assert_eq!((&control.to_frame()[..], Control::parse(frame)), (frame, Some(control)));
        }
    }
}
