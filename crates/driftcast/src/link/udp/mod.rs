//! A UDP port and its peers: those that the operator named, and guests that have echoed a cookie.

mod delay;
mod door;
mod flow;
#[cfg(test)]
mod flow_tests;
mod frame_size;
mod guests;
mod peer;
mod polls;
mod port;
mod table;
mod tally;
mod window;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;

use anyhow::bail;
use driftcast_core::Uptime;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind, Traffic};
use quinn_udp::RecvMeta;

use self::door::Door;
use self::peer::Role;
use self::port::Port;
use self::table::Table;
use super::control::{self, Control};
use super::cookie::Cookies;
use super::datagram;
use super::options::MAX_MTU;
use super::resolve::{Name, look_up};
use super::{Direction, Inbox, Transport, Wiring, at_start, outcome_of};
use crate::daemon::Waker;

/// The routes to this many peers are looked at again each second, if they are narrow.
const ROUTES_A_SECOND: usize = 128;

/// Never used twice, and higher for a later peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct PeerId(u64);

pub struct Udp {
    bind: Name,
    /// `None` until the address to bind exists.
    port: Option<Port>,
    named: Vec<Named>,
    table: Table,
    /// The last peer whose route was looked at in turn.
    checked: PeerId,
    /// Where frames from everyone else go: they are verified like any others, and never answered.
    strangers: Option<LinkId>,
    cookies: Cookies,
    door: Door,
    waker: Waker,
}

/// A configured peer. It is in the table while there is a route to it.
struct Named {
    name: Name,
    /// Those of the name's addresses that no other name has taken. `None` if others have them all.
    addresses: Option<Vec<SocketAddr>>,
    id: Option<PeerId>,
}

impl Udp {
    pub fn new(bind: &str, peers: &[String], waker: &Waker) -> anyhow::Result<Self> {
        let mut bind = Name::new(bind);
        // Looked up in place this once, so that a port in use stops the daemon before it starts.
        bind.addresses = look_up(&bind.text);
        let port = at_start(Port::open(&bind))?;
        let named: Vec<_> =
            peers.iter().map(|peer| Named { name: Name::new(peer), addresses: None, id: None }).collect();
        if let Some(local) = port.as_ref().map(|port| port.socket.local)
            && let Some(peer) = named
                .iter()
                .map(|named| &named.name)
                .find(|name| !name.addresses.is_empty() && reachable(name, local).is_empty())
        {
            bail!("{local} and peer {} are of different IP versions; bind [::] to reach both", peer.text);
        }
        let mut secret = [0; 64];
        getrandom::fill(&mut secret)?;
        let (cookies, door) = (Cookies::new(&secret), Door::new());
        Ok(Self {
            bind,
            port,
            named,
            table: Table::new(),
            checked: PeerId(0),
            strangers: None,
            cookies,
            door,
            waker: waker.clone(),
        })
    }

    /// Starts a peer afresh, and so greets it at once, if its routes are not what they were.
    fn check_route(&mut self, wiring: &mut Wiring, id: PeerId) {
        let (Some(port), Some(peer)) = (&self.port, self.table.get(id)) else { return };
        let named = self.named.iter_mut().find(|named| named.id == Some(id));
        let addresses =
            named.as_ref().and_then(|it| it.addresses.clone()).unwrap_or_else(|| peer.addresses().collect());
        if peer::routes_to(port, &addresses).is_ok_and(|routes| routes == peer.routes) {
            return;
        }
        let (role, rtt_us) = (peer.role, peer.rtt_us());
        self.table.remove(wiring, id);
        // With no route just now, a configured peer is tried again every second, and a guest comes back by itself.
        let added = self.table.add(wiring, port, role, &addresses, rtt_us).ok();
        named.into_iter().for_each(|named| named.id = added);
    }

