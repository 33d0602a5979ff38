//! One host's event loop: takes each step when the real clock reaches it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::Input;
use super::air::{Air, Booking, Radio, RemoteFrame, STALE_US};
use super::clock::Clock;
use super::health::{self, Health, SLACK_US};
use super::linked_disk::LinkedDisk;
use super::log::{Checkpoint, Line, Log, MARK_EVERY};
use super::network::Network;
use super::slot::{Occupant, Slot};
use super::workers::{self, Workers};
use crate::harness::{NEVER, Setup, TaskKind};
use crate::link::Passage;
use crate::record::{Event, EventKind};
use crate::scenario::{DeviceId, seconds};

/// A host that takes no step for this long, in real time, was paused.
const STALL: Duration = Duration::from_secs(2);
const CHECKPOINT_EVERY: Duration = Duration::from_secs(10);
/// How long a radio rests when it has said that it has a frame and has none, or is hostile and alone.
const REST_US: u64 = 5_000;

enum Step {
    Wake(usize),
    Poll(usize, u16),
    Deliver { sender: DeviceId, hearers: Vec<(Radio, Passage)>, frame: Arc<[u8]> },
    Take(Input),
}

/// All that a host needs to run.
pub struct Parts {
    pub setup: Arc<Setup>,
    /// In order of device.
    pub slots: Vec<Slot>,
    pub air: Air,
    pub disk: LinkedDisk,
    pub network: Network,
    pub workers: Workers,
    pub inbox: Receiver<Input>,
    pub log: Log,
    pub clock: Clock,
}

pub struct Host {
    parts: Parts,
    /// By time, then by the order in which they were added.
    agenda: BTreeMap<(u64, u64), Step>,
    added: u64,
    /// The time of the latest step. It trails the real clock by at most [`SLACK_US`].
    now_us: u64,
    health: Health,
    began: Instant,
    cpu_before_s: f64,
    frame: Vec<u8>,
    /// The start of this life, or the end of its last pause. No frame that began earlier can be heard.
    listening_since_us: u64,
}

impl Host {
    /// The devices have started, at `now_us`.
    pub fn new(parts: Parts, now_us: u64) -> Self {
        let daemons = parts.slots.iter().filter(|slot| matches!(slot.occupant, Occupant::Daemon(_))).count();
        let health = Health { devices: parts.slots.len(), daemons, ..Health::default() };
        let (began, cpu_before_s) = (Instant::now(), health::usage().0);
        Self {
            parts,
            agenda: BTreeMap::new(),
            added: 0,
            now_us,
            health,
            began,
            cpu_before_s,
            frame: Vec::new(),
            listening_since_us: now_us,
        }
    }

    pub fn run(mut self) -> Result<Health> {
        // Threads and processes inherit the priority, so all others have been started by now.
        workers::go_first();
        (0..self.parts.slots.len()).for_each(|slot| self.tend(slot));
        let (clock, end_us) = (self.parts.clock, self.parts.setup.scenario.duration_us);
        let [stall_us, mark_every_us, checkpoint_every_us] =
            [STALL, MARK_EVERY, CHECKPOINT_EVERY].map(|real| clock.span_us(real));
        let (mut looked_us, mut mark_us, mut checkpoint_us) = (clock.now_us(), 0, 0);
        while !self.parts.log.has_failed() {
            let real_us = clock.now_us();
            if real_us > std::mem::replace(&mut looked_us, real_us) + stall_us {
                self.note_pause(real_us.min(end_us))?;
            }
            while let Ok(input) = self.parts.inbox.try_recv() {
                self.admit(real_us, input);
            }
            if real_us >= mark_us {
                mark_us = real_us + mark_every_us;
                self.parts.network.peers().watch(|line| self.parts.log.add(line));
                self.parts.log.add(Line::Alive(self.now_us.max(real_us.saturating_sub(SLACK_US)).min(end_us)));
            }
            if real_us >= checkpoint_us {
                checkpoint_us = real_us + checkpoint_every_us;
                self.checkpoint();
                self.parts.disk.sweep();
            }
            let flush_us = self.parts.network.flush(real_us);
            let next_us = self.agenda.first_key_value().map_or(NEVER, |((at_us, _), _)| *at_us).min(end_us);
            if next_us > real_us {
                // Oversleeping a little lets one waking serve many steps.
                let nap = clock.until(next_us.min(mark_us).min(flush_us)).max(clock.until(real_us + SLACK_US / 25));
                if let Ok(input) = self.parts.inbox.recv_timeout(nap) {
                    self.admit(clock.now_us(), input);
                }
                continue;
            }
            self.now_us = self.now_us.max(next_us).max(real_us.saturating_sub(SLACK_US));
            if self.now_us >= end_us {
                break;
            }
            self.health.note_step(real_us - next_us);
            if let Some((_, step)) = self.agenda.pop_first() {
                self.take(next_us, step)?;
            }
        }
        self.end()
    }

