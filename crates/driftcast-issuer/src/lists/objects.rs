//! A list's log in a shared store: objects that are written once, so that machines never race for one.
//!
//! Whatever is in the log gets signed for the fleet, and the store is not trusted with that. So an object starts with a
//! release key's signature. After a revocation of keys the old objects no longer count, and each machine uploads again
//! what it had from them. A writer looks for a revocation after its upload, and the machine that revokes looks for objects
//! after its commit, so one of them sees the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use driftcast_base::encoding;
use driftcast_format::statement::{self, Holder, PublicKey};
use driftcast_format::{Bytes, ClassName, sha256};
use driftcast_store::{Access, locked, sealed};
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::List;
use super::batch::{self, Batch};
use super::folders::dir_of;
use super::holdings::{Holdings, PACK_FROM_FILES, in_files};
use crate::replica::attestation::Hex;
use crate::replica::ledger::Ledger;
use crate::replica::state::State;
use crate::store::Store;
use crate::{IssuerError, Result};

const OBJECT: &str = ".changes";
const DOWNLOADS_AT_ONCE: usize = 8;
/// For a larger object the directory keeps a summary, which spares the next command the download.
const SUMMARY_FROM_BYTES: usize = 16_000;
/// A machine packs its own objects. It packs the others' too once there are this many, since their writers may be gone.
const PACK_ALL_FROM_FILES: usize = 2 * PACK_FROM_FILES;
/// An object that is listed and cannot be found has been packed. A store that does that this often in a row has lost it.
const MOST_LISTINGS: usize = 5;

#[derive(Serialize, Deserialize)]
struct Seal {
    epoch: u32,
    signature: Hex<64>,
}

#[derive(Serialize, Deserialize)]
struct Summary {
    epoch: u32,
    bytes: u64,
    checks: Vec<u128>,
}

/// What a process knows of the objects.
#[derive(Default)]
pub(super) struct Objects {
    known: Mutex<Known>,
    /// Held during each kind of work, so that one download does not wait for an upload.
    uploading: Mutex<()>,
    downloading: Mutex<()>,
}

#[derive(Default)]
struct Known {
    holdings: Holdings,
    /// The epoch of each object that has been read, or 0 if it is not signed.
    epochs: BTreeMap<String, u32>,
}

impl Known {
    fn add(&mut self, name: &str, epoch: u32, numbers: &[usize], bytes: u64) {
        self.holdings.forget(name);
        self.holdings.add(name, numbers, bytes);
        self.epochs.insert(name.into(), epoch);
    }

    fn forget(&mut self, name: &str) {
        self.holdings.forget(name);
        self.epochs.remove(name);
    }
}

/// The first epoch whose keys have not been revoked.
pub(super) fn least_epoch(state: &State) -> u32 {
    state.revocations.last().copied().unwrap_or(1)
}

fn keys_of(ledger: &Ledger, epoch: u32) -> impl Iterator<Item = PublicKey> {
    let listed = ledger.trust.root_at(epoch).into_iter().flat_map(|root| &root.release_keys);
    listed.filter(|listed| listed.holder == Holder::Issuer).map(|listed| listed.key)
}

fn message(ledger: &Ledger, list: &ClassName, body: &[u8]) -> Vec<u8> {
    [b"driftcast changes\0", &ledger.trust.fleet().0[..], &sha256(body), list.as_str().as_bytes()].concat()
}

impl List {
    /// Gives the store each batch that it is not known to have.
    pub(super) fn upload_to(&self, store: &dyn Store) -> Result<()> {
        let (_alone, ledger) = (locked(&self.objects.uploading), self.ledger()?);
        let count = locked(&self.book).batches.len();
        let lacking = {
            let Known { holdings, epochs } = &mut *locked(&self.objects.known);
            let revoked = epochs.iter().filter(|(_, epoch)| **epoch < least_epoch(&ledger.state));
            revoked.for_each(|(name, _)| holdings.forget(name));
            holdings.lacking(count)
        };
        let lacking = Vec::from_iter(lacking.iter().copied().zip(locked(&self.book).pick(&lacking)));
        in_files(&lacking, |(_, batch)| batch.frame.len()).try_for_each(|run| {
            self.put(store, &ledger, &Vec::from_iter(run.iter().map(|(number, _)| *number))).map(drop)
        })
    }

