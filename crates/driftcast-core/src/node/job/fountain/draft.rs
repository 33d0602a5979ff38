//! Chooses the content of a new edition. Listeners follow whatever its table says, so this policy can change freely.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::stock::{cut, statement_unit};
use crate::payload::fountain::{Edition, Entry, Known, Minted, PATTERN_LEAVES, Table, UnitName, Window};
use crate::payload::{MAX_LINEAR_BYTES, Node};
use crate::statement::Release;
use crate::storage::{Key, Storage};
use crate::{Version, encoding, hash};

/// A listener can use no symbol without the table, and a table of this many comes within a minute's stay.
const MOST_UNITS: usize = 192;
/// A unit may take one part in this many of the room. A larger one loses little in a lane of its own, and here it would hold
/// up all the others.
const ROOM_PARTS: u64 = 8;
/// The table has one more leaf in each pattern than it has symbols, up to this many.
const MOST_TABLE_LEAVES: usize = 4;
/// A listener that lacks all the urgent entries has them after about this many patterns, or a minute and a half at 4 kbit/s.
const URGENT_PATTERNS: f64 = 2.5;
/// That allows for chance in what is lost, which grows with the square root of the number of symbols.
const URGENT_DEVIATIONS: f64 = 4.0;

/// A release that an edition should have.
#[derive(Clone, PartialEq, Eq)]
pub struct Listed {
    pub release: Release,
    /// Whether it has a recent urgent version.
    pub is_urgent: bool,
}

pub struct Draft {
    pub version: Version,
    pub symbol_size: u16,
    /// The most content.
    pub room_bytes: u64,
    pub listed: Vec<Listed>,
    /// The table of the edition before.
    pub previous: Table,
}

/// One release's units: its statement, and then those of its ending from the last backward.
struct Choice<'a> {
    listed: &'a Listed,
    units: Vec<Bytes>,
    /// How many of them the edition has.
    count: usize,
}

impl Draft {
    /// `None` if nothing fits.
    pub(super) fn run(&self, storage: &dyn Storage) -> Option<Minted> {
        let choice = |listed| Some(Choice { listed, units: self.units(listed, storage)?, count: 0 });
        let mut choices: Vec<_> = self.listed.iter().filter_map(choice).collect();
        self.fill(&mut choices);
        choices.retain(|choice| choice.count > 0);
        let (table, known) = self.lay_out(choices);
        let bytes = table.to_bytes();
        let table_leaves = (bytes.len().div_ceil(self.symbol_size.into()) + 1).min(MOST_TABLE_LEAVES) as u8;
        let edition = Edition {
            version: self.version,
            symbol_size: self.symbol_size,
            table_len: bytes.len() as u16,
            table_leaves,
            urgent_leaves: self.urgent_leaves(&table, PATTERN_LEAVES - u32::from(table_leaves)),
            digest: hash::cut(&[b"driftcast edition\0", &encoding::encode(&self.version), &bytes]),
            root: Node::default(),
        };
        (!table.entries.is_empty()).then(|| Minted::new(edition, table, &known))
    }

    /// How many of the `leaves` of a pattern code only the urgent entries. The others keep what the ten minutes need.
    fn urgent_leaves(&self, table: &Table, leaves: u32) -> u8 {
        let (urgent_bytes, leaves) = (table.content_bytes(Window::Urgent), f64::from(leaves));
        let symbols = urgent_bytes as f64 / f64::from(self.symbol_size);
        let routine_part = (table.content_bytes(Window::All) - urgent_bytes) as f64 / self.room_bytes as f64;
        ((symbols + URGENT_DEVIATIONS * symbols.sqrt()) / URGENT_PATTERNS).ceil().min(leaves * (1.0 - routine_part))
            as u8
    }

    /// As many as could be chosen. `None` if the payload is damaged, or its last unit is too large.
    fn units(&self, Listed { release, .. }: &Listed, storage: &dyn Storage) -> Option<Vec<Bytes>> {
        let (mut units, mut room_bytes) = (vec![statement_unit(release)], self.room_bytes / ROOM_PARTS);
        let Some(spec) = release.payloads().next().filter(|_| release.len > 0) else { return Some(units) };
        let payload = storage.open(&Key::Payload(spec.id)).ok().filter(|it| it.len() <= MAX_LINEAR_BYTES)?;
        payload.sha256().ok().filter(|sha256| spec.matches(sha256))?;
        for unit in cut(release, spec, payload)?.iter().rev() {
            let Some(left_bytes) = room_bytes.checked_sub(unit.len()) else { break };
            units.push(Bytes::copy_from_slice(&unit.to_bytes().ok()?));
            room_bytes = left_bytes;
        }
        (units.len() > 1).then_some(units)
    }

    /// Takes each class's latest change, cheapest first, and then a step further back in each round.
    fn fill(&self, choices: &mut [Choice<'_>]) {
        let (mut bytes, mut units, mut entries) = (0, 0, 0);
        for round in 0..MOST_UNITS {
            let taken = if round == 0 { 0..2 } else { round + 1..round + 2 };
            let cost = |choice: &Choice<'_>| {
                let more = choice.units.iter().take(taken.end).skip(taken.start);
                more.fold((0, 0), |(bytes, count), unit| (bytes + unit.len() as u64, count + 1))
            };
            // Retired classes may outnumber the entries that a table can have.
            choices.sort_by_key(|choice| (choice.listed.release.retires, cost(choice)));
            for choice in choices.iter_mut().filter(|choice| choice.count == taken.start) {
                let (more_bytes, more_units) = cost(choice);
                let next = (bytes + more_bytes, units + more_units, entries + usize::from(round == 0));
                if next.0 <= self.room_bytes && next.1 <= MOST_UNITS && next.2 <= crate::MAX_CLASSES {
                    ((bytes, units, entries), choice.count) = (next, choice.count + more_units);
                }
            }
        }
    }

    /// A unit keeps its stripe from one edition to the next. New ones follow the newest end to end, so that whoever lacks all
    /// since some time lacks as much in each stripe.
    fn lay_out(&self, mut choices: Vec<Choice<'_>>) -> (Table, Known) {
        let mut placed: BTreeMap<_, _> = self.previous.units(Window::All).map(|unit| (unit.name(), unit)).collect();
        let (mut known, mut stripe) = (Known::new(), self.next_stripe());
        let mut place = |bytes: &Bytes| {
            let name = UnitName::of(bytes);
            known.insert(name, bytes.clone());
            *placed.entry(name).or_insert_with(|| {
                let unit = name.at(stripe);
                stripe = unit.cells(self.symbol_size).end;
                unit
            })
        };
        choices.sort_by_key(|choice| choice.listed.release.version);
        let (mut urgent, mut routine) = (Vec::new(), Vec::new());
        for Choice { listed, units, count } in choices {
            let ending = units[1..count].iter().rev().map(&mut place).collect();
            if listed.is_urgent { &mut urgent } else { &mut routine }
                .push(Entry { ending, statement: place(&units[0]) });
        }
        (Table { urgent_entries: urgent.len() as u8, entries: [urgent, routine].concat() }, known)
    }

    /// Where the previous edition's last entry ends.
    fn next_stripe(&self) -> usize {
        self.previous.entries.last().map_or(0, |entry| entry.statement.cells(self.symbol_size).end)
    }
}
