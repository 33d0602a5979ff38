//! Decides whether a beam sends its [fountain](super::fountain), which then takes over the minimum shares of the changes
//! that it carries. Their plain tracks get only what is left. `journal/beam-fountain.md` has the figures.

use std::collections::BTreeSet;

use super::demand::{self, Demand, Terms};
use super::fountain::{FountainShape, LONGEST_GAP_US, OnAir};
use super::item::Item;
use super::ranking::{self, MOST_MIN_SHARES, Wish, raise};
use super::unit::{BACKLOG, Group, Lack, Need, ROOM_S, Rank, Unit, Waiting};
use super::urgency::{HOUR_S, NEWS_S, Urgency};
use crate::node::job::fountain::LEAST_ENTRIES;
use crate::node::link::{LinkConfig, Traffic, View};
use crate::payload::fountain::Entry;
use crate::statement::{Kind, Release};

/// Changes may come nearly as fast as a truck that listens now and then can take them, and it can solve for none until it has
/// caught up. So *haste* brings the changes under each of these ages so many times sooner than in ten minutes.
const HASTES: [(f64, f64); 2] = [(RECENT_S, 8.0), (NEWS_S, 2.5)];
const RECENT_S: f64 = 0.5 * HOUR_S;
/// This earns the largest minimum share, and leaves room for roots.
const MOST_AIRTIME_S: f64 = 0.96 * ROOM_S;
/// The fountain has the revocations too, so haste may raise the minimum shares to more than they otherwise take.
const MOST_WITH_HASTE: f64 = 0.99;
/// They take less beside a new root or a revocation that it lacks.
const MOST_BESIDE_URGENT: f64 = 0.85;
/// A revocation has the beam until the fountain has it too, or until a later heartbeat than its own shows it to be this old.
const HEAD_START_S: f64 = 30.0;

/// Adds the fountain's item if the beam has one, and returns each item's minimum share.
pub fn min_shares(
    view: View<'_>,
    config: &LinkConfig,
    terms: Terms<'_>,
    urgency: &Urgency<'_>,
    demand: &mut Demand,
) -> Vec<f64> {
    let is_allowed = !terms.holds_back && !terms.listeners.are_plain;
    let plain = ranking::min_shares(&demand.units, &demand.waiting, demand.items.len());
    let Some(takeover) = is_allowed.then(|| Takeover::of(view, config, urgency, demand)).flatten() else {
        return plain;
    };
    let is_kept = takeover.served.iter().all(|it| plain[it.need.item] >= 0.99 * it.need.min_share());
    if is_kept && !takeover.is_rush() {
        return plain;
    }
    let item = Item { is_fast: true, ..Item::of(takeover.on_air.description.statement(), Traffic::Ordinary) };
    let min_shares = takeover.min_shares(ranking::all_fit(&demand.units, demand.items.len()));
    // Few listeners need its changes in their own tracks.
    let few = |group| Group { lack: Lack::Backlog, is_typical: false, ..group };
    let served = takeover.served.iter().map(|it| Unit::of(few(it.group), it.need));
    demand.units = served.chain(takeover.unserved).collect();
    demand.items.push(item);
    min_shares
}

/// What a listener lacks of the fountain's content.
#[derive(Clone, Copy)]
struct Lacked {
    /// It lacks the releases under this age.
    age_s: f64,
    /// Whether it lacks no more of each than most listeners do.
    is_typical: bool,
}

const NEWS: Lacked = Lacked { age_s: NEWS_S, ..CONTENT };
const LATEST: Lacked = Lacked { is_typical: true, ..CONTENT };
const CONTENT: Lacked = Lacked { age_s: f64::INFINITY, is_typical: false };

/// A release that the beam carries.
struct Carried<'a> {
    release: &'a Release,
    age_s: f64,
    /// What the edition has of it.
    entry: Option<&'a Entry>,
    /// The place of its newest payload's item.
    item: Option<usize>,
}

impl Carried<'_> {
    fn bytes(&self, lacked: Lacked) -> u64 {
        let most_bytes = if lacked.is_typical { demand::typical_bytes(self.release) } else { u64::MAX };
        let entry = self.entry.filter(|_| self.age_s < lacked.age_s);
        entry.map_or(0, |entry| u64::from(entry.statement.len) + entry.ending_bytes().min(most_bytes))
    }
}

/// A need that the fountain meets.
struct Served {
    group: Group,
    need: Need,
    /// The age of its release.
    age_s: f64,
}

