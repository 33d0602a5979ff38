//! When each push goes to each shard of rows. A *sweep* is one round of one push through one shard.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use driftcast_core::Uptime;
use driftcast_core::node::{Told, Traffic};
use driftcast_core::pace::Pacer;

use super::push::Push;
use super::rows::SHARDS;

/// The seconds between a push's rounds. The late ones reach a guest that was in a tunnel, and end within its lease.
const GAPS_S: [u64; 11] = [1, 1, 2, 4, 8, 16, 32, 60, 60, 60, 60];
/// A routine push has only this many rounds, and is then left to the guest's next keepalive.
const ROUTINE_ROUNDS: usize = 5;
/// Later rounds only call, since a guest that is still silent has probably gone, or has a path that drops large frames.
const FULL_ROUNDS: usize = 3;
/// The rounds after these begin 16 s into a push.
const PROMPT_ROUNDS: usize = 5;

pub struct Sweep {
    pub push: Arc<Push>,
    pub shard: usize,
    /// The rows before this place have yet to be looked at.
    pub end: usize,
    round: usize,
    /// Its place in the queue: when it was due, and a number that no other has.
    turn: (Uptime, u64),
    /// It is held until the last full round has been made.
    busy: Option<Arc<()>>,
    /// It is also held while half of the rows are silent, as when the gateway is cut off, so that a restart pushes again.
    unsettled: Option<Arc<Told>>,
    /// How many rows this round has looked at, and how many of them were silent.
    rows: usize,
    silent_rows: usize,
}

impl Sweep {
    pub fn count_row(&mut self, is_silent: bool) {
        self.rows += 1;
        self.silent_rows += usize::from(is_silent);
    }

    pub fn is_full(&self) -> bool {
        self.round < FULL_ROUNDS
    }

    pub fn is_late(&self) -> bool {
        self.round >= PROMPT_ROUNDS
    }

    /// Whether the answer to the first round may still be on its way, over a path with this round trip.
    pub fn is_early_for(&self, round_trip_us: u64) -> bool {
        self.round > 0 && GAPS_S[..self.round].iter().sum::<u64>() * 1_000_000 < round_trip_us * 3 / 2
    }
}

#[derive(Default)]
pub struct Sweeps {
    /// The urgent ones, and the others.
    queues: [BTreeMap<(Uptime, u64), Sweep>; 2],
    numbers: u64,
    /// All that the desks send is counted here, and sweeps wait for it.
    pub pacer: Pacer,
    /// Each sweep that is in its full rounds has a copy.
    busy: Arc<()>,
    /// What the rows will have been told after each push that a restart would repeat, oldest first.
    unsettled: VecDeque<Arc<Told>>,
    settled: Told,
}

impl Sweeps {
    pub fn new(settled: Told) -> Self {
        Self { settled, ..Self::default() }
    }

    /// Starts the `new` pushes, which bring rows to `told`, and ends those that are not among `bits`.
    pub fn start(&mut self, now: Uptime, new: &[Arc<Push>], bits: u16, told: &Told) {
        let last = self.unsettled.back().map_or(&self.settled, Arc::as_ref);
        if new.is_empty() && last == told {
            return;
        }
        let told = Arc::new(told.clone());
        self.queues.iter_mut().for_each(|queue| queue.retain(|_, sweep| sweep.push.bit() & bits != 0));
        for (push, shard) in new.iter().flat_map(|push| (0..SHARDS).map(move |shard| (push.clone(), shard))) {
            self.numbers += 1;
            let (turn, busy, unsettled) = ((now, self.numbers), Some(self.busy.clone()), Some(told.clone()));
            self.queue(Sweep {
                push,
                shard,
                end: usize::MAX,
                round: 0,
                turn,
                busy,
                unsettled,
                rows: 0,
                silent_rows: 0,
            });
        }
        self.unsettled.push_back(told);
        self.settle();
    }

    /// When a sweep may next go on.
    pub fn due_at(&self) -> Option<Uptime> {
        let first = self.queues.iter().filter_map(|queue| queue.keys().next()).min()?;
        Some(first.0.max(self.pacer.free_at()))
    }

    pub fn is_urgent_due(&self, now: Uptime) -> bool {
        self.queues[0].keys().next().is_some_and(|(at, _)| *at <= now)
    }

    /// Takes out the most pressing sweep that is due, which must be given back.
    pub fn take(&mut self, now: Uptime) -> Option<Sweep> {
        let mut firsts = self.queues.iter_mut().filter_map(BTreeMap::first_entry);
        firsts.find(|first| first.key().0.max(self.pacer.free_at()) <= now).map(|first| first.remove())
    }

    pub fn give_back(&mut self, now: Uptime, mut sweep: Sweep) {
        if sweep.end == 0 {
            let rounds = if sweep.push.traffic == Traffic::Urgent { GAPS_S.len() + 1 } else { ROUTINE_ROUNDS };
            let Some(gap_s) = GAPS_S[..rounds - 1].get(sweep.round) else {
                drop(sweep);
                return self.settle();
            };
            (sweep.turn.0, sweep.round, sweep.end) = (now + gap_s * 1_000_000, sweep.round + 1, usize::MAX);
            let is_full = sweep.is_full();
            let is_unheard = sweep.silent_rows > 0 && 2 * sweep.silent_rows >= sweep.rows;
            (sweep.rows, sweep.silent_rows) = (0, 0);
            sweep.busy.take_if(|_| !is_full);
            sweep.unsettled.take_if(|_| !is_full && !is_unheard);
            self.settle();
        }
        self.queue(sweep);
    }

    /// Whether any push is still in its full rounds.
    pub fn is_busy(&self) -> bool {
        Arc::strong_count(&self.busy) > 1
    }

    /// What a restart need not push again.
    pub fn settled(&self) -> &Told {
        &self.settled
    }

    fn settle(&mut self) {
        while let Some(told) = self.unsettled.pop_front_if(|told| Arc::strong_count(told) == 1) {
            self.settled = Arc::unwrap_or_clone(told);
        }
    }

    fn queue(&mut self, sweep: Sweep) {
        self.queues[usize::from(sweep.push.traffic != Traffic::Urgent)].insert(sweep.turn, sweep);
    }
}
