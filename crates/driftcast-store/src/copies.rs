//! The floor's two files, and whether they can be believed.
//!
//! An old floor is as intact as the newest, so each file ends in an [`Origin`] that says how it was made. The oldest files
//! have none.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::backups;
use crate::disk::{Access, Disk, Inode, Unsynced, if_present, temp_path};
use crate::error::{StoreError, cannot};
use crate::floor::FloorRecord;
use crate::meter::Meter;
use crate::paths::Paths;
use crate::sealed::{self, Sealed, patiently};

/// Earlier releases put a file of this name in the data while they used a floor on a bare mount point. They put another
/// in that floor, named after the first one's identity.
const STAND_IN: &str = "stand-in";

/// Why a floor that is intact gives only minimums: the device may have had later versions than it lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disbelief {
    /// Its files are not those that the device wrote.
    Copied,
    /// A daemon began it in what may be a bare mount point, which the real floor may have covered since.
    Makeshift,
}

impl Disbelief {
    /// What is wrong with the floor in `paths`, and what ends it.
    pub fn explain(self, paths: &Paths) -> String {
        let (floor, data) = (paths.floor.display(), paths.data.display());
        let (cause, when) = match self {
            Self::Copied => ("is a copy, as after a restore", ""),
            Self::Makeshift => {
                ("was made without `device init`, as when its storage is not mounted", "after each start ")
            }
        };
        format!(
            "the floor in {floor} {cause}, so {when}this device activates only what a fresh heartbeat or release vouches \
             for. To end that, stop the daemon and run `driftcast device adopt {data} --floor {floor}`: with \
             --never-restored if this is the device's newest floor and in its right place, or else with a --parcel \
             from the issuer and from each delegate"
        )
    }
}

/// Why the next start will withdraw every bundle.
#[derive(Clone, Copy)]
pub(crate) enum FloorTrouble {
    Disbelieved(Disbelief),
    /// Neither file is intact.
    Lost,
}

impl FloorTrouble {
    /// The trouble with files that have just been made in this way.
    pub fn after(making: Making) -> Option<Self> {
        (making == Making::Makeshift).then_some(Self::Disbelieved(Disbelief::Makeshift))
    }

    pub fn explain(self, paths: &Paths) -> String {
        match self {
            Self::Disbelieved(disbelief) => disbelief.explain(paths),
            Self::Lost => format!(
                "the floor in {} is gone and has not been written again, so the next start will withdraw every bundle; \
                 mount its storage",
                paths.floor.display()
            ),
        }
    }
}

/// How the next files of a floor are to be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Making {
    /// It is in its right place, and only these very files count.
    Bound,
    /// Any copy of the files counts, and is bound when it is first opened.
    Image,
    /// See [`Disbelief::Makeshift`].
    Makeshift,
}

/// What follows the record in each file. If there is a [`FloorRecord::complete_since`], an unused number and that date
/// come last.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Origin {
    Makeshift,
    /// The file's own inode, unless this is an image or a simulated disk.
    Placed(Option<Inode>),
}

impl Making {
    /// How a daemon makes a floor where it finds none.
    pub fn first(disk: &dyn Disk, paths: &Paths) -> Self {
        if disk.is_top_of_file_system(&paths.floor) { Self::Bound } else { Self::Makeshift }
    }

    /// How the next files are made, given those that they replace, if these were made as `self` when last seen.
    pub fn next(self, disk: &dyn Disk, paths: &Paths) -> Self {
        let mut next = None;
        for path in paths.floor_copies() {
            match File::read(disk, paths, &path) {
                Ok(File::Intact(file)) => return file.making,
                Ok(File::Missing) => {}
                _ => next = Some(self),
            }
        }
        next.unwrap_or_else(|| Self::first(disk, paths))
    }

    fn origin(self, disk: &dyn Disk, path: &Path) -> io::Result<Origin> {
        Ok(match self {
            Self::Bound => Origin::Placed(disk.inode(path)?),
            Self::Image => Origin::Placed(None),
            Self::Makeshift => Origin::Makeshift,
        })
    }
}

