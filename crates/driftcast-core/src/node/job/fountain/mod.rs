//! The jobs of a beam's fountain: a listener solves it and joins payloads from it, and a sender mints it.

mod draft;
mod stock;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

pub use self::draft::{Draft, HALF_LACKED_MS, LEAST_ENTRIES, Listed};
pub use self::stock::Stock;
use super::JobKind;
use crate::node::prefix::Pieces;
use crate::parcel::Candidate;
use crate::payload::PayloadSpec;
use crate::payload::fountain::{self, Edition, Heard, Known, Minted, Solution, Table, UnitName, Window};
use crate::statement::Statement;
use crate::storage::Storage;
use crate::{Blob, ReadAt};

pub enum Work {
    Solve(Solve),
    /// Makes each payload of its start, which the store has, and its ending.
    Join(Vec<(PayloadSpec, Pieces, Bytes)>),
    /// Makes a new edition, for the issuer to sign.
    Draft(Draft),
    /// Mints an edition that has been signed, from the store and from units that were solved for.
    Mint(Edition, Arc<Table>, Stock, Known),
}

pub enum Product {
    Solved(Solved),
    Joined(Vec<Candidate>),
    Minted(Option<Minted>),
}

pub struct Solve {
    pub wanted: Heard,
    pub others: Vec<Heard>,
    pub stock: Stock,
    /// What earlier solves have found.
    pub solved: Known,
}

pub struct Solved {
    pub edition: Edition,
    pub solution: Solution,
    /// Those of [`Solve::solved`] that the store has too.
    pub stocked: Vec<UnitName>,
    /// The statement and the ending of each entry that is now whole. Neither has been checked.
    pub entries: Vec<(Statement, Bytes)>,
}

impl Work {
    pub(super) fn measure(&self) -> (JobKind, u64) {
        let content_bytes = |table: &Table| table.content_bytes(Window::All);
        match self {
            Self::Solve(solve) => (JobKind::Solve, super::LINEAR_MINT_COST * content_bytes(&solve.wanted.table)),
            Self::Join(payloads) => (JobKind::Solve, payloads.iter().map(|(spec, ..)| spec.len).sum()),
            Self::Draft(draft) => (JobKind::Index, super::LINEAR_INDEX_COST * draft.room_bytes),
            Self::Mint(_, table, ..) => (JobKind::Index, super::LINEAR_INDEX_COST * content_bytes(table)),
        }
    }

    pub(super) fn run(self, storage: &dyn Storage) -> Product {
        match self {
            Self::Solve(solve) => Product::Solved(solve.run(storage)),
            Self::Join(payloads) => Product::Joined(payloads.into_iter().filter_map(|it| join(it, storage)).collect()),
            Self::Draft(draft) => Product::Minted(draft.run(storage)),
            Self::Mint(edition, table, stock, solved) => {
                let mut known = stock.find(table.units(Window::All), storage);
                known.extend(solved);
                Product::Minted(
                    Some(Minted::new(edition, Table::clone(&table), &known)).filter(|it| it.edition == edition),
                )
            }
        }
    }
}

impl Solve {
    fn run(self, storage: &dyn Storage) -> Solved {
        let Self { wanted, others, stock, solved } = self;
        let mut known = stock.find(others.iter().chain([&wanted]).flat_map(|it| it.table.units(Window::All)), storage);
        let stocked = solved.iter().filter(|(name, bytes)| known.get(name) == Some(bytes)).map(|it| *it.0).collect();
        known.extend(solved);
        let solution = fountain::solve(&wanted, &others, &known);
        known.extend(solution.units.clone());
        let entries = wanted.table.entries.iter().filter_map(|entry| {
            let units = entry.units().map(|unit| known.get(&unit.name()).cloned()).collect::<Option<Vec<_>>>()?;
            Some((Statement::from_bytes(&units[0]).ok()?, units[1..].concat().into()))
        });
        Solved { edition: wanted.edition, entries: entries.collect(), solution, stocked }
    }
}

fn join((spec, start, ending): (PayloadSpec, Pieces, Bytes), storage: &dyn Storage) -> Option<Candidate> {
    let start = start.open(storage)?.slice(0..spec.len - ending.len() as u64);
    let bytes = Blob::in_file(Joined(start, ending.into()), spec.len);
    let sha256 = bytes.sha256().ok().filter(|sha256| spec.matches(sha256))?;
    Some(Candidate { bytes, sha256, merkle_cap: None })
}

/// Two blobs end to end. The first stays in its file, since 64 streams would not fit a small device's memory.
struct Joined(Blob, Blob);

impl ReadAt for Joined {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        let later = range.start.saturating_sub(self.0.len())..range.end.saturating_sub(self.0.len());
        Ok([self.0.slice(range).to_bytes()?, self.1.slice(later).to_bytes()?].concat().into())
    }
}
