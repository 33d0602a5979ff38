//! Divides a beam's airtime between its items. A *need* is what one group of listeners lacks of one item, and its *bare
//! airtime* is the time that those bytes would take on the whole beam, without proofs or losses. The airtime is given
//! out in this order:
//!
//! 1. *Minimum shares* bring each need within the promised ten minutes. Those of revocations come [first].
//! 2. Small changes get what brings them in about two.
//! 3. The newest revocations get the rest, up to the share beyond which no listener would notice.
//! 4. What they leave goes to everything.

use std::collections::BTreeMap;

use super::first::{self, Claim};

/// The contact after which a device is promised the latest version.
pub const PROMISE_S: f64 = 600.0;
/// Minimum shares are granted to needs that take at most this much bare airtime between them.
pub const ROOM_S: f64 = PROMISE_S / 2.0;
/// A minimum share is this many times the bare airtime, which allows for proofs, repeated statements and the mean loss.
const MARGIN: f64 = 1.7;
/// This much of that margin is for statements and anchors.
const OPENINGS_MARGIN: f64 = 0.3;
/// A minimum share also allows for chance in what is lost, by this many times the square root of the number of frames.
const DEVIATIONS: f64 = 7.0;
/// For that allowance, each frame is taken to last at least this long.
const LEAST_FRAME_S: f64 = 0.5;
/// Symbols are of no use without a statement and an anchor, and a listener may come for only a minute at a time. So a
/// minimum share pays for those two at least this often, however few symbols are needed.
pub const OPENING_GAP_S: f64 = 50.0;
/// A *bearable* minimum share has this part of a minimum share, and the second part of what that has for symbols.
const BEARABLE_PARTS: [f64; 2] = [0.65, 0.9];
/// A *lean* minimum share is this many times the bare airtime, unless a bearable one is less.
const LEAN_MARGIN: f64 = 3.3;
/// Minimum shares are scaled down to this, so that a revocation is never left with its minimum share alone.
pub const MOST_MIN_SHARES: f64 = 0.95;
/// Minimum shares beyond what is promised leave the newest revocation what brings it in this much bare airtime, within
/// these limits.
const URGENT_WAIT_S: f64 = 5.0;
pub const LEAST_URGENT: [f64; 2] = [1.0 / 3.0, 2.0 / 3.0];
/// A small need's minimum share is mostly an allowance for chance, so this many times the minimum share brings it in
/// about two minutes.
const SMALL_CHANGE_FACTOR: f64 = 4.0;
/// No item is raised above this share for the sake of a small change.
const MOST_FOR_CHANGE: f64 = 0.1;
/// Small changes together take at most this part of what revocations would otherwise have.
const CHANGES_PART: f64 = 1.0 / 3.0;
/// A listener stays about this long. It does not wait for the rest of a larger need, so that adds little to the gain.
const STAY_S: f64 = 30.0;
/// Revocations leave this much, so that nothing stops altogether.
const LEAST_LEFT: f64 = 0.01;
/// A smaller share is a rounding error.
const LEAST_SHARE: f64 = 1e-9;

/// Minimum shares by item, which the beam may have no room for.
pub type Wish = BTreeMap<usize, f64>;

/// What a group of listeners lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// An urgent version or a young root. This has no minimum share, since the same listeners also have one of the
    /// other needs.
    Revocation,
    /// A release that is so new that most of a fleet may lack it.
    News,
    /// The last few changes of a class.
    Changes,
    /// Older steps, or a whole bundle.
    Backlog,
}

/// What one group of listeners lacks of one item.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// The item's place among the shares.
    pub item: usize,
    pub group: Group,
    /// The bare airtime of the group's bytes, with one statement.
    pub airtime_s: f64,
    /// The bare airtime of the group's later bytes.
    pub later_s: f64,
    /// The airtime of a statement or of one symbol, whichever is longer.
    pub frame_s: f64,
    /// The airtime of the statement and the anchor that symbols need. It is zero for a statement alone.
    pub opening_s: f64,
    /// Whether it has its minimum share even if other news does not fit, as it stands for many needs that are cheaper
    /// than those.
    pub is_promised: bool,
}

/// Listeners who lack the same bytes of an item.
#[derive(Clone, Copy, Debug)]
pub struct Group {
    pub lack: Lack,
    pub bytes: u64,
    /// What they lack of later payloads, without which these bytes are of no use.
    pub later_bytes: u64,
    /// About how many of them there are. It is 1 for the newest revocation, and for a new routine release.
    pub weight: f64,
    /// A shorter wait would gain them nothing that matters.
    pub least_wait_s: f64,
    /// The most of the beam that they may have beyond their minimum share.
    pub most_share: f64,
    /// Whether these bytes are of the class of a [pressing](super::urgency::Urgency::is_pressing) revocation.
    pub is_pressing: bool,
    /// Set if they need these bytes for a revocation that is news.
    pub claim: Option<Claim>,
    /// Whether they may need these bytes for a revocation of any age.
    pub leads_to_revocation: bool,
    /// Whether they are what most listeners lack of their release.
    pub is_typical: bool,
}

