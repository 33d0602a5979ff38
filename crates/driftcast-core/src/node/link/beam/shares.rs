//! Divides a beam's airtime by the waiting that it saves, and within promise 4.
//!
//! Listeners who need `t` seconds of an item that has a share `s` wait `t / s`. The weighted sum of all waits is least
//! when each share goes by the square root of `weight * t`: the *square-root rule* for broadcast schedules. It is applied
//! by water-filling, since a need also has a *floor*, which brings it within the promised ten minutes, and a *cap*.

/// The contact after which a device is promised the latest version.
const PROMISE_S: f64 = 600.0;
/// Floors are granted to needs that take at most this much bare airtime between them.
const ROOM_S: f64 = PROMISE_S / 2.0;
/// A floor is this many times the bare airtime, which allows for proofs, repeated statements and the mean loss.
const MARGIN: f64 = 1.7;
/// This much of that margin is for statements and anchors.
const OPENINGS_MARGIN: f64 = 0.3;
/// It also allows for chance in what is lost. That grows with the square root of the number of frames, which are taken
/// to be at least this long.
const DEVIATIONS: f64 = 7.0;
const LEAST_FRAME_S: f64 = 0.5;
/// Symbols are of no use without a statement and an anchor, and a listener may come for only a minute at a time. So a
/// floor pays for those two at least this often, however few symbols are needed.
pub const OPENING_GAP_S: f64 = 50.0;
/// Floors are scaled down to this, so that a revocation is never left with its floor alone.
const MOST_FLOORS: f64 = 0.95;
/// A listener stays about this long. It does not wait for the rest of a larger need, so that adds little to the gain.
const STAY_S: f64 = 30.0;
/// An item that stragglers give way to keeps the share that brings its usual need in this much bare airtime.
const PRESSING_WAIT_S: f64 = 5.0;
/// They may always take this much.
const STRAGGLERS_ROOM: f64 = 0.02;

/// What one group of listeners lacks of one item.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// The item's place among the shares.
    pub item: usize,
    pub bytes: u64,
    /// The bare airtime of those bytes, with one statement.
    pub airtime_s: f64,
    /// The airtime of that statement or of one symbol, whichever is longer.
    pub frame_s: f64,
    /// The airtime of the statement and the anchor that symbols need. It is zero for a statement alone.
    pub opening_s: f64,
    /// How many of them there are, times how much their waiting matters.
    pub weight: f64,
    /// A shorter wait would gain them nothing that matters.
    pub least_wait_s: f64,
    /// Whether they have missed an earlier chance, or are new.
    pub are_stragglers: bool,
}

impl Need {
    pub fn floor(&self) -> f64 {
        let deviation_s = (self.airtime_s * self.frame_s.max(LEAST_FRAME_S)).sqrt();
        let more_openings_s = self.opening_s * PROMISE_S / OPENING_GAP_S - OPENINGS_MARGIN * self.airtime_s;
        (MARGIN * self.airtime_s + DEVIATIONS * deviation_s + more_openings_s.max(0.0)) / PROMISE_S
    }

    fn cap(&self) -> f64 {
        self.airtime_s / self.least_wait_s
    }

    fn gain(&self) -> f64 {
        (self.weight * self.airtime_s / (1.0 + self.airtime_s / STAY_S)).sqrt()
    }
}

/// Whether the beam can carry all of `needs` in half of the promised time.
pub fn all_fit(needs: &[Need], count: usize) -> bool {
    let mut floors = Floors(vec![None; count]);
    needs.iter().all(|need| floors.grant(need))
}

/// A share for each of `count` items. They add up to 1.
///
/// Every need has its floor if the beam can carry them all in half of the time. If not, floors are granted cheapest first
/// until that time is full. Those of stragglers come last, and give way to needs of `pressing_weight` or more.
pub fn shares(needs: &[Need], count: usize, pressing_weight: f64) -> Vec<f64> {
    let mut cheapest_first: Vec<_> = needs.iter().collect();
    cheapest_first.sort_by(|a, b| a.airtime_s.total_cmp(&b.airtime_s));
    let mut floors = Floors(vec![None; count]);
    if !cheapest_first.iter().all(|need| floors.grant(need)) {
        floors.0.fill(None);
        let (stragglers, others): (Vec<_>, Vec<_>) = cheapest_first.into_iter().partition(|need| need.are_stragglers);
        others.into_iter().for_each(|need| _ = floors.grant(need));
        let (mut shares, mut taken) = (fill(needs, &floors.shares()), 0.0);
        let room = stragglers_room(needs, &shares, pressing_weight);
        for need in stragglers {
            let more = (need.floor() - shares[need.item]).max(0.0);
            if taken + more <= room && floors.grant(need) {
                (shares[need.item], taken) = (shares[need.item] + more, taken + more);
            }
        }
    }
    fill(needs, &floors.shares())
}

