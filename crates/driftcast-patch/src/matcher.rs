//! Finds the stretches of a new version that can be copied from the old one, in linear time.

use std::cell::LazyCell;

use super::whole;

/// Bytes hashed for each index entry; a shorter match is found only where one is expected.
const WINDOW_BYTES: usize = 12;
/// A longer old version is indexed at a stride.
const DENSE_ENTRIES: usize = 1 << 21;
/// At this stride every match of 19 bytes is found, and the index is no larger than the old version.
const MAX_STRIDE: usize = 8;
/// A token bucket rations the thorough search: it starts with this many tries, and gains one for every few bytes.
const FIRST_TRIES: usize = 1 << 20;
const BYTES_PER_TRY: usize = 16;
/// A second bucket rations the shallow search's looks at the index. When it is empty, the search hurries.
const FIRST_LOOKS: usize = 1 << 22;
const BYTES_PER_LOOK: usize = 3;
/// The search passes over at most twice this many bytes at a step.
const MAX_HURRY: usize = 15;
/// Comparing this many bytes takes about as long as a try.
const COMPARED_BYTES_PER_TRY: usize = 256;
/// This far past the last copy, in both versions, matches shorter than a window are sought directly. They are the
/// rest of a record in which one field was added, removed or changed.
const NEARBY_BYTES: usize = 64;
const NEARBY_MATCH_BYTES: usize = 6;
/// A match this long marks where the two versions run in step.
pub(super) const LONG_COPY_BYTES: usize = 256;
/// How far a match may reach back over earlier edits to replace them; the bound keeps time linear.
const REACH_BACK_BYTES: usize = 2048;

/// The thorough search tries this many entries on each side of where a match is expected, and the shallow one fewer.
const THOROUGH_DEPTH: usize = 8;
const SHALLOW_DEPTH: usize = 2;
/// Positions searched after the first match, beyond one stride, in case a better one starts there.
const LOOKAHEAD_BYTES: usize = 8;
/// A match this long ends the thorough search, and a much shorter one the shallow search.
const THOROUGH_ENOUGH_BYTES: usize = 1 << 14;
const SHALLOW_ENOUGH_BYTES: usize = 24;

/// Copy `len` bytes from offset `from` of the old version to offset `at` of the new one.
/// Whatever lies between two copies is sent as literal bytes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Edit {
    pub at: usize,
    pub from: usize,
    pub len: usize,
}

impl Edit {
    pub fn new_end(&self) -> usize {
        self.at + self.len
    }

    /// How much later the bytes are in the old version than in the new.
    pub fn drift(&self) -> i64 {
        self.from as i64 - self.at as i64
    }

    pub fn old_end(&self) -> usize {
        self.from + self.len
    }
}

/// The offsets of the old version's windows, grouped by hash and in order within each group.
pub(super) struct Index<'a> {
    old: &'a [u8],
    /// A power of two, so that a search in odd steps meets every alignment.
    stride: usize,
    hash_bits: u32,
    /// Where each group starts in `offsets`, and where the last one ends.
    starts: Vec<u32>,
    offsets: Vec<u32>,
}

impl<'a> Index<'a> {
    /// Sorts the windows by counting.
    pub fn new(old: &'a [u8]) -> Self {
        let stride = old.len().div_ceil(DENSE_ENTRIES).next_power_of_two().min(MAX_STRIDE);
        let windows = (0..(old.len() + 1).saturating_sub(WINDOW_BYTES)).step_by(stride);
        let hash_bits = windows.len().max(2).ilog2();
        let mut starts = vec![0; (1 << hash_bits) + 1];
        for offset in windows.clone() {
            starts[hash(&old[offset..], hash_bits)] += 1;
        }
        let mut total = 0;
        for count in &mut starts {
            total += *count;
            *count = total;
        }
        let mut offsets = vec![0; windows.len()];
        for offset in windows.rev() {
            let start = &mut starts[hash(&old[offset..], hash_bits)];
            *start -= 1;
            offsets[*start as usize] = offset as u32;
        }
        Self { old, stride, hash_bits, starts, offsets }
    }

