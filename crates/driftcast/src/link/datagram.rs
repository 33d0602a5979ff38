//! What UDP and multicast links share: sockets that never fragment, batched receiving, and asking
//! the kernel how a destination would be reached.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicUsize, Ordering};

use driftcast_core::MIN_MTU;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use socket2::{Domain, Protocol, Socket, Type};

use super::options::MAX_MTU;

pub const BATCH_DATAGRAMS: usize = 32;
const MAX_DATAGRAM_BYTES: usize = 65_536;
/// About 40 ms of a 400 Mbit/s link; the kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 2_000_000;

/// Where a datagram goes, and the address of ours that the other end expects it from.
pub type Target = (SocketAddr, Option<IpAddr>);

/// Room for one batch, shared by all links. Only the pages that frames touch become resident.
pub struct Inbox(Vec<u8>);

impl Default for Inbox {
    fn default() -> Self {
        Self(vec![0; BATCH_DATAGRAMS * MAX_DATAGRAM_BYTES])
    }
}

impl Inbox {
    /// Room for one message that holds a frame of the largest size.
    pub fn one_message(&mut self) -> &mut [u8] {
        &mut self.0[..MAX_DATAGRAM_BYTES]
    }
}

/// How the kernel would send to a destination just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub source: IpAddr,
    /// The largest frame that crosses whole, as far as the kernel has learned.
    pub mtu: usize,
}

/// The IP and UDP headers.
pub fn overhead_bytes(address: SocketAddr) -> usize {
    if address.ip().to_canonical().is_ipv4() { 28 } else { 48 }
}

/// One subscriber's addresses: an IPv4 address, or an IPv6 /64.
pub fn host_of(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

pub fn is_too_long(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::MSGSIZE)
}

pub fn unbound(family_of: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(family_of), Type::DGRAM, Some(Protocol::UDP))
}

/// A socket for both IP versions, if its address allows. `is_shared` lets it join others of this process on their port.
pub fn bound(address: SocketAddr, is_shared: bool) -> io::Result<Socket> {
    let socket = unbound(address)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    if is_shared {
        socket.set_reuse_port(true)?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Connects `socket`, which sends nothing, and reads back the route that the kernel chose.
pub fn route(socket: &Socket, to: SocketAddr) -> io::Result<Route> {
    socket.connect(&to.into())?;
    let packet_bytes = match if to.is_ipv4() { sockopt::ip_mtu(socket) } else { sockopt::ipv6_mtu(socket) } {
        // qemu-user does not pass the question on. The link's own `mtu` then applies, and the kernel
        // still refuses to fragment.
        Err(Errno::NOPROTOOPT) => MAX_DATAGRAM_BYTES,
        known => known? as usize,
    };
    let mtu = packet_bytes.saturating_sub(overhead_bytes(to));
    if mtu < MIN_MTU {
        return Err(io::Error::other(format!("the path carries frames of {mtu} bytes, and {MIN_MTU} are needed")));
    }
    Ok(Route { source: local_address(socket)?.ip(), mtu })
}

fn local_address(socket: &Socket) -> io::Result<SocketAddr> {
    socket.local_addr()?.as_socket().ok_or_else(|| io::Error::other("not an IP socket"))
}

pub struct DatagramSocket {
    socket: Socket,
    state: UdpSocketState,
    /// The most frames that the kernel takes at once. The library's own count falls to 1 for good if one peer's path is narrow.
    segments: AtomicUsize,
    pub local: SocketAddr,
}

impl DatagramSocket {
    pub fn new(socket: Socket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        let local = local_address(&socket)?;
        // A lost fragment loses its whole frame, and junk fragments could spoil genuine ones. In
        // this mode the kernel refuses a frame that it knows the path cannot carry.
        sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
        if local.is_ipv6() {
            sockopt::set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::DO)?;
        }
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        Ok(Self { socket, segments: state.max_gso_segments().into(), state, local })
    }

    /// So many sockets on this one's port, of which the first is this one. The kernel deals the senders out among them.
    /// Another daemon still finds the port in use, since its first socket does not ask to share.
    pub fn share(&self, count: usize) -> io::Result<Vec<Self>> {
        self.socket.set_reuse_port(true)?;
        let others = (1..count).map(|_| bound(self.local, true));
        std::iter::once(self.socket.try_clone()).chain(others).map(|socket| Self::new(socket?)).collect()
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// Whether the interface has taken enough of what was sent for the socket to count as writable.
    pub fn has_room(&self) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&Timespec::default())) != Ok(0)
    }

    /// `from` picks the source address on a host that has several.
    pub fn send(&self, to: SocketAddr, from: Option<IpAddr>, frame: &[u8]) -> io::Result<()> {
        self.send_batch(to, from, frame, frame.len())
    }

    /// How many frames of this length [`Self::send_batch`] takes.
    pub fn batch_frames(&self, frame_bytes: usize) -> usize {
        self.segments.load(Ordering::Relaxed).min(MAX_MTU / frame_bytes)
    }

    /// Sends frames of one length, laid end to end, with one pass through the kernel: segmentation offload.
    pub fn send_batch(
        &self,
        to: SocketAddr,
        from: Option<IpAddr>,
        frames: &[u8],
        frame_bytes: usize,
    ) -> io::Result<()> {
        let segment_size = Some(frame_bytes).filter(|&bytes| bytes < frames.len());
        let transmit = Transmit { destination: to, ecn: None, contents: frames, segment_size, src_ip: from };
        let sent = self.state.try_send((&self.socket).into(), &transmit);
        match sent.as_ref().err().filter(|_| segment_size.is_some()).and_then(Errno::from_io_error) {
            // The interface has no offload.
            Some(Errno::IO) => self.segments.store(1, Ordering::Relaxed),
            // Older kernels say this if the frames are too long for the path.
            Some(Errno::INVAL) => {}
            _ => return sent,
        }
        frames.chunks(frame_bytes).try_for_each(|frame| self.send(to, from, frame))
    }

    /// Takes one batch with one system call. An error is a stale ICMP report or an empty queue.
    pub fn receive<'a>(&self, inbox: &'a mut Inbox) -> impl Iterator<Item = (RecvMeta, &'a [u8])> + use<'a> {
        let mut chunks = inbox.0.chunks_mut(MAX_DATAGRAM_BYTES);
        let mut buffers: [_; BATCH_DATAGRAMS] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH_DATAGRAMS];
        let count = self.state.recv((&self.socket).into(), &mut buffers, &mut metas).unwrap_or(0);
        // The kernel may join a sender's equal frames into one buffer.
        let filled = metas.into_iter().zip(inbox.0.chunks(MAX_DATAGRAM_BYTES)).take(count);
        filled.flat_map(|(meta, buffer)| buffer[..meta.len].chunks(meta.stride.max(1)).map(move |frame| (meta, frame)))
    }
}
