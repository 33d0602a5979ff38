//! An issuer with one list, some stations, and the links between them. Jobs take no time.

use std::sync::Arc;

use anyhow::Result;
use driftcast_core::node::{Config, LinkConfig, LinkId, LinkKind};
use driftcast_core::{ClassName, Timestamp};
use driftcast_issuer::lists::{Change, Id, List, Order, Pace, Round};
use driftcast_issuer::{Feed, Issuer, Paths, Publication, Setup, relay_config};
use driftcast_store::FakeDisk;
use fastrand::Rng;

use super::station::{Station, now};

/// The station that is the issuer's node.
pub(super) const OFFICE: usize = 0;

/// A kind of link, and the share of frames that each receiver loses on it.
#[derive(Clone, Copy)]
pub(super) struct Medium {
    pub config: LinkConfig,
    pub loss: f64,
}

pub(super) const BEAM: Medium =
    Medium { config: LinkConfig { kind: LinkKind::SendOnly, rate_bps: 4000, mtu: 340, frame_overhead: 20 }, loss: 0.1 };
pub(super) const WIRE: Medium = Medium {
    config: LinkConfig { kind: LinkKind::Wire, rate_bps: 10_000_000, mtu: 1200, frame_overhead: 40 },
    loss: 0.0,
};

/// One station's end of a link.
struct Port {
    station: usize,
    link: LinkId,
    medium: Medium,
    /// Those who hear it, and on which of their links.
    hearers: Vec<(usize, LinkId)>,
    free_at_us: u64,
}

pub(super) struct World {
    pub at_us: u64,
    pub name: ClassName,
    pub list: List,
    pub stations: Vec<Station>,
    feed: Feed,
    ports: Vec<Port>,
    rng: Rng,
}

fn timestamp(at_us: u64) -> Timestamp {
    Timestamp::from_unix_ms(now(at_us).wall_ms)
}

impl World {
    /// It returns the list's first releases too.
    pub fn new(seed: u64, ids: Vec<Id>) -> Result<(Self, Vec<Publication>)> {
        let (mut rng, name) = (Rng::with_seed(seed), "cards".parse()?);
        let (disk, setup) = (FakeDisk::new(seed), Setup { mtu: BEAM.config.mtu, stamp_bits: 0, ..Setup::default() });
        let mut entropy = || std::array::from_fn(|_| rng.u8(..));
        let issuer = Issuer::init(Arc::new(disk), &Paths::beside("/issuer"), &setup, timestamp(0), &mut entropy)?;
        let (list, made) = issuer.create_list(&name, "lab", ids, &|| timestamp(0))?;
        let (stations, ports) = Default::default();
        let mut world = Self { at_us: 0, name, list, stations, feed: Feed::new(issuer), ports, rng };
        world.add_station(relay_config())?;
        world.feed_office()?;
        Ok((world, made))
    }

    /// Enrols and starts a station, and returns its number.
    pub fn add_station(&mut self, config: Config) -> Result<usize> {
        let mut station = Station::new(self.rng.u64(..), &self.feed.issuer().trust()?, config)?;
        station.start(self.at_us)?;
        self.stations.push(station);
        Ok(self.stations.len() - 1)
    }

    /// Gives a station all that the issuer has, as on a stick.
    pub fn install(&mut self, station: usize) -> Result<()> {
        let parcel = self.feed.issuer().export()?;
        if let Some(running) = &mut self.stations[station].running {
            running.node.import(now(self.at_us), parcel);
        }
        while self.stations[station].work(self.at_us) {}
        Ok(())
    }

    pub fn record(&self, pace: Pace, is_addition: bool, ids: Vec<Id>) -> Result<()> {
        let order = Order { service: "lab".into(), pace, removes: (!is_addition).then(|| self.list.seen()) };
        Ok(self.list.record(&[Change { order, ids }], timestamp(self.at_us)).map(drop)?)
    }

    pub fn sign(&mut self, round: Round) -> Result<Vec<Publication>> {
        let made = self.list.sign(round, &|| timestamp(self.at_us))?;
        self.feed_office().map(|()| made)
    }

    fn feed_office(&mut self) -> Result<()> {
        while let Some(parcel) = self.feed.poll(now(self.at_us))? {
            if let Some(running) = &mut self.stations[OFFICE].running {
                running.node.import(now(self.at_us), parcel);
            }
            while self.stations[OFFICE].work(self.at_us) {}
        }
        Ok(())
    }

