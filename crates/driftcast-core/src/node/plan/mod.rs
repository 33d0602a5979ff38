//! Decides what to keep, fetch and activate, within the storage cap.
//!
//! The plan is a pure function of [`Inputs`]. It is worked out afresh after every change, so no event has to undo
//! another. Room is given out in this order:
//!
//! 1. The cheapest way to each release that the device will activate, urgent ones first. Routine ones leave the
//!    [ways back](WaysBack) from the staged releases that it runs.
//! 2. The other ways to those releases, or *detours*, which are asked for only if nobody gives the cheapest.
//! 3. The ways to the staged releases that it will activate later, and back from those that it runs.
//! 4. The current releases' other payloads, which the device holds for its neighbours. Staged releases come last.
//! 5. The payloads of [former releases](super::history), so that a rollback costs no transfer and a slow neighbour can
//!    finish one that it has begun.

mod bids;
mod relayed;
mod room;
pub mod routes;
mod setbacks;
mod staged;

use std::collections::{BTreeMap, BTreeSet};

use self::bids::{Bid, Outlook};
use self::room::{Room, Service};
pub use self::room::{Wanted, remaking};
use self::routes::Route;
pub use self::setbacks::{Setbacks, UNREADABLE_LIMIT_US};
use self::staged::WaysBack;
pub use self::staged::way_back_shortfall;
use super::Config;
use super::carried::BRIEF_BYTES;
use super::catalog::{Catalog, Class};
use super::class::Shortfall;
use super::holding::Holdings;
use super::library::Library;
use crate::parcel::Candidate;
use crate::payload::{PayloadId, PayloadSpec};
use crate::{ClassId, Uptime};

/// This much of the cap is left free for the floor, the notes and the store's own small files.
const RESERVED_BYTES: u64 = 128 * 1024;

/// All that a plan depends on.
pub struct Inputs<'a> {
    pub config: &'a Config,
    /// Whether the device holds payloads of the classes that it does not take.
    pub relays: bool,
    pub catalog: &'a Catalog,
    pub holdings: &'a Holdings,
    pub setbacks: &'a Setbacks,
    /// The payloads of a parcel that is being imported.
    pub offered: &'a [Candidate],
    /// The last plan's [`Plan::off_disk`].
    pub off_disk: &'a BTreeSet<PayloadId>,
    /// What the driver would like for files of its own.
    pub asked_bytes: u64,
    pub now: Uptime,
}

#[derive(Default)]
pub struct Plan {
    /// The ways to the releases that have room to be activated.
    pub chosen: Vec<(ClassId, Route)>,
    /// By how many bytes each class's newest release does not fit.
    pub short: BTreeMap<ClassId, u64>,
    /// By how many bytes making each class's newest release would exceed the memory limit.
    pub short_of_memory: BTreeMap<ClassId, u64>,
    /// The payloads that are whole or have room to become so.
    pub admitted: BTreeMap<PayloadId, (PayloadSpec, ClassId)>,
    /// The admitted payloads that are kept in memory, and take no room.
    pub off_disk: BTreeSet<PayloadId>,
    /// Partial payloads that stay as they are, with the room that each takes.
    pub frozen: BTreeMap<PayloadId, u64>,
    /// Payloads that are asked for although they have no room until a symbol comes.
    pub roomless: BTreeMap<PayloadId, PayloadSpec>,
    /// The plan must be made again as soon as a symbol leaves one of these payloads lacking no more than so many bytes.
    pub watched: BTreeMap<PayloadId, u64>,
    /// It must also be made again at this time.
    pub expires_at: Option<Uptime>,
    /// The payloads to ask for, best first.
    pub wanted: Vec<Wanted>,
    /// Whether the driver has the room that it asked for.
    pub has_lent_room: bool,
    /// The most that this plan can have on disk.
    pub planned_bytes: u64,
}

/// The room that no plan can free.
fn fixed_bytes(catalog: &Catalog) -> u64 {
    RESERVED_BYTES + catalog.classes.values().filter_map(|class| Some(class.active.as_ref()?.len)).sum::<u64>()
}

/// What became of the bids.
struct Shares<'a, 'c> {
    room: Room<'a>,
    /// The bid that got room, for each release that has one.
    chosen: Vec<&'c Bid<'a>>,
    /// The bids that got no room and are still of use, each with the bytes by which it does not fit.
    refused: Vec<(&'c Bid<'a>, u64)>,
}

