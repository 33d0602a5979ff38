//! Runs a group of devices through one window of time in which nobody else can affect them.
//!
//! At one instant the devices act in order of number, and then the channels give out turns. A turn only has effects
//! later than that. So what a device sees does not depend on who else is in the huddle, or on where windows end.

mod lag;

use std::collections::VecDeque;

use anyhow::{Context, Result};

use super::actor::{Actor, Arrival, Departure, Seat};
use super::agenda::Agenda;
use super::broadcast::{Broadcast, Listeners, has_turns};
use super::crew::Crew;
use super::station::NEVER;
use crate::scenario::{ChannelId, Scenario};
use crate::schedule::Stay;

struct Channel {
    id: ChannelId,
    /// Each actor that is in the channel, with its stay.
    members: Vec<(usize, Stay)>,
    /// The radios that hold a frame, longest wait first, which gives them equal turns.
    queue: VecDeque<Turn>,
    busy_until_us: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    since_us: u64,
    actor: usize,
    port: usize,
    /// The radio holds no frame, but its actor lags and may turn out to have made one. See [`lag`].
    is_reserved: bool,
}

/// What a huddle sent that others may hear.
pub struct Sent {
    pub beamed: Vec<Broadcast>,
    pub wired: Vec<Broadcast>,
}

pub struct Huddle<'h, 'a> {
    scenario: &'a Scenario,
    /// In order of number.
    actors: Vec<&'h mut Actor<'a>>,
    /// In order of id.
    channels: Vec<Channel>,
    listeners: Listeners,
    /// A slot for each actor, and then one for each channel.
    agenda: Agenda,
    until_us: u64,
    beamed: Vec<Broadcast>,
    /// `Some` if the far ends of wires may lie outside the huddle.
    wired: Option<Vec<Broadcast>>,
    crew: &'h Crew<'a>,
    /// For each actor that lags, the port by which it can send.
    lagging: Vec<Option<usize>>,
    /// Empty between frames.
    arrivals: Vec<(usize, Arrival)>,
}

impl<'h, 'a> Huddle<'h, 'a> {
    /// An actor that has been alone may be many windows behind, and catches up first.
    pub fn new(scenario: &'a Scenario, actors: Vec<&'h mut Actor<'a>>, until_us: u64, crew: &'h Crew<'a>) -> Self {
        let listeners = Listeners::among(&actors, until_us);
        let mut ids = Vec::new();
        for actor in &actors {
            ids.extend(actor.stays_until(until_us).filter(|stay| has_turns(actor.link(stay))).map(|stay| stay.channel));
        }
        ids.sort_unstable();
        ids.dedup();
        let channel = |id| Channel { id, members: Vec::new(), queue: VecDeque::new(), busy_until_us: 0 };
        let channels: Vec<_> = ids.into_iter().map(channel).collect();
        let agenda = Agenda::new(actors.len() + channels.len());
        let mut huddle = Self {
            scenario,
            lagging: vec![None; actors.len()],
            actors,
            channels,
            listeners,
            agenda,
            until_us,
            beamed: Vec::new(),
            wired: None,
            arrivals: Vec::new(),
            crew,
        };
        for index in 0..huddle.actors.len() {
            let now_us = huddle.actors[index].paused_at_us;
            for port in 0..huddle.actors[index].radios.len() {
                for seat in 0..huddle.actors[index].radios[port].seats.len() {
                    huddle.seat(now_us, index, port, seat);
                }
            }
            huddle.agenda.set(index, huddle.actors[index].next_us);
        }
        huddle
    }

    /// Has [`Sent::wired`] filled in.
    pub fn with_loose_wires(self) -> Self {
        Self { wired: Some(Vec::new()), ..self }
    }

