//! Applies edit scripts without holding any version in memory.
//!
//! A script says where each byte of its result comes from: a literal, or a place in the version before. So any
//! stretch of the last version can be traced back through the scripts to the first, which stays in its file.
//! A patch with fixes is a script too, whose copies are changed after they have been read.

use std::io::{self, Read};
use std::ops::Range;

use bytes::Bytes;

use super::fixes::{self, Fixes};
use super::literals::CONTEXT_BYTES;
use super::matcher::Edit;
use super::script::{self, Modelled, runs};
use super::{FORM_APPEND, FORM_BULK_SCRIPT, FORM_FIXES, FORM_SCRIPT};
use driftcast_base::{Blob, MAX_BUNDLE_BYTES, ReadAt};

/// What a chain keeps for each edit.
pub(super) const EDIT_BYTES: usize = size_of::<Edit>() + size_of::<usize>();

/// How many runs of literals have the bytes before them read at once.
const BATCHED_RUNS: usize = 1024;

struct Chain {
    base: Blob,
    scripts: Vec<Script>,
}

struct Script {
    edits: Vec<Edit>,
    literals: Vec<u8>,
    /// For each edit, where the literals before it end.
    literal_ends: Vec<usize>,
    fixes: Fixes,
}

/// What has yet to be done for a read.
enum Pending<'a> {
    Literals(&'a [u8]),
    /// A stretch of the version that so many scripts lead to.
    Version(usize, Range<usize>),
    /// The bytes just traced are this stretch of a script's copied bytes, and need its fixes.
    Fixes(&'a Fixes, Range<usize>),
}

/// The version that `patches` make of `base`, worked out as it is read. `None` if one is not a script that applies,
/// or if `base` cannot be read.
pub fn apply_lazily(base: Blob, patches: &[&[u8]]) -> Option<Blob> {
    let mut chain = Chain { base, scripts: Vec::new() };
    patches.iter().try_for_each(|patch| chain.push(patch).filter(|()| !driftcast_base::is_cancelled()))?;
    let len = chain.len() as u64;
    Some(Blob::in_file(chain, len))
}

impl Chain {
    fn len(&self) -> usize {
        let last_edit = self.scripts.last().and_then(|script| script.edits.last());
        last_edit.map_or(self.base.len() as usize, Edit::new_end)
    }

    fn push(&mut self, patch: &[u8]) -> Option<()> {
        let (old_len, max_len) = (self.len(), MAX_BUNDLE_BYTES as usize);
        match patch {
            [FORM_BULK_SCRIPT, body @ ..] => {
                let (edits, literals) = script::decode_bulk(old_len, body, max_len).ok()?;
                self.scripts.push(Script::new(edits, literals, Fixes::default()));
                Some(())
            }
            [FORM_FIXES, body @ ..] => {
                let (edits, literals, fixes) = fixes::decode(old_len, body, max_len).ok()?;
                self.scripts.push(Script::new(edits, literals, fixes));
                Some(())
            }
            [FORM_SCRIPT, body @ ..] => self.push_modelled(Modelled::decode(old_len, body, max_len).ok()?),
            [FORM_APPEND, records @ ..] => {
                let end = Edit { at: old_len + records.len(), from: 0, len: 0 };
                let edits = vec![Edit { at: 0, from: 0, len: old_len }, end];
                self.scripts.push(Script::new(edits, records.to_vec(), Fixes::default()));
                Some(())
            }
            _ => None,
        }
    }

    fn push_modelled(&mut self, Modelled { edits, samples, mut decoder }: Modelled<'_>) -> Option<()> {
        let mut model = samples.model();
        let with_context = |range: &Range<usize>| range.start.saturating_sub(CONTEXT_BYTES)..range.end;
        let mut texts = Bytes::from(self.read(samples.stretches.iter().map(with_context)).ok()?);
        for sample in &samples.stretches {
            model.study(&texts.split_to(with_context(sample).len()), sample.start.min(CONTEXT_BYTES));
        }
        // Each run of literals is predicted from the bytes before it, which the script itself gives.
        self.scripts.push(Script::new(edits.clone(), vec![0; script::literal_count(&edits)], Fixes::default()));
        let runs: Vec<_> = runs(&edits).map(|(run, _)| run).filter(|run| !run.is_empty()).collect();
        let (mut decoded, mut last, mut last_end) = (0, Vec::new(), 0);
        for batch in runs.chunks(BATCHED_RUNS) {
            let mut texts = Bytes::from(self.read(batch.iter().map(with_context)).ok()?);
            for run in batch {
                // What it shares with the last text was read before that one's literals were known.
                let mut text = texts.split_to(with_context(run).len()).to_vec();
                let shared = usize::saturating_sub(last_end, with_context(run).start);
                text[..shared].copy_from_slice(&last[last.len() - shared..]);
                let (before, literals) = text.split_at_mut(run.start.min(CONTEXT_BYTES));
                model.code(&mut decoder, before, literals);
                self.scripts.last_mut()?.literals[decoded..][..run.len()].copy_from_slice(literals);
                (decoded, last, last_end) = (decoded + run.len(), text, run.end);
            }
        }
        decoder.is_at_end().then_some(())
    }

    /// The bytes of `ranges`, end to end. However they lie in the base, that is read once, forwards.
    fn read(&self, ranges: impl DoubleEndedIterator<Item = Range<usize>> + Clone) -> io::Result<Vec<u8>> {
        let mut out = vec![0; ranges.clone().map(|range| range.len()).sum()];
        let mut pending: Vec<_> = ranges.rev().map(|range| Pending::Version(self.scripts.len(), range)).collect();
        let (mut at, mut copies, mut fixed) = (0, Vec::new(), Vec::new());
        while let Some(next) = pending.pop() {
            match next {
                Pending::Literals(bytes) => {
                    out[at..][..bytes.len()].copy_from_slice(bytes);
                    at += bytes.len();
                }
                Pending::Version(0, range) => {
                    copies.push(Edit { at, from: range.start, len: range.len() });
                    at += range.len();
                }
                Pending::Version(count, range) => self.scripts[count - 1].trace(count - 1, range, &mut pending),
                Pending::Fixes(fixes, copied) => fixed.push((fixes, copied.start, at - copied.len()..at)),
            }
        }
        self.copy_from_base(copies, &mut out)?;
        fixed.into_iter().for_each(|(fixes, start, place)| fixes.apply(start, &mut out[place]));
        Ok(out)
    }

    fn copy_from_base(&self, mut copies: Vec<Edit>, out: &mut [u8]) -> io::Result<()> {
        copies.sort_unstable_by_key(|copy| copy.from);
        let mut furthest = Edit::default();
        for copy in copies {
            let known = furthest.old_end().saturating_sub(copy.from).min(copy.len);
            let known_at = furthest.at + (copy.from - furthest.from).min(furthest.len);
            out.copy_within(known_at..known_at + known, copy.at);
            let mut rest = self.base.slice((copy.from + known) as u64..copy.old_end() as u64);
            rest.read_exact(&mut out[copy.at + known..copy.new_end()])?;
            furthest = std::cmp::max_by_key(furthest, copy, Edit::old_end);
        }
        Ok(())
    }
}

impl ReadAt for Chain {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.read(std::iter::once(range.start as usize..range.end as usize)).map(Bytes::from)
    }
}

