//! The table of an edition: which units it codes, and where each lies among the source symbols.
//!
//! It is written as [revisions](super::revision) end to end, and each edition of a *series* adds one. So a listener needs only
//! the revisions that it has missed, the leaves of all those editions add up, and a later table gives every earlier one.

use std::ops::Range;

use super::revision::Revision;
use super::unit::{Entry, Known, Unit};
use super::{Edition, MAX_SYMBOLS, STRIPES, Window};
use crate::encoding;
use crate::payload::linear::{self, Encoder, Equations};

/// The content of an edition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    /// How many of the first entries are in [`Window::Urgent`].
    pub urgent_entries: u8,
    /// At most one for each class.
    pub entries: Vec<Entry>,
    revisions: Vec<u8>,
}

impl Table {
    /// The next table of the series. The default table is the one before the first.
    pub fn revised(&self, urgent_entries: u8, entries: Vec<Entry>) -> Self {
        let mut revisions = self.revisions.clone();
        encoding::append(&mut revisions, &Revision::between(&self.entries, urgent_entries, &entries));
        Self { urgent_entries, entries, revisions }
    }

    /// Reads it from its own revisions, or from those of a later edition of its series. `None` unless it is well formed and
    /// within the limits.
    pub fn from_revisions(edition: &Edition, revisions: &[u8]) -> Option<Self> {
        let mut rest = revisions.get(..edition.table_len.into())?;
        let mut table = Self { revisions: rest.to_vec(), ..Self::default() };
        while !rest.is_empty() {
            let revision: Revision = encoding::take(&mut rest)?;
            (table.urgent_entries, table.entries) = (revision.urgent_entries, revision.apply(&table.entries)?);
        }
        let cells = || table.units(Window::All).map(|unit| unit.cells(edition.symbol_size).len() as u64);
        let is_valid = usize::from(table.urgent_entries) <= table.entries.len()
            && cells().all(|count| count > 0)
            && cells().sum::<u64>() <= (MAX_SYMBOLS * STRIPES) as u64;
        is_valid.then_some(table)
    }

    /// The bytes that the leaves of [`Window::Table`] code.
    pub fn revisions(&self) -> &[u8] {
        &self.revisions
    }

    /// Solves for the revisions from this table to that of `wanted`, and returns them after its own. `heard` has symbols
    /// of any editions, with their leaves. `None` if too few of them code those revisions.
    pub fn solve<'a, Symbols: Iterator<Item = (u32, &'a [u8])>>(
        &self,
        wanted: &Edition,
        heard: impl Iterator<Item = (Edition, Symbols)>,
    ) -> Option<Vec<u8>> {
        let (known, len) = (&self.revisions, usize::from(wanted.table_len));
        let is_of_use =
            |it: &Edition| it.is_in_series_of(wanted) && (known.len() + 1..=len).contains(&it.table_len.into());
        let equations = heard.filter(|(edition, _)| is_of_use(edition)).map(|(edition, symbols)| Equations {
            spec: edition.spec(edition.table_len.into()),
            known: known.clone(),
            symbols: symbols.filter(|(leaf, _)| edition.window(*leaf) == Window::Table).collect(),
        });
        let lacked =
            linear::solve(len.saturating_sub(known.len()), wanted.symbol_size.into(), &Vec::from_iter(equations));
        Some([&known[..], &lacked.ok()?].concat())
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
        let mut source = if window == Window::Table { self.revisions.clone() } else { Vec::new() };
        for (unit, cells) in self.layout(edition, window) {
            source.resize(cells.start * edition.cell_bytes(), 0);
            source.extend(known.get(&unit.name()).into_iter().flatten());
            source.resize(cells.end.next_multiple_of(STRIPES) * edition.cell_bytes(), 0);
        }
        Encoder::of_symbols(edition.symbol_size.into(), edition.digest, &source)
    }
}
