//! What is wrong with the policy in force. The text, the JSON, the metrics and `--max-age` all give this one answer.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use driftcast_core::ClassName;
use driftcast_core::node::{ClassState, ClassStatus};
use serde::Serialize;

use super::overview::Overview;
use crate::words::span;

/// One reason not to rely on the device.
#[derive(Clone, Serialize)]
pub struct Fault {
    /// `None` if it concerns the whole device.
    pub class: Option<ClassName>,
    pub reason: String,
}

impl Fault {
    pub fn of(class: &ClassName, reason: impl Into<String>) -> Self {
        Self { class: Some(class.clone()), reason: reason.into() }
    }
}

impl Display for Fault {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.class.iter().try_for_each(|class| write!(f, "{class}: "))?;
        f.write_str(&self.reason)
    }
}

impl Overview {
    /// Every fault that no limit on the age excuses. `on_disk` are those of the device's files.
    pub(super) fn find_faults(&self, on_disk: impl Iterator<Item = String>) -> Vec<Fault> {
        let is_bare = self.taken_classes().next().is_none().then(|| "no bundle is active".to_owned());
        let of_device = is_bare.into_iter().chain(on_disk).map(|reason| Fault { class: None, reason });
        let of_classes = self.taken_classes().filter_map(|(name, it)| Some(Fault::of(name, self.class_fault(it)?)));
        let of_hooks = self.hooks.keys().filter_map(|name| Some(Fault::of(name, self.hook_doubt(name)?)));
        of_device.chain(of_classes).chain(of_hooks).chain(self.opa_problems()).collect()
    }

    /// Why the policy in force may be more than `limit` behind the issuer's.
    pub fn faults_within(&self, limit: Duration) -> Vec<Fault> {
        let too_old =
            self.taken_classes().filter(|(name, _)| !self.has_fault(Some(name))).filter_map(|(name, class)| {
                let age_s = class.confirmed_age_s.filter(|age_s| *age_s > limit.as_secs_f64())?;
                Some(Fault::of(name, format!("last known to be the newest {} ago", span(age_s))))
            });
        too_old.chain(self.faults.iter().cloned()).collect()
    }

    pub fn has_fault(&self, class: Option<&ClassName>) -> bool {
        self.faults.iter().any(|fault| fault.class.as_ref() == class)
    }

    pub fn class_fault(&self, class: &ClassStatus) -> Option<String> {
        let note = class.note.as_deref().unwrap_or_default();
        match class.state {
            ClassState::Rejected => Some(format!("the newest version is rejected: {note}")),
            ClassState::NoKey => Some(note.into()),
            _ if class.version.is_none() => Some("no bundle is active".into()),
            _ if class.parts.is_some() => class.parts.as_ref()?.iter().find_map(|part| self.class_fault(part)),
            ClassState::Disputed => Some(format!("it is disputed: {note}")),
            // Where the issuer has named no other bundle, only the note gives the doubt about a thief's.
            ClassState::Current if class.note.is_some() => class.note.clone(),
            _ => self.why_outdated(class).or_else(|| {
                class.confirmed_age_s.is_none().then(|| "its age is unknown, since a clock is wrong".into())
            }),
        }
    }

    /// Why the active version will not do, however lately it was confirmed: an urgent version has replaced it, or a
    /// newer one cannot be taken. A routine version that is merely on its way is no reason.
    pub fn why_outdated(&self, class: &ClassStatus) -> Option<String> {
        if let Some(parts) = &class.parts {
            return parts.iter().find_map(|part| self.why_outdated(part));
        }
        let (active, newest) = class.version.zip(class.newest_version)?;
        if newest <= active {
            let urgent = class.missing_urgent_version?;
            return Some(format!(
                "version {active} leaves out the urgent version {urgent}; publish the class again, urgently"
            ));
        }
        let unreadable = self.report.status.needs_upgrade.as_ref().filter(|_| class.progress.is_none());
        match (class.note.as_ref().or(unreadable), class.missing_urgent_version) {
            (Some(obstacle), _) => Some(format!("version {newest} cannot be taken: {obstacle}")),
            (None, urgent) => Some(format!("the urgent version {} has yet to become active", urgent?)),
        }
    }
}
