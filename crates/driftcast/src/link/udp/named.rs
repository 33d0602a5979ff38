//! A peer that the operator named: which of its addresses is in use, and the search for a better one.
//!
//! One address is used at a time, since two would bring the same bytes. While it is doubted, the others are knocked at,
//! and the first that answers takes over. While it answers and does not deliver, the others are tried beside it. One
//! takes over only if it does better: when the issuer signs no heartbeats, all are equally stale, and a revocation must
//! still pass. An address may be a load balancer's, so it is also tried from other ports.

use std::io;
use std::net::SocketAddr;

use driftcast_core::Uptime;
use driftcast_core::node::Traffic;

use super::answers::probe_gap_us;
use super::lookups::{Lookups, Service};
use super::peer::{Past, Peer, Role};
use super::port::Port;
use super::search::{Search, Signs};
use super::table::Table;
use super::trial::{Standing, Trial};
use crate::host::Waker;
use crate::link::resolve::Name;
use crate::link::{Direction, Wiring, control, datagram};

/// Status names a peer that has not answered for this long.
const PROBLEM_US: u64 = 60_000_000;
/// The usual pause between polls, and time for one to be answered.
const LATELY_US: u64 = control::USUAL_PAUSE_US + 15_000_000;
/// Heartbeats come every minute, so by then two have been missed.
const STALE_US: u64 = 160_000_000;
/// One gateway is fresher than another if it is ahead by a whole heartbeat.
const FRESHER_US: u64 = 64_000_000;

/// A load balancer may give the same gateway again, so each round asks from this many new ports.
const INQUIRIES: usize = 3;

pub struct Named {
    pub name: Name,
    /// Those of the name's addresses that no other name has taken. `None` if others have them all.
    pub addresses: Option<Vec<SocketAddr>>,
    /// The address in use, or the last that was. It is in the table while there is a route to it.
    current: Option<SocketAddr>,
    /// Counts the knocks, which go round the addresses.
    turn: usize,
    knock_at: Uptime,
    knocked_at: Uptime,
    search: Search,
    trials: Vec<Trial>,
    /// Decides the order in which this truck tries the addresses.
    order_seed: u64,
    lookups: Lookups,
}

/// Where to send a poll that asks whether anybody is there.
pub enum Knock {
    FromThePort(SocketAddr),
    FromANewPort(SocketAddr),
}

impl Named {
    pub fn new(text: &str) -> Self {
        let (addresses, current, turn, knock_at, knocked_at, search, trials, lookups) = Default::default();
        let (name, order_seed) = (Name::new(text), fastrand::u64(..));
        Self { name, addresses, current, turn, knock_at, knocked_at, search, trials, order_seed, lookups }
    }

