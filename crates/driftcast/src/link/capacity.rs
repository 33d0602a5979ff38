//! How many guests a node can hold within its memory limit, and how its UDP links share that room.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use driftcast_core::memory;

/// What a guest's link takes while it has requests.
const LINK_BYTES: u64 = 7_000;
/// A row, its place in the index, and its copy while the file of rows is written.
const ROW_BYTES: u64 = 100;
/// A gateway has at most one thread for this much of the limit, since each has a stack and buffers.
const LIMIT_PER_THREAD_BYTES: u64 = 32_000_000;
/// More links than this would slow the node's thread.
const MAX_LINKS: u64 = 16_384;
/// The most rows that a gateway's index can number.
pub const MAX_ROWS: usize = 1 << 21;
/// More threads than this would send faster than a 25 Gbit/s interface.
const MAX_THREADS: u64 = 8;

/// However full the others are, a link may grow each second by one part in this many of an even share.
const GROWTH_DIVISOR: usize = 16;

/// A number of guests: those that have a link in the node, and those that have a row.
#[derive(Clone, Copy, Debug)]
pub struct Headcount {
    pub links: usize,
    pub rows: usize,
}

/// How many more guests can have a link in the node. All UDP links draw on one count, and may pass their shares while it
/// lasts.
#[derive(Clone, Default)]
pub struct Vacancies(Arc<AtomicUsize>);

impl Vacancies {
    /// Counts a new guest, and returns whether there was room for it.
    pub fn take(&self) -> bool {
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1)).is_ok()
    }
}

/// The bounds of all links' tables together, and of each link's threads.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// The guests that have a link in the node at one time.
    pub links: usize,
    pub rows: usize,
    pub threads: usize,
}

impl Capacity {
    pub fn within(limit_bytes: u64) -> Self {
        let third_bytes = memory::for_guests(limit_bytes) / 3;
        Self {
            links: (third_bytes / LINK_BYTES).clamp(1, MAX_LINKS) as usize,
            rows: (2 * third_bytes / ROW_BYTES).clamp(1, MAX_ROWS as u64) as usize,
            threads: (limit_bytes / LIMIT_PER_THREAD_BYTES).clamp(1, MAX_THREADS) as usize,
        }
    }

    pub fn guests(self) -> Headcount {
        Headcount { links: self.links, rows: self.rows }
    }

    pub fn vacancies(self, held: &[Headcount]) -> Vacancies {
        Vacancies(Arc::new(self.links.saturating_sub(held.iter().map(|it| it.links).sum()).into()))
    }

    /// How many guests each link may hold for the next second, given how many each `held` last.
    pub fn share(self, held: &[Headcount]) -> impl Iterator<Item = Headcount> + use<> {
        let linked = Vec::from_iter(held.iter().map(|it| it.links));
        let mut links = share(self.links, &linked);
        // Room that others may never grow into is no reason to evict a guest.
        if linked.iter().sum::<usize>() <= self.links {
            links.iter_mut().zip(linked).for_each(|(share, held)| *share = held.max(*share));
        }
        let rows = share(self.rows, &Vec::from_iter(held.iter().map(|it| it.rows)));
        links.into_iter().zip(rows).map(|(links, rows)| Headcount { links, rows })
    }
}

/// Max-min fairness: each gets what it holds and room to grow, and the fullest give way.
fn share(total: usize, held: &[usize]) -> Vec<usize> {
    let growth = total.saturating_sub(held.iter().sum()).max(total / GROWTH_DIVISOR).div_ceil(held.len().max(1));
    let mut order = Vec::from_iter(0..held.len());
    order.sort_by_key(|&place| held[place]);
    let (mut shares, mut left) = (vec![0; held.len()], total);
    for (served, place) in order.into_iter().enumerate() {
        shares[place] = (held[place] + growth).min(left / (held.len() - served)).max(1);
        left = left.saturating_sub(shares[place]);
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_links_leave_a_busy_one_its_million_and_a_full_one_keeps_no_other_out() {
        let settle = |mut held: Vec<usize>, wanted: [usize; 3]| {
            for _ in 0..30 {
                let shares = share(1_120_000, &held);
                assert!(shares.iter().sum::<usize>() <= 1_120_000);
                held = shares.into_iter().zip(wanted).map(|(share, wanted)| share.min(wanted)).collect();
            }
            held
        };
        let alone = settle(vec![0; 3], [usize::MAX, 0, 0]);
        assert!(alone[0] > 1_050_000);
        assert_eq!(settle(alone, [usize::MAX, 300_000, 5])[1..], [300_000, 5]);
        assert_eq!(share(190, &[7]), [190]);
    }

    #[test]
    fn a_link_gives_way_only_once_the_node_has_too_many_guests() {
        let share_of_first = |first, second| {
            let held = [first, second, 0, 0, 0, 0, 0, 0].map(|links| Headcount { links, rows: links });
            Capacity::within(32_000_000).share(&held).next().unwrap().links
        };
        (0..=190).for_each(|held| assert!(share_of_first(held, 0) >= held, "{held}"));
        assert!(share_of_first(190, 2) <= 188);
    }

    #[test]
    fn the_documented_limits_hold_the_documented_guests() {
        let guests = |limit_bytes| (Capacity::within(limit_bytes).rows, Capacity::within(limit_bytes).links);
        assert_eq!(
            [32_000_000, 256_000_000, u64::MAX].map(guests),
            [(26_666, 190), (1_120_000, 8_000), (MAX_ROWS, 16_384)]
        );
    }
}
