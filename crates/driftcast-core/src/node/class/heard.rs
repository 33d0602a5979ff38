//! What a device has heard of a class, whatever has become of the statements that said it.
//!
//! A heartbeat gives way to the next, and a release to a new root or to a signer that did not know of it. So each leaves
//! its word here, and status, imports and rollouts read only this. See `journal/what-a-device-has-heard.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Class;
use crate::Version;
use crate::statement::{Heartbeat, Release, ReleaseBody, RolloutTerms, Trust};

#[derive(Default)]
pub struct Heard {
    record: Record,
    /// The release of each epoch that names the highest missing revocation. Its statement stays in the store, in case
    /// the saved record is damaged or does not fit on the disk.
    witnesses: BTreeMap<u32, Release>,
}

/// The part that is saved.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    /// The highest that each key has announced. The word of a replaced key stands until later keys speak of the class.
    claims: BTreeMap<Speaker, Claim>,
    /// The last epoch whose keys have spoken of the class.
    spoken_in: u32,
    /// The highest version of any verified release. A new root must not bring back a rollout below it.
    released: Version,
    /// That release's staged version and its terms, if it has a rollout.
    rollout: Option<(Version, RolloutTerms)>,
    /// The highest missing urgent version that each epoch's releases have shown. Only an activation ends one, since a
    /// later signer may never have heard of it.
    revocations: BTreeMap<u32, Version>,
    /// What a heartbeat has said against the active release of this version.
    doubt: Option<(Version, Doubt)>,
    /// The version whose bundle the device gave up when it ceased to take the class.
    dropped: Option<Version>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Speaker {
    epoch: u32,
    /// Its place among the root's release keys, or `None` for the heartbeat key.
    release_key: Option<u8>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Claim {
    version: Version,
    urgent: Version,
}

/// Why a heartbeat casts doubt on the active bundle.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Its key was replaced, and the new keys left its class out, as they do after a theft.
    LeftOut,
    /// The issuer gave its version to another bundle.
    Twin,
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

/// Whether a device whose `last` release is this one lacks an `urgent` version that the keys of `epoch` have named. A
/// revoked key's does not count, or its thief could raise alarms for ever.
fn lacks(last: Option<&ReleaseBody>, epoch: u32, urgent: Version) -> bool {
    urgent != Version::NONE && last.is_none_or(|last| !last.keeps_urgent(epoch, urgent) && !last.has_revoked(epoch))
}

impl Class {
    /// The highest version that is known to exist. A staged one counts only if it has been active.
    pub fn announced(&self) -> Version {
        let claimed = self.heard.record.claims.values().map(|claim| claim.version);
        claimed.chain(self.floor).fold(self.newest_version().max(self.active_version()), Ord::max)
    }

    /// Whether a statement is known to follow the newest one here, so that it may have ended a rollout.
    pub fn is_superseded(&self) -> bool {
        let Record { claims, released, .. } = &self.heard.record;
        claims.values().map(|claim| claim.version).fold(*released, Ord::max) > self.newest_version()
    }

    /// The staged version and the terms of a rollout whose statement a root has ended, until later keys speak of the class.
    pub fn lapsed_rollout(&self) -> Option<&(Version, RolloutTerms)> {
        let Record { rollout, released, spoken_in, .. } = &self.heard.record;
        let has_lapsed = self.takes && *released > self.newest_version() && *spoken_in <= released.epoch();
        rollout.as_ref().filter(|(staged, _)| has_lapsed && *staged > self.announced())
    }

    /// The highest urgent version that the device has heard of and lacks.
    pub fn missing_urgent(&self) -> Option<Version> {
        let sought = self.targets().map(|target| target.urgent).filter(|urgent| self.lacks_urgent(*urgent));
        sought.chain(self.unreached_urgent().filter(|_| self.takes)).chain(self.given_up_urgent()).max()
    }

    fn unreached_urgent(&self) -> Option<Version> {
        let Record { claims, revocations, .. } = &self.heard.record;
        let heard = claims.iter().map(|(speaker, claim)| (&speaker.epoch, &claim.urgent)).chain(revocations);
        heard.filter(|(epoch, urgent)| lacks(self.last_body(), **epoch, **urgent)).map(|(_, urgent)| *urgent).max()
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.heard.record.doubt.filter(|(version, _)| *version == self.active_version()).map(|(_, doubt)| doubt)
    }

    /// Whether the device gave up `release` with its class, and has heard of a successor. Bringing it back is then no repair.
    pub(super) fn has_outlived(&self, release: &Release) -> bool {
        self.heard.record.dropped == Some(release.version)
            && (self.announced() > release.version || self.unreached_urgent().is_some())
    }

    /// Takes the word of any verified release, whether or not the device could activate it.
    pub fn hear_release(&mut self, release: &Release, trust: &Trust) {
        let speaker = Speaker { epoch: release.version.epoch(), release_key: Some(release.statement().head().signer) };
        let rollout = release.staged().map(|staged| staged.version).zip(release.rollout_terms().cloned());
        self.heard.record.raise_released(release.version, rollout);
        // A shortcut that was signed again gives the version of the release that was signed with it.
        let ahead = if release.lineage.is_superseded { 1 + u64::from(release.lineage.versions_skipped) } else { 0 };
        let version = Version(release.version.0.saturating_add(ahead));
        self.claim(speaker, Claim { version, urgent: Version::NONE }, trust);
        self.note_revocation(release);
        self.note_if_given_up(release, trust);
    }

    /// Remembers the urgent version of `release`, unless it only signs again what the device has already gone past. A
    /// class that is no longer taken counts too, since it may be taken again.
    pub(super) fn note_revocation(&mut self, release: &Release) {
        let is_passed = self.bounds.iter().any(|bound| bound.place().succeeds(&release.place()));
        let epoch = release.version.epoch();
        if (self.takes || self.floor.is_some()) && lacks(self.last_body(), epoch, release.urgent) && !is_passed {
            self.heard.record.raise_revocation(epoch, release.urgent);
            let held = self.heard.witnesses.entry(epoch).or_insert_with(|| release.clone());
            if (held.urgent, held.version) < (release.urgent, release.version) {
                *held = release.clone();
            }
        }
    }

    /// Takes the word of the issuer's heartbeat, or of a delegate's if the class is that delegate's.
    pub fn hear_heartbeat(&mut self, heartbeat: &Heartbeat, trust: &Trust) {
        let release_key = heartbeat.statement().head().signer.checked_sub(1);
        let speaker = Speaker { epoch: heartbeat.counter.epoch(), release_key };
        let Ok(root) = trust.root_at(speaker.epoch) else { return };
        let mut delegates = (0..).zip(&root.release_keys).filter(|(_, key)| key.delegates(&self.name));
        let own = heartbeat.listing(self.id);
        let listing = match release_key {
            None => own.or_else(|| delegates.next().and_then(|_| heartbeat.least_listing(&self.name))),
            Some(signer) => own.filter(|_| delegates.any(|(place, _)| place == signer)),
        };
        if let Some(listing) = listing {
            self.claim(speaker, Claim { version: listing.version, urgent: listing.urgent }, trust);
        }
        let is_issuers_word = speaker == Speaker { epoch: trust.epoch(), release_key: None };
        let Some(active) = self.active.as_ref().filter(|_| is_issuers_word) else { return };
        self.heard.record.doubt = match own {
            Some(own) if own.names(active.general_body()) => None,
            Some(own) if own.disputes(active.general_body()) => Some((active.version, Doubt::Twin)),
            None if !trust.upholds(active) && !active.retires => Some((active.version, Doubt::LeftOut)),
            _ => self.heard.record.doubt,
        };
    }

    /// Takes a version that only replaced keys have named, as the notes of an earlier program give it.
    pub fn hear_rumour(&mut self, version: Version, trust: &Trust) {
        let speaker = Speaker { epoch: trust.epoch() - 1, release_key: None };
        self.claim(speaker, Claim { version, urgent: Version::NONE }, trust);
    }

    fn claim(&mut self, speaker: Speaker, claim: Claim, trust: &Trust) {
        let held = self.heard.record.claims.entry(speaker).or_default();
        *held = Claim { version: held.version.max(claim.version), urgent: held.urgent.max(claim.urgent) };
        self.drop_claims_before(speaker.epoch, trust);
    }

    /// Drops what the keys before `epoch` have announced, unless the newest root still upholds them.
    fn drop_claims_before(&mut self, epoch: u32, trust: &Trust) {
        let Record { claims, spoken_in, .. } = &mut self.heard.record;
        *spoken_in = epoch.max(*spoken_in);
        claims.retain(|Speaker { epoch, release_key }, _| {
            epoch >= spoken_in || release_key.is_some_and(|key| trust.upholds_signer(*epoch, key, self.name.as_str()))
        });
    }

    /// Forgets what replaced keys have said of the class, if the device has no bundle of it and none to fetch. A delegate
    /// may still have an earlier release that counts, so its class's revocations stay.
    pub fn forget_if_unused(&mut self, trust: &Trust) {
        if self.takes && self.shown().is_none() && self.lost().is_none() && self.targets().next().is_none() {
            self.drop_claims_before(trust.epoch(), trust);
            if !trust.root().release_keys.iter().any(|key| key.delegates(&self.name)) {
                (self.heard.record.revocations, self.heard.witnesses) = Default::default();
            }
        }
    }

    /// Forgets the revocations that the device has reached, and notes a class that it has dropped.
    pub fn settle_heard(&mut self) {
        let last = self.last().cloned();
        let (last, Heard { record, witnesses }) = (last.as_ref().map(Release::general_body), &mut self.heard);
        record.revocations.retain(|epoch, urgent| lacks(last, *epoch, *urgent));
        witnesses.retain(|epoch, witness| lacks(last, *epoch, witness.urgent));
        for (_, claim) in record.claims.iter_mut().filter(|(speaker, claim)| !lacks(last, speaker.epoch, claim.urgent))
        {
            claim.urgent = Version::NONE;
        }
        record.dropped = if self.takes { record.dropped.filter(|_| self.active.is_none()) } else { self.floor };
    }

    /// The record, if it says more than the floor does. A class that was only ever relayed needs none.
    pub fn record_to_save(&self) -> Option<Record> {
        let record = &self.heard.record;
        let is_ahead =
            self.announced().max(record.released) > self.floor.unwrap_or_default() || self.lapsed_rollout().is_some();
        let has_doubt = record.doubt.is_some_and(|(version, _)| self.floor == Some(version));
        let has_news = is_ahead || has_doubt || self.unreached_urgent().is_some() || record.dropped.is_some();
        ((self.takes || self.floor.is_some()) && has_news).then(|| record.clone())
    }

    /// Adds a saved record to what has been heard since the start.
    pub fn recall_record(&mut self, saved: Record, trust: &Trust) {
        // The notes may have reached the disk, and the root that went with them not.
        let lowered = |speaker: Speaker| match speaker.epoch > trust.epoch() {
            true => Speaker { epoch: trust.epoch(), release_key: None },
            false => speaker,
        };
        saved.claims.into_iter().for_each(|(speaker, claim)| self.claim(lowered(speaker), claim, trust));
        self.drop_claims_before(saved.spoken_in.min(trust.epoch()), trust);
        let record = &mut self.heard.record;
        saved.revocations.into_iter().for_each(|(epoch, urgent)| record.raise_revocation(epoch, urgent));
        record.raise_released(saved.released, saved.rollout);
        (record.doubt, record.dropped) = (record.doubt.or(saved.doubt), record.dropped.max(saved.dropped));
    }

    /// The statement's body of the release that is active, or was so last.
    fn last_body(&self) -> Option<&ReleaseBody> {
        self.last().map(Release::general_body)
    }
}

impl Record {
    fn raise_released(&mut self, version: Version, rollout: Option<(Version, RolloutTerms)>) {
        if version > self.released {
            (self.released, self.rollout) = (version, rollout);
        }
    }

    fn raise_revocation(&mut self, epoch: u32, urgent: Version) {
        let held = self.revocations.entry(epoch).or_default();
        *held = urgent.max(*held);
    }
}