    /// Runs all that happens before the end of the window.
    pub fn run(mut self) -> Result<Sent> {
        loop {
            let (now_us, slot) = self.agenda.first();
            if now_us >= self.until_us {
                break;
            }
            if let Some(channel) = slot.checked_sub(self.actors.len()) {
                self.give_turn(now_us, channel)?;
            } else if !self.put_off(now_us, slot)? {
                self.step(now_us, slot).with_context(|| self.blame(slot))?;
            }
        }
        for channel in 0..self.channels.len() {
            self.catch_up_channel(channel, self.until_us, self.until_us)?;
        }
        for (slot, actor) in self.actors.iter_mut().enumerate() {
            (actor.paused_at_us, actor.next_us) = (self.until_us, self.agenda.get(slot));
        }
        Ok(Sent { beamed: self.beamed, wired: self.wired.unwrap_or_default() })
    }

    fn blame(&self, index: usize) -> String {
        format!("{} failed", self.scenario.roster.name(self.actors[index].id))
    }

    fn step(&mut self, now_us: u64, index: usize) -> Result<()> {
        self.move_about(now_us, index);
        self.actors[index].act(now_us)?;
        for port in 0..self.actors[index].radios.len() {
            if self.actors[index].poll(now_us, port)? {
                self.join_queues(now_us, Turn { since_us: now_us, actor: index, port, is_reserved: false });
            }
            let radio = &self.actors[index].radios[port];
            if radio.waiting.is_some() && radio.seats.iter().all(|seat| seat.channel.is_none()) {
                self.transmit(now_us, index, port);
            }
        }
        self.agenda.set(index, self.actors[index].due_us(now_us));
        Ok(())
    }

    /// Leaves the channels whose stays are over, and enters those whose stays begin.
    fn move_about(&mut self, now_us: u64, index: usize) {
        for port in 0..self.actors[index].radios.len() {
            let over = |seat: &Seat| seat.stay.end_us <= now_us;
            while let Some(seat) = self.actors[index].radios[port].seats.iter().position(over) {
                // Whoever waited behind this radio, and the radio itself in its other channels, may now go.
                self.call_turns(now_us, index, port);
                if let Some(channel) = self.actors[index].radios[port].seats.remove(seat).channel {
                    self.channels[channel].members.retain(|(member, _)| *member != index);
                    self.channels[channel].queue.retain(|turn| turn.actor != index);
                }
            }
        }
        while let Some(stay) = self.actors[index].begin_stay(now_us) {
            let seats = &mut self.actors[index].radios[usize::from(stay.port)].seats;
            seats.push(Seat { stay, channel: None });
            let seat = seats.len() - 1;
            self.seat(now_us, index, stay.port.into(), seat);
        }
    }

    /// Makes a channel aware of a radio that is in it, and of what that radio is doing.
    fn seat(&mut self, now_us: u64, index: usize, port: usize, seat: usize) {
        let first_channel_slot = self.actors.len();
        let radio = &mut self.actors[index].radios[port];
        let stay = radio.seats[seat].stay;
        let Ok(number) = self.channels.binary_search_by_key(&stay.channel, |channel| channel.id) else { return };
        radio.seats[seat].channel = Some(number);
        let channel = &mut self.channels[number];
        channel.members.push((index, stay));
        if stay.start_us <= radio.sending_us.0 {
            channel.busy_until_us = channel.busy_until_us.max(radio.sending_us.1.min(stay.end_us));
        }
        if let Some((since_us, _)) = radio.waiting {
            channel.enqueue(Turn { since_us, actor: index, port, is_reserved: false });
            self.agenda.hasten(first_channel_slot + number, now_us);
        }
    }

    fn join_queues(&mut self, now_us: u64, turn: Turn) {
        for channel in self.actors[turn.actor].radios[turn.port].seats.iter().filter_map(|seat| seat.channel) {
            self.channels[channel].enqueue(turn);
        }
        self.call_turns(now_us, turn.actor, turn.port);
    }

    /// Has each of a radio's channels look for its next sender, as soon as it can.
    fn call_turns(&mut self, now_us: u64, index: usize, port: usize) {
        for number in self.actors[index].radios[port].seats.iter().filter_map(|seat| seat.channel) {
            self.agenda.hasten(self.actors.len() + number, now_us);
        }
    }

