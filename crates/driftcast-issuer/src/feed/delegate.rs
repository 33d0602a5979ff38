//! A delegate's heartbeat, from which a device that has lost its floor learns that the delegate's releases still stand.

use driftcast_format::statement::{HeartbeatBody, Listing, Statement, Unstamped};
use driftcast_format::{ClassName, MAX_CLASSES, Timestamp, Version};

use crate::Result;
use crate::replica::ledger::{Ledger, Standing};
use crate::replica::machine::Machine;
use crate::replica::roll_call::{self, Call, Caller};
use crate::stamp::stamp;

/// A delegate counts in seconds where the issuer counts in hundredths. So a program that knows only the issuer's
/// heartbeats takes a delegate's for an old one, and not for a forgery.
const COUNTER_STEP: u64 = 100;

/// One for each delegated key on this machine that has a class to vouch for. `None` if the machine has no such key.
pub(crate) fn heartbeats(machine: &Machine, caller: &mut Caller, now: Timestamp) -> Result<Option<Vec<Statement>>> {
    let (keyring, Ledger { trust, .. }) = (machine.keyring()?, machine.ledger()?);
    if !trust.root().release_keys.iter().any(|listed| listed.is_delegated() && keyring.get(listed.key).is_some()) {
        return Ok(None);
    }
    let raise = |now: Timestamp| {
        machine.transact(|state| {
            let ledger = machine.verify(state.clone())?;
            let epoch = ledger.trust.epoch();
            let used = if state.heartbeat.epoch() == epoch { state.heartbeat.counter() } else { 0 };
            state.heartbeat = Version::new(epoch, now.0.max(used + COUNTER_STEP));
            Ok((
                Call::of(machine, state, now),
                (ledger, Version::new(epoch, state.heartbeat.counter() / COUNTER_STEP), now),
            ))
        })
    };
    let (ledger, counter, now) = roll_call::vouch(machine, caller, now, raise)?;
    let (root, mut statements) = (ledger.trust.root(), Vec::new());
    for listed in root.release_keys.iter().filter(|listed| listed.is_delegated() && !machine.stores.is_cut_off) {
        let newest: Vec<_> =
            listed.classes.iter().filter_map(|class| listing(&ledger, class)).take(MAX_CLASSES).collect();
        if let Some(key) = keyring.get(listed.key).filter(|_| !newest.is_empty()) {
            let body = HeartbeatBody { counter, time: now, newest };
            statements
                .push(stamp(Unstamped::delegates_heartbeat(&body, &ledger.trust, key, machine.mtu)?, root.stamp_bits)?);
        }
    }
    Ok(Some(statements))
}

/// What the delegate can say of a class, unless it may have forgotten a release of its own.
fn listing(ledger: &Ledger, class: &ClassName) -> Option<Listing> {
    let remembers = !ledger.state.restores.may_lack_release(class);
    match (ledger.standing(class), ledger.classes.get(class)) {
        (Standing::Current | Standing::Ended, Some(verdict)) if verdict.outcome.obstacles.is_empty() => {
            ledger.offered(class).map(|(_, release)| Listing::of(release))
        }
        // Another key's release is only a bound. As the delegate's own word, it would outlast that key's revocation.
        (Standing::Delegated, _) if remembers => {
            let own = ledger.own(class).map_or(Version::NONE, |(_, own)| own.version);
            // No bound keeps out a beaten release of its own that has the higher version.
            ledger.winner(class).filter(|it| it.version > own).map(|it| Listing::reaching(class, it.version))
        }
        (Standing::Behind, None) if remembers => Some(Listing::reaching(class, Version::NONE)),
        _ => None,
    }
}
