//! Spaces out the chatter of a device that keeps saying the same in vain.
//!
//! Senders that cannot hear each other, or that do not listen first, feel no collision. They only find that they are
//! asked again, or get no answer. Loss looks the same, so the gaps grow with the time that this has gone on, and only as
//! far as the size of the crowd calls for. A liar looks the same too, so they are bounded, and progress ends them.

use fastrand::Rng;

use super::Talk;
use crate::Uptime;
use crate::node::link::tuning::{LINE_NEIGHBOURS, REPORT_BYTES, Timing};

/// Nothing is spaced out for this long, which outlasts a fade.
const GRACE_US: u64 = 5_000_000;
/// After the grace, each gap is drawn from a *spread* of one part in this many of the time that the repeats have gone
/// on.
const RUN_PARTS: u64 = 4;
/// The spread is at most the airtime of this many frames for each neighbour beyond [`LINE_NEIGHBOURS`]. They are
/// reports for a question, and full frames for an answer.
const RIVAL_FRAMES: u64 = 8;
/// At most this many such neighbours are counted, since a liar can make them up.
const MOST_RIVALS: u32 = 48;
/// No gap is longer than this. The delay before an answer may be twice as long.
const LONGEST_GAP_US: u64 = 30_000_000;
/// A run of repeats is over after this many of the link's patiences without one.
const LULL_PATIENCES: u64 = 3;
/// Useful symbols shorten a run by this many times their airtime.
const RELIEF_AIRTIMES: u64 = 8;

#[derive(Default)]
pub struct Backoff {
    /// For questions and for answers: when the first and the last repeat of the present run were sent.
    runs: [Option<(Uptime, Uptime)>; 2],
    opens_at: [Uptime; 2],
    /// Adverts keep the pace of answers too, since a short frame spoils a long one as well as another does.
    advert_at: Uptime,
    /// How many neighbours this device hears, and the most that one of them has lately said it hears.
    pub others: u32,
    told: (u32, Uptime),
    /// The nonce of the last neighbour that arrived.
    arrival: Option<[u8; 2]>,
}

fn draw_us(spread_us: u64, rng: &mut Rng) -> u64 {
    if spread_us > 0 { rng.u64(..=spread_us) } else { 0 }
}

impl Backoff {
    fn run(&self, now: Uptime, talk: Talk, timing: &Timing) -> Option<(Uptime, Uptime)> {
        self.runs[talk as usize].filter(|(_, last)| now.since(*last) < LULL_PATIENCES * timing.patience_us())
    }

    /// A neighbour says that it hears `crowd` devices.
    pub fn hear_crowd(&mut self, now: Uptime, crowd: u32, timing: &Timing) {
        if crowd >= self.told(now, timing) {
            self.told = (crowd, now);
        }
    }

    fn told(&self, now: Uptime, timing: &Timing) -> u32 {
        if now.since(self.told.1) < LULL_PATIENCES * timing.patience_us() { self.told.0 } else { 0 }
    }

    /// How many devices a neighbour seems to hear that this one does not, if they are more than a line has.
    fn hidden(&self, now: Uptime, timing: &Timing) -> u32 {
        let hidden = self.told(now, timing).saturating_sub(2 * self.others);
        if hidden > LINE_NEIGHBOURS { hidden.min(MOST_RIVALS) } else { 0 }
    }

    pub fn is_in_hidden_crowd(&self, now: Uptime, timing: &Timing) -> bool {
        self.hidden(now, timing) > 0
    }

    /// A wait in which each of a hidden crowd could have a turn, once this device has repeated an answer. A passer-by that
    /// only asks must keep trying, to be heard above that crowd.
    pub fn hidden_turn_us(&self, now: Uptime, timing: &Timing, rng: &mut Rng) -> u64 {
        let hidden = self.run(now, Talk::Answer, timing).map_or(0, |_| self.hidden(now, timing));
        let frames = u64::from(hidden) * RIVAL_FRAMES / 2;
        draw_us((frames * timing.config.airtime_us(timing.config.mtu)).min(LONGEST_GAP_US), rng)
    }

    /// The device is sending what it has sent before.
    pub fn repeated(&mut self, now: Uptime, talk: Talk, timing: &Timing) {
        self.runs[talk as usize] = Some((self.run(now, talk, timing).map_or(now, |(first, _)| first), now));
    }

    fn spread_us(&self, now: Uptime, talk: Talk, timing: &Timing) -> u64 {
        let Some((first, last)) = self.run(now, talk, timing) else { return 0 };
        let rivals = self.others.max(self.told(now, timing)).saturating_sub(LINE_NEIGHBOURS).min(MOST_RIVALS);
        let airtime_us = timing.config.airtime_us(match talk {
            Talk::Question => REPORT_BYTES,
            Talk::Answer => timing.config.mtu,
        });
        let most_us = (u64::from(rivals) * RIVAL_FRAMES * airtime_us).min(2 * LONGEST_GAP_US);
        (last.since(first).saturating_sub(GRACE_US) / RUN_PARTS).min(most_us)
    }

    pub fn holds_answers(&self, now: Uptime, timing: &Timing) -> bool {
        self.spread_us(now, Talk::Answer, timing) > 0
    }

    /// An extra wait before speaking, since all who have the same reason to would otherwise begin at once.
    pub fn delay_us(&self, now: Uptime, talk: Talk, timing: &Timing, rng: &mut Rng) -> u64 {
        draw_us(self.spread_us(now, talk, timing), rng)
    }

    /// Counts a frame of this device's chatter. One that did not have to wait for a gap does not lengthen it.
    pub fn spend(&mut self, now: Uptime, talk: Talk, timing: &Timing, rng: &mut Rng) {
        let mut gap_end = |talk| now + self.delay_us(now, talk, timing, rng).min(LONGEST_GAP_US);
        let (opens_at, advert_at) = (gap_end(talk), gap_end(Talk::Answer));
        if self.opens_at(talk) <= now {
            self.opens_at[talk as usize] = opens_at;
        }
        if matches!(talk, Talk::Question) && self.advert_at <= now {
            self.advert_at = advert_at.max(now + self.hidden_turn_us(now, timing, rng));
        }
    }

    pub fn opens_at(&self, talk: Talk) -> Uptime {
        self.opens_at[talk as usize]
    }

    pub fn advert_at(&self) -> Uptime {
        self.advert_at.max(self.opens_at(Talk::Question))
    }

    /// Symbols that the device needed have come, or an asker has chosen its own, for `airtime_us`. One frame that got
    /// through does not show that the crowd has gone, and several senders may have drawn the label that was chosen.
    pub fn relieve(&mut self, airtime_us: u64) {
        self.opens_at = Default::default();
        for (first, last) in self.runs.iter_mut().flatten() {
            *first = (*first + RELIEF_AIRTIMES * airtime_us).min(*last);
        }
    }

    /// A neighbour has come into range. One whose frames were only drowned out for a while has the same nonce as before.
    pub fn meet(&mut self, nonce: [u8; 2]) {
        if self.arrival != Some(nonce) {
            self.reset();
            self.arrival = Some(nonce);
        }
    }

    /// The device has something new to say, or can hear the crowd.
    pub fn reset(&mut self) {
        (self.runs, self.opens_at, self.advert_at) = Default::default();
    }
}
