//! Keeps a full disk from being filled again every few seconds with a file that it has refused, which wears flash.
//!
//! A disk may take more than it reports. So a try is left out only if one of about its length has failed in as much room.

use std::collections::BTreeMap;

use super::{Assembled, Done, Installed, Job, Outcome, Sealed, Task};
use crate::payload::PayloadId;
use crate::statement::Release;
use crate::storage::{Storage, StorageError};
use crate::{ClassId, Uptime, Version};

/// A refusal may have had a cause that the free room does not show, so it counts for only this long.
const REMEMBERED_US: u64 = 3_600_000_000;
/// A refusal of urgent work counts for only this long, since such work is worth some wear of the flash.
const URGENT_REMEMBERED_US: u64 = 60_000_000;
/// Room that was freed for a release is kept for it this long at most, in case it fails or is superseded.
const KEPT_US: u64 = 60_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum File {
    Journal(PayloadId),
    Payload(PayloadId),
    /// Another release of the class may need less room, or none if it has the active bytes.
    Bundle(ClassId, Version),
}

/// The files that the disk has had no room for.
#[derive(Default)]
pub struct VainWrites {
    refusals: BTreeMap<File, Refusal>,
    /// The files for which room has been freed, the bundle first, and until when no other routine file may take it.
    heirs: Option<(Vec<File>, Uptime)>,
}

struct Refusal {
    at: Uptime,
    shortage: Shortage,
}

/// A try for which the disk reported too little room.
#[derive(Clone, Copy)]
struct Shortage {
    free_bytes: u64,
    len: u64,
}

impl Shortage {
    /// It rules out no try.
    const NONE: Self = Self { free_bytes: 0, len: u64::MAX };

    /// Each try of a journal has other symbols, and so a slightly different length, which is no reason to expect more.
    fn rules_out(self, next: Self) -> bool {
        next.free_bytes <= self.free_bytes && next.len >= self.len - self.len / 8
    }
}

/// A job's part in writing a file.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    file: File,
    /// As in the file's [`Refusal`], if it has one.
    shortage: Option<Shortage>,
    /// Whether the free room is kept for another release.
    is_barred: bool,
}

impl VainWrites {
    pub fn warn(&self, job: &mut Job) {
        let is_barred =
            |file| !job.load.is_urgent && self.heirs.as_ref().is_some_and(|(heirs, _)| !heirs.contains(&file));
        let shortage = |file| self.refusals.get(&file).map(|refusal| refusal.shortage);
        job.attempt =
            job.task.file().map(|file| Attempt { file, shortage: shortage(file), is_barred: is_barred(file) });
    }

    /// Keeps the free room for `release` until it is active. Says whether it did, since only one can be sure of it.
    pub fn keep_room_for(&mut self, now: Uptime, release: &Release) -> bool {
        let payloads = release.whole().flat_map(|spec| [File::Journal(spec.id), File::Payload(spec.id)]);
        let files = [File::Bundle(release.class.id(), release.version)].into_iter().chain(payloads);
        self.heirs.is_none().then(|| self.heirs = Some((files.collect(), now + KEPT_US))).is_some()
    }

    pub fn note(&mut self, now: Uptime, done: &Done) {
        let Some(Attempt { file, shortage, .. }) = done.attempt else { return };
        let is_active = matches!(done.outcome, Outcome::Installed(_, Installed::Active));
        self.heirs.take_if(|(heirs, until)| *until <= now || (is_active && heirs[0] == file));
        if let Some((refusal, shortage)) = self.refusals.get_mut(&file).zip(shortage) {
            refusal.shortage = shortage;
        }
        match &done.outcome {
            Outcome::Journaled { result: Err(StorageError::NoRoom(_)), .. }
            | Outcome::Sealed { result: Sealed::Refused(StorageError::NoRoom(_)), .. }
            | Outcome::Assembled(_, Assembled::NoScratch(StorageError::NoRoom(_)))
            | Outcome::Installed(_, Installed::Refused(StorageError::NoRoom(_))) => {
                self.refusals.entry(file).or_insert(Refusal { at: now, shortage: Shortage::NONE });
            }
            Outcome::Sealed { result: Sealed::Unfinished(_), .. }
            | Outcome::Assembled(..)
            | Outcome::Installed(_, Installed::Unfinished(_)) => {}
            _ => drop(self.refusals.remove(&file)),
        }
        let urgent = done.load.is_urgent.then_some(file);
        let remembered_us = |file: &File| if urgent == Some(*file) { URGENT_REMEMBERED_US } else { REMEMBERED_US };
        self.refusals.retain(|file, refusal| now.since(refusal.at) < remembered_us(file));
    }
}

impl Attempt {
    /// Fails if `task` would begin the file in vain.
    pub fn begin(&mut self, task: &Task, storage: &dyn Storage) -> Result<(), StorageError> {
        if self.is_barred && task.room_to_begin().is_some() {
            return Err(StorageError::NoRoom("the disk's last room is kept for another release".into()));
        }
        let Some((failed, len)) = self.shortage.as_mut().zip(task.room_to_begin()) else { return Ok(()) };
        match storage.free_bytes().filter(|free_bytes| *free_bytes < len).map(|free_bytes| Shortage { free_bytes, len })
        {
            Some(next) if failed.rules_out(next) => {
                return Err(StorageError::NoRoom(format!("the disk has no room for {len} bytes")));
            }
            Some(next) => *failed = next,
            None => {}
        }
        Ok(())
    }
}

impl Task {
    fn file(&self) -> Option<File> {
        match self {
            Self::Journal { spec, .. } => Some(File::Journal(spec.id)),
            Self::Seal(seal) => Some(File::Payload(seal.spec.id)),
            Self::Recompress(_) => None,
            _ => self.release().map(|release| File::Bundle(release.class.id(), release.version)),
        }
    }

    /// The room that its whole file takes, if this is the first job that writes for it.
    fn room_to_begin(&self) -> Option<u64> {
        match self {
            Self::Journal { bytes, afresh: false, .. } => Some(bytes.len() as u64),
            Self::Seal(seal) if !seal.has_begun() => Some(seal.spec.len),
            Self::Assemble(job) if job.need.scratch_bytes > 0 && !job.recipe.spares_scratch => {
                Some(job.need.scratch_bytes + job.release.len)
            }
            Self::Stage(stage) if !stage.has_begun() => Some(stage.release.len),
            Self::Activate(bundle) => Some(bundle.bytes().len() as u64),
            _ => None,
        }
    }

    /// What comes of it if the disk refuses its write.
    pub(super) fn refuse(self, error: StorageError) -> Outcome {
        match self {
            Self::Journal { spec, began, .. } => Outcome::Journaled { id: spec.id, began, result: Err(error) },
            Self::Seal(seal) => {
                Outcome::Sealed { spec: seal.spec, was_adopted: seal.was_adopted, result: Sealed::Refused(error) }
            }
            _ => {
                self.release().map_or(Outcome::Nothing, |it| Outcome::Installed(it.clone(), Installed::Refused(error)))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_more_room_or_a_much_shorter_write_is_worth_another_try() {
        let failed = Shortage { free_bytes: 892_928, len: 1_000_780 };
        assert!(!Shortage::NONE.rules_out(failed));
        assert!(failed.rules_out(Shortage { len: 1_000_764, ..failed }));
        assert!(!failed.rules_out(Shortage { free_bytes: 897_024, ..failed }));
        assert!(!Shortage { len: 3_000_001, ..failed }.rules_out(failed));
    }
}
