//! With no wants to go by, a one-way link shares its airtime by who is likely to be waiting for what.

use super::{LinkConfig, View};
use crate::payload::PayloadSpec;
use crate::statement::{Release, Statement};
use crate::{Timestamp, Version};

const HOUR_MS: f64 = 3_600_000.0;
/// What urgent releases get between them, and for how many hours. More would starve ordinary ones on a slow beam.
const URGENT_SHARE: f64 = 0.85;
const URGENT_HOURS: f64 = 6.0;
/// What a root gets on top while it is young, and the newest afterwards. All others share the second.
const ROOT_SHARES: (f64, f64) = (0.10, 0.02);
/// A device can use nothing until it has every root, so young ones may take this much between them.
const YOUNG_ROOTS_SHARE: f64 = 0.30;
/// A class's checkpoint gets at least this much of the class's airtime, for devices that have nothing.
const CHECKPOINT_SHARE: f64 = 0.06;
/// A short last segment is mostly known to its listeners, who lack about this much of it.
const RECENT_STEPS_BYTES: u64 = 1000;
const SHORT_SEGMENT_BYTES: u64 = 16_384;
/// On a fast link, sending a small urgent payload more often than this would only hold up the others.
const MOST_REPEATS_PER_S: u64 = 8;
/// An ordinary payload that comes round this often leaves the rest of its share to larger ones.
const ORDINARY_REPEAT_US: u64 = 2_000_000;
/// The contact after which a device is promised the latest version.
const DEADLINE_US: u64 = 600_000_000;
/// To be sure of the deadline, a payload needs this many times its own airtime: for proofs, statements and heavy loss,
/// and to leave time for roots. With under the second number it would miss even at light loss.
const DEADLINE_AIRTIMES: (f64, f64) = (5.0, 2.0);
/// How much of what it does not need for the deadline a payload may lose to those that do.
const MOST_GIVEN: f64 = 1.0 / 3.0;
/// Old roots come round this often, if that takes no more than this much between them.
const OLD_ROOTS: (u64, f64) = (60_000_000, 0.10);

pub struct Item {
    pub statement: Statement,
    pub payload: Option<PayloadSpec>,
    pub need_bytes: u64,
    pub share: f64,
}

/// Ages are counted up to the latest signed time, so the schedule does not depend on this device's clock.
pub fn schedule(view: View<'_>, config: &LinkConfig) -> Vec<Item> {
    let now = view.catalog.signed_time();
    let age_hours = |time: Timestamp| (now.unix_ms() - time.unix_ms()).max(0) as f64 / HOUR_MS;
    let (mut urgent, mut ordinary) = (Vec::<Item>::new(), Vec::<Item>::new());
    for class in view.catalog.classes.values() {
        let Some(newest) = &class.newest else { continue };
        let older = class.active.iter().filter(|active| active.version.epoch() == newest.version.epoch());
        for release in [newest].into_iter().chain(older.filter(|active| active.version < newest.version)) {
            let mut items = items_of(view, release);
            let freshness = (1.0 + age_hours(release.issued) / 6.0).recip().max(0.1);
            items.iter_mut().for_each(|item| item.share *= freshness);
            // A re-signed release keeps its issue time, but not its counter.
            let urgent_age = age_hours(Timestamp(release.urgent.counter()).min(release.issued));
            if release.urgent != Version::NONE && urgent_age < URGENT_HOURS {
                urgent.extend(items);
            } else {
                ordinary.extend(items);
            }
        }
    }
    scale_to(&mut urgent, if ordinary.is_empty() { 1.0 } else { URGENT_SHARE });
    for item in urgent.iter_mut().filter(|_| !ordinary.is_empty()) {
        let enough = (item.need_bytes.max(RECENT_STEPS_BYTES) * MOST_REPEATS_PER_S) as f64;
        item.share = item.share.min(enough / config.bytes_in(1_000_000) as f64);
    }
    scale_to(&mut ordinary, 1.0 - urgent.iter().map(|item| item.share).sum::<f64>());
    pass_on_surplus(&mut ordinary, config);
    meet_deadlines(&mut urgent, config);
    meet_deadlines(&mut ordinary, config);
    let trust = &view.catalog.trust;
    let is_young = |epoch: &u32| trust.root_at(*epoch).is_ok_and(|root| age_hours(root.issued) < 6.0);
    let young = (2..=trust.epoch()).rev().take_while(is_young).count();
    urgent.into_iter().chain(ordinary).chain(root_items(&trust.roots()[1..], young, config)).collect()
}

