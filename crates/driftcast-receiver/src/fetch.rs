//! One payload that is arriving, and the decoder that keeps its rows in flash.
//!
//! Each verified symbol is an equation in the source symbols that are lacked. It is reduced by the rows before it, which
//! takes out their unknowns, and then becomes a row itself. The first row is for the last unknown, and each later row is
//! one shorter, so nothing is ever written twice. Going through the rows backwards then gives the payload from its start.
//!
//! ```text
//! row = sum[T]  the coefficients of the unknowns before its own  checksum[4]  padding to a whole word
//! ```

use alloc::vec;
use alloc::vec::Vec;
use core::cell::RefCell;

use driftcast_base::hash;
use driftcast_format::payload::{self, Branch, PayloadSpec, ProofChecker, ProofError, ROOT_PLACE};
use embedded_storage::nor_flash::NorFlash;
use serde::{Deserialize, Serialize};

use crate::field::Multiples;
use crate::nodes::Nodes;
use crate::store::{self, BLOCK_BYTES, Bits, End, File, Store, Writer};
use crate::{Error, Result};

const CHECKSUM_BYTES: usize = 4;

/// The part of a fetch that a record saves. How many rows it has shows in the flash.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub spec: PayloadSpec,
    /// How many of the first source symbols the class's log has, and where in it the payload starts.
    known_symbols: u32,
    known_at: u32,
    /// Tells these rows from those of an attempt that failed.
    attempt: u8,
    /// It has the blocks for all the rows from the start.
    pub rows: File,
}

pub struct Fetch {
    pub plan: Plan,
    symbol_bytes: usize,
    unknowns: usize,
    row_count: usize,
    /// Whether a write may have been cut short just after the last row.
    may_be_torn: bool,
    /// Whether a block of the rows has been replaced, which a record must then say.
    pub has_moved: bool,
    used_leaves: Bits,
    pub nodes: Nodes,
}

impl Fetch {
    /// Begins on a payload of which the class's log has `known_bytes`, from its offset `known_at` on.
    pub fn begin<F: NorFlash>(
        store: &mut Store<F>,
        spec: PayloadSpec,
        (known_at, known_bytes): (u32, u32),
        attempt: u8,
    ) -> Result<Self> {
        let known_symbols = spec.geometry().known_symbols(0, known_bytes.into());
        let mut fetch = Self::of(Plan { spec, known_symbols, known_at, attempt, rows: File::default() });
        let len: u32 = (0..fetch.unknowns).map(|row| fetch.stored_bytes::<F>(row)).sum();
        for _ in 0..len.div_ceil(BLOCK_BYTES) {
            let block = store.allocate().inspect_err(|_| store.release(&fetch.plan.rows))?;
            fetch.plan.rows.blocks.push(block);
        }
        Ok(fetch)
    }

    /// Takes up the rows that are intact.
    pub fn resume<F: NorFlash>(store: &mut Store<F>, plan: Plan) -> Result<Self> {
        let (mut fetch, mut end) = (Self { may_be_torn: true, ..Self::of(plan) }, 0);
        fetch.plan.rows.len = fetch.plan.rows.blocks.len() as u32 * BLOCK_BYTES;
        let mut buffer = vec![0; fetch.row_bytes(0) + CHECKSUM_BYTES];
        while !fetch.is_complete() {
            let stored = &mut buffer[..fetch.row_bytes(fetch.row_count) + CHECKSUM_BYTES];
            store.read(&fetch.plan.rows, end, stored)?;
            if stored.split_last_chunk().is_none_or(|(row, checksum)| fetch.checksum(row) != *checksum) {
                break;
            }
            end += fetch.stored_bytes::<F>(fetch.row_count);
            fetch.row_count += 1;
        }
        fetch.plan.rows.len = end;
        Ok(fetch)
    }

