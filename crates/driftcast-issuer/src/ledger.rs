//! The issuer's durable state, read and changed under the directory's lock.
//!
//! A change goes: spend the versions in the floor, sign, save payloads, replace the catalog, append to the log, mark
//! the floor. The catalog is the commit point. Nothing is reported or sent before the last step, and whoever next
//! takes the lock finishes a change that was cut short after the commit. If the disk has no room for that, nothing
//! more can be changed, but all else can still be read and sent.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use driftcast_core::statement::{Release, RootBody, Statement, Trust, TrustFileError};
use driftcast_core::{ClassName, Version};
use driftcast_store::disk::if_present;
use driftcast_store::{Access, Disk, Lock, Wait};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::keys::{Key, Keyring};
use crate::marks::{Mark, Marks};
use crate::{IssuerError, Paths, Record, Result, Standing, files, history};

/// What the floor directory holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Floor {
    pub roots: Vec<Statement>,
    /// The floor was never lost, so a class that it does not list was never published.
    pub complete: bool,
    pub heartbeat: Version,
    /// The version that the last rotation spent, for every class that it signed again. It is kept apart because
    /// the old epoch goes on if that rotation is cut short.
    pub rotation: Version,
    pub classes: BTreeMap<ClassName, Marks>,
}

#[derive(Default, Serialize, Deserialize)]
struct Catalog {
    roots: Vec<Statement>,
    entries: Vec<Entry<Statement>>,
}

/// A class's newest release in the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry<R = Release> {
    pub release: R,
    pub checkpoint_bundle_bytes: u64,
    pub record: Record,
}

impl<R> Entry<R> {
    fn with<S>(&self, release: S) -> Entry<S> {
        Entry { release, checkpoint_bundle_bytes: self.checkpoint_bundle_bytes, record: self.record.clone() }
    }
}

pub(crate) struct Ledger<'a> {
    disk: &'a dyn Disk,
    paths: &'a Paths,
    pub trust: Trust,
    pub floor: Floor,
    pub entries: BTreeMap<ClassName, Entry>,
    _lock: Lock,
}

impl<'a> Ledger<'a> {
    pub fn lock(disk: &'a dyn Disk, paths: &'a Paths) -> Result<Self> {
        Self::load(disk, paths, lock_dir(disk, paths)?)
    }

    pub fn load(disk: &'a dyn Disk, paths: &'a Paths, lock: Lock) -> Result<Self> {
        let (ledger, finished) = Self::read(disk, paths, lock)?;
        finished.map(|()| ledger)
    }

    /// The ledger, and whether the other files could be brought up to the catalog. If not, it must not be changed,
    /// its trust lacks a root that only the catalog has, and some classes may be [`Standing::Unsent`].
    pub fn read(disk: &'a dyn Disk, paths: &'a Paths, lock: Lock) -> Result<(Self, Result<()>)> {
        // A process that was killed may have left renames that can be seen but are not durable.
        for dir in [&paths.dir, &paths.floor] {
            if_present(disk.sync_dir(dir)).at(dir)?;
        }
        let catalog: Catalog = files::read_sealed(disk, &paths.catalog())?.unwrap_or_default();
        let mut floor = read_floor(disk, paths)?;
        let handed_out = read_trust(disk, &paths.trust())?;

        let chains = [
            (handed_out.as_ref().map_or(&[][..], Trust::roots), paths.trust()),
            (&catalog.roots, paths.catalog()),
            (&floor.roots, paths.floor.clone()),
        ];
        let mut roots = &[][..];
        for (chain, path) in chains {
            roots = longer(roots, chain).ok_or(IssuerError::OtherFleet(path))?;
        }
        let trust = match &handed_out {
            _ if roots.is_empty() => return Err(IssuerError::NoRoot(paths.trust())),
            Some(trust) if trust.roots() == roots => trust.clone(),
            _ => Trust::from_roots(roots.to_vec())?,
        };
        let mut entries = BTreeMap::new();
        for entry in &catalog.entries {
            let release = trust.verify_release(&entry.release)?;
            floor.classes.entry(release.class.clone()).or_default();
            entries.insert(release.class.clone(), entry.with(release));
        }

        let mut ledger = Self { disk, paths, trust, floor, entries, _lock: lock };
        ledger.doubt_an_old_floor();
        let finished = ledger.finish(handed_out.as_ref(), history::append_missing);
        // A restored backup would forget a root that only the catalog has, and could then sign another in its place.
        let safe_roots = ledger.floor.roots.len().max(handed_out.map_or(0, |trust| trust.roots().len()));
        if (1..ledger.trust.roots().len()).contains(&safe_roots) {
            ledger.trust = Trust::from_roots(ledger.trust.roots()[..safe_roots].to_vec())?;
        }
        Ok((ledger, finished))
    }

