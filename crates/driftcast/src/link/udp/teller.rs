//! When a truck tells a gateway of its gaps: only once it has been asked, and then whenever they change. It has no I/O.

use driftcast_core::node::Gaps;
use driftcast_core::wire::{Part, parts};

#[derive(Default)]
pub struct Teller {
    /// Whether the gateway has ever asked, and whether the next keepalive must tell even if nothing has changed.
    is_counted: bool,
    is_owed: bool,
    /// What the gateway is known to have heard.
    heard: Option<Gaps>,
    /// What the last keepalive told, until that is answered.
    sent: Option<Gaps>,
    /// What the gateway has last heard of the classes that the node takes.
    lasting: Option<Gaps>,
}

impl Teller {
    /// A question that follows an answer waits for the next keepalive, so no gateway can draw them without end.
    pub fn hear_reply(&mut self, asks: bool) {
        self.lasting = self.sent.as_ref().map(Gaps::lasting).or(self.lasting.take().filter(|_| !asks));
        self.heard = self.sent.take().or(self.heard.take().filter(|_| !asks));
        (self.is_counted, self.is_owed) = (self.is_counted || asks, self.is_owed || asks);
    }

    /// `Some` if the gateway should soon be told, with whether that presses: a rejection, or the end of the last gap.
    /// An issuer's answer presses too, since it passes for a truck that has everything until then.
    pub fn news(&self, gaps: impl FnOnce() -> Gaps) -> Option<bool> {
        let told = self.sent.as_ref().or(self.heard.as_ref());
        let gaps = self.is_counted.then(gaps).filter(|gaps| told != Some(gaps))?;
        Some(gaps.has_rejection() || gaps.is_issuers() || (gaps.is_current() && !self.is_owed))
    }

    /// What to tell with the keepalive that is being sent.
    pub fn send(&mut self, gaps: impl FnOnce() -> Gaps) -> Option<&Gaps> {
        self.sent = self.is_counted.then(gaps).filter(|gaps| self.is_owed || self.heard.as_ref() != Some(gaps));
        self.heard.take_if(|_| self.sent.is_some());
        self.is_owed = false;
        self.sent.as_ref()
    }

    /// What to tell with an acknowledgement, which would otherwise mean that the release is active.
    pub fn acknowledge(&mut self, gaps: impl FnOnce() -> Gaps) -> Option<Gaps> {
        let gaps = self.is_counted.then(gaps).filter(|gaps| !gaps.is_current())?;
        (self.sent, self.heard, self.is_owed) = (None, None, false);
        Some(gaps)
    }

    /// The gateway reads the node's adverts too, and the node does not always send one when its last gap closes.
    pub fn note_frame(&mut self, frame: &[u8], gaps: impl FnOnce() -> Gaps) {
        let Some(Part::Advert(advert)) = self.is_counted.then(|| parts(frame).nth(1)).flatten() else { return };
        if advert.is_current != self.sent.as_ref().or(self.heard.as_ref()).is_some_and(Gaps::is_current) {
            let is_implied = |gaps: &Gaps| gaps.is_empty() || self.lasting.as_ref() == Some(gaps);
            (self.sent, self.heard) = (None, advert.is_current.then(gaps).filter(is_implied));
            // The advert may be lost.
            self.is_owed = advert.is_current;
        }
    }

    /// What to tell with a probe, which must stay small. Its digest alone would pass for all being active, so for gaps that
    /// the gateway has not heard it says that they are unknown. Its reply does not show that the last keepalive came.
    pub fn probe(&mut self, gaps: impl FnOnce() -> Gaps) -> Option<Gaps> {
        self.sent = None;
        self.is_counted.then(gaps).filter(|gaps| !gaps.is_current() && self.heard.as_ref() != Some(gaps))?;
        self.heard = None;
        Some(Gaps::default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_go_until_they_are_heard_and_endless_questions_hurry_one_keepalive() {
        let (mut teller, gaps) = (Teller::default(), Gaps::default);
        teller.hear_reply(false);
        assert!(teller.news(gaps).is_none() && teller.send(gaps).is_none());
        teller.hear_reply(true);
        assert!(teller.news(gaps).is_some() && teller.send(gaps).is_some());
        assert_eq!(teller.probe(gaps), Some(Gaps::default()));
        teller.hear_reply(false);
        assert!(teller.news(gaps).is_some() && teller.send(gaps).is_some());
        for asks in [true, true, false] {
            teller.hear_reply(asks);
            assert_eq!((teller.news(gaps), teller.send(gaps).is_some()), (None, asks));
        }
    }

    #[test]
    fn an_issuer_answers_the_first_question_at_once_and_no_later_one() {
        let (mut teller, gaps) = (Teller::default(), || Gaps::take(&mut &[1, 0, 0, 0, 0, 0, 1, 2][..]).unwrap());
        assert!(gaps().is_issuers());
        teller.hear_reply(true);
        assert_eq!((teller.news(gaps), teller.news(Gaps::default)), (Some(true), Some(false)));
        teller.send(gaps);
        teller.hear_reply(true);
        assert_eq!(teller.news(gaps), None);
    }
}
