//! The needs that a beam's [fountain](super::fountain) takes over, and the floor that it has in place of theirs.
//!
//! Their own lanes stay, for programs that cannot read the fountain, with whatever the later steps of the [shares] give them.

use std::collections::BTreeMap;

use super::demand::{self, BACKLOG, NEWS_S, Terms};
use super::fountain::{FountainShape, LONGEST_GAP_US, OnAir};
use super::item::Item;
use super::shares::{self, Group, Lack, Need};
use super::urgency::{HOUR_S, Urgency};
use crate::node::job::fountain::LEAST_ENTRIES;
use crate::node::link::{LinkConfig, Traffic, View};
use crate::payload::fountain::Entry;
use crate::statement::{Kind, Release};

/// Changes may come nearly as fast as a truck that listens now and then can take them, and it can solve for none until it has
/// caught up. So the floor also brings the changes under each of these ages, so many times sooner than in ten minutes.
const HASTES: [(f64, f64); 2] = [(RECENT_S, 8.0), (NEWS_S, 2.5)];
const RECENT_S: f64 = 0.5 * HOUR_S;
/// This earns the largest floor, and leaves room for roots.
const MOST_AIRTIME_S: f64 = 0.96 * shares::ROOM_S;
/// The haste is cut by this factor until it takes no other need's promise.
const YIELDING: f64 = 0.97;
/// However little it has, its floor pays for a round in each [`shares::OPENING_GAP_S`], and up to this many out of what it saves.
const MOST_ROUNDS: f64 = 1.75;
/// A revocation has the beam until the fountain has it too, or until a later heartbeat than its own shows it to be this old.
const HEAD_START_S: f64 = 30.0;

/// Adds the fountain's item if the beam has one, and returns each item's floor.
pub fn floors(
    view: View<'_>,
    config: &LinkConfig,
    terms: Terms<'_>,
    items: &mut Vec<Item>,
    needs: &[Need],
) -> Vec<f64> {
    let is_allowed = !terms.holds_back && !terms.listeners.are_earlier;
    let plain = shares::floors(needs, items.len());
    let Some(takeover) = is_allowed.then(|| Takeover::of(view, config)).flatten() else { return plain };
    let served: BTreeMap<_, _> =
        (0..).zip(&*items).filter_map(|(at, it)| Some((at, takeover.served_bytes(it)?))).collect();
    let is_served = |need: &Need| !need.lacks(Lack::Revocation) && served.get(&need.item) >= Some(&need.group.bytes);
    let by_item = needs.chunk_by(|a, b| a.item == b.item);
    let saved = by_item.map(|own| own.iter().filter(|it| is_served(it)).map(Need::floor).fold(0.0, f64::max)).sum();
    let is_kept = needs.iter().filter(|it| is_served(it)).all(|it| plain[it.item] >= 0.99 * it.floor());
    // Every program reads plain lanes, so they stay for as long as they keep the promise.
    if is_kept && (!takeover.is_busy() || shares::all_fit(needs, items.len())) {
        return plain;
    }
    let mut rest: Vec<_> = needs.iter().copied().filter(|need| !is_served(need)).collect();
    // The fountain is of no use without the roots, so it must not take their room.
    // Nor may it take that of the steps to the newest revocation.
    for need in &mut rest {
        let Item { statement, payload, .. } = &items[need.item];
        let is_whole = need.lacks(Lack::Backlog) && payload.is_some_and(|spec| spec.len == need.group.bytes);
        need.is_promised = statement.head().kind == Kind::Root || (need.group.is_pressing && !is_whole);
    }
    let place = items.len();
    items.push(Item { is_fast: true, ..Item::of(takeover.on_air.description.statement(), Traffic::Ordinary) });
    takeover.add_needs(place, saved, &mut rest);
    shares::floors(&rest, items.len())
}

struct Takeover<'a> {
    on_air: &'a OnAir,
    config: &'a LinkConfig,
    shape: FountainShape,
    urgency: Urgency<'a>,
    /// The beam's releases, each with its entry if the edition has one.
    releases: Vec<(&'a Release, Option<&'a Entry>)>,
}

impl<'a> Takeover<'a> {
    /// `None` unless the edition fits the beam's frames, the beam is crowded, and the edition has some of its releases.
    fn of(view: View<'a>, config: &'a LinkConfig) -> Option<Self> {
        let (on_air, shape) = view.fountain.zip(FountainShape::of(config))?;
        let releases: Vec<_> = demand::releases(view).map(|release| (release, on_air.entry(release))).collect();
        let count = releases.iter().filter(|(_, entry)| entry.is_some()).count();
        let urgency = Urgency::new(view.catalog, demand::releases(view));
        let suits = releases.len() >= shape.least_classes
            && count >= LEAST_ENTRIES
            && on_air.description.symbol_size <= shape.symbol_size;
        suits.then_some(Self { on_air, config, shape, urgency, releases })
    }

