//! What a device has heard of a class, whatever has become of the statements that said it.
//!
//! Each statement leaves its word in the class's record, and status, imports and rollouts read only that.

use std::collections::BTreeMap;

use super::Class;
use crate::Version;
pub use crate::statement::{Doubt, HeardRecord as Record};
use crate::statement::{Heartbeat, Release, ReleaseBody, RolloutTerms, Trust, lacks_urgent};

#[derive(Default)]
pub struct Heard {
    record: Record,
    /// The release of each epoch that names the highest missing revocation. Its statement stays in the store, in case
    /// the saved record is damaged or does not fit on the disk.
    witnesses: BTreeMap<u32, Release>,
}

impl Heard {
    /// None is fetched or passed on for being here.
    pub fn witnesses(&self) -> impl Iterator<Item = &Release> {
        self.witnesses.values()
    }

    /// Gives up the statements whose versions belong to other bundles, since the store has one file for each version.
    pub fn make_way(&mut self, is_twin: impl Fn(&Release) -> bool) {
        self.witnesses.retain(|_, witness| !is_twin(witness));
    }
}

impl Class {
    /// The highest version that is known to exist. A staged one counts only if it has been active.
    pub fn announced(&self) -> Version {
        self.heard
            .record
            .claimed()
            .max(self.floor.unwrap_or_default())
            .max(self.newest_version())
            .max(self.active_version())
    }

    /// Whether a statement is known to follow the newest one here, so that it may have ended a rollout.
    pub fn is_superseded(&self) -> bool {
        self.heard.record.claimed().max(self.heard.record.released()) > self.newest_version()
    }

    /// The staged version and the terms of a rollout whose statement a root has ended, until later keys speak of the class.
    pub fn lapsed_rollout(&self) -> Option<&(Version, RolloutTerms)> {
        let has_lapsed = self.takes && self.heard.record.released() > self.newest_version();
        self.heard.record.standing_rollout().filter(|(staged, _)| has_lapsed && *staged > self.announced())
    }

    /// The highest urgent version that the device has heard of and lacks.
    pub fn missing_urgent(&self) -> Option<Version> {
        let sought = self.targets().map(|target| target.urgent).filter(|urgent| self.lacks_urgent(*urgent));
        sought.chain(self.unreached_urgent().filter(|_| self.takes)).chain(self.given_up_urgent()).max()
    }

    fn unreached_urgent(&self) -> Option<Version> {
        self.heard.record.unreached_urgent(self.last_body())
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.heard.record.doubt_about(self.active_version())
    }

    /// Whether the device gave up `release` with its class, and has heard of a successor. Bringing it back is then no repair.
    pub(super) fn has_outlived(&self, release: &Release) -> bool {
        self.heard.record.dropped == Some(release.version)
            && (self.announced() > release.version || self.unreached_urgent().is_some())
    }

    /// Takes the word of any verified release, whether or not the device could activate it.
    pub fn hear_release(&mut self, release: &Release, trust: &Trust) {
        self.heard.record.hear_release(release, trust);
        self.note_revocation(release);
        self.note_if_given_up(release, trust);
    }

    /// Remembers the urgent version of `release`, unless it only signs again what the device has already gone past. A
    /// class that is no longer taken counts too, since it may be taken again.
    pub(super) fn note_revocation(&mut self, release: &Release) {
        let (last, epoch) = (self.last().cloned(), release.version.epoch());
        let last = last.as_ref().map(Release::general_body);
        if (self.takes || self.floor.is_some()) && self.heard.record.hear_revocation(release, last, &self.bounds) {
            let held = self.heard.witnesses.entry(epoch).or_insert_with(|| release.clone());
            if (held.urgent, held.version) < (release.urgent, release.version) {
                *held = release.clone();
            }
        }
    }

    /// Takes the word of the issuer's heartbeat, or of a delegate's if the class is that delegate's.
    pub fn hear_heartbeat(&mut self, heartbeat: &Heartbeat, trust: &Trust) {
        self.heard.record.hear_heartbeat((&self.name, self.id), self.active.as_ref(), heartbeat, trust);
    }

    /// Takes a version that only replaced keys have named, as the notes of an earlier program give it.
    pub fn hear_rumour(&mut self, version: Version, trust: &Trust) {
        self.heard.record.hear_rumour(&self.name, version, trust);
    }

    /// Forgets what replaced keys have said of the class, if the device has no bundle of it and none to fetch.
    pub fn forget_if_unused(&mut self, trust: &Trust) {
        let is_unused =
            self.takes && self.shown().is_none() && self.lost().is_none() && self.targets().next().is_none();
        if is_unused && self.heard.record.forget_replaced_keys(&self.name, trust) {
            self.heard.witnesses.clear();
        }
    }

    /// Forgets the revocations that the device has reached, and notes a class that it has dropped.
    pub fn settle_heard(&mut self) {
        let last = self.last().cloned();
        let (last, Heard { record, witnesses }) = (last.as_ref().map(Release::general_body), &mut self.heard);
        record.settle(last);
        witnesses.retain(|epoch, witness| lacks_urgent(last, *epoch, witness.urgent));
        record.dropped = if self.takes { record.dropped.filter(|_| self.active.is_none()) } else { self.floor };
    }

    /// The record, if it says more than the floor does. A class that was only ever relayed needs none.
    pub fn record_to_save(&self) -> Option<Record> {
        let record = &self.heard.record;
        let is_ahead =
            self.announced().max(record.released()) > self.floor.unwrap_or_default() || self.lapsed_rollout().is_some();
        let has_doubt = self.floor.is_some_and(|floor| record.doubt_about(floor).is_some());
        let has_news = is_ahead || has_doubt || self.unreached_urgent().is_some() || record.dropped.is_some();
        ((self.takes || self.floor.is_some()) && has_news).then(|| record.clone())
    }

    /// Adds a saved record to what has been heard since the start.
    pub fn recall_record(&mut self, saved: Record, trust: &Trust) {
        self.heard.record.recall(&self.name, saved, trust);
    }

    /// The statement's body of the release that is active, or was so last.
    fn last_body(&self) -> Option<&ReleaseBody> {
        self.last().map(Release::general_body)
    }
}
