//! Tells the symbols that add something from those that do not.
//!
//! A relay can pick genuine symbols that never decode. Each symbol is a sum of a few of RaptorQ's intermediate
//! symbols, so a receiver that tracks the rank of those sums keeps only useful ones, needs no return path to do
//! so, and knows how many it still lacks.

mod sparse;

use std::sync::Arc;

use raptorq::extended_source_block_symbols;

use super::Geometry;
use crate::algebra::{BinaryMatrix, DenseBinaryMatrix, generate_constraint_matrix};
use crate::{encoding, memo};

/// Which intermediate symbols each symbol of a block sums. It depends only on the block's size.
#[derive(Debug)]
pub struct Rows {
    block_symbols: usize,
    columns: usize,
    /// RaptorQ's dense equations over GF(256), which are not tracked. Each usually stands in for one row.
    dense_rows: usize,
    /// The equations that hold without any symbol come first, then one row for each encoding symbol id.
    free_rows: usize,
    ends: Vec<u32>,
    entries: Vec<u16>,
}

impl Rows {
    /// The rows for any block of this geometry.
    pub fn new(geometry: &Geometry) -> Self {
        let (symbols, leaves) = (geometry.block_symbols, geometry.block_leaves());
        let padded = extended_source_block_symbols(symbols);
        let ids: Vec<u32> = (symbols..padded).chain(0..symbols).chain(padded..padded + leaves).collect();
        let (matrix, dense) = generate_constraint_matrix::<DenseBinaryMatrix>(symbols, &ids);
        let (mut ends, mut entries) = (vec![0], Vec::new());
        for row in 0..matrix.height() {
            entries.extend(matrix.query_non_zero_columns(row, 0).into_iter().map(|column| column as u16));
            ends.push(entries.len() as u32);
        }
        let free_rows = matrix.height() - (symbols + leaves) as usize;
        let (columns, dense_rows) = (matrix.width(), dense.height());
        Self { block_symbols: symbols as usize, columns, dense_rows, free_rows, ends, entries }
    }

    /// The same, which a simulator may share between devices.
    #[doc(hidden)]
    pub fn shared(geometry: &Geometry) -> Arc<Self> {
        memo::recall(&encoding::encode(&("rows", geometry.block_symbols)), &[], || Self::new(geometry))
    }

    /// The number of intermediate symbols.
    pub fn columns(&self) -> usize {
        self.columns
    }

    /// The intermediate symbols that the symbol with this encoding symbol id sums.
    pub fn of(&self, esi: u32) -> &[u16] {
        self.row(self.free_rows + esi as usize)
    }

    /// Whether a [`RankTracker`] would lack nothing after all of these symbols. Knowing them all makes it far cheaper.
    pub fn suffice(&self, esis: impl Iterator<Item = u32>) -> bool {
        let rows = Vec::from_iter((0..self.free_rows).map(|row| self.row(row)).chain(esis.map(|esi| self.of(esi))));
        sparse::rank(&rows, self.columns) + self.dense_rows >= self.columns
    }

    fn row(&self, row: usize) -> &[u16] {
        &self.entries[self.ends[row] as usize..self.ends[row + 1] as usize]
    }
}

/// A block of 1,024 symbols has fewer than 1,152 intermediate symbols.
type Sum = [u64; 18];

/// The span of the symbols of one block that have been kept.
#[derive(Clone, Debug)]
pub struct RankTracker {
    rows: Arc<Rows>,
    /// What each intermediate symbol comes to, in terms of those that the kept symbols leave open.
    residue: Vec<Sum>,
    rank: usize,
}

impl RankTracker {
    /// Starts with no symbol kept.
    pub fn new(rows: Arc<Rows>) -> Self {
        let mut tracker = Self { residue: (0..rows.columns).map(unit).collect(), rank: 0, rows };
        for row in 0..tracker.rows.free_rows {
            tracker.close(tracker.reduce(tracker.rows.row(row)));
        }
        tracker
    }

    /// The rows that it was made with, to share with other blocks.
    pub fn rows(&self) -> &Arc<Rows> {
        &self.rows
    }

    /// Whether the symbol with this encoding symbol id would raise the rank.
    pub fn is_useful(&self, esi: u32) -> bool {
        self.reduce(self.rows.of(esi)) != Sum::default()
    }

    /// Takes the symbol into account. Returns whether it added anything.
    pub fn keep(&mut self, esi: u32) -> bool {
        self.close(self.reduce(self.rows.of(esi)))
    }

    /// How many more useful symbols it takes before a solve can succeed.
    pub fn lacking(&self) -> u32 {
        (self.rows.columns - self.rows.dense_rows).saturating_sub(self.rank).min(self.rows.block_symbols) as u32
    }

    fn reduce(&self, row: &[u16]) -> Sum {
        row.iter().fold(Sum::default(), |sum, column| add(&sum, &self.residue[usize::from(*column)]))
    }

    fn close(&mut self, sum: Sum) -> bool {
        let Some((word, bit)) = pivot(&sum) else { return false };
        for residue in self.residue.iter_mut().filter(|residue| residue[word] & bit != 0) {
            *residue = add(residue, &sum);
        }
        self.rank += 1;
        true
    }
}

fn unit(column: usize) -> Sum {
    std::array::from_fn(|word| u64::from(word == column / 64) << (column % 64))
}

/// The word and the bit of the first column in the sum.
fn pivot(sum: &Sum) -> Option<(usize, u64)> {
    sum.iter().position(|word| *word != 0).map(|word| (word, 1 << sum[word].trailing_zeros()))
}

fn add(a: &Sum, b: &Sum) -> Sum {
    std::array::from_fn(|word| a[word] ^ b[word])
}
