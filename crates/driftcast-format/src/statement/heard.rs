//! What verified statements have said of a class, whatever has since become of them.
//!
//! A heartbeat gives way to the next, and a release to a new root or to a signer that did not know of it. So each leaves
//! its word here. See `journal/what-a-device-has-heard.md`.

use alloc::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Heartbeat, Release, ReleaseBody, RolloutTerms, Trust};
use crate::{ClassId, ClassName, Version};

/// What a device has heard of one class, and saves.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HeardRecord {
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
    pub dropped: Option<Version>,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Its key was replaced, and the new keys left its class out, as they do after a theft.
    LeftOut,
    /// The issuer gave its version to another bundle.
    Twin,
}

/// Whether a device whose `last` release is this one lacks an `urgent` version that the keys of `epoch` have named. A
/// revoked key's does not count, or its thief could raise alarms for ever.
pub fn lacks_urgent(last: Option<&ReleaseBody>, epoch: u32, urgent: Version) -> bool {
    urgent != Version::NONE && last.is_none_or(|last| !last.keeps_urgent(epoch, urgent) && !last.has_revoked(epoch))
}

impl HeardRecord {
    /// The highest version that a key which still counts has announced.
    pub fn claimed(&self) -> Version {
        self.claims.values().map(|claim| claim.version).max().unwrap_or_default()
    }

    /// The highest version of any verified release.
    pub fn released(&self) -> Version {
        self.released
    }

    /// The staged version and the terms of that release's rollout, until later keys speak of the class.
    pub fn standing_rollout(&self) -> Option<&(Version, RolloutTerms)> {
        self.rollout.as_ref().filter(|_| self.spoken_in <= self.released.epoch())
    }

    /// The highest urgent version that has been named, and that a device lacks whose `last` release is this one.
    pub fn unreached_urgent(&self, last: Option<&ReleaseBody>) -> Option<Version> {
        let heard = self.claims.iter().map(|(speaker, claim)| (&speaker.epoch, &claim.urgent)).chain(&self.revocations);
        heard.filter(|(epoch, urgent)| lacks_urgent(last, **epoch, **urgent)).map(|(_, urgent)| *urgent).max()
    }

    /// What a heartbeat has said against the release of this version.
    pub fn doubt_about(&self, version: Version) -> Option<Doubt> {
        self.doubt.filter(|(doubted, _)| *doubted == version).map(|(_, doubt)| doubt)
    }

    /// Takes the version of any verified release, whether or not the device could activate it.
    pub fn hear_release(&mut self, release: &Release, trust: &Trust) {
        let speaker = Speaker { epoch: release.version.epoch(), release_key: Some(release.statement().head().signer) };
        let rollout = release.staged().map(|staged| staged.version).zip(release.rollout_terms().cloned());
        self.raise_released(release.version, rollout);
        // A shortcut that was signed again gives the version of the release that was signed with it.
        let ahead = if release.lineage.is_superseded { 1 + u64::from(release.lineage.versions_skipped) } else { 0 };
        let version = Version(release.version.0.saturating_add(ahead));
        self.claim(&release.class, speaker, Claim { version, urgent: Version::NONE }, trust);
    }

    /// Remembers the urgent version of `release` if a device with this `last` release lacks it, and says whether it does. It
    /// does not if the release only signs again what one of the device's `bounds` has gone past.
    pub fn hear_revocation(&mut self, release: &Release, last: Option<&ReleaseBody>, bounds: &[Release]) -> bool {
        let is_passed = bounds.iter().any(|bound| bound.place().succeeds(&release.place()));
        let is_lacked = lacks_urgent(last, release.version.epoch(), release.urgent) && !is_passed;
        if is_lacked {
            self.raise_revocation(release.version.epoch(), release.urgent);
        }
        is_lacked
    }

