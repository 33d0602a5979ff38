//! Gateways and the trucks that draw from them, in virtual time. Each truck has a line with a round trip, loss and a NAT.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use driftcast::link::control::{Control, PUSH_BYTES, Terms};
use driftcast::link::gateway::{Pass, Target};
use driftcast_core::draw::{Checklist, Drawer, Want};
use driftcast_core::node::{Allowance, LinkConfig, LinkId, Path, Quiet};
use driftcast_core::parcel::Parcel;
use driftcast_core::payload::PayloadSpec;
use driftcast_core::wire::draw::Draw;
use driftcast_core::wire::{Part, parts};
use driftcast_core::{Bytes, Uptime};

use crate::checks::gateway::{Office, SEAL, WIRE};
use crate::checks::support::station::Station;
use crate::checks::support::{Rig, noise};

pub const SECOND: u64 = 1_000_000;
const STEP_US: u64 = 2_000;

pub enum Driver {
    /// A real node, with a wire to each gateway.
    Node(Box<Station>, Vec<LinkId>),
    /// A drawer by itself, which uses the first gateway.
    Light(Box<Drawer>, Checklist, PayloadSpec),
    /// It sends this frame in every step.
    Hog(Vec<u8>),
}

pub struct Truck {
    pub driver: Driver,
    pub round_trip_us: u64,
    pub loss: f64,
    /// Larger frames vanish on their way to it.
    pub mtu: usize,
    /// Its NAT's port for it. What is sent to an earlier one is lost.
    pub port: u16,
    /// What each gateway has sent it, with headers.
    pub billed_bytes: [usize; 2],
    /// What its budget has left, if it has one.
    pub budget_bytes: Option<u64>,
    /// When it first requested symbols without saying that it could draw them.
    pub requested_at: Option<Uptime>,
    pub pushed_at: Option<Uptime>,
    pub done_at: Option<Uptime>,
}

pub struct Gateway {
    pub office: Office,
    /// The share of its frames that leave it.
    pub honesty: f64,
    /// The links that its node has had to open.
    pub links: BTreeMap<Target, LinkId>,
    /// When its uplink's queue will be empty, and the longest that has been.
    uplink: (u64, u64),
}

/// Its gateway, its truck's address, whether it goes up, and its bytes.
type Datagram = (usize, Target, bool, Vec<u8>);

pub struct World {
    pub rig: Rig,
    pub gateways: Vec<Gateway>,
    pub trucks: Vec<Truck>,
    pub now: Uptime,
    rate_bps: u64,
    dice: fastrand::Rng,
    frames: BTreeMap<(Uptime, u64), Datagram>,
    serial: u64,
}

fn address(number: usize, port: u16) -> Target {
    (SocketAddr::from((Ipv4Addr::from_bits(0x0A00_0000 + number as u32), port)), None)
}

impl Gateway {
    pub fn longest_queue_us(&self) -> u64 {
        self.uplink.1
    }
}

impl World {
    /// The gateways hold a list, and a bundle of so many bytes that no truck has.
    pub fn new(gateways: usize, rate_bps: u64, bytes: usize, seed: u64) -> (Self, Bytes, PayloadSpec) {
        let (rig, bundle) = (Rig::new(1), noise(seed, bytes));
        rig.publish("list", &noise(0, 1_000));
        let spec = rig.publish("maps", &bundle).checkpoint.payload;
        let open = |_| {
            let mut station = Station::device(&rig.trust());
            station.import(rig.issuer.export().unwrap());
            let mut office = Office::open_on(LinkConfig { rate_bps, ..WIRE }, station, &[]);
            office.is_paced = true;
            office.shared.stockroom.note_guests(usize::MAX);
            Gateway { office, honesty: 1.0, links: BTreeMap::new(), uplink: (0, 0) }
        };
        let (gateways, dice) = ((0..gateways).map(open).collect(), fastrand::Rng::with_seed(seed));
        let (trucks, now, frames, serial) = Default::default();
        (Self { rig, gateways, trucks, now, rate_bps, dice, frames, serial }, bundle, spec)
    }

