//! A running device: its frames and tasks. How it starts and stops is in [`super::life`].

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::Arc;

use anyhow::Result;
use driftcast_core::node::{self, LinkId, Node};
use driftcast_core::parcel::Parcel;
use driftcast_core::secret::KEY_CLASS;
use driftcast_core::wire::{self, Part};
use driftcast_core::{ClassName, Version, lab};
use driftcast_issuer::Heard;
use driftcast_store::Store;

use super::asker::Asker;
use super::budgets::Budgets;
use super::carrying::Carrying;
use super::clocks::Clocks;
use super::floods::Floods;
use super::home::Home;
use super::publisher::{Outcome, Publisher};
use super::script::{Step, script};
use super::tally::Tally;
use super::task::{Product, Work};
use super::trace::describe;
use super::{Drive, Finished, NEVER, Setup, Task};
use crate::record::{Digest, Event, EventKind, Totals};
use crate::scenario::{DeviceId, List, seconds};
use crate::schedule::{Itinerary, Port};

/// A beacon that is made stands for one part in this many of those that are left until the next contact. So the last ones
/// are all made, and the contact finds the node with a nonce of the usual age, and at any point between two beacons.
const COUNTED_PARTS: u64 = 8;

/// An honest device, or the issuer. Times are scenario microseconds, and ports are those of its itinerary.
///
/// After each call that may change something, a driver takes [`Self::poll_task`] until it gives `None`, and reads
/// [`Self::due_us`] and [`Self::send_at_us`] again.
pub struct Device {
    pub(super) setup: Arc<Setup>,
    pub(super) id: DeviceId,
    pub(super) ports: Vec<Port>,
    pub(super) home: Home,
    pub(super) clocks: Clocks,
    pub(super) script: VecDeque<(u64, Step)>,
    /// The program, unless the device is down. A paused one is in `frozen`.
    pub(super) program: Option<Box<Program>>,
    pub(super) frozen: Option<Box<Program>>,
    /// How many stops have not been matched by a start.
    pub(super) holds: u32,
    pub(super) life: u32,
    pub(super) publisher: Option<Box<Publisher>>,
    pub(super) tally: Tally,
    /// The counters of the nodes of earlier lives.
    pub(super) earlier: Totals,
    floods: Floods,
    budgets: Budgets,
    events: Vec<Event>,
    parcels: Vec<Parcel>,
}

pub(super) struct Program {
    pub node: Node,
    pub store: Arc<Store>,
    /// By port.
    pub links: Vec<LinkId>,
    pub carrying: Carrying,
    /// One for each list that the device takes.
    pub askers: Vec<Asker>,
}

impl Device {
    /// A device that is down, and will start at time 0.
    pub fn new(setup: Arc<Setup>, id: DeviceId, itinerary: &Itinerary, drive: Box<dyn Drive>) -> Self {
        Self {
            id,
            ports: itinerary.ports.clone(),
            home: Home::new(id, drive),
            clocks: Clocks { origin_unix_ms: setup.origin_unix_ms, ..Clocks::default() },
            script: script(setup.scenario.faults(id)),
            program: None,
            frozen: None,
            holds: 1,
            life: 0,
            publisher: (id == DeviceId::ISSUER).then(|| Box::new(Publisher::new(&setup))),
            tally: Tally::new(itinerary.ports.len()),
            earlier: Totals::default(),
            floods: Floods::new(&itinerary.floods),
            budgets: Budgets::new(&setup.scenario, &itinerary.ports),
            events: Vec::new(),
            parcels: Vec::new(),
            setup,
        }
    }

    pub fn id(&self) -> DeviceId {
        self.id
    }

    pub fn is_running(&self) -> bool {
        self.program.is_some()
    }

    /// Changes whenever the program ends. Tasks of an earlier life that have not begun must be dropped.
    pub fn life(&self) -> u32 {
        self.life
    }

