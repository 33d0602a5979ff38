//! The behaviours that abuse unsigned hints. Each has a repertoire of frames, and sends one of them at random.

use fastrand::Rng;

use super::lies::Edit::{self, *};
use super::lies::Source::{self, *};
use super::mimic::Mimic;
use super::script::{Cue, Lie, Rule};
use super::{Arsenal, Hostile};

/// A liar that wants silence stops repeating a request this long after it last heard one, which is beyond any timer's
/// deadline.
const ECHO_US: u64 = 15_000_000;

/// Frames, each with the least milliseconds between two of its kind, and its parts.
pub(super) type Repertoire = &'static [(u32, &'static [(Source, &'static [Edit])])];

/// Poses as a crowd of holders, and then gives nothing.
pub(super) const BLACK_HOLE: Repertoire = &[
    (0, &[(FreshAdvert, &[NewNonce, NewestInventory, GivesAll])]),
    (0, &[(FreshAdvert, &[NewNonce, NewestInventory, GivesAll]), (Announcement, &[])]),
    (0, &[(FalseSymbols, &[FirstLabel])]),
];

/// Repeats its neighbours' adverts and requests, changed to say that they need nothing, or something else.
pub(super) const IMPERSONATE: Repertoire = &[
    (0, &[(Advert, &[]), (Request, &[NeedsNothing])]),
    (0, &[(Advert, &[]), (Request, &[AllSenders, Open, LongWindow])]),
    (0, &[(Advert, &[]), (Request, &[FalseSender, Closed, LongWindow])]),
    (0, &[(Advert, &[]), (Request, &[HasAll, Carried])]),
    (0, &[(Advert, &[]), (Request, &[OneBlock, NeedsAll])]),
    (0, &[(Advert, &[]), (AnyRequest, &[NeedsOne]), (Request, &[])]),
    (0, &[(Advert, &[NewDigest, NoHeartbeat, EmptyInventory, LacksAll])]),
    (0, &[(Advert, &[NewestInventory, LacksNothing])]),
];

/// Asks without end for the largest payloads, of every holder at once.
pub(super) const GREEDY: Repertoire = &[
    (0, &[(LargestRequest, &[])]),
    (0, &[(LargestRequest, &[AllSenders])]),
    (0, &[(CheckpointRequest, &[AllSenders])]),
];

/// Poses as a crowd that knows what its victim knows and has asked for what it wants, in ways that draw no answer.
pub(super) const ECHO: Repertoire = &[
    (0, &[(StaleAdvert, &[NewNonce, NewestInventory])]),
    (0, &[(StaleAdvert, &[NewNonce]), (Request, &[FalseSender, Closed, LongWindow])]),
    (0, &[(StaleAdvert, &[NewNonce]), (Request, &[Open, HasAll])]),
    (0, &[(Advert, &[NewNonce, LacksNothing]), (Request, &[])]),
];

/// Poses as a crowd of holders that are answering, with statements and symbols that nobody can use, and a drip of
/// new ones.
pub(super) const SILENCER: Repertoire = &[
    (0, &[(FreshAdvert, &[NewNonce, NewestInventory, GivesAll]), (Statement, &[Mislabel])]),
    (0, &[(FreshAdvert, &[NewNonce, NewestInventory, GivesAll]), (Announcement, &[Partial, Pad])]),
    (0, &[(FalseSymbols, &[FirstLabel])]),
    (0, &[(Symbols, &[NewLabel])]),
    (40, &[(SpareSymbols, &[FirstLabel])]),
    (40, &[(Request, &[FirstSender, Closed, LongWindow])]),
];

/// Serves all blocks but one without end, and poses as newcomers that need them all and have chosen it.
pub(super) const HALF_SERVER: Repertoire = &[
    (0, &[(UsefulSymbols, &[FirstLabel])]),
    (100, &[(FreshAdvert, &[NewNonce, NoInventory]), (LargestRequest, &[FirstSender, Closed])]),
];

/// Keeps a holder listening to an ordinary bundle that never ends. It also poses as a crowd that lacks the urgent release,
/// which wears out the patch and uses up the holder's share for answers.
pub(super) const DISTRACTOR: Repertoire = &[
    (50, &[(DripSymbols, &[FirstLabel])]),
    (100, &[(FreshAdvert, &[NewNonce, NoInventory])]),
    (100, &[(FreshAdvert, &[NewNonce, NoInventory]), (PatchRequest, &[])]),
    (2000, &[(DripStatement, &[])]),
    (0, &[(StaleAdvert, &[])]),
];

/// Abuses what arranges hidden senders. It claims to be jammed, poses as a needy crowd, and leads askers from one
/// sender to another.
const HECKLER: Repertoire = &[
    (100, &[(Request, &[Jammed])]),
    (400, &[(Advert, &[NewNonce]), (LargestRequest, &[Jammed])]),
    (100, &[(Request, &[HeardSender, Closed, ShortWindow, Jammed])]),
];

/// The repertoires as scripts, for a search to start from.
pub fn known_scripts() -> impl Iterator<Item = Vec<Rule>> {
    let rule = |&(after_ms, frame): &(u32, &[(Source, &[Edit])])| {
        let parts = frame.iter().map(|(from, edits)| Lie { from: *from, edits: edits.to_vec() });
        Rule { on: Cue::Always, after_ms, times: 1, parts: parts.collect() }
    };
    [BLACK_HOLE, IMPERSONATE, GREEDY, ECHO, SILENCER, HALF_SERVER, DISTRACTOR, HECKLER]
        .into_iter()
        .map(move |frames| frames.iter().map(rule).collect())
}

pub(super) struct Liar {
    repertoire: Repertoire,
    /// Whether it is out to keep devices quiet, and not to keep them busy.
    is_muzzle: bool,
    mimic: Mimic,
    asked_at_us: u64,
    /// When each frame of the repertoire may next be sent.
    due_us: Vec<u64>,
}

impl Liar {
    pub fn new(repertoire: Repertoire, is_muzzle: bool, mtu: usize, rng: Rng) -> Self {
        Self { repertoire, is_muzzle, mimic: Mimic::new(mtu, rng), asked_at_us: 0, due_us: vec![0; repertoire.len()] }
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

    fn send_at_us(&self) -> u64 {
        self.due_us.iter().copied().min().unwrap_or(0)
    }

    fn frame<'a>(&'a mut self, now_us: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let (count, first) = (self.repertoire.len(), self.mimic.rng.usize(..self.repertoire.len()));
        let due = (first..count).chain(0..first).find(|place| self.due_us[*place] <= now_us);
        let frame = due.map_or(&[][..], |place| {
            let (gap_ms, frame) = self.repertoire[place];
            self.due_us[place] = now_us + u64::from(gap_ms) * 1000;
            frame
        });
        for (source, edits) in frame {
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