/// What the pressing items can spare of `shares`. They keep the floors of all their listeners, however far behind.
fn stragglers_room(needs: &[Need], shares: &[f64], pressing_weight: f64) -> f64 {
    let spare = |(item, share): (usize, &f64)| {
        let own = || needs.iter().filter(move |need| need.item == item);
        let usual = own().max_by(|a, b| a.weight.total_cmp(&b.weight)).filter(|need| need.weight >= pressing_weight)?;
        Some(share - own().map(Need::floor).fold(usual.airtime_s / PRESSING_WAIT_S, f64::max))
    };
    let spare = shares.iter().enumerate().filter_map(spare).reduce(|a, b| a + b);
    spare.map_or(f64::INFINITY, |spare| spare.max(STRAGGLERS_ROOM))
}

/// By item, the largest need that has its floor. Whatever meets it also meets the smaller ones.
struct Floors<'a>(Vec<Option<&'a Need>>);

impl<'a> Floors<'a> {
    /// Returns whether there was room.
    fn grant(&mut self, need: &'a Need) -> bool {
        let airtime_s = |granted: &Option<&Need>| granted.map_or(0.0, |need| need.airtime_s);
        let more_s = need.airtime_s - airtime_s(&self.0[need.item]);
        let has_room = self.0.iter().map(airtime_s).sum::<f64>() + more_s <= ROOM_S;
        if has_room && more_s > 0.0 {
            self.0[need.item] = Some(need);
        }
        has_room
    }

    fn shares(&self) -> Vec<f64> {
        let floors: Vec<_> = self.0.iter().map(|granted| granted.map_or(0.0, Need::floor)).collect();
        let scale = (MOST_FLOORS / total(&floors)).min(1.0);
        floors.iter().map(|floor| floor * scale).collect()
    }
}

/// Gives each item its floor, or else the most that one of its needs has at the level which uses the whole beam.
fn fill(needs: &[Need], floors: &[f64]) -> Vec<f64> {
    let at_level = |level: f64| {
        let mut shares = floors.to_vec();
        needs.iter().for_each(|need| shares[need.item] = shares[need.item].max((level * need.gain()).min(need.cap())));
        shares
    };
    let (mut low, mut high) = (0.0, needs.iter().map(|need| need.gain().recip()).fold(0.0, f64::max));
    for _ in 0..f64::MANTISSA_DIGITS {
        let level = f64::midpoint(low, high);
        *if total(&at_level(level)) < 1.0 { &mut low } else { &mut high } = level;
    }
    // On a fast link every item may be at its cap.
    let shares = at_level(high);
    shares.iter().map(|share| share / total(&shares)).collect()
}

fn total(shares: &[f64]) -> f64 {
    shares.iter().sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ITEMS: usize = 8;

    /// Needs from a microsecond to an hour, so that they stand for beams of every rate. Each item has one at least.
    fn needs() -> impl Strategy<Value = Vec<Need>> {
        let drawn = (-3.0..3.5, -2.0..7.0, 0.1..10.0, any::<bool>());
        (prop::collection::vec(drawn, ITEMS..3 * ITEMS), -3.0..0.0).prop_map(|(drawn, scale): (_, f64)| {
            let need = |(place, (airtime, weight, least_wait_s, are_stragglers)): (usize, (f64, f64, f64, bool))| {
                let (item, airtime_s, weight) = (place % ITEMS, 10f64.powf(airtime + scale), 10f64.powf(weight));
                Need { item, bytes: 0, airtime_s, frame_s: 0.0, opening_s: 0.0, weight, least_wait_s, are_stragglers }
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

    proptest! {
        #[test]
        fn whatever_fits_in_half_of_the_time_arrives_with_a_margin(needs in needs(), stragglers_give_way: bool) {
            let shares = shares(&needs, ITEMS, if stragglers_give_way { 0.0 } else { f64::INFINITY });
            prop_assert!((total(&shares) - 1.0).abs() < 1e-9 && shares.iter().all(|share| *share > 0.0));
            for need in &needs {
                let order = |need: &Need| (need.are_stragglers, need.airtime_s);
                let is_in_turn = load_s(needs.iter().filter(|other| order(other) <= order(need))) <= ROOM_S;
                if load_s(needs.iter()) <= ROOM_S || (is_in_turn && !(need.are_stragglers && stragglers_give_way)) {
                    prop_assert!(1.3 * need.airtime_s / shares[need.item] <= PROMISE_S, "{need:?} {shares:?}");
                }
            }
        }
    }

    #[test]
    fn shares_follow_the_square_root_up_to_their_caps() {
        let need = |item, airtime_s, weight| Need {
            item,
            bytes: 0,
            airtime_s,
            frame_s: 0.0,
            opening_s: 0.0,
            weight,
            least_wait_s: 0.1,
            are_stragglers: false,
        };
        let shares = shares(&[need(0, 0.01, 1e6), need(1, 1.0, 4.0), need(2, 1.0, 1.0)], 3, f64::INFINITY);
        assert_eq!(Vec::from_iter(shares.iter().map(|share| (share * 1e3).round())), [100.0, 600.0, 300.0]);
    }
}
