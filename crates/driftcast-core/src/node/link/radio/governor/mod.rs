//! Decides how much a device sends on a shared link. Hints decide only what is sent, and who goes first.
//!
//! It knows nothing that can be forged without really using the air: the airtime of the frames that were sent and heard,
//! the device's own waits, and which of the symbols heard would help an asker.
//!
//! - The *ceiling* confines symbols to windows once a burst is over. The holes between them are for hidden neighbours.
//! - The *guaranteed rate* lets a payload through, whatever else would hold it back, until somebody has given it its
//!   share.
//! - *Chatter*, which is every frame that no asker has chosen, has a share of its own: see [`chatter`].

mod backoff;
mod chatter;
#[cfg(test)]
mod tests;

use fastrand::Rng;

pub use self::backoff::Backoff;
pub use self::chatter::{Chatter, LONGEST_GAP_US, Talk};
use super::jam;
use crate::Uptime;
use crate::node::link::tuning::{Timing, WORN_REPEATS};
use crate::payload::PayloadId;
use crate::wire::Priority;

/// The share of the time that the windows take.
const CEILING: f64 = 0.6;
/// A hole is long enough for a request and its answer, and for a few tries.
const HOLE_SLOTS: u64 = 8;
/// Each hole is longer or shorter by up to this share, so that senders which cannot hear each other fall out of step.
const HOLE_JITTER: f64 = 0.4;
/// Other senders' symbols keep a silent device in a hole for at most this many times the hole's length. Otherwise a
/// liar that the asker cannot hear could seem to give it the guaranteed rate, and keep this device's windows shut too.
const LONGEST_HOLES: u64 = 8;
/// A burst lasts for twice the airtime of its payload, within these bounds.
const BURST_US: u64 = 10_000_000;
const LONGEST_BURST_US: u64 = 60_000_000;
/// Even in a burst, symbols that are not urgent take only this share, so that urgent news can be heard.
const ORDINARY_SHARE: f64 = 7.0 / 8.0;
/// Urgent symbols take all of the air for the first half of the shortest burst, and this share after that.
const URGENT_SHARE: f64 = 15.0 / 16.0;
/// The payloads that are asked for are guaranteed this share of the air between them, while they are fresh.
const FRESH_GUARANTEE: f64 = 2.0 / 3.0;
/// They are guaranteed this share once they are worn, or while an asker is jammed.
const WORN_GUARANTEE: f64 = 0.45;
/// A payload is worn once the link has carried it [`WORN_REPEATS`] times, and at least this many frames.
const WORN_FRAMES: u64 = 24;
/// Wear is meant to stop what goes on and on, so a few honest askers in a row get at least this much airtime.
const LEAST_WORN_US: u64 = 1_500_000;
/// A small payload that is worn takes one part in this many of the air.
const LAP_AIRTIMES: u64 = 8;
/// Symbols that this device needed count this many times over against the guaranteed rates of what it serves.
const DISPLACED_TURNS: u64 = 8;
/// However many payloads share the guaranteed rate, each gets a frame this often.
const LONGEST_WAIT_US: u64 = 60_000_000;

/// Symbols that serve a payload's askers: this device's own, or helpful ones of another's.
pub struct Service {
    pub priority: Priority,
    /// The payload's part of the guaranteed rate, from 0 to 1.
    pub part: f64,
    pub airtime_us: u64,
    /// How long this device needed to send them, or would have needed.
    pub turn_us: u64,
    /// Whether another sent them although this device is a sender too. Its own askers may not have heard them.
    pub is_rivals: bool,
}

#[derive(Default)]
pub struct Governor {
    /// When the present window ends, and when the hole after it does.
    window_until: Uptime,
    hole_until: Uptime,
    /// When this device last sent symbols.
    sent_at: Uptime,
    /// When the airtime that has gone beyond the ceiling will have been made up for.
    burst_paid_at: Uptime,
    /// Leaves the holes in a burst of this device's ordinary symbols, and of its urgent ones.
    bursts: [Bucket; 2],
    accounts: Vec<Account>,
    pub chatter: Chatter,
}

/// What the link remembers of a payload that has been asked for. It outlives the requests, until the wear is gone.
#[derive(Default)]
struct Account {
    id: PayloadId,
    /// The airtime of the whole payload.
    airtime_us: u64,
    guarantee: Bucket,
    /// Keeps a worn payload from going round more often than askers need.
    laps: Bucket,
    /// The airtime for which the link has carried it, less the rests since, and how much of that makes it worn.
    wear_us: u64,
    worn_us: u64,
    /// From then on it counts as resting.
    rests_from: Uptime,
    /// Whether its burst has run out, and has not yet been half made up for.
    is_burst_over: bool,
    /// Until then it has only its guaranteed rate, in bursts that are each followed by a pause of about `pause_us`.
    pausing_until: Uptime,
    pause_us: u64,
}

/// A leaky bucket that, once full, stays shut until it is empty. So traffic comes in bursts, with holes between them.
#[derive(Clone, Copy, Default)]
struct Bucket {
    empty_at: Uptime,
    is_shut: bool,
}

