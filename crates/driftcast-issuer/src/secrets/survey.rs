//! Finding out which serials are evicted, from every release of the key class that a machine knows.

use driftcast_format::secret::{Evictions, MasterKey, key_class};
use driftcast_format::statement::Release;
use driftcast_format::{Bytes, sha256};

use super::{Eviction, SecretRefusal};
use crate::history::{Mark, Source};
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::shelf::Shelf;
use crate::replica::status;
use crate::store::Store;
use crate::{Result, build};

/// The file beside the spare with the last bundle of the key class that this machine knew. It outlives a restore of the
/// directory or the bucket.
const REMEMBERED: &str = "evictions";

pub(super) struct Survey {
    pub evictions: Evictions,
    /// Whether the key class's release in force says just that.
    pub is_published: bool,
}

impl Survey {
    /// Fails if the fleet may have an eviction that cannot be read here, unless the operator has answered for that.
    pub fn of(machine: &Machine, ledger: &Ledger, master: &MasterKey, told: &Eviction) -> Result<Self> {
        let class = &key_class();
        let (history, trusts) = (ledger.state.history(class), ledger.trusts(class));
        let (heads, own) = (history.heads(), ledger.own(class));
        let stored = |release: &Release, entry| {
            let shelf = Shelf::of_newest(&machine.stores, class, Some(entry));
            let bundle = build::bundle_of(release, &shelf);
            shelf.check().map(|()| bundle)
        };
        let own_bundle = own.map(|(entry, release)| stored(release, entry)).transpose()?.flatten();
        let mut bundles = Vec::from_iter(own_bundle.clone());
        for entry in ledger.state.stocked(class).filter(|entry| own.is_none_or(|(own, _)| own != *entry)) {
            bundles.extend(ledger.release(class, &entry.mark).map(|it| stored(it, entry)).transpose()?.flatten());
        }
        let remembered = machine.stores.spare.get(REMEMBERED).ok().flatten();
        bundles.extend(remembered.clone().into_iter().chain(told.keys.clone()));
        bundles.dedup();

        let read = Vec::from_iter(bundles.iter().map(|bundle| (sha256(bundle), Evictions::read(bundle, master))));
        if told.keys.is_some() && read.last().is_some_and(|(_, evictions)| evictions.is_none()) {
            return Err(SecretRefusal::NotKeys.into());
        }
        let reading_of = |mark: &Mark| read.iter().find(|(hash, _)| hash.starts_with(&mark.rank.content.0));
        let own_mark = own.map(|(entry, _)| &entry.mark).filter(|mark| trusts(mark));
        if own_mark.and_then(reading_of).is_some_and(|(_, evictions)| evictions.is_none()) {
            return Err(SecretRefusal::OtherMaster(machine.paths.master_key()).into());
        }
        if !told.is_complete {
            // What a revoked key has signed outside the log may be a thief's, or an eviction that a restore has lost. It stops
            // counting once the new key has signed the class, so that a thief cannot hold up secrets for good.
            let counts =
                |head: &&&Mark| own_mark.is_none() || trusts(head) || history.marks.get(**head) == Some(&Source::Log);
            if let Some(unread) = heads.iter().filter(counts).find(|head| reading_of(head).is_none()) {
                return Err(SecretRefusal::Unread(unread.rank.version).into());
            }
            if is_deaf(machine, ledger) && told.keys.is_none() {
                return Err(SecretRefusal::Restored.into());
            }
        }

        let mut known = read.iter().filter_map(|(_, evictions)| evictions.as_ref());
        let mut evictions = known.next().cloned().unwrap_or_default();
        known.for_each(|other| evictions.join(other, master));
        let own_bundle = own_bundle.filter(|_| read.first().is_some_and(|(_, own)| own.as_ref() == Some(&evictions)));
        own_bundle.iter().filter(|own| Some(*own) != remembered.as_ref()).for_each(|own| remember(machine, own));
        let is_published = own_bundle.is_some()
            && heads.len() == 1
            && ledger.in_force(class).is_some()
            && !ledger.state.restores.may_lack_release(class)
            && !status::lacks_payloads(machine, ledger, class)?;
        Ok(Self { evictions, is_published })
    }
}

/// Whether the issuer was restored, and has had no chance to hear of an eviction that it has forgotten. A shared store that
/// is intact has every release, however new this machine is.
pub(super) fn is_deaf(machine: &Machine, ledger: &Ledger) -> bool {
    let restores = &ledger.state.restores;
    machine.stores.remote.is_none() && restores.may_lack_release(&key_class()) && restores.lacks_neighbour()
}

/// Without this copy, a restored issuer only has to be told its evictions again.
pub(super) fn remember(machine: &Machine, bundle: &Bytes) {
    if !machine.only_looks {
        let _ = machine.stores.spare.put(&[(REMEMBERED.into(), bundle.clone())]);
    }
}