    /// Whether changes come so fast that trucks would fall behind before their lanes had filled the beam.
    fn is_busy(&self) -> bool {
        let listed = self.releases.iter().filter(|(_, entry)| entry.is_some());
        listed.filter(|(release, _)| self.urgency.release_age_s(release) < RECENT_S).count() >= LEAST_ENTRIES
    }

    /// How many of an item's last bytes the fountain has, or will have in its next edition.
    fn served_bytes(&self, item: &Item) -> Option<u64> {
        let (release, entry) = self.releases.iter().find(|(release, _)| *release.statement() == item.statement)?;
        let is_awaited = self.urgency.release_age_s(release) <= LONGEST_GAP_US as f64 / 1e6;
        let bytes = entry.map(|entry| entry.ending.iter().map(|unit| u64::from(unit.len)).sum());
        let has_ending = item.payload.is_none_or(|spec| release.payloads().next() == Some(&spec));
        bytes.or(is_awaited.then_some(self.shape.most_ending_bytes())).filter(|_| has_ending)
    }

    /// `saved` is the sum of the floors that it replaces.
    fn add_needs(&self, item: usize, saved: f64, needs: &mut Vec<Need>) {
        let left_out = self.releases.iter().filter(|(_, entry)| entry.is_none());
        let roots_s = self.urgency.roots().map(|(_, age_s)| age_s).filter(|age_s| *age_s < RECENT_S);
        let left_out_s =
            left_out.map(|(it, _)| self.urgency.urgent_age_s(it)).chain(roots_s).fold(f64::INFINITY, f64::min);
        // Beside a new root, or a revocation that is too large for it, the fountain is only ordinary news.
        let goes_first = left_out_s >= NEWS_S;
        let need = |lack, airtime_s: f64| {
            let (group, airtime_s) = (Group { lack, is_pressing: true, ..BACKLOG }, airtime_s.min(MOST_AIRTIME_S));
            Need {
                item,
                group,
                airtime_s,
                later_s: 0.0,
                frame_s: 0.0,
                opening_s: 0.0,
                is_promised: goes_first && lack == Lack::News,
            }
        };
        let round_s = self.on_air.round_s(self.config);
        let opening_s = (saved * shares::OPENING_GAP_S).clamp(round_s, MOST_ROUNDS * round_s);
        if left_out_s < HEAD_START_S {
            return needs.push(Need { opening_s: round_s, ..need(Lack::News, 0.0) });
        }
        needs.push(Need { opening_s, ..need(Lack::News, 0.0) });
        let [news_s, all_s] = [NEWS_S, f64::INFINITY].map(|age_s| self.airtime_s(age_s, |_| u64::MAX));
        needs.extend([need(Lack::News, news_s), need(Lack::Changes, all_s)]);
        if !goes_first {
            return;
        }
        let promises = |more: &Need| {
            let all = || needs.iter().chain([more]);
            let fit = |is_counted: fn(&&Need) -> bool| {
                let possible = all().filter(|it| it.airtime_s + it.later_s <= shares::ROOM_S);
                shares::all_fit(possible.filter(is_counted), item + 1)
            };
            [shares::all_fit(all(), item + 1), fit(|it| it.lacks(Lack::News)), fit(|it| it.is_promised)]
        };
        let hastes = HASTES.map(|(age_s, haste)| haste * self.airtime_s(age_s, demand::typical_bytes));
        let mut haste = need(Lack::News, hastes.into_iter().fold(0.0, f64::max));
        let promised = promises(&need(Lack::News, 0.0));
        while haste.airtime_s > news_s && promises(&haste) != promised {
            haste.airtime_s *= YIELDING;
        }
        needs.push(haste);
    }

    /// The bare airtime of the entries under some age, each with its statement and at most `most_bytes` of its ending.
    fn airtime_s(&self, age_s: f64, most_bytes: impl Fn(&Release) -> u64) -> f64 {
        let young = self.releases.iter().filter(|(release, _)| self.urgency.release_age_s(release) < age_s);
        let bytes = young.filter_map(|&(release, entry)| {
            let ending_bytes: u64 = entry?.ending.iter().map(|unit| u64::from(unit.len)).sum();
            Some(u64::from(entry?.statement.len) + ending_bytes.min(most_bytes(release)))
        });
        self.on_air.airtime_s(bytes.sum(), self.config)
    }
}
