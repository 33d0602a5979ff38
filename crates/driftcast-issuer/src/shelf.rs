//! The files behind a class's recent releases: their payloads, their bundles, and the list of those releases.
//!
//! A file's name has the ticket of the publication that saved it. Once a later ticket has committed, no publication
//! with an earlier one can, so an earlier file that nothing names is garbage for good and anyone may remove it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;

use driftcast_core::payload::PayloadSpec;
use driftcast_core::statement::{Release, ReleaseBody, Trust};
use driftcast_core::{Bytes, ClassName, sha256};
use driftcast_store::{locked, sealed};
use serde::{Deserialize, Serialize};

use crate::state::{self, Entry, Signed};
use crate::store::Store;
use crate::{Issuer, IssuerError, Result, build};

/// How many versions of a class can be rolled back to, or be the start of a step.
pub const KEPT_VERSIONS: usize = 16;
/// Fewer are kept once their bundles pass this, but never fewer than two.
const KEPT_BYTES: u64 = 256_000_000;
/// The ticket of the files that format 1 wrote, which all classes share.
pub(crate) const FORMAT_1_TICKET: u64 = 0;
/// How the name of the list of earlier releases ends.
const EARLIER: &str = ".earlier";

/// The ticket under which each of a class's files was saved, by its name without the ticket.
pub(crate) type Files = BTreeMap<String, u64>;

/// The releases before an entry's, newest first, and their files.
#[derive(Default, Serialize, Deserialize)]
struct Earlier {
    releases: Vec<Signed>,
    files: Files,
}

fn dir_of(class: &ClassName) -> String {
    format!("payloads/{}", hex::encode(class.id().0))
}

/// A file's name in the store.
pub(crate) fn stored_name(class: &ClassName, name: &str, ticket: u64) -> String {
    match ticket {
        FORMAT_1_TICKET => format!("payloads/{name}"),
        _ => format!("{}/{ticket}-{name}", dir_of(class)),
    }
}

/// The names of a payload's bytes and of its Merkle cap.
pub(crate) fn payload_names(spec: &PayloadSpec) -> [String; 2] {
    ["payload", "crown"].map(|kind| format!("{}.{kind}", spec.id))
}

fn bundle_name(sha256: &[u8; 32]) -> String {
    format!("{}.bundle", hex::encode(sha256))
}

pub(crate) fn names_of(release: &ReleaseBody) -> impl Iterator<Item = String> {
    release.payloads().flat_map(payload_names).chain([bundle_name(&release.sha256)])
}

/// One class's files.
pub(crate) struct Shelf<'a> {
    issuer: &'a Issuer,
    class: &'a ClassName,
    files: Files,
    /// Newest first.
    pub releases: Vec<Release>,
    /// Whether `files` has those of the earlier releases too.
    is_complete: bool,
    /// The first failure of the store, which a build takes for a missing file.
    failure: Mutex<Option<IssuerError>>,
}

impl<'a> Shelf<'a> {
    /// Only the entry's own files.
    pub fn of_newest(issuer: &'a Issuer, class: &'a ClassName, entry: Option<&Entry>) -> Self {
        let files = entry.map(|entry| entry.files.clone()).unwrap_or_default();
        Self { issuer, class, files, releases: Vec::new(), is_complete: false, failure: Mutex::default() }
    }

    /// The entry's release and those before it, as far as their list is intact.
    pub fn open(issuer: &'a Issuer, trust: &Trust, class: &'a ClassName, entry: Option<&Entry>) -> Result<Self> {
        let mut shelf = Self::of_newest(issuer, class, entry);
        let name = shelf.files.keys().find(|name| name.ends_with(EARLIER));
        let list = name.map(|name| shelf.read(name, |list| sealed::unseal(list).is_some())).transpose()?;
        shelf.is_complete = list != Some(None);
        let list = list.flatten();
        let earlier: Earlier = state::decode(list.as_ref(), Path::new(&dir_of(class)))?.intact().unwrap_or_default();
        // The store is not trusted with what a rollback will sign, so each release is verified again.
        for signed in entry.map(|entry| &entry.release).into_iter().chain(&earlier.releases) {
            shelf.releases.extend(trust.verify_release(&signed.0).ok().filter(|release| release.class == *class));
        }
        shelf.files = earlier.files.into_iter().chain(shelf.files).collect();
        Ok(shelf)
    }

    /// The name in the store of a file on this shelf.
    pub fn locate(&self, name: &str) -> Option<String> {
        self.files.get(name).map(|ticket| stored_name(self.class, name, *ticket))
    }

    /// The names in the store of all of them.
    pub fn stored_names(&self) -> impl Iterator<Item = String> {
        self.files.iter().map(|(name, ticket)| stored_name(self.class, name, *ticket))
    }

    /// `None` if the file is missing or not intact.
    pub fn read(&self, name: &str, is_intact: impl Fn(&Bytes) -> bool) -> Result<Option<Bytes>> {
        self.locate(name).map_or(Ok(None), |name| self.issuer.fetch(&name, is_intact))
    }

    pub fn read_payload(&self, spec: &PayloadSpec) -> Result<Option<Bytes>> {
        self.read(&payload_names(spec)[0], |bytes| spec.matches(&sha256(bytes)))
    }

    /// Fails if the store did during a build, whose result would then be needlessly large.
    pub fn check(&self) -> Result<()> {
        locked(&self.failure).take().map_or(Ok(()), Err)
    }

    fn or_missing(&self, read: Result<Option<Bytes>>) -> Option<Bytes> {
        match read {
            Err(error @ IssuerError::Unavailable { .. }) => {
                locked(&self.failure).get_or_insert(error);
                None
            }
            // A file that the disk cannot read is as good as damaged, and must not stop a revocation.
            read => read.ok().flatten(),
        }
    }

