//! Canonical Huffman codes, the tables that a dynamic block starts with, and how two compressors make those.

use serde::{Deserialize, Serialize};

use super::bits::{BitReader, BitWriter};

const MAX_CODE_BITS: u8 = 15;
const MAX_RUN_CODE_BITS: u8 = 7;
/// The order in which a block gives the lengths of the code for runs.
const RUN_CODE_ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
const REPEAT_LAST: u8 = 16;
const FEW_ZEROS: u8 = 17;
const MANY_ZEROS: u8 = 18;

/// Each symbol's code, with its bits in the order of writing, and its length.
pub(super) struct Encoder(Vec<(u32, u8)>);

impl Encoder {
    /// `None` if there are more codes than their lengths allow.
    pub fn new(lengths: &[u8]) -> Option<Self> {
        let mut next = [0u32; MAX_CODE_BITS as usize + 2];
        for &len in lengths.iter().filter(|len| **len > 0) {
            *next.get_mut(usize::from(len) + 1)? += 1;
        }
        for len in 1..next.len() {
            next[len] = (next[len - 1] + next[len]) << 1;
        }
        let code = |&len: &u8| {
            if len == 0 {
                return Some((0, 0));
            }
            let code = next[usize::from(len)];
            next[usize::from(len)] += 1;
            (code >> len == 0).then(|| (code.reverse_bits() >> (32 - len), len))
        };
        lengths.iter().map(code).collect::<Option<_>>().map(Self)
    }

    pub fn write(&self, symbol: usize, writer: &mut BitWriter<'_>) -> Option<()> {
        let &(code, len) = self.0.get(symbol).filter(|(_, len)| *len > 0)?;
        writer.write(code, len.into());
        Some(())
    }
}

/// The symbol and the length of the code that each string of bits starts with.
pub(super) struct Decoder(Vec<u16>);

impl Decoder {
    pub fn new(lengths: &[u8]) -> Option<Self> {
        let codes = Encoder::new(lengths)?.0;
        let mut table = vec![0; 1 << lengths.iter().max()?];
        for (symbol, (code, len)) in codes.into_iter().enumerate().filter(|(_, (_, len))| *len > 0) {
            table[code as usize..]
                .iter_mut()
                .step_by(1 << len)
                .for_each(|entry| *entry = (symbol as u16) << 4 | u16::from(len));
        }
        Some(Self(table))
    }

    pub fn read(&self, reader: &mut BitReader<'_>) -> Option<usize> {
        let entry = Some(self.0[reader.peek() as usize & (self.0.len() - 1)]).filter(|entry| *entry != 0)?;
        reader.read(u32::from(entry & 15))?;
        Some(usize::from(entry >> 4))
    }
}

/// A family of compressors that make the same tables for the same tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Style {
    /// zlib and its forks, gzip and Info-ZIP.
    Zlib,
    Go,
}

impl Style {
    pub const ALL: [Self; 2] = [Self::Zlib, Self::Go];

    fn lengths(self, counts: &[u32], max_bits: u8) -> Vec<u8> {
        match self {
            Self::Zlib => lengths_by_heap(counts, max_bits),
            Self::Go => lengths_by_package_merge(counts, max_bits),
        }
    }
}

/// The tables of a dynamic block, exactly as it gives them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tables {
    /// How many literal codes there are beyond 257, and distance codes beyond 1.
    sizes: [u8; 2],
    /// In [`RUN_CODE_ORDER`].
    run_code: Vec<u8>,
    /// The code lengths of both alphabets, as symbols for runs, each with the value of its extra bits.
    runs: Vec<(u8, u8)>,
}

/// The count of a run symbol's extra bits, and the length of its shortest run.
fn run_shape(symbol: u8) -> (u32, usize) {
    match symbol {
        REPEAT_LAST => (2, 3),
        FEW_ZEROS => (3, 3),
        MANY_ZEROS => (7, 11),
        _ => (0, 1),
    }
}

impl Tables {
    pub fn read(reader: &mut BitReader<'_>) -> Option<Self> {
        let sizes = [reader.read(5)? as u8, reader.read(5)? as u8];
        let run_code = (0..4 + reader.read(4)?).map(|_| Some(reader.read(3)? as u8)).collect::<Option<_>>()?;
        let mut tables = Self { sizes, run_code, runs: Vec::new() };
        let (decoder, mut count) = (Decoder::new(&tables.run_code_lengths())?, 0);
        while count < tables.code_counts().iter().sum() {
            let symbol = decoder.read(reader)? as u8;
            let (extra_bits, shortest) = run_shape(symbol);
            let extra = reader.read(extra_bits)?;
            tables.runs.push((symbol, extra as u8));
            count += shortest + extra as usize;
        }
        tables.code_lengths().map(|_| tables)
    }

