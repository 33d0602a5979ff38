//! Turns what the plan wants into a range of a mirror's file.

use std::ops::Range;

use super::budget::admission::{Admission, Verdict};
use super::budget::shortcuts;
use super::config::Need;
use super::view::needy;
use super::{Allowance, Traffic, View};
use crate::Uptime;
use crate::mirror::{BlockFile, BlockReader, RESTART_RECORDS};
use crate::node::class::STUCK_US;
use crate::node::partial::PartialPayload;
use crate::node::plan::Wanted;
use crate::payload::PayloadId;

/// What a link knows of its mirror, and what it may spend.
pub struct MirrorState<'a> {
    /// Whether the mirror seems to lack a payload, so that another route is worth its price.
    pub is_absent: &'a dyn Fn(PayloadId) -> bool,
    /// How often a payload has failed to come, or `None` if it may not be asked for now.
    pub failures: &'a dyn Fn(PayloadId, Traffic) -> Option<u32>,
    /// When its head came.
    pub since: Uptime,
    /// What the link's budget has left.
    pub allowance: Allowance,
    /// Whether that also pays for the classes that the device does not take.
    pub relays_all: bool,
    /// The most to ask for at once. One record is asked for in any case.
    pub most_bytes: u64,
    /// Chooses where a long transfer starts, so that two mirrors send different symbols.
    pub draw: u32,
}

/// Some records to fetch.
pub struct Order {
    /// It is ready for the first of them.
    pub reader: BlockReader,
    /// Where they lie in the file.
    pub bytes: Range<u64>,
    /// What they are for.
    pub traffic: Traffic,
}

/// The best payload that the mirror gives. One that has failed waits for the others that are as urgent.
pub fn next_order(view: View<'_>, mirror: &MirrorState<'_>, now: Uptime) -> Option<Order> {
    let is_absent = mirror.is_absent;
    // The cheaper route may be coming over another link, or be about to reach the mirror.
    let has_had_its_chance = |better| {
        let useful_at = view.partial(better).map_or(now, |partial| partial.last_useful_at.max(mirror.since));
        is_absent(better) && now.since(useful_at) > STUCK_US
    };
    let admission = Admission::new(view, mirror.allowance, mirror.relays_all);
    let orders = needy(view).filter_map(|(wanted, partial)| {
        let failures = (mirror.failures)(wanted.id, Traffic::of(wanted.urgent))?;
        let is_worth_asking = !partial.is_full
            && admission.judge((wanted, partial)) == Verdict::Symbols
            && wanted.instead_of.is_none_or(has_had_its_chance)
            && !shortcuts::is_needless(view, wanted.id, now, is_absent)
            && !shortcuts::is_behind(view, wanted.id, |shortcut, _| is_absent(shortcut));
        let paid_bytes = paid_bytes(view, wanted, partial, mirror.allowance);
        let is_paid = paid_bytes > 0
            && (mirror.allowance.ordinary_bytes > 0 || !shortcuts::waits(view, wanted.id, now, is_absent));
        (is_worth_asking && is_paid).then_some((failures, wanted, partial, paid_bytes))
    });
    let mut orders: Vec<_> = orders.collect();
    orders.sort_by_key(|(failures, wanted, ..)| (!wanted.urgent, *failures));
    orders.into_iter().find_map(|(_, wanted, partial, paid_bytes)| {
        let (reader, bytes) = records(partial, paid_bytes.min(mirror.most_bytes), mirror.draw)?;
        Some(Order { reader, bytes, traffic: Traffic::of(wanted.urgent) })
    })
}

/// How much of a payload the budget pays for now.
fn paid_bytes(view: View<'_>, wanted: &Wanted, partial: &PartialPayload, allowance: Allowance) -> u64 {
    let need = Need { urgent: view.urgent_version(wanted.id), bytes: partial.needed_bytes() };
    let is_long = !wanted.urgent && need.bytes > allowance.ordinary_bytes;
    if is_long { allowance.long_bytes } else { allowance.for_need(need).bytes(Traffic::of(wanted.urgent)) }
}

/// The first stretch of records that are all new, and no more than its block needs.
fn records(partial: &PartialPayload, most_bytes: u64, draw: u32) -> Option<(BlockReader, Range<u64>)> {
    let blocks = partial.geometry.blocks;
    (0..blocks).find_map(|turn| {
        let file = BlockFile { spec: partial.spec, block: (draw % blocks + turn) % blocks };
        let need = Some(partial.need(file.block)).filter(|need| *need > 0)?;
        let (start, end) = (file.leaf(0), file.leaf(file.records()));
        let is_long = need > 2 * RESTART_RECORDS;
        let drawn = if is_long { draw % (file.records() / RESTART_RECORDS) * RESTART_RECORDS } else { 0 };
        let mut firsts = [drawn, 0].into_iter().map(|from| partial.end_of_stretch(start + from, end, true));
        let first = firsts.find(|first| *first < end)?;
        let count = (most_bytes / partial.geometry.symbol_size as u64).clamp(1, need.into()) as u32;
        let last = partial.end_of_stretch(first, end.min(first + count), false);
        let reader = BlockReader::resuming(file, first - start, &partial.tree);
        let bytes = file.bytes_of(reader.record()..last - start);
        Some((reader, bytes))
    })
}
