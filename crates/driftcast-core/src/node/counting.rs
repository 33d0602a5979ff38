//! How a driver has a node count the devices that have each release, and how a device tells what it lacks.

use std::collections::BTreeMap;

use super::Node;
use super::coverage::{Claim, Coverage, Digests, Gap, Gaps, Ledger};
use super::link::{needy, synopsis};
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
        Some(self.state.ledger.as_ref()?.coverage(now.uptime, &self.state.catalog, claims))
    }

    /// The classes that the device takes, and whose newest known release is not active or has a stage that it is in.
    pub fn gaps(&self) -> Gaps {
        let sources = self.state.for_status();
        let gaps = sources.catalog.classes.values().filter_map(|class| {
            Some((Gap::of_class(class, sources.setbacks)?, class.lacks_urgent(class.newest.as_ref()?.urgent)))
        });
        Gaps::new(gaps.collect())
    }

    /// Whether the device is at work on a release, and needs no more symbols for any.
    pub fn is_finishing(&mut self) -> bool {
        let view = self.state.for_links().0;
        let is_at_work = !view.wanted.is_empty() || view.catalog.classes.values().any(|class| class.work.busy);
        is_at_work && !needy(view).any(|(wanted, _)| !view.is_being_checked(wanted.id))
    }

    pub(super) fn follow_releases(&mut self, now: Now) {
        let Some(mut ledger) = self.state.ledger.take() else { return };
        let (catalog, mut clock) = (&self.state.catalog, self.state.for_status().clock);
        clock.observe(now);
        let time_ms = clock.time_ms(super::clock::millis(now.uptime));
        ledger.follow(catalog, (self.digest(), synopsis(catalog).urgent_digest), now.uptime, time_ms);
        self.state.ledger = Some(ledger);
    }
}