    /// A node that has the list, and has heard of the bundle.
    pub fn node(&self, mut station: Station) -> Driver {
        let Parcel { statements, mut payloads } = self.rig.issuer.export().unwrap();
        payloads.retain(|payload| payload.bytes.len() < 2_000);
        station.import(Parcel { statements, payloads });
        let open = |_| {
            let link = station.node.add_link(station.now, WIRE);
            station.node.quieten(link, Quiet { reports: true, ..Quiet::default() });
            station.node.allow_drawing(link);
            link
        };
        let links = self.gateways.iter().map(open).collect();
        Driver::Node(station.into(), links)
    }

    pub fn light(&self, spec: PayloadSpec) -> Driver {
        let (geometry, mut drawer) = (spec.geometry(), Drawer::new(self.now, WIRE, None));
        drawer.stir(false);
        Driver::Light(drawer.into(), Checklist::new(geometry, geometry.block_symbols), spec)
    }

    pub fn join(&mut self, mut driver: Driver, round_trip_ms: u64, loss: f64) {
        let (round_trip_us, port) = (round_trip_ms * 1_000, 1);
        if let Driver::Node(station, links) = &mut driver {
            let path = Path { round_trip_us: Some(round_trip_us), ..Path::default() };
            links.iter().for_each(|link| station.node.measure(*link, path));
        }
        for gateway in &mut self.gateways {
            gateway.office.admit(address(self.trucks.len(), port));
        }
        let (billed_bytes, budget_bytes, requested_at, pushed_at, done_at) = Default::default();
        self.trucks.push(Truck {
            driver,
            round_trip_us,
            loss,
            mtu: usize::MAX,
            port,
            billed_bytes,
            budget_bytes,
            requested_at,
            pushed_at,
            done_at,
        });
    }

    /// Returns the time that it took, which is all of `most_s` if `is_over` never held.
    pub fn run(&mut self, most_s: u64, is_over: impl Fn(&Self) -> bool) -> f64 {
        let began = self.now;
        while self.now.since(began) < most_s * SECOND && !is_over(self) {
            self.step();
        }
        self.now.since(began) as f64 / 1e6
    }

    pub fn all_are_done(&self) -> bool {
        self.trucks.iter().all(|truck| truck.done_at.is_some() || matches!(truck.driver, Driver::Hog(_)))
    }

    fn step(&mut self) {
        self.now = self.now + STEP_US;
        while let Some(entry) = self.frames.first_entry().filter(|entry| entry.key().0 <= self.now) {
            match entry.remove() {
                (gateway, from, true, frame) => self.arrive(gateway, from, &frame),
                (gateway, to, false, frame) => self.deliver(gateway, to, &frame),
            }
        }
        (0..self.trucks.len()).for_each(|number| self.drive(number));
        (0..self.gateways.len()).for_each(|gateway| self.serve(gateway));
    }

    fn arrive(&mut self, gateway: usize, from: Target, frame: &[u8]) {
        let Gateway { office, links, .. } = &mut self.gateways[gateway];
        if let Some(Pass::ToLink(_)) = office.take(from, frame) {
            let Station { node, now, .. } = &mut office.station;
            // A real link would find out what the path carries.
            let mtu = self.trucks[number_of(from)].mtu.min(WIRE.mtu) - 4;
            let link = *links
                .entry(from)
                .or_insert_with(|| node.add_link(*now, LinkConfig { mtu, rate_bps: 2_000_000, ..WIRE }));
            node.receive(*now, link, frame);
        }
    }

    fn serve(&mut self, place: usize) {
        let Gateway { office, links, honesty, uplink } = &mut self.gateways[place];
        office.pass(STEP_US);
        let (mut sent, mut frame) = (std::mem::take(&mut office.sent), Vec::new());
        for (to, link) in links {
            while office.station.node.poll_frame(office.station.now, *link, &mut frame).is_some() {
                sent.push((*to, SEAL.sealed(&frame)));
            }
        }
        let honesty = *honesty;
        sent.retain(|_| self.dice.f64() < honesty);
        for (to, frame) in sent {
            uplink.0 = uplink.0.max(self.now.0) + (frame.len() as u64 + 28) * 8 * SECOND / self.rate_bps;
            uplink.1 = uplink.1.max(uplink.0 - self.now.0);
            let truck = &mut self.trucks[number_of(to)];
            truck.billed_bytes[place] += frame.len() + 28;
            if frame.len() <= truck.mtu && self.dice.f64() >= truck.loss {
                self.serial += 1;
                self.frames
                    .insert((Uptime(uplink.0 + truck.round_trip_us / 2), self.serial), (place, to, false, frame));
            }
        }
    }

