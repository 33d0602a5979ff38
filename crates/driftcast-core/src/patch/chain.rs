//! Applies edit scripts without holding any version in memory.
//!
//! A script says where each byte of its result comes from: a literal, or a place in the version before. So any
//! stretch of the last version can be traced back through the scripts to the first, which stays in its file.
//! A patch with fixes is a script too, whose copies are changed after they have been read.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use super::fixes::{self, Fixes};
use super::literals::CONTEXT_BYTES;
use super::matcher::Edit;
use super::script::{self, Modelled, runs};
use super::{FORM_BULK_SCRIPT, FORM_FIXES, FORM_SCRIPT};
use crate::{Blob, MAX_BUNDLE_BYTES, ReadAt};

/// What a chain keeps for each edit.
pub(super) const EDIT_BYTES: usize = size_of::<Edit>() + size_of::<usize>();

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
    /// The bytes just appended are this stretch of a script's copied bytes, and need its fixes.
    Fixes(&'a Fixes, Range<usize>),
}

/// The version that `patches` make of `base`, worked out as it is read. `None` if one is not a script that applies,
/// or if `base` cannot be read.
pub fn apply_lazily(base: Blob, patches: &[&[u8]]) -> Option<Blob> {
    let mut chain = Chain { base, scripts: Vec::new() };
    patches.iter().try_for_each(|patch| chain.push(patch).filter(|()| !crate::is_cancelled()))?;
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
            _ => None,
        }
    }

    fn push_modelled(&mut self, Modelled { edits, samples, mut decoder }: Modelled<'_>) -> Option<()> {
        let mut model = samples.model();
        for sample in samples.stretches {
            let before = sample.start.min(CONTEXT_BYTES);
            model.study(&self.read(sample.start - before..sample.end).ok()?, before);
        }
        // Each run of literals is predicted from the bytes before it, which the script itself gives.
        self.scripts.push(Script::new(edits.clone(), vec![0; script::literal_count(&edits)], Fixes::default()));
        let mut decoded = 0;
        for (run, _) in runs(&edits).filter(|(run, _)| !run.is_empty()) {
            let before = self.read(run.start.saturating_sub(CONTEXT_BYTES)..run.start).ok()?;
            model.code(&mut decoder, &before, &mut self.scripts.last_mut()?.literals[decoded..][..run.len()]);
            decoded += run.len();
        }
        decoder.is_at_end().then_some(())
    }

    fn read(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let mut out = Vec::with_capacity(range.len());
        let mut pending = vec![Pending::Version(self.scripts.len(), range)];
        while let Some(next) = pending.pop() {
            match next {
                Pending::Literals(bytes) => out.extend_from_slice(bytes),
                Pending::Version(0, range) => {
                    out.extend_from_slice(&self.base.slice(range.start as u64..range.end as u64).to_bytes()?)
                }
                Pending::Version(count, range) => self.scripts[count - 1].trace(count - 1, range, &mut pending),
                Pending::Fixes(fixes, copied) => {
                    let start = out.len() - copied.len();
                    fixes.apply(copied.start, &mut out[start..]);
                }
            }
        }
        Ok(out)
    }
}

impl ReadAt for Chain {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.read(range.start as usize..range.end as usize).map(Bytes::from)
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
