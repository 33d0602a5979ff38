//! A multicast group on one interface: the stand-in for a radio that everyone in range hears.
//!
//! The node measures the radio by how long each frame takes to leave, so it is handed one frame at a time. The kernel
//! counts a frame against its socket until the interface has sent it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;

use driftcast_core::Uptime;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind, Traffic};
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;
use rustix::net::{netdevice, sockopt};
use socket2::{InterfaceIndexOrAddress, SockRef, Socket};

use super::datagram::{self, DatagramSocket, Route};
use super::options::MAX_MTU;
use super::{Direction, Inbox, Transport, Wiring, at_start};
use crate::host::sys;

/// Lets the routing table choose.
const ANY_INTERFACE: u32 = 0;
/// Where frames are shorter than this, as many may wait as fill it, so that the radio is not idle while the thread wakes.
const QUEUE_US: u64 = 2_000;
/// A frame that is too short to fill the socket is looked for whenever its wait has grown by one part in this many.
const LOOK_PARTS: u64 = 16;
const LEAST_LOOK_US: u64 = 200;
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
    leaving: Option<Leaving>,
    /// From when silence is a reason to doubt the link.
    doubted_from: Uptime,
}

/// The last frame, while it holds the next one back.
struct Leaving {
    sent_at: Uptime,
    /// When to ask the kernel again. `None` while the socket is full, since the kernel then says when it has room.
    look_at: Option<Uptime>,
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

    /// Fails if the interface is switched off or has no carrier. A sandbox may forbid the question.
    fn check_carrier(&self) -> io::Result<()> {
        let Some(name) = &self.interface else { return Ok(()) };
        let mut all = getifaddrs().into_iter().flatten();
        if all.any(|it| it.interface_name == *name && !it.flags.contains(InterfaceFlags::IFF_LOWER_UP)) {
            return Err(io::Error::other(format!("cannot send or hear: {name} is down; {NEEDS}")));
        }
        Ok(())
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
        if self.group.is_ipv4() {
            socket.set_multicast_all_v4(false)?;
        }
        join(&socket, self.group, interface_index)?;
        DatagramSocket::new(socket)
    }

    fn sender(&self, interface_index: u32, rate_bps: u64) -> io::Result<(DatagramSocket, Route)> {
        let socket = datagram::unbound(self.group)?;
        socket.set_send_buffer_size(queue_bytes(rate_bps))?;
        let any = Ipv4Addr::UNSPECIFIED;
        match self.group {
            SocketAddr::V4(_) => sockopt::set_ip_multicast_if_with_ifindex(&socket, &any, &any, interface_index)?,
            SocketAddr::V6(_) => socket.set_multicast_if_v6(interface_index)?,
        }
        let route = datagram::route(&socket, self.group_on(interface_index))?;
        Ok((DatagramSocket::new(socket)?, route))
    }

