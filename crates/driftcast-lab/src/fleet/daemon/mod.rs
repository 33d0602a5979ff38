//! A device that is a real `driftcast` process, as the host's event loop sees it.
//!
//! The host plays its modems, through the link for outside programs, so its frames meet the same contacts, losses and
//! floods as any other device's. Whatever may wait for the process happens on the thread of its [`keeper`].

mod keeper;
mod modem;
mod observer;
pub mod operator;
pub mod program;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};

use anyhow::{Result, anyhow, ensure};
use driftcast_core::parcel::Parcel;

use self::keeper::{Keeper, Order};
use self::modem::Modem;
use self::program::Program;
use super::Input;
use super::clock::Clock;
use crate::harness::{Floods, NEVER, Setup, Tally};
use crate::record::{Event, EventKind, Totals};
use crate::scenario::{Action, DeviceId, Scenario, seconds};
use crate::schedule::{Itinerary, Port};

pub struct Daemon {
    setup: Arc<Setup>,
    pub program: Arc<Program>,
    ports: Vec<Port>,
    /// By port. There is none while the process is starting, or where the port belongs to another issuer machine.
    modems: Vec<Option<Modem>>,
    /// Scheduled stops with their causes, and the starts that end them.
    script: VecDeque<(u64, Option<Action>)>,
    /// How many stops have not been matched by a start.
    holds: u32,
    keeper: Option<(Sender<Order>, JoinHandle<()>)>,
    reports: (Sender<Report>, Receiver<Report>),
    tally: Tally,
    floods: Floods,
    /// What the process has counted, in all of its starts.
    counted: Totals,
    /// Frames that were dropped because the process was too far behind in reading.
    pub overflowed_frames: u64,
    events: Vec<Event>,
    parcels: Vec<Parcel>,
}

/// What other threads find out about a daemon.
enum Report {
    Attached(Vec<Option<Modem>>),
    Event(Event),
    Counted(Totals),
    /// What the issuer has published, for the hostile devices.
    Published(Parcel),
}

/// Sends reports to a [`Daemon`], and has the event loop look at them.
#[derive(Clone)]
pub struct Reporter {
    name: String,
    slot: usize,
    reports: Sender<Report>,
    inbox: Sender<Input>,
}

/// Refuses what only an emulated device can be made to suffer.
pub fn check(scenario: &Scenario, id: DeviceId) -> Result<()> {
    let name = scenario.roster.name(id);
    ensure!(scenario.is_honest(id), "{name} is hostile, so it cannot be a real daemon");
    ensure!(!scenario.has_rollouts(), "{name} is a real daemon, so the scenario cannot stage or schedule a bundle");
    let faults = scenario.faults(id);
    if id == DeviceId::ISSUER {
        ensure!(faults.is_empty(), "a real issuer takes no scheduled faults; stop its machine instead");
        ensure!(scenario.spec.rotations.is_empty(), "the fleet cannot rotate the keys of a real issuer");
    }
    let is_possible = faults.iter().all(|fault| matches!(fault.action, Action::Kill | Action::Pause | Action::Wipe));
    ensure!(is_possible, "{name} is a real daemon, so its scheduled faults can only be kill, pause and wipe");
    Ok(())
}

impl Daemon {
    /// `events` are those of its installation.
    pub fn new(setup: Arc<Setup>, program: Program, itinerary: &Itinerary, events: Vec<Event>) -> Self {
        let faults = setup.scenario.faults(program.id).iter();
        Self {
            script: faults.flat_map(|fault| [(fault.at_us, Some(fault.action)), (fault.until_us, None)]).collect(),
            setup,
            program: Arc::new(program),
            ports: itinerary.ports.clone(),
            modems: Vec::new(),
            holds: 1,
            keeper: None,
            reports: mpsc::channel(),
            tally: Tally::new(itinerary.ports.len()),
            floods: Floods::new(&itinerary.floods),
            counted: Totals::default(),
            overflowed_frames: 0,
            events,
            parcels: Vec::new(),
        }
    }

    /// Starts the process. Scheduled faults that are already past do no harm, but one that is in force keeps it down.
    pub fn launch(&mut self, now_us: u64, clock: Clock, slot: usize, inbox: Sender<Input>) -> Reporter {
        let name = self.setup.scenario.roster.name(self.program.id).to_owned();
        let reporter = Reporter { name, slot, reports: self.reports.0.clone(), inbox };
        let link =
            |port: &Port| self.program.has_link(port.link).then(|| self.setup.link_config(self.program.id, *port));
        let keeper = Keeper::new(self.program.clone(), self.ports.iter().map(link).collect(), clock, reporter.clone());
        let (orders, taken) = mpsc::channel();
        self.keeper = Some((orders, thread::spawn(move || keeper.run(&taken))));
        while let Some((_, cause)) = self.script.pop_front_if(|(at_us, _)| *at_us <= now_us && now_us > 0) {
            self.holds = if cause.is_some() { self.holds + 1 } else { self.holds - 1 };
        }
        self.start();
        reporter
    }

