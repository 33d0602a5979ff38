//! What an issuer learns from its fleet, and the ways in which it stops doubting its own memory.

use driftcast_core::statement::{HeartbeatBody, Listing, Release, ReleaseKey, Trust};
use driftcast_core::{Timestamp, Version};

use crate::ledger::signed_roots;
use crate::marks::{self, Heard, Mark, Source};
use crate::state::{Doubt, State};
use crate::{Issuer, IssuerError, Result};

impl Issuer {
    /// Takes note of the statements that a node of this fleet has verified, so that later versions outrank them.
    /// What follows from that shows in [`Self::status`].
    pub fn adopt(&self, trust: &Trust, releases: &[Release], heartbeat: Option<&HeartbeatBody>) -> Result<()> {
        let adopt = |state: &mut State| {
            state.extend_roots(&signed_roots(trust)).ok_or(IssuerError::OtherFleet(self.paths.relay().data))?;
            for release in releases.iter().filter(|release| release.version.epoch() <= trust.epoch()) {
                self.hear(state, trust, release)?;
            }
            if state.memory.doubt == Doubt::Open && heartbeat.is_some_and(|heartbeat| catches_up(state, heartbeat)) {
                state.memory.doubt = Doubt::None;
            }
            // The next heartbeat must outrank this one, which must also not pass for news after a later loss.
            if let Some(heartbeat) = heartbeat.filter(|_| state.memory.doubt != Doubt::Open) {
                state.heartbeat = state.heartbeat.max(heartbeat.counter);
            }
            Ok(())
        };
        self.transact(adopt).map_err(IssuerError::into_cause)
    }

    fn hear(&self, state: &mut State, trust: &Trust, release: &Release) -> Result<()> {
        let (class, mark) = (&release.class, Mark::from(&**release));
        if !state.is_news(class, &mark) {
            return Ok(());
        }
        let has_forgotten = state.memory.era > 0 && !state.remembers(class);
        let source = match self.is_ours(trust, release)? {
            false => Source::Colleague,
            true if has_forgotten => Source::Forgotten,
            true => Source::Stranger,
        };
        if source == Source::Stranger && trust.epoch() as usize == state.roots.len() && trust.upholds(release) {
            state.suspects.insert(class.clone(), release.version);
        }
        state.hear(class, Heard { mark, source });
        Ok(())
    }

    /// Whether the key that signed `release` is one that only this issuer should use.
    pub(crate) fn is_ours(&self, trust: &Trust, release: &Release) -> Result<bool> {
        let (keyring, listed) = (self.keyring()?, &trust.root_at(release.version.epoch())?.release_keys);
        let is_held = |listed: &ReleaseKey| keyring.get(listed.key).is_some();
        let mut newest = trust.root().release_keys.iter();
        let is_delegate = newest.any(|listed| !listed.classes.is_empty() && is_held(listed));
        let signer = listed.get(usize::from(release.statement().head().signer));
        Ok(signer.is_some_and(|signer| is_held(signer) || (signer.classes.is_empty() && !is_delegate)))
    }

    /// Lets an issuer that is in [`Doubt::Open`] sign without having heard the fleet. Its releases and heartbeats then
    /// outrank all that it can have forgotten, and also all that another copy of it signs later. So the caller must
    /// know that no other copy is in use. Otherwise it does nothing.
    pub fn override_doubt(&self, now: Timestamp) -> Result<()> {
        let change = |state: &mut State| {
            if state.memory.doubt == Doubt::Open {
                state.memory.doubt = Doubt::Overridden;
                let blind = Version::new(self.trust_of(state)?.epoch(), marks::blind_counter(now));
                state.heartbeat = state.heartbeat.max(blind);
            }
            Ok(())
        };
        self.transact(change).map_err(IssuerError::into_cause)
    }

    /// Takes the operator's word that nothing was signed since this state was saved, as after moving the directory to
    /// another disk. The issuer then goes on as it did before it began to doubt.
    pub fn resume(&self) -> Result<()> {
        let change = |state: &mut State| {
            let era = state.memory.era;
            for entry in state.entries.values_mut().filter(|entry| entry.era.is_some_and(|own| own + 1 == era)) {
                entry.era = Some(era);
            }
            if state.memory.doubt == Doubt::Open {
                state.memory.doubt = Doubt::None;
            }
            Ok(())
        };
        self.transact(change).map_err(IssuerError::into_cause)
    }
}

/// Whether `heartbeat` came from the fleet and not from this issuer's own relay, and the state has all that it lists.
fn catches_up(state: &State, heartbeat: &HeartbeatBody) -> bool {
    let is_known = |listing: &Listing| {
        state.classes().any(|(class, newest)| class.id() == listing.class && newest.version >= listing.version)
    };
    heartbeat.counter > state.heartbeat
        && heartbeat.counter.epoch() as usize == state.roots.len()
        && heartbeat.newest.iter().all(is_known)
}
