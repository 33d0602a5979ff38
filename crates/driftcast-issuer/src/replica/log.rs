//! The publication log: a line for each release ever signed, with its statement.
//!
//! The latest lines are in the state, so they are committed with their releases. Older ones move to pages.

use std::collections::BTreeSet;
use std::path::Path;

use driftcast_format::statement::{PublicKey, Release, ReleaseBody, Statement, Trust};
use driftcast_format::{Bytes, ClassName, Version, sha256};
use driftcast_store::sealed;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::packed;
use super::stores::{Stores, WANTED};
use crate::build::Memory;
use crate::history::{Digest, Mark};
use crate::store::Store;
use crate::{Result, files};

/// The state keeps at least this many records, so that the floor has them too.
const KEPT_RECORDS: usize = 64;
const PAGE_RECORDS: usize = 64;
/// The folder of the pages, in every replica.
const PAGES: &str = "log";

/// What a line of the log says of its release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The class that was published.
    pub class: ClassName,
    /// The release's version.
    pub version: Version,
    /// The hash of its bundle.
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    /// When it was asked for, by the clock of the machine that signed it.
    pub issued_unix_ms: i64,
    /// Whether it goes ahead of other traffic.
    pub urgent: bool,
    /// Signed again, with the same bundle and issue time: under a new root, or above a rival that it beats.
    pub resigned: bool,
    /// Whether it ends the class.
    pub retires: bool,
    /// The bundle's size.
    pub bundle_bytes: u64,
    /// What a device with no earlier version fetches.
    pub whole_bytes: u64,
    /// What a device with the previous version fetches, if it can patch.
    pub patch_bytes: Option<u64>,
    /// The memory that devices need, if the issuer worked that out when it signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory: Option<Memory>,
    /// The public key that signed it, in hexadecimal. Format 1 recorded none.
    pub key: Option<String>,
    /// The machine that signed it, as given to [`crate::Issuer::on_machine`]. Nothing proves it.
    pub machine: Option<String>,
}

impl Record {
    pub(crate) fn digest(&self) -> Digest {
        (std::array::from_fn(|place| self.sha256[place]), self.retires)
    }

    /// Whether it is of the release that first made the decision of `mark`.
    pub(crate) fn made(&self, class: &ClassName, mark: &Mark) -> bool {
        self.class == *class && self.version == mark.id().version && self.sha256.starts_with(&mark.rank.content.0)
    }

    pub(crate) fn new(body: &ReleaseBody, patch_bytes: Option<u64>, key: PublicKey, machine: Option<&str>) -> Self {
        Self {
            class: body.class.clone(),
            version: body.version,
            sha256: body.sha256,
            issued_unix_ms: body.issued.unix_ms(),
            urgent: body.urgent == body.version,
            resigned: false,
            retires: body.retires,
            bundle_bytes: body.len,
            whole_bytes: body.whole().map(|spec| spec.len).sum(),
            patch_bytes,
            memory: None,
            key: Some(hex::encode(key.0)),
            machine: machine.map(Into::into),
        }
    }
}

/// Only the statement is signed, so nothing else may be taken for proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Line {
    #[serde(flatten)]
    record: Record,
    /// Earlier programs kept none, and drop it from a line that they write again.
    #[serde(default, with = "packed", skip_serializing_if = "Option::is_none")]
    statement: Option<Statement>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Log {
    /// The start of each page's hash, oldest first.
    pages: Vec<String>,
    recent: Vec<Line>,
}

impl Log {
    pub fn recent(&self) -> impl Iterator<Item = &Record> {
        self.recent.iter().map(|line| &line.record)
    }

    pub fn add(&mut self, record: Record, statement: Option<&Statement>) {
        match self.recent.iter_mut().find(|line| line.record == record) {
            Some(line) => line.statement = line.statement.take().or_else(|| statement.cloned()),
            None => self.recent.push(Line { record, statement: statement.cloned() }),
        }
    }

    /// The union. What one replica has moved to a page, the other may still have among its recent records. Those are
    /// dropped only once they have been seen in that page. Returns the pages that could not be searched for them.
    pub fn merge(&mut self, other: Self, stores: &Stores) -> BTreeSet<String> {
        let is_same = self.recent().eq(other.recent());
        let (own, others): (BTreeSet<_>, BTreeSet<_>) = (self.pages.iter().collect(), other.pages.iter().collect());
        let (mut paged, mut unread) = (Vec::new(), BTreeSet::new());
        for hash in own.symmetric_difference(&others).filter(|_| !is_same && !other.recent.is_empty()) {
            match records_in(stores, hash) {
                Some(records) => paged.extend(records),
                None => drop(unread.insert((*hash).clone())),
            }
        }
        let added: Vec<_> = other.pages.iter().filter(|hash| !own.contains(hash)).cloned().collect();
        self.pages.extend(added);
        other.recent.into_iter().for_each(|line| self.add(line.record, line.statement.as_ref()));
        self.recent.retain(|line| !paged.contains(&line.record));
        unread
    }

    /// The releases of a class `from` a version on, as far as the recent lines have statements that verify.
    pub fn recent_releases(&self, trust: &Trust, class: &ClassName, from: Version) -> Vec<Release> {
        releases(&self.recent, trust, class, from)
    }

