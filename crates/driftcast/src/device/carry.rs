//! `device import`: bundles carried by hand, whether or not the daemon runs. No parcel is held in memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::ClassName;
use driftcast_core::node::{ClassState, ClassStatus, ImportReport, RolloutState, Status};
use driftcast_core::parcel::OpenParcel;
use driftcast_core::statement::{Kind, Release, ReleaseBody};
use driftcast_store::{Paths, RealDisk, Store, inspect, settle};

use super::owner::{MakesFloor, as_owner};
use super::place::{has_entries, has_floor, last_config, refuse_damaged_settings};
use super::rollout_text::sentence;
use super::{CarryArgs, Place};
use crate::daemon::control::{self, Request};
use crate::daemon::{Clock, memory_limit_bytes, start_node};
use crate::services::checks::{CheckArgs, Checker};

pub const PATIENCE: Duration = Duration::from_secs(300);
/// A parcel from a pipe is copied to a temporary file, since it is read twice. This is four times the default cap.
const MAX_PIPED_BYTES: u64 = 1_000_000_000;

pub fn import(args: &CarryArgs) -> Result<()> {
    let named = || format!("cannot import {}", args.file.display());
    let file = File::open(&args.file).map_err(Into::into).and_then(seekable).with_context(named)?;
    let parcel = OpenParcel::read(RealDisk::blob(file.try_clone()?)?).with_context(named)?;
    let brought: BTreeMap<_, _> = releases(&parcel).into_iter().map(|it| (it.class.clone(), it)).collect();
    let (report, status) = take_all(&args.place, &file, &parcel, &brought).with_context(named)?;
    println!("{} statements were new, and {} were known or superseded", report.accepted, report.not_newer);
    // Only the disk can say what has happened. The node knows why something has not.
    let saved = args.place.inspect_running()?.state;
    let mut faults = Vec::new();
    for (name, class) in &status.classes {
        let is_missed = |release: &&ReleaseBody| {
            class.state != ClassState::Relaying && !saved.active.iter().any(|active| stands_for(active, release))
        };
        match brought.get(name).filter(is_missed) {
            Some(release) => {
                faults.push(format!(
                    "{name}: version {} is not active: {}",
                    release.version,
                    cause(release, class, &status)
                ));
            }
            None => println!("{name}: {}", outcome(class)),
        }
        if let Some(rollout) = &class.rollout {
            let is_brought = brought.get(name).is_some_and(|release| release.top_version() == rollout.version);
            let said = format!("{name}: {}", sentence(rollout));
            match rollout.state {
                RolloutState::Fetching | RolloutState::Rejected | RolloutState::Blocked if is_brought => {
                    faults.push(said)
                }
                _ => println!("{said}"),
            }
        }
    }
    let taken = last_config(&args.place.data).config.classes;
    let is_unknown =
        |name: &&_| !status.classes.contains_key(*name) && taken.as_ref().is_none_or(|all| all.contains(*name));
    faults.extend(brought.keys().filter(is_unknown).map(|name| format!("{name}: its release was not accepted")));
    if saved.trust.epoch() < status.epoch || (report.accepted > 0 && faults.is_empty() && brought.is_empty()) {
        faults.extend(status.storage_trouble.iter().map(|trouble| format!("the file's news is not saved: {trouble}")));
    } else if let Some(trouble) = status.storage_trouble.as_ref().filter(|_| faults.is_empty()) {
        eprintln!("warning: {trouble}");
    }
    if let Some(reason) = report.refused.first() {
        let hint = "is the file from before a rotation, or from another fleet?";
        faults.insert(0, format!("{} statements were refused; {hint} The first: {reason}", report.refused.len()));
    }
    ensure!(faults.is_empty(), "{}", faults.join("\n"));
    Ok(())
}

/// What a parcel's releases say, lowest version first. Nothing is verified.
pub fn releases(parcel: &OpenParcel) -> Vec<ReleaseBody> {
    let statements = parcel.statements.iter().filter(|statement| statement.head().kind == Kind::Release);
    let mut releases: Vec<_> = statements.filter_map(|statement| ReleaseBody::unverified(statement).ok()).collect();
    releases.sort_by_key(|release| release.version);
    releases
}

/// Whether `active` is `release`, or supersedes it.
fn stands_for(active: &Release, release: &ReleaseBody) -> bool {
    let is_same = (active.version, active.sha256) == (release.version, release.sha256);
    // A rotation signs an old decision again, with a higher version than a later decision may have.
    let is_later = active.version > release.version || active.decision() > release.decision();
    active.class == release.class && (is_same || is_later)
}

