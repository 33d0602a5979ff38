//! What an issuer learns from its fleet, and the ways in which it stops doubting its own memory.

use std::cmp::Ordering;

use driftcast_core::statement::{HeartbeatBody, Listing, Release, ReleaseKey, Trust};
use driftcast_core::storage::{Key, Storage};
use driftcast_core::{Timestamp, Version};
use driftcast_store::Store;

use crate::ledger::{Ledger, signed_roots};
use crate::marks::{self, Heard, Mark, Source};
use crate::state::{Doubt, State};
use crate::{Issuer, IssuerError, Result, relay_config};

impl Issuer {
    /// Takes note of the statements that a node of this fleet has verified, so that later versions outrank them.
    /// What follows from that shows in [`Self::status`].
    pub fn adopt(&self, trust: &Trust, releases: &[Release], heartbeat: Option<&HeartbeatBody>) -> Result<()> {
        self.adopt_since(None, trust, releases, heartbeat)
    }

    /// If the node began without a heartbeat in the era `blank_in`, then even this issuer's last one is from the fleet.
    pub(crate) fn adopt_since(
        &self,
        blank_in: Option<u32>,
        trust: &Trust,
        releases: &[Release],
        heartbeat: Option<&HeartbeatBody>,
    ) -> Result<()> {
        let adopt = |state: &mut State| {
            state.extend_roots(&signed_roots(trust)).ok_or(IssuerError::OtherFleet(self.paths.relay().data))?;
            for release in releases.iter().filter(|release| release.version.epoch() <= trust.epoch()) {
                self.hear(state, trust, release)?;
            }
            let is_from_fleet = |heartbeat: &&HeartbeatBody| match heartbeat.counter.cmp(&state.heartbeat) {
                Ordering::Equal => blank_in == Some(state.memory.era),
                order => order.is_gt(),
            };
            let has_caught_up = heartbeat.filter(is_from_fleet).is_some_and(|heartbeat| knows_all_of(state, heartbeat));
            if state.memory.doubt == Doubt::Open && has_caught_up {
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

    /// Has the stopped relay of an issuer in doubt forget its saved heartbeat, and returns the era if it did.
    pub(crate) fn blank_relay(&self) -> Option<u32> {
        let Ledger { state, trust, .. } = self.without_store().read().ok()?;
        if state.memory.doubt != Doubt::Open {
            return None;
        }
        let (store, _) =
            Store::open(self.disk.clone(), &self.paths.relay(), &trust, relay_config().storage_cap_bytes).ok()?;
        store.remove(&Key::Notes).ok().map(|()| state.memory.era)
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
            let has_delegates =
                self.trust_of(state)?.root().release_keys.iter().any(|listed| !listed.classes.is_empty());
            // A state with no entry was rebuilt, and has no claim to know every class.
            state.memory.is_partial &= has_delegates || state.entries.is_empty();
            if state.memory.doubt == Doubt::Open {
                state.memory.doubt = Doubt::None;
            }
            Ok(())
        };
        self.transact(change).map_err(IssuerError::into_cause)
    }
}

/// Whether `heartbeat` is of the newest epoch, and the state has all that it lists.
fn knows_all_of(state: &State, heartbeat: &HeartbeatBody) -> bool {
    let is_known = |listing: &Listing| {
        state.classes().any(|(class, newest)| class.id() == listing.class && newest.version >= listing.version)
    };
    heartbeat.counter.epoch() as usize == state.roots.len() && heartbeat.newest.iter().all(is_known)
}
