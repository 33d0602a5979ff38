//! What a node can pass on in a file.

use std::collections::{BTreeMap, BTreeSet};

use super::catalog::{Catalog, Class};
use super::holding::Holding;
use crate::Blob;
use crate::parcel::{Candidate, OpenParcel, is_worth_carrying};
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::{Release, Statement};
use crate::storage::{Key, Storage};

/// A list of the statements and whole payloads that a node has. Making it reads nothing, so the node never waits.
pub struct Export {
    statements: Vec<Statement>,
    payloads: Vec<PayloadSpec>,
}

impl Export {
    pub(super) fn of(catalog: &Catalog, holdings: &BTreeMap<PayloadId, Holding>) -> Self {
        let mut statements = catalog.trust.roots()[1..].to_vec();
        for class in catalog.classes.values() {
            let older = class.active.iter().filter(|active| active.version < class.newest_version());
            let mut releases =
                Vec::from_iter(older.chain(class.stand_in(&catalog.trust, holdings)).chain(&class.newest));
            releases.extend(carried_shortcut(catalog, class).filter(|shortcut| !releases.contains(shortcut)));
            statements.extend(releases.into_iter().map(|release| release.statement().clone()));
        }
        let kept = catalog.kept().chain(catalog.displaced()).map(|kept| kept.statement().clone());
        statements.extend(kept.filter(|kept| !statements.contains(kept)).collect::<Vec<_>>());
        statements.extend(catalog.heartbeat.iter().map(|heartbeat| heartbeat.statement().clone()));
        let classes = catalog.classes.values();
        let releases = classes.flat_map(|class| class.releases().chain(class.stand_in(&catalog.trust, holdings)));
        let releases = releases.chain(catalog.classes.values().filter_map(|class| carried_shortcut(catalog, class)));
        let named: BTreeSet<_> =
            releases.flat_map(|release| release.general_body().all_payloads()).map(|spec| spec.id).collect();
        let whole = holdings.values().filter(|holding| holding.partial().is_none() && named.contains(&holding.spec.id));
        Self { statements, payloads: whole.map(|holding| holding.spec).collect() }
    }

    /// Opens and hashes the payloads, on any thread. One that is damaged, or has been evicted since, is left out.
    pub fn open(self, storage: &dyn Storage) -> OpenParcel {
        self.open_with(|key| storage.open(key).ok())
    }

    /// As [`Self::open`], for a caller that only reads and so has no [`Storage`].
    pub fn open_with(self, file: impl Fn(&Key) -> Option<Blob>) -> OpenParcel {
        let open = |spec: &PayloadSpec| {
            let bytes = file(&Key::Payload(spec.id))?;
            let sha256 = bytes.sha256().ok().filter(|sha256| spec.matches(sha256))?;
            // Read whole, so that each payload keeps only one file open.
            let merkle_cap = file(&Key::MerkleCap(spec.id)).and_then(|cap| cap.to_bytes().ok()).map(Into::into);
            Some(Candidate { bytes, sha256, merkle_cap })
        };
        OpenParcel { payloads: self.payloads.iter().filter_map(open).collect(), statements: self.statements }
    }
}

fn carried_shortcut<'a>(catalog: &Catalog, class: &'a Class) -> Option<&'a Release> {
    let newest = class.newest.as_ref()?;
    class.shortcut().filter(|shortcut| catalog.trust.upholds(shortcut) && is_worth_carrying(shortcut, newest))
}
