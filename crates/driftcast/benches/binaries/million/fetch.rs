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
    pub checklist: Checklist,
}

/// The payloads that lead to `release` from the one that is `held`, each with how many of its last bytes are lacked.
pub fn route<'a>(held: Option<&Release>, release: &'a Release) -> Vec<(&'a PayloadSpec, u64)> {
    let Some(from) = held.and_then(|held| release.offset_of(held.tip())) else {
        return release.whole().map(|spec| (spec, spec.len)).collect();
    };
    let lacked = release.stretches().map(|(offsets, spec)| (spec, offsets.end.saturating_sub(from.max(offsets.start))));
    lacked.filter(|(_, bytes)| *bytes > 0).collect()
}

impl Fetch {
    pub fn new(payload: Number, spec: &PayloadSpec, lacked_bytes: u64, class: ClassId, is_urgent: bool) -> Self {
        let geometry = spec.geometry();
        let need = geometry.block_symbols - geometry.known_symbols(geometry.blocks - 1, spec.len - lacked_bytes);
        Self { payload, class, tag: spec.id.tag(), is_urgent, checklist: Checklist::new(geometry, need) }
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
