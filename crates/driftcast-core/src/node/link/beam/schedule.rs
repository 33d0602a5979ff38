//! Turns the [demand](super::demand) and its [shares](super::shares) into the list of a beam's tracks.

use super::demand::{self, Demand, Terms};
use super::heartbeats;
use super::item::Item;
use super::shards::Offer;
use super::unit::{Need, Waiting};
use super::urgency::Urgency;
use super::{rides, shares, takeover, thin};
use crate::node::link::{LinkConfig, View};

/// A need whose minimum share is this much of its item's share has no airtime to spare. The item is then cut for it, up
/// to a size beyond which longer cycles save little. That is in vain if its minimum share is so many times the share.
const TIGHT_PART: f64 = 0.6;
const HOPELESS_SHARES: f64 = 3.0;
const TIGHT_BYTES: u64 = 1200;
/// The least share of a fast track. With many of them, a short pass would bring only the start of each one's cycle.
const FAST_SHARE: f64 = 0.1;
/// Shards and plain symbols do not add up. So a capsule gains only if it can have this part of a revocation's share.
const LEAST_CAPSULE_PART: f64 = 0.7;
/// A capsule has no more than this part of the share if the log is longer than the capsule, since some listeners then
/// need the plain symbols.
const SHORT_CAPSULE_PART: f64 = 0.8;
/// Such a capsule is sent only if it holds twice the typical need, and this many steps of any size that it has.
const CAPSULE_STEPS: u64 = 8;
/// Shards are lost with their release. So in a busy stream, one must last this many times as long as most listeners need.
const CAPSULE_LIFETIMES: f64 = 2.0;

/// What to send, and its shares.
pub fn schedule(view: View<'_>, config: &LinkConfig, terms: Terms<'_>) -> Vec<Item> {
    let heartbeats = heartbeats::item(view, config);
    let config = &heartbeats.as_ref().map_or(*config, |item| heartbeats::rest_of_beam(item, config));
    let urgency = Urgency::new(view.catalog, demand::releases(view));
    let mut demand = demand::demand(view, config, terms, &urgency);
    let min_shares = takeover::min_shares(view, config, terms, &urgency, &mut demand);
    let Demand { mut items, units, waiting } = demand;
    let shares = shares::shares(&units, &waiting, &min_shares, urgency.most_share());
    items.iter_mut().zip(shares).for_each(|(item, share)| item.share = share);
    // A reserve pays only for what every listener can use.
    let has_capsules = !terms.holds_back && !terms.listeners.are_plain;
    for Waiting { group, need, .. } in &waiting {
        let item = &mut items[need.item];
        // Where the plain track is quick enough, it keeps its share, since it also serves newcomers.
        let is_scarce = need.ample_share(group) > 1.0;
        let capsule = (has_capsules && is_scarce)
            .then(|| capsule(view, config, terms, &urgency, item, need, min_shares[need.item]))
            .flatten();
        item.share -= capsule.as_ref().map_or(0.0, |capsule| capsule.share);
        item.is_fast = item.share >= FAST_SHARE;
        items.extend(capsule);
    }
    for need in units.iter().flat_map(|unit| &unit.needs) {
        let item = &mut items[need.item];
        if (TIGHT_PART * item.share..HOPELESS_SHARES * item.share).contains(&need.min_share()) {
            item.is_tight = true;
            item.need_bytes = item.need_bytes.max(need.bytes.min(TIGHT_BYTES));
        }
    }
    rides::arrange(&mut items, view, config);
    if has_capsules {
        thin::relieve(&mut items, &units, view, config);
    }
    items.extend(heartbeats);
    items
}

/// The capsule that meets a revocation's `need` sooner than its `plain` item, out of what that has above its
/// `min_share`.
fn capsule(
    view: View<'_>,
    config: &LinkConfig,
    terms: Terms<'_>,
    urgency: &Urgency<'_>,
    plain: &Item,
    need: &Need,
    min_share: f64,
) -> Option<Item> {
    let release = plain.release(view)?;
    let offer = Offer::of(view, release, config)?;
    let is_short = offer.reach_bytes() < release.log_len();
    let most_part = if is_short { SHORT_CAPSULE_PART } else { 1.0 };
    let share = (most_part * plain.share).min(plain.share - min_share.max(need.min_share()));
    // A few revocations in a row make the typical need several steps, but put no more listeners beyond the reach.
    let least_bytes = if is_short { CAPSULE_STEPS * need.bytes.min(offer.largest_step_bytes) } else { 0 };
    let reaches = offer.reach_bytes() >= least_bytes.max(need.bytes * if is_short { 2 } else { 1 });
    // Newcomers would take several times as long, and the others gain under a second.
    let has_newcomers = release.opens_with_checkpoint && !terms.listeners.are_enrolled;
    let slows_newcomers = has_newcomers && offer.reach_bytes() < plain.payload?.len;
    let is_busy = need.bytes >= CAPSULE_STEPS * offer.largest_step_bytes;
    let is_fleeting = is_busy && CAPSULE_LIFETIMES * need.airtime_s > share * urgency.lifetime_s(release);
    if !reaches || is_fleeting || slows_newcomers || share < FAST_SHARE.max(LEAST_CAPSULE_PART * plain.share) {
        return None;
    }
    Some(plain.as_capsule(offer, share))
}
