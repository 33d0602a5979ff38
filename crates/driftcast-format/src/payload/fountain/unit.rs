//! The units that a fountain codes, and the entries that group them by release.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::STRIPES;
use crate::hash;

/// The most units in a table.
pub const MAX_UNITS: usize = 256;
/// The bits of a unit's first byte that hold its stripe in place of its hash.
const STRIPE_BITS: u8 = STRIPES as u8 - 1;

/// The bytes of units.
pub type Known = BTreeMap<UnitName, Bytes>;

/// 28 bits of a unit's hash, and its length. A false match only spoils a solve, since what comes out is checked as ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnitName([u8; 4], u32);

impl UnitName {
    /// The name of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Unit { mark: hash::cut(&[b"driftcast unit\0", bytes]), len: bytes.len() as u32 }.name()
    }

    /// The unit whose first cell is in `stripe`. Equations of two editions add up only if it is the same in both.
    pub fn at(self, stripe: usize) -> Unit {
        let Self(mut mark, len) = self;
        mark[0] |= (stripe % STRIPES) as u8;
        Unit { mark, len }
    }
}

/// A unit as a table lists it: its name, and the stripe of its first cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unit {
    mark: [u8; 4],
    /// Its length in bytes.
    pub len: u32,
}

impl Unit {
    /// What its bytes are known by.
    pub fn name(mut self) -> UnitName {
        self.mark[0] &= !STRIPE_BITS;
        UnitName(self.mark, self.len)
    }

    /// Its cells, counted from the start of its first source symbol.
    pub fn cells(self, symbol_size: u16) -> Range<usize> {
        let first = usize::from(self.mark[0] & STRIPE_BITS);
        first..first + (self.len as usize).div_ceil(usize::from(symbol_size) / STRIPES)
    }
}

/// What an edition has of one release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The release's statement, in the form that files hold.
    pub statement: Unit,
    /// End to end, these are the last bytes of its last segment, or of its checkpoint if it has no segment.
    pub ending: Vec<Unit>,
}

impl Entry {
    /// The statement, and then the ending.
    pub fn units(&self) -> impl Iterator<Item = Unit> {
        std::iter::once(self.statement).chain(self.ending.iter().copied())
    }

    /// The length of the ending.
    pub fn ending_bytes(&self) -> u64 {
        self.ending.iter().map(|unit| u64::from(unit.len)).sum()
    }
}
