//! Decides whether a beam sends its [fountain](super::fountain), which then takes over the minimum shares of the changes
//! that it carries. Their plain lanes get only what is left. `journal/beam-fountain.md` has the figures.

use std::collections::BTreeSet;

use super::demand::{self, BACKLOG, Terms};
use super::first::{self, Claim};
use super::fountain::{FountainShape, LONGEST_GAP_US, OnAir};
use super::item::Item;
use super::shares::{self, Group, Lack, MOST_MIN_SHARES, Need, Wish, raise};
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
const MOST_AIRTIME_S: f64 = 0.96 * shares::ROOM_S;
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
    items: &mut Vec<Item>,
    needs: &[Need],
) -> Vec<f64> {
    let is_allowed = !terms.holds_back && !terms.listeners.are_plain;
    let plain = shares::min_shares(needs, items.len());
    let Some(takeover) = is_allowed.then(|| Takeover::of(view, config, items, needs)).flatten() else { return plain };
    let is_kept = takeover.served.iter().all(|it| plain[it.need.item] >= 0.99 * it.need.min_share());
    if is_kept && !takeover.is_rush() {
        return plain;
    }
    items.push(Item { is_fast: true, ..Item::of(takeover.on_air.description.statement(), Traffic::Ordinary) });
    takeover.min_shares(shares::all_fit(needs, items.len()))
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
    need: Need,
    /// The age of its release.
    age_s: f64,
}

struct Takeover<'a> {
    on_air: &'a OnAir,
    config: &'a LinkConfig,
    urgency: Urgency<'a>,
    releases: Vec<Carried<'a>>,
    served: Vec<Served>,
    unserved: Vec<Need>,
    /// The fountain's claim beside a revocation that it lacks, if it has more of them than lanes could bring.
    claim: Option<Claim>,
    /// The fountain's place, which is after all other items.
    place: usize,
}

impl<'a> Takeover<'a> {
    /// `None` unless the edition fits the beam's frames, the beam is crowded, and the edition has some of its releases.
    fn of(view: View<'a>, config: &'a LinkConfig, items: &[Item], needs: &[Need]) -> Option<Self> {
        let (on_air, shape) = view.fountain.zip(FountainShape::of(config))?;
        let urgency = Urgency::new(view.catalog, demand::releases(view));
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
        let serve = |need: Need| {
            let &Carried { age_s, entry, .. } = releases.iter().find(|it| it.item == Some(need.item))?;
            let is_in_next_edition = age_s <= LONGEST_GAP_US as f64 / 1e6;
            let bytes = entry.map(Entry::ending_bytes).or(is_in_next_edition.then_some(shape.most_ending_bytes()))?;
            (need.group.bytes <= bytes).then_some(Served { need, age_s })
        };
        let news_fit =
            shares::all_fit(needs.iter().filter(|it| it.lacks(Lack::News) && it.can_have_min_share()), items.len());
        // A revocation that the fountain lacks may leave it next to nothing, so the others then keep their own lanes.
        let has_rival = needs.iter().any(|it| is_claimed(it, &items[it.item]) && serve(*it).is_none());
        let small = Vec::from_iter(needs.iter().copied().filter(|it| serve(*it).is_some()));
        let keeps_lanes = has_rival && first::all_fit(&small, items.len());
        let has_lane = |need: &Need| need.lacks(Lack::Revocation) || (keeps_lanes && need.group.claim.is_some());
        let (mut served, mut unserved) = (Vec::new(), Vec::new());
        for need in needs {
            match serve(*need).filter(|_| !has_lane(need)) {
                Some(it) => served.push(it),
                None => {
                    unserved.push(Need { is_promised: outranks_fountain(need, &items[need.item], news_fit), ..*need })
                }
            }
        }
        let claim = served.iter().filter_map(|it| it.need.group.claim).min().filter(|_| has_rival);
        suits.then_some(Self { on_air, config, urgency, releases, served, unserved, claim, place: items.len() })
    }

