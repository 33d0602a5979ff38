//! What a link may see of the node, and the little that it may change.

use std::collections::BTreeMap;

use super::{Allowance, Cuts};
use crate::node::Counters;
use crate::node::catalog::{Catalog, Class};
use crate::node::ending::Reading;
use crate::node::holding::{Holding, held_in, tagged};
use crate::node::mints::Mints;
use crate::node::partial::PartialPayload;
use crate::node::plan::Wanted;
use crate::offers::is_deliverable;
use crate::payload::PayloadId;
use crate::statement::{Release, Statement};
use crate::wire::{Advert, Inventory};
use crate::{ClassId, Uptime, Version};

/// The node as a link sees it: read-only.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub catalog: &'a Catalog,
    pub holdings: &'a BTreeMap<PayloadId, Holding>,
    /// The payloads to ask for, best first.
    pub wanted: &'a [Wanted],
    /// The edition of the fountain that a beam may send.
    pub fountain: Option<&'a super::OnAir>,
}

/// All that a link does to the node: it orders symbols to be minted, and it counts.
pub struct Effects<'a> {
    pub mints: &'a mut Mints,
    pub counters: &'a mut Counters,
}

/// One call of a two-way link.
pub struct Context<'a> {
    pub now: Uptime,
    pub view: View<'a>,
    pub effects: Effects<'a>,
    pub allowance: Allowance,
    /// Present if a stream may write several frames.
    pub cuts: Option<&'a mut Cuts>,
}

impl Effects<'_> {
    /// A neighbour has come within range.
    pub fn met(&mut self, view: View<'_>, advert: &Advert) {
        if !advert.is_arrival() {
            return;
        }
        let gives_all = advert.inventory.as_ref().is_some_and(|page| page.given().count() == page.newest.len());
        self.counters.neighbours_met += 1;
        self.counters.neighbours_current += u64::from(advert.digest == view.catalog.digest && gives_all);
        let Some(page) = advert.inventory.as_ref().filter(|page| !view.may_be_of_other_fleet(page)) else { return };
        for (id, class) in view.catalog.classes.iter().filter(|(id, _)| page.covers(**id)) {
            if let Some(newest) = class.newest.as_ref().filter(|newest| !newest.retires) {
                let coverage = self.counters.coverage.entry(class.name.clone()).or_default();
                coverage.met += 1;
                coverage.current += u64::from(page.given().any(|given| given.0 == *id && given.1 >= newest.version));
            }
        }
    }
}

impl<'a> View<'a> {
    /// An advert does not name its fleet. One that lists a release which is known here is of this fleet, and one that
    /// lists only older versions counts as behind. One that lists an unheard-of newer version and nothing known is left out.
    fn may_be_of_other_fleet(&self, page: &Inventory) -> bool {
        let is_known = |(id, version): &(ClassId, Version)| {
            self.catalog.classes.get(id).is_some_and(|it| it.known_releases().any(|it| it.version == *version))
        };
        let before_epoch = Version::new(self.catalog.trust.epoch(), 0);
        let is_ahead = |(id, version): &(ClassId, Version)| {
            *version > self.catalog.classes.get(id).map_or(before_epoch, Class::newest_version)
        };
        page.newest.iter().any(is_ahead) && !page.newest.iter().any(is_known)
    }

    /// The payload that a request names.
    pub fn tagged(&self, tag: [u8; 4]) -> Option<&'a Holding> {
        self.holdings.range(tagged(&tag)).next().map(|(_, holding)| holding)
    }

    /// The payload, if only part of it is here.
    pub fn partial(&self, id: PayloadId) -> Option<&'a PartialPayload> {
        self.holdings.get(&id)?.partial()
    }

    /// Whether a capsule seems to have brought all that is lacking of the payload, and one read will tell.
    pub fn is_being_checked(&self, id: PayloadId) -> bool {
        let is_read = |holding: &Holding| matches!(holding.ending, Reading::Running) && holding.partial().is_some();
        self.holdings.get(&id).is_some_and(is_read)
    }

    pub fn is_whole(&self, id: PayloadId) -> bool {
        self.holdings.get(&id).is_some_and(|holding| holding.partial().is_none())
    }

    /// How far down its class's newest release the payload comes. The first is what those who are up to date need next.
    pub fn rank(&self, id: PayloadId) -> usize {
        let newest = self.catalog.classes.values().filter_map(|class| class.newest.as_ref());
        newest.filter_map(|release| release.payloads().position(|spec| spec.id == id)).min().unwrap_or(usize::MAX)
    }

    /// The release's urgent version, once what its holders would need next is whole here.
    pub fn deliverable_urgent(&self, statement: &Statement) -> Version {
        let release = self.releases().find(|release| release.statement() == statement);
        release
            .filter(|release| is_deliverable(release, held_in(self.holdings)))
            .map_or(Version::NONE, |release| release.urgent)
    }

    /// See [`Class::stand_in`].
    pub fn stand_in(&self, class: &'a Class) -> Option<&'a Release> {
        class.stand_in(&self.catalog.trust, self.holdings)
    }

    fn releases(&self) -> impl Iterator<Item = &'a Release> {
        let classes = self.catalog.classes.values();
        classes.flat_map(|class| class.releases().chain(class.shortcut()).chain(self.stand_in(class)))
    }

    /// Whether a signed release says that the payload leads to an urgent version.
    pub fn may_be_urgent(&self, id: PayloadId) -> bool {
        self.urgent_version(id) != Version::NONE
    }

    /// The newest urgent version that a signed release says it leads to.
    pub fn urgent_version(&self, id: PayloadId) -> Version {
        let naming = self.releases().filter(|it| it.urgent != Version::NONE && it.payloads().any(|spec| spec.id == id));
        naming.map(|release| release.urgent).max().unwrap_or_default()
    }
}
