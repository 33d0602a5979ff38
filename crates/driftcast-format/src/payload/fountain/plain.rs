//! Makes equations in a fountain's units of the symbols that a payload's own lane has brought.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::layout::{Laid, Rows};
use super::stripe::Stripe;
use super::{Entry, Known};
use crate::payload::{MAX_LINEAR_BYTES, PayloadSpec, codec};

/// Verified symbols of a payload that an entry ends, which are too few to solve it by themselves.
#[derive(Clone, Debug)]
pub struct Plain<'a> {
    /// One of the wanted edition's entries.
    pub entry: &'a Entry,
    /// The payload.
    pub spec: PayloadSpec,
    /// Its bytes before the entry's ending.
    pub start: Vec<u8>,
    /// With their leaves. Each has the payload's symbol size.
    pub symbols: Vec<(u32, Bytes)>,
}

pub(super) struct Equations {
    /// Each unit that is lacked, by its place among all such, with the row of the payload in which it starts.
    lacked: Vec<(usize, Laid, usize)>,
    symbol_size: usize,
    /// The zeros that the payload's code puts in front of it.
    padding: usize,
    /// Each leaf's coefficients, and its sum with the known bytes taken out.
    rows: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Equations {
    /// `None` unless the entry lies in the payload's rows. It takes as many symbols as there is `room` for, and lowers it by that.
    pub fn of(
        plain: Plain<'_>,
        size: u16,
        known: &Known,
        places: &BTreeMap<Laid, usize>,
        room: &mut usize,
    ) -> Option<Self> {
        let Plain { entry, spec, start: mut payload, mut symbols } = plain;
        let suits = spec.len <= MAX_LINEAR_BYTES
            && payload.len() as u64 + entry.ending_bytes() == spec.len
            && entry.rows == Rows { len: spec.symbol_size, start: 0 }.after(payload.len() as u64)
            && entry.ending.windows(2).all(|pair| pair[0].stripe() == pair[1].stripe());
        let (symbol_size, mut lacked) = (suits.then_some(usize::from(spec.symbol_size))?, Vec::new());
        for laid in entry.laid(size).skip(1) {
            lacked.extend(places.get(&laid).map(|place| (*place, laid, payload.len() / symbol_size)));
            let end = payload.len() + laid.unit.len as usize;
            payload.extend(known.get(&laid.unit.name()).into_iter().flatten());
            payload.resize(end, 0);
        }
        symbols.truncate(if lacked.is_empty() { 0 } else { *room });
        let rows = codec::equations(&spec, &payload, &symbols)?;
        *room -= rows.len();
        Some(Self { lacked, symbol_size, padding: payload.len().next_multiple_of(symbol_size) - payload.len(), rows })
    }

    /// The payload's source symbols end within its rows, so the bytes of one cell in each row have two sets of coefficients.
    /// This is where the second starts, counted from the start of a source symbol of the fountain.
    pub fn seam(&self, cell_bytes: usize) -> Option<usize> {
        let (_, laid, _) = self.lacked.first().filter(|_| self.padding > 0)?;
        Some(laid.unit.stripe() * cell_bytes + self.symbol_size - self.padding)
    }

    pub fn add_to(&self, stripe: &mut Stripe) {
        // A row that is longer than the fountain's symbols has several cells in a stripe, and each has its own equations.
        let mut terms: BTreeMap<usize, Vec<_>> = BTreeMap::new();
        for (place, laid, first_row) in &self.lacked {
            for (unknown, cell) in stripe.unknowns_of(*place) {
                let (row, column) = laid.row_of(cell);
                let column = column + stripe.bytes.start;
                let source = first_row + row + (column + self.padding) / self.symbol_size;
                terms.entry(column).or_default().push((unknown, source));
            }
        }
        // Another payload's seam may split off the gap after a row, which holds zeros.
        for (unknown, _) in terms.range(self.symbol_size..).flat_map(|(_, terms)| terms) {
            stripe.add(&[(*unknown, 0)], &[1], &[]);
        }
        for (column, terms) in terms.range(..self.symbol_size) {
            let at = (column + self.padding) % self.symbol_size;
            let bytes = at..at + stripe.bytes.len().min(self.symbol_size - column);
            self.rows.iter().for_each(|(coefficients, sum)| stripe.add(terms, coefficients, &sum[bytes.clone()]));
        }
    }
}
