//! A UDP port and its peers: those that the operator named, and guests that have echoed a cookie.

mod answers;
mod arrivals;
#[cfg(test)]
mod budget_tests;
mod flow;
#[cfg(test)]
mod flow_tests;
mod frame_size;
mod guests;
mod handshake;
mod keepalive;
mod lookups;
mod named;
mod past;
mod peer;
mod polls;
mod pool;
mod port;
mod roll;
mod search;
mod spare;
mod spot_checks;
mod table;
mod tally;
mod teller;
mod thrift;
mod trial;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};

use anyhow::bail;
use driftcast_core::Uptime;
use driftcast_core::node::{Burst, LinkConfig, LinkId, LinkKind, Traffic};

use self::named::{Knock, Named};
use self::pool::Pool;
use self::port::Port;
use self::spare::Spare;
use self::spot_checks::SpotChecks;
use self::table::Table;
use super::capacity::Headcount;
use super::control::Control;
use super::cookie::{Cookies, KEY_LIFETIME_US};
use super::datagram;
use super::door::Door;
use super::gateway::{Gateway, Register};
use super::options::MAX_MTU;
use super::picks::Picks;
use super::resolve::Name;
use super::{Claims, Direction, Inbox, Transport, Wiring, at_start, outcome_of};
use crate::host::Waker;

/// The routes to this many peers are looked at again each second, if they are narrow.
const ROUTES_A_SECOND: usize = 128;
/// The link is looked after every second, so a gap this long means that the host has slept.
const SLEEP_US: u64 = 5_000_000;
/// A spare port is kept this long for its answer, and then replaced, since a balancer may send it to a dead machine too.
const SPARE_US: u64 = 10_000_000;
/// The link moves to a new port at most this often, since each move costs the gateways a handshake and a place.
const MOVE_GAP_US: u64 = 300_000_000;

/// Never used twice, and higher for a later peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct PeerId(u64);

pub struct Udp {
    bind: Name,
    /// `None` until the address to bind exists.
    port: Option<Port>,
    spare: Option<Spare>,
    /// When the spare port may next take the other's place.
    may_move_at: Uptime,
    named: Vec<Named>,
    /// The place in `named` of the name that each address belongs to.
    owners: BTreeMap<SocketAddr, usize>,
    spot_checks: SpotChecks,
    /// Those that the named peers may have been told.
    picks: Picks,
    maintained_at: Option<Uptime>,
    table: Table,
    /// The last peer whose route was looked at in turn.
    checked: PeerId,
    /// Where frames from everyone else go: they are verified like any others, and never answered.
    strangers: Option<LinkId>,
    /// `None` unless idle guests are rows. Every guest then has a link.
    pool: Option<Pool>,
    /// What saves the guests if there is no pool.
    register: Option<Register>,
    cookies: Cookies,
    keyed_at: Option<Uptime>,
    door: Door,
    data: PathBuf,
    waker: Waker,
}

impl Udp {
    pub fn new(bind: &str, found: &[SocketAddr], peers: &[String], data: &Path, waker: &Waker) -> anyhow::Result<Self> {
        let mut bind = Name::new(bind);
        bind.addresses = found.to_vec();
        let port = at_start(Port::open(&bind))?;
        let named: Vec<_> = peers.iter().map(|peer| Named::new(peer)).collect();
        if let Some(local) = port.as_ref().map(|port| port.socket.local)
            && let Some(peer) = named
                .iter()
                .map(|named| &named.name)
                .find(|name| !name.addresses.is_empty() && reachable(name, local).is_empty())
        {
            bail!("{local} and peer {} are of different IP versions; bind [::] to reach both", peer.text);
        }
        let (cookies, door) = (Cookies::new(&random_secret()?), Door::new());
        Ok(Self {
            bind,
            port,
            spare: None,
            may_move_at: Uptime(0),
            named,
            owners: BTreeMap::new(),
            spot_checks: SpotChecks::default(),
            picks: Picks::ALL,
            maintained_at: None,
            table: Table::new(),
            checked: PeerId(0),
            strangers: None,
            pool: None,
            register: None,
            cookies,
            keyed_at: None,
            door,
            data: data.into(),
            waker: waker.clone(),
        })
    }