    /// Returns the new object's name.
    fn put(&self, store: &dyn Store, ledger: &Ledger, numbers: &[usize]) -> Result<String> {
        let (keyring, newest) = (self.machine.keyring()?, ledger.trust.epoch());
        let held = |epoch| Some((epoch, keys_of(ledger, epoch).find_map(|key| keyring.get(key))?));
        let no_key = |epoch| IssuerError::NoKey {
            dir: self.machine.paths.keys(),
            what: format!("the changes of {}", self.name),
            epoch,
        };
        let (epoch, key) = (least_epoch(&ledger.state)..=newest).rev().find_map(held).ok_or_else(|| no_key(newest))?;
        let batches = locked(&self.book).pick(numbers);
        let body = batch::joined(batches.iter().map(|batch| &**batch));
        let signature = Hex(statement::sign(key, &message(ledger, &self.name, &body))?.to_bytes());
        let object = Bytes::from([encoding::encode(&Seal { epoch, signature }), body].concat());
        let name = format!("{}-{}{OBJECT}", self.own_prefix(), hex::encode(&signature.0[..16]));
        store.put(&[(name.clone(), object.clone())])?;
        let least = least_epoch(&self.machine.first_read()?.0);
        if epoch < least {
            return Err(no_key(least));
        }
        self.note(&name, epoch, numbers, object.len());
        Ok(name)
    }

    fn own_prefix(&self) -> String {
        format!("{}/{}", dir_of(&self.name), hex::encode(self.machine_id))
    }

    fn note(&self, name: &str, epoch: u32, numbers: &[usize], bytes: usize) {
        locked(&self.objects.known).add(name, epoch, numbers, bytes as u64);
        if bytes >= SUMMARY_FROM_BYTES && !self.machine.only_looks {
            let checks = locked(&self.book).pick(numbers).iter().map(|batch| batch.check).collect();
            let (disk, path) = (&self.machine.disk, self.summaries().join(file_name(name)));
            let summary = sealed::seal(&encoding::encode(&Summary { epoch, bytes: bytes as u64, checks }));
            // Without it the object is only downloaded again.
            let _ = disk.create_dir_all(&self.summaries(), Access::Public);
            let _ = disk.write(&path, summary, Access::Public);
        }
    }

    fn summaries(&self) -> std::path::PathBuf {
        self.machine.paths.dir.join(dir_of(&self.name)).join("summaries")
    }

    /// Enters an object by its summary, if the book has all of its batches.
    fn enter_by_summary(&self, name: &str) -> Option<()> {
        let (_, bytes) = sealed::unseal(&self.machine.disk.read(&self.summaries().join(file_name(name))).ok()?)?;
        let (Summary { epoch, bytes, checks }, book) = (encoding::decode(&bytes)?, locked(&self.book));
        let numbers: Vec<_> = checks.into_iter().map(|check| book.number_of(check)).collect::<Option<_>>()?;
        drop(book);
        locked(&self.objects.known).add(name, epoch, &numbers, bytes);
        Some(())
    }

    /// Takes in every batch that the store had when this was called, and notices the objects that it has lost.
    pub(super) fn download_from(&self, store: &dyn Store) -> Result<()> {
        self.download_since(store, u32::MAX)
    }

    /// As [`Self::download_from`]. The keys from the `trusted` epoch on count, even if they have been revoked.
    pub(super) fn download_since(&self, store: &dyn Store, trusted: u32) -> Result<()> {
        let _alone = locked(&self.objects.downloading);
        for _ in 0..MOST_LISTINGS {
            // One that is uploaded from here on may be missing from the listing.
            let known = BTreeSet::from_iter(locked(&self.objects.known).epochs.keys().cloned());
            let listed = store.list(&dir_of(&self.name))?.into_iter().filter(|name| name.ends_with(OBJECT));
            let listed = BTreeSet::from_iter(listed);
            let new = Vec::from_iter(listed.difference(&known).filter(|name| self.enter_by_summary(name).is_none()));
            if !new.is_empty() {
                // Their signers may have been revoked since this machine last looked.
                self.machine.first_read()?;
            }
            let (ledger, mut is_whole) = (self.ledger()?, true);
            for (name, object) in new.iter().zip(get_all(store, &new)?) {
                is_whole &= object.is_some();
                object.inspect(|object| self.take_object(&ledger, trusted, name, object));
            }
            if is_whole {
                let mut objects = locked(&self.objects.known);
                known.difference(&listed).for_each(|name| objects.forget(name));
                break;
            }
        }
        Ok(())
    }

