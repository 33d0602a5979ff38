//! Everything that a device says about itself: `device status --json`, and the API's status.

use std::collections::BTreeMap;
use std::path::PathBuf;

use driftcast_core::node::{Counters, LinkStatus, Node, Status};
use driftcast_core::{ClassName, Now, Version};
use serde::{Deserialize, Serialize};

use crate::link::TransportReport;

/// A device's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Whether a daemon gave the report.
    pub daemon: DaemonState,
    /// What the node knows.
    #[serde(flatten)]
    pub status: Status,
    /// What counts against the storage cap.
    pub storage_used_bytes: u64,
    /// Why the next start will not believe the floor, and so withdraw every bundle, or could not notice that it was restored.
    pub floor_trouble: Option<String>,
    /// Why the last SIGHUP left the old settings in force.
    #[serde(default)]
    pub refused_reload: Option<String>,
    /// One for each `--link` of a running daemon.
    pub transports: Vec<TransportReport>,
    /// Since the daemon started.
    pub counters: Counters,
    /// Only `issuer run` has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub issuer: Option<IssuerReport>,
    /// What keeps `issuer run` from sending the newest releases.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub troubles: Vec<String>,
    /// The names of the machines for which `issuer run` withholds its heartbeat.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silent_machines: Vec<String>,
    /// Only a daemon that could have hooks says anything of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hooks: Option<BTreeMap<ClassName, HookRecord>>,
    /// Only a daemon that serves the API knows better than the disk where OPA differs from the device.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub opa_faults: Option<BTreeMap<ClassName, OpaFault>>,
}

/// Why what Open Policy Agent has in force of a class is not what the device has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpaFault {
    /// It has not loaded the active bundle, or has not unloaded one that was removed.
    Behind,
    /// It may still have the data of an earlier bundle that named no roots.
    Leftovers,
}

/// What a class's hook last did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HookRecord {
    /// Its words.
    pub command: Vec<String>,
    /// The version that it ran for.
    pub version: Version,
    /// The inode and modification time of the file that it ran for. Empty for a retirement.
    pub file: String,
    /// How far it got.
    pub state: HookState,
    /// How often it has failed for this version.
    pub failures: u32,
    /// Why the hook is in doubt: its last failure, or that it has never been seen to succeed.
    pub error: Option<String>,
    /// Where it ran. Left out, also of the checksum, if that is not known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dir: Option<PathBuf>,
}

/// How far a hook's last run got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HookState {
    /// It has not been seen to end, or is yet to begin.
    Started,
    /// It exited with 0.
    Succeeded,
    /// It ended in any other way.
    Failed,
}

/// How the issuer that feeds a daemon stood when it was last asked.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct IssuerReport {
    /// Whether its store could be read, and written where need be.
    pub store_ok: bool,
    /// Whether the issuer's key has signed a release that is not in its log.
    pub suspected_theft: bool,
    /// How many conflicts wait for the operator: one for each such class, and one for twin roots.
    #[serde(default)]
    pub conflicts: usize,
    /// How many classes wait for the operator.
    pub classes_in_doubt: usize,
    /// Whether the daemon has heard something that would fail `issuer status`, and cannot record it.
    #[serde(default)]
    pub unrecorded_alarm: bool,
}

/// Where a report came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DaemonState {
    /// The daemon answered.
    Running,
    /// No daemon runs, so the report comes from the disk.
    Stopped,
    /// It is there but did not answer, so the report comes from the disk.
    Unresponsive,
}

impl Report {
    /// The node's own part of a report.
    pub fn of(node: &Node, now: Now, daemon: DaemonState) -> Self {
        let mut status = node.status(now);
        sum_surplus_links(&mut status.links);
        Self {
            daemon,
            status,
            storage_used_bytes: 0,
            floor_trouble: None,
            refused_reload: None,
            transports: Vec::new(),
            counters: node.counters().clone(),
            issuer: None,
            troubles: Vec::new(),
            silent_machines: Vec::new(),
            hooks: None,
            opa_faults: None,
        }
    }
}

/// Adds all links from the 64th on into one, so that a busy gateway's status stays short.
fn sum_surplus_links(links: &mut Vec<LinkStatus>) {
    let sum = links.drain(links.len().min(63)..).reduce(|sum, link| LinkStatus {
        neighbours: sum.neighbours + link.neighbours,
        last_heard_s: sum.last_heard_s.into_iter().chain(link.last_heard_s).reduce(f64::min),
        sent_frames: sum.sent_frames + link.sent_frames,
        sent_bytes: sum.sent_bytes + link.sent_bytes,
        received_frames: sum.received_frames + link.received_frames,
        received_bytes: sum.received_bytes + link.received_bytes,
        ..sum
    });
    links.extend(sum);
}
