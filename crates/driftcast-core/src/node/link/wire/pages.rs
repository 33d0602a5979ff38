//! Which page of its inventory a wire sends next. No contact may start in the same way as the last.

use std::collections::BTreeSet;

use fastrand::Rng;

use crate::node::catalog::{Catalog, Class};
use crate::node::link::{View, advert};
use crate::payload::PayloadId;
use crate::wire::{Advert, Inventory};

/// A peer state, the rest of an advert and one request take at most about this much.
const OTHER_PARTS_BYTES: usize = 140;

pub struct Pages {
    /// The last that went in turn.
    last: u64,
    /// Pages on which the peer has shown newer releases. They go first.
    behind: BTreeSet<u64>,
    /// How many are still to go without a pause.
    unswept: u64,
    has_met: bool,
}

/// What [`advert::page`] may take half of.
fn room(mtu: usize) -> usize {
    (mtu * 3 / 4).min(2 * (mtu - OTHER_PARTS_BYTES))
}

impl Pages {
    pub fn new(rng: &mut Rng) -> Self {
        Self { last: rng.u32(..).into(), behind: BTreeSet::new(), unswept: 0, has_met: false }
    }

    /// A contact may last only a few round trips, so ends that meet and disagree send all their pages, if they may.
    pub fn hear(&mut self, catalog: &Catalog, heard: &Advert, mtu: usize, may_sweep: bool) {
        let is_first = !std::mem::replace(&mut self.has_met, true);
        if heard.digest == catalog.digest {
            self.behind.clear();
            return self.stop();
        }
        self.behind.extend(heard.inventory.iter().flat_map(|page| advert::pages_behind(catalog, page, room(mtu))));
        if is_first && may_sweep {
            // One has gone with the greeting, or goes with the reply.
            self.unswept = advert::pages(catalog, room(mtu)) - 1;
        }
    }

    /// Has every page sent without a pause. The contact may end first, so each sweep starts elsewhere.
    pub fn sweep(&mut self, catalog: &Catalog, mtu: usize, rng: &mut Rng) {
        (self.last, self.unswept) = (rng.u32(..).into(), advert::pages(catalog, room(mtu)));
    }

    /// Has the page go next whose class names the payload.
    pub fn turn_to(&mut self, catalog: &Catalog, id: PayloadId, mtu: usize) {
        let names = |class: &Class| class.releases().any(|release| release.payloads().any(|spec| spec.id == id));
        let classes = catalog.classes.iter().filter(|(_, class)| names(class));
        self.behind = classes.map(|(class, _)| advert::page_of(catalog, *class, room(mtu))).collect();
    }

    pub fn stop(&mut self) {
        self.unswept = 0;
    }

    pub fn is_sweeping(&self) -> bool {
        self.unswept > 0
    }

    pub fn take(&mut self, view: View<'_>, mtu: usize) -> Inventory {
        let count = advert::pages(view.catalog, room(mtu));
        // A sweep comes to them soon enough.
        let number = self.behind.first().copied().filter(|_| !self.is_sweeping()).unwrap_or_else(|| {
            (self.last, self.unswept) = (self.last + 1, self.unswept.saturating_sub(1));
            self.last % count
        });
        self.behind.remove(&number);
        advert::page(view, room(mtu), number)
    }
}