impl<'a, 'c> Shares<'a, 'c> {
    fn of(room: Room<'a>, bids: &[&'c Bid<'a>], guarded: &[&Bid<'_>], is_contested: bool) -> Self {
        let mut shares = Self { room, chosen: Vec::new(), refused: Vec::new() };
        for bid in bids {
            if shares.chosen_for(bid).is_none() {
                match shares.room.admit_beside(bid, guarded) {
                    Ok(()) => shares.chosen.push(bid),
                    Err(short_bytes) => shares.refused.push((bid, short_bytes)),
                }
            }
        }
        let Self { mut room, chosen, mut refused } = shares;
        refused.retain(|(bid, _)| !chosen.iter().any(|other| other.is_for_same_release(bid)));
        if is_contested {
            bids.iter().for_each(|bid| room.keep_progress(bid));
        }
        for main in &chosen {
            for detour in bids.iter().filter(|bid| bid.is_for_same_release(main)) {
                refused.extend(room.admit_detour(main, detour).err().map(|short_bytes| (*detour, short_bytes)));
            }
        }
        Self { room, chosen, refused }
    }

    fn chosen_for(&self, bid: &Bid<'_>) -> Option<&'c Bid<'a>> {
        self.chosen.iter().copied().find(|chosen| chosen.is_for_same_release(bid))
    }

    /// Whether a refused bid would get room if its symbols began to come.
    fn would_win(&self, bid: &Bid<'_>, guarded: &[&Bid<'_>], mut empty: Room<'_>) -> bool {
        let is_ahead = |other: &&&Bid<'_>| other.outlook == Outlook::Live && other.worth() <= bid.worth();
        let gives_way = |other: &&Bid<'_>| !other.is_for_same_release(bid) && empty.admit_bid(other).is_ok();
        !matches!(bid.outlook, Outlook::Live | Outlook::Rejected)
            && self.chosen.iter().filter(is_ahead).all(gives_way)
            && empty.admit_beside(bid, guarded).is_ok()
    }
}

