//! From heads and pieces to checked statements. These are steps 1 to 5 of "Accepting a statement" in `docs/protocol.md`.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use driftcast_base::{Uptime, Version};
use driftcast_format::statement::{Assembly, Checked, Head, Kind, Trust};

use crate::Counters;
use crate::state::{State, Topic};

/// This many heads that have failed, or changed nothing, are known without another signature check.
const KEPT_MARKS: usize = 32;
/// A head whose pieces are withheld keeps lower ones out for this long.
const TURN_US: u64 = 60_000_000;

/// The end of a head's stamp, which tells it from every other.
type Mark = [u8; 8];

#[derive(Default)]
pub struct Admission {
    /// At most one for each topic.
    assemblies: Vec<Assembly<Checked>>,
    /// In step with those: the topic, and when the head came.
    begun: Vec<(Topic, Uptime)>,
    /// The heads that need no further look, newest first.
    settled: VecDeque<Mark>,
}

/// What became of a head or a piece.
pub enum Outcome {
    Nothing,
    /// Its stamp or signature is false. The rest of its frame is then dropped, so that a frame costs one check at most.
    Forged,
    TooLong(Topic, Version),
    Whole(Topic, Checked),
}

fn mark(work: [u8; 32]) -> Mark {
    core::array::from_fn(|place| work[24 + place])
}

impl Admission {
    pub fn hear_head(&mut self, state: &State, counters: &mut Counters, now: Uptime, bytes: &[u8]) -> Outcome {
        let Ok(head) = Head::parse(bytes) else { return Outcome::Nothing };
        let Some(topic) = state.news_in(&head).filter(|topic| self.has_turn(*topic, &head, now)) else {
            return Outcome::Nothing;
        };
        let trust: &Trust = &state.trust;
        let Some(work) = trust.stamp_bits_of(&head).ok().and_then(|bits| head.stamp(bits)) else {
            return Outcome::Forged;
        };
        if self.settled.contains(&mark(work)) {
            return Outcome::Nothing;
        }
        counters.signature_checks = counters.signature_checks.wrapping_add(1);
        let Ok(assembly) = trust.check_head(&head) else {
            self.settle(&head);
            return Outcome::Forged;
        };
        self.begun.iter().position(|(own, _)| *own == topic).map(|place| self.remove(place));
        self.assemblies.push(assembly);
        self.begun.push((topic, now));
        self.review(self.begun.len() - 1)
    }

    pub fn hear_piece(&mut self, piece: &[u8]) -> Outcome {
        let place = if self.assemblies.is_empty() { None } else { Assembly::offer(&mut self.assemblies, piece) };
        place.map_or(Outcome::Nothing, |place| self.review(place))
    }

    /// Whether a head may take the place of its topic's open one. Only a higher one may at once, so that replays buy no
    /// signature checks. Any root may, or one stolen root key could keep the true root out.
    fn has_turn(&self, topic: Topic, head: &Head<'_>, now: Uptime) -> bool {
        let mut open = self.assemblies.iter().zip(&self.begun).filter(|(_, (own, _))| *own == topic);
        open.all(|(assembly, (_, since))| {
            Head::parse(assembly.head()).is_ok_and(|open| {
                !open.is_like(head)
                    && (head.kind == Kind::Root || head.version > open.version || now.since(*since) > TURN_US)
            })
        })
    }

    /// Gives up an assembly that is whole or too long.
    fn review(&mut self, place: usize) -> Outcome {
        let (assembly, (topic, _)) = (&self.assemblies[place], self.begun[place]);
        if assembly.len_bytes() > topic.max_bytes() {
            let assembly = self.remove(place);
            let head = Head::parse(assembly.head()).inspect(|head| self.settle(head));
            return head.map_or(Outcome::Nothing, |head| Outcome::TooLong(topic, head.version));
        }
        let whole = assembly.is_whole().then(|| self.remove(place)).and_then(Assembly::<Checked>::finish);
        whole.map_or(Outcome::Nothing, |statement| Outcome::Whole(topic, statement))
    }

    fn remove(&mut self, place: usize) -> Assembly<Checked> {
        self.begun.remove(place);
        self.assemblies.remove(place)
    }

    /// Notes a head that would pass for news again, and change nothing.
    pub fn settle(&mut self, head: &Head<'_>) {
        self.settled.truncate(KEPT_MARKS - 1);
        self.settled.push_front(mark(head.work()));
    }
}
