//! The files behind a class's recent releases: their payloads, their bundles, and the list of those releases.
//!
//! A file's name has a number: the version of the publication that saved it. A publication commits only above every
//! version that the store has, so a file with a lower number that nothing names is garbage, and anyone may remove it,
//! however late. So a file that reaches a store after its number was passed, as from an outage, gets a new number.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Mutex;

use driftcast_format::payload::PayloadSpec;
use driftcast_format::secret::Secrets;
use driftcast_format::statement::{Release, ReleaseBody, Trust};
use driftcast_format::{Bytes, ClassName, Version, sha256};
use driftcast_store::{locked, sealed};
use serde::{Deserialize, Serialize};

use super::state::{Entry, Files, Signed, State};
use super::stores::{Stores, WANTED};
use crate::history::Mark;
use crate::store::Store;
use crate::{IssuerError, Result, build, files};

/// How many versions of a class can be rolled back to, or be the start of a step.
pub const KEPT_VERSIONS: usize = 16;
/// Fewer are kept once their bundles pass this, but never fewer than two.
const KEPT_BYTES: u64 = 256_000_000;
/// The number of the files that format 1 wrote, which all classes share.
pub(crate) const FORMAT_1_NUMBER: u64 = 0;
/// Has those files, and a folder for each class.
const PAYLOADS: &str = "payloads";
/// How the name of the list of earlier releases ends.
const EARLIER: &str = ".earlier";
const BUNDLE: &str = ".bundle";
const CROWN: &str = ".crown";

/// The releases before an entry's, newest first, and their files.
#[derive(Default, Serialize, Deserialize)]
struct Earlier {
    releases: Vec<Signed>,
    files: Files,
}

fn dir_of(class: &ClassName) -> String {
    format!("{PAYLOADS}/{}", hex::encode(class.id().0))
}

/// A file's name in the store.
pub(crate) fn stored_name(class: &ClassName, name: &str, number: u64) -> String {
    match number {
        FORMAT_1_NUMBER => format!("{PAYLOADS}/{name}"),
        _ => format!("{}/{number}-{name}", dir_of(class)),
    }
}

/// The number in a file's name in the store.
pub(crate) fn number_of(stored: &str) -> Option<u64> {
    stored.rsplit('/').next()?.split_once('-')?.0.parse().ok()
}

/// A file's name on its shelf, by its name in the store.
fn name_of(stored: &str) -> &str {
    let file = stored.rsplit('/').next().unwrap_or(stored);
    file.split_once('-').map_or(file, |(_number, name)| name)
}

/// The names of a payload's bytes and of its Merkle cap.
pub(crate) fn payload_names(spec: &PayloadSpec) -> [String; 2] {
    [".payload", CROWN].map(|kind| format!("{}{kind}", spec.id))
}

fn bundle_name(sha256: &[u8; 32]) -> String {
    hex::encode(sha256) + BUNDLE
}

fn list_name(sha256: &[u8; 32]) -> String {
    hex::encode(&sha256[..8]) + EARLIER
}

pub(crate) fn names_of(release: &ReleaseBody) -> impl Iterator<Item = String> {
    release.all_payloads().flat_map(payload_names).chain(bundles_of(release).map(bundle_name))
}

/// The hashes of the general bundle, and of the staged one if there is one.
fn bundles_of(release: &ReleaseBody) -> impl Iterator<Item = &[u8; 32]> {
    [&release.sha256].into_iter().chain(release.rollout.iter().map(|rollout| &rollout.sha256))
}

/// The length of the bundle that a release adds to the shelf. A rollout's general bundle is an earlier release's.
fn added_bytes(release: &ReleaseBody) -> u64 {
    release.rollout.as_ref().map_or(release.len, |rollout| rollout.len)
}

/// One class's files.
pub(crate) struct Shelf<'a> {
    stores: &'a Stores,
    pub class: &'a ClassName,
    files: Files,
    /// The entry's own, and then the others, newest first.
    pub releases: Vec<Release>,
    /// The lists of earlier releases that could not be read. Another replica may still have them.
    unread: Files,
    /// The first failure of the store, which a build takes for a missing file.
    failure: Mutex<Option<IssuerError>>,
}

impl<'a> Shelf<'a> {
    /// Only the entry's own files, for reading its payloads.
    pub fn of_newest(stores: &'a Stores, class: &'a ClassName, entry: Option<&Entry>) -> Self {
        let files = entry.map(|entry| entry.files.clone()).unwrap_or_default();
        Self { stores, class, files, releases: Vec::new(), unread: Files::new(), failure: Mutex::default() }
    }

