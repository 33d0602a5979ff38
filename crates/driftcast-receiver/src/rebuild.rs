//! Applies steps that lie in flash to a version that lies in flash. `docs/patch-format.md` has their forms.
//!
//! A version is held as a list of *pieces*, each a stretch of the base or of the log. A step makes the next list from that.
//! So many small steps cost one writing of the bundle, and a version in between is written only if its list grows too long.

use alloc::borrow::Cow;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use driftcast_base::{MAX_SMALL_BUNDLE_BYTES, encoding};
use embedded_storage::nor_flash::NorFlash;
use serde::de::DeserializeOwned;

use crate::store::{self, File, Store, Writer};
use crate::{Error, Result};

const FORM_STORED: u8 = 0;
const FORM_FIXES: u8 = 7;
const FORM_APPEND: u8 = 10;
const MAX_PIECES: usize = 128;

/// The version from which the steps start.
#[derive(Clone, Copy)]
pub enum Base<'a> {
    Bundle(&'a File),
    Checkpoint(&'a File),
}

#[derive(Clone)]
struct Piece {
    is_of_log: bool,
    range: Range<u32>,
}

/// A stretch of a file that is being read from its front.
#[derive(Clone)]
struct Rest<'a>(&'a File, Range<u32>);

impl Rest<'_> {
    /// Reads a few numbers.
    fn take<T: DeserializeOwned>(&mut self, store: &mut Store<impl NorFlash>) -> Result<T> {
        let front = &mut [0; 16][..self.1.len().min(16)];
        store.read(self.0, self.1.start, front)?;
        let mut left = &*front;
        let value = encoding::take(&mut left).ok_or(Error::Damaged)?;
        self.1.start += (front.len() - left.len()) as u32;
        Ok(value)
    }

    fn split(&mut self, len: u32) -> Result<Self> {
        let end = self.1.start.checked_add(len).filter(|end| *end <= self.1.end).ok_or(Error::Damaged)?;
        Ok(Self(self.0, core::mem::replace(&mut self.1.start, end)..end))
    }

    /// Takes bytes that follow their length.
    fn take_bytes(&mut self, store: &mut Store<impl NorFlash>) -> Result<Self> {
        self.take(store).and_then(|len| self.split(len))
    }

    /// The content, if this is a checkpoint that is not compressed.
    fn stored(mut self, store: &mut Store<impl NorFlash>) -> Result<Self> {
        if self.take::<u8>(store)? == FORM_STORED { Ok(self) } else { Err(Error::Damaged) }
    }
}

/// A new file with what the `steps` of `log` make of `base`. It is [`Error::Damaged`] if they do not apply.
pub fn rebuild<F: NorFlash>(store: &mut Store<F>, base: Base<'_>, log: &File, steps: Range<u32>) -> Result<File> {
    let Rest(base, range) = match base {
        Base::Bundle(file) => Rest(file, 0..file.len),
        Base::Checkpoint(file) => Rest(file, 0..file.len).stored(store)?,
    };
    let (mut base, mut pieces, mut steps) =
        (Cow::Borrowed(base), vec![Piece { is_of_log: false, range }], Rest(log, steps));
    let copy = |store: &mut Store<F>, out: &mut Writer<'_>, base: &File, piece: Piece| {
        out.copy(store, if piece.is_of_log { log } else { base }, piece.range)
    };
    while !steps.1.is_empty() {
        let (patch, mut next) = (steps.take_bytes(store)?, Vec::new());
        apply(store, patch.clone(), &pieces, &mut |_, piece| {
            next.extend((next.len() < MAX_PIECES).then_some(piece));
            Ok(())
        })?;
        if next.len() == MAX_PIECES {
            let made = store::create(store, |store, out| {
                apply(store, patch, &pieces, &mut |store, piece| copy(store, out, &base, piece))
            })?;
            if let Cow::Owned(passed) = &base {
                store.release(passed);
            }
            if steps.1.is_empty() {
                return Ok(made);
            }
            (next, base) = (vec![Piece { is_of_log: false, range: 0..made.len }], Cow::Owned(made));
        }
        pieces = next;
    }
    store::create(store, |store, out| pieces.into_iter().try_for_each(|piece| copy(store, out, &base, piece)))
}

/// Gives `each` the pieces of the version that `patch` makes of `old`.
fn apply<F: NorFlash>(
    store: &mut Store<F>,
    mut patch: Rest<'_>,
    old: &[Piece],
    each: &mut dyn FnMut(&mut Store<F>, Piece) -> Result<()>,
) -> Result<()> {
    let mut room = MAX_SMALL_BUNDLE_BYTES as usize;
    let mut give = |store: &mut Store<F>, is_of_log, range: Range<u32>| {
        room = room.checked_sub(range.len()).ok_or(Error::Damaged)?;
        if range.is_empty() { Ok(()) } else { each(store, Piece { is_of_log, range }) }
    };
    match patch.take(store)? {
        FORM_APPEND => {
            old.iter().try_for_each(|piece| give(store, piece.is_of_log, piece.range.clone()))?;
            give(store, true, patch.1)
        }
        // The issuer leaves the column of fixes empty. If it is not, the bundle's hash comes out wrong.
        FORM_FIXES => {
            let (_new_len, _is_xor): (u32, bool) = patch.take(store)?;
            let mut edits = patch.take_bytes(store)?.stored(store)?;
            let (mut literals, mut old_end) = (patch.take_bytes(store)?.stored(store)?, 0u32);
            while !edits.1.is_empty() {
                let (literal_count, jump, len): (u32, i32, u32) = edits.take(store)?;
                give(store, true, literals.split(literal_count)?.1)?;
                let from = old_end.checked_add_signed(jump).ok_or(Error::Damaged)?;
                old_end = from.checked_add(len).ok_or(Error::Damaged)?;
                let mut at = 0;
                for Piece { is_of_log, range } in old {
                    let within = |offset: u32| range.start + offset.saturating_sub(at).min(range.len() as u32);
                    give(store, *is_of_log, within(from)..within(old_end))?;
                    at += range.len() as u32;
                }
            }
            Ok(())
        }
        _ => Err(Error::Damaged),
    }
}