    fn take_object(&self, ledger: &Ledger, trusted: u32, name: &str, object: &Bytes) {
        let mut body = &object[..];
        let seal = encoding::take::<Seal>(&mut body).filter(|Seal { epoch, signature }| {
            let (message, signature) = (message(ledger, &self.name, body), Signature::from_bytes(&signature.0));
            keys_of(ledger, *epoch).any(|key| key.verify(&message, &signature).is_ok())
        });
        let (epoch, (batches, _)) = (seal.map_or(0, |it| it.epoch), Batch::all_in(&self.name, &object.slice_ref(body)));
        let mut book = locked(&self.book);
        let numbers: Option<Vec<_>> = match epoch >= least_epoch(&ledger.state).min(trusted) {
            true => Some(batches.into_iter().map(|batch| book.insert(batch)).collect()),
            false => batches.iter().map(|batch| book.number_of(batch.check)).collect(),
        };
        drop(book);
        match numbers.filter(|_| epoch > 0) {
            Some(numbers) => self.note(name, epoch, &numbers, object.len()),
            None => {
                tracing::warn!("the bucket's {name:?} is passed over: it is damaged, or no trusted key has signed it");
                locked(&self.objects.known).epochs.insert(name.into(), 0);
            }
        }
    }

    /// Replaces many small objects by one, so that a listing stays short. The store must have every batch.
    pub(super) fn pack_objects(&self, store: &dyn Store) -> Result<()> {
        let (ledger, own) = (self.ledger()?, self.own_prefix());
        let (pack, mut old) = {
            let Known { holdings, epochs } = &*locked(&self.objects.known);
            let pack = holdings.to_pack(PACK_FROM_FILES, |name| name.starts_with(&own));
            let is_replaced = |name: &&String| epochs[*name] > 0 && !holdings.files.contains_key(*name);
            let replaced = Vec::from_iter(epochs.keys().filter(is_replaced).cloned());
            (pack.or_else(|| holdings.to_pack(PACK_ALL_FROM_FILES, |_| true)), replaced)
        };
        if let Some((packed, numbers)) = pack {
            let new = self.put(store, &ledger, &numbers)?;
            old.extend(packed.into_iter().filter(|name| *name != new));
        }
        if old.is_empty() {
            return Ok(());
        }
        store.remove(&old)?;
        let mut known = locked(&self.objects.known);
        old.iter().for_each(|name| known.forget(name));
        let kept = BTreeSet::from_iter(known.epochs.keys().map(|name| file_name(name).to_owned()));
        drop(known);
        let summaries = self.machine.disk.list(&self.summaries()).unwrap_or_default().into_iter();
        let stale = summaries.filter(|entry| !kept.contains(&entry.name));
        stale.for_each(|entry| drop(self.machine.disk.remove(&self.summaries().join(entry.name))));
        Ok(())
    }
}

fn file_name(object: &str) -> &str {
    object.rsplit('/').next().unwrap_or(object)
}

/// Each download blocks a thread, which must not be one of those that search for stamps.
fn get_all(store: &dyn Store, names: &[&String]) -> Result<Vec<Option<Bytes>>> {
    let get = |share: &[&String]| share.iter().map(|name| store.get(name)).collect::<Result<Vec<_>>>();
    if store.clock().is_none() {
        // A store without a clock is a directory, which has no round trips to overlap.
        return get(names);
    }
    let shares = names.chunks(names.len().div_ceil(DOWNLOADS_AT_ONCE).max(1));
    let found = std::thread::scope(|scope| {
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || get(share))));
        Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))))
    });
    Ok(found.into_iter().collect::<Result<Vec<_>>>()?.concat())
}
