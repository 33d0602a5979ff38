//! The daemon's report with the hooks' results, and what else only the disk can tell.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use driftcast_core::node::{ClassState, ClassStatus, RolloutState};
use driftcast_core::{ClassName, Version};
use driftcast_store::{Paths, RealDisk};
use serde::Serialize;

use super::health::Fault;
use crate::daemon::settings::{self, Saved};
use crate::daemon::{DaemonState, HookRecord, HookState, OpaFault, Report};
use crate::services::api::opa;
use crate::services::{checks, hooks};

/// How far two clocks may differ and both count as right.
const CLOCK_SLACK_S: f64 = 60.0;

/// What `device status --json` prints and the API's `/status` serves.
#[derive(Serialize)]
pub struct Overview {
    #[serde(flatten)]
    pub report: Report,
    pub hooks: BTreeMap<ClassName, HookRecord>,
    pub opa_faults: BTreeMap<ClassName, OpaFault>,
    /// Those of them that are retired or no longer taken.
    pub retired_in_opa: BTreeSet<ClassName>,
    /// What fails `--max-age`, whatever its limit.
    pub faults: Vec<Fault>,
}

impl Overview {
    pub fn new(mut report: Report, data: &Path) -> Self {
        // A node that has just started, or stands in for a stopped one, has not run the check itself.
        for (name, rejection) in checks::rejections(data) {
            let is_it = |class: &&mut ClassStatus| class.newest_version == Some(rejection.version);
            let is_awaited = |class: &&mut ClassStatus| {
                class.state == ClassState::Fetching || (class.state == ClassState::Disputed && class.progress.is_some())
            };
            if let Some(class) = report.status.classes.get_mut(&name).filter(is_it).filter(is_awaited) {
                if let Some(rollout) = class.rollout.as_mut().filter(|rollout| rollout.version == rejection.version) {
                    (rollout.state, rollout.note) = (RolloutState::Rejected, Some(rejection.reason.clone()));
                }
                (class.state, class.note) = (ClassState::Rejected, Some(rejection.reason));
            }
        }
        for (name, class) in &mut report.status.classes {
            class.active_since_unix_s = active_since(&Paths::beside(data).active(name), class);
        }
        report.status.merge_lists();
        let opa_faults = report.opa_faults.take().unwrap_or_else(|| opa::saved_faults(data, &report.status));
        let mut retired_in_opa: BTreeSet<_> = opa_faults.keys().cloned().collect();
        retired_in_opa.retain(|name| report.status.classes.get(name).is_none_or(|class| class.version.is_none()));
        let hooks = report.hooks.take().unwrap_or_else(|| hooks::read_all(data));
        let overview = Self { hooks, opa_faults, retired_in_opa, report, faults: Vec::new() };
        Self { faults: overview.find_faults(disk_faults(&overview.report, data)), ..overview }
    }

    /// Why the hook of `name` is not known to have succeeded for the active version, or for its retirement.
    pub fn hook_doubt(&self, name: &ClassName) -> Option<&'static str> {
        let (hook, class) = (self.hooks.get(name)?, self.report.status.classes.get(name));
        // The version, and whether it has no file.
        let due = class.and_then(|class| Some((class.version.or(class.removed_version)?, class.version.is_none())));
        // It is told with no version of a class that was dropped when the floor was lost.
        let is_dropped = hook.state == HookState::Succeeded && class.is_none_or(|it| it.state == ClassState::Relaying);
        match (hook.state, due) {
            (_, None) if is_dropped && hook.version == Version::NONE => None,
            (HookState::Failed, _) => Some("its hook has failed"),
            (_, None) => Some("it has a hook, but no bundle to run that for"),
            _ if hook.error.is_some() => Some("its hook is not known to work"),
            (HookState::Succeeded, Some(due)) if due == (hook.version, hook.file.is_empty()) => None,
            _ => Some("its hook has not run for the active version"),
        }
    }

    /// The classes that programs on this device rely on, unlike those that it only carries.
    pub fn taken_classes(&self) -> impl Iterator<Item = (&ClassName, &ClassStatus)> {
        self.report
            .status
            .classes
            .iter()
            .filter(|(_, class)| !matches!(class.state, ClassState::Relaying | ClassState::Retired))
    }

    pub fn neighbours(&self) -> u32 {
        let idle_peers = self.report.transports.iter().map(|link| link.idle_peers as u32);
        self.report.status.links.iter().map(|link| link.neighbours).chain(idle_peers).sum()
    }

    pub fn opa_problems(&self) -> impl Iterator<Item = Fault> {
        let if_unused = |name: &ClassName| {
            format!("If OPA no longer uses the class, stop the daemon and remove opa/{name}@seen from its directory")
        };
        let reason = move |name, fault: &OpaFault| match fault {
            OpaFault::Behind if self.retired_in_opa.contains(name) => format!(
                "OPA has not unloaded the bundle that was removed; if it verifies signatures, restart it without that \
                 bundle. {}",
                if_unused(name)
            ),
            OpaFault::Behind => format!("OPA has not loaded the active bundle; its log says why. {}", if_unused(name)),
            OpaFault::Leftovers => {
                "OPA may have kept the data of an earlier bundle, which named no roots; restart OPA".into()
            }
        };
        self.opa_faults.iter().map(move |(name, fault)| Fault::of(name, reason(name, fault)))
    }
}

/// Why the report may leave out something that is wrong, or will not hold after a restart.
fn disk_faults(report: &Report, data: &Path) -> impl Iterator<Item = String> {
    let is_guessed = report.daemon != DaemonState::Running && matches!(settings::read(data), Ok(Saved::Damaged(_)));
    let settings = is_guessed.then(|| {
        format!(
            "{} is damaged, so the classes that the device needs are unknown; start the daemon",
            settings::path(data).display()
        )
    });
    let disk = RealDisk::is_read_only(data).then(|| {
        format!(
            "the file system of {} is read-only, so the device can neither take nor remember a revocation",
            data.display()
        )
    });
    settings.into_iter().chain(disk).chain(report.floor_trouble.clone())
}

/// The time of the bundle's `file`, unless the clock that set it was plainly wrong, as one is after a boot with no battery.
fn active_since(file: &Path, class: &ClassStatus) -> Option<f64> {
    let unix_s = |time: SystemTime| Some(time.duration_since(UNIX_EPOCH).ok()?.as_millis() as f64 / 1000.0);
    let possible = class.issued_unix_s? - CLOCK_SLACK_S..=unix_s(SystemTime::now())? + CLOCK_SLACK_S;
    unix_s(file.metadata().ok()?.modified().ok()?).filter(|since| possible.contains(since))
}
