//! What a link may see of the node, and the little that it may change.

use std::collections::BTreeMap;

use crate::Version;
use crate::node::Counters;
use crate::node::catalog::Catalog;
use crate::node::gather::Gather;
use crate::node::holding::Holding;
use crate::node::mints::Mints;
use crate::node::plan::Wanted;
use crate::payload::PayloadId;

/// The node as a link sees it: read-only.
#[derive(Clone, Copy)]
#[expect(dead_code)]
pub struct View<'a> {
    pub catalog: &'a Catalog,
    pub holdings: &'a BTreeMap<PayloadId, Holding>,
    /// The payloads to ask for, best first.
    pub wanted: &'a [Wanted],
}

/// All that a link does to the node: it orders symbols to be minted, and it counts.
pub struct Effects<'a> {
    pub mints: &'a mut Mints,
    pub counters: &'a mut Counters,
}

impl<'a> View<'a> {
    /// The payload, if only part of it is here.
    #[expect(dead_code)]
    pub fn gather(&self, id: PayloadId) -> Option<&'a Gather> {
        self.holdings.get(&id)?.gather()
    }

    pub fn is_whole(&self, id: PayloadId) -> bool {
        self.holdings.get(&id).is_some_and(|holding| holding.gather().is_none())
    }

    /// Whether a signed release says that the payload leads to an urgent version.
    pub fn may_be_urgent(&self, id: PayloadId) -> bool {
        let mut releases = self.catalog.classes.values().flat_map(|class| class.releases());
        releases.any(|release| release.urgent != Version::NONE && release.payloads().any(|spec| spec.id == id))
    }
}
