//! One simulated device with its radios. All that outlives a window of time is here, and none of it in a channel,
//! so devices can be grouped afresh for each window.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

use super::crew::Home;
use super::station::{Absent, NEVER, Station};
use crate::link::{Link, Passage, Receiver};
use crate::scenario::{DeviceId, Scenario, seconds};
use crate::schedule::{Itinerary, Stay};

/// How often a station may ask to run again at one instant before it counts as stuck.
const MAX_STEPS_AT_ONCE: u32 = 100_000;

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub struct Actor<'a> {
    pub id: DeviceId,
    pub station: Box<dyn Station + 'a>,
    pub hostile: bool,
    pub radios: Vec<Radio<'a>>,
    /// The stays that have not begun, in order of start.
    pub ahead: &'a [Stay],
    /// Frames on their way here, in order of arrival.
    pub inbox: VecDeque<Arrival>,
    /// The end of the last window that the actor ran through.
    pub paused_at_us: u64,
    /// When it next has something to do, as of then.
    pub next_us: u64,
    /// Whether a radio that nobody can hear may go unpolled, and the actor may lag.
    pub takes_shortcuts: bool,
    /// The time of the latest step, and how many steps there have been at that time.
    stepped: (u64, u32),
    /// A frame that has gone on the air, of which the station has not been told.
    pub departure: Option<Departure>,
    /// Where it last caught up.
    pub home: Home,
}

pub struct Departure {
    pub at_us: u64,
    pub port: usize,
    pub frame: Arc<[u8]>,
    pub in_company: bool,
}

/// One port of a device: a radio, or one end of a wire.
pub struct Radio<'a> {
    pub link: &'a Link,
    may_send: bool,
    pub receiver: Receiver,
    pub seats: Vec<Seat>,
    /// When this radio's next stay begins.
    pub next_stay_us: u64,
    /// The one frame that waits for its turn, and since when.
    pub waiting: Option<(u64, Arc<[u8]>)>,
    /// When the latest frame began and ended.
    pub sending_us: (u64, u64),
}

