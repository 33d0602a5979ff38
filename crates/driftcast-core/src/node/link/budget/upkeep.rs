//! Which adverts upkeep pays for on a shared link whose budget holds ordinary data back.
//!
//! Most answer a neighbour that may know more. The rest are short beacons, without which two spent radios would each
//! wait for the other.

use std::collections::VecDeque;

use super::pursuit::{self, Pursuit};
use super::ration::Ration;
use crate::Uptime;
use crate::node::catalog::{Catalog, Class};
use crate::node::link::tuning::{LONGEST_NOTICE_US, SPENT_BEACON_US, Timing};
use crate::node::link::view::needy;
use crate::node::link::{Allowance, Traffic, View, advert};
use crate::wire::{Advert, Inventory};

/// A neighbour's digest draws the whole inventory this many times, since a page or its answer may be lost.
const SWEEPS: usize = 3;
/// A neighbour that has been away for this long is not looked for any more.
const LONGEST_PURSUIT_US: u64 = 3_600_000_000;
/// The digests of this many of the latest sweeps are remembered. A *sweep* is one sending of every page of the
/// inventory.
const KNOWN_SWEEPS: usize = 32;

/// What an advert has of the inventory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// A page, where that is worth its airtime.
    Usual,
    Brief,
    Page,
}

pub struct Upkeep {
    /// Whether a neighbour has been heard that may know more, since the last advert.
    owes_advert: bool,
    adverts: Ration,
    beacons: Ration,
    /// The digest of the urgent versions that the beacons last started afresh for.
    beaconed: [u8; 4],
    /// The digest of a neighbour that is owed every page, and those that the latest sweeps were for.
    to_sweep_for: Option<[u8; 4]>,
    swept_for: VecDeque<[u8; 4]>,
    /// How many pages are still to go without a pause.
    unswept: u64,
    pursuing: Pursuing,
}

/// When a shared link makes a [`Pursuit`]. Either side may have to find the other, so a holder makes one too.
#[derive(Default)]
struct Pursuing {
    /// Whether the device has learned of a revocation elsewhere. The next neighbour that differs probably lacks it.
    has_news: bool,
    pursuit: Pursuit,
    until: Uptime,
    /// What the device lacks of its best urgent payload.
    needed_bytes: u64,
    advertised_at: Uptime,
}

impl Upkeep {
    pub fn new() -> Self {
        let (owes_advert, beaconed, to_sweep_for, swept_for, unswept, pursuing) = Default::default();
        let (adverts, beacons) = (Ration::new(0, LONGEST_NOTICE_US), Ration::new(0, SPENT_BEACON_US));
        Self { owes_advert, adverts, beacons, beaconed, to_sweep_for, swept_for, unswept, pursuing }
    }

    pub fn hear(&mut self, now: Uptime, catalog: &Catalog, heard: &Advert) {
        let is_consistent = advert::is_consistent(catalog, heard);
        if is_consistent && advert::compose(catalog, [0; 2], 0).lacking.is_empty() {
            self.pursuing.until = Uptime(0);
        } else if !is_consistent && std::mem::take(&mut self.pursuing.has_news) {
            self.note_progress(now);
        }
        if !(is_consistent || advert::is_only_behind(catalog, heard)) {
            self.owes_advert = true;
            let is_explained = heard.inventory.as_ref().is_some_and(|page| is_behind(catalog, page));
            if !is_explained && self.swept_for.iter().filter(|digest| **digest == heard.digest).count() < SWEEPS {
                self.to_sweep_for = Some(heard.digest);
            }
        }
    }

    /// Starts the beacons afresh if the device knows of another root or urgent version.
    pub fn know(&mut self, now: Uptime, view: View<'_>, is_from_neighbour: bool) {
        self.pursuing.needed_bytes =
            needy(view).next().filter(|(wanted, _)| wanted.urgent).map_or(0, |(_, it)| it.needed_bytes());
        let digest = advert::synopsis(view.catalog).urgent_digest;
        if std::mem::replace(&mut self.beaconed, digest) != digest {
            self.beacons.reset();
            self.pursuing.has_news = !is_from_neighbour;
            if is_from_neighbour {
                self.note_progress(now);
            }
        }
    }

