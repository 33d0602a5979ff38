//! A modelled path, from 4 kbit/s to 1 Gbit/s, and a TCP flow that may share it.

use std::collections::BTreeMap;

use driftcast_core::Uptime;

const HEADER_BYTES: usize = 28;
pub const TCP_PACKET_BYTES: usize = 1_500;

#[derive(Clone, Copy, Debug)]
pub struct Road {
    pub rate_bps: u64,
    pub rtt_ms: u64,
    pub queue_bytes: u64,
    /// The queue is a token bucket: it drops what is over the rate, and delays nothing.
    pub is_policer: bool,
    /// In each direction.
    pub loss: f64,
    /// On the way back, where it disturbs every measurement and reorders no frames.
    pub jitter_ms: u64,
    /// Larger frames vanish.
    pub mtu: usize,
    /// Nothing gets through between these seconds.
    pub outage_s: (u64, u64),
    /// The receiver answers nothing between these microseconds, and then catches up.
    pub busy_us: (u64, u64),
    /// Each frame is up to this much longer on its way there, so that frames overtake each other.
    pub scatter_ms: u64,
    /// From this second on, the path has this rate and round trip.
    pub change: Option<(u64, u64, u64)>,
    pub tcp: Option<Tcp>,
}

/// A TCP flow that shares the path.
#[derive(Clone, Copy, Debug)]
pub struct Tcp {
    /// Otherwise it is Reno.
    pub is_cubic: bool,
    /// At 0, it has been running for a while.
    pub starts_s: u64,
}

pub fn road(rate_bps: u64, rtt_ms: u64, queue_bytes: u64) -> Road {
    Road {
        rate_bps,
        rtt_ms,
        queue_bytes,
        is_policer: false,
        loss: 0.0,
        jitter_ms: 0,
        mtu: 1_400,
        outage_s: (0, 0),
        busy_us: (0, 0),
        scatter_ms: 0,
        change: None,
        tcp: None,
    }
}

enum Event<T> {
    Own(T),
    /// TCP learns of a packet that it sent at this time, and whether it arrived.
    Tcp(u64, bool),
}

#[derive(Debug, Default)]
pub struct Outcome {
    /// The bytes sent both ways, over the bytes needed and what the path loses of them by itself.
    pub cost: f64,
    /// The time taken, over the time at the path's rate plus one round trip.
    pub slowdown: f64,
    pub seconds: f64,
    /// Of the path's rate, since TCP began.
    pub tcp_share: f64,
    /// The mean wait in the queue, in the transfer's second half.
    pub queue_ms: f64,
    pub frame_bytes: usize,
}

/// The path, and a TCP flow that may share it.
pub struct Model<T> {
    road: Road,
    dice: fastrand::Rng,
    pub now_us: u64,
    free_at_us: f64,
    events: BTreeMap<(u64, u64), Event<T>>,
    /// How many things have been sent that will arrive.
    pub serial: u64,
    tcp_window: f64,
    tcp_in_flight: f64,
    tcp_cut_at_us: u64,
    /// The window before the last cut. It is zero in slow start.
    tcp_peak: f64,
    tcp_bytes: usize,
    /// The sum of the waits that were noted, in milliseconds, and their number.
    waits: (f64, f64),
}

impl Road {
    fn tcp_from_us(&self) -> u64 {
        self.tcp.map_or(0, |tcp| tcp.starts_s * 1_000_000)
    }
}

impl<T> Model<T> {
    pub fn new(road: Road, seed: u64) -> Self {
        // TCP has been running for a while, and is halfway up its sawtooth.
        let packets = 0.75 * (road.rate_bps * road.rtt_ms / 8_000 + road.queue_bytes) as f64 / TCP_PACKET_BYTES as f64;
        Self {
            road,
            dice: fastrand::Rng::with_seed(seed),
            now_us: 0,
            free_at_us: 0.0,
            events: BTreeMap::new(),
            serial: 0,
            tcp_window: if road.tcp_from_us() == 0 { packets.max(2.0) } else { 10.0 },
            tcp_peak: if road.tcp_from_us() == 0 { packets } else { 0.0 },
            tcp_in_flight: 0.0,
            tcp_cut_at_us: 0,
            tcp_bytes: 0,
            waits: (0.0, 0.0),
        }
    }

