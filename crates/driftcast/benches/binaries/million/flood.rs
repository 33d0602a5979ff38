//! Junk for a gateway, half from strangers and half from the addresses of trucks that it has let in.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use driftcast::link::control::Control;
use driftcast::link::seal::Seal;
use driftcast_core::parcel::Parcel;
use driftcast_core::wire;

use super::convoy::Lane;
use super::light::WORD;
use super::port::Port;
use crate::support::crowd::Crew;
use crate::support::noise;

const DATAGRAMS_A_THREAD: usize = 100_000;
const FIRST_STRANGER: u32 = Ipv4Addr::new(127, 128, 0, 0).to_bits();
const STRANGERS: u32 = 1 << 22;
/// One light truck in this many lends its address to the flood, as a twentieth of a fleet may be hostile.
const TRUCKS_A_HOSTILE_ONE: usize = 20;
const KINDS_OF_EACH: u64 = 2_000;

pub struct Flood {
    sent: Arc<AtomicU64>,
    started: Instant,
    _crew: Crew,
}

/// A quarter is noise, and a quarter is releases with a changed byte. The rest are the link's own frames, with random
/// contents: polls, and each of the other kinds. All are sealed as a light truck would seal them.
fn junk(parcel: &[u8]) -> Vec<Vec<u8>> {
    let parcel = Parcel::from_bytes(parcel).unwrap();
    let release = wire::statement_frames(parcel.statements.last().unwrap(), 1_400).unwrap().remove(0);
    let kinds = |seed| {
        let mut forged = release.clone();
        forged[fastrand::usize(..release.len())] ^= fastrand::u8(1..);
        let control = |kind: u8| [vec![kind], noise(8, seed)].concat();
        [noise(fastrand::usize(1..600), seed), forged, control(0xF2), control(fastrand::u8(0xF0..=0xF7))]
    };
    // With picks, a truck would ask not to be sent the revocation.
    let junk = (0..KINDS_OF_EACH).flat_map(kinds).filter(|frame| Control::parse(frame) != Some(Control::Picks));
    junk.map(|frame| Seal::Agreed(WORD).sealed(&frame)).collect()
}

impl Flood {
    pub fn start(to: SocketAddr, per_s: usize, parcel: &[u8], lanes: &[Lane]) -> Self {
        let (threads, started) = (per_s.div_ceil(DATAGRAMS_A_THREAD), Instant::now());
        let (mut crew, sent) = (Crew::default(), Arc::new(AtomicU64::new(0)));
        for _ in 0..threads {
            let (junk, port, lanes, sent) = (junk(parcel), Port::open(), lanes.to_vec(), sent.clone());
            crew.hire("flood", move || {
                let due = ((started.elapsed().as_secs_f64() * per_s as f64) as u64).saturating_sub(sent.load(Relaxed));
                let batch = due.min(256);
                sent.fetch_add(batch, Relaxed);
                for _ in 0..batch {
                    let (frame, lane) = (fastrand::choice(&junk).unwrap(), fastrand::choice(&lanes).unwrap());
                    if fastrand::bool() {
                        port.send(Ipv4Addr::from_bits(FIRST_STRANGER + fastrand::u32(..STRANGERS)), to, frame);
                    } else {
                        lane.send(fastrand::usize(..lane.hosts.len() / TRUCKS_A_HOSTILE_ONE), to, frame);
                    }
                }
                batch == due
            });
        }
        Self { sent, started, _crew: crew }
    }

    pub fn sent_per_s(&self) -> f64 {
        self.sent.load(Relaxed) as f64 / self.started.elapsed().as_secs_f64()
    }
}
