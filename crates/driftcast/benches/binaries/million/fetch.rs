//! A payload that a light truck is fetching. It keeps the numbers of the symbols that have come, and decodes nothing.

use std::ops::Range;

use driftcast_core::ClassId;
use driftcast_core::draw::{Checklist, Lack};
use driftcast_core::payload::PayloadSpec;
use driftcast_core::statement::Release;
use driftcast_core::wire::{Priority, Request};

use super::witness::Number;

pub struct Fetch {
    pub payload: Number,
    pub class: ClassId,
    pub tag: [u8; 4],
    pub is_urgent: bool,
    /// The position in the log from which its bytes are lacked, unless the truck needs a checkpoint.
    pub from: Option<u64>,
    pub checklist: Checklist,
}

/// A payload of which so many of the last bytes are lacked, from a position in the log if they are steps.
pub type Leg<'a> = (&'a PayloadSpec, u64, Option<u64>);

/// The payloads that lead to `release`, for a truck that has the log up to a position.
pub fn route(position: Option<u64>, release: &Release) -> Vec<Leg<'_>> {
    let Some(from) = position.and_then(|position| release.offset_of(position)) else {
        return release.whole().map(|spec| (spec, spec.len, None)).collect();
    };
    let lacked = release.stretches().filter(|(offsets, _)| offsets.end > from);
    let lacked = lacked.map(|(offsets, spec)| (spec, from.max(offsets.start)..offsets.end));
    lacked
        .map(|(spec, offsets)| (spec, offsets.end - offsets.start, Some(release.position_at(offsets.start))))
        .collect()
}

impl Fetch {
    pub fn new(payload: Number, (spec, lacked_bytes, from): Leg<'_>, class: ClassId, is_urgent: bool) -> Self {
        let geometry = spec.geometry();
        let needs =
            (0..geometry.blocks).map(|it| geometry.block_symbols - geometry.known_symbols(it, spec.len - lacked_bytes));
        let checklist = Checklist::new(geometry, needs.sum::<u32>().div_ceil(geometry.blocks));
        Self { payload, class, tag: spec.id.tag(), is_urgent, from, checklist }
    }

    /// Returns how many bytes of the leaves it needed.
    pub fn hear(&mut self, leaves: Range<u32>) -> u64 {
        u64::from(self.checklist.note(leaves)) * self.checklist.geometry().symbol_size as u64
    }

    /// What a report says of it, to a gateway that has offered no stock.
    pub fn request(&self) -> Request {
        let priority = if self.is_urgent { Priority::Urgent } else { Priority::Taken };
        let needs = (0..self.checklist.geometry().blocks).map(|block| self.checklist.need(block) as u16).collect();
        Request { tag: self.tag, priority, needs, ..Request::default() }
    }
}