    /// When a packet that is sent now arrives.
    fn cross(&mut self, bytes: usize, is_forward: bool) -> Option<u64> {
        if let Some((_, rate_bps, rtt_ms)) = self.road.change.take_if(|(at_s, ..)| *at_s * 1_000_000 <= self.now_us) {
            self.road = Road { rate_bps, rtt_ms, ..self.road };
        }
        let (road, now_us) = (self.road, self.now_us as f64);
        let mut leaves_us = now_us;
        if is_forward {
            let airtime_us = |bytes: f64| bytes * 8e6 / road.rate_bps as f64;
            let done_us = self.free_at_us.max(now_us) + airtime_us(bytes as f64);
            self.free_at_us =
                Some(done_us).filter(|done_us| done_us - now_us <= airtime_us(road.queue_bytes as f64))?;
            leaves_us = if road.is_policer { now_us } else { done_us };
        } else if (road.busy_us.0..road.busy_us.1).contains(&self.now_us) {
            leaves_us = road.busy_us.1 as f64;
        }
        let is_out = (road.outage_s.0..road.outage_s.1).contains(&(self.now_us / 1_000_000));
        let jitter_us = match (is_forward, road.scatter_ms) {
            (true, 0) => 0,
            (true, most_ms) => self.dice.u64(..=most_ms * 1_000),
            (false, _) => self.dice.u64(..=road.jitter_ms * 1_000),
        };
        (self.dice.f64() >= road.loss && !is_out).then_some(leaves_us as u64 + road.rtt_ms * 500 + jitter_us)
    }

    fn plan(&mut self, at_us: u64, event: Event<T>) {
        self.serial += 1;
        self.events.insert((at_us, self.serial), event);
    }

    /// Returns the bytes that it cost.
    pub fn send(&mut self, event: T, len: usize, is_forward: bool) -> usize {
        if len <= self.road.mtu
            && let Some(at_us) = self.cross(len + HEADER_BYTES, is_forward)
        {
            self.plan(at_us, Event::Own(event));
        }
        len + HEADER_BYTES
    }

    /// When something next arrives. TCP first sends what it may.
    pub fn next_at(&mut self) -> Option<Uptime> {
        self.run_tcp();
        self.events.keys().next().map(|key| Uptime(key.0))
    }

    /// Takes what arrives next, unless that is TCP's.
    pub fn take(&mut self) -> Option<T> {
        match self.events.pop_first()?.1 {
            Event::Own(event) => return Some(event),
            Event::Tcp(sent_us, has_arrived) => {
                self.tcp_bytes += usize::from(has_arrived) * TCP_PACKET_BYTES;
                self.tell_tcp(sent_us, has_arrived);
            }
        }
        None
    }

    /// Notes how long a frame that is sent now waits in the queue.
    pub fn note_wait(&mut self) {
        if !self.road.is_policer {
            self.waits = (self.waits.0 + (self.free_at_us - self.now_us as f64).max(0.0) / 1e3, self.waits.1 + 1.0);
        }
    }

    /// `road` is as it was at first.
    pub fn outcome(&self, road: Road, needed_bytes: usize, cost_bytes: usize, frame_bytes: usize) -> Outcome {
        let (least_bytes, tcp_from_us) = (needed_bytes as f64 / (1.0 - road.loss), road.tcp_from_us());
        let (before_s, rate_bps, _) = road.change.unwrap_or((0, road.rate_bps, 0));
        let limit_s = before_s as f64 + (least_bytes * 8.0 - (before_s * road.rate_bps) as f64) / rate_bps as f64;
        Outcome {
            cost: cost_bytes as f64 / least_bytes,
            slowdown: self.now_us as f64 / (limit_s * 1e6 + road.rtt_ms as f64 * 1e3),
            seconds: self.now_us as f64 / 1e6,
            tcp_share: self.tcp_bytes as f64 * 8e6 / (self.now_us - tcp_from_us) as f64 / road.rate_bps as f64,
            queue_ms: self.waits.0 / f64::max(self.waits.1, 1.0),
            frame_bytes,
        }
    }

