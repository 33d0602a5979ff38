//! A multicast group on one interface: the stand-in for a radio that everyone in range hears.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;

use driftcast_core::Uptime;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind, Traffic};
use rustix::net::{netdevice, sockopt};
use socket2::{InterfaceIndexOrAddress, Socket};

use super::datagram::{self, DatagramSocket, Route};
use super::drain::Drain;
use super::options::MAX_MTU;
use super::{Direction, Inbox, Transport, Wiring, at_start};

/// Lets the routing table choose.
const ANY_INTERFACE: u32 = 0;
/// The socket takes a frame only while less than this waits for the radio, or less than one full frame. The kernel
/// counts a frame against its socket until the driver has sent it.
const QUEUE_US: u64 = 2_000;
/// An IPv4 group is reported once it has been silent for this long.
const DEAF_AFTER_US: u64 = 5_000_000;
/// A neighbour that was heard shows for this long that IPv4 works where the device is.
const HEARD_FOR_US: u64 = 600_000_000;
const NEEDS: &str = "the interface needs a carrier and, for an IPv6 group, a link-local address that is its own";
const USE_IPV6: &str = "an IPv6 group such as [ff02::7400] needs no address";

pub struct Multicast {
    group: SocketAddr,
    interface: Option<String>,
    joined: Option<Joined>,
    /// Set when the kernel refuses a frame, and until the next attempt succeeds.
    needs_check: bool,
}

struct Joined {
    interface_index: u32,
    listener: DatagramSocket,
    /// Daemons on one host share the group's port. Each sends from a port of its own, which is how
    /// it tells its own frames from theirs. `None` while the interface can only hear.
    sender: Option<(DatagramSocket, Route)>,
    link: LinkId,
    drain: Drain,
    /// From when silence is a reason to doubt the link.
    doubted_from: Uptime,
}

impl Multicast {
    pub fn new(group: SocketAddr, interface: Option<String>) -> anyhow::Result<Self> {
        let multicast = Self { group, interface, joined: None, needs_check: true };
        at_start(multicast.interface_index().and_then(|index| multicast.bind(index)))?;
        Ok(multicast)
    }

    fn interface_index(&self) -> io::Result<u32> {
        let Some(name) = &self.interface else { return Ok(ANY_INTERFACE) };
        netdevice::name_to_index(datagram::unbound(self.group)?, name)
            .map_err(|_| io::Error::other(format!("there is no interface {name}")))
    }

    fn group_on(&self, interface_index: u32) -> SocketAddr {
        let mut group = self.group;
        if let SocketAddr::V6(group) = &mut group {
            group.set_scope_id(interface_index);
        }
        group
    }

    fn bind(&self, interface_index: u32) -> io::Result<Socket> {
        let socket = datagram::unbound(self.group)?;
        socket.set_reuse_address(true)?;
        socket.bind(&self.group_on(interface_index).into())?;
        Ok(socket)
    }

    fn listen(&self, interface_index: u32) -> io::Result<DatagramSocket> {
        let socket = self.bind(interface_index)?;
        match self.group {
            SocketAddr::V4(group) => {
                socket.set_multicast_all_v4(false)?;
                socket.join_multicast_v4_n(group.ip(), &InterfaceIndexOrAddress::Index(interface_index))?;
            }
            SocketAddr::V6(group) => socket.join_multicast_v6(group.ip(), interface_index)?,
        }
        DatagramSocket::new(socket)
    }

    fn sender(&self, interface_index: u32, rate_bps: u64) -> io::Result<(DatagramSocket, Route)> {
        let socket = datagram::unbound(self.group)?;
        socket.set_send_buffer_size((rate_bps / 8 * QUEUE_US / 1_000_000) as usize)?;
        let any = Ipv4Addr::UNSPECIFIED;
        match self.group {
            SocketAddr::V4(_) => sockopt::set_ip_multicast_if_with_ifindex(&socket, &any, &any, interface_index)?,
            SocketAddr::V6(_) => socket.set_multicast_if_v6(interface_index)?,
        }
        let route = datagram::route(&socket, self.group_on(interface_index))?;
        Ok((DatagramSocket::new(socket)?, route))
    }

