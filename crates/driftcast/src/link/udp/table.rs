//! A UDP link's peers, found by address, by core link and by their next timer. Nothing here visits them all.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};

use driftcast_core::Uptime;
use driftcast_core::node::LinkId;

use super::PeerId;
use super::guests::Guests;
use super::peer::{Past, Peer, Role};
use super::polls::Polls;
use super::port::Port;
use crate::link::cohorts::Cohorts;
use crate::link::datagram::Target;
use crate::link::gateway::Parting;
use crate::link::seal::{Seal, Unsealed};
use crate::link::{Wiring, control, datagram};

pub struct Table {
    peers: BTreeMap<PeerId, Box<Peer>>,
    by_address: BTreeMap<Target, PeerId>,
    by_link: BTreeMap<LinkId, PeerId>,
    alarms: BTreeSet<(Uptime, PeerId)>,
    polls: Polls,
    /// When the next of those may go.
    polls_at: Option<Uptime>,
    guests: Guests,
    /// Those of the guests, unless they are rows too.
    pub cohorts: Cohorts,
    /// The guests that have been removed. Its owner empties it in each turn.
    pub departed: Vec<(Target, Parting)>,
    last_id: u64,
}

impl Table {
    pub fn new() -> Self {
        let (peers, by_address, by_link, alarms, polls, polls_at, guests, cohorts, departed) = Default::default();
        Self { peers, by_address, by_link, alarms, polls, polls_at, guests, cohorts, departed, last_id: 0 }
    }

    pub fn guests(&self) -> usize {
        self.guests.count()
    }

    pub fn is_full(&self, wiring: &Wiring) -> bool {
        self.guests() >= wiring.most_guests().links
    }

    /// Leaves no more than so many guests.
    pub fn trim(&mut self, wiring: &mut Wiring, most: usize) {
        while let Some(crowded) = self.guests.most_crowded().filter(|_| self.guests() > most) {
            self.remove(wiring, crowded);
            wiring.counts().evicted_peers += 1;
        }
    }

