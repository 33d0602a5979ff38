//! What the writers have found in their mirrors. An issuer that was restored from a snapshot may have forgotten it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use driftcast_core::ClassName;
use driftcast_core::statement::{Release, Trust};
use driftcast_store::locked;

use super::stored::Stored;

/// The newest that one mirror has shown since the daemon started, all of it verified. A mirror cannot take any of it back.
#[derive(Clone, Default)]
pub struct Reading(Arc<Mutex<Shown>>);

#[derive(Default)]
struct Shown {
    trust: Option<Trust>,
    releases: BTreeMap<ClassName, Release>,
    is_whole: bool,
}

impl Reading {
    pub(super) fn add(&self, stored: &Stored) {
        let shown = &mut *locked(&self.0);
        if shown.trust.as_ref().is_none_or(|trust| trust.epoch() < stored.trust.epoch()) {
            shown.trust = Some(stored.trust.clone());
        }
        for release in stored.releases.iter().filter(|release| stored.trust.upholds(release)) {
            if shown.releases.get(&release.class).is_none_or(|held| held.version < release.version) {
                shown.releases.insert(release.class.clone(), release.clone());
            }
        }
        shown.is_whole |= stored.is_whole();
    }

    /// Whether the mirror has once answered for its head and all that the head names.
    pub fn is_whole(&self) -> bool {
        locked(&self.0).is_whole
    }

    /// The longest chain of roots, and the newest release of each class.
    pub fn newest(&self) -> Option<(Trust, Vec<Release>)> {
        let shown = locked(&self.0);
        Some((shown.trust.clone()?, shown.releases.values().cloned().collect()))
    }
}
