//! The contact file arranged by device: its ports, its stays in channels, and the floods that it must bear.
//!
//! Stays are cut to the times when their device runs. A hostile table that has a ratio takes no airtime, so its
//! devices have no stays here. They appear only as a [`Flood`] on each honest neighbour.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use rayon::prelude::*;

use crate::scenario::{ChannelId, DeviceId, Scenario};

/// A device's radio on a shared link, or its wire to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Port {
    /// An index into [`Scenario::links`].
    pub link: usize,
    pub peer: Option<DeviceId>,
}

/// One running device in one channel. Stays of one device in one channel never overlap.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stay {
    pub start_us: u64,
    pub end_us: u64,
    pub channel: ChannelId,
    pub device: DeviceId,
    /// The share of frames that the device loses here.
    pub loss: f32,
    /// An index into the device's ports.
    pub port: u16,
}

/// A time in which a device hears some device of a hostile table that has a ratio.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flood {
    pub start_us: u64,
    pub end_us: u64,
    /// An index into the scenario's hostile tables. One table's floods on one device never overlap.
    pub table: usize,
    pub port: u16,
}

/// All that the schedule holds for one device. Stays and floods are in order of start.
#[derive(Clone, Debug, Default)]
pub struct Itinerary {
    pub ports: Vec<Port>,
    pub stays: Vec<Stay>,
    pub floods: Vec<Flood>,
}

/// An itinerary for each device, by its number.
#[derive(Clone, Debug)]
pub struct Schedule {
    pub itineraries: Vec<Itinerary>,
}

impl Schedule {
    pub fn load(scenario: &Scenario) -> Result<Self> {
        Self::build(scenario, |_| true)
    }

    /// Keeps only the channels that a chosen device ever enters. The chosen devices' itineraries are whole. Those of
    /// the others hold just their stays in these channels, and their port numbers mean nothing on another host.
    pub fn load_around(scenario: &Scenario, chosen: impl Fn(DeviceId) -> bool) -> Result<Self> {
        let mut channels = HashSet::new();
        for contact in scenario.contacts()? {
            let contact = contact?;
            if contact.devices.iter().copied().any(&chosen) {
                channels.insert(contact.channel);
            }
        }
        Self::build(scenario, |channel| channels.contains(&channel))
    }

    pub fn of(&self, device: DeviceId) -> &Itinerary {
        &self.itineraries[device.index()]
    }

    fn build(scenario: &Scenario, keeps: impl Fn(ChannelId) -> bool) -> Result<Self> {
        let mut itineraries = vec![Itinerary::default(); scenario.roster.count()];
        for contact in scenario.contacts()? {
            let contact = contact?;
            if !keeps(contact.channel) {
                continue;
            }
            let link = &scenario.links[contact.link];
            for (i, &device) in contact.devices.iter().enumerate() {
                let itinerary = &mut itineraries[device.index()];
                let peer = (!link.shared).then(|| contact.devices[1 - i]);
                let port = itinerary
                    .port(Port { link: contact.link, peer })
                    .with_context(|| format!("{} has more than 65,536 wires", scenario.roster.name(device)))?;
                let (start_us, end_us, channel) = (contact.start_us, contact.end_us, contact.channel);
                let loss = contact.loss.unwrap_or(link.loss) as f32;
                itinerary.stays.push(Stay { start_us, end_us, channel, device, loss, port });
            }
        }
        itineraries.par_iter_mut().for_each(|itinerary| itinerary.tidy(scenario));

        let flooders = take_flooders(scenario, &mut itineraries);
        itineraries.par_iter_mut().zip(0..scenario.roster.count() as u32).for_each(|(itinerary, device)| {
            if scenario.is_honest(DeviceId(device)) {
                itinerary.find_floods(&flooders);
            }
        });
        Ok(Self { itineraries })
    }
}

/// For each channel, the stays of the hostile devices that have a ratio, with their tables.
type Flooders = BTreeMap<ChannelId, Vec<(usize, Stay)>>;

fn take_flooders(scenario: &Scenario, itineraries: &mut [Itinerary]) -> Flooders {
    let mut flooders = Flooders::new();
    for (device, itinerary) in scenario.roster.ids().zip(itineraries) {
        let tables = scenario.hostile_tables(device);
        let has_ratio = |table: &usize| scenario.spec.hostile[*table].ratio.is_some();
        for &table in tables.iter().filter(|table| has_ratio(table)) {
            let may_send = |stay: &&Stay| scenario.links[itinerary.ports[usize::from(stay.port)].link].may_send(device);
            for stay in itinerary.stays.iter().filter(|stay| scenario.spec.hostile[table].intrudes || may_send(stay)) {
                flooders.entry(stay.channel).or_default().push((table, *stay));
            }
        }
        if !tables.is_empty() && tables.iter().all(has_ratio) {
            itinerary.stays = Vec::new();
        }
    }
    flooders
}

impl Itinerary {
    fn port(&mut self, port: Port) -> Option<u16> {
        let index = self.ports.iter().position(|known| *known == port).unwrap_or_else(|| {
            self.ports.push(port);
            self.ports.len() - 1
        });
        index.try_into().ok()
    }

    /// Joins or trims rows that repeat a channel, and keeps the parts in which the device runs.
    fn tidy(&mut self, scenario: &Scenario) {
        let Some(first) = self.stays.first() else { return };
        let lives = scenario.lives(first.device);
        self.stays.sort_by_key(|stay| (stay.channel, stay.start_us));
        self.stays.dedup_by(|later, earlier| {
            if later.channel != earlier.channel || later.start_us > earlier.end_us {
                return false;
            }
            let absorbed = later.loss == earlier.loss || later.end_us <= earlier.end_us;
            if absorbed {
                earlier.end_us = earlier.end_us.max(later.end_us);
            }
            later.start_us = earlier.end_us;
            absorbed
        });
        let parts = self.stays.iter().flat_map(|stay| {
            lives.iter().map(|life| Stay {
                start_us: stay.start_us.max(life.start),
                end_us: stay.end_us.min(life.end),
                ..*stay
            })
        });
        self.stays = parts.filter(|stay| stay.start_us < stay.end_us).collect();
        self.stays.sort_by_key(|stay| (stay.start_us, stay.channel));
        self.stays.shrink_to_fit();
    }

    fn find_floods(&mut self, flooders: &Flooders) {
        for stay in &self.stays {
            for (table, flooder) in flooders.get(&stay.channel).into_iter().flatten() {
                let (start_us, end_us) = (stay.start_us.max(flooder.start_us), stay.end_us.min(flooder.end_us));
                if start_us < end_us {
                    self.floods.push(Flood { start_us, end_us, table: *table, port: stay.port });
                }
            }
        }
        // The ratio is for a whole table, however many of its devices are near.
        self.floods.sort_by_key(|flood| (flood.table, flood.start_us));
        self.floods.dedup_by(|later, earlier| {
            if later.table != earlier.table || later.start_us >= earlier.end_us {
                return false;
            }
            let absorbed = later.port == earlier.port || later.end_us <= earlier.end_us;
            if absorbed {
                earlier.end_us = earlier.end_us.max(later.end_us);
            }
            later.start_us = earlier.end_us;
            absorbed
        });
        self.floods.sort_by_key(|flood| (flood.start_us, flood.table));
        self.floods.shrink_to_fit();
    }
}
