//! Whether a device is *chopped*: short frames come so often that no full frame fits between them.
//!
//! A sender that hears those frames waits its turn, and their sender then waits for it. One that cannot hear them loses
//! every full frame, although they may take only a few percent of the air. The device cannot tell which is the case, so
//! once it is [starved](super::hunger) it says that it is chopped, and its neighbours send it [slices](super::slices).

use super::hunger::{Hunger, ORDINARY_US};
use crate::Uptime;
use crate::node::link::tuning::Timing;

/// The air is judged once in this many rounds, and a verdict stands for the second number of those periods.
const PERIOD_ROUNDS: u64 = 4;
const VERDICT_PERIODS: u64 = 4;
/// A gap is too short if it holds less than this many full frames, since most of them then miss it.
const GAP_FRAMES: f64 = 1.5;
/// Frames with gaps of less than this many times their own airtime show a busy link, where slices would only add load.
const BUSY_AIRTIMES: u64 = 4;
/// Short gaps must fill one part in this many of the time. Few are seen while the hidden sender is at work.
const CHOPPED_PARTS: u64 = 16;
/// Long frames that fill one part in this many show that there is room for them. A liar with a tenth of the air cannot keep that up.
const WHOLE_PARTS: u64 = 8;
/// Slices bring about one part in this many of the link, so they are of no help while full frames bring more.
const SLICED_PARTS: u64 = 32;
/// Time without the verdict counts this many times against time with it. If it undid all, a liar would only have to change
/// its ways for a moment now and then.
const LAPSE_WEIGHT: u64 = 2;
/// The count stops a little above what starves a device, so that the help soon ends with its cause.
const MOST_CHOPPED_US: u64 = ORDINARY_US + ORDINARY_US / 8;

#[derive(Default)]
pub struct Chop {
    heard_at: Uptime,
    was_short: bool,
    period_from: Uptime,
    /// The sums in this period of the gaps that were too short, and of the airtime of long frames and of useful symbols.
    gaps_us: u64,
    long_us: u64,
    useful_us: u64,
    /// By how many those gaps outnumber the longer ones. An honest crowd leaves both kinds, and its holders' slices would
    /// drown each other out.
    lead: i64,
    until: Uptime,
    /// For how long the verdict has stood while the device lacked something, less what has relieved it since.
    chopped_us: u64,
    is_starved: bool,
}

impl Chop {
    /// Counts a frame of `len` bytes that has arrived.
    #[inline]
    pub fn hear(&mut self, now: Uptime, len: usize, airtime_us: u64, hunger: &Hunger, timing: &Timing) {
        let gap_us = now.since(std::mem::replace(&mut self.heard_at, now)).saturating_sub(airtime_us);
        let is_short = 2 * len <= timing.config.mtu;
        self.was_short = is_short;
        if !is_short {
            self.long_us += airtime_us;
        } else if gap_us as f64 >= GAP_FRAMES * timing.config.airtime_us(timing.config.mtu) as f64 {
            self.lead -= 1;
        } else if gap_us > BUSY_AIRTIMES * airtime_us {
            (self.gaps_us, self.lead) = (self.gaps_us + gap_us, self.lead + 1);
        }
        let (elapsed_us, period_us) = (now.since(self.period_from), PERIOD_ROUNDS * timing.round_us());
        if elapsed_us < period_us {
            return;
        }
        let lapse_us = now.since(self.until.max(self.period_from));
        if WHOLE_PARTS * self.long_us > elapsed_us {
            self.until = now;
        } else if self.lead > 0 && CHOPPED_PARTS * self.gaps_us > elapsed_us {
            self.until = now + VERDICT_PERIODS * period_us;
        }
        let relief_us = LAPSE_WEIGHT * lapse_us + SLICED_PARTS * self.useful_us;
        let chopped_us = (self.chopped_us + elapsed_us).saturating_sub(relief_us).min(MOST_CHOPPED_US);
        self.chopped_us = if hunger.goes_on(now, timing) { chopped_us } else { 0 };
        self.is_starved = hunger.is_starved(now, self.chopped_us, timing);
        (self.period_from, self.gaps_us, self.long_us, self.useful_us, self.lead) = (now, 0, 0, 0, 0);
    }

    /// The last frame has brought useful symbols. Those that came in slices say nothing of full frames.
    pub fn hear_symbols(&mut self, airtime_us: u64) {
        self.useful_us += if self.was_short { 0 } else { airtime_us };
    }

    pub fn is_on(&self, now: Uptime) -> bool {
        now < self.until && self.is_starved
    }
}