struct Takeover<'a> {
    on_air: &'a OnAir,
    config: &'a LinkConfig,
    urgency: &'a Urgency<'a>,
    releases: Vec<Carried<'a>>,
    served: Vec<Served>,
    /// The units, without the needs that it meets.
    unserved: Vec<Unit>,
    waiting: &'a [Waiting],
    /// What the pressing revocations keep whose listeners lack more than it has.
    kept: f64,
    /// The fountain's rank. It has a claim beside a revocation that it lacks, if it has more of them than tracks could bring.
    rank: Rank,
    /// The fountain's place, which is after all other items.
    place: usize,
}

impl<'a> Takeover<'a> {
    /// `None` unless the edition fits the beam's frames, the beam is crowded, and the edition has some of its releases.
    fn of(view: View<'a>, config: &'a LinkConfig, urgency: &'a Urgency<'a>, demand: &'a Demand) -> Option<Self> {
        let Demand { items, units, waiting } = demand;
        let (on_air, shape) = view.fountain.zip(FountainShape::of(config))?;
        let releases = Vec::from_iter(demand::releases(view).map(|release| {
            let is_newest = |spec| release.payloads().next() == Some(&spec);
            let item =
                items.iter().position(|it| it.statement == *release.statement() && it.payload.is_none_or(is_newest));
            Carried { release, age_s: urgency.release_age_s(release), entry: on_air.entry(release), item }
        }));
        let count = releases.iter().filter(|it| it.entry.is_some()).count();
        let suits = releases.len() >= shape.least_classes
            && count >= LEAST_ENTRIES
            && on_air.description.symbol_size <= shape.symbol_size;
        // The age of the release, if the fountain has all that is needed of it.
        let serves = |need: &Need| {
            let &Carried { release, age_s, entry, .. } = releases.iter().find(|it| it.item == Some(need.item))?;
            let is_in_next_edition = age_s <= LONGEST_GAP_US as f64 / 1e6 && !release.is_small;
            let bytes = entry.map(Entry::ending_bytes).or(is_in_next_edition.then_some(shape.most_ending_bytes()))?;
            (need.bytes <= bytes).then_some(age_s)
        };
        let is_served = |unit: &&Unit| unit.needs.iter().all(|need| serves(need).is_some());
        let news_fit = ranking::all_fit(units.iter().filter(|it| it.is_news() && it.fits()), items.len());
        // A revocation that the fountain lacks may leave it next to nothing, so the others then keep their own tracks.
        let has_rival = units
            .iter()
            .any(|it| it.group.has_claim() && it.group.is_typical && !is_roots(it, items) && !is_served(&it));
        let keeps_tracks =
            has_rival && ranking::claims_fit(&Vec::from_iter(units.iter().filter(is_served).cloned()), items.len());
        let (mut served, mut unserved) = (Vec::new(), Vec::new());
        for unit @ &Unit { group, airtime_s, .. } in units {
            let mut needs = Vec::new();
            for &need in &unit.needs {
                match serves(&need).filter(|_| !(keeps_tracks && group.has_claim())) {
                    Some(age_s) => served.push(Served { group, need, age_s }),
                    None => needs.push(need),
                }
            }
            let group = Group { is_promised: outranks_fountain(unit, items, news_fit), ..group };
            unserved.extend((!needs.is_empty()).then_some(Unit { group, needs, airtime_s }));
        }
        let claims = served.iter().filter(|it| has_rival && it.group.has_claim());
        let rank = claims.map(|it| it.group.rank).fold(Rank::Routine, Rank::min);
        let has_entry = |need: &Need| releases.iter().any(|it| it.item == Some(need.item) && it.entry.is_some());
        let kept = ranking::kept_share(waiting.iter().filter(|it| has_entry(&it.need) && serves(&it.need).is_none()));
        let place = items.len();
        suits.then_some(Self { on_air, config, urgency, releases, served, unserved, waiting, kept, rank, place })
    }