impl Need {
    pub fn min_share(&self) -> f64 {
        let more_openings_s = self.opening_s * PROMISE_S / OPENING_GAP_S - OPENINGS_MARGIN * self.airtime_s;
        self.symbols_min_share() + more_openings_s.max(0.0) / PROMISE_S
    }

    fn symbols_min_share(&self) -> f64 {
        let deviation_s = (self.airtime_s * self.frame_s.max(LEAST_FRAME_S)).sqrt();
        (MARGIN * self.airtime_s + DEVIATIONS * deviation_s) / PROMISE_S
    }

    /// What serves 99% of the listeners who hear a minute at a time at 20% loss.
    fn bearable_min_share(&self) -> f64 {
        (BEARABLE_PARTS[0] * self.min_share()).max(BEARABLE_PARTS[1] * self.symbols_min_share())
    }

    /// What serves most of those, and all who stay tuned in at 5% loss.
    pub fn lean_min_share(&self) -> f64 {
        (LEAN_MARGIN * self.airtime_s / PROMISE_S).min(self.bearable_min_share())
    }

    /// Listeners who need `t` seconds of an item that has a share `s` wait `t / s`. The sum of all waits is least when each
    /// share goes by the square root of `weight * t`: the *square-root rule* for broadcast schedules.
    fn vessel(&self) -> Vessel {
        let gain = (self.group.weight * self.airtime_s / (1.0 + self.airtime_s / STAY_S)).sqrt();
        Vessel { item: self.item, gain, cap: self.ample_share().min(self.group.most_share) }
    }

    /// The share beyond which no listener would notice a gain.
    pub fn ample_share(&self) -> f64 {
        self.airtime_s / self.group.least_wait_s
    }

    fn kept_share(&self) -> f64 {
        (self.airtime_s / URGENT_WAIT_S).clamp(LEAST_URGENT[0], LEAST_URGENT[1]).min(self.vessel().cap)
    }

    /// What brings a small need in about two minutes.
    pub fn quick_share(&self) -> f64 {
        (SMALL_CHANGE_FACTOR * self.min_share()).min(MOST_FOR_CHANGE)
    }

    pub fn can_have_min_share(&self) -> bool {
        !self.lacks(Lack::Revocation) && self.airtime_s + self.later_s <= ROOM_S
    }

    pub fn is_small_change(&self) -> bool {
        (self.lacks(Lack::News) || self.lacks(Lack::Changes)) && self.min_share() < MOST_FOR_CHANGE
    }

    pub fn lacks(&self, lack: Lack) -> bool {
        self.group.lack == lack
    }
}

/// Whether the beam can carry all of `needs` in half of the promised time.
pub fn all_fit<'a>(needs: impl IntoIterator<Item = &'a Need>, count: usize) -> bool {
    let mut room = Room(vec![0.0; count]);
    needs.into_iter().all(|need| need.lacks(Lack::Revocation) || room.admit(need))
}

/// A share for each item. They add up to 1. Revocations are raised to no more than `most_urgent` between them.
pub fn shares(needs: &[Need], min_shares: &[f64], most_urgent: f64) -> Vec<f64> {
    let mut shares = min_shares.to_vec();

    let changes = needs.iter().filter(|need| need.is_small_change());
    let quicken = |need: &Need| {
        // A listener who leaves without these must fetch them again with the class's next revocation.
        let haste = if need.group.is_pressing && pressing(needs).all(|it| it.item != need.item) { 2.0 } else { 1.0 };
        Vessel { gain: 1.0, cap: haste * need.quick_share(), item: need.item }
    };
    let (revocations, others): (Vec<&Need>, Vec<_>) = needs.iter().partition(|need| need.lacks(Lack::Revocation));
    let had: f64 = revocations.iter().map(|need| need.group.weight * min_shares[need.item]).sum();
    let left = |shares: &[f64]| 1.0 - LEAST_LEFT - total(shares);
    pour(left(&shares).min(CHANGES_PART * (left(&shares) + had)), changes.map(quicken), &mut shares);

    let rest = left(&shares).min(most_urgent - had).max(LEAST_LEFT / 2.0);
    pour(rest, revocations.into_iter().map(Need::vessel), &mut shares);

    pour(1.0 - total(&shares), others.into_iter().map(Need::vessel), &mut shares);
    // On a fast link every item may be at its cap.
    shares.iter().map(|share| share / total(&shares)).collect()
}

