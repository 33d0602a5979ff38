//! What a link may see of the node, and the little that it may change.

use std::collections::BTreeMap;

use super::{Allowance, Cuts};
use crate::node::Counters;
use crate::node::catalog::{Catalog, Class};
use crate::node::coverage::Ledger;
use crate::node::dues::Dues;
use crate::node::ending::Reading;
use crate::node::holding::{Holding, held_in, tagged};
use crate::node::mints::Mints;
use crate::node::partial::{PartialPayload, Stage};
use crate::node::plan::{Setbacks, Wanted};
use crate::offers::is_deliverable;
use crate::payload::PayloadId;
use crate::statement::{Release, Statement};
use crate::wire::fountain::Subscription;
use crate::wire::{Advert, Inventory};
use crate::{Uptime, Version};

/// The node as a link sees it: read-only.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub catalog: &'a Catalog,
    pub holdings: &'a BTreeMap<PayloadId, Holding>,
    /// The payloads to ask for, best first.
    pub wanted: &'a [Wanted],
    pub setbacks: &'a Setbacks,
    /// The edition of the fountain that a beam may send.
    pub fountain: Option<&'a super::OnAir>,
    /// What the node asks of wires, if it needs editions that it cannot sign.
    pub subscription: Option<Subscription>,
}

/// All that a link does to the node: it orders symbols to be minted, says which it expects, and counts.
pub struct Effects<'a> {
    pub mints: &'a mut Mints,
    pub dues: &'a mut Dues,
    pub counters: &'a mut Counters,
    pub ledger: Option<&'a mut Ledger>,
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
    pub fn met(&mut self, now: Uptime, view: View<'_>, advert: &Advert) {
        if advert.is_arrival() {
            self.counters.neighbours_met += 1;
            self.ledger.iter_mut().for_each(|ledger| ledger.count_passer(now, view.catalog, advert));
        }
    }
}

impl<'a> View<'a> {
    /// One bit for each entry of the page whose release has failed this device's check.
    pub fn rejected_on(&self, page: &Inventory) -> u64 {
        page.newest.iter().rev().fold(0, |bits, entry| bits << 1 | u64::from(self.setbacks.is_rejected(entry)))
    }

    /// One bit for each entry of the page whose class this device does not take.
    pub fn skipped_on(&self, page: &Inventory) -> u64 {
        let is_skipped = |id| self.catalog.classes.get(id).is_some_and(|class| !class.takes);
        page.newest.iter().rev().fold(0, |bits, (id, _)| bits << 1 | u64::from(is_skipped(id)))
    }

    /// Whether only an advert can draw some revocation, since the device has nothing to request that would bring it.
    pub fn needs_shortcut(&self) -> bool {
        self.catalog.classes.values().any(|class| class.work.needs_shortcut)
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

    pub fn wants_some_of(&self, release: &Release) -> bool {
        release.payloads().any(|spec| self.wanted.iter().any(|wanted| wanted.id == spec.id))
    }

    /// How far down its class's newest or staged release the payload comes. The first is what those who are up to date
    /// need next.
    pub fn rank(&self, id: PayloadId) -> usize {
        let newest = self.catalog.classes.values().filter_map(|class| class.newest.as_ref());
        let newest = newest.flat_map(|release| [release].into_iter().chain(release.staged()));
        newest.filter_map(|release| release.payloads().position(|spec| spec.id == id)).min().unwrap_or(usize::MAX)
    }

    /// If the payload is the start of a newest release's stream that is whole here: how many bytes that adds.
    pub fn outgrown_by(&self, id: PayloadId) -> Option<u64> {
        self.catalog.classes.values().find_map(|class| {
            let newest = class.newest.as_ref()?;
            let longer = newest.segments.last().filter(|it| it.id != id && self.is_whole(it.id))?;
            class.known_releases().find_map(|former| {
                let own = former.segments.last().filter(|own| own.id == id)?;
                Some(newest.log_len() - newest.offset_of(former.tip())?).filter(|added| own.len + added == longer.len)
            })
        })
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

    /// The releases that may bring an urgent version. A staged one is never needed for that, so it spends no reserve.
    fn releases(&self) -> impl Iterator<Item = &'a Release> {
        let Self { catalog, holdings, .. } = *self;
        catalog.classes.values().flat_map(|class| class.offered(&catalog.trust, holdings)).filter(|it| !it.is_staged())
    }

    /// Whether a signed release says that the payload leads to an urgent version.
    pub fn may_be_urgent(&self, id: PayloadId) -> bool {
        self.urgent_version(id) != Version::NONE
    }

    /// The payloads that [may be urgent](Self::may_be_urgent).
    pub fn urgent_payloads(&self) -> impl Iterator<Item = PayloadId> {
        self.releases().filter(|it| it.urgent != Version::NONE).flat_map(|it| it.payloads()).map(|spec| spec.id)
    }

    /// The newest urgent version that a signed release says it leads to.
    pub fn urgent_version(&self, id: PayloadId) -> Version {
        let naming = self.releases().filter(|it| it.urgent != Version::NONE && it.payloads().any(|spec| spec.id == id));
        naming.map(|release| release.urgent).max().unwrap_or_default()
    }
}

pub type Needy<'a> = (&'a Wanted, &'a PartialPayload);

/// The payloads that still need symbols, best first.
pub fn needy(view: View<'_>) -> impl Iterator<Item = Needy<'_>> {
    view.wanted.iter().filter_map(move |wanted| {
        let partial = view.partial(wanted.id).filter(|partial| partial.stage == Stage::Collecting)?;
        (0..partial.geometry.blocks).any(|block| partial.need(block) > 0).then_some((wanted, partial))
    })
}
