//! One class: what has been active, what has been heard, and the files on the way to the next release.

mod supply;

use alloc::vec::Vec;

use driftcast_base::{ClassId, ClassName, Uptime, Version};
use driftcast_format::payload::PayloadId;
use driftcast_format::statement::{
    Doubt, GivenUp, HeardRecord, Heartbeat, RecentTrust, Release, Statement, Trust, lacks_urgent,
};
use embedded_storage::nor_flash::NorFlash;
use serde::{Deserialize, Serialize};

pub use self::supply::Progress;
use crate::age::Dated;
use crate::fetch::{Fetch, Plan};
use crate::store::{File, Store};
use crate::{Error, Result, Trouble};

pub struct Class {
    pub name: ClassName,
    id: ClassId,
    pub releases: Releases,
    pub files: Files,
    pub fetches: Vec<Fetch>,
    /// The latest word that the floor's release was the newest.
    pub confirmed: Option<Dated>,
    /// When the target came, unless that was before the start.
    target_heard: Option<Uptime>,
    pub trouble: Option<Trouble>,
    /// Whether something has changed that may let it [advance](Self::advance).
    pub is_due: bool,
    pub is_unsaved: bool,
}

/// `R` is a statement in a record.
#[derive(Clone, Serialize, Deserialize)]
pub struct Releases<R = Release> {
    /// The highest that was ever active, or else the one in the trust file.
    pub floor: Option<R>,
    /// The newest that follows the floor. It counts only while the roots uphold it. It stays after that, so that its symbols
    /// serve when it is signed again.
    target: Option<R>,
    heard: HeardRecord,
    given_up: Option<GivenUp<R>>,
    /// The highest version of a release or a root that could not be read. Every release of a root's epoch is above the root.
    unreadable: Version,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Files {
    /// The floor's bundle, unless it has not come or is lost.
    pub bundle: Option<File>,
    /// The last stretch of the patch log that the device has had, and the position at which it starts.
    pub log: File,
    log_start: u64,
    /// One that has been solved, and waits for its steps.
    checkpoint: Option<(PayloadId, File)>,
    /// How often the bytes for the wanted release have come out wrong.
    failures: u8,
}

#[derive(Serialize, Deserialize)]
pub struct SavedClass {
    name: ClassName,
    releases: Releases<Statement>,
    files: Files,
    fetches: Vec<Plan>,
}

impl Class {
    /// One that takes nothing older than `least`.
    pub fn new(name: ClassName, least: Option<Release>) -> Self {
        Self {
            id: name.id(),
            name,
            releases: Releases {
                floor: least,
                target: None,
                heard: HeardRecord::default(),
                given_up: None,
                unreadable: Version::NONE,
            },
            files: Files::default(),
            fetches: Vec::new(),
            confirmed: None,
            target_heard: None,
            trouble: None,
            is_due: true,
            is_unsaved: false,
        }
    }

    pub fn open(store: &mut Store<impl NorFlash>, saved: SavedClass, trust: &RecentTrust) -> Result<Self> {
        let SavedClass { name, releases: Releases { floor, target, heard, given_up, unreadable }, mut files, fetches } =
            saved;
        let recall = |statement: &Statement| trust.recall(statement).map_err(|_| Error::LostRecord);
        let [floor, target] = [floor, target].map(|saved| saved.as_ref().map(recall).transpose());
        let given_up = given_up.map(|saved| saved.open(recall)).transpose()?;
        let releases = Releases { floor: floor?, target: target?, heard, given_up, unreadable };
        let fetches = fetches.into_iter().map(|plan| Fetch::resume(store, plan)).collect::<Result<_>>()?;
        files.failures = files.failures.min(supply::MAX_FAILURES - 1);
        let mut class = Self { releases, files, fetches, ..Self::new(name, None) };
        match class.read_bundle(store, |_| ()) {
            Ok(()) | Err(Error::NoBundle | Error::Damaged) => Ok(class),
            Err(error) => Err(error),
        }
    }

