//! The revocations that the device fetches only for others: those of classes that it relays, and those that it has skipped.
//!
//! They get the room that its own classes leave, before any other relayed payload. They are asked for as urgent, after
//! its own revocations. But nobody may be waiting for one, so only a short one goes ahead of its own routine updates.

use super::room::Room;
use crate::ClassId;
use crate::node::carried::BRIEF_BYTES;
use crate::node::catalog::{Catalog, Class};
use crate::node::class::recent_payloads;
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Release;

/// A long routine release that includes a revocation is asked for as urgent until this much has come. That gives its
/// holder the time to offer a shortcut.
const TRIAL_BYTES: u64 = 4_000;

impl Room<'_> {
    /// The cheapest way to a release that brings an urgent version which the device cannot pass on, and what it lacks.
    fn relayed_way<'r>(&self, id: ClassId, class: &Class, release: &'r Release) -> Option<(Vec<&'r PayloadSpec>, u64)> {
        let ways = class.carried.filter(|_| class.lacks_urgent(release.urgent))?.ways(release).into_iter();
        let lacked_bytes = |way: &[&PayloadSpec]| way.iter().map(|spec| self.libraries[&id].lacked_bytes(spec)).sum();
        ways.map(|way| (lacked_bytes(&way), way)).min_by_key(|(bytes, _)| *bytes).map(|(bytes, way)| (way, bytes))
    }

    /// Admits what fits of the [way](Self::relayed_way) to `release`, unless that lacks more than `most_bytes`.
    pub fn admit_relayed(&mut self, id: ClassId, class: &Class, release: Option<&Release>, most_bytes: u64) {
        let Some(release) = release else { return };
        let way = self.relayed_way(id, class, release).filter(|(_, bytes)| *bytes <= most_bytes);
        way.into_iter().flat_map(|(way, _)| way).for_each(|spec| self.fetch_if_room(id, class, release, spec, false));
    }

    /// Marks the relayed revocations' payloads as urgent, the shortest first. Call it once everything is admitted.
    pub fn hasten_relayed(&mut self, catalog: &Catalog) {
        let lacked_bytes = |id: &PayloadId| self.admitted.get(id).map(|(it, of)| self.libraries[of].lacked_bytes(it));
        let own = self.wanted.iter().filter(|wanted| wanted.taken && wanted.instead_of.is_none());
        let own_bytes = own.filter_map(|wanted| lacked_bytes(&wanted.id)).filter(|bytes| *bytes > 0).min();
        let is_lacking = |(id, class): &(&ClassId, &Class)| {
            let mut releases = class.newest.iter().chain(class.fallback());
            releases.any(|release| self.relayed_way(**id, class, release).is_some_and(|(_, bytes)| bytes > 0))
        };
        // The classes share what may go ahead of the device's own, or many short ones would add up.
        let awaited = catalog.classes.iter().filter_map(|(id, it)| Some((id, it.awaited_revocation(&catalog.trust)?)));
        let skipped =
            awaited.flat_map(|(id, it)| recent_payloads(it).map(|it| (self.libraries[id].lacked_bytes(it), it.id)));
        let skipped = Vec::from_iter(skipped.filter(|(bytes, _)| *bytes > 0));
        let count = (catalog.classes.iter().filter(is_lacking).count() + skipped.len()).max(1) as u64;
        let most_bytes = own_bytes.map_or(u64::MAX, |bytes| bytes.max(BRIEF_BYTES) / count);
        let allows_trial = count == 1 || own_bytes.is_none();
        let short = skipped.into_iter().filter(|(bytes, _)| *bytes <= most_bytes);
        let mut hastened = Vec::from_iter(short.map(|(bytes, id)| (bytes, bytes, id)));
        for (id, class) in &catalog.classes {
            for release in class.newest.iter().chain(class.fallback()) {
                let Some((way, way_bytes)) = self.relayed_way(*id, class, release) else { continue };
                let (library, is_routine) = (&self.libraries[id], release.decision() != release.urgent);
                // Otherwise every later release would be urgent to a device that has no room for this one.
                if is_routine && !way.iter().all(|spec| self.admitted.contains_key(&spec.id)) {
                    continue;
                }
                for spec in way {
                    let (bytes, trial_left_bytes) =
                        (library.lacked_bytes(spec), TRIAL_BYTES.saturating_sub(library.fetched_bytes(spec)));
                    let is_on_trial = allows_trial && is_routine && trial_left_bytes > 0;
                    if bytes > most_bytes {
                        let until_bytes = if is_on_trial { bytes - trial_left_bytes } else { most_bytes };
                        self.watched.entry(spec.id).or_insert(until_bytes);
                    }
                    hastened.extend((bytes <= most_bytes || is_on_trial).then_some((way_bytes, bytes, spec.id)));
                }
            }
        }
        hastened.sort_unstable();
        let mut place = self.wanted.iter().take_while(|wanted| wanted.urgent).count();
        for (.., id) in hastened {
            if let Some(from) = self.wanted.iter().position(|wanted| wanted.id == id && !wanted.urgent && !wanted.taken)
            {
                self.wanted[from].urgent = true;
                self.wanted[place..=from].rotate_right(1);
                place += 1;
            }
        }
    }
}
