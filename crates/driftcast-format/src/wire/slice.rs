//! A frame in coded *slices*, for a neighbour that only short frames reach. Any slices that add up to the frame's length
//! are almost always enough to put it together again.
//!
//! Nothing in a slice can be checked, so the frame that they give is trusted no more than any other.

use super::write_part;
use crate::algebra::Symbol;
use crate::encoding;
use crate::payload::Digest;
use crate::payload::linear::{Encoder, coefficients, eliminate, row};

pub(super) const SLICE: u8 = 0x10;
pub(super) const CHOPPED: u8 = 0x11;

/// No frame needs more slices than this, which bounds the work of joining them.
pub const MOST_NEEDED: usize = 16;
/// The most that a slice and a label take beside the coded bytes.
pub const OVERHEAD_BYTES: usize = 13;

/// What the slices of one frame have in common. Its sender draws it, so that only those who hear the sender can forge one.
pub type Name = [u8; 4];

/// One slice, as it was heard.
#[derive(Clone, Copy, Debug)]
pub struct Slice<'a> {
    name: Name,
    frame_len: u16,
    /// Its place among the slices of its frame.
    pub number: u8,
    coded: &'a [u8],
}

impl<'a> Slice<'a> {
    pub(super) fn parse(mut body: &'a [u8]) -> Option<Self> {
        let (name, frame_len, number): (Name, u16, u8) = encoding::take(&mut body)?;
        let is_within_limits = (body.len() + 1..=MOST_NEEDED * body.len()).contains(&frame_len.into());
        is_within_limits.then_some(Self { name, frame_len, number, coded: body })
    }
}

/// Appends the part that asks neighbours for slices.
pub fn write_chopped(out: &mut Vec<u8>) {
    write_part(out, CHOPPED, &());
}

/// Slices of `frame`, each as a part, of which `needed` give it back. `None` if the format has no such slices.
pub fn cut(frame: &[u8], name: Name, needed: usize) -> Option<impl Iterator<Item = Vec<u8>> + use<>> {
    let frame_len = u16::try_from(frame.len()).ok().filter(|_| (2..=MOST_NEEDED.min(frame.len())).contains(&needed))?;
    let encoder = Encoder::of_symbols(frame.len().div_ceil(needed), digest(name), frame);
    Some((0..=u8::MAX).map(move |number| {
        let (mut part, mut body) = (vec![SLICE], Vec::new());
        encoding::append(&mut body, &(name, frame_len, number));
        body.extend(encoder.leaf(number.into()));
        encoding::append_bytes(&mut part, &body);
        part
    }))
}

fn digest(name: Name) -> Digest {
    std::array::from_fn(|place| name[place % name.len()])
}

/// The slices of one frame that have come.
pub struct Joiner {
    /// The name, the frame's length and each slice's.
    key: (Name, u16, usize),
    /// Each slice's coefficients, and then its bytes. It is `None` once the frame has been given out.
    rows: Option<Vec<Symbol>>,
}

impl Joiner {
    /// An empty one for the frame that `slice` belongs to.
    pub fn new(slice: &Slice<'_>) -> Self {
        Self { key: (slice.name, slice.frame_len, slice.coded.len()), rows: Some(Vec::new()) }
    }

    /// Whether `slice` belongs to this frame.
    pub fn takes(&self, slice: &Slice<'_>) -> bool {
        self.key == Self::new(slice).key
    }

    /// Returns the frame, once, when `slice` is the last that it needs.
    pub fn add(&mut self, slice: &Slice<'_>) -> Option<Vec<u8>> {
        let (is_own, frame_len, size) = (self.takes(slice), usize::from(slice.frame_len), slice.coded.len());
        let (rows, needed) = (self.rows.as_mut().filter(|_| is_own)?, frame_len.div_ceil(size));
        let mut cells = Vec::from_iter(coefficients(&digest(slice.name), slice.number.into(), needed as u32));
        cells.extend(slice.coded);
        rows.push(row(cells, needed + size));
        if rows.len() < needed {
            return None;
        }
        if let Err(lacked) = eliminate(rows, 0..needed) {
            rows.truncate(needed - lacked as usize);
            return None;
        }
        let rows = self.rows.take()?;
        let padded = rows.iter().flat_map(|row| &row.as_bytes()[needed..][..size]);
        Some(padded.skip(needed * size - frame_len).copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wire::{Part, parts};

    fn parsed(part: &[u8]) -> Option<Slice<'_>> {
        if let Part::Slice(slice) = parts(part).next()? { Some(slice) } else { None }
    }

    proptest! {
        #[test]
        fn a_few_more_slices_than_are_needed_give_the_frame_once_however_often_each_comes(
            frame in prop::collection::vec(any::<u8>(), MOST_NEEDED..1500),
            name: Name,
            needed in 2..=MOST_NEEDED,
            step in 1..8usize,
        ) {
            let heard = Vec::from_iter(cut(&frame, name, needed).unwrap().step_by(step).take(needed + 8));
            prop_assert!(heard[0].len() < frame.len().div_ceil(needed) + OVERHEAD_BYTES);
            let mut joiner = Joiner::new(&parsed(&heard[0]).unwrap());
            let twice = heard.iter().flat_map(|part| [parsed(part).unwrap(); 2]);
            prop_assert_eq!(Vec::from_iter(twice.filter_map(|slice| joiner.add(&slice))), [frame]);
        }
    }

    #[test]
    fn a_slice_is_refused_if_its_frame_would_need_one_slice_or_too_many() {
        let is_read = |frame_len: u8| parsed(&[SLICE, 8, 1, 2, 3, 4, frame_len, 0, 7, 7]).is_some();
        assert_eq!([0, 2, 3, 32, 33].map(is_read), [false, false, true, true, false]);
    }
}
