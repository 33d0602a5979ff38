//! `device import`: bundles carried by hand, whether or not the daemon runs. No parcel is held in memory.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::node::{Carriage, ClassState, ClassStatus, ImportReport, RolloutState, Status};
use driftcast_core::parcel::OpenParcel;
use driftcast_core::statement::{Kind, Release, ReleaseBody};
use driftcast_core::storage::Recovered;
use driftcast_core::{ClassName, Version};
use driftcast_store::{Disbelief, Paths, RealDisk, Store, inspect, settle};

use super::owner::{MakesFloor, as_owner};
use super::place::{has_entries, has_floor, last_config};
use super::rollout_text::sentence;
use super::terms::Terms;
use super::{CarryArgs, DeviceDir};
use crate::config::Rereader;
use crate::daemon::contention::outwait_lock;
use crate::daemon::control::{self, Request};
use crate::daemon::{Clock, Handle, memory_limit_bytes, settings, start_node};
use crate::services::checks::{CheckArgs, Checker};

pub const PATIENCE: Duration = Duration::from_secs(300);
/// A parcel from a pipe is copied to a temporary file, since it is read twice. This is four times the default cap.
const MAX_PIPED_BYTES: u64 = 1_000_000_000;

/// Where the statements of an import come from.
enum Source {
    /// One parcel, which a running daemon can be given too.
    File(File),
    /// Parcels that the operator calls newer than all that the stopped device ever had.
    Newest,
    /// One parcel, for a daemon in this process.
    Within(Handle),
}

impl Source {
    /// A host's output is its own, so there the line goes to the log.
    fn say(&self, line: String) {
        match self {
            Self::Within(_) => tracing::info!("{line}"),
            _ => println!("{line}"),
        }
    }

    fn warn(&self, line: &str) {
        match self {
            Self::Within(_) => tracing::warn!("{line}"),
            _ => eprintln!("warning: {line}"),
        }
    }
}

pub fn import(args: &CarryArgs, rereader: Rereader) -> Result<()> {
    let (file, parcel) = open(&args.file)?;
    bring(&args.place, &Source::File(file), &parcel, &args.file.display().to_string(), terms(&args.place, rereader)?)
}

/// As [`import`], into the `daemon` that runs in this process.
pub fn import_within(place: &DeviceDir, daemon: &Handle, file: &Path) -> Result<()> {
    bring(place, &Source::Within(daemon.clone()), &open(file)?.1, &file.display().to_string(), None)
}

fn terms(place: &DeviceDir, rereader: Rereader) -> Result<Option<Terms>> {
    place.config.as_deref().map(|file| Terms::read(rereader, file)).transpose()
}

/// Imports the parcels together, since a delegate's heartbeat counts only beside the issuer's.
pub fn import_newest(place: &DeviceDir, files: &[PathBuf], rereader: Rereader) -> Result<()> {
    let mut all = OpenParcel { statements: Vec::new(), payloads: Vec::new() };
    for file in files {
        let (_, parcel) = open(file)?;
        ensure!(
            !parcel.is_second_hand(),
            "nothing was changed: {} is from `device export`, and that device may have missed a revocation. Bring one \
             from `issuer export`",
            file.display()
        );
        all.statements.extend(parcel.statements);
        all.payloads.extend(parcel.payloads);
    }
    bring(place, &Source::Newest, &all, "the parcels", terms(place, rereader)?)
}

fn open(path: &Path) -> Result<(File, OpenParcel)> {
    let named = || format!("cannot import {}", path.display());
    let file = File::open(path).map_err(Into::into).and_then(seekable).with_context(named)?;
    let parcel = OpenParcel::read(RealDisk::blob(file.try_clone()?)?).with_context(named)?;
    Ok((file, parcel))
}

