//! When a two-way link sends its regular offer.

use fastrand::Rng;

use super::{LinkConfig, LinkKind};
use crate::Uptime;

const SHORTEST_INTERVAL_US: u64 = 125_000;
/// The length of an offer with no inventory.
const OFFER_BYTES: usize = 20;
/// Beacons take just under 0.5% of a slow link.
const AIRTIMES_PER_INTERVAL: u64 = 210;
/// However crowded a link seems, or a liar makes it seem, each device speaks once in about this many intervals.
pub const MOST_SKIPPED: u32 = 96;
/// On a slow link it speaks sooner, or a liar could hide two devices from each other for an hour.
const LONGEST_SILENCE_US: u64 = 120_000_000;
/// A shared link on which nothing was heard for this many intervals is quiet.
const QUIET_INTERVALS: u64 = 16;
/// A wire backs off to the first while it has something to settle with its peer, and to the second when not.
/// On a slow wire these are one interval and four.
const WIRE_GAPS_US: (u64, u64) = (2_000_000, 30_000_000);

pub struct Beacon {
    pub interval_us: u64,
    /// Whether there is airtime for an inventory in each beacon of a lone device.
    pub is_roomy: bool,
    is_wire: bool,
    /// Keeps beacons to a tenth of a budget.
    least_gap_us: u64,
    seed: u64,
    next_at: Uptime,
    sent_at: Uptime,
    quiet_at: Uptime,
    /// How many neighbours there seemed to be when the next beacon was scheduled.
    scheduled_among: u32,
    wire_gap_us: u64,
}

impl Beacon {
    pub fn new(config: &LinkConfig, seed: u64, now: Uptime) -> Self {
        let by_rate = (config.airtime_us(OFFER_BYTES) * AIRTIMES_PER_INTERVAL).max(8 * config.slot_us());
        Self {
            interval_us: by_rate.max(SHORTEST_INTERVAL_US),
            is_roomy: config.airtime_us(OFFER_BYTES + 100) * AIRTIMES_PER_INTERVAL <= SHORTEST_INTERVAL_US,
            is_wire: config.kind == LinkKind::Wire,
            least_gap_us: 0,
            seed,
            next_at: now,
            sent_at: now,
            quiet_at: now,
            scheduled_among: 0,
            wire_gap_us: 0,
        }
    }

    /// Whether regular beacons are too far apart to make up for lost ones, of which ten minutes may see dozens.
    pub fn is_slow(&self) -> bool {
        self.interval_us > WIRE_GAPS_US.0
    }

    pub fn is_quiet(&self, now: Uptime) -> bool {
        !self.is_wire && now >= self.quiet_at
    }

    pub fn heard(&mut self, now: Uptime) {
        self.quiet_at = now + QUIET_INTERVALS * self.interval_us;
    }

    pub fn due_at(&self) -> Uptime {
        // Once the crowd has left, a long wait that it caused is cut short.
        if !self.is_wire && self.sent_at < self.quiet_at && self.quiet_at < self.next_at && self.least_gap_us == 0 {
            return self.next_at.min(self.tick_after(self.quiet_at));
        }
        self.next_at
    }

    /// Whether the regular beacon should go now. If the crowd has grown since it was scheduled, it mostly waits
    /// again; otherwise a thousand devices that arrive together would all speak in their first interval.
    pub fn is_due(&mut self, now: Uptime, others: u32, rng: &mut Rng) -> bool {
        if self.due_at() > now {
            return false;
        }
        let goes = self.is_wire
            || self.is_quiet(now)
            || rng.u32(..=others.min(self.most_skipped())) <= self.scheduled_among + 1;
        if !goes {
            self.sent_on_shared(now, others, rng);
        }
        goes
    }

    /// A number that is fixed for one interval and unrelated to the next one's.
    pub fn draw(&self, now: Uptime) -> u64 {
        self.draw_for(now.0 / self.interval_us)
    }

    /// Neighbours take turns, so that all together send about one beacon in each interval.
    pub fn sent_on_shared(&mut self, now: Uptime, others: u32, rng: &mut Rng) {
        let skipped = if self.is_quiet(now) { 0 } else { u64::from(others.min(self.most_skipped())) };
        self.scheduled_among = skipped as u32;
        let skipped = if skipped < 2 { skipped } else { rng.u64(skipped / 2..=skipped * 3 / 2) };
        self.sent_at = now;
        self.next_at = self.tick_after(now + (skipped * self.interval_us).max(self.least_gap_us));
    }

    fn most_skipped(&self) -> u32 {
        (LONGEST_SILENCE_US / self.interval_us).clamp(1, MOST_SKIPPED.into()) as u32
    }

    pub fn sent_on_wire(&mut self, now: Uptime, is_settled: bool) {
        let longest_us = if is_settled { self.settled_gap_us() } else { WIRE_GAPS_US.0 };
        self.wire_gap_us = (self.wire_gap_us * 2).min(longest_us).max(self.interval_us);
        self.next_at = now + self.wire_gap_us.max(self.least_gap_us);
    }

    pub fn settled_gap_us(&self) -> u64 {
        WIRE_GAPS_US.1.max(4 * self.interval_us)
    }

    /// Ends a wire's backing off.
    pub fn quicken(&mut self, now: Uptime) {
        if self.is_wire {
            (self.wire_gap_us, self.next_at) = (0, self.next_at.min(now + self.interval_us.max(self.least_gap_us)));
        }
    }

    /// Beacon times depend on nothing but the seed, which is what lets a driver skip those that nobody can hear.
    fn tick_after(&self, now: Uptime) -> Uptime {
        let phase = self.seed % self.interval_us;
        let tick =
            |number: u64| Uptime(number * self.interval_us + phase + self.draw_for(number) % (self.interval_us / 2));
        let number = now.0.saturating_sub(phase) / self.interval_us;
        if tick(number) > now { tick(number) } else { tick(number + 1) }
    }

    fn draw_for(&self, number: u64) -> u64 {
        Rng::with_seed(self.seed ^ number.wrapping_mul(0x9e37_79b9_7f4a_7c15)).u64(..)
    }
}