    /// The entry's release and those before it, as far as their lists are intact.
    pub fn open(stores: &'a Stores, trust: &Trust, class: &'a ClassName, entry: Option<&Entry>) -> Result<Self> {
        let mut shelf = Self::of_newest(stores, class, entry);
        let (mut signed, mut files) = (Vec::from_iter(entry.map(|entry| entry.release.clone())), Vec::new());
        for (name, number) in shelf.files.iter().filter(|(name, _)| name.ends_with(EARLIER)) {
            let list = shelf.read(name, |list| sealed::unseal(list).is_some())?;
            match files::decode::<Earlier, Earlier>(list.as_ref(), Path::new(&dir_of(class)))?.intact() {
                Some(earlier) => {
                    signed.extend(earlier.releases);
                    files.extend(earlier.files);
                }
                None => drop(shelf.unread.insert(name.clone(), *number)),
            }
        }
        // Of two numbers for one file the entry's counts, and otherwise the higher: the lower may have been swept.
        files.sort();
        shelf.files = files.into_iter().chain(shelf.files).collect();
        // The store is not trusted with what a rollback will sign, so each release is verified again.
        let releases = signed.iter().filter_map(|signed| trust.verify_release(&signed.0).ok());
        shelf.releases = in_order(releases.filter(|release| release.class == *class).collect());
        Ok(shelf)
    }

    /// A shelf for each of the class's entries that has files. There are several only during a conflict.
    pub fn all(stores: &'a Stores, trust: &Trust, state: &State, class: &'a ClassName) -> Result<Vec<Self>> {
        state.stocked(class).map(|entry| Self::open(stores, trust, class, Some(entry))).collect()
    }

    /// Takes in what `entries` have, so that a release which ends their conflict keeps the versions of every side.
    pub fn with_all_of(mut self, trust: &Trust, entries: &[Entry]) -> Result<Self> {
        for entry in entries {
            let other = Self::open(self.stores, trust, self.class, Some(entry))?;
            self.files = other.files.into_iter().chain(self.files).collect();
            self.releases = in_order([self.releases, other.releases].concat());
            self.unread.extend(other.unread);
        }
        Ok(self)
    }

