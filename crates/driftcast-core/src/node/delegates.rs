//! The heartbeats of delegates. They serve a device that has lost its floor: the issuer may have missed a delegate's
//! revocation, so its own heartbeat never gives a delegated class's newest version. They also show a beam a slow clock.

use std::collections::BTreeMap;

use super::clock::{Clock, Pace, millis};
use crate::statement::{Head, Heartbeat, Release, Statement, Trust};
use crate::wire::Awaited;
use crate::{ClassName, Timestamp, Uptime, Version};

/// Each delegate's newest heartbeat in this epoch. None is saved, since after a restart none would be fresh.
#[derive(Default)]
pub struct Delegates(BTreeMap<u8, Heard>);

struct Heard {
    heartbeat: Heartbeat,
    at: Uptime,
    keeps_pace: bool,
    pace: Pace,
    /// How far the delegate's clock is behind the issuer's. Only a heartbeat that kept pace shows that, since any other
    /// may just be old.
    lag_ms: i64,
}

impl Delegates {
    pub fn has_passed(&self, head: &Head<'_>) -> bool {
        self.0.get(&head.signer).is_some_and(|held| head.version <= held.heartbeat.counter)
    }

    pub fn take(&mut self, heartbeat: Heartbeat, now: Uptime, signed_time: Timestamp) {
        let signer = heartbeat.statement().head().signer;
        let (mut pace, last_lag_ms) = self.0.get(&signer).map(|last| (last.pace, last.lag_ms)).unwrap_or_default();
        let keeps_pace = pace.hear(now, heartbeat.time).is_some();
        let lag_ms = if keeps_pace { (signed_time.unix_ms() - heartbeat.time.unix_ms()).max(0) } else { last_lag_ms };
        self.0.insert(signer, Heard { heartbeat, at: now, keeps_pace, pace, lag_ms });
    }

    /// How slow the clock that dated a release may be, if it is a delegate's.
    pub fn lag_ms(&self, release: &Release, trust: &Trust) -> i64 {
        let key = trust.signer_of(release).map(|signer| signer.key);
        let mut listed = (1..=u8::MAX).zip(&trust.root().release_keys).filter(|(_, it)| Some(it.key) == key);
        listed.find_map(|(signer, _)| self.0.get(&signer)).map_or(0, |heard| heard.lag_ms)
    }

    pub fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.0.values().map(|heard| heard.heartbeat.statement())
    }

    /// The highest version that a class's delegates give it, if each has signed a fresh heartbeat: one may not have
    /// heard another's revocation. It counts only once a fresh heartbeat of the issuer's has shown the time.
    ///
    /// If none lists the class, that is the version of its `retirement`. A delegate that is not heard may have revived it.
    pub fn version_of(
        &self,
        class: &ClassName,
        retirement: Option<Version>,
        trust: &Trust,
        clock: &Clock,
    ) -> Option<Version> {
        let mut highest = None;
        for signer in signers(class, trust) {
            highest = highest.max(self.fresh(signer, clock)?.version_of(class.id()));
        }
        highest.or(retirement)
    }

    /// The heartbeats that [`Self::version_of`] lacks for these classes.
    pub fn awaited<'a>(
        &self,
        classes: impl Iterator<Item = &'a ClassName>,
        trust: &Trust,
        clock: &Clock,
    ) -> Option<Awaited> {
        let lacked = classes.flat_map(|class| signers(class, trust)).filter(|it| self.fresh(*it, clock).is_none());
        let keys = lacked.fold(0, |keys, signer| keys | bit(signer));
        (keys != 0).then(|| Awaited { keys, after: Timestamp::from_unix_ms(clock.start_ms()) })
    }

    /// The heartbeats that a neighbour is waiting for.
    pub fn answers(&self, awaited: Awaited) -> impl Iterator<Item = &Statement> {
        let asked = self.0.iter().filter(move |(signer, _)| awaited.keys & bit(**signer) != 0);
        asked.map(|(_, heard)| &heard.heartbeat).filter(move |it| it.time > awaited.after).map(Heartbeat::statement)
    }

    fn fresh(&self, signer: u8, clock: &Clock) -> Option<&Heartbeat> {
        let Heard { heartbeat, at, keeps_pace, .. } = self.0.get(&signer)?;
        clock.is_recent(heartbeat.time, millis(*at), *keeps_pace).then_some(heartbeat)
    }
}

/// The numbers under which a class's delegates sign heartbeats.
fn signers(class: &ClassName, trust: &Trust) -> impl Iterator<Item = u8> {
    let keys = (1..=u8::MAX).zip(&trust.root().release_keys);
    keys.filter(move |(_, key)| key.delegates(class)).map(|(signer, _)| signer)
}

/// The bit that stands for a signer in [`Awaited`]. A root has at most 16 release keys.
fn bit(signer: u8) -> u16 {
    1 << (signer - 1)
}
