//! The last leaves of a payload to arrive, so that those who pass them on need not search all that are kept.

use std::collections::VecDeque;

/// A few frames' worth. A reader that falls further behind has to search.
const KEPT: usize = 256;

#[derive(Default)]
pub struct Arrivals {
    count: u64,
    last: VecDeque<u32>,
}

impl Arrivals {
    pub fn note(&mut self, leaf: u32) {
        if self.last.len() == KEPT {
            self.last.pop_front();
        }
        self.last.push_back(leaf);
        self.count += 1;
    }

    /// How many leaves have ever arrived.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The leaves that came after the first `count`, unless some of them are forgotten.
    pub fn since(&self, count: u64) -> Option<impl Iterator<Item = u32>> {
        let new = usize::try_from(self.count.checked_sub(count)?).ok()?;
        Some(self.last.range(self.last.len().checked_sub(new)?..).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_gets_every_leaf_since_its_last_look_or_none() {
        let mut arrivals = Arrivals::default();
        (0..1000).for_each(|leaf| arrivals.note(leaf));
        for count in 0..=1001 {
            let expected = (744..=1000).contains(&count).then(|| Vec::from_iter(count as u32..1000));
            assert_eq!(arrivals.since(count).map(Vec::from_iter), expected);
        }
    }
}