    /// The same, of the pages that can be read now.
    pub fn paged_releases(&self, stores: &Stores, trust: &Trust, class: &ClassName, from: Version) -> Vec<Release> {
        let pages = self.read_pages(stores).into_iter().flatten().flatten();
        releases(&pages.flatten().collect::<Vec<_>>(), trust, class, from)
    }

    /// The files that hold the older records.
    pub fn page_names(&self) -> impl Iterator<Item = String> {
        self.pages.iter().map(|hash| page_name(hash))
    }

    /// Takes out the older records once there are enough, as a file that must be saved before the state is.
    pub fn turn_page(&mut self) -> Option<(String, Bytes)> {
        let older = self.recent.len().checked_sub(KEPT_RECORDS).filter(|older| *older >= PAGE_RECORDS)?;
        let page = files::encode(&self.recent.drain(..older).collect::<Vec<_>>());
        self.pages.push(hex::encode(&sha256(&page)[..8]));
        Some((self.page_names().last()?, page))
    }

    /// Every record, oldest first. A page that is lost or damaged is left out.
    pub fn read(&self, stores: &Stores) -> Result<Vec<Record>> {
        Ok(self.after(self.read_pages(stores).into_iter().collect::<Result<Vec<_>>>()?))
    }

    /// The records that can be read now, and whether those are all.
    pub fn read_within_reach(&self, stores: &Stores) -> (Vec<Record>, bool) {
        let pages = self.read_pages(stores);
        let is_all = pages.iter().all(|page| matches!(page, Ok(Some(_))));
        (self.after(pages.into_iter().flatten().collect()), is_all)
    }

    /// The records of `pages` and then the recent ones, each once.
    fn after(&self, pages: Vec<Option<Vec<Line>>>) -> Vec<Record> {
        let paged = pages.into_iter().flatten().flatten().map(|line| line.record);
        let (mut records, mut seen) = (Vec::from_iter(paged.chain(self.recent().cloned())), BTreeSet::new());
        records.retain(|record| seen.insert((record.class.clone(), record.version, record.sha256)));
        records
    }

    /// How many pages [`Self::read`] leaves out.
    pub fn lost_pages(&self, stores: &Stores) -> Result<usize> {
        self.read_pages(stores).into_iter().map(|page| Ok(usize::from(page?.is_none()))).sum()
    }

    fn read_pages(&self, stores: &Stores) -> Vec<Result<Option<Vec<Line>>>> {
        self.pages.par_iter().map(|hash| read_page(stores, hash)).collect()
    }

    /// Gives each page that this machine has to every replica that lacks it. Returns how many pages none of them has.
    pub fn mend(&self, stores: &Stores) -> Result<usize> {
        let shared = stores.shared().filter(|_| !self.pages.is_empty());
        let (listed, mut lost) = (shared.map(|shared| shared.list(PAGES)).transpose()?.unwrap_or_default(), 0);
        stores
            .answer_requests(&listed, |name| copy_in(&stores.floor, name).or_else(|| copy_in(&stores.local, name)))?;
        for name in self.page_names() {
            let copies = [&stores.local, &stores.floor].map(|store| (store, copy_in(store, &name)));
            let Some(page) = copies.iter().find_map(|(_, copy)| copy.clone()) else {
                let is_asked_for = listed.contains(&format!("{name}{WANTED}"));
                lost +=
                    usize::from(!listed.contains(&name) || (is_asked_for && stores.fetch(&name, is_intact)?.is_none()));
                continue;
            };
            let (shared, file) = (shared.filter(|_| !listed.contains(&name)), [(name, page)]);
            shared.map_or(Ok(()), |shared| shared.put(&file))?;
            // These are spare copies by now, and a full disk is reported apart.
            copies.iter().filter(|(_, copy)| copy.is_none()).for_each(|(store, _)| drop(store.put(&file)));
        }
        Ok(lost)
    }
}

fn releases(lines: &[Line], trust: &Trust, class: &ClassName, from: Version) -> Vec<Release> {
    let lines = lines.iter().filter(|line| line.record.class == *class && line.record.version >= from);
    let releases = lines.filter_map(|line| trust.verify_release(line.statement.as_ref()?).ok());
    releases.filter(|release| release.class == *class).collect()
}

/// The records of one page, or `None` if it cannot be had now.
pub(crate) fn records_in(stores: &Stores, hash: &str) -> Option<Vec<Record>> {
    Some(read_page(stores, hash).ok()??.into_iter().map(|line| line.record).collect())
}

fn page_name(hash: &str) -> String {
    format!("{PAGES}/{hash}")
}

pub(crate) fn is_intact(page: &Bytes) -> bool {
    sealed::unseal(page).is_some()
}

fn copy_in(store: &dyn Store, name: &str) -> Option<Bytes> {
    store.get(name).ok()?.filter(is_intact)
}

/// `None` if no replica that this machine reaches has it intact.
fn read_page(stores: &Stores, hash: &str) -> Result<Option<Vec<Line>>> {
    let name = page_name(hash);
    let page = copy_in(&stores.floor, &name).map_or_else(|| stores.fetch(&name, is_intact), |page| Ok(Some(page)))?;
    Ok(files::decode::<_, Vec<Line>>(page.as_ref(), Path::new(&name))?.intact())
}
