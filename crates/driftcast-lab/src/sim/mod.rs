//! The simulator: a whole scenario in virtual time, in one process, with the same record for any number of threads.
//!
//! The `planner` cuts time into windows and each window's devices into parties that cannot affect each other. The
//! `executor` runs parties on many threads, and each `party` carries frames between `station`s.

mod actor;
mod agenda;
mod air;
#[cfg(test)]
mod air_tests;
mod broadcast;
pub mod command;
mod costs;
mod crew;
mod csma;
mod executor;
mod fuse;
mod honest;
mod party;
mod planner;
mod radio;
mod rig;
mod station;

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use driftcast_core::lab::{Memo, NoMemo};
use driftcast_store::FakeDisk;
use rayon::prelude::*;

pub(crate) use self::broadcast::is_beam;
pub use self::costs::Costs;
use self::fuse::{Crashes, Fused};
use self::honest::Honest;
pub use self::rig::{Rig, Story};
use self::station::Station;
use crate::harness::{Attacker, Device, FakeDrive, Setup};
use crate::memo::{JournalSplitter, SharedMemo};
use crate::record::Event;
use crate::scenario::{DeviceId, SECOND_US, Scenario};
use crate::schedule::Schedule;

const MEMO_BUDGET_BYTES: usize = 2_000_000_000;

/// How to run. Only `stops_early`, `counts_beacons` and `deadline` change the record.
#[derive(Clone, Debug)]
pub struct Options {
    pub threads: usize,
    /// Whether to share equal bytes and cache pure functions.
    pub shortcuts: bool,
    /// Devices are grouped afresh for each window of this length.
    pub window_us: u64,
    /// The device whose frames and tasks are printed to standard error.
    pub trace: Option<DeviceId>,
    /// Whether to skip to the end once every device has all its bundles. The totals then mean nothing.
    pub stops_early: bool,
    /// Whether most of the beacons that nobody can hear are only counted. Devices then draw other random numbers.
    pub counts_beacons: bool,
    /// After this moment no new lap is planned, and the run ends with the laps that were.
    pub deadline: Option<Instant>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            threads: 1,
            shortcuts: true,
            window_us: 5 * SECOND_US,
            trace: None,
            stops_early: false,
            counts_beacons: true,
            deadline: None,
        }
    }
}

/// What a run leaves behind.
pub struct Run {
    /// In order of time.
    pub events: Vec<Event>,
    /// By device number.
    pub disks: Vec<FakeDisk>,
    /// The scenario's duration, or less if the deadline passed.
    pub end_us: u64,
}

/// Runs a scenario and returns its record. It fails if a device cannot start, sends too large a frame or panics.
pub fn run(scenario: Arc<Scenario>, options: &Options) -> Result<Vec<Event>> {
    Ok(run_keeping_disks(scenario, options)?.events)
}

fn run_keeping_disks(scenario: Arc<Scenario>, options: &Options) -> Result<Run> {
    let crashes = Crashes::default();
    let run = run_despite_crashes(scenario, options, &crashes, &mut |_| {});
    crashes.check().and(run)
}

/// `progress` is told, now and then, the time that every device has reached.
fn run_despite_crashes(
    scenario: Arc<Scenario>,
    options: &Options,
    crashes: &Crashes,
    progress: &mut dyn FnMut(u64),
) -> Result<Run> {
    let shared = options.shortcuts.then(|| Arc::new(SharedMemo::new(MEMO_BUDGET_BYTES)));
    let memo = shared.clone().map_or::<Arc<dyn Memo>, _>(Arc::new(NoMemo), |shared| shared);
    let schedule = Schedule::load(&scenario)?;
    let mut setup = Setup::new(scenario.clone(), memo)?;
    setup.trace = options.trace;
    let setup = Arc::new(setup);

    let ids: Vec<_> = scenario.roster.ids().collect();
    let disks: Vec<_> = ids.iter().map(|&id| FakeDisk::new(scenario.seed_for(id, "disk", 0))).collect();
    if let Some(shared) = shared {
        let splitter = Arc::new(JournalSplitter(shared));
        disks.iter().for_each(|disk| disk.split_with(splitter.clone()));
    }
    let station = |(&id, disk): (&DeviceId, &FakeDisk)| -> Result<Box<dyn Station>> {
        let name = scenario.roster.name(id);
        if !scenario.is_honest(id) {
            return Ok(Box::new(Fused::new(Attacker::new(setup.clone(), id, schedule.of(id)), name, crashes)));
        }
        let mut device = Device::new(setup.clone(), id, schedule.of(id), Box::new(FakeDrive(disk.clone())));
        device.install().with_context(|| format!("cannot install {name}"))?;
        Ok(Box::new(Fused::new(Honest::new(device, disk.clone(), Costs::of(&scenario, id)), name, crashes)))
    };
    let stations = ids.par_iter().zip(&disks).map(station).collect::<Result<_>>()?;
    progress(0);
    let is_over = |at_us| options.stops_early && setup.goal.is_reached_before(at_us);
    let (events, end_us) = air::carry(&scenario, &schedule, stations, options, &is_over, progress)?;
    Ok(Run { events, disks, end_us })
}
