//! A range for the time until 99% have a release.

use driftcast_core::node::Point;
use serde::Serialize;

use super::moment::{GOAL, Moment};

/// A guest of an earlier release counts once it acknowledges a push, and tells of any trouble within this time. So a
/// count must hold for this long.
const SETTLING_S: u32 = 20;
/// Fewer passers-by than this fit almost any curve.
const LEAST_SAMPLE: u64 = 20;
/// The times that are tried run from a second to 2^22 s, which is 48 days, with this many for each doubling.
const TIMES_A_DOUBLING: u32 = 6;
const DOUBLINGS: u32 = 22;
/// A curve whose log-likelihood is within this of the best one's cannot be ruled out, 95 times in 100.
const PLAUSIBLE: f64 = 1.92;

/// In seconds from the release's issue.
#[derive(Clone, Copy, Serialize)]
pub struct TimeTo99 {
    pub from_s: u32,
    /// `None` if the counts set no limit.
    pub to_s: Option<u32>,
    /// Whether it was seen to happen. Otherwise it is projected.
    pub is_measured: bool,
}

impl TimeTo99 {
    /// A count that has not got there is projected from the last third of its time. At best as many more get the release
    /// each second, and at worst the same part of those that lack it.
    pub fn of_count(curve: &[Moment], latest: Moment) -> Self {
        let holds_from = |place: &usize| {
            let until_s = curve[*place].age_s.saturating_add(SETTLING_S);
            curve[*place..].iter().take_while(|it| it.age_s <= until_s).all(|it| it.share >= GOAL)
        };
        let since = curve.iter().rposition(Moment::is_barred).map_or(0, |place| place + 1);
        if let Some(place) = (since..curve.len()).find(holds_from) {
            let from_s = curve[..place].iter().rfind(|moment| moment.high < GOAL).map_or(0, |moment| moment.age_s);
            let to_s = Point::step(curve[place].age_s).end.min(latest.age_s.saturating_add(1));
            return Self { from_s, to_s: Some(to_s), is_measured: true };
        }
        let before = curve.iter().rfind(|moment| moment.age_s <= latest.age_s / 3 * 2);
        let Some(before) = before.filter(|before| before.high < latest.share) else { return Self::open(latest) };
        let after =
            |spans: f64| latest.age_s.saturating_add((spans * f64::from(latest.age_s - before.age_s)).ceil() as u32);
        let soonest = (GOAL - latest.share) / (latest.share - before.share);
        let slowest = ((1.0 - latest.share) / (1.0 - GOAL)).ln() / ((1.0 - before.share) / (1.0 - latest.share)).ln();
        Self::projected(latest, after(soonest), Some(after(slowest)))
    }

    /// Fits two kinds of S-curve to all the passers-by: the odds of having the release grow exponentially, as in a fleet
    /// that mixes well, or as a power of the time, as in one with stragglers. The range has each time that either allows.
    pub fn of_sample(points: &[Point], latest: Moment) -> Self {
        if points.iter().map(|point| point.counts.total()).sum::<u64>() < LEAST_SAMPLE {
            return Self::open(latest);
        }
        let last = DOUBLINGS * TIMES_A_DOUBLING;
        let time_s = |place: u32| (f64::from(place) / f64::from(TIMES_A_DOUBLING)).exp2();
        let shapes: [fn(f64) -> f64; 2] = [|part| part - 1.0, f64::ln];
        let plausible = shapes.into_iter().flat_map(|shape| {
            let fits = Vec::from_iter((0..=last).map(|place| best_fit(points, shape, time_s(place))));
            let best = fits.iter().copied().fold(f64::MIN, f64::max);
            (0..=last).filter(move |&place| fits[place as usize] >= best - PLAUSIBLE)
        });
        let (from, to) = plausible.fold((last, 0), |(from, to), place| (from.min(place), to.max(place)));
        let from_s = from.checked_sub(1).filter(|_| to < last).map_or(0.0, time_s);
        Self::projected(latest, from_s as u32, (to < last).then(|| time_s(to + 1).ceil() as u32))
    }

    /// A projection gives way to what the latest counts show.
    fn projected(latest: Moment, from_s: u32, to_s: Option<u32>) -> Self {
        let open = Self::open(latest);
        match to_s.filter(|to_s| *to_s > open.from_s && !latest.is_barred()) {
            Some(_) => Self { from_s: from_s.max(open.from_s), to_s, is_measured: false },
            None => open,
        }
    }

    fn open(latest: Moment) -> Self {
        Self { from_s: if latest.high < GOAL { latest.age_s } else { 0 }, to_s: None, is_measured: false }
    }
}

/// The highest log-likelihood among the curves of that shape which reach the goal at `goal_s`.
fn best_fit(points: &[Point], shape: fn(f64) -> f64, goal_s: f64) -> f64 {
    let placed = Vec::from_iter(points.iter().map(|Point { age_s, counts }| {
        let middle_s = f64::from(*age_s).midpoint(Point::step(*age_s).end.into());
        (shape(middle_s / goal_s), f64::from(counts.current), counts.total() as f64)
    }));
    let fit = |slope: f64| -> f64 {
        let of_step = |&(place, current, total): &(f64, f64, f64)| {
            let log_odds = (GOAL / (1.0 - GOAL)).ln() + slope * place;
            current * log_odds - total * (log_odds.max(0.0) + (-log_odds.abs()).exp().ln_1p())
        };
        placed.iter().map(of_step).sum()
    };
    // The log-likelihood is concave in the slope, so halving finds its peak.
    let halve = |(low, high): (f64, f64), _| match low.midpoint(high) {
        middle if fit(middle) < fit(middle + 0.001) => (middle, high),
        middle => (low, middle),
    };
    fit((0..11).fold((0.5, 20.0), halve).0)
}
