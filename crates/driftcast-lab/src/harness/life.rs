//! How a [`Device`] is installed, starts, suffers faults and ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use driftcast_core::lab;
use driftcast_core::node::Node;
use driftcast_core::storage::Storage;
use driftcast_issuer::Issuer;
use driftcast_store::{Store, settle};

use super::Device;
use super::asker::Asker;
use super::carrying::Carrying;
use super::device::Program;
use super::script::Step;
use crate::record::{EventKind, Held, Totals};
use crate::scenario::{Action, SECOND_US};

const MAX_UPTIME_LEAD_US: u64 = 1000 * SECOND_US;

impl Device {
    /// Enrols the device on its empty drive, and gives it the preinstalled bundles as an import would.
    pub fn install(&mut self) -> Result<()> {
        let setup = self.setup.clone();
        if self.publisher.is_some() {
            self.home.write_tree(&setup.issuer_files)?;
            setup.preinstalled.iter().for_each(|published| self.record(0, published.clone()));
        }
        Store::enrol(&*self.home.drive.disk(), &self.home.paths, &setup.trust)?;
        let (mut program, now) = (self.open(0)?, self.clocks.now(0));
        lab::with(&setup.memo, || program.node.import(now, setup.preinstall.clone()));
        lab::with(&setup.memo, || settle(&mut program.node, &*program.store, now));
        program.node.flush(now);
        lab::with(&setup.memo, || settle(&mut program.node, &*program.store, now));
        Ok(())
    }

    /// Gives an empty drive only what a `wipe` would leave, as on a machine that replaces another.
    pub fn install_wiped(&mut self) -> Result<()> {
        if self.publisher.is_some() {
            self.home.write_tree(&self.setup.issuer_files)?;
        }
        Ok(self.home.harm(Action::Wipe, 0, 0)?)
    }

    /// Starts in mid-run, on the drive that an earlier process left. The faults that it missed do no harm, but
    /// clocks stay stepped, and a stop that is still in force keeps it down. `published` has what [`EventKind::deed`] gave.
    pub fn rejoin(&mut self, now_us: u64, published: &BTreeSet<(usize, usize)>) -> Result<()> {
        self.publisher.iter_mut().for_each(|publisher| publisher.rejoin(now_us, published));
        self.holds += 1;
        while let Some((at_us, step)) = self.script.pop_front_if(|(at_us, _)| *at_us <= now_us) {
            match step {
                Step::Stop(_) => self.holds += 1,
                _ => self.take_step(now_us, at_us, step)?,
            }
        }
        self.start(now_us)
    }

    /// The time and cause of the next fault that stops the device.
    pub fn next_stop(&self) -> Option<(u64, Action)> {
        self.script
            .iter()
            .find_map(|(at_us, step)| if let Step::Stop(cause) = step { Some((*at_us, *cause)) } else { None })
    }

    /// Stops the device until a matching [`Self::start`]. Stops may nest.
    pub fn stop(&mut self, now_us: u64, cause: Action) -> Result<()> {
        self.holds += 1;
        if let Some(program) = self.program.take() {
            self.frozen = Some(program);
            self.record(now_us, EventKind::Stopped { cause });
        }
        if cause != Action::Pause {
            self.earlier = self.node_totals();
            (self.frozen, self.life) = (None, self.life + 1);
            self.publisher.iter_mut().for_each(|publisher| publisher.stop());
        }
        let seed = self.setup.scenario.seed_for(self.id, "harm", now_us);
        self.home.harm(cause, now_us, seed).with_context(|| format!("cannot apply {cause:?}"))
    }

    pub fn start(&mut self, now_us: u64) -> Result<()> {
        self.holds = self.holds.saturating_sub(1);
        if self.holds > 0 || self.program.is_some() {
            return Ok(());
        }
        let program = match self.frozen.take() {
            Some(program) => program,
            None => self.boot(now_us)?,
        };
        let (active, _) = self.held(now_us, &program);
        self.carry_on(now_us, program, active);
        Ok(())
    }

    /// Ends a pause while the device's tasks are still running, and says whether it could. It cannot if a fault has
    /// fallen due, or if an activation has reached the disk and not yet the node.
    pub fn resume(&mut self, now_us: u64) -> bool {
        let is_free = self.holds == 1 && self.script.front().is_none_or(|(at_us, _)| *at_us > now_us);
        let Some(program) = self.frozen.take_if(|_| is_free) else { return false };
        let (active, node_agrees) = self.held(now_us, &program);
        if node_agrees {
            self.holds = 0;
            self.carry_on(now_us, program, active);
        } else {
            self.frozen = Some(program);
        }
        node_agrees
    }

    /// The active files with the node's versions of them, and whether the node knows each by the same hash.
    fn held(&self, now_us: u64, program: &Program) -> (BTreeMap<String, Held>, bool) {
        let status = program.node.status(self.clocks.now(now_us));
        let (mut active, mut node_agrees) = (BTreeMap::new(), true);
        for class in &self.setup.classes {
            let (report, digest) = (status.classes.get(class), self.active_digest(class));
            let cipher = report.and_then(|report| report.cipher(class, &program.store.secrets())).unwrap_or_default();
            node_agrees &= report.and_then(|report| report.sha256.clone())
                == digest.map(|digest| hex::encode(cipher.hash(digest.0)));
            // A file that the node does not own up to has no version, and the referee will say so.
            let version = report.and_then(|report| report.version).unwrap_or_default().0;
            active.extend(digest.map(|sha256| (class.to_string(), Held { version, sha256 })));
        }
        (active, node_agrees)
    }

