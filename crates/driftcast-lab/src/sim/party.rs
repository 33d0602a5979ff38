//! Runs a group of devices through one window of time in which nobody else can affect them.
//!
//! At one instant the devices act in order of number, and then frames go on the air. What a frame causes in other
//! devices comes later than that. So what a device sees does not depend on who else is in the party, or on where
//! windows end.

use std::collections::VecDeque;

use anyhow::{Context, Result};

use super::actor::{Actor, Member};
use super::agenda::Agenda;
use super::broadcast::{Broadcast, Listeners, is_beam, is_contended};
use super::crew::Crew;
use super::radio::Seat;
use super::station::NEVER;
use crate::scenario::{ChannelId, DeviceId, Scenario};
use crate::schedule::Stay;

struct Channel {
    id: ChannelId,
    /// Each actor that is in the channel, with its stay.
    members: Vec<(usize, Stay)>,
    /// Where radios take turns: those that hold a frame, longest wait first.
    queue: VecDeque<Turn>,
    busy_until_us: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    since_us: u64,
    actor: usize,
    port: usize,
}

/// An actor that takes in a frame on another thread, and runs on for as far as it can by itself.
pub struct Hearer<'p, 'a> {
    slot: usize,
    actor: &'p mut Actor<'a>,
    /// When the frame arrives, and the last time that the actor may reach.
    span_us: (u64, u64),
    due_us: Result<u64>,
}

impl Hearer<'_, '_> {
    pub fn run(&mut self) {
        if let Ok(due_us) = self.due_us {
            self.due_us = self.actor.run_ahead(due_us, self.span_us);
        }
    }
}

pub struct Party<'p, 'a> {
    scenario: &'a Scenario,
    /// In order of number.
    actors: Vec<Member<'p, 'a>>,
    has_issuer: bool,
    least_latency_us: u64,
    /// In order of id.
    channels: Vec<Channel>,
    listeners: Listeners,
    /// A slot for each actor's next step, then one for each actor's backoff, then one for each channel's next turn.
    agenda: Agenda,
    until_us: u64,
    beamed: Vec<Broadcast>,
    frame: Vec<u8>,
}

impl<'p, 'a> Party<'p, 'a> {
    /// `beamed` is what the issuer sends on its beams in this window, unless it is among the actors.
    pub fn new(
        scenario: &'a Scenario,
        mut actors: Vec<Member<'p, 'a>>,
        (from_us, until_us): (u64, u64),
        beamed: &[Broadcast],
    ) -> Self {
        let listeners = Listeners::among(&actors, until_us);
        beamed.iter().for_each(|broadcast| listeners.reach(broadcast, &mut actors, |_, _| {}));
        let mut ids = Vec::new();
        for actor in &actors {
            let contended = actor.stays_until(until_us).filter(|stay| is_contended(actor.link(stay)));
            ids.extend(contended.map(|stay| stay.channel));
        }
        ids.sort_unstable();
        ids.dedup();
        let channel = |id| Channel { id, members: Vec::new(), queue: VecDeque::new(), busy_until_us: 0 };
        let channels: Vec<_> = ids.into_iter().map(channel).collect();
        let agenda = Agenda::new(2 * actors.len() + channels.len());
        let (beamed, frame) = Default::default();
        let has_issuer = actors[0].id == DeviceId::ISSUER;
        let least_latency_us = actors.iter().map(|actor| actor.least_latency_us()).min().unwrap_or(0);
        let mut party = Self {
            scenario,
            actors,
            has_issuer,
            least_latency_us,
            channels,
            listeners,
            agenda,
            until_us,
            beamed,
            frame,
        };
        for index in 0..party.actors.len() {
            for port in 0..party.actors[index].radios.len() {
                for seat in 0..party.actors[index].radios[port].seats.len() {
                    party.seat(from_us, index, port, seat);
                }
            }
            party.agenda.set(index, party.actors[index].next_us);
            party.time_backoff(index);
        }
        party
    }

    /// Runs all that happens before the end of the window, and returns what the issuer sent on its beams. With a
    /// crew, those who hear a frame take it in on many threads.
    pub fn run(mut self, crew: Option<&Crew<'_, Hearer<'p, 'a>>>) -> Result<Vec<Broadcast>> {
        let (count, mut hearers) = (self.actors.len(), Vec::new());
        while let (now_us, slot) = self.agenda.first()
            && now_us < self.until_us
        {
            if let Some(crew) = crew.filter(|_| slot < count && self.actors[slot].has_arrival(now_us)) {
                self.fan_out(now_us, crew, &mut hearers)?;
            } else if slot < count {
                let (roster, id) = (&self.scenario.roster, self.actors[slot].id);
                self.step(now_us, slot).with_context(|| format!("{} failed", roster.name(id)))?;
            } else if slot < 2 * count {
                self.end_backoff(now_us, slot - count);
            } else {
                self.give_turn(now_us, slot - 2 * count);
            }
        }
        for (slot, actor) in self.actors.iter_mut().enumerate() {
            actor.next_us = self.agenda.get(slot);
        }
        Ok(self.beamed)
    }

