//! With no requests to go by, a one-way link shares its airtime by who is likely to be waiting for what.
//!
//! The shares are a weighted max-min fair allocation with floors and caps, found by water-filling. A floor is what a
//! listener needs to finish within the promised ten minutes, and floors are admitted cheapest first.

use std::collections::BTreeSet;

use crate::node::link::{LinkConfig, Traffic, View};
use crate::payload::PayloadSpec;
use crate::statement::{Release, Statement};
use crate::{Timestamp, Uptime, Version};

const MINUTE_MS: f64 = 60_000.0;
const HOUR_MS: f64 = 60.0 * MINUTE_MS;
/// The contact after which a device is promised the latest version.
const DEADLINE_MS: f64 = 10.0 * MINUTE_MS;
/// To be sure of the deadline, a payload needs this many times its airtime: for proofs, statements and loss. However
/// small it is, it also needs this many frames, so that one of a listener's short stays includes a whole cycle.
const DEADLINE_AIRTIMES: f64 = 2.0;
const DEADLINE_FRAMES: f64 = 24.0;
/// How much more a new urgent release weighs than an ordinary one, and how soon that halves.
const URGENT_WEIGHT: f64 = 300.0;
const URGENT_FADING_MS: f64 = 20.0 * MINUTE_MS;
/// An ordinary release's weight halves in this time, and never falls below a tenth.
const FADING_MS: f64 = 6.0 * HOUR_MS;
/// For this long a release is urgent traffic, and a root is young.
const URGENT_MS: f64 = 6.0 * HOUR_MS;
/// For this long after an urgent release, most of a fleet still lacks it.
const RUSH_MS: f64 = 30.0 * MINUTE_MS;
/// Rushes take at most this share of the time, after a run of this long, so that a stream of urgent releases does not
/// starve the other classes for good.
const RUSH_DUTY: f64 = 0.5;
const LONGEST_RUSH_MS: f64 = HOUR_MS;
/// What floors may take in that rush, while the release is urgent, and otherwise. Those of releases younger than the
/// deadline always have the last.
const IN_RUSH: Budget = Budget { floors: 0.04, overdue: 0.0 };
const WHILE_URGENT: Budget = Budget { floors: 1.0 / 3.0, overdue: 0.02 };
const IN_CALM: Budget = Budget { floors: 0.8, overdue: 0.5 };
/// Below this size a payload's cost is mostly its statement and its proof.
const SMALL_BYTES: u64 = 1000;
/// The share of a class's listeners that is taken to have no version, if others can patch.
const NEWCOMERS: f64 = 0.1;
/// A stream that opens with its checkpoint also serves newcomers, and is paced as if listeners lacked one part in this
/// many of it, unless it has less than this share. Then a short cycle matters more, since a listener hears so few.
const OPENING_PARTS: u64 = 32;
const OPENING_SHARE: f64 = 0.1;
/// Sending a whole payload more often than this would only hold up the others.
const URGENT_REPEAT_MS: f64 = 125.0;
const ORDINARY_REPEAT_MS: f64 = 2000.0;
/// A device can use nothing until it has every root, in order. These are the shares of a young one, and of them all.
const YOUNG_ROOT: f64 = 0.1;
const YOUNG_ROOTS: f64 = 0.3;
/// Older roots come round this often, if that takes no more than this share between them.
const OLD_ROOT_MS: f64 = MINUTE_MS;
const OLD_ROOTS: f64 = 0.1;

/// Something that the beam repeats.
pub struct Item {
    pub statement: Statement,
    pub payload: Option<PayloadSpec>,
    /// How much of the payload a typical listener lacks.
    pub need_bytes: u64,
    pub traffic: Traffic,
    pub share: f64,
}

/// The most that floors may take between them.
#[derive(Clone, Copy)]
struct Budget {
    floors: f64,
    /// The part of it for payloads that cannot meet the deadline, which a listener that stays still gets in the end.
    overdue: f64,
}

