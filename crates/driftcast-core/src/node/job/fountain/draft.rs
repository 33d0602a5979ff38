//! Chooses the content of a new edition. Listeners follow whatever its table says, so this policy can change freely.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::stock::{cut, statement_unit};
use crate::payload::fountain::{
    Edition, Entry, Known, MAX_TABLE_BYTES, Minted, PATTERN_LEAVES, Table, UnitName, Window,
};
use crate::payload::{MAX_LINEAR_BYTES, Node};
use crate::statement::Release;
use crate::storage::{Key, Storage};
use crate::{Timestamp, Version, encoding, hash};

/// Fewer changes than this cost less in tracks of their own than a fountain's descriptions and tables do.
pub const LEAST_ENTRIES: usize = 6;
/// A listener can use no symbol without the table, and a table of this many comes within a minute's stay.
const MOST_UNITS: usize = 192;
/// Each pattern has the revisions that many listeners lack, and this many have the whole table, within these limits on its leaves.
const TABLE_PATTERNS: usize = 2;
const LEAST_TABLE_LEAVES: usize = 2;
const MOST_TABLE_LEAVES: usize = 5;
/// A listener that lacks all the urgent entries has them after about this many patterns, or a stay of a minute at 4 kbit/s.
const URGENT_PATTERNS: f64 = 2.4;
/// That allows for chance in what is lost, which grows with the square root of the number of symbols.
const URGENT_DEVIATIONS: f64 = 3.0;
/// A revocation of this age counts half, as many listeners have it. Its weight then falls with the fourth power of its age.
pub const HALF_LACKED_MS: i64 = 1_800_000;

/// A release that an edition should have.
#[derive(Clone, PartialEq, Eq)]
pub struct Listed {
    pub release: Release,
    /// When its urgent version was issued, if that is recent.
    pub urgent_at: Option<Timestamp>,
}

pub struct Draft {
    pub version: Version,
    pub symbol_size: u16,
    /// The most content.
    pub room_bytes: u64,
    pub most_ending_bytes: u64,
    /// The time of the newest heartbeat.
    pub time: Timestamp,
    pub listed: Vec<Listed>,
    /// The table of the edition before, and its series.
    pub previous: Table,
    pub series: [u8; 4],
    /// How much of that table is so old that most listeners have it.
    pub settled_bytes: usize,
}

/// One release's units: its statement, and then those of its ending from the last backward.
struct Choice<'a> {
    listed: &'a Listed,
    units: Vec<Bytes>,
    /// How many of them the edition has.
    count: usize,
}

impl Choice<'_> {
    /// Its bytes if it is urgent, times about the chance that a slow listener still lacks them.
    fn lacked_urgent_bytes(&self, time: Timestamp) -> Option<f64> {
        let age_ms = (time.unix_ms() - self.listed.urgent_at?.unix_ms()).max(0) as f64;
        Some(
            self.units[..self.count].iter().map(Bytes::len).sum::<usize>() as f64
                / (1.0 + (age_ms / HALF_LACKED_MS as f64).powi(4)),
        )
    }
}

impl Draft {
    /// `None` if too little fits.
    pub(super) fn run(&self, storage: &dyn Storage) -> Option<Minted> {
        let choice = |listed| Some(Choice { listed, units: self.units(listed, storage)?, count: 0 });
        let mut choices: Vec<_> = self.listed.iter().filter_map(choice).collect();
        self.fill(&mut choices);
        choices.retain(|choice| choice.count > 0);
        let lacked_bytes = choices.iter().filter_map(|choice| choice.lacked_urgent_bytes(self.time)).sum();
        let (mut table, known) = self.lay_out(choices);
        let (mut series, mut settled_bytes) = (self.series, self.settled_bytes);
        if table.revisions().len() > MAX_TABLE_BYTES.into() {
            table = Table::default().revised(table.urgent_entries, table.entries);
            (series, settled_bytes) = (hash::cut(&[&series]), 0);
        }
        let bytes = table.revisions();
        let [table_leaves, urgent_leaves] = self.leaves(&table, settled_bytes, lacked_bytes);
        let edition = Edition {
            version: self.version,
            series,
            symbol_size: self.symbol_size,
            table_len: bytes.len() as u16,
            table_leaves,
            urgent_leaves,
            digest: hash::cut(&[b"driftcast edition\0", &encoding::encode(&self.version), bytes]),
            root: Node::default(),
        };
        (table.entries.len() >= LEAST_ENTRIES).then(|| Minted::new(edition, table, &known))
    }

    /// The table's leaves of each pattern, and the urgent entries'. They have only what the routine entries' ten minutes spare.
    fn leaves(&self, table: &Table, settled_bytes: usize, lacked_bytes: f64) -> [u8; 2] {
        let routine_bytes = table.content_bytes(Window::All) - table.content_bytes(Window::Urgent);
        let spare = (f64::from(PATTERN_LEAVES) * (1.0 - routine_bytes as f64 / self.room_bytes as f64)) as usize;
        let table_bytes = table.revisions().len();
        let for_newcomers = table_bytes.div_ceil(TABLE_PATTERNS * usize::from(self.symbol_size));
        let wanted = table_bytes.saturating_sub(settled_bytes).div_ceil(self.symbol_size.into()).max(for_newcomers);
        let table_leaves = wanted.min(spare / 2).clamp(LEAST_TABLE_LEAVES, MOST_TABLE_LEAVES);
        let symbols = lacked_bytes / f64::from(self.symbol_size);
        let urgent_leaves = ((symbols + URGENT_DEVIATIONS * symbols.sqrt()) / URGENT_PATTERNS).ceil() as usize;
        [table_leaves, urgent_leaves.min(spare.saturating_sub(table_leaves))].map(|count| count as u8)
    }

    /// As many as could be chosen. `None` if the payload is damaged, or its last unit is too large.
    fn units(&self, Listed { release, .. }: &Listed, storage: &dyn Storage) -> Option<Vec<Bytes>> {
        let (mut units, mut room_bytes) = (vec![statement_unit(release)], self.most_ending_bytes);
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

    /// A unit keeps its stripe from one edition to the next. New ones follow the newest of their window end to end, so that
    /// whoever lacks all since some time lacks as much in each stripe.
    fn lay_out(&self, mut choices: Vec<Choice<'_>>) -> (Table, Known) {
        let mut placed: BTreeMap<_, _> = self.previous.units(Window::All).map(|unit| (unit.name(), unit)).collect();
        let mut known = Known::new();
        choices.sort_by_key(|choice| choice.listed.release.version);
        let mut entries = |is_urgent: bool, before: &[Entry]| {
            let mut stripe = before.last().map_or(0, |entry| entry.statement.cells(self.symbol_size).end);
            let mut place = |bytes: &Bytes| {
                let name = UnitName::of(bytes);
                known.insert(name, bytes.clone());
                *placed.entry(name).or_insert_with(|| {
                    let unit = name.at(stripe);
                    stripe = unit.cells(self.symbol_size).end;
                    unit
                })
            };
            let own = choices.iter().filter(|choice| choice.listed.urgent_at.is_some() == is_urgent);
            Vec::from_iter(own.map(|Choice { units, count, .. }| Entry {
                ending: units[1..*count].iter().rev().map(&mut place).collect(),
                statement: place(&units[0]),
            }))
        };
        let (urgent, routine) = self.previous.entries.split_at(self.previous.urgent_entries.into());
        let (urgent, routine) = (entries(true, urgent), entries(false, routine));
        (self.previous.revised(urgent.len() as u8, [urgent, routine].concat()), known)
    }
}
