//! A device's report, from its daemon if that answers, and always checked against its disk.

use std::time::Duration;

use anyhow::{Context, Result};
use driftcast_core::node::{ClassState, ClassStatus, Node, Status};
use driftcast_store::{Disk, RealDisk, blind_spot};

use super::place::{DeviceDir, last_config};
use crate::daemon::control::{self, Request};
use crate::daemon::{Clock, DaemonState, Report, start_node};

/// A daemon answers in under a millisecond unless it is paused or its machine is overwhelmed.
const PATIENCE: Duration = Duration::from_secs(2);

pub fn report(place: &DeviceDir) -> Result<Report> {
    let mut live = match control::call(&place.data, Request::Status, PATIENCE) {
        Ok(Some(json)) => {
            serde_json::from_slice::<Report>(&json).context("the daemon is of another release; restart it")?
        }
        Ok(None) => return from_disk(place, DaemonState::Stopped),
        Err(_) => return from_disk(place, DaemonState::Unresponsive),
    };
    // The disk is what programs read, so it wins. It is ahead of the daemon's answer while an activation waits for
    // its last sync, and behind it only if a bundle has been damaged or put back.
    for (class, on_disk) in from_disk(place, DaemonState::Running)?.status.classes {
        let Some(claimed) = live.status.classes.get_mut(&class) else { continue };
        if on_disk.version < claimed.version {
            // Another user may not ask, and the daemon finds out by itself in the end.
            let _ = control::call(&place.data, Request::Scrub, PATIENCE);
        }
        // Until the file changes, a higher version is only in the floor, whose sync may yet fail.
        let is_in_floor_only = match on_disk.state {
            ClassState::Retired => claimed.version.is_some() && place.paths()?.active(&class).exists(),
            _ => on_disk.version > claimed.version && on_disk.sha256 == claimed.sha256,
        };
        if is_in_floor_only {
            continue;
        }
        if on_disk.version != claimed.version {
            // The daemon may have been unable to save a revocation's release.
            let unsaved = claimed.missing_urgent_version.filter(|urgent| Some(*urgent) > on_disk.version);
            let missing_urgent_version = on_disk.missing_urgent_version.max(unsaved);
            // Only the daemon knows what heartbeats have announced.
            let newest_version = on_disk.newest_version.max(claimed.newest_version);
            let is_outdated = on_disk.state == ClassState::Current && newest_version > on_disk.version;
            let state = if is_outdated { ClassState::Fetching } else { on_disk.state };
            *claimed = ClassStatus { state, newest_version, missing_urgent_version, ..on_disk };
        }
    }
    Ok(live)
}

/// What a daemon would say if it were started now.
fn from_disk(place: &DeviceDir, daemon: DaemonState) -> Result<Report> {
    let found = if daemon == DaemonState::Running { place.inspect_running() } else { place.inspect() }?;
    let (paths, mut clock) = (place.paths()?, Clock::default());
    let (node, now) = (start_node(&mut clock, &paths, last_config(&place.data), found.state)?, clock.now());
    let floor_trouble =
        found.disbelief.map(|disbelief| disbelief.explain(&paths)).or_else(|| blind_spot(&RealDisk, &paths));
    let mut report = Report { storage_used_bytes: found.used_bytes, floor_trouble, ..Report::of(&node, now, daemon) };
    for release in found.still_read {
        if let Some(class) = report.status.classes.get_mut(&release.class) {
            class.missing_urgent_version.take_if(|urgent| *urgent <= release.urgent);
        }
    }
    if let Some(free_bytes) = RealDisk.free_bytes(&paths.data).filter(|_| daemon != DaemonState::Running) {
        note_full_disk(&mut report.status, &node, free_bytes);
    }
    Ok(report)
}

/// A daemon learns that a bundle does not fit by trying to write it, which a report must not do.
fn note_full_disk(status: &mut Status, node: &Node, free_bytes: u64) {
    for newest in node.newest_releases() {
        let Some(class) = status.classes.get_mut(&newest.class).filter(|class| class.note.is_none()) else { continue };
        let Some(progress) = class.progress else { continue };
        let target = newest.staged().filter(|staged| class.newest_version == Some(staged.version)).unwrap_or(newest);
        let needed_bytes = target.len + progress.total_bytes.saturating_sub(progress.have_bytes);
        if needed_bytes > free_bytes && class.sha256 != Some(hex::encode(target.sha256)) {
            class.note = Some(format!(
                "the newest version needs {} bytes more than the disk has free",
                needed_bytes - free_bytes
            ));
        }
    }
}
