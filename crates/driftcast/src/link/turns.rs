//! Whose turn it is among the core links that share one `--link`. Each call costs the logarithm of their number.
//!
//! Those with an urgent frame go first, and each kind is served round robin.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_core::Uptime;
use driftcast_core::node::{LinkId, Traffic};

/// Ordinary traffic gets one byte for this many urgent ones, so that asking for urgent data cannot stop it.
const URGENT_WEIGHT: i64 = 49;

/// Sorts as the queues are laid out: each variant is one queue, in the order of its service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Urgent { ticket: u64 },
    Ordinary { ticket: u64 },
    Until(Uptime),
}

#[derive(Default)]
pub struct Turns {
    places: BTreeMap<LinkId, Standing>,
    order: BTreeSet<(Standing, LinkId)>,
    tickets: u64,
    /// Urgent bytes sent while ordinary traffic waited, less the weight of the ordinary bytes sent since.
    urgent_lead_bytes: i64,
}

impl Turns {
    /// Queues a link that has a frame now. It keeps its place if it already has one in that queue.
    pub fn queue(&mut self, link: LinkId, traffic: Traffic) {
        self.tickets += 1;
        match (traffic, self.places.get(&link)) {
            (Traffic::Urgent, Some(Standing::Urgent { .. })) => {}
            (Traffic::Urgent, _) => self.put(link, Standing::Urgent { ticket: self.tickets }),
            (_, Some(Standing::Ordinary { .. })) => {}
            _ => self.put(link, Standing::Ordinary { ticket: self.tickets }),
        }
    }

    pub fn postpone(&mut self, link: LinkId, until: Uptime) {
        self.put(link, Standing::Until(until));
    }

    pub fn remove(&mut self, link: LinkId) {
        if let Some(place) = self.places.remove(&link) {
            self.order.remove(&(place, link));
        }
    }

    /// Takes out a link whose postponement is over.
    pub fn pop_due(&mut self, now: Uptime) -> Option<LinkId> {
        let (_, link) =
            self.first_from(Standing::Until(Uptime(0))).filter(|&(place, _)| place <= Standing::Until(now))?;
        self.remove(link);
        Some(link)
    }

    /// Takes out the link whose turn it is, and says which queue it was in.
    pub fn pop_next(&mut self) -> Option<(LinkId, Traffic)> {
        let ordinary = self.first_ordinary().filter(|_| self.urgent_lead_bytes > 0);
        let (link, traffic) = match ordinary.or(self.order.first().copied())? {
            (Standing::Urgent { .. }, link) => (link, Traffic::Urgent),
            (Standing::Ordinary { .. }, link) => (link, Traffic::Ordinary),
            (Standing::Until(_), _) => return None,
        };
        self.remove(link);
        Some((link, traffic))
    }

    pub fn has_urgent(&self) -> bool {
        matches!(self.order.first(), Some((Standing::Urgent { .. }, _)))
    }

    /// Counts a frame against its kind's share.
    pub fn count(&mut self, traffic: Traffic, bytes: usize) {
        self.urgent_lead_bytes = match traffic {
            Traffic::Urgent if self.first_ordinary().is_some() => self.urgent_lead_bytes + bytes as i64,
            Traffic::Urgent => self.urgent_lead_bytes,
            Traffic::Ordinary | Traffic::Probe | Traffic::Sequel => -URGENT_WEIGHT * bytes as i64,
        };
    }

    /// When a link next has a frame.
    pub fn next_at(&self) -> Option<Uptime> {
        self.order.first().map(|&(place, _)| if let Standing::Until(at) = place { at } else { Uptime(0) })
    }

    fn first_ordinary(&self) -> Option<(Standing, LinkId)> {
        self.first_from(Standing::Ordinary { ticket: 0 })
            .filter(|(place, _)| matches!(place, Standing::Ordinary { .. }))
    }

    fn first_from(&self, place: Standing) -> Option<(Standing, LinkId)> {
        self.order.range((place, LinkId(0))..).next().copied()
    }

    fn put(&mut self, link: LinkId, place: Standing) {
        self.remove(link);
        self.places.insert(link, place);
        self.order.insert((place, link));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_links_go_first_in_turn_and_ordinary_ones_keep_a_fiftieth() {
        let traffic = |link: LinkId| if link.0 < 2 { Traffic::Urgent } else { Traffic::Ordinary };
        let (mut turns, mut frames) = (Turns::default(), [0u32; 4]);
        (0..4).rev().map(LinkId).for_each(|link| turns.queue(link, traffic(link)));
        for turn in 0..10_200 {
            let (link, _) = turns.pop_next().unwrap();
            assert!(turn > 0 || traffic(link) == Traffic::Urgent);
            frames[link.0 as usize] += 1;
            turns.count(traffic(link), 1_000);
            turns.queue(link, traffic(link));
        }
        assert_eq!(frames, [5_000, 5_000, 100, 100]);
    }

    #[test]
    fn a_postponed_link_has_no_turn_until_its_time() {
        let mut turns = Turns::default();
        turns.queue(LinkId(1), Traffic::Urgent);
        turns.postpone(LinkId(1), Uptime(50));
        assert_eq!((turns.pop_next(), turns.pop_due(Uptime(49)), turns.next_at()), (None, None, Some(Uptime(50))));
        assert_eq!((turns.pop_due(Uptime(50)), turns.next_at()), (Some(LinkId(1)), None));
    }
}
