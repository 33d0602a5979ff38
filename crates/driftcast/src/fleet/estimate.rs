//! The share that has one release, over time: a count of the guests, and an estimate from the passers-by.

use std::collections::BTreeMap;

use driftcast_core::node::{Counts, Coverage, Point, ReleaseCoverage};
use serde::Serialize;

use super::forecast::TimeTo99;
use super::moment::Moment;

#[derive(Serialize)]
pub struct Estimate {
    /// The last moment of the curve.
    #[serde(flatten)]
    pub latest: Moment,
    pub time_to_99: TimeTo99,
    pub curve: Vec<Moment>,
}

impl Estimate {
    /// The `others` are the present guests of the gateways that have no counts of the release.
    pub fn of_guests(parts: &[(&Coverage, &ReleaseCoverage)], others: Counts, age_s: u32) -> Option<Self> {
        let earlier = Counts { current: 0, unknown: others.unknown.saturating_add(others.current), ..others };
        let moment = |at_s: u32, others| {
            let counts = parts.iter().map(|(source, release)| guests_at(source, release, at_s));
            Moment::of_all(at_s.min(age_s), counts.chain([others]).sum())
        };
        let latest = moment(u32::MAX, others)?;
        let curve = Vec::from_iter(steps_before(age_s).filter_map(|at_s| moment(at_s, earlier)).chain([latest]));
        Some(Self { latest, time_to_99: TimeTo99::of_count(&curve, latest), curve })
    }

    pub fn of_passers(parts: &[&ReleaseCoverage], age_s: u32) -> Option<Self> {
        let mut steps = BTreeMap::<u32, Counts>::new();
        for point in parts.iter().flat_map(|release| &release.passers) {
            let counts = steps.entry(point.age_s.min(Point::step(age_s).start)).or_default();
            *counts = [*counts, point.counts].into_iter().sum();
        }
        let points = Vec::from_iter(steps.into_iter().map(|(age_s, counts)| Point { age_s, counts }));
        let ends_s = steps_before(age_s).skip(1).map(|at_s| (at_s, at_s - 1)).chain([(age_s, age_s)]);
        let curve =
            Vec::from_iter(ends_s.filter_map(|(at_s, to_s)| Moment::of_sample(at_s, Point::recent(&points, to_s))));
        let latest = *curve.last()?;
        Some(Self { latest, time_to_99: TimeTo99::of_sample(&points, latest), curve })
    }
}

fn steps_before(age_s: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(0), |at_s| Some(Point::step(*at_s).end)).take_while(move |at_s| *at_s < age_s)
}

/// Until a gateway heard of the release, its guests count as behind. If it has started since, nothing is known of them.
fn guests_at(source: &Coverage, release: &ReleaseCoverage, at_s: u32) -> Counts {
    let earlier = &release.guests[..release.guests.partition_point(|point| point.age_s <= at_s)];
    let first = release.guests.first().map_or(0, |point| point.counts.total().try_into().unwrap_or(u32::MAX));
    match earlier.last() {
        Some(point) => point.counts,
        None if source.counted_s >= release.age_s => Counts { behind: first, ..Counts::default() },
        None => Counts { unknown: first.max(source.takers(&release.class)), ..Counts::default() },
    }
}