    fn plan(&mut self, at_us: u64, step: Step) {
        self.added += 1;
        self.agenda.insert((at_us, self.added), step);
    }

    fn admit(&mut self, real_us: u64, input: Input) {
        if let Input::Frame(frame) = &input {
            self.parts.network.frame_taken();
            if real_us.abs_diff(frame.start_us) >= STALE_US || frame.start_us < self.listening_since_us {
                self.health.frames_dropped += 1;
                return;
            }
            return self.plan(frame.start_us, Step::Take(input));
        }
        // A device's tasks follow one another. If each result queued behind a late host's backlog, the device would
        // suffer the lateness once for each of them.
        let backlog_us = self.agenda.first_key_value().map(|((at_us, _), _)| *at_us);
        self.plan(backlog_us.filter(|at_us| at_us + SLACK_US < real_us).unwrap_or(real_us), Step::Take(input));
    }

    fn take(&mut self, due_us: u64, step: Step) -> Result<()> {
        let now_us = self.now_us;
        match step {
            Step::Wake(slot) if self.parts.slots[slot].wake_us == due_us => {
                let Parts { slots, workers, setup, .. } = &mut self.parts;
                let name = setup.scenario.roster.name(slots[slot].id);
                slots[slot].wake_us = NEVER;
                slots[slot].wake(now_us, slot, workers).with_context(|| format!("{name} at {} s", seconds(now_us)))?;
                self.tend(slot);
            }
            Step::Poll(slot, port) if self.parts.slots[slot].radios[usize::from(port)].poll_us == due_us => {
                self.poll(slot, port);
                self.tend(slot);
            }
            Step::Wake(_) | Step::Poll(..) => {}
            Step::Deliver { sender, hearers, frame } => self.deliver(sender, hearers, &frame),
            Step::Take(Input::Frame(frame)) => self.arrive(frame),
            Step::Take(Input::Daemon { slot }) => self.tend(slot),
            Step::Take(Input::Finished { slot, lane, waited, finished }) => {
                self.health.note_task(self.parts.clock.span_us(waited));
                self.parts.slots[slot].honest().context("only honest devices have tasks")?.finish(now_us, *finished);
                self.parts.workers.finished(slot, lane);
                self.tend(slot);
            }
        }
        Ok(())
    }

    /// After anything that may have changed a device: starts its tasks, writes its events and plans its next steps.
    fn tend(&mut self, slot: usize) {
        let (now_us, Parts { slots, workers, log, network, setup, .. }) = (self.now_us, &mut self.parts);
        let wake_us = slots[slot].tend(now_us, slot, workers).max(now_us);
        let (events, parcels) = slots[slot].take_news();
        write_events(log, events);
        for parcel in parcels.iter().filter(|_| !setup.scenario.spec.hostile.is_empty()) {
            network.announce(now_us, parcel.to_bytes().into());
        }
        if wake_us < slots[slot].wake_us {
            slots[slot].wake_us = wake_us;
            self.plan(wake_us, Step::Wake(slot));
        }
        for port in 0..self.parts.slots[slot].radios.len() {
            let state = &self.parts.slots[slot];
            if state.radios[port].waiting.is_none() {
                self.plan_poll(slot, port as u16, state.send_at_us(port).max(now_us));
            }
        }
    }

