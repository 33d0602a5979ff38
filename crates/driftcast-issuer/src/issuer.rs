//! The [`Issuer`], and what it tells its relay and learns from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use driftcast_core::parcel::{Parcel, ParcelPayload};
use driftcast_core::payload::{PayloadId, PayloadSpec};
use driftcast_core::statement::{HeartbeatBody, Listing, Release, Statement, Trust, Unstamped};
use driftcast_core::{Bytes, ClassName, MAX_CLASSES, Timestamp, Version, sha256};
use driftcast_store::Disk;
use serde::Serialize;

use crate::error::At;
use crate::ledger::{self, Ledger};
use crate::marks::Mark;
use crate::stamp::stamp;
use crate::{IssuerError, Paths, Record, Result, Standing, history};

/// A handle on an issuer's directory. It caches nothing, so several may be in use at once.
#[derive(Clone)]
pub struct Issuer {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) paths: Paths,
    /// The fleet's smallest frame.
    pub(crate) mtu: usize,
}

/// What has been handed to the relay so far.
#[derive(Clone, Debug, Default)]
pub struct Cursor {
    catalog: Option<Option<Bytes>>,
    epoch: u32,
    versions: BTreeMap<ClassName, Version>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ClassReport {
    pub class: ClassName,
    /// The newest version known, wherever it is.
    pub version: Version,
    /// The version in this directory, if it has the class.
    pub own_version: Option<Version>,
    pub standing: Standing,
    /// Whether heartbeats vouch for it.
    pub vouched: bool,
}

impl Issuer {
    pub fn paths(&self) -> &Paths {
        &self.paths
    }

    /// The chain of roots, as in `trust.json`.
    pub fn trust(&self) -> Result<Trust> {
        Ok(self.read()?.0.trust)
    }

    /// Everything published from this directory, oldest first.
    pub fn history(&self) -> Result<Vec<Record>> {
        let (ledger, _) = self.read()?;
        history::read(&*self.disk, &self.paths.history(), ledger.unmarked_records())
    }

    /// Fails if a change that was cut short cannot be finished, or a lost file written again. Until that is put
    /// right nothing is signed, but what was published before can be read and sent.
    pub fn finish(&self) -> Result<()> {
        self.ledger().map(drop)
    }

    pub fn classes(&self) -> Result<Vec<ClassReport>> {
        let (ledger, _) = self.read()?;
        let report = |(class, version): (&ClassName, Version)| {
            let (standing, vouched) = (ledger.standing(class), vouched(&ledger, class).is_some());
            let own_version = ledger.entries.get(class).map(|entry| entry.release.version);
            ClassReport { class: class.clone(), version, own_version, standing, vouched }
        };
        Ok(ledger.classes().map(report).collect())
    }

    /// Signs that the versions known to be the newest were so at `now`, which must be read before the call.
    pub fn heartbeat(&self, now: Timestamp) -> Result<Statement> {
        self.heartbeat_above(Version::NONE, now)
    }

    /// A heartbeat that also outranks the counter `heard`.
    pub(crate) fn heartbeat_above(&self, heard: Version, now: Timestamp) -> Result<Statement> {
        let mut ledger = self.ledger()?;
        let (trust, keyring) = (ledger.trust.clone(), ledger.keyring()?);
        let epoch = trust.epoch();
        let no_key = || IssuerError::NoKey { dir: self.paths.keys(), what: "heartbeats".into(), epoch };
        let key = keyring.get(trust.root().heartbeat_key).ok_or_else(no_key)?;
        let listing = |class: &ClassName| {
            let version = vouched(&ledger, class)?;
            let own = ledger.entries.get(class).filter(|entry| entry.release.version == version);
            Some(own.map_or(Listing::announcing(class.id(), version), |entry| Listing::of(&entry.release)))
        };
        let newest = ledger.classes().filter_map(|(class, _)| listing(class)).take(MAX_CLASSES).collect();
        let last = [ledger.floor.heartbeat, heard].into_iter().filter(|last| last.epoch() == epoch);
        let counter = Version::new(epoch, last.map(|last| last.counter() + 1).fold(now.0, u64::max));
        ledger.floor.heartbeat = counter;
        ledger.save_floor()?;
        drop(ledger);
        let body = HeartbeatBody { counter, time: now, newest };
        stamp(Unstamped::heartbeat(&body, &trust, key, self.mtu)?, trust.root().stamp_bits)
    }

    /// The roots, and each class's release with its payloads.
    pub fn export(&self) -> Result<Parcel> {
        let (parcel, damaged) = self.gather(&self.ledger()?, &mut Cursor::default())?;
        match damaged.first() {
            Some(id) => Err(IssuerError::Damaged {
                path: self.paths.payload(*id)[0].clone(),
                expected: "the payload that its release names",
            }),
            None => Ok(parcel),
        }
    }

