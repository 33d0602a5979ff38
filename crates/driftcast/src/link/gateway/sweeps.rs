//! When each shard of rows is looked through for guests that are due a push. A *sweep* is one such look, either for
//! urgent pushes or for the others. It has no I/O and no clock.

use driftcast_core::Uptime;
use driftcast_core::node::Traffic;
use driftcast_core::pace::Pacer;

use super::rows::SHARDS;

const NEVER: Uptime = Uptime(u64::MAX);
/// The desks make up for no more of the links' bytes than the rate carries in this time, or else their last frames.
const LINKED_US: u64 = 10_000;

pub struct Sweep {
    pub shard: usize,
    pub traffic: Traffic,
    /// The rows before this place have yet to be looked at.
    pub end: usize,
    /// When it was due, which is its place among the others.
    turn: Uptime,
    /// When the first of the rows that it has passed is due again.
    again_at: Uptime,
    /// The earliest state of a row that is still in its full tries, and of any row that is still tried.
    earliest: [u32; 2],
    /// How many rows its shard has, and how many of those that it has passed are still tried.
    pub rows: usize,
    tried_rows: usize,
}

impl Sweep {
    /// Counts a row in the state `serial` that is due at that time, and may still be in its full tries.
    pub fn count_tried_row(&mut self, due_at: Uptime, serial: u32, is_full: bool) {
        (self.again_at, self.tried_rows) = (self.again_at.min(due_at), self.tried_rows + 1);
        self.earliest[usize::from(!is_full)..].iter_mut().for_each(|earliest| *earliest = serial.min(*earliest));
    }

    /// A restart need not push again what this state has. Silent rows count only if they are half of all, as when the
    /// gateway is cut off.
    fn settled(&self) -> u32 {
        self.earliest[usize::from(2 * self.tried_rows >= self.rows)]
    }
}

/// One shard's sweeps of one kind.
struct Slot {
    /// When the next is due.
    due_at: Uptime,
    state: State,
    /// What the last had [settled](Sweep::settled).
    settled: u32,
}

enum State {
    Between,
    Paused(Sweep),
    Taken,
}

impl Slot {
    fn turn(&self) -> Uptime {
        match &self.state {
            State::Between => self.due_at,
            State::Paused(sweep) => sweep.turn,
            State::Taken => NEVER,
        }
    }
}

pub struct Sweeps {
    /// The urgent ones, and the others.
    slots: [[Slot; SHARDS]; 2],
    /// The earliest turn of each kind, with its shard.
    firsts: [(Uptime, usize); 2],
    /// All that the desks send is counted here, and sweeps wait for it.
    pub pacer: Pacer,
    /// What urgent sweeps send before the next symbols that a guest has drawn may pass them.
    pub owed_bytes: usize,
    /// The urgent bytes that links have sent, and for which the desks have yet to leave room.
    linked_bytes: usize,
    /// The serial of the newest state.
    serial: u32,
}

impl Default for Sweeps {
    fn default() -> Self {
        let slots =
            [(); 2].map(|()| std::array::from_fn(|_| Slot { due_at: NEVER, state: State::Between, settled: 0 }));
        Self { slots, firsts: [(NEVER, 0); 2], pacer: Pacer::default(), owed_bytes: 0, linked_bytes: 0, serial: 0 }
    }
}

impl Sweeps {
    /// Has every row looked at, since the bulletin has a new state.
    pub fn start(&mut self, now: Uptime, serial: u32) {
        self.serial = serial;
        self.slots.as_flattened_mut().iter_mut().for_each(|slot| slot.due_at = slot.due_at.min(now));
        (0..2).for_each(|kind| self.find_first(kind));
    }

    /// Has a shard looked at by that time, since one of its rows is then due.
    pub fn call_for(&mut self, shard: usize, traffic: Traffic, at: Uptime) {
        let (kind, slot) = (kind_of(traffic), &mut self.slots[kind_of(traffic)][shard]);
        slot.due_at = slot.due_at.min(at);
        self.firsts[kind] = self.firsts[kind].min((slot.turn(), shard));
    }

    /// Notes urgent frames that a link has sent. Links have only the rate that the desks leave.
    pub fn note_linked(&mut self, bytes: usize, rate_bps: u64) {
        let most_bytes = (rate_bps / 8_000 * (LINKED_US / 1_000)).try_into().unwrap_or(usize::MAX);
        self.linked_bytes = self.linked_bytes.min(most_bytes).saturating_add(bytes);
    }

    /// Counts pushes or drawn symbols, and leaves the links up to half as much again. Returns what it has left them.
    pub fn spend(&mut self, now: Uptime, bytes: usize, rate_bps: u64) -> usize {
        let left_bytes = self.linked_bytes.min(bytes / 2);
        self.linked_bytes -= left_bytes;
        self.pacer.spend(now, bytes + left_bytes, rate_bps);
        left_bytes
    }

    /// When a sweep may next go on.
    pub fn due_at(&self) -> Option<Uptime> {
        let first = self.firsts[0].0.min(self.firsts[1].0);
        (first != NEVER).then(|| first.max(self.pacer.free_at()))
    }

    pub fn is_urgent_due(&self, now: Uptime) -> bool {
        self.firsts[0].0 <= now
    }

    /// Whether drawn symbols must wait for an urgent sweep.
    pub fn has_precedence(&self, now: Uptime) -> bool {
        self.owed_bytes > 0 && self.is_urgent_due(now)
    }

    /// Takes out the most pressing sweep that is due, which must be given back.
    pub fn take(&mut self, now: Uptime) -> Option<Sweep> {
        let kind = self.firsts.iter().position(|(turn, _)| (*turn).max(self.pacer.free_at()) <= now)?;
        let ((turn, shard), serial) = (self.firsts[kind], self.serial);
        let slot = &mut self.slots[kind][shard];
        let sweep = match std::mem::replace(&mut slot.state, State::Taken) {
            State::Paused(sweep) => sweep,
            _ => {
                slot.due_at = NEVER;
                let (traffic, end, earliest) = (Traffic::of(kind == 0), usize::MAX, [serial; 2]);
                Sweep { shard, traffic, end, turn, again_at: NEVER, earliest, rows: 0, tried_rows: 0 }
            }
        };
        self.find_first(kind);
        Some(sweep)
    }

    pub fn give_back(&mut self, sweep: Sweep) {
        let (kind, shard) = (kind_of(sweep.traffic), sweep.shard);
        let slot = &mut self.slots[kind][shard];
        slot.state = if sweep.end == 0 {
            (slot.due_at, slot.settled) = (slot.due_at.min(sweep.again_at), slot.settled.max(sweep.settled()));
            State::Between
        } else {
            State::Paused(sweep)
        };
        self.firsts[kind] = self.firsts[kind].min((slot.turn(), shard));
    }

    /// The serial of a state that a restart need not push again.
    pub fn settled(&self) -> u32 {
        self.slots.as_flattened().iter().map(|slot| slot.settled).min().unwrap_or(0)
    }

    fn find_first(&mut self, kind: usize) {
        self.firsts[kind] = self.slots[kind].iter().map(Slot::turn).zip(0..).min().unwrap_or((NEVER, 0));
    }
}

fn kind_of(traffic: Traffic) -> usize {
    usize::from(traffic != Traffic::Urgent)
}