/// Fails unless all that `parcel` brings has taken effect. Errors call it `named`.
fn bring(place: &DeviceDir, source: &Source, parcel: &OpenParcel, named: &str, terms: Option<Terms>) -> Result<()> {
    let mut brought: BTreeMap<_, _> = releases(parcel).into_iter().map(|it| (it.class.clone(), it)).collect();
    let (report, status) =
        take_all(place, terms.as_ref(), source, parcel, &brought).with_context(|| format!("cannot import {named}"))?;
    source.say(format!("{} statements were new, and {} were known or superseded", report.accepted, report.not_newer));
    // The report has any fault with the retirement of a class that the device never had.
    let has_had =
        |name: &ClassName| status.classes.get(name).is_some_and(|it| it.version.or(it.newest_version).is_some());
    brought.retain(|name, release| has_had(name) || !release.retires || release.rollout.is_some());
    // Only the disk can say what has happened. The node knows why something has not.
    let saved = place.inspect_running()?.state;
    let mut faults = unrelayed(place, parcel, &status, &saved);
    let mut shown = status.clone();
    shown.merge_lists();
    for (name, class) in &status.classes {
        let is_missed = |release: &&ReleaseBody| {
            class.state != ClassState::Relaying && !saved.active.iter().any(|active| stands_for(active, release))
        };
        match brought.get(name).filter(is_missed) {
            _ if matches!(source, Source::Newest) && class.state == ClassState::Waiting => faults.push(format!(
                "{name} still waits, since these parcels do not show which version is its newest. Give the issuer's \
                 newest parcel together with that of each delegate of {name}",
                name = name.shown()
            )),
            Some(release) => {
                faults.push(format!(
                    "{}: version {} is not active: {}",
                    name.shown(),
                    release.version,
                    cause(release, class, &status)
                ));
            }
            None => {
                shown.classes.get(name).into_iter().for_each(|class| source.say(format!("{name}: {}", outcome(class))))
            }
        }
        if let Some(rollout) = &class.rollout {
            let is_brought = brought.get(name).is_some_and(|release| release.top_version() == rollout.version);
            let said = format!("{name}: {}", sentence(rollout));
            let is_partial = rollout.progress.is_some_and(|progress| !progress.is_complete());
            match rollout.state {
                RolloutState::Scheduled | RolloutState::AwaitsTime if is_brought && is_partial => faults.push(said),
                RolloutState::Fetching | RolloutState::Rejected | RolloutState::Blocked if is_brought => {
                    faults.push(said)
                }
                _ => source.say(said),
            }
        }
    }
    let taken = last_config(&place.data).config.classes;
    let is_unknown =
        |name: &&ClassName| !status.classes.contains_key(*name) && taken.as_ref().is_none_or(|all| name.is_among(all));
    faults.extend(
        brought.keys().filter(is_unknown).map(|name| format!("{}: its release was not accepted", name.shown())),
    );
    if saved.trust.epoch() < status.epoch || (report.accepted > 0 && faults.is_empty() && brought.is_empty()) {
        faults.extend(status.storage_trouble.iter().map(|trouble| format!("the file's news is not saved: {trouble}")));
    } else if let Some(trouble) = status.storage_trouble.as_ref().filter(|_| faults.is_empty()) {
        source.warn(trouble);
    }
    if let Some(reason) = report.refused.first() {
        let hint = "is the file from before a rotation, or from another fleet?";
        faults.insert(0, format!("{} statements were refused; {hint} The first: {reason}", report.refused.len()));
    }
    faults.dedup();
    ensure!(faults.is_empty(), "{}", faults.join("\n"));
    Ok(())
}

