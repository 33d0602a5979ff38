//! What the ends of a wire tell each other of their budgets and urgent versions, and which of them must search.

use std::cmp::Ordering;

use super::Peer;
use crate::Uptime;
use crate::node::catalog::Catalog;
use crate::node::link::tuning::LONGEST_SILENCE_US;
use crate::node::link::{Context, advert};
use crate::statement::{Head, Statement};
use crate::wire::{Advert, ClassFilter, Search, Synopsis};

/// About what a release's statement costs, with its part of a report.
const STATEMENT_BYTES: u64 = 400;
/// An end sends at most this many revocations on a guess that the peer has lost them. More would cost more than the
/// peer's inventory does.
const MAX_GUESSES: usize = 4;

impl Peer {
    pub(super) fn synopsis(&self) -> Option<Synopsis> {
        self.theirs.map(|(theirs, _)| theirs.synopsis)
    }

    /// Whether the peer needs a heartbeat, and has not been silent for so long that it must have gone.
    pub fn awaits_heartbeat(&self, now: Uptime) -> bool {
        self.theirs
            .is_some_and(|(theirs, at)| theirs.synopsis.awaits_heartbeat && now.since(at) < 2 * LONGEST_SILENCE_US)
    }

    pub(super) fn is_peer_holding_back(&self) -> bool {
        self.synopsis().is_some_and(|theirs| theirs.holds_back)
    }

    /// Whether either end's budget admits only what is urgent. Both ends pay for each frame.
    pub(super) fn is_held(&self) -> bool {
        self.own.holds_back || self.is_peer_holding_back()
    }

    /// Whether the ends know of different roots or urgent versions.
    pub(super) fn disagrees(&self) -> bool {
        self.synopsis().is_some_and(|theirs| theirs.urgent_digest != self.own.urgent_digest)
    }

    /// Whether they disagree although both know the newest of those versions, so that only an inventory can show why.
    pub(super) fn differs_below_newest(&self) -> bool {
        self.disagrees() && self.synopsis().is_some_and(|theirs| theirs.newest_urgent == self.own.newest_urgent)
    }

    /// Whether this end may lack an urgent version that the peer has. An end that is ahead says no, since it first
    /// brings the other level.
    pub(super) fn may_lack(&self) -> bool {
        let Some(theirs) = self.synopsis().filter(|_| self.disagrees()) else { return false };
        let by_sum = theirs.search.urgent_sum.map_or(Ordering::Equal, |sum| Some(sum).cmp(&self.own.search.urgent_sum));
        theirs.newest_urgent.cmp(&self.own.newest_urgent).then(by_sum).is_ge()
    }

    /// The few revocations since the ends last agreed, for a peer that has the newest and is searching for another.
    /// They went after the newest, so the end of a contact has probably cut them off.
    pub(super) fn probably_lost<'a>(&self, catalog: &'a Catalog, heard: &Advert) -> Vec<&'a Statement> {
        let is_searching = self.is_held() && self.differs_below_newest() && !self.may_lack();
        let is_called_for = is_searching && heard.lacking.is_empty() && heard.inventory.is_none();
        let since = self.agreed_urgent.filter(|_| is_called_for).into_iter();
        let is_older = |it: &&Statement| advert::lead_of(&it.head()).is_some_and(|(_, it)| it < self.own.newest_urgent);
        let lost = Vec::from_iter(since.flat_map(|since| advert::urgent_above(catalog, since)).filter(is_older));
        if lost.len() <= MAX_GUESSES { lost } else { Vec::new() }
    }

    /// The synopsis for a report, which has the sum only where that is of use.
    pub(super) fn synopsis_to_say(&self) -> Synopsis {
        let urgent_sum = self.own.search.urgent_sum.filter(|_| self.is_held() && self.differs_below_newest());
        Synopsis { search: Search { urgent_sum, ..self.own.search }, ..self.own }
    }

    /// The classes that both synopses cover.
    fn covered(&self) -> ClassFilter {
        let both = self.own.search.classes.zip(self.synopsis().and_then(|theirs| theirs.search.classes));
        let either = both.map(|(own, theirs)| ClassFilter(own.0 | theirs.0));
        either.filter(|either| *either != ClassFilter::NONE).unwrap_or(ClassFilter::ALL)
    }

    /// False for a release of a class that the synopses leave out.
    pub(super) fn is_covered(&self, head: &Head<'_>) -> bool {
        advert::lead_of(head).is_none_or(|(class, _)| self.covered().has(class))
    }

    /// Reads the own synopsis from the catalog. Returns whether its digest has changed.
    pub(super) fn read_synopsis(&mut self, cx: &Context<'_>) -> bool {
        self.read_for = self.covered();
        let (old, new) = (self.own, advert::synopsis_in(cx.view.catalog, self.read_for));
        let search = Search { classes: old.search.classes, ..new.search };
        self.own = Synopsis { holds_back: old.holds_back, search, ..new };
        old.urgent_digest != new.urgent_digest
    }

    /// Names the device's own classes once the reserve could not spare a statement for each of the others. A change of
    /// keys brings that many at once.
    pub(super) fn review_classes(&mut self, cx: &Context<'_>) {
        let classes = &cx.view.catalog.classes;
        let taken = || classes.iter().filter(|(_, class)| class.takes).map(|(id, _)| *id);
        let is_short = self.own.holds_back
            && !self.relays_all
            && cx.allowance.spare_bytes < (classes.len() - taken().count()) as u64 * STATEMENT_BYTES;
        let own = if is_short { ClassFilter::of(taken()) } else { ClassFilter::NONE };
        let theirs = self.synopsis().and_then(|theirs| theirs.search.classes).unwrap_or_default();
        self.owes_receipt |= own != self.own.search.classes.unwrap_or_default();
        self.own.search.classes = ([own, theirs] != [ClassFilter::NONE; 2]).then_some(own);
        if self.read_for != self.covered() {
            self.read_synopsis(cx);
        }
    }
}
