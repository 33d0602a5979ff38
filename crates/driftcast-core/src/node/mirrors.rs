//! What a node gives to a mirror, and what it takes from one. A mirror is asked and does not speak, so it has no link
//! inside the node: the driver fetches what the plan wants, and hands it to the checks that frames go through.

use std::collections::BTreeMap;

use super::catalog::Class;
use super::holding::PayloadState;
use super::job::Task;
use super::link::{Link, MirrorState, Order, next_order};
use super::partial::InsertResult;
use super::{Node, Traffic};
use crate::mirror::{BlockFile, Entry, Head, Offer, StatementFile};
use crate::payload::PayloadSpec;
use crate::statement::{Release, Statement, StatementError};
use crate::wire::Part;
use crate::{ClassId, Now, Timestamp, Version};

impl Node {
    /// What the node could put into a mirror, which is a one-way link as a beam is. It reads nothing.
    pub fn offer(&self) -> Offer {
        let (catalog, holdings) = (&self.state.catalog, &self.state.payloads.holdings);
        let mut releases = Vec::new();
        for class in catalog.classes.values() {
            let held = class.offered(&catalog.trust, holdings).chain(class.donors(&catalog.trust, holdings));
            let may_offer = |release: &Release| match class.is_of_newest(release) {
                true => catalog.may_beam(class),
                false => catalog.may_beam_former(class, release),
            };
            releases.extend(held.map(Release::general).filter(may_offer));
        }
        let payloads = releases.iter().flat_map(|release| release.all_payloads()).filter_map(|spec| {
            let PayloadState::Whole(merkle_cap) = &holdings.get(&spec.id)?.state else { return None };
            Some((spec.id, merkle_cap.clone()))
        });
        let (payloads, heartbeats) = (payloads.collect(), catalog.heartbeats().cloned().collect());
        Offer { trust: catalog.trust.clone(), releases, heartbeats, payloads }
    }

    /// Has the node fetch the revocations that it skipped, although no neighbour has asked. A mirror's readers cannot, and
    /// nor can the trucks behind a guest. A driver that serves either calls this after each change.
    pub fn call_unasked(&mut self, now: Now) {
        let (catalog, mut is_new) = (&mut self.state.catalog, false);
        for class in catalog.classes.values_mut().filter(|_| !catalog.is_issuers) {
            is_new |= class.call_unasked(now.uptime);
        }
        if is_new {
            self.state.agenda.plan_is_stale = true;
            self.settle(now);
        }
    }

    /// The statements in a mirror that would be news if its head is right. No release counts before the next root.
    pub fn lacked_statements(&self, head: &Head) -> Vec<(StatementFile, Traffic)> {
        let catalog = &self.state.catalog;
        let root = head.roots_after(catalog.trust.epoch()).take(1).map(|file| (file, Traffic::Urgent));
        let releases = head.releases.iter().filter(|entry| entry.version.epoch() <= catalog.trust.epoch());
        let lacked = releases.filter_map(|entry| {
            let class = catalog.classes.get(&entry.class);
            let is_news = |class: &Class| {
                let is_shortcut =
                    !catalog.is_issuers && class.may_take_shortcut(entry.version, entry.urgent(), &catalog.trust);
                let is_donor = class.may_take_donor(entry.version) && lacks_checkpoint(head, class);
                class.releases().all(|held| held.general_body().version != entry.version)
                    && (class.would_take(entry.version, entry.urgent(), || true)
                        || ((is_shortcut || is_donor) && head.epoch() == catalog.trust.epoch()))
            };
            let is_urgent = class.map_or(entry.urgent() != Version::NONE, |it| it.may_lack_urgent(entry.urgent()));
            class.is_none_or(is_news).then(|| (entry.file(), Traffic::of(is_urgent)))
        });
        root.chain(lacked).collect()
    }

    /// The verified release with an entry's class and version. The entry's mark does not count, since it covers the stamp.
    pub fn release_of(&self, entry: &Entry) -> Option<&Release> {
        let mut known = self.state.catalog.classes.get(&entry.class)?.known_releases();
        known.find(|known| known.version == entry.version)
    }

