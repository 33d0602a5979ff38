//! Where one kind of truck notes what it has reached, and when.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Goal {
    /// A gateway has answered one of its polls.
    Admitted,
    /// It has the bundle with this hash.
    Holds([u8; 32]),
}

#[derive(Default)]
pub struct Board {
    reached: Mutex<BTreeMap<Goal, Vec<Instant>>>,
    /// Bytes that the issuer did not sign, and versions that went backward.
    pub wrong: AtomicU64,
    pub sent_frames: AtomicU64,
    pub received_frames: AtomicU64,
    /// The processor time of real nodes' chores: to make bundles, and to be able to serve neighbours.
    pub chores_us: [AtomicU64; 2],
    /// The longest that a thread has worked without emptying its sockets, which bounds how long it kept a frame waiting.
    pub longest_lag_us: AtomicU64,
}

impl Board {
    pub fn note(&self, goals: impl IntoIterator<Item = Goal>) {
        let mut goals = goals.into_iter().peekable();
        if goals.peek().is_some() {
            let mut reached = self.reached.lock().unwrap();
            let now = Instant::now();
            goals.for_each(|goal| reached.entry(goal).or_default().push(now));
        }
    }

    pub fn count(&self, goal: Goal) -> usize {
        self.reached.lock().unwrap().get(&goal).map_or(0, Vec::len)
    }

    pub fn times(&self, goal: Goal) -> Vec<Instant> {
        self.reached.lock().unwrap().get(&goal).cloned().unwrap_or_default()
    }

    pub fn goals(&self) -> Vec<Goal> {
        self.reached.lock().unwrap().keys().copied().collect()
    }
}
