//! `device export` and `device import`: bundles carried by hand, whether or not the daemon runs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use driftcast_core::Now;
use driftcast_core::node::{ClassState, ClassStatus, ImportReport, Node};
use driftcast_core::parcel::Parcel;
use driftcast_store::{RealDisk, Store, settle};

use super::owner::as_owner;
use super::{CarryArgs, Place};
use crate::daemon::Clock;
use crate::daemon::control::{self, MAX_PARCEL_BYTES, Request};
use crate::files;

const PATIENCE: Duration = Duration::from_secs(300);

pub fn export(args: &CarryArgs) -> Result<()> {
    let bytes = match ask_daemon(&args.place, Request::Export, &[])? {
        Some(bytes) => bytes,
        None => with_stopped_node(&args.place, |node, store, _| node.export(store))?.to_bytes(),
    };
    let len = bytes.len();
    files::write_parcel(&args.file, bytes)?;
    println!("wrote {len} bytes to {}", args.file.display());
    Ok(())
}

pub fn import(args: &CarryArgs) -> Result<()> {
    let named = || format!("cannot import {}", args.file.display());
    let bytes = files::read(&args.file, MAX_PARCEL_BYTES).with_context(named)?;
    let report: ImportReport = match ask_daemon(&args.place, Request::Import, &bytes).with_context(named)? {
        Some(json) => serde_json::from_slice(&json)?,
        None => {
            let parcel = Parcel::from_bytes(&bytes).with_context(named)?;
            drop(bytes);
            with_stopped_node(&args.place, |node, _, now| node.import(now, parcel))?
        }
    };
    println!("{} statements were new, and {} were known or superseded", report.accepted, report.not_newer);
    for (name, class) in super::report(&args.place)?.status.classes {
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
fn ask_daemon(place: &Place, request: Request, body: &[u8]) -> Result<Option<Vec<u8>>> {
    control::call(&place.data, Request::Status, &[], Duration::from_secs(10))?;
    control::call(&place.data, request, body, PATIENCE)
}

/// Stands in for the daemon: takes its lock, runs the same node, and saves everything.
fn with_stopped_node<T: Send>(place: &Place, action: impl FnOnce(&mut Node, &Store, Now) -> T + Send) -> Result<T> {
    as_owner(&place.data, || stand_in(place, action))
}

fn stand_in<T>(place: &Place, action: impl FnOnce(&mut Node, &Store, Now) -> T) -> Result<T> {
    let (paths, config, mut clock) = (place.paths()?, place.last_config(), Clock::default());
    place.refuse_damaged_settings()?;
    let trust = place.inspect()?.state.trust;
    let (store, recovered) = Store::open(Arc::new(RealDisk), &paths, &trust, config.storage_cap_bytes)?;
    let (mut node, now) = (clock.start_node(config, recovered, getrandom::u64()?), clock.now());
    settle(&mut node, &store, now);
    let result = action(&mut node, &store, now);
    settle(&mut node, &store, now);
    node.flush(now);
    settle(&mut node, &store, now);
    Ok(result)
}
