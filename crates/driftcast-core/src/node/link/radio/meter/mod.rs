//! Measures a shared link's radio, from when the driver polls and from the frames that arrive.
//!
//! A driver polls only when the last frame has left, so each poll shows how long that frame took. The quickest frames
//! show the rate, as in BBR, since a wait for the air or a duty cycle only ever adds time. Contention shows as frames
//! that take longer than the quickest of their kind, as in LEDBAT (RFC 6817), while a duty cycle delays them all alike.
//!
//! A frame that seems to leave sooner than it could have has gone into a hidden queue, or through a token bucket. Only a
//! bucket holds a whole train of frames back, and then trains show the rate instead of single frames.

use crate::Uptime;
use crate::node::link::LinkConfig;

/// The best rate is forgotten after one or two of these, in case the radio has slowed down.
const MEMORY_US: u64 = 300_000_000;
/// A radio counts as slower than configured once this many long frames have all taken over twice their airtime.
const SLOW_FRAMES: u32 = 4;
/// Until the rate has been shown, it is taken to be as low as one part in this many of what was configured.
const MOST_DOUBT: u64 = 4;
/// A train is as long as this many full frames.
const TRAIN_FRAMES: usize = 8;
/// Contention is judged by this many frames.
const SAMPLES: usize = 8;
/// Ordinary loss hides up to this share of the frames that another waits for.
const USUAL_LOSS: f64 = 0.25;
/// Hearing all but this share of what it waits for does not make a device deaf, and it is never deafer than the second.
const ANY_LOSS: f64 = 0.1;
const MOST_DEAFNESS: f64 = 4.0;
/// A host that was paused has not waited for the air, so no turn counts as more than this many frames.
const MOST_TURNS: f64 = 16.0;
/// A driver may wake this late, so it cannot time frames that are shorter.
const GRANULARITY_US: u64 = 3_000;
/// Frames that arrive at over this many times the configured rate, until they are this far ahead, are a flood.
const FLOOD_RATES: u64 = 4;
const FLOOD_AHEAD_US: u64 = 20_000;

pub struct Radio {
    config: LinkConfig,
    /// The rate, if the driver has measured it.
    told_bps: Option<u64>,
    pending: Option<Pending>,
    /// When the last frame left, and whether it was a long one.
    last: Option<(Uptime, bool)>,
    period: u64,
    /// For this period and the one before.
    evidence: [Evidence; 2],
    /// When the frames that have arrived would have ended, at the rate of a flood.
    arrived_until: Uptime,
    heard_at: Uptime,
    arriving: Train,
    leaving: Train,
    /// How long frames took beyond their airtime: those that closely followed a short and a long one, and lone ones.
    following: [Waits; 2],
    lone: Waits,
    /// Moving sums of the waits for the air, and of the airtime that was heard in them.
    waited: (f64, f64),
}

/// The frame that was last handed over, until the driver has polled again.
struct Pending {
    sent_at: Uptime,
    len: usize,
    /// The airtime of the frames that have arrived meanwhile.
    heard_us: u64,
}

#[derive(Clone, Copy, Default)]
struct Evidence {
    sent_bps: u64,
    sent_train_bps: u64,
    heard_bps: u64,
    long_frames: u32,
    /// Whether a frame seemed to leave sooner than it could have.
    has_instant_frame: bool,
    /// Whether the radio held this device's frames for most of a train.
    has_held_train: bool,
}

/// Consecutive frames in one direction, and the time for which the radio held them.
#[derive(Default)]
struct Train {
    since: Uptime,
    bytes: usize,
    held_us: u64,
}

impl Train {
    /// If the frame completes the train, returns its rate and whether it was held for most of the time.
    fn add(&mut self, now: Uptime, len: usize, held_us: u64, config: &LinkConfig) -> Option<(u64, bool)> {
        self.bytes += len + config.frame_overhead;
        self.held_us += held_us;
        (self.bytes >= TRAIN_FRAMES * config.mtu).then(|| {
            let Self { since, bytes, held_us } = std::mem::replace(self, Self { since: now, ..Self::default() });
            (rate_bps(bytes, now.since(since)), 4 * held_us > 3 * now.since(since))
        })
    }
}

/// The latest few waits of one kind of frame, with the least and the mean of them.
#[derive(Default)]
struct Waits {
    latest: [Option<u64>; SAMPLES],
    least_us: u64,
    mean_us: u64,
}

