//! When requests for a statement go unanswered, because the link has just carried it.
//!
//! A false inventory can ask for every statement without end. A statement that is asked for round after round is
//! therefore *worn*: all the holders together then give it about once in each hush, and not each of them by itself.

use crate::statement::{Kind, ReleaseLead, Statement};
use crate::{Uptime, Version};

/// After a neighbour has sent a statement, requests for it are left to that neighbour for this many intervals.
const HUSH_INTERVALS: u64 = 2;
/// The hush of a worn statement, unless it is a root or of a class with an urgent release.
const WORN_HUSH_US: u64 = 2_000_000;
/// More than an honest neighbour needs, even at high loss.
const WORN_ROUNDS: u8 = 16;
/// Without a request in this many intervals, a statement is as good as new.
const LULL_INTERVALS: u64 = 8;
/// The neighbours' answers may be a liar's, sent to this device alone. So it gives a worn statement itself at least
/// once in this many hushes, and in this long.
const LONGEST_SILENCE: (u64, u64) = (32, 32_000_000);

#[derive(PartialEq, Eq)]
pub enum Reply {
    None,
    UnlessOverheard,
    Regardless,
}

/// A statement that has been asked for lately.
struct Demand {
    statement: Statement,
    rounds: u8,
    worn_hush_us: u64,
    hushed_until: Uptime,
    /// While it is worn: when this device must answer. Nothing that a neighbour sends puts it off.
    own_turn_at: Uptime,
    /// How many of its pieces, in order, a neighbour has been heard to send.
    overheard: usize,
}

impl Demand {
    fn is_worn(&self) -> bool {
        self.rounds >= WORN_ROUNDS
    }

    fn leave_to_others(&mut self, now: Uptime) {
        self.own_turn_at = now + LONGEST_SILENCE.1.min(LONGEST_SILENCE.0 * self.worn_hush_us).max(self.worn_hush_us);
    }

    fn hush_worn(&mut self, now: Uptime) {
        self.hushed_until = self.own_turn_at.min(now + self.worn_hush_us);
    }
}

pub struct Hush {
    interval_us: u64,
    demands: Vec<Demand>,
}

impl Hush {
    pub fn new(interval_us: u64) -> Self {
        Self { interval_us, demands: Vec::new() }
    }

    /// Notes a request that no waiting answer covers.
    pub fn reply_to(&mut self, statement: &Statement, now: Uptime) -> Reply {
        self.demands.retain(|demand| now < demand.hushed_until + LULL_INTERVALS * self.interval_us);
        let demand = self.demand(statement, now);
        if now < demand.hushed_until {
            return Reply::None;
        }
        if !demand.is_worn() {
            demand.rounds += 1;
            demand.leave_to_others(now);
        }
        demand.hushed_until = now;
        if now < demand.own_turn_at { Reply::UnlessOverheard } else { Reply::Regardless }
    }

    /// Notes that a request has been answered.
    pub fn answered(&mut self, statement: &Statement, now: Uptime, by_neighbour: bool) {
        let (interval_us, demand) = (self.interval_us, self.demand(statement, now));
        if !by_neighbour {
            demand.leave_to_others(now);
        }
        if demand.is_worn() {
            demand.hush_worn(now);
        } else {
            let hush_us = if by_neighbour { HUSH_INTERVALS * interval_us } else { 0 };
            demand.hushed_until = demand.hushed_until.max(now + hush_us);
        }
    }

    /// Keeps the holders' hushes in step. Otherwise each would answer as its own ran out.
    pub fn overhear(&mut self, piece: &[u8], now: Uptime) {
        for demand in self.demands.iter_mut().filter(|demand| demand.is_worn() && now < demand.hushed_until) {
            let pieces = demand.statement.pieces();
            if pieces[demand.overheard] == piece {
                demand.overheard = (demand.overheard + 1) % pieces.len();
                if demand.overheard == 0 {
                    demand.hush_worn(now);
                }
            }
        }
    }

    pub fn start_afresh(&mut self) {
        self.demands.iter_mut().for_each(|demand| demand.rounds = 0);
    }

    fn demand(&mut self, statement: &Statement, now: Uptime) -> &mut Demand {
        let is_same = |demand: &Demand| demand.statement.pieces()[0] == statement.pieces()[0];
        let place = self.demands.iter().position(is_same).unwrap_or_else(|| {
            let least_us = if is_pressing(statement) { 0 } else { WORN_HUSH_US };
            self.demands.push(Demand {
                statement: statement.clone(),
                rounds: 0,
                worn_hush_us: least_us.max(HUSH_INTERVALS * self.interval_us),
                hushed_until: now,
                own_turn_at: now,
                overheard: 0,
            });
            self.demands.len() - 1
        });
        &mut self.demands[place]
    }
}

fn is_pressing(statement: &Statement) -> bool {
    let head = statement.head();
    match head.kind {
        Kind::Root => true,
        Kind::Release => ReleaseLead::peek(&head).is_some_and(|lead| lead.urgent != Version::NONE),
        Kind::Heartbeat | Kind::Unknown => false,
    }
}
