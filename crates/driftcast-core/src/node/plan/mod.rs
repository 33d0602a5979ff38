//! Decides what to keep, fetch and activate, within the storage cap.
//!
//! The plan is a pure function of [`Inputs`]. It is worked out afresh after every change, so no event has to undo
//! another.

mod claims;
mod relayed;
mod room;
pub mod routes;
mod setbacks;

use std::collections::BTreeMap;

use self::claims::{Claim, Standing};
use self::room::{Room, Service};
pub use self::room::{Wanted, remaking};
use self::routes::Route;
pub use self::setbacks::{Setbacks, UNREADABLE_LIMIT_US};
use super::Config;
use super::carried::BRIEF_BYTES;
use super::catalog::{Catalog, Class};
use super::holding::Holdings;
use super::library::Library;
use crate::parcel::Candidate;
use crate::payload::{PayloadId, PayloadSpec};
use crate::{ClassId, Uptime};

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
    pub now: Uptime,
}

#[derive(Default)]
pub struct Plan {
    /// The ways to the releases that have room to be activated.
    pub chosen: Vec<(ClassId, Route)>,
    /// By how many bytes each class's newest release does not fit.
    pub short: BTreeMap<ClassId, u64>,
    /// The same, where it is memory that they do not fit.
    pub short_of_memory: BTreeMap<ClassId, u64>,
    /// The payloads that are whole or have room to become so.
    pub admitted: BTreeMap<PayloadId, (PayloadSpec, ClassId)>,
    /// Partial payloads that stay as they are, with the room that each takes.
    pub frozen: BTreeMap<PayloadId, u64>,
    /// Payloads that are asked for although they have no room until a symbol comes.
    pub sounded: BTreeMap<PayloadId, PayloadSpec>,
    /// The plan must be made again as soon as a symbol leaves one of these payloads lacking no more than so many bytes.
    pub watched: BTreeMap<PayloadId, u64>,
    /// It must also be made again at this time.
    pub expires_at: Option<Uptime>,
    /// The payloads to ask for, best first.
    pub wanted: Vec<Wanted>,
    /// The most that this plan can have on disk.
    pub planned_bytes: u64,
}

/// What became of the claims.
struct Shares<'a, 'c> {
    room: Room<'a>,
    /// One for each release that got room.
    chosen: Vec<&'c Claim<'a>>,
    /// Each of the other releases' claims, and each detour, that got none, with the bytes that it lacks.
    refused: Vec<(&'c Claim<'a>, u64)>,
}

