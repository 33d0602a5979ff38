//! Chooses each class's in-between release from the urgent ones that the device knows. What is in hand beats what was
//! only heard of, whether a link, a parcel or the store brought it.

use super::State;
use crate::node::class::{Class, STUCK_US};
use crate::node::library::Library;
use crate::node::plan::routes::{self, Route};
use crate::statement::Release;
use crate::{ClassId, Uptime, Version};

/// How near a release is to becoming active, worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    /// It was rejected, or does not build or fit.
    Failed,
    Heard,
    /// With the time of its last symbol.
    Begun(Uptime),
    InHand,
    Building,
}

#[derive(Default)]
struct Choice {
    /// The release that should replace the in-between one.
    promoted: Option<Release>,
    /// The next best.
    reserved: Option<(Prospect, Version)>,
    is_in_hand: bool,
}

impl State {
    pub(super) fn choose_in_between(&mut self, now: Uptime) {
        self.catalog.classes.values_mut().for_each(|class| class.note_carried(&self.payloads.holdings));
        let choices: Vec<_> = self.catalog.classes.values().map(|class| self.choice(class, now)).collect();
        for (class, Choice { promoted, reserved, is_in_hand }) in self.catalog.classes.values_mut().zip(choices) {
            class.history.reserved = reserved.map(|(_, version)| version);
            class.history.is_reserve_wanted =
                class.takes && reserved.is_some_and(|(prospect, _)| prospect == Prospect::Heard);
            class.work.is_fallback_in_hand = is_in_hand;
            promoted.into_iter().for_each(|release| class.promote(release, now));
        }
    }

    fn choice(&self, class: &Class, now: Uptime) -> Choice {
        if class.fallback.is_none() && class.candidates().next().is_none() {
            return Choice::default();
        }
        let library = Library::of(class, &self.payloads.holdings).offering(&self.offered);
        let last_at = |(held, since): &(Release, Uptime)| self.payloads.last_progress(held.payloads(), *since);
        let stalled_at = class.fallback.as_ref().map(|fallback| last_at(fallback) + STUCK_US);
        let may_recheck = stalled_at.is_none_or(|at| at < now);
        let rate = |release| (self.prospect(&library, class, release, may_recheck.then_some(now)), release);
        let counts = |release: &&Release| self.catalog.trust.upholds(release) && !self.catalog.disputes(release);
        let mut others: Vec<_> = class.candidates().filter(counts).map(rate).collect();
        let order = |(prospect, release): &(Prospect, &Release)| (*prospect, release.version);
        others.sort_by_key(order);
        let mut held = class.fallback().map(rate);
        let beats = |best: &mut (Prospect, &Release)| match (best.0, held) {
            (_, None) => true,
            (Prospect::InHand | Prospect::Building, Some(held)) => order(best) > order(&held),
            (Prospect::Failed, _) => false,
            (_, Some((Prospect::Failed, _))) => true,
            // So a storm of releases cannot keep a device on one that nobody has.
            (Prospect::Begun(at), Some((Prospect::Heard, _))) => class.fallback.iter().all(|(_, since)| *since < at),
            (Prospect::Begun(at), Some((Prospect::Begun(_), _))) => stalled_at < Some(at),
            _ => false,
        };
        let promoted = others.pop_if(beats);
        others.extend(promoted.and_then(|promoted| held.replace(promoted)));
        let reserved = others.iter().filter(|(prospect, _)| *prospect != Prospect::Heard).map(order).max();
        // Of two that were only heard of, either may be the one that is withheld. The first symbol decides.
        let is_open = held.is_some_and(|(prospect, _)| prospect == Prospect::Heard);
        let reserved = reserved.or_else(|| others.iter().map(order).max().filter(|_| is_open));
        let is_in_hand = held.is_some_and(|(prospect, _)| prospect >= Prospect::InHand);
        Choice { promoted: promoted.map(|(_, release)| release.clone()), reserved, is_in_hand }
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
            || !class.admits(release)
            || [class.work.broken, class.work.unfit].contains(&release.version)
        {
            Prospect::Failed
        } else if routes::routes(library, class, release)[0].is_in_hand && self.catalog.vouches_for(class, release) {
            Prospect::InHand
        } else {
            library.progress_at(release.payloads()).map_or(Prospect::Heard, Prospect::Begun)
        }
    }

    /// Notes the in-between releases that are in hand and got no room, so that they do not keep out one that would fit.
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
