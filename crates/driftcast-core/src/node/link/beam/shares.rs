//! Divides a beam's airtime between its items, in this order:
//!
//! 1. [Minimum shares](super::ranking) bring each unit within the promised ten minutes.
//! 2. Small changes get what brings them in about two.
//! 3. The newest revocations get the rest, up to the share beyond which no listener would notice.
//! 4. What they leave goes to everything.

use super::unit::{Group, Need, Unit, Waiting};

/// Small changes together take at most this part of what revocations would otherwise have.
const CHANGES_PART: f64 = 1.0 / 3.0;
/// A listener stays about this long. It does not wait for the rest of a larger need, so that adds little to the gain.
const STAY_S: f64 = 30.0;
/// Revocations leave this much, so that nothing stops altogether.
const LEAST_LEFT: f64 = 0.01;

/// A share for each item. They add up to 1. Revocations are raised to no more than `most_urgent` between them.
pub fn shares(units: &[Unit], waiting: &[Waiting], min_shares: &[f64], most_urgent: f64) -> Vec<f64> {
    let mut shares = min_shares.to_vec();

    let changes = units.iter().flat_map(|unit| unit.small_changes().map(|need| (unit.group, need)));
    let quicken = |(group, need): (Group, &Need)| {
        let is_awaited = waiting.iter().any(|it| it.group.is_pressing && it.need.item == need.item);
        // A listener who leaves without these must fetch them again with the class's next revocation.
        let haste = if group.is_pressing && !is_awaited { 2.0 } else { 1.0 };
        Vessel { gain: 1.0, cap: haste * need.quick_share(), item: need.item }
    };
    let had: f64 = waiting.iter().map(|it| it.group.weight * min_shares[it.need.item]).sum();
    let left = |shares: &[f64]| 1.0 - LEAST_LEFT - total(shares);
    pour(left(&shares).min(CHANGES_PART * (left(&shares) + had)), changes.map(quicken), &mut shares);

    let rest = left(&shares).min(most_urgent - had).max(LEAST_LEFT / 2.0);
    pour(rest, waiting.iter().map(|it| Vessel::of(&it.group, &it.need, it.most_share)), &mut shares);

    let all = units.iter().flat_map(|unit| unit.needs.iter().map(|need| Vessel::of(&unit.group, need, 1.0)));
    pour(1.0 - total(&shares), all, &mut shares);
    // On a fast link every item may be at its cap.
    shares.iter().map(|share| share / total(&shares)).collect()
}

/// Has an item's share rise with a common level, at the rate `gain`, as far as `cap`.
pub struct Vessel {
    pub item: usize,
    pub gain: f64,
    pub cap: f64,
}

impl Vessel {
    /// Listeners who need `t` seconds of an item that has a share `s` wait `t / s`. The sum of all waits is least when each
    /// share goes by the square root of `weight * t`: the *square-root rule* for broadcast schedules.
    fn of(group: &Group, need: &Need, most_share: f64) -> Self {
        let gain = (group.weight * need.airtime_s / (1.0 + need.airtime_s / STAY_S)).sqrt();
        Self { item: need.item, gain, cap: need.ample_share(group).min(most_share) }
    }
}

/// Adds up to `amount` to `shares` by water-filling: each item gets the most that one of its vessels holds at the final level.
pub fn pour(amount: f64, vessels: impl Iterator<Item = Vessel>, shares: &mut Vec<f64>) {
    let (vessels, goal) = (Vec::from_iter(vessels), total(shares) + amount);
    let at_level = |level: f64| {
        let mut raised = shares.clone();
        vessels.iter().for_each(|it| raised[it.item] = raised[it.item].max((level * it.gain).min(it.cap)));
        raised
    };
    let (mut low, mut high) = (0.0, vessels.iter().map(|vessel| vessel.cap.max(1.0) / vessel.gain).fold(0.0, f64::max));
    if amount <= 0.0 {
        return;
    }
    // Most wishes are met in full, and need no search.
    for _ in 0..if total(&at_level(high)) <= goal { 0 } else { f64::MANTISSA_DIGITS } {
        let level = f64::midpoint(low, high);
        *if total(&at_level(level)) < goal { &mut low } else { &mut high } = level;
    }
    *shares = at_level(high);
}

