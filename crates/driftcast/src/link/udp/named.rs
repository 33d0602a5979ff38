//! A peer that the operator named: which of its addresses is in use, and the search for a better one.
//!
//! One address is used at a time, since two would bring the same bytes. While it is doubted, the others are knocked at,
//! and the first that answers takes over. While its heartbeats are stale, another is tried beside it, and takes over
//! only if it is fresher: when the issuer signs no heartbeats, all are equally stale, and a revocation must still pass.

use std::io;
use std::net::SocketAddr;

use driftcast_core::Uptime;
use driftcast_core::node::Traffic;

use super::answers::probe_gap_us;
use super::peer::{Past, Peer, Role};
use super::port::Port;
use super::table::Table;
use crate::host::Waker;
use crate::link::resolve::{self, Name};
use crate::link::{Direction, Wiring, control, datagram};

/// Status names a peer that has not answered for this long.
const PROBLEM_US: u64 = 60_000_000;
/// Heartbeats come every minute, so by then two have been missed.
const STALE_US: u64 = 160_000_000;
/// One gateway is fresher than another if it is ahead by a whole heartbeat.
const FRESHER_US: u64 = 64_000_000;
/// The first trial waits for between these times, so that a gateway's trucks do not all arrive at another at once.
const FIRST_TRIAL_US: (u64, u64) = (5_000_000, 20_000_000);
const TRIAL_US: u64 = 20_000_000;
/// A round of trials takes half of the stale time so far, within these bounds. The longest keeps the ten minutes.
const ROUND_US: (u64, u64) = (60_000_000, 480_000_000);
/// A budget paces a trial as probes of so many bytes. That is four times its cost, which leaves most to real probes.
const TRIAL_BYTES: usize = 2_800;
/// A name whose address works is looked up this often, and one whose address does not at most this often.
const LOOKUP_GAP_US: (u64, u64) = (6 * 3_600_000_000, 10_000_000);
/// A lookup costs as much as a dozen probes, so it waits this long for a few more of those.
const LOOKUP_DELAY_US: u64 = 3_000_000;

pub struct Named {
    pub name: Name,
    /// Those of the name's addresses that no other name has taken. `None` if others have them all.
    pub addresses: Option<Vec<SocketAddr>>,
    /// The address in use, or the last that was. It is in the table while there is a route to it.
    current: Option<SocketAddr>,
    /// Counts the knocks and trials, which go round the addresses.
    turn: usize,
    knock_at: Uptime,
    knocked_at: Uptime,
    /// Since when heartbeats have been stale, and when to try another address.
    stale: Option<(Uptime, Uptime)>,
    /// The address that is being tried, and until when.
    trial: Option<(SocketAddr, Uptime)>,
    looked_up_at: Option<Uptime>,
    /// Since when no address has worked.
    lost_since: Option<Uptime>,
    /// Whether the network has changed since then and since the last lookup.
    has_network_changed: bool,
}

/// Where to send a poll that asks whether anybody is there.
pub enum Knock {
    FromThePort(SocketAddr),
    FromANewPort(SocketAddr),
}

impl Named {
    pub fn new(text: &str) -> Self {
        let (addresses, current, turn, knock_at, stale, trial, looked_up_at, lost_since, has_network_changed) =
            Default::default();
        let (name, knocked_at) = (Name::new(text), Uptime(0));
        Self {
            name,
            addresses,
            current,
            turn,
            knock_at,
            knocked_at,
            stale,
            trial,
            looked_up_at,
            lost_since,
            has_network_changed,
        }
    }

