//! `device export` and `device import`: bundles carried by hand, whether or not the daemon runs.
//!
//! Neither holds a parcel in memory.

use std::fs::File;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::Now;
use driftcast_core::node::{ClassState, ClassStatus, Config, ImportReport, Node};
use driftcast_core::parcel::OpenParcel;
use driftcast_store::{RealDisk, Store, settle};

use super::owner::as_owner;
use super::{CarryArgs, Place};
use crate::daemon::control::{self, Request};
use crate::daemon::{Clock, memory_limit_bytes};
use crate::files;
use crate::services::checks::{CheckArgs, Checker};

const PATIENCE: Duration = Duration::from_secs(300);
/// A parcel from a pipe is copied to a temporary file, since it is read twice. This is four times the default cap.
const MAX_PIPED_BYTES: u64 = 1_000_000_000;

pub fn export(args: &CarryArgs) -> Result<()> {
    probe(&args.place)?;
    let len = match control::open(&args.place.data, Request::Export, None, PATIENCE)? {
        Some(mut answer) => files::write_parcel_with(&args.file, |file| io::copy(&mut answer, file).map(drop))?,
        None => {
            let parcel = with_stopped_node(&args.place, |node, store, _| node.export().open(store))?;
            files::write_parcel_with(&args.file, |file| parcel.write(file))?
        }
    };
    println!("wrote {len} bytes to {}", args.file.display());
    Ok(())
}

pub fn import(args: &CarryArgs) -> Result<()> {
    let report = take_in(args).with_context(|| format!("cannot import {}", args.file.display()))?;
    println!("{} statements were new, and {} were known or superseded", report.accepted, report.not_newer);
    for (name, class) in
        crate::status::Overview::new(super::report(&args.place)?, &args.place.data).report.status.classes
    {
        println!("{name}: {}", outcome(&class));
    }
    if let Some(reason) = report.refused.first() {
        bail!(
            "{} statements were refused; is the file damaged, or from another fleet? The first: {reason}",
            report.refused.len()
        );
    }
    Ok(())
}

fn take_in(args: &CarryArgs) -> Result<ImportReport> {
    let file = seekable(File::open(&args.file)?)?;
    probe(&args.place)?;
    if let Some(answer) = control::open(&args.place.data, Request::Import, Some(&file), PATIENCE)? {
        return Ok(serde_json::from_reader(io::BufReader::new(answer))?);
    }
    let parcel = OpenParcel::read(RealDisk::blob(file)?)?;
    with_stopped_node(&args.place, |node, _, now| node.import(now, parcel))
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

fn outcome(class: &ClassStatus) -> String {
    let newest = class.newest_version.unwrap_or_default();
    match (class.state, &class.note) {
        (ClassState::Current, _) => format!("version {newest} is active"),
        (ClassState::Relaying, _) => "not one of this device's classes, so only relayed".to_owned(),
        (ClassState::Retired, _) => "retired by the issuer".to_owned(),
        (ClassState::Empty, _) => "no version is known".to_owned(),
        (_, Some(note)) => format!("version {newest} is not active: {note}"),
        (_, None) => format!("version {newest} is not active: the file does not hold its bundle"),
    }
}

/// A paused daemon is found out by a quick question, before the long wait for a large one.
fn probe(place: &Place) -> Result<()> {
    control::call(&place.data, Request::Status, Duration::from_secs(10)).map(drop)
}

/// Stands in for the daemon: takes its lock, runs the same node with the same checks, and saves everything.
fn with_stopped_node<T: Send>(place: &Place, action: impl FnOnce(&mut Node, &Store, Now) -> T + Send) -> Result<T> {
    as_owner(&place.data, || stand_in(place, action))
}

fn stand_in<T>(place: &Place, action: impl FnOnce(&mut Node, &Store, Now) -> T) -> Result<T> {
    let (paths, mut clock) = (place.paths()?, Clock::default());
    let config = Config { memory_bytes: memory_limit_bytes(), ..place.last_config() };
    place.refuse_damaged_settings()?;
    let (trust, checks) = (place.inspect()?.state.trust, CheckArgs::recall(&paths.data)?);
    let (store, recovered) = Store::open(Arc::new(RealDisk), &paths, &trust, config.storage_cap_bytes)?;
    store.check_with(Checker::new(checks, &paths.data));
    let (mut node, now) = (clock.start_node(config, recovered, getrandom::u64()?), clock.now());
    settle(&mut node, &store, now);
    let result = action(&mut node, &store, now);
    settle(&mut node, &store, now);
    node.flush(now);
    settle(&mut node, &store, now);
    Ok(result)
}