    /// Joins again if the interface, its address or its MTU is not what it was.
    fn check(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()> {
        self.check_carrier().inspect_err(|_| self.leave(wiring))?;
        let interface_index = self.interface_index().inspect_err(|_| self.leave(wiring))?;
        let (sender, outcome) = match (wiring.spec().direction != Direction::Receive)
            .then(|| self.sender(interface_index, wiring.spec().rate_bps))
        {
            Some(Err(error)) => (None, Err(io::Error::other(format!("cannot send: {error}; {NEEDS}")))),
            sender => (sender.and_then(Result::ok), Ok(())),
        };
        let route_of = |sender: &Option<(DatagramSocket, Route)>| sender.as_ref().map(|(_, route)| *route);
        let route = route_of(&sender);
        // The kernel ends a membership with its interface, and does not say which one the routing table chose.
        let listener = self.listen(interface_index).inspect_err(|_| self.leave(wiring))?;
        let is_same = |old: &&mut Joined| (old.interface_index, route_of(&old.sender)) == (interface_index, route);
        if let Some(joined) = self.joined.as_mut().filter(is_same) {
            if interface_index == ANY_INTERFACE {
                joined.listener = listener;
            } else {
                drop(listener);
            }
            // The interface may have gone and come back since the last look.
            if network_changed {
                let rejoined = join(&SockRef::from(&joined.listener.descriptor()), self.group, interface_index);
                rejoined.inspect_err(|_| self.leave(wiring))?;
            }
            return outcome;
        }
        self.leave(wiring);
        join(&SockRef::from(&listener.descriptor()), self.group, interface_index)?;
        let kind = if route.is_some() { LinkKind::Shared } else { LinkKind::ReceiveOnly };
        let (mtu, frame_overhead) = (route.map_or(MAX_MTU, |route| route.mtu), datagram::overhead_bytes(self.group));
        let link = wiring.open(LinkConfig { kind, rate_bps: u64::MAX, mtu, frame_overhead });
        let doubted_from = wiring.now.uptime + DEAF_AFTER_US;
        self.joined = Some(Joined { interface_index, listener, sender, link, leaving: None, doubted_from });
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

    /// Sees whether the last frame has left.
    fn look(&mut self, wiring: &mut Wiring) {
        let Some(Joined { sender: Some((sender, _)), leaving, link, .. }) = &mut self.joined else { return };
        let Some(Leaving { sent_at, look_at }) = leaving else { return };
        let (now, spec) = (wiring.now.uptime, wiring.spec());
        let is_two_way = spec.direction == Direction::Both;
        if !sender.has_room() {
            *look_at = None;
        } else if is_two_way && queue_bytes(spec.rate_bps) < spec.mtu && sys::has_unsent(sender.descriptor()) {
            *look_at = Some(now + (now.since(*sent_at) / LOOK_PARTS).max(LEAST_LOOK_US));
        } else {
            *leaving = None;
            wiring.note_left(*link);
        }
    }

    fn leaving(&self) -> Option<&Leaving> {
        self.joined.as_ref()?.leaving.as_ref()
    }

    fn leave(&mut self, wiring: &mut Wiring) {
        if let Some(joined) = self.joined.take() {
            wiring.close(joined.link);
        }
    }
}

/// Joins afresh. A socket remembers a membership that the kernel has ended, and giving that up ends another socket's
/// instead. So the link's other sockets must have been closed first.
fn join(socket: &Socket, group: SocketAddr, interface_index: u32) -> io::Result<()> {
    match group {
        SocketAddr::V4(group) => {
            let interface = InterfaceIndexOrAddress::Index(interface_index);
            let _ = socket.leave_multicast_v4_n(group.ip(), &interface);
            socket.join_multicast_v4_n(group.ip(), &interface)
        }
        SocketAddr::V6(group) => {
            let _ = socket.leave_multicast_v6(group.ip(), interface_index);
            socket.join_multicast_v6(group.ip(), interface_index)
        }
    }
}

fn queue_bytes(rate_bps: u64) -> usize {
    (rate_bps / 8 * QUEUE_US / 1_000_000) as usize
}

impl Transport for Multicast {
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()> {
        if network_changed || self.needs_check {
            let outcome = self.check(wiring, network_changed);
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
        self.leaving().filter(|leaving| leaving.look_at.is_none())?;
        self.joined.as_ref()?.sender.as_ref().map(|(sender, _)| sender.descriptor())
    }

    fn ready_at(&self, _link: LinkId) -> Option<Uptime> {
        self.leaving().is_none().then_some(Uptime(0))
    }

    fn send(&mut self, wiring: &mut Wiring, _to: LinkId, frame: &[u8], traffic: Traffic) {
        let Some(Joined { sender: Some((sender, _)), leaving, .. }) = &mut self.joined else { return };
        let wire_bytes = frame.len() + datagram::overhead_bytes(self.group);
        if !wiring.charge(wire_bytes, traffic) {
            return;
        }
        if let Err(error) = sender.send(self.group, None, frame) {
            wiring.count_send_error(&error);
            self.needs_check = true;
        }
        *leaving = Some(Leaving { sent_at: wiring.now.uptime, look_at: None });
        self.look(wiring);
    }

    fn wake_at(&self) -> Option<Uptime> {
        self.leaving()?.look_at
    }

    fn wake(&mut self, wiring: &mut Wiring) {
        self.look(wiring);
    }
}
