//! The congestion window: CUBIC (RFC 9438), changed in three known ways for radio paths and short transfers.
//!
//! - Slow start ends at the path's capacity as a packet train shows it (Hoe, 1996), before it overflows a queue.
//! - The window shrinks when it holds a standing queue, as in Vegas, since a revocation would wait in that queue.
//!   `delay.rs` says how much of one is allowed.
//! - Loss that a cut does not lower is the path's own. The cut is then undone, as in RFC 4015, and only loss above
//!   that level counts as congestion.
//!
//! A window of less than four frames is kept by pacing alone, as in Swift.

use super::delay::{Delay, TIMER_NOISE_US};
use crate::Uptime;

/// As in RFC 6928.
const INITIAL_FRAMES: f64 = 10.0;
/// Two polls' worth, so that the path is busy while a report is on its way.
const MIN_FRAMES: f64 = 4.0;
/// No loss slows a flow below 4 kbit/s, or below a frame in each round trip if that is less. In bytes a microsecond.
const LEAST_RATE: f64 = 0.000_5;
/// Slow start triples the window in each round trip up to this size, since most patches are small. Then it doubles it.
const SMALL_FRAMES: f64 = 64.0;
/// Loss that ends slow start, on top of what would count as congestion later.
const SLOW_START_LOSS: f64 = 0.1;
/// The loss that ends the probing after slow start, as in BBR version 2. It is this share, plus the next constant's
/// number of frames.
const PROBING_LOSS: f64 = 0.02;
const PROBING_LOSS_FRAMES: f64 = 2.0;
/// Outside slow start the pace is this much above a window for each round trip. It is also the usual largest step.
const PROBE_GAIN: f64 = 1.25;
/// The largest step beside another flow. TCP may grow by half in a round trip, and a step takes two.
const RIVAL_GAIN: f64 = 2.0;
const CUBIC_BETA: f64 = 0.7;
const CUBIC_C: f64 = 0.4;
/// The least growth in each round trip. CUBIC's 0.53 would match Reno, but this window answers a loss a round later.
const RENO_FRAMES: f64 = 0.3;
/// After this many rounds with only the path's own loss, probing starts again, like the fast mode of YeAH.
const CALM_ROUNDS: u32 = 3;
/// Loss is judged over at least this many frames.
const ROUND_FRAMES: f64 = 16.0;
/// More loss than this is always congestion.
const MAX_OWN_LOSS: f64 = 0.45;
/// The path's own loss is averaged over about this many frames.
const OWN_LOSS_FRAMES: f64 = 500.0;

/// What one report says about the bytes that were sent since the one before.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// When the poll went that the report answers.
    pub polled_at: Uptime,
    /// When the report came.
    pub reported_at: Uptime,
    /// How many bytes it speaks of.
    pub sent_bytes: f64,
    /// How many of those arrived.
    pub delivered_bytes: f64,
    /// What earlier samples took for lost, and may only have been late.
    pub late_bytes: f64,
    /// When the poll was sent.
    pub in_flight_bytes: f64,
    /// The poll was the first on a path that had nothing of ours on it.
    pub finds_base: bool,
    /// How long the path stood ready while the sender was busy with other peers.
    pub waited_us: f64,
}

/// Sums the samples of at least one round trip, all sent after the window's last step.
#[derive(Clone, Copy, Debug)]
struct Round {
    opened_at: Uptime,
    /// When its first poll was sent, and when it was answered.
    first: Option<(Uptime, Uptime)>,
    sent_bytes: f64,
    delivered_bytes: f64,
    /// Delivered after the first sample.
    train_bytes: f64,
    least_rtt_us: f64,
    most_in_flight_bytes: f64,
    waited_us: f64,
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// `capacity` is in bytes a microsecond, once a train has arrived more slowly than it was sent.
    SlowStart {
        capacity: Option<f64>,
    },
    /// No congestion has been met yet. Jitter can make a train look slow, so each step is larger than the last.
    Probing {
        gain: f64,
    },
    Cubic {
        cut_at: Uptime,
        peak_bytes: f64,
    },
}