/// A minimum share for each of `count` items.
///
/// Revocations have theirs [first]. Of what they leave, every need is promised its minimum share if the beam can carry
/// them all in half of the time. If not, the news is promised its minimum shares if that fits. The rest fill that time
/// cheapest first, starting with the classes of pressing revocations.
pub fn min_shares(needs: &[Need], count: usize) -> Vec<f64> {
    let mut order = Vec::from_iter(needs.iter().filter(|it| it.can_have_min_share()));
    let mut first = first::shares(needs, count);
    let is_claimed = |need: &Need| need.group.claim.is_some() && need.group.is_typical && first[need.item] > 0.0;
    let news = needs.iter().filter(|need| need.lacks(Lack::News) && (need.can_have_min_share() || is_claimed(need)));
    let (is_all_promised, is_news_promised) = (all_fit(needs, count), all_fit(news, count));
    let is_first = |need: &Need| is_all_promised || need.is_promised || (is_news_promised && need.lacks(Lack::News));
    let rank = |need: &Need| (!is_first(need), !need.group.is_pressing, !need.lacks(Lack::News));
    order.sort_by(|a, b| rank(a).cmp(&rank(b)).then(a.airtime_s.total_cmp(&b.airtime_s)));

    let kept = pressing(needs).map(Need::kept_share).sum::<f64>().min(LEAST_URGENT[1]);
    let (mut room, mut min_shares) = (Room(vec![0.0; count]), first.clone());
    for need in order.into_iter().filter(|need| room.admit(need)) {
        let is_its_own = pressing(needs).any(|it| it.item == need.item);
        let owed = if is_its_own { 0.0 } else { kept - pressing(needs).map(|it| min_shares[it.item]).sum::<f64>() };
        let spare = (MOST_MIN_SHARES.min(1.0 - owed) - total(&min_shares)).max(0.0);
        // With no revocation to make room for, all minimum shares are scaled down alike, which leaves each enough.
        let most = if is_first(need) || kept == 0.0 { f64::INFINITY } else { spare };
        min_shares[need.item] += (need.min_share() - min_shares[need.item]).clamp(0.0, most);
    }
    if total(&min_shares) <= MOST_MIN_SHARES {
        return min_shares;
    }
    let scaled = min_shares.into_iter().enumerate().map(|(item, share)| Vessel { item, gain: share, cap: share });
    pour(MOST_MIN_SHARES - total(&first), scaled.filter(|vessel| vessel.gain > LEAST_SHARE), &mut first);
    first
}

/// Has `wish` ask at least `min_share` for an item.
pub fn wish_for(wish: &mut Wish, item: usize, min_share: f64) {
    let wished = wish.entry(item).or_default();
    *wished = wished.max(min_share);
}

/// Raises each minimum share the same part of the way to the `wish`, until together they reach `limit`.
pub fn raise(min_shares: &mut [f64], wish: &Wish, limit: f64) {
    let lacked = Vec::from_iter(
        wish.iter().map(|(&item, min_share)| (item, min_share - min_shares[item])).filter(|it| it.1 > 0.0),
    );
    let part = (limit - min_shares.iter().sum::<f64>()) / lacked.iter().map(|it| it.1).sum::<f64>();
    lacked.into_iter().for_each(|(item, more)| min_shares[item] += more * part.clamp(0.0, 1.0));
}

/// The needs of those who lack a pressing revocation.
fn pressing(needs: &[Need]) -> impl Iterator<Item = &Need> {
    needs.iter().filter(|need| need.lacks(Lack::Revocation) && need.group.is_pressing)
}

/// By item, the airtime of the largest need that has a minimum share. Whatever meets it also meets the smaller ones.
struct Room(Vec<f64>);

impl Room {
    /// Returns whether there was room.
    fn admit(&mut self, need: &Need) -> bool {
        let more_s = (need.airtime_s - self.0[need.item]).max(0.0);
        let has_room = total(&self.0) + more_s <= ROOM_S;
        self.0[need.item] += if has_room { more_s } else { 0.0 };
        has_room
    }
}

/// Has an item's share rise with a common level, at the rate `gain`, as far as `cap`.
struct Vessel {
    item: usize,
    gain: f64,
    cap: f64,
}