/// A node reads each payload at most once, and may want one only later: when it has found damage, or another class has
/// left room. So the parcel is offered again for as long as that helps. The report is that of the first time.
fn take_all(
    place: &Place,
    file: &File,
    parcel: &OpenParcel,
    brought: &BTreeMap<ClassName, ReleaseBody>,
) -> Result<(ImportReport, Status)> {
    let is_wanted = |(name, class): &(&ClassName, &ClassStatus)| {
        let is_behind = |it: &ReleaseBody| class.version < Some(it.version) && class.newest_version >= Some(it.version);
        let lacks_staged = class.rollout.iter().flat_map(|it| it.progress).any(|progress| !progress.is_complete());
        lacks_staged
            || matches!(
                class.state,
                ClassState::Fetching | ClassState::Recovering | ClassState::NoRoom | ClassState::Disputed
            ) && brought.get(*name).is_some_and(is_behind)
    };
    let (report, mut status) = take_in(place, file, parcel.clone())?;
    let mut wanted_before = usize::MAX;
    loop {
        let wanted = status.classes.iter().filter(is_wanted).count();
        if wanted == 0 || wanted >= wanted_before || status.storage_trouble.is_some() {
            return Ok((report, status));
        }
        wanted_before = wanted;
        // The daemon of an earlier release does not know this request.
        let _ = control::call(&place.data, Request::ScrubAndWait, PATIENCE);
        status = take_in(place, file, parcel.clone())?.1;
    }
}

/// Offers the parcel once. Returns the node's status when it has done all that it can.
fn take_in(place: &Place, file: &File, parcel: OpenParcel) -> Result<(ImportReport, Status)> {
    probe(place)?;
    if let Some(answer) = control::open(&place.data, Request::Import, Some(file), PATIENCE)? {
        return Ok((serde_json::from_reader(io::BufReader::new(answer))?, super::report(place)?.status));
    }
    as_owner(&place.paths()?, MakesFloor(false), |paths| stand_in(paths, parcel))
}

fn seekable(file: File) -> Result<File> {
    if file.metadata()?.is_file() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    let len = io::copy(&mut file.take(MAX_PIPED_BYTES + 1), &mut copy)?;
    ensure!(len <= MAX_PIPED_BYTES, "it has more than the limit of {MAX_PIPED_BYTES} bytes for a pipe");
    Ok(copy)
}

fn cause(release: &ReleaseBody, class: &ClassStatus, status: &Status) -> String {
    match (class.note.as_ref().or(status.storage_trouble.as_ref()), class.newest_version) {
        (Some(note), _) => note.clone(),
        (None, Some(newest)) if newest > release.version => {
            format!("this device knows of version {newest}, which the file does not bring")
        }
        (None, Some(newest)) if newest == release.version => "the file does not hold all of its bundle".into(),
        (None, _) => "its release was not accepted".into(),
    }
}

fn outcome(class: &ClassStatus) -> String {
    let newest = class.newest_version.unwrap_or_default();
    match (class.state, &class.note) {
        (ClassState::Current, _) => format!("version {newest} is active"),
        (ClassState::Relaying, _) => "not one of this device's classes, so only relayed".to_owned(),
        (ClassState::Retired, _) if class.rollout.is_some() => "it has no general bundle".to_owned(),
        (ClassState::Retired, _) => "retired by the issuer".to_owned(),
        (ClassState::Empty, _) => "no version is known".to_owned(),
        (_, Some(note)) => format!("version {newest} is not active: {note}"),
        (_, None) => format!("version {newest} is not active: the file does not hold its bundle"),
    }
}

/// A paused daemon is found out by a quick question, before the long wait for a large one.
pub fn probe(place: &Place) -> Result<()> {
    control::call(&place.data, Request::Status, Duration::from_secs(10)).map(drop)
}

/// Stands in for the daemon: takes its lock, runs the same node with the same checks, and saves everything.
fn stand_in(paths: &Paths, parcel: OpenParcel) -> Result<(ImportReport, Status)> {
    let mut config = last_config(&paths.data);
    config.memory_bytes = memory_limit_bytes();
    refuse_damaged_settings(&paths.data)?;
    let (found, checks) = (inspect(&RealDisk, paths)?, CheckArgs::recall(&paths.data)?);
    // The floor may only be out of sight, as when a device's card is read in another machine.
    ensure!(
        has_floor(paths) || (paths.floor.is_dir() && !has_entries(&paths.active_dir())),
        "there is no floor in {}; nothing was changed. Give --floor, or start the daemon if the floor is lost",
        paths.floor.display()
    );
    // No parcel is fresh, so opening would only withdraw what an adoption keeps.
    if let Some(disbelief) = found.disbelief.filter(|_| has_entries(&paths.active_dir())) {
        bail!(
            "nothing was changed: {}. If it was restored and can hear no heartbeat, do that too, and then import the \
             newest parcel at once",
            disbelief.explain(paths)
        );
    }
    let (store, recovered) = Store::open(Arc::new(RealDisk), paths, &found.state.trust, config.storage_cap_bytes)?;
    store.check_with(Checker::new(checks, &paths.data));
    let mut clock = Clock::default();
    let (mut node, now) = (start_node(&mut clock, paths, config, recovered)?, clock.now());
    settle(&mut node, &store, now);
    let report = node.import(now, parcel);
    settle(&mut node, &store, now);
    // What is written next may succeed, and so hide why something else has failed.
    let trouble = node.status(now).storage_trouble;
    node.flush(now);
    settle(&mut node, &store, now);
    let status = node.status(now);
    Ok((report, Status { storage_trouble: trouble.or(status.storage_trouble.clone()), ..status }))
}