    /// Lets the crew run all actors that have a frame to take in before anything new can reach them, in whichever channel.
    fn fan_out(
        &mut self,
        now_us: u64,
        crew: &Crew<'_, Hearer<'p, 'a>>,
        hearers: &mut Vec<Hearer<'p, 'a>>,
    ) -> Result<()> {
        let mut last_us = (self.until_us - 1).min(now_us + self.least_latency_us);
        if self.has_issuer {
            // Hostile devices know at once what the issuer publishes, so nobody may get ahead of its next step.
            last_us = last_us.min(self.agenda.get(0)).min(self.actors[0].undisturbed_until_us(now_us));
        }
        self.agenda.for_each_by(last_us, &mut |due_us, slot| {
            if let Some(member) = self.actors.get_mut(slot).filter(|actor| actor.has_arrival(last_us)) {
                hearers.push(Hearer { slot, actor: member.lend(), span_us: (now_us, last_us), due_us: Ok(due_us) });
            }
        });
        match &mut hearers[..] {
            [only] => only.run(),
            _ => crew.run(hearers, |hearer| hearer.slot),
        }
        // The first failure must be the same for any number of threads.
        hearers.sort_unstable_by_key(|hearer| hearer.slot);
        for Hearer { slot, actor, due_us, .. } in hearers.drain(..) {
            self.agenda.set(slot, due_us.with_context(|| format!("{} failed", self.scenario.roster.name(actor.id)))?);
            self.actors[slot] = actor.into();
        }
        Ok(())
    }

