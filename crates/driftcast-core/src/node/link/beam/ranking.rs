//! Gives a beam's items the *minimum shares* that bring each [unit](super::unit) within the promised ten minutes.
//!
//! Units go in the order of their [`Rank`], and within a rank the shortest goes first. One that cannot arrive in ten
//! minutes gets no minimum share, so it holds up none that can. `journal/beam-units.md` has the reasons.

use std::collections::BTreeMap;

use super::shares::{Vessel, pour, total};
use super::unit::{Need, ROOM_S, Rank, Unit, Waiting};

/// Minimum shares take no more than this, so that a revocation is never left with its minimum share alone.
pub const MOST_MIN_SHARES: f64 = 0.95;
/// The margins of revocations' own units take this much before the next rank has its turn, which leaves room for a few roots.
const MOST_FOR_OWN_MARGINS: f64 = 0.85;
/// Shares that are not promised leave the pressing revocations what brings them in this much bare airtime, within these limits.
const URGENT_WAIT_S: f64 = 5.0;
const KEPT: [f64; 2] = [1.0 / 3.0, 2.0 / 3.0];
/// Few listeners need a unit that is on the way, so it is never granted if it would leave the others less than this.
const LEAST_KEPT: f64 = 0.2;

/// Minimum shares by item, which the beam may have no room for.
pub type Wish = BTreeMap<usize, f64>;

/// A minimum share for each of `count` items.
pub fn min_shares(units: &[Unit], waiting: &[Waiting], count: usize) -> Vec<f64> {
    let mut grants = Grants::new(waiting, count);
    let kept = kept_share(waiting.iter());
    // A revocation that is too long for ten minutes still goes before routine data: altogether while it is young.
    let late = grants.grant_claims(units).into_iter().filter(|unit| unit.group.is_typical && unit.group.is_pressing);
    let for_late = late.map(|unit| if unit.group.is_young { 1.0 } else { KEPT[1] }).fold(0.0, f64::max);
    if for_late > 0.0 {
        for unit in in_order(units, Rank::Distant).into_iter().filter(|unit| unit.fits()) {
            grants.grant(unit, KEPT[0], KEPT[0]);
        }
    }

    // If the beam can carry everything in half of the time, that is promised. If not, the news is, if that fits.
    let news = units.iter().filter(|unit| unit.is_news() && (unit.fits() || grants.has_begun(unit)));
    let (is_all_promised, is_news_promised) = (all_fit(units, count), all_fit(news, count));
    let is_promised = |unit: &Unit| is_all_promised || unit.group.is_promised || (is_news_promised && unit.is_news());
    let mut order = Vec::from_iter(units.iter().filter(|unit| unit.fits()));
    let place = |unit: &Unit| (!is_promised(unit), !unit.group.is_pressing, !unit.is_news());
    order.sort_by(|a, b| place(a).cmp(&place(b)).then(a.airtime_s.total_cmp(&b.airtime_s)));
    let mut room = Room(vec![0.0; count]);
    order.retain(|unit| room.admit(unit));
    // With no revocation to make room for, all are scaled down alike, which leaves each enough.
    let (promised, others): (Vec<_>, Vec<_>) = order.into_iter().partition(|unit| is_promised(unit) || kept == 0.0);
    grants.raise(&wish_of(promised, Need::min_share), MOST_MIN_SHARES, for_late);
    for unit in others {
        grants.raise(&wish_of([unit], Need::min_share), MOST_MIN_SHARES, kept.max(for_late));
    }
    grants.shares
}

/// Whether the beam can carry all of `units` in half of the promised time.
pub fn all_fit<'a>(units: impl IntoIterator<Item = &'a Unit>, count: usize) -> bool {
    let mut room = Room(vec![0.0; count]);
    units.into_iter().all(|unit| room.admit(unit))
}

/// Whether each unit with a claim can arrive in ten minutes.
pub fn claims_fit(units: &[Unit], count: usize) -> bool {
    Grants::new(&[], count).grant_claims(units).is_empty()
}

/// What the pressing revocations among `waiting` keep from the shares that are not promised.
pub fn kept_share<'a>(waiting: impl Iterator<Item = &'a Waiting>) -> f64 {
    let kept = |Waiting { group, need, most_share }: &Waiting| {
        (need.airtime_s / URGENT_WAIT_S).clamp(KEPT[0], KEPT[1]).min(need.ample_share(group)).min(*most_share)
    };
    waiting.filter(|it| it.group.is_pressing).map(kept).sum::<f64>().min(KEPT[1])
}

/// For each item, the most that one of `units` asks for it.
pub fn wish_of<'a>(units: impl IntoIterator<Item = &'a Unit>, share: impl Fn(&Need) -> f64) -> Wish {
    let mut wish = Wish::new();
    for need in units.into_iter().flat_map(|unit| &unit.needs) {
        let wished = wish.entry(need.item).or_default();
        *wished = wished.max(share(need));
    }
    wish
}

/// Raises each share to the same part of the `wish`, until all of them together reach `limit`.
pub fn raise(shares: &mut Vec<f64>, wish: &Wish, limit: f64) {
    let vessels = wish.iter().filter(|(_, share)| **share > 0.0).map(|(&item, &cap)| Vessel { item, gain: cap, cap });
    pour(limit - total(shares), vessels, shares);
}

