//! Enrolling a device, and opening its store: the locks, the format marker and the fleet check.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use driftcast_format::statement::{Release, Statement, Trust, TrustFile};
use driftcast_format::storage::{Key, Recovered};

use crate::backups::blind_spot;
use crate::copies::{Disbelief, FloorTrouble, Found, Making};
use crate::disk::{Access, Disk, Entry, Lock, Wait, if_present};
use crate::error::{StoreError, cannot};
use crate::floor::FloorRecord;
use crate::meter::Meter;
use crate::none_yet;
use crate::paths::Paths;
use crate::patience::Patience;
use crate::sealed::{self, Sealed};
use crate::store::{State, Store, is_out_of_room};
use crate::vacancy::{is_vacant, note_storage};

/// What [`Store::enrol`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Enrolment {
    /// A new device, which may activate any version.
    Fresh,
    /// The device was enrolled before, and keeps its floor.
    AlreadyEnrolled,
    /// The device has run before but its floor is gone or [disbelieved](Disbelief), so it stays unenrolled: it activates only
    /// versions that a fresh statement vouches for.
    FloorLost,
    /// Each boot brings an older floor back, so the device starts each as one that has lost its floor.
    Volatile,
}

/// What [`Store::adopt`] has believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Adoption {
    /// The floor's files, where they are now.
    Here,
    /// Every copy that is made of them before the store is next opened, as for the image of new devices.
    Image,
}

impl Store {
    /// Enrols a new device. On one that has run before, it lowers and forgets nothing.
    pub fn enrol(disk: &dyn Disk, paths: &Paths, trust: &Trust) -> Result<Enrolment, StoreError> {
        Self::enrol_from(disk, paths, &trust.clone().into())
    }

    /// As [`Self::enrol`], and the device never starts a class with anything older than the releases in `file`. In a
    /// class that it has had, it knows of them as if it had heard them.
    pub fn enrol_from(disk: &dyn Disk, paths: &Paths, file: &TrustFile) -> Result<Enrolment, StoreError> {
        let trust = &file.trust;
        let mut custody = Custody::take(disk, paths, trust)?;
        let news = custody.require(file);
        let [data_lock, _floor_lock] = custody.locks;
        let _data_lock = data_lock?;
        let entries = disk.list(&paths.data).map_err(cannot("list", &paths.data))?;
        let has_run = custody.found.any_file
            || (entries.iter().map(|entry| paths.data.join(&entry.name)))
                .any(|path| path == paths.marker() || paths.subdirs().contains(&path));
        let mut floor = custody.floor;
        let enrolment = match (floor.enrolled, has_run) {
            _ if custody.unmarked_boot.is_some() => Enrolment::Volatile,
            (true, _) => Enrolment::AlreadyEnrolled,
            (false, true) => Enrolment::FloorLost,
            (false, false) => Enrolment::Fresh,
        };
        floor.enrolled |= enrolment == Enrolment::Fresh;
        // The floor goes first: data without a floor would look like a floor that was lost.
        disk.create_dir_all(&paths.floor, Access::Public)
            .and_then(|()| if has_run { Ok(()) } else { none_yet::note_enrolment(disk, paths) })
            .and_then(|()| floor.save(disk, paths, Making::Bound))
            .map_err(cannot("write the floor in", &paths.floor))?;
        lay_out(disk, paths, &trust.roots()[0]).map_err(cannot("set up", &paths.data))?;
        note_storage(disk, paths);
        cache_releases(disk, paths, &news).map_err(cannot("write the trust file's releases in", &paths.data))?;
        Ok(enrolment)
    }

    /// Takes the operator's word that the device never had a later version than its floor and its data show. A floor
    /// that is a copy, is makeshift or has followed a lost one is then believed like that of a new device.
    pub fn adopt(disk: &dyn Disk, paths: &Paths, adoption: Adoption) -> Result<(), StoreError> {
        let read = || {
            let floor = Found::read(disk, paths)?.merged().and_then(|floor| Some((floor.trust()?, floor)));
            floor.ok_or_else(|| StoreError::NoFloor { dir: paths.floor.clone() })
        };
        let _claim = Custody::take(disk, paths, &read()?.0)?;
        let (trust, mut floor) = read()?;
        floor.enrolled = true;
        let making = if adoption == Adoption::Image { Making::Image } else { Making::Bound };
        if adoption == Adoption::Image {
            if crate::secrets::has_key(disk, paths) {
                return Err(StoreError::KeyInImage);
            }
            // A version never goes back, so a copy outside the stage could not leave it.
            let is_for_some = |release: &Release| {
                release.is_staged() && release.rollout_terms().is_some_and(|terms| !terms.audience.is_everyone())
            };
            if let Some(staged) = floor.releases(&trust).chain(floor.to_floor(&trust).minimums).find(is_for_some) {
                return Err(StoreError::StagedInImage { class: staged.class.clone() });
            }
            crate::draw::forget(disk, paths).map_err(cannot("remove the draw of", &paths.data))?;
        }
        floor.save(disk, paths, making).map_err(cannot("write the floor in", &paths.floor))
    }

