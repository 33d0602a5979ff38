//! A small fleet from a seed: uneven changes, short contacts, power cuts at any disk operation, and damage.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use driftcast_core::lists::Answer;
use driftcast_core::node::Config;
use driftcast_core::{ClassName, Version};
use driftcast_issuer::lists::{Id, Pace, Round};
use fastrand::Rng;

use super::oracle::{Oracle, Standing};
use super::station::{Station, now};
use super::world::{Medium, OFFICE, WIRE, World};
use crate::scenario::SECOND_US;
use crate::seeds::Dice;

const DEVICES: usize = 3;
const STEPS: usize = 80;
/// Changes draw their ids from so few that each comes and goes often.
const POOL: u32 = 6000;
/// After each job, a device is asked about this many ids of the last changes, and as many others.
const QUESTIONS: usize = 12;
/// Devices are switched off for a pause that is longer than this, since days of their timers would take long to run.
const AWAKE_S: f64 = 600.0;

/// The same id for the same number, in one of several spellings.
fn id(number: u32) -> Id {
    let text = match number % 4 {
        0 => format!("4000{number:012}"),
        1 => format!("depot {}/badge {number}", number % 9),
        _ => format!("{:032x}", Rng::with_seed(number.into()).u128(..)),
    };
    text.parse().expect("it is short and has no control character")
}

/// Asks devices, and holds them to the oracle.
struct Auditor {
    name: ClassName,
    oracle: Oracle,
    dice: Dice,
    alter: fn(&mut Answer),
    /// A few ids of each change.
    recent: Vec<Id>,
    /// The highest versions that each station has answered from.
    highest: [[Option<Version>; 2]; DEVICES + 1],
}

impl Auditor {
    fn audit(&mut self, number: usize, station: &mut Station, at_us: u64) -> Result<()> {
        let Some(running) = &station.running else { return Ok(()) };
        let standing = Standing::of(&running.node.status(now(at_us)), &self.name, running.heard_urgent, at_us);
        for (highest, active) in self.highest[number].iter_mut().zip(standing.active) {
            ensure!(active.is_none() || active >= *highest, "device {number} went back from {highest:?} to {active:?}");
            *highest = active.max(*highest);
        }
        let reader = station.reader(&self.name, at_us).context("it is running")?;
        for _ in 0..QUESTIONS {
            let max_age_s = self.dice.bool().then(|| self.dice.log_uniform(1.0..=1e6));
            for id in self.dice.choice(&self.recent).cloned().into_iter().chain([id(self.dice.u32(..POOL))]) {
                let mut answer = reader.answer(&id, 0.0, max_age_s);
                (self.alter)(&mut answer);
                let checked = self.oracle.check(&id, max_age_s, &answer, &standing);
                checked.with_context(|| format!("device {number}, with {:?}", standing.active))?;
            }
        }
        Ok(())
    }
}

struct Story {
    world: World,
    auditor: Auditor,
    dice: Dice,
}

/// Runs the story that `seed` stands for. It fails at a wrong answer, or if the devices do not end with the whole list.
pub fn explore(seed: u64) -> Result<()> {
    explore_altered(seed, |_| {})
}

/// As [`explore`], with each answer changed before it is checked. That shows which mistakes the checker would notice.
pub fn explore_altered(seed: u64, alter: fn(&mut Answer)) -> Result<()> {
    let mut dice = Dice(Rng::with_seed(seed));
    let (first, mut oracle) = (Vec::from_iter((0..dice.u32(..POOL)).map(id)), Oracle::default());
    oracle.note_change(Pace::Routine, true, &first);
    let (mut world, made) = World::new(seed, first)?;
    oracle.note_round(true, &made, 0);
    for _ in 0..DEVICES {
        let classes = dice.bool().then(|| [world.name.clone()].into());
        world.add_station(Config { classes, memory_bytes: 32_000_000, ..Config::default() })?;
    }
    world.start_beam();
    let (name, recent, highest) = (world.name.clone(), Vec::new(), Default::default());
    let auditor = Auditor { name, oracle, dice: Dice(dice.fork()), alter, recent, highest };
    let mut story = Story { world, auditor, dice };
    (0..STEPS).try_for_each(|step| story.step().with_context(|| format!("step {step}")))?;
    story.end().context("at the end")
}

impl Story {
    fn step(&mut self) -> Result<()> {
        let device = self.dice.usize(1..=DEVICES);
        match self.dice.u32(..20) {
            0..5 => self.change(Pace::Urgent).and_then(|()| self.sign(Round::Urgent)),
            5..8 => self.change(Pace::Routine),
            8 => self.change(Pace::Bulk),
            9..12 => self.sign(Round::Routine),
            12..17 => self.meet(device),
            17 => self.damage(device),
            _ => self.pause(),
        }
    }

    fn pass(&mut self, time_s: f64) -> Result<()> {
        let Self { world, auditor, .. } = self;
        world.pass((time_s * SECOND_US as f64) as u64, &mut |number, station, at_us| {
            auditor.audit(number, station, at_us)
        })?;
        (1..=DEVICES).try_for_each(|number| auditor.audit(number, &mut world.stations[number], world.at_us))
    }

