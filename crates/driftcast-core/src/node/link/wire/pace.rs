//! How often a wire may repeat itself while either end has a budget, and what pays for that.
//!
//! A *try* is a report that asks for a reply. The first few are paid for as the traffic that they ask for. Later ones
//! are paid for as [probes](crate::node::Traffic::Probe), which have a share of their own, so no number of them uses up
//! what a revocation needs. Only something verified starts the count again.

use crate::Uptime;
use crate::node::link::Allowance;
use crate::node::link::budget::pursuit::{self, Pursuit};
use crate::node::link::budget::ration::pause_us;
use crate::node::link::trickle::doubled;
use crate::node::link::tuning::{FIRST_RATIONED_US, LONGEST_SILENCE_US, Timing};

/// This many tries go at the wire's usual pace. The pause doubles after each further one.
const QUICK_TRIES: u32 = 2;
/// This many tries are paid for as the traffic that they ask for, and later ones as probes.
const PAID_TRIES: u32 = 4;
/// The pause between probes doubles up to this, or to what the budget affords if that is longer.
const PROBE_US: u64 = 10_000_000;
/// In a long silence, one probe in so many has requests.
const ASKING_EVERY: u32 = 4;
/// A peer that holds back may hear, and pay for, what it cannot afford to answer. Its pause doubles after so many probes.
const PROBES_PER_DOUBLING: u32 = 8;
/// A peer that lacks a revocation is tried in *haste* until it has been silent for this long. Most gaps in coverage are
/// shorter. Only the peer can start that time again, so one that has gone for good is paid for once.
const HASTE_US: u64 = 3_600_000_000;
/// Haste takes at most one part in this many of what ordinary data may spend. With the probes, that is under a quarter of
/// a day's budget.
const HASTE_PARTS: u64 = 4;
/// No budget makes it quicker than this.
const HASTY_PAUSE_US: u64 = PROBE_US / 2;

#[derive(Default)]
pub struct Pace {
    tries: u32,
    tried_at: Uptime,
    /// What the last one cost.
    tried_bytes: usize,
    pub pursuit: Pursuit,
    /// From 0 to 1. It keeps trucks that lost their gateway together from probing together.
    jitter: f64,
    /// Whether the next try need not wait.
    is_excused: bool,
}

/// What is known of the peer when the next try is timed.
#[derive(Clone, Copy)]
pub enum Prospect {
    /// It answered the last try. The pause doubles up to this, since it probably cannot help.
    Answers { longest_us: u64 },
    /// It has left the last try unanswered, and may be back at any moment.
    Silent { holds_back: bool },
    /// It has more to give, and a [`Pursuit`] pays for the tries.
    Pursued,
    /// It is silent and lacks a revocation, so ordinary bytes pay for a try after this pause.
    Behind { pause_us: u64 },
}

impl Pace {
    pub fn tries(&self) -> u32 {
        self.tries
    }

    pub fn count(&mut self, now: Uptime, bytes: usize, jitter: f64) {
        (self.tries, self.tried_at, self.tried_bytes) = (self.tries.saturating_add(1), now, bytes);
        (self.jitter, self.is_excused) = (jitter, false);
    }

    /// Lets one try go at once, because something suggests that it will fare better.
    pub fn excuse(&mut self) {
        self.is_excused = true;
    }

    /// Whether the next try is a probe.
    pub fn is_retrying(&self) -> bool {
        self.tries >= PAID_TRIES
    }

    /// Whether the next probe may say what this end lacks. Those that do not are a third of the size, and so come sooner.
    pub fn is_turn_to_ask(&self) -> bool {
        self.tries < 2 * ASKING_EVERY || self.tries.is_multiple_of(ASKING_EVERY)
    }

    /// The pause between tries in haste for a peer that was last `heard_at` that time, while those are quicker than probes.
    /// They stop once long payloads have little left, so no number of silent peers holds up a download.
    pub fn hasty_pause_us(&self, allowance: Allowance, heard_at: Uptime) -> Option<u64> {
        let pause_us = (self.tried_bytes as u64 * HASTE_PARTS * HASTE_US).checked_div(allowance.ordinary_bytes)?;
        let is_quicker = allowance.probe_gap_us(self.tried_bytes).is_none_or(|gap_us| pause_us < gap_us);
        let is_spare = allowance.long_bytes >= allowance.ordinary_bytes / 3;
        (is_quicker && is_spare && self.tried_at.since(heard_at) < HASTE_US).then_some(pause_us.max(HASTY_PAUSE_US))
    }

    /// When the next try may go.
    pub fn free_at(&self, timing: &Timing, allowance: Allowance, prospect: Prospect) -> Uptime {
        let Some(times) = self.tries.checked_sub(QUICK_TRIES).filter(|_| !self.is_excused) else { return Uptime(0) };
        let affordable_us = allowance.probe_gap_us(self.tried_bytes).unwrap_or(LONGEST_SILENCE_US);
        let longest_us = match prospect {
            Prospect::Answers { longest_us } => longest_us.max(affordable_us),
            Prospect::Silent { holds_back: true } => {
                doubled(FIRST_RATIONED_US, narrow(self.tries / PROBES_PER_DOUBLING), LONGEST_SILENCE_US)
                    .max(affordable_us)
            }
            Prospect::Silent { .. } => timing.longest_retry_us().max(PROBE_US).max(affordable_us),
            Prospect::Pursued => timing.longest_retry_us().max(pursuit::PAUSE_US),
            Prospect::Behind { pause_us } => timing.longest_retry_us().max(pause_us),
        };
        self.tried_at + (pause_us(timing, narrow(times), longest_us) as f64 * (0.75 + self.jitter / 2.0)) as u64
    }
}

fn narrow(doublings: u32) -> u8 {
    doublings.try_into().unwrap_or(u8::MAX)
}
