//! A fixed number of alarms, of which the earliest is found at once.

use super::station::NEVER;

/// A tournament tree. Unlike a heap it holds no stale entries, though most alarms move before they ring.
pub struct Agenda {
    /// Pairs of time and slot. The leaves fill the second half, and entry 1 is the winner.
    tree: Vec<(u64, usize)>,
}

impl Agenda {
    pub fn new(slots: usize) -> Self {
        Self { tree: vec![(NEVER, 0); 2 * slots.max(1)] }
    }

    /// The earliest alarm's time and slot. The lowest slot wins a tie.
    pub fn first(&self) -> (u64, usize) {
        self.tree[1]
    }

    /// Visits the time and slot of each alarm that rings by `last_us`, in no order.
    pub fn for_each_by(&self, last_us: u64, visit: &mut impl FnMut(u64, usize)) {
        self.visit_below(1, last_us, visit);
    }

    fn visit_below(&self, node: usize, last_us: u64, visit: &mut impl FnMut(u64, usize)) {
        match self.tree[node] {
            (at_us, _) if at_us > last_us => {}
            (at_us, slot) if node >= self.tree.len() / 2 => visit(at_us, slot),
            _ => (2 * node..2 * node + 2).for_each(|child| self.visit_below(child, last_us, visit)),
        }
    }

    pub fn get(&self, slot: usize) -> u64 {
        self.tree[self.tree.len() / 2 + slot].0
    }

    pub fn set(&mut self, slot: usize, at_us: u64) {
        let mut node = self.tree.len() / 2 + slot;
        let mut winner = (at_us, slot);
        while self.tree[node] != winner {
            self.tree[node] = winner;
            if node == 1 {
                break;
            }
            winner = winner.min(self.tree[node ^ 1]);
            node /= 2;
        }
    }

    /// Moves an alarm, but only to an earlier time.
    pub fn hasten(&mut self, slot: usize, at_us: u64) {
        if at_us < self.get(slot) {
            self.set(slot, at_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_alarm_is_the_earliest_and_then_the_lowest() {
        let mut rng = fastrand::Rng::with_seed(1);
        for slots in 1..20 {
            let (mut agenda, mut times) = (Agenda::new(slots), vec![NEVER; slots]);
            for _ in 0..500 {
                let (slot, at_us) = (rng.usize(..slots), rng.u64(..8));
                times[slot] = at_us;
                agenda.set(slot, at_us);
                assert_eq!(Some(agenda.first()), times.iter().copied().zip(0..).min());
            }
        }
    }
}