    fn send_frames(&mut self, wiring: &mut Wiring, to: LinkId, frames: &[&[u8]], traffic: Traffic) {
        let (Some(port), Some(id)) = (&mut self.port, self.table.of_link(to)) else { return };
        let sent = self.table.update(wiring, id, |peer, wiring| peer.send(wiring, port, frames, traffic));
        if let Some(pool) = self.pool.as_ref().filter(|_| traffic == Traffic::Urgent) {
            pool.gateway.note_linked(frames.iter().map(|frame| frame.len()).sum());
        }
        if sent.is_some_and(|sent| sent.is_err_and(|error| datagram::is_too_long(&error))) {
            // A router has reported a narrower path.
            self.table.check_route(wiring, port, id);
        }
    }

    /// Whether the operator left the port to the system.
    fn has_any_port(&self) -> bool {
        self.bind.addresses.iter().all(|address| address.port() == 0)
    }

    /// Nothing announces that the kernel has forgotten a router's word of a narrow path. A route that narrows needs no
    /// such look, since the kernel refuses the next frame that is too long.
    fn check_narrow_routes(&mut self, wiring: &mut Wiring, port: &Port) {
        let batch: Vec<_> = self.table.after(self.checked).take(ROUTES_A_SECOND).collect();
        self.checked = batch.get(ROUTES_A_SECOND - 1).map_or(PeerId(0), |(id, _)| *id);
        let narrow = batch.iter().filter(|(_, peer)| peer.mtu(wiring) < wiring.spec().mtu).map(|(id, _)| *id);
        narrow.collect::<Vec<_>>().into_iter().for_each(|id| self.table.check_route(wiring, port, id));
    }

    /// Gives each address to one name: of those that have it, the one with the fewest. So each is tried, and none twice.
    fn share_addresses(&mut self, wiring: &mut Wiring, local: SocketAddr) {
        let mut all = Vec::from_iter(self.named.iter_mut().enumerate());
        all.sort_by_key(|(_, named)| named.name.addresses.len());
        self.owners.clear();
        for (place, named) in all {
            let (found, mut own) = (reachable(&named.name, local), Vec::new());
            for &address in &found {
                if let Entry::Vacant(owner) = self.owners.entry(address) {
                    owner.insert(place);
                    own.push(address);
                }
            }
            named.own(wiring, &mut self.table, Some(own).filter(|own| !own.is_empty() || found.is_empty()));
        }
    }

    /// Tries the configured peers again at once, when the network has changed or the host has slept.
    fn revive_named(&mut self, wiring: &mut Wiring, port: &mut Port, slept_us: Option<u64>) {
        for address in self.named.iter().flat_map(Named::in_use) {
            let Some((id, _)) = self.table.configured(address) else { continue };
            self.table.check_route(wiring, port, id);
            self.table.update(wiring, id, |peer, wiring| match slept_us {
                Some(slept_us) => peer.resume(wiring, port, slept_us),
                None => peer.answers.hurry(wiring.now.uptime),
            });
        }
    }

