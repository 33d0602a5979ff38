//! Keeps a partial payload's symbols across restarts, and those that there is no memory for.
//!
//! A journal is a series of records, each a length and then a symbols part. In each write, a block's first record has
//! its whole path, and each later one only as much as joins it to the one before. Records are read back through the
//! same check as frames.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::job::{MAX_RECORD_BYTES, Task, first_record};
use super::partial::PartialPayload;
use super::spill::REVIEW_BYTES;
use super::timers::RETRY_US;
use crate::payload::{PayloadSpec, Span};
use crate::storage::StorageError;
use crate::wire;
use crate::{Blob, Uptime, encoding};

/// Symbols are written when the stream has paused this long, or the oldest has waited the longer time.
const PAUSE_US: u64 = 300_000;
const LONGEST_WAIT_US: u64 = 3_000_000;
/// To spare flash, pauses do not cause writes more often than this.
const LEAST_GAP_US: u64 = 1_500_000;
/// A batch this large is written sooner: it fills its flash pages, and a crash would cost much of a short pass.
const FULL_BATCH_BYTES: usize = 64_000;
const FULL_BATCH_WAIT_US: u64 = 200_000;
/// One write takes at most this many bytes of symbols, which bounds its memory and its time on the disk.
const LARGEST_BATCH_BYTES: usize = 1_000_000;

#[derive(Default)]
pub struct Journal {
    unwritten: Vec<u32>,
    /// The write that is under way.
    batch: Option<Batch>,
    /// The leaves whose proofs were gone.
    left_out: Vec<u32>,
    /// Where each block's records are.
    stretches: BTreeMap<u32, Vec<Range<u32>>>,
    waiting_since: Option<Uptime>,
    written_at: Option<Uptime>,
    retry_at: Uptime,
    bytes: u64,
    /// The file has damage that takes up room, so it is written afresh if all its symbols are still in memory.
    is_torn: bool,
    /// Set until all is written, when memory is short or the program is stopping.
    pub is_pressed: bool,
    has_made_way: bool,
}

struct Batch {
    began: Uptime,
    leaves: Vec<u32>,
    /// Each record's block, and its place in the batch.
    records: Vec<(u32, Range<u32>)>,
}

impl Journal {
    /// The room that a payload's journal is given at first. Small, scattered symbols have longer proofs than that allows.
    pub fn room(spec: &PayloadSpec) -> u64 {
        spec.len + spec.len / 4 + 4096
    }

    pub fn outgrown_bytes(&self, spec: &PayloadSpec) -> u64 {
        self.bytes.saturating_sub(Self::room(spec))
    }

    pub fn note(&mut self, leaf: u32) {
        self.unwritten.push(leaf);
    }

    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    pub fn has_backlog(&self) -> bool {
        !self.unwritten.is_empty() || self.batch.is_some()
    }

    /// The leaves whose symbols the file does not have.
    pub fn unsaved(&self) -> FxHashSet<u32> {
        let under_way = self.batch.iter().flat_map(|batch| &batch.leaves);
        self.unwritten.iter().chain(under_way).chain(&self.left_out).copied().collect()
    }

    pub fn stretches_of(&self, block: u32) -> &[Range<u32>] {
        self.stretches.get(&block).map_or(&[], Vec::as_slice)
    }

    pub fn forget_block(&mut self, block: u32) {
        self.stretches.remove(&block);
        self.batch.iter_mut().for_each(|batch| batch.records.retain(|(other, _)| *other != block));
    }

    fn place(&mut self, block: u32, record: Range<u32>) {
        let stretches = self.stretches.entry(block).or_default();
        match stretches.last_mut() {
            Some(last) if last.end == record.start => last.end = record.end,
            _ => stretches.push(record),
        }
    }

    /// Takes the result of the write that `began` then, which is where in the file it starts.
    pub fn end_write(&mut self, now: Uptime, began: Uptime, result: &Result<u64, StorageError>) {
        let Some(batch) = self.batch.take_if(|batch| batch.began == began) else { return };
        match result {
            Ok(start) => {
                for (block, Range { start: from, end }) in batch.records {
                    self.bytes += u64::from(end - from);
                    self.place(block, *start as u32 + from..*start as u32 + end);
                }
            }
            Err(error) => {
                self.unwritten.extend(batch.leaves);
                self.is_torn |= !matches!(error, StorageError::NoRoom(_));
                self.retry_at = now + RETRY_US;
            }
        }
    }
}

