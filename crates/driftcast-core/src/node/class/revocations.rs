//! The urgent versions that a device has heard of and still lacks, whatever has become of the releases that named them.
//!
//! A new root, or a later release by a signer that did not know of it, takes a release out of the catalog while the bundle
//! that it revokes stays active. Its statement is then left in the store, so that remembering it needs no write.

use std::collections::BTreeMap;

use crate::Version;
use crate::statement::Release;

#[derive(Default)]
pub struct Revocations {
    highest: Option<Version>,
    /// The release of each epoch that names the highest. An earlier epoch's stays, since a later one's may not fit on the disk.
    witnesses: BTreeMap<u32, Release>,
}

impl Revocations {
    pub fn highest(&self) -> Option<Version> {
        self.highest
    }

    /// The statements from which a start learns of them again. None is fetched or passed on for being here.
    pub fn witnesses(&self) -> impl Iterator<Item = &Release> {
        self.witnesses.values()
    }

    pub fn hear(&mut self, release: &Release) {
        self.highest = self.highest.max(Some(release.urgent));
        let held = self.witnesses.entry(release.version.epoch()).or_insert_with(|| release.clone());
        if (held.urgent, held.version) < (release.urgent, release.version) {
            *held = release.clone();
        }
    }

    /// Forgets those that an active release with this `decision` has reached.
    pub fn settle(&mut self, decision: Version) {
        self.highest.take_if(|highest| *highest <= decision);
        self.witnesses.retain(|_, witness| witness.urgent > decision);
    }

    /// Gives up the statements whose versions belong to other bundles, since the store has one file for each version.
    pub fn make_way(&mut self, is_twin: impl Fn(&Release) -> bool) {
        self.witnesses.retain(|_, witness| !is_twin(witness));
    }
}