    /// `all_fit` says whether every unit is promised its minimum shares.
    fn min_shares(&self, all_fit: bool) -> Vec<f64> {
        let with = |own: &[Unit], is_counted: &dyn Fn(&&Unit) -> bool| {
            let units = Vec::from_iter(self.unserved.iter().filter(is_counted).chain(own).cloned());
            ranking::min_shares(&units, self.waiting, self.place + 1)
        };
        let group = Group { lack: Lack::News, is_pressing: true, ..BACKLOG };
        let rounds = Need { opening_s: self.on_air.round_s(self.config), ..self.need(0.0) };
        if self.left_out_s() < HEAD_START_S {
            return with(&[Unit::of(group, rounds)], &|_| true);
        }
        // Beside a new root, or a revocation that is too large for it, the fountain is only ordinary news.
        let goes_first = self.left_out_s() >= NEWS_S;
        let first = Group { is_promised: goes_first, ..group };
        let news = Group { rank: self.rank, is_typical: true, is_young: self.urgency.has_young_revocation(), ..first };
        let own = |changes: Lacked| {
            let changes = Unit::of(Group { lack: Lack::Changes, ..group }, self.need(self.airtime_s(changes)));
            [Unit::of(news, self.need(self.airtime_s(NEWS))), Unit::of(first, rounds), changes]
        };
        let all = with(&own(CONTENT), &|_| true);

        let own = own(if all_fit { CONTENT } else { LATEST });
        let is_news = |it: &&Unit| it.group.is_typical && it.is_news() && it.fits();
        let news_fit = ranking::all_fit(self.unserved.iter().filter(is_news).chain(&own[..1]), self.place + 1);
        let is_promised = |it: &&Unit| {
            let is_small = it.small_changes().count() == it.needs.len();
            all_fit || it.group.is_promised || it.group.has_claim() || is_small || (news_fit && is_news(it))
        };
        let mut min_shares = with(&own, &is_promised);
        let limit = if goes_first { MOST_WITH_HASTE } else { MOST_BESIDE_URGENT };
        // What the promised minimum shares leave goes to haste, and then to the tracks of revocations.
        if goes_first {
            let hastes = HASTES.map(|(age_s, haste)| haste * self.airtime_s(Lacked { age_s, ..LATEST }));
            let haste = self.need(hastes.into_iter().fold(0.0, f64::max)).min_share();
            raise(&mut min_shares, &[(self.place, haste.min(1.0 - self.kept))].into(), limit);
        }
        let tracks = self.waiting.iter().map(|it| (it.need.item, it.group.weight * it.need.quick_share()));
        raise(&mut min_shares, &tracks.collect(), limit);
        raise(&mut min_shares, &all.iter().copied().enumerate().collect(), all.iter().sum());
        min_shares
    }

    /// In how many minutes within this age changes have come. A batch counts once, since it says nothing of what follows.
    fn busy_minutes(&self, age_s: f64) -> usize {
        let minutes = self.served.iter().filter(|it| it.age_s < age_s).map(|it| (it.age_s / 60.0) as u64);
        BTreeSet::from_iter(minutes).len()
    }

    /// In a *rush*, changes come fast, and their tracks would overfill the beam once they had reached every class.
    /// Trucks would be too far behind by then. A long one outlasts its changes, so that they can catch up.
    fn is_rush(&self) -> bool {
        let is_fast = |age_s: f64| self.busy_minutes(age_s) as f64 >= LEAST_ENTRIES as f64 * (age_s / RECENT_S).sqrt();
        let mut news = Wish::new();
        for Served { need, .. } in self.served.iter().filter(|it| it.group.is_typical && it.age_s < NEWS_S) {
            let wished = news.entry(need.item).or_default();
            *wished = need.min_share().max(*wished);
        }
        (is_fast(RECENT_S) || is_fast(NEWS_S))
            && news.into_values().fold(1.0, f64::min) * self.releases.len() as f64 > MOST_MIN_SHARES
    }

    /// The age of the newest revocation or new root that the edition lacks.
    fn left_out_s(&self) -> f64 {
        let left_out = self.releases.iter().filter(|it| it.entry.is_none());
        let roots_s = self.urgency.roots().map(|(_, age_s)| age_s).filter(|age_s| *age_s < RECENT_S);
        left_out.map(|it| self.urgency.urgent_age_s(it.release)).chain(roots_s).fold(f64::INFINITY, f64::min)
    }

    fn need(&self, airtime_s: f64) -> Need {
        Need { item: self.place, airtime_s: airtime_s.min(MOST_AIRTIME_S), ..Need::default() }
    }

    fn airtime_s(&self, lacked: Lacked) -> f64 {
        self.on_air.airtime_s(self.bytes(lacked), self.config)
    }

    fn bytes(&self, lacked: Lacked) -> u64 {
        self.releases.iter().map(|it| it.bytes(lacked)).sum()
    }
}

fn is_roots(unit: &Unit, items: &[Item]) -> bool {
    unit.needs.iter().any(|need| items[need.item].statement.head().kind == Kind::Root)
}

/// The fountain is of no use without the roots, so it must not take their room. Nor may it take that of the steps to the
/// newest revocation. Few listeners lack the checkpoint before those steps, so that goes first only if all the news fits.
fn outranks_fountain(unit: &Unit, items: &[Item], news_fit: bool) -> bool {
    let is_rare = unit.group.lack == Lack::Backlog || (unit.is_news() && !unit.group.is_typical && !news_fit);
    let has_whole = unit.needs.iter().any(|need| items[need.item].payload.is_some_and(|spec| spec.len == need.bytes));
    is_roots(unit, items) || (unit.group.is_pressing && !(is_rare && has_whole))
}