    pub fn to_saved(&self) -> SavedClass {
        let Releases { floor, target, heard, given_up, unreadable } = &self.releases;
        let [floor, target] = [floor, target].map(|release| release.as_ref().map(|it| it.statement().clone()));
        SavedClass {
            name: self.name.clone(),
            releases: Releases {
                floor,
                target,
                heard: heard.clone(),
                given_up: given_up.as_ref().map(GivenUp::to_saved),
                unreadable: *unreadable,
            },
            files: self.files.clone(),
            fetches: self.fetches.iter().map(|fetch| fetch.plan.clone()).collect(),
        }
    }

    pub fn files(&self) -> impl Iterator<Item = &File> {
        let Files { bundle, log, checkpoint, .. } = &self.files;
        let rows = self.fetches.iter().flat_map(|fetch| fetch.nodes.file().into_iter().chain([&fetch.plan.rows]));
        bundle.iter().chain([log]).chain(checkpoint.iter().map(|(_, file)| file)).chain(rows)
    }

    /// The release whose bundle the device has.
    pub fn active(&self) -> Option<&Release> {
        self.releases.floor.as_ref().filter(|_| self.files.bundle.is_some())
    }

    /// Gives `each` the active bundle, a page at a time. If that was not what was signed, it fails, and fetches it again.
    pub fn read_bundle(&mut self, store: &mut Store<impl NorFlash>, each: impl FnMut(&[u8])) -> Result<()> {
        let (release, bundle) = self.active().zip(self.files.bundle.as_ref()).ok_or(Error::NoBundle)?;
        if store.sha256(bundle, each)? == release.sha256 {
            return Ok(());
        }
        (self.files.bundle, self.is_due, self.is_unsaved) = (None, true, true);
        Err(Error::Damaged)
    }

    fn target(&self, trust: &Trust) -> Option<&Release> {
        self.releases.target.as_ref().filter(|target| trust.upholds(target))
    }

    fn floor_version(&self) -> Version {
        self.releases.floor.as_ref().map_or(Version::NONE, |floor| floor.version)
    }

    /// The highest version of the floor and the target.
    fn held_version(&self, trust: &Trust) -> Version {
        self.target(trust).map_or(self.floor_version(), |target| target.version)
    }

    pub fn note_unreadable(&mut self, version: Version) {
        self.is_unsaved |= version > self.releases.unreadable;
        self.releases.unreadable = version.max(self.releases.unreadable);
    }

    /// Whether a statement that could not be read is still ahead of the device. It may have revoked anything.
    pub fn is_cut_off(&self, trust: &Trust) -> bool {
        self.releases.unreadable > self.held_version(trust).max(Version::new(trust.epoch(), 0))
    }

    /// The highest version that is known to exist.
    pub fn announced(&self) -> Version {
        self.releases.heard.claimed().max(self.floor_version())
    }

    /// The highest urgent version that the device has heard of and lacks.
    pub fn missing_urgent(&self) -> Option<Version> {
        let Releases { floor, heard, given_up, .. } = &self.releases;
        heard.unreached_urgent(floor.as_deref()).max(given_up.as_ref().map(GivenUp::revocation))
    }

    /// Whether the bundle may be a thief's, may have lost a revocation, or keeps a newer release out.
    pub fn is_disputed(&self, trust: &Trust) -> bool {
        let released = self.releases.heard.released();
        let is_refused = released.epoch() == trust.epoch() && released > self.held_version(trust);
        is_refused || self.doubt().is_some() || self.releases.given_up.is_some()
    }

    fn doubt(&self) -> Option<Doubt> {
        self.releases.heard.doubt_about(self.floor_version())
    }

    /// Whether an upheld release with these versions is above all that is held, or shows a revocation to be missing.
    pub fn is_news(&self, version: Version, urgent: Version, trust: &Trust) -> bool {
        let Releases { floor, heard, given_up, .. } = &self.releases;
        let is_lacked = lacks_urgent(floor.as_deref(), version.epoch(), urgent);
        let is_overlooked = floor.iter().chain(self.target(trust)).any(|held| held.overlooks_version(version, urgent));
        version > self.held_version(trust)
            || (is_lacked && Some(urgent) > heard.unreached_urgent(floor.as_deref()))
            || (is_overlooked && Some(urgent) > given_up.as_ref().map(GivenUp::revocation))
    }