    /// `all_fit` says whether every need is promised its minimum share.
    fn min_shares(&self, all_fit: bool) -> Vec<f64> {
        let with = |own: &[Need], is_counted: &dyn Fn(&&Need) -> bool| {
            shares::min_shares(
                &Vec::from_iter(self.unserved.iter().filter(is_counted).chain(own).copied()),
                self.place + 1,
            )
        };
        let rounds = Need { opening_s: self.on_air.round_s(self.config), ..self.need(Lack::News, 0.0) };
        if self.left_out_s() < HEAD_START_S {
            return with(&[rounds], &|_| true);
        }
        // Beside a new root, or a revocation that is too large for it, the fountain is only ordinary news.
        let goes_first = self.left_out_s() >= NEWS_S;
        let rounds = Need { is_promised: goes_first, ..rounds };
        let news = Need { is_promised: goes_first, ..self.need(Lack::News, self.airtime_s(NEWS)) };
        let news = Need { group: Group { claim: self.claim, is_typical: true, ..news.group }, ..news };
        let all = with(&[rounds, news, self.need(Lack::Changes, self.airtime_s(CONTENT))], &|_| true);

        let is_news = |it: &&Need| it.group.is_typical && it.lacks(Lack::News) && it.can_have_min_share();
        let news_fit = shares::all_fit(self.unserved.iter().filter(is_news).chain([&news]), self.place + 1);
        let is_promised = |it: &&Need| {
            all_fit || it.is_promised || it.group.claim.is_some() || it.is_small_change() || (news_fit && is_news(it))
        };
        let changes = if all_fit { CONTENT } else { LATEST };
        let mut min_shares = with(&[rounds, news, self.need(Lack::Changes, self.airtime_s(changes))], &is_promised);
        let limit = if goes_first { MOST_WITH_HASTE } else { MOST_BESIDE_URGENT };
        self.wishes(goes_first).iter().for_each(|wish| raise(&mut min_shares, wish, limit));
        raise(&mut min_shares, &all.iter().copied().enumerate().collect(), all.iter().sum());
        min_shares
    }

    /// What the promised minimum shares leave goes to haste, and then to the lanes of revocations.
    fn wishes(&self, has_haste: bool) -> [Wish; 2] {
        let hastes = HASTES.map(|(age_s, haste)| haste * self.airtime_s(Lacked { age_s, ..LATEST }));
        let min_share = self.need(Lack::News, hastes.into_iter().fold(0.0, f64::max)).min_share();
        let revocations = self.unserved.iter().filter(|it| it.lacks(Lack::Revocation));
        let revocations = revocations.map(|it| (it.item, it.group.weight * it.quick_share()));
        [Wish::from_iter(has_haste.then_some((self.place, min_share))), revocations.collect()]
    }

    /// In how many minutes within this age changes have come. A batch counts once, since it says nothing of what follows.
    fn busy_minutes(&self, age_s: f64) -> usize {
        let minutes = self.served.iter().filter(|it| it.age_s < age_s).map(|it| (it.age_s / 60.0) as u64);
        BTreeSet::from_iter(minutes).len()
    }

    /// In a *rush*, changes come fast, and their lanes would overfill the beam once they had reached every class.
    /// Trucks would be too far behind by then. A long one outlasts its changes, so that they can catch up.
    fn is_rush(&self) -> bool {
        let is_fast = |age_s: f64| self.busy_minutes(age_s) as f64 >= LEAST_ENTRIES as f64 * (age_s / RECENT_S).sqrt();
        let mut news = Wish::new();
        for Served { need, .. } in self.served.iter().filter(|it| it.need.group.is_typical && it.age_s < NEWS_S) {
            shares::wish_for(&mut news, need.item, need.min_share());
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

    fn need(&self, lack: Lack, airtime_s: f64) -> Need {
        let (group, airtime_s) = (Group { lack, is_pressing: true, ..BACKLOG }, airtime_s.min(MOST_AIRTIME_S));
        Need { item: self.place, group, airtime_s, later_s: 0.0, frame_s: 0.0, opening_s: 0.0, is_promised: false }
    }

    fn airtime_s(&self, lacked: Lacked) -> f64 {
        self.on_air.airtime_s(self.bytes(lacked), self.config)
    }

    fn bytes(&self, lacked: Lacked) -> u64 {
        self.releases.iter().map(|it| it.bytes(lacked)).sum()
    }
}

/// Whether most listeners need this of a release for a revocation that is news.
fn is_claimed(need: &Need, item: &Item) -> bool {
    need.group.claim.is_some() && need.group.is_typical && item.statement.head().kind != Kind::Root
}

/// The fountain is of no use without the roots, so it must not take their room. Nor may it take that of the steps to the
/// newest revocation. Few listeners lack the checkpoint before those steps, so that goes first only if all the news fits.
fn outranks_fountain(need: &Need, Item { statement, payload, .. }: &Item, news_fit: bool) -> bool {
    let is_rare = need.lacks(Lack::Backlog) || (need.lacks(Lack::News) && !need.group.is_typical && !news_fit);
    let is_whole = is_rare && payload.is_some_and(|spec| spec.len == need.group.bytes);
    statement.head().kind == Kind::Root || (need.group.is_pressing && !is_whole)
}
