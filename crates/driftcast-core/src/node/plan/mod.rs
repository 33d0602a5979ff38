//! Decides what to keep, fetch and activate, within the storage cap.
//!
//! The plan is a pure function of [`Inputs`]. It is worked out afresh after every change, so no event has to undo
//! another.

mod room;
pub mod routes;
mod setbacks;
pub mod turns;

use std::collections::BTreeMap;

use self::room::Room;
pub use self::room::{Wanted, remaking};
use self::routes::Route;
pub use self::setbacks::{Setbacks, UNREADABLE_LIMIT_US};
use super::Config;
use super::catalog::{Catalog, Class};
use super::holding::Holdings;
use super::library::Library;
use crate::parcel::Candidate;
use crate::payload::{PayloadId, PayloadSpec};
use crate::{ClassId, memory};

/// Left free for the floor, the notes and the store's own small files.
const RESERVED_BYTES: u64 = 128 * 1024;

/// All that a plan depends on.
pub struct Inputs<'a> {
    pub config: &'a Config,
    pub catalog: &'a Catalog,
    pub holdings: &'a Holdings,
    pub setbacks: &'a Setbacks,
    /// The payloads of a parcel that is being imported.
    pub offered: &'a [Candidate],
}

#[derive(Default)]
pub struct Plan {
    /// The ways to the releases that have room to be activated.
    pub chosen: Vec<(ClassId, Route)>,
    /// By how many bytes each class's newest release does not fit.
    pub short: BTreeMap<ClassId, u64>,
    /// The same, where it is memory that they do not fit.
    pub short_of_memory: BTreeMap<ClassId, u64>,
    /// The classes in which one release got room and the other did not.
    pub contested: Vec<ClassId>,
    /// The payloads that are whole or have room to become so.
    pub admitted: BTreeMap<PayloadId, (PayloadSpec, ClassId)>,
    /// Partial payloads that stay as they are, with the room that each takes.
    pub frozen: BTreeMap<PayloadId, u64>,
    /// The payloads to ask for, best first.
    pub wanted: Vec<Wanted>,
    /// The most that this plan can have on disk.
    pub planned_bytes: u64,
}

impl Inputs<'_> {
    /// Gives out the room, best use first. In a `contested` class, the release whose turn it is goes first.
    pub fn plan(&self, contested: &[ClassId]) -> Plan {
        let classes = &self.catalog.classes;
        let libraries = classes.iter().map(|(id, class)| (*id, Library::of(class, self.holdings))).collect();
        let statements =
            classes.values().flat_map(Class::known_releases).flat_map(|release| release.statement().pieces());
        let statement_bytes: usize = statements.map(|piece| 2 * piece.len()).sum();
        let active_bytes: u64 = classes.values().filter_map(|class| Some(class.active.as_ref()?.len)).sum();
        let used_bytes = RESERVED_BYTES + statement_bytes as u64 + active_bytes;
        let mut room = Room::new(&libraries, self.setbacks, self.config, used_bytes);

        let (mut plan, mut refused) = (Plan::default(), Vec::new());
        for (id, mut routes) in self.targets(&libraries, contested) {
            let class = &classes[&id];
            let (is_newest, mut short_bytes) = (routes[0].release.version == class.newest_version(), u64::MAX);
            let limit_bytes = self.config.memory_bytes;
            let over_bytes = |route: &Route| {
                let job_limit_bytes = self.setbacks.job_limit_bytes(&route.release, limit_bytes);
                let need_bytes = self.setbacks.need(route, limit_bytes).memory_bytes.max(job_limit_bytes);
                let unfetched = route.payloads.iter().filter(|spec| !libraries[&id].is_whole(spec));
                let fetching = unfetched.map(|spec| memory::limit_to_fetch(spec.len).saturating_sub(limit_bytes));
                fetching.fold(memory::limit_for(need_bytes) - memory::limit_for(job_limit_bytes), u64::max)
            };
            if let Some(least_bytes @ 1..) = routes.iter().map(over_bytes).min() {
                plan.short_of_memory.extend(is_newest.then_some((id, least_bytes)));
                continue;
            }
            routes.retain(|route| over_bytes(route) == 0);
            let fits = |route: &Route| {
                let scratch_bytes = self.setbacks.need(route, limit_bytes).scratch_bytes;
                room.admit_route(id, class, route, scratch_bytes)
                    .inspect_err(|by| short_bytes = short_bytes.min(*by))
                    .is_ok()
            };
            if let Some(route) = routes.into_iter().find(fits) {
                plan.chosen.push((id, route));
                continue;
            }
            refused.push(id);
            if is_newest {
                // While the in-between release has the room, the newest one reports what it lacked in its own turn.
                let is_waiting = class.work.turn.is_in_between && plan.chosen.iter().any(|(other, _)| *other == id);
                plan.short.insert(id, if is_waiting { class.work.short_bytes } else { short_bytes });
            }
        }
        plan.contested = refused.into_iter().filter(|id| plan.chosen.iter().any(|(other, _)| other == id)).collect();
        for (id, route) in &plan.chosen {
            room.admit_detours(*id, &classes[id], route);
        }
        for (takes, checkpoints) in [(true, false), (true, true), (false, false), (false, true)] {
            for (id, class) in classes.iter().filter(|(_, class)| class.takes == takes) {
                // A device that may not activate would stay behind for ever, and never carry a neighbour's patch.
                let is_behind = !plan.short_of_memory.contains_key(id)
                    && class.targets().any(|target| self.catalog.vouches_for(class, target));
                room.admit_for_others(*id, class, checkpoints, is_behind, self.offered);
            }
        }
        for takes in [true, false] {
            classes
                .iter()
                .filter(|(_, class)| class.takes == takes)
                .for_each(|(id, class)| room.admit_history(*id, class));
        }
        Plan {
            planned_bytes: room.planned_bytes(),
            admitted: room.admitted,
            frozen: room.frozen,
            wanted: room.wanted,
            ..plan
        }
    }

    /// The ways to each release that is to be activated: urgent ones first, and then those with least to transfer.
    fn targets(&self, libraries: &BTreeMap<ClassId, Library<'_>>, contested: &[ClassId]) -> Vec<(ClassId, Vec<Route>)> {
        let (classes, mut targets) = (&self.catalog.classes, Vec::new());
        for (id, class) in classes {
            for release in class.targets().filter(|release| release.version != class.work.broken) {
                targets.push((*id, routes::routes(&libraries[id], class, release)));
            }
        }
        targets.sort_by_key(|(id, routes)| {
            let (class, Route { release, transfer_bytes, .. }) = (&classes[id], &routes[0]);
            // Every neighbour may have dropped a former release, so one that must be fetched gets only what is left.
            let is_last = class.is_repair(release) && *transfer_bytes > 0;
            (is_last, !class.lacks_urgent(release.urgent), *transfer_bytes)
        });
        for id in contested {
            let takes_turns = |(of, routes): &(_, Vec<Route>)| of == id && !classes[id].is_repair(&routes[0].release);
            let places: Vec<_> = (0..targets.len()).filter(|place| takes_turns(&targets[*place])).collect();
            if let [first, second] = places[..] {
                let is_newest = targets[first].1[0].release.version == classes[id].newest_version();
                if classes[id].work.turn.is_in_between == is_newest {
                    targets.swap(first, second);
                }
            }
        }
        targets
    }
}
