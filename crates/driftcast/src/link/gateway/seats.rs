//! Finding the rows that get the next links. They wait in the table itself, so any number can, and each has its turn.

use driftcast_core::node::Traffic;

use super::row::{Row, Seat};
use super::rows::SHARDS;
use super::shared::Shared;
use super::visit::Guest;
use crate::link::datagram::Target;

/// While rows wait for something urgent, the others get one link in this many, so that false urgency cannot stop them.
const ORDINARY_TURN: u64 = 8;

/// A walk round the table, which goes on where it last stopped.
#[derive(Default)]
struct Search {
    shard: usize,
    next: usize,
    /// How many more shards it looks at before it gives up.
    shards_left: usize,
}

impl Search {
    fn restart(&mut self) {
        self.shards_left = SHARDS + 1;
    }

    /// Marks the next row that has this seat as linked.
    fn find(&mut self, shared: &Shared, seat: Seat, traffic: Traffic) -> Option<(Target, Guest)> {
        let bulletin = shared.bulletin();
        while self.shards_left > 0 {
            let mut shard = shared.rows.shard(self.shard);
            let (rows, picks) = shard.with_picks();
            let may_help = |row: &Row| picks.said_by(row.picks).is_none_or(|it| it.may_help(&bulletin.template));
            if let Some((place, row)) = rows.iter_mut().enumerate().skip(self.next).find(|(_, row)| {
                row.seat == seat
                    && (seat != Seat::Idle || (row.is_served_unasked() && !row.is_silent() && may_help(row)))
            }) {
                self.next = place + 1;
                return Some((shared.rows.places.target(row.key), Guest::seat(row, traffic)));
            }
            (self.shard, self.next, self.shards_left) = ((self.shard + 1) % SHARDS, 0, self.shards_left - 1);
        }
        None
    }
}

#[derive(Default)]
pub struct Seats {
    urgent: Search,
    ordinary: Search,
    idle: Search,
    turns: u64,
}

impl Seats {
    /// The most pressing traffic for which a row may be waiting.
    pub fn awaited_for(&mut self, shared: &Shared) -> Option<Traffic> {
        let mut awaited = None;
        for (search, traffic) in [(&mut self.ordinary, Traffic::Ordinary), (&mut self.urgent, Traffic::Urgent)] {
            if shared.take_waiting(traffic) {
                search.restart();
            }
            awaited = (search.shards_left > 0).then_some(traffic).or(awaited);
        }
        awaited
    }

    /// The waiting row whose turn it is. It then counts as linked.
    pub fn next_waiting(&mut self, shared: &Shared) -> Option<(Target, Guest)> {
        self.turns += 1;
        let mut searches = [(&mut self.urgent, Traffic::Urgent), (&mut self.ordinary, Traffic::Ordinary)];
        if self.turns.is_multiple_of(ORDINARY_TURN) {
            searches.reverse();
        }
        searches.into_iter().find_map(|(search, traffic)| search.find(shared, Seat::Waiting(traffic), traffic))
    }

    /// Any idle row that may have what the node lacks. It then counts as linked.
    pub fn next_idle(&mut self, shared: &Shared) -> Option<(Target, Guest)> {
        self.idle.restart();
        self.idle.find(shared, Seat::Idle, Traffic::Ordinary)
    }
}

/// Lets `change` have the target's row, if it has one.
pub fn with_row<T>(shared: &Shared, target: Target, change: impl FnOnce(&mut Row) -> T) -> Option<T> {
    let key = shared.rows.places.key(target)?;
    shared.rows.shard_of(key).get(key).map(change)
}

/// Has a row wait for the link that it could not be given.
pub fn defer(shared: &Shared, target: Target, traffic: Traffic) {
    with_row(shared, target, |row| row.seat = Seat::Waiting(traffic));
    shared.note_waiting(traffic);
}
