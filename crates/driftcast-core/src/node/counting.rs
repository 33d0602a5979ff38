//! How a driver has a node count the devices that have each release, and how a device tells what it lacks.

use std::collections::BTreeMap;

use super::Node;
use super::coverage::{Claim, Coverage, Digests, Gaps, Ledger};
use super::link::synopsis;
use crate::Now;

impl Node {
    /// From now on, counts the devices that have each recent release. An issuer's node never does.
    ///
    /// It is off until then, since the counts take memory and a gateway asks each guest one question. Turn it on where
    /// something can read them, as the daemon does with its API. See `journal/coverage.md`.
    pub fn start_counting(&mut self, now: Now) {
        if !self.is_issuers() {
            self.state.ledger.get_or_insert_with(|| Box::new(Ledger::new(now.uptime)));
            self.follow_releases(now);
            self.noted.note_news(&Default::default());
        }
    }

    /// What a [`Claim`] is read against. `None` unless the node is counting.
    pub fn digests(&self) -> Option<&Digests> {
        self.state.ledger.as_ref().map(|ledger| &ledger.digests)
    }

    /// Says how many guests make each claim. Call it every second.
    pub fn count_guests(&mut self, now: Now, claims: &BTreeMap<Claim, u32>) {
        self.state.ledger.iter_mut().for_each(|ledger| ledger.count_guests(now.uptime, claims));
    }

    /// What has been counted, with these as the present guests. `None` unless the node is counting.
    pub fn coverage(&self, now: Now, claims: &BTreeMap<Claim, u32>) -> Option<Coverage> {
        Some(self.state.ledger.as_ref()?.coverage(now.uptime, self.time_ms(now), &self.state.catalog, claims))
    }

    /// The classes that the device takes, and whose newest known release is not active or has a stage that it is in.
    /// An issuer's node tells only what it is.
    pub fn gaps(&self) -> Gaps {
        let sources = self.state.for_status();
        Gaps::new(sources.catalog, sources.setbacks, sources.config.classes.is_some())
    }

    fn time_ms(&self, now: Now) -> Option<i64> {
        let mut clock = self.state.for_status().clock;
        clock.observe(now);
        clock.time_ms(super::clock::millis(now.uptime))
    }

    pub(super) fn follow_releases(&mut self, now: Now) {
        let Some(mut ledger) = self.state.ledger.take() else { return };
        let (catalog, time_ms) = (&self.state.catalog, self.time_ms(now));
        ledger.follow(catalog, (self.digest(), synopsis(catalog).urgent_digest), now.uptime, time_ms);
        self.state.ledger = Some(ledger);
    }
}
