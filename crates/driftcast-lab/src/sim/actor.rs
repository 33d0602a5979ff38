//! One simulated device with its radios. All that outlives a window of time is here, and none of it in a channel,
//! so devices can be grouped afresh for each window.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use super::radio::Radio;
use super::station::{NEVER, Station};
use crate::link::{Link, Passage};
use crate::scenario::{DeviceId, Scenario, seconds};
use crate::schedule::{Itinerary, Stay};

/// How often a station may ask to run again at one instant before it counts as stuck.
const MAX_STEPS_AT_ONCE: u32 = 100_000;

pub struct Actor<'a> {
    pub id: DeviceId,
    pub station: Box<dyn Station + 'a>,
    pub hostile: bool,
    /// Whether beacons that nobody can hear may be counted without being made.
    counts_beacons: bool,
    pub radios: Vec<Radio<'a>>,
    /// The stays that have not begun, in order of start.
    ahead: &'a [Stay],
    /// Frames on their way here, in order of arrival.
    inbox: VecDeque<Arrival>,
    /// When it next has something to do, as of the end of the last window that it ran through.
    pub next_us: u64,
    /// The time of the latest step, and how many steps there have been at that time.
    stepped: (u64, u32),
    /// Whether it has already acted for its next step, which then only deals with the medium.
    has_acted: bool,
}

/// An actor in a party, which can lend it to another thread.
pub struct Member<'p, 'a>(Option<&'p mut Actor<'a>>);

impl<'p, 'a> Member<'p, 'a> {
    const LENT: &'static str = "a party touches no actor that it has lent";

    pub fn lend(&mut self) -> &'p mut Actor<'a> {
        self.0.take().expect(Self::LENT)
    }
}

impl<'p, 'a> From<&'p mut Actor<'a>> for Member<'p, 'a> {
    fn from(actor: &'p mut Actor<'a>) -> Self {
        Self(Some(actor))
    }
}

impl<'a> Deref for Member<'_, 'a> {
    type Target = Actor<'a>;

    fn deref(&self) -> &Actor<'a> {
        self.0.as_ref().expect(Self::LENT)
    }
}

impl DerefMut for Member<'_, '_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0.as_mut().expect(Self::LENT)
    }
}

pub struct Arrival {
    pub at_us: u64,
    pub port: u16,
    pub sender: DeviceId,
    pub from_hostile: bool,
    pub passage: Passage,
    pub frame: Arc<[u8]>,
}

impl<'a> Actor<'a> {
    pub fn new(
        scenario: &'a Scenario,
        id: DeviceId,
        itinerary: &'a Itinerary,
        station: Box<dyn Station + 'a>,
        counts_beacons: bool,
    ) -> Self {
        let radios = itinerary.ports.iter().zip(0..);
        Self {
            id,
            station,
            hostile: !scenario.is_honest(id),
            counts_beacons,
            radios: radios.map(|(port, number)| Radio::new(scenario, &scenario.links[port.link], id, number)).collect(),
            ahead: &itinerary.stays,
            inbox: VecDeque::new(),
            next_us: 0,
            stepped: (NEVER, 0),
            has_acted: false,
        }
    }

    /// When the actor next has something to do, at `now_us` or later.
    pub fn due_us(&self, now_us: u64) -> u64 {
        let arrival_us = self.inbox.front().map_or(NEVER, |arrival| arrival.at_us);
        self.station.due_us().min(arrival_us).min(self.medium_due_us()).max(now_us)
    }

    /// When it next enters or leaves a channel, or may have a frame for one.
    fn medium_due_us(&self) -> u64 {
        let mut due_us = self.ahead.first().map_or(NEVER, |stay| stay.start_us);
        for (port, radio) in self.radios.iter().enumerate() {
            due_us = due_us.min(self.poll_at_us(port)).min(radio.loads_at_us());
            due_us = radio.seats.iter().fold(due_us, |due_us, seat| due_us.min(seat.stay.end_us));
        }
        due_us
    }

    pub fn has_arrival(&self, now_us: u64) -> bool {
        !self.has_acted && self.inbox.front().is_some_and(|arrival| arrival.at_us <= now_us)
    }

    pub fn least_latency_us(&self) -> u64 {
        self.radios.iter().map(|radio| radio.link.latency_us).min().unwrap_or(0)
    }

    fn waits_for_turn(&self) -> bool {
        self.radios.iter().any(|radio| radio.waiting.is_some() && radio.csma.is_none())
    }

    /// The last time that nothing its party does from `now_us` on can affect. No frame reaches it sooner than its links'
    /// latency, which is the lookahead of conservative parallel simulation.
    pub fn undisturbed_until_us(&self, now_us: u64) -> u64 {
        if self.waits_for_turn() { now_us } else { self.goes_at_us().min(now_us + self.least_latency_us()) }
    }

    /// Takes its steps from `due_us` up to `last_us`, while the rest of its party is at `now_us`, and returns when it is
    /// next due. It stops where it would touch the medium, or could be disturbed.
    pub fn run_ahead(&mut self, mut due_us: u64, (now_us, last_us): (u64, u64)) -> Result<u64> {
        let (waits_for_turn, last_us) = (self.waits_for_turn(), last_us.min(self.undisturbed_until_us(now_us)));
        while !self.has_acted && due_us <= last_us {
            self.act(due_us)?;
            self.has_acted = waits_for_turn || self.medium_due_us() <= due_us;
            due_us = if self.has_acted { due_us } else { self.due_us(due_us) };
        }
        Ok(due_us)
    }

