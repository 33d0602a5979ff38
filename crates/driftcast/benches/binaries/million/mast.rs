//! A *mast* stands between some real trucks and the gateways, and gives their datagrams the path of a light truck's.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use driftcast::daemon::Clock;

use super::census;
use super::load::{DAEMONS, FIRST_HOST};
use super::path::{Path, Wheel};
use super::port::Port;

/// Every real truck has this port, on an address of its own. With a fixed port, a link opens no spare socket.
pub const TRUCK_PORT: u16 = 7400;

pub struct Mast {
    gateways: Vec<SocketAddr>,
    /// One for each gateway, which the trucks name, and then the one that the gateways see.
    ports: Vec<Port>,
    path: Arc<Path>,
    /// Each with the place of its port, and its source and destination.
    crossing: Wheel<(usize, Ipv4Addr, SocketAddr, Vec<u8>)>,
    clock: Clock,
    room: Vec<u8>,
}

impl Mast {
    pub fn new(gateways: &[SocketAddr], path: Arc<Path>) -> Self {
        let (ports, mut clock) = ((0..=gateways.len()).map(|_| Port::open()).collect(), Clock::default());
        let crossing = Wheel::new(clock.now().uptime);
        Self { gateways: gateways.to_vec(), ports, path, crossing, clock, room: Port::room() }
    }

    /// The port that stands for each gateway.
    pub fn port_numbers(&self) -> Vec<u16> {
        self.ports[..self.gateways.len()].iter().map(Port::number).collect()
    }

    /// Returns whether it has caught up.
    pub fn turn(&mut self) -> bool {
        let (now, outer, mut has_emptied) = (self.clock.now().uptime, self.gateways.len(), true);
        for (place, port) in self.ports.iter().enumerate() {
            has_emptied &= port.receive_runs(&mut self.room, |meta, datagrams| {
                let (IpAddr::V4(from), Some(IpAddr::V4(to))) = (meta.addr.ip(), meta.dst_ip) else { return };
                let (sent_at, host, way) = match self.gateways.iter().position(|it| *it == meta.addr) {
                    Some(gateway) => {
                        let left_at = self.path.leave(now, gateway, datagrams.len(), meta.len);
                        (left_at, to, (gateway, Ipv4Addr::LOCALHOST, (to, TRUCK_PORT).into()))
                    }
                    None => (Some(now), from, (outer, from, self.gateways[place])),
                };
                for datagram in datagrams {
                    let at = sent_at.and_then(|at| self.path.cross(at, host.to_bits()));
                    at.into_iter().for_each(|at| self.crossing.add(at, (way.0, way.1, way.2, datagram.to_vec())));
                }
            });
        }
        let mut counts = census::Counts::default();
        while let Some(((place, from, to, datagram), _)) = self.crossing.take(now) {
            self.ports[place].send(from, to, &datagram);
            let (truck, kind) = match to.ip() {
                IpAddr::V4(to) if place < outer => (to, census::going_down(&datagram)),
                _ => (from, census::going_up(&datagram)),
            };
            counts[kind] += u64::from(truck.to_bits() >= FIRST_HOST + DAEMONS);
        }
        self.path.censuses[1].add(counts);
        has_emptied
    }
}