    fn change(&mut self, pace: Pace) -> Result<()> {
        let (count, is_addition) = (self.dice.log_uniform(1.0..=3000.0) as usize, !self.dice.one_in(3));
        let mut ids = Vec::from_iter((0..count).map(|_| id(self.dice.u32(..POOL))));
        ids.extend(self.dice.choice(&self.auditor.recent).cloned());
        self.auditor.recent.extend(ids.iter().take(2).cloned());
        self.auditor.oracle.note_change(pace, is_addition, &ids);
        self.world.record(pace, is_addition, ids)?;
        self.pass(0.1)
    }

    fn sign(&mut self, round: Round) -> Result<()> {
        let made = self.world.sign(round)?;
        self.auditor.oracle.note_round(round == Round::Routine, &made, self.world.at_us);
        self.pass(0.1)
    }

    /// A contact that may be too short, and in which the device's disk may stop, fail or be full.
    fn meet(&mut self, device: usize) -> Result<()> {
        let (other, accident) = (if self.dice.bool() { OFFICE } else { 1 + device % DEVICES }, self.dice.u32(..8));
        let (disk, operation) = (self.world.stations[device].disk.clone(), self.dice.u64(..120));
        match accident {
            0 | 1 => disk.stop_after(operation),
            2 => disk.fail_after(operation, self.dice.u64(1..4)),
            3 => disk.set_full(true),
            _ => {}
        }
        let time_s = if self.dice.one_in(4) {
            self.world.listen(device);
            self.dice.log_uniform(2.0..=300.0)
        } else {
            let mut medium = Medium { loss: self.dice.uniform(0.0..=0.3), ..WIRE };
            medium.config.rate_bps = self.dice.log_uniform(2e4..=1e7) as u64;
            self.world.connect([device, other], medium);
            self.dice.log_uniform(0.05..=20.0)
        };
        self.pass(time_s)?;
        self.world.disconnect(device);
        disk.heal();
        disk.set_full(false);
        if accident > 2 { Ok(()) } else { self.restart(device, accident == 0, false) }
    }

    fn restart(&mut self, device: usize, cuts_power: bool, may_lose: bool) -> Result<()> {
        let (at_us, name, station) = (self.world.at_us, &self.world.name, &mut self.world.stations[device]);
        let active = |station: &Station| {
            let status = station.running.as_ref().map(|running| running.node.status(now(at_us)));
            status.map(|status| Standing::of(&status, name, Version::NONE, at_us).active).unwrap_or_default()
        };
        let before = active(station);
        station.running = None;
        if cuts_power {
            station.disk.power_cut();
        }
        station.start(at_us)?;
        let is_kept = before.iter().zip(active(station)).all(|(before, after)| after >= *before);
        ensure!(is_kept || may_lose, "device {device} has lost {before:?} in a restart");
        self.pass(0.1)
    }

    /// The device finds the damage at once, by a check of its files or at a start.
    fn damage(&mut self, device: usize) -> Result<()> {
        let Station { disk, paths, running, .. } = &mut self.world.stations[device];
        let part = self.dice.pick([Some(self.world.name.clone()), self.world.name.urgent_part()]).context("a part")?;
        match self.dice.u32(..4) {
            0 => disk.remove_tree(&paths.data.join("cache")),
            1 => disk.remove_tree(&paths.active(&part)),
            _ => drop(disk.corrupt_file(&paths.active(&part))),
        }
        if self.dice.bool() {
            return self.restart(device, false, true);
        }
        running.iter_mut().for_each(|running| running.node.scrub(now(self.world.at_us)));
        self.pass(5.0)
    }

    fn pause(&mut self) -> Result<()> {
        let time_s = self.dice.log_uniform(1.0..=2e7);
        if time_s > AWAKE_S {
            self.world.at_us += (time_s * SECOND_US as f64) as u64;
            (1..=DEVICES).try_for_each(|device| self.restart(device, true, false))
        } else {
            self.pass(time_s)
        }
    }

    fn end(&mut self) -> Result<()> {
        self.sign(Round::Routine)?;
        (1..=DEVICES).for_each(|device| self.world.connect([device, OFFICE], WIRE));
        self.pass(120.0)?;
        let truth = BTreeSet::from_iter(self.auditor.oracle.listed().cloned());
        for (number, station) in self.world.stations.iter_mut().enumerate().skip(1) {
            let reader = station.reader(&self.world.name, self.world.at_us).context("it is running")?;
            ensure!(reader.doubt().is_none(), "device {number} cannot tell: {:?}", reader.doubt());
            let ids = reader.ids().context("it has both parts")?.collect::<Result<BTreeSet<_>, _>>()?;
            ensure!(ids == truth, "device {number} differs in {:?}", ids.symmetric_difference(&truth).next());
        }
        Ok(())
    }
}