    fn of(plan: Plan) -> Self {
        let geometry = plan.spec.geometry();
        Self {
            symbol_bytes: geometry.symbol_size,
            unknowns: geometry.block_symbols.saturating_sub(plan.known_symbols) as usize,
            row_count: 0,
            may_be_torn: false,
            has_moved: false,
            used_leaves: Bits::below(geometry.leaves() as usize),
            nodes: Nodes::default(),
            plan,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.row_count == self.unknowns
    }

    pub fn lacking_bytes(&self) -> u32 {
        ((self.unknowns - self.row_count) * self.symbol_bytes) as u32
    }

    /// Checks a branch against the signed root, or the nodes of an anchor. An anchor's own nodes are remembered.
    pub fn check(
        &mut self,
        store: &mut Store<impl NorFlash>,
        branch: &Branch<'_>,
    ) -> core::result::Result<(), ProofError> {
        let (mut checker, root, store) = (ProofChecker::new(&self.plan.spec), self.plan.spec.root, RefCell::new(store));
        let trusted =
            |place| if place == ROOT_PLACE { Some(root) } else { self.nodes.get(&mut store.borrow_mut(), place) };
        let (proved, store) = (checker.check(branch, trusted)?, store.into_inner());
        for (place, node) in proved.iter().rev().filter(|_| !branch.has_symbols) {
            self.nodes.add(store, *place, *node);
        }
        Ok(())
    }

    /// Makes a row of a verified symbol, and says whether it was of use. `log` is the class's.
    pub fn add<F: NorFlash>(&mut self, store: &mut Store<F>, log: &File, leaf: u32, symbol: &[u8]) -> Result<bool> {
        if self.is_complete() || !self.used_leaves.set(leaf as usize, true) {
            return Ok(false);
        }
        let Plan { spec, known_symbols, known_at, .. } = self.plan;
        let mut coefficients = payload::coefficients(&spec.digest, leaf, known_symbols + self.unknowns as u32);
        let (mut row, mut term) =
            (Vec::with_capacity(self.row_bytes(0) + 32 + CHECKSUM_BYTES), vec![0; self.row_bytes(0)]);
        row.extend_from_slice(symbol);
        for (source, factor) in (0..known_symbols).zip(&mut coefficients) {
            let term = self.source(source, &mut term, |offset, out| store.read(log, known_at + offset, out))?;
            Multiples::of(factor).add(&mut row, term);
        }
        row.extend(coefficients);
        let mut offset = 0;
        for earlier in 0..self.row_count {
            let (factor, term) = (row.pop().unwrap_or(0), &mut term[..self.row_bytes(earlier)]);
            store.read(&self.plan.rows, offset, term)?;
            Multiples::of(factor).add(&mut row, term);
            offset += self.stored_bytes::<F>(earlier);
        }
        // One new symbol in 256 says nothing of the next unknown. Dropping it keeps each row's place and length fixed.
        let Some(inverse) = row.pop().and_then(Multiples::of_inverse) else { return Ok(false) };
        inverse.scale(&mut row);
        row.extend(self.checksum(&row));
        row.resize(self.stored_bytes::<F>(self.row_count) as usize, 0);
        let (blocks, end) = (self.plan.rows.blocks.clone(), if self.may_be_torn { End::Torn } else { End::Clean });
        let mut writer = Writer::new(&mut self.plan.rows, end);
        let written = writer.write(store, &row).and_then(|()| writer.finish(store));
        (self.may_be_torn, self.has_moved) = (written.is_err(), self.has_moved || self.plan.rows.blocks != blocks);
        written.inspect_err(|_| self.plan.rows.len = offset)?;
        self.row_count += 1;
        self.nodes.note_useful_symbol();
        Ok(true)
    }

    /// The payload, once the fetch is complete. It is [`Error::Damaged`] unless it has the signed digest.
    pub fn solve<F: NorFlash>(&self, store: &mut Store<F>, log: &File) -> Result<File> {
        let Plan { spec, known_symbols, known_at, ref rows, .. } = self.plan;
        let (mut row, mut term, mut offset) = (vec![0; self.row_bytes(0)], vec![0; self.symbol_bytes], rows.len);
        let payload = store::create(store, |store, out| {
            out.copy(store, log, known_at..known_at + self.start_of(known_symbols))?;
            for (source, place) in (known_symbols..).zip((0..self.unknowns).rev()) {
                offset -= self.stored_bytes::<F>(place);
                let row = &mut row[..self.row_bytes(place)];
                store.read(rows, offset, row)?;
                let (sum, coefficients) = row.split_at_mut(self.symbol_bytes);
                for (solved, factor) in (known_symbols..).zip(coefficients) {
                    let term = self.source(solved, &mut term, |offset, bytes| out.read(store, offset, bytes))?;
                    Multiples::of(*factor).add(sum, term);
                }
                out.write(store, &sum[self.padding_of(source)..])?;
            }
            Ok(())
        })?;
        if spec.matches(&store.sha256(&payload, |_| ())?) { Ok(payload) } else { Err(Error::Damaged) }
    }

    /// The zeros in front of a source symbol. Only the first has any.
    fn padding_of(&self, source: u32) -> usize {
        let symbols = self.plan.known_symbols as usize + self.unknowns;
        if source == 0 { symbols * self.symbol_bytes - self.plan.spec.len as usize } else { 0 }
    }

    /// Where a source symbol starts in the payload.
    fn start_of(&self, source: u32) -> u32 {
        (source as usize * self.symbol_bytes).saturating_sub(self.padding_of(0)) as u32
    }

    /// One source symbol, from a function that reads the payload at an offset.
    fn source<'a>(
        &self,
        source: u32,
        buffer: &'a mut [u8],
        read: impl FnOnce(u32, &mut [u8]) -> Result<()>,
    ) -> Result<&'a [u8]> {
        let symbol = &mut buffer[..self.symbol_bytes];
        let (padding, bytes) = symbol.split_at_mut(self.padding_of(source));
        padding.fill(0);
        read(self.start_of(source), bytes).map(|()| &*symbol)
    }

    fn row_bytes(&self, row: usize) -> usize {
        self.symbol_bytes + self.unknowns.saturating_sub(row + 1)
    }

    fn stored_bytes<F: NorFlash>(&self, row: usize) -> u32 {
        (self.row_bytes(row) + CHECKSUM_BYTES).next_multiple_of(F::WRITE_SIZE) as u32
    }

    fn checksum(&self, row: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let Plan { spec, known_symbols, attempt, .. } = self.plan;
        hash::cut(&[&spec.id.0, &known_symbols.to_le_bytes(), &[attempt], row])
    }
}
