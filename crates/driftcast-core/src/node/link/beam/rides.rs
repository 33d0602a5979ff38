//! Lets the shards of the weightiest revocation [ride](crate::capsule::Rider) on the symbols that other tracks send for stragglers.
//!
//! Most trucks have those tracks' payloads, and so hear the revocation in nearly every frame. A straggler needs the capsule
//! first, which takes it a few seconds once. `journal/riders.md` has the figures.

use std::collections::BTreeSet;

use super::demand;
use super::item::Item;
use super::shards::Offer;
use super::unit::PROMISE_S;
use crate::Uptime;
use crate::node::link::{LinkConfig, View};
use crate::node::riders;
use crate::payload::{LEAN_FRAME_BYTES, PayloadSpec};

/// A newcomer needs every symbol of a capsule before it can use a carrier. So a capsule rides only if its own frames bring
/// those in this time, so that a stay of a minute does at 20% loss.
const LONGEST_SOLVING_S: f64 = 40.0;
/// It must solve each new capsule afresh. So none rides within this long of the start of the one before.
const CALM_US: u64 = (PROMISE_S / 2.0 * 1e6) as u64;
/// A carrier's share grows by this part, which pays for the riders' headers and for the frames that a new capsule strands.
const CARRIER_MARGIN: f64 = 0.07;
/// Shorter shards make a shorter capsule, which must still reach this many times as far back as most listeners lack.
const LEAST_LAGS: u64 = 2;

/// Marks the capsule that rides and the items that carry it, if there are any.
pub fn arrange(items: &mut [Item], view: View<'_>, config: &LinkConfig) {
    let capsules = items.iter().enumerate().filter_map(|(place, item)| Some((place, item, item.capsule.as_ref()?)));
    let Some((place, item, usual)) = capsules.max_by(|a, b| a.1.share.total_cmp(&b.1.share)) else { return };
    // Whoever lacks the revocation also lacks what has been published since.
    let version = item.statement.head().version;
    let settled = demand::releases(view).filter(|_| riders::are_read(view.catalog)).flat_map(|release| {
        let is_settled = move |spec: &_| release.version < version || release.payloads().next() != Some(spec);
        riders::carriers_of(release).filter(move |spec| is_settled(*spec))
    });
    let settled = Vec::from_iter(settled);
    let bears = |it: &Item| it.payload.filter(|spec| settled.contains(&spec)).map_or(0, |spec| bearable(&spec, config));
    let carried_share =
        |offer: &Offer| items.iter().filter(|it| bears(it) >= offer.symbol_bytes()).map(|it| it.share).sum::<f64>();

    // The issuer signs symbols for the fleet's smallest frames, so the usual shards may be too long for some carriers.
    let sizes = BTreeSet::from_iter(items.iter().map(bears).filter(|bytes| (1..usual.symbol_bytes()).contains(bytes)));
    let shorter = item.release(view).into_iter().flat_map(|release| {
        let least_bytes = usual.reach_bytes().min(LEAST_LAGS * demand::typical_bytes(release));
        let offers = sizes.iter().filter_map(move |bytes| Offer::within(view, release, config, *bytes));
        offers.filter(move |offer| offer.reach_bytes() >= least_bytes)
    });
    let pace = |offer: &Offer| (item.share + carried_share(offer)) * offer.yield_of(config);
    let offer = shorter.fold(usual.clone(), |best, offer| if pace(&offer) > pace(&best) { offer } else { best });

    let margin = CARRIER_MARGIN * carried_share(&offer);
    if margin == 0.0 || offer.airtime_s(config) > LONGEST_SOLVING_S * (item.share - margin) {
        return;
    }
    for item in items.iter_mut().filter(|item| bears(item) >= offer.symbol_bytes()) {
        (item.share, item.rider_bytes) = (item.share * (1.0 + CARRIER_MARGIN), offer.symbol_bytes());
    }
    let item = &mut items[place];
    (item.capsule, item.share, item.rides) = (Some(offer), item.share - margin, true);
}

/// The longest shard that can ride on one frame of a payload's symbols.
fn bearable(spec: &PayloadSpec, config: &LinkConfig) -> usize {
    let size = usize::from(spec.symbol_size);
    size * ((config.mtu - LEAN_FRAME_BYTES as usize) / size).min(riders::most_symbols_under(spec) as usize)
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
