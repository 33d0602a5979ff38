//! Keeps a partial payload's symbols across restarts.
//!
//! A journal is a series of records, each a length and then a symbols part with its whole path. Records stand
//! alone, and are read back through the same check as frames.

use bytes::Bytes;

use super::gather::{Gather, Intake};
use super::job::Task;
use super::state::State;
use crate::payload::{PayloadId, PayloadSpec, Span};
use crate::wire::{self, Part};
use crate::{Uptime, encoding};

/// Symbols are written when the stream has paused this long, or the oldest has waited the longer time.
const PAUSE_US: u64 = 300_000;
const LONGEST_WAIT_US: u64 = 3_000_000;
/// To spare flash, pauses do not cause writes more often than this.
const LEAST_GAP_US: u64 = 1_500_000;
/// A batch this large is written sooner: it fills its flash pages, and a crash would cost much of a short pass.
const FULL_BATCH_BYTES: usize = 64_000;
const FULL_BATCH_WAIT_US: u64 = 200_000;

#[derive(Default)]
pub struct Journal {
    unwritten: Vec<u32>,
    waiting_since: Option<Uptime>,
    written_at: Option<Uptime>,
    bytes: u64,
    /// The file has a damaged record, after which nothing could be read, so it must be written afresh.
    is_torn: bool,
}

impl Journal {
    /// The most that a payload's journal may take. Symbols beyond that stay in memory only.
    pub fn room(spec: &PayloadSpec) -> u64 {
        spec.len + spec.len / 4 + 4096
    }

    pub fn note(&mut self, leaf: u32) {
        self.unwritten.push(leaf);
    }

    pub fn tear(&mut self) {
        self.is_torn = true;
    }
}

/// Consecutive leaves of one block, at most as many as one part can hold. `leaves` must be in order.
pub fn runs(leaves: &[u32], block_leaves: u32) -> impl Iterator<Item = std::ops::Range<u32>> {
    let runs = leaves.chunk_by(move |a, b| a + 1 == *b && b % block_leaves != 0);
    runs.flat_map(|run| run.chunks(wire::MAX_RUN as usize)).map(|run| run[0]..run[0] + run.len() as u32)
}

/// Any `bytes`, in pieces. Wherever they are a journal's records, the symbols are in the memo's buffers.
#[cfg(any(test, feature = "lab"))]
pub fn share_journal(bytes: &[u8]) -> Vec<Bytes> {
    let share = |symbol| crate::memo::share_symbol(symbol).unwrap_or_else(|| Bytes::copy_from_slice(symbol));
    let (mut pieces, mut rest, mut done) = (Vec::new(), bytes, 0);
    while let Some(mut record) = encoding::take::<&[u8]>(&mut rest) {
        if let Some(Part::Branch { branch, .. }) = Part::take(&mut record)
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

impl Gather {
    /// Returns whether every record was sound.
    pub fn replay_journal(&mut self, mut bytes: &[u8]) -> bool {
        self.journal.bytes = bytes.len() as u64;
        while let Some(mut record) = encoding::take::<&[u8]>(&mut bytes) {
            let Some(Part::Branch { branch, .. }) = Part::take(&mut record) else {
                self.journal.tear();
                continue;
            };
            self.journal.is_torn |= matches!(self.take_in(&branch, true), Intake::Refused(_));
        }
        self.journal.unwritten.clear();
        self.journal.is_torn |= !bytes.is_empty();
        !self.journal.is_torn
    }

    pub fn journal_due_at(&mut self) -> Option<Uptime> {
        if self.journal.unwritten.is_empty() {
            return None;
        }
        let since = *self.journal.waiting_since.get_or_insert(self.last_useful_at);
        if self.journal.unwritten.len() * self.geometry.symbol_size >= FULL_BATCH_BYTES {
            return Some(since + FULL_BATCH_WAIT_US);
        }
        let after_pause = self.journal.written_at.map_or(Uptime(0), |at| at + LEAST_GAP_US);
        Some(after_pause.max(self.last_useful_at + PAUSE_US).min(since + LONGEST_WAIT_US))
    }

    fn write_journal(&mut self, spec: &PayloadSpec, now: Uptime, left_out: &mut u64) -> Option<Task> {
        let afresh = std::mem::take(&mut self.journal.is_torn);
        let mut leaves = std::mem::take(&mut self.journal.unwritten);
        if afresh {
            (leaves, self.journal.bytes) = (self.kept(0..self.geometry.leaves()).collect(), 0);
        }
        leaves.retain(|leaf| self.symbol(*leaf).is_some());
        leaves.sort_unstable();
        leaves.dedup();
        let (mut out, mut record) = (Vec::new(), Vec::new());
        for run in runs(&leaves, self.geometry.block_leaves()) {
            record.clear();
            wire::write_symbols(&mut record, spec.id, &Span::leaves(run.clone(), self.geometry.depth()), &self.tree)?;
            run.clone().filter_map(|leaf| self.symbol(leaf)).for_each(|symbol| record.extend_from_slice(symbol));
            if self.journal.bytes + (out.len() + record.len() + 4) as u64 <= Journal::room(spec) {
                encoding::append(&mut out, &record.len());
                out.extend_from_slice(&record);
            } else {
                *left_out += run.len() as u64;
            }
        }
        self.journal.bytes += out.len() as u64;
        (self.journal.waiting_since, self.journal.written_at) = (None, Some(now));
        out.shrink_to_fit();
        (afresh || !out.is_empty()).then(|| Task::Journal { id: spec.id, bytes: Bytes::from(out), afresh })
    }
}

impl State {
    pub fn flush_journals(&mut self, now: Uptime, even_if_early: bool) {
        for id in self.holdings.keys().copied().collect::<Vec<PayloadId>>() {
            let Some(holding) = self.holdings.get_mut(&id) else { continue };
            let spec = holding.spec;
            // A journal written after the whole payload would be left behind.
            let Some(gather) = holding.gather_mut().filter(|gather| gather.stage != super::gather::Stage::Finishing)
            else {
                continue;
            };
            match gather.journal_due_at() {
                Some(at) if even_if_early || at <= now => {
                    if let Some(task) = gather.write_journal(&spec, now, &mut self.counters.refused.unjournaled_symbols)
                    {
                        self.queue(task);
                    }
                }
                later => self.set_alarm(later),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::payload::{Coder, Sheaf};

    #[test]
    fn a_journal_splits_at_its_symbols_and_joins_again_even_when_damaged() {
        let payload = Bytes::from_iter((0..4000u32).map(|n| (n % 251) as u8));
        let (spec, crown) = Coder::with_symbol_size(payload.clone(), 100).run();
        let sheaf = Sheaf::mint(&spec, 0, &payload).unwrap();
        let mut journal = Vec::new();
        for leaves in [3..4, 9..14] {
            let (mut record, span) = (Vec::new(), Span::leaves(leaves.clone(), spec.geometry().depth()));
            wire::write_symbols(&mut record, spec.id, &span, &(&sheaf, &crown)).unwrap();
            record.extend_from_slice(sheaf.symbols(leaves));
            encoding::append(&mut journal, &record);
        }
        let pieces = share_journal(&journal);
        assert!([3, 9, 13].iter().all(|leaf| pieces.iter().any(|piece| piece == sheaf.symbols(*leaf..leaf + 1))));
        for at in 0..journal.len() {
            assert_eq!(share_journal(&journal[..at]).concat(), journal[..at]);
            let mut damaged = journal.clone();
            damaged[at] ^= 1 << (at % 8);
            assert_eq!(share_journal(&damaged).concat(), damaged);
        }
    }
}
