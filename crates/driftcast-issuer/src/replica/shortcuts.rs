//! A class's *shortcut* is its latest revocation, once routine releases have replaced that. It goes out beside the newest
//! release, which may be large, or fail a device's check. A rotation ends it, and so signs it again too.

use std::collections::BTreeMap;

use driftcast_format::statement::{Release, Trust};
use driftcast_format::{ClassName, Version};
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::shelf::{self, Shelf};
use super::state::{Entry, Signed};
use super::stores::Stores;
use crate::history::Mark;

/// The last shortcut of each class that was signed again. It is committed with its line of the log, and is no part of the
/// history, since it can never win.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shortcuts(BTreeMap<ClassName, Signed>);

impl Shortcuts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, release: &Release) -> bool {
        self.0.get(&release.class).is_some_and(|signed| signed.0 == *release.statement())
    }

    pub fn insert(&mut self, release: &Release) {
        self.0.insert(release.class.clone(), Signed(release.statement().clone()));
    }

    pub fn merge(&mut self, other: Self) {
        let rank = |signed: &Signed| (signed.0.head().version, signed.0.to_bytes());
        for (class, signed) in other.0 {
            if self.0.get(&class).is_none_or(|known| rank(known) < rank(&signed)) {
                self.0.insert(class, signed);
            }
        }
    }

    pub fn drop_after(&mut self, epoch: u32) {
        self.0.retain(|_, signed| signed.0.head().version.epoch() <= epoch);
    }

    fn verified(&self, trust: &Trust, class: &ClassName) -> Option<Release> {
        trust.verify_release(&self.0.get(class)?.0).ok().filter(|release| release.class == *class)
    }
}

/// The shortcut of `newest` as it was last signed, and an entry by which its payloads can be read. Any key that the fleet
/// ever had may have signed it. No device needs it to be up to date, so a failure to read it stops nothing.
pub(crate) fn find(stores: &Stores, ledger: &Ledger, entry: &Entry, newest: &Release) -> Option<(Entry, Release)> {
    if newest.retires || newest.urgent == Version::NONE || newest.is_urgent_decision() {
        return None;
    }
    let shelf = Shelf::open(stores, &ledger.trust, &newest.class, Some(entry)).ok()?;
    let first = shelf::revocation(&shelf.releases, newest.urgent)?;
    let facts = |it: &Release| (Mark::from(&**it).fingerprint(), it.decision(), it.urgent);
    let again = ledger.state.shortcuts.verified(&ledger.trust, &newest.class).filter(|it| facts(it) == facts(first));
    let shortcut = again.unwrap_or_else(|| first.clone());
    Some((shelf.entry_of(&shortcut), shortcut))
}

/// The shortcut that may be signed again together with `own`. The same key must have signed both: whoever can write to
/// the store may have a key that was replaced or revoked before, and could make up a release with the urgent version.
pub(crate) fn to_carry(stores: &Stores, ledger: &Ledger, entry: &Entry, own: &Release) -> Option<Release> {
    let (_, shortcut) = find(stores, ledger, entry, own)?;
    let key = |release| ledger.trust.signer_of(release).map(|listed| listed.key);
    (key(&shortcut)? == key(own)? && own.may_follow(&shortcut)).then_some(shortcut)
}
