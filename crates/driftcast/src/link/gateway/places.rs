//! A guest's address in few bytes. A gateway has only a few addresses of its own, so a row names one by its number.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::link::datagram::Target;

/// The most addresses of its own at which a gateway keeps guests as rows.
const MAX_PLACES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    ip: Ipv6Addr,
    port: [u8; 2],
    place: u8,
}

impl Key {
    /// The guest's address, whichever way the socket writes it.
    pub fn address(&self) -> SocketAddr {
        (self.ip, u16::from_be_bytes(self.port)).into()
    }
}

/// Where guests reach the gateway.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entrance {
    reached_at: Option<IpAddr>,
    /// The interface of link-local guests, or else 0. `None` on an IPv4 socket.
    scope: Option<u32>,
}

impl Entrance {
    pub fn target(&self, ip: IpAddr, port: u16) -> Target {
        let address = match self.scope {
            Some(scope) => SocketAddrV6::new(as_ipv6(ip), port, 0, scope).into(),
            None => (ip.to_canonical(), port).into(),
        };
        (address, self.reached_at)
    }
}

fn as_ipv6(ip: IpAddr) -> Ipv6Addr {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    }
}

pub struct Places([OnceLock<Entrance>; MAX_PLACES]);

impl Default for Places {
    fn default() -> Self {
        Self([const { OnceLock::new() }; MAX_PLACES])
    }
}

impl Places {
    /// `None` if the target's place is new, and all numbers are taken.
    pub fn key(&self, (address, reached_at): Target) -> Option<Key> {
        let scope = if let SocketAddr::V6(address) = address { Some(address.scope_id()) } else { None };
        let own = Entrance { reached_at, scope };
        let place = self.0.iter().position(|place| *place.get_or_init(|| own) == own)?;
        Some(Key { ip: as_ipv6(address.ip()), port: address.port().to_be_bytes(), place: place as u8 })
    }

    /// The keys that a guest with this address would have, at each place.
    pub fn keys_of(&self, address: SocketAddr) -> impl Iterator<Item = Key> {
        self.0.iter().filter_map(move |place| self.key((address, place.get()?.reached_at)))
    }

    pub fn place(&self, key: Key) -> Entrance {
        self.0[usize::from(key.place)].get().copied().unwrap_or_default()
    }

    pub fn target(&self, key: Key) -> Target {
        self.place(key).target(key.ip.into(), u16::from_be_bytes(key.port))
    }
}