impl Waits {
    /// Returns by how much the wait exceeds the least.
    fn add(&mut self, wait_us: u64) -> u64 {
        self.latest.rotate_right(1);
        self.latest[0] = Some(wait_us);
        let all = || self.latest.iter().flatten();
        (self.least_us, self.mean_us) = (*all().min().unwrap_or(&0), all().sum::<u64>() / all().count() as u64);
        wait_us - self.least_us
    }
}

impl Radio {
    pub fn new(config: LinkConfig) -> Self {
        let (told_bps, pending, last, period, evidence, arriving, leaving, following, lone, waited) =
            Default::default();
        let (arrived_until, heard_at) = Default::default();
        Self {
            config,
            told_bps,
            pending,
            last,
            period,
            evidence,
            arrived_until,
            heard_at,
            arriving,
            leaving,
            following,
            lone,
            waited,
        }
    }

    /// A rate that the driver has measured takes the place of the one measured here.
    pub fn configure(&mut self, config: LinkConfig, told_bps: Option<u64>) {
        (self.config, self.told_bps) = (config, told_bps);
    }

    /// When to be polled, even with nothing to send. A radio that shows its queue is not ready so soon.
    pub fn poll_at(&self) -> Option<Uptime> {
        self.pending.as_ref().map(|pending| pending.sent_at + self.config.airtime_us(pending.len) / 2)
    }

    pub fn sent(&mut self, now: Uptime, len: usize) {
        self.pending = Some(Pending { sent_at: now, len, heard_us: 0 });
    }

    /// Returns whether the frame can have taken `airtime_us`. A flood that is far beyond the configured rate shows that
    /// the medium is far faster. It then says nothing of the room that is left for a device which keeps to that rate.
    pub fn heard(&mut self, now: Uptime, len: usize, airtime_us: u64) -> bool {
        self.pending.iter_mut().for_each(|pending| pending.heard_us += airtime_us);
        // One that follows another too closely did not cross the air in that time. It would hide a radio's true rate.
        let is_paced =
            now.since(std::mem::replace(&mut self.heard_at, now)) >= self.config.airtime_us(len) / FLOOD_RATES;
        if is_paced && let Some((heard_bps, _)) = self.arriving.add(now, len, 0, &self.config) {
            let evidence = self.evidence(now);
            evidence.heard_bps = evidence.heard_bps.max(heard_bps);
        }
        let ahead_us = FLOOD_AHEAD_US.max(self.config.airtime_us(TRAIN_FRAMES * self.config.mtu));
        self.arrived_until =
            self.arrived_until.clamp(now, now + 2 * ahead_us) + self.config.airtime_us(len) / FLOOD_RATES;
        self.arrived_until <= now + ahead_us
    }

    /// The driver can take a frame. If that shows that one has just left, this returns for how many full frames it
    /// waited without hearing them. They collided, so that is a sign of load which no frame that arrives can give.
    pub fn polled(&mut self, now: Uptime) -> Option<f64> {
        let Pending { sent_at, len, heard_us } = self.pending.take()?;
        let (took_us, is_long) = (now.since(sent_at), 2 * len > self.config.mtu);
        let is_instant = 4 * took_us < 3 * self.config.airtime_us(len);
        self.count_sent(now, len, took_us, is_long, is_instant);
        let last = self.last.replace((now, is_long));
        // A driver that knows the rate keeps a frame in hand, so its polls do not show when a frame has left.
        if is_instant || self.told_bps.is_some() {
            return Some(0.0);
        }

        let at_rate = self.at(self.rate_bps());
        let wait_us = took_us.saturating_sub(at_rate.airtime_us(len));
        let excess_us = match last {
            // A duty cycle counts from the frame before, and its pause depends on that frame's length.
            Some((left_at, was_long)) if sent_at.since(left_at) < 2 * took_us => {
                self.following[usize::from(was_long)].add(wait_us + sent_at.since(left_at)).min(wait_us)
            }
            _ => self.lone.add(wait_us),
        };
        let excess_us = excess_us.min((MOST_TURNS as u64) * at_rate.airtime_us(self.config.mtu));
        let kept = |sum_us: f64| sum_us * (1.0 - 1.0 / SAMPLES as f64);
        self.waited =
            (kept(self.waited.0) + excess_us as f64, kept(self.waited.1) + heard_us.min(2 * excess_us) as f64);
        let unheard_us = excess_us as f64 - heard_us as f64 / (1.0 - USUAL_LOSS);
        Some(unheard_us.max(0.0) / frame_us(&at_rate))
    }