    /// A floor that has not spent a version which the directory holds was lost or restored, and proves nothing.
    fn doubt_an_old_floor(&mut self) {
        let is_spent = |class, version| version <= self.marks(class).spent || version == self.floor.rotation;
        if !self.entries.iter().all(|(class, entry)| is_spent(class, entry.release.version)) {
            self.floor.complete = false;
            for (class, entry) in &self.entries {
                let marks = self.floor.classes.entry(class.clone()).or_default();
                marks.spent = marks.spent.max(entry.release.version);
            }
            self.floor.classes.values_mut().for_each(|marks| (marks.published, marks.pending) = (None, false));
        }
    }

    /// Brings the log, the floor and the trust file up to the catalog.
    fn finish(&mut self, handed_out: Option<&Trust>, log: fn(&dyn Disk, &Path, &[Record]) -> Result<()>) -> Result<()> {
        let mut floor = Floor { roots: self.trust.roots().to_vec(), ..self.floor.clone() };
        let records = self.unmarked_records();
        for Record { class, version, .. } in &records {
            let marks = floor.classes.entry(class.clone()).or_default();
            let mark = Mark::from(&*self.entries[class].release);
            (marks.spent, marks.pending, marks.published) = (*version, false, Some(mark));
        }
        if !records.is_empty() {
            log(self.disk, &self.paths.history(), &records)?;
        }
        if floor != self.floor {
            write_floor(self.disk, self.paths, &floor)?;
            self.floor = floor;
        }
        if handed_out != Some(&self.trust) {
            write_trust(self.disk, self.paths, &self.trust)?;
        }
        Ok(())
    }

    /// Whether the catalog has a release of `class` that the floor does not yet call published.
    fn is_unmarked(&self, class: &ClassName) -> bool {
        let (marks, version) = (self.marks(class), self.own_version(class));
        (marks.pending && marks.spent == version) || (marks.spent < version && version == self.floor.rotation)
    }

    /// Those that the log may lack.
    pub fn unmarked_records(&self) -> Vec<Record> {
        let unmarked = self.entries.iter().filter(|(class, _)| self.is_unmarked(class));
        unmarked.map(|(_, entry)| entry.record.clone()).collect()
    }

    pub fn save_floor(&mut self) -> Result<()> {
        self.floor.roots = self.trust.roots().to_vec();
        write_floor(self.disk, self.paths, &self.floor)
    }

    /// Commits releases whose versions are spent and whose payloads are saved, under a root that may be new.
    pub fn commit(&mut self, trust: Trust, entries: Vec<Entry>) -> Result<()> {
        let handed_out = std::mem::replace(&mut self.trust, trust);
        self.entries.extend(entries.into_iter().map(|entry| (entry.release.class.clone(), entry)));
        let entries = self.entries.values().map(|entry| entry.with(entry.release.statement().clone())).collect();
        files::write_sealed(self.disk, &self.paths.catalog(), &Catalog { roots: self.trust.roots().to_vec(), entries })
            .and_then(|()| self.finish(Some(&handed_out), history::append))
            .map_err(|error| IssuerError::Unfinished(error.into()))?;
        // The change stands whether or not this works, and the next one tries again.
        let _ = self.sweep();
        Ok(())
    }

    /// Removes the payloads and bundles that no release names.
    fn sweep(&self) -> std::io::Result<()> {
        let specs = self.entries.values().flat_map(|entry| entry.release.payloads());
        let bundles = self.entries.values().map(|entry| self.paths.bundle(&entry.release.sha256));
        let named: BTreeSet<_> = specs.flat_map(|spec| self.paths.payload(spec.id)).chain(bundles).collect();
        let files = self.disk.walk(&self.paths.payloads())?;
        files.iter().filter(|(path, _)| !named.contains(path)).try_for_each(|(path, _)| self.disk.remove(path))
    }