/// What the two files hold.
#[derive(Default)]
pub(crate) struct Found {
    /// As they were written. One that is disbelieved is left out if the other is not.
    pub copies: [Option<FloorRecord>; 2],
    pub disbelief: Option<Disbelief>,
    /// How files that replace these are made, if one is intact.
    pub making: Option<Making>,
    /// Whether each intact file has the origin that this program would give it.
    pub has_origin: bool,
    /// Whether they were made for an [image](Making::Image), and have not been bound to a device since.
    pub is_image: bool,
    /// Whether there is a file at all, even a damaged one.
    pub any_file: bool,
    /// Whether the second file is what a power cut leaves of the first one's twin before its sync.
    pub is_second_unfinished: bool,
}

/// One intact file.
struct Intact {
    record: FloorRecord,
    disbelief: Option<Disbelief>,
    making: Making,
    has_origin: bool,
    is_image: bool,
    /// Whether the device has marked it as older than a later floor.
    is_replaced: bool,
}

/// What one of the two paths holds.
enum File {
    Missing,
    Damaged,
    Unreadable(StoreError),
    Intact(Intact),
}

impl File {
    fn read(disk: &dyn Disk, paths: &Paths, path: &Path) -> Result<Self, StoreError> {
        // A daemon may replace the file between any two looks at it.
        let earlier_inode = disk.inode(path).ok().flatten();
        let (body, is_replaced) = match sealed::read(disk, path)? {
            Sealed::Missing => return Ok(Self::Missing),
            Sealed::Damaged => match backups::read_replaced(disk, path) {
                Some(body) => (body, true),
                None => return Ok(Self::Damaged),
            },
            Sealed::Unreadable(cause) => return Ok(Self::Unreadable(cannot("read", path)(cause))),
            Sealed::Intact(body) => (body, false),
        };
        let decoded = decode(&body).ok_or_else(|| StoreError::UnknownContents { path: path.into() })?;
        Ok(match patiently(|| judge(disk, paths, path, &decoded, earlier_inode)) {
            Ok(file) if is_replaced => Self::Intact(Intact {
                disbelief: file.disbelief.max(Some(Disbelief::Copied)),
                has_origin: false,
                is_replaced,
                ..file
            }),
            Ok(file) => Self::Intact(file),
            Err(cause) => Self::Unreadable(cannot("examine", path)(cause)),
        })
    }
}

impl Found {
    pub fn read(disk: &dyn Disk, paths: &Paths) -> Result<Self, StoreError> {
        let (mut files, mut any_file, mut failure) = ([None, None], false, None);
        for (file, path) in files.iter_mut().zip(paths.floor_copies()) {
            match File::read(disk, paths, &path)? {
                File::Missing => continue,
                File::Damaged => {}
                File::Unreadable(error) => failure = Some(error),
                File::Intact(intact) => *file = Some(intact),
            }
            any_file = true;
        }
        let is_second_unfinished = matches!(&files, [Some(first), None] if is_second_unfinished(disk, paths, first));
        // The floor may be intact, behind a permission or a failing cable: never replace it.
        if let (Some(error), [None, None]) = (failure, &files) {
            return Err(error);
        }
        // The twin of a marked file may have been lost before it could be marked too.
        if let [Some(a), Some(b)] = &mut files
            && (a.is_replaced || b.is_replaced)
            && a.record == b.record
        {
            a.disbelief = a.disbelief.max(b.disbelief);
            b.disbelief = a.disbelief;
        }
        // A power cut can leave the old file beside the one that was written to end the disbelief.
        if files.iter().flatten().any(|file| file.disbelief.is_none()) {
            files = files.map(|file| file.filter(|file| file.disbelief.is_none()));
        }
        let intact = || files.iter().flatten();
        Ok(Self {
            disbelief: intact().filter_map(|file| file.disbelief).max(),
            making: intact().next().map(|file| file.making),
            has_origin: intact().all(|file| file.has_origin),
            is_image: intact().any(|file| file.is_image),
            copies: files.map(|file| Some(file?.record)),
            any_file,
            is_second_unfinished,
        })
    }

