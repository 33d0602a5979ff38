//! The heartbeats of delegates. They serve only a device that has lost its floor: the issuer may have missed a
//! delegate's revocation, so its own heartbeat never gives a delegated class's newest version.

use std::collections::BTreeMap;

use super::clock::{Clock, millis};
use crate::statement::{Head, Heartbeat, Statement, Trust};
use crate::{ClassName, Uptime, Version};

/// Each delegate's newest heartbeat in this epoch, and when it was heard. None is saved, as none would be fresh.
#[derive(Default)]
pub struct Delegates(BTreeMap<u8, (Heartbeat, Uptime)>);

impl Delegates {
    pub fn has_passed(&self, head: &Head<'_>) -> bool {
        self.0.get(&head.signer).is_some_and(|(held, _)| head.version <= held.counter)
    }

    pub fn take(&mut self, heartbeat: Heartbeat, now: Uptime) {
        self.0.insert(heartbeat.statement().head().signer, (heartbeat, now));
    }

    pub fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.0.values().map(|(heartbeat, _)| heartbeat.statement())
    }

    /// The highest version that a class's delegates give it, if each has signed a fresh heartbeat: one may not have
    /// heard another's revocation. It counts only once a fresh heartbeat of the issuer's has shown the time.
    pub fn version_of(&self, class: &ClassName, trust: &Trust, clock: &Clock) -> Option<Version> {
        let signers = (1..=u8::MAX).zip(&trust.root().release_keys).filter(|(_, key)| key.classes.contains(class));
        let mut highest = None;
        for (signer, _) in signers {
            let (heartbeat, _) = self.0.get(&signer).filter(|(it, at)| clock.is_recent(it.time, millis(*at)))?;
            highest = highest.max(heartbeat.version_of(class.id()));
        }
        highest
    }
}