/// Oldest first, since a device can take them only in that order, and equal shares are sent in turn.
fn root_items(roots: &[Statement], young: usize, config: &LinkConfig) -> impl Iterator<Item = Item> {
    let old = roots.len() - young;
    roots.iter().enumerate().map(move |(place, root)| {
        let share = if place >= old {
            ROOT_SHARES.0.min(YOUNG_ROOTS_SHARE / young as f64)
        } else {
            let airtime_us: u64 = root.pieces().iter().map(|piece| config.airtime_us(piece.len())).sum();
            let timely = (airtime_us as f64 / OLD_ROOTS.0 as f64).min(OLD_ROOTS.1 / old as f64);
            timely.max(ROOT_SHARES.1 / (if place + 1 == roots.len() { 1 } else { roots.len() - 1 }) as f64)
        };
        Item { statement: root.clone(), payload: None, need_bytes: 0, share }
    })
}

/// Small payloads get most, since only they can be finished in a short listen, and each older segment is needed by
/// fewer devices.
fn items_of(view: View<'_>, release: &Release) -> Vec<Item> {
    let item = |payload, need_bytes: u64, audience: f64| {
        let share = audience / (need_bytes.max(RECENT_STEPS_BYTES) as f64).sqrt();
        Item { statement: release.statement().clone(), payload, need_bytes, share }
    };
    let mut items = Vec::new();
    for (back, spec) in release.payloads().enumerate().filter(|(_, spec)| view.is_whole(spec.id)) {
        let is_checkpoint = back == release.segments.len();
        let is_mostly_known = back == 0 && !is_checkpoint && spec.len <= SHORT_SEGMENT_BYTES;
        let need_bytes = if is_mostly_known { spec.len.min(RECENT_STEPS_BYTES) } else { spec.len };
        let mut next = item(Some(*spec), need_bytes, (1.0 + back as f64).powi(-3));
        if is_checkpoint {
            next.share = next.share.max(CHECKPOINT_SHARE * items.iter().map(|item: &Item| item.share).sum::<f64>());
        }
        items.push(next);
    }
    if items.is_empty() {
        items.push(item(None, 0, 0.02));
    }
    items
}

fn pass_on_surplus(items: &mut [Item], config: &LinkConfig) {
    let enough =
        |item: &Item| item.need_bytes.max(RECENT_STEPS_BYTES) as f64 / config.bytes_in(ORDINARY_REPEAT_US) as f64;
    if items.iter().all(|item| item.share <= enough(item)) {
        return;
    }
    items.sort_by(|a, b| (enough(a) / a.share).total_cmp(&(enough(b) / b.share)));
    let total: f64 = items.iter().map(|item| item.share).sum();
    let mut left = total;
    for place in 0..items.len() {
        scale_to(&mut items[place..], left);
        items[place].share = items[place].share.min(enough(&items[place]));
        left -= items[place].share;
    }
    scale_to(items, total);
}

/// Raises the payloads that a listener who has none of them could not finish by the deadline, cheapest first, out of
/// what the others can spare. One that is too large to make it anyway gets nothing more.
fn meet_deadlines(items: &mut [Item], config: &LinkConfig) {
    let bare_share = |item: &Item| {
        let frames = item.payload.map_or(0, |spec| spec.len) as f64 / config.mtu as f64 + 1.0;
        frames * config.airtime_us(config.mtu) as f64 / DEADLINE_US as f64
    };
    let surplus = |item: &Item| item.share - DEADLINE_AIRTIMES.0 * bare_share(item);
    let (mut late, mut early): (Vec<_>, Vec<_>) = items.iter_mut().partition(|item| surplus(item) < 0.0);
    late.sort_by(|a, b| surplus(b).total_cmp(&surplus(a)));
    let (spare, mut given) = (early.iter().map(|item| surplus(item)).sum::<f64>(), 0.0);
    for item in late {
        let extra = (-surplus(item)).min(MOST_GIVEN * spare - given);
        if item.share + extra >= DEADLINE_AIRTIMES.1 * bare_share(item) {
            item.share += extra;
            given += extra;
        }
    }
    if given > 0.0 {
        early.iter_mut().for_each(|item| item.share -= surplus(item) * given / spare);
    }
}

fn scale_to(items: &mut [Item], total: f64) {
    let sum: f64 = items.iter().map(|item| item.share).sum();
    items.iter_mut().for_each(|item| item.share *= total / sum);
}
