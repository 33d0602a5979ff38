//! Tells our own queue from the rest of a path's delay, and says how much of one is allowed.
//!
//! The base round trip is the least since the path last had nothing of ours on it, as in BBR. A base that moves shows
//! that another flow keeps a queue there. Ours may then be longer, as in Copa's competitive mode, since a flow's share of
//! a bottleneck is its share of the queue.

use crate::Uptime;

/// The standing queue that is allowed on a path of our own: this many frames, and this long or this share of the base.
const QUEUE_FRAMES: f64 = 2.0;
const QUEUE_US: f64 = 25_000.0;
const QUEUE_SHARE: f64 = 0.125;
/// Beside another flow's queue, ours may be this share of the base, which leaves that flow over half of the path.
const SHARED_QUEUE_SHARE: f64 = 0.75;
/// The base is measured again after this long, and this many round trips.
const LIFETIME: (u64, f64) = (10_000_000, 24.0);
/// A path counts as shared for this many lifetimes after its base has moved, which outlasts the plateau of a CUBIC flow.
const SHARED_LIFETIMES: u64 = 5;
/// A rate below this share of the best casts doubt on the base.
const DOUBTFUL_RATE: f64 = 0.8;
/// Reports that are less far apart than this say more about the two hosts' timers than about the path.
pub const TIMER_NOISE_US: f64 = 2_000.0;

#[derive(Clone, Debug)]
pub struct Delay {
    frame_bytes: f64,
    pub base_us: f64,
    measured_at: Uptime,
    /// The base at its last large move.
    settled_us: Option<f64>,
    /// The least base while the path has been shared, which is the round trip with nobody's queue in it.
    empty_us: f64,
    pub latest_us: f64,
    reported_at: Option<Uptime>,
    /// The best rate between two reports, which is near the bottleneck's whatever our share of that is.
    peak_rate: f64,
    /// The mean difference between successive round trips, as in RFC 3550. Only falls are counted, since a queue that
    /// grows is no jitter.
    jitter_us: f64,
    shared_until: Uptime,
    /// The best rate since the base was measured, in bytes a microsecond.
    best_rate: f64,
    pub is_doubted: bool,
}

impl Delay {
    pub fn new(frame_bytes: f64, now: Uptime) -> Self {
        Self {
            frame_bytes,
            base_us: f64::INFINITY,
            measured_at: now,
            settled_us: None,
            empty_us: f64::INFINITY,
            latest_us: 0.0,
            reported_at: None,
            peak_rate: 0.0,
            jitter_us: 0.0,
            shared_until: now,
            best_rate: 0.0,
            is_doubted: false,
        }
    }

    /// Whether the path should be drained of our frames, so that the base can be measured.
    pub fn needs_base(&self, now: Uptime) -> bool {
        self.is_doubted || now.since(self.measured_at) > self.lifetime_us()
    }

    /// Takes a round trip that has no queue of ours in it, and the rate that the path was carrying.
    pub fn measure_base(&mut self, now: Uptime, rtt_us: f64, rate: f64) {
        if !self.is_shared(now) && !self.is_doubted {
            self.empty_us = self.base_us;
        }
        (self.base_us, self.measured_at, self.best_rate, self.is_doubted) = (rtt_us, now, rate, false);
        self.follow_base(now, rate);
    }

    pub fn take(&mut self, now: Uptime, rtt_us: f64, delivered_bytes: f64) {
        if let Some(last) = self.reported_at.replace(now) {
            self.peak_rate =
                self.peak_rate.max(delivered_bytes / (now.since(last) as f64 + self.jitter_us + TIMER_NOISE_US));
        }
        self.jitter_us += (2.0 * (self.latest_us - rtt_us).max(0.0) - self.jitter_us) / 16.0;
        (self.latest_us, self.base_us, self.empty_us) = (rtt_us, self.base_us.min(rtt_us), self.empty_us.min(rtt_us));
        self.settled_us.get_or_insert(rtt_us);
    }

    /// Notes whether the base has moved by more than our own frames could explain.
    pub fn follow_base(&mut self, now: Uptime, rate: f64) {
        let rate = rate.max(self.peak_rate);
        let noise_us = (self.own_queue_bytes(rate) + QUEUE_FRAMES * self.frame_bytes) / rate;
        if self.settled_us.is_some_and(|settled_us| (settled_us - self.base_us).abs() > noise_us) {
            (self.settled_us, self.shared_until) = (Some(self.base_us), now + SHARED_LIFETIMES * self.lifetime_us());
        }
    }

    pub fn is_shared(&self, now: Uptime) -> bool {
        now < self.shared_until
    }

    /// Takes a round's rate, and whether its delay calls for a smaller window. A queue of our own costs no rate, but a
    /// longer route does, and so does another flow's queue.
    pub fn judge(&mut self, rate: f64, delivered_rate: f64, seems_queued: bool) {
        self.best_rate = self.best_rate.max(delivered_rate.min(rate));
        self.is_doubted |= seems_queued && rate < DOUBTFUL_RATE * self.best_rate;
    }

    /// Whether a round trip shows that more than a few of the bytes in flight are waiting in anybody's queue.
    pub fn is_queued(&self, in_flight_bytes: f64, rtt_us: f64) -> bool {
        in_flight_bytes * (1.0 - (self.empty_us + self.jitter_us.min(self.empty_us * QUEUE_SHARE) / 2.0) / rtt_us)
            > QUEUE_FRAMES * self.frame_bytes
    }

    /// The window that fills a path of our own, of `rate` bytes a microsecond, and the queue that is allowed on it.
    pub fn own_limit(&self, rate: f64) -> f64 {
        rate * self.base_us + self.own_queue_bytes(rate)
    }

    /// The same for a path that may be shared.
    pub fn limit(&self, now: Uptime, rate: f64) -> f64 {
        let shared = if self.is_shared(now) { rate * self.base_us * (1.0 + SHARED_QUEUE_SHARE) } else { 0.0 };
        self.own_limit(rate).max(shared)
    }

    fn own_queue_bytes(&self, rate: f64) -> f64 {
        let standing = rate * QUEUE_US.max(QUEUE_SHARE * self.base_us) + QUEUE_FRAMES * self.frame_bytes;
        // Even the least round trip of a round is often this far above the base.
        standing.max(rate * 2.0 * self.jitter_us)
    }

    fn lifetime_us(&self) -> u64 {
        LIFETIME.0.max((LIFETIME.1 * self.latest_us) as u64)
    }
}
