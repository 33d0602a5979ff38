//! Keeps a class's first rollout from looking like a retirement on a device outside it.

use std::collections::BTreeSet;

use super::job::{Done, Installed, Outcome};
use super::{ClassState, Config, Status};
use crate::{ClassName, Version};

/// The retirements that the store knows to have [removed nothing](crate::storage::Storage::is_none_yet).
#[derive(Default)]
pub struct NoneYet(pub BTreeSet<(ClassName, Version)>);

impl NoneYet {
    pub fn note(&mut self, done: &Done) {
        if let Outcome::Installed(release, Installed::NoneYet) = &done.outcome {
            self.0.retain(|(class, _)| *class != release.class);
            self.0.insert((release.class.clone(), release.version));
        }
    }

    /// Shows such a class as it was before the rollout: nothing is removed, and one that `config` names lacks its bundle.
    pub fn show(&self, mut status: Status, config: &Config) -> Status {
        for (name, version) in &self.0 {
            let Some(class) = status.classes.get_mut(name) else { continue };
            let is_none_yet = class.removed_version.take_if(|removed| removed == version).is_some();
            if is_none_yet && class.state == ClassState::Retired && config.classes.is_some() {
                class.state = ClassState::Empty;
            }
        }
        status
    }
}
