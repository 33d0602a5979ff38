//! Which guest loses its place in a full table: one of the host that has the most, so that a host with many ports
//! pushes out only itself.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use super::PeerId;
use crate::link::datagram::host_of;

#[derive(Default)]
pub struct Guests {
    by_host: BTreeSet<(IpAddr, PeerId)>,
    counts: BTreeMap<IpAddr, usize>,
    by_count: BTreeSet<(usize, IpAddr)>,
}

impl Guests {
    pub fn count(&self) -> usize {
        self.by_host.len()
    }

    pub fn insert(&mut self, address: SocketAddr, peer: PeerId) {
        self.by_host.insert((host_of(address), peer));
        self.recount(host_of(address), 1);
    }

    pub fn remove(&mut self, address: SocketAddr, peer: PeerId) {
        if self.by_host.remove(&(host_of(address), peer)) {
            self.recount(host_of(address), -1);
        }
    }

    /// The longest-standing guest of the host that has the most.
    pub fn most_crowded(&self) -> Option<PeerId> {
        let &(_, host) = self.by_count.last()?;
        self.by_host.range((host, PeerId(0))..).next().map(|&(_, peer)| peer)
    }

    fn recount(&mut self, host: IpAddr, change: isize) {
        let old = self.counts.remove(&host).unwrap_or(0);
        self.by_count.remove(&(old, host));
        if let new @ 1.. = old.saturating_add_signed(change) {
            self.counts.insert(host, new);
            self.by_count.insert((new, host));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_with_many_ports_or_addresses_pushes_out_only_itself() {
        let addresses =
            ["192.0.2.1:1", "[2001:db8::1]:1", "[2001:db8::2]:2", "[::ffff:192.0.2.9]:1", "[2001:db8::3]:1"];
        let (mut guests, addresses) = (Guests::default(), addresses.map(|text| text.parse().unwrap()));
        addresses.iter().zip(0..).for_each(|(&address, id)| guests.insert(address, PeerId(id)));
        for id in [1, 2] {
            assert_eq!(guests.most_crowded(), Some(PeerId(id)));
            guests.remove(addresses[id as usize], PeerId(id));
        }
        assert_eq!(guests.count(), 3);
    }
}