    /// See [`Peer::screen`].
    pub fn screen<'a>(&mut self, now: Uptime, id: PeerId, datagram: &'a [u8]) -> Result<&'a [u8], Unsealed> {
        self.peers.get_mut(&id).ok_or(Unsealed::Other)?.screen(now, datagram)
    }

    /// Gives a peer the seal of its row, whose desk sees each datagram first.
    pub fn follow_row(&mut self, id: PeerId, seal: Seal) {
        self.peers.entry(id).and_modify(|peer| peer.seal = seal);
    }

    pub fn get(&self, id: PeerId) -> Option<&Peer> {
        self.peers.get(&id).map(Box::as_ref)
    }

    /// The configured peer with that address, or else the guest that sends from it to `reached_at`.
    pub fn at_address(&self, address: SocketAddr, reached_at: Option<IpAddr>) -> Option<PeerId> {
        [None, reached_at].into_iter().find_map(|reached_at| self.by_address.get(&(address, reached_at))).copied()
    }

    /// The configured peer with that address.
    pub fn configured(&self, address: SocketAddr) -> Option<(PeerId, &Peer)> {
        let id = self.at_address(address, None)?;
        Some((id, self.get(id).filter(|peer| peer.role == Role::Configured)?))
    }

    pub fn of_link(&self, link: LinkId) -> Option<PeerId> {
        self.by_link.get(&link).copied()
    }

    /// The peers that came after `id`.
    pub fn after(&self, id: PeerId) -> impl Iterator<Item = (PeerId, &Peer)> {
        self.peers.range(PeerId(id.0 + 1)..).map(|(id, peer)| (*id, peer.as_ref()))
    }

    /// Adds a peer in place of any that has its address, as a configured one has if it came in as a guest while its
    /// name was being looked up. Fails if there is no route to it.
    pub fn add(
        &mut self,
        wiring: &mut Wiring,
        port: &Port,
        role: Role,
        address: SocketAddr,
        past: Past,
    ) -> io::Result<PeerId> {
        let route = port.route((address, role.reached_at()))?;
        let same = self.by_address.range((address, None)..).take_while(|((other, _), _)| *other == address);
        let twins = same.filter(|((_, at), _)| role == Role::Configured || *at == role.reached_at());
        twins.map(|(_, twin)| *twin).collect::<Vec<_>>().into_iter().for_each(|twin| _ = self.remove(wiring, twin));
        self.last_id += 1;
        let (id, seed) = (PeerId(self.last_id), getrandom::u64().map_err(io::Error::other)?);
        if role != Role::Configured {
            if !wiring.take_vacancy() && self.is_full(wiring) {
                self.trim(wiring, self.guests().saturating_sub(1));
            }
            self.guests.insert(address, id);
        }
        let peer = Peer::new(wiring, role, (address, route), past, seed);
        self.by_address.insert(peer.target(), id);
        self.by_link.extend(peer.link.map(|link| (link, id)));
        self.peers.insert(id, peer.into());
        self.update(wiring, id, |_, _| ());
        Ok(id)
    }

    pub fn remove(&mut self, wiring: &mut Wiring, id: PeerId) -> Option<Peer> {
        let peer = self.peers.remove(&id)?;
        self.by_address.remove(&peer.target());
        self.guests.remove(peer.address, id);
        self.cohorts.leave(peer.cohort);
        if peer.role != Role::Configured {
            let (path, is_idle, is_narrowed) = (peer.path(wiring), peer.is_idle(wiring), peer.is_narrowed(wiring));
            let is_silent = peer.is_silent(wiring.now.uptime);
            self.departed.push((peer.target(), Parting { path, is_idle, is_narrowed, is_silent }));
        }
        if let Some(link) = peer.link {
            self.by_link.remove(&link);
            wiring.close(link);
        }
        peer.alarm.inspect(|&at| _ = self.alarms.remove(&(at, id)));
        Some(*peer)
    }

    /// See [`Cohorts::hear`].
    pub fn hear_claim(&mut self, wiring: &Wiring, id: PeerId, frame: &[u8]) -> bool {
        let guest = wiring.node().digests().and_then(|digests| Some((digests, self.peers.get_mut(&id)?)));
        guest.is_some_and(|(digests, peer)| {
            peer.role != Role::Configured && self.cohorts.hear(&mut peer.cohort, digests, frame)
        })
    }

    /// See [`Cohorts::forget`].
    pub fn forget_claim(&mut self, id: PeerId) {
        self.peers.get_mut(&id).into_iter().for_each(|peer| self.cohorts.forget(&mut peer.cohort));
    }

    pub fn retain(&mut self, wiring: &mut Wiring, stays: impl Fn(&Peer) -> bool) {
        let leaving = Vec::from_iter(self.peers.iter().filter(|(_, peer)| !stays(peer)).map(|(id, _)| *id));
        leaving.into_iter().for_each(|id| _ = self.remove(wiring, id));
    }

    /// Starts a peer afresh, and so greets it at once, if its route is not what it was. With no route just now, a
    /// configured peer is tried again every second, and a guest comes back by itself.
    pub fn check_route(&mut self, wiring: &mut Wiring, port: &Port, id: PeerId) {
        let has_changed = |peer: &Peer| port.route(peer.target()).ok() != Some(peer.route);
        if self.get(id).is_some_and(has_changed)
            && let Some(peer) = self.remove(wiring, id)
        {
            let _ = self.add(wiring, port, peer.role, peer.address, peer.into_past());
        }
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
        self.alarms.first().map(|&(at, _)| at).into_iter().chain(self.polls_at).min()
    }

    /// Polls the peers that are due, as far as the rate allows, and forgets the guests that have lapsed.
    pub fn wake(&mut self, wiring: &mut Wiring, port: &mut Port) {
        let now = wiring.now.uptime;
        while let Some(&(_, id)) = self.alarms.first().filter(|&&(at, _)| at <= now) {
            self.alarms.pop_first();
            match self.peers.get_mut(&id) {
                Some(peer) if peer.has_lapsed(now) => _ = self.remove(wiring, id),
                Some(peer) if peer.is_poll_due(wiring) => {
                    // No alarm is earlier, so it is given none while it waits.
                    peer.alarm = Some(Uptime(0));
                    self.polls.queue(id, !peer.was_heard_lately(now));
                }
                _ => {
                    self.update(wiring, id, |peer, wiring| {
                        peer.alarm = None;
                        peer.nudge(wiring, port);
                    });
                }
            }
        }
        let wire_bytes = control::FRAME_BYTES + datagram::overhead_bytes(port.socket.local);
        while let Some(id) = self.polls.pop(wiring, wire_bytes) {
            self.update(wiring, id, |peer, wiring| {
                peer.alarm = None;
                if peer.is_poll_due(wiring) && peer.ask_to_poll(wiring) {
                    peer.poll(wiring, port);
                }
            });
        }
        self.polls_at = self.polls.next_at(wiring);
    }
}
