//! Reads the cache for the node: at a start, and later whatever could not be read then or has come back with its disk.
//!
//! The node removes the files that none of its releases name. So it is not given those of a release that cannot be read.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use driftcast_format::payload::PayloadId;
use driftcast_format::statement::{Release, Statement, Trust};
use driftcast_format::storage::{Cached, Key, Recovered};

use crate::disk::{Disk, Entry, if_present, parent};
use crate::floor::FloorRecord;
use crate::locked;
use crate::paths::{Paths, key_of, unread_notes_number};
use crate::patience::Patience;
use crate::sealed::patiently;
use crate::store::{GIVEN_UP, SPARE_CLOCK, Store};

/// What the node has learnt and cannot fetch again. These files are written durably, and never replaced unread.
pub(crate) const NOTES: [Key; 2] = [Key::Notes, Key::Heard];
/// A bad disk may leave one more such file at each start.
const KEPT_UNREAD_NOTES: u32 = 8;

/// The files of the cache that the node is not given.
#[derive(Default)]
pub(crate) struct Rest {
    /// Files that are of no more use.
    pub unsound: Vec<PathBuf>,
    /// What cannot be read now, and what may belong to it.
    pub unread: Vec<PathBuf>,
}

impl Store {
    /// What the node has not been given and can have now.
    pub(crate) fn read_unclaimed(&self) -> Option<Cached> {
        let state = locked(&self.state);
        let files = Some(self.disk.take_unclaimed()).filter(|files| !files.is_empty())?;
        let trust = state.floor.trust()?;
        let (notes, others) = files.into_iter().partition(|path| self.holds_notes(path));
        let (mut cached, mut rest) = read_objects(&self.disk, &trust, &state.floor, others, &Patience::default());
        for path in notes {
            let Ok(read) = patiently(|| self.disk.read_if_present(&path)) else {
                rest.unread.push(path);
                continue;
            };
            cached.notes.extend(read);
            rest.unsound.extend(is_unread_notes(&path).then_some(path));
        }
        cached.has_more = !rest.unread.is_empty();
        rest.unsound.iter().for_each(|path| drop(self.disk.remove(path)));
        self.disk.set_aside(rest.unread);
        Some(cached)
    }

    fn holds_notes(&self, path: &Path) -> bool {
        is_unread_notes(path) || NOTES.iter().any(|key| path == self.paths.cached(key))
    }

    /// Moves notes that the node has not been given out of the way of newer ones.
    pub(crate) fn spare_unread_notes(&self, notes: &Path) -> io::Result<()> {
        if self.disk.is_set_aside(notes)
            && let Some(vacant) = (0..KEPT_UNREAD_NOTES)
                .map(|number| self.paths.unread_notes(number))
                .find(|path| self.disk.len_bytes(path).is_none())
            && if_present(self.disk.rename(notes, &vacant))?.is_some()
        {
            self.disk.set_aside([vacant]);
        }
        Ok(())
    }
}

fn is_unread_notes(path: &Path) -> bool {
    path.file_name().and_then(|name| unread_notes_number(name.to_str()?)).is_some()
}

/// Everything but the active bundles.
pub(crate) fn read_cache(
    disk: &dyn Disk,
    paths: &Paths,
    trust: Trust,
    floor: &FloorRecord,
    files: &[(PathBuf, Entry)],
    patience: &Patience,
) -> (Recovered, Rest) {
    let cache_dir = paths.cache_dir();
    let files = files.iter().map(|(path, _)| path.clone()).filter(|path| parent(path) == cache_dir);
    let (unread_notes, files): (Vec<_>, Vec<_>) = files.partition(|path| is_unread_notes(path));
    // The beam brings it all again within minutes, so a file that cannot be read now is not kept for later.
    let fountain = files.iter().find(|path| **path == paths.cached(&Key::Fountain));
    let fountain = fountain.and_then(|path| patience.read(|| disk.read_if_present(path)).ok().flatten());
    let (Cached { releases, payloads, journals, .. }, mut rest) = read_objects(disk, &trust, floor, files, patience);
    rest.unread.extend(unread_notes);
    let [notes, heard] = NOTES.map(|key| {
        let path = paths.cached(&key);
        patience.read(|| disk.read_if_present(&path)).inspect_err(|_| rest.unread.push(path)).ok().flatten()
    });
    let has_more = !rest.unread.is_empty();
    let [spare_clock, given_up] =
        [SPARE_CLOCK, GIVEN_UP].map(|name| patiently(|| disk.read_if_present(&paths.floor.join(name))).ok().flatten());
    let floor = floor.to_floor(&trust);
    (
        Recovered {
            floor,
            releases,
            payloads,
            journals,
            has_more,
            notes,
            heard,
            fountain,
            spare_clock,
            given_up,
            ..Recovered::enrolled(trust)
        },
        rest,
    )
}

/// `files` must be sorted.
fn read_objects(
    disk: &dyn Disk,
    trust: &Trust,
    floor: &FloorRecord,
    files: Vec<PathBuf>,
    patience: &Patience,
) -> (Cached, Rest) {
    let (mut cached, mut rest) = (Cached::default(), Rest::default());
    let files: Vec<_> =
        files.into_iter().filter_map(|path| Some((key_of(path.file_name()?.to_str()?)?, path))).collect();
    for (key, path) in &files {
        let Key::Release(class, version) = key else { continue };
        let verify = |bytes: Bytes| trust.verify_release(&Statement::from_bytes(&bytes).ok()?).ok()?.at(*version);
        match patience.read(|| disk.read_if_present(path)).map(|bytes| bytes.and_then(verify)) {
            Ok(Some(release)) if release.class == *class => cached.releases.push(release.general()),
            // The floor has its own release.
            Err(_) if floor.mark(class).is_none_or(|mark| mark.version != *version) => rest.unread.push(path.clone()),
            _ => rest.unsound.push(path.clone()),
        }
    }
    let named =
        (!rest.unread.is_empty()).then(|| payloads_of(cached.releases.iter().cloned().chain(floor.releases(trust))));
    let may_be_unreads = |id| named.as_ref().is_some_and(|named| !named.contains(&id));
    for (key, path) in files {
        match key {
            Key::Payload(id) | Key::MerkleCap(id) | Key::Journal(id) if may_be_unreads(id) => rest.unread.push(path),
            // A payload's files sort next to each other.
            Key::Payload(id) | Key::MerkleCap(id) if cached.payloads.last() != Some(&id) => cached.payloads.push(id),
            Key::Journal(id) => {
                let open = || -> io::Result<_> {
                    let file = if_present(disk.open(&path))?.unwrap_or_default();
                    file.slice(0..1).to_bytes().map(|_| file)
                };
                match patience.read(open) {
                    Ok(file) => cached.journals.push((id, patience.blob(file))),
                    Err(_) => rest.unread.push(path),
                }
            }
            _ => {}
        }
    }
    (cached, rest)
}

fn payloads_of(releases: impl Iterator<Item = Release>) -> Vec<PayloadId> {
    releases.flat_map(|release| release.all_payloads().map(|spec| spec.id).collect::<Vec<_>>()).collect()
}
