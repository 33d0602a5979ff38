//! Whether an asker is *jammed*: it lies between senders that cannot hear each other, and cannot choose one of them,
//! because each has askers of its own. It then says so, and they all leave pauses in which the others are heard.

use crate::Uptime;
use crate::node::link::tuning::Timing;

/// A wait for this many unheard frames may be a run of losses.
const LOST_FRAMES: f64 = 2.0;
/// The asker is jammed once longer waits add up to this many frames, with no symbol between them.
const JAM_FRAMES: f64 = 8.0;
/// A jam is over after this many rounds without a sign of it.
const JAM_ROUNDS: u64 = 8;
/// Senders go on pausing for this many rounds after a request has told of a jam.
const PAUSING_ROUNDS: u64 = 4;
/// Pauses and collisions together may then leave an asker without symbols for this many rounds.
const SILENT_ROUNDS: u64 = 2;

#[derive(Default)]
pub struct Jam {
    /// The frames that this device has waited for and not heard since the last symbols came.
    unheard: f64,
    until: Uptime,
    /// Until then the senders pause for a neighbour's sake.
    neighbour_until: Uptime,
}

/// Until when senders leave pauses, if a request has told of a jam at `now`.
pub fn pausing_until(now: Uptime, timing: &Timing) -> Uptime {
    now + PAUSING_ROUNDS * timing.round_us()
}

impl Jam {
    /// A request for symbols that have stopped coming has waited for `unheard` frames that this device did not hear.
    pub fn waited(&mut self, now: Uptime, unheard: f64, timing: &Timing) {
        if unheard > LOST_FRAMES {
            self.unheard += unheard;
            if self.unheard >= JAM_FRAMES {
                self.until = now + JAM_ROUNDS * timing.round_us();
            }
        }
    }

    /// Symbols have come. Pauses end the long waits, so a jam goes on for as long as its senders still `collide`.
    pub fn hear_symbols(&mut self, now: Uptime, collide: impl FnOnce() -> bool, timing: &Timing) {
        self.unheard = 0.0;
        if self.is_on(now) && collide() {
            self.until = now + JAM_ROUNDS * timing.round_us();
        }
    }

    pub fn hear_of_neighbours(&mut self, now: Uptime, timing: &Timing) {
        self.neighbour_until = pausing_until(now, timing);
    }

    pub fn is_on(&self, now: Uptime) -> bool {
        now < self.until
    }

    /// For how long after `at` senders may be silent or collide, although they have not stopped.
    pub fn pause_us(&self, at: Uptime, timing: &Timing) -> u64 {
        if at < self.until.max(self.neighbour_until) { SILENT_ROUNDS * timing.round_us() } else { 0 }
    }
}