/// The units of one rank. Everyone may lack a young revocation, so those go first.
fn in_order(units: &[Unit], rank: Rank) -> Vec<&Unit> {
    let mut order = Vec::from_iter(units.iter().filter(|unit| unit.group.rank == rank));
    order.sort_by(|a, b| b.group.is_young.cmp(&a.group.is_young).then(a.airtime_s.total_cmp(&b.airtime_s)));
    order
}

struct Grants<'a> {
    shares: Vec<f64>,
    waiting: &'a [Waiting],
    /// By item, whether those who wait for a pressing revocation need it.
    is_pressing: Vec<bool>,
}

impl<'a> Grants<'a> {
    fn new(waiting: &'a [Waiting], count: usize) -> Self {
        let mut is_pressing = vec![false; count];
        waiting.iter().filter(|it| it.group.is_pressing).for_each(|it| is_pressing[it.need.item] = true);
        Self { shares: vec![0.0; count], waiting, is_pressing }
    }

    /// Grants the units that bring revocations which are news, and returns those that had no room.
    fn grant_claims<'u>(&mut self, units: &'u [Unit]) -> Vec<&'u Unit> {
        // No revocation's margin may keep another from arriving at all.
        let (own, mut late): (Vec<_>, Vec<_>) =
            in_order(units, Rank::Own).into_iter().partition(|it| self.admit(it, 0.0));
        let margins = wish_of(own, Need::min_share);
        self.raise(&margins, MOST_FOR_OWN_MARGINS, 0.0);
        // A statement alone, such as a rollback's, comes soon enough with any share.
        let kept = kept_share(self.waiting.iter().filter(|it| it.need.bytes > 0));
        late.extend(
            in_order(units, Rank::OnTheWay).into_iter().filter(|it| !self.grant(it, kept.min(LEAST_KEPT), kept)),
        );
        self.raise(&margins, MOST_MIN_SHARES, 0.0);
        late
    }

    /// [Admits](Self::admit) a unit, and then gives it as much of its margin as leaves `kept`.
    fn grant(&mut self, unit: &Unit, least_kept: f64, kept: f64) -> bool {
        let is_admitted = self.admit(unit, least_kept);
        if is_admitted {
            self.raise(&wish_of([unit], Need::min_share), MOST_MIN_SHARES, kept);
        }
        is_admitted
    }

    /// Gives a unit what brings it without loss, if there is room for all of that beside `kept`.
    fn admit(&mut self, unit: &Unit, kept: f64) -> bool {
        let more = |need: &Need| (need.lossless_share() - self.shares[need.item]).max(0.0);
        let for_others: f64 = unit.needs.iter().filter(|need| !self.is_pressing[need.item]).map(more).sum();
        let has_room = unit.needs.iter().map(more).sum::<f64>() <= (MOST_MIN_SHARES - total(&self.shares)).max(0.0)
            && for_others <= self.room_beside(kept);
        for need in unit.needs.iter().filter(|_| has_room) {
            self.shares[need.item] = self.shares[need.item].max(need.lossless_share());
        }
        has_room
    }

    /// Raises the shares towards `wish`, until they reach `limit`, or those of other items leave the pressing ones only `kept`.
    fn raise(&mut self, wish: &Wish, limit: f64, kept: f64) {
        let (before, room) = (self.shares.clone(), self.room_beside(kept));
        let for_others = |it: &Self| it.others() - it.others_of(&before);
        raise(&mut self.shares, wish, limit);
        if for_others(self) > room {
            let (pressing, others): (Wish, Wish) = wish.iter().partition(|(item, _)| self.is_pressing[**item]);
            self.shares = before;
            let most = total(&self.shares) + room;
            raise(&mut self.shares, &others, most);
            raise(&mut self.shares, &pressing, limit);
        }
    }

    /// Whether most listeners lack the unit for a revocation, and it has been given a share.
    fn has_begun(&self, unit: &Unit) -> bool {
        unit.group.has_claim()
            && unit.group.is_typical
            && unit.needs.iter().all(|it| self.shares[it.item] >= it.lossless_share())
    }

    /// How much more the other items may take, if the pressing ones are to have `kept`.
    fn room_beside(&self, kept: f64) -> f64 {
        (1.0 - kept - self.others()).max(0.0)
    }

    fn others(&self) -> f64 {
        self.others_of(&self.shares)
    }

    fn others_of(&self, shares: &[f64]) -> f64 {
        shares.iter().zip(&self.is_pressing).filter(|(_, is_pressing)| !**is_pressing).map(|(share, _)| share).sum()
    }
}

/// By item, the airtime of the largest need that has a minimum share. Whatever meets it also meets the smaller ones.
struct Room(Vec<f64>);

impl Room {
    /// Returns whether there was room.
    fn admit(&mut self, unit: &Unit) -> bool {
        let more_s: f64 = unit.needs.iter().map(|need| (need.airtime_s - self.0[need.item]).max(0.0)).sum();
        let has_room = total(&self.0) + more_s <= ROOM_S;
        for need in unit.needs.iter().filter(|_| has_room) {
            self.0[need.item] = self.0[need.item].max(need.airtime_s);
        }
        has_room
    }
}
