//! Each way to each release that the device would activate is a bid for the room under the storage cap.
//!
//! When they do not all fit, the room goes to those that can finish. Any may be withheld, or gone from every neighbour,
//! so a bid that was refused is still asked for, and takes the room of a stalled one with its first symbol.
//! But every gap between contacts is a stall, so a routine bid must fit beside what an urgent one has fetched.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Inputs;
use super::routes::{self, Route};
use crate::node::catalog::Class;
use crate::node::library::Library;
use crate::{ClassId, Uptime};

/// A bid that has had no new symbol for this long has stalled.
const STALL_US: u64 = 6_000_000;
/// An urgent bid that has had none for this long may be withheld for good, and must not hold up routine ones for ever.
const GUARDED_US: u64 = 24 * 3_600_000_000;

pub struct Bid<'a> {
    pub id: ClassId,
    pub class: &'a Class,
    pub route: Route,
    pub scratch_bytes: u64,
    /// Set while its symbols are coming: when it stalls, unless another comes.
    pub stalls_at: Option<Uptime>,
    /// Set while no routine bid may take the room of its symbols: when that ends, unless another comes.
    pub guarded_until: Option<Uptime>,
    pub outlook: Outlook,
    /// Set if its release is only [fetched early](Class::fetched_early). It gets the room that the others leave, and is not built.
    pub is_early: bool,
    /// Whether a later release of its class is in hand.
    is_overtaken: bool,
    /// How many classes lack a later urgent version than its own class does.
    later_urgent: u64,
}

/// How likely a bid is to finish, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outlook {
    /// It is in hand, or its symbols are coming.
    Live,
    /// Its symbols have stopped. The time is that of its release's last symbol, and a later one is better.
    Stalled(Reverse<Uptime>),
    /// Its bundle has failed the operator's check.
    Rejected,
    /// No symbol of its release has come.
    Unbegun,
}

impl Bid<'_> {
    pub fn is_urgent(&self) -> bool {
        !self.is_early && self.class.lacks_urgent(self.route.release.urgent)
    }

    pub fn is_for_same_release(&self, other: &Self) -> bool {
        (self.id, self.route.release.version) == (other.id, other.route.release.version)
    }

    /// The order among bids of one outlook. Every neighbour may have dropped a former release, so one that must be
    /// fetched gets only what is left. So does one that has been overtaken.
    ///
    /// A short revocation goes before a long one, but a device that has long been away lacks one in nearly every class.
    /// So each counts as longer by the square of its place, and the latest waits for under two thirds of its own length.
    pub fn worth(&self) -> impl Ord + use<> {
        let Route { release, is_in_hand, transfer_bytes, .. } = &self.route;
        let comes_last = self.is_overtaken || (self.class.is_repair(release) && !is_in_hand);
        let factor = if self.is_urgent() { (self.later_urgent + 1).pow(2) } else { 1 };
        (comes_last, !self.is_urgent(), !is_in_hand, transfer_bytes.saturating_mul(factor))
    }
}

impl<'a> Inputs<'a> {
    /// The bids that there is the memory for, in the order of their worth, and how much each class's newest release
    /// lacks if it has none.
    pub(super) fn bids(&self, libraries: &BTreeMap<ClassId, Library<'_>>) -> (Vec<Bid<'a>>, BTreeMap<ClassId, u64>) {
        let (mut bids, mut short_of_memory) = (Vec::new(), BTreeMap::new());
        let lacked =
            |class: &Class| Some(class.newest.as_ref()?.urgent).filter(|it| class.takes && class.lacks_urgent(*it));
        let all_lacked = Vec::from_iter(self.catalog.classes.values().filter_map(lacked));
        for (&id, class) in &self.catalog.classes {
            let later_urgent = lacked(class).map_or(0, |own| all_lacked.iter().filter(|it| **it > own).count() as u64);
            let (library, mut is_overtaken) = (&libraries[&id], false);
            let scheduled = class.scheduled().filter(|_| class.work.way_back.is_none());
            for release in class.targets().chain(scheduled).filter(|it| !class.work.broken.contains(&it.version)) {
                let mut routes = routes::routes(library, class, release);
                let over_bytes = |route: &Route| self.setbacks.over_memory(library, route, self.config.memory_bytes);
                if let Some(least_bytes @ 1..) = routes.iter().map(over_bytes).min() {
                    short_of_memory.extend((release.version == class.next_version()).then_some((id, least_bytes)));
                }
                // A device without its floor never activates what is below the version that it has been told is the newest.
                let is_ruled_out = class.vouched.is_some() && !self.catalog.vouches_for(class, release);
                routes.retain(|route| over_bytes(route) == 0 && (!is_ruled_out || class.is_of_newest(release)));
                let begun_at = routes.iter().filter_map(|route| library.progress_at(&route.payloads)).max();
                let overtakes = self.setbacks.rejection(release).is_none() && routes.iter().any(|it| it.is_in_hand);
                bids.extend(routes.into_iter().flat_map(|route| self.with_scratch(route)).map(
                    |(route, scratch_bytes)| {
                        let progress_at = library.progress_at(&route.payloads);
                        let after = |quiet_us| progress_at.map(|at| at + quiet_us).filter(|at| *at > self.now);
                        let stalls_at = after(STALL_US);
                        let outlook = match begun_at {
                            _ if self.setbacks.rejection(release).is_some() => Outlook::Rejected,
                            _ if route.is_in_hand || stalls_at.is_some() => Outlook::Live,
                            Some(at) => Outlook::Stalled(Reverse(at)),
                            None => Outlook::Unbegun,
                        };
                        let is_guarded = class.lacks_urgent(release.urgent) && !class.is_repair(release);
                        let guarded_until = after(GUARDED_US).filter(|_| is_guarded && outlook != Outlook::Rejected);
                        let is_early =
                            class.fetched_early() == Some(release) && !(route.is_in_hand && class.is_eligible(release));
                        Bid {
                            id,
                            class,
                            route,
                            scratch_bytes,
                            stalls_at,
                            guarded_until,
                            outlook,
                            is_early,
                            is_overtaken,
                            later_urgent,
                        }
                    },
                ));
                is_overtaken |= overtakes;
            }
        }
        bids.sort_by_cached_key(Bid::worth);
        (bids, short_of_memory)
    }

    /// A route with the room for its scratch file, and then without, if it can do without.
    fn with_scratch(&self, route: Route) -> impl Iterator<Item = (Route, u64)> + use<> {
        let need = self.setbacks.need(&route, self.config.memory_bytes);
        let sparing = need.can_spare_scratch.then(|| {
            let mut route = route.clone();
            route.recipe.spares_scratch = true;
            (route, 0)
        });
        [(route, need.scratch_bytes)].into_iter().chain(sparing)
    }
}
