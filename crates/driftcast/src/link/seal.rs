//! Seals: how a datagram shows that its sender hears the wire, since its source address may be forged. It has no I/O.
//!
//! The two ends share a random *word*, and end each datagram that asks for something with it. Statements and symbols are
//! verified anyway, so they go *bare*. A keepalive has the word in its id, so that an idle wire costs no more.
//! See `journal/seals.md`.

use driftcast_core::MIN_MTU;
use driftcast_core::wire::{self, Part, SEAL_BYTES};
use serde::{Deserialize, Serialize};

use super::control::{Control, PUSH_BYTES};
use super::cookie::Cookie;

/// The top four bits of the id of a poll whose sender knows seals. An earlier release's have them one time in 16.
const MARK: u32 = 0xA;
const MARK_SHIFT: u32 = 28;
/// The bits of a keepalive's id that are not the word's, and tell its reply from those of the keepalives before.
const SERIAL_BITS: u32 = 0xF;

/// The secret of one wire.
pub type Word = [u8; SEAL_BYTES];

/// How far one end has come in agreeing on a word. A gateway's file of rows has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seal {
    /// The peer may be of an earlier release, and only its address can be trusted.
    #[default]
    None,
    /// The peer has been offered the word, and has yet to use it.
    Offered(Word),
    /// This end uses the peer's word, and the peer has yet to show that it has noticed.
    Taken(Word),
    /// Both ends use it.
    Agreed(Word),
}

/// A poll's id, which asks for the offer of a word.
pub fn marked_id(random: u32) -> u32 {
    MARK << MARK_SHIFT | random >> (u32::BITS - MARK_SHIFT)
}

impl Seal {
    /// The word that goes with the reply to this keepalive, if one does.
    pub(super) fn offer(&mut self, id: u32) -> Option<Word> {
        match *self {
            _ if id >> MARK_SHIFT != MARK => None,
            Self::None => getrandom::u32()
                .ok()
                .map(|random| marked_id(random).to_be_bytes())
                .inspect(|&word| *self = Self::Offered(word)),
            Self::Offered(word) | Self::Taken(word) => Some(word),
            Self::Agreed(_) => None,
        }
    }

    /// The id of the reply to a keepalive. It is inverted to show that the word was recognised.
    pub(super) fn reply_id(&self, id: u32) -> u32 {
        if self.is_in(id) { !id } else { id }
    }

    /// The id of the poll that an answer is for.
    pub(super) fn poll_id(&self, answer_id: u32) -> u32 {
        if self.is_in(!answer_id) { !answer_id } else { answer_id }
    }

    /// Takes the answer to a poll of this end's. Ends that name each other both offer, and take the lower word.
    pub(super) fn hear_answer(&mut self, id: u32, offer: Option<Word>) {
        *self = match (*self, offer) {
            (Self::Offered(own), Some(word)) => Self::Taken(own.min(word)),
            (_, Some(word)) if offer != self.word() => Self::Taken(word),
            (Self::Taken(word), None) if self.is_in(!id) => Self::Agreed(word),
            // An earlier release has taken the peer's place.
            (Self::Taken(_) | Self::Agreed(_), None) if self.is_in(id) => Self::None,
            (same, _) => same,
        };
    }

    /// Takes the echo of a good cookie. One without a word is from a program that has started anew, and may be older.
    pub(super) fn hear_echo(&mut self, word: Option<Word>) {
        *self = word.map(Self::Agreed).or(self.word().map(Self::Offered)).unwrap_or_default();
    }

    /// The frame in a datagram from the peer's address, or `None` if it is to be treated as a stranger's.
    pub(super) fn open<'a>(&mut self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        if let Some(word) = self.word()
            && let Some(frame) = unsealed(datagram, word)
        {
            *self = Self::Agreed(word);
            return Some(frame);
        }
        (!self.is_agreed() || self.is_bare(datagram)).then_some(datagram)
    }

    /// What must follow a frame to the peer. A keepalive and its reply need nothing but their id.
    pub(super) fn trailer(&self, frame: &[u8]) -> &[u8] {
        let (Self::Taken(word) | Self::Agreed(word)) = self else { return &[] };
        if is_data(frame)
            || matches!(
                Control::parse(frame),
                Some(Control::Keepalive { .. } | Control::Reply { .. } | Control::UsualEcho(..))
            )
        {
            &[]
        } else {
            word
        }
    }

    /// The answer to a challenge, from an end whose limits may be the usual ones. It still needs its trailer.
    pub(super) fn echo(&self, cookie: Cookie, is_usual: bool) -> Control {
        match *self {
            Self::Taken(word) | Self::Agreed(word) if is_usual => Control::UsualEcho(cookie, word),
            _ => Control::Echo(cookie),
        }
    }

    /// The id that a keepalive must have, if this end uses a word.
    pub(super) fn keepalive_id(&self, serial: u32) -> Option<u32> {
        let (Self::Taken(word) | Self::Agreed(word)) = *self else { return None };
        Some(keepalive_id(word, serial))
    }

    /// Whether a frame is accepted without the agreed word, and so does not show that the peer is there. A push goes
    /// without it only for lack of room.
    pub(super) fn is_bare(&self, frame: &[u8]) -> bool {
        self.is_agreed()
            && match Control::parse(frame) {
                Some(Control::Push { .. }) => frame.len() + SEAL_BYTES > MIN_MTU && is_data(&frame[PUSH_BYTES..]),
                _ => is_data(frame),
            }
    }

    pub(super) fn is_agreed(&self) -> bool {
        matches!(self, Self::Agreed(_))
    }

    fn is_in(&self, id: u32) -> bool {
        self.word().is_some_and(|word| id == keepalive_id(word, id))
    }

    fn word(&self) -> Option<Word> {
        if let Self::Offered(word) | Self::Taken(word) | Self::Agreed(word) = *self { Some(word) } else { None }
    }
}

