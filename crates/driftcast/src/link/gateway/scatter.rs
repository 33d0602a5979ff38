//! Sends datagrams to many addresses with one system call.

use std::io::IoSlice;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, BorrowedFd};

use nix::cmsg_space;
use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg};

/// Sends them all `from` one address of this host's, and returns how many the kernel refused.
pub fn scatter(socket: BorrowedFd, from: Option<IpAddr>, datagrams: &[(SocketAddr, &[u8])]) -> usize {
    let (v4, v6);
    let (source, room) = match from {
        Some(IpAddr::V4(ip)) => {
            let [ipi_spec_dst, ipi_addr] = [ip.to_bits().to_be(), 0].map(|s_addr| libc::in_addr { s_addr });
            v4 = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr };
            (Some(ControlMessage::Ipv4PacketInfo(&v4)), Some(cmsg_space!(libc::in_pktinfo)))
        }
        Some(IpAddr::V6(ip)) => {
            v6 = libc::in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: ip.octets() }, ipi6_ifindex: 0 };
            (Some(ControlMessage::Ipv6PacketInfo(&v6)), Some(cmsg_space!(libc::in6_pktinfo)))
        }
        None => (None, None),
    };
    let (addresses, slices): (Vec<_>, Vec<_>) =
        datagrams.iter().map(|&(to, frame)| (Some(SockaddrStorage::from(to)), [IoSlice::new(frame)])).unzip();
    let (mut headers, mut next, mut refused) = (MultiHeaders::preallocate(datagrams.len(), room), 0, 0);
    while next < datagrams.len() {
        let (fd, flags) = (socket.as_raw_fd(), MsgFlags::empty());
        // The kernel stops before a datagram that it refuses, and fails only if that is the first.
        let sent = sendmmsg(fd, &mut headers, &slices[next..], &addresses[next..], source.as_slice(), flags);
        let sent = sent.map_or(0, Iterator::count);
        (next, refused) = (next + sent.max(1), refused + usize::from(sent == 0));
    }
    refused
}