    /// Locks and recovers a store, making it if there is none. When this returns, `active/` holds
    /// only the bundles in [`Recovered::active`] and [`Recovered::unread`]. It needs no free space.
    pub fn open(
        disk: Arc<dyn Disk>,
        paths: &Paths,
        trust: &Trust,
        cap_bytes: u64,
    ) -> Result<(Self, Recovered), StoreError> {
        Self::open_from(disk, paths, &trust.clone().into(), cap_bytes)
    }

    /// As [`Self::open`], and a device without its floor never activates anything older than the releases in `file`.
    /// A copy of an image takes the first that it is given as [`Self::enrol_from`] does.
    pub fn open_from(
        disk: Arc<dyn Disk>,
        paths: &Paths,
        file: &TrustFile,
        cap_bytes: u64,
    ) -> Result<(Self, Recovered), StoreError> {
        let trust = &file.trust;
        let mut custody = Custody::take(&*disk, paths, trust)?;
        // Opening ends an image, and an import may do that with no trust file.
        let reminder = paths.floor.join("awaits-trust");
        let is_new_copy = custody.found.is_image || disk.read(&reminder).is_ok();
        if custody.found.is_image && file.newest.is_empty() {
            let _ = disk.replace(&reminder, Bytes::new(), Access::Public);
        }
        if custody.found.is_image {
            let _ = none_yet::note_enrolment(&*disk, paths);
        }
        if is_new_copy {
            // A start needs no free space.
            let _ = cache_releases(&*disk, paths, &custody.require(file));
        } else if !custody.floor.enrolled {
            custody.require(file);
        } else if custody.trust.continues(trust) {
            let had = |release: &Release| Some(custody.floor.mark(&release.class)?.version);
            let _ = cache_releases(&*disk, paths, &file.renewals(had).collect::<Vec<_>>());
        }
        let [data_lock, floor_lock] = custody.locks.map(Result::ok);
        if let [Some(floor), Some(twin)] = &custody.found.copies
            && floor == twin
        {
            floor.mark_older(&*disk, paths);
        }
        if custody.found.making == Some(Making::Bound) && custody.marker_intact {
            note_storage(&*disk, paths);
        }
        let mut files = all_files(&*disk, paths)?;
        // Whatever has appeared in a directory that could not be made is another process's.
        files.retain(|(path, _)| data_lock.is_some() || !path.starts_with(&paths.data));
        let has_dir = |dir: &PathBuf| files.iter().any(|(path, entry)| path == dir && entry.is_dir);
        let laid_out = custody.marker_intact && floor_lock.is_some() && paths.subdirs().iter().all(has_dir);
        let making = custody.found.making.unwrap_or_else(|| Making::first(&*disk, paths));
        let mut store = Self {
            disk: Meter::new(disk.clone(), cap_bytes, &files),
            first_root: trust.roots()[0].clone(),
            paths: paths.clone(),
            state: Mutex::new(State {
                floor: custody.floor,
                doubt: None,
                seen_floors: custody.found.copies.iter().flatten().cloned().collect(),
                is_laid_out: laid_out,
                has_lost_cache: false,
                has_risen: false,
                making,
                was_vacant: custody.was_vacant,
                floor_refusals: 0,
                has_owned: data_lock.is_some(),
                data_lock,
                floor_lock,
            }),
            repairs: Vec::new(),
            floor_trouble: FloorTrouble::after(making).filter(|_| !custody.was_vacant).into(),
            blind_spot: blind_spot(&*disk, paths),
            check: Default::default(),
            secrets: Mutex::default(),
        };
        let recovered = store.recover(custody.trust, &custody.found, &files, &Patience::with(disk))?;
        if is_new_copy && !file.newest.is_empty() {
            let _ = store.disk.remove(&reminder);
        }
        // An earlier release's floor on a bare mount point may be believed at this start, but is not at the next.
        let is_makeshift = custody.found.making == Some(Making::Makeshift);
        let disbelief = custody.found.disbelief.or(is_makeshift.then_some(Disbelief::Makeshift));
        store.repairs.extend(disbelief.map(|disbelief| disbelief.explain(paths)));
        if let Some(boot) = custody.unmarked_boot {
            store.repairs.push(format!(
                "{} is on an overlay in RAM, where each boot brings back an older floor, so this device activates \
                 only what a fresh statement vouches for; give --floor a directory on lasting storage",
                paths.floor.display()
            ));
            // Without it, the next start only distrusts the floor again.
            let _ = store.disk.write(&paths.floor_boot(), boot, Access::Public);
        }
        Ok((store, recovered))
    }
}