    fn carry_on(&mut self, now_us: u64, mut program: Box<Program>, active: BTreeMap<String, Held>) {
        // The end of a pause is a start too, and the record must show all that the device then holds.
        program.carrying = Carrying::default();
        self.program = Some(program);
        self.record(now_us, EventKind::Started { active });
        self.note_carrying(now_us);
        self.record_status(now_us);
        self.take_node_events(now_us);
    }

    /// Records the final status and the totals.
    pub fn end(&mut self, now_us: u64) {
        self.record_status(now_us);
        self.record(now_us, EventKind::Totals(Box::new(self.totals_until(now_us))));
    }

    /// Over all starts so far.
    pub fn totals(&self) -> Totals {
        self.totals_until(self.setup.scenario.duration_us)
    }

    fn totals_until(&self, end_us: u64) -> Totals {
        let mut totals = self.tally.totals(&self.setup.scenario, &self.ports);
        totals.peak_stored_bytes = self.home.drive.peak_bytes();
        totals.add(&self.node_totals());
        let end = self.clocks.now(end_us);
        let coverage = self.program.as_ref().and_then(|program| program.node.coverage(end, &Default::default()));
        totals.extra.extend(coverage.map(|coverage| ("coverage".to_owned(), serde_json::json!(coverage))));
        totals
    }

    pub(super) fn take_step(&mut self, now_us: u64, at_us: u64, step: Step) -> Result<()> {
        self.trace(now_us, || format!("{step:?}"));
        match step {
            Step::Start => self.start(now_us)?,
            Step::Stop(cause) => self.stop(now_us.max(at_us), cause)?,
            Step::Snapshot { for_us } => self.home.snapshot(for_us)?,
            Step::SetFull(full) => self.home.drive.set_full(full)?,
            Step::MoveClock { by_ms } => {
                self.clocks.wall_error_ms += by_ms;
                let now = self.clocks.now(now_us);
                self.program.iter_mut().chain(&mut self.frozen).for_each(|program| program.node.wake(now));
                self.take_node_events(now_us);
            }
        }
        Ok(())
    }

    fn boot(&mut self, now_us: u64) -> Result<Box<Program>> {
        let mut program = self.open(now_us)?;
        let now = self.clocks.now(now_us);
        if self.setup.scenario.group(self.id).is_some_and(|group| group.is_on_battery) {
            program.node.run_on_battery(now);
        }
        if self.setup.scenario.has_rollouts() && self.publisher.is_none() {
            self.record(now_us, EventKind::Drew { draw: self.setup.scenario.draw(self.id).into() });
        }
        let add_link = |port: &_| program.node.add_link(now, self.setup.link_config(self.id, *port));
        program.links = self.ports.iter().map(add_link).collect();
        if let (Some(publisher), Some(paths)) = (&mut self.publisher, &self.home.issuer) {
            publisher.start(Issuer::open(self.home.drive.disk(), &paths.dir)?);
        }
        Ok(program)
    }

    fn open(&mut self, now_us: u64) -> Result<Box<Program>> {
        let (setup, config) = (&self.setup, self.setup.node_config(self.id));
        super::secrets::give_key(&setup.scenario, self.id, &*self.home.drive.disk(), &self.home.paths)?;
        let (store, mut recovered) = lab::with(&setup.memo, || {
            Store::open(self.home.drive.disk(), &self.home.paths, &setup.trust, config.storage_cap_bytes)
        })?;
        // A simulated device's wall clock runs on while the power is off.
        recovered.boot.has_hardware_clock = true;
        let mut rng =
            fastrand::Rng::with_seed(setup.scenario.seed_for(self.id, "start", now_us) ^ u64::from(self.life));
        self.clocks.uptime_lead_us = rng.u64(..MAX_UPTIME_LEAD_US);
        let mut node =
            lab::with(&setup.memo, || Node::restore_as(config, recovered, rng.u64(..), self.clocks.now(now_us)));
        if setup.scenario.group(self.id).is_some_and(|group| group.kind == crate::scenario::Kind::Roadside) {
            node.start_counting(self.clocks.now(now_us));
        }
        let taken =
            setup.scenario.lists.iter().enumerate().filter(|it| setup.scenario.takes(self.id, it.1.class.as_str()));
        let askers = taken.map(|(number, list)| Asker::new(number, list)).collect();
        Ok(Box::new(Program { node, store: Arc::new(store), links: Vec::new(), carrying: Carrying::default(), askers }))
    }

    fn record_status(&mut self, now_us: u64) {
        self.record_answers(now_us);
        let Some(program) = &self.program else { return };
        let (status, setup) = (program.node.status(self.clocks.now(now_us)), self.setup.clone());
        for class in
            setup.classes.iter().filter(|class| setup.scenario.takes(self.id, class.as_str())).collect::<Vec<_>>()
        {
            let report = status.classes.get(class);
            let version = report.and_then(|report| report.version).map(|version| version.0);
            let age_s = report.and_then(|report| report.age_s);
            self.record(now_us, EventKind::Status { class: class.to_string(), version, age_s });
        }
    }

    /// What the node itself has counted, in this life and the earlier ones.
    fn node_totals(&self) -> Totals {
        let mut totals = self.earlier.clone();
        if let Some(program) = self.program.as_ref().or(self.frozen.as_ref()) {
            let counters = serde_json::json!(program.node.counters());
            totals.add(&Totals {
                signature_checks: program.node.counters().signature_checks,
                peak_stored_bytes: program.store.usage().peak_bytes,
                extra: [("counters".to_owned(), counters)].into(),
                ..Totals::default()
            });
        }
        totals
    }
}
