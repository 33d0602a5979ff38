//! A set of a payload's leaves.

use std::collections::BTreeMap;
use std::ops::Range;

/// A sparse bitmap, since a gateway has some for each wire, and leaves come in runs that lie far apart.
#[derive(Default)]
pub struct LeafSet {
    /// No word is zero.
    words: BTreeMap<u32, u64>,
}

impl LeafSet {
    pub fn len(&self) -> usize {
        self.words.values().map(|word| word.count_ones() as usize).sum()
    }

    pub fn contains(&self, leaf: u32) -> bool {
        self.words.get(&(leaf / 64)).is_some_and(|word| word >> (leaf % 64) & 1 == 1)
    }

    /// Returns whether the leaf is new. It must lie in the payload, which bounds the memory.
    pub fn insert(&mut self, leaf: u32) -> bool {
        let (word, bit) = (self.words.entry(leaf / 64).or_default(), 1 << (leaf % 64));
        let is_new = *word & bit == 0;
        *word |= bit;
        is_new
    }

    /// Returns whether the leaf was there.
    pub fn remove(&mut self, leaf: u32) -> bool {
        let Some(word) = self.words.get_mut(&(leaf / 64)).filter(|word| **word >> (leaf % 64) & 1 == 1) else {
            return false;
        };
        *word ^= 1 << (leaf % 64);
        if *word == 0 {
            self.words.remove(&(leaf / 64));
        }
        true
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> {
        let bits = |(place, word): (&u32, &u64)| {
            let (first, word) = (place * 64, *word);
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| first + bit)
        };
        self.words.iter().flat_map(bits)
    }

    /// The lowest leaf in a block, whose ends are multiples of 64.
    pub fn first_in(&self, block: Range<u32>) -> Option<u32> {
        self.words
            .range(block.start / 64..block.end / 64)
            .next()
            .map(|(place, word)| place * 64 + word.trailing_zeros())
    }
}

impl Extend<u32> for LeafSet {
    fn extend<T: IntoIterator<Item = u32>>(&mut self, leaves: T) {
        leaves.into_iter().for_each(|leaf| _ = self.insert(leaf));
    }
}