/// The right to change a store: it is locked, of our format, and of our fleet.
struct Custody {
    /// On the data and on the floor, unless a full disk has no room for that directory.
    locks: [Result<Lock, StoreError>; 2],
    marker_intact: bool,
    found: Found,
    /// The merged copies, with the roots of `trust`.
    floor: FloorRecord,
    /// The longest of the floor's, the data's and the given root chains.
    trust: Trust,
    /// This boot's name, if the floor reverts at each boot and has not been opened in this one.
    unmarked_boot: Option<Bytes>,
    was_vacant: bool,
}

impl Custody {
    fn take(disk: &dyn Disk, paths: &Paths, given: &Trust) -> Result<Self, StoreError> {
        paths.refuse_overlap()?;
        // Once before anything is made, so that a refusal leaves no trace, and once under the lock.
        Self::read(disk, paths, given)?;
        let was_vacant = is_vacant(disk, paths);
        let lock_if_room = |dir| {
            let lock = lock_dir(disk, dir);
            let lacks_room = matches!(&lock, Err(StoreError::Io { cause, .. }) if is_out_of_room(cause));
            if lacks_room { Ok(lock) } else { lock.map(Ok) }
        };
        let locks = [lock_if_room(&paths.data)?, lock_if_room(&paths.floor)?];
        let (marker_intact, found) = Self::read(disk, paths, given)?;
        let mut floor = found.merged().unwrap_or_default();
        read_roots(disk, paths).iter().filter(|kept| kept.fleet() == given.fleet()).for_each(|kept| floor.learn(kept));
        floor.learn(given);
        let is_unmarked = |boot: &Bytes| disk.read(&paths.floor_boot()).ok().as_ref() != Some(boot);
        let unmarked_boot = disk.reverts_at_boot(&paths.floor).filter(is_unmarked);
        if unmarked_boot.is_some() || found.disbelief.is_some() {
            floor.distrust();
        }
        let saved = if floor.is_within(given) { None } else { floor.trust() };
        let trust = saved.unwrap_or_else(|| given.clone());
        Ok(Self { locks, marker_intact, found, floor, trust, unmarked_boot, was_vacant })
    }

    /// Makes the file's releases minimums. A class that has a mark takes none, so those above a mark are returned.
    fn require<'a>(&mut self, file: &'a TrustFile) -> Vec<&'a Release> {
        let is_in_chain = file.trust.continues(&self.trust) || self.trust.continues(&file.trust);
        let listed = file.newest.iter().filter(|_| is_in_chain);
        listed.clone().for_each(|release| self.floor.require(release));
        listed.filter(|it| self.floor.mark(&it.class).is_some_and(|mark| mark.version < it.version)).collect()
    }

    fn read(disk: &dyn Disk, paths: &Paths, given: &Trust) -> Result<(bool, Found), StoreError> {
        let check_fleet = |path: &Path, saved: Trust| {
            if saved.fleet() == given.fleet() {
                return Ok(());
            }
            Err(StoreError::OtherFleet { path: path.into(), found: saved.fleet(), given: given.fleet() })
        };
        let marker = read_marker(disk, paths)?;
        let marker_intact = marker.is_some();
        if let Some(saved) = marker.filter(|root| *root != given.roots()[0]).and_then(|root| Trust::genesis(root).ok())
        {
            check_fleet(&paths.data, saved)?;
        }
        let found = Found::read(disk, paths)?;
        let unfamiliar = found.copies.iter().flatten().filter(|copy| !copy.is_within(given));
        unfamiliar.filter_map(FloorRecord::trust).try_for_each(|saved| check_fleet(&paths.floor, saved))?;
        Ok((marker_intact, found))
    }
}