    fn add_link(&mut self, station: usize, config: LinkConfig) -> Option<LinkId> {
        Some(self.stations[station].running.as_mut()?.node.add_link(now(self.at_us), config))
    }

    /// Joins two running stations by a two-way link.
    pub fn connect(&mut self, ends: [usize; 2], medium: Medium) {
        let [Some(a), Some(b)] = ends.map(|end| Some((end, self.add_link(end, medium.config)?))) else { return };
        for ((station, link), other) in [(a, b), (b, a)] {
            self.ports.push(Port { station, link, medium, hearers: vec![other], free_at_us: 0 });
        }
    }

    pub fn start_beam(&mut self) {
        let port = |link| Port { station: OFFICE, link, medium: BEAM, hearers: Vec::new(), free_at_us: 0 };
        let port = self.add_link(OFFICE, BEAM.config).map(port);
        self.ports.extend(port);
    }

    /// Has a running station hear the beam.
    pub fn listen(&mut self, station: usize) {
        let link = self.add_link(station, LinkConfig { kind: LinkKind::ReceiveOnly, ..BEAM.config });
        let beams = self.ports.iter_mut().filter(|port| port.medium.config.kind == LinkKind::SendOnly);
        beams.for_each(|beam| beam.hearers.extend(link.map(|link| (station, link))));
    }

    /// Ends every contact of a station.
    pub fn disconnect(&mut self, station: usize) {
        let mut ends = Vec::new();
        self.ports.retain_mut(|port| {
            ends.extend(port.hearers.extract_if(.., |(hearer, _)| [*hearer, port.station].contains(&station)));
            !port.hearers.is_empty() || port.medium.config.kind == LinkKind::SendOnly
        });
        for (station, link) in ends {
            self.stations[station].running.iter_mut().for_each(|running| running.node.remove_link(link));
        }
    }

    /// Lets time pass. `observe` is called after each job of a station other than the office, with the time.
    pub fn pass(
        &mut self,
        time_us: u64,
        observe: &mut dyn FnMut(usize, &mut Station, u64) -> Result<()>,
    ) -> Result<()> {
        let (end_us, mut frame) = (self.at_us + time_us, Vec::new());
        while self.at_us < end_us {
            if self.feed.due_at().0 <= self.at_us {
                self.feed_office()?;
            }
            (0..self.ports.len()).for_each(|port| self.send(port, &mut frame));
            for (number, station) in self.stations.iter_mut().enumerate() {
                let due = station.running.as_mut().filter(|running| running.node.wake_at().0 <= self.at_us);
                due.into_iter().for_each(|running| running.node.wake(now(self.at_us)));
                while station.work(self.at_us) {
                    if number != OFFICE {
                        observe(number, station, self.at_us)?;
                    }
                }
            }
            let wakes = self.stations.iter().flat_map(|station| &station.running).map(|it| it.node.wake_at().0);
            let sends = self.ports.iter().filter_map(|port| self.send_at_us(port));
            self.at_us = wakes.chain(sends).fold(end_us.min(self.feed.due_at().0), u64::min).max(self.at_us + 1);
        }
        Ok(())
    }

    fn send_at_us(&self, port: &Port) -> Option<u64> {
        Some(self.stations[port.station].running.as_ref()?.node.send_at(port.link)?.0.max(port.free_at_us))
    }

    fn send(&mut self, port: usize, frame: &mut Vec<u8>) {
        let is_due = self.send_at_us(&self.ports[port]).is_some_and(|at_us| at_us <= self.at_us);
        let (port, now) = (&mut self.ports[port], now(self.at_us));
        let Some(sender) = self.stations[port.station].running.as_mut().filter(|_| is_due) else { return };
        frame.clear();
        if sender.node.poll_frame(now, port.link, frame).is_none() {
            return;
        }
        let LinkConfig { rate_bps, frame_overhead, .. } = port.medium.config;
        port.free_at_us = self.at_us + (frame.len() + frame_overhead) as u64 * 8_000_000 / rate_bps;
        for (station, link) in port.hearers.iter().filter(|_| self.rng.f64() >= port.medium.loss) {
            self.stations[*station].running.iter_mut().for_each(|running| _ = running.node.receive(now, *link, frame));
        }
    }
}