    fn maintain_named(&mut self, wiring: &mut Wiring, port: &mut Port, network_changed: bool) -> io::Result<()> {
        let now = wiring.now.uptime;
        let slept_us = self.maintained_at.replace(now).map(|at| now.since(at)).filter(|gap_us| *gap_us >= SLEEP_US);
        let may_be_back = network_changed || slept_us.is_some();
        if may_be_back {
            self.revive_named(wiring, port, slept_us);
        }
        // A gateway with the old picks would keep a new class's revocations back. A new handshake is sure to end them.
        let old = std::mem::replace(&mut self.picks, Picks::of_node(wiring.node()));
        if old != self.picks && old != Picks::ALL {
            self.table.retain(wiring, |peer| peer.role != peer::Role::Configured);
        }
        self.named.iter_mut().for_each(|named| _ = named.name.finish(now));
        self.share_addresses(wiring, port.socket.local);
        self.plan_spot_checks(wiring);
        let is_any_lost = self.named.iter().any(|named| named.is_lost(now, &self.table));
        self.spare.take_if(|spare| !is_any_lost && (spare.inquiry.is_none() || now.since(spare.opened_at) >= SPARE_US));
        let (mut problems, may_move_port) = (Vec::new(), self.has_any_port() && now >= self.may_move_at);
        for place in 0..self.named.len() {
            let (named, table) = (&mut self.named[place], &mut self.table);
            // A name that has only other names' addresses is as lost as they are.
            let is_lost = if named.addresses.is_some() { named.is_lost(now, table) } else { is_any_lost };
            named.look_up(wiring, &self.waker, is_lost, may_be_back);
            problems.extend(named.connect(wiring, table, port).err());
            let inquired = named.seek_better(wiring, table, port, may_move_port);
            for id in Vec::from_iter(named.in_use().filter_map(|address| Some(table.configured(address)?.0))) {
                table.update(wiring, id, |peer, wiring| {
                    peer.keepalive.notice_news(wiring);
                    // The node may have got what it awaited, and the next reply may be minutes away.
                    if !wiring.node().awaits_offer() {
                        peer.quieten(wiring);
                    }
                });
            }
            if let Some(knock) = named.knock(wiring, table, may_move_port) {
                self.knock(wiring, port, place, knock);
            } else if let Some(address) = inquired {
                self.inquire(wiring, port, place, address);
            }
        }
        outcome_of(problems)
    }

    /// A check is of use only to a truck that has another address to go to.
    fn plan_spot_checks(&mut self, wiring: &mut Wiring) {
        let has_choice = self.named.iter().any(|named| named.addresses.as_ref().is_some_and(|all| all.len() > 1));
        let heartbeat = wiring.node().heartbeat().filter(|_| has_choice);
        let heartbeat = heartbeat.map(|it| (it.counter, wiring.heartbeat_age_us(), it.statement().to_bytes().len()));
        let (now, budget) = (wiring.now.uptime, wiring.spec().budget_bytes_per_day);
        wiring.set_spot_checks(heartbeat.and_then(|it| self.spot_checks.period_us(now, it, budget)));
    }

    /// Replaces the cookies' key when it is old, and looks after the rows. Only a port that others can name has any.
    fn maintain_guests(&mut self, wiring: &mut Wiring, port: &Port) -> io::Result<()> {
        let now = wiring.now.uptime;
        if now.since(*self.keyed_at.get_or_insert(now)) >= KEY_LIFETIME_US {
            self.cookies.rotate(now, &random_secret()?);
            self.keyed_at = Some(now);
        }
        self.table.trim(wiring, wiring.most_guests().links);
        if self.has_any_port() || wiring.spec().direction != Direction::Both {
            return Ok(());
        }
        if !Gateway::suits(wiring.spec()) {
            return self.keep_roll(wiring, port);
        }
        let pool = self.pool.get_or_insert_with(|| {
            Pool::new(Gateway::new(wiring, self.cookies.clone(), &self.data, self.waker.clone()))
        });
        pool.maintain(wiring, &mut self.table, port);
        pool.gateway.maintain(wiring, &port.socket, &self.cookies, self.owners.keys().copied().collect())
    }

    /// The address in use is polled first, so that it is kept if it was only the coverage that had gone.
    fn knock(&mut self, wiring: &mut Wiring, port: &mut Port, place: usize, knock: Knock) {
        let in_use = self.named[place].peer(&self.table).and_then(|peer| self.table.configured(peer.address));
        in_use.map(|(id, _)| id).map(|id| self.table.update(wiring, id, |peer, wiring| peer.poll(wiring, port)));
        let (from, to) = match knock {
            Knock::FromThePort(to) => (Some(port), to),
            Knock::FromANewPort(to) => {
                let now = wiring.now.uptime;
                if self.spare.as_ref().is_none_or(|spare| now.since(spare.opened_at) >= SPARE_US) {
                    self.spare = Spare::open(&self.bind, port, now).ok();
                }
                (self.spare.as_mut().map(|spare| &mut spare.port), to)
            }
        };
        let poll = Control::Poll { id: 0, padded_to: 0 }.to_frame();
        from.map(|from| from.send(wiring, (to, None), &poll, Traffic::Sequel));
    }