    /// Nothing announces that the kernel has forgotten a router's word of a narrow path.
    fn check_narrow_routes(&mut self, wiring: &mut Wiring) {
        let batch: Vec<_> = self.table.after(self.checked).take(ROUTES_A_SECOND).collect();
        self.checked = batch.get(ROUTES_A_SECOND - 1).map_or(PeerId(0), |(id, _)| *id);
        let narrow = batch.iter().filter(|(_, peer)| peer.mtu(wiring) < wiring.spec().mtu).map(|(id, _)| *id);
        narrow.collect::<Vec<_>>().into_iter().for_each(|id| self.check_route(wiring, id));
    }

    /// Gives each address to one name: of those that have it, the one with the fewest. So each is tried, and none twice.
    fn share_addresses(&mut self, wiring: &mut Wiring, local: SocketAddr) {
        let (mut all, mut taken) = (Vec::from_iter(&mut self.named), BTreeSet::new());
        all.sort_by_key(|named| named.name.addresses.len());
        for named in all {
            let found = reachable(&named.name, local);
            let own: Vec<_> = found.iter().copied().filter(|address| taken.insert(*address)).collect();
            let addresses = Some(own).filter(|own| !own.is_empty() || found.is_empty());
            if named.addresses != addresses {
                named.addresses = addresses;
                named.id.take().into_iter().for_each(|id| self.table.remove(wiring, id));
            }
        }
    }