    /// The higher of the copies in every respect, or `None` if the floor is lost.
    pub fn merged(&self) -> Option<FloorRecord> {
        self.copies.iter().flatten().cloned().reduce(FloorRecord::merge)
    }

    /// Whether writing `floor` would change nothing.
    pub fn is_current(&self, floor: &FloorRecord) -> bool {
        self.has_origin && self.copies.iter().all(|copy| copy.as_ref() == Some(floor))
    }
}

fn judge(
    disk: &dyn Disk,
    paths: &Paths,
    path: &Path,
    Body { record, origin, .. }: &Body,
    earlier_inode: Option<Inode>,
) -> io::Result<Intact> {
    let (disbelief, making, has_origin) = match origin {
        Some(Origin::Makeshift) => (Some(Disbelief::Makeshift), Making::Makeshift, true),
        Some(Origin::Placed(None)) => (None, Making::Bound, disk.inode(path)?.is_none()),
        Some(Origin::Placed(Some(Inode::Unnumbered)))
            if backups::is_witness_restored(disk, paths, &record.to_bytes()?) =>
        {
            (Some(Disbelief::Copied), Making::Bound, false)
        }
        Some(Origin::Placed(Some(made))) => {
            let is_original = earlier_inode.is_some_and(|inode| made.may_be(inode))
                || disk.inode(path)?.is_none_or(|inode| made.may_be(inode));
            ((!is_original).then_some(Disbelief::Copied), Making::Bound, is_original)
        }
        None => match is_stand_in_current(disk, paths)? {
            Some(is_current) => ((!is_current).then_some(Disbelief::Makeshift), Making::Makeshift, false),
            None => (None, Making::Bound, false),
        },
    };
    let is_image = matches!(origin, Some(Origin::Placed(None))) && !has_origin;
    Ok(Intact { record: record.clone(), disbelief, making, has_origin, is_image, is_replaced: false })
}

/// If an earlier release marked the floor as lying on a bare mount point: whether that release would still believe it.
fn is_stand_in_current(disk: &dyn Disk, paths: &Paths) -> io::Result<Option<bool>> {
    let entries = disk.list(&paths.floor)?;
    let Some(named) = entries.iter().find_map(|entry| entry.name.strip_prefix(STAND_IN)?.strip_prefix('@')) else {
        return Ok(None);
    };
    Ok(Some(if_present(disk.identity(&paths.data.join(STAND_IN)))?.flatten().as_deref() == Some(named)))
}

/// Bytes that have not been written yet read as zeros, or not at all.
fn is_second_unfinished(disk: &dyn Disk, paths: &Paths, first: &Intact) -> bool {
    let [first_path, path] = paths.floor_copies();
    let whole = match first.has_origin {
        true => encode(disk, &path, &first.record, first.making),
        false => disk.read(&first_path),
    };
    whole.ok().zip(disk.read(&path).ok()).is_some_and(|(whole, file)| {
        file.len() <= whole.len() && file.iter().zip(&whole).all(|(byte, right)| byte == right || *byte == 0)
    })
}

/// The bytes for the file at `path`, which must exist.
fn encode(disk: &dyn Disk, path: &Path, record: &FloorRecord, making: Making) -> io::Result<Bytes> {
    let body = postcard::to_extend(&making.origin(disk, path)?, record.to_bytes()?);
    let body = match record.complete_since {
        None => body,
        Some(date) => body.and_then(|body| postcard::to_extend(&(0_u64, date), body)),
    };
    Ok(sealed::seal(&body.map_err(io::Error::other)?))
}

struct Body {
    record: FloorRecord,
    /// `None` if an earlier release wrote the file.
    origin: Option<Origin>,
}