/// The parcel's revocations that the device only relays, and had no room for. A class that merely had one long ago may be
/// left out to keep to the cap.
fn unrelayed(place: &DeviceDir, parcel: &OpenParcel, status: &Status, saved: &Recovered) -> Vec<String> {
    let node = LazyCell::new(|| Clock::default().start_node_as(last_config(&place.data), saved.clone(), 0));
    let fault = |release: ReleaseBody| {
        let (name, urgent) = (&release.class, release.urgent);
        status.classes.get(name).filter(|class| class.state == ClassState::Relaying && urgent != Version::NONE)?;
        let why = match (node.carriage(name, urgent), &status.storage_trouble) {
            (Carriage::Lacked | Carriage::Roomless, Some(trouble)) => trouble,
            (Carriage::Roomless, None) if release.decision() == urgent => "the storage cap leaves no room for it",
            _ => return None,
        };
        Some(format!("{name}: the urgent version {urgent} cannot be passed on: {why}"))
    };
    Vec::from_iter(BTreeSet::from_iter(releases(parcel).into_iter().filter_map(fault)))
}

/// What a parcel's releases say, lowest version first. Nothing is verified.
pub fn releases(parcel: &OpenParcel) -> Vec<ReleaseBody> {
    let statements = parcel.statements.iter().filter(|statement| statement.head().kind == Kind::Release);
    let mut releases: Vec<_> = statements.filter_map(|statement| ReleaseBody::unverified(statement).ok()).collect();
    releases.sort_by_key(|release| release.version);
    releases
}

/// Whether `active` is `release`, or supersedes it without leaving out its urgent version.
fn stands_for(active: &Release, release: &ReleaseBody) -> bool {
    let is_same = (active.version, active.sha256) == (release.version, release.sha256);
    // A rotation signs an old decision again, with a higher version than a later decision may have.
    let is_later = active.version > release.version || active.decision() > release.decision();
    active.class == release.class
        && (is_same || (is_later && active.keeps_urgent(release.version.epoch(), release.urgent)))
}

/// A node reads each payload at most once, and may want one only later: when it has found damage, or another class has
/// left room. So the parcel is offered again for as long as that helps. The report is that of the first time.
fn take_all(
    place: &DeviceDir,
    terms: Option<&Terms>,
    source: &Source,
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
    let (report, mut status) = take_in(place, terms, source, parcel)?;
    let mut wanted_before = usize::MAX;
    loop {
        let wanted = status.classes.iter().filter(is_wanted).count();
        if wanted == 0 || wanted >= wanted_before || status.storage_trouble.is_some() {
            return Ok((report, status));
        }
        wanted_before = wanted;
        // If this fails, the next offer shows what is still wanted.
        let _ = control::call(&place.data, Request::ScrubAndWait, PATIENCE);
        status = take_in(place, terms, source, parcel)?.1;
    }
}

/// Offers the parcel once. Returns the node's status when it has done all that it can.
fn take_in(
    place: &DeviceDir,
    terms: Option<&Terms>,
    source: &Source,
    parcel: &OpenParcel,
) -> Result<(ImportReport, Status)> {
    outwait_lock(|| offer(place, terms, source, parcel.clone()))
}

fn offer(
    place: &DeviceDir,
    terms: Option<&Terms>,
    source: &Source,
    parcel: OpenParcel,
) -> Result<(ImportReport, Status)> {
    if let Source::Within(daemon) = source {
        return Ok((daemon.import_and_save(parcel)?, super::report(place)?.status));
    }
    if let Source::File(file) = source {
        probe(place)?;
        if let Some(terms) = terms.filter(|_| control::is_listening(&place.data)) {
            terms.require_of_daemon(place)?;
        }
        if let Some(answer) = control::open(&place.data, Request::Import, Some(file), PATIENCE)? {
            return Ok((serde_json::from_reader(io::BufReader::new(answer))?, super::report(place)?.status));
        }
    }
    let named = place.paths()?;
    as_owner(&named, MakesFloor(false), |paths| stand_in(paths, &named, terms, source, parcel))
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
        _ if class.version > Some(release.version) && class.missing_urgent_version.is_some() => {
            "the device has a higher version, which leaves out this urgent one; publish the class again, urgently"
                .into()
        }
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
        (ClassState::Retired | ClassState::Empty, _) if class.rollout.is_some() => {
            "it has no general bundle".to_owned()
        }
        (ClassState::Retired, _) => "retired by the issuer".to_owned(),
        (ClassState::Empty, _) if class.newest_version.is_some() => "it has no bundle".to_owned(),
        (ClassState::Empty, _) => "no version is known".to_owned(),
        (_, Some(note)) if class.version == Some(newest) => format!("version {newest} is active, but in doubt: {note}"),
        (_, Some(note)) => format!("version {newest} is not active: {note}"),
        (_, None) => format!("version {newest} is not active: the file does not hold its bundle"),
    }
}

