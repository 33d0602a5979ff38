//! A UDP port and its peers: those that the operator named, and guests that have echoed a cookie.

mod peer;

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;

use anyhow::bail;
use driftcast_core::node::{LinkId, LinkKind};
use quinn_udp::RecvMeta;

use self::peer::{Peer, Role};
use super::cookie::{self, Control, Cookies};
use super::datagram::{self, DatagramSocket};
use super::options::MAX_MTU;
use super::pace::Pacer;
use super::resolve::{Name, look_up};
use super::{Direction, Inbox, LinkSpec, Transport, Wiring, at_start};
use crate::daemon::Waker;

const MAX_GUESTS: usize = 256;
/// Cookies take at most one part in this many of the link's rate, however many strangers knock.
const COOKIE_RATE_DIVISOR: u64 = 20;

pub struct Udp {
    bind: Name,
    /// `None` until the address to bind exists.
    socket: Option<DatagramSocket>,
    table: Table,
    waker: Waker,
}

struct Table {
    peers: Vec<Peer>,
    /// Indexes into `peers`, made again whenever it changes.
    by_address: BTreeMap<SocketAddr, usize>,
    /// Where frames from everyone else go: they are verified like any others, and never answered.
    strangers: Option<LinkId>,
    cookies: Cookies,
    cookie_pacer: Pacer,
}

impl Udp {
    pub fn new(spec: &LinkSpec, bind: &str, peers: &[String], waker: &Waker) -> anyhow::Result<Self> {
        let mut bind = Name::new(bind);
        // Looked up in place this once, so that a port in use stops the daemon before it starts.
        bind.addresses = look_up(&bind.text);
        let socket = at_start(open(&bind))?;
        let peers: Vec<_> = peers.iter().map(|peer| Peer::configured(Name::new(peer))).collect();
        if let Some(DatagramSocket { local, .. }) = &socket
            && let Some(peer) = peers.iter().find(|peer| peer.is_out_of_reach(*local))
        {
            bail!("{local} and peer {peer} are of different IP versions; bind [::] to reach both");
        }
        let mut secret = [0; 64];
        getrandom::fill(&mut secret)?;
        let (cookies, cookie_pacer) = (Cookies::new(&secret), Pacer::new(spec.rate_bps / COOKIE_RATE_DIVISOR));
        let table = Table { peers, by_address: BTreeMap::new(), strangers: None, cookies, cookie_pacer };
        Ok(Self { bind, socket, table, waker: waker.clone() })
    }
}

fn open(bind: &Name) -> io::Result<DatagramSocket> {
    // `localhost` has an address in each family, and only one can be bound.
    let address = bind.addresses.iter().min_by_key(|address| address.is_ipv6());
    let address = *address.ok_or_else(|| io::Error::other(format!("cannot look up {}", bind.text)))?;
    let socket = datagram::unbound(address)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    DatagramSocket::new(socket)
}

impl Transport for Udp {
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()> {
        let now = wiring.now.uptime;
        if self.bind.poll(now, network_changed, &self.waker)
            && self.socket.as_ref().is_some_and(|old| !self.bind.addresses.iter().any(|new| new.ip() == old.local.ip()))
        {
            self.socket = None;
            self.table.peers.iter_mut().for_each(|peer| peer.disconnect(wiring));
        }
        let socket = match &self.socket {
            Some(socket) => socket,
            None => &*self.socket.insert(open(&self.bind)?),
        };
        let table = &mut self.table;
        table.strangers.get_or_insert_with(|| wiring.open(LinkKind::ReceiveOnly, MAX_MTU, 0, 1));
        if wiring.spec().direction == Direction::Receive {
            return Ok(());
        }
        for mut gone in table.peers.extract_if(.., |peer| peer.has_lapsed(now)) {
            gone.disconnect(wiring);
        }
        let mut outcome = Ok(());
        for index in 0..table.peers.len() {
            let reached = table.peers[index].maintain(wiring, socket.local, network_changed, &self.waker);
            outcome = outcome.and(reached);
            table.keep_in_touch(wiring, socket, index);
        }
        table.reindex(wiring, socket.local);
        outcome
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.socket.as_ref().map(DatagramSocket::descriptor)
    }

    fn receive(&mut self, wiring: &mut Wiring, inbox: &mut Inbox) {
        let Some(socket) = &self.socket else { return };
        socket.receive(inbox, |meta, frame| self.table.receive(wiring, socket, meta, frame));
    }

    fn send(&mut self, wiring: &mut Wiring, to: LinkId, frame: &[u8]) {
        if let Some(socket) = &self.socket
            && let Some(peer) = self.table.peers.iter_mut().find(|peer| peer.link() == Some(to))
        {
            peer.send(wiring, socket, frame);
        }
    }
}

