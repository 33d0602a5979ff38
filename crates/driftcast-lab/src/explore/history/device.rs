//! One device, and the audit of what it shows.

use std::collections::BTreeMap;

use anyhow::Result;
use driftcast_core::Bytes;
use driftcast_core::node::{ClassState, Config};
use driftcast_core::statement::{Release, Trust};
use driftcast_issuer::ClassReport;
use driftcast_store::{Paths, Store};

use super::machine::{Backup, Machine};
use super::oracle::{Held, Oracle, Publication, require};
use super::{DELEGATED_CLASS, Parts};

pub(super) struct Device {
    pub machine: Machine<Held>,
    name: String,
    trust: Trust,
    /// What it must not go back from.
    had: Held,
    /// When it came by each publication that it has, or last started with a loss of memory.
    since_ms: BTreeMap<usize, i64>,
    /// Whether its clock has ever been wrong.
    pub has_erred: bool,
    /// Whether it remembers a time at which its clock was right.
    has_the_time: bool,
    /// Whether its floor was ever lost.
    pub is_floorless: bool,
}

fn paths() -> Paths {
    Paths::beside("/device")
}

impl Device {
    pub fn enrol(number: usize, trust: Trust, true_ms: i64) -> Result<Self> {
        let machine = Machine::new([paths().data, paths().floor]);
        Store::enrol(&machine.disk, &paths(), &trust)?;
        let (name, (had, since_ms)) = (format!("device {number}"), Default::default());
        let mut device =
            Self { machine, name, trust, had, since_ms, has_erred: false, has_the_time: true, is_floorless: false };
        device.restart(true_ms)?;
        Ok(device)
    }

    pub fn restart(&mut self, true_ms: i64) -> Result<()> {
        self.machine.cut_power();
        self.machine.start(true_ms, &paths(), &self.trust, Config::default())
    }

    /// Puts back `parts` of a backup, or with none loses them.
    pub fn restore(&mut self, backup: Option<&Backup<Held>>, parts: Parts, true_ms: i64) -> Result<()> {
        self.machine.restore(backup, parts);
        self.has_the_time &= parts == Parts::Floor || !self.has_erred;
        self.is_floorless |= backup.is_none() && parts != Parts::Data;
        self.since_ms.clear();
        // A floor that is old, and not missing, looks like a good one.
        if backup.is_some() && parts != Parts::Data {
            self.forget();
        }
        self.restart(true_ms)
    }

    /// A device that did not have the time could not tell whether what it heard meanwhile came before its date.
    pub fn regain_the_time(&mut self) {
        if !std::mem::replace(&mut self.has_the_time, true) {
            self.since_ms.values_mut().for_each(|since_ms| *since_ms = i64::MAX);
        }
    }

    /// From now on, holds the device only to what its disk shows.
    pub fn forget(&mut self) {
        let contents = &self.machine.contents;
        self.had = contents.floor.clone();
        for (class, held) in &contents.data {
            self.had.entry(class.clone()).and_modify(|had| *had = *held.max(had)).or_insert(*held);
        }
    }

    fn shown(&self, release: &Release) -> Option<Bytes> {
        self.machine.disk.peek(&paths().active(&release.class))
    }

    /// It has what an issuer that has met it, and raises no alarm, calls current. Without its floor it may still be waiting.
    pub fn check_agrees(&self, report: &ClassReport) -> Result<()> {
        let has = self.had.get(&report.class).map(|(version, _)| *version);
        require(self.is_floorless || has == Some(report.version), "silent", || {
            format!("{} has {has:?}, and no alarm says that it differs from {report:?}", self.name)
        })
    }

    /// After the calm, it has each last publication, with its exact age, and freshly confirmed unless it is a delegate's.
    pub fn check_settled(&self, true_ms: i64, last: &[Publication]) -> Result<()> {
        let classes = self.machine.node().status(self.machine.now(true_ms)).classes;
        last.iter().try_for_each(|Publication { release, bundle, at_ms, .. }| {
            let status = classes.get(&release.class);
            let is_settled = status.is_some_and(|status| {
                status.state == ClassState::Current
                    && status.age_s == Some((true_ms - at_ms) as f64 / 1e3)
                    && (status.confirmed_age_s < Some(90.0) || release.class.as_str() == DELEGATED_CLASS)
            });
            let detail = || format!("{} ends with {status:?}, not {} {}", self.name, release.class, release.version);
            require(is_settled && self.shown(release).as_ref() == Some(bundle), "convergence", detail)
        })
    }

    pub fn audit(&mut self, true_ms: i64, oracle: &Oracle) -> Result<()> {
        let status = self.machine.node().status(self.machine.now(true_ms));
        let found = driftcast_store::inspect_running(&self.machine.disk, &paths())?.state;
        self.machine.contents.data.clear();
        for (class, status) in &status.classes {
            let (name, active) = (format!("{}: {class}", self.name), found.active.iter().find(|it| it.class == *class));
            require(status.version == active.filter(|it| !it.retires).map(|it| it.version), "status", || {
                format!("{name} misreports its version")
            })?;
            let Some(active) = active else { continue };
            let held = (active.version, oracle.check_content(&name, active, self.shown(active))?);
            if let Some(had) = self.had.insert(class.clone(), held) {
                oracle.check_move(&name, had, held, active)?;
            }
            // A retirement leaves nothing in the data by which an old floor could be noticed.
            self.machine.contents.data.extend((!active.retires).then(|| (class.clone(), held)));
            self.machine.contents.floor.insert(class.clone(), held);
            let since_ms = *self.since_ms.entry(held.1).or_insert(true_ms);
            if self.has_the_time {
                oracle.check_ages(&name, status, held.1, since_ms, true_ms)?;
            }
        }
        Ok(())
    }
}