pub fn total(shares: &[f64]) -> f64 {
    shares.iter().sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::node::link::beam::ranking::min_shares;
    use crate::node::link::beam::unit::{BACKLOG, Lack, PROMISE_S, ROOM_S};

    const ITEMS: usize = 8;

    /// An item, what is lacked of it (`None` for a revocation), its airtime and its weight.
    type Load = (usize, Option<Lack>, f64, f64);

    fn shares_of(loads: &[Load], count: usize, most_urgent: f64) -> [Vec<f64>; 2] {
        let (mut units, mut waiting) = (Vec::new(), Vec::new());
        for &(item, lack, airtime_s, weight) in loads {
            let need = Need { item, airtime_s, ..Need::default() };
            let group = Group { weight, least_wait_s: 0.1, is_pressing: lack.is_none(), ..BACKLOG };
            match lack {
                Some(lack) => units.push(Unit::of(Group { lack, ..group }, need)),
                None => waiting.push(Waiting { group, need, most_share: 1.0 }),
            }
        }
        let least = min_shares(&units, &waiting, count);
        [shares(&units, &waiting, &least, most_urgent), least]
    }

    /// Needs from a microsecond to an hour, so that they stand for beams of every rate. Each item has one at least.
    fn loads() -> impl Strategy<Value = Vec<Load>> {
        let lacks = prop::sample::select(&[None, Some(Lack::News), Some(Lack::Changes), Some(Lack::Backlog)][..]);
        let drawn = prop::collection::vec((lacks, -3.0..3.5, -2.0..0.0), ITEMS..3 * ITEMS);
        (drawn, -3.0..0.0).prop_map(|(drawn, scale): (_, f64)| {
            let load = |(place, (lack, airtime, weight)): (usize, (Option<Lack>, f64, f64))| {
                (place % ITEMS, lack, 10f64.powf(airtime + scale), 10f64.powf(weight))
            };
            drawn.into_iter().enumerate().map(load).collect()
        })
    }

    /// The bare airtime of the largest of `loads` in each item.
    fn load_s<'a>(loads: impl Iterator<Item = &'a Load>) -> f64 {
        let mut largest = [0.0f64; ITEMS];
        loads.for_each(|&(item, _, airtime_s, _)| largest[item] = largest[item].max(airtime_s));
        total(&largest)
    }

    fn per_mille(loads: &[Load], most_urgent: f64) -> Vec<f64> {
        shares_of(loads, loads.len(), most_urgent)[0].iter().map(|share| (share * 1e3).round()).collect()
    }

    proptest! {
        #[test]
        fn whatever_fits_in_half_of_the_time_arrives_with_a_margin(loads in loads(), most_urgent in 0.5..1.0) {
            let [shares, _] = shares_of(&loads, ITEMS, most_urgent);
            prop_assert!((total(&shares) - 1.0).abs() < 1e-9 && shares.iter().all(|share| *share > 0.0));
            let entitled = Vec::from_iter(loads.iter().copied().filter(|load| load.1.is_some()));
            let is_news = |load: &Load| load.1 == Some(Lack::News);
            for load @ &(item, _, airtime_s, _) in &entitled {
                let order = |load: &Load| (!is_news(load), load.2);
                let is_in_turn = load_s(entitled.iter().filter(|other| order(other) <= order(load))) <= ROOM_S;
                let news_s = load_s(entitled.iter().filter(|other| is_news(other) && other.2 <= ROOM_S));
                let may_give_way = entitled.len() < loads.len() && !(is_news(load) && news_s <= ROOM_S);
                if load_s(entitled.iter()) <= ROOM_S || (is_in_turn && !may_give_way) {
                    prop_assert!(1.3 * airtime_s / shares[item] <= PROMISE_S, "{load:?} {shares:?}");
                }
            }
        }
    }

    #[test]
    fn the_last_need_that_fits_is_not_left_with_what_the_others_margins_spare() {
        let news = [32.0, 0.3, 0.3, 14.0, 134.0, 0.3, 98.0].map(|airtime_s| (Lack::News, airtime_s));
        let lacks = [(Lack::Changes, 17.0), (Lack::Changes, 374.0)].into_iter().chain(news);
        let loads = Vec::from_iter(lacks.enumerate().map(|(item, it)| (item, Some(it.0), it.1, 1.0)));
        assert!(1.3 * 17.0 / shares_of(&loads, loads.len(), 1.0)[1][0] <= PROMISE_S);
    }

    #[test]
    fn shares_follow_the_square_root_up_to_their_caps() {
        let loads = [(0.01, 1e6), (1.0, 4.0), (1.0, 1.0)].into_iter().enumerate();
        let loads =
            Vec::from_iter(loads.map(|(item, (airtime_s, weight))| (item, Some(Lack::News), airtime_s, weight)));
        assert_eq!(per_mille(&loads, 1.0), [100.0, 600.0, 300.0]);
    }

    #[test]
    fn a_revocation_has_what_minimum_shares_and_small_changes_leave() {
        let lacks =
            [(Some(Lack::Backlog), 50.0), (Some(Lack::Changes), 2.0), (None, 2.0), (Some(Lack::Backlog), 1000.0)];
        let loads = Vec::from_iter(lacks.iter().enumerate().map(|(item, it)| (item, it.0, it.1, 1.0)));
        assert_eq!(per_mille(&loads, 1.0), [200.0, 69.0, 721.0, 10.0]);
        assert_eq!(per_mille(&loads, 0.5)[2], 500.0);
    }
}