/// A paused daemon is found out by a quick question, before the long wait for a large one.
pub fn probe(place: &DeviceDir) -> Result<()> {
    control::call(&place.data, Request::Status, Duration::from_secs(10)).map(drop)
}

/// Stands in for the daemon: takes its lock, runs the same node with the same checks, and saves everything.
/// `paths` reach the device that the user has `named`.
fn stand_in(
    paths: &Paths,
    named: &Paths,
    given: Option<&Terms>,
    source: &Source,
    parcel: OpenParcel,
) -> Result<(ImportReport, Status)> {
    let Terms { mut config, mut checks, trust } = given.cloned().map_or_else(|| Terms::recall(&paths.data), Ok)?;
    // An import has no `--check`, so it cannot repeat those of the daemon's command line.
    let mut flags = given.map_or(Ok(None), |_| CheckArgs::recall_flags(&paths.data))?;
    flags.iter_mut().try_for_each(|flags| checks.add_flags(flags))?;
    config.memory_bytes = memory_limit_bytes();
    let found = inspect(&RealDisk, paths)?;
    // The floor may only be out of sight, as when a device's card is read in another machine.
    ensure!(
        has_floor(paths) || (paths.floor.is_dir() && !has_entries(&paths.active_dir())),
        "there is no floor in {}; nothing was changed. Give --floor, or start the daemon if the floor is lost",
        paths.floor.display()
    );
    // No parcel is fresh, so opening would only withdraw what an adoption keeps.
    let is_newest = matches!(source, Source::Newest);
    if let Some(disbelief) = found.disbelief.filter(|_| !is_newest && has_entries(&paths.active_dir())) {
        bail!("nothing was changed: {}", disbelief.explain(paths));
    }
    // The next start would withdraw the bundles again.
    ensure!(
        !is_newest || has_floor(paths) && found.disbelief != Some(Disbelief::Makeshift),
        "nothing was changed: the floor in {} is missing, or was made without `device init`. Mount its storage, or run \
         `driftcast device init` first",
        paths.floor.display()
    );
    let trust = trust.unwrap_or_else(|| found.state.trust.into());
    let (store, recovered) = Store::open_from(Arc::new(RealDisk), paths, &trust, config.storage_cap_bytes)?;
    // Status goes by what is saved. A full disk may still have room for a revocation, so it stops nothing.
    let remember = || {
        settings::remember(&paths.data, named, &config, false)
            .and_then(|()| flags.as_ref().unwrap_or(&checks).remember(&paths.data))
    };
    if let Some(Err(error)) = given.map(|_| remember()) {
        eprintln!("warning: other commands do not know the config's settings: {error:#}");
    }
    store.check_with(Checker::new(checks, &paths.data));
    let mut clock = Clock::default();
    let (mut node, now) = (start_node(&mut clock, paths, config, recovered)?, clock.now());
    if is_newest {
        node.believe_newest(parcel.statements.clone());
    }
    // Before any job runs, since the parcel may rule out a bundle that new settings or a date would now activate.
    let report = node.import(now, parcel);
    settle(&mut node, &store, now);
    // What is written next may succeed, and so hide why something else has failed.
    let trouble = node.status(now).storage_trouble;
    node.flush(now);
    settle(&mut node, &store, now);
    let status = node.status(now);
    Ok((report, Status { storage_trouble: trouble.or(status.storage_trouble.clone()), ..status }))
}