    /// An entry by which the payloads of one of [`Self::releases`] can be read.
    pub fn entry_of(&self, release: &Release) -> Entry {
        Entry::new(release, self.files.clone())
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

    /// As [`Self::read_payload`], for one that devices need. If it is lost, the other machines are asked for it.
    pub fn need_payload(&self, spec: &PayloadSpec) -> Result<Option<Bytes>> {
        let found = self.read_payload(spec)?;
        if let (None, Some(stored)) = (&found, self.locate(&payload_names(spec)[0])) {
            self.stores.ask_for(&stored);
        }
        Ok(found)
    }

    /// Fails if the store did during a build, whose result would then be needlessly large.
    pub fn check(&self) -> Result<()> {
        locked(&self.failure).take().map_or(Ok(()), Err)
    }

    pub fn or_missing(&self, read: Result<Option<Bytes>>) -> Option<Bytes> {
        match read {
            Err(error @ IssuerError::Unavailable { .. }) => {
                locked(&self.failure).get_or_insert(error);
                None
            }
            // A file that the disk cannot read is as good as damaged, and must not stop a revocation.
            read => read.ok().flatten(),
        }
    }

    /// Saves what a new release adds, and returns the files of its entry. A rollout has two `bundles`, the general one first.
    pub fn add(&self, body: &ReleaseBody, bundles: &[Bytes], payloads: &[(PayloadSpec, [Bytes; 2])]) -> Result<Files> {
        let mut total_bytes = added_bytes(body);
        let fits = |(index, release): &(usize, &Release)| {
            total_bytes += added_bytes(release);
            *index == 0 || total_bytes <= KEPT_BYTES
        };
        // A rollout takes one place however often it is widened, or it would push out the versions to roll back to.
        let is_widened = |previous: &Release| body.rollout.is_some() && bundles_of(previous).eq(bundles_of(body));
        let releases = &self.releases[usize::from(self.releases.first().is_some_and(is_widened))..];
        let kept = releases.iter().take(KEPT_VERSIONS - 1).enumerate().take_while(fits);
        let mut kept: Vec<_> = kept.map(|(_, release)| release).collect();
        // However many releases follow a revocation, it stays the shortest way to its decision.
        kept.extend(revocation(releases, body.urgent).filter(|release| !kept.contains(release)));
        let held = |name: String| self.files.get(&name).map(|number| (name, *number));
        let earlier = Earlier {
            releases: kept.iter().map(|release| Signed(release.statement().clone())).collect(),
            files: kept.iter().flat_map(|release| names_of(release)).filter_map(held).collect(),
        };
        let payloads = payloads.iter().flat_map(|(spec, bytes)| payload_names(spec).into_iter().zip(bytes.clone()));
        let list = files::encode(&earlier);
        let bundles = bundles_of(body).map(bundle_name).zip(bundles.iter().cloned());
        let others = bundles.chain([(list_name(&sha256(&list)), list)]);
        let added = self.save(payloads.chain(others).collect(), body.version.0)?;
        // A list that could not be read is handed on, until later versions have taken the place of all that it lists.
        let unread = self.unread.clone().into_iter().filter(|_| kept.len() < KEPT_VERSIONS - 1);
        Ok(names_of(body).filter_map(held).chain(unread).chain(added).collect())
    }

    /// Saves again under `number` each file that `is_garbage` by its name in the store, and returns those.
    pub fn renumber(&self, is_garbage: impl Fn(&str) -> bool, number: u64) -> Result<Files> {
        let names = self.files.keys().filter(|name| self.locate(name).is_some_and(|stored| is_garbage(&stored)));
        let found = names
            .filter_map(|name| {
                Some((name.clone(), self.or_missing(self.read(name, |bytes| self.is_intact(name, bytes)))?))
            })
            .collect();
        self.check()?;
        self.save(found, number)
    }

    fn save(&self, files: BTreeMap<String, Bytes>, number: u64) -> Result<Files> {
        let stored = files.iter().map(|(name, bytes)| (stored_name(self.class, name, number), bytes.clone()));
        // The payloads give the bundle, so a small patch need not wait for it to cross a slow link.
        let (bundles, needed): (Vec<_>, Vec<_>) = stored.partition(|(name, _)| name.ends_with(BUNDLE));
        self.stores.save(&needed, &bundles)?;
        Ok(files.into_keys().map(|name| (name, number)).collect())
    }

    /// Whether [`Self::releases`] has all that the stores keep.
    pub fn has_every_list(&self) -> bool {
        self.unread.is_empty()
    }

    /// Whether the file `stored` may belong to this shelf. A later publication may have removed a list of earlier
    /// releases while it still names their files, so without every list nothing can be ruled out.
    pub fn may_name(&self, stored: &str) -> bool {
        !self.has_every_list() || self.names(stored)
    }

    /// Whether the file `stored`, or the one that it asks for, is known to belong to this shelf.
    pub fn names(&self, stored: &str) -> bool {
        let stored = stored.strip_suffix(WANTED).unwrap_or(stored);
        self.locate(name_of(stored)).is_some_and(|located| located == stored)
    }

    /// The files that `store` has of the class, on this shelf or not.
    pub fn listing(&self, store: &dyn Store) -> Result<Vec<String>> {
        store.list(&dir_of(self.class))
    }

    /// Gives `store` each file of this shelf that the directory has intact, unless it is `listed` there and not asked for.
    pub fn restock(&self, store: &dyn Store, listed: &[String], with_bundles: bool) -> Result<()> {
        let has_format_1 = self.files.values().any(|number| *number == FORMAT_1_NUMBER);
        let listed = &[listed, &if has_format_1 { store.list(PAYLOADS)? } else { Vec::new() }].concat();
        let is_wanted = |name: &String| !listed.contains(name) && (with_bundles || !name.ends_with(BUNDLE));
        let is_intact = |stored: &str, bytes: &Bytes| self.is_intact(name_of(stored), bytes);
        self.stores.upload(store, self.stored_names().filter(is_wanted), is_intact)?;
        let sound_copy = |stored: &str| self.stores.local.get(stored).ok()?.filter(|bytes| is_intact(stored, bytes));
        self.stores.answer_requests(listed, |stored| self.names(stored).then(|| sound_copy(stored))?)
    }

    /// Whether `bytes` are the file `name`. A Merkle cap passes unchecked, since a receiver can do without it. So does
    /// an encrypted bundle, which is checked when it is used.
    fn is_intact(&self, name: &str, bytes: &Bytes) -> bool {
        let is_secrets = |release: &Release| release.generation().is_some() && name == bundle_name(&release.sha256);
        let mut specs = self.releases.iter().flat_map(|release| release.all_payloads());
        match specs.find(|spec| payload_names(spec)[0] == name) {
            Some(spec) => spec.matches(&sha256(bytes)),
            None if name.ends_with(BUNDLE) => {
                name == bundle_name(&sha256(bytes)) || self.releases.iter().any(is_secrets)
            }
            None if name.ends_with(EARLIER) => sealed::unseal(bytes).is_some(),
            None => name.ends_with(CROWN),
        }
    }
}

/// The urgent decision that a release with this `urgent` version includes last. One that has won a conflict takes over its
/// rival's urgent version, if that is higher, and is signed again above it.
pub(crate) fn revocation(releases: &[Release], urgent: Version) -> Option<&Release> {
    releases.iter().filter(|it| it.urgent == urgent && it.is_urgent_decision()).max_by_key(|it| it.decision())
}

/// The first stays first. The others follow newest first, with one release of each decision.
fn in_order(mut releases: Vec<Release>) -> Vec<Release> {
    releases.get_mut(1..).unwrap_or_default().sort_by_key(|release| Reverse(release.version));
    let mut seen = BTreeSet::new();
    releases.retain(|release| seen.insert(Mark::from(&**release).fingerprint()));
    releases
}

impl build::Shelf for Shelf<'_> {
    fn payload(&self, spec: &PayloadSpec) -> Option<Bytes> {
        self.or_missing(self.read_payload(spec))
    }

    fn bundle(&self, hash: &[u8; 32]) -> Option<Bytes> {
        self.or_missing(self.read(&bundle_name(hash), |_| true))
    }

    fn secrets(&self) -> Secrets {
        crate::secrets::secrets(self.stores)
    }

    fn has_answered(&self) -> bool {
        locked(&self.failure).is_none()
    }
}