    /// A signed version that a mirror lacks, in words, if the node knows of one.
    pub fn lacked_by(&self, head: &Head) -> Option<String> {
        let catalog = &self.state.catalog;
        if head.epoch() < catalog.trust.epoch() {
            return Some(format!("the keys of epoch {}", catalog.trust.epoch()));
        }
        let mut theirs = BTreeMap::<ClassId, Version>::new();
        for entry in &head.releases {
            let newest = theirs.entry(entry.class).or_default();
            *newest = entry.version.max(*newest);
        }
        catalog.classes.iter().find_map(|(id, class)| {
            let listed = catalog.heartbeat.as_ref().and_then(|heartbeat| heartbeat.version_of(*id));
            let newest = class.newest_version().max(listed.unwrap_or_default());
            (newest > theirs.get(id).copied().unwrap_or_default()).then(|| format!("{} version {newest}", class.name))
        })
    }

    /// Checks a statement from a mirror, and says whether it was news. The checks are not rationed, since a mirror
    /// answers only when it is asked.
    pub fn take_fetched(&mut self, now: Now, statement: Statement) -> Result<bool, StatementError> {
        let outcome = self.state.admit(|admission, cx| admission.take_fetched(cx, now.uptime, statement));
        self.settle(now);
        outcome
    }

    /// What to fetch next from a mirror.
    pub fn next_order(&mut self, now: Now, mirror: &MirrorState<'_>) -> Option<Order> {
        next_order(self.state.for_links().0, mirror, now.uptime)
    }

    /// Takes frames from a [`crate::mirror::BlockReader`], and returns how many symbols were new.
    pub fn take_symbols(&mut self, now: Now, frames: &[Vec<u8>]) -> u32 {
        let mut new = 0;
        for part in frames.iter().filter_map(|frame| Part::take(&mut &frame[..])) {
            if let Part::Branch { tag, branch } = part
                && let Some((_, InsertResult::Symbols(kept))) =
                    self.state.payloads.hear_branch(now.uptime, tag, &branch, &mut self.state.agenda)
            {
                new += kept;
            }
        }
        self.settle(now);
        new
    }

    /// Has a payload checked that the driver could not read or mint from. If it is damaged, the node fetches it again.
    pub fn doubt_payload(&mut self, now: Now, spec: PayloadSpec) {
        if self.state.payloads.is_whole(spec.id) {
            self.state.agenda.queue(Task::CheckPayload(spec));
            self.settle(now);
        }
    }

    /// Whether more of a block's symbols would be of use now.
    pub fn needs_block(&self, file: &BlockFile) -> bool {
        self.state
            .payloads
            .partial(file.spec.id)
            .is_some_and(|partial| partial.need(file.block) > 0 && !partial.is_full)
    }

    /// Whether the node has no heartbeat, or can activate nothing without a fresh one.
    pub fn awaits_heartbeat(&self) -> bool {
        self.state.catalog.heartbeat.is_none() || self.state.catalog.awaits_vouching()
    }

    /// Whether a wire's peer has lately said that it can activate nothing without a fresh heartbeat.
    pub fn peer_awaits_heartbeat(&self, now: Now) -> bool {
        self.links.iter().flatten().filter_map(Link::wire).any(|peer| peer.awaits_heartbeat(now.uptime))
    }

    /// The issuer's time when it last signed, as far as the node has heard. The true time is no earlier.
    pub fn signed_time(&self) -> Timestamp {
        self.state.catalog.signed_time()
    }
}

/// Whether a mirror names the class's newest release without its checkpoint.
fn lacks_checkpoint(head: &Head, class: &Class) -> bool {
    class.newest.as_ref().is_some_and(|newest| {
        let mut entries =
            head.releases.iter().filter(|it| it.version == newest.version && it.class == newest.class.id());
        entries.any(|entry| entry.given(newest).all(|spec| *spec != newest.checkpoint.payload))
    })
}
