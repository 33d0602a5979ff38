//! The forms that a microcontroller can undo: a checkpoint that is stored as it is, and a patch that only copies and inserts.
//!
//! Both are plain cases of forms that every program reads. They need no window, model or table, so a device can go through
//! them straight from its flash.

use driftcast_base::encoding;

use super::matcher::Index;
use super::script::runs;
use super::{FORM_APPEND, FORM_FIXES, FORM_STORED};

/// A shorter copy costs more to name than its bytes do.
const LEAST_COPY_BYTES: usize = 6;

/// The checkpoint of `bytes`, which is one byte longer.
pub fn checkpoint(bytes: &[u8]) -> Vec<u8> {
    [&[FORM_STORED], bytes].concat()
}

/// Makes a patch that turns `old` into `new`. Only a list's patch may be of the form that appends, which 0.2.0 lacks.
pub fn diff(old: &[u8], new: &[u8], is_list: bool) -> Vec<u8> {
    if let Some(records) = new.strip_prefix(old).filter(|_| is_list) {
        return [&[FORM_APPEND], records].concat();
    }
    let mut edits = Index::new(old).edits(new, u8::BITS as usize);
    edits.retain(|edit| edit.len >= LEAST_COPY_BYTES || edit.at == new.len());
    let (mut steps, mut literals, mut old_end) = (vec![FORM_STORED], vec![FORM_STORED], 0);
    for (run, edit) in runs(&edits).filter(|(run, edit)| run.len() + edit.len > 0) {
        let jump = if edit.len == 0 { 0 } else { edit.from as i64 - old_end as i64 };
        encoding::append(&mut steps, &(run.len(), jump, edit.len));
        literals.extend_from_slice(&new[run]);
        old_end = edit.old_end();
    }
    encoding::encode(&(FORM_FIXES, new.len(), false, [&steps[..], &literals, &[FORM_STORED]]))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_program_undoes_both_forms(
            old in prop::collection::vec(0..4u8, 0..600),
            cuts in prop::collection::vec((0..600usize, 0..200usize, prop::collection::vec(any::<u8>(), 0..9)), 0..6),
            is_list: bool,
        ) {
            let copy = |from: usize, len| old.iter().skip(from).take(len);
            let new = Vec::from_iter(cuts.iter().flat_map(|(from, len, added)| copy(*from, *len).chain(added)).copied());
            prop_assert_eq!(&crate::apply(&old, &diff(&old, &new, is_list), new.len()).unwrap(), &new);
            let stored = checkpoint(&new);
            prop_assert_eq!(&crate::decompress(&stored, new.len()).unwrap(), &new);
        }
    }
}