/// Consecutive leaves of one block, at most as many as one part can hold. `leaves` must be in order.
pub fn runs(leaves: &[u32], block_leaves: u32) -> impl Iterator<Item = Range<u32>> {
    let runs = leaves.chunk_by(move |a, b| a + 1 == *b && b % block_leaves != 0);
    runs.flat_map(|run| run.chunks(wire::MAX_RUN as usize)).map(|run| run[0]..run[0] + run.len() as u32)
}

/// Any `bytes`, in pieces. Wherever they are a journal's records, the symbols are in the memo's buffers.
#[cfg(any(test, feature = "lab"))]
pub fn share_journal(bytes: &[u8]) -> Vec<Bytes> {
    let share = |symbol| crate::memo::share_symbol(symbol).unwrap_or_else(|| Bytes::copy_from_slice(symbol));
    let (mut pieces, mut rest, mut done) = (Vec::new(), bytes, 0);
    while let Some(mut record) = encoding::take::<&[u8]>(&mut rest) {
        if let Some(wire::Part::Branch { branch, .. }) = wire::Part::take(&mut record)
            && branch.has_symbols
            && let size @ 1.. = branch.content.len() / branch.span.count as usize
        {
            let end = bytes.len() - rest.len();
            pieces.push(Bytes::copy_from_slice(&bytes[done..end - branch.content.len()]));
            pieces.extend(branch.content.chunks(size).map(share));
            done = end;
        }
    }
    pieces.push(Bytes::copy_from_slice(&bytes[done..]));
    pieces
}

impl PartialPayload {
    /// Returns whether every record was sound. After one that is not, it tries each later byte until it finds another.
    /// If the file was read late, what has been added to it meanwhile is known already.
    pub fn replay_journal(&mut self, file: Blob) -> bool {
        let (spec, mut start) = (self.spec, 0);
        self.journal.bytes = self.journal.bytes.max(file.len());
        let known_from = self.journal.stretches.values().flatten().map(|stretch| stretch.start).min();
        let file = file.slice(0..known_from.map_or(file.len(), u64::from));
        let unwritten_count = self.journal.unwritten.len();
        self.is_full = false;
        while start < file.len().min(u32::MAX as u64 / 2) {
            let Ok(window) = file.slice(start..start + 2 * MAX_RECORD_BYTES as u64).to_bytes() else { break };
            let mut at = 0;
            while at < window.len().min(MAX_RECORD_BYTES) {
                let record = first_record(&window[at..], &spec);
                // Spilling prunes the tree, so it waits for a record that rests on no earlier one.
                if self.grown_bytes >= REVIEW_BYTES
                    && record.is_some_and(|(branch, _)| branch.span.top == self.geometry.depth())
                {
                    self.grown_bytes = 0;
                    self.keep_within_bound();
                }
                let Some((branch, len)) = record.filter(|(branch, _)| self.tree.verify(branch).is_ok()) else {
                    (self.journal.is_torn, at) = (true, at + 1);
                    continue;
                };
                self.take_in(&branch, true);
                self.journal.unwritten.truncate(unwritten_count);
                let from = start as u32 + at as u32;
                self.journal.place(self.geometry.block_of(branch.span.first), from..from + len as u32);
                at += len;
            }
            start += at as u64;
        }
        !self.journal.is_torn
    }

    /// When [`super::payloads::Payloads::flush_journals`] next has something to do for this payload.
    pub fn journal_due_at(&mut self) -> Option<Uptime> {
        if self.grown_bytes >= REVIEW_BYTES { Some(self.last_useful_at) } else { self.write_due_at() }
    }

    pub fn write_due_at(&mut self) -> Option<Uptime> {
        let journal = &mut self.journal;
        journal.is_pressed &= !journal.unwritten.is_empty();
        if journal.unwritten.is_empty() || journal.batch.is_some() {
            return None;
        }
        let since = *journal.waiting_since.get_or_insert(self.last_useful_at);
        let due_at = if journal.is_pressed {
            since
        } else if journal.unwritten.len() * self.geometry.symbol_size >= FULL_BATCH_BYTES {
            since + FULL_BATCH_WAIT_US
        } else {
            let after_pause = journal.written_at.map_or(Uptime(0), |at| at + LEAST_GAP_US);
            after_pause.max(self.last_useful_at + PAUSE_US).min(since + LONGEST_WAIT_US)
        };
        Some(due_at.max(journal.retry_at))
    }

