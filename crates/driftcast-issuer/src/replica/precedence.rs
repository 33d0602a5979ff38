//! Letting a writer that keeps losing its race for the head win.
//!
//! Such a writer locks the folder of keys, and the others of its directory wait for that lock before they write. Routine
//! publications on other machines wait for its [`Turn`], and so do urgent ones if it is urgent itself. All wait only for a time, so one that is paused stops nobody. The
//! swap alone decides what is committed.

use std::time::{Duration, Instant};

use driftcast_format::Timestamp;
use driftcast_store::Lock;

use super::machine::Machine;
use super::state::State;
use super::turn::{self, Turn, Whom};
use crate::error::LOCK_LIMIT;
use crate::lock;

/// A writer takes precedence once it has lost this many races.
const LOSSES: u32 = 2;
/// How often a waiting publication asks a shared store whether it may go on.
const POLL: Duration = Duration::from_millis(250);

/// How long one revocation waits for another machine's, which may be dead.
const URGENT_PATIENCE: Duration = Duration::from_secs(10);
/// Only a stream of revocations can starve another. One that follows none within this time does not even ask.
const STREAM_GAP_CS: u64 = 6_000;

/// What a transaction writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Work {
    Upkeep,
    Routine,
    Urgent,
}

/// One transaction's part in that.
pub(crate) struct Precedence {
    /// How much longer it will wait for others of its directory, in all.
    patience: Duration,
    /// The same for other machines.
    shared_patience: Duration,
    work: Work,
    held: Option<Lock>,
    turns: Vec<Turn>,
}

impl Precedence {
    /// Only a routine publication waits for as long as another may need to build its bundle again.
    pub fn new(work: Work) -> Self {
        let (patience, shared_patience) = match work {
            Work::Upkeep => (Duration::from_secs(1), Duration::ZERO),
            Work::Routine => (LOCK_LIMIT, LOCK_LIMIT),
            Work::Urgent => (Duration::from_secs(1), URGENT_PATIENCE),
        };
        Self { patience, shared_patience, work, held: None, turns: Vec::new() }
    }

    /// Call it before each reading of the head.
    pub fn claim(&mut self, machine: &Machine, lost_races: u32) {
        if lost_races >= LOSSES && self.held.is_none() {
            self.held = self.wait(machine);
        }
        if lost_races >= LOSSES && self.turns.is_empty() {
            let asked = [Whom::Jobs].into_iter().chain((self.work == Work::Urgent).then_some(Whom::Revocations));
            self.turns.extend(asked.filter_map(|whom| Turn::ask(&machine.stores, whom)));
        }
    }

    /// Call it before each write that would change the head from `old`.
    pub fn give(&mut self, machine: &Machine, old: &State) {
        if self.held.is_none() {
            self.wait(machine);
        }
        let Some(store) = machine.stores.shared().filter(|_| self.turns.is_empty()) else { return };
        let is_recent = |issued: Timestamp| machine.store_time().is_some_and(|now| now.0 < issued.0 + STREAM_GAP_CS);
        let whom = match self.work {
            Work::Routine => Whom::Jobs,
            Work::Urgent
                if old.log.recent().any(|it| it.urgent && is_recent(Timestamp::from_unix_ms(it.issued_unix_ms))) =>
            {
                Whom::Revocations
            }
            Work::Urgent | Work::Upkeep => return,
        };
        let began = Instant::now();
        while began.elapsed() < self.shared_patience && turn::is_asked(store, whom) {
            std::thread::sleep(POLL);
        }
        self.shared_patience = self.shared_patience.saturating_sub(began.elapsed());
    }

    /// No other user can open the folder of keys, and so none can hold its lock.
    fn wait(&mut self, machine: &Machine) -> Option<Lock> {
        let began = Instant::now();
        let lock = lock::take_within(&*machine.disk, &machine.paths.keys(), self.patience);
        self.patience = self.patience.saturating_sub(began.elapsed());
        lock.ok()
    }
}