fn decode(body: &[u8]) -> Option<Body> {
    let (mut record, rest) = FloorRecord::take_from(body)?;
    if rest.is_empty() {
        return Some(Body { record, origin: None });
    }
    let (origin, rest) = postcard::take_from_bytes(rest).ok()?;
    record.complete_since = postcard::from_bytes::<(u64, _)>(rest).ok().map(|(_, date)| date);
    Some(Body { record, origin: Some(origin) })
}

fn read_body(disk: &dyn Disk, path: &Path) -> Option<Body> {
    decode(&sealed::unseal(&disk.read(path).ok()?)?.1)
}

impl FloorRecord {
    /// Replaces both copies durably. After a failure each is whole, and either old or new.
    pub fn save(&self, disk: &dyn Disk, paths: &Paths, making: Making) -> io::Result<()> {
        self.replace_copies(disk, paths, making, |temps| temps.iter().try_for_each(|temp| disk.sync_file(temp)))
    }

    /// As [`Self::save`], with one sync fewer. Until the second copy's sync a power cut may damage that copy, but
    /// cannot leave it older than the first. The `staged` bundle is made durable in the same wait as the first copy's bytes.
    pub fn save_for_activation(
        &self,
        disk: &Meter,
        paths: &Paths,
        making: Making,
        staged: &[Unsynced<'_>],
    ) -> io::Result<()> {
        self.replace_copies(disk, paths, making, |[first, _]| {
            disk.sync_together(&[staged, &[Unsynced::File(first)]].concat())
        })?;
        disk.defer_sync(&paths.floor_copies()[1]);
        Ok(())
    }

    /// `sync` is given the two new files, before either has its name.
    fn replace_copies(
        &self,
        disk: &dyn Disk,
        paths: &Paths,
        making: Making,
        sync: impl FnOnce(&[PathBuf; 2]) -> io::Result<()>,
    ) -> io::Result<()> {
        let copies = paths.floor_copies();
        let temps = copies.each_ref().map(|path| temp_path(path));
        // Both are written before either is moved, so a full disk fails before anything changes. Each is a new file,
        // so that a backup which is written over it in place names another inode.
        let written = temps.iter().try_for_each(|temp| {
            disk.write(temp, Bytes::new(), Access::Public)?;
            disk.append(temp, encode(disk, temp, self, making)?)
        });
        let move_in = |path: &PathBuf| {
            if is_worth_marking(disk, path) {
                backups::hold(disk, path);
            }
            disk.rename(&temp_path(path), path)?;
            // FAT keeps a file's first cluster with its name, so only a sync of the file makes that rename durable.
            if disk.inode(path)? == Some(Inode::Unnumbered) { disk.sync_file(path) } else { Ok(()) }
        };
        let moved = written.and_then(|()| sync(&temps)).and_then(|()| copies.iter().try_for_each(move_in));
        if moved.is_err() {
            temps.iter().for_each(|temp| drop(disk.remove(temp)));
        }
        moved?;
        disk.sync_dir(&paths.floor)?;
        // The floor is durable by now, so a failure of the rest must not take it back.
        if making == Making::Bound && matches!(disk.inode(&copies[0]), Ok(Some(Inode::Unnumbered))) {
            let _ = self.to_bytes().and_then(|record| backups::write_witness(disk, paths, &record));
        }
        self.mark_older(disk, paths);
        Ok(())
    }

    /// Marks the files of earlier floors that backups still name. Both copies must hold this one.
    pub fn mark_older(&self, disk: &dyn Disk, paths: &Paths) {
        if let Ok(Some(_)) = disk.link_count(&paths.floor)
            && let Ok(record) = self.to_bytes()
        {
            backups::mark_held(disk, &paths.floor, |body| decode(body).is_some_and(|held| held.record == *self));
            backups::mark_older_witnesses(disk, paths, &record);
        }
    }
}

/// An image's files may be linked into many new devices, and must stay as they are for the others.
fn is_worth_marking(disk: &dyn Disk, path: &Path) -> bool {
    let origin = || read_body(disk, path)?.origin;
    matches!(disk.link_count(path), Ok(Some(_))) && !matches!(origin(), Some(Origin::Placed(None)))
}
