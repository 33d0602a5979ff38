//! The table of an edition: which units it codes, and where each lies among the source symbols.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::layout::{Laid, Rows, fullest_stripe};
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

    /// The unit whose [rows](Rows) start in `stripe`.
    pub fn at(self, stripe: usize) -> Unit {
        let Self(mut mark, len) = self;
        mark[0] |= (stripe % STRIPES) as u8;
        Unit { mark, len }
    }
}

/// A unit as a table lists it: its name, and the stripe in which its rows start.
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

    /// The stripe in which its rows start.
    pub fn stripe(self) -> usize {
        usize::from(self.mark[0] & STRIPE_BITS)
    }

    /// The stripe after its last cell, if it is laid out with no gaps.
    pub fn end_stripe(self, symbol_size: u16) -> usize {
        self.stripe() + (self.len as usize).div_ceil(usize::from(symbol_size) / STRIPES)
    }
}

/// What an edition has of one release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The release's statement, in the form that files hold.
    pub statement: Unit,
    /// End to end, these are the last bytes of its last segment, or of its checkpoint if it has no segment.
    pub ending: Vec<Unit>,
    /// How the ending is laid out.
    pub rows: Rows,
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

    /// Its [units](Self::units), with their layouts.
    pub(super) fn laid(&self, symbol_size: u16) -> impl Iterator<Item = Laid> {
        let ending = self.ending.iter().scan(self.rows, move |rows, unit| {
            Some(Laid::new(*unit, std::mem::replace(rows, rows.after(unit.len.into())), symbol_size))
        });
        std::iter::once(Laid::new(self.statement, Rows::default(), symbol_size)).chain(ending)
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
        let is_valid = (table.urgent_entries.into()..=MAX_CLASSES).contains(&table.entries.len())
            && table.entries.iter().all(|entry| entry.rows.is_valid() && entry.units().all(|unit| unit.len > 0))
            && table.units(Window::All).count() <= MAX_UNITS
            && table.content_bytes(Window::All) <= MAX_SYMBOLS as u64 * u64::from(edition.symbol_size)
            && table.symbols(edition.symbol_size) <= MAX_SYMBOLS + MAX_UNITS;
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
        self.entries_in(window).flat_map(Entry::units)
    }

    fn entries_in(&self, window: Window) -> impl Iterator<Item = &Entry> {
        let count = match window {
            Window::Table => 0,
            Window::Urgent => self.urgent_entries.into(),
            Window::All => self.entries.len(),
        };
        self.entries.iter().take(count)
    }

    /// The length of those units together.
    pub fn content_bytes(&self, window: Window) -> u64 {
        self.units(window).map(|unit| u64::from(unit.len)).sum()
    }

    /// How many symbols a listener needs that lacks every unit.
    pub fn symbols(&self, symbol_size: u16) -> usize {
        fullest_stripe(self.entries.iter().flat_map(|entry| entry.laid(symbol_size)))
    }

    /// A window's units, each with the number of its first source symbol. No two units share a symbol.
    pub(super) fn layout(&self, edition: &Edition, window: Window) -> impl Iterator<Item = (Laid, usize)> {
        let laid = self.entries_in(window).flat_map(|entry| entry.laid(edition.symbol_size));
        laid.scan(0, |next, laid| Some((laid, std::mem::replace(next, *next + laid.symbols()))))
    }

    /// Makes a window's leaves. Whatever is not `known` counts as zeros.
    pub(super) fn encoder(&self, edition: &Edition, window: Window, known: &Known) -> Encoder {
        let mut source = if window == Window::Table { self.to_bytes() } else { Vec::new() };
        for (laid, _) in self.layout(edition, window) {
            source.extend(known.get(&laid.unit.name()).map_or_else(|| laid.blank(), |bytes| laid.spread(bytes)));
        }
        Encoder::of_symbols(edition.symbol_size.into(), edition.digest, &source)
    }
}
