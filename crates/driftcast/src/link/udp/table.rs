//! A UDP link's peers, found by address, by core link and by their next timer. Nothing here visits them all.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;

use driftcast_core::Uptime;
use driftcast_core::node::LinkId;

use super::PeerId;
use super::guests::Guests;
use super::peer::{self, Peer, Role};
use super::port::Port;
use crate::link::Wiring;

pub const MAX_GUESTS: usize = 16_384;

pub struct Table {
    peers: BTreeMap<PeerId, Box<Peer>>,
    by_address: HashMap<SocketAddr, PeerId>,
    by_link: BTreeMap<LinkId, PeerId>,
    alarms: BTreeSet<(Uptime, PeerId)>,
    guests: Guests,
    last_id: u64,
}

impl Table {
    pub fn new() -> Self {
        let (peers, by_address, by_link, alarms, guests) = Default::default();
        Self { peers, by_address, by_link, alarms, guests, last_id: 0 }
    }

    pub fn get(&self, id: PeerId) -> Option<&Peer> {
        self.peers.get(&id).map(Box::as_ref)
    }

    pub fn at_address(&self, address: SocketAddr) -> Option<PeerId> {
        self.by_address.get(&address).copied()
    }

    pub fn of_link(&self, link: LinkId) -> Option<PeerId> {
        self.by_link.get(&link).copied()
    }

    pub fn ids(&self) -> Vec<PeerId> {
        self.peers.keys().copied().collect()
    }

    /// Adds a peer in place of any that has one of its addresses, as a configured one has if it came in as a guest
    /// while its name was being looked up.
    pub fn add(
        &mut self,
        wiring: &mut Wiring,
        port: &Port,
        role: Role,
        addresses: &[SocketAddr],
        rtt_us: Option<u64>,
    ) -> io::Result<PeerId> {
        let routes = peer::routes_to(port, addresses)?;
        for &address in addresses {
            self.at_address(address).into_iter().for_each(|twin| self.remove(wiring, twin));
        }
        self.last_id += 1;
        let (id, seed) = (PeerId(self.last_id), getrandom::u64().map_err(io::Error::other)?);
        if role != Role::Configured {
            if let Some(crowded) = self.guests.most_crowded().filter(|_| self.guests.count() == MAX_GUESTS) {
                self.remove(wiring, crowded);
                wiring.counts().evicted_peers += 1;
            }
            self.guests.insert(addresses[0], id);
        }
        let peer = Peer::new(wiring, role, routes, rtt_us, seed);
        self.by_address.extend(peer.addresses().map(|address| (address, id)));
        self.by_link.extend(peer.link.map(|link| (link, id)));
        self.peers.insert(id, peer.into());
        self.update(wiring, id, |_, _| ());
        Ok(id)
    }

    pub fn remove(&mut self, wiring: &mut Wiring, id: PeerId) {
        let Some(peer) = self.peers.remove(&id) else { return };
        for address in peer.addresses() {
            self.by_address.remove(&address);
            self.guests.remove(address, id);
        }
        if let Some(link) = peer.link {
            self.by_link.remove(&link);
            wiring.close(link);
        }
        peer.alarm.inspect(|&at| _ = self.alarms.remove(&(at, id)));
    }

    /// Lets `act` change a peer, and keeps the indexes right.
    pub fn update<T>(
        &mut self,
        wiring: &mut Wiring,
        id: PeerId,
        act: impl FnOnce(&mut Peer, &mut Wiring) -> T,
    ) -> Option<T> {
        let peer = self.peers.get_mut(&id)?;
        let (had_link, outcome) = (peer.link.is_some(), act(peer, wiring));
        self.by_link.extend(peer.link.filter(|_| !had_link).map(|link| (link, id)));
        // An alarm that is too early does no harm, and leaving it saves two changes to the set for most frames.
        if let Some(at) = peer.wake_at(wiring).filter(|&at| peer.alarm.is_none_or(|alarm| at < alarm)) {
            peer.alarm.replace(at).inspect(|&old| _ = self.alarms.remove(&(old, id)));
            self.alarms.insert((at, id));
        }
        Some(outcome)
    }

    pub fn wake_at(&self) -> Option<Uptime> {
        self.alarms.first().map(|&(at, _)| at)
    }

    /// Polls the peers that are due, and forgets the guests that have lapsed.
    pub fn wake(&mut self, wiring: &mut Wiring, port: &mut Port) {
        let now = wiring.now.uptime;
        while let Some((_, id)) = self.wake_at().filter(|&at| at <= now).and_then(|_| self.alarms.pop_first()) {
            if self.get(id).is_some_and(|peer| peer.has_lapsed(now)) {
                self.remove(wiring, id);
            }
            self.update(wiring, id, |peer, wiring| {
                peer.alarm = None;
                peer.wake(wiring, port);
            });
        }
    }
}