    /// The copies that build `new`, in order, and an empty one at its end. A copy is made only where
    /// it saves more than it costs, reckoning a literal at `literal_bits` bits.
    pub fn edits(&self, new: &[u8], literal_bits: usize) -> Vec<Edit> {
        let mut search = Search {
            index: self,
            new,
            tries: 0,
            looks: 0,
            last: Edit::default(),
            last_long: Edit::default(),
            shift: 0,
        };
        // Where edits are that many, the literals will be compressed in bulk, and so that is their price.
        let bulk_bits = LazyCell::new(|| whole::bits_per_byte(new).max(whole::bits_per_byte(self.old)).clamp(1, 8));
        let mut edits = Vec::new();
        let mut at = 0;
        while at < new.len() {
            let is_thorough = search.tries < FIRST_TRIES + at / BYTES_PER_TRY;
            let found = if is_thorough { search.thorough(at, literal_bits) } else { search.shallow(at, *bulk_bits) };
            let Some(found) = found else {
                // Hurry through bytes that match nothing: a match found late is extended backwards.
                let unmatched = at - search.last.new_end();
                let least = if search.looks > FIRST_LOOKS + at / BYTES_PER_LOOK {
                    MAX_HURRY
                } else if is_thorough || unmatched < NEARBY_BYTES {
                    0
                } else {
                    2
                };
                at += 1 + 2 * (unmatched / 1024).clamp(least, MAX_HURRY);
                continue;
            };
            search.last = self.replace_covered(new, found, &mut edits);
            search.shift = search.last.drift() - edits.last().map_or(0, Edit::drift);
            if search.last.len >= LONG_COPY_BYTES {
                search.last_long = search.last;
            }
            edits.push(search.last);
            at = found.new_end();
        }
        edits.push(Edit { at: new.len(), from: search.last.old_end(), len: 0 });
        edits
    }

    /// Drops the latest edits if `found`, extended backwards, covers them. In repetitive text the
    /// first matches after a change are often chance ones, and the true one turns up later.
    fn replace_covered(&self, new: &[u8], mut found: Edit, edits: &mut Vec<Edit>) -> Edit {
        let earliest = found.at.saturating_sub(REACH_BACK_BYTES);
        let reach = found.at - common_suffix(&self.old[..found.from], &new[earliest..found.at]);
        while edits.pop_if(|edit| edit.at >= reach).is_some() {}
        let gained = found.at - reach.max(edits.last().map_or(0, Edit::new_end));
        found.at -= gained;
        found.from -= gained;
        found.len += gained;
        found
    }

    /// The offsets in the old version that may start with the same bytes as `text`.
    fn group(&self, text: &[u8]) -> &[u32] {
        text.get(..WINDOW_BYTES).map_or(&[], |window| {
            let group = hash(window, self.hash_bits);
            &self.offsets[self.starts[group] as usize..self.starts[group + 1] as usize]
        })
    }
}

/// Up to `depth` offsets of `group` on each side of `near`.
fn nearest(group: &[u32], near: usize, depth: usize) -> impl Iterator<Item = usize> {
    let (before, after) = group.split_at(group.partition_point(|offset| (*offset as usize) < near));
    after.iter().take(depth).chain(before.iter().rev().take(depth)).map(|offset| *offset as usize)
}

struct Search<'a> {
    index: &'a Index<'a>,
    new: &'a [u8],
    tries: usize,
    looks: usize,
    last: Edit,
    last_long: Edit,
    /// How much the last copy changed the drift. Among records of one size, the next may change it as much again.
    shift: i64,
}