    /// Takes the word of the issuer's heartbeat, or of a delegate's if the class is that delegate's.
    pub fn hear_heartbeat(
        &mut self,
        (class, id): (&ClassName, ClassId),
        active: Option<&Release>,
        heartbeat: &Heartbeat,
        trust: &Trust,
    ) {
        let release_key = heartbeat.statement().head().signer.checked_sub(1);
        let speaker = Speaker { epoch: heartbeat.counter.epoch(), release_key };
        let Ok(root) = trust.root_at(speaker.epoch) else { return };
        let mut delegates = (0..).zip(&root.release_keys).filter(|(_, key)| key.delegates(class));
        let own = heartbeat.listing(id);
        let listing = match release_key {
            None => own.or_else(|| delegates.next().and_then(|_| heartbeat.least_listing(class))),
            Some(signer) => own.filter(|_| delegates.any(|(place, _)| place == signer)),
        };
        if let Some(listing) = listing {
            self.claim(class, speaker, Claim { version: listing.version, urgent: listing.urgent }, trust);
        }
        let is_issuers_word = speaker == Speaker { epoch: trust.epoch(), release_key: None };
        let Some(active) = active.filter(|_| is_issuers_word) else { return };
        self.doubt = match own {
            Some(own) if own.names(active.general_body()) => None,
            Some(own) if own.disputes(active.general_body()) => Some((active.version, Doubt::Twin)),
            None if !trust.upholds(active) && !active.retires => Some((active.version, Doubt::LeftOut)),
            _ => self.doubt,
        };
    }

    /// Takes a version that only replaced keys have named.
    pub fn hear_rumour(&mut self, class: &ClassName, version: Version, trust: &Trust) {
        let speaker = Speaker { epoch: trust.epoch() - 1, release_key: None };
        self.claim(class, speaker, Claim { version, urgent: Version::NONE }, trust);
    }

    /// Forgets what replaced keys have said, for a device that has no bundle of the class and none to fetch. A delegate
    /// may still have an earlier release that counts, so its class's revocations stay. It says whether they went.
    pub fn forget_replaced_keys(&mut self, class: &ClassName, trust: &Trust) -> bool {
        self.drop_claims_before(class, trust.epoch(), trust);
        let is_own = !trust.root().release_keys.iter().any(|key| key.delegates(class));
        if is_own {
            self.revocations.clear();
        }
        is_own
    }

    /// Forgets the revocations that the `last` release has reached.
    pub fn settle(&mut self, last: Option<&ReleaseBody>) {
        self.revocations.retain(|epoch, urgent| lacks_urgent(last, *epoch, *urgent));
        let reached =
            self.claims.iter_mut().filter(|(speaker, claim)| !lacks_urgent(last, speaker.epoch, claim.urgent));
        reached.for_each(|(_, claim)| claim.urgent = Version::NONE);
    }

    /// Adds a saved record to what has been heard since the start.
    pub fn recall(&mut self, class: &ClassName, saved: Self, trust: &Trust) {
        // The notes may have reached the disk, and the root that went with them not.
        let lowered = |speaker: Speaker| match speaker.epoch > trust.epoch() {
            true => Speaker { epoch: trust.epoch(), release_key: None },
            false => speaker,
        };
        saved.claims.into_iter().for_each(|(speaker, claim)| self.claim(class, lowered(speaker), claim, trust));
        self.drop_claims_before(class, saved.spoken_in.min(trust.epoch()), trust);
        saved.revocations.into_iter().for_each(|(epoch, urgent)| self.raise_revocation(epoch, urgent));
        self.raise_released(saved.released, saved.rollout);
        (self.doubt, self.dropped) = (self.doubt.or(saved.doubt), self.dropped.max(saved.dropped));
    }

    fn claim(&mut self, class: &ClassName, speaker: Speaker, claim: Claim, trust: &Trust) {
        let held = self.claims.entry(speaker).or_default();
        *held = Claim { version: held.version.max(claim.version), urgent: held.urgent.max(claim.urgent) };
        self.drop_claims_before(class, speaker.epoch, trust);
    }

    /// Drops what the keys before `epoch` have announced, unless the newest root still upholds them.
    fn drop_claims_before(&mut self, class: &ClassName, epoch: u32, trust: &Trust) {
        self.spoken_in = epoch.max(self.spoken_in);
        self.claims.retain(|Speaker { epoch, release_key }, _| {
            *epoch >= self.spoken_in || release_key.is_some_and(|key| trust.upholds_signer(*epoch, key, class.as_str()))
        });
    }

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