    pub fn write(&self, writer: &mut BitWriter<'_>) -> Option<()> {
        self.sizes.iter().for_each(|size| writer.write((*size).into(), 5));
        writer.write(self.run_code.len() as u32 - 4, 4);
        self.run_code.iter().for_each(|len| writer.write((*len).into(), 3));
        let encoder = Encoder::new(&self.run_code_lengths())?;
        self.runs.iter().try_for_each(|&(symbol, extra)| {
            encoder.write(symbol.into(), writer).map(|()| writer.write(extra.into(), run_shape(symbol).0))
        })
    }

    /// The code lengths of the two alphabets. `None` if any field is out of range.
    pub fn code_lengths(&self) -> Option<[Vec<u8>; 2]> {
        let is_in_range = self.sizes.iter().all(|size| *size < 32)
            && (4..=RUN_CODE_ORDER.len()).contains(&self.run_code.len())
            && self.run_code.iter().all(|len| *len <= MAX_RUN_CODE_BITS)
            && self.runs.iter().all(|&(symbol, extra)| symbol <= MANY_ZEROS && extra >> run_shape(symbol).0 == 0);
        let [literal_count, distance_count] = self.code_counts();
        (is_in_range && self.runs.len() <= literal_count + distance_count).then_some(())?;
        let mut lengths = Vec::new();
        for &(symbol, extra) in &self.runs {
            let len = match symbol {
                REPEAT_LAST => *lengths.last()?,
                FEW_ZEROS | MANY_ZEROS => 0,
                len => len,
            };
            lengths.resize(lengths.len() + run_shape(symbol).1 + usize::from(extra), len);
        }
        (lengths.len() == literal_count + distance_count).then(|| {
            let distances = lengths.split_off(literal_count);
            [lengths, distances]
        })
    }

    /// The tables that a compressor of `style` makes for symbols that occur `counts` times.
    pub fn predict(style: Style, counts: &[Vec<u32>; 2]) -> Self {
        let [literals, distances] = counts.each_ref().map(|counts| {
            let mut lengths = style.lengths(counts, MAX_CODE_BITS);
            while lengths.pop_if(|len| *len == 0).is_some() {}
            lengths
        });
        let runs = match style {
            Style::Zlib => [runs_of(&literals), runs_of(&distances)].concat(),
            Style::Go => runs_of(&[&literals[..], &distances].concat()),
        };
        let mut run_counts = [0; RUN_CODE_ORDER.len()];
        runs.iter().for_each(|(symbol, _)| run_counts[usize::from(*symbol)] += 1);
        let run_lengths = style.lengths(&run_counts, MAX_RUN_CODE_BITS);
        let mut run_code = RUN_CODE_ORDER.map(|symbol| run_lengths[symbol]).to_vec();
        while run_code.len() > 4 && run_code.pop_if(|len| *len == 0).is_some() {}
        Self { sizes: [(literals.len() - 257) as u8, (distances.len() - 1) as u8], run_code, runs }
    }

    fn code_counts(&self) -> [usize; 2] {
        [257 + usize::from(self.sizes[0]), 1 + usize::from(self.sizes[1])]
    }

    fn run_code_lengths(&self) -> [u8; RUN_CODE_ORDER.len()] {
        let mut lengths = [0; RUN_CODE_ORDER.len()];
        RUN_CODE_ORDER.iter().zip(&self.run_code).for_each(|(symbol, len)| lengths[*symbol] = *len);
        lengths
    }
}

/// Run-length coding that always takes the longest run.
fn runs_of(lengths: &[u8]) -> Vec<(u8, u8)> {
    let mut runs = Vec::new();
    for run in lengths.chunk_by(|a, b| a == b) {
        let (len, mut left) = (run[0], run.len());
        while left > 0 {
            let symbol = match (len, left) {
                (0, 11..) => MANY_ZEROS,
                (0, 3..) => FEW_ZEROS,
                (1.., 3..) if left < run.len() => REPEAT_LAST,
                _ => len,
            };
            let (extra_bits, shortest) = run_shape(symbol);
            let extra = (left - shortest).min((1 << extra_bits) - 1);
            runs.push((symbol, extra as u8));
            left -= shortest + extra;
        }
    }
    runs
}

