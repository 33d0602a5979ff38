//! One UDP port on every loopback address, so that any number of trucks can share a socket.

use std::io::IoSliceMut;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::slice::Chunks;

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

const BATCH: usize = 32;
const MAX_DATAGRAM_BYTES: usize = 65_536;
/// The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4_000_000;

pub struct Port {
    pub socket: UdpSocket,
    state: UdpSocketState,
}

impl Port {
    /// Open it only in a namespace that has no interface but loopback.
    pub fn open() -> Self {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap();
        let state = UdpSocketState::new((&socket).into()).unwrap();
        state.set_recv_buffer_size((&socket).into(), RECEIVE_BUFFER_BYTES).unwrap();
        Self { socket, state }
    }

    pub fn number(&self) -> u16 {
        self.socket.local_addr().unwrap().port()
    }

    pub fn room() -> Vec<u8> {
        vec![0; BATCH * MAX_DATAGRAM_BYTES]
    }

    /// A datagram that the kernel refuses is lost.
    pub fn send(&self, from: Ipv4Addr, destination: SocketAddr, contents: &[u8]) {
        let transmit = Transmit { destination, ecn: None, contents, segment_size: None, src_ip: Some(from.into()) };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
    }

    /// Gives `take` one batch of datagrams, and returns whether that emptied the socket.
    pub fn receive(&self, room: &mut [u8], mut take: impl FnMut(&RecvMeta, &[u8])) -> bool {
        self.receive_runs(room, |meta, datagrams| datagrams.for_each(|datagram| take(meta, datagram)))
    }

    /// The same, with those that were sent as one segmented datagram together.
    pub fn receive_runs(&self, room: &mut [u8], mut take: impl FnMut(&RecvMeta, Chunks<'_, u8>)) -> bool {
        let mut buffers: Vec<_> = room.chunks_mut(MAX_DATAGRAM_BYTES).map(IoSliceMut::new).collect();
        let mut metas = [RecvMeta::default(); BATCH];
        let count = self.state.recv((&self.socket).into(), &mut buffers, &mut metas).unwrap_or(0);
        for (meta, buffer) in metas[..count].iter().zip(&buffers) {
            take(meta, buffer[..meta.len].chunks(meta.stride.max(1)));
        }
        count < BATCH
    }
}
