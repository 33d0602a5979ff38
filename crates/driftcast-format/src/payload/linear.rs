//! A random linear fountain over GF(256), the field of RFC 6330, for the recent end of a patch log.
//!
//! Every leaf is a sum of all source symbols, each times a pseudo-random coefficient. As in the sliding-window codes of
//! RFC 8681, a leaf stays a valid equation when more bytes are appended, so the leaves of several releases are solved
//! together. A listener needs as many leaves as it lacks symbols, whichever releases they came from.

use std::ops::Range;

pub(crate) use super::coefficients;
use super::{Digest, Geometry, PayloadSpec};
use crate::algebra::{Octet, Symbol};

/// Rows are padded to whole vectors, since the field's routines take the rest a byte at a time.
const VECTOR_BYTES: usize = 64;

pub(crate) fn row(mut bytes: Vec<u8>, len: usize) -> Symbol {
    bytes.resize(len.next_multiple_of(VECTOR_BYTES), 0);
    Symbol::new(bytes)
}

pub(crate) fn add_scaled(sum: &mut Symbol, term: &Symbol, factor: u8) {
    match factor {
        0 => {}
        1 => *sum += term,
        _ => sum.fused_addassign_mul_scalar(term, &Octet::new(factor)),
    }
}

/// Makes the leaves of one payload.
pub(crate) struct Encoder {
    digest: Digest,
    symbol_size: usize,
    source: Vec<Symbol>,
}

impl Encoder {
    /// `bytes` is the payload, or its start if the rest is to count as zeros.
    pub fn new(geometry: &Geometry, digest: Digest, bytes: &[u8]) -> Self {
        Self::padded(geometry.symbol_size, digest, geometry.block_bytes() - geometry.len as usize, bytes)
    }

    /// For all of `bytes`, however many symbols they fill.
    pub fn of_symbols(symbol_size: usize, digest: Digest, bytes: &[u8]) -> Self {
        Self::padded(symbol_size, digest, bytes.len().next_multiple_of(symbol_size) - bytes.len(), bytes)
    }

    fn padded(symbol_size: usize, digest: Digest, padding: usize, bytes: &[u8]) -> Self {
        let padded = [&vec![0; padding], bytes].concat();
        let source = padded.chunks(symbol_size).map(|symbol| row(symbol.to_vec(), symbol_size)).collect();
        Self { digest, symbol_size, source }
    }

    pub fn leaf(&self, leaf: u32) -> Vec<u8> {
        let mut sum = row(Vec::new(), self.symbol_size);
        for (symbol, factor) in self.source.iter().zip(coefficients(&self.digest, leaf, self.source.len() as u32)) {
            add_scaled(&mut sum, symbol, factor);
        }
        let mut bytes = sum.into_bytes();
        bytes.truncate(self.symbol_size);
        bytes
    }

    /// What is left of a leaf's `symbol` once these bytes are taken out of it.
    pub fn leaf_less(&self, leaf: u32, symbol: &[u8]) -> Vec<u8> {
        self.leaf(leaf).iter().zip(symbol).map(|(known, sent)| known ^ sent).collect()
    }
}

/// One leaf of a linear payload that has these `bytes`, without the memory that minting many would take.
pub fn leaf(spec: &PayloadSpec, bytes: &[u8], leaf: u32) -> Vec<u8> {
    let Geometry { symbol_size, block_symbols, .. } = spec.geometry();
    let (mut sum, mut term) = (row(Vec::new(), symbol_size), row(Vec::new(), symbol_size));
    for (symbol, factor) in bytes.rchunks(symbol_size).rev().zip(coefficients(&spec.digest, leaf, block_symbols)) {
        // Only the first symbol is short, and it has zeros in front.
        let mut padded = term.into_bytes();
        padded[symbol_size - symbol.len()..symbol_size].copy_from_slice(symbol);
        term = Symbol::new(padded);
        add_scaled(&mut sum, &term, factor);
    }
    sum.as_bytes()[..symbol_size].to_vec()
}

/// Verified leaves of one payload, whose last bytes are the first of those that a listener lacks.
#[derive(Clone, Debug)]
pub struct Equations<'a> {
    /// The payload that the symbols encode.
    pub spec: PayloadSpec,
    /// The payload up to the first byte that is lacked.
    pub known: Vec<u8>,
    /// With their leaves.
    pub symbols: Vec<(u32, &'a [u8])>,
}

/// One leaf, with the known bytes taken out of it.
struct Equation {
    /// Where the first lacked byte lies in the leaf's payload, padding included.
    start: usize,
    coefficients: Vec<u8>,
    sum: Vec<u8>,
}

impl Equations<'_> {
    fn reduce(&self) -> impl Iterator<Item = Equation> {
        let (geometry, digest) = (self.spec.geometry(), self.spec.digest);
        let known = Encoder::new(&geometry, digest, &self.known);
        let start = geometry.block_bytes() - geometry.len as usize + self.known.len();
        self.symbols.iter().map(move |(leaf, symbol)| Equation {
            start,
            coefficients: coefficients(&digest, *leaf, geometry.block_symbols).collect(),
            sum: known.leaf_less(*leaf, symbol),
        })
    }
}

