//! Days of changes at a fleet's usual pace, and what they cost the patch log, a connected truck and trucks on a beam.

use anyhow::{Context, Result, ensure};
use driftcast_core::lists::Verdict;
use driftcast_core::node::Config;
use driftcast_issuer::lists::{Id, Pace, Round};
use fastrand::Rng;
use serde::Serialize;

use super::station::now;
use super::world::{OFFICE, WIRE, World};
use crate::scenario::SECOND_US;
use crate::seeds::Dice;

const DAY_S: u64 = 86_400;
const BATCH_S: u64 = 300;
const WEEK_DAYS: u64 = 7;
/// The beam is on for this long before the end, and trucks come to it in all but the first and the last hour of that.
const BEAM_S: u64 = 5 * 3600;
/// A truck that has not got its ids after this long is given up.
const STAY_S: u64 = 3600;

#[derive(Clone, clap::Args)]
pub struct Days {
    /// How many ids the list starts with. Each has 128 random bits.
    #[arg(long, default_value_t = 1_000_000)]
    pub ids: usize,
    /// How many days to run. The trucks on the beam leave a week before the end, or else at the start.
    #[arg(long, default_value_t = 16)]
    pub days: u64,
    /// Changes a day, of which one in ten is a removal.
    #[arg(long, default_value_t = 10_000)]
    pub changes: u64,
    /// How many of those are urgent additions.
    #[arg(long, default_value_t = 300)]
    pub urgent: u64,
    /// How many trucks come back to the beam.
    #[arg(long, default_value_t = 20)]
    pub trucks: usize,
    /// A mass revocation of this many ids comes as the beam is switched on.
    #[arg(long, default_value_t = 0)]
    pub mass: usize,
    /// Sign only once an hour until the beam is switched on. It is ten times quicker, and only the beam's figures are of use.
    #[arg(long)]
    pub hourly: bool,
    /// Draws the ids, their times and the losses.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Figures {
    pub additions: u64,
    pub removals: u64,
    /// The bytes of steps in the base's log, and in the urgent part's.
    pub log_bytes: [u64; 2],
    /// What the connected truck's store wrote on each day, before any rounding to a disk's pages.
    pub written_bytes: Vec<u64>,
    /// What it received and sent on each day, in the node's frames.
    pub linked_bytes: Vec<u64>,
    /// How long each truck took on the beam to list every urgent id from before its return, if it did.
    pub beam_s: Vec<Option<u64>>,
}

/// A truck that has been away.
struct Truck {
    station: usize,
    returns_s: u64,
    /// The urgent ids that it has yet to list, once it is back.
    lacks: Vec<Id>,
    took_s: Option<u64>,
}

struct Run<'a> {
    days: &'a Days,
    world: World,
    dice: Dice,
    /// The ids that may be removed. No urgent one is among them, so that the trucks' debts stay simple.
    listed: Vec<Id>,
    /// The urgent additions since the trucks left.
    urgent: Vec<Id>,
    trucks: Vec<Truck>,
    figures: Figures,
}

impl Days {
    /// It fails if the connected truck ever gives a wrong answer about a new id.
    pub fn run(&self) -> Result<Figures> {
        let mut dice = Dice(Rng::with_seed(self.seed));
        let listed = Vec::from_iter((0..self.ids).map(|_| new_id(&mut dice)));
        let (mut world, _) = World::new(self.seed, listed.clone())?;
        let connected = world.add_station(Config { memory_bytes: 32_000_000, ..Config::default() })?;
        world.install(connected)?;
        world.connect([connected, OFFICE], WIRE);
        let (urgent, trucks, figures) = Default::default();
        let mut run = Run { days: self, world, dice, listed, urgent, trucks, figures };
        let mut before = run.totals(connected)?;
        for day in 0..self.days {
            if day == self.days.saturating_sub(WEEK_DAYS) {
                run.send_trucks_away()?;
            }
            (day * DAY_S..(day + 1) * DAY_S).try_for_each(|second| run.second(second, connected))?;
            let totals = run.totals(connected)?;
            run.figures.written_bytes.push(totals[0] - before[0]);
            run.figures.linked_bytes.push(totals[1] - before[1]);
            before = totals;
        }
        Ok(Figures { beam_s: run.trucks.iter().map(|truck| truck.took_s).collect(), ..run.figures })
    }
}

fn new_id(rng: &mut Rng) -> Id {
    format!("{:032x}", rng.u128(..)).parse().expect("digits make an id")
}

