//! One host's view of the channels that its devices are in: whose turn it is, and who hears a frame.
//!
//! Nobody arbitrates a channel that spans hosts. Each host books every frame of the channel, its own and those that
//! it is told of, one after another, and delivers a frame when its booking ends. Two hosts may start a frame at the
//! same moment; both then book both, and both wait for twice as long. So no view of a channel passes its rate.

use std::collections::{BTreeSet, HashMap, VecDeque};

use super::placement::{HostId, Placement};
use crate::link::{Link, Passage};
use crate::scenario::{ChannelId, DeviceId, SECOND_US};
use crate::schedule::{Schedule, Stay};

/// A frame that reaches a host later than this after its start is dropped, and counted as the emulator's loss.
pub const STALE_US: u64 = 2 * SECOND_US;

/// One port of one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Radio {
    pub device: DeviceId,
    pub port: u16,
}

/// What a frame does on this host.
#[derive(Debug, Default)]
pub struct Booking {
    pub link: usize,
    /// When the frame has left every channel.
    pub end_us: u64,
    /// The radios here that were in range throughout, each once.
    pub hearers: Vec<(Radio, Passage)>,
}

/// What a frame from this host does.
#[derive(Debug, Default)]
pub struct Sent {
    pub booking: Booking,
    /// The other hosts with a device in the frame's channels, sorted.
    pub remote: Vec<(HostId, ChannelId)>,
    /// How many more senders queue here for those channels.
    pub waiting: u16,
}

pub struct Air {
    links: Vec<Link>,
    placement: Placement,
    me: HostId,
    /// Stays that have not begun, in order, with their links.
    coming: VecDeque<(Stay, usize)>,
    channels: HashMap<ChannelId, Channel>,
    /// The stays of this host's radios that have begun.
    stays: HashMap<Radio, Vec<Stay>>,
    tidy_at_us: u64,
}

#[derive(Default)]
struct Channel {
    link: usize,
    stays: Vec<Stay>,
    booked_until_us: u64,
    /// This host's senders that want a turn, longest wait first.
    queue: Vec<Waiter>,
    /// How many senders each other host last said were queuing there.
    remote_waiting: HashMap<HostId, u16>,
    remote_frames: u64,
}

struct Waiter {
    since_us: u64,
    radio: Radio,
    /// The senders that queued elsewhere before this one have had their turns once `remote_frames` reaches this.
    after_frames: u64,
    asks_at_us: u64,
    /// Once fixed, a turn is not pushed back by frames from other hosts, which would otherwise win every tie.
    has_turn: bool,
}

impl Air {
    pub fn new(links: &[Link], schedule: &Schedule, placement: Placement, me: HostId) -> Self {
        let mut coming: Vec<_> = (schedule.itineraries.iter())
            .flat_map(|plan| plan.stays.iter().map(|stay| (*stay, plan.ports[usize::from(stay.port)].link)))
            .collect();
        coming.sort_by_key(|(stay, _)| stay.start_us);
        let (channels, stays) = Default::default();
        Self { links: links.to_vec(), placement, me, coming: coming.into(), channels, stays, tidy_at_us: 0 }
    }

    /// The hosts that frames may come from or go to. Ask before the run starts.
    pub fn neighbours(&self) -> BTreeSet<HostId> {
        let host = |(stay, link): &(Stay, usize)| self.placement.host_on(stay.device, *link);
        let may_send = |(stay, link): &(Stay, usize)| self.links[*link].may_send(stay.device);
        let own = self.coming.iter().filter(|entry| host(entry) == self.me && may_send(entry));
        let sent_on: BTreeSet<_> = own.map(|(stay, _)| stay.channel).collect();
        self.coming.iter().filter(|entry| may_send(entry) || sent_on.contains(&entry.0.channel)).map(host).collect()
    }