impl Search<'_> {
    /// The copy that saves most, if any starts at `start`; it may then start a little later.
    fn thorough(&mut self, start: usize, literal_bits: usize) -> Option<Edit> {
        let (index, new) = (self.index, self.new);
        let (mut best, mut best_saving) = (None, 0);
        for at in start..new.len().min(start + index.stride + LOOKAHEAD_BYTES) {
            // A window that begins before `at` holds the byte that ended the last copy together with those before
            // it. In repetitive data such windows are the rare ones, which show where the versions run in step.
            let lookbehind = if at == self.last.new_end() { at.min(WINDOW_BYTES - 1) } else { 0 };
            let near = self.in_step(self.last, at);
            let indexed = (0..=lookbehind).flat_map(|back| {
                nearest(index.group(&new[at - back..]), near, THOROUGH_DEPTH).map(move |from| from + back)
            });
            for from in self.expected(at).chain(indexed) {
                self.tries += 1;
                // The best match so far would only be measured again.
                if best.is_some_and(|best: Edit| best.from + at == from + best.at && at < best.new_end()) {
                    continue;
                }
                let Some(edit) = self.extend(at, from) else { continue };
                self.tries += edit.len / COMPARED_BYTES_PER_TRY;
                let saving = self.saving(&edit, literal_bits);
                if saving > best_saving {
                    (best, best_saving) = (Some(edit), saving);
                    if edit.len >= THOROUGH_ENOUGH_BYTES {
                        return best;
                    }
                }
            }
            best?;
        }
        best
    }

    /// A copy that starts at `at` or just after it. It spares the index where it can, as each look there misses
    /// the processor's caches.
    fn shallow(&mut self, at: usize, literal_bits: usize) -> Option<Edit> {
        let pays = |edit: &Edit| edit.len >= NEARBY_MATCH_BYTES && self.saving(edit, literal_bits) > 0;
        let past_one_byte = (at + 1 < self.new.len()).then(|| self.extend(at + 1, self.in_step(self.last, at + 1)));
        let expected = self.expected(at).filter_map(|from| self.extend(at, from)).chain(past_one_byte.flatten());
        let best = expected.filter(pays).max_by_key(|edit| edit.len);
        if best.is_some_and(|edit| edit.len >= SHALLOW_ENOUGH_BYTES) {
            return best;
        }
        let group = self.index.group(&self.new[at..]);
        let indexed = nearest(group, self.in_step(self.last, at), SHALLOW_DEPTH);
        let indexed = indexed.filter_map(|from| self.extend(at, from)).filter(|edit| edit.len >= WINDOW_BYTES);
        let best = indexed.filter(pays).chain(best).max_by_key(|edit| self.saving(edit, literal_bits));
        self.looks += 1 + group.len().max(1).ilog2() as usize;
        best
    }

    /// Where the old version would be at `at`, had the two run in step since `edit`.
    fn in_step(&self, edit: Edit, at: usize) -> usize {
        edit.old_end() + (at - edit.new_end())
    }

    /// The places in the old version where a match at `at` is likeliest.
    fn expected(&self, at: usize) -> impl Iterator<Item = usize> + use<> {
        let [last, last_long] = [self.last, self.last_long].map(|edit| [self.in_step(edit, at), edit.old_end()]);
        last.into_iter().chain(last_long).chain(self.nearby(at)).chain(last[0].checked_add_signed(self.shift as _))
    }

    fn saving(&self, edit: &Edit, literal_bits: usize) -> usize {
        (edit.len * literal_bits).saturating_sub(self.cost_bits(edit))
    }

    /// The first place just after the last copy where the bytes at `at` are too.
    fn nearby(&self, at: usize) -> Option<usize> {
        let wanted = self.new[at..].first_chunk::<NEARBY_MATCH_BYTES>()?;
        let reach = if at - self.last.new_end() < NEARBY_BYTES { NEARBY_BYTES } else { 0 };
        let mut places = self.index.old[self.last.old_end()..].array_windows().take(reach);
        places.position(|place| place == wanted).map(|distance| self.last.old_end() + distance)
    }

    /// The whole match through `at` and `from`, short of bytes that are copied already.
    fn extend(&self, at: usize, from: usize) -> Option<Edit> {
        let (before, after) = self.index.old.split_at_checked(from)?;
        if after.first() != self.new.get(at) {
            return None;
        }
        let back = common_suffix(before, &self.new[self.last.new_end()..at]);
        Some(Edit { at: at - back, from: from - back, len: back + common_prefix(after, &self.new[at..]) })
    }

    /// A rough price of one more edit: its two lengths, and the distance that it jumps.
    fn cost_bits(&self, edit: &Edit) -> usize {
        let jump = [self.in_step(self.last, edit.at), self.last.old_end(), self.last_long.old_end()]
            .map(|expected| expected.abs_diff(edit.from))
            .into_iter()
            .fold(usize::MAX, usize::min);
        20 + jump.checked_ilog2().map_or(0, |bits| 6 + bits as usize)
    }
}

fn hash(text: &[u8], bits: u32) -> usize {
    let mut window = [0; 16];
    window[..WINDOW_BYTES].copy_from_slice(&text[..WINDOW_BYTES]);
    let mixed = u128::from_le_bytes(window).wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835);
    (mixed >> (128 - bits)) as usize
}

pub(super) fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let (a_chunks, b_chunks) = (a.as_chunks::<16>().0, b.as_chunks::<16>().0);
    let whole = 16 * a_chunks.iter().zip(b_chunks).take_while(|(x, y)| x == y).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(x, y)| x == y).count()
}

fn common_suffix(a: &[u8], b: &[u8]) -> usize {
    a.iter().rev().zip(b.iter().rev()).take_while(|(x, y)| x == y).count()
}
