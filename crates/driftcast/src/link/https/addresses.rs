//! Which of a name's addresses a new connection tries first.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use driftcast_store::locked;
use hyper_util::client::legacy::connect::dns::Name;
use tokio::time::Instant;
use tower_service::Service;

/// A move costs a handshake, so while no server does better the gap between moves doubles, within these bounds.
const FIRST_GAP: Duration = Duration::from_secs(2);
const LAST_GAP: Duration = Duration::from_secs(240);
const MOST_DOUBTED: usize = 64;

/// The system's resolver, with the addresses that have disappointed put last.
#[derive(Clone, Default)]
pub struct Addresses(Arc<Mutex<Record>>);

#[derive(Default)]
struct Record {
    /// The one that disappointed longest ago is first.
    doubted: VecDeque<IpAddr>,
    /// When one was last doubted, and the gap after that.
    last_move: Option<(Instant, Duration)>,
    /// Whether the last lookup gave more than one.
    are_several: bool,
}

impl Addresses {
    /// Puts `address` behind all others, and says whether it did. It does not if the last move was too recent.
    pub fn doubt(&self, address: IpAddr) -> bool {
        if !self.may_move() {
            return false;
        }
        let record = &mut *locked(&self.0);
        let gap = record.last_move.map_or(FIRST_GAP, |(_, gap)| LAST_GAP.min(2 * gap));
        record.last_move = Some((Instant::now(), gap));
        record.doubted.retain(|other| *other != address);
        record.doubted.push_back(address);
        if record.doubted.len() > MOST_DOUBTED {
            record.doubted.pop_front();
        }
        true
    }

    pub fn may_move(&self) -> bool {
        locked(&self.0).last_move.is_none_or(|(at, gap)| at.elapsed() >= gap)
    }

    pub fn are_several(&self) -> bool {
        locked(&self.0).are_several
    }

    /// Notes that all is well, so that the next trouble leads to a move at once.
    pub fn settle(&self) {
        locked(&self.0).last_move = None;
    }

    fn sorted(&self, mut found: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let mut record = locked(&self.0);
        record.are_several = found.iter().any(|address| *address != found[0]);
        found.sort_by_key(|address| record.doubted.iter().position(|doubted| *doubted == address.ip()));
        found
    }
}

impl Service<Name> for Addresses {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let addresses = self.clone();
        Box::pin(async move {
            let found = tokio::net::lookup_host((name.as_str(), 0)).await?;
            Ok(addresses.sorted(found.collect()).into_iter())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_address_has_its_turn_before_any_has_a_second_and_moves_are_paced() {
        let (addresses, all) = (Addresses::default(), [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 0))));
        for expected in all.iter().cycle().take(7) {
            assert_eq!(addresses.sorted(all.into())[0], *expected);
            assert!(addresses.doubt(expected.ip()) && !addresses.doubt(all[0].ip()));
            addresses.settle();
        }
    }
}
