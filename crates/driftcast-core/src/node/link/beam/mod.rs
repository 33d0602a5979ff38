//! The sending end of a one-way link: a data carousel.
//!
//! Its [schedule] gives each payload and statement a [track] with a share of the airtime.
//! It takes one frame at a time from the track whose [turn](turns) it is.

mod checkpoints;
mod cycle;
mod demand;
mod fountain;
mod heartbeats;
mod item;
mod ladder;
mod plain;
mod ranking;
mod reservations;
mod rides;
mod rotation;
mod schedule;
mod shards;
mod shares;
mod shortcuts;
mod takeover;
mod thin;
mod track;
mod turns;
mod unit;
mod urgency;

use std::sync::Arc;

use fastrand::Rng;

use self::demand::Terms;
pub use self::fountain::{FountainShape, LONGEST_GAP_US, OnAir};
use self::item::Item;
use self::reservations::Reservation;
use self::rides::Calm;
use self::track::{Site, Track};
use self::turns::{Bid, Turns};
use super::fair::Flow;
use super::{Allowance, Effects, LinkConfig, LinkId, Listeners, Traffic, View};
use crate::payload::{PayloadId, Subtree};
use crate::statement::{Kind, Statement};
use crate::{Uptime, Version};

/// A statement that has no symbols is followed no sooner than this, even if the beam has nothing else.
const STATEMENT_US: u64 = 250_000;

/// An item on the beam, with its track and its place in the queue.
struct Programme {
    item: Item,
    track: Track,
    flow: Flow,
    rests_until: Uptime,
    sent_bytes: u64,
    /// The urgent version whose share of a spent budget it may use.
    urgent: Version,
    reservation: Reservation,
    /// Whether it has waited for its first symbols since the beam came up.
    is_opening: bool,
}

impl Programme {
    fn is_root(&self) -> bool {
        self.item.statement.head().kind == Kind::Root
    }

    /// When it next has something to send.
    fn due_at(&self, allowed: Traffic, is_paid_for: impl Fn(&Self) -> bool) -> Option<Uptime> {
        match self.item.traffic >= allowed {
            true if self.track.goes_next() => Some(Uptime(0)),
            is_allowed => (is_allowed && is_paid_for(self) && self.track.is_ready()).then_some(self.rests_until),
        }
    }
}

pub struct Carousel {
    site: Site,
    programmes: Vec<Programme>,
    turns: Turns,
    calm: Calm,
    is_stale: bool,
    is_new: bool,
    allowance: Allowance,
    listeners: Listeners,
}

impl Carousel {
    pub fn new(link: LinkId, config: LinkConfig, seed: u64) -> Self {
        Self {
            site: Site { link, config, rng: Rng::with_seed(seed) },
            programmes: Vec::new(),
            turns: Turns::default(),
            calm: Calm::default(),
            is_stale: true,
            is_new: true,
            allowance: Allowance::UNLIMITED,
            listeners: Listeners::default(),
        }
    }

    pub fn allow(&mut self, allowance: Allowance) {
        let held_back = self.holds_back();
        self.allowance = allowance;
        self.is_stale |= self.holds_back() != held_back;
    }

    /// Whether the link's budget holds ordinary data back.
    fn holds_back(&self) -> bool {
        self.allowance.upkeep_bytes.is_some()
    }

    pub fn serve(&mut self, listeners: Listeners) {
        (self.listeners, self.is_stale) = (listeners, true);
    }

    pub fn stir(&mut self) {
        self.is_stale = true;
    }

    pub fn minted(&mut self, id: PayloadId, subtree: &Arc<Subtree>) {
        for Programme { item, track, flow, is_opening, .. } in &mut self.programmes {
            track.minted(id, subtree);
            // Tracks whose turns went by while they waited would all be due, and go in the same order in every pass.
            if item.payload.is_some_and(|spec| spec.id == id) && std::mem::take(is_opening) {
                *flow = self.turns.renewed(item.is_fast, *flow);
            }
        }
    }

    /// `allowed` is the least traffic that the link's budget has room for.
    pub fn send_at(&self, allowed: Traffic) -> Option<Uptime> {
        if self.is_stale {
            return Some(Uptime(0));
        }
        let is_paid_for = reservations::judge(&self.programmes, self.allowance, self.site.config);
        self.programmes.iter().filter_map(|programme| programme.due_at(allowed, &is_paid_for)).min()
    }

    /// Replaces `out` with the next frame if there is one, and says what it is for.
    pub fn poll(
        &mut self,
        view: View<'_>,
        effects: &mut Effects<'_>,
        now: Uptime,
        allowed: Traffic,
        out: &mut Vec<u8>,
    ) -> Traffic {
        if std::mem::take(&mut self.is_stale) {
            self.reschedule(view, effects);
        }
        out.clear();
        let config = self.site.config;
        reservations::grant(&mut self.programmes, self.allowance, &config);
        let is_paid_for = reservations::judge(&self.programmes, self.allowance, config);
        let due = self.bids(|programme| programme.due_at(allowed, &is_paid_for).is_some_and(|at| at <= now));
        let begun = due.iter().filter(|bid| self.programmes[bid.place].track.goes_next());
        let begun = begun.max_by_key(|bid| self.programmes[bid.place].item.precedence());
        let Some(bid) = begun.or_else(|| self.turns.next(&due)) else { return allowed };
        *out = self.programmes[bid.place].track.next_frame(view, effects).unwrap_or_default();
        let is_carrier = self.programmes[bid.place].item.rider_bytes > 0;
        if let Some(Programme { track: Track::Shards(shards), .. }) =
            self.programmes.iter_mut().find(|it| it.item.rides)
            && self.calm.allows(&shards.offer, now)
            && is_carrier
        {
            shards.ride(out, config.mtu, effects.counters);
        }
        let Programme { item, track, flow, rests_until, sent_bytes, reservation, .. } = &mut self.programmes[bid.place];
        if item.payload.is_none() && matches!(track, Track::Plain(_)) && !bid.is_in_cycle {
            *rests_until = now + STATEMENT_US / (item.before.len() as u64 + 1);
        }
        let cost_bytes = out.len() + config.frame_overhead;
        reservation.spend(cost_bytes as u64);
        *sent_bytes += cost_bytes as u64;
        self.is_stale |= item.until_bytes.is_some_and(|bytes| *sent_bytes >= bytes);
        *flow = self.turns.charge(&due, bid, cost_bytes as f64);
        item.traffic
    }

