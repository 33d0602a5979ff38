//! `scenario.toml` as it is written: unchecked, and as easy to build or save as to read.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::link::Access;
use crate::hostile::Rule;

/// The whole file. Times are seconds from the start of the run, and paths are relative to the file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spec {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub duration_s: f64,
    pub contacts: String,
    /// The fleet's stamp difficulty. The default is [`super::DEFAULT_STAMP_BITS`], or less beside `forge-stamped`.
    pub stamp_bits: Option<u8>,
    /// How many forgeries with valid stamps `forge-release` has in stock. The default is none.
    pub stamped_forgeries: Option<u32>,
    pub devices: Vec<GroupSpec>,
    pub links: BTreeMap<String, LinkSpec>,
    #[serde(default)]
    pub bundles: Vec<BundleSpec>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<ListSpec>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hostile: Vec<HostileSpec>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<FaultSpec>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rotations: Vec<RotationSpec>,
    /// Set if every class is secret, and every device has a key.
    pub secret: Option<SecretSpec>,
    /// Read only by the real fleet.
    #[serde(default, skip_serializing_if = "FleetSpec::is_empty")]
    pub fleet: FleetSpec,
}

/// How many devices are evicted. They are not in the run, and their serials are random.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SecretSpec {
    /// Before the run.
    pub evicted: u32,
    /// Just before each urgent bundle.
    pub evicted_before_urgent: u32,
}

