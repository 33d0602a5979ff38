//! Where a drawn fleet is: on a road map, in a convoy, in a yard, beside sensors or under a beam.
//!
//! Each place leaves time after the last release for every device to have its ten minutes with a holder.

use super::draft::{Draft, V2V, link};
use super::feeds;
use crate::link::Access;
use crate::scenario::{Kind, LinkSpec};
use crate::seeds::round;

const RANGE_M: f64 = 300.0;
/// Ten minutes, and time for the last release to get there and for a crash.
const SETTLE_S: f64 = 750.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Setting {
    Roads,
    Convoy,
    Yard,
    Sensors,
    Beam,
}

impl Setting {
    pub const ALL: [Self; 5] = [Self::Roads, Self::Convoy, Self::Yard, Self::Sensors, Self::Beam];

    pub(super) fn draw(self, draft: &mut Draft) {
        match self {
            Self::Roads => roads(draft),
            Self::Convoy => convoy(draft),
            Self::Yard => yard(draft),
            Self::Sensors => sensors(draft),
            Self::Beam => beam(draft),
        }
    }
}

/// Trucks drive a grid of streets, past units at some crossings, and then park at the nearest unit.
fn roads(draft: &mut Draft) {
    let driving_s = draft.dice.usize(400..=900);
    let (parked_s, end_s) = (driving_s as f64, driving_s as f64 + SETTLE_S);
    draft.spec.duration_s = end_s;
    draft.radio();
    let (streets, block_m) = (draft.dice.i32(4..=8), draft.dice.uniform(600.0..=1500.0));
    let (trucks, units) = (draft.dice.u32(15..=45), draft.dice.u32(2..=5));
    let (trucks, units) = (draft.trucks(trucks, parked_s / 2.0..parked_s), draft.gateways(units));
    let route = |speed: f64, draft: &mut Draft| manhattan_walk(draft, streets, speed / block_m, driving_s);
    let mut routes: Vec<_> = units.iter().map(|_| route(0.0, draft)).collect();
    routes.extend(trucks.iter().map(|_| route(draft.dice.uniform(12.0..=30.0), draft)));

    let names: Vec<_> = units.iter().chain(&trucks).collect();
    let distance_m = |a: usize, b: usize, second: usize| {
        let [(x, y), (other_x, other_y)] = [routes[a][second], routes[b][second]];
        (x - other_x).hypot(y - other_y) * block_m
    };
    for truck in units.len()..names.len() {
        for other in 0..truck {
            let near: Vec<_> = (0..driving_s).filter(|second| distance_m(truck, other, *second) < RANGE_M).collect();
            for run in near.chunk_by(|a, b| a + 1 == *b) {
                let (start_s, channel) =
                    (run[0] as f64 + draft.dice.f64(), format!("{}-{}", names[other], names[truck]));
                draft.meet(V2V, &channel, &[names[other], names[truck]], start_s..start_s + run.len() as f64, None);
            }
        }
        let to_unit_m = |unit: &usize| distance_m(truck, *unit, driving_s - 1) as u64;
        let (unit, start_s) =
            ((0..units.len()).min_by_key(to_unit_m).unwrap_or(0), parked_s + draft.dice.uniform(1.0..=60.0));
        draft.meet(V2V, &units[unit], &[names[truck]], start_s..end_s, None);
    }
    units.iter().for_each(|unit| draft.meet(V2V, unit, &[unit], parked_s..end_s, None));
    if draft.has(4, "with-beam") {
        draft.beam(&trucks, 600.0..3600.0, parked_s);
    }
    feeds::two_way(draft, 10.0..parked_s * 0.6);
}

/// The Manhattan mobility model: a place for each second, in blocks. At a crossing it goes any way but back.
fn manhattan_walk(draft: &mut Draft, streets: i32, blocks_per_s: f64, seconds: usize) -> Vec<(f64, f64)> {
    let (mut from, mut heading) = ((draft.dice.i32(0..streets), draft.dice.i32(0..streets)), (0, 0));
    let mut along = 1.0;
    let mut step = |_| {
        along += blocks_per_s;
        if along > 1.0 {
            (from, along) = ((from.0 + heading.0, from.1 + heading.1), along - 1.0);
            let mut ways = vec![(1, 0), (-1, 0), (0, 1), (0, -1)];
            ways.retain(|(x, y)| {
                (-x, -y) != heading && [from.0 + x, from.1 + y].iter().all(|it| (0..streets).contains(it))
            });
            heading = draft.dice.pick(ways);
        }
        (f64::from(from.0) + f64::from(heading.0) * along, f64::from(from.1) + f64::from(heading.1) * along)
    };
    (0..seconds).map(&mut step).collect()
}

