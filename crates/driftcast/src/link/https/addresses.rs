//! Where a name leads, and in which order a new connection tries those addresses.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use driftcast_store::locked;
use hyper::Uri;
use tokio::time::{Instant, timeout};

use super::intake::ANSWER_LIMIT;
use super::meter::Tally;
use crate::link::resolve::{REFRESH_US, lookup_bytes, search_domains};

/// A move costs a handshake, so while no server does better the gap between moves doubles, within these bounds.
const FIRST_GAP: Duration = Duration::from_secs(2);
const LAST_GAP: Duration = Duration::from_secs(240);
const MOST_DOUBTED: usize = 64;
/// How long an address has to itself before the next is tried beside it. It is the most that RFC 8305 advises, since tries are billed.
const HEAD_START: Duration = Duration::from_secs(2);
/// The same before a server that has answered badly, which would otherwise win again by being nearer. A lookup that has an old
/// answer to fall back on is given as long.
const LONG_START: Duration = Duration::from_secs(10);

/// The addresses of the host to which connections go, which is the proxy if there is one.
pub struct Addresses {
    host: String,
    port: u16,
    tally: Arc<Tally>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    /// The last answer. It is kept when a lookup fails, since the name server may be what is down.
    found: Vec<SocketAddr>,
    /// `None` if the next connection looks the name up.
    found_at: Option<Instant>,
    /// The one that disappointed longest ago is first. With each is whether it had answered.
    doubted: VecDeque<(IpAddr, bool)>,
    /// When a server was last left, and the gap after that.
    last_move: Option<(Instant, Duration)>,
}

/// A host's name or address, without the brackets of IPv6.
pub fn host_of(uri: &Uri) -> &str {
    uri.host().unwrap_or_default().trim_matches(['[', ']'])
}

pub fn port_of(uri: &Uri) -> u16 {
    uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 })
}

impl Addresses {
    pub fn new(uri: &Uri, tally: Arc<Tally>) -> Self {
        Self { host: host_of(uri).into(), port: port_of(uri), tally, record: Mutex::default() }
    }

    /// The addresses in the order in which to try them, each with how long it lets the one before it try alone.
    pub async fn in_turn(&self) -> Result<Vec<(SocketAddr, Duration)>> {
        let is_fresh = locked(&self.record).found_at.is_some_and(|at| at.elapsed() < Duration::from_micros(REFRESH_US));
        let found = if is_fresh { Ok(()) } else { self.look_up().await };
        let turns = locked(&self.record).turns();
        if turns.is_empty() { found.map(|()| turns) } else { Ok(turns) }
    }

    async fn look_up(&self) -> Result<()> {
        let bill = |names| self.tally.add_both_ways(names * lookup_bytes(&self.host) / 2);
        bill(usize::from(self.host.parse::<IpAddr>().is_err()));
        let limit = if locked(&self.record).found.is_empty() { ANSWER_LIMIT } else { LONG_START };
        let found = timeout(limit, tokio::net::lookup_host((&*self.host, self.port))).await;
        let found = found.map_err(|_| anyhow!("no answer came in {} s", limit.as_secs())).and_then(|found| Ok(found?));
        let found =
            found.inspect_err(|_| bill(search_domains())).with_context(|| format!("cannot look up {}", self.host))?;
        let mut record = locked(&self.record);
        (record.found, record.found_at) = (found.collect(), Some(Instant::now()));
        Ok(())
    }

    /// Has the next connection look the name up again.
    pub fn expire(&self) {
        locked(&self.record).found_at = None;
    }

    /// Puts an address behind all others.
    pub fn doubt(&self, address: IpAddr, has_answered: bool) {
        locked(&self.record).doubt(address, has_answered);
    }

    /// Says whether a server may be left now, and if so counts that as a move.
    pub fn take_move(&self) -> bool {
        let (may_move, mut record) = (self.may_move(), locked(&self.record));
        let gap = record.last_move.map_or(FIRST_GAP, |(_, gap)| LAST_GAP.min(2 * gap));
        record.last_move = may_move.then(|| (Instant::now(), gap)).or(record.last_move);
        may_move
    }

    pub fn may_move(&self) -> bool {
        locked(&self.record).last_move.is_none_or(|(at, gap)| at.elapsed() >= gap)
    }

    /// The time from the last move to the next, in whole seconds, unless all has been well since.
    pub fn gap(&self) -> Option<Duration> {
        locked(&self.record).last_move.map(|(_, gap)| gap)
    }

    /// Whether the last lookup gave more than one.
    pub fn are_several(&self) -> bool {
        locked(&self.record).found.windows(2).any(|pair| pair[0] != pair[1])
    }

    /// Notes that all is well, so that the next trouble leads to a move at once.
    pub fn settle(&self) {
        locked(&self.record).last_move = None;
    }
}

impl Record {
    fn doubt(&mut self, address: IpAddr, has_answered: bool) {
        self.doubted.retain(|(other, _)| *other != address);
        self.doubted.push_back((address, has_answered));
        if self.doubted.len() > MOST_DOUBTED {
            self.doubted.pop_front();
        }
    }

    /// Among those that are not doubted, the two families take turns, since a network may drop all of one.
    fn turns(&self) -> Vec<(SocketAddr, Duration)> {
        let mut in_family = [0, 0];
        let ranked = self.found.iter().map(|address| {
            let place = self.doubted.iter().position(|(doubted, _)| *doubted == address.ip());
            in_family[usize::from(address.is_ipv4())] += 1;
            let start = if place.is_some_and(|place| self.doubted[place].1) { LONG_START } else { HEAD_START };
            ((place, in_family[usize::from(address.is_ipv4())]), (*address, start))
        });
        let mut ranked: Vec<_> = ranked.collect();
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked.into_iter().map(|(_, turn)| turn).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_address_has_its_turn_before_any_has_a_second_and_moves_are_paced() {
        let all = [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 0)));
        let addresses = Addresses::new(&Uri::from_static("http://localhost"), Arc::default());
        locked(&addresses.record).found = all.into();
        for expected in all.iter().cycle().take(7) {
            assert_eq!(locked(&addresses.record).turns()[0].0, *expected);
            assert!(addresses.take_move() && !addresses.take_move());
            addresses.doubt(expected.ip(), true);
            addresses.settle();
        }
    }

    #[test]
    fn the_families_take_turns_and_a_server_that_answered_badly_waits_longest() {
        let found = ["[::1]:1", "[::2]:1", "[::3]:1", "127.0.0.1:1", "127.0.0.2:1"].map(|it| it.parse().unwrap());
        let mut record = Record { found: found.into(), ..Record::default() };
        record.doubt(found[4].ip(), true);
        let expected = [(0, HEAD_START), (3, HEAD_START), (1, HEAD_START), (2, HEAD_START), (4, LONG_START)];
        assert_eq!(record.turns(), expected.map(|(place, start)| (found[place], start)));
    }
}
