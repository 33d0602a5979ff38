//! Finds a capsule from its shards by Lagrange interpolation, one symbol at a time.
//!
//! The statement is in the last symbols. So junk fails its stamp after a small part of the work that the rest would take.

use super::{Capsule, MAX_STATEMENT_BYTES, MAX_SYMBOLS, Shape, Shard, TRAILER_BYTES, padded, powers, symbols};
use crate::algebra::{Octet, Symbol};
use crate::payload::linear::add_scaled;
use crate::statement::MAX_ENDING_BYTES;

/// A capsule that has been solved as far as its statement. Wrong shards mostly give a wrong one, and not an error.
pub struct Solver {
    /// The whole capsule, with zeros where it is still to be solved.
    bytes: Vec<u8>,
    payload_bytes: usize,
    tail: Vec<u8>,
    shape: Shape,
    /// The symbols that were known, last first, each with its factors in the shards.
    known: Vec<(Symbol, Factors)>,
    /// The shards' symbols.
    heard: Vec<Symbol>,
    basis: [Factors; MAX_SYMBOLS],
    /// How many of the last symbols have been solved for.
    solved: usize,
}

/// One for each shard.
type Factors = [u8; MAX_SYMBOLS];

pub(super) fn times(a: u8, b: u8) -> u8 {
    (Octet::new(a) * Octet::new(b)).byte()
}

/// For each degree, that coefficient of each shard's polynomial, which is 1 at its point and 0 at the others'.
/// `None` if a point comes twice. The inner loops run over the shards, so that their products do not wait for each other.
fn basis(shards: &[Shard<'_>]) -> Option<[Factors; MAX_SYMBOLS]> {
    let mut vanishing = [0; MAX_SYMBOLS + 1];
    vanishing[0] = 1;
    for (count, shard) in shards.iter().enumerate() {
        (0..=count).rev().for_each(|place| vanishing[place + 1] ^= times(vanishing[place], shard.point));
    }
    // That has a root at each point, and its highest coefficient first. Horner's rule divides out each shard's own root,
    // and evaluates the quotient there.
    let (mut basis, mut quotients, mut values): ([Factors; MAX_SYMBOLS], Factors, Factors) = Default::default();
    for (of_degree, coefficient) in basis[..shards.len()].iter_mut().rev().zip(vanishing) {
        for ((shard, quotient), value) in shards.iter().zip(&mut quotients).zip(&mut values) {
            *quotient = times(*quotient, shard.point) ^ coefficient;
            *value = times(*value, shard.point) ^ *quotient;
        }
        *of_degree = quotients;
    }
    for (place, value) in values.into_iter().enumerate().take(shards.len()) {
        let scale = (value != 0).then(|| (Octet::one() / Octet::new(value)).byte())?;
        basis[..shards.len()].iter_mut().for_each(|of_degree| of_degree[place] = times(of_degree[place], scale));
    }
    Some(basis)
}

impl Solver {
    /// Starts on a capsule that begins with `known`, from as many of the first `shards` as that takes.
    /// `None` if they are too few, are of two shapes, repeat a point, or give impossible sizes.
    pub fn new(known: &[u8], shards: &[Shard<'_>]) -> Option<Self> {
        let shape = shards.first()?.shape;
        let (symbol_size, unknowns) = (shape.symbol_size, shape.symbols(known.len()));
        let shards = shards.get(..unknowns).filter(|shards| shards.iter().all(|shard| shard.shape == shape))?;
        let mut bytes = known.get(..shape.len.saturating_sub(unknowns * symbol_size))?.to_vec();
        let mut known = Vec::from_iter(symbols(&bytes, symbol_size).into_iter().map(|it| (it, Factors::default())));
        for (place, shard) in shards.iter().enumerate() {
            known.iter_mut().zip(powers(shard.point).skip(unknowns)).for_each(|((_, it), power)| it[place] = power);
        }
        bytes.resize(shape.len, 0);
        let heard = shards.iter().map(|shard| padded(shard.symbol, symbol_size)).collect();
        let (tail, basis) = (Vec::new(), basis(shards)?);
        let mut solver = Self { bytes, payload_bytes: 0, tail, shape, known, heard, basis, solved: 0 };
        solver.solve_last(TRAILER_BYTES);
        let statement_bytes = usize::from(u16::from_le_bytes(*solver.bytes.last_chunk()?));
        let fits = |payload_bytes: &usize| *payload_bytes <= MAX_ENDING_BYTES && statement_bytes <= MAX_STATEMENT_BYTES;
        solver.payload_bytes = shape.len.checked_sub(statement_bytes + TRAILER_BYTES).filter(fits)?;
        solver.solve_last(statement_bytes + TRAILER_BYTES);
        Some(solver)
    }

    /// The packed statement.
    pub fn statement(&self) -> &[u8] {
        &self.bytes[self.payload_bytes..self.bytes.len() - TRAILER_BYTES]
    }

    /// How much the capsule has of its payload.
    pub fn payload_bytes(&self) -> usize {
        self.payload_bytes + self.tail.len()
    }

    /// Puts back the payload's last bytes, which the capsule leaves out because its statement has them.
    pub fn with_tail(self, tail: &[u8]) -> Self {
        Self { tail: tail.to_vec(), ..self }
    }

    /// Solves for the rest, and returns what the capsule has of its payload.
    pub fn payload(mut self) -> Vec<u8> {
        self.solve_last(self.bytes.len());
        self.bytes.truncate(self.payload_bytes);
        self.bytes.extend(self.tail);
        self.bytes
    }

    /// Solves for the rest, and returns the capsule as its sender has it.
    pub fn capsule(mut self) -> Capsule {
        self.solve_last(self.bytes.len());
        Capsule { shape: self.shape, bytes: self.bytes, payload_bytes: self.payload_bytes }
    }

    fn solve_last(&mut self, count: usize) {
        let size = self.shape.symbol_size;
        while self.solved < count.div_ceil(size).min(self.heard.len()) {
            let (mut sum, weights) = (padded(&[], size), self.basis[self.solved]);
            self.heard.iter().zip(weights).for_each(|(symbol, weight)| add_scaled(&mut sum, symbol, weight));
            for (known, factors) in &self.known {
                let products =
                    factors[..self.heard.len()].iter().zip(weights).map(|(factor, weight)| times(*factor, weight));
                add_scaled(&mut sum, known, products.fold(0, |factor, product| factor ^ product));
            }
            let end = self.bytes.len() - self.solved * size;
            self.bytes[end.saturating_sub(size)..end].copy_from_slice(&sum.as_bytes()[size.saturating_sub(end)..size]);
            self.solved += 1;
        }
    }
}