impl Table {
    fn receive(&mut self, wiring: &mut Wiring, socket: &DatagramSocket, meta: &RecvMeta, frame: &[u8]) {
        let wire_bytes = frame.len() + datagram::overhead_bytes(meta.addr);
        wiring.count_received(wire_bytes);
        let known = self.by_address.get(&meta.addr).copied();
        let peer = known.map(|index| &mut self.peers[index]);
        let link = peer.and_then(|peer| peer.hear(wiring.now.uptime, meta.addr));
        let control = Control::parse(frame);
        if let (None, Some(link)) = (control, link.or(self.strangers)) {
            wiring.deliver(link, frame);
        }
        if wiring.spec().direction != Direction::Both {
            return;
        }
        if known.is_some() {
            // A metered line is billed both ways, and a peer's answers stop when our wants do.
            wiring.bill(wire_bytes as u64);
        }
        match (control, known) {
            (Some(Control::Echo(cookie)), _) if self.cookies.accepts(wiring.now.uptime, meta.addr, &cookie) => {
                self.admit(wiring, socket.local, meta, known);
            }
            (Some(Control::Challenge(cookie)), Some(index)) => self.peers[index].echo(wiring, socket, cookie),
            // Never answered, or two daemons could be set to challenge each other for ever.
            (Some(Control::Challenge(_) | Control::Echo(_)), _) => wiring.counts().dropped_frames += 1,
            (_, None) if frame.len() >= cookie::FRAME_BYTES => self.challenge(wiring, socket, meta.addr, meta.dst_ip),
            _ => {}
        }
    }

    fn challenge(&mut self, wiring: &mut Wiring, socket: &DatagramSocket, to: SocketAddr, from: Option<IpAddr>) {
        let (now, wire_bytes) = (wiring.now.uptime, cookie::FRAME_BYTES + datagram::overhead_bytes(to));
        if self.cookie_pacer.free_at() <= now
            && let Some(challenge) = self.cookies.challenge(now, to)
            && wiring.charge(wire_bytes)
        {
            self.cookie_pacer.spend(now, wire_bytes as u64);
            if let Err(error) = socket.send(to, from, &challenge.to_frame()) {
                wiring.count_send_error(&error);
            }
        }
    }

    /// Renews a guest's lease, or reminds a silent configured peer of us. Either also holds a
    /// carrier's address translation open.
    fn keep_in_touch(&mut self, wiring: &mut Wiring, socket: &DatagramSocket, index: usize) {
        let peer = &mut self.peers[index];
        if wiring.spec().direction == Direction::Both && peer.take_reminder(wiring.now.uptime) {
            match peer.role {
                Role::Configured(_) => peer.send(wiring, socket, &Control::Knock.to_frame()),
                Role::Guest { address, reached_at, .. } => self.challenge(wiring, socket, address, reached_at),
            }
        }
    }

    fn admit(&mut self, wiring: &mut Wiring, local: SocketAddr, meta: &RecvMeta, known: Option<usize>) {
        if let Some(index) = known {
            return self.peers[index].renew(wiring.now.uptime);
        }
        if let Some(index) = self.guest_to_evict() {
            self.peers.swap_remove(index).disconnect(wiring);
            wiring.counts().evicted_peers += 1;
        }
        let mut guest = Peer::guest(meta.addr, meta.dst_ip, wiring.now.uptime);
        // With no route back just now, it is tried again every second.
        let _ = guest.connect(wiring, local);
        self.peers.push(guest);
        self.reindex(wiring, local);
    }

    /// In a full table, the longest-standing guest of the host that has the most, so that one host
    /// with many ports pushes out only itself.
    fn guest_to_evict(&self) -> Option<usize> {
        let guests = || self.peers.iter().enumerate().filter_map(|(index, peer)| Some((index, peer.as_guest()?)));
        guests().nth(MAX_GUESTS - 1)?;
        let mut per_host = BTreeMap::<IpAddr, usize>::new();
        guests().for_each(|(_, (address, _))| *per_host.entry(address.ip()).or_default() += 1);
        let crowded =
            guests().max_by_key(|(_, (address, renewed))| (per_host[&address.ip()], std::cmp::Reverse(*renewed)));
        crowded.map(|(index, _)| index)
    }

    fn reindex(&mut self, wiring: &mut Wiring, local: SocketAddr) {
        // A peer whose name was slow to resolve may have come in as a guest meanwhile.
        let named: Vec<_> =
            self.peers.iter().filter(|peer| peer.as_guest().is_none()).flat_map(|peer| peer.addresses(local)).collect();
        let is_named = |peer: &mut Peer| peer.as_guest().is_some_and(|(address, _)| named.contains(&address));
        self.peers.extract_if(.., is_named).for_each(|mut twin| twin.disconnect(wiring));
        let addresses =
            |(index, peer): (usize, &Peer)| peer.addresses(local).into_iter().map(move |address| (address, index));
        self.by_address = self.peers.iter().enumerate().flat_map(addresses).collect();
    }
}
