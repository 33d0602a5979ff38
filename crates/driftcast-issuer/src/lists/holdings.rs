//! Which batches one place has, and in which files. A place is the issuer's directory, its spare or its bucket.

use std::collections::BTreeMap;

/// Packing starts once a place has this many files that may be packed.
pub(super) const PACK_FROM_FILES: usize = 32;
/// No file grows beyond this by packing, and an upload is cut here.
pub(super) const MAX_FILE_BYTES: u64 = 8_000_000;
/// Files below this size are packed together however uneven they are.
const SMALL_FILE_BYTES: u64 = 16_000;

#[derive(Default)]
pub(super) struct Holdings {
    pub files: BTreeMap<String, Held>,
    /// How many files have each batch, by its number in the book.
    copies: Vec<u32>,
    /// The place has every batch with a lower number.
    whole_below: usize,
}

#[derive(Default)]
pub(super) struct Held {
    /// Where its last intact batch ends.
    pub bytes: u64,
    numbers: Vec<usize>,
}

impl Holdings {
    /// Notes that a file, which may be new, has these further batches, and that they end at `bytes`.
    pub fn add(&mut self, name: &str, numbers: &[usize], bytes: u64) {
        let held = self.files.entry(name.into()).or_default();
        held.bytes = bytes;
        held.numbers.extend(numbers);
        for &number in numbers {
            self.copies.resize(self.copies.len().max(number + 1), 0);
            self.copies[number] += 1;
        }
    }

    pub fn forget(&mut self, name: &str) {
        for number in self.files.remove(name).unwrap_or_default().numbers {
            self.copies[number] -= 1;
            self.whole_below = self.whole_below.min(number);
        }
    }

    /// The numbers that it lacks of a book with so many batches.
    pub fn lacking(&mut self, batches: usize) -> Vec<usize> {
        let is_lacking = |number: &usize| self.copies.get(*number).is_none_or(|copies| *copies == 0);
        let lacking = Vec::from_iter((self.whole_below..batches).filter(is_lacking));
        self.whole_below = lacking.first().copied().unwrap_or(self.whole_below.max(batches));
        lacking
    }

    /// The files to replace by one, with their batches, if it has `least` that `may_go`. A file is taken only once the
    /// smaller ones add up to half of it, so each batch is copied only a few times in all.
    pub fn to_pack(&self, least: usize, may_go: impl Fn(&str) -> bool) -> Option<(Vec<String>, Vec<usize>)> {
        let is_loose = |(name, held): &(&String, &Held)| held.bytes < MAX_FILE_BYTES / 2 && may_go(name);
        let mut loose = Vec::from_iter(self.files.iter().filter(is_loose));
        if loose.len() < least {
            return None;
        }
        loose.sort_by_key(|(_, held)| held.bytes);
        let (mut chosen, mut total) = (Vec::new(), 0);
        for (name, held) in loose {
            let is_near = held.bytes <= SMALL_FILE_BYTES.max(2 * total) && total + held.bytes <= MAX_FILE_BYTES;
            if !is_near && chosen.len() > 1 {
                break;
            }
            chosen.push((name, held));
            total += held.bytes;
        }
        let mut numbers = Vec::from_iter(chosen.iter().flat_map(|(_, held)| held.numbers.iter().copied()));
        numbers.sort_unstable();
        numbers.dedup();
        Some((chosen.into_iter().map(|(name, _)| name.clone()).collect(), numbers))
    }
}

/// Cuts `items` into runs that each fit one file.
pub(super) fn in_files<T>(items: &[T], bytes_of: impl Fn(&T) -> usize) -> impl Iterator<Item = &[T]> {
    let mut total = 0;
    items.split_inclusive(move |item| {
        total += bytes_of(item) as u64;
        let is_full = total >= MAX_FILE_BYTES / 2;
        total = if is_full { 0 } else { total };
        is_full
    })
}
