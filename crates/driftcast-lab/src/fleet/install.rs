//! Gives each of a host's devices its directory, or finds the one that an earlier life left.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use driftcast_store::disk::if_present;
use rayon::prelude::*;

use super::Args;
use super::daemon::Daemon;
use super::daemon::program::Program;
use super::drive::RealDrive;
use super::linked_disk::LinkedDisk;
use super::placement::{HostId, Placement};
use super::slot::{Honest, Occupant, Slot};
use super::workers::DISK_THREADS;
use crate::harness::{Attacker, Device, Setup};
use crate::scenario::DeviceId;
use crate::schedule::Schedule;

/// What the devices' directories hold when the host starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Contents {
    Preinstalled,
    /// What an earlier life of this run left.
    Kept,
    /// The run is under way and this machine has nothing, so it may have replaced one whose devices had more.
    Wiped,
}

pub fn in_parallel<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    rayon::ThreadPoolBuilder::new().num_threads(DISK_THREADS).build()?.install(work)
}

pub struct Installer<'a> {
    pub args: &'a Args,
    pub setup: &'a Arc<Setup>,
    pub schedule: &'a Schedule,
    pub placement: &'a Placement,
    pub me: HostId,
    pub daemons: BTreeSet<DeviceId>,
    pub disk: &'a LinkedDisk,
    pub data: PathBuf,
    pub contents: Contents,
}

impl Installer<'_> {
    pub fn run(&self) -> Result<Vec<Slot>> {
        // What was unsynced when the host died has met its real fate.
        if_present(fs::remove_dir_all(self.data.join("ledgers")))?;
        if self.contents != Contents::Kept {
            if_present(fs::remove_dir_all(self.data.join("devices")))?;
        }
        let devices: Vec<_> = self.placement.devices(self.me).collect();
        let install = |&id: &DeviceId| {
            self.slot(id).with_context(|| format!("cannot install {}", self.setup.scenario.roster.name(id)))
        };
        // The first two fill the cache of pure work, which the others would otherwise all do at once.
        let (first, others) = devices.split_at(devices.len().min(2));
        let mut slots = first.iter().map(install).collect::<Result<Vec<_>>>()?;
        slots.extend(in_parallel(|| others.par_iter().map(install).collect::<Result<Vec<_>>>())?);
        Ok(slots)
    }

    fn slot(&self, id: DeviceId) -> Result<Slot> {
        let (scenario, itinerary) = (&self.setup.scenario, self.schedule.of(id));
        if !scenario.is_honest(id) {
            let attacker = Attacker::new(self.setup.clone(), id, itinerary);
            return Ok(Slot::new(scenario, id, itinerary, Occupant::Hostile(attacker)));
        }
        let [root, ledger] = ["devices", "ledgers"].map(|part| self.data.join(part).join(scenario.roster.name(id)));
        if self.daemons.contains(&id) {
            return Ok(Slot::new(scenario, id, itinerary, Occupant::Daemon(self.daemon(id, root)?.into())));
        }
        let ledger = (!scenario.faults(id).is_empty()).then_some(&*ledger);
        let (drive, switch) = RealDrive::open(self.disk.clone(), root, ledger, scenario.seed_for(id, "drive", 0))?;
        let mut device = Device::new(self.setup.clone(), id, itinerary, Box::new(drive));
        match self.contents {
            Contents::Preinstalled => device.install()?,
            Contents::Wiped => device.install_wiped()?,
            Contents::Kept => {}
        }
        Ok(Slot::new(scenario, id, itinerary, Occupant::Honest(Honest::new(device, switch).into())))
    }

    fn daemon(&self, id: DeviceId, root: PathBuf) -> Result<Daemon> {
        let links = (0..self.setup.scenario.links.len()).filter(|&link| self.placement.host_on(id, link) == self.me);
        let mut used = self.schedule.of(id).ports.iter().map(|port| &self.setup.scenario.links[port.link]);
        if let Some(link) = used.find(|link| link.budget_bytes_per_day.is_some()) {
            bail!("the link {} has a budget, which the fleet cannot give to a real daemon", link.name);
        }
        let program = Program::new(self.setup.clone(), id, &self.args.daemon()?, root, links.collect())?;
        let (mut events, state) = (Vec::new(), self.args.issuer_state.as_deref());
        match (self.contents, id) {
            (Contents::Preinstalled, DeviceId::ISSUER) if self.me == 0 => {
                events = program.install(self.schedule.of(id))?;
                state.map_or(Ok(()), |state| program.share(state))?;
            }
            (Contents::Preinstalled | Contents::Wiped, DeviceId::ISSUER) => program.join(state)?,
            (Contents::Preinstalled, _) => events = program.install(self.schedule.of(id))?,
            (Contents::Wiped | Contents::Kept, _) => {}
        }
        Ok(Daemon::new(self.setup.clone(), program, self.schedule.of(id), events))
    }
}
