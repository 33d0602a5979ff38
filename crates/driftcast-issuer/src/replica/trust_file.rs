//! The `trust.json` that the issuer hands out, so that devices which are enrolled from it start at its releases.

use std::collections::BTreeMap;

use driftcast_format::Bytes;
use driftcast_format::statement::{TrustFile, TrustFileError};

use super::ledger::Ledger;
use crate::error::At;
use crate::history::Mark;
use crate::tenure::Tenure;
use crate::{IssuerError, Paths, Result};

/// `None` if the file is missing or damaged.
pub(crate) fn parse(bytes: Option<Bytes>, paths: &Paths) -> Result<Option<TrustFile>> {
    match TrustFile::from_json(&String::from_utf8_lossy(&bytes.unwrap_or_default())) {
        Err(TrustFileError::UnknownFormat(format)) => Err(IssuerError::UnknownFormat { path: paths.trust(), format }),
        file => Ok(file.ok()),
    }
}

pub(crate) fn update(tenure: &Tenure<'_>, paths: &Paths, ledger: &Ledger) -> Result<()> {
    let (path, trust) = (paths.trust(), &ledger.trust);
    let own = ledger.classes.keys().filter_map(|class| Some((class.clone(), ledger.own(class)?.1.clone())));
    let mut newest: BTreeMap<_, _> = own.collect();
    let json = |newest: &BTreeMap<_, _>| {
        let newest = newest.values().filter(|release| trust.upholds(release)).cloned().collect();
        TrustFile { trust: trust.clone(), newest, revocations: ledger.state.revocations.clone() }.to_json()
    };
    let old = tenure.disk.read_if_present(&path).at(&path)?.unwrap_or_default();
    if old == json(&newest) {
        return Ok(());
    }
    // The file may know more: another process may have written it, or it outlived the rest of the state.
    if let Some(file) = parse(Some(old.clone()), paths)? {
        if file.trust.epoch() > trust.epoch() {
            return Ok(());
        }
        for release in file.newest.into_iter().filter(|release| trust.verify_release(release.statement()).is_ok()) {
            let (class, mark) = (&release.class, Mark::from(&*release));
            let is_later = newest.get(class).is_none_or(|own| release.version > own.version);
            if is_later && (ledger.offered(class).is_none() || !ledger.state.history(class).knows(&mark)) {
                newest.insert(class.clone(), release);
            }
        }
    }
    match json(&newest) {
        same if old == same => Ok(()),
        new => tenure.replace(&path, new.into()),
    }
}
