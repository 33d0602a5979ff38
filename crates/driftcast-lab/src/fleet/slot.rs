//! One device on a host, with its radios and the state of its tasks.

use std::sync::Arc;

use anyhow::Result;
use driftcast_core::parcel::Parcel;

use super::daemon::Daemon;
use super::drive::Switch;
use super::workers::Workers;
use crate::harness::{Attacker, Device, Finished, NEVER};
use crate::link::Receiver;
use crate::record::{Event, EventKind, Totals};
use crate::scenario::{Action, DeviceId, Scenario};
use crate::schedule::Itinerary;

pub struct Slot {
    pub id: DeviceId,
    pub occupant: Occupant,
    pub radios: Vec<RadioState>,
    /// When the agenda next wakes the device. Other wakings in it are out of date.
    pub wake_us: u64,
}

pub enum Occupant {
    Honest(Box<Honest>),
    Daemon(Box<Daemon>),
    Hostile(Attacker),
}

pub struct RadioState {
    pub link: usize,
    pub may_send: bool,
    pub receiver: Receiver,
    /// The one frame that waits for its turn, and since when.
    pub waiting: Option<(u64, Arc<[u8]>)>,
    /// When it may be asked for its next frame.
    pub free_us: u64,
    /// When the agenda next polls it. Other polls in it are out of date.
    pub poll_us: u64,
}

pub struct Honest {
    pub device: Device,
    switch: Switch,
    /// Results of tasks that a stop cut short. They are handed over after it, so that they reach only the record.
    cut_short: Vec<Finished>,
    /// The host stood still, and the device has yet to carry on.
    frozen_with_host: bool,
}

impl Slot {
    pub fn new(scenario: &Scenario, id: DeviceId, itinerary: &Itinerary, occupant: Occupant) -> Self {
        let radios = itinerary.ports.iter().zip(0..).map(|(port, number)| RadioState {
            link: port.link,
            may_send: scenario.links[port.link].may_send(id),
            receiver: Receiver::new(scenario.seed_for(id, "loss", number)),
            waiting: None,
            free_us: 0,
            poll_us: NEVER,
        });
        Self { id, occupant, radios: radios.collect(), wake_us: NEVER }
    }

    pub fn honest(&mut self) -> Option<&mut Honest> {
        if let Occupant::Honest(honest) = &mut self.occupant { Some(honest) } else { None }
    }

    pub fn is_running(&self) -> bool {
        match &self.occupant {
            Occupant::Honest(honest) => honest.device.is_running(),
            Occupant::Daemon(daemon) => daemon.is_running(),
            Occupant::Hostile(_) => true,
        }
    }

    /// Starts the device's new tasks, and says when to call [`Self::wake`].
    pub fn tend(&mut self, now_us: u64, slot: usize, workers: &mut Workers) -> u64 {
        match &mut self.occupant {
            Occupant::Honest(honest) => honest.tend(now_us, slot, workers),
            Occupant::Daemon(daemon) => daemon.tend(),
            Occupant::Hostile(_) => NEVER,
        }
    }

    pub fn wake(&mut self, now_us: u64, slot: usize, workers: &Workers) -> Result<()> {
        match &mut self.occupant {
            Occupant::Honest(honest) => honest.wake(now_us, slot, workers)?,
            Occupant::Daemon(daemon) => daemon.wake(now_us),
            Occupant::Hostile(_) => {}
        }
        Ok(())
    }

    /// The host stood still for this time, and the device with it.
    pub fn note_pause(&mut self, from_us: u64, until_us: u64) -> Result<()> {
        match &mut self.occupant {
            Occupant::Honest(honest) => honest.note_pause(from_us, until_us)?,
            Occupant::Daemon(daemon) => daemon.note_pause(from_us, until_us),
            Occupant::Hostile(_) => {}
        }
        Ok(())
    }

    /// The new events, and what the issuer has given out.
    pub fn take_news(&mut self) -> (Vec<Event>, Vec<Parcel>) {
        match &mut self.occupant {
            Occupant::Honest(honest) => (honest.device.take_events(), honest.device.take_parcels()),
            Occupant::Daemon(daemon) => (daemon.take_events(), daemon.take_parcels()),
            Occupant::Hostile(_) => Default::default(),
        }
    }

    pub fn totals(&self) -> Option<Totals> {
        match &self.occupant {
            Occupant::Honest(honest) => Some(honest.device.totals()),
            Occupant::Daemon(daemon) => Some(daemon.totals()),
            Occupant::Hostile(_) => None,
        }
    }

