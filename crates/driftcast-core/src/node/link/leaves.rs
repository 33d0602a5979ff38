//! A set of a payload's leaves.

#[derive(Default)]
pub struct LeafSet {
    words: Vec<u64>,
}

impl LeafSet {
    pub fn contains(&self, leaf: u32) -> bool {
        self.words.get(leaf as usize / 64).is_some_and(|word| word >> (leaf % 64) & 1 == 1)
    }

    /// Returns whether the leaf is new. It must lie in the payload, which bounds the memory.
    pub fn insert(&mut self, leaf: u32) -> bool {
        let (word, bit) = (leaf as usize / 64, 1 << (leaf % 64));
        if self.words.len() <= word {
            self.words.resize(word + 1, 0);
        }
        let is_new = self.words[word] & bit == 0;
        self.words[word] |= bit;
        is_new
    }
}