impl Bucket {
    /// Earlier pourings are forgiven as far as they would keep it shut for longer than `memory_us`.
    fn pour(&mut self, now: Uptime, cost_us: u64, depth_us: u64, memory_us: u64) {
        self.is_shut &= self.empty_at > now;
        self.empty_at = (self.empty_at.max(now) + cost_us).min(now + memory_us.max(cost_us)).max(self.empty_at);
        self.is_shut |= self.empty_at > now + depth_us;
    }

    fn opens_at(&self) -> Uptime {
        if self.is_shut { self.empty_at } else { Uptime(0) }
    }
}

impl Account {
    /// A payload recovers by one pass in the link's patience, and no faster than the link could carry it.
    fn rest(&mut self, now: Uptime, timing: &Timing) {
        let pace = (self.pass_us(timing) as f64 / timing.patience_us() as f64).min(1.0);
        let recovered_us = now.since(self.rests_from) as f64 * pace;
        if recovered_us >= 1.0 {
            (self.wear_us, self.rests_from) = (self.wear_us.saturating_sub(recovered_us as u64), now);
        }
    }

    /// The airtime of the payload, or of the two frames that the least answer takes.
    fn pass_us(&self, timing: &Timing) -> u64 {
        self.airtime_us.max(2 * timing.config.airtime_us(timing.config.mtu))
    }

    fn is_worn(&self) -> bool {
        self.wear_us > self.worn_us
    }

    /// From then on it may ignore the windows. Were a burst to go on as fast as it is made up for, it would leave no holes.
    fn bursts_at(&self, paid_at: Uptime) -> Uptime {
        paid_at.earlier_by(burst_debt_us(self.airtime_us) / if self.is_burst_over { 2 } else { 1 })
    }
}

/// How much airtime beyond the ceiling a burst of a payload may take.
fn burst_debt_us(payload_airtime_us: u64) -> u64 {
    ((2 * payload_airtime_us).clamp(BURST_US, LONGEST_BURST_US) as f64 * (1.0 / CEILING - 1.0)) as u64
}

fn hole_us(timing: &Timing) -> u64 {
    HOLE_SLOTS * timing.slot_us
}

impl Governor {
    fn account(&self, id: PayloadId) -> Option<&Account> {
        self.accounts.iter().find(|account| account.id == id)
    }

    /// A payload of `len` bytes has been asked for, of which this device has `held_bytes`. Returns whether it is worn.
    pub fn asked(&mut self, now: Uptime, id: PayloadId, len: u64, held_bytes: u64, timing: &Timing) -> bool {
        let place = self.accounts.iter().position(|account| account.id == id).unwrap_or_else(|| {
            self.accounts.retain_mut(|account| {
                let is_recent = now.since(account.guarantee.empty_at) < LONGEST_WAIT_US;
                account.rest(now, timing);
                is_recent || account.wear_us > 0
            });
            self.accounts.push(Account {
                id,
                guarantee: Bucket { empty_at: now, is_shut: false },
                ..Account::default()
            });
            self.accounts.len() - 1
        });
        let (account, config) = (&mut self.accounts[place], &timing.config);
        let worn_bytes = (WORN_REPEATS * held_bytes).max(WORN_FRAMES * config.mtu as u64);
        (account.airtime_us, account.worn_us) =
            (config.airtime_us(len as usize), config.airtime_us(worn_bytes as usize).max(LEAST_WORN_US));
        account.rest(now, timing);
        account.is_worn()
    }

    /// An asker says that it is [jammed](super::jam). A liar can say so too, which is why the guaranteed rate remains.
    pub fn hear_of_jam(&mut self, now: Uptime, id: PayloadId, timing: &Timing, rng: &mut Rng) {
        for account in self.accounts.iter_mut().filter(|account| account.id == id) {
            account.pausing_until = jam::pausing_until(now, timing);
            // Senders whose pauses were equally long would stay in step.
            account.pause_us = rng.u64(hole_us(timing) / 2..=3 * hole_us(timing) / 2);
        }
    }

    pub fn is_pausing(&self, now: Uptime, id: PayloadId) -> bool {
        self.account(id).is_some_and(|account| now < account.pausing_until)
    }

    /// Whether the payload has been asked for before.
    pub fn knows(&self, id: PayloadId) -> bool {
        self.account(id).is_some()
    }

    pub fn is_worn(&self, id: PayloadId) -> bool {
        self.account(id).is_some_and(Account::is_worn)
    }

    /// Whether the payload has had more than its guaranteed rate.
    pub fn is_in_debt(&self, now: Uptime, id: PayloadId) -> bool {
        self.account(id).is_some_and(|account| account.guarantee.empty_at > now)
    }