    /// When [`Self::run_due`] and [`Self::poll_task`] are next needed.
    pub fn due_us(&self) -> u64 {
        let step_us = self.script.front().map_or(NEVER, |(at_us, _)| *at_us);
        let Some(program) = &self.program else { return step_us };
        let errand_us = self.publisher.as_ref().map_or(NEVER, |publisher| publisher.due_us(&self.clocks));
        let chores_us = errand_us.min(self.floods.due_us()).min(self.budgets.due_us());
        step_us.min(chores_us).min(self.clocks.scenario_us(program.node.wake_at()))
    }

    /// Takes one step of a fault if one is due, so that the driver can drop old tasks before a restart. Otherwise
    /// it wakes the node and pours the floods.
    pub fn run_due(&mut self, now_us: u64) -> Result<()> {
        if let Some((at_us, step)) = self.script.pop_front_if(|(at_us, _)| *at_us <= now_us) {
            return self.take_step(now_us, at_us, step);
        }
        let now = self.clocks.now(now_us);
        let Some(program) = &mut self.program else { return Ok(()) };
        if program.node.wake_at() <= now.uptime {
            lab::with(&self.setup.memo, || program.node.wake(now));
        }
        self.budgets.update(now_us, &self.ports, program);
        if self.floods.due_us() <= now_us {
            self.floods.come_and_go(&self.setup, self.id, &self.ports, now_us);
            self.pour_floods(now_us, false);
        }
        self.take_node_events(now_us);
        Ok(())
    }

    /// A frame that got through. `from_hostile` is only for the record: the node is not told.
    pub fn receive(&mut self, now_us: u64, port: usize, frame: &[u8], from_hostile: bool) {
        let Some(program) = &mut self.program else { return };
        let (now, link) = (self.clocks.now(now_us), program.links[port]);
        let traffic = lab::with(&self.setup.memo, || program.node.receive(now, link, frame));
        self.budgets.receive(self.ports[port], frame.len(), traffic);
        self.tally.received(port, frame);
        self.trace(now_us, || format!("{} <- {}", self.port_name(port), describe(frame)));
        if from_hostile {
            self.tally.hostile_frames += 1;
        } else {
            self.floods.overhear(now_us, port, frame);
            self.pour_floods(now_us, true);
        }
        self.take_node_events(now_us);
    }

    /// When [`Self::poll_frame`] is next worth calling.
    pub fn send_at_us(&self, port: usize) -> u64 {
        let uptime = self.program.as_ref().and_then(|program| program.node.send_at(program.links[port]));
        uptime.map_or(NEVER, |uptime| self.clocks.scenario_us(uptime))
    }

    /// Puts a frame into `out`, and says whether there was one.
    pub fn poll_frame(&mut self, now_us: u64, port: usize, out: &mut Vec<u8>) -> bool {
        out.clear();
        let Some(program) = &mut self.program else { return false };
        self.budgets.update(now_us, &self.ports, program);
        let traffic = program.node.poll_frame(self.clocks.now(now_us), program.links[port], out);
        traffic.is_some_and(|traffic| self.budgets.send(self.ports[port], out.len(), traffic))
    }

    /// Notes that a frame went on the air, whether or not anybody could hear it.
    pub fn sent(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        self.floods.overhear_victim(now_us, port, frame);
        self.tally.sent(port, frame, 1);
        self.trace(now_us, || format!("{} -> {}", self.port_name(port), describe(frame)));
    }

    /// Follows [`Self::sent`] if nobody can hear the port before `heard_at_us`. If the frame was a beacon, it counts some
    /// of the next ones as sent, and returns when the first after those is due.
    pub fn count_beacons(&mut self, now_us: u64, port: usize, frame: &[u8], heard_at_us: u64) -> Option<u64> {
        let program = self.program.as_ref()?;
        let gap_us = program.node.beacon_gap_us(program.links[port])?;
        let until_us = self.script.front().map_or(heard_at_us, |(at_us, _)| heard_at_us.min(*at_us));
        let count = until_us.saturating_sub(now_us).checked_div(COUNTED_PARTS * gap_us)?;
        (count > 0 && matches!(wire::parts(frame).next(), Some(Part::Advert(_)))).then(|| {
            self.tally.sent(port, frame, count);
            self.trace(now_us, || format!("{} -> {count} more beacons, which nobody can hear", self.port_name(port)));
            self.send_at_us(port).saturating_add(count * gap_us).min(until_us)
        })
    }