fn keepalive_id(word: Word, serial: u32) -> u32 {
    u32::from_be_bytes(word) & !SERIAL_BITS | serial & SERIAL_BITS
}

/// The frame in a datagram that has the word.
fn unsealed(datagram: &[u8], word: Word) -> Option<&[u8]> {
    match Control::parse(datagram) {
        Some(Control::Keepalive { id, .. }) => (id == keepalive_id(word, id)).then_some(datagram),
        _ => datagram.strip_suffix(&word),
    }
}

/// Whether a datagram that lacks the word may be from a program that has taken the address over, and wants to get in.
pub(super) fn is_knock(datagram: &[u8]) -> bool {
    matches!(
        Control::parse(datagram),
        Some(
            Control::Poll { .. }
                | Control::Keepalive { .. }
                | Control::Echo(_)
                | Control::SealedEcho(..)
                | Control::UsualEcho(..)
        )
    )
}

/// Whether a frame has only parts that the node verifies.
fn is_data(frame: &[u8]) -> bool {
    let is_verified = |part| match part {
        Part::Head(_) | Part::Piece(_) | Part::Shard(_) | Part::Branch { .. } | Part::Fountain { .. } => true,
        Part::Label(_) | Part::Skipped => true,
        Part::Advert(_) | Part::Request(_) | Part::PeerState(_) | Part::Subscription(_) => false,
        Part::Slice(_) | Part::Chopped => false,
    };
    let mut parts = wire::parts(frame).peekable();
    parts.peek().is_some() && parts.all(is_verified)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealed(seal: Seal, frame: &[u8]) -> Vec<u8> {
        [frame, seal.trailer(frame)].concat()
    }

    #[test]
    fn once_a_word_has_been_used_only_an_echo_ends_the_need_for_it() {
        let (mut gateway, mut truck) = (Seal::None, Seal::None);
        let poll = Control::Poll { id: 1, padded_to: 0 }.to_frame();
        assert_eq!(gateway.offer(1), None);
        truck.hear_answer(marked_id(1), gateway.offer(marked_id(1)));
        assert_eq!(gateway.open(&poll), Some(&poll[..]), "the offer may have gone to an earlier release");
        assert_eq!(gateway.open(&sealed(truck, &poll)), Some(&poll[..]));
        truck.hear_answer(gateway.reply_id(truck.keepalive_id(2).unwrap()), None);
        assert_eq!((gateway.open(&poll), truck.open(&poll)), (None, None));
        assert!(gateway.open(&[3, 1, 7]).is_some(), "a statement is verified anyway");
        assert_eq!(gateway.open(&[3, 1, 7, 0x11, 0]), None, "a hint cannot hide behind one");
        gateway.hear_echo(None);
        assert_eq!((gateway.open(&poll), sealed(gateway, &poll)), (Some(&poll[..]), poll.clone()));
    }

    #[test]
    fn a_keepalive_shows_the_word_at_no_cost_and_draws_another_from_a_peer_that_lacks_it() {
        let (mut gateway, mut truck, mut restarted) = (Seal::None, Seal::None, Seal::None);
        let keepalive = |id: u32| [&[0xF2][..], &id.to_be_bytes(), &[13, 7, 8, 9]].concat();
        truck.hear_answer(marked_id(1), gateway.offer(marked_id(1)));
        let id = truck.keepalive_id(21).unwrap();
        assert_eq!(gateway.open(&sealed(truck, &keepalive(id))), Some(&keepalive(id)[..]));
        assert_eq!(gateway.open(&keepalive(id ^ 0x10)), None);
        truck.hear_answer(gateway.reply_id(id), None);
        assert_eq!((truck, truck.poll_id(gateway.reply_id(id))), (gateway, id));
        let mut at_an_earlier_release = truck;
        at_an_earlier_release.hear_answer(id, None);
        assert_eq!(at_an_earlier_release, Seal::None);
        truck.hear_answer(id, restarted.offer(id));
        assert_eq!(Some(truck), restarted.word().map(Seal::Taken));
    }

    #[test]
    fn ends_whose_offers_cross_take_one_word() {
        let mut ends = [Seal::None; 2];
        let [first, second] = ends.each_mut().map(|end| end.offer(marked_id(1)));
        ends[0].hear_answer(marked_id(1), second);
        ends[1].hear_answer(marked_id(1), first);
        assert!(matches!(ends, [Seal::Taken(one), Seal::Taken(other)] if one == other));
    }
}