    fn send(&mut self, gateway: usize, number: usize, frame: Vec<u8>) {
        let Truck { round_trip_us, loss, port, .. } = self.trucks[number];
        if self.dice.f64() >= loss {
            self.serial += 1;
            self.frames
                .insert((self.now + round_trip_us / 2, self.serial), (gateway, address(number, port), true, frame));
        }
    }

    fn drive(&mut self, number: usize) {
        let (truck, mut frame, mut said) = (&mut self.trucks[number], Vec::new(), Vec::new());
        let is_done = match &mut truck.driver {
            Driver::Node(station, links) => {
                station.pass(STEP_US);
                station.run_jobs();
                for (gateway, link) in links.iter().enumerate() {
                    if let Some(bytes) = truck.budget_bytes {
                        let (ordinary_bytes, urgent_bytes, long_bytes) = (bytes, bytes + 50_000, bytes);
                        let left = Allowance {
                            ordinary_bytes,
                            urgent_bytes,
                            long_bytes,
                            spare_bytes: 0,
                            ..Allowance::UNLIMITED
                        };
                        station.node.allow(*link, left);
                    }
                    while station.node.poll_frame(station.now, *link, &mut frame).is_some() {
                        let requests =
                            parts(&frame).any(|part| matches!(part, Part::Request(_))) && !Draw::is_able(&frame);
                        truck.requested_at = truck.requested_at.or(requests.then_some(self.now));
                        said.push((gateway, frame.clone()));
                    }
                }
                station.active("maps").is_some()
            }
            Driver::Light(drawer, lack, spec) => {
                if !lack.is_done() && drawer.poll_at().is_some_and(|at| at <= self.now) {
                    let (tag, elsewhere) = (spec.id.tag(), Vec::new());
                    let want = Want { tag, lack, is_urgent: false, most_bytes: u64::MAX, elsewhere };
                    said.extend(drawer.poll(self.now, &[want], &mut frame).map(|_| (0, frame)));
                }
                lack.is_done()
            }
            Driver::Hog(frame) => {
                said.push((0, frame.clone()));
                false
            }
        };
        truck.done_at = truck.done_at.or(is_done.then_some(self.now));
        said.into_iter().for_each(|(gateway, frame)| self.send(gateway, number, frame));
    }

    fn deliver(&mut self, gateway: usize, to: Target, datagram: &[u8]) {
        let (number, now) = (number_of(to), self.now);
        let (truck, frame) = (&mut self.trucks[number], { SEAL }.open(datagram).unwrap_or(datagram));
        truck.budget_bytes = truck.budget_bytes.map(|bytes| bytes.saturating_sub(datagram.len() as u64 + 28));
        match (Control::parse(frame), &mut truck.driver) {
            _ if to.0.port() != truck.port => {}
            (Some(Control::Challenge(cookie)), _) => self.send(gateway, number, Control::Echo(cookie).to_frame()),
            (Some(Control::Push { token, .. }), driver) => {
                if let Driver::Node(station, links) = driver {
                    station.node.receive_pushed(station.now, links[gateway], &frame[PUSH_BYTES..]);
                }
                truck.pushed_at.get_or_insert(now);
                let digest = Terms::digest_of(self.gateways[gateway].office.station.node.digest());
                self.send(gateway, number, Control::Ack { token, digest }.to_frame());
            }
            (None, Driver::Node(station, links)) => _ = station.node.receive(station.now, links[gateway], frame),
            (None, Driver::Light(drawer, lack, _)) => {
                for part in parts(frame) {
                    match part {
                        Part::Draw(draw) => drawer.hear(now, &draw),
                        Part::Branch { tag, branch } => {
                            lack.note(branch.span.at(0));
                            drawer.hear_symbols(now, tag, branch.span.at(0));
                        }
                        _ => {}
                    }
                }
            }
            _ => {}
        }
    }
}

fn number_of((address, _): Target) -> usize {
    let std::net::IpAddr::V4(ip) = address.ip() else { panic!("{address} is no truck's") };
    (ip.to_bits() - 0x0A00_0000) as usize
}
