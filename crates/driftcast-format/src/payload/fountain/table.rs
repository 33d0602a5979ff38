//! The table of an edition: which units it codes, and where each lies among the source symbols.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Edition, MAX_SYMBOLS, STRIPES, Window};
use crate::payload::linear::{self, Encoder, Equations};
use crate::{MAX_CLASSES, encoding, hash};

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

/// The content of an edition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// How many of the first entries are in [`Window::Urgent`].
    pub urgent_entries: u8,
    /// At most one for each class.
    pub entries: Vec<Entry>,
}

impl Table {
    /// `None` unless it is well formed and within the limits.
    pub fn from_bytes(edition: &Edition, bytes: &[u8]) -> Option<Self> {
        let table: Self = encoding::decode(bytes).filter(|_| bytes.len() == usize::from(edition.table_len))?;
        let cells = || table.units(Window::All).map(|unit| unit.cells(edition.symbol_size).len() as u64);
        let is_valid = (table.urgent_entries.into()..=MAX_CLASSES).contains(&table.entries.len())
            && (cells().count() <= MAX_UNITS && cells().all(|count| count > 0))
            && cells().sum::<u64>() <= (MAX_SYMBOLS * STRIPES) as u64;
        is_valid.then_some(table)
    }

    /// The bytes that the leaves of [`Window::Table`] code.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode(self)
    }

    /// Solves for the table with whichever of `symbols` code it. The result is `None` if they are too few, and holds `None`
    /// if the table is not valid.
    pub fn solve<'a>(edition: &Edition, symbols: impl Iterator<Item = (u32, &'a [u8])>) -> Option<Option<Self>> {
        let symbols = symbols.filter(|(leaf, _)| edition.window(*leaf) == Window::Table).collect();
        let equations = Equations { spec: edition.spec(edition.table_len.into()), known: Vec::new(), symbols };
        let bytes = linear::solve(edition.table_len.into(), edition.symbol_size.into(), &[equations]).ok()?;
        Some(Self::from_bytes(edition, &bytes))
    }

    /// The units that a window codes, in order.
    pub fn units(&self, window: Window) -> impl Iterator<Item = Unit> {
        let count = match window {
            Window::Table => 0,
            Window::Urgent => self.urgent_entries.into(),
            Window::All => self.entries.len(),
        };
        self.entries.iter().take(count).flat_map(Entry::units)
    }

    /// The length of those units together.
    pub fn content_bytes(&self, window: Window) -> u64 {
        self.units(window).map(|unit| u64::from(unit.len)).sum()
    }

    /// Those units, each with its cells among those of all source symbols. No two units share a symbol.
    pub(super) fn layout(&self, edition: &Edition, window: Window) -> impl Iterator<Item = (Unit, Range<usize>)> {
        self.units(window).scan(0, |start, unit| {
            let own = unit.cells(edition.symbol_size);
            let cells = *start + own.start..*start + own.end;
            *start = cells.end.next_multiple_of(STRIPES);
            Some((unit, cells))
        })
    }

    /// Makes a window's leaves. Whatever is not `known` counts as zeros.
    pub(super) fn encoder(&self, edition: &Edition, window: Window, known: &Known) -> Encoder {
        let mut source = if window == Window::Table { self.to_bytes() } else { Vec::new() };
        for (unit, cells) in self.layout(edition, window) {
            source.resize(cells.start * edition.cell_bytes(), 0);
            source.extend(known.get(&unit.name()).into_iter().flatten());
            source.resize(cells.end.next_multiple_of(STRIPES) * edition.cell_bytes(), 0);
        }
        Encoder::of_symbols(edition.symbol_size.into(), edition.digest, &source)
    }
}