    /// Saves what a new release adds, and returns the files of its entry.
    pub fn add(
        &self,
        body: &ReleaseBody,
        bundle: &Bytes,
        payloads: &[(PayloadSpec, [Bytes; 2])],
        ticket: u64,
    ) -> Result<Files> {
        let mut total_bytes = body.len;
        let fits = |(index, release): &(usize, &Release)| {
            total_bytes += release.len;
            *index == 0 || total_bytes <= KEPT_BYTES
        };
        let kept = self.releases.iter().take(KEPT_VERSIONS - 1).enumerate().take_while(fits);
        let kept: Vec<_> = kept.map(|(_, release)| release).collect();
        let held = |name: String| self.files.get(&name).map(|ticket| (name, *ticket));
        let earlier = Earlier {
            releases: kept.iter().map(|release| Signed(release.statement().clone())).collect(),
            files: kept.iter().flat_map(|release| names_of(release)).filter_map(held).collect(),
        };
        let payloads = payloads.iter().flat_map(|(spec, bytes)| payload_names(spec).into_iter().zip(bytes.clone()));
        let list = state::encode(&earlier);
        let list_name = hex::encode(&sha256(&list)[..8]) + EARLIER;
        let others = [(bundle_name(&body.sha256), bundle.clone()), (list_name, list)];
        let added: BTreeMap<_, _> = payloads.chain(others).collect();

        let stored = added.iter().map(|(name, bytes)| (stored_name(self.class, name, ticket), bytes.clone()));
        self.issuer.save(&stored.collect::<Vec<_>>())?;
        Ok(names_of(body).filter_map(held).chain(added.into_keys().map(|name| (name, ticket))).collect())
    }

    /// Whether the file `stored` may belong to this shelf. A later publication may have removed the list of earlier
    /// releases while it still names their files, so without the list nothing can be ruled out.
    pub fn may_name(&self, stored: &str) -> bool {
        let file = stored.rsplit('/').next().unwrap_or(stored);
        let name = file.split_once('-').map_or(file, |(_ticket, name)| name);
        !self.is_complete || self.locate(name).is_some_and(|located| located == stored)
    }

    /// Removes from `store` the class's files that are not on this shelf, up to those of `ticket`.
    pub fn sweep(&self, store: &dyn Store, ticket: u64) -> Result<()> {
        let ticket_of = |name: &str| name.rsplit('/').next()?.split_once('-')?.0.parse::<u64>().ok();
        let mut garbage = store.list(&dir_of(self.class))?;
        garbage.retain(|name| ticket_of(name).is_some_and(|saved| saved <= ticket) && !self.may_name(name));
        store.remove(&garbage)
    }
}

impl build::Shelf for Shelf<'_> {
    fn payload(&self, spec: &PayloadSpec) -> Option<Bytes> {
        self.or_missing(self.read_payload(spec))
    }

    fn bundle(&self, hash: &[u8; 32]) -> Option<Bytes> {
        self.or_missing(self.read(&bundle_name(hash), |bytes| sha256(bytes) == *hash))
    }
}

impl Issuer {
    /// Reads a file from the directory, which for a shared store is a cache, and failing that from the shared store.
    pub(crate) fn fetch(&self, name: &str, is_intact: impl Fn(&Bytes) -> bool) -> Result<Option<Bytes>> {
        let local = self.local.get(name);
        let Some(shared) = self.shared() else {
            return Ok(local?.filter(is_intact));
        };
        if let Some(bytes) = local.ok().flatten().filter(&is_intact) {
            return Ok(Some(bytes));
        }
        let bytes = shared.get(name)?.filter(is_intact);
        if let Some(bytes) = &bytes {
            let _ = self.local.put(&[(name.into(), bytes.clone())]);
        }
        Ok(bytes)
    }

    /// Saves files in the store, and in the cache if there is room.
    pub(crate) fn save(&self, files: &[(String, Bytes)]) -> Result<()> {
        match self.shared() {
            Some(shared) => rayon::join(|| shared.put(files), || self.local.put(files)).0,
            None => self.local.put(files),
        }
    }

    /// Brings the trust file up to date, and removes the files that no recent release of `class` names.
    pub(crate) fn tidy(&self, class: &ClassName) -> Result<()> {
        let ledger = self.ledger()?;
        let open = |class| Shelf::open(self, &ledger.trust, class, ledger.state.entries.get(class));
        let (shelf, ticket) = (open(class)?, ledger.state.entries.get(class).map_or(0, |entry| entry.ticket));
        let stores = || self.shared().into_iter().chain([&self.local as _]);
        stores().try_for_each(|store| shelf.sweep(store, ticket))?;

        let mut of_format_1 = self.local.list("payloads")?;
        for class in ledger.state.entries.keys() {
            if !of_format_1.is_empty() {
                let shelf = open(class)?;
                of_format_1.retain(|name| !shelf.may_name(name));
            }
        }
        stores().try_for_each(|store| store.remove(&of_format_1))
    }

    /// Copies to `store` those of a class's files that this directory has.
    pub(crate) fn upload(&self, store: &dyn Store, trust: &Trust, class: &ClassName, entry: &Entry) -> Result<()> {
        self.upload_files(store, Shelf::open(&self.without_store(), trust, class, Some(entry))?.stored_names())
    }

    pub(crate) fn upload_files(&self, store: &dyn Store, names: impl Iterator<Item = String>) -> Result<()> {
        let read = |name: String| Ok(self.local.get(&name)?.map(|bytes| (name, bytes)));
        store.put(&names.filter_map(|name| read(name).transpose()).collect::<Result<Vec<_>>>()?)
    }
}
