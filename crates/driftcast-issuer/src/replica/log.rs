//! The publication log: a line for each release and each later root, with its statement.
//!
//! The latest lines are in the state, so they are committed with their releases. Older ones move to pages.

use std::collections::BTreeSet;
use std::path::Path;

use driftcast_format::statement::{Release, Trust};
use driftcast_format::{Bytes, ClassName, Version, sha256};
use driftcast_store::sealed;
use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use super::line::{Line, Record};
use super::stores::{Stores, WANTED};
use crate::store::Store;
use crate::{Result, files};

/// The state keeps at least this many records, so that the spare has them too.
const KEPT_RECORDS: usize = 64;
const PAGE_RECORDS: usize = 64;
/// The folder of the pages, in every replica.
const PAGES: &str = "log";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Log {
    /// The start of each page's hash, oldest first.
    pages: Vec<String>,
    #[serde(deserialize_with = "legible_recent")]
    recent: Vec<Line>,
}

impl Log {
    /// The records of the latest releases.
    pub fn recent(&self) -> impl Iterator<Item = &Record> {
        self.recent.iter().filter_map(Line::release_record)
    }

    pub fn recent_lines(&self) -> &[Line] {
        &self.recent
    }

    pub fn last_mut(&mut self) -> Option<&mut Line> {
        self.recent.last_mut()
    }

    /// Takes back a line that has not been committed.
    pub fn remove_last(&mut self) {
        self.recent.pop();
    }

    pub fn pages(&self) -> &[String] {
        &self.pages
    }

    pub fn add(&mut self, line: Line) {
        match self.recent.iter_mut().find(|known| known.includes(&line) || line.includes(known)) {
            Some(known) if known.attestation.is_none() && line.statement.is_some() => *known = line,
            Some(_) => {}
            None => self.recent.push(line),
        }
    }

    /// The union. What one replica has moved to a page, the other may still have among its recent records. Those are
    /// dropped only once they have been seen in that page. Returns the pages that could not be searched for them.
    pub fn merge(&mut self, other: Self, stores: &Stores) -> BTreeSet<String> {
        let is_same = self.recent == other.recent;
        let (own, others): (BTreeSet<_>, BTreeSet<_>) = (self.pages.iter().collect(), other.pages.iter().collect());
        let (mut paged, mut unread) = (Vec::new(), BTreeSet::new());
        for hash in own.symmetric_difference(&others).filter(|_| !is_same && !other.recent.is_empty()) {
            match read_page(stores, hash).ok().flatten() {
                Some(lines) => paged.extend(lines),
                None => drop(unread.insert((*hash).clone())),
            }
        }
        let added: Vec<_> = other.pages.iter().filter(|hash| !own.contains(hash)).cloned().collect();
        self.pages.extend(added);
        other.recent.into_iter().for_each(|line| self.add(line));
        self.recent.retain(|line| !paged.iter().any(|paged| paged.includes(line)));
        unread
    }

    /// The releases of a class `from` a version on, as far as the recent lines have statements that verify.
    pub fn recent_releases(&self, trust: &Trust, class: &ClassName, from: Version) -> Vec<Release> {
        releases(&self.recent, trust, class, from)
    }

    /// The releases of a class `from` a version on, as far as the pages that can be read now have statements that
    /// verify.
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
        self.pages.push(name_hash(&page));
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
        let paged = pages.iter().flatten().flatten().filter_map(Line::release_record);
        let (mut records, mut seen) = (Vec::from_iter(paged.chain(self.recent()).cloned()), BTreeSet::new());
        records.retain(|record| seen.insert((record.class.clone(), record.version, record.sha256)));
        records
    }

    /// How many pages [`Self::read`] leaves out.
    pub fn lost_pages(&self, stores: &Stores) -> Result<usize> {
        self.read_pages(stores).into_iter().map(|page| Ok(usize::from(page?.is_none()))).sum()
    }

    /// The lines of each of [`Self::pages`], or `None` for one that is lost.
    pub fn read_pages(&self, stores: &Stores) -> Vec<Result<Option<Vec<Line>>>> {
        self.pages.par_iter().map(|hash| read_page(stores, hash)).collect()
    }

    /// Gives each page that this machine has to every replica that lacks it. Returns how many pages none of them has.
    pub fn mend(&self, stores: &Stores) -> Result<usize> {
        let shared = stores.shared().filter(|_| !self.pages.is_empty());
        let (listed, mut lost) = (shared.map(|shared| shared.list(PAGES)).transpose()?.unwrap_or_default(), 0);
        stores
            .answer_requests(&listed, |name| copy_in(&stores.spare, name).or_else(|| copy_in(&stores.local, name)))?;
        for name in self.page_names() {
            let copies = [&stores.local, &stores.spare].map(|store| (store, copy_in(store, &name)));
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
    Some(read_page(stores, hash).ok()??.iter().filter_map(Line::release_record).cloned().collect())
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

/// The lines of one page, if a copy can be had now that still has the hash which it is named after.
pub(crate) fn unedited_lines_in(stores: &Stores, hash: &str) -> Option<Vec<Line>> {
    let page = fetch_page(stores, hash).ok()??;
    lines_of(&page).filter(|_| name_hash(&page) == hash)
}

fn name_hash(page: &Bytes) -> String {
    hex::encode(&sha256(page)[..8])
}

/// `None` if no replica that this machine reaches has it intact.
fn read_page(stores: &Stores, hash: &str) -> Result<Option<Vec<Line>>> {
    Ok(fetch_page(stores, hash)?.as_ref().and_then(lines_of))
}

fn fetch_page(stores: &Stores, hash: &str) -> Result<Option<Bytes>> {
    let name = page_name(hash);
    copy_in(&stores.spare, &name).map_or_else(|| stores.fetch(&name, is_intact), |page| Ok(Some(page)))
}

fn lines_of(page: &Bytes) -> Option<Vec<Line>> {
    files::decode::<_, Vec<Value>>(Some(page), Path::new(PAGES)).ok()?.intact().map(legible)
}

fn legible_recent<'a, D: Deserializer<'a>>(from: D) -> std::result::Result<Vec<Line>, D::Error> {
    Vec::deserialize(from).map(legible)
}

/// A line that makes no sense must not stop a revocation, so it is left out, and the audit then misses it.
fn legible(lines: Vec<Value>) -> Vec<Line> {
    lines.into_iter().filter_map(|line| serde_json::from_value(line).ok()).collect()
}
