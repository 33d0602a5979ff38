//! Where each byte of a unit lies among an edition's source symbols.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::{STRIPES, Unit};

/// Lays an ending out in *rows* of its payload's own symbol size. The bytes that one byte of a plain symbol sums then lie in
/// one stripe, so that plain symbols add up with the fountain's. The default lays each unit out with no gaps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rows {
    /// The length of a row.
    pub len: u16,
    /// The place of the first byte in its row.
    pub start: u16,
}

impl Rows {
    /// The lengths that a row may have. They keep an edition's source symbols under 2 MB.
    pub const LENS: RangeInclusive<u16> = 128..=1400;

    /// For what follows the first `bytes` of these rows.
    pub fn after(self, bytes: u64) -> Self {
        Self { start: (u64::from(self.start) + bytes).checked_rem(self.len.into()).unwrap_or(0) as u16, ..self }
    }

    pub(super) fn is_valid(self) -> bool {
        self == Self::default() || (Self::LENS.contains(&self.len) && self.start < self.len)
    }
}

/// A unit with its layout. Equations of two editions add up only in units for which all of this is the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Laid {
    pub unit: Unit,
    rows: Rows,
    symbol_size: u16,
}

impl Laid {
    pub fn new(unit: Unit, rows: Rows, symbol_size: u16) -> Self {
        Self { unit, rows: if rows.len == 0 { Rows { len: symbol_size, start: 0 } } else { rows }, symbol_size }
    }

    /// How many source symbols it reaches into.
    pub fn symbols(self) -> usize {
        self.runs().last().map_or(0, |(at, bytes)| (at + bytes.len()).div_ceil(self.symbol_size.into()))
    }

    /// The cells that hold its bytes, counted from the start of its first source symbol.
    pub fn cells(self) -> impl Iterator<Item = usize> {
        let cell_bytes = usize::from(self.symbol_size) / STRIPES;
        self.runs().flat_map(move |(at, bytes)| at / cell_bytes..(at + bytes.len()).div_ceil(cell_bytes))
    }

    /// Its source symbols. `bytes` must have its length.
    pub fn spread(self, bytes: &[u8]) -> Vec<u8> {
        let mut symbols = self.blank();
        self.runs().for_each(|(at, run)| symbols[at..at + run.len()].copy_from_slice(&bytes[run]));
        symbols
    }

    pub fn blank(self) -> Vec<u8> {
        vec![0; self.symbols() * usize::from(self.symbol_size)]
    }

    /// The reverse of [`Self::spread`].
    pub fn gather(self, symbols: &[u8]) -> Vec<u8> {
        self.runs().flat_map(|(at, run)| &symbols[at..at + run.len()]).copied().collect()
    }

    /// The row of one of its [cells](Self::cells), counted from its own first, and the place in that row where the cell starts.
    pub fn row_of(self, cell: usize) -> (usize, usize) {
        let at = (cell - self.unit.stripe()) * (usize::from(self.symbol_size) / STRIPES);
        (at / self.stride(), at % self.stride())
    }

    /// Every row starts in the same stripe.
    fn stride(self) -> usize {
        usize::from(self.rows.len).next_multiple_of(self.symbol_size.into())
    }

    /// Its bytes in each row, after their place in its source symbols.
    fn runs(self) -> impl Iterator<Item = (usize, Range<usize>)> {
        let (len, start) = (usize::from(self.rows.len), usize::from(self.rows.start));
        let (end, origin) =
            (start + self.unit.len as usize, self.unit.stripe() * usize::from(self.symbol_size) / STRIPES);
        (0..end.div_ceil(len)).map(move |row| {
            let run = start.max(row * len)..end.min((row + 1) * len);
            (origin + row * self.stride() + run.start % len, run.start - start..run.end - start)
        })
    }
}

/// The most cells that these units have in one stripe.
pub(super) fn fullest_stripe(units: impl Iterator<Item = Laid>) -> usize {
    let mut counts = [0; STRIPES];
    units.flat_map(Laid::cells).for_each(|cell| counts[cell % STRIPES] += 1);
    counts.into_iter().max().unwrap_or(0)
}
