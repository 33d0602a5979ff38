//! Lets the shards of the weightiest revocation [ride](Rider) on the symbols that other lanes send for stragglers.
//!
//! Most trucks have those lanes' payloads, and so hear the revocation in nearly every frame. A straggler needs the capsule
//! first, which takes it a few seconds once. `journal/riders.md` has the figures.

use super::demand;
use super::item::Item;
use super::shards::Offer;
use super::unit::PROMISE_S;
use crate::Uptime;
use crate::capsule::Rider;
use crate::node::link::{LinkConfig, View};
use crate::node::riders;

/// A newcomer needs every symbol of a capsule before it can use a carrier. So a capsule rides only if its own frames bring
/// those in this time, so that a stay of a minute does at 20% loss.
const LONGEST_SOLVING_S: f64 = 40.0;
/// It must solve each new capsule afresh. So none rides within this long of the start of the one before.
const CALM_US: u64 = (PROMISE_S / 2.0 * 1e6) as u64;
/// A carrier's share grows by this part, which pays for the riders' headers and for the frames that a new capsule strands.
const CARRIER_MARGIN: f64 = 0.07;

/// Marks the capsule that rides and the items that carry it, if there are any.
pub fn arrange(items: &mut [Item], view: View<'_>, config: &LinkConfig) {
    let capsules = items.iter().enumerate().filter_map(|(place, item)| Some((place, item, item.capsule.as_ref()?)));
    let Some((place, item, offer)) = capsules.max_by(|a, b| a.1.share.total_cmp(&b.1.share)) else { return };
    // Whoever lacks the revocation also lacks what has been published since.
    let version = item.statement.head().version;
    let settled = demand::releases(view).filter(|_| riders::are_read(view.catalog)).flat_map(|release| {
        let is_settled = move |spec: &_| release.version < version || release.payloads().next() != Some(spec);
        riders::carriers_of(release).filter(move |spec| is_settled(*spec))
    });
    let carriers = Vec::from_iter(settled.filter(|spec| offer.fits_on(spec, config.mtu)));
    let is_carrier = |item: &Item| item.payload.is_some_and(|spec| carriers.contains(&&spec));
    let margin = CARRIER_MARGIN * items.iter().filter(|item| is_carrier(item)).map(|item| item.share).sum::<f64>();
    if margin == 0.0 || offer.airtime_s(config) > LONGEST_SOLVING_S * (item.share - margin) {
        return;
    }
    for item in items.iter_mut().filter(|item| is_carrier(item)) {
        (item.share, item.spare_bytes) = (item.share * (1.0 + CARRIER_MARGIN), Rider::BYTES);
    }
    (items[place].share, items[place].rides) = (items[place].share - margin, true);
}

/// When the capsule that rides may begin to.
#[derive(Default)]
pub struct Calm {
    /// The last capsule that was to ride, and when it came.
    last: Option<(Offer, Uptime)>,
    from: Uptime,
}

impl Calm {
    pub fn allows(&mut self, offer: &Offer, now: Uptime) -> bool {
        if self.last.as_ref().is_none_or(|(last, _)| last != offer) {
            self.from = self.last.replace((offer.clone(), now)).map_or(now, |(_, since)| since + CALM_US);
        }
        self.from <= now
    }
}
