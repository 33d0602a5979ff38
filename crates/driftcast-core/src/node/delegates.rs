//! The heartbeats of delegates. They serve only a device that has lost its floor: the issuer may have missed a
//! delegate's revocation, so its own heartbeat never lists a delegated class.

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

    /// The highest version that a fresh heartbeat gives a class which its signer may publish. `is_borne_out` says
    /// whether a fresh heartbeat of the issuer's has shown the time, which then counts in place of the device's clock.
    pub fn version_of(&self, class: &ClassName, trust: &Trust, clock: &Clock, is_borne_out: bool) -> Option<Version> {
        let counts = |(heartbeat, heard_at): &&(Heartbeat, Uptime)| {
            let (time, heard_ms) = (heartbeat.time, millis(*heard_at));
            let is_fresh = clock.is_fresh(time, heard_ms) || is_borne_out && clock.is_recent(time, heard_ms);
            is_fresh
                && Heartbeat::delegate(trust.root(), &heartbeat.statement().head()).is_some_and(|key| key.allows(class))
        };
        self.0.values().filter(counts).filter_map(|(heartbeat, _)| heartbeat.version_of(class.id())).max()
    }
}