#[derive(Clone, Copy, Debug)]
struct BeforeCut {
    bytes: f64,
    phase: Phase,
    delivered_share: f64,
    /// The cut was a mistake once this much has turned out to be late.
    doubtful_bytes: f64,
    /// An outage says nothing of the path's own loss.
    was_outage: bool,
    /// The window was too large whatever caused the loss: slow start had filled the path, or the queue was too long.
    was_queued: bool,
}

/// How much one flow may have in flight on one path.
#[derive(Clone, Debug)]
pub struct Window {
    bytes: f64,
    frame_bytes: f64,
    phase: Phase,
    round: Round,
    /// What the last step would have kept, if it was a cut.
    before_cut: Option<BeforeCut>,
    /// Rounds in a row that had loss, but neither a queue nor a cut.
    calm_rounds: u32,
    delay: Delay,
    /// Whether frames have been seen to overtake each other.
    is_reordered: bool,
    /// The bytes lost and sent while the path was not congested by us.
    own_loss: (f64, f64),
}

impl Round {
    fn new(opened_at: Uptime) -> Self {
        Self {
            opened_at,
            first: None,
            sent_bytes: 0.0,
            delivered_bytes: 0.0,
            train_bytes: 0.0,
            least_rtt_us: f64::INFINITY,
            most_in_flight_bytes: 0.0,
            waited_us: 0.0,
        }
    }

    fn lost_bytes(&self) -> f64 {
        (self.sent_bytes - self.delivered_bytes).max(0.0)
    }
}

impl Window {
    /// A first window, for frames of this size with their headers.
    pub fn new(frame_bytes: usize, now: Uptime) -> Self {
        Self {
            bytes: INITIAL_FRAMES * frame_bytes as f64,
            frame_bytes: frame_bytes as f64,
            phase: Phase::SlowStart { capacity: None },
            round: Round::new(now),
            before_cut: None,
            calm_rounds: 0,
            delay: Delay::new(frame_bytes as f64, now),
            is_reordered: false,
            own_loss: (0.0, 0.0),
        }
    }

    /// The most that may be in flight.
    pub fn bytes(&self) -> u64 {
        self.bytes.max(MIN_FRAMES * self.frame_bytes) as u64
    }

    /// How long to wait after sending `bytes`. The first window goes in one burst, which is the packet train.
    pub fn pause_us(&self, bytes: usize, rtt_us: f64) -> f64 {
        let rate = match self.phase {
            Phase::SlowStart { .. } if self.bytes <= INITIAL_FRAMES * self.frame_bytes => return 0.0,
            Phase::SlowStart { capacity } => {
                (self.slow_start_gain() * self.bytes / rtt_us).min(capacity.unwrap_or(f64::INFINITY) * PROBE_GAIN)
            }
            _ => PROBE_GAIN * self.bytes / rtt_us,
        };
        bytes as f64 / rate
    }

    /// Starts afresh after a time in which the window was not used, since the path may have changed.
    pub fn restart(&mut self, now: Uptime, in_flight_bytes: u64) {
        let kept = (2.0 * in_flight_bytes as f64).max(INITIAL_FRAMES * self.frame_bytes);
        self.bytes = (self.bytes() as f64).min(kept);
        (self.phase, self.round, self.before_cut) = (Phase::SlowStart { capacity: None }, Round::new(now), None);
    }

    /// Whether the path should be drained of our frames, so that the base round trip can be measured.
    pub fn needs_base(&self, now: Uptime) -> bool {
        self.delay.needs_base(now)
    }

    /// Whether what was sent at this time has yet to be judged. If not, its losses have been answered already.
    pub fn awaits(&self, sent_at: Uptime) -> bool {
        sent_at >= self.round.opened_at
    }

