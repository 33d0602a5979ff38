//! What the real fleet makes of a scenario's keys: which it refuses, and which it only approximates.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};

use super::daemon;
use super::datagram::MAX_FRAME_BYTES;
use crate::link::Access;
use crate::scenario::{DeviceId, Scenario};

/// The devices that are real daemons, with the issuer if it is real.
pub fn daemons(scenario: &Scenario) -> Result<BTreeSet<DeviceId>> {
    let fleet = &scenario.spec.fleet;
    let mut daemons = BTreeSet::from_iter(scenario.roster.select(&fleet.daemons).context("fleet.daemons")?);
    ensure!(!daemons.contains(&DeviceId::ISSUER), "fleet.daemons names the issuer, which belongs in fleet.issuers");
    daemons.extend((!fleet.issuers.is_empty()).then_some(DeviceId::ISSUER));
    daemons.iter().try_for_each(|&id| daemon::check(scenario, id))?;
    Ok(daemons)
}

/// Refuses what cannot run, and returns a sentence for each key that is not followed exactly.
pub fn check(scenario: &Scenario, speed: f64) -> Result<Vec<String>> {
    ensure!(daemons(scenario)?.is_empty() || speed == 1.0, "real daemons keep real time, so --speed must be 1");
    ensure!(scenario.lists.is_empty(), "only the simulator runs a scenario that has a list");
    let mut notes = Vec::new();
    for link in &scenario.links {
        let (name, mtu) = (&link.name, link.mtu);
        ensure!(mtu <= MAX_FRAME_BYTES, "the link {name} has an mtu of {mtu}; only {MAX_FRAME_BYTES} fits a datagram");
        if link.access == Access::Csma {
            notes.push(format!("links.{name}.access is approximated: senders take turns, and no frames collide"));
        }
        if link.queue_frames > 1 || link.hides_queue {
            notes.push(format!("links.{name}.queue_frames is approximated: one frame waits, and none is dropped"));
        }
    }
    if scenario.spec.devices.iter().any(|group| group.slowdown.is_some() || group.sync_ms.is_some()) {
        notes.push("slowdown and sync_ms are ignored: work takes as long as it does on the host".to_owned());
    }
    Ok(notes)
}
