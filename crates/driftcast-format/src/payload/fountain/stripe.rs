//! The linear system of one stripe, for those bytes of its cells that share a matrix.

use std::ops::Range;

use raptorq::Symbol;

use super::STRIPES;
use super::layout::Laid;
use crate::payload::linear;

pub(super) struct Stripe {
    /// Which bytes of each cell it is for.
    pub bytes: Range<usize>,
    /// Each is a unit's place among those that are lacked, and one of its cells.
    unknowns: Vec<(usize, usize)>,
    rows: Vec<Symbol>,
}

impl Stripe {
    pub fn new(number: usize, bytes: Range<usize>, lacked: &[Laid]) -> Self {
        let cells = lacked.iter().enumerate().flat_map(|(place, laid)| laid.cells().map(move |cell| (place, cell)));
        Self { bytes, unknowns: cells.filter(|(_, cell)| cell % STRIPES == number).collect(), rows: Vec::new() }
    }

    /// The number and the cell of each of a unit's unknowns.
    pub fn unknowns_of(&self, place: usize) -> impl Iterator<Item = (usize, usize)> {
        let first = self.unknowns.partition_point(|it| it.0 < place);
        (first..).zip(self.unknowns[first..].iter().take_while(move |it| it.0 == place).map(|it| it.1))
    }

    /// Adds an equation. Each term is an unknown and the place of its coefficient, which is 0 if it lies past the last.
    pub fn add(&mut self, terms: &[(usize, usize)], coefficients: &[u8], sum: &[u8]) {
        let mut row = vec![0; self.unknowns.len()];
        // A table may list a unit twice, as when two classes make the same change.
        terms.iter().for_each(|(unknown, source)| row[*unknown] ^= coefficients.get(*source).unwrap_or(&0));
        row.extend_from_slice(sum);
        self.rows.push(linear::row(row, self.unknowns.len() + self.bytes.len()));
    }

    /// Puts each cell that has a pivot into its unit's source `symbols`. It is right only if all later cells have one too.
    /// Returns how many cells have none, in the units from each of `starts` on.
    pub fn solve(mut self, cell_bytes: usize, starts: [usize; 2], symbols: &mut [Vec<u8>]) -> [usize; 2] {
        let count = self.unknowns.len();
        let _ = linear::eliminate(&mut self.rows, 0..count);
        let mut open = starts.map(|start| self.unknowns.iter().filter(|(place, _)| *place >= start).count());
        for row in self.rows.iter().map(|row| row.as_bytes()) {
            let Some(pivot) = row[..count].iter().position(|factor| *factor != 0) else { break };
            let (place, cell) = self.unknowns[pivot];
            symbols[place][cell * cell_bytes..][self.bytes.clone()].copy_from_slice(&row[count..][..self.bytes.len()]);
            open = [0, 1].map(|window| open[window] - usize::from(place >= starts[window]));
        }
        open
    }
}
