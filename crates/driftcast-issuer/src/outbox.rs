//! What leaves the issuer: parcels for its relay, and for carrying by hand.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_core::parcel::{Parcel, ParcelPayload};
use driftcast_core::statement::Release;
use driftcast_core::{Bytes, ClassName};

use crate::ledger::Ledger;
use crate::shelf::{self, Shelf};
use crate::store::Head;
use crate::{Issuer, IssuerError, Result, files};

/// What has been handed to the relay so far.
#[derive(Clone, Debug, Default)]
pub struct Cursor {
    /// The store's head when all that it holds had been handed over.
    head: Option<Head>,
    /// Likewise the floor, for [`Issuer::cached_news`].
    floor: Option<Bytes>,
    epoch: u32,
    releases: BTreeMap<ClassName, Release>,
}

impl Issuer {
    /// The roots, and each class's release with its payloads. A class that is [`crate::Standing::Behind`] is left out.
    pub fn export(&self) -> Result<Parcel> {
        loop {
            let ledger = self.ledger()?;
            let (parcel, lacking) = self.pack(&ledger, &mut Cursor::default())?;
            // A later publication may have removed a payload in the meantime.
            if !lacking.is_empty() && self.ledger()?.releases != ledger.releases {
                continue;
            }
            for name in lacking {
                if self.remote.is_some() || files::exists(&*self.disk, &self.paths.dir.join(&name))? {
                    let path = std::path::Path::new(&self.store().address()).join(name);
                    return Err(IssuerError::Damaged { path, expected: "the payload that its release names" });
                }
            }
            return Ok(parcel);
        }
    }

    /// What `cursor` has not seen yet. With no news, this costs one read of the store's head.
    ///
    /// A damaged payload is left out: the relay has its own copy or fetches one, and a publication replaces it.
    /// While the floor cannot be written, this gives all that may be sent, and from then on that failure.
    pub fn news(&self, cursor: &mut Cursor) -> Result<Option<Parcel>> {
        let head = self.store().head()?;
        if head.is_some() && head == cursor.head {
            return Ok(None);
        }
        let (ledger, finished) = match self.ledger() {
            Ok(ledger) => (ledger, Ok(())),
            Err(error) => (self.read()?, Err(error)),
        };
        let mut next = Cursor { head: head.filter(|_| finished.is_ok()), ..cursor.clone() };
        let (parcel, _) = self.pack(&ledger, &mut next)?;
        for (class, _) in next.releases.iter().filter(|(class, new)| cursor.releases.get(*class) != Some(new)) {
            self.sweep_cache(&ledger, class);
        }
        *cursor = next;
        if parcel == Parcel::default() { finished.map(|()| None) } else { Ok(Some(parcel)) }
    }

    /// The news that the floor and the cache hold in full. It never waits for a shared store.
    pub(crate) fn cached_news(&self, cursor: &mut Cursor) -> Option<Parcel> {
        let floor = self.disk.read(&self.paths.floor_copies()[0]).ok()?;
        if cursor.floor.replace(floor.clone()) == Some(floor) {
            return None;
        }
        let alone = self.without_store();
        let (mut ledger, mut next) = (alone.read().ok()?, cursor.clone());
        ledger.releases.retain(|class, release| {
            let shelf = Shelf::of_newest(&alone, class, ledger.state.entries.get(class));
            let is_cached = |spec| shelf.read_payload(spec).is_ok_and(|bytes| bytes.is_some());
            cursor.releases.get(class) != Some(release) && release.payloads().all(is_cached)
        });
        let (parcel, _) = alone.pack(&ledger, &mut next).ok()?;
        *cursor = next;
        Some(parcel).filter(|parcel| *parcel != Parcel::default())
    }

    /// A machine that only relays has no publication to clear its cache.
    fn sweep_cache(&self, ledger: &Ledger, class: &ClassName) {
        if let (Some(_), Some(entry)) = (self.shared(), ledger.state.entries.get(class)) {
            let shelf = Shelf::open(self, &ledger.trust, class, Some(entry));
            let _ = shelf.and_then(|shelf| shelf.sweep(&self.local, entry.ticket));
        }
    }

    /// Also returns the names of the payloads that are missing or damaged.
    fn pack(&self, ledger: &Ledger, cursor: &mut Cursor) -> Result<(Parcel, Vec<String>)> {
        let statements = ledger.trust.roots().iter().skip(cursor.epoch as usize).cloned().collect();
        let (mut parcel, mut lacking) = (Parcel { statements, payloads: Vec::new() }, Vec::new());
        let mut handed = BTreeSet::new();
        cursor.epoch = ledger.trust.epoch();
        for (class, release) in &ledger.releases {
            // An issuer must not offer what it knows to be superseded.
            if ledger.state.heard.contains_key(class)
                || cursor.releases.insert(class.clone(), release.clone()).as_ref() == Some(release)
            {
                continue;
            }
            let (shelf, lacked) = (Shelf::of_newest(self, class, ledger.state.entries.get(class)), lacking.len());
            // Even those that the relay was handed before: it evicts them if it hears a thief's release.
            for spec in release.payloads() {
                let [name, merkle_cap] = shelf::payload_names(spec);
                match shelf.read_payload(spec)? {
                    Some(_) if !handed.insert(spec.id) => {}
                    Some(bytes) => {
                        parcel.payloads.push(ParcelPayload { bytes, merkle_cap: shelf.read(&merkle_cap, |_| true)? })
                    }
                    None => lacking.push(shelf.locate(&name).unwrap_or(name)),
                }
            }
            // Devices that heard of a decision which nobody can deliver would refuse the one before it.
            if lacking.len() == lacked || release.repeats.is_some() {
                parcel.statements.push(release.statement().clone());
            }
        }
        Ok((parcel, lacking))
    }
}
