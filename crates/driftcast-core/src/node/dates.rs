//! How old a class's releases are, although the issuer's clock may have been fast when it dated them.

use std::collections::BTreeMap;

use super::clock::{Clock, SKEW_MS};
use crate::{Timestamp, Uptime};

/// For each issue time among a class's releases, when it was first heard. A release is at least as old as that, and one
/// that came before its own date stays misdated after the date has passed.
#[derive(Debug, Default)]
pub struct Dates(BTreeMap<Timestamp, Heard>);

#[derive(Clone, Copy, Debug)]
struct Heard {
    /// In this run. What was stored counts as heard at the start.
    at: Uptime,
    /// How long before its date it came, as far as earlier runs found.
    early_ms: i64,
}

impl Dates {
    pub fn hear(&mut self, issued: Timestamp, now: Uptime) {
        self.0.entry(issued).or_insert(Heard { at: now, early_ms: 0 });
    }

    pub fn retain(&mut self, is_held: impl Fn(Timestamp) -> bool) {
        self.0.retain(|issued, _| is_held(*issued));
    }

    /// Whether a release with this issue time was signed after the node started.
    pub fn is_fresh(&self, issued: Timestamp, clock: &Clock) -> bool {
        self.0.get(&issued).is_some_and(|heard| clock.is_fresh(issued, heard.at))
    }

    /// The latest that a release can have been issued, or `None` if its date is plainly wrong.
    pub fn issued_ms(&self, issued: Timestamp, clock: &Clock) -> Option<i64> {
        let early_ms = self.early_ms(issued, clock);
        (early_ms <= SKEW_MS).then(|| issued.unix_ms() - early_ms)
    }

    fn early_ms(&self, issued: Timestamp, clock: &Clock) -> i64 {
        let Some(heard) = self.0.get(&issued) else { return 0 };
        clock.time_ms(heard.at).map_or(0, |heard_ms| issued.unix_ms() - heard_ms).max(heard.early_ms)
    }

    /// The issue times that came early, and by how many milliseconds, to be given to [`Self::restore`].
    pub fn saved(&self, clock: &Clock) -> Vec<(Timestamp, u32)> {
        let early = |issued: &Timestamp| (*issued, self.early_ms(*issued, clock).try_into().unwrap_or(u32::MAX));
        self.0.keys().map(early).filter(|(_, early_ms)| *early_ms > 0).collect()
    }

    pub fn restore(&mut self, saved: Vec<(Timestamp, u32)>) {
        for (issued, early_ms) in saved {
            self.0.entry(issued).and_modify(|heard| heard.early_ms = early_ms.into());
        }
    }
}