    /// Some of a revocation has come, so its holder is worth looking for again.
    pub fn note_progress(&mut self, now: Uptime) {
        (self.pursuing.pursuit, self.pursuing.until) = (Pursuit::default(), now + LONGEST_PURSUIT_US);
    }

    /// What pays for the next advert, if it has no urgent request of its own.
    pub fn payer(&self, allowance: Allowance) -> Traffic {
        Traffic::of(allowance.is_upkeep_scarce && self.is_pursuing(allowance))
    }

    fn is_pursuing(&self, allowance: Allowance) -> bool {
        let Pursuing { pursuit, until, needed_bytes, advertised_at, .. } = self.pursuing;
        advertised_at < until && pursuit.is_affordable(allowance, needed_bytes)
    }

    /// From when it may pay for an advert. The last of it is kept for answers. `None` unless the budget holds back.
    #[inline]
    pub fn free_at(&self, allowance: Allowance) -> Option<Uptime> {
        allowance.upkeep_bytes?;
        let beacon_at = if self.unswept > 0 { Uptime(0) } else { self.beacons.free_at() };
        let upkeep_at = match self.owes_advert {
            true if allowance.is_upkeep_scarce => Some(self.beacons.free_at().min(self.adverts.free_at())),
            true => Some(beacon_at.min(self.adverts.free_at())),
            false => (!allowance.is_upkeep_scarce).then_some(beacon_at),
        };
        let pursuit_at = self.is_pursuing(allowance).then_some(self.pursuing.advertised_at + pursuit::PAUSE_US);
        upkeep_at.into_iter().chain(pursuit_at).min()
    }

    /// The advert that it would pay for now, if any. A device that knows nothing urgent lets its beacon's turn pass.
    pub fn offer(&mut self, now: Uptime, allowance: Allowance, catalog: &Catalog, timing: &Timing) -> Option<Detail> {
        self.free_at(allowance).filter(|at| *at <= now)?;
        if self.owes_advert || self.unswept > 0 {
            return Some(Detail::Page);
        }
        if !advert::knows_pressing(catalog) {
            self.beacons.spend(now, timing);
            self.pursuing.until = Uptime(0);
            return None;
        }
        Some(Detail::Brief)
    }

    /// Counts the advert that was offered. Returns whether another page should follow at once.
    pub fn spend(&mut self, now: Uptime, len: usize, catalog: &Catalog, timing: &Timing) -> bool {
        self.pursuing.advertised_at = now;
        self.pursuing.pursuit.spend(len + timing.config.frame_overhead);
        let is_answer = std::mem::take(&mut self.owes_advert) && self.adverts.free_at() <= now;
        if is_answer {
            self.adverts.spend(now, timing);
        } else if self.beacons.free_at() <= now {
            self.beacons.spend(now, timing);
        }
        if let Some(digest) = self.to_sweep_for.take_if(|_| self.unswept == 0) {
            self.swept_for.truncate(KNOWN_SWEEPS - 1);
            self.swept_for.push_front(digest);
            self.unswept = advert::pages(catalog, timing.config.mtu);
        }
        self.unswept = self.unswept.saturating_sub(1);
        self.unswept > 0
    }
}

/// Whether a page lists an older release and no newer one, which is reason enough for a different digest.
fn is_behind(catalog: &Catalog, page: &Inventory) -> bool {
    let orders = || {
        page.newest.iter().map(|(id, version)| Some(*version).cmp(&catalog.classes.get(id).map(Class::newest_version)))
    };
    orders().any(|order| order.is_lt()) && orders().all(|order| order.is_le())
}
