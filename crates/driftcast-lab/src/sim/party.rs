//! Runs one party through its window: as one huddle, or cell by cell in slices of time.
//!
//! Wires join a thousand roadside units, the trucks that pass them and those trucks' yards into one party, which much
//! of the fleet waits for. But a frame on a wire takes the link's latency to arrive, so for that long each cell (the
//! devices that share airtime) can run apart from the others.

use std::cmp::Reverse;
use std::ops::Range;

use anyhow::Result;

use super::actor::Actor;
use super::agenda::Agenda;
use super::broadcast::{Broadcast, Listeners, has_turns};
use super::crew::{Crew, Haste, Home};
use super::huddle::{Huddle, Sent};
use super::planner::Member;
use super::station::NEVER;
use crate::scenario::Scenario;

/// A party with fewer cells is one huddle.
const MIN_CELLS_TO_SLICE: usize = 16;
/// Moving a smaller cell to another core costs more than its beacons do, unless so many are due that the wires are busy.
const MIN_ACTORS_TO_SHARE: usize = 4;
const BUSY_CELLS: usize = 100;
/// One thread in this many stands by to help a party that runs in slices.
const STANDBY_ONE_IN: usize = 8;

/// What a party runs with.
pub struct Stage<'s, 'a> {
    pub scenario: &'a Scenario,
    pub from_us: u64,
    pub until_us: u64,
    pub crew: &'s Crew<'a>,
    pub threads: usize,
}

impl<'a> Stage<'_, 'a> {
    /// Takes an actor for each member. `heard` is what the issuer sends on its beams in this window, unless it is
    /// among the actors. In that case this returns it.
    pub fn run(&self, members: &[Member], actors: Vec<&mut Actor<'a>>, heard: &[Broadcast]) -> Result<Vec<Broadcast>> {
        let mut actors = actors;
        let listeners = Listeners::among(&actors, self.until_us);
        heard.iter().for_each(|broadcast| listeners.reach(broadcast, &mut actors, |_, _| {}));
        if self.threads == 1
            || members.iter().filter(|member| member.cell == member.device).count() < MIN_CELLS_TO_SLICE
        {
            return Ok(Huddle::new(self.scenario, actors, self.until_us, self.crew).run()?.beamed);
        }
        let mut by_cell: Vec<_> = members.iter().map(|member| member.cell).zip(actors).collect();
        by_cell.sort_by_key(|(cell, _)| *cell);
        let sizes: Vec<_> = by_cell.chunk_by(|a, b| a.0 == b.0).map(<[_]>::len).collect();
        let actors = by_cell.into_iter().map(|(_, actor)| actor).collect();
        self.run_in_slices(actors, &sizes)
    }

    /// The actors are in order of cell, and `sizes` says how many each cell has.
    fn run_in_slices(&self, mut actors: Vec<&mut Actor<'a>>, sizes: &[usize]) -> Result<Vec<Broadcast>> {
        let direct_links = self.scenario.links.iter().filter(|link| !has_turns(link));
        let slice_us = 1 + direct_links.map(|link| link.latency_us).min().unwrap_or(0);
        let listeners = Listeners::among(&actors, self.until_us);
        let (mut agenda, mut cell_of, mut places) = (Agenda::new(sizes.len()), Vec::new(), Vec::new());
        for (cell, size) in sizes.iter().enumerate() {
            places.push(cell_of.len()..cell_of.len() + size);
            cell_of.resize(cell_of.len() + size, cell);
            agenda.set(cell, due_us(&actors[places[cell].clone()], self.from_us));
        }

        let (mut beamed, _standby) = (Vec::new(), self.crew.call_standby(self.threads / STANDBY_ONE_IN));
        while agenda.first().0 < self.until_us {
            // An actor that has been alone may be due before the window, but nobody can hear it until then.
            let (end_us, mut due) = (self.until_us.min(agenda.first().0.max(self.from_us) + slice_us), Vec::new());
            while let (at_us, cell) = agenda.first()
                && at_us < end_us
            {
                agenda.set(cell, NEVER);
                due.push(cell);
            }
            // The issuer's cell, if it is here, goes first, because hostile devices know at once what it publishes.
            due.sort_unstable_by_key(|&cell| (cell > 0, Reverse(sizes[cell])));
            let due_places: Vec<_> = due.iter().map(|&cell| places[cell].clone()).collect();
            let outcomes = self.run_slice(&mut actors, &due_places, end_us);

            for (cell, sent) in due.into_iter().zip(outcomes) {
                let sent = sent?;
                agenda.hasten(cell, due_us(&actors[places[cell].clone()], end_us));
                // A listener in the sender's own cell has the frame queued already, and does not queue it twice.
                for broadcast in sent.wired.iter().chain(&sent.beamed) {
                    listeners.reach(broadcast, &mut actors, |index, at_us| agenda.hasten(cell_of[index], at_us));
                }
                beamed.extend(sent.beamed);
            }
        }
        Ok(beamed)
    }

    /// Runs the cells at these places: the party's first cell by itself, and then the others side by side.
    fn run_slice(&self, actors: &mut [&mut Actor<'a>], places: &[Range<usize>], until_us: u64) -> Vec<Result<Sent>> {
        let scenario = self.scenario;
        let run_here = |actors: &mut [&mut Actor<'a>], places: &[Range<usize>]| -> Vec<_> {
            let run = |place: &Range<usize>| {
                let cell = actors[place.clone()].iter_mut().map(|actor| &mut **actor);
                run_cell(scenario, cell.collect(), until_us, self.crew)
            };
            places.iter().map(run).collect()
        };
        let (first, others) = places.split_at(usize::from(places[0].start == 0));
        let is_heavy = |place: &Range<usize>| place.len() >= MIN_ACTORS_TO_SHARE || others.len() >= BUSY_CELLS;
        let (heavy, light) = others.split_at(others.partition_point(is_heavy));
        let mut outcomes = run_here(actors, first);
        if heavy.is_empty() || others.len() == 1 {
            outcomes.extend(run_here(actors, others));
            return outcomes;
        }

        let lend = |place: &Range<usize>| actors[place.clone()].iter_mut().map(|actor| actor.lend()).collect();
        let (lent, mut of_light): (Vec<Vec<_>>, _) = (heavy.iter().map(lend).collect(), Vec::new());
        let run = move |mut cell: Vec<Actor<'a>>, crew: &Crew<'a>| {
            (run_cell(scenario, cell.iter_mut().collect(), until_us, crew), cell)
        };
        let of_heavy =
            self.crew.map(Haste::Pressing, lent.into_iter().map(|cell| (Home::default(), cell)), run, || {
                of_light = run_here(actors, light)
            });
        for (place, (sent, cell)) in heavy.iter().zip(of_heavy) {
            actors[place.clone()].iter_mut().zip(cell).for_each(|(place, actor)| **place = actor);
            outcomes.push(sent);
        }
        outcomes.extend(of_light);
        outcomes
    }
}

fn run_cell<'a>(scenario: &'a Scenario, cell: Vec<&mut Actor<'a>>, until_us: u64, crew: &Crew<'a>) -> Result<Sent> {
    Huddle::new(scenario, cell, until_us, crew).with_loose_wires().run()
}

/// When a cell next has something to do. A frame that waits for its turn may get it at any moment.
fn due_us(cell: &[&mut Actor], now_us: u64) -> u64 {
    cell.iter()
        .map(|actor| if actor.is_waiting() { actor.next_us.min(now_us) } else { actor.next_us })
        .min()
        .unwrap_or(NEVER)
}