    fn start_journal_again(&mut self) {
        let unwritten = self.kept(0..self.geometry.leaves()).collect();
        self.journal = Journal { unwritten, has_made_way: self.journal.has_made_way, ..Journal::default() };
    }

    /// Gives up a journal that has outgrown its room, when the payload does not fit beside it, unless that has been
    /// tried. Returns whether its file is to be removed.
    pub fn shed_journal(&mut self) -> bool {
        let sheds = self.journal.outgrown_bytes(&self.spec) > 0 && !self.has_spilled() && !self.journal.has_made_way;
        if sheds {
            self.journal.has_made_way = true;
            self.start_journal_again();
        }
        sheds
    }

    pub fn write_journal(&mut self, now: Uptime, left_out: &mut u64) -> Option<Task> {
        let (spec, afresh) = (self.spec, std::mem::take(&mut self.journal.is_torn) && !self.has_spilled());
        if afresh {
            self.start_journal_again();
        }
        let count = self.journal.unwritten.len().min(LARGEST_BATCH_BYTES / self.geometry.symbol_size);
        let mut leaves: Vec<u32> = self.journal.unwritten.drain(..count).collect();
        leaves.retain(|leaf| self.symbol(*leaf).is_some());
        leaves.sort_unstable();
        leaves.dedup();
        let (mut out, mut record, mut records) = (Vec::new(), Vec::new(), Vec::new());
        let mut last_leaf = None;
        for run in runs(&leaves, self.geometry.block_leaves()) {
            record.clear();
            let block = self.geometry.block_of(run.start);
            // The last record's proof has made the ancestor that the two share trusted.
            let shared_height = |last: u32| (last ^ (run.end - 1)).ilog2() as u8 + 1;
            let top = last_leaf.filter(|last| self.geometry.block_of(*last) == block).map(shared_height);
            let span = Span::leaves(run.clone(), top.unwrap_or(self.geometry.depth()));
            let is_proved = wire::write_symbols(&mut record, spec.id, &span, &self.tree).is_some();
            run.clone().filter_map(|leaf| self.symbol(leaf)).for_each(|symbol| record.extend_from_slice(symbol));
            if is_proved {
                last_leaf = Some(run.end - 1);
                let start = out.len() as u32;
                encoding::append(&mut out, &record.len());
                out.extend_from_slice(&record);
                records.push((block, start..out.len() as u32));
            } else {
                *left_out += run.len() as u64;
                self.journal.left_out.extend(run);
            }
        }
        // What did not fit into this batch follows it at once.
        self.journal.is_pressed = !self.journal.unwritten.is_empty();
        (self.journal.waiting_since, self.journal.written_at) = (None, Some(now));
        out.shrink_to_fit();
        (afresh || !out.is_empty()).then(|| {
            self.journal.batch = Some(Batch { began: now, leaves, records });
            Task::Journal { spec, began: now, bytes: Bytes::from(out), afresh }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payload::{Coder, Subtree};

    #[test]
    fn a_journal_splits_at_its_symbols_and_joins_again_even_when_damaged() {
        let payload = Bytes::from_iter((0..4000u32).map(|n| (n % 251) as u8));
        let (spec, merkle_cap) = Coder::with_symbol_size(payload.clone(), 100).run();
        let subtree = Subtree::mint(&spec, 0, &payload).unwrap();
        let mut journal = Vec::new();
        for leaves in [3..4, 9..14] {
            let (mut record, span) = (Vec::new(), Span::leaves(leaves.clone(), spec.geometry().depth()));
            wire::write_symbols(&mut record, spec.id, &span, &(&subtree, &merkle_cap)).unwrap();
            record.extend_from_slice(subtree.symbols(leaves));
            encoding::append(&mut journal, &record);
        }
        let pieces = share_journal(&journal);
        assert!([3, 9, 13].iter().all(|leaf| pieces.iter().any(|piece| piece == subtree.symbols(*leaf..leaf + 1))));
        for at in 0..journal.len() {
            assert_eq!(share_journal(&journal[..at]).concat(), journal[..at]);
            let mut damaged = journal.clone();
            damaged[at] ^= 1 << (at % 8);
            assert_eq!(share_journal(&damaged).concat(), damaged);
        }
    }
}
