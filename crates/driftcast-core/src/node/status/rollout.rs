//! What a node says about a staged or scheduled release.

use serde::{Deserialize, Serialize};

use super::{Ages, Progress, Sources, shortage};
use crate::node::catalog::Class;
use crate::statement::Release;
use crate::{Uptime, Version};

/// A class's staged release, and where the device stands towards it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolloutStatus {
    /// Where the device stands.
    pub state: RolloutState,
    /// The staged version.
    pub version: Version,
    /// The staged bundle's hash, in hexadecimal.
    pub sha256: String,
    /// Whom it is for, as `--stage` would give it.
    pub stage: String,
    /// Whether that includes the device's draw or one of its groups.
    pub is_in_stage: bool,
    /// The date before which no device activates it.
    pub not_before_unix_s: Option<f64>,
    /// The most that is left until the device is sure that the date has come. It is unset after that.
    pub due_in_s: Option<f64>,
    /// How much of it is here, unless it is active or is not for this device.
    pub progress: Option<Progress>,
    /// Why it cannot become active.
    pub note: Option<String>,
}

/// Where a device stands towards a staged release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RolloutState {
    /// It is not for this device.
    Outside,
    /// Its date has not come.
    Scheduled,
    /// Its date may have come, but neither a time service nor a signed time has shown that.
    AwaitsTime,
    /// A later release is known to exist, which may have ended the rollout.
    Superseded,
    /// The device may activate it, and is getting it or waiting for a holder.
    Fetching,
    /// It failed the operator's check.
    Rejected,
    /// The device cannot take it, and the note says why.
    Blocked,
    /// It is active.
    Active,
}

impl Sources<'_> {
    pub(super) fn rollout_status(&self, class: &Class, ages: &Ages, now: Uptime) -> Option<RolloutStatus> {
        let staged = class.staged()?;
        let terms = staged.rollout_terms()?;
        let is_in_stage = terms.audience.includes(self.config.draw, &self.config.groups);
        let awaited =
            terms.not_before.filter(|date| class.scheduled().is_some() && !ages.clock.has_reached(*date, now));
        let is_active = class.active_version() == staged.version;
        let is_wanted = !is_active && (class.standing().is_some() || (class.takes && is_in_stage));
        let note = self.obstacle(class, staged).filter(|_| is_wanted);
        let state = match awaited {
            _ if is_active => RolloutState::Active,
            _ if !is_wanted => RolloutState::Outside,
            _ if self.setbacks.rejection(staged).is_some() => RolloutState::Rejected,
            _ if note.is_some() => RolloutState::Blocked,
            _ if class.due().is_some() => RolloutState::Fetching,
            _ if class.is_superseded() => RolloutState::Superseded,
            Some(date) if ages.time_ms.is_some_and(|time_ms| time_ms < date.unix_ms()) => RolloutState::Scheduled,
            Some(_) => RolloutState::AwaitsTime,
            None => RolloutState::Superseded,
        };
        Some(RolloutStatus {
            state,
            version: staged.version,
            sha256: hex::encode(staged.sha256),
            stage: terms.audience.to_string(),
            is_in_stage,
            not_before_unix_s: terms.not_before.map(|date| date.unix_ms() as f64 / 1000.0),
            due_in_s: awaited.and_then(|date| ages.clock.reaches_at(date, now)).map(|at| at.since(now) as f64 / 1e6),
            progress: is_wanted.then(|| self.progress(class, staged)),
            note,
        })
    }

    /// The version that the device would have activated by now, if a root had not ended its schedule's statement.
    pub(super) fn lapsed_and_due(&self, class: &Class, ages: &Ages, now: Uptime) -> Option<Version> {
        let (version, terms) = class.lapsed_rollout()?;
        let date = terms.not_before?;
        let is_due = ages.clock.has_reached(date, now) || ages.time_ms >= Some(date.unix_ms());
        (is_due && terms.audience.includes(self.config.draw, &self.config.groups)).then_some(*version)
    }

    /// Why a device in the audience cannot activate the staged release.
    fn obstacle(&self, class: &Class, staged: &Release) -> Option<String> {
        match self.setbacks.rejection(staged) {
            Some(rejection) => Some(rejection.reason.clone()),
            None if class.standing().is_some() => shortage(class),
            None if class.admits(staged) => Some("its payloads do not give the bundle that was signed".into()),
            None => Some("this device has had a later decision, which it keeps".into()),
        }
    }
}