    fn plan_poll(&mut self, slot: usize, port: u16, at_us: u64) {
        let poll_us = &mut self.parts.slots[slot].radios[usize::from(port)].poll_us;
        if at_us < *poll_us {
            *poll_us = at_us;
            self.plan(at_us, Step::Poll(slot, port));
        }
    }

    /// Gets the radio's next frame unless one is waiting, and sends it if its turn has come.
    fn poll(&mut self, slot: usize, port: u16) {
        let (now_us, index, Parts { slots, air, network, setup, .. }) =
            (self.now_us, usize::from(port), &mut self.parts);
        let state = &mut slots[slot];
        let radio = Radio { device: state.id, port };
        state.radios[index].poll_us = NEVER;
        let (since_us, frame) = match state.radios[index].waiting.take() {
            _ if !state.is_running() => return air.leave(radio),
            Some(waiting) => waiting,
            None if state.send_at_us(index) > now_us => return,
            None => {
                let is_idle = matches!(state.occupant, Occupant::Hostile(_)) && !air.has_company(now_us, radio);
                if is_idle || !state.poll_frame(now_us, index, &mut self.frame) {
                    if state.send_at_us(index) <= now_us {
                        state.radios[index].free_us = now_us + REST_US;
                    }
                    return;
                }
                (now_us, self.frame[..].into())
            }
        };
        let turn_us = air.ask(now_us, radio, since_us);
        if turn_us > now_us {
            state.radios[index].waiting = Some((since_us, frame));
            return self.plan_poll(slot, port, turn_us);
        }
        let link = &setup.scenario.links[state.radios[index].link];
        let sent = air.send(now_us, radio, state.radios[index].link, frame.len());
        state.radios[index].free_us = sent.booking.end_us.max(now_us + link.spacing_us(frame.len()));
        state.sent(now_us, index, &frame);
        network.send(now_us, link.latency_us, radio.device, &sent, &frame);
        self.plan_delivery(radio.device, sent.booking, frame);
    }

    fn arrive(&mut self, frame: RemoteFrame) {
        let is_fresh = self.now_us < frame.start_us + STALE_US;
        match is_fresh.then(|| self.parts.air.arrive(self.now_us, &frame)).flatten() {
            Some(booking) => self.plan_delivery(frame.sender, booking, frame.bytes.into()),
            None => self.health.frames_dropped += 1,
        }
    }

    fn plan_delivery(&mut self, sender: DeviceId, Booking { link, end_us, hearers }: Booking, frame: Arc<[u8]>) {
        if !hearers.is_empty() {
            let at_us = end_us + self.parts.setup.scenario.links[link].latency_us;
            self.plan(at_us.max(self.now_us), Step::Deliver { sender, hearers, frame });
        }
    }

    fn deliver(&mut self, sender: DeviceId, hearers: Vec<(Radio, Passage)>, frame: &[u8]) {
        let from_hostile = !self.parts.setup.scenario.is_honest(sender);
        for (Radio { device, port }, passage) in hearers {
            let Parts { slots, setup, .. } = &mut self.parts;
            let Ok(slot) = slots.binary_search_by_key(&device, |slot| slot.id) else { continue };
            let radio = &mut slots[slot].radios[usize::from(port)];
            if !radio.receiver.admits(&setup.scenario.links[radio.link], passage) {
                self.health.frames_lost_by_scenario += 1;
                continue;
            }
            self.health.frames_delivered += 1;
            slots[slot].receive(self.now_us, port.into(), frame, from_hostile);
            self.tend(slot);
        }
    }

