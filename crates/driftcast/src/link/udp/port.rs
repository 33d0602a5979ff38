//! The bound socket, through which every datagram is charged and sent.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, SocketAddrV6};

use driftcast_core::node::Traffic;

use crate::link::datagram::{self, DatagramSocket, Route, Target};
use crate::link::resolve::Name;
use crate::link::{Wiring, append_padded};

pub struct Port {
    pub socket: DatagramSocket,
    /// Set when the socket has refused a datagram for lack of room, until it has room again.
    pub is_full: bool,
    /// Frames that have been charged, and wait for [`Self::flush`]. All have one target, and all but the last one length.
    batch: Vec<u8>,
    batched: Option<(Target, usize)>,
}

impl Port {
    pub fn open(bind: &Name) -> io::Result<Self> {
        // `localhost` has an address in each family, and only one can be bound.
        let address = bind.addresses.iter().min_by_key(|address| address.is_ipv6());
        let address = *address.ok_or_else(|| io::Error::other(format!("cannot look up {}", bind.text)))?;
        Ok(Self {
            socket: DatagramSocket::new(datagram::bound(address, false)?)?,
            is_full: false,
            batch: Vec::new(),
            batched: None,
        })
    }

    /// Charges a datagram and sends it. An error has been counted already.
    pub fn send(&mut self, wiring: &mut Wiring, target: Target, frame: &[u8], traffic: Traffic) -> io::Result<()> {
        self.queue(wiring, target, frame, frame.len(), traffic)?;
        self.flush(wiring)
    }

    /// Charges a datagram, pads it to `len` bytes, and lets it wait for others like it. A shorter one ends their batch.
    pub fn queue(
        &mut self,
        wiring: &mut Wiring,
        target: Target,
        frame: &[u8],
        len: usize,
        traffic: Traffic,
    ) -> io::Result<()> {
        if !wiring.charge(len + datagram::overhead_bytes(target.0), traffic) {
            return Err(ErrorKind::QuotaExceeded.into());
        }
        let has_room = |each: usize| {
            self.batch.len().is_multiple_of(each) && self.batch.len() < self.socket.batch_frames(each) * each
        };
        if self.batched.is_some_and(|(to, each)| to != target || len > each || !has_room(each)) {
            // The frames before this one count as lost.
            let _ = self.flush(wiring);
        }
        append_padded(&mut self.batch, frame, len);
        self.batched.get_or_insert((target, len));
        Ok(())
    }

    pub fn flush(&mut self, wiring: &mut Wiring) -> io::Result<()> {
        let Some(((to, from), frame_bytes)) = self.batched.take() else { return Ok(()) };
        let sent = self.socket.send_batch(to, from, &self.batch, frame_bytes);
        // A whole batch would be lost if it found the socket full.
        self.is_full |= self.batch.len() > frame_bytes && !self.socket.has_room();
        self.batch.clear();
        sent.inspect_err(|error| {
            self.is_full |= error.kind() == ErrorKind::WouldBlock;
            wiring.count_send_error(error);
        })
    }

    /// Asks from the address that frames will leave from, since a host may have a routing table for each.
    pub fn route(&self, (to, from): Target) -> io::Result<Route> {
        let source = match (to, from.unwrap_or(self.socket.local.ip())) {
            (SocketAddr::V6(_), IpAddr::V4(from)) => (from.to_ipv6_mapped(), 0).into(),
            (SocketAddr::V6(to), IpAddr::V6(from)) => {
                SocketAddrV6::new(from, 0, 0, self.scope().max(to.scope_id())).into()
            }
            (SocketAddr::V4(_), from) => (from, 0).into(),
        };
        datagram::route(&datagram::bound(source, false)?, to)
    }

    /// The interface of a link-local address that the socket is bound to.
    fn scope(&self) -> u32 {
        if let SocketAddr::V6(local) = self.socket.local { local.scope_id() } else { 0 }
    }
}
