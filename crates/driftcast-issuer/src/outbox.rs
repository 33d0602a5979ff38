//! What leaves the issuer: parcels for its relay, and for carrying by hand.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_core::parcel::{Parcel, ParcelPayload};
use driftcast_core::statement::Release;
use driftcast_core::{Bytes, ClassName};

use crate::ledger::Ledger;
use crate::machine::Machine;
use crate::shelf::{self, Shelf};
use crate::store::Head;
use crate::stores::Stores;
use crate::{IssuerError, Result, files, signing, upkeep};

/// What has been handed to the relay so far.
#[derive(Clone, Debug, Default)]
pub struct Cursor {
    /// The store's head when all that it holds had been handed over.
    head: Option<Head>,
    /// Likewise the floor, for [`cached_news`].
    floor: Option<Bytes>,
    epoch: u32,
    releases: BTreeMap<ClassName, Release>,
    /// The releases that were held back for want of a payload, and whether the relay has since heard of each anyway.
    withheld: BTreeMap<ClassName, (Release, bool)>,
}

impl Cursor {
    /// The relay may fetch from the fleet what the issuer has lost, but it beams only what the issuer has handed it.
    pub(crate) fn note_heard(&mut self, heard: &[Release]) {
        for (_, is_heard) in self.withheld.values_mut().filter(|(release, _)| heard.contains(release)) {
            (*is_heard, self.head) = (true, None);
        }
    }
}

pub(crate) fn export(machine: &Machine) -> Result<Parcel> {
    loop {
        let ledger = signing::renewed_ledger(machine)?;
        let (parcel, lacking) = pack(&machine.stores, &ledger, &mut Cursor::default(), true)?;
        // A later publication may have removed a payload in the meantime.
        if !lacking.is_empty() && machine.ledger()?.state.classes != ledger.state.classes {
            continue;
        }
        for name in lacking {
            if machine.stores.remote.is_some() || files::exists(&*machine.disk, &machine.paths.dir.join(&name))? {
                let path = std::path::Path::new(&machine.stores.main().address()).join(name);
                return Err(IssuerError::Damaged { path, expected: "the payload that its release names" });
            }
        }
        return Ok(parcel);
    }
}

pub(crate) fn news(machine: &Machine, cursor: &mut Cursor) -> Result<Option<Parcel>> {
    let head = machine.stores.main().head()?;
    if head.is_some() && head == cursor.head {
        return Ok(None);
    }
    let (ledger, finished) = match signing::renewed_ledger(machine) {
        Ok(ledger) => (ledger, Ok(())),
        Err(error) => (machine.read()?, Err(error)),
    };
    let mut next = Cursor { head: head.filter(|_| finished.is_ok()), ..cursor.clone() };
    let (parcel, _) = pack(&machine.stores, &ledger, &mut next, true)?;
    // A machine that only relays has no publication to clear its cache.
    let is_new = |(class, new): &(&ClassName, &Release)| cursor.releases.get(*class) != Some(new);
    for (class, _) in next.releases.iter().filter(is_new).filter(|_| machine.stores.shared().is_some()) {
        let _ = upkeep::sweep_local(&machine.stores, &ledger, class);
    }
    *cursor = next;
    if parcel == Parcel::default() { finished.map(|()| None) } else { Ok(Some(parcel)) }
}

/// The news that the floor and the cache hold in full. It never waits for a shared store.
pub(crate) fn cached_news(machine: &Machine, cursor: &mut Cursor) -> Option<Parcel> {
    let floor = machine.disk.read(&machine.paths.floor_copies()[0]).ok()?;
    if cursor.floor.replace(floor.clone()) == Some(floor) {
        return None;
    }
    let (alone, mut next) = (machine.without_store(), cursor.clone());
    let (parcel, _) = pack(&alone.stores, &alone.read().ok()?, &mut next, false).ok()?;
    *cursor = next;
    Some(parcel).filter(|parcel| *parcel != Parcel::default())
}

/// Also returns the names of the payloads that are missing or damaged. A release that lacks one is left for the next
/// call: devices that heard of a decision which nobody can deliver would refuse the one before it. A repeat may go
/// alone, if `sends_bare_repeats`, since devices have its payloads.
fn pack(
    stores: &Stores,
    ledger: &Ledger,
    cursor: &mut Cursor,
    sends_bare_repeats: bool,
) -> Result<(Parcel, Vec<String>)> {
    let statements = ledger.trust.roots().iter().skip(cursor.epoch as usize).cloned().collect();
    let (mut parcel, mut lacking) = (Parcel { statements, payloads: Vec::new() }, Vec::new());
    let mut handed = BTreeSet::new();
    cursor.epoch = ledger.trust.epoch();
    for (class, (entry, release)) in ledger.classes.keys().filter_map(|class| Some((class, ledger.offered(class)?))) {
        if cursor.releases.get(class) == Some(release) {
            continue;
        }
        let (shelf, lacked, mut payloads) = (Shelf::of_newest(stores, class, Some(entry)), lacking.len(), Vec::new());
        // Even those that the relay was handed before: it evicts them if it hears a thief's release.
        for spec in release.payloads() {
            let [name, merkle_cap] = shelf::payload_names(spec);
            match shelf.read_payload(spec)? {
                Some(bytes) => payloads.push((spec.id, bytes, shelf.read(&merkle_cap, |_| true)?)),
                None => lacking.push(shelf.locate(&name).unwrap_or(name)),
            }
        }
        let is_heard = cursor.withheld.remove(class) == Some((release.clone(), true));
        if lacking.len() == lacked || is_heard || (sends_bare_repeats && release.repeats.is_some()) {
            let fresh = payloads.into_iter().filter(|(id, ..)| handed.insert(*id));
            parcel.payloads.extend(fresh.map(|(_, bytes, merkle_cap)| ParcelPayload { bytes, merkle_cap }));
            parcel.statements.push(release.statement().clone());
            cursor.releases.insert(class.clone(), release.clone());
        } else {
            cursor.withheld.insert(class.clone(), (release.clone(), false));
        }
    }
    Ok((parcel, lacking))
}