/// A line of trucks, each of which hears the next few. A unit keeps in touch with one of them, always or in passes.
fn convoy(draft: &mut Draft) {
    let end_s = 400.0 + SETTLE_S;
    draft.spec.duration_s = end_s;
    draft.radio();
    let (count, reach) = (draft.dice.u32(8..=35), draft.dice.usize(1..=3));
    let (trucks, units) = (draft.trucks(count, 150.0..300.0), draft.gateways(1));
    for (first, group) in trucks.windows(reach + 1).enumerate() {
        group.iter().for_each(|truck| draft.meet(V2V, &format!("from-{first}"), &[truck], 0.0..end_s, None));
    }
    let (leader, has_passes) = (draft.dice.pick([0, trucks.len() / 2]), draft.has(2, "passes"));
    let (pass_s, period_s) = if has_passes { (draft.dice.uniform(8.0..=30.0), 90) } else { (end_s, end_s as usize) };
    for start_s in (0..end_s as u32).step_by(period_s).map(f64::from) {
        draft.meet(V2V, "gate", &[&units[0], &trucks[leader]], start_s..start_s + pass_s, None);
    }
    feeds::two_way(draft, 10.0..250.0);
}

/// Parked trucks with uneven reception, in a yard that is one radio range long or several.
fn yard(draft: &mut Draft) {
    let end_s = 300.0 + SETTLE_S;
    draft.spec.duration_s = end_s;
    draft.radio();
    let (trucks, units) = (draft.dice.log_uniform(15.0..=120.0) as u32, draft.dice.pick([1, 1, 2, 4, 10]));
    let (trucks, units) = (draft.trucks(trucks, 200.0..300.0), draft.gateways(units));
    let zones = if draft.has(2, "hidden") { draft.dice.usize(3..=6) } else { 1 };
    let (most_loss, together_s) = (draft.dice.pick([0.2, 0.4, 0.65]), draft.has(3, "rush").then_some(260.0));
    for (number, device) in units.iter().chain(&trucks).enumerate() {
        let arrival_s = together_s.unwrap_or_else(|| draft.dice.uniform(-200.0..=250.0).max(0.0));
        let (start_s, loss) =
            (if number < units.len() { 0.0 } else { arrival_s }, 0.02 + draft.dice.f64().powi(2) * most_loss);
        // A device hears its own zone and the two beside it, so each channel joins two zones.
        let zone = number * 7 % zones;
        for channel in zone.saturating_sub(1)..=zone.min(zones.saturating_sub(2)) {
            draft.meet(V2V, &format!("zones-{channel}"), &[device], start_s..end_s, Some(loss));
        }
    }
    feeds::two_way(draft, 10.0..250.0);
}

/// Sensors that take only small classes share a slow radio with a gate. Trucks that have both radios come and go.
fn sensors(draft: &mut Draft) {
    let sleeps = draft.has(3, "sleepers");
    let end_s = 400.0 + if sleeps { 2.0 } else { 1.0 } * SETTLE_S;
    draft.spec.duration_s = end_s;
    draft.radio();
    let slow = LinkSpec {
        latency_ms: 20.0,
        loss: round(draft.dice.uniform(0.05..=0.25)),
        loss_burst: Some(3.0),
        access: draft.dice.bool().then_some(Access::Csma),
        ..link(draft.dice.pick([19_200, 50_000, 50_000, 250_000]), draft.dice.pick([200, 240, 512]), 24)
    };
    draft.spec.links.insert("yardnet".into(), slow);
    let classes = feeds::two_way(draft, 10.0..350.0);
    let (sensors, trucks) = (draft.dice.log_uniform(8.0..=80.0) as u32, draft.dice.u32(2..=10));
    for sensor in draft.devices(Kind::Sensor, "s", sensors) {
        let (awake_s, period_s) = if sleeps { (60.0, 120) } else { (end_s, end_s as usize) };
        let first_s = if sleeps { draft.dice.u32(..120) } else { 0 };
        for start_s in (first_s..end_s as u32).step_by(period_s).map(f64::from) {
            draft.meet("yardnet", "yard", &[&sensor], start_s..start_s + awake_s, None);
        }
    }
    draft.spec.devices.last_mut().into_iter().for_each(|group| group.classes = Some(classes.clone()));
    for (number, device) in draft.gateways(1).into_iter().chain(draft.trucks(trucks, 300.0..400.0)).enumerate() {
        let start_s = if number == 0 { 0.0 } else { draft.dice.uniform(0.0..=400.0) };
        draft.meet(V2V, "yard", &[&device], start_s..end_s, None);
        if number == 0 || draft.dice.one_in(3) {
            draft.meet("yardnet", "yard", &[&device], start_s..end_s, None);
        }
    }
}

/// Trucks that only ever hear a satellite, in bursts of a minute, some far more often than others.
fn beam(draft: &mut Draft) {
    let (feed_s, most_gap_s) =
        (draft.dice.log_uniform(1800.0..=40_000.0).round(), draft.dice.pick([600.0, 1800.0, 5400.0]));
    let end_s = feed_s + 12.0 * (most_gap_s + 60.0);
    draft.spec.duration_s = end_s;
    let count = draft.dice.u32(20..=40);
    let trucks = draft.trucks(count, feed_s / 2.0..feed_s);
    draft.beam(&trucks, most_gap_s / 5.0..most_gap_s, end_s);
    feeds::one_way(draft, 10.0..feed_s);
}