    fn bids(&self, is_due: impl Fn(&Programme) -> bool) -> Vec<Bid> {
        let bid = |(place, Programme { item, track, flow, .. }): (usize, &Programme)| Bid {
            place,
            flow: *flow,
            share: item.share,
            is_fast: item.is_fast,
            is_in_cycle: track.is_in_cycle(),
            goes_next: track.goes_next(),
        };
        self.programmes.iter().enumerate().filter(|(_, programme)| is_due(programme)).map(bid).collect()
    }

    fn reschedule(&mut self, view: View<'_>, effects: &mut Effects<'_>) {
        let mut old = std::mem::take(&mut self.programmes);
        let known = old.iter().map(|programme| programme.item.statement.clone()).collect();
        let sent = Vec::from_iter(old.iter().map(|programme| (&programme.item, programme.sent_bytes)));
        let terms = Terms { holds_back: self.holds_back(), listeners: self.listeners, sent: &sent };
        for item in schedule::schedule(view, &self.site.config, terms) {
            let kept = old.iter().position(|it| it.item.is_like(&item)).map(|place| old.swap_remove(place));
            let programme = self.programme(item, kept, view, effects);
            effects.counters.refused.too_large_for_link += u64::from(programme.is_none());
            self.programmes.extend(programme);
        }
        // Nothing is of use without the roots.
        let root = Version::new(view.catalog.trust.epoch(), 0);
        let newest = self.programmes.iter().map(|programme| programme.urgent).fold(root, Version::max);
        let roots = self.programmes.iter_mut().filter(|programme| programme.is_root());
        roots.for_each(|programme| programme.urgent = newest);
        self.announce(known, effects);
    }

    /// Sends each urgent statement that is not `known` in the next frames.
    ///
    /// A beam that has just come up knows none. It sends only one, so that short passes add up, and meanwhile symbols are
    /// minted. Otherwise whichever is quickest to mint would always be first.
    fn announce(&mut self, mut known: Vec<Statement>, effects: &mut Effects<'_>) {
        if std::mem::take(&mut self.is_new) {
            let (all, urgent) = (self.bids(|_| true), self.bids(|it| it.item.traffic == Traffic::Urgent));
            let newest = urgent.iter().rev().max_by_key(|bid| self.programmes[bid.place].item.precedence());
            if let Some(bid) = newest.or_else(|| self.turns.next(&all)) {
                let Programme { track, flow, .. } = &mut self.programmes[bid.place];
                // If its track paid for this, the symbols would be last in every pass.
                let costs =
                    track.announce(effects.counters).into_iter().map(|len| len + self.site.config.frame_overhead);
                flow.prolong(-(costs.sum::<usize>() as f64));
            }
            return;
        }
        for Programme { item, track, flow, .. } in &mut self.programmes {
            if item.traffic == Traffic::Urgent && !known.contains(&item.statement) {
                known.push(item.statement.clone());
                track.announce(effects.counters);
                *flow = Flow::default();
            }
        }
    }

    /// `None` if the item does not fit the link's frames.
    fn programme(
        &mut self,
        item: Item,
        kept: Option<Programme>,
        view: View<'_>,
        effects: &mut Effects<'_>,
    ) -> Option<Programme> {
        let urgent = view.deliverable_urgent(&item.statement);
        let is_same_need = |kept: &&Programme| kept.urgent == urgent && kept.item.traffic == item.traffic;
        let reservation = kept.as_ref().filter(is_same_need).map_or_else(Reservation::default, |kept| kept.reservation);
        let flow = kept.as_ref().filter(|kept| kept.item.is_fast == item.is_fast).map(|kept| kept.flow);
        let (rests_until, sent_bytes) = kept.as_ref().map_or((Uptime(0), 0), |it| (it.rests_until, it.sent_bytes));
        let was_opening = kept.as_ref().map_or(self.is_new, |kept| kept.is_opening);
        let track = Track::new(&item, kept.map(|kept| kept.track), &mut self.site, view, effects)?;
        // A new track starts at a random point, as if it had been on the beam for some time. Otherwise all that join together
        // would have a cycle each before any other had its next, and every pass of a satellite would begin alike.
        let at_random = || self.turns.owing(item.is_fast, self.site.rng.f64() * track.cycle_bytes() as f64);
        let flow = flow.unwrap_or_else(at_random);
        let is_opening = was_opening && !track.is_ready();
        Some(Programme { item, track, flow, rests_until, sent_bytes, urgent, reservation, is_opening })
    }
}