    pub fn marks(&self, class: &ClassName) -> Marks {
        self.floor.classes.get(class).copied().unwrap_or_default()
    }

    pub fn own_version(&self, class: &ClassName) -> Version {
        self.entries.get(class).map_or(Version::NONE, |entry| entry.release.version)
    }

    pub fn standing(&self, class: &ClassName) -> Standing {
        let own = self.own_version(class);
        match self.marks(class).standing(own) {
            _ if self.is_unmarked(class) || own.epoch() > self.trust.epoch() => Standing::Unsent,
            // A rotation made here would have signed it again.
            Standing::Current if own.epoch() < self.trust.epoch() => Standing::Retired,
            standing => standing,
        }
    }

    /// Every class of which a release is known to exist, with its newest version.
    pub fn classes(&self) -> impl Iterator<Item = (&ClassName, Version)> {
        let classes = self.floor.classes.iter().map(|(class, marks)| (class, marks.newest(self.own_version(class))));
        classes.filter(|(_, newest)| *newest != Version::NONE)
    }

    pub fn keyring(&self) -> Result<Keyring> {
        Keyring::load(self.disk, &self.paths.keys())
    }

    pub fn release_key(&self, root: &RootBody, class: &ClassName) -> Result<Key> {
        let keyring = self.keyring()?;
        let mut allowed = root.release_keys.iter().filter(|listed| listed.allows(class));
        allowed.find_map(|listed| keyring.get(listed.key).cloned()).ok_or_else(|| IssuerError::NoKey {
            dir: self.paths.keys(),
            what: format!("the class {class}"),
            epoch: root.epoch,
        })
    }
}

pub(crate) fn lock_dir(disk: &dyn Disk, paths: &Paths) -> Result<Lock> {
    disk.lock(&paths.dir, Wait::UntilFree).at(&paths.dir)
}

/// Whether a key limited to `class` exists, whose holder may have signed releases that are unknown here.
pub(crate) fn is_delegated(root: &RootBody, class: &ClassName) -> bool {
    root.release_keys.iter().any(|listed| listed.classes.contains(class))
}

/// The longer of two chains of roots, or `None` if they disagree.
pub(crate) fn longer<'a>(a: &'a [Statement], b: &'a [Statement]) -> Option<&'a [Statement]> {
    if b.starts_with(a) { Some(b) } else { a.starts_with(b).then_some(a) }
}

/// The second copy lags only after a power cut between the two writes, and then what it lacks was either never used,
/// or is pending in it and will be finished again.
pub(crate) fn read_floor(disk: &dyn Disk, paths: &Paths) -> Result<Floor> {
    let floor = match paths.floor_copies().map(|path| files::read_sealed(disk, &path)) {
        // Both copies are written, so a newer format in either is refused.
        [_, Err(newer @ IssuerError::Store(_))] => Err(newer),
        [Ok(None), second] => second,
        [first, _] => first,
    };
    Ok(floor?.unwrap_or_default())
}

pub(crate) fn write_floor(disk: &dyn Disk, paths: &Paths, floor: &Floor) -> Result<()> {
    disk.create_dir_all(&paths.floor, Access::Public).at(&paths.floor)?;
    paths.floor_copies().iter().try_for_each(|path| files::write_sealed(disk, path, floor))
}

pub(crate) fn write_trust(disk: &dyn Disk, paths: &Paths, trust: &Trust) -> Result<()> {
    disk.replace(&paths.trust(), trust.to_json().into(), Access::Public).at(paths.trust())
}

/// `None` if the file is missing or damaged: the catalog and the floor have the roots too.
fn read_trust(disk: &dyn Disk, path: &Path) -> Result<Option<Trust>> {
    let bytes = disk.read_if_present(path).at(path)?.unwrap_or_default();
    match Trust::from_json(&String::from_utf8_lossy(&bytes)) {
        Err(TrustFileError::UnknownFormat(format)) => Err(IssuerError::UnknownFormat { path: path.into(), format }),
        parsed => Ok(parsed.ok()),
    }
}
