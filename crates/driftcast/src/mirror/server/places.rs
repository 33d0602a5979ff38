//! Shares the server's connections among its clients.
//!
//! Many trucks may have one address, so a host may take every place that is free. Only a full server asks who has most.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use driftcast_store::locked;
use tokio::sync::oneshot;

/// Among equals, a request keeps its place for this long. That is time for a range, and it keeps a fleet that is too large
/// for its server from doing nothing but connect.
const TURN: Duration = Duration::from_secs(10);

/// When a connection began its last request, and its number.
type Ticket = (Instant, u64);
/// To drop a sender ends its connection.
type Connections = BTreeMap<Ticket, oneshot::Sender<()>>;

pub struct Places {
    pub most: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    hosts: BTreeMap<IpAddr, Connections>,
    /// Each host's count of connections and its oldest request. The first is the one to give way.
    ranks: BTreeSet<(Reverse<usize>, Ticket, IpAddr)>,
    taken: usize,
    admitted: u64,
}

/// One connection's place, which is free again once this is dropped.
pub struct ConnectionSlot {
    places: Arc<Places>,
    host: IpAddr,
    ticket: Mutex<Ticket>,
}

impl Places {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, table: Mutex::default() })
    }

    pub fn taken(&self) -> usize {
        locked(&self.table).taken
    }

    /// A place, and what ends when it has gone to another. If none is free, the host that has most gives up its oldest
    /// request: at once to a host that has fewer even then, and otherwise once that request has had its turn.
    pub fn admit(self: &Arc<Self>, address: IpAddr, now: Instant) -> Option<(ConnectionSlot, oneshot::Receiver<()>)> {
        let (host, mut table) = (host_of(address), locked(&self.table));
        if table.taken >= self.most {
            let (Reverse(count), oldest, rival) = *table.ranks.first()?;
            if count <= table.hosts.get(&host).map_or(0, Connections::len) + 1 && now - oldest.0 < TURN {
                return None;
            }
            table.change(rival, |connections| drop(connections.remove(&oldest)));
        }
        table.admitted += 1;
        let (ticket, (keep, lost)) = ((now, table.admitted), oneshot::channel());
        table.change(host, |connections| drop(connections.insert(ticket, keep)));
        Some((ConnectionSlot { places: self.clone(), host, ticket: ticket.into() }, lost))
    }
}

impl ConnectionSlot {
    pub fn begin_request(&self, now: Instant) {
        let ticket = &mut *locked(&self.ticket);
        let old = std::mem::replace(ticket, (now, ticket.1));
        locked(&self.places.table).change(self.host, |connections| {
            let keep = connections.remove(&old);
            connections.extend(keep.map(|keep| (*ticket, keep)));
        });
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let ticket = *locked(&self.ticket);
        locked(&self.places.table).change(self.host, |connections| drop(connections.remove(&ticket)));
    }
}

impl Table {
    /// Changes a host's connections, and keeps its rank and the total right.
    fn change(&mut self, host: IpAddr, change: impl FnOnce(&mut Connections)) {
        let rank = |connections: &Connections| Some((Reverse(connections.len()), *connections.keys().next()?, host));
        let mut connections = self.hosts.remove(&host).unwrap_or_default();
        if let Some(old) = rank(&connections) {
            self.ranks.remove(&old);
            self.taken -= connections.len();
        }
        change(&mut connections);
        if let Some(new) = rank(&connections) {
            self.ranks.insert(new);
            self.taken += connections.len();
            self.hosts.insert(host, connections);
        }
    }
}

/// One IPv6 host can choose any address of its /64.
fn host_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Admitted = (ConnectionSlot, oneshot::Receiver<()>);

    fn admit(places: &Arc<Places>, address: &str, now: Instant) -> Option<Admitted> {
        places.admit(address.parse().unwrap(), now)
    }

    fn lost(all: &mut [Admitted]) -> Vec<usize> {
        (0..all.len()).filter(|at| all[*at].1.try_recv() == Err(oneshot::error::TryRecvError::Closed)).collect()
    }

    #[test]
    fn the_host_that_has_most_gives_way_at_once_and_cannot_take_the_place_back() {
        let (places, now) = (Places::new(4), Instant::now());
        let addresses = ["192.0.2.1", "2001:db8::1", "2001:db8::2", "2001:db8::3", "::ffff:192.0.2.2"];
        let mut all = addresses.map(|address| admit(&places, address, now).unwrap());
        assert!(admit(&places, "2001:db8::4", now).is_none());
        let _later = admit(&places, "2001:db8::4", now + TURN).unwrap();
        assert_eq!((lost(&mut all), places.taken()), (vec![1, 2], 4));
    }

    #[test]
    fn trucks_behind_one_address_fill_the_server_and_then_take_turns() {
        let (places, now) = (Places::new(3), Instant::now());
        let mut all = [(); 3].map(|()| admit(&places, "192.0.2.1", now).unwrap());
        assert!(admit(&places, "192.0.2.1", now + TURN / 2).is_none());
        all[0].0.begin_request(now + TURN / 2);
        let later = admit(&places, "192.0.2.1", now + TURN).unwrap();
        assert_eq!(lost(&mut all), [1]);
        drop((all, later));
        assert!(places.taken() == 0 && locked(&places.table).hosts.is_empty());
    }
}