    pub fn is_running(&self) -> bool {
        self.holds == 0
    }

    /// Takes in the other threads' reports, and says when to call [`Self::wake`].
    pub fn tend(&mut self) -> u64 {
        while let Ok(report) = self.reports.1.try_recv() {
            match report {
                Report::Attached(modems) => self.modems = modems,
                Report::Event(event) => self.events.push(event),
                Report::Counted(totals) => self.counted = totals,
                Report::Published(parcel) => self.parcels.push(parcel),
            }
        }
        self.modems.iter_mut().flatten().for_each(Modem::tend);
        let floods_us = if self.is_running() { self.floods.due_us() } else { NEVER };
        self.script.front().map_or(NEVER, |(at_us, _)| *at_us).min(floods_us)
    }

    pub fn wake(&mut self, now_us: u64) {
        match self.script.pop_front_if(|(at_us, _)| *at_us <= now_us) {
            Some((_, Some(cause))) => self.stop(now_us, cause),
            Some((_, None)) => self.start(),
            None if self.is_running() => {
                self.floods.come_and_go(&self.setup, self.program.id, &self.ports, now_us);
                self.pour_floods(now_us, false);
            }
            None => {}
        }
    }

    /// The scheduled faults that fell due meanwhile become one with the pause, as in the scenario as it ran.
    pub fn note_pause(&mut self, from_us: u64, until_us: u64) {
        self.stop(from_us, Action::Pause);
        while self.script.front().is_some_and(|(at_us, _)| *at_us <= until_us) {
            self.wake(until_us);
        }
        self.start();
    }

    /// Stops the process until a matching [`Self::start`].
    fn stop(&mut self, at_us: u64, cause: Action) {
        if self.is_running() {
            let device = self.setup.scenario.roster.name(self.program.id).to_owned();
            self.events.push(Event { t: seconds(at_us), device, kind: EventKind::Stopped { cause } });
        }
        self.holds += 1;
        self.order(Order::Stop(cause));
    }

    fn start(&mut self) {
        self.holds -= 1;
        if self.is_running() {
            self.order(Order::Start);
        }
    }

    pub fn receive(&mut self, now_us: u64, port: usize, frame: &[u8], from_hostile: bool) {
        let Some(Some(modem)) = self.modems.get(port).filter(|_| self.holds == 0) else { return };
        self.overflowed_frames += u64::from(!modem.hear(frame));
        self.tally.received(port, frame);
        if from_hostile {
            self.tally.hostile_frames += 1;
        } else {
            self.floods.overhear(now_us, port, frame);
            self.pour_floods(now_us, true);
        }
    }

    pub fn has_frame(&self, port: usize) -> bool {
        self.is_running() && self.modems.get(port).is_some_and(|modem| modem.as_ref().is_some_and(Modem::has_frame))
    }

    pub fn take_frame(&mut self, port: usize) -> Option<Vec<u8>> {
        self.modems.get_mut(port)?.as_mut()?.take_frame()
    }

    pub fn sent(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        self.floods.overhear(now_us, port, frame);
        self.tally.sent(port, frame, 1);
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    pub fn take_parcels(&mut self) -> Vec<Parcel> {
        std::mem::take(&mut self.parcels)
    }

    pub fn totals(&self) -> Totals {
        let mut totals = self.tally.totals(&self.setup.scenario, &self.ports);
        totals.add(&self.counted);
        totals
    }

    /// Records the final status, and ends the process.
    pub fn end(&mut self) -> Result<()> {
        if let Some((orders, keeper)) = self.keeper.take() {
            drop(orders);
            keeper.join().map_err(|_| anyhow!("the thread that keeps a daemon panicked"))?;
        }
        self.tend();
        Ok(())
    }

    fn order(&self, order: Order) {
        if let Some((orders, _)) = &self.keeper {
            // A keeper that has panicked is found at the end.
            orders.send(order).ok();
        }
    }

    fn pour_floods(&mut self, now_us: u64, provoked: bool) {
        self.floods.volley(&self.setup, now_us, provoked, |port, frame| {
            if let Some(Some(modem)) = self.modems.get(port) {
                let is_heard = modem.hear(frame);
                self.tally.hostile_frames += u64::from(is_heard);
                self.overflowed_frames += u64::from(!is_heard);
            }
        });
    }
}

impl Reporter {
    fn report(&self, report: Report) {
        // Nobody listens once the run is over.
        self.reports.send(report).ok();
        self.nudge();
    }

    fn record(&self, at_us: u64, kind: EventKind) {
        self.report(Report::Event(Event { t: seconds(at_us), device: self.name.clone(), kind }));
    }

    fn trouble(&self, at_us: u64, error: &anyhow::Error) {
        self.record(at_us, EventKind::Trouble { message: format!("{error:#}") });
    }

    fn nudge(&self) {
        self.inbox.send(Input::Daemon { slot: self.slot }).ok();
    }
}
