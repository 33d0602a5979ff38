//! Letting a writer that keeps losing its race for the head win, against the others that use the same directory.
//!
//! Such a writer locks the folder of keys, and the others wait for that lock before they write. They wait only for a
//! time, so one that is paused stops nobody. The swap alone decides what is committed.

use std::time::{Duration, Instant};

use driftcast_store::Lock;

use super::machine::Machine;
use crate::error::LOCK_LIMIT;
use crate::lock;

/// A writer takes precedence once it has lost this many races.
const LOSSES: u32 = 2;

/// One transaction's part in that.
pub(crate) struct Precedence {
    /// How much longer it will wait for others, in all.
    patience: Duration,
    held: Option<Lock>,
}

impl Precedence {
    /// Only a routine publication waits for as long as another may need to build its bundle again.
    pub fn new(is_routine: bool) -> Self {
        Self { patience: if is_routine { LOCK_LIMIT } else { Duration::from_secs(1) }, held: None }
    }

    /// Call it before each reading of the head.
    pub fn claim(&mut self, machine: &Machine, lost_races: u32) {
        if lost_races >= LOSSES && self.held.is_none() {
            self.held = self.wait(machine);
        }
    }

    /// Call it before each write that would change the head.
    pub fn give(&mut self, machine: &Machine) {
        if self.held.is_none() {
            self.wait(machine);
        }
    }

    /// No other user can open the folder of keys, and so none can hold its lock.
    fn wait(&mut self, machine: &Machine) -> Option<Lock> {
        let began = Instant::now();
        let lock = lock::take_within(&*machine.disk, &machine.paths.keys(), self.patience);
        self.patience = self.patience.saturating_sub(began.elapsed());
        lock.ok()
    }
}