    fn count_sent(&mut self, now: Uptime, len: usize, took_us: u64, is_long: bool, is_instant: bool) {
        let may_be_on_time = took_us <= GRANULARITY_US && self.config.airtime_us(self.config.mtu) <= GRANULARITY_US;
        let sent_bps =
            if may_be_on_time { self.config.rate_bps } else { rate_bps(len + self.config.frame_overhead, took_us) };
        let (train_bps, is_held) = self.leaving.add(now, len, took_us, &self.config).unwrap_or_default();
        let evidence = self.evidence(now);
        evidence.sent_bps = evidence.sent_bps.max(sent_bps);
        evidence.sent_train_bps = evidence.sent_train_bps.max(train_bps);
        evidence.long_frames += u32::from(is_long);
        evidence.has_instant_frame |= is_instant;
        evidence.has_held_train |= is_held;
    }

    fn evidence(&mut self, now: Uptime) -> &mut Evidence {
        let period = now.0 / MEMORY_US;
        if std::mem::replace(&mut self.period, period) != period {
            self.evidence = [Evidence::default(), self.evidence[0]];
        }
        &mut self.evidence[0]
    }

    fn at(&self, rate_bps: u64) -> LinkConfig {
        LinkConfig { rate_bps: rate_bps.clamp(1, self.config.rate_bps), ..self.config }
    }

    /// The highest rate that the link has been seen to have.
    fn shown_bps(&self) -> u64 {
        let best = |it: &Evidence| match (it.has_instant_frame, it.has_held_train) {
            (false, _) => it.heard_bps.max(it.sent_bps),
            (true, true) => it.heard_bps.max(it.sent_train_bps),
            (true, false) => it.heard_bps,
        };
        best(&self.evidence[0]).max(best(&self.evidence[1]))
    }

    /// Whether the radio hides its queue, and so may be dropping frames from it.
    pub fn is_blind(&self) -> bool {
        self.told_bps.is_none()
            && self.evidence.iter().any(|evidence| evidence.has_instant_frame)
            && !self.evidence.iter().any(|evidence| evidence.has_held_train)
    }

    /// The rate that has been measured, if it is the driver's or is plainly below the configured one.
    fn measured_bps(&self) -> Option<u64> {
        let is_seen = self.evidence[0].long_frames + self.evidence[1].long_frames >= SLOW_FRAMES && !self.is_blind();
        self.told_bps.or(Some(self.shown_bps()).filter(|shown_bps| is_seen && *shown_bps < self.config.rate_bps / 2))
    }

    pub fn rate_bps(&self) -> u64 {
        self.at(self.measured_bps().unwrap_or(u64::MAX)).rate_bps
    }

    /// How much airtime the link carries for each part that this device hears, judged by what it hears while it waits.
    pub fn deafness(&self) -> f64 {
        let prior_us = 4.0 * frame_us(&self.config);
        ((self.waited.0 + prior_us) / (self.waited.1 + prior_us) * (1.0 - ANY_LOSS)).clamp(1.0, MOST_DEAFNESS)
    }

    /// How long this device would itself need to send `len` bytes, with its waits for the air.
    pub fn turn_us(&self, len: usize) -> u64 {
        let doubted_bps = || self.shown_bps().max(self.config.rate_bps / MOST_DOUBT);
        let at_rate = self.at(self.measured_bps().unwrap_or_else(doubted_bps));
        let full_us = frame_us(&at_rate);
        let streaming = (full_us + self.following[1].mean_us as f64) / (full_us + self.following[1].least_us as f64);
        let lone = self.lone.mean_us as f64 / full_us;
        (at_rate.airtime_us(len) as f64 * streaming.max(lone).min(MOST_TURNS)) as u64
    }
}

/// The unit in which waits are counted: a full frame, if a driver can time one.
fn frame_us(config: &LinkConfig) -> f64 {
    config.airtime_us(config.mtu).max(GRANULARITY_US) as f64
}

fn rate_bps(bytes: usize, took_us: u64) -> u64 {
    bytes as u64 * 8_000_000 / took_us.max(1)
}

#[cfg(test)]
mod tests;