/// Huffman's algorithm on a binary heap, with zlib's way of breaking ties and of shortening codes that are too long.
fn lengths_by_heap(counts: &[u32], max_bits: u8) -> Vec<u8> {
    /// Nodes are ordered by `key`, their weight and then their height.
    #[derive(Clone, Copy)]
    struct Node {
        key: (u32, u8),
        id: usize,
    }
    fn sift_down(heap: &mut [Node], mut at: usize) {
        while let Some(mut child) = Some(2 * at + 1).filter(|child| *child < heap.len()) {
            child += usize::from(heap.get(child + 1).is_some_and(|right| right.key <= heap[child].key));
            if heap[at].key <= heap[child].key {
                break;
            }
            heap.swap(at, child);
            at = child;
        }
    }
    let leaves = counts.iter().enumerate().filter(|(_, count)| **count > 0);
    let mut heap: Vec<_> = leaves.map(|(id, count)| Node { key: (*count, 0), id }).collect();
    while heap.len() < 2 {
        let id = heap.last().map_or(0, |only| if only.id < 2 { only.id + 1 } else { 0 });
        heap.push(Node { key: (1, 0), id });
    }
    (0..heap.len() / 2).rev().for_each(|at| sift_down(&mut heap, at));
    // Each node with its parent, lightest first.
    let mut merged = Vec::new();
    while heap.len() > 1 {
        let first = heap.swap_remove(0);
        sift_down(&mut heap, 0);
        let (second, id) = (heap[0], counts.len() + merged.len() / 2);
        merged.extend([(first.id, id), (second.id, id)]);
        heap[0] = Node { key: (first.key.0 + second.key.0, first.key.1.max(second.key.1) + 1), id };
        sift_down(&mut heap, 0);
    }
    let (mut lengths, mut too_long) = (vec![0; 2 * counts.len()], 0usize);
    for &(id, parent) in merged.iter().rev() {
        too_long += usize::from(lengths[parent] == max_bits);
        lengths[id] = max_bits.min(lengths[parent] + 1);
    }
    lengths.truncate(counts.len());
    if too_long > 0 {
        let mut per_length = vec![0usize; usize::from(max_bits) + 1];
        lengths.iter().for_each(|len| per_length[usize::from(*len)] += 1);
        for _ in 0..too_long.div_ceil(2) {
            let len =
                (1..usize::from(max_bits)).rfind(|len| per_length[*len] > 0).expect("a full tree has a short code");
            per_length[len] -= 1;
            per_length[len + 1] += 2;
            per_length[usize::from(max_bits)] -= 1;
        }
        let longest_first = (1..=max_bits).rev().flat_map(|len| std::iter::repeat_n(len, per_length[usize::from(len)]));
        let lightest_first = merged.iter().map(|(id, _)| *id).filter(|id| *id < counts.len());
        lightest_first.zip(longest_first).for_each(|(id, len)| lengths[id] = len);
    }
    lengths
}

/// The package-merge algorithm, with Go's way of breaking ties: a package goes before a leaf of the same weight.
fn lengths_by_package_merge(counts: &[u32], max_bits: u8) -> Vec<u8> {
    let mut leaves: Vec<(u32, usize)> = counts.iter().copied().zip(0..).filter(|(count, _)| *count > 0).collect();
    leaves.sort_unstable();
    let mut lengths = vec![0; counts.len()];
    if leaves.len() < 2 {
        lengths[leaves.first().map_or(0, |leaf| leaf.1)] = 1;
        return lengths;
    }
    // For each level, deepest first: the weight of each item, and whether it is a leaf.
    let mut levels: Vec<Vec<(u32, bool)>> = Vec::new();
    for _ in 0..usize::from(max_bits).min(leaves.len() - 1) {
        let below = levels.last().map_or(&[][..], Vec::as_slice);
        let packages = below.chunks_exact(2).map(|pair| (pair[0].0 + pair[1].0, false));
        let mut level: Vec<_> = packages.chain(leaves.iter().map(|leaf| (leaf.0, true))).collect();
        level.sort();
        levels.push(level);
    }
    let mut taken = 2 * leaves.len() - 2;
    for level in levels.iter().rev() {
        let leaf_count = level[..taken].iter().filter(|(_, is_leaf)| *is_leaf).count();
        leaves[..leaf_count].iter().for_each(|(_, symbol)| lengths[*symbol] += 1);
        taken = 2 * (taken - leaf_count);
    }
    lengths
}