    /// Queues `radio` for its channels. Returns `now_us` if it may send, or else when to ask again.
    /// `since_us` is when it began to wait. It stays in the queues until [`Air::leave`].
    pub fn ask(&mut self, now_us: u64, radio: Radio, since_us: u64) -> u64 {
        let mut ids = self.channels_of(now_us, radio);
        ids.retain(|id| self.links[self.channels[id].link].shared);
        let (mut behind_until_us, mut free_at_us, mut has_turn) = (None, now_us, true);
        for id in &ids {
            let channel = self.channels.get_mut(id).expect("a stay keeps its channel open");
            let place = channel.join(now_us, radio, since_us);
            let link = &self.links[channel.link];
            let blocked_us = match place {
                0 => channel.yield_until(now_us, link.airtime_us(link.mtu)),
                _ => Some(channel.queue[0].asks_at_us.max(now_us + 1)),
            };
            behind_until_us = behind_until_us.max(blocked_us);
            free_at_us = free_at_us.max(channel.booked_until_us);
            has_turn &= channel.queue[place].has_turn;
        }
        let at_us = if has_turn { now_us } else { behind_until_us.unwrap_or(free_at_us) };
        for id in &ids {
            let queue = self.channels.get_mut(id).into_iter().flat_map(|channel| &mut channel.queue);
            for waiter in queue.filter(|waiter| waiter.radio == radio) {
                (waiter.asks_at_us, waiter.has_turn) = (at_us, behind_until_us.is_none());
            }
        }
        at_us
    }

    pub fn leave(&mut self, radio: Radio) {
        for stay in self.stays.get(&radio).into_iter().flatten() {
            if let Some(channel) = self.channels.get_mut(&stay.channel) {
                channel.queue.retain(|waiter| waiter.radio != radio);
            }
        }
    }

    /// Puts a frame from this host on the air, on `link`.
    pub fn send(&mut self, now_us: u64, radio: Radio, link: usize, len: usize) -> Sent {
        self.leave(radio);
        let ids = self.channels_of(now_us, radio);
        let mut sent = Sent { booking: self.book(link, radio.device, &ids, now_us, len), ..Sent::default() };
        for id in ids {
            let channel = &self.channels[&id];
            let present = channel.stays.iter().filter(|stay| stay.end_us > now_us);
            let hosts = present.map(|stay| self.placement.host_on(stay.device, link));
            sent.remote.extend(hosts.filter(|&host| host != self.me).map(|host| (host, id)));
            sent.waiting = sent.waiting.max(channel.queue.len().try_into().unwrap_or(u16::MAX));
        }
        sent.remote.sort_unstable();
        sent.remote.dedup();
        sent
    }

    /// Books a frame that started on another host at `start_us`. `None` if it names no channel that is open here.
    pub fn arrive(&mut self, now_us: u64, frame: &RemoteFrame) -> Option<Booking> {
        self.advance(now_us);
        let link = self.channels.get(frame.channels.first()?)?.link;
        for id in &frame.channels {
            let channel = self.channels.get_mut(id)?;
            channel.remote_frames += 1;
            channel.remote_waiting.insert(frame.host, frame.waiting);
        }
        Some(self.book(link, frame.sender, &frame.channels, frame.start_us, frame.bytes.len()))
    }

    fn book(&mut self, link: usize, sender: DeviceId, ids: &[ChannelId], start_us: u64, len: usize) -> Booking {
        let airtime_us = self.links[link].airtime_us(len);
        let mut booking = Booking { link, end_us: start_us + airtime_us, hearers: Vec::new() };
        for id in ids {
            let channel = self.channels.get_mut(id).expect("the caller found the channel");
            let mut end_us = start_us + airtime_us;
            if self.links[link].shared {
                end_us = end_us.max(channel.booked_until_us + airtime_us);
                channel.booked_until_us = end_us;
            }
            booking.end_us = booking.end_us.max(end_us);
            let throughout = || channel.stays.iter().filter(|stay| stay.start_us <= start_us && end_us <= stay.end_us);
            let Some(source) = throughout().find(|stay| stay.device == sender) else { continue };
            for stay in throughout().filter(|s| s.device != sender && self.placement.host_on(s.device, link) == self.me)
            {
                let contact_start_us = stay.start_us.max(source.start_us);
                let passage = Passage { contact_start_us, end_us, len, loss: stay.loss.into() };
                booking.hearers.push((Radio { device: stay.device, port: stay.port }, passage));
            }
        }
        if ids.len() > 1 {
            booking.hearers.sort_by_key(|(radio, _)| *radio);
            booking.hearers.dedup_by_key(|(radio, _)| *radio);
        }
        booking
    }