    /// The devices stood still with the host, and the frames that were on their way to them are lost.
    fn note_pause(&mut self, until_us: u64) -> Result<()> {
        let from_us = std::mem::replace(&mut self.now_us, until_us);
        self.listening_since_us = until_us;
        self.parts.log.add(Line::Paused { from_us, until_us });
        for ((at_us, order), step) in std::mem::take(&mut self.agenda) {
            match step {
                Step::Deliver { .. } | Step::Take(Input::Frame(_)) => self.health.frames_dropped += 1,
                Step::Take(_) => drop(self.agenda.insert((at_us.max(until_us), order), step)),
                Step::Wake(_) | Step::Poll(..) => {}
            }
        }
        for slot in 0..self.parts.slots.len() {
            let state = &mut self.parts.slots[slot];
            state.wake_us = NEVER;
            for (port, radio) in (0..).zip(&mut state.radios) {
                (radio.waiting, radio.poll_us) = (None, NEVER);
                self.parts.air.leave(Radio { device: state.id, port });
            }
            state.note_pause(from_us, until_us)?;
            self.tend(slot);
        }
        Ok(())
    }

    fn health(&self) -> Health {
        let (cpu_s, peak_memory_bytes) = health::usage();
        let (real_s, cpu_s) = (self.began.elapsed().as_secs_f64(), cpu_s - self.cpu_before_s);
        let mut health = Health { real_s, cpu_s, peak_memory_bytes, ..self.health.clone() };
        self.parts.network.count(&mut health);
        for slot in &self.parts.slots {
            if let Occupant::Daemon(daemon) = &slot.occupant {
                health.frames_dropped += daemon.overflowed_frames;
            }
        }
        health
    }

    fn checkpoint(&mut self) {
        let (health, t, Parts { slots, setup, log, .. }) = (self.health(), seconds(self.now_us), &mut self.parts);
        let totals = slots.iter().filter_map(|slot| {
            let device = setup.scenario.roster.name(slot.id).to_owned();
            Some(Event { t, device, kind: EventKind::Totals(slot.totals()?.into()) })
        });
        log.checkpoint(Checkpoint { health, totals: totals.collect() });
    }

    fn end(mut self) -> Result<Health> {
        let end_us = self.parts.setup.scenario.duration_us;
        self.now_us = end_us;
        self.finish_publishing();
        for slot in &mut self.parts.slots {
            write_events(&self.parts.log, slot.end(end_us)?);
        }
        self.checkpoint();
        self.parts.log.add(Line::Ended);
        let health = self.health();
        self.parts.log.close().map(|()| health)
    }

    /// A publication that is under way was asked for, and so belongs in the record.
    fn finish_publishing(&mut self) {
        let Parts { slots, workers, inbox, .. } = &mut self.parts;
        let Some(issuer) = slots.first_mut().filter(|slot| slot.id == DeviceId::ISSUER).and_then(Slot::honest) else {
            return;
        };
        workers.cancel(0);
        let planned = std::mem::take(&mut self.agenda).into_values();
        let mut inputs = planned
            .filter_map(|step| if let Step::Take(input) = step { Some(input) } else { None })
            .chain(inbox.iter());
        while workers.is_busy(0)
            && let Some(input) = inputs.next()
        {
            if let Input::Finished { slot: 0, lane, finished, .. } = input {
                workers.finished(0, lane);
                if finished.kind() == TaskKind::Publish {
                    issuer.device.finish(self.now_us, *finished);
                }
            }
        }
    }
}

/// A publication is on disk before any frame of it leaves, or a power cut could hide a release from the referee.
pub fn write_events(log: &Log, events: Vec<Event>) {
    let has_publication =
        events.iter().any(|event| matches!(event.kind, EventKind::Published { .. } | EventKind::Promoted { .. }));
    events.into_iter().for_each(|event| log.add(Line::Device(event)));
    if has_publication {
        log.sync();
    }
}