impl Spec {
    /// Lets the file be written to another folder than that of `source`, which it was read from.
    pub fn make_paths_absolute(&mut self, source: &Path) -> Result<()> {
        let source = std::path::absolute(source)?;
        let lists = self.lists.iter_mut().flat_map(|list| [&mut list.file, &mut list.changes]);
        for file in self.bundles.iter_mut().map(|bundle| &mut bundle.file).chain(lists).chain([&mut self.contacts]) {
            *file = source.with_file_name(&file).to_str().context("the scenario's path is not UTF-8")?.to_owned();
        }
        Ok(())
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        std::fs::write(path, toml::to_string(self)?).with_context(|| format!("cannot write {}", path.display()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct FleetSpec {
    /// Names and ranges of the devices that are real daemons.
    pub daemons: String,
    /// For each machine that runs a real issuer, the names of its links.
    pub issuers: Vec<Vec<String>>,
}

impl FleetSpec {
    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupSpec {
    pub kind: Kind,
    pub prefix: String,
    pub count: u32,
    /// The cap on all that a device stores, in 10^6 bytes.
    pub buffer_mb: Option<f64>,
    /// What the devices activate and are scored on. The default is every class.
    pub classes: Option<Vec<String>>,
    /// Whether the devices are told that they run on batteries. By default sensors are.
    pub battery: Option<bool>,
    /// How many times as long as the simulator's stated rates their processors take. The default is 1.
    pub slowdown: Option<f64>,
    /// The time for each sync of their disks. The default is [`super::DEFAULT_SYNC_US`].
    pub sync_ms: Option<f64>,
    /// The groups that a stage may name them by, as with `device run --group`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    #[default]
    Truck,
    Sensor,
    Roadside,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Truck => "truck",
            Self::Sensor => "sensor",
            Self::Roadside => "roadside",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkSpec {
    pub rate_bps: u64,
    pub mtu: usize,
    #[serde(default)]
    pub frame_overhead: usize,
    #[serde(default)]
    pub latency_ms: f64,
    #[serde(default)]
    pub loss: f64,
    /// The mean length of a run of losses. The default, 1, makes them independent.
    pub loss_burst: Option<f64>,
    /// Names and ranges of the only devices that may send.
    pub senders: Option<Vec<String>>,
    /// `false` makes point-to-point wires.
    pub shared: Option<bool>,
    pub access: Option<Access>,
    /// How many frames can wait in a sender's queue. The default is 1.
    pub queue_frames: Option<usize>,
    /// Whether frames seem to leave at once, so that a device cannot tell when that queue is full.
    pub hides_queue: Option<bool>,
    /// The share of the time for which a station may send. Devices are not told.
    pub duty_cycle: Option<f64>,
    /// The rate that devices are configured with. The default is the true one.
    pub told_rate_bps: Option<u64>,
    /// The most that each device may spend on the link in any 24 hours.
    pub budget_bytes_per_day: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BundleSpec {
    pub class: String,
    pub file: String,
    /// Without it, the bundle is on every device before the run starts.
    pub at_s: Option<f64>,
    #[serde(default)]
    pub urgent: bool,
    /// Whether the operator halts a rollout with `rollback`. The file is then that of the class's general bundle.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rollback: bool,
    /// Who may activate it at first, as for `publish --stage`. The default is everyone.
    pub stage: Option<String>,
    /// No device may activate it before this time.
    pub not_before_s: Option<f64>,
    /// Oldest first, and none after the class's next bundle, which ends the rollout.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub promotions: Vec<PromotionSpec>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListSpec {
    pub class: String,
    /// The ids that every device has at the start, one to a line.
    pub file: String,
    /// A CSV file with a row for each change.
    pub changes: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PromotionSpec {
    pub at_s: f64,
    /// Who joins the audience, as for `promote --stage`. The default is everyone.
    pub stage: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RotationSpec {
    pub at_s: f64,
    /// When a thief uses the old keys, which makes the rotation a revocation.
    pub stolen_s: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostileSpec {
    pub devices: String,
    pub behaviour: Behaviour,
    /// Hostile frames for each genuine one, free of airtime. Without it the devices compete for airtime.
    pub ratio: Option<u32>,
    /// The most of the time for which each device sends, if it competes for airtime. The default is all.
    pub airtime: Option<f64>,
    /// Whether frames that have a ratio also reach links on which the devices may not send, such as a beam.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub intrudes: bool,
    /// Whether a flooder spends all its frames on plain statements and symbols, even where it hears the shards of capsules.
    // That at least doubles the junk that plain frames must bear. It is off because most listeners get a revocation from shards.
    // Turn it on to test those that do not. See `journal/the-whole-day.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ignores_shards: bool,
    /// What `scripted` does.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub script: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Behaviour {
    #[default]
    Junk,
    ForgeRelease,
    Replay,
    Repeat,
    Dependent,
    BlackHole,
    Impersonate,
    Greedy,
    Echo,
    Silencer,
    HalfServer,
    Distractor,
    ForgeStamped,
    Scripted,
}

impl Behaviour {
    /// All that need no script.
    pub const ALL: [Self; 13] = [
        Self::Junk,
        Self::ForgeRelease,
        Self::Replay,
        Self::Repeat,
        Self::Dependent,
        Self::BlackHole,
        Self::Impersonate,
        Self::Greedy,
        Self::Echo,
        Self::Silencer,
        Self::ForgeStamped,
        Self::HalfServer,
        Self::Distractor,
    ];

    /// Those that draw honest answers need no flood to do harm.
    pub fn usual_ratio(self) -> u32 {
        if matches!(self, Self::BlackHole | Self::Impersonate | Self::Greedy) { 1 } else { 50 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultSpec {
    pub at_s: f64,
    pub devices: String,
    pub action: Action,
    #[serde(default)]
    pub for_s: f64,
    /// For `old-disk`: when the data directory was copied.
    pub from_s: Option<f64>,
    /// For `clock-step`: how far the wall clock moves.
    pub by_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Kill,
    PowerLoss,
    Pause,
    Wipe,
    OldDisk,
    Corrupt,
    DiskFull,
    ClockStep,
}

impl Action {
    pub const ALL: [Self; 8] = [
        Self::Kill,
        Self::PowerLoss,
        Self::Pause,
        Self::Wipe,
        Self::OldDisk,
        Self::Corrupt,
        Self::DiskFull,
        Self::ClockStep,
    ];

    /// Whether the device may come back without a bundle that it had active.
    pub fn loses_data(self) -> bool {
        matches!(self, Self::Wipe | Self::OldDisk | Self::Corrupt)
    }

    /// Whether the device is down while the fault lasts.
    pub fn stops(self) -> bool {
        !matches!(self, Self::DiskFull | Self::ClockStep)
    }
}