    /// Takes what a report has shown.
    pub fn take(&mut self, sample: Sample) {
        let (now, rtt_us) = (sample.reported_at, sample.reported_at.since(sample.polled_at).max(1) as f64);
        if sample.finds_base {
            self.take_base(now, rtt_us);
        }
        self.delay.take(now, rtt_us, sample.delivered_bytes);
        if sample.late_bytes > 0.0 {
            self.forgive(sample.late_bytes);
        }
        if sample.polled_at < self.round.opened_at || sample.sent_bytes == 0.0 {
            return;
        }
        let round = &mut self.round;
        round.train_bytes += if round.first.is_some() { sample.delivered_bytes } else { 0.0 };
        let (_, first_report_at) = *round.first.get_or_insert((sample.polled_at, now));
        round.sent_bytes += sample.sent_bytes;
        round.delivered_bytes += sample.delivered_bytes;
        round.waited_us += sample.waited_us;
        round.least_rtt_us = round.least_rtt_us.min(rtt_us);
        round.most_in_flight_bytes = round.most_in_flight_bytes.max(sample.in_flight_bytes);
        // A small window that waited for that many frames would grow more slowly than its rival's.
        let is_racing = self.delay.is_shared(now) && round.lost_bytes() == 0.0 && self.before_cut.is_none();
        let is_over =
            sample.polled_at >= first_report_at && (is_racing || round.sent_bytes >= ROUND_FRAMES * self.frame_bytes);
        match self.phase {
            Phase::SlowStart { capacity } => self.slow_start(sample, capacity, first_report_at),
            _ if is_over || round.sent_bytes >= self.bytes.max(ROUND_FRAMES * self.frame_bytes) => self.step(now),
            _ => {}
        }
    }

    fn take_base(&mut self, now: Uptime, rtt_us: f64) {
        let rate = self.bytes / self.delay.latest_us.max(rtt_us);
        self.delay.measure_base(now, rtt_us, rate);
        // The path was filling up again until now, so what was sent meanwhile shows no queue.
        (self.bytes, self.round) = (self.bytes.min(self.delay.limit(now, rate)), Round::new(now));
    }

    /// Takes back loss that was only reordering, and the cut that it caused, as in RFC 4015.
    fn forgive(&mut self, late_bytes: f64) {
        self.is_reordered = true;
        self.round.delivered_bytes = (self.round.delivered_bytes + late_bytes).min(self.round.sent_bytes);
        self.before_cut.iter_mut().for_each(|before| before.doubtful_bytes -= late_bytes);
        if let Some(before) = self.before_cut.take_if(|before| before.doubtful_bytes <= 0.0) {
            (self.bytes, self.phase) = (before.bytes, before.phase);
        }
    }

    fn slow_start(&mut self, sample: Sample, mut capacity: Option<f64>, first_report_at: Uptime) {
        let (round, now) = (self.round, sample.reported_at);
        let is_over = sample.polled_at >= first_report_at;
        let sending_us = round.first.map_or(0, |(first_poll_at, _)| sample.polled_at.since(first_poll_at)) as f64;
        let arriving_us = now.since(first_report_at) as f64;
        // Reordering stretches a train too.
        let noise_us = TIMER_NOISE_US + if self.is_reordered { self.delay.base_us / 2.0 } else { 0.0 };
        if round.train_bytes >= self.frame_bytes && arriving_us > PROBE_GAIN * sending_us + noise_us {
            capacity = Some(capacity.unwrap_or(0.0).max(round.train_bytes / arriving_us));
        }
        let (gain, is_judged) = (self.slow_start_gain(), round.sent_bytes >= ROUND_FRAMES * self.frame_bytes);
        // A host that was busy for a moment makes a train look slow. On a short path the pace then keeps the window from
        // ever reaching its limit, so the estimate has to follow what is delivered, measured as in BBR.
        let is_short = |rate: f64| gain * PROBE_GAIN * rate * self.delay.base_us < self.delay.own_limit(rate);
        if let Some(rate) = capacity.filter(|rate| is_over && is_judged && is_short(*rate)) {
            capacity = Some(rate.max(round.train_bytes / arriving_us.max(sending_us).max(1.0)));
        }
        let limit = capacity.map_or(f64::INFINITY, |rate| self.delay.own_limit(rate));
        let used = gain * round.most_in_flight_bytes.max(INITIAL_FRAMES * self.frame_bytes);
        self.bytes = (self.bytes + (gain - 1.0) * sample.sent_bytes).min(used.max(self.bytes)).min(limit);
        self.phase = Phase::SlowStart { capacity };
        if is_judged && self.excess_loss_bytes(&round) > SLOW_START_LOSS * round.sent_bytes {
            self.bytes = self.bytes.min(round.most_in_flight_bytes);
            self.cut(now, &round);
        } else if is_over && (self.bytes >= limit || self.overfills(round.least_rtt_us)) {
            (self.phase, self.round) = (Phase::Probing { gain: PROBE_GAIN }, Round::new(now));
        } else if is_over && is_judged {
            self.round = Round::new(round.opened_at);
        }
    }

