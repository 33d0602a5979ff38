//! Sends small releases as capsules when their plain tracks are too thin to bring them in ten minutes.
//!
//! A plain track repeats its statement and anchors, which takes most of a thin share. The [fountain](super::fountain) is the
//! better cure, but only the issuer can sign one. `journal/beam-capsules.md` has the figures.

use super::item::Item;
use super::shards::Offer;
use super::unit::{PROMISE_S, Unit};
use crate::node::link::{LinkConfig, View};

/// A capsule's share allows for this many deviations of chance in what is lost, since a listener needs dozens of capsules.
const DEVIATIONS: f64 = 5.0;
/// The plain tracks keep this part of their shares at least. Their symbols outlast junk and a listener's restart, and shards do not.
const LEAST_PLAIN_PART: f64 = 0.03;

/// Moves airtime from each such track to a capsule.
pub fn relieve(items: &mut Vec<Item>, units: &[Unit], view: View<'_>, config: &LinkConfig) {
    for unit in units.iter().filter(|unit| unit.group.is_typical) {
        let [need] = unit.needs[..] else { continue };
        let plain = &items[need.item];
        let has_capsule = || items.iter().any(|it| it.capsule.is_some() && it.statement == plain.statement);
        if need.bytes == 0 || plain.share >= need.lossless_share() || has_capsule() {
            continue;
        }
        // The item's longest typical need counts.
        let typical = units.iter().filter(|it| it.group.is_typical).flat_map(|it| &it.needs);
        let bytes = typical.filter(|it| it.item == need.item).map(|it| it.bytes).fold(need.bytes, u64::max);
        let others = Vec::from_iter(items.iter().flat_map(|it| &it.capsule));
        let offer = plain.release(view).and_then(|release| Offer::thin(view, release, config, &others));
        let Some(offer) = offer.filter(|offer| offer.reach_bytes() >= bytes) else { continue };
        let [least, ample] = [0.0, DEVIATIONS].map(|it| offer.sure_s(bytes, it, config) / PROMISE_S);
        // The release's other tracks are for fewer listeners, so they give too.
        let statement = plain.statement.clone();
        let own_share: f64 = items.iter().filter(|it| it.statement == statement).map(|it| it.share).sum();
        let share = ample.min((1.0 - LEAST_PLAIN_PART) * own_share);
        if share >= least {
            let capsule = Item { is_fast: false, ..plain.as_capsule(offer, share) };
            items.iter_mut().filter(|it| it.statement == statement).for_each(|it| it.share *= 1.0 - share / own_share);
            items.push(capsule);
        }
    }
}