impl<'a, 'c> Shares<'a, 'c> {
    fn of(room: Room<'a>, claims: &[&'c Claim<'a>], guarded: &[&Claim<'_>], is_contested: bool) -> Self {
        let mut shares = Self { room, chosen: Vec::new(), refused: Vec::new() };
        for claim in claims {
            if shares.chosen_for(claim).is_none() {
                match shares.room.admit_beside(claim, guarded) {
                    Ok(()) => shares.chosen.push(claim),
                    Err(short_bytes) => shares.refused.push((claim, short_bytes)),
                }
            }
        }
        let Self { mut room, chosen, mut refused } = shares;
        refused.retain(|(claim, _)| !chosen.iter().any(|other| other.is_for_same_release(claim)));
        if is_contested {
            claims.iter().for_each(|claim| room.keep_progress(claim));
        }
        for main in &chosen {
            for detour in claims.iter().filter(|claim| claim.is_for_same_release(main)) {
                refused.extend(room.admit_detour(main, detour).err().map(|short_bytes| (*detour, short_bytes)));
            }
        }
        Self { room, chosen, refused }
    }

    fn chosen_for(&self, claim: &Claim<'_>) -> Option<&'c Claim<'a>> {
        self.chosen.iter().copied().find(|chosen| chosen.is_for_same_release(claim))
    }

    /// Whether a refused claim would get room if its symbols began to come.
    fn would_win(&self, claim: &Claim<'_>, guarded: &[&Claim<'_>], mut empty: Room<'_>) -> bool {
        let is_ahead = |other: &&&Claim<'_>| other.standing == Standing::Live && other.worth() <= claim.worth();
        let gives_way = |other: &&Claim<'_>| !other.is_for_same_release(claim) && empty.admit_claim(other).is_ok();
        !matches!(claim.standing, Standing::Live | Standing::Rejected)
            && self.chosen.iter().filter(is_ahead).all(gives_way)
            && empty.admit_beside(claim, guarded).is_ok()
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
        let active_bytes: u64 = classes.values().filter_map(|class| Some(class.active.as_ref()?.len)).sum();
        let used_bytes = RESERVED_BYTES + statement_bytes as u64 + active_bytes;
        let empty = Room::new(&libraries, self.setbacks, self.config, used_bytes);

        let (claims, short_of_memory) = self.claims(&libraries);
        let mut order: Vec<_> = claims.iter().collect();
        let mut shares = Shares::of(empty.clone(), &order, &[], false);
        let mut plan = Plan { short_of_memory, ..Plan::default() };
        let fits_alone = |claim: &Claim<'_>| empty.clone().admit_claim(claim).is_ok();
        let is_contested = shares.refused.iter().any(|(claim, _)| fits_alone(claim));
        let mut guarded = Vec::new();
        if is_contested {
            order.sort_by_key(|claim| claim.standing);
            guarded.extend(order.iter().filter(|claim| claim.guarded_until.is_some() && fits_alone(claim)));
            shares = Shares::of(empty.clone(), &order, &guarded, true);
            plan.expires_at = claims.iter().filter_map(|claim| claim.stalls_at.or(claim.guarded_until)).min();
        }
        let (sounded, short): (Vec<_>, Vec<_>) =
            shares.refused.iter().copied().partition(|(claim, _)| shares.would_win(claim, &guarded, empty.clone()));
        for (claim, short_bytes) in short {
            let has_way = sounded.iter().any(|(other, _)| other.is_for_same_release(claim));
            let is_newest = claim.route.release.version == claim.class.newest_version();
            if is_newest && !has_way && shares.chosen_for(claim).is_none() {
                let least_bytes = plan.short.entry(claim.id).or_insert(short_bytes);
                *least_bytes = short_bytes.min(*least_bytes);
            }
        }
        for (claim, _) in sounded {
            shares.room.sound(shares.chosen_for(claim), claim);
        }
        let Shares { mut room, chosen, .. } = shares;
        let reserves: Vec<_> = classes.iter().filter(|(_, class)| class.history.is_reserve_wanted).collect();
        reserves.iter().for_each(|(id, class)| room.sound_reserve(**id, class, &empty));
        if is_contested || !reserves.is_empty() {
            room.wanted.sort_by_key(|wanted| (wanted.instead_of.is_some(), !wanted.urgent));
        }
        self.admit_the_rest(&mut room, &plan.short_of_memory);
        plan.chosen = chosen.iter().map(|claim| (claim.id, claim.route.clone())).collect();
        let planned_bytes = room.planned_bytes();
        let Room { admitted, frozen, sounded, watched, wanted, .. } = room;
        Plan { planned_bytes, admitted, frozen, sounded, watched, wanted, ..plan }
    }

    /// Gives what the device does not need for itself to its neighbours, and then to former releases.
    fn admit_the_rest(&self, room: &mut Room<'_>, short_of_memory: &BTreeMap<ClassId, u64>) {
        let classes = |takes| self.catalog.classes.iter().filter(move |(_, class)| class.takes == takes);
        for takes in [true, false] {
            // Every neighbour may have dropped an in-between release, so a long one gets only what the newest ones leave.
            for (id, class) in classes(takes) {
                room.admit_relayed(*id, class, class.fallback(), BRIEF_BYTES);
                room.admit_relayed(*id, class, class.newest.as_ref(), u64::MAX);
            }
            for service in Service::ALL {
                for (id, class) in classes(takes) {
                    // A device that may not activate would stay behind for ever, and never carry a neighbour's patch.
                    let may_activate =
                        |target| self.catalog.vouches_for(class, target) && self.setbacks.rejection(target).is_none();
                    let is_behind =
                        !short_of_memory.contains_key(id) && class.targets().next().is_some_and(may_activate);
                    room.admit_for_others(*id, class, service, is_behind);
                }
            }
        }
        for (id, class) in &self.catalog.classes {
            let standing_in = class.stand_in(&self.catalog.trust, self.holdings).into_iter();
            let held = standing_in.chain(class.fallback().filter(|_| !class.takes));
            held.flat_map(|release| release.payloads()).for_each(|spec| room.admit_former(*id, class, spec));
            room.admit_relayed(*id, class, class.fallback(), u64::MAX);
        }
        room.hasten_relayed(self.catalog);
        // No class's distant past may crowd out another's recent one.
        let mut former = Vec::new();
        for (id, class) in &self.catalog.classes {
            former.extend(class.history.kept().map(|(depth, spec)| (depth, *id, class, spec)));
        }
        former.sort_by_key(|(depth, _, class, _)| (!class.takes, *depth));
        former.into_iter().for_each(|(_, id, class, spec)| room.admit_former(id, class, spec));
    }
}