    /// Whether anyone else, on any host, is in a channel with `radio`.
    pub fn has_company(&mut self, now_us: u64, radio: Radio) -> bool {
        let is_company = |stay: &Stay| stay.device != radio.device && stay.end_us > now_us;
        self.channels_of(now_us, radio).iter().any(|id| self.channels[id].stays.iter().any(is_company))
    }

    fn channels_of(&mut self, now_us: u64, radio: Radio) -> Vec<ChannelId> {
        self.advance(now_us);
        let stays = self.stays.get(&radio).into_iter().flatten();
        stays.filter(|stay| stay.end_us > now_us).map(|stay| stay.channel).collect()
    }

    fn advance(&mut self, now_us: u64) {
        while let Some((stay, link)) = self.coming.pop_front_if(|(stay, _)| stay.start_us <= now_us) {
            let channel = self.channels.entry(stay.channel).or_insert_with(|| Channel { link, ..Channel::default() });
            channel.stays.push(stay);
            if self.placement.host_on(stay.device, link) == self.me {
                self.stays.entry(Radio { device: stay.device, port: stay.port }).or_default().push(stay);
            }
        }
        if now_us >= self.tidy_at_us {
            self.tidy_at_us = now_us + STALE_US;
            // A stay is kept for as long as a frame that was sent during it may still come.
            let keep = |stays: &mut Vec<Stay>| {
                stays.retain(|stay| stay.end_us + STALE_US > now_us);
                !stays.is_empty()
            };
            self.channels.retain(|_, channel| keep(&mut channel.stays));
            self.stays.retain(|_, stays| keep(stays));
        }
    }
}

/// A frame from a device on another host.
#[derive(Debug)]
pub struct RemoteFrame {
    pub host: HostId,
    pub sender: DeviceId,
    pub channels: Vec<ChannelId>,
    pub start_us: u64,
    pub waiting: u16,
    pub bytes: Vec<u8>,
}

impl Channel {
    /// The radio's place in the queue.
    fn join(&mut self, now_us: u64, radio: Radio, since_us: u64) -> usize {
        let is_present =
            |waiter: &Waiter| self.stays.iter().any(|stay| stay.device == waiter.radio.device && stay.end_us > now_us);
        while self.queue.first().is_some_and(|waiter| !is_present(waiter)) {
            self.queue.remove(0);
        }
        // Every queue has the same order, so senders that are in several channels cannot wait for each other.
        self.queue.binary_search_by_key(&(since_us, radio), |waiter| (waiter.since_us, waiter.radio)).unwrap_or_else(
            |place| {
                let ahead: u64 = self.remote_waiting.values().copied().map(u64::from).sum();
                let after_frames = self.remote_frames + ahead;
                self.queue.insert(place, Waiter { since_us, radio, after_frames, asks_at_us: now_us, has_turn: false });
                place
            },
        )
    }

    /// Until when the first in the queue gives way to senders on other hosts, if it does.
    fn yield_until(&mut self, now_us: u64, grace_us: u64) -> Option<u64> {
        if self.remote_frames >= self.queue[0].after_frames {
            return None;
        }
        if now_us < self.booked_until_us + grace_us {
            return Some(self.booked_until_us + if now_us < self.booked_until_us { 0 } else { grace_us });
        }
        // The channel has gone idle, so they changed their minds or their host is gone.
        self.remote_waiting.clear();
        self.queue.iter_mut().for_each(|waiter| waiter.after_frames = 0);
        None
    }
}

#[cfg(test)]
mod tests;