    /// Counts the airtime of any frame, this device's or another's.
    ///
    /// The first symbols after a hole open a window for all who hear them. Symbols in a hole put its end off, so devices
    /// that are out of step fall into step, as pulse-coupled oscillators do.
    pub fn carried(&mut self, now: Uptime, airtime_us: u64, is_symbols: bool, timing: &Timing, rng: &mut Rng) {
        let hole_us = hole_us(timing);
        if is_symbols && now >= self.hole_until {
            self.window_until = now + (hole_us as f64 * CEILING / (1.0 - CEILING)) as u64;
            // Senders that cannot hear each other must not stay in step, or they would always collide.
            let jitter_us = (hole_us as f64 * HOLE_JITTER) as u64;
            self.hole_until = self.window_until + rng.u64(hole_us - jitter_us..=hole_us + jitter_us);
        } else if is_symbols && now >= self.window_until {
            let latest = (now + hole_us).min(self.window_until.max(self.sent_at) + LONGEST_HOLES * hole_us);
            self.hole_until = (self.hole_until + 2 * airtime_us).min(latest).max(self.hole_until);
        }
        let longest_us = self.accounts.iter().map(|account| account.airtime_us).max().unwrap_or(0);
        let paid_at = self.burst_paid_at.max(now) + (airtime_us as f64 / CEILING) as u64;
        self.burst_paid_at = paid_at.min(now + burst_debt_us(longest_us) + 2 * hole_us);
        for account in &mut self.accounts {
            account.is_burst_over = account.bursts_at(self.burst_paid_at) > now + airtime_us;
        }
    }

    /// Counts symbols of a payload. Returns the time for which they satisfy its guaranteed rate.
    pub fn served(&mut self, now: Uptime, id: PayloadId, service: &Service, timing: &Timing) -> u64 {
        let Some(account) = self.accounts.iter_mut().find(|account| account.id == id) else { return 0 };
        let most_wear_us = account.worn_us + (account.worn_us / 4).min(timing.patience_us());
        account.wear_us = (account.wear_us + service.airtime_us).min(most_wear_us);
        account.rests_from = now + timing.patience_us() / 2;
        let is_pausing = now < account.pausing_until;
        let share = if account.is_worn() || is_pausing { WORN_GUARANTEE } else { FRESH_GUARANTEE };
        let mut met_us = (service.turn_us as f64 / share / service.part) as u64;
        if account.is_worn() {
            // It goes round as often as askers try again, or if it is large, at least once before they give up.
            let least_us =
                if service.priority == Priority::Urgent { 2 * timing.beacon_us } else { timing.patience_us() / 2 };
            let lap_us = (LAP_AIRTIMES * account.airtime_us).clamp(least_us, timing.patience_us());
            let rest_us = (service.airtime_us as f64 * lap_us as f64 / account.pass_us(timing) as f64) as u64;
            if !service.is_rivals {
                account.laps.pour(now, rest_us, 2 * timing.round_us(), 4 * timing.round_us());
            }
            met_us = met_us.max(2 * rest_us);
        }
        met_us = met_us.min(LONGEST_WAIT_US);
        let depth_us = if is_pausing { account.pause_us } else { hole_us(timing) };
        account.guarantee.pour(now, met_us, depth_us, timing.help_memory_us(account.is_worn()));
        met_us
    }

    /// Symbols that this device needed have taken `turn_us` from a payload that is no more pressing.
    pub fn displaced(&mut self, now: Uptime, id: PayloadId, turn_us: u64, timing: &Timing) {
        for account in self.accounts.iter_mut().filter(|account| account.id == id) {
            account.guarantee.pour(now, DISPLACED_TURNS * turn_us, hole_us(timing), timing.patience_us() / 2);
        }
    }

    /// Counts this device's own frame of symbols.
    pub fn sent(&mut self, now: Uptime, priority: Priority, airtime_us: u64, timing: &Timing) {
        self.sent_at = now;
        let is_urgent = priority == Priority::Urgent;
        if !is_urgent || self.burst_paid_at > now + burst_debt_us(0) / 2 {
            let cost_us = (airtime_us as f64 / if is_urgent { URGENT_SHARE } else { ORDINARY_SHARE }) as u64;
            self.bursts[usize::from(is_urgent)].pour(now, cost_us, timing.answer_us(), timing.round_us());
        }
    }

    /// When the next window opens. `from` is the present, or later.
    pub fn window_at(&self, from: Uptime) -> Uptime {
        if from < self.window_until { Uptime(0) } else { self.hole_until }
    }

    /// When a payload may next send a frame. It would rather wait until `deferred_until`, but the guaranteed rate comes
    /// first.
    pub fn symbols_at(&self, now: Uptime, id: PayloadId, priority: Priority, deferred_until: Uptime) -> Uptime {
        let Some(account) = self.account(id) else { return Uptime(0) };
        let mut ceiling_at = self.window_at(now.max(deferred_until)).max(account.laps.opens_at());
        if priority == Priority::Carried {
            // It must not use up the burst of the next payload that somebody waits for.
            ceiling_at = ceiling_at.max(self.burst_paid_at.earlier_by(burst_debt_us(0) / 2));
        } else if !account.is_worn() {
            ceiling_at = ceiling_at.min(account.bursts_at(self.burst_paid_at));
        }
        ceiling_at = ceiling_at.max(account.pausing_until);

        let hole_ends_at = self.bursts[usize::from(priority == Priority::Urgent)].opens_at();
        ceiling_at.max(deferred_until).min(account.guarantee.opens_at()).max(hole_ends_at)
    }
}
