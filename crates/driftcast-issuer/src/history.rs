//! The publication log: a record of each release ever signed.
//!
//! The latest records are in the state, so they are committed with their releases. Older ones move to pages.

use std::collections::BTreeSet;
use std::path::Path;

use driftcast_core::statement::{PublicKey, ReleaseBody};
use driftcast_core::{Bytes, ClassName, Version, sha256};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{Issuer, Result, state};

/// The state keeps at least this many records, by which a writer whose reply was lost finds its own commit.
const KEPT_RECORDS: usize = 64;
const PAGE_RECORDS: usize = 64;

/// One line of the log.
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
    /// Signed again under a new root, with the same bundle and issue time.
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
    pub memory: Option<crate::Memory>,
    /// The public key that signed it, in hexadecimal. Format 1 recorded none.
    pub key: Option<String>,
    /// The machine that signed it, as given to [`Issuer::on_machine`]. Nothing proves it.
    pub machine: Option<String>,
}

impl Record {
    pub(crate) fn new(body: &ReleaseBody, patch_bytes: Option<u64>, key: PublicKey, issuer: &Issuer) -> Self {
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
            machine: issuer.machine.clone(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Log {
    /// The start of each page's hash, oldest first.
    pages: Vec<String>,
    recent: Vec<Record>,
}

impl FromIterator<Record> for Log {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        Self { pages: Vec::new(), recent: records.into_iter().collect() }
    }
}

impl Log {
    pub fn recent(&self) -> &[Record] {
        &self.recent
    }

    pub fn add(&mut self, record: Record) {
        if !self.recent.contains(&record) {
            self.recent.push(record);
        }
    }

    /// The files that hold the older records.
    pub fn page_names(&self) -> impl Iterator<Item = String> {
        self.pages.iter().map(|hash| format!("log/{hash}"))
    }

    /// Takes out the older records once there are enough, as a file that must be saved before the state is.
    pub fn turn_page(&mut self) -> Option<(String, Bytes)> {
        let older = self.recent.len().checked_sub(KEPT_RECORDS).filter(|older| *older >= PAGE_RECORDS)?;
        let page = state::encode(&self.recent.drain(..older).collect::<Vec<_>>());
        self.pages.push(hex::encode(&sha256(&page)[..8]));
        Some((self.page_names().last()?, page))
    }
}

impl Issuer {
    /// Everything that this issuer has published, oldest first. A page that is lost or damaged is left out.
    pub fn history(&self) -> Result<Vec<Record>> {
        let log = self.read()?.state.log;
        let read = |name: String| -> Result<Vec<Record>> {
            let page = self.fetch(&name, |page| driftcast_store::sealed::unseal(page).is_some())?;
            Ok(state::decode(page.as_ref(), Path::new(&name))?.intact().unwrap_or_default())
        };
        let pages = log.page_names().collect::<Vec<_>>().into_par_iter().map(read).collect::<Result<Vec<_>>>()?;
        let (mut records, mut seen) = ([pages.concat(), log.recent].concat(), BTreeSet::new());
        records.retain(|record| seen.insert((record.class.clone(), record.version, record.sha256)));
        Ok(records)
    }
}