impl Inputs<'_> {
    /// Gives out the room, best use first.
    pub fn plan(&self) -> Plan {
        let classes = &self.catalog.classes;
        let library = |class| Library::of(class, self.holdings).offering(self.offered);
        let libraries = classes.iter().map(|(id, class)| (*id, library(class))).collect();
        let statements =
            classes.values().flat_map(Class::known_releases).flat_map(|release| release.statement().pieces());
        let statement_bytes: usize = statements.map(|piece| 2 * piece.len()).sum();
        let used_bytes = fixed_bytes(self.catalog) + statement_bytes as u64;
        let mut empty = Room::new(&libraries, self.setbacks, self.config, used_bytes);
        empty.ways_back = WaysBack::of(self.catalog, self.config, self.off_disk);

        let (bids, short_of_memory) = self.bids(&libraries);
        let (early, bids): (Vec<_>, Vec<_>) = bids.into_iter().partition(|bid| bid.is_early);
        let mut order: Vec<_> = bids.iter().collect();
        let mut shares = Shares::of(empty.clone(), &order, &[], false);
        let mut plan = Plan { short_of_memory, ..Plan::default() };
        let fits_alone = |bid: &Bid<'_>| empty.clone().admit_bid(bid).is_ok();
        let is_contested = shares.refused.iter().any(|(bid, _)| fits_alone(bid));
        let mut guarded = Vec::new();
        if is_contested {
            order.sort_by_key(|bid| bid.outlook);
            guarded.extend(order.iter().filter(|bid| bid.guarded_until.is_some() && fits_alone(bid)));
            shares = Shares::of(empty.clone(), &order, &guarded, true);
            plan.expires_at = bids.iter().filter_map(|bid| bid.stalls_at.or(bid.guarded_until)).min();
        }
        let (roomless, short): (Vec<_>, Vec<_>) =
            shares.refused.iter().copied().partition(|(bid, _)| shares.would_win(bid, &guarded, empty.clone()));
        for (bid, short_bytes) in short {
            let has_way = roomless.iter().any(|(other, _)| other.is_for_same_release(bid));
            let is_newest = bid.route.release.version == bid.class.next_version();
            if is_newest && !has_way && shares.chosen_for(bid).is_none() {
                let least_bytes = plan.short.entry(bid.id).or_insert(short_bytes);
                *least_bytes = short_bytes.min(*least_bytes);
            }
        }
        for (bid, _) in roomless {
            shares.room.ask_without_room(shares.chosen_for(bid), bid);
        }
        let Shares { mut room, chosen, .. } = shares;
        for (id, class) in classes.iter().filter(|(_, class)| class.takes || self.relays) {
            room.ask_for_in_between(*id, class, &empty);
        }
        if is_contested || !room.roomless.is_empty() {
            room.wanted.sort_by_key(|wanted| (wanted.instead_of.is_some(), !wanted.urgent));
        }
        let is_under_way = chosen.iter().any(|bid| bid.outlook == Outlook::Live || bid.guarded_until.is_some());
        for (id, class) in classes {
            let admitted = room.admit_early(&Vec::from_iter(early.iter().filter(|bid| bid.id == *id)), is_under_way);
            let shortfall = class.scheduled().and(class.work.way_back).or(admitted.err().map(Shortfall::Room));
            match shortfall.filter(|_| class.next_version() > class.newest_version()) {
                Some(Shortfall::Room(bytes)) => _ = plan.short.insert(*id, bytes),
                Some(Shortfall::Memory(bytes)) => _ = plan.short_of_memory.insert(*id, bytes),
                None => {}
            }
        }
        classes.iter().for_each(|(id, class)| room.admit_way_back(*id, class));
        self.admit_for_neighbours(&mut room, &plan.short_of_memory);
        plan.has_lent_room = room.lend(self.asked_bytes);
        self.admit_former(&mut room);
        plan.chosen = chosen.iter().map(|bid| (bid.id, bid.route.clone())).collect();
        let planned_bytes = room.planned_bytes();
        let Room { admitted, off_disk, frozen, roomless, watched, wanted, .. } = room;
        Plan { planned_bytes, admitted, off_disk, frozen, roomless, watched, wanted, ..plan }
    }

    /// Gives what the device does not need for itself to its neighbours.
    fn admit_for_neighbours(&self, room: &mut Room<'_>, short_of_memory: &BTreeMap<ClassId, u64>) {
        let classes = |takes| {
            self.catalog.classes.iter().filter(move |(_, class)| class.takes == takes && (takes || self.relays))
        };
        // A device that may not activate would stay behind for ever, and never carry a neighbour's patch.
        let is_behind = |id, class: &Class| {
            let may_activate =
                |target| self.catalog.vouches_for(class, target) && self.setbacks.rejection(target).is_none();
            !short_of_memory.contains_key(id)
                && class.targets().find(|it| class.is_sought(it)).is_some_and(may_activate)
        };
        for takes in [true, false] {
            // Every neighbour may have dropped an in-between release, so a long one gets only what the newest ones leave.
            for (id, class) in classes(takes) {
                room.admit_relayed(*id, class, class.fallback(), BRIEF_BYTES);
                room.admit_relayed(*id, class, class.newest.as_ref(), u64::MAX);
            }
            for service in Service::ALL {
                for (id, class) in classes(takes) {
                    room.admit_for_others(*id, class, service, is_behind(id, class));
                }
            }
        }
        for (id, class) in &self.catalog.classes {
            let synopsis_in = class.stand_in(&self.catalog.trust, self.holdings).into_iter();
            let held = synopsis_in.chain(class.fallback().filter(|_| !class.takes));
            held.flat_map(|release| release.payloads()).for_each(|spec| room.admit_former(*id, class, spec));
            room.admit_relayed(*id, class, class.fallback().filter(|_| self.relays), u64::MAX);
        }
        for (id, class) in self.catalog.classes.iter().filter(|_| self.relays) {
            for (revocation, spec) in class.called_payloads(&self.catalog.trust) {
                room.fetch_if_room(*id, class, revocation, spec, false);
            }
        }
        for (id, class) in classes(true).chain(classes(false)) {
            room.admit_staged(*id, class, is_behind(id, class));
        }
        room.hasten_relayed(self.catalog);
    }

    /// Gives what is left to former releases.
    fn admit_former(&self, room: &mut Room<'_>) {
        // No class's distant past may crowd out another's recent one.
        let mut former = Vec::new();
        for (id, class) in &self.catalog.classes {
            for (depth, release) in class.in_between.others().enumerate() {
                former.extend(release.payloads().map(|spec| (depth, *id, class, spec)));
            }
            former.extend(class.history.kept().map(|(depth, spec)| (depth, *id, class, spec)));
        }
        former.sort_by_key(|(depth, _, class, _)| (!class.takes, *depth));
        former.into_iter().for_each(|(_, id, class, spec)| room.admit_former(id, class, spec));
        for (id, class) in self.catalog.classes.iter().filter(|(_, class)| class.takes || self.relays) {
            class.revocation(&self.catalog.trust).into_iter().for_each(|it| room.admit_shortcut(*id, class, it));
        }
    }
}