    /// Asks from a new port how fresh the gateway is that a load balancer would give that. The gateway keeps nothing of
    /// it, so a whole fleet can ask while the issuer is down.
    fn inquire(&mut self, wiring: &mut Wiring, port: &Port, place: usize, to: SocketAddr) {
        self.spare = Spare::open(&self.bind, port, wiring.now.uptime).ok();
        if let Some(spare) = &mut self.spare {
            let (id, _) = *spare.inquiry.insert((fastrand::u32(..), place));
            let _ = spare.port.send(wiring, (to, None), &Control::Inquiry { id }.to_frame(), Traffic::Probe);
        }
    }

    /// The place of the name that has this address, if it is looking for one that answers.
    fn seeker_of(&self, now: Uptime, address: SocketAddr) -> Option<usize> {
        self.owners.get(&address).copied().filter(|&place| self.named[place].is_lost(now, &self.table))
    }

    /// Gives up the port for the spare one, if that is answered by a peer that is silent here, or by a better one.
    fn receive_spare(&mut self, wiring: &mut Wiring, port: &mut Port, inbox: &mut Inbox) {
        let Some(mut spare) = self.spare.take() else { return };
        let (now, heard) = (wiring.now.uptime, Vec::from_iter(spare.port.socket.receive(inbox)));
        for (meta, frame) in heard {
            let Some(&place) = self.owners.get(&meta.addr) else { continue };
            let wire_bytes = frame.len() + datagram::overhead_bytes(meta.addr);
            wiring.count_received(wire_bytes);
            let named = &mut self.named[place];
            match Control::parse(frame) {
                Some(Control::Challenge(_)) if spare.is_better || named.is_lost(now, &self.table) => {
                    std::mem::swap(port, &mut spare.port);
                    self.may_move_at = now + MOVE_GAP_US;
                    let in_use = named.peer(&self.table).map(|peer| peer.address);
                    self.table.retain(wiring, |peer| Some(peer.address) == in_use);
                    named.move_to(wiring, &mut self.table, port, meta.addr);
                    return self.take(wiring, port, (meta.addr, meta.dst_ip), frame);
                }
                Some(Control::Reply { id, heartbeat_age_us, .. })
                    if spare.inquiry == Some((id, place))
                        && !spare.is_better
                        && named.would_leave_for(wiring, &self.table, heartbeat_age_us) =>
                {
                    spare.is_better = true;
                    let poll = Control::Poll { id: 0, padded_to: 0 }.to_frame();
                    let _ = spare.port.send(wiring, (meta.addr, None), &poll, Traffic::Sequel);
                }
                _ => {}
            }
            wiring.bill_received(wire_bytes, Traffic::Ordinary);
        }
        self.spare = Some(spare);
    }
}

fn random_secret() -> io::Result<[u8; 64]> {
    let mut secret = [0; 64];
    getrandom::fill(&mut secret).map_err(io::Error::other)?;
    Ok(secret)
}

/// A name's addresses as a socket bound to `local` sees them, without those that it cannot reach.
fn reachable(name: &Name, local: SocketAddr) -> Vec<SocketAddr> {
    let seen = |&address: &SocketAddr| match (local, address) {
        (SocketAddr::V6(local), SocketAddr::V4(v4)) => {
            local.ip().is_unspecified().then(|| (v4.ip().to_ipv6_mapped(), v4.port()).into())
        }
        (SocketAddr::V4(_), SocketAddr::V6(_)) => None,
        _ => Some(address),
    };
    name.addresses.iter().filter_map(seen).collect()
}

impl Transport for Udp {
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()> {
        let has_moved = self.bind.poll(wiring.now.uptime, network_changed, &self.waker);
        let is_gone = |port: &mut Port| !self.bind.addresses.iter().any(|new| new.ip() == port.socket.local.ip());
        if has_moved && self.port.take_if(is_gone).is_some() {
            (self.spare, self.pool, self.register) = (None, None, None);
            self.table.retain(wiring, |_| false);
        }
        let mut port = self.port.take().map_or_else(|| Port::open(&self.bind), Ok)?;
        let listener = LinkConfig { kind: LinkKind::ReceiveOnly, rate_bps: u64::MAX, mtu: MAX_MTU, frame_overhead: 0 };
        self.strangers.get_or_insert_with(|| wiring.open(listener));
        let mut outcome = Ok(());
        if wiring.spec().direction != Direction::Receive {
            self.check_narrow_routes(wiring, &port);
            outcome = self.maintain_named(wiring, &mut port, network_changed);
            outcome = self.maintain_guests(wiring, &port).and(outcome);
        }
        self.port = Some(port);
        outcome
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        let crew = self.pool.as_ref().and_then(|pool| pool.gateway.crew.as_ref()).map(|crew| crew.descriptor());
        let own = self.port.as_ref().map(|port| port.socket.descriptor());
        crew.or(self.spare.as_ref().map(Spare::descriptor)).or(own)
    }