    /// When carrier sense next lets one of its radios send.
    pub fn goes_at_us(&self) -> u64 {
        self.radios.iter().map(Radio::goes_at_us).min().unwrap_or(NEVER)
    }

    /// When to ask the station for this port's next frame.
    fn poll_at_us(&self, port: usize) -> u64 {
        let radio = &self.radios[port];
        match radio.free_at_us() {
            // A hostile device has nothing to say while it is alone.
            at_us if at_us == NEVER || (self.hostile && radio.seats.is_empty()) => NEVER,
            at_us => at_us.max(self.station.send_at_us(port)),
        }
    }

    pub fn link(&self, stay: &Stay) -> &'a Link {
        self.radios[usize::from(stay.port)].link
    }

    /// Takes the next stay if it has begun.
    pub fn begin_stay(&mut self, now_us: u64) -> Option<Stay> {
        let (&stay, later) = self.ahead.split_first().filter(|(stay, _)| stay.start_us <= now_us)?;
        self.ahead = later;
        Some(stay)
    }

    /// The stays that have begun, and those that will before `until_us`.
    pub fn stays_until(&self, until_us: u64) -> impl Iterator<Item = &Stay> {
        let seated = self.radios.iter().flat_map(|radio| &radio.seats).map(|seat| &seat.stay);
        seated.chain(self.ahead.iter().take_while(move |stay| stay.start_us < until_us))
    }

    /// After a frame that nobody could hear, lets the station count beacons without making them. The run ends at `end_us`.
    pub fn count_beacons(&mut self, now_us: u64, port: usize, frame: &[u8], end_us: u64) {
        if self.counts_beacons && self.radios[port].is_alone_and_unhindered() {
            let next = self.ahead.iter().find(|stay| usize::from(stay.port) == port);
            let heard_at_us = next.map_or(end_us, |stay| stay.start_us);
            self.radios[port].counted_until_us =
                self.station.count_beacons(now_us, port, frame, heard_at_us).unwrap_or(0);
        }
    }

    /// Queues a frame. One that comes by two channels counts once, by the one that loses less.
    pub fn expect(&mut self, arrival: Arrival) {
        let order = |arrival: &Arrival| (arrival.at_us, arrival.port, arrival.sender);
        let place = self.inbox.iter().rposition(|other| order(other) <= order(&arrival));
        match place.map(|place| &mut self.inbox[place]) {
            Some(other) if order(other) == order(&arrival) => {
                other.passage.loss = other.passage.loss.min(arrival.passage.loss);
                other.passage.contact_start_us = other.passage.contact_start_us.min(arrival.passage.contact_start_us);
            }
            _ => self.inbox.insert(place.map_or(0, |place| place + 1), arrival),
        }
    }

    /// Tells a radio that a frame, known by its sender and start, is on the air around it until `end_us`. Returns
    /// whether the radio could receive it. Under carrier sense, frames that overlap there are all lost.
    pub fn sense(&mut self, now_us: u64, port: u16, frame: (DeviceId, u64), end_us: u64) -> bool {
        let csma = self.radios[usize::from(port)].csma.as_mut();
        let is_clear = csma.is_none_or(|csma| csma.sense(now_us, frame, end_us));
        if !is_clear {
            let is_spoilt = |it: &Arrival| it.port == port && it.passage.end_us > now_us && it.sender != frame.0;
            self.inbox.retain(|arrival| !is_spoilt(arrival));
        }
        is_clear
    }

    /// Hands the station each frame that has arrived and gets through, and runs it if it is due.
    pub fn act(&mut self, now_us: u64) -> Result<()> {
        if std::mem::take(&mut self.has_acted) {
            return Ok(());
        }
        self.stepped = (now_us, if self.stepped.0 == now_us { self.stepped.1 + 1 } else { 0 });
        ensure!(self.stepped.1 < MAX_STEPS_AT_ONCE, "it is stuck at {} s: it keeps asking to run", seconds(now_us));
        while let Some(arrival) = self.inbox.pop_front_if(|arrival| arrival.at_us <= now_us) {
            let radio = &mut self.radios[usize::from(arrival.port)];
            if radio.receiver.admits(radio.link, arrival.passage) {
                self.station.receive(arrival.at_us, arrival.port.into(), &arrival.frame, arrival.from_hostile);
            }
        }
        if self.station.due_us() <= now_us {
            self.station.run_due(now_us).with_context(|| format!("at {} s", seconds(now_us)))?;
        }
        Ok(())
    }

    /// Asks the station for a frame, if the radio is free and one may be due. Returns whether a frame has just begun to
    /// compete for the medium. `frame` is only a buffer to reuse.
    pub fn poll(&mut self, now_us: u64, port: usize, frame: &mut Vec<u8>) -> Result<bool> {
        if self.poll_at_us(port) <= now_us {
            frame.clear();
            self.station.poll_frame(now_us, port, frame);
            let (radio, len) = (&mut self.radios[port], frame.len());
            ensure!(len <= radio.link.mtu, "it made a frame of {len} B, more than {} can carry", radio.link.name);
            if len > 0 {
                radio.enqueue(frame);
            }
        }
        Ok(self.radios[port].load(now_us))
    }
}
