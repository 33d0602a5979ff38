//! How old releases and heartbeats are, although the issuer's clock may have been fast when it dated them.

use std::collections::BTreeMap;

use super::clock::{Clock, JITTER_MS, SKEW_MS, millis};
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

    /// The issue times that came early by the device's own clock, each with that clock's reading. Whether the device's
    /// clock or the issuer's was wrong may show only after a restart.
    pub fn early(&self, clock: &Clock) -> Vec<(Timestamp, Timestamp)> {
        let heard =
            self.0.iter().map(|(issued, heard_ms)| (*issued, Timestamp::from_unix_ms(clock.kept_ms() + heard_ms)));
        heard.filter(|(issued, heard)| issued.unix_ms() > heard.unix_ms() + JITTER_MS).collect()
    }

    /// Takes back what [`Self::early`] gave.
    pub fn restore(&mut self, early: Vec<(Timestamp, Timestamp)>, clock: &Clock) {
        for (issued, heard) in early {
            self.0.entry(issued).and_modify(|heard_ms| *heard_ms = (heard.unix_ms() - clock.kept_ms()).min(*heard_ms));
        }
    }
}