    /// Joins again if the interface, its address or its MTU is not what it was.
    fn check(&mut self, wiring: &mut Wiring) -> io::Result<()> {
        let interface_index = self.interface_index().inspect_err(|_| self.leave(wiring))?;
        let (sender, outcome) = match (wiring.spec().direction != Direction::Receive)
            .then(|| self.sender(interface_index, wiring.spec().rate_bps))
        {
            Some(Err(error)) => (None, Err(io::Error::other(format!("cannot send: {error}; {NEEDS}")))),
            sender => (sender.and_then(Result::ok), Ok(())),
        };
        let route_of = |sender: &Option<(DatagramSocket, Route)>| sender.as_ref().map(|(_, route)| *route);
        let route = route_of(&sender);
        if self
            .joined
            .as_ref()
            .is_some_and(|old| (old.interface_index, route_of(&old.sender)) == (interface_index, route))
        {
            return outcome;
        }
        self.leave(wiring);
        let listener = self.listen(interface_index)?;
        let kind = if route.is_some() { LinkKind::Shared } else { LinkKind::ReceiveOnly };
        let (mtu, frame_overhead) = (route.map_or(MAX_MTU, |route| route.mtu), datagram::overhead_bytes(self.group));
        let link = wiring.open(LinkConfig { kind, rate_bps: u64::MAX, mtu, frame_overhead });
        let (drain, doubted_from) = (Drain::default(), wiring.now.uptime + DEAF_AFTER_US);
        self.joined = Some(Joined { interface_index, listener, sender, link, drain, doubted_from });
        outcome
    }

    /// The kernel silently drops IPv4 frames from no address, from our own, and often from another subnet.
    fn check_ipv4(&self, wiring: &Wiring) -> io::Result<()> {
        let is_loopback = self.interface.as_deref() == Some("lo");
        let Some(joined) = self.joined.as_ref().filter(|_| self.group.is_ipv4() && !is_loopback) else { return Ok(()) };
        if joined.sender.as_ref().is_some_and(|(_, route)| route.source.is_unspecified()) {
            return Err(io::Error::other(format!("nobody can hear it, since it has no IPv4 address; {USE_IPV6}")));
        }
        if wiring.spec().direction != Direction::Send && wiring.now.uptime >= joined.doubted_from {
            return Err(io::Error::other(format!(
                "it hears nobody, and IPv4 may hear only other addresses in its own subnet; {USE_IPV6}"
            )));
        }
        Ok(())
    }

    fn note_room(&mut self, wiring: &mut Wiring) {
        if let Some(Joined { sender: Some((sender, _)), drain, link, .. }) = &mut self.joined
            && let Some(path) = drain.note(wiring.now.uptime, !sender.has_room(), wiring.spec().rate_bps)
        {
            wiring.measure(*link, path);
        }
    }

    fn leave(&mut self, wiring: &mut Wiring) {
        if let Some(joined) = self.joined.take() {
            wiring.close(joined.link);
        }
    }
}

impl Transport for Multicast {
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()> {
        if network_changed || self.needs_check {
            let outcome = self.check(wiring);
            self.needs_check = outcome.is_err();
            outcome?;
        }
        self.check_ipv4(wiring)
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.joined.as_ref().map(|joined| joined.listener.descriptor())
    }

    fn receive(&mut self, wiring: &mut Wiring, inbox: &mut Inbox) {
        let Some(joined) = &mut self.joined else { return };
        let own = joined.sender.as_ref().map(|(sender, _)| (sender.local.ip(), sender.local.port()));
        for (meta, frame) in joined.listener.receive(inbox) {
            // An IPv6 socket also hears its group on interfaces that other sockets have joined.
            let elsewhere =
                self.interface.is_some() && meta.interface_index.is_some_and(|on| on != joined.interface_index);
            if !elsewhere && Some((meta.addr.ip(), meta.addr.port())) != own {
                wiring.count_received(frame.len() + datagram::overhead_bytes(meta.addr));
                wiring.deliver(joined.link, frame);
                joined.doubted_from = wiring.now.uptime + HEARD_FOR_US;
            }
        }
    }

    fn blocker(&self) -> Option<BorrowedFd<'_>> {
        let joined = self.joined.as_ref().filter(|joined| joined.drain.is_full())?;
        joined.sender.as_ref().map(|(sender, _)| sender.descriptor())
    }

    fn send(&mut self, wiring: &mut Wiring, _to: LinkId, frame: &[u8], traffic: Traffic) {
        let Some(Joined { sender: Some((sender, _)), drain, .. }) = &mut self.joined else { return };
        let wire_bytes = frame.len() + datagram::overhead_bytes(self.group);
        if !wiring.charge(wire_bytes, traffic) {
            return;
        }
        if let Err(error) = sender.send(self.group, None, frame) {
            wiring.count_send_error(&error);
            self.needs_check = true;
        }
        drain.count(wire_bytes);
        self.note_room(wiring);
    }

    fn wake(&mut self, wiring: &mut Wiring) {
        if self.blocker().is_some() {
            self.note_room(wiring);
        }
    }
}
