//! Passes a fountain's editions on to the rows that have subscribed. It runs on the node's thread.
//!
//! Anybody may subscribe, so a subscription draws no answer and gets no link. It only marks its row. A *round* goes through
//! the table at a bounded rate, and serves each marked row once. See `journal/editions-for-idle-guests.md`.

use std::sync::atomic::Ordering;

use driftcast_core::node::Node;
use driftcast_core::pace::Pacer;
use driftcast_core::{Now, Uptime, Version};
use driftcast_store::locked;

use super::outbox::Outbox;
use super::row::{Row, Seat};
use super::rows::SHARDS;
use super::shared::Shared;

/// Editions take at most one part in this many of the link's rate.
const RATE_DIVISOR: u64 = 20;
/// More than this would keep the node's thread busy.
const MOST_RATE_BPS: u64 = 10_000_000;
/// Rounds begin at least this far apart, so a row draws no more than a wire would.
const ROUND_GAP_US: u64 = 2_000_000;
/// While an urgent push is due, a round looks again this soon.
const YIELD_US: u64 = 100_000;

#[derive(Default)]
pub struct Editions {
    version: Version,
    frames: Vec<Vec<u8>>,
    /// The shard that the round is in, and the place before which its rows have yet to be looked at.
    round: Option<(usize, usize)>,
    next_round_at: Uptime,
    yields_until: Uptime,
    pacer: Pacer,
}

impl Editions {
    /// Tells the node of the rows' subscriptions, and marks those rows if the bulletin has a new edition.
    pub fn follow(&mut self, node: &mut Node, now: Now, shared: &Shared) {
        let (subscribed, template) = (locked(&shared.subscribed).take(), &shared.bulletin().template);
        subscribed.inspect(|&symbol_size| node.hear_subscription(now, symbol_size));
        if std::mem::replace(&mut self.version, template.edition()) != self.version {
            self.frames = template.edition_frames();
            for mut shard in shared.rows.shards() {
                shard.rows().iter_mut().flat_map(|row| &mut row.subscriber).for_each(|it| it.is_owed = true);
            }
            shared.owes_edition.store(true, Ordering::Relaxed);
        }
    }

    pub fn due_at(&self, shared: &Shared) -> Option<Uptime> {
        let next_round_at = || shared.owes_edition.load(Ordering::Relaxed).then_some(self.next_round_at);
        let at = self.round.map(|_| Uptime(0)).or_else(next_round_at)?;
        Some(at.max(self.yields_until).max(self.pacer.free_at()))
    }

    /// Adds the edition for the next row that is owed it. Call it at [`Self::due_at`].
    pub fn fill(&mut self, now: Uptime, shared: &Shared, outbox: &mut Outbox) {
        if locked(&shared.sweeps).is_urgent_due(now) {
            self.yields_until = now + YIELD_US;
            return;
        }
        if self.round.is_none() {
            shared.owes_edition.store(false, Ordering::Relaxed);
            self.next_round_at = now + ROUND_GAP_US;
        }
        let Some(row) = self.take_next_owed(shared) else { return };
        let (target, before_bytes) = (shared.rows.places.target(row.key), outbox.wire_bytes);
        self.frames.iter().for_each(|frame| outbox.add(target, frame));
        let rate_bps = (shared.config.rate_bps / RATE_DIVISOR).min(MOST_RATE_BPS);
        self.pacer.spend(now, outbox.wire_bytes - before_bytes, rate_bps);
    }

    /// A row that cannot take the edition just now is passed over, and asks again after its next heartbeat.
    fn take_next_owed(&mut self, shared: &Shared) -> Option<Row> {
        let longest = self.frames.iter().map(Vec::len).max().unwrap_or(usize::MAX);
        let can_take = |row: &Row| {
            longest <= shared.config.mtu.min(row.habits.mtu.into()) && !row.habits.holds_back && !row.is_silent()
        };
        let (first, mut end) = self.round.take().unwrap_or((0, usize::MAX));
        for number in first..SHARDS {
            let mut shard = shared.rows.shard(number);
            for (place, row) in shard.rows().iter_mut().enumerate().take(end).rev() {
                // A link passes editions on by itself, but may close before it has.
                let subscriber = row.subscriber.as_mut().filter(|_| row.seat != Seat::Linked);
                if subscriber.is_some_and(|it| std::mem::take(&mut it.is_owed)) && can_take(row) {
                    self.round = Some((number, place));
                    return Some(*row);
                }
            }
            end = usize::MAX;
        }
        None
    }
}