impl Run<'_> {
    /// What a station has written, and what its links have carried.
    fn totals(&self, station: usize) -> Result<[u64; 2]> {
        let running = self.world.stations[station].running.as_ref().context("it is running")?;
        let links = running.node.status(now(self.world.at_us)).links;
        Ok([running.store.usage().written_bytes, links.iter().map(|it| it.sent_bytes + it.received_bytes).sum()])
    }

    fn send_trucks_away(&mut self) -> Result<()> {
        self.urgent.clear();
        for _ in 0..self.days.trucks {
            let station = self.world.add_station(Config::default())?;
            self.world.install(station)?;
            self.world.stations[station].running = None;
            let returns_s = self.days.days * DAY_S - self.dice.u64(STAY_S..BEAM_S - 3600);
            self.trucks.push(Truck { station, returns_s, lacks: Vec::new(), took_s: None });
        }
        Ok(())
    }

    fn second(&mut self, second: u64, connected: usize) -> Result<()> {
        // Most changes come by day: the rate swings between a fifth of the mean and nine fifths.
        let busy = 1.0 - 0.8 * (std::f64::consts::TAU * (second + DAY_S / 2) as f64 / DAY_S as f64).cos();
        let (mut news, is_hourly) = (Vec::new(), self.days.hourly && second + BEAM_S < self.days.days * DAY_S);
        let batch_s = if is_hourly { 3600 } else { BATCH_S };
        if self.dice.f64() < busy * self.days.urgent as f64 / DAY_S as f64 {
            news.push(new_id(&mut self.dice));
            self.urgent.extend(news.clone());
            self.change(Pace::Urgent, true, news.clone())?;
        }
        let is_batch_due = second % batch_s == batch_s - 1;
        if (is_hourly && is_batch_due) || (!is_hourly && !news.is_empty()) {
            self.sign(Round::Urgent)?;
        }
        if second + BEAM_S == self.days.days * DAY_S && !self.trucks.is_empty() {
            self.world.start_beam();
            let mass = (0..self.days.mass).map(|_| new_id(&mut self.dice)).collect();
            self.change(Pace::Bulk, true, mass)?;
        }
        if is_batch_due {
            let share = busy * batch_s as f64 / DAY_S as f64;
            let mut count = |a_day: u64| (share * a_day as f64 * self.dice.uniform(0.5..=1.5)).round() as usize;
            let (added, removed) =
                (count(self.days.changes * 9 / 10 - self.days.urgent), count(self.days.changes / 10));
            let added = Vec::from_iter((0..added).map(|_| new_id(&mut self.dice)));
            self.listed.extend(added.clone());
            let removed = (0..removed).map(|_| self.listed.swap_remove(self.dice.usize(..self.listed.len()))).collect();
            self.change(Pace::Routine, true, added)?;
            self.change(Pace::Routine, false, removed)?;
            self.sign(Round::Routine)?;
        }
        if is_hourly && !is_batch_due {
            self.world.at_us += SECOND_US;
            return Ok(());
        }
        self.world.pass(SECOND_US, &mut |_, _, _| Ok(()))?;
        for id in news.into_iter().filter(|_| !is_hourly) {
            let reader = self.world.stations[connected].reader(&self.world.name, self.world.at_us);
            ensure!(reader.is_some_and(|it| it.answer(&id, 0.0, None).verdict == Verdict::Listed), "{id} is late");
        }
        self.tend_trucks(second)
    }

    fn change(&mut self, pace: Pace, is_addition: bool, ids: Vec<Id>) -> Result<()> {
        *if is_addition { &mut self.figures.additions } else { &mut self.figures.removals } += ids.len() as u64;
        if ids.is_empty() { Ok(()) } else { self.world.record(pace, is_addition, ids) }
    }

    fn sign(&mut self, round: Round) -> Result<()> {
        for made in self.world.sign(round)? {
            self.figures.log_bytes[usize::from(made.release.class.list_of().is_some())] = made.release.position();
        }
        Ok(())
    }

    fn tend_trucks(&mut self, second: u64) -> Result<()> {
        let world = &mut self.world;
        for truck in
            self.trucks.iter_mut().filter(|truck| (truck.returns_s..truck.returns_s + STAY_S).contains(&second))
        {
            if second == truck.returns_s {
                world.stations[truck.station].start(world.at_us)?;
                world.listen(truck.station);
                truck.lacks.clone_from(&self.urgent);
            }
            let Some(reader) = world.stations[truck.station].reader(&world.name, world.at_us) else { continue };
            while truck.lacks.pop_if(|id| reader.answer(id, 0.0, None).verdict == Verdict::Listed).is_some() {}
            truck.took_s = truck.lacks.is_empty().then_some(second - truck.returns_s);
            if truck.took_s.is_some() || second + 1 == truck.returns_s + STAY_S {
                world.disconnect(truck.station);
                world.stations[truck.station].running = None;
            }
        }
        Ok(())
    }
}
