//! What a node still waits for. A driver that can choose among peers judges them by it.

use std::collections::BTreeMap;

use super::budget::admission::{Admission, Verdict};
use super::view::needy;
use super::{Allowance, LinkId};
use crate::node::Node;
use crate::node::catalog::Class;
use crate::{ClassId, ClassName, Uptime, Version};

impl Node {
    /// The age of the issuer's newest heartbeat, or the time since it came if the clocks do not tell more. It is
    /// `u64::MAX` if there is none, or if it was stored and nothing has timed the stop.
    pub fn heartbeat_age_us(&self, now: Uptime) -> u64 {
        let sources = self.state.for_status();
        let dates = &sources.catalog.heartbeat_dates;
        self.heartbeat().and_then(|it| dates.least_age_us(it.time, &sources.clock, now)).unwrap_or(u64::MAX)
    }

    /// How many of the device's classes have a version in the heartbeat whose release has not come.
    pub fn lacked_releases(&self) -> u64 {
        let Some(heartbeat) = self.heartbeat() else { return 0 };
        let is_behind = |class: &&Class| {
            let listed = heartbeat.version_of(class.name.id()).unwrap_or_else(|| heartbeat.least_of(&class.name));
            class.takes && listed > class.newest_version().max(class.active_version())
        };
        self.state.catalog.classes.values().filter(is_behind).count() as u64
    }

    /// Whether the peer of a wire has shown that it knows the same releases as this node.
    pub fn is_level_on(&self, link: LinkId) -> bool {
        let wire = self.links.get(link.0 as usize).and_then(|link| link.as_ref()?.wire());
        wire.is_some_and(|peer| peer.knows_the_same(self.state.catalog.digest))
    }

    /// Whether it knows this release of a class, or a later one.
    pub fn knows(&self, class: ClassId, version: Version) -> bool {
        self.state.catalog.classes.get(&class).is_some_and(|class| class.newest_version() >= version)
    }

    /// The urgent and the routine bytes that each class still needs, for its newest release or a revocation before that,
    /// whether the device takes or relays it.
    pub fn needs(&mut self) -> BTreeMap<ClassName, [u64; 2]> {
        let (view, mut needs) = (self.state.for_links().0, BTreeMap::new());
        for (wanted, partial) in needy(view).filter(|(it, _)| it.urgent || it.instead_of.is_none()) {
            let mut releases = view.catalog.classes.values().flat_map(|class| {
                class.releases().filter(move |it| wanted.urgent || class.newest.as_ref() == Some(*it))
            });
            if let Some(release) = releases.find(|it| it.payloads().any(|spec| spec.id == wanted.id)) {
                needs.entry(release.class.clone()).or_insert([0; 2])[usize::from(!wanted.urgent)] +=
                    partial.needed_bytes();
            }
        }
        needs
    }

    /// The urgent and the routine bytes that the device lacks for its own classes, and that a wire with this allowance
    /// would fetch just now.
    pub fn lacked_bytes(&mut self, allowance: Allowance) -> [u64; 2] {
        let view = self.state.for_links().0;
        let (admission, mut lacked_bytes) = (Admission::new(view, allowance, false), [0; 2]);
        for payload @ (wanted, partial) in needy(view).filter(|(it, _)| it.taken && it.instead_of.is_none()) {
            let bytes = partial.needed_bytes();
            let is_paid_for = allowance.ordinary_bytes > 0 || (wanted.urgent && bytes <= allowance.urgent_bytes);
            if is_paid_for && admission.judge(payload) == Verdict::Symbols {
                lacked_bytes[usize::from(!wanted.urgent)] += bytes;
            }
        }
        lacked_bytes
    }
}