/// Adds up to `amount` to `shares` by water-filling: each item gets the most that one of its vessels holds at the final level.
fn pour(amount: f64, vessels: impl Iterator<Item = Vessel>, shares: &mut Vec<f64>) {
    let (vessels, goal) = (Vec::from_iter(vessels), total(shares) + amount);
    let at_level = |level: f64| {
        let mut raised = shares.clone();
        vessels.iter().for_each(|it| raised[it.item] = raised[it.item].max((level * it.gain).min(it.cap)));
        raised
    };
    let (mut low, mut high) = (0.0, vessels.iter().map(|vessel| vessel.gain.recip()).fold(0.0, f64::max));
    for _ in 0..f64::MANTISSA_DIGITS {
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
    use crate::node::link::beam::demand::BACKLOG;

    const ITEMS: usize = 8;

    fn need(item: usize, lack: Lack, airtime_s: f64, weight: f64) -> Need {
        let is_pressing = lack == Lack::Revocation;
        let group = Group { lack, weight, least_wait_s: 0.1, is_pressing, ..BACKLOG };
        Need { item, group, airtime_s, later_s: 0.0, frame_s: 0.0, opening_s: 0.0, is_promised: false }
    }

    /// Needs from a microsecond to an hour, so that they stand for beams of every rate. Each item has one at least.
    fn needs() -> impl Strategy<Value = Vec<Need>> {
        let lacks = prop::sample::select(&[Lack::Revocation, Lack::News, Lack::Changes, Lack::Backlog][..]);
        let drawn = prop::collection::vec((lacks, -3.0..3.5, -2.0..0.0), ITEMS..3 * ITEMS);
        (drawn, -3.0..0.0).prop_map(|(drawn, scale): (_, f64)| {
            let need = |(place, (lack, airtime, weight)): (usize, (Lack, f64, f64))| {
                need(place % ITEMS, lack, 10f64.powf(airtime + scale), 10f64.powf(weight))
            };
            drawn.into_iter().enumerate().map(need).collect()
        })
    }

    /// The bare airtime of the largest of `needs` in each item.
    fn load_s<'a>(needs: impl Iterator<Item = &'a Need>) -> f64 {
        let mut largest = [0.0f64; ITEMS];
        needs.for_each(|need| largest[need.item] = largest[need.item].max(need.airtime_s));
        total(&largest)
    }

    fn per_mille(needs: &[Need], most_urgent: f64) -> Vec<f64> {
        shares(needs, &min_shares(needs, needs.len()), most_urgent).iter().map(|share| (share * 1e3).round()).collect()
    }

    proptest! {
        #[test]
        fn whatever_fits_in_half_of_the_time_arrives_with_a_margin(needs in needs(), most_urgent in 0.5..1.0) {
            let shares = shares(&needs, &min_shares(&needs, ITEMS), most_urgent);
            prop_assert!((total(&shares) - 1.0).abs() < 1e-9 && shares.iter().all(|share| *share > 0.0));
            let entitled = Vec::from_iter(needs.iter().copied().filter(|need| !need.lacks(Lack::Revocation)));
            for need in &entitled {
                let order = |need: &Need| (!need.lacks(Lack::News), need.airtime_s);
                let is_in_turn = load_s(entitled.iter().filter(|other| order(other) <= order(need))) <= ROOM_S;
                let news_s = load_s(entitled.iter().filter(|other| other.lacks(Lack::News) && other.airtime_s <= ROOM_S));
                let may_give_way = entitled.len() < needs.len() && !(need.lacks(Lack::News) && news_s <= ROOM_S);
                if load_s(entitled.iter()) <= ROOM_S || (is_in_turn && !may_give_way) {
                    prop_assert!(1.3 * need.airtime_s / shares[need.item] <= PROMISE_S, "{need:?} {shares:?}");
                }
            }
        }
    }

    #[test]
    fn the_last_need_that_fits_is_not_left_with_what_the_others_margins_spare() {
        let news = [32.0, 0.3, 0.3, 14.0, 134.0, 0.3, 98.0].map(|airtime_s| (Lack::News, airtime_s));
        let lacks = [(Lack::Changes, 17.0), (Lack::Changes, 374.0)].into_iter().chain(news);
        let needs = Vec::from_iter(lacks.enumerate().map(|(item, it)| need(item, it.0, it.1, 1.0)));
        assert!(1.3 * 17.0 / min_shares(&needs, needs.len())[0] <= PROMISE_S);
    }

    #[test]
    fn shares_follow_the_square_root_up_to_their_caps() {
        let needs = [(0.01, 1e6), (1.0, 4.0), (1.0, 1.0)].into_iter().enumerate();
        let needs = Vec::from_iter(needs.map(|(item, (airtime_s, weight))| need(item, Lack::News, airtime_s, weight)));
        assert_eq!(per_mille(&needs, 1.0), [100.0, 600.0, 300.0]);
    }

    #[test]
    fn a_revocation_has_what_minimum_shares_and_small_changes_leave() {
        let lacks = [(Lack::Backlog, 50.0), (Lack::Changes, 2.0), (Lack::Revocation, 2.0), (Lack::Backlog, 1000.0)];
        let needs = Vec::from_iter(lacks.iter().enumerate().map(|(item, it)| need(item, it.0, it.1, 1.0)));
        assert_eq!(per_mille(&needs, 1.0), [200.0, 69.0, 721.0, 10.0]);
        assert_eq!(per_mille(&needs, 0.5)[2], 500.0);
    }
}
