//! Sends long frames in short coded slices while a neighbour says that it is [chopped](super::chop), and joins those of
//! others. 802.11 fragments its frames beside a microwave oven for the same reason.
//!
//! A liar can say that too, and slices cost more airtime. So *spells* of slices alternate with equal spells of whole
//! frames, and the lie takes at most half of a busy sender's time. A short transfer or a rare answer could still spend
//! most of its airtime on slices, so whole frames must also earn that airtime.

use std::collections::VecDeque;

use fastrand::Rng;

use crate::Uptime;
use crate::node::link::tuning::Timing;
use crate::node::link::{Allowance, Traffic};
use crate::wire::slice::{self, Joiner, MOST_NEEDED, OVERHEAD_BYTES, Slice};
use crate::wire::{self, Part};

const SPELL_ROUNDS: u64 = 2;
/// On a slow link only one spell in this many has whole frames, since a chopped device needs most of its ten minutes there.
const SLOW_CYCLE_SPELLS: u64 = 3;
/// A whole frame earns slices this many times its airtime. With less, a chopped device misses the ten minutes on a slow radio.
const EARNED_AIRTIMES: i64 = 2;
/// A slice carries this many times its overhead. With a tenth of the air, the shortest frames leave gaps of nine or more
/// times that overhead, and the slice that brings most through a gap is the geometric mean of the two. These are
/// shorter, so that enough of them arrive on a radio that also loses frames.
const SLICE_OVERHEADS: f64 = 1.0;
/// About half of such slices arrive, so this many are sent for each that is needed.
const SENT_PER_NEEDED: f64 = 2.2;
/// So many more are sent, since chance weighs most on a short frame.
const SPARE_SLICES: usize = 3;
/// So many frames are joined at a time. Each one's slices follow each other, so a liar cannot fit more between two.
const MAX_JOINERS: usize = 8;

#[derive(Default)]
pub struct Slicer {
    /// Since and until when a neighbour wants slices.
    wanted_since: Uptime,
    wanted_until: Uptime,
    /// The rest of the last frame's slices, each with what pays for it.
    waiting: VecDeque<(Vec<u8>, Traffic)>,
    /// The airtime that whole frames have earned since the first spell of slices, less what slices have used.
    earned_us: i64,
}

impl Slicer {
    /// A neighbour that this device has something to tell says that it is chopped.
    pub fn hear_of_chop(&mut self, now: Uptime, timing: &Timing) {
        if !self.is_wanted(now) {
            self.wanted_since = now;
        }
        self.wanted_until = now + timing.patience_us();
    }

    pub fn is_wanted(&self, now: Uptime) -> bool {
        now < self.wanted_until
    }

    /// In a spell of slices, replaces a long frame with its first slice. Returns the airtime of all that it has become.
    pub fn cut(&mut self, now: Uptime, frame: &mut Vec<u8>, traffic: Traffic, timing: &Timing, rng: &mut Rng) -> u64 {
        // The first spell has whole frames, since they arrive if this device hears what the neighbour hears.
        let spell =
            if self.is_wanted(now) { now.since(self.wanted_since) / (SPELL_ROUNDS * timing.round_us()) } else { 0 };
        if spell == 0 {
            self.earned_us = 0;
        }
        let is_spell =
            !spell.is_multiple_of(if timing.is_slow() { SLOW_CYCLE_SPELLS } else { 2 }) && self.earned_us >= 0;
        let slice_bytes = (SLICE_OVERHEADS * (timing.config.frame_overhead + OVERHEAD_BYTES) as f64) as usize;
        let needed = frame.len().div_ceil(slice_bytes).min(MOST_NEEDED);
        if is_spell && let Some(parts) = slice::cut(frame, rng.u32(..).to_le_bytes(), needed) {
            // With the label in front, every governor counts the slices of symbols as symbols.
            let mut start = Vec::new();
            if let Some(Part::Label(label)) = wire::parts(frame).next() {
                wire::write_label(&mut start, label);
            }
            let parts = parts.take((needed as f64 * SENT_PER_NEEDED).ceil() as usize + SPARE_SLICES);
            self.waiting = parts.map(|part| ([&start[..], &part].concat(), traffic)).collect();
            self.write_next(frame);
        }
        let frames = self.waiting.iter().map(|(slice, _)| slice).chain([&*frame]);
        let airtime_us: u64 = frames.map(|it| timing.config.airtime_us(it.len())).sum();
        if !self.waiting.is_empty() {
            self.earned_us -= airtime_us as i64;
        } else if !frame.is_empty() {
            self.earned_us += EARNED_AIRTIMES * airtime_us as i64;
        }
        airtime_us
    }

    /// Whether a slice waits, and the budget lets it go.
    #[inline]
    pub fn is_due(&self, timing: &Timing, allowance: Allowance) -> bool {
        self.waiting.front().is_some_and(|(_, traffic)| timing.config.permits(allowance, *traffic))
    }

    pub fn write_next(&mut self, out: &mut Vec<u8>) -> Option<Traffic> {
        let (slice, traffic) = self.waiting.pop_front()?;
        slice.clone_into(out);
        Some(traffic)
    }

    pub fn drop_waiting(&mut self) {
        self.waiting.clear();
    }
}

/// The frames whose slices are coming. The one that had the latest is last.
#[derive(Default)]
pub struct Joiners(VecDeque<Joiner>);

impl Joiners {
    /// Returns the frame that the slice completes.
    pub fn add(&mut self, slice: &Slice<'_>) -> Option<Vec<u8>> {
        let known = self.0.iter().position(|joiner| joiner.takes(slice)).and_then(|place| self.0.remove(place));
        let mut joiner = known.unwrap_or_else(|| Joiner::new(slice));
        let frame = joiner.add(slice);
        if self.0.len() >= MAX_JOINERS {
            self.0.pop_front();
        }
        self.0.push_back(joiner);
        frame
    }
}
