//! The keys with which this machine opens the sealed parts of a panel's signature.

use driftcast_format::statement::{PublicKey, Trust};

use crate::approval::submitters;
use crate::keys::{Custody, Key, KeyError, Keyring, StandIn};
use crate::replica::machine::Machine;
use crate::{IssuerError, Result};

/// The stand-in for a new proposal. It is kept, since a rotation may remove the release key before `submit`.
///
/// A machine may propose with no release key, or with one whose passphrase it lacks. That key can still open the parts.
pub(super) fn stand_in(machine: &Machine, trust: &Trust) -> Result<Option<StandIn>> {
    let keyring = machine.keyring()?;
    let Some(release_key) = submitters(trust).find_map(|key| keyring.get(key)) else { return Ok(None) };
    match release_key.unseal(&[]) {
        Ok(_) | Err(IssuerError::Key(KeyError::CannotUnseal)) => {}
        Err(IssuerError::Key(KeyError::NoSecret { .. })) => return Ok(None),
        Err(error) => return Err(error),
    }
    let key = release_key.stand_in(trust.fleet())?;
    // A full disk must not stop a revocation, and the release key makes the same stand-in again.
    let _ = Keyring::add(&*machine.disk, &machine.paths.stand_ins(), "stand-in", &key);
    StandIn::new(key.public(), trust.fleet(), release_key).map(Some)
}

/// One of `readers`, if this machine has any. `trust` is the proposal's.
pub(super) fn find(machine: &Machine, trust: &Trust, readers: &[PublicKey]) -> Result<Option<Key>> {
    let keyring = machine.keyring()?;
    let kept = Keyring::load(&*machine.disk, &machine.paths.stand_ins()).map_or(Vec::new(), |kept| kept.0);
    let is_in_token = |key: &&Key| matches!(key.custody(), Custody::Token(_));
    let (in_tokens, in_files): (Vec<_>, Vec<_>) =
        submitters(trust).filter_map(|key| keyring.get(key)).partition(is_in_token);
    let at_hand = in_files.into_iter().chain(kept.iter().map(|(_, key)| key)).cloned().map(Ok);
    let mut keys = at_hand.chain(in_tokens.into_iter().map(|key| key.stand_in(trust.fleet())));
    keys.find(|key| key.as_ref().map_or(true, |key| readers.contains(&key.public()))).transpose()
}
