//! The retirements that removed nothing, because the device was outside every stage of a class's first rollout.
//!
//! Such a rollout has a retirement as its general release, and so has its halt. The floor keeps only the last release, so
//! it cannot tell a device that never had the bundle from one that has left the stage. See `journal/none-yet.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

use driftcast_format::statement::Release;
use driftcast_format::{ClassName, Timestamp, Version};

use crate::disk::{Access, Disk};
use crate::floor::FloorRecord;
use crate::paths::Paths;
use crate::sealed::{self, Sealed};

/// A clock that is less than this behind the issuer's counts as right.
const SKEW_MS: i64 = 60_000;

fn path(paths: &Paths) -> PathBuf {
    paths.floor.join("none-yet")
}

fn enrolment_path(paths: &Paths) -> PathBuf {
    paths.floor.join("enrolled")
}

/// Notes that the floor begins now. A device that was wiped may have had any bundle until then.
pub(crate) fn note_enrolment(disk: &dyn Disk, paths: &Paths) -> io::Result<()> {
    let Some(now) = disk.now() else { return Ok(()) };
    let body = postcard::to_stdvec(&now).map_err(io::Error::other)?;
    disk.replace(&enrolment_path(paths), sealed::seal(&body), Access::Public)
}

/// Whether the floor may have begun after the rollout that `release` belongs to. An old trust file does not show that.
fn may_be_enrolled_after(disk: &dyn Disk, paths: &Paths, release: &Release) -> bool {
    let began = release.lineage.rollout_began(release.issued);
    // A clock that has run on since, and is slow now, may have been slow then.
    let is_slow = |enrolled: Timestamp| {
        disk.now().is_some_and(|now| now >= enrolled && now.unix_ms() + SKEW_MS < release.issued.unix_ms())
    };
    // The clock and the release agree better with each other than with such a time, so the clock was fast then.
    let is_yet_to_come = |enrolled: Timestamp| {
        disk.now()
            .is_some_and(|now| enrolled.0.saturating_sub(now.max(release.issued).0) > now.0.abs_diff(release.issued.0))
    };
    match sealed::read(disk, &enrolment_path(paths)) {
        Ok(Sealed::Missing) => false,
        Ok(Sealed::Intact(body)) => {
            !postcard::from_bytes(&body).is_ok_and(|it: Timestamp| (it <= began && !is_slow(it)) || is_yet_to_come(it))
        }
        _ => true,
    }
}

/// Each retirement, with whether the floor is older than the class, and so would show any bundle that the device had.
fn read(disk: &dyn Disk, paths: &Paths) -> BTreeMap<(ClassName, Version), bool> {
    let Ok(Sealed::Intact(body)) = sealed::read(disk, &path(paths)) else { return BTreeMap::new() };
    postcard::from_bytes(&body).unwrap_or_default()
}

/// The retirements that have removed no bundle here. Any other must count as a removal, so a file that cannot be read
/// gives none.
pub fn saved_none_yet(disk: &dyn Disk, paths: &Paths) -> BTreeSet<(ClassName, Version)> {
    read(disk, paths).into_keys().collect()
}

/// Lists `release` if it is such a retirement. Call it before `floor` is raised, so that no crash parts the two.
pub(crate) fn note(disk: &dyn Disk, paths: &Paths, floor: &FloorRecord, release: &Release) -> io::Result<()> {
    if !release.retires {
        return Ok(());
    }
    let (class, mut listed) = (&release.class, read(disk, paths));
    let (last, has_stage) = (floor.mark(class), release.staged().is_some());
    // An earlier issuer does not say that a rollout is the first, so then only a device with its floor can tell.
    let is_first = release.lineage.is_none_yet || (floor.enrolled && has_stage);
    let is_sure = match (last, floor.bound(class)) {
        // The issuer has retired the class itself.
        (Some(last), _) if last.is_none_yet() && !is_first => None,
        (Some(last), _) => listed.get(&(class.clone(), last.version)).copied(),
        (None, Some(minimum)) => (is_first && floor.enrolled && minimum.retires()).then_some(false),
        (None, None) => is_first.then(|| floor.enrolled && !may_be_enrolled_after(disk, paths, release)),
    };
    // A device that is not sure may have been a pilot, whose programs must hear of a halt.
    let Some(is_sure) = is_sure.filter(|is_sure| *is_sure || has_stage) else { return Ok(()) };
    listed.retain(|(other, version), _| other != class || last.is_some_and(|last| last.version == *version));
    listed.insert((class.clone(), release.version), is_sure);
    let body = postcard::to_stdvec(&listed).map_err(io::Error::other)?;
    disk.replace(&path(paths), sealed::seal(&body), Access::Public)
}