    /// What a record must have of the statements that were heard. One is written only if this changes.
    fn knowledge(&self) -> impl PartialEq + use<> {
        let given_up = self.releases.given_up.as_ref().map(GivenUp::revocation);
        (self.announced(), self.releases.heard.released(), self.missing_urgent(), given_up, self.doubt())
    }

    pub fn hear_release(&mut self, release: Release, trust: &Trust, now: Uptime) {
        let known = self.knowledge();
        let is_highest = release.version > self.held_version(trust);
        let Releases { floor, heard, .. } = &mut self.releases;
        heard.hear_release(&release, trust);
        heard.hear_revocation(&release, floor.as_deref(), floor.as_slice());
        if is_highest && floor.iter().all(|floor| release.follows(floor)) {
            let passed = self.target(trust).and_then(|passed| GivenUp::of(&release, passed, trust));
            self.releases.give_up(passed);
            (self.releases.target, self.target_heard, self.trouble) = (Some(release), Some(now), None);
            (self.files.failures, self.is_due, self.is_unsaved) = (0, true, true);
        } else {
            let mut held = self.target(trust).into_iter().chain(&self.releases.floor);
            let passed = held.find_map(|held| GivenUp::of(held, &release, trust));
            self.releases.give_up(passed);
        }
        self.is_unsaved |= self.knowledge() != known;
    }

    pub fn hear_heartbeat(&mut self, heartbeat: &Heartbeat, dated: Dated, trust: &Trust) {
        let (known, listing) = (self.knowledge(), heartbeat.listing(self.id));
        let Releases { floor, target, heard, .. } = &mut self.releases;
        let active = floor.as_ref().filter(|floor| self.files.bundle.is_some() || floor.retires);
        heard.hear_heartbeat((&self.name, self.id), active, heartbeat, trust);
        // The issuer has set its clock back, so that confirmation was dated in the future.
        self.confirmed.take_if(|confirmed| confirmed.date > dated.date);
        if listing.zip(active).is_some_and(|(listing, active)| listing.names(active)) {
            self.confirmed = Some(dated);
        }
        // Of two bundles with one version, a device that has activated neither takes the one that the issuer names.
        if target.take_if(|target| listing.is_some_and(|listing| listing.disputes(target))).is_some() {
            (self.is_due, self.is_unsaved) = (true, true);
        }
        self.is_unsaved |= self.knowledge() != known;
    }

    /// A stolen key may have confirmed the bundle.
    pub fn rotated(&mut self) {
        (self.confirmed, self.is_due) = (None, true);
    }

    /// Makes the wanted release the active one. That holds once a record has it, and otherwise the result undoes it.
    pub fn activate(&mut self, bundle: Option<File>, trust: &Trust) -> impl FnOnce(&mut Self) + use<> {
        let before = (self.releases.clone(), self.files.clone(), self.confirmed);
        if let Some(release) = self.releases.target.take_if(|target| trust.upholds(target)) {
            let Releases { floor, heard, given_up, .. } = &mut self.releases;
            given_up.take_if(|given_up| !given_up.review(&release, trust));
            heard.settle(Some(&release));
            self.confirmed = self.target_heard.map(|heard| Dated { date: release.issued, heard });
            let passed = floor.replace(release.clone()).and_then(|former| GivenUp::of(&release, &former, trust));
            self.releases.give_up(passed);
        }
        (self.files.bundle, self.files.checkpoint, self.files.failures) = (bundle, None, 0);
        self.fetches.clear();
        (self.is_due, self.is_unsaved) = (true, true);
        move |class| (class.releases, class.files, class.confirmed) = before
    }
}

impl Releases {
    /// One revocation is enough for the alarm, so only the latest is kept.
    fn give_up(&mut self, passed: Option<GivenUp>) {
        self.given_up = self.given_up.take().into_iter().chain(passed).max_by_key(GivenUp::revocation);
    }
}