    /// Returns the last events. The merge adds up the totals of all lives, from their checkpoints.
    pub fn end(&mut self, now_us: u64) -> Result<Vec<Event>> {
        match &mut self.occupant {
            Occupant::Honest(honest) => honest.device.end(now_us),
            Occupant::Daemon(daemon) => daemon.end()?,
            Occupant::Hostile(_) => {}
        }
        Ok(self.take_news().0.into_iter().filter(|event| !matches!(event.kind, EventKind::Totals(_))).collect())
    }

    pub fn sent(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        match &mut self.occupant {
            Occupant::Honest(honest) => honest.device.sent(now_us, port, frame),
            Occupant::Daemon(daemon) => daemon.sent(now_us, port, frame),
            Occupant::Hostile(_) => {}
        }
    }

    /// When to ask for the port's next frame.
    pub fn send_at_us(&self, port: usize) -> u64 {
        let at_us = match &self.occupant {
            _ if !self.radios[port].may_send => NEVER,
            Occupant::Honest(honest) => honest.device.send_at_us(port),
            Occupant::Daemon(daemon) if daemon.has_frame(port) => 0,
            Occupant::Daemon(_) => NEVER,
            Occupant::Hostile(attacker) => attacker.send_at_us(port),
        };
        at_us.max(self.radios[port].free_us)
    }

    pub fn poll_frame(&mut self, now_us: u64, port: usize, out: &mut Vec<u8>) -> bool {
        match &mut self.occupant {
            Occupant::Honest(honest) => honest.device.poll_frame(now_us, port, out),
            Occupant::Daemon(daemon) => daemon.take_frame(port).map(|frame| *out = frame).is_some(),
            Occupant::Hostile(attacker) => attacker.poll_frame(now_us, port, out),
        }
    }

    pub fn receive(&mut self, now_us: u64, port: usize, frame: &[u8], from_hostile: bool) {
        match &mut self.occupant {
            Occupant::Honest(honest) => honest.device.receive(now_us, port, frame, from_hostile),
            Occupant::Daemon(daemon) => daemon.receive(now_us, port, frame, from_hostile),
            Occupant::Hostile(_) if from_hostile => {}
            Occupant::Hostile(attacker) => attacker.overhear(now_us, port, frame),
        }
    }
}

impl Honest {
    pub fn new(device: Device, switch: Switch) -> Self {
        Self { device, switch, cut_short: Vec::new(), frozen_with_host: false }
    }

    /// The device carries on at once if it can. If it waited for its tasks on a busy host, the next pause might come
    /// first, and it would start once for two faults.
    fn note_pause(&mut self, from_us: u64, until_us: u64) -> Result<()> {
        if !self.frozen_with_host {
            self.device.stop(from_us, Action::Pause)?;
        }
        self.frozen_with_host = !self.device.resume(until_us);
        Ok(())
    }

    fn is_dying(&self, now_us: u64) -> bool {
        self.device.next_stop().is_some_and(|(at_us, cause)| at_us <= now_us && cause != Action::Pause)
    }

    /// Whether the device's next step has to wait for its tasks: a fault must find the files at rest, and a start
    /// must see the files that the node knows of.
    fn is_held(&self, now_us: u64, slot: usize, workers: &Workers) -> bool {
        workers.is_busy(slot) && (self.is_dying(now_us) || !self.device.is_running())
    }

    fn tend(&mut self, now_us: u64, slot: usize, workers: &mut Workers) -> u64 {
        if self.is_dying(now_us) {
            workers.cancel(slot);
            // The record has to name every release that the issuer made, so its tasks run to their end.
            self.switch.set_off(self.device.id() != DeviceId::ISSUER);
        } else {
            while let Some(task) = self.device.poll_task(now_us) {
                workers.add(slot, task);
            }
        }
        match () {
            () if self.is_held(now_us, slot, workers) => NEVER,
            () if self.frozen_with_host => now_us,
            () => self.device.due_us(),
        }
    }

    fn wake(&mut self, now_us: u64, slot: usize, workers: &Workers) -> Result<()> {
        if self.is_held(now_us, slot, workers) {
            return Ok(());
        }
        if self.device.due_us() > now_us {
            // The faults that fell due while the host stood still have all been applied.
            return if std::mem::take(&mut self.frozen_with_host) { self.device.start(now_us) } else { Ok(()) };
        }
        let life = self.device.life();
        self.switch.set_off(false);
        self.device.run_due(now_us)?;
        if self.device.life() != life {
            self.cut_short.drain(..).for_each(|finished| self.device.finish(now_us, finished));
        }
        Ok(())
    }

    pub fn finish(&mut self, now_us: u64, finished: Finished) {
        if self.is_dying(now_us) { self.cut_short.push(finished) } else { self.device.finish(now_us, finished) }
    }
}
