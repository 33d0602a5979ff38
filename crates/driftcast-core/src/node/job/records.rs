//! Reads the records of a partial payload's journal.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::Fault;
use crate::encoding;
use crate::payload::{Branch, PayloadSpec, Tree};
use crate::storage::{Key, Storage};
use crate::wire::Part;

/// No record is longer: a part's most symbols, of the largest size, with their path.
pub const MAX_RECORD_BYTES: usize = 400_000;

/// The symbols of the record at the front of `bytes`, unchecked, and the record's length.
pub fn first_record<'a>(bytes: &'a [u8], spec: &PayloadSpec) -> Option<(Branch<'a>, usize)> {
    let mut rest = bytes;
    let mut record = encoding::take::<&[u8]>(&mut rest).filter(|record| record.len() < MAX_RECORD_BYTES - 4)?;
    match Part::take(&mut record)? {
        Part::Branch { tag, branch } if tag == spec.id.tag() && branch.has_symbols => {
            Some((branch, bytes.len() - rest.len()))
        }
        _ => None,
    }
}

/// Adds the symbols in some stretches of a journal to `symbols`, after the same check as a frame's.
pub fn read_back(
    spec: &PayloadSpec,
    stretches: &[Range<u32>],
    storage: &dyn Storage,
    symbols: &mut BTreeMap<u32, Bytes>,
) -> Result<(), Fault> {
    let mut tree = Tree::new(spec);
    for stretch in stretches {
        let bytes = storage.read(&Key::Journal(spec.id), Some(stretch.start.into()..stretch.end.into()))?;
        let mut at = 0;
        while at < stretch.len() {
            let (branch, len) = first_record(&bytes[at..], spec).ok_or(Fault::Damaged)?;
            tree.verify(&branch).map_err(|_| Fault::Damaged)?;
            let found = branch.content.chunks_exact(spec.symbol_size.into()).map(|symbol| bytes.slice_ref(symbol));
            symbols.extend((branch.span.first..).zip(found));
            at += len;
        }
    }
    Ok(())
}
