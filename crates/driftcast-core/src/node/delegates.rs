//! The heartbeats of delegates. The issuer may have missed a delegate's revocation, so only they can confirm a delegated
//! class, or vouch for it on a device that has lost its floor. They also show a beam a slow clock.

use std::collections::BTreeMap;

use super::clock::{Clock, Pace, SKEW_MS, millis};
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
    /// Whether it is known not to have come long before its date. Any other may be of any age.
    is_well_dated: bool,
    pace: Pace,
    /// How far the delegate's clock is behind the issuer's. Only a heartbeat that kept pace shows that, since any other
    /// may just be old.
    lag_ms: i64,
}

impl Delegates {
    pub fn has_passed(&self, head: &Head<'_>) -> bool {
        self.0.get(&head.signer).is_some_and(|held| head.version <= held.heartbeat.counter)
    }

    /// Returns whether its listings differ from those of the delegate's last.
    pub fn take(&mut self, heartbeat: Heartbeat, now: Uptime, signed_time: Timestamp, clock: &Clock) -> bool {
        let signer = heartbeat.statement().head().signer;
        let is_news = self.0.get(&signer).is_none_or(|last| last.heartbeat.newest != heartbeat.newest);
        let (mut pace, last_lag_ms) = self.0.get(&signer).map(|last| (last.pace, last.lag_ms)).unwrap_or_default();
        let keeps_pace = pace.hear(now, heartbeat.time).is_some();
        let lag_ms = if keeps_pace { (signed_time.unix_ms() - heartbeat.time.unix_ms()).max(0) } else { last_lag_ms };
        let is_well_dated = clock.time_ms(millis(now)) >= Some(heartbeat.time.unix_ms() - SKEW_MS);
        self.0.insert(signer, Heard { heartbeat, at: now, keeps_pace, is_well_dated, pace, lag_ms });
        is_news
    }

    /// How slow the clock that dated a release may be, if it is a delegate's.
    pub fn lag_ms(&self, release: &Release, trust: &Trust) -> i64 {
        self.of_signer(release, trust).map_or(0, |heard| heard.lag_ms)
    }

    fn of_signer(&self, release: &Release, trust: &Trust) -> Option<&Heard> {
        let key = trust.signer_of(release).map(|signer| signer.key);
        let mut listed = (1..=u8::MAX).zip(&trust.root().release_keys).filter(|(_, it)| Some(it.key) == key);
        listed.find_map(|(signer, _)| self.0.get(&signer))
    }

    /// The time of the last heartbeat in which the delegate that signed `release` calls it the newest.
    pub fn signers_time(&self, release: &Release, trust: &Trust) -> Option<Timestamp> {
        let heartbeat = &self.of_signer(release, trust).filter(|heard| heard.is_well_dated)?.heartbeat;
        heartbeat.listing(release.class.id())?.names(release.general_body()).then_some(heartbeat.time)
    }

    pub fn heartbeats(&self) -> impl Iterator<Item = &Heartbeat> {
        self.0.values().map(|heard| &heard.heartbeat)
    }

    pub fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.heartbeats().map(Heartbeat::statement)
    }

    /// The highest version that a class's delegates give it, if each has signed a fresh heartbeat: one may not have
    /// heard another's revocation. It counts only once a fresh heartbeat of the issuer's has shown the time. One that
    /// is among the `believed` statements is as good as a fresh one.
    ///
    /// If none lists the class, that is the version of its `retirement`. A delegate that is not heard may have revived it.
    pub fn version_of(
        &self,
        class: &ClassName,
        retirement: Option<Version>,
        issuers_bound: Version,
        trust: &Trust,
        clock: &Clock,
        believed: &[Statement],
    ) -> Option<Version> {
        let mut highest = None;
        for signer in signers(class, trust) {
            let last = &self.0.get(&signer)?.heartbeat;
            let heartbeat = self.fresh(signer, clock).or(believed.contains(last.statement()).then_some(last))?;
            let bound = heartbeat.least_listing(class).map(|listing| listing.version.max(issuers_bound));
            highest = highest.max(heartbeat.version_of(class.id()).or(bound.filter(|it| *it != Version::NONE)));
        }
        Some(highest.or(retirement)?.max(issuers_bound))
    }

    /// The time up to which all of its class's delegates have spoken of that class, if its signer calls `release` the
    /// newest. Where that is the issuer, each delegate must also have heard of the release.
    pub fn confirmation(&self, release: &Release, issuers: &Heartbeat, trust: &Trust) -> Option<Timestamp> {
        let (class, body) = (&release.class, release.general_body());
        let word = |signer| {
            let heartbeat = &self.0.get(&signer).filter(|heard| heard.is_well_dated)?.heartbeat;
            Some((heartbeat.time, heartbeat.listing(class.id()).or(heartbeat.least_listing(class))?))
        };
        let words: Vec<_> = signers(class, trust).map(word).collect::<Option<_>>()?;
        let is_named = words.iter().any(|(_, listing)| listing.names(body))
            || (issuers.least_listing(class).is_some_and(|bound| bound.owns(body))
                && words.iter().all(|(_, listing)| listing.version == body.version));
        words.iter().map(|(time, _)| *time).min().filter(|_| is_named)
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