    pub fn peer<'a>(&self, table: &'a Table) -> Option<&'a Peer> {
        Some(table.configured(self.current?)?.1)
    }

    /// The addresses that are peers, or would be if there were a route.
    pub fn in_use(&self) -> impl Iterator<Item = SocketAddr> {
        self.current.into_iter().chain(self.trials.iter().map(|trial| trial.address))
    }

    /// Takes the name's share of the addresses. Their order does not matter, since name servers rotate it.
    pub fn own(&mut self, wiring: &mut Wiring, table: &mut Table, addresses: Option<Vec<SocketAddr>>) {
        let is_gone = |address: &SocketAddr| !addresses.iter().flatten().any(|own| own == address);
        self.current.take_if(|it| is_gone(it)).inspect(|&address| _ = leave(wiring, table, address));
        self.end_trials(wiring, table, |trial| is_gone(&trial.address));
        if let Some(new) =
            addresses.iter().flatten().find(|new| !self.addresses.iter().flatten().any(|old| old == *new))
        {
            let others = addresses.iter().flatten().filter(|address| Some(**address) != self.current);
            (self.turn, self.knock_at) = (others.take_while(|other| *other != new).count(), Uptime(0));
            self.search.hurry();
        }
        self.addresses = addresses;
    }

    /// Makes a peer of an address that has a route, if there is none. Fails with what status should say.
    pub fn connect(&mut self, wiring: &mut Wiring, table: &mut Table, port: &Port) -> io::Result<()> {
        let (text, now) = (&self.name.text, wiring.now.uptime);
        if let Some(peer) = self.peer(table) {
            let has_waited = peer.answers.awaited_since().is_some_and(|since| now.since(since) > PROBLEM_US);
            let what = match peer.answers.handshake.is_echoing() {
                true => {
                    "does not answer, except with challenges: it may see each frame come from another port, or run a Driftcast before 0.2.0"
                }
                false => "does not answer",
            };
            return if has_waited { Err(io::Error::other(format!("{text} {what}"))) } else { Ok(()) };
        }
        let Some(addresses) = self.addresses.as_ref().filter(|_| !self.name.is_pending()) else { return Ok(()) };
        self.trials.drain(..).for_each(|trial| _ = leave(wiring, table, trial.address));
        let mut failure = io::Error::other("its name has no address that this link can use");
        for address in self.current.into_iter().chain(addresses.iter().copied()) {
            match table.add(wiring, port, Role::Configured, address, Past::default()) {
                Ok(_) => {
                    self.current = Some(address);
                    return Ok(());
                }
                Err(error) => failure = error,
            }
        }
        Err(io::Error::other(format!("cannot reach {text}: {failure}")))
    }

    /// Whether no address of its own is known to work.
    pub fn is_lost(&self, now: Uptime, table: &Table) -> bool {
        self.addresses.is_some() && self.peer(table).is_none_or(|peer| peer.is_doubted(now))
    }

    /// See [`Link::sound_peers`](crate::link::Link::sound_peers).
    pub fn sound(&self, wiring: &mut Wiring, table: &mut Table) -> bool {
        let now = wiring.now.uptime;
        let Some((id, peer)) = self.current.and_then(|address| table.configured(address)) else { return false };
        let (quiet_us, is_answering) = (now.since(peer.heard_at), peer.is_answering(now));
        if quiet_us >= control::USUAL_PAUSE_US {
            table.update(wiring, id, |peer, _| peer.keepalive.is_called_for = true);
        }
        is_answering && quiet_us < LATELY_US
    }

    /// Looks the name up, if that is due and the budget pays. `is_lost` says that a new address is needed.
    pub fn look_up(&mut self, wiring: &mut Wiring, waker: &Waker, is_lost: bool, network_changed: bool) {
        let service = match (is_lost, self.search.is_on()) {
            (true, _) => Service::Lost,
            (false, true) => Service::Poor,
            (false, false) => Service::Good,
        };
        if self.lookups.take_turn(wiring, &self.name, service, network_changed) {
            self.name.start(waker.clone());
        }
    }

    /// The knock that is due, if one is. `may_move_port` says whether a new port could be taken.
    pub fn knock(&mut self, wiring: &mut Wiring, table: &Table, may_move_port: bool) -> Option<Knock> {
        let now = wiring.now.uptime;
        let peer =
            self.peer(table).filter(|peer| peer.is_doubted(now) && now >= self.knock_at.max(wiring.free_at()))?;
        let mut knocks = Vec::from_iter(self.others().map(Knock::FromThePort));
        if may_move_port && peer.is_silent(now) {
            knocks.extend(self.current.into_iter().chain(self.others()).map(Knock::FromANewPort));
        }
        let silent_us = now.since(peer.answers.awaited_since()?);
        // Each knock goes with a probe of the address in use.
        let both_bytes = 2 * (control::FRAME_BYTES + datagram::overhead_bytes(peer.address));
        let least_us = if peer.is_silent(now) { wiring.probe_gap_us(both_bytes) } else { 0 };
        let place = self.turn.checked_rem(knocks.len()).filter(|_| wiring.ask_to_probe(self.knocked_at))?;
        self.knocked_at = now;
        (self.turn, self.knock_at) = (self.turn + 1, now + probe_gap_us(silent_us, fastrand::f64()).max(least_us));
        Some(knocks.swap_remove(place))
    }

    /// Makes `address`, which has been heard from, the one in use.
    pub fn move_to(&mut self, wiring: &mut Wiring, table: &mut Table, port: &Port, address: SocketAddr) {
        let left = self.current.replace(address).and_then(|old| leave(wiring, table, old));
        let past = Past { awaited_since: left.and_then(|peer| peer.answers.awaited_since()), ..Past::default() };
        self.search.note_move();
        self.trials.retain(|trial| trial.address != address);
        self.trials
            .iter_mut()
            .for_each(|trial| *trial = Trial::new(trial.address, wiring.now.uptime, trial.seeks_heartbeat));
        if table.configured(address).is_none() {
            let _ = table.add(wiring, port, Role::Configured, address, past);
        }
    }

    /// Starts and ends the trials of other addresses, while the one in use does not deliver. Returns that one if it is to
    /// be asked from a new port.
    pub fn seek_better(
        &mut self,
        wiring: &mut Wiring,
        table: &mut Table,
        port: &Port,
        may_move_port: bool,
    ) -> Option<SocketAddr> {
        if wiring.spec().direction != Direction::Both {
            return None;
        }
        let (now, allowance) = (wiring.now.uptime, wiring.allowance());
        self.end_trials(wiring, table, |trial| now >= trial.ends_at);
        // A spent budget is sent no routine release, and a heartbeat does not say which are urgent.
        let releases = if wiring.is_holding_back() { 0 } else { wiring.node().lacked_releases() };
        let ([urgent_bytes, routine_bytes], peer) = (wiring.node_mut().lacked_bytes(allowance), self.peer(table));
        let seeks_heartbeat = peer.is_some() && owes_heartbeat(wiring);
        let signs = Signs {
            is_lost: peer.is_none_or(|peer| peer.link.is_none() || peer.is_doubted(now)),
            stale: [seeks_heartbeat, peer.and_then(admitted_age_us).is_some()],
            lacked: [releases, urgent_bytes, routine_bytes],
            rate_bps: Some(wiring.spec().rate_bps),
        };
        let mut round = self.round();
        // A name whose addresses are its gateways' own has several of one IP version.
        let is_v4 = |address: &SocketAddr| address.ip().to_canonical().is_ipv4();
        let lone = self.current.filter(|it| may_move_port && round.iter().all(|other| is_v4(other) != is_v4(it)));
        round.extend(lone.iter().flat_map(|address| [*address; INQUIRIES]));
        let address = self.search.next(now, signs, &round, wiring.spec().budget_bytes_per_day)?;
        if Some(address) != self.current && table.add(wiring, port, Role::Configured, address, Past::default()).is_ok()
        {
            self.trials.retain(|trial| trial.address != address);
            self.trials.push(Trial::new(address, now, seeks_heartbeat));
        }
        lone.filter(|lone| *lone == address)
    }

    /// Whether to leave the gateway in use for one that has said no more than the age of its heartbeat.
    pub fn would_leave_for(&self, wiring: &Wiring, table: &Table, age_us: u64) -> bool {
        let (now, Some(peer)) = (wiring.now.uptime, self.peer(table)) else { return false };
        // A fast clock makes each heartbeat look old, so this goes by when the last one came.
        let waited_us = now.since(peer.keepalive.confirmed_at.unwrap_or(peer.opened_at));
        let owed_us = (owes_heartbeat(wiring) && waited_us >= owed_after_us(wiring)).then_some(waited_us);
        // The one in use may have caught up since it last said its age, and may be the very one that has answered.
        let admitted_us = admitted_age_us(peer).map(|us| us.min(wiring.heartbeat_age_us()));
        let stale_us = admitted_us.or(owed_us.map(|us| us.min(control::OLDEST_HEARTBEAT_US)));
        stale_us.is_some_and(|stale_us| age_us + FRESHER_US <= stale_us) || self.search.is_withheld(now)
    }

    /// Takes note of a frame `from` one of the addresses, before which the node stood at `old`. Moves to an address on
    /// trial that has proved better. That must not wait, or the node would pass on what it brings, and the gateway in
    /// use would seem sound to its other trucks.
    pub fn judge(
        &mut self,
        wiring: &mut Wiring,
        table: &mut Table,
        port: &Port,
        (from, old, traffic): (SocketAddr, Standing, Traffic),
    ) {
        for trial in self.trials.iter_mut().filter(|trial| trial.address == from || self.current == Some(from)) {
            trial.credit(trial.address == from, [old, Standing::of(wiring)], traffic);
        }
        let Some(trial) = self.trials.iter().find(|trial| trial.address == from) else { return };
        let (Some((_, tried)), Some(current)) = (table.configured(from), self.peer(table)) else { return };
        // Any gateway can give a false age, so an age counts only against one that admits to being stale.
        let ages_us = tried.keepalive.heartbeat_age_us.zip(admitted_age_us(current));
        let is_fresher = ages_us.is_some_and(|(tried_us, current_us)| tried_us + FRESHER_US <= current_us)
            || (trial.has_brought_heartbeat && trial.seeks_heartbeat);
        let now = wiring.now.uptime;
        if trial.delivers_more().unwrap_or(is_fresher) || (current.is_doubted(now) && tried.is_answering(now)) {
            self.move_to(wiring, table, port, from);
        }
    }

    fn end_trials(&mut self, wiring: &mut Wiring, table: &mut Table, is_over: impl Fn(&Trial) -> bool) {
        self.trials.extract_if(.., |trial| is_over(trial)).for_each(|trial| _ = leave(wiring, table, trial.address));
    }

    /// The other addresses, as they follow the one in use in a fixed circle. So two bad gateways cannot pass a truck
    /// back and forth.
    fn round(&self) -> Vec<SocketAddr> {
        let mut all = self.addresses.clone().unwrap_or_default();
        all.sort_unstable();
        fastrand::Rng::with_seed(self.order_seed).shuffle(&mut all);
        all.rsplit(|address| Some(*address) == self.current).flatten().copied().collect()
    }

    fn others(&self) -> impl Iterator<Item = SocketAddr> {
        self.addresses.iter().flatten().copied().filter(|address| Some(*address) != self.current)
    }
}

/// The age of the peer's heartbeat, if it has said that this is stale.
fn admitted_age_us(peer: &Peer) -> Option<u64> {
    peer.keepalive.heartbeat_age_us.filter(|age_us| *age_us >= STALE_US)
}

/// Whether the node's heartbeat has grown old, although the budget would have paid for a newer one.
fn owes_heartbeat(wiring: &Wiring) -> bool {
    wiring.heartbeat_age_us() >= owed_after_us(wiring) && !wiring.is_holding_back()
}

fn owed_after_us(wiring: &Wiring) -> u64 {
    wiring.confirm_age_us().unwrap_or(0) + STALE_US
}

fn leave(wiring: &mut Wiring, table: &mut Table, address: SocketAddr) -> Option<Peer> {
    let (id, _) = table.configured(address)?;
    table.remove(wiring, id)
}
