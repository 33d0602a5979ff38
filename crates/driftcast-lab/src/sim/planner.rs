//! Cuts time into windows, and each window's devices into groups that cannot affect each other in it.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, HashMap};

use super::broadcast::is_beam;
use crate::link::Link;
use crate::scenario::{ChannelId, DeviceId, Scenario};
use crate::schedule::{Schedule, Stay};

/// No device runs past a multiple of this many windows by itself, so that a run can end there.
const LAP_WINDOWS: u64 = 60;

pub struct Window {
    pub from_us: u64,
    pub until_us: u64,
    /// Whether no device has run beyond `from_us` in an earlier window.
    pub begins_lap: bool,
    /// The first holds the issuer.
    pub parties: Vec<Group>,
}

/// Devices that are joined by channels at some time in a window, or one device that is in no channel.
pub struct Group {
    /// In order of number.
    pub members: Vec<DeviceId>,
    /// Whether it must wait for the issuer: to hear its beams, or because hostile devices know what it publishes.
    pub follows_issuer: bool,
    /// About how many frames its members take in for each that one of them sends.
    pub weight: u32,
    /// The end of the window. A device that is alone runs on to the window of its next stay or lap, so nobody waits for that.
    pub until_us: u64,
}

pub struct Planner<'a> {
    scenario: &'a Scenario,
    schedule: &'a Schedule,
    window_us: u64,
    now_us: u64,
    /// Each device's next stay: its start, the device and its place in the itinerary.
    upcoming: BinaryHeap<Reverse<(u64, DeviceId, usize)>>,
    /// The stays that touch the window, each with its link.
    present: Vec<(Stay, &'a Link)>,
    /// A disjoint-set forest in which the lowest number is the root. Between windows everyone is a root.
    parents: Vec<DeviceId>,
    /// The devices that have run as far as this window and no further.
    waiting: Vec<DeviceId>,
}

impl<'a> Planner<'a> {
    pub fn new(scenario: &'a Scenario, schedule: &'a Schedule, window_us: u64) -> Self {
        let first_stays = schedule.itineraries.iter().filter_map(|itinerary| itinerary.stays.first());
        let upcoming = first_stays.map(|stay| Reverse((stay.start_us, stay.device, 0))).collect();
        Self {
            scenario,
            schedule,
            window_us,
            now_us: 0,
            upcoming,
            present: Vec::new(),
            waiting: Vec::new(),
            parents: scenario.roster.ids().collect(),
        }
    }

    fn gather_stays(&mut self, from_us: u64, until_us: u64) {
        self.present.retain(|(stay, _)| stay.end_us > from_us);
        while let Some(&Reverse((start_us, device, place))) = self.upcoming.peek()
            && start_us < until_us
        {
            self.upcoming.pop();
            let itinerary = self.schedule.of(device);
            let stay = itinerary.stays[place];
            let link = &self.scenario.links[itinerary.ports[usize::from(stay.port)].link];
            self.present.push((stay, link));
            self.upcoming
                .extend(itinerary.stays.get(place + 1).map(|next| Reverse((next.start_us, device, place + 1))));
        }
    }

    fn join_channels(&mut self) {
        let mut first_in: HashMap<ChannelId, DeviceId> = HashMap::with_capacity(self.present.len());
        for (stay, _) in self.present.iter().filter(|(_, link)| !is_beam(link)) {
            match first_in.entry(stay.channel) {
                Entry::Vacant(entry) => drop(entry.insert(stay.device)),
                Entry::Occupied(entry) => {
                    let (a, b) = (root(&mut self.parents, *entry.get()), root(&mut self.parents, stay.device));
                    self.parents[a.max(b).index()] = a.min(b);
                }
            }
        }
    }

    /// A group for a device that is in no channel before `until_us`.
    fn alone(&self, device: DeviceId, until_us: u64) -> Group {
        let stays = &self.schedule.of(device).stays;
        let next = stays.get(stays.partition_point(|stay| stay.start_us < until_us));
        let free_us = next.map_or(self.scenario.duration_us, |stay| stay.start_us - stay.start_us % self.window_us);
        let until_us = free_us.min(until_us.next_multiple_of(self.lap_us()));
        Group { members: vec![device], follows_issuer: false, weight: 0, until_us }
    }

    fn lap_us(&self) -> u64 {
        self.window_us.saturating_mul(LAP_WINDOWS)
    }

    /// The sum of the ratios of the floods that a device must bear.
    fn flooding(&self, device: DeviceId, from_us: u64, until_us: u64) -> Option<u32> {
        let begun = self.schedule.of(device).floods.iter().take_while(|flood| flood.start_us < until_us);
        let tables = begun.filter(|flood| flood.end_us > from_us).map(|flood| &self.scenario.spec.hostile[flood.table]);
        tables.filter_map(|table| table.ratio).reduce(u32::saturating_add)
    }
}

impl Iterator for Planner<'_> {
    type Item = Window;

    fn next(&mut self) -> Option<Window> {
        let from_us = self.now_us;
        if from_us >= self.scenario.duration_us {
            return None;
        }
        let until_us = from_us.saturating_add(self.window_us).min(self.scenario.duration_us);
        self.now_us = until_us;
        self.gather_stays(from_us, until_us);
        let begins_lap = from_us.is_multiple_of(self.lap_us());
        if begins_lap {
            self.waiting = self.scenario.roster.ids().collect();
        }

        self.join_channels();
        let stays = self.present.iter().map(|(stay, link)| (stay.device, is_beam(link)));
        let rooted = |(device, on_beam)| (root(&mut self.parents, device), device, on_beam);
        let mut members: Vec<_> = stays.chain([(DeviceId::ISSUER, false)]).map(rooted).collect();
        members.sort_unstable();
        let mut parties = Vec::new();
        for members in members.chunk_by(|a, b| a.0 == b.0) {
            let mut party = Group { members: Vec::new(), follows_issuer: false, weight: 0, until_us };
            for &(_, device, on_beam) in members {
                let flooding = self.flooding(device, from_us, until_us);
                party.follows_issuer |= on_beam || flooding.is_some() || !self.scenario.is_honest(device);
                party.weight = party.weight.saturating_add(flooding.unwrap_or(0)).saturating_add(1);
                party.members.push(device);
                self.parents[device.index()] = device;
            }
            party.members.dedup();
            parties.push(party);
        }

        let mut present: Vec<_> = parties.iter().flat_map(|party| party.members.iter().copied()).collect();
        present.sort_unstable();
        let gone = self.waiting.iter().filter(|device| present.binary_search(device).is_err());
        parties.extend(gone.map(|&device| self.alone(device, until_us)));
        self.waiting = present;
        Some(Window { from_us, until_us, begins_lap, parties })
    }
}

fn root(parents: &mut [DeviceId], mut device: DeviceId) -> DeviceId {
    while parents[device.index()] != device {
        let grandparent = parents[parents[device.index()].index()];
        parents[device.index()] = grandparent;
        device = grandparent;
    }
    device
}
