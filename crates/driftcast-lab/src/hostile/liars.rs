//! The behaviours that abuse unsigned hints. Each has a repertoire of frames, and sends one of them at random.

use fastrand::Rng;

use super::lies::Edit::{self, *};
use super::lies::Source::{self, *};
use super::mimic::Mimic;
use super::script::{Cue, Lie, Rule};
use super::{Arsenal, Hostile};

/// A liar that wants silence stops repeating a request this long after it last heard one, which is beyond any floor.
const ECHO_US: u64 = 15_000_000;

/// Frames, each of which is a list of parts.
pub(super) type Repertoire = &'static [&'static [(Source, &'static [Edit])]];

/// Poses as a crowd of holders, and then gives nothing.
pub(super) const BLACK_HOLE: Repertoire = &[
    &[(FreshAdvert, &[NewNonce, NewestInventory, GivesAll])],
    &[(FreshAdvert, &[NewNonce, NewestInventory, GivesAll]), (Announcement, &[])],
    &[(FalseSymbols, &[FirstLabel])],
];

/// Repeats its neighbours' adverts and requests, changed to say that they need nothing, or something else.
pub(super) const IMPERSONATE: Repertoire = &[
    &[(Advert, &[]), (Request, &[NeedsNothing])],
    &[(Advert, &[]), (Request, &[AllSenders, Open, LongWindow])],
    &[(Advert, &[]), (Request, &[FalseSender, Closed, LongWindow])],
    &[(Advert, &[]), (Request, &[HasAll, Carried])],
    &[(Advert, &[]), (Request, &[OneBlock, NeedsAll])],
    &[(Advert, &[]), (AnyRequest, &[NeedsOne]), (Request, &[])],
    &[(Advert, &[NewDigest, NoHeartbeat, EmptyInventory, LacksAll])],
    &[(Advert, &[NewestInventory, LacksNothing])],
];

/// Asks without end for the largest payloads, of every holder at once.
pub(super) const GREEDY: Repertoire =
    &[&[(LargestRequest, &[])], &[(LargestRequest, &[AllSenders])], &[(CheckpointRequest, &[AllSenders])]];

/// Poses as a crowd that knows what its victim knows and has asked for what it wants, in ways that draw no answer.
pub(super) const ECHO: Repertoire = &[
    &[(StaleAdvert, &[NewNonce, NewestInventory])],
    &[(StaleAdvert, &[NewNonce]), (Request, &[FalseSender, Closed, LongWindow])],
    &[(StaleAdvert, &[NewNonce]), (Request, &[Open, HasAll])],
    &[(Advert, &[NewNonce, LacksNothing]), (Request, &[])],
];

/// Poses as a crowd of holders that are answering, with statements and symbols that nobody can use.
pub(super) const SILENCER: Repertoire = &[
    &[(FreshAdvert, &[NewNonce, NewestInventory, GivesAll]), (Statement, &[Mislabel])],
    &[(FreshAdvert, &[NewNonce, NewestInventory, GivesAll]), (Announcement, &[Partial, Pad])],
    &[(FalseSymbols, &[FirstLabel])],
    &[(GenuineSymbols, &[FirstLabel])],
    &[(Symbols, &[NewLabel])],
];

/// The repertoires as scripts that send without a pause, for a search to start from.
pub fn known_scripts() -> impl Iterator<Item = Vec<Rule>> {
    let rule = |frame: &&[(Source, &[Edit])]| {
        let parts = frame.iter().map(|(from, edits)| Lie { from: *from, edits: edits.to_vec() });
        Rule { on: Cue::Always, after_ms: 0, times: 1, parts: parts.collect() }
    };
    [BLACK_HOLE, IMPERSONATE, GREEDY, ECHO, SILENCER].into_iter().map(move |frames| frames.iter().map(rule).collect())
}

pub(super) struct Liar {
    repertoire: Repertoire,
    /// Whether it is out to keep devices quiet, and not to keep them busy.
    is_muzzle: bool,
    mimic: Mimic,
    asked_at_us: u64,
}

impl Liar {
    pub fn new(repertoire: Repertoire, is_muzzle: bool, mtu: usize, rng: Rng) -> Self {
        Self { repertoire, is_muzzle, mimic: Mimic::new(mtu, rng), asked_at_us: 0 }
    }
}

impl Hostile for Liar {
    fn overhear(&mut self, now_us: u64, frame: &[u8]) {
        self.mimic
            .overhear(frame, |cue| self.asked_at_us = if cue == Cue::Request { now_us } else { self.asked_at_us });
    }

    fn picks_its_moments(&self) -> bool {
        self.is_muzzle
    }

    fn frame<'a>(&'a mut self, now_us: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        for (source, edits) in self.repertoire[self.mimic.rng.usize(..self.repertoire.len())] {
            if *source != Request || !self.is_muzzle || now_us < self.asked_at_us + ECHO_US {
                self.mimic.write(*source, edits, arsenal, out);
            }
        }
        if out.is_empty() {
            self.mimic.write(Advert, &[NewNonce, NoInventory], arsenal, out);
        }
        out
    }
}
