//! What a node can pass on in a file.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use super::catalog::Catalog;
use super::holding::Holding;
use super::partial::PartialPayload;
use crate::parcel::{Candidate, OpenParcel};
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Statement;
use crate::storage::{Key, Storage};
use crate::{Blob, ClassName, Version};

/// A list of the statements and whole payloads that a node has. Making it reads nothing, so the node never waits.
pub struct Export {
    statements: Vec<Statement>,
    payloads: Vec<PayloadSpec>,
    awaits_store: bool,
}

impl Export {
    pub(super) fn of(catalog: &Catalog, holdings: &BTreeMap<PayloadId, Holding>) -> Self {
        let mut statements = catalog.trust.roots()[1..].to_vec();
        let (trust, mut named) = (&catalog.trust, BTreeSet::new());
        for class in catalog.classes.values() {
            // After new keys, a class may have no newest release. An audit still needs the active one.
            let older =
                class.active.iter().filter(|it| class.newest.as_ref().is_none_or(|new| it.version < new.version));
            let mut releases = Vec::from_iter(older.chain(class.stand_in(trust, holdings)).chain(&class.newest));
            let original = class.original(trust, holdings);
            for former in class.shortcut().into_iter().chain(original) {
                releases.extend((!releases.contains(&former)).then_some(former));
            }
            statements.extend(releases.into_iter().map(|release| release.statement().clone()));
            let offered = class.offered(trust, holdings).chain(original);
            named.extend(offered.flat_map(|release| release.general_body().all_payloads()).map(|spec| spec.id));
        }
        let kept = catalog.kept().chain(catalog.displaced()).map(|kept| kept.statement().clone());
        statements.extend(kept.filter(|kept| !statements.contains(kept)).collect::<Vec<_>>());
        statements.extend(catalog.heartbeat.iter().map(|heartbeat| heartbeat.statement().clone()));
        let held = || holdings.values().filter(|holding| named.contains(&holding.spec.id));
        let payloads = held().filter(|holding| holding.partial().is_none()).map(|holding| holding.spec).collect();
        Self {
            statements,
            payloads,
            awaits_store: held().filter_map(Holding::partial).any(PartialPayload::awaits_store),
        }
    }

    /// Whether a payload is left out that has all arrived, and that the node is still trying to store.
    pub fn awaits_store(&self) -> bool {
        self.awaits_store
    }

    /// The payloads that the node takes to be whole.
    pub fn payloads(&self) -> &[PayloadSpec] {
        &self.payloads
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

/// How a node stands towards an urgent version of a class that it only relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carriage {
    /// It can bring a neighbour there.
    Held,
    /// It cannot yet.
    Lacked,
    /// Its storage cap leaves no room for the payloads.
    Roomless,
}

impl Node {
    /// Takes an operator's word that these statements were signed after all that the device ever had. Their heartbeats
    /// then end the wait of a device without its floor, each for its own signer's classes. Call it before the import.
    pub fn believe_newest(&mut self, statements: Vec<Statement>) {
        self.state.believe_newest(statements);
    }

    /// Whether the node can pass on the `urgent` version of a class that it only relays.
    pub fn carriage(&self, class: &ClassName, urgent: Version) -> Carriage {
        let Some(class) = self.state.catalog.classes.get(&class.id()) else { return Carriage::Lacked };
        let has_room = |way: &Vec<&PayloadSpec>| way.iter().all(|it| self.state.payloads.holdings.contains_key(&it.id));
        match class.carried.zip(class.newest.as_ref()) {
            _ if !class.lacks_urgent(urgent) => Carriage::Held,
            Some((carried, newest)) if !carried.ways(newest).iter().any(has_room) => Carriage::Roomless,
            _ => Carriage::Lacked,
        }
    }
}