/// A token bucket of time in which an urgent release may have nearly all of the beam.
#[derive(Default)]
pub struct Rush {
    spent_ms: f64,
    is_on: bool,
    at: Uptime,
}

impl Rush {
    /// Whether a rush that is called for may go on.
    fn goes_on(&mut self, is_called_for: bool, now: Uptime) -> bool {
        let rate = if self.is_on { 1.0 - RUSH_DUTY } else { -RUSH_DUTY };
        self.spent_ms = (self.spent_ms + rate * now.since(self.at) as f64 / 1e3).max(0.0);
        (self.is_on, self.at) = (is_called_for && self.spent_ms < LONGEST_RUSH_MS * (1.0 - RUSH_DUTY), now);
        self.is_on
    }
}

/// One item's case for airtime.
#[derive(Clone, Copy, Debug)]
struct Demand {
    weight: f64,
    floor: f64,
    cap: f64,
}

/// A floor that an item asks for.
struct Claim {
    place: usize,
    share: f64,
    /// Whether it is for those who have been listening since the release, and whose ten minutes are now running.
    is_due: bool,
}

/// Ages count up to the newest heartbeat, so the schedule depends neither on this device's clock nor on any other date.
pub fn schedule(view: View<'_>, config: &LinkConfig, rush: &mut Rush, uptime: Uptime) -> Vec<Item> {
    let now = view.catalog.signed_time();
    let age_ms = |time: Timestamp| (now.unix_ms() - time.unix_ms()).max(0) as f64;
    let airtime_ms = |bytes: u64| (bytes as f64 / config.mtu as f64 + 1.0) * config.airtime_us(config.mtu) as f64 / 1e3;
    let (mut items, mut demands, mut claims, mut youngest_ms) = (Vec::new(), Vec::new(), Vec::new(), f64::INFINITY);
    let mut openings = Vec::new();
    for release in releases(view) {
        // A release that is signed again keeps its issue time, but not its counter.
        let urgent_ms = age_ms(Timestamp(release.urgent.counter()).min(release.issued));
        let urgent_ms = if release.urgent == Version::NONE { f64::INFINITY } else { urgent_ms };
        let (traffic, age_ms) = (Traffic::of(urgent_ms < URGENT_MS), age_ms(release.issued));
        youngest_ms = youngest_ms.min(urgent_ms);
        let weight = (1.0 + age_ms / FADING_MS).recip().max(0.1) + URGENT_WEIGHT / (1.0 + urgent_ms / URGENT_FADING_MS);
        let repeat_ms = if traffic == Traffic::Urgent { URGENT_REPEAT_MS } else { ORDINARY_REPEAT_MS };
        for Interest { payload, recent_bytes, need_bytes, audience } in interests(view, release) {
            let (place, len) = (items.len(), payload.map_or(0, |spec| spec.len));
            let share =
                |bytes| (DEADLINE_AIRTIMES * airtime_ms(bytes)).max(DEADLINE_FRAMES * airtime_ms(0)) / DEADLINE_MS;
            claims.extend((recent_bytes > 0).then(|| Claim {
                place,
                share: share(recent_bytes),
                is_due: age_ms < DEADLINE_MS,
            }));
            claims.push(Claim { place, share: share(len), is_due: false });
            // Only small payloads can be finished in a short listen.
            let weight = weight * audience / (need_bytes.max(SMALL_BYTES) as f64).sqrt();
            demands.push(Demand { weight, floor: 0.0, cap: airtime_ms(len) / repeat_ms });
            items.push(Item { statement: release.statement().clone(), payload, need_bytes, traffic, share: 0.0 });
            openings
                .extend((release.opens_with_checkpoint && payload.is_some()).then_some((place, len / OPENING_PARTS)));
        }
    }
    let budget = match rush.goes_on(youngest_ms < RUSH_MS, uptime) {
        true => IN_RUSH,
        false if youngest_ms < URGENT_MS => WHILE_URGENT,
        false => IN_CALM,
    };
    admit(claims, budget, &mut demands);
    widen_floors(&items, &mut demands);
    items.iter_mut().zip(fill(&demands)).for_each(|(item, share)| item.share = share);
    for (place, need_bytes) in openings {
        let item = &mut items[place];
        item.need_bytes = item.need_bytes.max(if item.share >= OPENING_SHARE { need_bytes } else { 0 });
    }

    // Oldest first, since a device can take them only in that order, and equal shares are sent in turn.
    let (trust, roots) = (&view.catalog.trust, &view.catalog.trust.roots()[1..]);
    let is_young = |epoch: &u32| trust.root_at(*epoch).is_ok_and(|root| age_ms(root.issued) < URGENT_MS);
    let young = (2..=trust.epoch()).rev().take_while(is_young).count();
    let old = roots.len() - young;
    items.extend(roots.iter().enumerate().map(|(place, root)| {
        let airtime_us: u64 = root.pieces().iter().map(|piece| config.airtime_us(piece.len())).sum();
        let timely = (airtime_us as f64 / 1e3 / OLD_ROOT_MS).min(OLD_ROOTS / old as f64);
        let share = if place < old { timely } else { YOUNG_ROOT.min(YOUNG_ROOTS / young as f64) };
        Item { statement: root.clone(), payload: None, need_bytes: 0, traffic: Traffic::of(place >= old), share }
    }));
    items
}

