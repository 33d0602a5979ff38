//! Letting a writer that keeps losing its race for the head win.
//!
//! Such a writer locks the folder of keys, and the others of its directory wait for that lock before they write. Routine
//! publications on other machines wait for its [`Turn`]. All wait only for a time, so one that is paused stops nobody. The
//! swap alone decides what is committed.

use std::time::{Duration, Instant};

use driftcast_store::Lock;

use super::machine::Machine;
use super::turn::{self, Turn, Whom};
use crate::error::LOCK_LIMIT;
use crate::lock;

/// A writer takes precedence once it has lost this many races.
const LOSSES: u32 = 2;
/// How often a waiting publication asks a shared store whether it may go on.
const POLL: Duration = Duration::from_millis(250);

/// One transaction's part in that.
pub(crate) struct Precedence {
    /// How much longer it will wait for others, in all.
    patience: Duration,
    is_routine: bool,
    held: Option<Lock>,
    turn: Option<Turn>,
}

impl Precedence {
    /// Only a routine publication waits for as long as another may need to build its bundle again.
    pub fn new(is_routine: bool) -> Self {
        let patience = if is_routine { LOCK_LIMIT } else { Duration::from_secs(1) };
        Self { patience, is_routine, held: None, turn: None }
    }

    /// Call it before each reading of the head.
    pub fn claim(&mut self, machine: &Machine, lost_races: u32) {
        if lost_races >= LOSSES && self.held.is_none() {
            self.held = self.wait(machine);
        }
        if lost_races >= LOSSES && self.turn.is_none() {
            self.turn = Turn::ask(&machine.stores, Whom::Jobs);
        }
    }

    /// Call it before each write that would change the head.
    pub fn give(&mut self, machine: &Machine) {
        if self.held.is_none() {
            self.wait(machine);
        }
        let Some(store) = machine.stores.shared().filter(|_| self.is_routine && self.turn.is_none()) else { return };
        let began = Instant::now();
        while began.elapsed() < self.patience && turn::is_asked(store, Whom::Jobs) {
            std::thread::sleep(POLL);
        }
        self.patience = self.patience.saturating_sub(began.elapsed());
    }

    /// No other user can open the folder of keys, and so none can hold its lock.
    fn wait(&mut self, machine: &Machine) -> Option<Lock> {
        let began = Instant::now();
        let lock = lock::take_within(&*machine.disk, &machine.paths.keys(), self.patience);
        self.patience = self.patience.saturating_sub(began.elapsed());
        lock.ok()
    }
}
