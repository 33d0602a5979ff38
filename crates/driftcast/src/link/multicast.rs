//! A multicast group on one interface: the stand-in for a radio that everyone in range hears.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;

use driftcast_core::node::{LinkId, LinkKind};
use rustix::net::{netdevice, sockopt};
use socket2::{InterfaceIndexOrAddress, Socket};

use super::datagram::{self, DatagramSocket, Route};
use super::options::MAX_MTU;
use super::{Direction, Inbox, Transport, Wiring, at_start};

/// Lets the routing table choose.
const ANY_INTERFACE: u32 = 0;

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

    fn sender(&self, interface_index: u32) -> io::Result<(DatagramSocket, Route)> {
        let socket = datagram::unbound(self.group)?;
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
        let (sender, outcome) =
            match (wiring.spec().direction != Direction::Receive).then(|| self.sender(interface_index)) {
                Some(Err(error)) => (None, Err(io::Error::other(format!("cannot send: {error}")))),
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
        let link = wiring.open(kind, route.map_or(MAX_MTU, |route| route.mtu), datagram::overhead_bytes(self.group), 1);
        self.joined = Some(Joined { interface_index, listener, sender, link });
        outcome
    }

    fn leave(&mut self, wiring: &mut Wiring) {
        if let Some(joined) = self.joined.take() {
            wiring.close(joined.link);
        }
    }
}

impl Transport for Multicast {
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()> {
        if !network_changed && !self.needs_check {
            return Ok(());
        }
        let outcome = self.check(wiring);
        self.needs_check = outcome.is_err();
        outcome
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.joined.as_ref().map(|joined| joined.listener.descriptor())
    }

    fn receive(&mut self, wiring: &mut Wiring, inbox: &mut Inbox) {
        let Some(joined) = &self.joined else { return };
        let own = joined.sender.as_ref().map(|(sender, _)| (sender.local.ip(), sender.local.port()));
        joined.listener.receive(inbox, |meta, frame| {
            // An IPv6 socket also hears its group on interfaces that other sockets have joined.
            let elsewhere =
                self.interface.is_some() && meta.interface_index.is_some_and(|on| on != joined.interface_index);
            if !elsewhere && Some((meta.addr.ip(), meta.addr.port())) != own {
                wiring.count_received(frame.len() + datagram::overhead_bytes(meta.addr));
                wiring.deliver(joined.link, frame);
            }
        });
    }

    fn send(&mut self, wiring: &mut Wiring, _to: LinkId, frame: &[u8]) {
        let Some(Joined { sender: Some((sender, _)), interface_index, .. }) = &self.joined else { return };
        if wiring.charge(frame.len() + datagram::overhead_bytes(self.group))
            && let Err(error) = sender.send(self.group_on(*interface_index), None, frame)
        {
            wiring.count_send_error(&error);
            self.needs_check = true;
        }
    }
}
