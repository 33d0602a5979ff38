//! How old releases and heartbeats are, although the issuer's clock may have been fast when it dated them.

use std::collections::BTreeMap;

use super::clock::{Clock, SKEW_MS, millis};
use crate::{Timestamp, Uptime};

/// For each date among some statements, the uptime in milliseconds at which it was first heard. A statement is at
/// least as old as that, and one that came before its own date stays misdated after the date has passed.
#[derive(Debug, Default)]
pub struct Dates(BTreeMap<Timestamp, i64>);

impl Dates {
    /// What was stored counts as heard at the start, unless [`Self::restore`] knows better.
    pub fn hear(&mut self, issued: Timestamp, now: Uptime) {
        self.0.entry(issued).or_insert(millis(now));
    }

    pub fn heard_ms(&self, issued: Timestamp) -> Option<i64> {
        self.0.get(&issued).copied()
    }

    pub fn has(&self, issued: Timestamp) -> bool {
        self.0.contains_key(&issued)
    }

    /// The date now belongs to another statement, which was heard `at` that time.
    pub fn reassign(&mut self, issued: Timestamp, at: Uptime) {
        self.0.insert(issued, millis(at));
    }

    pub fn retain(&mut self, is_held: impl Fn(Timestamp) -> bool) {
        self.0.retain(|issued, _| is_held(*issued));
    }

    /// Whether a release with this issue time was signed after the node started.
    pub fn is_fresh(&self, issued: Timestamp, clock: &Clock) -> bool {
        self.0.get(&issued).is_some_and(|heard_ms| clock.is_fresh(issued, *heard_ms))
    }

    /// The latest that a statement can have been issued, or `None` if its date is plainly wrong.
    pub fn issued_ms(&self, issued: Timestamp, clock: &Clock) -> Option<i64> {
        let heard_ms = self.0.get(&issued).and_then(|heard_ms| clock.time_ms(*heard_ms)).unwrap_or(i64::MAX);
        (issued.unix_ms() - SKEW_MS <= heard_ms).then(|| issued.unix_ms().min(heard_ms))
    }

    /// How old a statement is at least. `None` if it is from before the start, and its date does not tell.
    pub fn least_age_us(&self, issued: Timestamp, clock: &Clock, now: Uptime) -> Option<u64> {
        let age_ms = match clock.time_ms(millis(now)).zip(self.issued_ms(issued, clock)) {
            Some((time_ms, issued_ms)) => time_ms - issued_ms,
            None => millis(now) - self.heard_ms(issued).filter(|heard_ms| *heard_ms > millis(clock.started()))?,
        };
        Some((age_ms.max(0) as u64).saturating_mul(1_000))
    }

    /// Each issue time, with the device's own clock when it was first heard. Whether that clock or the issuer's was wrong
    /// may show only after a restart, even if the two agreed.
    pub fn saved(&self, clock: &Clock) -> Vec<(Timestamp, Timestamp)> {
        self.0.iter().map(|(issued, heard_ms)| (*issued, Timestamp::from_unix_ms(clock.kept_ms() + heard_ms))).collect()
    }

    /// Takes back what [`Self::saved`] gave.
    pub fn restore(&mut self, saved: Vec<(Timestamp, Timestamp)>, clock: &Clock) {
        for (issued, heard) in saved {
            self.0.entry(issued).and_modify(|heard_ms| *heard_ms = clock.heard_ms(issued, heard).min(*heard_ms));
        }
    }
}