/// Each class's newest release, and the active one of a relay that does not have the newest yet.
fn releases(view: View<'_>) -> impl Iterator<Item = &Release> {
    view.catalog.classes.values().filter(|class| view.catalog.may_beam(class)).flat_map(|class| {
        let is_in_force =
            |active: &&Release| active.version < class.newest_version() && view.catalog.trust.upholds(active);
        class.newest.iter().chain(class.active.iter().filter(is_in_force))
    })
}

/// Who waits for one of a release's payloads, or for its statement alone.
struct Interest {
    payload: Option<PayloadSpec>,
    /// How much of it is lacked by a device that was up to date shortly before the release.
    recent_bytes: u64,
    need_bytes: u64,
    /// The share of the class's listeners that needs it.
    audience: f64,
}

fn interests(view: View<'_>, release: &Release) -> Vec<Interest> {
    let last_len = release.segments.last().map(|last| last.len);
    let mut recent_left = release.recent_bytes.or(last_len).unwrap_or(release.checkpoint.payload.len);
    let mut interests = Vec::new();
    let count = release.segments.len() + usize::from(!release.opens_with_checkpoint);
    for (back, spec) in release.payloads().take(count).enumerate() {
        let recent_bytes = recent_left.min(spec.len);
        recent_left -= recent_bytes;
        let (need_bytes, audience) = match back {
            0 if release.segments.is_empty() => (recent_bytes, 1.0),
            0 => (recent_bytes.min(release.log_len()), 1.0),
            _ if back == release.segments.len() => (spec.len, NEWCOMERS),
            // Each older segment is needed by fewer devices.
            _ => (spec.len, if recent_bytes > 0 { 1.0 } else { (1.0 + back as f64).powi(-3) }),
        };
        let is_sent = view.is_whole(spec.id) && release.len > 0;
        interests.extend(is_sent.then_some(Interest { payload: Some(*spec), recent_bytes, need_bytes, audience }));
    }
    // An empty bundle needs no payload, and nor does a return to a version that devices have.
    if interests.is_empty() || release.recent_bytes == Some(0) {
        let audience = if release.len == 0 || !interests.is_empty() { 1.0 } else { NEWCOMERS };
        interests.push(Interest { payload: None, recent_bytes: 1, need_bytes: 0, audience });
    }
    interests
}

/// Grants the claims that fit within `budget`. The others will miss the deadline, and have equal parts of the rest.
fn admit(mut claims: Vec<Claim>, budget: Budget, demands: &mut [Demand]) {
    claims.sort_by(|a, b| b.is_due.cmp(&a.is_due).then(a.share.total_cmp(&b.share)));
    let (mut granted, mut overdue) = (0.0, BTreeSet::new());
    for Claim { place, share, is_due } in claims {
        let more = (share - demands[place].floor).max(0.0);
        if granted + more <= if is_due { IN_CALM.floors } else { budget.floors } {
            granted += more;
            demands[place].floor += more;
        } else {
            overdue.insert(place);
        }
    }
    let part = (budget.floors - granted).clamp(0.0, budget.overdue) / overdue.len() as f64;
    overdue.into_iter().for_each(|place| demands[place].floor += part);
}