    fn maintain_named(&mut self, wiring: &mut Wiring, index: usize) -> io::Result<()> {
        let (Some(port), Named { name, addresses: Some(addresses), id }) = (&self.port, &mut self.named[index]) else {
            return Ok(());
        };
        match id.and_then(|id| self.table.get(id)) {
            Some(peer) if peer.is_silent(wiring.now.uptime) => {
                Err(io::Error::other(format!("{} does not answer", name.text)))
            }
            None if !name.is_pending() => {
                let added = self.table.add(wiring, port, Role::Configured, addresses, None);
                *id = Some(added.map_err(|error| io::Error::other(format!("cannot reach {}: {error}", name.text)))?);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn take(&mut self, wiring: &mut Wiring, port: &mut Port, meta: &RecvMeta, frame: &[u8]) {
        let overhead_bytes = datagram::overhead_bytes(meta.addr);
        let (wire_bytes, answer_bytes) = (frame.len() + overhead_bytes, control::FRAME_BYTES + overhead_bytes);
        wiring.count_received(wire_bytes);
        let (now, control) = (wiring.now.uptime, Control::parse(frame));
        let is_two_way = wiring.spec().direction == Direction::Both;
        if let Some(id) = self.table.at_address(meta.addr, meta.dst_ip).filter(|_| is_two_way) {
            self.table.update(wiring, id, |peer, wiring| {
                peer.hear(now, meta.addr);
                let may_answer =
                    |wiring: &Wiring, traffic| self.door.may_answer(wiring, meta.addr, answer_bytes, traffic);
                let traffic = match control {
                    Some(control) => peer.obey(wiring, port, control, may_answer),
                    None => peer.receive(wiring, frame),
                };
                wiring.bill_received(wire_bytes, traffic);
            });
            return;
        }
        if let (None, Some(strangers)) = (control, self.strangers) {
            wiring.deliver(strangers, frame);
        }
        match control {
            _ if !is_two_way => {}
            Some(Control::Echo(cookie)) => match self.cookies.age_us(now, meta.addr, &cookie) {
                // With no route back just now, it is challenged again at its next poll.
                Some(rtt_us) => {
                    _ = self.table.add(
                        wiring,
                        port,
                        Role::Guest { reached_at: meta.dst_ip },
                        &[meta.addr],
                        Some(rtt_us),
                    )
                }
                None => wiring.counts().dropped_frames += 1,
            },
            // Never answered, or two daemons could be set to challenge each other for ever.
            Some(Control::Challenge(_)) => wiring.counts().dropped_frames += 1,
            _ if frame.len() >= control::FRAME_BYTES && self.door.may_challenge(wiring, meta.addr, answer_bytes) => {
                let challenge = Control::Challenge(self.cookies.make(now, meta.addr)).to_frame();
                let _ = port.send(wiring, (meta.addr, meta.dst_ip), &challenge, Traffic::Ordinary);
            }
            _ => {}
        }
    }
}

/// A name's addresses as a socket bound to `local` sees them, without those that it cannot reach.
fn reachable(name: &Name, local: SocketAddr) -> Vec<SocketAddr> {
    let seen = |&address: &SocketAddr| match (local, address) {
        (SocketAddr::V6(local), SocketAddr::V4(v4)) => {
            local.ip().is_unspecified().then(|| (v4.ip().to_ipv6_mapped(), v4.port()).into())
        }
        (SocketAddr::V4(_), SocketAddr::V6(_)) => None,
        _ => Some(address),
    };
    name.addresses.iter().filter_map(seen).collect()
}

impl Transport for Udp {
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()> {
        let has_moved = self.bind.poll(wiring.now.uptime, network_changed, &self.waker);
        let is_gone = |port: &mut Port| !self.bind.addresses.iter().any(|new| new.ip() == port.socket.local.ip());
        if has_moved && self.port.take_if(is_gone).is_some() {
            self.table.ids().into_iter().for_each(|id| self.table.remove(wiring, id));
        }
        if self.port.is_none() {
            self.port = Some(Port::open(&self.bind)?);
        }
        let listener = LinkConfig { kind: LinkKind::ReceiveOnly, rate_bps: u64::MAX, mtu: MAX_MTU, frame_overhead: 0 };
        self.strangers.get_or_insert_with(|| wiring.open(listener));
        if wiring.spec().direction == Direction::Receive {
            return Ok(());
        }
        if network_changed {
            self.table.ids().into_iter().for_each(|id| self.check_route(wiring, id));
        }
        self.check_narrow_routes(wiring);
        self.named.iter_mut().for_each(|named| _ = named.name.poll(wiring.now.uptime, network_changed, &self.waker));
        if let Some(local) = self.port.as_ref().map(|port| port.socket.local) {
            self.share_addresses(wiring, local);
        }
        outcome_of((0..self.named.len()).filter_map(|index| self.maintain_named(wiring, index).err()))
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.port.as_ref().map(|port| port.socket.descriptor())
    }

    fn receive(&mut self, wiring: &mut Wiring, inbox: &mut Inbox) {
        let Some(mut port) = self.port.take() else { return };
        for (meta, frame) in port.socket.receive(inbox) {
            self.take(wiring, &mut port, &meta, frame);
        }
        self.port = Some(port);
    }

    fn blocker(&self) -> Option<BorrowedFd<'_>> {
        self.port.as_ref().filter(|port| port.is_full).map(|port| port.socket.descriptor())
    }

    fn ready_at(&self, link: LinkId) -> Option<Uptime> {
        self.table.get(self.table.of_link(link)?)?.ready_at()
    }

    fn urgent_at(&self, link: LinkId) -> Option<Uptime> {
        self.table.get(self.table.of_link(link)?)?.urgent_at()
    }

    fn send(&mut self, wiring: &mut Wiring, to: LinkId, frame: &[u8], traffic: Traffic) {
        let (Some(port), Some(id)) = (&mut self.port, self.table.of_link(to)) else { return };
        let sent = self.table.update(wiring, id, |peer, wiring| peer.send(wiring, port, frame, traffic));
        if sent.is_some_and(|sent| sent.is_err_and(|error| datagram::is_too_long(&error))) {
            // A router has reported a narrower path.
            self.check_route(wiring, id);
        }
    }

    fn flush(&mut self, wiring: &mut Wiring) {
        self.port.iter_mut().for_each(|port| _ = port.flush(wiring));
    }

    fn wake_at(&self) -> Option<Uptime> {
        self.table.wake_at()
    }

    fn wake(&mut self, wiring: &mut Wiring) {
        if let Some(port) = &mut self.port {
            port.is_full = port.is_full && !port.socket.has_room();
            self.table.wake(wiring, port);
        }
    }
}