/// Finds the `lacked` bytes, or says how many more leaves that takes at least. All payloads must have symbols of
/// `symbol_size`, and none may go on past those bytes.
///
/// Bytes that lie a multiple of the symbol size apart form a *column*, and each column is a linear system of its own.
/// Payloads that end at different places see different columns as their last, so neighbouring columns share a matrix
/// only between two such places. This way a part-filled symbol costs no extra leaf.
pub fn solve(lacked: usize, symbol_size: usize, payloads: &[Equations<'_>]) -> Result<Vec<u8>, u32> {
    let equations: Vec<_> = payloads.iter().flat_map(Equations::reduce).collect();
    let ends = payloads.iter().map(|payload| (payload.spec.len as usize - payload.known.len()) % symbol_size);
    let mut edges: Vec<_> = ends.chain([0, lacked % symbol_size, symbol_size]).filter(|edge| *edge <= lacked).collect();
    edges.sort_unstable();
    edges.dedup();
    let mut bytes = vec![0; lacked];
    for edge in edges.windows(2) {
        solve_columns(edge[0]..edge[1], symbol_size, &equations, &mut bytes)?;
    }
    Ok(bytes)
}

fn solve_columns(columns: Range<usize>, size: usize, equations: &[Equation], bytes: &mut [u8]) -> Result<(), u32> {
    let unknowns = (bytes.len() - columns.start).div_ceil(size);
    let augmented = |equation: &Equation| {
        let at = equation.start + columns.start;
        let mut cells: Vec<_> = equation.coefficients.iter().skip(at / size).take(unknowns).copied().collect();
        cells.resize(unknowns, 0);
        cells.extend_from_slice(&equation.sum[at % size..][..columns.len()]);
        row(cells, unknowns + columns.len())
    };
    let mut rows: Vec<_> = equations.iter().map(augmented).collect();
    eliminate(&mut rows, 0..unknowns)?;
    for (symbol, row) in bytes.chunks_mut(size).zip(&rows[..unknowns]) {
        symbol[columns.clone()].copy_from_slice(&row.as_bytes()[unknowns..][..columns.len()]);
    }
    Ok(())
}

/// Gauss-Jordan elimination of rows that have their coefficients in `columns`. The error is by how much the rank falls short.
pub(crate) fn eliminate(rows: &mut [Symbol], columns: Range<usize>) -> Result<(), u32> {
    let (mut rank, unknowns) = (0, columns.len());
    for column in columns {
        let Some(found) = (rank..rows.len()).find(|row| rows[*row].as_bytes()[column] != 0) else { continue };
        rows.swap(rank, found);
        let (above, rest) = rows.split_at_mut(rank);
        let (pivot, below) = rest.split_first_mut().expect("the pivot was found among these rows");
        pivot.mulassign_scalar(&(Octet::one() / Octet::new(pivot.as_bytes()[column])));
        for row in above.iter_mut().chain(below) {
            add_scaled(row, pivot, row.as_bytes()[column]);
        }
        rank += 1;
    }
    if rank == unknowns { Ok(()) } else { Err((unknowns - rank) as u32) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::payload::{CODEC_LINEAR, digest};

    /// A release whose payload is `log[range]`, and `count` of its leaves.
    fn heard(log: &[u8], range: Range<usize>, size: usize, count: u32) -> (PayloadSpec, Vec<Vec<u8>>) {
        let (bytes, size) = (&log[range], size as u16);
        let digest = digest(&crate::sha256(bytes), size);
        let spec = PayloadSpec::from((CODEC_LINEAR, bytes.len() as u64, size, digest, [0; 12]));
        let encoder = Encoder::new(&spec.geometry(), digest, bytes);
        (spec, (0..count).map(|leaf| encoder.leaf(leaf)).collect())
    }

    /// The listener has `known` bytes of the log. Each release is where it starts and ends, and how many leaves came.
    fn listen(log: &[u8], known: usize, size: usize, releases: &[(Range<usize>, u32)]) -> Result<Vec<u8>, u32> {
        let all: Vec<_> = releases.iter().map(|(range, count)| heard(log, range.clone(), size, *count)).collect();
        let equations = all.iter().zip(releases).map(|((spec, symbols), (range, _))| Equations {
            spec: *spec,
            known: log[range.start..known].to_vec(),
            symbols: (0..).zip(symbols.iter().map(Vec::as_slice)).collect(),
        });
        solve(log.len() - known, size, &equations.collect::<Vec<_>>())
    }

    fn noise(seed: u64, len: usize) -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(seed);
        std::iter::repeat_with(|| rng.u8(..)).take(len).collect()
    }

    #[test]
    fn the_same_leaf_numbers_of_ten_releases_add_up_with_none_to_spare() {
        let log = noise(1, 30_000);
        let mut releases: Vec<_> = (0..10).map(|n| (n * 100..26_247 + n * 417, 12)).collect();
        assert_eq!(listen(&log, 6_000, 200, &releases).unwrap(), log[6_000..]);
        releases[3].1 -= 5;
        assert_eq!(listen(&log, 6_000, 200, &releases), Err(5));
    }

    #[test]
    fn leaves_of_an_earlier_release_say_nothing_of_later_bytes() {
        let log = noise(2, 3_000);
        assert_eq!(listen(&log, 1_000, 100, &[(0..2_000, 40), (0..3_000, 7)]), Err(3));
    }

    proptest! {
        #[test]
        fn any_releases_give_the_lacked_bytes(
            size in 1..90usize,
            known in 0..500usize,
            steps in prop::collection::vec((1..100usize, 0..4u32), 1..5),
        ) {
            let mut end = known;
            let mut releases: Vec<_> = steps.iter().map(|(step, count)| {
                end += step;
                (known.min(*step)..end, *count)
            }).collect();
            let log = noise(end as u64, end);
            let last = releases.len() - 1;
            // Each failure asks for more, and never for more than is lacked.
            while let Err(more) = listen(&log, known, size, &releases) {
                prop_assert!(more > 0 && (releases[last].1 + more) as usize <= (end - known).div_ceil(size) + 4);
                releases[last].1 += more;
            }
            prop_assert_eq!(&listen(&log, known, size, &releases).unwrap(), &log[known..]);
        }
    }
}