    pub fn peer<'a>(&self, table: &'a Table) -> Option<&'a Peer> {
        Some(table.configured(self.current?)?.1)
    }

    /// The addresses that are peers, or would be if there were a route.
    pub fn in_use(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        self.current.into_iter().chain(self.trial.map(|(address, _)| address))
    }

    /// Takes the name's share of the addresses. Their order does not matter, since name servers rotate it.
    pub fn own(&mut self, wiring: &mut Wiring, table: &mut Table, addresses: Option<Vec<SocketAddr>>) {
        let is_gone = |address: &SocketAddr| !addresses.iter().flatten().any(|own| own == address);
        let gone = [self.current.take_if(|it| is_gone(it)), self.trial.take_if(|it| is_gone(&it.0)).map(|it| it.0)];
        gone.into_iter().flatten().for_each(|address| _ = leave(wiring, table, address));
        if let Some(new) =
            addresses.iter().flatten().find(|new| !self.addresses.iter().flatten().any(|old| old == *new))
        {
            let others = addresses.iter().flatten().filter(|address| Some(**address) != self.current);
            (self.turn, self.knock_at) = (others.take_while(|other| *other != new).count(), Uptime(0));
            self.stale.iter_mut().for_each(|(_, trial_at)| *trial_at = wiring.now.uptime);
        }
        self.addresses = addresses;
    }

    /// Makes a peer of an address that has a route, if there is none. Fails with what status should say.
    pub fn connect(&mut self, wiring: &mut Wiring, table: &mut Table, port: &Port) -> io::Result<()> {
        let (text, now) = (&self.name.text, wiring.now.uptime);
        if let Some(peer) = self.peer(table) {
            let has_waited = peer.answers.awaited_since().is_some_and(|since| now.since(since) > PROBLEM_US);
            let what = match peer.answers.is_only_challenged() {
                true => "does not answer, except with challenges: it may see each frame come from another port",
                false => "does not answer",
            };
            return if has_waited { Err(io::Error::other(format!("{text} {what}"))) } else { Ok(()) };
        }
        let Some(addresses) = self.addresses.as_ref().filter(|_| !self.name.is_pending()) else { return Ok(()) };
        self.trial.take().inspect(|&(address, _)| _ = leave(wiring, table, address));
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

    /// Looks the name up, if that is due and the budget pays. `is_lost` says that a new address is needed.
    pub fn look_up(&mut self, wiring: &mut Wiring, waker: &Waker, is_lost: bool, network_changed: bool) {
        let (now, bytes) = (wiring.now.uptime, self.name.lookup_bytes());
        self.lost_since = is_lost.then(|| self.lost_since.unwrap_or(now));
        self.has_network_changed = is_lost && (self.has_network_changed || network_changed);
        let (least_us, most_us) = match self.name.addresses[..] {
            [] => (resolve::FIRST_RETRY_US, resolve::LAST_RETRY_US),
            _ => (LOOKUP_GAP_US.1, resolve::REFRESH_US),
        };
        let gap_us = |last: Uptime| match self.lost_since {
            Some(_) if self.has_network_changed => least_us,
            Some(since) if now.since(since) < LOOKUP_DELAY_US && !self.name.addresses.is_empty() => LOOKUP_GAP_US.0,
            Some(since) => (last.since(since) / 2).clamp(least_us, most_us),
            // A beam never hears that its peer has moved.
            None if self.stale.is_some() || wiring.spec().direction == Direction::Send => most_us,
            None => LOOKUP_GAP_US.0,
        };
        // Lookups leave half of the budget's share to probes, unless there is no address to probe.
        let paced_bytes = if self.name.addresses.is_empty() { bytes / 8 } else { 2 * bytes };
        let is_due =
            self.looked_up_at.is_none_or(|last| now.since(last) >= gap_us(last).max(wiring.probe_gap_us(paced_bytes)));
        let has_turn = self.name.may_start() && is_due && self.looked_up_at.is_none_or(|at| wiring.ask_to_probe(at));
        let traffic = if self.looked_up_at.is_some() { Traffic::Probe } else { Traffic::Ordinary };
        if has_turn && wiring.charge(bytes, traffic) {
            (self.looked_up_at, self.has_network_changed) = (Some(now), false);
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
        self.stale = None;
        self.trial.take_if(|(tried, _)| *tried == address);
        if table.configured(address).is_none() {
            let _ = table.add(wiring, port, Role::Configured, address, past);
        }
    }

    /// Starts and ends the trials of other addresses, while heartbeats are stale.
    pub fn seek_fresher(&mut self, wiring: &mut Wiring, table: &mut Table, port: &Port) {
        let now = wiring.now.uptime;
        self.trial.take_if(|(_, until)| now >= *until).inspect(|&(address, _)| _ = leave(wiring, table, address));
        let is_stale = self.peer(table).is_some_and(|peer| peer.is_answering(now) && seems_stale(wiring, peer));
        let first = || (now, now + fastrand::u64(FIRST_TRIAL_US.0..=FIRST_TRIAL_US.1));
        self.stale = is_stale.then(|| self.stale.unwrap_or_else(first));
        let Some((since, _)) = self.stale.filter(|(_, trial_at)| now >= *trial_at && self.trial.is_none()) else {
            return;
        };
        let others = Vec::from_iter(self.others());
        let Some(place) = self.turn.checked_rem(others.len()) else { return };
        self.turn += 1;
        if table.add(wiring, port, Role::Configured, others[place], Past::default()).is_ok() {
            let gap_us = (now.since(since) / 2).clamp(ROUND_US.0, ROUND_US.1) / others.len() as u64;
            self.stale = Some((since, now + gap_us.max(wiring.probe_gap_us(TRIAL_BYTES))));
            self.trial = Some((others[place], now + TRIAL_US));
        }
    }

    /// Moves to the address on trial, if it has proved better. That must not wait, or the node would pass its
    /// heartbeat on, and the stale gateway would seem fresh to its other trucks.
    pub fn judge_trial(&mut self, wiring: &mut Wiring, table: &mut Table, port: &Port) {
        let tried = self.trial.and_then(|(address, _)| table.configured(address));
        let (Some((_, tried)), Some(current), now) = (tried, self.peer(table), wiring.now.uptime) else { return };
        let is_fresher = match (current.keepalive.heartbeat_age_us, tried.keepalive.heartbeat_age_us) {
            (Some(age_us @ STALE_US..), Some(tried_age_us)) => tried_age_us + FRESHER_US <= age_us,
            // An earlier release gives no age, and any gateway can give a false one.
            _ => tried.has_brought_heartbeat,
        };
        if is_fresher || (current.is_doubted(now) && tried.is_answering(now)) {
            self.move_to(wiring, table, port, tried.address);
        }
    }

    fn others(&self) -> impl Iterator<Item = SocketAddr> {
        self.addresses.iter().flatten().copied().filter(|address| Some(*address) != self.current)
    }
}

/// Whether the peer says that it gets no heartbeats, or none has come although the budget would have paid for one.
fn seems_stale(wiring: &Wiring, peer: &Peer) -> bool {
    // An earlier release sends each heartbeat, whatever it is asked.
    let due_at = peer.keepalive.heartbeat_age_us.and(wiring.confirm_at()).unwrap_or(wiring.heartbeat_at());
    peer.keepalive.heartbeat_age_us >= Some(STALE_US)
        || (wiring.now.uptime.since(due_at) >= STALE_US && !wiring.is_holding_back())
}

fn leave(wiring: &mut Wiring, table: &mut Table, address: SocketAddr) -> Option<Peer> {
    let (id, _) = table.configured(address)?;
    table.remove(wiring, id)
}