impl Script {
    fn new(mut edits: Vec<Edit>, literals: Vec<u8>, fixes: Fixes) -> Self {
        edits.shrink_to_fit();
        let (mut literal_ends, mut end) = (Vec::with_capacity(edits.len()), 0);
        for (run, _) in runs(&edits) {
            end += run.len();
            literal_ends.push(end);
        }
        Self { edits, literals, literal_ends, fixes }
    }

    /// Pushes the sources of `range`, last first. `earlier` is how many scripts come before this one.
    fn trace<'a>(&'a self, earlier: usize, mut range: Range<usize>, pending: &mut Vec<Pending<'a>>) {
        let count = 1 + self.edits.partition_point(|edit| edit.new_end() < range.end);
        for place in (0..count).rev() {
            let (edit, literal_end) = (&self.edits[place], self.literal_ends[place]);
            let start = range.start.max(edit.at);
            if start < range.end {
                if !self.fixes.is_empty() {
                    pending.push(Pending::Fixes(&self.fixes, start - literal_end..range.end - literal_end));
                }
                pending
                    .push(Pending::Version(earlier, edit.from + (start - edit.at)..edit.from + (range.end - edit.at)));
                range.end = start;
            }
            let start = range.start.max(self.edits[..place].last().map_or(0, Edit::new_end));
            if start < range.end {
                let run = literal_end - (edit.at - start)..literal_end - (edit.at - range.end);
                pending.push(Pending::Literals(&self.literals[run]));
                range.end = start;
            }
            if range.is_empty() {
                break;
            }
        }
    }
}