/// A stay that has begun.
#[derive(Clone, Copy)]
pub struct Seat {
    pub stay: Stay,
    /// The channel's place in the current huddle. A beam or a wire has none.
    pub channel: Option<usize>,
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
        shortcuts: bool,
    ) -> Self {
        let radios = itinerary.ports.iter().zip(0..).map(|(port, number)| {
            let link = &scenario.links[port.link];
            Radio {
                link,
                may_send: link.may_send(id),
                receiver: Receiver::new(scenario.seed_for(id, "loss", number.into())),
                seats: Vec::new(),
                next_stay_us: next_stay_us(&itinerary.stays, number),
                waiting: None,
                sending_us: (0, 0),
            }
        });
        let hostile = !scenario.is_honest(id);
        // All of the issuer's frames are counted, so all must be made.
        let takes_shortcuts = shortcuts && id != DeviceId::ISSUER;
        Self {
            id,
            station,
            hostile,
            radios: radios.collect(),
            ahead: &itinerary.stays,
            takes_shortcuts,
            ..Self::absent()
        }
    }

    /// Takes the actor away for another thread, and leaves one that does nothing.
    pub fn lend(&mut self) -> Self {
        std::mem::replace(self, Self::absent())
    }

    fn absent() -> Self {
        Self {
            id: DeviceId::ISSUER,
            station: Box::new(Absent),
            hostile: false,
            radios: Vec::new(),
            ahead: &[],
            inbox: VecDeque::new(),
            paused_at_us: 0,
            next_us: 0,
            takes_shortcuts: false,
            stepped: (NEVER, 0),
            departure: None,
            home: Home::default(),
        }
    }

    /// When the actor next has something to do, at `now_us` or later.
    pub fn due_us(&self, now_us: u64) -> u64 {
        let mut due_us = self.station.due_us().min(self.moves_at_us());
        due_us = due_us.min(self.inbox.front().map_or(NEVER, |arrival| arrival.at_us));
        (0..self.radios.len()).fold(due_us, |due_us, port| due_us.min(self.poll_at_us(now_us, port))).max(now_us)
    }

    /// When it next enters or leaves a channel.
    pub fn moves_at_us(&self) -> u64 {
        let enters_us = self.ahead.first().map_or(NEVER, |stay| stay.start_us);
        let leaves =
            |at_us: u64, radio: &Radio| radio.seats.iter().fold(at_us, |at_us, seat| at_us.min(seat.stay.end_us));
        self.radios.iter().fold(enters_us, leaves)
    }

    pub fn is_waiting(&self) -> bool {
        self.radios.iter().any(|radio| radio.waiting.is_some())
    }

    /// The one port that may send, if there is just one.
    pub fn only_voice(&self) -> Option<usize> {
        let mut voices = (0..self.radios.len()).filter(|port| self.radios[*port].may_send);
        voices.next().filter(|_| voices.next().is_none())
    }

    /// When to ask the station for this port's next frame.
    pub fn poll_at_us(&self, now_us: u64, port: usize) -> u64 {
        let radio = &self.radios[port];
        // A hostile device has nothing to say while it is alone.
        if !radio.may_send || radio.waiting.is_some() || (self.hostile && radio.seats.is_empty()) {
            return NEVER;
        }
        let at_us = self.station.send_at_us(port).max(radio.sending_us.1);
        if self.takes_shortcuts
            && radio.seats.is_empty()
            && let Some(lead_us) = self.station.quiet_lead_us(now_us, port)
        {
            // A frame that began earlier still would have left the radio by then.
            let resume_us = radio.next_stay_us.saturating_sub(lead_us + radio.link.airtime_us(radio.link.mtu));
            return at_us.max(resume_us);
        }
        at_us
    }

    pub fn link(&self, stay: &Stay) -> &'a Link {
        self.radios[usize::from(stay.port)].link
    }

    /// Takes the next stay if it has begun.
    pub fn begin_stay(&mut self, now_us: u64) -> Option<Stay> {
        let (&stay, later) = self.ahead.split_first().filter(|(stay, _)| stay.start_us <= now_us)?;
        self.ahead = later;
        self.radios[usize::from(stay.port)].next_stay_us = next_stay_us(later, stay.port);
        Some(stay)
    }

    /// The stays that have begun, and those that will before `until_us`.
    pub fn stays_until(&self, until_us: u64) -> impl Iterator<Item = &Stay> {
        let seated = self.radios.iter().flat_map(|radio| &radio.seats).map(|seat| &seat.stay);
        seated.chain(self.ahead.iter().take_while(move |stay| stay.start_us < until_us))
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

    /// Hands the station each frame that has arrived and gets through, and runs it if it is due.
    pub fn act(&mut self, now_us: u64) -> Result<()> {
        self.stepped = (now_us, if self.stepped.0 == now_us { self.stepped.1 + 1 } else { 0 });
        ensure!(self.stepped.1 < MAX_STEPS_AT_ONCE, "it is stuck at {} s: it keeps asking to run", seconds(now_us));
        self.tell_of_departure(now_us);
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

    /// Asks the station for a frame if one may be due. Returns whether the radio got one.
    pub fn poll(&mut self, now_us: u64, port: usize) -> Result<bool> {
        if self.poll_at_us(now_us, port) > now_us {
            return Ok(false);
        }
        // Taken, not borrowed: a station's task may run other work on this thread.
        let mut frame = SCRATCH.take();
        frame.clear();
        self.station.poll_frame(now_us, port, &mut frame);
        let (radio, len) = (&mut self.radios[port], frame.len());
        ensure!(len <= radio.link.mtu, "it made a frame of {len} B, more than {} can carry", radio.link.name);
        radio.waiting = (len > 0).then(|| (now_us, frame[..].into()));
        SCRATCH.set(frame);
        Ok(len > 0)
    }

    /// Takes every step from [`Self::next_us`] to just before `until_us`. It must not move in that time, and a
    /// frame that it makes is left waiting.
    ///
    /// A frame that is not yet on the air takes a link's latency to arrive. So the actor goes on for that long, but not
    /// to `limit_us`, and not while a frame of its own could be given a turn.
    pub fn catch_up(&mut self, until_us: u64, limit_us: u64) -> Result<()> {
        self.home = Home::here();
        let in_use = self.radios.iter().filter(|radio| !radio.seats.is_empty());
        let latency_us = in_use.map(|radio| radio.link.latency_us).min().unwrap_or(0);
        let horizon_us = (until_us + latency_us).min(limit_us).min(self.moves_at_us());
        while self.next_us < until_us || (self.next_us < horizon_us && !self.is_waiting()) {
            let now_us = self.next_us;
            self.act(now_us)?;
            for port in 0..self.radios.len() {
                self.poll(now_us, port)?;
            }
            self.next_us = self.due_us(now_us);
        }
        self.tell_of_departure(NEVER);
        Ok(())
    }

    /// About how many frames' work it has in its inbox. Only speed depends on it.
    pub fn frames_owed(&self) -> usize {
        let of_one = |arrival: &Arrival| self.station.frames_per_arrival() + arrival.frame.len() / 256;
        self.inbox.front().map_or(0, of_one) * self.inbox.len()
    }

    pub fn tell_of_departure(&mut self, before_us: u64) {
        if let Some(Departure { at_us, port, frame, in_company }) = self.departure.take_if(|it| it.at_us < before_us) {
            self.station.sent(at_us, port, &frame, in_company);
        }
    }
}

fn next_stay_us(stays: &[Stay], port: u16) -> u64 {
    stays.iter().find(|stay| stay.port == port).map_or(NEVER, |stay| stay.start_us)
}
