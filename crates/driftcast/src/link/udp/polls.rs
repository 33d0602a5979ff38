//! Keeps polls and their answers within the link's rate, so that however many peers there are, data has its turn.

use std::collections::VecDeque;

use driftcast_core::Uptime;
use driftcast_core::pace::Pacer;

use super::PeerId;
use crate::link::Wiring;

/// While data waits, polls of peers that answer take one part in this many of the rate, and those of silent peers this.
const POLL_DIVISORS: [u64; 2] = [4, 8];

/// The peers whose polls are due: those that answer, which go first, and the silent ones.
#[derive(Default)]
pub struct Polls {
    waiting: [VecDeque<PeerId>; 2],
    shares: [Pacer; 2],
}

impl Polls {
    pub fn queue(&mut self, id: PeerId, is_silent: bool) {
        self.waiting[usize::from(is_silent)].push_back(id);
    }

    /// When the next poll may go.
    pub fn next_at(&self, wiring: &Wiring) -> Option<Uptime> {
        (0..2).filter_map(|kind| self.free_at(wiring, kind)).min()
    }

    /// The peer to poll now, at a cost of about `wire_bytes`.
    pub fn pop(&mut self, wiring: &Wiring, wire_bytes: usize) -> Option<PeerId> {
        let now = wiring.now.uptime;
        let kind = (0..2).find(|kind| self.free_at(wiring, *kind).is_some_and(|at| at <= now))?;
        if wiring.has_frame() {
            self.shares[kind].spend(now, wire_bytes, wiring.spec().rate_bps / POLL_DIVISORS[kind]);
        }
        self.waiting[kind].pop_front()
    }

    fn free_at(&self, wiring: &Wiring, kind: usize) -> Option<Uptime> {
        let share_at = if wiring.has_frame() { self.shares[kind].free_at() } else { Uptime(0) };
        self.waiting[kind].front().map(|_| wiring.free_at().max(share_at))
    }
}