    /// Changes the window once, on a whole round's evidence.
    fn step(&mut self, now: Uptime) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        let loss = round.lost_bytes() / round.sent_bytes;
        let is_queued = self.delay.is_queued(round.most_in_flight_bytes.min(self.bytes), round.least_rtt_us);
        let before_cut =
            self.before_cut.take().filter(|before| !before.was_outage && !is_queued && loss <= MAX_OWN_LOSS);
        let is_probing = matches!(self.phase, Phase::Probing { .. });
        let tolerated =
            if is_probing { PROBING_LOSS * round.sent_bytes + PROBING_LOSS_FRAMES * self.frame_bytes } else { 0.0 };
        if before_cut.is_some() || loss < self.own_loss() / 2.0 {
            let kept = 1.0 - (round.sent_bytes / (OWN_LOSS_FRAMES * self.frame_bytes)).min(0.5);
            self.own_loss = (self.own_loss.0 * kept + round.lost_bytes(), self.own_loss.1 * kept + round.sent_bytes);
        }
        if self.excess_loss_bytes(&round) > tolerated {
            self.cut(now, &round);
            self.before_cut = before_cut.or(self.before_cut);
            return;
        }
        if let Some(before) =
            before_cut.filter(|before| !before.was_queued && loss > (1.0 - before.delivered_share) / 3.0)
        {
            (self.bytes, self.phase) = (before.bytes, before.phase);
            return;
        }
        // Where frames are lost at random or reordered, some cuts are mistakes, which CUBIC would take minutes to mend.
        let is_unreliable = round.lost_bytes() > 0.0 || self.is_reordered;
        self.calm_rounds = if is_queued { 0 } else { self.calm_rounds + u32::from(is_unreliable) };
        if self.calm_rounds >= CALM_ROUNDS && !is_probing {
            self.phase = Phase::Probing { gain: PROBE_GAIN };
        }
        // A queue that comes and goes hides from the least round trip, but not from the rate at which reports come.
        let arriving_us = round.first.map_or(0, |(_, first_report_at)| now.since(first_report_at)) as f64;
        // If a busy sender's own waits counted, its windows would shrink, and the shorter bursts would make it busier.
        let rate =
            (self.bytes / round.least_rtt_us).min(2.0 * round.sent_bytes / (arriving_us - round.waited_us).max(0.0));
        self.delay.follow_base(now, rate);
        let limit = self.delay.limit(now, rate);
        self.delay.judge(rate, round.train_bytes / arriving_us, limit < self.bytes);
        if self.delay.is_doubted {
            return;
        }
        let target = match &mut self.phase {
            _ if 2.0 * round.most_in_flight_bytes < self.bytes => self.bytes,
            Phase::Cubic { cut_at, peak_bytes } => {
                let frames = cubic(*peak_bytes / self.frame_bytes, now.since(*cut_at) as f64, round.least_rtt_us);
                let most_gain = if self.delay.is_shared(now) { RIVAL_GAIN } else { PROBE_GAIN };
                (frames * self.frame_bytes).clamp(self.bytes, self.bytes * most_gain)
            }
            Phase::Probing { gain } => self.bytes * std::mem::replace(gain, (*gain * PROBE_GAIN).min(2.0)),
            Phase::SlowStart { .. } => self.bytes,
        };
        self.bytes = target.min(limit);
        if let (Phase::Probing { gain }, true) = (&mut self.phase, self.bytes < target) {
            *gain = PROBE_GAIN;
        }
    }

    /// Cuts the window to below what got through, so that any loss in the next round is the path's own.
    fn cut(&mut self, now: Uptime, round: &Round) {
        let delivered_share = 1.0 - round.lost_bytes() / round.sent_bytes;
        let carried = (delivered_share / (1.0 - self.own_loss())).min(1.0);
        self.calm_rounds = 0;
        self.before_cut = Some(BeforeCut {
            bytes: self.bytes,
            phase: self.phase,
            delivered_share,
            doubtful_bytes: round.lost_bytes() / 2.0,
            // A short round can lose a standard deviation more by chance.
            was_outage: carried < 1.0 - MAX_OWN_LOSS - (self.frame_bytes / round.sent_bytes).sqrt() / 2.0,
            was_queued: match self.phase {
                Phase::SlowStart { .. } => self.delay.is_queued(self.bytes, self.delay.latest_us),
                _ => self.overfills(self.delay.latest_us),
            },
        });
        // An outage says nothing of the path's rate, so one round can take only so much.
        let carried_bytes = self.bytes * carried.max(1.0 - MAX_OWN_LOSS);
        let peak_bytes = match self.phase {
            // CUBIC's fast convergence: a falling peak means that another flow wants room.
            Phase::Cubic { peak_bytes, .. } if carried_bytes < peak_bytes => carried_bytes * (1.0 + CUBIC_BETA) / 2.0,
            _ => carried_bytes,
        };
        // Where frames are reordered, loss from before the cut is still being found a round trip later.
        let settles_us = if self.is_reordered { self.delay.latest_us as u64 } else { 0 };
        (self.phase, self.round) = (Phase::Cubic { cut_at: now, peak_bytes }, Round::new(now + settles_us));
        self.bytes = (carried_bytes * CUBIC_BETA).max(self.frame_bytes.min(LEAST_RATE * round.least_rtt_us));
    }

    /// The loss beyond the path's own. Unless the window holds too long a queue, two standard deviations of that are
    /// allowed, which are about those of a Poisson count.
    fn excess_loss_bytes(&self, round: &Round) -> f64 {
        let expected = self.own_loss() * round.sent_bytes;
        let chance = if self.overfills(round.least_rtt_us) { 0.0 } else { 2.0 * (expected * self.frame_bytes).sqrt() };
        round.lost_bytes() - expected - chance - self.frame_bytes / 2.0
    }

    /// Whether, at this round trip, the window holds a longer queue than a path of our own is allowed.
    fn overfills(&self, rtt_us: f64) -> bool {
        self.bytes > self.delay.own_limit(self.bytes / rtt_us)
    }

    fn slow_start_gain(&self) -> f64 {
        if self.bytes < SMALL_FRAMES * self.frame_bytes { 3.0 } else { 2.0 }
    }

    fn own_loss(&self) -> f64 {
        self.own_loss.0 / self.own_loss.1.max(1.0)
    }
}

/// CUBIC's window in frames, or Reno's where that is larger.
fn cubic(peak_frames: f64, since_cut_us: f64, rtt_us: f64) -> f64 {
    let plateau_s = (peak_frames * (1.0 - CUBIC_BETA) / CUBIC_C).cbrt();
    let reno_frames = peak_frames * CUBIC_BETA + RENO_FRAMES * since_cut_us / rtt_us;
    reno_frames.max(CUBIC_C * (since_cut_us / 1e6 - plateau_s).powi(3) + peak_frames)
}
