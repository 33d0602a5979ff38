//! A *shortcut* is an urgent release that routine ones have since replaced. Every later release brings its decision too,
//! but may cost more than a slow link carries in ten minutes, or than a budget's reserve holds.

use std::collections::BTreeMap;

use super::tuning::{DEAR_US, SHORTCUT_OFFERS, Timing};
use super::{Allowance, View};
use crate::node::catalog::{Catalog, Class};
use crate::payload::PayloadId;
use crate::statement::{Release, Statement};
use crate::wire::{Advert, Lacking, Priority, Request};
use crate::{ClassId, Uptime, Version};

/// A wire's answers to requests that go past a shortcut.
#[derive(Default)]
pub struct Shortcuts {
    /// What the peer's last advert said.
    lacking: Vec<Lacking>,
    offers: BTreeMap<ClassId, Offers>,
}

struct Offers {
    version: Version,
    count: u8,
    last_at: Uptime,
}

impl Shortcuts {
    pub fn hear_advert(&mut self, heard: &Advert) {
        self.lacking.clone_from(&heard.lacking);
    }

    /// The shortcut to answer a request for this payload with. A peer that goes on asking has no use for it.
    pub fn offer<'a>(
        &mut self,
        (now, timing): (Uptime, &Timing),
        catalog: &'a Catalog,
        (request, id): (&Request, PayloadId),
        cheap_bytes: u64,
    ) -> Option<&'a Statement> {
        let class = passing_class(catalog, id).filter(|_| request.priority == Priority::Urgent)?;
        let shortcut = worth_offering(catalog, class, cheap_bytes).filter(|shortcut| !names(shortcut, id))?;
        let (class, version) = (class.name.id(), shortcut.version);
        if self.lacking.iter().any(|lacking| (lacking.class, lacking.fallback) == (class, version)) {
            return None;
        }
        self.offers.retain(|other, offers| *other != class || offers.version == version);
        let offers = self.offers.entry(class).or_insert(Offers { version, count: 1, last_at: now });
        // Reports may follow each other faster than an answer could.
        if now.since(offers.last_at) >= timing.answer_us() {
            (offers.count, offers.last_at) = (offers.count.saturating_add(1), now);
        }
        (offers.count <= SHORTCUT_OFFERS).then(|| shortcut.statement())
    }
}

/// The most that routine releases may add to the way to an urgent version before a shortcut is offered. Any number of
/// peers may be about to draw on a budget.
pub fn cheap_bytes(timing: &Timing, allowance: Allowance) -> u64 {
    if allowance == Allowance::UNLIMITED { timing.config.bytes_in(DEAR_US) } else { 0 }
}

/// The class's shortcut, if what follows it costs more than it does itself, and more than `cheap_bytes`.
pub fn worth_offering<'a>(catalog: &Catalog, class: &'a Class, cheap_bytes: u64) -> Option<&'a Release> {
    let (shortcut, newest) = (class.shortcut().filter(|it| catalog.trust.upholds(it))?, class.newest.as_ref()?);
    let whole_bytes = |release: &Release| release.whole().map(|spec| spec.len).sum::<u64>();
    let later_bytes = newest.offset_of(shortcut.tip()).map_or(whole_bytes(newest), |from| newest.log_len() - from);
    // Only the asker knows how many steps it lacks.
    let own_bytes = if shortcut.log_len() == 0 { whole_bytes(shortcut) } else { 0 };
    let statement_bytes = shortcut.statement().pieces().iter().map(|piece| piece.len() as u64).sum::<u64>();
    (later_bytes > cheap_bytes.max(own_bytes + statement_bytes)).then_some(shortcut)
}

/// Whether the payload is a routine release's, which is urgent only for the earlier decision that it includes.
pub fn is_roundabout(view: View<'_>, id: PayloadId) -> bool {
    passing_class(view.catalog, id).is_some()
}

/// For such a payload, the one that is wanted first because it brings the same decision for less.
pub fn cheaper_than(view: View<'_>, id: PayloadId) -> Option<PayloadId> {
    let shortcut = own_shortcut(view, id)?.1;
    view.wanted.iter().map(|wanted| wanted.id).take_while(|other| *other != id).find(|other| names(shortcut, *other))
}

/// Whether the decision that such a payload brings is already being made active from a shortcut.
pub fn is_needless(view: View<'_>, id: PayloadId) -> bool {
    own_shortcut(view, id).is_some_and(|(class, _)| class.work.is_fallback_in_hand)
}

fn own_shortcut(view: View<'_>, id: PayloadId) -> Option<(&Class, &Release)> {
    let class = passing_class(view.catalog, id)?;
    let has_same_decision = |fallback: &&Release| class.newest.iter().all(|newest| newest.urgent == fallback.urgent);
    class.fallback().filter(has_same_decision).filter(|fallback| !names(fallback, id)).map(|fallback| (class, fallback))
}

/// The class whose newest release names the payload, if that release is a routine one.
fn passing_class(catalog: &Catalog, id: PayloadId) -> Option<&Class> {
    let passes = |newest: &Release| newest.decision() != newest.urgent && names(newest, id);
    catalog.classes.values().find(|class| class.newest.as_ref().is_some_and(passes))
}

fn names(release: &Release, id: PayloadId) -> bool {
    release.payloads().any(|spec| spec.id == id)
}
