//! What lies between a gateway and a truck: the gateway's uplink, a round trip, and loss. The load adds all three.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use driftcast_core::Uptime;

use super::census::Census;

const HEADER_BYTES: usize = 28;
/// An uplink drops what would wait longer than this.
const QUEUE_NS: u64 = 200_000_000;

pub struct Path {
    pub round_trips_ms: RangeInclusive<u64>,
    /// Of each datagram, each way.
    pub loss: f64,
    pub rate_bps: u64,
    /// When each gateway's uplink will have sent what it has been given, in nanoseconds.
    free_at_ns: [AtomicU64; 4],
    /// The bytes that the first gateway has sent, with their headers, and the datagrams that found an uplink full.
    pub carried_bytes: AtomicU64,
    pub overflows: AtomicU64,
    /// Of what has crossed it for light trucks, and for real nodes.
    pub censuses: [Census; 2],
}

impl Path {
    pub fn new(round_trips_ms: RangeInclusive<u64>, loss: f64, rate_bps: u64) -> Self {
        let (free_at_ns, carried_bytes, overflows, censuses) = Default::default();
        Self { round_trips_ms, loss, rate_bps, free_at_ns, carried_bytes, overflows, censuses }
    }

    /// When so many datagrams from a gateway, of these bytes in all, have left its uplink.
    pub fn leave(&self, now: Uptime, gateway: usize, datagrams: usize, bytes: usize) -> Option<Uptime> {
        let (bytes, now_ns) = ((bytes + datagrams * HEADER_BYTES) as u64, now.0 * 1_000);
        let airtime_ns = bytes * 8_000_000_000 / self.rate_bps;
        let book = |free_at_ns: u64| (free_at_ns < now_ns + QUEUE_NS).then(|| free_at_ns.max(now_ns) + airtime_ns);
        let left_at = self.free_at_ns[gateway].fetch_update(Relaxed, Relaxed, book).ok().and_then(book);
        self.carried_bytes.fetch_add(if gateway == 0 { bytes } else { 0 }, Relaxed);
        if left_at.is_none() {
            self.overflows.fetch_add(datagrams as u64, Relaxed);
        }
        left_at.map(|at_ns| Uptime(at_ns / 1_000))
    }

    /// When a datagram to or from that host arrives, unless it is lost.
    pub fn cross(&self, sent_at: Uptime, host: u32) -> Option<Uptime> {
        let round_trip_ms = fastrand::Rng::with_seed(host.into()).u64(self.round_trips_ms.clone());
        (fastrand::f64() >= self.loss).then(|| sent_at + round_trip_ms * 500)
    }
}

/// Things that wait for their millisecond. Those of one keep their order.
pub struct Wheel<T> {
    first_ms: u64,
    slots: VecDeque<VecDeque<T>>,
}

impl<T> Wheel<T> {
    pub fn new(now: Uptime) -> Self {
        Self { first_ms: now.0 / 1_000, slots: VecDeque::new() }
    }

    pub fn add(&mut self, at: Uptime, thing: T) {
        let place = at.0.div_ceil(1_000).saturating_sub(self.first_ms) as usize;
        self.slots.resize_with(self.slots.len().max(place + 1), VecDeque::new);
        self.slots[place].push_back(thing);
    }

    /// The next thing that is due, and how late it is.
    pub fn take(&mut self, now: Uptime) -> Option<(T, u64)> {
        while self.first_ms * 1_000 <= now.0 {
            if let Some(thing) = self.slots.front_mut().and_then(VecDeque::pop_front) {
                return Some((thing, now.0 - self.first_ms * 1_000));
            }
            self.slots.pop_front();
            self.first_ms += 1;
        }
        None
    }
}
