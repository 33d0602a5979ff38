//! How many urgent changes each service has made of late. It is counted from the log, so it outlives a restart, and
//! machines share it.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use driftcast_format::Timestamp;
use driftcast_store::locked;

use super::{Change, List, Pace};

const DAY_US: u64 = 86_400_000_000;
/// A change that is dated further ahead than this was made by a wrong clock, and would count until its date.
const MOST_AHEAD_US: u64 = 3_600_000_000;

/// The urgent changes of one list in the last 24 hours.
#[derive(Default)]
pub struct Quotas {
    /// How many of the book's batches it has taken in.
    taken: usize,
    /// The latest date of a change that it has counted.
    latest_us: u64,
    by_service: HashMap<String, Spent>,
}

#[derive(Default)]
struct Spent {
    batches: BinaryHeap<Reverse<(u64, usize)>>,
    total: usize,
}

impl Quotas {
    /// Makes bulk of each urgent change that would take its service beyond the quota which comes with it. The changes
    /// are to be recorded together, and before the next call.
    pub fn apply<'a>(&mut self, list: &List, changes: impl Iterator<Item = (&'a mut Change, usize)>, now: Timestamp) {
        let now_us = now.unix_ms() as u64 * 1000;
        let (book, day) = (locked(&list.book), now_us.saturating_sub(DAY_US)..now_us + MOST_AHEAD_US);
        if self.latest_us >= day.end {
            *self = Self::default();
        }
        let new = book.batches[std::mem::replace(&mut self.taken, book.batches.len())..].iter();
        for batch in
            new.filter(|batch| batch.head.order.pace == Pace::Urgent && day.contains(&batch.head.recorded_us()))
        {
            self.latest_us = self.latest_us.max(batch.head.recorded_us());
            let spent = self.by_service.entry(batch.head.order.service.clone()).or_default();
            spent.batches.push(Reverse((batch.head.recorded_us(), batch.count)));
            spent.total += batch.count;
        }
        drop(book);
        for Spent { batches, total } in self.by_service.values_mut() {
            while let Some(&Reverse((_, count))) = batches.peek().filter(|Reverse((at_us, _))| *at_us < day.start) {
                *total -= count;
                batches.pop();
            }
        }
        let mut totals = HashMap::new();
        for (Change { order, ids }, quota) in changes.filter(|(change, _)| change.order.pace == Pace::Urgent) {
            let spent = || self.by_service.get(&order.service).map_or(0, |spent| spent.total);
            let total = totals.entry(order.service.as_str()).or_insert_with(spent);
            // One that does not fit spends nothing, so the service's next single id is urgent again.
            if *total + ids.len() <= quota { *total += ids.len() } else { order.pace = Pace::Bulk }
        }
    }
}
