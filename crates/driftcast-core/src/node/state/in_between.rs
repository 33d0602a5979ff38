//! Rates each class's in-between releases. What is in hand beats what was only heard of, whether a link, a parcel or the
//! store brought it.

use std::collections::{BTreeMap, BTreeSet};

use super::State;
use crate::node::class::{Class, Prospect, STUCK_US};
use crate::node::library::Library;
use crate::node::plan::routes::{self, Route};
use crate::statement::Release;
use crate::{ClassId, Uptime};

impl State {
    /// Rating a release and planning look through all offers for each payload, so a parcel's junk must go first.
    fn drop_unnamed_offers(&mut self) {
        if self.offered.is_empty() {
            return;
        }
        let (mut by_len, mut seen) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for spec in self.catalog.classes.values().flat_map(|class| class.known_releases()).flat_map(|it| it.payloads())
        {
            by_len.entry(spec.len).or_default().push(spec);
        }
        self.offered.retain(|offer| {
            let mut specs = by_len.get(&offer.bytes.len()).into_iter().flatten();
            seen.insert(offer.sha256) && specs.any(|spec| spec.matches(&offer.sha256))
        });
    }

    pub(super) fn sort_in_between(&mut self, now: Uptime) {
        self.drop_unnamed_offers();
        self.catalog.classes.values_mut().for_each(|class| class.note_carried(&self.payloads.holdings));
        let rated: Vec<_> = self.catalog.classes.values().map(|class| self.rate_candidates(class, now)).collect();
        self.catalog.classes.values_mut().zip(rated).for_each(|(class, rated)| class.sort_in_between(rated, now));
    }

    fn rate_candidates(&self, class: &Class, now: Uptime) -> Vec<(Release, Prospect)> {
        if class.candidates().next().is_none() {
            return Vec::new();
        }
        let library = Library::of(class, &self.payloads.holdings).offering(&self.offered);
        let has_stalled =
            |(held, since): (&Release, _)| self.payloads.last_progress(held.payloads(), since) + STUCK_US < now;
        let recheck_by = class.in_between.fallback().is_none_or(has_stalled).then_some(now);
        let counts = |release: &&Release| self.catalog.trust.upholds(release) && !self.catalog.disputes(release);
        let rate = |release: &Release| (release.clone(), self.prospect(&library, class, release, recheck_by));
        class.candidates().filter(counts).map(rate).collect()
    }

    /// A rejected release counts again if its next check is due by `recheck_by`.
    fn prospect(
        &self,
        library: &Library<'_>,
        class: &Class,
        release: &Release,
        recheck_by: Option<Uptime>,
    ) -> Prospect {
        let rejection = self.setbacks.rejection(release);
        let is_rejected = rejection.is_some_and(|rejection| recheck_by.is_none_or(|by| rejection.retry_at > by));
        if class.work.busy && class.work.building == release.version {
            Prospect::Building
        } else if is_rejected
            || !class.is_eligible(release)
            || class.work.broken.contains(&release.version)
            || class.work.unfit == release.version
        {
            Prospect::Failed
        } else if routes::routes(library, class, release)[0].is_in_hand
            && self.catalog.vouches_for(class, release)
            && (!class.takes || class.can_read(release))
        {
            Prospect::InHand
        } else {
            Prospect::Awaited(library.progress_at(release.payloads()))
        }
    }

    /// Notes the fallbacks that are in hand and got no room, so that they do not keep out one that would fit.
    pub(super) fn note_unfit(&mut self, chosen: &[(ClassId, Route)]) {
        for (id, class) in &mut self.catalog.classes {
            let Some(version) = class.fallback().map(|fallback| fallback.version) else { continue };
            if chosen.iter().any(|(of, route)| of == id && route.release.version == version) {
                class.work.unfit = Some(class.work.unfit).filter(|unfit| *unfit != version).unwrap_or_default();
            } else if std::mem::take(&mut class.work.is_fallback_in_hand) {
                class.work.unfit = version;
            }
        }
    }
}
