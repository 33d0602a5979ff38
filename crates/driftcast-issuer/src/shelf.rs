//! The files behind a class's recent releases: their payloads, their bundles, and the list of those releases.
//!
//! A file's name has a number: the version of the publication that saved it. A publication commits only above every
//! version that the store has, so a file with a lower number that nothing names is garbage, and anyone may remove it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;

use driftcast_core::payload::PayloadSpec;
use driftcast_core::statement::{Release, ReleaseBody, Trust};
use driftcast_core::{Bytes, ClassName, sha256};
use driftcast_store::{locked, sealed};
use serde::{Deserialize, Serialize};

use crate::state::{Entry, Files, Signed};
use crate::store::Store;
use crate::stores::Stores;
use crate::{IssuerError, Result, build, files};

/// How many versions of a class can be rolled back to, or be the start of a step.
pub const KEPT_VERSIONS: usize = 16;
/// Fewer are kept once their bundles pass this, but never fewer than two.
const KEPT_BYTES: u64 = 256_000_000;
/// The number of the files that format 1 wrote, which all classes share.
pub(crate) const FORMAT_1_NUMBER: u64 = 0;
/// How the name of the list of earlier releases ends.
const EARLIER: &str = ".earlier";
const BUNDLE: &str = ".bundle";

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
pub(crate) fn stored_name(class: &ClassName, name: &str, number: u64) -> String {
    match number {
        FORMAT_1_NUMBER => format!("payloads/{name}"),
        _ => format!("{}/{number}-{name}", dir_of(class)),
    }
}

/// The number in a file's name in the store.
pub(crate) fn number_of(stored: &str) -> Option<u64> {
    stored.rsplit('/').next()?.split_once('-')?.0.parse().ok()
}

/// The names of a payload's bytes and of its Merkle cap.
pub(crate) fn payload_names(spec: &PayloadSpec) -> [String; 2] {
    ["payload", "crown"].map(|kind| format!("{}.{kind}", spec.id))
}

fn bundle_name(sha256: &[u8; 32]) -> String {
    hex::encode(sha256) + BUNDLE
}

pub(crate) fn names_of(release: &ReleaseBody) -> impl Iterator<Item = String> {
    release.payloads().flat_map(payload_names).chain([bundle_name(&release.sha256)])
}

/// One class's files.
pub(crate) struct Shelf<'a> {
    stores: &'a Stores,
    pub class: &'a ClassName,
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
    pub fn of_newest(stores: &'a Stores, class: &'a ClassName, entry: Option<&Entry>) -> Self {
        let files = entry.map(|entry| entry.files.clone()).unwrap_or_default();
        Self { stores, class, files, releases: Vec::new(), is_complete: false, failure: Mutex::default() }
    }

    /// The entry's release and those before it, as far as their list is intact.
    pub fn open(stores: &'a Stores, trust: &Trust, class: &'a ClassName, entry: Option<&Entry>) -> Result<Self> {
        let mut shelf = Self::of_newest(stores, class, entry);
        let name = shelf.files.keys().find(|name| name.ends_with(EARLIER));
        let list = name.map(|name| shelf.read(name, |list| sealed::unseal(list).is_some())).transpose()?;
        shelf.is_complete = list != Some(None);
        let list = list.flatten();
        let earlier =
            files::decode::<Earlier, Earlier>(list.as_ref(), Path::new(&dir_of(class)))?.intact().unwrap_or_default();
        // The store is not trusted with what a rollback will sign, so each release is verified again.
        for signed in entry.map(|entry| &entry.release).into_iter().chain(&earlier.releases) {
            shelf.releases.extend(trust.verify_release(&signed.0).ok().filter(|release| release.class == *class));
        }
        shelf.files = earlier.files.into_iter().chain(shelf.files).collect();
        Ok(shelf)
    }

    /// The name in the store of a file on this shelf.
    pub fn locate(&self, name: &str) -> Option<String> {
        self.files.get(name).map(|number| stored_name(self.class, name, *number))
    }

    /// The names in the store of all of them.
    fn stored_names(&self) -> impl Iterator<Item = String> {
        self.files.iter().map(|(name, number)| stored_name(self.class, name, *number))
    }

    /// `None` if the file is missing or not intact.
    pub fn read(&self, name: &str, is_intact: impl Fn(&Bytes) -> bool) -> Result<Option<Bytes>> {
        self.locate(name).map_or(Ok(None), |name| self.stores.fetch(&name, is_intact))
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
    pub fn add(&self, body: &ReleaseBody, bundle: &Bytes, payloads: &[(PayloadSpec, [Bytes; 2])]) -> Result<Files> {
        let mut total_bytes = body.len;
        let fits = |(index, release): &(usize, &Release)| {
            total_bytes += release.len;
            *index == 0 || total_bytes <= KEPT_BYTES
        };
        let kept = self.releases.iter().take(KEPT_VERSIONS - 1).enumerate().take_while(fits);
        let kept: Vec<_> = kept.map(|(_, release)| release).collect();
        let held = |name: String| self.files.get(&name).map(|number| (name, *number));
        let earlier = Earlier {
            releases: kept.iter().map(|release| Signed(release.statement().clone())).collect(),
            files: kept.iter().flat_map(|release| names_of(release)).filter_map(held).collect(),
        };
        let payloads = payloads.iter().flat_map(|(spec, bytes)| payload_names(spec).into_iter().zip(bytes.clone()));
        let list = files::encode(&earlier);
        let list_name = hex::encode(&sha256(&list)[..8]) + EARLIER;
        let others = [(bundle_name(&body.sha256), bundle.clone()), (list_name, list)];
        let added: BTreeMap<_, _> = payloads.chain(others).collect();

        let number = body.version.0;
        let stored = added.iter().map(|(name, bytes)| (stored_name(self.class, name, number), bytes.clone()));
        // The payloads give the bundle, so a small patch need not wait for it to cross a slow link.
        let (bundles, needed): (Vec<_>, Vec<_>) = stored.partition(|(name, _)| name.ends_with(BUNDLE));
        self.stores.save(&needed, &bundles)?;
        Ok(names_of(body).filter_map(held).chain(added.into_keys().map(|name| (name, number))).collect())
    }

    /// Whether the file `stored` may belong to this shelf. A later publication may have removed the list of earlier
    /// releases while it still names their files, so without the list nothing can be ruled out.
    pub fn may_name(&self, stored: &str) -> bool {
        let file = stored.rsplit('/').next().unwrap_or(stored);
        let name = file.split_once('-').map_or(file, |(_number, name)| name);
        !self.is_complete || self.locate(name).is_some_and(|located| located == stored)
    }

    /// The files that `store` has of the class, on this shelf or not.
    pub fn listing(&self, store: &dyn Store) -> Result<Vec<String>> {
        store.list(&dir_of(self.class))
    }

    /// Gives `store` each file of this shelf that the directory has, unless it is `listed` there already.
    pub fn restock(&self, store: &dyn Store, listed: &[String], with_bundles: bool) -> Result<()> {
        let is_wanted = |name: &String| !listed.contains(name) && (with_bundles || !name.ends_with(BUNDLE));
        self.stores.upload(store, self.stored_names().filter(is_wanted))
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