    /// A radio goes when it is first in all of its channels and all are free. Holding one channel while it waits for
    /// another costs a little airtime, but otherwise a radio between two busy channels would never send.
    fn give_turn(&mut self, now_us: u64, number: usize) -> Result<()> {
        let slot = self.actors.len() + number;
        self.agenda.set(slot, NEVER);
        let Some(&turn) = self.channels[number].queue.front() else { return Ok(()) };
        let seats = &self.actors[turn.actor].radios[turn.port].seats;
        let mut channels = seats.iter().map(|seat| &self.channels[seat.channel.unwrap_or(number)]);
        let first_in = |at_us: u64, channel: &Channel| {
            (channel.queue.front() == Some(&turn)).then_some(at_us.max(channel.busy_until_us))
        };
        let free_at_us = match &self.channels[number] {
            // A reservation that comes to nothing must not have kept anybody waiting.
            channel if turn.is_reserved && channel.queue.len() > 1 => Some(channel.busy_until_us),
            _ => channels.try_fold(now_us.max(turn.since_us), first_in),
        };
        match free_at_us {
            None => {}
            Some(at_us) if at_us > now_us => self.agenda.set(slot, at_us),
            Some(_) if turn.is_reserved => self.catch_up_channel(number, now_us, now_us + 1)?,
            Some(_) => {
                self.transmit(now_us, turn.actor, turn.port);
                let actor = &mut *self.actors[turn.actor];
                if self.lagging[turn.actor].is_some() {
                    let since_us = actor.radios[turn.port].sending_us.1;
                    self.join_queues(now_us, Turn { since_us, is_reserved: true, ..turn });
                } else {
                    self.agenda.hasten(turn.actor, actor.poll_at_us(now_us, turn.port));
                }
            }
        }
        Ok(())
    }

    fn transmit(&mut self, now_us: u64, index: usize, port: usize) {
        let from_hostile = self.actors[index].hostile;
        let radio = &mut self.actors[index].radios[port];
        let Some((_, frame)) = radio.waiting.take() else { return };
        let link = radio.link;
        let end_us = now_us + link.airtime_us(frame.len());
        radio.sending_us = (now_us, end_us);
        let mut in_company = false;
        for seat in 0..radio.seats.len() {
            let Seat { stay: sender, channel } = self.actors[index].radios[port].seats[seat];
            let (latency_us, frame) = (link.latency_us, frame.clone());
            let broadcast = Broadcast { sender, from_hostile, start_us: now_us, end_us, latency_us, frame };
            let Some(number) = channel else {
                in_company = true;
                self.listeners.reach(&broadcast, &mut self.actors, |index, at_us| self.agenda.hasten(index, at_us));
                match &mut self.wired {
                    _ if link.shared => self.beamed.push(broadcast),
                    Some(wired) => wired.push(broadcast),
                    None => {}
                }
                continue;
            };
            let channel = &mut self.channels[number];
            channel.queue.retain(|turn| turn.actor != index);
            channel.busy_until_us = end_us.min(sender.end_us);
            if !channel.queue.is_empty() {
                self.agenda.hasten(self.actors.len() + number, now_us);
            }
            in_company |= channel.members.len() > 1;
            // All are made first. Sharing the frame is an atomic step, which would wait for each write to an inbox
            // that another core has just read.
            let arrival = |(member, stay): &(usize, Stay)| Some((*member, broadcast.arrival(stay)?));
            self.arrivals.extend(channel.members.iter().filter_map(arrival));
            for (member, arrival) in self.arrivals.drain(..) {
                if self.lagging[member].is_none() {
                    self.agenda.hasten(member, arrival.at_us);
                }
                self.actors[member].expect(arrival);
            }
        }
        self.actors[index].departure = Some(Departure { at_us: now_us, port, frame, in_company });
        if self.lagging[index].is_none() {
            self.actors[index].tell_of_departure(NEVER);
        }
    }
}

impl Channel {
    /// Does nothing if the turn is there already.
    fn enqueue(&mut self, turn: Turn) {
        if self.queue.back().is_none_or(|last| *last < turn) {
            self.queue.push_back(turn);
        } else if let Err(place) = self.queue.binary_search(&turn) {
            self.queue.insert(place, turn);
        }
    }
}
