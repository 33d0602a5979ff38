//! Carries frames between stations for the whole of a run.

use std::sync::Mutex;
use std::time::Instant;

use anyhow::Result;
use rayon::prelude::*;

use super::Options;
use super::actor::Actor;
use super::executor::execute;
use super::planner::Planner;
use super::station::Station;
use crate::locked;
use crate::record::Event;
use crate::scenario::Scenario;
use crate::schedule::Schedule;

/// Takes a station for each device, in order of number. Returns their records, in order of time and then of device,
/// and the time at which the run ended.
pub fn carry<'a>(
    scenario: &'a Scenario,
    schedule: &'a Schedule,
    stations: Vec<Box<dyn Station + 'a>>,
    options: &Options,
    is_over: &(dyn Fn(u64) -> bool + Sync),
    progress: &mut dyn FnMut(u64),
) -> Result<(Vec<Event>, u64)> {
    let actors: Vec<_> = (scenario.roster.ids().zip(stations))
        .map(|(id, station)| Mutex::new(Actor::new(scenario, id, schedule.of(id), station, options.counts_beacons)))
        .collect();
    let mut end_us = scenario.duration_us;
    let is_late = || options.deadline.is_some_and(|deadline| Instant::now() >= deadline);
    let windows = Planner::new(scenario, schedule, options.window_us.max(1)).take_while(|window| {
        if window.begins_lap && window.from_us > 0 && is_late() {
            end_us = window.from_us;
        }
        window.from_us < end_us
    });
    execute(scenario, &actors, windows, options.threads.max(1), is_over, progress)?;

    let end = |actor: Mutex<Actor<'a>>| locked(&actor).station.end(end_us);
    let mut events: Vec<_> = actors.into_par_iter().flat_map_iter(end).collect();
    events.par_sort_by(|a, b| a.t.total_cmp(&b.t));
    Ok((events, end_us))
}