    fn run_tcp(&mut self) {
        while self.road.tcp.is_some_and(|tcp| tcp.starts_s * 1_000_000 <= self.now_us)
            && self.tcp_in_flight < self.tcp_window.floor()
        {
            self.tcp_in_flight += 1.0;
            let arrival_us = self.cross(TCP_PACKET_BYTES, true);
            let lost_us = self.free_at_us as u64 + self.road.rtt_ms * 500;
            // A little noise keeps a drop-tail queue from locking one flow out by its phase.
            let back_us =
                self.road.rtt_ms * 500 + self.dice.u64(..=TCP_PACKET_BYTES as u64 * 8_000_000 / self.road.rate_bps);
            self.plan(arrival_us.unwrap_or(lost_us) + back_us, Event::Tcp(self.now_us, arrival_us.is_some()));
        }
    }

    fn tell_tcp(&mut self, sent_us: u64, has_arrived: bool) {
        self.tcp_in_flight -= 1.0;
        let (window, is_cubic) = (self.tcp_window, self.road.tcp.is_some_and(|tcp| tcp.is_cubic));
        if has_arrived && self.tcp_peak == 0.0 {
            self.tcp_window += 1.0;
        } else if has_arrived && is_cubic {
            let from_plateau_s = (self.now_us - self.tcp_cut_at_us) as f64 / 1e6 - (self.tcp_peak * 0.75).cbrt();
            self.tcp_window +=
                (0.4 * from_plateau_s.powi(3) + self.tcp_peak - window).clamp(0.53, window / 2.0) / window;
        } else if has_arrived {
            self.tcp_window += 1.0 / window;
        } else if sent_us > self.tcp_cut_at_us {
            // CUBIC's fast convergence gives up more when the peak is falling.
            self.tcp_peak = if window < self.tcp_peak { 0.85 * window } else { window };
            (self.tcp_window, self.tcp_cut_at_us) = ((window * if is_cubic { 0.7 } else { 0.5 }).max(2.0), self.now_us);
        }
    }
}

/// Checks five seeds on each road. The figures show with `--nocapture`.
pub fn check_each(
    transfer: fn(Road, usize, u64) -> Outcome,
    roads: impl IntoIterator<Item = (Road, usize)>,
    holds: impl Fn(&Road, &Outcome) -> bool,
) {
    let mut failed = Vec::new();
    for (road, needed_bytes) in roads {
        let outcomes: Vec<_> = (0..5).map(|seed| transfer(road, needed_bytes, seed)).collect();
        let range = |figure: fn(&Outcome) -> f64| {
            let figures = || outcomes.iter().map(figure);
            format!("{:.2}-{:.2}", figures().fold(f64::MAX, f64::min), figures().fold(0.0, f64::max))
        };
        let Road { rate_bps, rtt_ms, queue_bytes, loss, jitter_ms, scatter_ms, change, tcp, .. } = road;
        let line = format!(
            "{rate_bps} bit/s, {rtt_ms}+{jitter_ms}+{scatter_ms} ms, queue {queue_bytes}, loss {loss}, {change:?}, \
             {tcp:?}, {needed_bytes} B: cost {}, slowdown {}, TCP {}, wait {} ms",
            range(|outcome| outcome.cost),
            range(|outcome| outcome.slowdown),
            range(|outcome| outcome.tcp_share),
            range(|outcome| outcome.queue_ms),
        );
        println!("{line}");
        failed.extend(outcomes.iter().any(|outcome| !holds(&road, outcome)).then_some(line));
    }
    assert!(failed.is_empty(), "{failed:#?}");
}

/// Satellite, cellular and wired paths, each with a bundle that takes many round trips.
pub fn roads() -> [(Road, usize); 10] {
    [
        (road(4_000, 1, 30_000), 200_000),
        (road(4_000, 10_000, 30_000), 200_000),
        (road(4_000, 90_000, 30_000), 1_000_000),
        (road(64_000, 600, 8_000), 1_000_000),
        (road(500_000, 60, 30_000), 1_000_000),
        (road(2_000_000, 40, 2_000_000), 8_000_000),
        (road(10_000_000, 600, 30_000), 8_000_000),
        (road(50_000_000, 30, 200_000), 8_000_000),
        (road(1_000_000_000, 1, 200_000), 30_000_000),
        (road(1_000_000_000, 20, 1_000_000), 50_000_000),
    ]
}
