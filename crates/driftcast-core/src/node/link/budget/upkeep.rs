//! Which adverts upkeep pays for on a shared link whose budget holds ordinary data back.
//!
//! Most answer a neighbour that may know more. The rest are short beacons, without which two spent radios would each
//! wait for the other.

use std::collections::VecDeque;

use super::ration::Ration;
use crate::Uptime;
use crate::node::catalog::Catalog;
use crate::node::link::tuning::{LONGEST_NOTICE_US, SPENT_BEACON_US, Timing};
use crate::node::link::{Allowance, advert};
use crate::wire::Advert;

/// A neighbour's digest draws the whole inventory this many times, since a page or its answer may be lost.
const SWEEPS: usize = 3;
/// So many sweeps are remembered.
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
}

impl Upkeep {
    pub fn new() -> Self {
        let (owes_advert, beaconed, to_sweep_for, swept_for, unswept) = Default::default();
        let (adverts, beacons) = (Ration::new(0, LONGEST_NOTICE_US), Ration::new(0, SPENT_BEACON_US));
        Self { owes_advert, adverts, beacons, beaconed, to_sweep_for, swept_for, unswept }
    }

    pub fn hear(&mut self, catalog: &Catalog, heard: &Advert) {
        if !(advert::is_consistent(catalog, heard) || advert::is_only_behind(catalog, heard)) {
            self.owes_advert = true;
            if self.swept_for.iter().filter(|digest| **digest == heard.digest).count() < SWEEPS {
                self.to_sweep_for = Some(heard.digest);
            }
        }
    }

    /// Starts the beacons afresh if the device knows of another root or urgent version.
    pub fn know(&mut self, catalog: &Catalog) {
        let digest = advert::standing(catalog).urgent_digest;
        if std::mem::replace(&mut self.beaconed, digest) != digest {
            self.beacons.reset();
        }
    }

    /// From when it may pay for an advert. The last of it is kept for answers. `None` unless the budget holds back.
    #[inline]
    pub fn free_at(&self, allowance: Allowance) -> Option<Uptime> {
        allowance.upkeep_bytes?;
        let beacon_at = if self.unswept > 0 { Uptime(0) } else { self.beacons.free_at() };
        match self.owes_advert {
            true if allowance.is_upkeep_scarce => Some(self.beacons.free_at().min(self.adverts.free_at())),
            true => Some(beacon_at.min(self.adverts.free_at())),
            false => (!allowance.is_upkeep_scarce).then_some(beacon_at),
        }
    }

    /// The advert that it would pay for now, if any. A device that knows nothing urgent lets its beacon's turn pass.
    pub fn offer(&mut self, now: Uptime, allowance: Allowance, catalog: &Catalog, timing: &Timing) -> Option<Detail> {
        self.free_at(allowance).filter(|at| *at <= now)?;
        if self.owes_advert || self.unswept > 0 {
            return Some(Detail::Page);
        }
        if !advert::knows_pressing(catalog) {
            self.beacons.spend(now, timing);
            return None;
        }
        Some(Detail::Brief)
    }

    /// Counts the advert that was offered. Returns whether another page should follow at once.
    pub fn spend(&mut self, now: Uptime, catalog: &Catalog, timing: &Timing) -> bool {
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