    fn idle_peers(&self) -> usize {
        self.pool.as_ref().map_or(0, |pool| pool.gateway.rows().saturating_sub(self.table.guests()))
    }

    fn guests(&self) -> Option<Headcount> {
        let rows = self.pool.as_ref().map(|pool| pool.gateway.rows());
        let links = self.table.guests();
        let rows = rows.or(self.register.as_ref().map(|_| links));
        (rows.is_some() || links > 0).then(|| Headcount { links, rows: rows.unwrap_or(0) })
    }

    fn add_claims(&self, claims: &mut Claims) {
        match &self.pool {
            Some(pool) => pool.gateway.add_claims(claims),
            None => self.table.cohorts.add_to(claims, self.table.guests()),
        }
    }

    fn named_peer_answers(&self, now: Uptime) -> Option<bool> {
        let answers = |named: &Named| named.peer(&self.table).is_some_and(|peer| peer.is_answering(now));
        self.named.iter().map(answers).max()
    }

    fn sound_peers(&mut self, wiring: &mut Wiring) -> Option<bool> {
        self.named.iter().map(|named| named.sound(wiring, &mut self.table)).max()
    }

    fn knows_peers_releases(&self, wiring: &Wiring) -> bool {
        let peers = self.named.iter().filter_map(|named| named.peer(&self.table));
        let mut answering = peers.filter(|peer| peer.is_answering(wiring.now.uptime));
        answering.all(|peer| peer.link.is_some_and(|link| wiring.node().is_level_on(link)))
    }

    fn receive(&mut self, wiring: &mut Wiring, inbox: &mut Inbox) {
        let Some(mut port) = self.port.take() else { return };
        self.receive_at(wiring, &mut port, inbox);
        self.receive_spare(wiring, &mut port, inbox);
        self.port = Some(port);
    }

    fn blocker(&self) -> Option<BorrowedFd<'_>> {
        self.port.as_ref().filter(|port| port.is_full).map(|port| port.socket.descriptor())
    }

    fn ready_at(&self, link: LinkId) -> Option<Uptime> {
        self.table.get(self.table.of_link(link)?)?.ready_at()
    }

    fn urgent_at(&self, link: LinkId) -> Option<Uptime> {
        self.table.get(self.table.of_link(link)?)?.urgent_at()
    }

    fn send(&mut self, wiring: &mut Wiring, to: LinkId, frame: &[u8], traffic: Traffic) {
        self.send_frames(wiring, to, &[frame], traffic);
    }

    fn burst_frames(&self, link: LinkId, now: Uptime, is_behind: bool) -> usize {
        let peer = self.table.of_link(link).and_then(|id| self.table.get(id));
        peer.zip(self.port.as_ref()).map_or(1, |(peer, port)| peer.burst_frames(port, now, is_behind))
    }

    fn send_burst(&mut self, wiring: &mut Wiring, to: LinkId, burst: &Burst, traffic: Traffic) {
        self.send_frames(wiring, to, &Vec::from_iter(burst.frames()), traffic);
    }

    fn wake_at(&self) -> Option<Uptime> {
        self.table.wake_at().into_iter().chain(self.pool.as_ref().and_then(Pool::wake_at)).min()
    }

    fn wake(&mut self, wiring: &mut Wiring) {
        if let Some(port) = &mut self.port {
            port.is_full = port.is_full && !port.socket.has_room();
            self.table.wake(wiring, port);
            match &mut self.pool {
                Some(pool) => pool.wake(wiring, &mut self.table, port),
                None => self.table.departed.clear(),
            }
        }
    }
}