/// A floor is only just enough, and a thin one spends much on statements that a listener must hear first. So ordinary
/// payloads always share what even a rush leaves them.
fn widen_floors(items: &[Item], demands: &mut [Demand]) {
    let ordinary = demands.iter_mut().zip(items).filter(|(_, item)| item.traffic == Traffic::Ordinary);
    let ordinary: Vec<_> = ordinary.map(|(demand, _)| demand).filter(|demand| demand.floor > 0.0).collect();
    let factor = IN_RUSH.floors / ordinary.iter().map(|demand| demand.floor).sum::<f64>();
    ordinary.into_iter().for_each(|demand| demand.floor = demand.floor.max((factor * demand.floor).min(demand.cap)));
}

/// Shares that add up to 1, each its weight times one common level, held between its floor and its cap.
fn fill(demands: &[Demand]) -> Vec<f64> {
    let shares =
        |level: f64| demands.iter().map(move |demand| (level * demand.weight).min(demand.cap).max(demand.floor));
    let (mut low, mut high) = (0.0, demands.iter().map(|demand| demand.weight.recip()).fold(0.0, f64::max));
    for _ in 0..f64::MANTISSA_DIGITS {
        let level = f64::midpoint(low, high);
        *if shares(level).sum::<f64>() < 1.0 { &mut low } else { &mut high } = level;
    }
    // On a fast link every item may be at its cap.
    let total: f64 = shares(high).sum();
    shares(high).map(|share| share / total).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn shares_keep_their_floors_and_otherwise_follow_their_weights(
            drawn in prop::collection::vec((1e-5..10.0, 0.0..0.08, 0.08..2.0), 1..10),
        ) {
            let demands: Vec<_> = drawn.iter().map(|&(weight, floor, cap)| Demand { weight, floor, cap }).collect();
            let shares = fill(&demands);
            prop_assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9);
            let has_spare = demands.iter().map(|demand| demand.cap).sum::<f64>() < 1.0;
            for (a, share) in demands.iter().zip(&shares) {
                prop_assert!(*share >= a.floor - 1e-6 && (has_spare || *share <= a.cap + 1e-6));
                // Nothing below its cap has less for its weight than anything above its floor.
                for (b, other) in demands.iter().zip(&shares).filter(|(b, other)| **other > b.floor + 1e-6) {
                    prop_assert!(*share >= a.cap - 1e-6 || share / a.weight >= other / b.weight * (1.0 - 1e-6));
                }
            }
        }
    }

    #[test]
    fn floors_go_to_running_deadlines_first_and_then_to_the_cheapest() {
        let mut demands = [Demand { weight: 1.0, floor: 0.0, cap: 1.0 }; 4];
        let budget = Budget { floors: 0.375, overdue: 0.5 };
        let claims = [(0, 0.25, false), (1, 0.125, true), (2, 0.125, false), (3, 0.875, true), (1, 0.1875, false)];
        admit(claims.map(|(place, share, is_due)| Claim { place, share, is_due }).into(), budget, &mut demands);
        assert_eq!(demands.map(|demand| demand.floor), [0.03125, 0.1875, 0.125, 0.03125]);
    }

    #[test]
    fn an_endless_rush_has_half_of_the_time_after_its_first_hour() {
        let mut rush = Rush::default();
        let minutes: Vec<_> = (0..1060).map(|minute| rush.goes_on(true, Uptime(minute * 60_000_000))).collect();
        assert!(minutes[..60].iter().all(|is_on| *is_on));
        assert_eq!(minutes[60..].iter().filter(|is_on| **is_on).count(), 500);
    }
}