    pub fn poll_task(&mut self, now_us: u64) -> Option<Task> {
        let program = self.program.as_mut()?;
        let work = match program.node.poll_job() {
            Some(job) => Work::Job(Box::new(job), program.store.clone()),
            None => {
                let errand = self.publisher.as_mut()?.errand(&self.clocks, now_us, &program.node, &*self.home.drive)?;
                Work::Errand(Box::new(errand))
            }
        };
        let task = Task { life: self.life, setup: self.setup.clone(), work };
        self.trace(now_us, || format!("asks for {:?} on {} B", task.kind(), task.bytes()));
        Some(task)
    }

    /// Takes the result of every task that ran. One from an earlier life reaches only the record.
    pub fn finish(&mut self, now_us: u64, finished: Finished) {
        let Finished { kind, bytes, took, .. } = finished;
        self.trace(now_us, || format!("finished {kind:?} on {bytes} B, really in {} us", took.as_micros()));
        let now = self.clocks.now(now_us);
        let program = self.program.as_mut().or(self.frozen.as_mut()).filter(|_| finished.life == self.life);
        match (finished.product, program) {
            (Product::Job(done), Some(program)) => lab::with(&self.setup.memo, || program.node.finish(now, done)),
            (Product::Job(_), None) => {}
            (Product::Errand(outcome), program) => {
                if let (Some(program), Ok(Some(parcel))) = (program, &outcome.parcel) {
                    program.node.import(now, parcel.clone());
                }
                self.finish_errand(now_us, outcome);
            }
        }
        self.note_carrying(now_us);
        self.take_node_events(now_us);
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// What the issuer has given out since the last call. Nothing, unless [`Setup::driver_teaches`].
    pub fn take_parcels(&mut self) -> Vec<Parcel> {
        std::mem::take(&mut self.parcels)
    }

    fn finish_errand(&mut self, now_us: u64, outcome: Outcome) {
        self.publisher.iter_mut().for_each(|publisher| publisher.finish(now_us, &outcome));
        let (asked_us, events) = outcome.events;
        events.into_iter().for_each(|event| self.record(asked_us, event));
        outcome.renewals.into_iter().for_each(|event| self.record(now_us, event));
        match outcome.parcel {
            Ok(None) => {}
            Ok(Some(parcel)) => {
                if self.setup.driver_teaches {
                    self.parcels.push(parcel);
                } else {
                    // Not at this very instant, at which other devices may be running on other threads.
                    self.setup.knowledge.add(now_us + 1, &parcel);
                }
            }
            Err(error) => self.record(now_us, EventKind::Trouble { message: format!("{error:#}") }),
        }
    }

    pub(super) fn note_carrying(&mut self, now_us: u64) {
        let news = self.program.as_mut().map(|program| program.carrying.news(&program.node));
        news.into_iter().flatten().for_each(|event| self.record(now_us, event));
    }

    fn pour_floods(&mut self, now_us: u64, provoked: bool) {
        let (Some(program), now) = (&mut self.program, self.clocks.now(now_us)) else { return };
        self.floods.volley(&self.setup, now_us, provoked, |port, frame| {
            lab::with(&self.setup.memo, || program.node.receive_free(now, program.links[port], frame));
            self.tally.hostile_frames += 1;
        });
    }

    pub(super) fn take_node_events(&mut self, now_us: u64) {
        while let Some(program) = &mut self.program
            && let Some(event) = program.node.poll_event()
        {
            if let Some(publisher) = &mut self.publisher
                && Heard::changes_with(&event)
            {
                publisher.note_news();
            }
            if self.note_list_news(now_us, &event) {
                continue;
            }
            match event {
                // The referee knows only the scenario's classes.
                node::Event::Activated { class, .. } | node::Event::Withdrawn { class }
                    if class.as_str() == KEY_CLASS => {}
                node::Event::Learned { release } if release.is_keys() => {}
                node::Event::Activated { class, version } => {
                    // A missing file has the hash of nothing, which no referee accepts.
                    let sha256 = self.active_digest(&class).unwrap_or(Digest([0; 32]));
                    self.record(now_us, EventKind::Activated { class: class.into(), version: version.0, sha256 });
                }
                node::Event::Withdrawn { class } | node::Event::Retired { class } => {
                    self.record(now_us, EventKind::Withdrawn { class: class.into() })
                }
                node::Event::Trouble { message } => self.record(now_us, EventKind::Trouble { message }),
                node::Event::Learned { release } => {
                    let (class, version) = (release.class.to_string(), release.version.0);
                    let urgent = (release.urgent != Version::NONE).then_some(release.urgent.0);
                    self.record(now_us, EventKind::Learned { class, version, urgent });
                }
                node::Event::EditionMinted => self.trace(now_us, || "minted an edition of the fountain"),
                node::Event::Contradicted => self.trace(now_us, || "heard a contradiction"),
                node::Event::Rotated { epoch } => self.trace(now_us, || format!("learned epoch {epoch}")),
            }
        }
    }

    /// Says whether the event is about a list. The record has only the device's answers for those.
    fn note_list_news(&mut self, now_us: u64, event: &node::Event) -> bool {
        let (part, urgent) = match event {
            node::Event::Learned { release } => (&release.class, release.urgent),
            node::Event::Activated { class, .. } | node::Event::Withdrawn { class } => (class, Version::NONE),
            _ => return false,
        };
        let is_its = |list: &List| list.class == *part || Some(&list.class) == part.list_of().as_ref();
        let Some(number) = self.setup.scenario.lists.iter().position(is_its) else { return false };
        let mut askers = self.program.iter_mut().flat_map(|program| &mut program.askers);
        if let Some(asker) = askers.find(|asker| asker.number == number) {
            asker.heard_urgent = asker.heard_urgent.max(part.list_of().map_or(Version::NONE, |_| urgent));
            self.record_answers(now_us);
        }
        true
    }

    pub(super) fn record_answers(&mut self, now_us: u64) {
        let Some(program) = self.program.as_mut().filter(|program| !program.askers.is_empty()) else { return };
        let (status, lists) = (program.node.status(self.clocks.now(now_us)), &self.setup.scenario.lists);
        let ask = |asker: &mut Asker| asker.ask(&lists[asker.number], &status, &*self.home.drive);
        Vec::from_iter(program.askers.iter_mut().map(ask)).into_iter().for_each(|event| self.record(now_us, event));
    }

    /// The hash of what a program on the device would read.
    pub(super) fn active_digest(&self, class: &ClassName) -> Option<Digest> {
        let bytes = self.home.drive.peek(&self.home.paths.active(class))?;
        Some(Digest(lab::sha256(&*self.setup.memo, &bytes)))
    }

    pub(super) fn record(&mut self, at_us: u64, kind: EventKind) {
        self.setup.goal.note(&self.setup.scenario, self.id, at_us, &kind);
        let event = Event { t: seconds(at_us), device: self.setup.scenario.roster.name(self.id).to_owned(), kind };
        self.trace(at_us, || serde_json::to_string(&event.kind).unwrap_or_default());
        self.events.push(event);
    }

    pub(super) fn trace<T: Display>(&self, now_us: u64, words: impl FnOnce() -> T) {
        if self.setup.trace == Some(self.id) {
            eprintln!("{:.6} {}", seconds(now_us), words());
        }
    }

    fn port_name(&self, port: usize) -> String {
        let (scenario, Port { link, peer }) = (&self.setup.scenario, self.ports[port]);
        let link = &scenario.links[link].name;
        peer.map_or_else(|| link.clone(), |peer| format!("{link}:{}", scenario.roster.name(peer)))
    }
}