    fn step(&mut self, now_us: u64, index: usize) -> Result<()> {
        self.move_about(now_us, index);
        self.actors[index].act(now_us)?;
        for port in 0..self.actors[index].radios.len() {
            if self.actors[index].poll(now_us, port, &mut self.frame)? {
                self.contend(now_us, index, port);
            }
            let radio = &self.actors[index].radios[port];
            let is_unopposed = || radio.csma.is_none() && radio.seats.iter().all(|seat| seat.channel.is_none());
            if radio.waiting.is_some() && is_unopposed() {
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
            if let Some(channel) = self.seat(now_us, index, stay.port.into(), seat) {
                self.sense_on_entry(now_us, (index, stay), channel);
            }
        }
    }

    /// Makes a channel aware of a radio that is in it, and of what that radio is doing. Returns the channel's place.
    fn seat(&mut self, now_us: u64, index: usize, port: usize, seat: usize) -> Option<usize> {
        let first_channel_slot = 2 * self.actors.len();
        let radio = &mut self.actors[index].radios[port];
        let stay = radio.seats[seat].stay;
        let number = self.channels.binary_search_by_key(&stay.channel, |channel| channel.id).ok()?;
        radio.seats[seat].channel = Some(number);
        let channel = &mut self.channels[number];
        channel.members.push((index, stay));
        if stay.start_us <= radio.sending_us.0 {
            channel.busy_until_us = channel.busy_until_us.max(radio.sending_us.1.min(stay.end_us));
        }
        if let (&Some((since_us, _)), None) = (&radio.waiting, &radio.csma) {
            channel.enqueue(Turn { since_us, actor: index, port });
            self.agenda.hasten(first_channel_slot + number, now_us);
        }
        Some(number)
    }

    /// A newcomer and a channel's members sense what is left of each other's frames, though they cannot receive them.
    fn sense_on_entry(&mut self, now_us: u64, newcomer: (usize, Stay), channel: usize) {
        let others = self.channels[channel].members.iter().filter(|(member, _)| *member != newcomer.0);
        for ((sender, from), (listener, to)) in others.flat_map(|&other| [(other, newcomer), (newcomer, other)]) {
            let (start_us, end_us) = self.actors[sender].radios[usize::from(from.port)].sending_us;
            let end_us = end_us.min(from.end_us).min(to.end_us);
            if end_us > now_us {
                self.actors[listener].sense(now_us, to.port, (from.device, start_us), end_us);
            }
        }
    }

    /// Lets a radio's new frame compete for the medium.
    fn contend(&mut self, now_us: u64, index: usize, port: usize) {
        let radio = &mut self.actors[index].radios[port];
        if let Some(csma) = &mut radio.csma {
            csma.contend(now_us);
            return self.time_backoff(index);
        }
        for channel in radio.seats.iter().filter_map(|seat| seat.channel) {
            self.channels[channel].enqueue(Turn { since_us: now_us, actor: index, port });
        }
        self.call_turns(now_us, index, port);
    }

    fn time_backoff(&mut self, index: usize) {
        self.agenda.set(self.actors.len() + index, self.actors[index].goes_at_us());
    }

    /// Frames that a radio senses only ever put its own off, so its alarm is left alone until it rings.
    fn end_backoff(&mut self, now_us: u64, index: usize) {
        for port in 0..self.actors[index].radios.len() {
            if self.actors[index].radios[port].goes_at_us() <= now_us {
                self.transmit(now_us, index, port);
                self.agenda.set(index, self.actors[index].due_us(now_us));
            }
        }
        self.time_backoff(index);
    }

    /// Has each of a radio's channels look for its next sender, as soon as it can.
    fn call_turns(&mut self, now_us: u64, index: usize, port: usize) {
        for number in self.actors[index].radios[port].seats.iter().filter_map(|seat| seat.channel) {
            self.agenda.hasten(2 * self.actors.len() + number, now_us);
        }
    }

    /// A radio goes when it is first in all of its channels and all are free. Holding one channel while it waits for
    /// another costs a little airtime, but otherwise a radio between two busy channels would never send.
    fn give_turn(&mut self, now_us: u64, number: usize) {
        let slot = 2 * self.actors.len() + number;
        self.agenda.set(slot, NEVER);
        let Some(&turn) = self.channels[number].queue.front() else { return };
        let seats = &self.actors[turn.actor].radios[turn.port].seats;
        let mut channels = seats.iter().map(|seat| &self.channels[seat.channel.unwrap_or(number)]);
        let first_in = |at_us: u64, channel: &Channel| {
            (channel.queue.front() == Some(&turn)).then_some(at_us.max(channel.busy_until_us))
        };
        match channels.try_fold(now_us, first_in) {
            None => {}
            Some(at_us) if at_us > now_us => self.agenda.set(slot, at_us),
            Some(_) => {
                self.transmit(now_us, turn.actor, turn.port);
                self.agenda.set(turn.actor, self.actors[turn.actor].due_us(now_us));
            }
        }
    }

    fn transmit(&mut self, now_us: u64, index: usize, port: usize) {
        let actor = &mut *self.actors[index];
        let Some(frame) = actor.radios[port].start_sending(now_us) else { return };
        let (link, (_, end_us)) = (actor.radios[port].link, actor.radios[port].sending_us);
        let (from_hostile, frame_id) = (actor.hostile, (actor.id, now_us));
        actor.sense(now_us, port as u16, frame_id, end_us);
        actor.station.sent(now_us, port, &frame);
        actor.count_beacons(now_us, port, &frame, self.scenario.duration_us);
        for seat in 0..actor.radios[port].seats.len() {
            let Seat { stay: sender, channel } = self.actors[index].radios[port].seats[seat];
            let (latency_us, frame) = (link.latency_us, frame.clone());
            let broadcast = Broadcast { sender, from_hostile, start_us: now_us, end_us, latency_us, frame };
            let Some(number) = channel else {
                self.listeners.reach(&broadcast, &mut self.actors, |index, at_us| self.agenda.hasten(index, at_us));
                self.beamed.extend(is_beam(link).then_some(broadcast));
                continue;
            };
            let channel = &mut self.channels[number];
            channel.queue.retain(|turn| turn.actor != index);
            channel.busy_until_us = end_us.min(sender.end_us);
            if !channel.queue.is_empty() {
                self.agenda.hasten(2 * self.actors.len() + number, now_us);
            }
            for (member, stay) in channel.members.iter().filter(|(member, _)| *member != index) {
                let listener = &mut *self.actors[*member];
                if listener.sense(now_us, stay.port, frame_id, channel.busy_until_us.min(stay.end_us))
                    && let Some(arrival) = broadcast.arrival(stay)
                {
                    self.agenda.hasten(*member, arrival.at_us);
                    listener.expect(arrival);
                }
            }
        }
    }
}

impl Channel {
    fn enqueue(&mut self, turn: Turn) {
        self.queue.insert(self.queue.partition_point(|other| *other < turn), turn);
    }
}