    /// What `cursor` has not seen yet. With no news, this costs one read of a small file.
    ///
    /// A damaged payload is left out: the relay has its own copy or fetches one, and a publication replaces it.
    /// While [`Self::finish`] fails, this gives all that may be sent, and from then on that failure.
    pub fn news(&self, cursor: &mut Cursor) -> Result<Option<Parcel>> {
        let catalog = Some(self.disk.read_if_present(&self.paths.catalog()).at(self.paths.catalog())?);
        if catalog == cursor.catalog {
            return Ok(None);
        }
        let (ledger, finished) = self.read()?;
        let mut next = Cursor { catalog: catalog.filter(|_| finished.is_ok()), ..cursor.clone() };
        let (parcel, _) = self.gather(&ledger, &mut next)?;
        *cursor = next;
        if parcel.statements.is_empty() { finished.map(|()| None) } else { Ok(Some(parcel)) }
    }

    /// Also returns the payloads that are damaged.
    fn gather(&self, ledger: &Ledger<'_>, cursor: &mut Cursor) -> Result<(Parcel, Vec<PayloadId>)> {
        let statements = ledger.trust.roots().iter().skip(cursor.epoch as usize).cloned().collect();
        let (mut parcel, mut damaged) = (Parcel { statements, payloads: Vec::new() }, Vec::new());
        let mut handed = BTreeSet::new();
        cursor.epoch = ledger.trust.epoch();
        for (class, entry) in &ledger.entries {
            let release = &entry.release;
            // A restored backup must not offer what it is known to have superseded.
            if release.version < ledger.marks(class).newest(release.version) {
                continue;
            }
            // Nor may anything leave that a restore would make the issuer forget.
            if ledger.standing(class) == Standing::Unsent {
                continue;
            }
            if cursor.versions.insert(class.clone(), release.version) == Some(release.version) {
                continue;
            }
            parcel.statements.push(release.statement().clone());
            // Even those that it was handed before: it evicts them if it hears a thief's release.
            for spec in release.payloads().filter(|spec| handed.insert(spec.id)) {
                let [_, path] = self.paths.payload(spec.id);
                let crown = self.disk.read_if_present(&path).at(path)?;
                match self.read_payload(spec)? {
                    Some(bytes) => parcel.payloads.push(ParcelPayload { bytes, crown }),
                    None => damaged.push(spec.id),
                }
            }
        }
        Ok((parcel, damaged))
    }

    /// Takes note of the roots and releases that a node of this fleet has verified, so that later versions outrank
    /// them. What follows from that shows in [`Self::classes`].
    pub fn adopt(&self, trust: &Trust, releases: &[Release]) -> Result<()> {
        let mut ledger = self.ledger()?;
        let before = ledger.floor.clone();
        ledger::longer(ledger.trust.roots(), trust.roots()).ok_or(IssuerError::OtherFleet(self.paths.relay().data))?;
        let is_newer_root = trust.epoch() > ledger.trust.epoch();
        if is_newer_root {
            ledger.trust = trust.clone();
        }
        for release in releases.iter().filter(|release| release.version.epoch() <= trust.epoch()) {
            let own = ledger.own_version(&release.class);
            let marks = ledger.floor.classes.entry(release.class.clone()).or_default();
            if release.version > own {
                marks.heard = marks.heard.max(Some(Mark::from(&**release)));
            }
        }
        if is_newer_root || ledger.floor != before {
            ledger.save_floor()?;
        }
        Ok(())
    }

    pub(crate) fn ledger(&self) -> Result<Ledger<'_>> {
        Ledger::lock(&*self.disk, &self.paths)
    }

    fn read(&self) -> Result<(Ledger<'_>, Result<()>)> {
        Ledger::read(&*self.disk, &self.paths, ledger::lock_dir(&*self.disk, &self.paths)?)
    }

    /// `None` if the file is missing or damaged.
    pub(crate) fn read_payload(&self, spec: &PayloadSpec) -> Result<Option<Bytes>> {
        let [path, _] = self.paths.payload(spec.id);
        Ok(self.disk.read_if_present(&path).at(path)?.filter(|bytes| spec.matches(&sha256(bytes))))
    }
}

fn vouched(ledger: &Ledger<'_>, class: &ClassName) -> Option<Version> {
    let is_in_doubt = ledger::is_delegated(ledger.trust.root(), class) || ledger.standing(class) == Standing::Retired;
    ledger.marks(class).vouched(ledger.own_version(class)).filter(|_| !is_in_doubt)
}
