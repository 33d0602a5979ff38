//! When a list is signed. Each release costs a stamp here and a push to every connected device, so changes share them.

use std::sync::Arc;

use driftcast_format::{Now, Timestamp, Uptime};

use super::Change;
use super::batch::{Batch, Pace};
use super::refusal::Doubt;

/// An urgent change is signed at once unless the last such release is younger than this.
const URGENT_GAP_US: u64 = 1_000_000;
/// The same for a bulk change. A mass revocation of 100 s thus takes seven releases.
const BULK_GAP_US: u64 = 15_000_000;
/// The machine that recorded a change signs it. Another does so only after this much longer, since the first may be dead.
const GRACE_US: u64 = 3_000_000;

/// Which of a list's two classes is to be brought up to date. The two rounds may run at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    /// The urgent part gets the urgent changes.
    Urgent,
    /// The base gets every change.
    Routine,
}

/// What one round would have to sign.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// How many additions and removals that is.
    pub changes: usize,
    /// Why some of them cannot be signed now.
    pub doubt: Option<Doubt>,
    /// Whether a bucket's other machines confirm nothing while this one is cut off.
    pub is_awaited: bool,
    pub(super) queues: [Option<Queue>; 3],
    /// Whether it needs a release although no change waits.
    pub(super) is_unsettled: bool,
    /// When the class was last signed.
    pub(super) issued: Timestamp,
}

/// The changes of one pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Queue {
    oldest_us: u64,
    has_own: bool,
}

impl Backlog {
    pub(super) fn queues<'a>(batches: impl Iterator<Item = &'a Arc<Batch>>, machine: [u8; 6]) -> [Option<Queue>; 3] {
        let mut queues = [None; 3];
        for head in batches.map(|batch| &batch.head) {
            let queue = queues[head.order.pace as usize].get_or_insert(Queue { oldest_us: head.stamp, has_own: false });
            queue.oldest_us = queue.oldest_us.min(head.stamp);
            queue.has_own |= head.stream.machine == machine;
        }
        queues
    }

    /// Why a change waits for more than its pace, by the backlog of the routine round.
    pub fn holds_back(&self, Change { order, .. }: &Change) -> Option<Doubt> {
        self.doubt.filter(|doubt| match doubt {
            _ if order.removes.is_some() => true,
            _ if order.pace == Pace::Urgent => false,
            Doubt::Restored => true,
            Doubt::CutOff | Doubt::Lost | Doubt::Overheard => false,
        })
    }

    /// Whether a round has nothing to do.
    pub fn is_empty(&self) -> bool {
        self.changes == 0 && !self.is_unsettled
    }

    /// Whether a round has more to do than a routine batch.
    pub fn is_pressing(&self) -> bool {
        self.is_unsettled || self.queues[Pace::Bulk as usize].is_some()
    }
}

/// Decides when one round of one list is due. The wall clock may step, so the uptime bounds every wait.
pub struct Pacer {
    round: Round,
    batch_us: u64,
    /// For each pace, the oldest waiting change and when that was first seen.
    waiting: [Option<(u64, Uptime)>; 3],
    unsettled_since: Option<Uptime>,
    /// The oldest change of each pace when a round last succeeded.
    left_over: [Option<u64>; 3],
}

impl Pacer {
    /// A routine change waits for `batch_us`.
    pub fn new(round: Round, batch_us: u64) -> Self {
        Self { round, batch_us, waiting: [None; 3], unsettled_since: None, left_over: [None; 3] }
    }

    /// Call it after a round has succeeded. Whatever that had to leave then waits afresh, as during an outage.
    pub fn note_round(&mut self) {
        self.left_over = std::mem::take(&mut self.waiting).map(|waiting| Some(waiting?.0));
        self.unsettled_since = None;
    }

    /// Call it whenever the backlog may have changed, and often while that is not empty.
    pub fn is_due(&mut self, backlog: &Backlog, now: Now) -> bool {
        let wall_us = now.wall_ms.max(0) as u64 * 1000;
        let quiet_us = wall_us.saturating_sub(backlog.issued.unix_ms() as u64 * 1000);
        self.unsettled_since = backlog.is_unsettled.then(|| self.unsettled_since.unwrap_or(now.uptime));
        let mut is_due = self.unsettled_since.is_some_and(|since| now.uptime.since(since) >= GRACE_US);
        for pace in [Pace::Urgent, Pace::Routine, Pace::Bulk] {
            let (queue, waiting) = (backlog.queues[pace as usize], &mut self.waiting[pace as usize]);
            *waiting =
                queue.map(|it| waiting.filter(|was| was.0 == it.oldest_us).unwrap_or((it.oldest_us, now.uptime)));
            let Some((queue, (oldest_us, since))) = queue.zip(*waiting) else { continue };
            let (needed_us, passed_us) = match (self.round, pace) {
                (Round::Urgent, _) => (URGENT_GAP_US, quiet_us),
                (Round::Routine, Pace::Bulk) => (BULK_GAP_US, quiet_us),
                (Round::Routine, _) => (self.batch_us, wall_us.saturating_sub(oldest_us)),
            };
            let passed_us = if self.left_over[pace as usize] == Some(oldest_us) { 0 } else { passed_us };
            let (waited_us, grace_us) = (now.uptime.since(since), if queue.has_own { 0 } else { GRACE_US });
            is_due |= waited_us >= grace_us && passed_us.max(waited_us) >= needed_us.saturating_add(grace_us);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_S: u64 = 1_800_000_000;

    /// How many tenths of a second a change waits, if the class was signed `quiet_s` before it and the clock is `off_s`.
    fn wait_ds(round: Round, pace: Pace, has_own: bool, quiet_s: u64, off_s: i64) -> u64 {
        let mut backlog = Backlog { changes: 1, issued: Timestamp((START_S - quiet_s) * 100), ..Backlog::default() };
        backlog.queues[pace as usize] = Some(Queue { oldest_us: START_S * 1_000_000, has_own });
        let mut pacer = Pacer::new(round, 300_000_000);
        let at = |ds: u64| Now {
            uptime: Uptime(ds * 100_000),
            wall_ms: (START_S * 1000 + ds * 100) as i64 + off_s * 1000,
            wall_trusted: false,
        };
        (0..).find(|ds| pacer.is_due(&backlog, at(*ds))).unwrap()
    }

    #[test]
    fn an_urgent_change_goes_at_once_only_after_a_quiet_spell() {
        assert_eq!([60, 0].map(|quiet_s| wait_ds(Round::Urgent, Pace::Urgent, true, quiet_s, 0)), [0, 10]);
    }

    #[test]
    fn the_base_waits_for_a_batch_unless_it_has_bulk() {
        let paces = [Pace::Routine, Pace::Urgent, Pace::Bulk];
        assert_eq!(paces.map(|pace| wait_ds(Round::Routine, pace, true, 5, 0)), [3000, 3000, 100]);
    }

    #[test]
    fn another_machines_change_is_left_to_it_for_a_while() {
        assert_eq!(wait_ds(Round::Urgent, Pace::Urgent, false, 60, 0), 30);
    }

    #[test]
    fn a_clock_that_is_set_back_lengthens_no_wait() {
        assert_eq!(wait_ds(Round::Urgent, Pace::Urgent, true, 60, -86_400), 10);
        assert_eq!(wait_ds(Round::Routine, Pace::Routine, true, 60, -86_400), 3000);
    }
}
