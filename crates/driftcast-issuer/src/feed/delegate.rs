//! A delegate's heartbeat, from which a device that has lost its floor learns that the delegate's releases still stand.

use driftcast_format::statement::{HeartbeatBody, Listing, Statement, Unstamped};
use driftcast_format::{MAX_CLASSES, Timestamp, Version};

use crate::Result;
use crate::replica::ledger::{Ledger, Standing};
use crate::replica::machine::Machine;
use crate::stamp::stamp;

/// A delegate counts in seconds where the issuer counts in hundredths. So a program that knows only the issuer's
/// heartbeats takes a delegate's for an old one, and not for a forgery.
const COUNTER_STEP: u64 = 100;

/// One for each delegated key on this machine that has a class to vouch for. `None` if the machine has no such key.
pub(crate) fn heartbeats(machine: &Machine, now: Timestamp) -> Result<Option<Vec<Statement>>> {
    let (keyring, Ledger { trust, .. }) = (machine.keyring()?, machine.ledger()?);
    if !trust.root().release_keys.iter().any(|listed| listed.is_delegated() && keyring.get(listed.key).is_some()) {
        return Ok(None);
    }
    let (ledger, counter) = machine.transact(|state| {
        let ledger = machine.verify(state.clone())?;
        let epoch = ledger.trust.epoch();
        let used = if state.heartbeat.epoch() == epoch { state.heartbeat.counter() } else { 0 };
        state.heartbeat = Version::new(epoch, now.0.max(used + COUNTER_STEP));
        Ok((ledger, Version::new(epoch, state.heartbeat.counter() / COUNTER_STEP)))
    })?;
    let (root, mut statements) = (ledger.trust.root(), Vec::new());
    for listed in root.release_keys.iter().filter(|listed| listed.is_delegated() && !machine.stores.is_cut_off) {
        let is_sure = |class: &&_| {
            matches!(ledger.standing(class), Standing::Current | Standing::Ended)
                && ledger.classes[*class].outcome.obstacles.is_empty()
        };
        let sure = listed.classes.iter().filter(is_sure).filter_map(|class| ledger.offered(class));
        let newest: Vec<_> = sure.map(|(_, release)| Listing::of(release)).take(MAX_CLASSES).collect();
        if let Some(key) = keyring.get(listed.key).filter(|_| !newest.is_empty()) {
            let body = HeartbeatBody { counter, time: now, newest };
            statements
                .push(stamp(Unstamped::delegates_heartbeat(&body, &ledger.trust, key, machine.mtu)?, root.stamp_bits)?);
        }
    }
    Ok(Some(statements))
}
