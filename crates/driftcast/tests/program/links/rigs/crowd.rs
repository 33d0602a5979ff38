//! A crowd of new trucks on loopback, which all name one gateway.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use driftcast_core::sha256;

use crate::support::crowd::{Board, Cab, Crew, Goal, RealTrucks, most_open_files};
use crate::support::{Fleet, wait_until};

const TRUCKS_PER_THREAD: usize = 500;

pub struct Activation {
    pub at: Instant,
    /// The size of the signed release.
    pub release_bytes: usize,
}

/// It stops when dropped.
pub struct Crowd {
    trucks: usize,
    board: Arc<Board>,
    /// By the bundle's hash.
    release_bytes: Arc<Mutex<BTreeMap<[u8; 32], usize>>>,
    _crew: Crew,
}

impl Crowd {
    pub fn start(fleet: &Fleet, trucks: usize, gateway: SocketAddr) -> Self {
        most_open_files();
        let (trust, mut crew) = (driftcast::files::read_trust_file(&fleet.trust()).unwrap().trust, Crew::default());
        let (board, release_bytes) = (Arc::new(Board::default()), Arc::new(Mutex::new(BTreeMap::new())));
        for first in (0..trucks).step_by(TRUCKS_PER_THREAD) {
            let link = |number| format!("udp://{}:0?peer={gateway}", Ipv4Addr::from_bits(0x7F01_0001 + number as u32));
            let links = (first..trucks.min(first + TRUCKS_PER_THREAD)).map(link);
            let (mut share, board, sizes) =
                (RealTrucks::new(links, |now| Cab::new(&trust, now)), board.clone(), release_bytes.clone());
            share.wake(0);
            crew.hire("trucks", move || {
                share.turn(&board, |_, it| _ = sizes.lock().unwrap().insert(it.sha256, it.release_bytes))
            });
        }
        Self { trucks, board, release_bytes, _crew: crew }
    }

    /// Waits until every truck has had exactly these bytes active, and returns the last one's activation.
    pub fn wait_for(&self, bundle: &[u8]) -> Activation {
        let goal = Goal::Holds(sha256(bundle));
        wait_until("every truck has the bundle", || self.board.count(goal) == self.trucks);
        let release_bytes = self.release_bytes.lock().unwrap()[&sha256(bundle)];
        Activation { at: self.board.times(goal).pop().unwrap(), release_bytes }
    }
}