/// Puts `releases` where the next start finds those that the device has heard.
fn cache_releases(disk: &dyn Disk, paths: &Paths, releases: &[&Release]) -> io::Result<()> {
    releases.iter().try_for_each(|release| {
        disk.replace(&paths.cached(&Key::of_release(release)), release.statement().to_bytes().into(), Access::Public)
    })
}

/// Makes the directories, then the marker, whose sync covers their names too.
pub(crate) fn lay_out(disk: &dyn Disk, paths: &Paths, first_root: &Statement) -> io::Result<()> {
    disk.create_dir_all(&paths.floor, Access::Public)?;
    disk.create_dir_all(&paths.data, Access::Public)?;
    for dir in paths.subdirs() {
        match disk.create_dir(&dir, Access::Public) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            other => other?,
        }
    }
    disk.replace(&paths.marker(), sealed::seal(&first_root.to_bytes()), Access::Public)
}

/// Everything that counts against the cap.
pub(crate) fn all_files(disk: &dyn Disk, paths: &Paths) -> Result<Vec<(PathBuf, Entry)>, StoreError> {
    let mut files = Vec::new();
    // Not a walk: a mount point has a `lost+found` that only root may list.
    for dir in [paths.data.clone(), paths.floor.clone()].into_iter().chain(paths.subdirs()) {
        let entries = if_present(disk.list(&dir)).map_err(cannot("list", &dir))?;
        files.extend(entries.into_iter().flatten().map(|entry| (dir.join(&entry.name), entry)));
    }
    Ok(files)
}

/// The fleet's first root, unless the marker is missing or damaged.
pub(crate) fn read_marker(disk: &dyn Disk, paths: &Paths) -> Result<Option<Statement>, StoreError> {
    Ok(match sealed::read(disk, &paths.marker())? {
        Sealed::Intact(body) => Some(sealed::decode(&body, &paths.marker())?),
        _ => None,
    })
}

/// The data directory's copy of the roots, unless it is missing or damaged.
pub(crate) fn read_roots(disk: &dyn Disk, paths: &Paths) -> Option<Trust> {
    let Ok(Sealed::Intact(body)) = sealed::read(disk, &paths.roots()) else { return None };
    Trust::from_roots(postcard::from_bytes::<Vec<Statement>>(&body).ok()?).ok()
}

/// Brings that copy up to date. A failure loses nothing while the floor stands, and each start tries again.
pub(crate) fn copy_roots(disk: &dyn Disk, paths: &Paths, trust: &Trust) {
    if trust.epoch() > read_roots(disk, paths).map_or(1, |kept| kept.epoch())
        && let Ok(body) = postcard::to_stdvec(trust.roots())
    {
        let _ = disk.replace(&paths.roots(), sealed::seal(&body), Access::Public);
    }
}

/// Makes and locks a directory that had no room when the store was opened, or has been away. If the file `foreign` is
/// there, another process got there first, and this one knows nothing of what it left.
pub(crate) fn lock_late(
    disk: &dyn Disk,
    dir: &Path,
    foreign: Option<&Path>,
    held: &mut Option<Lock>,
) -> io::Result<()> {
    if held.is_some() {
        return Ok(());
    }
    let lock = lock_dir(disk, dir)?;
    if let Some(path) = foreign
        && if_present(disk.read_range(path, 0..0))?.is_some()
    {
        return Err(io::Error::other(format!("another process has set up {}; restart this one", dir.display())));
    }
    *held = Some(lock);
    Ok(())
}

/// Anyone who may read a directory can lock it, so a private file in it decides. The directory's own lock
/// decides where that file is missing, as it may be on a full or read-only disk.
fn lock_dir(disk: &dyn Disk, dir: &Path) -> Result<Lock, StoreError> {
    let public = match disk.lock(dir, Wait::No) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            disk.create_dir_all(dir, Access::Public).map_err(cannot("create", dir))?;
            disk.lock(dir, Wait::No)
        }
        other => other,
    };
    let file = dir.join("lock");
    let private = match disk.lock(&file, Wait::No) {
        Err(error) if error.kind() == ErrorKind::NotFound && public.is_ok() => {
            disk.write(&file, Bytes::new(), Access::Private).and_then(|()| disk.lock(&file, Wait::No))
        }
        other => other,
    };
    let lock = match private {
        Ok(private) => Ok(Lock::new((private, public.ok()))),
        Err(held) if held.kind() == ErrorKind::WouldBlock => Err(held),
        Err(_) => public,
    };
    lock.map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => StoreError::InUse { dir: dir.into() },
        _ => cannot("lock", dir)(error),
    })
}
